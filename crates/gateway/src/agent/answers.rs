//! When a peer may let go of a bundle that is for the mesh: once the node has accepted it.
//!
//! A bundle that the node cannot take yet is refused, and kept all the same. So it keeps its place in line, and goes on
//! even if the peer's contact ends. The peer's next offer is then acknowledged as a repeat.

use super::Agent;
use crate::bp::custody::{Claim, Counter};
use crate::spool::{Digest, Lane, Ticket};

/// Far less than a peer waits for an answer.
const ANSWER_WITHIN_MS: u64 = 20_000;

/// A bundle that the gateway has taken from a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Taken {
    /// `None` if the disk is all that its answer waits for.
    pub(super) name: Option<Digest>,
    pub(super) at_ms: u64,
}

impl Agent {
    /// Whether to acknowledge a bundle that is on disk, or to refuse it for now. `None` until that is known.
    pub fn may_acknowledge(&self, Taken { name, at_ms }: Taken) -> Option<bool> {
        let Some(ticket) = name.and_then(|name| self.waits_for_the_node(&name)) else {
            // The spool remembers what it has passed on, and forgets what has ended or was damaged.
            return Some(name.is_none_or(|name| self.spool.knows(&name)));
        };
        let is_held_up = self.node_is_away || self.queues.is_held_up(ticket);
        (is_held_up || self.clock_ms >= at_ms + ANSWER_WITHIN_MS).then_some(false)
    }

    /// Accepts custody of the bundle called `name`, as soon as its sender may let it go.
    pub(super) fn accept_custody(&mut self, name: Option<Digest>, counter: Counter, claim: Claim) {
        match name.and_then(|name| self.waits_for_the_node(&name)) {
            Some(ticket) => _ = self.unanswered_claims.insert(ticket, (counter, claim)),
            // The signal is spooled after the bundle, so it cannot leave before the bundle is on disk.
            None => self.unsent_signals.entry(claim.custodian).or_default().add(counter, claim.number, true),
        }
    }

    pub(super) fn handle_node_has(&mut self, ticket: Ticket) {
        self.with_the_node.insert(ticket);
        if let Some((counter, claim)) = self.unanswered_claims.remove(&ticket) {
            self.accept_custody(None, counter, claim);
        }
    }

    fn waits_for_the_node(&self, name: &Digest) -> Option<Ticket> {
        let ticket = self.spool.ticket_of(name).filter(|ticket| !self.with_the_node.contains(ticket))?;
        matches!(self.queues.slot(ticket)?.lane, Lane::Mesh(..)).then_some(ticket)
    }
}
