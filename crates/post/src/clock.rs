//! The post's time, which a jammed GPS cannot move.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use embermesh_bundle::Now;
use serde::{Deserialize, Serialize};

/// Milliseconds since 1970, by the wall clock as it was when the process started, or later if moments were saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moment(pub u64);

impl Moment {
    pub fn minus(self, age: Duration) -> Self {
        Self(self.0.saturating_sub(age.as_millis() as u64))
    }

    pub fn plus(self, span: Duration) -> Self {
        Self(self.0 + span.as_millis() as u64)
    }

    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }

    pub fn seconds_since(self, earlier: Self) -> f64 {
        self.0.saturating_sub(earlier.0) as f64 / 1000.0
    }
}

/// Reads the wall clock once, so that a step in it ages nothing. From then on it keeps the node's own time, which
/// goes on while the machine is suspended.
#[derive(Clone)]
pub struct Clock {
    node: embermesh_daemon::Clock,
    started: Now,
}

impl Clock {
    /// It never starts before `saved`. A moment that a wrong clock left in the future would outrank all news.
    pub fn start(node: embermesh_daemon::Clock, saved: Option<Moment>) -> Self {
        let now = node.now();
        Self { started: Now { wall_ms: now.wall_ms.max(saved.map_or(0, |last| last.0 as i64)), ..now }, node }
    }

    pub fn now(&self) -> Moment {
        let running_ms = (self.node.now().mono.as_micros() - self.started.mono.as_micros()) / 1000;
        Moment(running_ms.saturating_add_signed(self.started.wall_ms))
    }
}

/// For other systems, which need a date: the wall clock as it is now, less an age.
pub fn date(age: Duration) -> SystemTime {
    SystemTime::now().checked_sub(age).unwrap_or(UNIX_EPOCH).max(UNIX_EPOCH)
}

pub fn rfc3339(date: SystemTime) -> String {
    humantime::format_rfc3339_millis(date).to_string()
}
