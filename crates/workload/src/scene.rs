//! Where things are. Only the report looks at this: to a run, everything is contacts.

use embermesh_bundle::NodeId;
use serde::{Deserialize, Serialize};

/// Metres east and north of the origin.
pub type Point = [f64; 2];

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Scene {
    pub tracks: Vec<Track>,
    /// Each is a line through its points.
    pub ridges: Vec<Vec<Point>>,
    pub jammers: Vec<Jammer>,
    #[serde(default)]
    pub areas: Vec<Area>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Area {
    pub name: String,
    /// The corners of a polygon.
    pub outline: Vec<Point>,
    /// Those that start in it.
    pub nodes: Vec<NodeId>,
}

/// A node moves straight from fix to fix, and stands still before the first and after the last.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Track {
    pub node: NodeId,
    pub fixes: Vec<Fix>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fix {
    pub at_s: f64,
    pub place: Point,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Jammer {
    pub centre: Point,
    pub radius_m: f64,
    /// The start and end of each burst, in seconds, in order.
    pub bursts: Vec<[f64; 2]>,
}

impl Track {
    pub fn place_at(&self, at_s: f64) -> Option<Point> {
        (!self.fixes.is_empty()).then(|| crate::geometry::place_at(&self.fixes, at_s))
    }
}
