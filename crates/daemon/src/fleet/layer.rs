//! The points of a GIS layer, in GeoJSON or KML, with their attributes.

mod kml;

use std::path::Path;

use embermesh_workload::{Error, Source, column_name};
use geojson::{FeatureCollection, GeometryValue};
use serde_json::Value;

use super::Position;

/// The endings of the names by which GeoJSON's old `crs` says degrees on WGS 84, or on a datum within metres of it.
const IN_DEGREES: [&str; 11] =
    ["CRS84", "CRS84h", "4326", "4979", "4617", "6318", "4167", "4269", "4258", "4283", "7844"];
const EXPORT_AGAIN: &str = "export the layer in degrees on WGS 84, which is EPSG:4326";

pub struct Feature {
    /// Each name and its value.
    pub attributes: Vec<(String, String)>,
    /// `None` if it has no geometry.
    pub position: Option<Position>,
}

impl Feature {
    pub fn cells(&self) -> impl Iterator<Item = (&str, &str)> {
        self.attributes.iter().map(|(name, value)| (name.trim(), value.trim())).filter(|(_, value)| !value.is_empty())
    }

    pub fn values<'a>(&'a self, name: &str) -> impl Iterator<Item = &'a str> {
        self.cells().filter_map(move |(own, value)| (column_name(own) == name).then_some(value))
    }

    pub fn attribute(&self, name: &str) -> Option<&str> {
        self.values(name).next()
    }
}

/// `None` if the file's name is not that of such a layer.
pub fn read(path: &Path) -> Option<Result<Vec<Feature>, Error>> {
    let parse = match path.extension()?.to_ascii_lowercase().to_str()? {
        "geojson" | "json" => in_geojson,
        "kml" => kml::read,
        "kmz" => return Some(Err(Error::in_file(path, "unzip it, and give the KML file that it holds"))),
        "shp" | "gpkg" => return Some(Err(Error::in_file(path, "export the layer as GeoJSON, KML or CSV"))),
        _ => return None,
    };
    Some(Source::read(path).and_then(|source| parse(&source.text).map_err(|cause| Error::in_file(path, cause))))
}

fn position(number: usize, coordinates: &[f64]) -> Result<Option<Position>, String> {
    match *coordinates {
        [] => Ok(None),
        [longitude @ -180.0..=180.0, latitude @ -90.0..=90.0, ..] => Ok(Position::unless_zero([latitude, longitude])),
        _ => Err(format!("feature {number}: {coordinates:?} is not a longitude and a latitude; {EXPORT_AGAIN}")),
    }
}

fn no_point(number: usize) -> String {
    format!("feature {number} is not one point; export only the layer of sites")
}

fn in_geojson(text: &str) -> Result<Vec<Feature>, String> {
    let layer: FeatureCollection =
        serde_json::from_str(text).map_err(|cause| format!("this is no GeoJSON layer: {cause}"))?;
    let system = layer.foreign_members.as_ref().and_then(|more| more.get("crs")?["properties"]["name"].as_str());
    if let Some(name) =
        system.filter(|name| !name.rsplit([':', '/']).next().is_some_and(|end| IN_DEGREES.contains(&end)))
    {
        return Err(format!("the layer is in {name}; {EXPORT_AGAIN}"));
    }
    let feature = |(feature, number): (geojson::Feature, usize)| {
        let position = feature.geometry.map_or(Ok(None), |geometry| lone_point(number, geometry.value))?;
        let text = |value| match value {
            Value::Null => String::new(),
            Value::String(text) => text,
            other => other.to_string(),
        };
        let attributes = feature.properties.into_iter().flatten().map(|(name, value)| (name, text(value))).collect();
        Ok(Feature { attributes, position })
    };
    layer.features.into_iter().zip(1..).map(feature).collect()
}

fn lone_point(number: usize, geometry: GeometryValue) -> Result<Option<Position>, String> {
    match geometry {
        GeometryValue::Point { coordinates } => position(number, coordinates.as_slice()),
        GeometryValue::MultiPoint { coordinates } if coordinates.len() <= 1 => {
            coordinates.first().map_or(Ok(None), |only| position(number, only.as_slice()))
        }
        GeometryValue::GeometryCollection { mut geometries } if geometries.len() <= 1 => {
            geometries.pop().map_or(Ok(None), |only| lone_point(number, only.value))
        }
        _ => Err(no_point(number)),
    }
}
