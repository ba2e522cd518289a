//! What happens to a mesh: who exists, who can hear whom and when, what is sent, and what breaks.
//!
//! A [`Workload`] says nothing about how the mesh works. It is read from a folder of five files,
//! compiled from a hand-written scenario, or [imported](import) from recorded contacts.

mod bodies;
mod error;
mod folder;
mod geometry;
mod gpx;
mod groups;
pub mod import;
mod leaves;
mod limits;
mod model;
pub mod number;
mod power;
mod scenario;
mod scene;
mod source;
mod span;
mod table;
mod unnamed;

use std::path::Path;

pub use bodies::Bodies;
pub use error::Error;
pub use leaves::Kind;
pub use model::{Contact, Fault, FaultKind, Message, Node, PlannedVisit, Radio, Target, Traffic, Workload};
pub use power::{Power, Supply};
pub use scene::{Area, Fix, Jammer, Point, Scene, Track};
pub use source::Source;
pub use table::{Row, Table, column_name, yes_or_no};

impl Workload {
    /// Reads a workload folder, or compiles a scenario file.
    pub fn load(path: &Path) -> Result<Self, Error> {
        if path.is_dir() {
            Self::read_folder(path)
        } else if path.file_name().is_some_and(|name| name == folder::SETTINGS) {
            Err(Error::in_file(path, "is one part of a workload; give the folder that holds it"))
        } else {
            Self::compile(path, None)
        }
    }
}
