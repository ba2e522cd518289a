//! Areas of the map: a box, a layer, or the shapes that have one name.

use embermesh_daemon::http::Failure;
use serde_json::Value;

use super::unknown;
use crate::Post;
use crate::picture::groups::fold;
use crate::picture::nodes::Place;

/// An outline and its holes. Each point begins with its longitude and latitude.
type Polygon = Vec<Vec<Vec<f64>>>;

pub enum Area {
    Box { south: f64, west: f64, north: f64, east: f64 },
    Polygons(Vec<Polygon>),
}

impl Area {
    pub async fn find(post: &Post, words: &str) -> Result<Self, Failure> {
        let degrees: Result<Vec<f64>, _> = words.split(',').map(|number| number.trim().parse()).collect();
        if let Ok(&[south, west, north, east]) = degrees.as_deref() {
            let is_sound = -90.0 <= south && south < north && north <= 90.0 && west.abs().max(east.abs()) <= 180.0;
            // A box may span the 180th meridian, but one that spans half the globe has its sides mixed up.
            return (is_sound && (east - west).rem_euclid(360.0) < 180.0)
                .then_some(Self::Box { south, west, north, east })
                .ok_or_else(|| Failure::bad_request("a box is given in degrees, as south,west,north,east"));
        }
        let (cupboard, name, mut polygons) = (post.layers.lock().await, fold(words), Vec::new());
        for (layer, digest) in post.with(|picture, _| picture.layers.clone()) {
            let shapes = cupboard.get(digest).await.ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
            gather(&shapes.ok_or_else(|| unknown("layer", &layer))?, &name, fold(&layer) == name, &mut polygons);
        }
        if polygons.is_empty() { Err(unknown("area", words)) } else { Ok(Self::Polygons(polygons)) }
    }

    pub fn contains(&self, Place { latitude, longitude, .. }: Place) -> bool {
        let crosses_to_the_east = |(from, to): &(&Vec<f64>, &Vec<f64>)| {
            (from[1] > latitude) != (to[1] > latitude)
                && longitude < from[0] + (latitude - from[1]) / (to[1] - from[1]) * (to[0] - from[0])
        };
        match self {
            Self::Box { south, west, north, east } => {
                (*south..=*north).contains(&latitude)
                    && (longitude - west).rem_euclid(360.0) <= (east - west).rem_euclid(360.0)
            }
            Self::Polygons(polygons) => polygons.iter().any(|rings| {
                let edges = rings.iter().flat_map(|ring| ring.iter().zip(ring.iter().cycle().skip(1)));
                edges.filter(crosses_to_the_east).count() % 2 == 1
            }),
        }
    }
}

/// Adds the polygons of a GeoJSON object that `is_meant`, and those of its features that have the `name`.
fn gather(object: &Value, name: &str, is_meant: bool, polygons: &mut Vec<Polygon>) {
    let is_its_name = |(key, value): (&String, &Value)| {
        ["name", "title", "label"].contains(&key.to_lowercase().as_str())
            && value.as_str().map_or_else(|| value.to_string(), fold) == name
    };
    let is_meant = is_meant || object["properties"].as_object().is_some_and(|all| all.iter().any(is_its_name));
    let outlines = match object["type"].as_str() {
        Some("Feature") => return gather(&object["geometry"], name, is_meant, polygons),
        Some("Polygon") if is_meant => std::slice::from_ref(&object["coordinates"]),
        Some("MultiPolygon") if is_meant => object["coordinates"].as_array().map_or(&[][..], Vec::as_slice),
        _ => &[],
    };
    let read = outlines.iter().filter_map(|rings| serde_json::from_value::<Polygon>(rings.clone()).ok());
    polygons.extend(read.filter(|rings| rings.iter().flatten().all(|point| point.len() >= 2)));
    let parts = ["features", "geometries"].into_iter().filter_map(|parts| object[parts].as_array()).flatten();
    parts.for_each(|part| gather(part, name, is_meant, polygons));
}
