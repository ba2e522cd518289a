//! Timers for an application that keeps a task after acknowledging it. They count time off as a lifetime does.

use std::time::Duration;

use embermesh_bundle::Epoch;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Timer {
    /// The start in which it was set, and its steady time. A later time might not be on disk.
    pub epoch: Epoch,
    pub start: u64,
    pub uptime_ms: u64,
    /// An old copy of the disk may know the start, and has another steady time all the same.
    pub lost_at: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Elapsed {
    AtMost(Duration),
    /// No neighbour has confirmed yet how long the node was off.
    Unconfirmed,
    /// The machine has no battery clock, so its date leaves out the time off, and nothing else has measured that.
    Uncounted {
        may_learn: bool,
    },
    /// The timer was set on a disk that is lost, or too many starts ago.
    Unknown,
}
