//! GeoTIFFs in degrees. They can be far larger than the map, so only the parts that lie on it are read.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::BufReader;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use tiff::decoder::ifd::Value;
use tiff::decoder::{Decoder, DecodingResult};
use tiff::tags::Tag;
use tiff::{ColorType, TiffError};

use super::band::{Band, DECLARE_UNIT};
use super::{ON_EARTH_M, Raster, Tile};
use crate::map::{Degrees, Map};

const MODEL_KEY: u16 = 1024;
const RASTER_KEY: u16 = 1025;
const DATUM_KEY: u16 = 2048;
const PROJECTION_KEY: u16 = 3072;
const HEIGHT_SYSTEM_KEY: u16 = 4096;
const HEIGHT_UNIT_KEY: u16 = 4099;
const GEOGRAPHIC: u16 = 2;
const PIXEL_IS_POINT: u16 = 2;
const BLACK_IS_ZERO: u32 = 1;
const IS_MASK: u32 = 4;
/// EPSG's codes for WGS 84, and for the datums that lie within a few metres of it.
const DATUMS: [u16; 9] = [4326, 4979, 4269, 4617, 6318, 4258, 4283, 7844, 4167];
/// GDAL's tag for what it knows of a band, in XML.
const BAND_TAG: Tag = Tag::Unknown(42112);
const MOST_HEIGHTS: usize = 500_000_000;
/// No summit is so high, and no void is marked so.
const ONLY_IN_FEET: Range<f64> = ON_EARTH_M.end..9990.0;
const CONVERT: &str =
    "convert it with `gdalwarp -t_srs EPSG:4326 -r bilinear -ot Float32 -dstnodata -9999 IN.tif OUT.tif`";

type Tiff = Decoder<BufReader<File>>;

pub fn read(path: &Path, map: &Map) -> Result<Tile> {
    let mut tiff = open(path)?;
    let directory = tiff.find_tag_unsigned_vec::<u16>(Tag::GeoKeyDirectoryTag).map_err(explained)?;
    let directory = directory.context("it is a TIFF that says nothing of its place")?;
    let key =
        |id| directory.as_chunks::<4>().0.iter().skip(1).find(|&&[own, ..]| own == id).map(|&[_, _, _, value]| value);
    if key(MODEL_KEY) != Some(GEOGRAPHIC) || !key(DATUM_KEY).is_some_and(|datum| DATUMS.contains(&datum)) {
        let code = key(PROJECTION_KEY).or(key(DATUM_KEY)).filter(|&code| code < 32767);
        let system = code.map_or("another projection".into(), |code| format!("EPSG:{code}"));
        bail!("it is in {system}, and not in degrees on WGS 84; {CONVERT}");
    }
    ensure!(
        matches!(tiff.colortype(), Ok(ColorType::Gray(16..))),
        "it is a picture or has several bands, and is not one band of heights"
    );
    // The library would turn such heights upside down.
    ensure!(tiff.get_tag_u32(Tag::PhotometricInterpretation)? == BLACK_IS_ZERO, "its greys are inverted; {CONVERT}");
    ensure!(!has_mask(path)?, "it marks its voids with a mask; {CONVERT}");
    let placing =
        [Tag::ModelPixelScaleTag, Tag::ModelTiepointTag].map(|tag| tiff.get_tag_f64_vec(tag).unwrap_or_default());
    let (&[across @ (1e-9..), down @ (1e-9..), ref up @ ..], &[column, row, level, longitude, latitude, height]) =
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
    // With a vertical system, GDAL keeps the band's scale and offset in the placing.
    let scaling = match (key(HEIGHT_SYSTEM_KEY), up) {
        (Some(_), &[scale, ..]) if scale != 0.0 => [scale, height - level * scale],
        _ => [1.0, 0.0],
    };
    let mut band = Band::new(key(HEIGHT_SYSTEM_KEY), key(HEIGHT_UNIT_KEY), scaling)?;
    describe(&mut band, &mut tiff, path)?;
    let mut raster = read_window(&mut tiff, size[0], [from, until], &band)?;
    if band.void.is_none() {
        raster.void_any_margin();
    }
    Ok(Tile { raster, first: at(from), step })
}

/// The TIFF library reads no masks, and what one hides would be taken for ground.
fn has_mask(path: &Path) -> Result<bool> {
    let mut tiff = open(path)?;
    while tiff.more_images() {
        tiff.next_image().map_err(explained)?;
        if tiff.get_tag_u32(Tag::NewSubfileType).is_ok_and(|kind| kind & IS_MASK != 0) {
            return Ok(true);
        }
    }
    Ok(["msk", "MSK"].iter().any(|ending| beside(path, ending).exists()))
}

fn open(path: &Path) -> Result<Tiff> {
    Decoder::new(BufReader::new(File::open(path)?)).map_err(explained)
}

fn explained(cause: TiffError) -> anyhow::Error {
    match cause {
        TiffError::UnsupportedError(_) | TiffError::LimitsExceeded => anyhow!("{cause}; {CONVERT}"),
        cause => anyhow!("{cause}; is it a TIFF, and was it cut short?"),
    }
}

fn beside(path: &Path, ending: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.extend([".", ending].map(OsStr::new));
    name.into()
}

/// `None` only if the file has no such tag. One that cannot be read may have named a void or a unit.
fn text(tiff: &mut Tiff, tag: Tag) -> Result<Option<String>> {
    let text = tiff.find_tag(tag).and_then(|value| value.map(Value::into_string).transpose()).map_err(explained)?;
    Ok(text.filter(|text| !text.trim().is_empty()))
}

/// In GDAL's order, in which the later counts.
fn describe(band: &mut Band, tiff: &mut Tiff, path: &Path) -> Result<()> {
    text(tiff, Tag::GdalNodata)?.map_or(Ok(()), |void| band.set("nodatavalue", &void))?;
    text(tiff, BAND_TAG)?.map_or(Ok(()), |xml| band.describe(&xml))?;
    let notes = beside(path, "aux.xml");
    if notes.exists() {
        let described =
            fs::read(&notes).map_err(Into::into).and_then(|xml| band.describe(&String::from_utf8_lossy(&xml)));
        described.with_context(|| notes.display().to_string())?;
    }
    Ok(())
}

fn read_window(
    tiff: &mut Tiff,
    width: usize,
    [[left, top], [right, bottom]]: [[usize; 2]; 2],
    band: &Band,
) -> Result<Raster> {
    let (columns, rows) = (right.saturating_sub(left), bottom.saturating_sub(top));
    ensure!(
        columns.saturating_mul(rows) <= MOST_HEIGHTS,
        "it is too fine; coarsen it with `gdalwarp -tr 0.0003 0.0003 -ot Float32 -dstnodata -9999 IN.tif OUT.tif`"
    );
    let [chunk_width, chunk_height] = <[u32; 2]>::from(tiff.chunk_dimensions()).map(|side| side as usize);
    ensure!(chunk_width.min(chunk_height) > 0, "its strips or tiles have no size");
    let sizes = [Tag::TileByteCounts, Tag::StripByteCounts].into_iter().find_map(|tag| tiff.get_tag_u64_vec(tag).ok());
    let mut heights = vec![f32::NAN; columns * rows];
    for down in top / chunk_height..bottom.div_ceil(chunk_height) {
        for across in left / chunk_width..right.div_ceil(chunk_width) {
            let index = (down * width.div_ceil(chunk_width) + across) as u32;
            // A sparse file leaves out the chunks that are all void.
            if sizes.as_ref().is_some_and(|sizes| sizes.get(index as usize) == Some(&0)) {
                continue;
            }
            let chunk = numbers(tiff.read_chunk(index).map_err(explained)?)?;
            for (line, y) in chunk.chunks(tiff.chunk_data_dimensions(index).0 as usize).zip(down * chunk_height..) {
                for (&value, x) in line.iter().zip(across * chunk_width..) {
                    let is_on_map = (left..right).contains(&x) && (top..bottom).contains(&y);
                    let Some(metres) = band.metres(value).filter(|_| is_on_map) else { continue };
                    ensure!(!ONLY_IN_FEET.contains(&metres), "it has a height of {metres:.0} m; {DECLARE_UNIT}");
                    heights[(y - top) * columns + x - left] = Raster::on_earth(metres);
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
        DecodingResult::U32(values) => values.into_iter().map(f64::from).collect(),
        DecodingResult::F32(values) => values.into_iter().map(f64::from).collect(),
        DecodingResult::F64(values) => values,
        _ => bail!("its kind of number is not supported; convert it with `gdal_translate -ot Float32 IN.tif OUT.tif`"),
    })
}
