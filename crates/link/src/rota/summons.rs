//! A wish that neighbours stay awake.

use embermesh_bundle::{Instant, NodeId, wire_enum};

/// Whom a summons is passed on to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// Nobody: its sender has an errand with this one neighbour.
    Neighbour,
    /// The next hop to this node.
    Route(NodeId),
    /// All sleepers.
    Near,
    /// Everybody. Each sleeper also listens for neighbours that keep another rota time.
    Search,
}
wire_enum!(Scope { 0 => Neighbour, 1 => Route(node), 2 => Near, 3 => Search });

impl Scope {
    /// How far a new summons goes.
    pub fn hops(self) -> u8 {
        match self {
            Self::Neighbour => 0,
            Self::Near => 8,
            Self::Route(_) | Self::Search => 64,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Summons {
    pub until: Instant,
    /// How many hops further it is to go.
    pub hops: u8,
    pub scope: Scope,
}

impl Summons {
    pub fn new(scope: Scope, until: Instant) -> Self {
        Self { until, hops: scope.hops(), scope }
    }

    /// Whether it does most of what `other` would.
    pub fn covers(&self, other: &Self, now: Instant) -> bool {
        let goes_as_far = self.scope == other.scope && self.hops >= other.hops.div_ceil(2);
        (other.hops == 0 || goes_as_far) && self.until - now >= (other.until - now) * 2 / 5
    }
}
