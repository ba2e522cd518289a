//! The marks that the MQTT bridge has left with its broker.

use std::collections::HashMap;
use std::ops::Range;

use embermesh_bundle::MessageId;
use serde::{Deserialize, Serialize};

use super::Log;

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
    /// Those that the broker may have, the oldest first.
    #[serde(default)]
    pub marks: Vec<u64>,
}

/// What a broker has had, if it has this mark.
#[derive(Clone, Serialize, Deserialize)]
pub struct Checkpoint {
    /// `None` if the broker refused it, and so must be believed.
    pub mark: Option<u64>,
    /// By the time for which the bridge has run, which no wrong date can shorten.
    pub at_ms: u64,
    /// The numbers of the copies.
    pub had: Vec<Range<u64>>,
    /// How much of each message that was going in parts. A later start begins those again.
    #[serde(skip)]
    pub offsets: HashMap<MessageId, u64>,
}
