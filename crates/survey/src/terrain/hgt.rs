//! SRTM's tiles: one square degree of big-endian metres, named for its south-west corner.

use std::path::Path;

use anyhow::{Context, Result, ensure};

use super::{Raster, Tile};
use crate::Degrees;

/// At three seconds of arc, and at one.
const SIDES: [usize; 2] = [1201, 3601];

pub fn read(path: &Path) -> Result<Tile> {
    let corner = corner_named(&path.file_name().unwrap_or_default().to_string_lossy().to_uppercase());
    let corner = corner.context("only its name says where an HGT tile lies, so keep one like N38W123.hgt")?;
    let length = path.metadata()?.len();
    let side = SIDES.into_iter().find(|side| (2 * side * side) as u64 == length);
    let side =
        side.with_context(|| format!("it has {length} bytes, which is no HGT tile's size; was it cut short?"))?;
    let height = |&bytes| Raster::on_earth(i16::from_be_bytes(bytes).into());
    let heights = Vec::from_iter(std::fs::read(path)?.as_chunks().0.iter().map(height));
    ensure!(heights.len() == side * side, "it changed while it was read");
    let step = 1.0 / (side - 1) as f64;
    Ok(Tile {
        raster: Raster { columns: side, heights },
        first: Degrees { latitude: corner.latitude + 1.0, ..corner },
        step: Degrees { latitude: step, longitude: step },
    })
}

fn corner_named(name: &str) -> Option<Degrees> {
    let angle = |text: &str, [plus, minus]: [char; 2]| match text.strip_prefix(plus) {
        Some(digits) => digits.parse::<u8>().ok().map(f64::from),
        None => text.strip_prefix(minus)?.parse::<u8>().ok().map(|degrees| -f64::from(degrees)),
    };
    Some(Degrees { latitude: angle(name.get(..3)?, ['N', 'S'])?, longitude: angle(name.get(3..7)?, ['E', 'W'])? })
}

pub fn name_for(Degrees { latitude, longitude }: Degrees) -> String {
    let (north, east) = (if latitude < 0.0 { 'S' } else { 'N' }, if longitude < 0.0 { 'W' } else { 'E' });
    format!("{north}{:02}{east}{:03}", latitude.floor().abs(), longitude.floor().abs())
}
