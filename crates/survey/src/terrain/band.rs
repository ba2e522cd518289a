//! What the numbers of a GeoTIFF's band mean: which are voids, and how the others become metres.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail, ensure};
use roxmltree::Document;

const FOOT_M: f64 = 0.3048;
/// EPSG's codes for the units of height. Its several feet differ by millionths.
const UNITS_M: [(u16, f64); 7] =
    [(9001, 1.0), (9002, FOOT_M), (9003, FOOT_M), (9005, FOOT_M), (9095, FOOT_M), (1033, 0.01), (1025, 0.001)];
/// These and the next are all of EPSG 13.102's vertical systems that are not heights in metres.
const SYSTEMS_IN_FEET: [u16; 10] = [5702, 5754, 6130, 6131, 6132, 6360, 8050, 8052, 8228, 10919];
#[rustfmt::skip]
const SYSTEMS_OF_DEPTH: [RangeInclusive<u16>; 29] = [
    5336..=5336, 5612..=5612, 5614..=5614, 5706..=5706, 5715..=5715, 5734..=5734, 5739..=5739, 5789..=5789, 5831..=5831,
    5861..=5867, 5873..=5873, 6357..=6359, 7976..=7976, 8051..=8051, 8053..=8053, 8358..=8358, 8378..=8378, 8897..=8897,
    9287..=9288, 9672..=9672, 10150..=10151, 10349..=10349, 10364..=10364, 10370..=10379, 10547..=10552, 10649..=10650,
    10678..=10678, 11450..=11451, 11454..=11455,
];
pub const DECLARE_UNIT: &str = "declare its unit, as with `gdal_edit -units ft IN.tif`";

pub struct Band {
    pub void: Option<f64>,
    scale: f64,
    offset: f64,
    /// As its vertical system, or that system's unit, gives it.
    system_unit_m: f64,
    /// As the band itself names it.
    own_unit_m: f64,
}

impl Band {
    /// `system` and `unit` are EPSG's codes.
    pub fn new(system: Option<u16>, unit: Option<u16>, [scale, offset]: [f64; 2]) -> Result<Self> {
        if let Some(code) = system.filter(|code| SYSTEMS_OF_DEPTH.iter().any(|codes| codes.contains(code))) {
            bail!("it has depths, in EPSG:{code}, and not heights");
        }
        let system_unit_m = match unit {
            // Some writers give the metre as the unit of every system.
            _ if system.is_some_and(|code| SYSTEMS_IN_FEET.contains(&code)) => FOOT_M,
            None | Some(0) => 1.0,
            Some(code) => match UNITS_M.iter().find(|&&(own, _)| own == code) {
                Some(&(_, metres)) => metres,
                None => bail!("the unit of its heights, EPSG:{code}, is not known; convert them to metres"),
            },
        };
        Ok(Self { void: None, scale, offset, system_unit_m, own_unit_m: 1.0 })
    }

    /// Takes in what GDAL says of the band in a tag, or in a file beside the TIFF.
    pub fn describe(&mut self, xml: &str) -> Result<()> {
        let document = Document::parse(xml).context("its description of the band is no XML")?;
        for element in document.descendants() {
            let is_in_band = element.parent().is_some_and(|parent| parent.has_tag_name("PAMRasterBand"));
            if let Some(name) = element.attribute("role").or(is_in_band.then(|| element.tag_name().name())) {
                self.set(&name.to_lowercase(), element.text().unwrap_or_default())?;
            }
        }
        Ok(())
    }

    pub fn set(&mut self, name: &str, value: &str) -> Result<()> {
        let value = value.trim();
        let number = || value.replace(',', ".").parse().with_context(|| format!("its {name}, {value:?}, is no number"));
        match name {
            _ if value.is_empty() => {}
            "nodatavalue" => self.void = Some(number()?),
            "scale" => self.scale = number()?,
            "offset" => self.offset = number()?,
            "unittype" => self.own_unit_m = unit_named(value)?,
            _ => {}
        }
        ensure!(self.scale.is_normal() && self.offset.is_finite(), "its scale or its offset makes no heights");
        Ok(())
    }

    /// `None` for the declared void.
    pub fn metres(&self, value: f64) -> Option<f64> {
        // The void is written in decimals, and the pixels may have only 32 bits of it.
        let is_void = self.void.is_some_and(|void| void as f32 == value as f32);
        let unit_m = if self.system_unit_m == 1.0 { self.own_unit_m } else { self.system_unit_m };
        (!is_void).then_some((value * self.scale + self.offset) * unit_m)
    }
}

fn unit_named(name: &str) -> Result<f64> {
    let lower = name.to_lowercase().replace("metre", "meter");
    let unit_m = lower.split(|c: char| !c.is_alphabetic()).find_map(|word| match word.trim_end_matches('s') {
        "m" | "meter" | "masl" | "unknown" | "unspecified" => Some(1.0),
        "ft" | "ftu" | "usft" | "foot" | "feet" => Some(FOOT_M),
        "dm" | "decimeter" => Some(0.1),
        "cm" | "centimeter" => Some(0.01),
        "mm" | "millimeter" => Some(0.001),
        _ => None,
    });
    unit_m.with_context(|| format!("its heights are in {name:?}, which is not known; {DECLARE_UNIT}"))
}
