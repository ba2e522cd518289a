//! The JSON of the HTTP interface. The node and this client share it, and the OpenAPI document is made from it.

mod alerts;
mod booking;
mod fields;
mod groups;
pub mod limits;
mod plans;
mod problem;
mod quarantine;
mod receiving;
mod record;
mod sending;
mod timer;
mod watching;

pub use alerts::{Alert, AlertResults};
pub use booking::*;
pub use fields::{Base64, Seconds, To};
pub use groups::{GroupAccepted, GroupBookings, GroupMessage};
pub use plans::{Plan, Visit};
pub use problem::Problem;
pub use quarantine::*;
pub use receiving::*;
pub use record::Record;
pub use sending::*;
pub use timer::{Elapsed, Timer};
pub use watching::*;

/// The reply of a call that has nothing to return.
#[derive(Debug, serde::Serialize, serde::Deserialize, utoipa::ToSchema)]
pub struct Done {}

/// How a sensor is to treat its power.
#[derive(Debug, serde::Serialize, serde::Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Power {
    /// Whether it is to relay and mirror only where no other will do.
    pub save: bool,
}

/// For how long a sensor is not to sleep.
#[derive(Debug, serde::Serialize, serde::Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Awake {
    pub for_s: Seconds,
}

/// The neighbour to ask for a frame.
#[derive(Debug, serde::Serialize, serde::Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Probe {
    pub node: embermesh_bundle::NodeId,
}

/// A decree is on the node's disk.
#[derive(Debug, serde::Serialize, serde::Deserialize, utoipa::ToSchema)]
pub struct Published {
    /// Some keys of the node that it names are revoked, and later ones are known to be valid. A post knows best.
    #[serde(default)]
    pub has_later_keys: bool,
}
