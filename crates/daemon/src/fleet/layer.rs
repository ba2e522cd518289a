//! The points of a GIS layer, in GeoJSON or KML, with their attributes.

use std::path::Path;

use embermesh_workload::{Error, Source};
use geojson::{FeatureCollection, GeometryValue};
use kml::Kml;
use kml::types::{Element, Geometry, Placemark};
use serde_json::Value;

use super::Position;

/// The endings of the names by which GeoJSON's old `crs` says degrees on WGS 84, or on a datum within metres of it.
const IN_DEGREES: [&str; 6] = ["CRS84", "4326", "4269", "4258", "4283", "7844"];
const EXPORT_AGAIN: &str = "export the layer in degrees on WGS 84, which is EPSG:4326";

pub struct Feature {
    /// Each name and its value.
    pub attributes: Vec<(String, String)>,
    /// `None` if it has no geometry.
    pub position: Option<Position>,
}

impl Feature {
    pub fn attribute(&self, name: &str) -> Option<&str> {
        let given = self.attributes.iter().map(|(own, value)| (own.trim(), value.trim()));
        given
            .filter(|(_, value)| !value.is_empty())
            .find_map(|(own, value)| own.eq_ignore_ascii_case(name).then_some(value))
    }
}

/// `None` if the file's name is not that of such a layer.
pub fn read(path: &Path) -> Option<Result<Vec<Feature>, Error>> {
    let parse = match path.extension()?.to_ascii_lowercase().to_str()? {
        "geojson" | "json" => in_geojson,
        "kml" => in_kml,
        "kmz" => return Some(Err(Error::in_file(path, "unzip it, and give the KML file that it holds"))),
        "shp" | "gpkg" => return Some(Err(Error::in_file(path, "export the layer as GeoJSON, KML or CSV"))),
        _ => return None,
    };
    Some(Source::read(path).and_then(|source| parse(&source.text).map_err(|cause| Error::in_file(path, cause))))
}

fn position(number: usize, coordinates: &[f64]) -> Result<Position, String> {
    match *coordinates {
        [longitude @ -180.0..=180.0, latitude @ -90.0..=90.0, ..] => Ok(Position { latitude, longitude }),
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
    if let Some(name) = system.filter(|name| !IN_DEGREES.iter().any(|end| name.ends_with(&format!(":{end}")))) {
        return Err(format!("the layer is in {name}; {EXPORT_AGAIN}"));
    }
    let feature = |(feature, number): (geojson::Feature, usize)| {
        let position = match feature.geometry.map(|geometry| geometry.value) {
            None => None,
            Some(GeometryValue::Point { coordinates }) => Some(position(number, coordinates.as_slice())?),
            Some(GeometryValue::MultiPoint { coordinates }) if coordinates.len() == 1 => {
                Some(position(number, coordinates[0].as_slice())?)
            }
            Some(_) => return Err(no_point(number)),
        };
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

fn in_kml(text: &str) -> Result<Vec<Feature>, String> {
    let mut placemarks = Vec::new();
    gather(text.parse().map_err(|cause| format!("this is no KML: {cause}"))?, &mut placemarks);
    let feature = |(placemark, number): (Placemark, usize)| {
        let position = match placemark.geometry {
            None => None,
            Some(Geometry::Point(point)) => Some(position(number, &[point.coord.x, point.coord.y])?),
            Some(_) => return Err(no_point(number)),
        };
        let mut attributes = Vec::new();
        placemark.children.iter().for_each(|child| attributes_in(child, &mut attributes));
        attributes.extend(placemark.name.map(|name| ("name".into(), name)));
        Ok(Feature { attributes, position })
    };
    placemarks.into_iter().zip(1..).map(feature).collect()
}

fn gather(kml: Kml, placemarks: &mut Vec<Placemark>) {
    let inside = match kml {
        Kml::Placemark(placemark) => return placemarks.push(placemark),
        Kml::KmlDocument(document) => document.elements,
        Kml::Document { elements, .. } => elements,
        Kml::Folder(folder) => folder.elements,
        _ => return,
    };
    inside.into_iter().for_each(|kml| gather(kml, placemarks));
}

fn attributes_in(element: &Element, attributes: &mut Vec<(String, String)>) {
    let value = match element.name.as_str() {
        "SimpleData" => element.content.clone(),
        "Data" => element.children.iter().find(|child| child.name == "value").and_then(|child| child.content.clone()),
        _ => return element.children.iter().for_each(|child| attributes_in(child, attributes)),
    };
    attributes.extend(element.attrs.get("name").cloned().zip(value));
}
