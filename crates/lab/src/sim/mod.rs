//! The simulator: real nodes on real stores, in virtual time. The same seed gives the same bytes.
//!
//! [`Mesh`] plays a workload. [`Harness`] scripts a few nodes directly, for tests.

mod board;
mod cancellations;
mod crew;
mod datagrams;
mod digest;
mod fleet;
mod footprint;
mod harness;
mod host;
mod inspector;
mod island;
mod lockstep;
mod logging;
mod mesh;
mod ports;
mod posts;
mod sleep;
mod spending;
mod timers;
mod whereabouts;

use std::cell::Cell;
use std::time::Duration;

use embermesh_bundle::NodeId;
use embermesh_node::{Tariff, Tuning};

pub use self::footprint::Footprint;
pub use self::harness::Harness;
pub use self::logging::log_in_virtual_time;
pub use self::mesh::Mesh;
pub use self::posts::Posts;
pub use self::sleep::{Ears, Nap};
pub use self::spending::Spending;
pub use self::whereabouts::Whereabouts;

/// The least step of the clock.
const TICK: Duration = Duration::from_micros(1);

#[derive(Clone, Copy, Debug)]
pub struct Options {
    pub tuning: Tuning,
    /// A commit takes from half of this to one and a half times it.
    pub commit_time: Duration,
    /// From a reply to the application's next request.
    pub call_time: Duration,
    /// Whether to keep the [`Spending`], which takes time.
    pub counts_kinds: bool,
    /// What each node is told that it may use.
    pub memory_bytes: u64,
    /// The checker demands these reports, so only a scripted test can do without.
    pub expiry_reports: bool,
    /// Whether the fleet is one that release 0.4.0 founded, which has no joint key at first.
    pub admits_old_releases: bool,
    /// A node that was enrolled after the others, who must wait for its announcement.
    pub newcomer: Option<NodeId>,
    /// The limits on one node's metered radios. The checker knows of none, so they are for scripted tests.
    pub tariff: Option<(NodeId, Tariff)>,
    /// Whether a case of the search fails for any late second copy, even if no source burns.
    pub demands_second_disks: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            tuning: Tuning::default(),
            commit_time: Duration::from_millis(1),
            call_time: Duration::from_micros(100),
            counts_kinds: false,
            memory_bytes: u64::MAX,
            expiry_reports: true,
            admits_old_releases: false,
            newcomer: None,
            tariff: None,
            demands_second_disks: false,
        }
    }
}

/// A node did something that no run can go on from.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("node {node} at {t_s:.6} s: {cause}")]
pub struct Stuck {
    pub node: NodeId,
    pub t_s: f64,
    pub cause: String,
}

/// Which node the simulator is running, and when. The backlog is loaded at time 0.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Spotlight {
    pub node: NodeId,
    pub t_s: f64,
}

thread_local! {
    static SPOTLIGHT: Cell<Spotlight> = const { Cell::new(Spotlight { node: NodeId(0), t_s: 0.0 }) };
}

impl Spotlight {
    /// On this thread; for stamping log lines and panics.
    pub fn current() -> Self {
        SPOTLIGHT.get()
    }

    pub(crate) fn stuck(cause: impl ToString) -> Stuck {
        let Self { node, t_s } = Self::current();
        Stuck { node, t_s, cause: cause.to_string() }
    }
}
