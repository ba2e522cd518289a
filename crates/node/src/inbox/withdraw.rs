//! Taking back entries that cannot be served, so that they hold up nothing else. Their messages are not over: a
//! sound copy gets a new entry.

use std::ops::Range;

use embermesh_bundle::{Class, FlowId, MessageId, Ranges, Seq};

use super::EntryRange;
use crate::context::Destination;
use crate::core::flows_to;
use crate::flow::{Held, Proof};

impl Destination<'_> {
    /// Withdraws the flow's entries that only a relay's word makes too old. Returns whether there were any.
    pub(super) fn withdraw_stale(&mut self, id: FlowId) -> bool {
        let (Some(flow), Some(ledger)) = (self.flows.get(&id), self.inbox.ledgers.get(&id)) else { return false };
        // Until a neighbour has confirmed the time, it may be this node's own guess that is wrong.
        let late = flow
            .whole_messages(&ledger.queued)
            .filter(|held| !self.clock.is_guessing() && !held.is_in_time(id.class, self.clock));
        let late: Vec<Held> = late.copied().collect();
        let stale = late.iter().filter(|held| !self.is_surely_ending(id.class, held)).map(Held::onward).collect();
        self.withdraw(id, stale)
    }

    /// Clocks that were ahead have come back, but a copy that came meanwhile keeps the age that they gave it. So those that
    /// have no entry are dropped, and their keepers send them again.
    pub fn return_stale_copies(&mut self) {
        let holding = self.flows.range(flows_to(self.me)).filter(|(_, flow)| !flow.held().is_empty());
        for id in holding.map(|(&id, _)| id).collect::<Vec<_>>() {
            let (placed, flow) = (self.ledger_mut(id).placed(), &self.flows[&id]);
            let is_stale = |held: &&Held| !held.is_in_time(id.class, self.clock);
            let stale = flow.among(&flow.held().without(&placed)).filter(is_stale).map(|held| held.seq).collect();
            self.drop_for_resending(id, &stale);
        }
    }

    pub(super) fn drop_for_resending(&mut self, id: FlowId, pieces: &Ranges) {
        let flow = self.flows.entry(id).or_default();
        flow.discard(pieces, Proof::Unusable, self.vault);
        flow.cleared.subtract(pieces);
        self.dirty.insert(id);
        self.give_back(id, pieces);
    }

    /// Withdraws those of `lapsed` that were entered for watchers, so that an inbox with no owner does not fill for good.
    pub(super) fn withdraw_unowned(&mut self, id: FlowId, lapsed: &Ranges) {
        if !lapsed.is_empty() {
            let earlier = self.entries_before(self.inbox.log.beyond_earlier_starts()).filter(|(flow, _)| *flow == id);
            self.withdraw(id, lapsed.without(&earlier.map(|(_, pieces)| pieces).collect()));
        }
    }

    /// Returns whether any entry was withdrawn.
    pub(super) fn withdraw(&mut self, id: FlowId, mut pieces: Ranges) -> bool {
        if let Some(first) = pieces.first().filter(|_| id.class == Class::Task) {
            // Once a later start of its issuer has a task in the inbox, a task that lost its place would be skipped.
            if self.inbox.issuers.later_than(id).is_some() {
                return false;
            }
            pieces.insert(first..Seq::MAX);
        }
        let (pieces, mut entries) = (pieces.intersection(&self.ledger_mut(id).queued), Vec::new());
        for (stored, items) in self.inbox.log.unacknowledged().filter(|(stored, _)| stored.batch.flow == id) {
            let item_of = |seq| stored.index + (seq - stored.batch.first) / u64::from(stored.batch.pieces_each);
            let parts = pieces.intersection(&stored.batch.pieces(items).into());
            entries.extend(parts.iter().map(|part| (item_of(part.start)..item_of(part.end), part)));
        }
        // The last goes first, so that no task is left ahead of an earlier one if the room runs out.
        entries.into_iter().rev().map_while(|(indexes, part)| self.void(id, indexes, part)).count() > 0
    }

    fn void(&mut self, id: FlowId, indexes: Range<u64>, pieces: Range<Seq>) -> Option<()> {
        if !self.can_amend(id, 32) {
            return None;
        }
        self.note_may_have_run(id, &self.served_in(id).intersection(&pieces.clone().into()));
        if id.class == Class::Task && self.inbox.log.watchers.are_expected() {
            let each = (pieces.end - pieces.start) / (indexes.end - indexes.start).max(1);
            for (index, seq) in indexes.clone().zip(pieces.clone().step_by(each as usize)) {
                let (task, first) = (MessageId { flow: id, seq }, self.flows.get(&id).and_then(|flow| flow.get(seq)));
                match first.is_some_and(|first| first.is_in_time(id.class, self.clock)) {
                    true => _ = self.inbox.requeued.entry(task).or_insert(index),
                    false => _ = self.inbox.requeued.remove(&task),
                }
            }
        }
        self.inbox.log.void(indexes, self.vault, EntryRange::slice);
        let (now, ledger) = (self.now(), self.ledger_mut(id));
        ledger.queued.remove(pieces.clone());
        ledger.withdrawn.insert(pieces);
        self.flow_mut(id).sweep_by(now);
        Some(())
    }
}
