//! What happens to a mesh: who exists, who can hear whom and when, what is sent, and what breaks.
//!
//! A [`Workload`] says nothing about how the mesh works. It is read from a folder of five files.

mod error;
mod folder;
mod limits;
mod model;
mod scene;
mod source;
mod table;

pub use error::Error;
pub use model::{Contact, Fault, FaultKind, Message, Node, Radio, Traffic, Workload};
pub use scene::{Fix, Jammer, Point, Scene, Track};
pub use table::{Row, Table};
