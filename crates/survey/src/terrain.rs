//! The ground's height on an even grid over the map, from any number of tiles.

mod band;
mod geotiff;
mod hgt;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Context, Result, bail};
use rayon::prelude::*;

use crate::Site;
use crate::map::{Degrees, Map, Place, distance};

/// About one second of arc.
pub const STEP_M: f64 = 30.0;
/// A path is bridged over so many steps that have no height, as radar leaves on cliffs and water.
const LONGEST_VOID: usize = 10;
/// Anything outside these metres marks a void, whether or not the file declares it.
const ON_EARTH_M: Range<f64> = -500.0..9000.0;
/// Few pixels of a real shore are so high.
const CLIFF_M: f32 = 30.0;

/// Rows run from north to south. A height that is not known is NaN.
struct Raster {
    columns: usize,
    heights: Vec<f32>,
}

impl Raster {
    fn on_earth(metres: f64) -> f32 {
        if ON_EARTH_M.contains(&metres) { metres as f32 } else { f32::NAN }
    }

    /// A warp pads its output with zeros. Unlike the sea, those meet the land in a cliff nearly all along.
    fn void_any_margin(&mut self) {
        let Self { columns, heights } = self;
        let across = heights.chunks((*columns).max(1)).flat_map(|row| row.iter().zip(&row[1..]));
        let pairs = across.chain(heights.iter().zip(heights.iter().skip(*columns)));
        let rises = pairs.filter(|&(&one, &other)| (one == 0.0) != (other == 0.0)).map(|(one, other)| one + other);
        let (shore, cliffs) = (rises.filter(|rise| !rise.is_nan()))
            .fold((0_usize, 0), |(shore, cliffs), rise| (shore + 1, cliffs + usize::from(rise > CLIFF_M)));
        if 10 * cliffs > 9 * shore {
            heights.iter_mut().filter(|height| **height == 0.0).for_each(|height| *height = f32::NAN);
        }
    }

    /// Between the known ones of the four nearest heights. It reaches a step past the edge, so that tiles join.
    fn height(&self, column: f64, row: f64) -> Option<f64> {
        let (left, top, rows) = (column.floor(), row.floor(), self.heights.len() / self.columns.max(1));
        let (mut sum, mut weights) = (0.0, 0.0);
        for (x, across) in [(left, 1.0 - (column - left)), (left + 1.0, column - left)] {
            for (y, down) in [(top, 1.0 - (row - top)), (top + 1.0, row - top)] {
                if (0.0..self.columns as f64).contains(&x) && (0.0..rows as f64).contains(&y) {
                    let height = f64::from(self.heights[y as usize * self.columns + x as usize]);
                    if height.is_finite() {
                        (sum, weights) = (sum + across * down * height, weights + across * down);
                    }
                }
            }
        }
        (weights > 0.0).then(|| sum / weights)
    }
}

/// A raster whose rows and columns are evenly spaced in degrees.
struct Tile {
    raster: Raster,
    /// Where its first height is.
    first: Degrees,
    /// Both are positive.
    step: Degrees,
}

impl Tile {
    fn read(path: &Path, map: &Map) -> Result<Self> {
        match path.extension().unwrap_or_default().to_ascii_lowercase().to_str() {
            Some("hgt") => hgt::read(path),
            Some("tif" | "tiff") => geotiff::read(path, map),
            Some("zip" | "gz") => bail!("unpack it, and give the .hgt or .tif file"),
            _ => bail!("elevation must be an .hgt file, or a GeoTIFF named .tif"),
        }
    }

    fn column_and_row(first: Degrees, step: Degrees, at: Degrees) -> [f64; 2] {
        [(at.longitude - first.longitude) / step.longitude, (first.latitude - at.latitude) / step.latitude]
    }

    fn height(&self, at: Degrees) -> Option<f64> {
        let [column, row] = Self::column_and_row(self.first, self.step, at);
        self.raster.height(column, row)
    }
}

pub struct Terrain {
    pub map: Map,
    raster: Raster,
    blocked: Crossings,
    bridged: Crossings,
}

impl Terrain {
    /// Where tiles overlap, the first counts. It fails if a site has no height.
    pub fn read(tiles: &[PathBuf], map: Map, sites: &[Site]) -> Result<Self> {
        let [columns, rows] = map.corner.map(|half_m| (2.0 * half_m / STEP_M) as usize + 1);
        let mut heights = vec![f32::NAN; columns * rows];
        for path in tiles {
            let tile = Tile::read(path, &map).with_context(|| path.display().to_string())?;
            heights.par_iter_mut().enumerate().filter(|(_, height)| height.is_nan()).for_each(|(index, height)| {
                let at = map.degrees(Self::place_on(&map, [index % columns, index / columns]));
                *height = tile.height(at).map_or(f32::NAN, |height| height as f32);
            });
        }
        let (blocked, bridged) = Default::default();
        let terrain = Self { map, raster: Raster { columns, heights }, blocked, bridged };
        let mut unknown = sites.iter().filter(|site| terrain.height(map.place(site.at)).is_none());
        if let Some(Site { node, at: at @ Degrees { latitude, longitude }, .. }) = unknown.next() {
            let others = match unknown.count() {
                0 => String::new(),
                count => format!(", or at {count} more"),
            };
            bail!(
                "the terrain has no height at node {node} ({latitude:.5}, {longitude:.5}){others}; add the tile {}, or \
                 fill its voids",
                hgt::name_for(*at)
            );
        }
        Ok(terrain)
    }

    /// Columns and rows.
    pub fn size(&self) -> [usize; 2] {
        [self.raster.columns, self.raster.heights.len() / self.raster.columns]
    }

    pub fn place_of(&self, point: [usize; 2]) -> Place {
        Self::place_on(&self.map, point)
    }

    fn place_on(map: &Map, [column, row]: [usize; 2]) -> Place {
        [column as f64 * STEP_M - map.corner[0], map.corner[1] - row as f64 * STEP_M]
    }

    pub fn height(&self, [east, north]: Place) -> Option<f64> {
        self.raster.height((east + self.map.corner[0]) / STEP_M, (self.map.corner[1] - north) / STEP_M)
    }

    /// The heights along a path at even steps. `None` if too much of it is not known.
    pub fn profile(&self, from: Place, to: Place) -> Option<Vec<f64>> {
        let steps = ((distance(from, to) / STEP_M).ceil() as usize).max(2);
        let place = |step: usize| [0, 1].map(|axis| from[axis] + (to[axis] - from[axis]) * step as f64 / steps as f64);
        let mut ground = Vec::from_iter((0..=steps).map(|step| self.height(place(step)).unwrap_or(f64::NAN)));
        let mut next = 0;
        let mut bridged = None;
        while let Some(first) = (next..=steps).find(|&step| ground[step].is_nan()) {
            next = (first..=steps).find(|&step| !ground[step].is_nan()).unwrap_or(steps + 1);
            let rims = [first.checked_sub(1), Some(next)].map(|step| ground.get(step?).copied());
            let ([Some(before), Some(after)], ..=LONGEST_VOID) = (rims, next - first) else {
                self.blocked.count(place(first.midpoint(next - 1)));
                return None;
            };
            ground[first..next].fill(before.max(after));
            bridged = Some(place(first));
        }
        bridged.into_iter().for_each(|place| self.bridged.count(place));
        Some(ground)
    }

    /// What voids did to the paths that have been asked for.
    pub fn warnings(&self) -> Vec<String> {
        let longest_m = LONGEST_VOID as f64 * STEP_M;
        let outcomes = [
            (&self.blocked, format!("were left out, since the terrain has no height for over {longest_m} m of each")),
            (&self.bridged, "cross a short void in the terrain, which was taken to be as high as its rim".to_owned()),
        ];
        let warning = |(paths, outcome): (&Crossings, String)| {
            let (count, place) = (*paths.0.lock().expect("no thread panics"))?;
            let at @ Degrees { latitude, longitude } = self.map.degrees(place);
            Some(format!(
                "{count} possible links {outcome}. One such place is {latitude:.5}, {longitude:.5}. Add the tile {} if it is \
                 missing, or fill the voids, such as water, with `gdal_fillnodata`.",
                hgt::name_for(at)
            ))
        };
        outcomes.into_iter().filter_map(warning).collect()
    }
}

/// How many paths have met a void, and the westernmost place at which one did.
#[derive(Default)]
struct Crossings(Mutex<Option<(usize, Place)>>);

impl Crossings {
    fn count(&self, place: Place) {
        let mut so_far = self.0.lock().expect("no thread panics");
        let (count, kept) = so_far.unwrap_or((0, place));
        *so_far = Some((count + 1, if place < kept { place } else { kept }));
    }
}
