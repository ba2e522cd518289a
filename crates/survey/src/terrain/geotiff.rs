//! GeoTIFFs in degrees. They can be far larger than the map, so only the parts that lie on it are read.

use std::fs::File;
use std::io::BufReader;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use tiff::decoder::{Decoder, DecodingResult};
use tiff::tags::Tag;
use tiff::{ColorType, TiffError};

use super::{Raster, Tile};
use crate::map::{Degrees, Map};

const MODEL_KEY: u16 = 1024;
const RASTER_KEY: u16 = 1025;
const DATUM_KEY: u16 = 2048;
const PROJECTION_KEY: u16 = 3072;
const HEIGHT_SYSTEM_KEY: u16 = 4096;
const HEIGHT_UNIT_KEY: u16 = 4099;
const GEOGRAPHIC: u16 = 2;
const PIXEL_IS_POINT: u16 = 2;
/// EPSG's codes for WGS 84, and for the datums that lie within a few metres of it.
const DATUMS: [u16; 9] = [4326, 4979, 4269, 4617, 6318, 4258, 4283, 7844, 4167];
/// EPSG's codes for the two feet, and for NAVD 88 in each.
const FEET: [u16; 4] = [9002, 9003, 8228, 6360];
/// GDAL's tag for what it knows of a band, in XML.
const BAND_TAG: Tag = Tag::Unknown(42112);
const MOST_HEIGHTS: usize = 500_000_000;
/// Anything outside these metres marks a void, whether or not the file declares it.
const ON_EARTH_M: std::ops::Range<f64> = -500.0..9000.0;
const CONVERT: &str = "convert it with `gdalwarp -t_srs EPSG:4326 -r bilinear IN.tif OUT.tif`";

pub fn read(path: &Path, map: &Map) -> Result<Tile> {
    let mut tiff = Decoder::new(BufReader::new(File::open(path)?))?;
    let directory =
        tiff.get_tag_u16_vec(Tag::GeoKeyDirectoryTag).ok().context("it is a TIFF that says nothing of its place")?;
    let key =
        |id| directory.as_chunks::<4>().0.iter().skip(1).find(|&&[own, ..]| own == id).map(|&[_, _, _, value]| value);
    if key(MODEL_KEY) != Some(GEOGRAPHIC) || !key(DATUM_KEY).is_some_and(|datum| DATUMS.contains(&datum)) {
        let code = key(PROJECTION_KEY).or(key(DATUM_KEY)).filter(|&code| code < 32767);
        let system = code.map_or("another projection".into(), |code| format!("EPSG:{code}"));
        bail!("it is in {system}, and not in degrees on WGS 84; {CONVERT}");
    }
    ensure!(matches!(tiff.colortype()?, ColorType::Gray(16..)), "it is a picture, and not one band of heights");
    let placing =
        [Tag::ModelPixelScaleTag, Tag::ModelTiepointTag].map(|tag| tiff.get_tag_f64_vec(tag).unwrap_or_default());
    let (&[across @ (1e-9..), down @ (1e-9..), ..], &[column, row, _, longitude, latitude, _]) =
        (&placing[0][..], &placing[1][..])
    else {
        bail!("its rows do not run from west to east and from north to south; {CONVERT}");
    };
    let middle = if key(RASTER_KEY) == Some(PIXEL_IS_POINT) { 0.0 } else { 0.5 };
    let step = Degrees { latitude: down, longitude: across };
    let at = |[x, y]: [usize; 2]| Degrees {
        latitude: latitude - (y as f64 + middle - row) * down,
        longitude: longitude + (x as f64 + middle - column) * across,
    };
    let size = <[u32; 2]>::from(tiff.dimensions()?).map(|side| side as usize);
    let on_map = |east: f64, spare: f64| {
        let point = Tile::column_and_row(at([0, 0]), step, map.degrees([east * map.corner[0], -east * map.corner[1]]));
        [0, 1].map(|axis| ((point[axis] + spare) as usize).min(size[axis]))
    };
    let (from, until) = (on_map(-1.0, 0.0), on_map(1.0, 2.0));
    let is_in_feet = [HEIGHT_UNIT_KEY, HEIGHT_SYSTEM_KEY].into_iter().filter_map(key).any(|code| FEET.contains(&code));
    let to_metres = to_metres(&tiff.get_tag_ascii_string(BAND_TAG).unwrap_or_default(), is_in_feet)?;
    let raster = read_window(&mut tiff, size[0], [from, until], to_metres)?;
    Ok(Tile { raster, first: at(from), step })
}

/// A band may declare a scale, an offset and a unit for its numbers.
fn to_metres(band: &str, is_in_feet: bool) -> Result<impl Fn(f64) -> f64 + use<>> {
    let item = |role: &str| Some(band.split_once(&format!("role=\"{role}\">"))?.1.split_once('<')?.0.trim());
    let number =
        |role, usual: f64| item(role).map_or(Ok(usual), str::parse).context(format!("its {role} is no number"));
    let (scale, offset) = (number("scale", 1.0)?, number("offset", 0.0)?);
    let unit = item("unittype").unwrap_or_default().to_lowercase();
    let unit_m = match unit.as_str() {
        _ if is_in_feet || ["ft", "foot", "feet"].iter().any(|word| unit.contains(word)) => 0.3048,
        "cm" | "centimetre" | "centimeter" => 0.01,
        "dm" | "decimetre" | "decimeter" => 0.1,
        _ => 1.0,
    };
    Ok(move |value| (value * scale + offset) * unit_m)
}

fn read_window(
    tiff: &mut Decoder<BufReader<File>>,
    width: usize,
    [[left, top], [right, bottom]]: [[usize; 2]; 2],
    to_metres: impl Fn(f64) -> f64,
) -> Result<Raster> {
    let (columns, rows) = (right - left, bottom - top);
    ensure!(
        columns * rows <= MOST_HEIGHTS,
        "it is too fine; coarsen it with `gdalwarp -tr 0.0003 0.0003 IN.tif OUT.tif`"
    );
    let void = tiff.get_tag_ascii_string(Tag::GdalNodata).ok().and_then(|text| text.trim().parse::<f64>().ok());
    let [chunk_width, chunk_height] = <[u32; 2]>::from(tiff.chunk_dimensions()).map(|side| side as usize);
    let sizes = [Tag::TileByteCounts, Tag::StripByteCounts].into_iter().find_map(|tag| tiff.get_tag_u64_vec(tag).ok());
    let mut heights = vec![f32::NAN; columns * rows];
    for down in top / chunk_height..bottom.div_ceil(chunk_height) {
        for across in left / chunk_width..right.div_ceil(chunk_width) {
            let index = (down * width.div_ceil(chunk_width) + across) as u32;
            // A sparse file leaves out the chunks that are all void.
            if sizes.as_ref().is_some_and(|sizes| sizes.get(index as usize) == Some(&0)) {
                continue;
            }
            let chunk = numbers(tiff.read_chunk(index).map_err(|cause| match cause {
                TiffError::UnsupportedError(cause) => anyhow!("{cause}; {CONVERT}"),
                cause => anyhow!("{cause}; was it cut short?"),
            })?)?;
            for (line, y) in chunk.chunks(tiff.chunk_data_dimensions(index).0 as usize).zip(down * chunk_height..) {
                for (&value, x) in line.iter().zip(across * chunk_width..) {
                    let is_known = Some(value) != void && ON_EARTH_M.contains(&to_metres(value));
                    if is_known && (left..right).contains(&x) && (top..bottom).contains(&y) {
                        heights[(y - top) * columns + x - left] = to_metres(value) as f32;
                    }
                }
            }
        }
    }
    Ok(Raster { columns, heights })
}

fn numbers(chunk: DecodingResult) -> Result<Vec<f64>> {
    Ok(match chunk {
        DecodingResult::I16(values) => values.into_iter().map(f64::from).collect(),
        DecodingResult::U16(values) => values.into_iter().map(f64::from).collect(),
        DecodingResult::I32(values) => values.into_iter().map(f64::from).collect(),
        DecodingResult::F32(values) => values.into_iter().map(f64::from).collect(),
        DecodingResult::F64(values) => values,
        _ => bail!("its kind of number is not supported; convert it with `gdal_translate -ot Float32 IN.tif OUT.tif`"),
    })
}
