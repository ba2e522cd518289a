//! How the process's memory is shared out. What the fleet will need is set aside first, since a post cannot refuse to hear it.

use embermesh_api::status::FaultStatus;
use embermesh_trust::Credentials;

/// What a node that has been heard takes, in the post and in its node, with a dozen fields, a few rules and an alert.
const HEARD_NODE_BYTES: u64 = 12 << 10;
const MOST_PERCENT_FOR_THE_FLEET: u64 = 75;

#[derive(Clone, Copy)]
pub struct Shares {
    fleet_bytes: u64,
    /// Half of the rest, or all that the post's tables can use.
    pub(crate) tables_bytes: u64,
    pub(crate) node_bytes: u64,
    /// How much more the process needs to hear the whole fleet.
    lacking_bytes: u64,
    since: std::time::Instant,
}

impl Shares {
    pub fn of(credentials: &Credentials) -> Self {
        Self::within(embermesh_daemon::memory_budget_bytes(), credentials.roster().iter().count() as u64)
    }

    fn within(budget_bytes: u64, nodes: u64) -> Self {
        let needed_bytes = nodes * HEARD_NODE_BYTES;
        let fleet_bytes = needed_bytes.min(budget_bytes * MOST_PERCENT_FOR_THE_FLEET / 100);
        let tables_bytes = crate::memory::share_bytes().min((budget_bytes - fleet_bytes) / 2);
        let node_bytes = budget_bytes - fleet_bytes - tables_bytes;
        let lacking_bytes = (needed_bytes - fleet_bytes) * 100 / MOST_PERCENT_FOR_THE_FLEET;
        Self { fleet_bytes, tables_bytes, node_bytes, lacking_bytes, since: std::time::Instant::now() }
    }

    /// What the node must leave to the post.
    pub fn post_bytes(self) -> u64 {
        self.fleet_bytes + self.tables_bytes
    }

    pub(crate) fn fault(self) -> Option<FaultStatus> {
        (self.lacking_bytes > 0).then(|| FaultStatus {
            part: "the post's memory".into(),
            cause: format!("it needs {} MiB more to hear the whole fleet", self.lacking_bytes.div_ceil(1 << 20)),
            for_s: self.since.elapsed().as_secs_f64(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_larger_fleet_leaves_less_to_fill_and_one_that_cannot_fit_is_named() {
        let budget_bytes = 88 << 20;
        let [few, fleet, tenfold] = [40, 4000, 40_000].map(|nodes| Shares::within(budget_bytes, nodes));
        assert!(fleet.tables_bytes + fleet.node_bytes + 4000 * 12_000 <= budget_bytes);
        assert!(few.node_bytes > fleet.node_bytes && fleet.node_bytes > tenfold.node_bytes && tenfold.node_bytes > 0);
        assert_eq!([few, fleet, tenfold].map(|it| it.fault().is_some()), [false, false, true]);
        assert!(Shares::within(budget_bytes + tenfold.lacking_bytes + 2, 40_000).fault().is_none());
    }
}
