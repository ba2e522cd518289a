//! The *reveille*: the datagram in which a node tells all in earshot when it listens, and asks some to stay awake.

use std::time::Duration;

use embermesh_bundle::{NodeId, wire_struct};

use super::WAKE_EVERY;
use super::summons::Scope;
use crate::wire::Incarnation;

/// So many requests and so many answers fit the smallest MTU.
pub const MOST_NAMES: usize = 8;
/// Thousands of years.
const LATEST_TIME_MS: u64 = 1 << 47;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reveille {
    pub node: NodeId,
    pub incarnation: Incarnation,
    /// Rises with each, so that a replay shows.
    pub counter: u32,
    /// The sender's rota time.
    pub time_ms: u64,
    /// Zero if the sender never sleeps.
    pub period_ms: u16,
    pub window_ms: u16,
    pub stay_ms: u16,
    pub awake_for_ms: u16,
    /// Its next hop toward a post, if that sleeps, and how long the furthest messages for that take to reach the sender.
    pub way_out: Option<(NodeId, u16)>,
    /// Whether the sender has a route to a post.
    pub has_route: bool,
    pub requests: Vec<Request>,
    /// Those whose requests it has heard.
    pub answers: Vec<NodeId>,
}
wire_struct!(Reveille {
    node,
    incarnation,
    counter,
    time_ms,
    period_ms,
    window_ms,
    stay_ms,
    awake_for_ms,
    way_out,
    has_route,
    requests,
    answers
});

/// "Stay awake for so long, pass this on for so many hops, and answer."
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    pub to: NodeId,
    pub for_ms: u16,
    pub hops: u8,
    pub scope: Scope,
}
wire_struct!(Request { to, for_ms, hops, scope });

impl Reveille {
    pub fn period(&self) -> Option<Duration> {
        (self.period_ms > 0).then(|| span(self.period_ms))
    }

    pub fn is_sound(&self) -> bool {
        self.time_ms < LATEST_TIME_MS && self.period().is_none_or(|period| WAKE_EVERY.contains(&period))
    }
}

pub fn span(ms: u16) -> Duration {
    Duration::from_millis(ms.into())
}

pub fn millis(span: Duration) -> u16 {
    span.as_millis().try_into().unwrap_or(u16::MAX)
}
