//! The marks that the MQTT bridge has left with its broker.

use serde::{Deserialize, Serialize};

use super::Log;

/// What leaves marks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Marker {
    Intake,
    /// Only release 0.4.0 left these.
    Publisher(Log),
}

#[derive(Default, Serialize, Deserialize)]
pub struct Trail {
    /// How each mark begins. It stands for the broker, the session and the topic.
    pub prefix: String,
    /// Those that the broker may have, the oldest first.
    #[serde(default)]
    pub marks: Vec<u64>,
    /// The number of the latest scar.
    #[serde(default)]
    pub scar: u8,
}
