//! All that a node is told. It learns everything else on air.

use std::time::Duration;

use embermesh_api::Location;
use embermesh_bundle::named;
use embermesh_link::RadioSpec;
use embermesh_routing::Policy;
use embermesh_trust::Credentials;
use serde::{Deserialize, Serialize};

#[derive(Clone)]
pub struct Config {
    pub credentials: Credentials,
    /// The Unix time at which those were written. A clock that showed less was not yet set.
    pub enrolled_ms: i64,
    /// Whether the wall clock runs while the machine is switched off.
    pub has_battery_clock: bool,
    /// Where a sensor stands. Its alerts say so, for crews that have no list of the members.
    pub location: Option<Location>,
    pub radios: Vec<RadioSpec>,
    pub tuning: Tuning,
    /// What its backlog may take of memory.
    pub memory_bytes: u64,
    /// Whether to report the readings and files that are overdue, in doubt or expired. Reports stay until they are read.
    pub expiry_reports: bool,
    /// If it may sleep, how often it wakes. It should be within [`WAKE_EVERY`](crate::WAKE_EVERY).
    pub wake_every: Option<Duration>,
}

/// Alternatives that are kept for comparison. The defaults are the ones to deploy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    pub policy: Policy,
    /// Whether delivery notices clear copies away. Receipts still reach the source without it.
    ///
    /// Turning them off gains nothing: 399 MB went on air in place of 112. Do it only to show that. See
    /// journal/policies-compared.md.
    pub notices: bool,
    pub custody: Custody,
    /// Whether this node packs what it sends. Without that a weather reading takes 17 times the bytes. Turn it off to
    /// compare, or where a packed length could betray a secret. See journal/packing-bodies.md.
    pub packing: bool,
}

impl Default for Tuning {
    fn default() -> Self {
        Self { policy: Policy::default(), notices: true, custody: Custody::default(), packing: true }
    }
}

/// When a relay on a live path syncs what it forwards, and so takes custody of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Custody {
    /// At once. That puts a message on one more disk a second sooner, though no gain in deliveries was measured. It is
    /// off because the default needs 20 to 60% fewer syncs. Choose it to compare, or where flash wear does not matter.
    /// See journal/custody-where.md.
    EveryHop,
    /// Only if the delivery notice has not come back within a second. What came over a modem is always synced at once.
    #[default]
    AtBreaks,
}
named!(Custody, "every-hop or at-breaks", EveryHop = "every-hop", AtBreaks = "at-breaks");
