//! When a peer may let go of a bundle: once the node or the next peer has it. The spool is only one disk.
//!
//! A bundle that cannot be passed on yet is refused, and kept all the same. So it keeps its place in line, and goes on
//! even if the peer's contact ends. The peer's next offer is then acknowledged as a repeat.

use super::Agent;
use crate::bp::custody::{Claim, Counter};
use crate::spool::{Digest, Lane, Ticket};

/// Far less than a peer waits for an answer.
const ANSWER_WITHIN_MS: u64 = 20_000;
/// The sender's later bundles, and so its alerts, wait behind the answer, and another peer may be slow for good.
const OTHER_PEER_AWAITED_MS: u64 = 2_000;

/// A bundle that the gateway has taken from a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Taken {
    /// `None` if the disk is all that its answer waits for.
    pub(super) name: Option<Digest>,
    pub(super) at_ms: u64,
    /// Its sender keeps custody, or is content with one disk.
    pub(super) may_rest_here: bool,
}

impl Agent {
    /// Whether to acknowledge a bundle that is on disk, or to refuse it for now. `None` until that is known.
    pub fn may_acknowledge(&self, Taken { name, at_ms, may_rest_here }: Taken) -> Option<bool> {
        let Some((ticket, lane)) = name.and_then(|name| self.waits_to_be_passed_on(&name, may_rest_here)) else {
            // The spool remembers what it has passed on, and forgets what has ended or was damaged. Of a bundle that
            // lacks fragments it knows nothing yet.
            return Some(name.is_none_or(|name| self.spool.knows(&name)));
        };
        let (is_away, within_ms) = match lane {
            Lane::Peer(peer) => (self.sessions[peer] == 0, OTHER_PEER_AWAITED_MS),
            _ => (self.node_is_away, ANSWER_WITHIN_MS),
        };
        (is_away || self.queues.is_held_up(ticket) || self.clock_ms >= at_ms + within_ms).then_some(false)
    }

    /// Accepts custody of the bundle called `name`, as soon as its sender may let it go.
    pub(super) fn accept_custody(&mut self, name: Option<Digest>, one_disk: bool, counter: Counter, claim: Claim) {
        match name.and_then(|name| self.waits_to_be_passed_on(&name, one_disk)) {
            Some((ticket, _)) => _ = self.unanswered_claims.insert(ticket, (counter, claim)),
            // The signal is spooled after the bundle, so it cannot leave before the bundle is on disk.
            None => self.unsent_signals.entry(claim.custodian).or_default().add(counter, claim.number, true),
        }
    }

    pub(super) fn handle_node_has(&mut self, ticket: Ticket) {
        self.with_the_node.insert(ticket);
        if let Some((counter, claim)) = self.unanswered_claims.remove(&ticket) {
            self.accept_custody(None, false, counter, claim);
        }
    }

    fn waits_to_be_passed_on(&self, name: &Digest, may_rest_here: bool) -> Option<(Ticket, Lane)> {
        let ticket = self.spool.ticket_of(name).filter(|ticket| !self.with_the_node.contains(ticket))?;
        let lane = self.queues.slot(ticket)?.lane;
        (matches!(lane, Lane::Mesh(..)) || !may_rest_here).then_some((ticket, lane))
    }
}
