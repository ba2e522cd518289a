//! Custody signals. A signal lets its receiver stop answering for pieces, so none goes before they are synced here.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, NodeId, Ranges};
use embermesh_vault::{Ticket, Vault};
use embermesh_wire::{Answer, Terms};

use crate::flow::Flows;

/// How long a relay on a live path waits for a notice before it syncs and takes custody.
const NOTICE_MAY_COME_WITHIN: Duration = Duration::from_secs(1);
/// Signals that are in no hurry go at multiples of this, and so share a sync and a frame. No mirror is due that soon.
const GATHERED_EVERY_MS: u64 = 8000;

#[derive(Default)]
pub struct Signals {
    /// By the commit that each waits for, and whom it is for.
    waiting: BTreeMap<(Ticket, NodeId, Terms), Ranges>,
    /// Those that wait until then even once they are synced, for company or for a notice that makes them needless.
    delayed: BTreeMap<(Instant, Ticket, NodeId, Terms), Ranges>,
    /// When to sync for those that a notice has not made needless by then.
    sync_at: Option<Instant>,
}

impl Signals {
    /// `peer` is to be signalled once `written` is synced. The caller demands that commit, or calls [`Self::sync_soon`].
    pub fn handle_taken(&mut self, written: Ticket, peer: NodeId, terms: Terms, pieces: &Ranges) {
        self.waiting.entry((written, peer, terms)).or_default().add(pieces);
    }

    /// The same, but not before a notice that may go from `at` has had time to go instead.
    pub fn handle_taken_here(&mut self, written: Ticket, peer: NodeId, terms: Terms, pieces: &Ranges, at: Instant) {
        self.delayed.entry((at + NOTICE_MAY_COME_WITHIN, written, peer, terms)).or_default().add(pieces);
    }

    /// The same, but with all others of the next few seconds. This demands the commit then.
    pub fn gather(&mut self, written: Ticket, peer: NodeId, terms: Terms, pieces: &Ranges, now: Instant) {
        let at = Instant::ZERO + Duration::from_millis((now.as_millis() + 1).next_multiple_of(GATHERED_EVERY_MS));
        self.delayed.entry((at, written, peer, terms)).or_default().add(pieces);
    }

    pub fn sync_soon(&mut self, now: Instant) {
        self.sync_at.get_or_insert(now + NOTICE_MAY_COME_WITHIN);
    }

    /// These pieces were dropped and may come again. A signal that waits for the old copy's sync says nothing of the
    /// new.
    pub fn handle_dropped(&mut self, id: FlowId, dropped: &Ranges) {
        let of_flow = self.waiting.iter_mut().filter(|((.., terms), _)| terms.flow == id);
        of_flow.for_each(|(_, pieces)| pieces.subtract(dropped));
        let of_flow = self.delayed.iter_mut().filter(|((.., terms), _)| terms.flow == id);
        of_flow.for_each(|(_, pieces)| pieces.subtract(dropped));
    }

    pub fn handle_parting(&mut self, peer: NodeId) {
        self.waiting.retain(|&(_, to, _), _| to != peer);
        self.delayed.retain(|&(_, _, to, _), _| to != peer);
    }

    pub fn handle_timeout(&mut self, now: Instant, flows: &Flows, vault: &mut Vault) {
        self.sync_at = None;
        while let Some(due) = self.delayed.first_entry().filter(|entry| entry.key().0 <= now) {
            let ((_, written, peer, terms), pieces) = due.remove_entry();
            self.handle_taken(written, peer, terms, &pieces);
        }
        self.waiting.retain(|&(_, peer, terms), pieces| !unsettled(flows, peer, terms.flow, pieces).is_empty());
        if let Some((&(latest, ..), _)) = self.waiting.last_key_value() {
            vault.demand(latest);
        }
    }

    pub fn poll_deadline(&self) -> Option<Instant> {
        self.sync_at.into_iter().chain(self.delayed.keys().next().map(|&(at, ..)| at)).min()
    }

    /// The next signal whose pieces are synced, and whom it is for.
    pub fn poll_signal(&mut self, flows: &Flows, vault: &Vault) -> Option<(NodeId, Answer)> {
        loop {
            let synced = self.waiting.first_entry().filter(|entry| vault.is_synced(entry.key().0))?;
            let ((_, peer, terms), pieces) = synced.remove_entry();
            let taken = unsettled(flows, peer, terms.flow, &pieces);
            if !taken.is_empty() {
                return Some((peer, Answer { taken, ..Answer::new(terms) }));
            }
        }
    }
}

/// A signal is needless for pieces whose notice has gone to that neighbour meanwhile.
fn unsettled(flows: &Flows, peer: NodeId, id: FlowId, pieces: &Ranges) -> Ranges {
    let exchange = flows.get(&id).and_then(|flow| flow.exchange(peer));
    exchange.map(|exchange| exchange.has.intersection(pieces)).unwrap_or_default()
}
