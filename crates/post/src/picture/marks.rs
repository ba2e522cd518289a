//! The marks that the MQTT bridge has left with its broker.

use embermesh_node::api::Vantage;
use serde::{Deserialize, Serialize};

use super::Log;
use crate::clock::Moment;

/// What leaves marks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Marker {
    Intake,
    Publisher(Log),
}

#[derive(Default, Serialize, Deserialize)]
pub struct Trail {
    /// How each mark begins. It stands for the broker, the session and the topic.
    pub prefix: String,
    /// The broker has this one, unless one side has gone back to an older state.
    pub latest: Option<u64>,
    /// The broker may have these, and is to be rid of them.
    pub spent: Vec<u64>,
    /// The oldest first.
    pub milestones: Vec<Milestone>,
    /// The broker has lost what follows, and it has not been published again yet.
    pub replay_from: Option<Vantage>,
}

/// A broker that has this mark has all that was published of the log before `vantage`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Milestone {
    pub mark: u64,
    pub vantage: Vantage,
    pub at: Moment,
}
