//! What the inbox is told of a lost disk: by its owner, by an issuer, and by that disk's own notices.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_api::{Record, Refusal};
use embermesh_bundle::{Class, Epoch, FlowId, MessageId, Ranges};
use embermesh_vault::NoRoom;
use embermesh_wire::control::{Hindsight, Query, Voucher};
use embermesh_wire::{MOST_RANGES, SharedNotice};

use super::border::Destination;
use super::clerk::doubt::parts_in;
use crate::flow::{Held, Proof, every_epoch_of};

impl Destination<'_> {
    /// The record counts until this start ends, for what is in doubt now and for what arrives later.
    pub fn present_record(&mut self, record: Record) {
        self.clerk.books.recall.present(record, self.clerk.io.clock);
        if let Some(permit) = self.clerk.books.keeper.handle_record(self.clerk.io.vault) {
            // A copy of the disk from before this would not wait for the record, so the next position must show it to be old.
            self.clerk.books.log.revise(&permit, self.clerk.io.vault);
        }
        if self.clerk.has_a_record() {
            self.clerk.take_back_prelude();
        }
        let ids: Vec<FlowId> = self.clerk.io.flows.ending_here().map(|(&id, _)| id).collect();
        for &id in &ids {
            self.clerk.books.arrivals.reconsider(id);
        }
        self.clerk.io.out.replan_all(ids);
    }

    pub fn backdate_loss(&mut self, idle: Duration) {
        if self.clerk.books.lost_at() == Some(self.clerk.io.clock.start_stamp()) {
            let lost_at = self.clerk.io.clock.start_stamp().older_by(idle);
            // This only replaces the note that the start has just written.
            self.clerk.books.set_lost_at(lost_at, &self.clerk.io.vault.overdraft(), self.clerk.io.vault);
        }
    }

    /// Nobody will send the rest of a message that a lost disk or another post has signed for, so its part is dropped.
    pub fn hear_former_self(&mut self, notice: &SharedNotice) {
        let id = notice.0.flow;
        self.recall_receipts(notice);
        let may_be_anothers = id.is_for_any_post() || self.clerk.books.lost_at().is_some();
        let Some(flow) = self.clerk.io.flows.get(&id).filter(|_| may_be_anothers) else { return };
        let parts = parts_in(flow).intersection(&notice.0.tally.closed());
        if !parts.is_empty()
            && let Some(verified) = self.clerk.io.keyring.verify_notice(notice)
        {
            self.clerk.io.release(id, &parts, Proof::Notice(&verified));
        }
    }

    /// A lost disk's receipt for a task settles it, as the application's word would. With no room, its issuer is asked.
    fn recall_receipts(&mut self, notice: &SharedNotice) {
        let (id, delivered) = (notice.0.flow, &notice.0.tally.delivered);
        if id.class != Class::Task || self.clerk.books.lost_at().is_none() {
            return;
        }
        let known = self.clerk.books.ledgers.get(&id).map(|ledger| ledger.tally.closed().union(&ledger.queued));
        let had = delivered.without(&known.unwrap_or_default()).split_lowest(MOST_RANGES);
        if had.first().is_some_and(|first| self.clerk.may_record(id, first))
            && let Ok(permit) = self.clerk.permit_to_amend(id, had.iter().len())
            && self.clerk.io.keyring.verify_notice(notice).is_some()
        {
            self.clerk.amend(&permit, id, |tally| tally.delivered.add(&had));
            self.clerk.wake_other_epochs(id);
        }
    }

    /// `pieces` are about to be dropped, so their messages no longer count as arrived in doubt. A new copy is judged afresh.
    pub fn await_again(&mut self, id: FlowId, pieces: &Ranges) -> Result<(), NoRoom> {
        let flow = &self.clerk.io.flows[&id];
        let messages = flow.whole_messages(&flow.destination.in_doubt).map(Held::onward);
        let spoilt: Ranges = messages.filter(|one| !pieces.intersection(&one.clone().into()).is_empty()).collect();
        let permit = self.clerk.permit_to_amend(id, spoilt.iter().len())?;
        if !spoilt.is_empty() {
            self.clerk.amend(&permit, id, |tally| tally.in_doubt.subtract(&spoilt));
        }
        self.turns.errands.forget_unserved(&mut self.clerk, id, pieces, &permit);
        Ok(())
    }

    /// Ids that are not in doubt are passed over, so that the call can be repeated.
    pub fn settle_doubt(&mut self, had: &[MessageId], lacks: &[MessageId]) -> Result<(), Refusal> {
        for (ids, was_delivered) in [(had, true), (lacks, false)] {
            let mut by_flow: BTreeMap<FlowId, Ranges> = BTreeMap::new();
            for id in ids.iter().filter(|id| self.clerk.io.keyring.is_for_me(id.flow)) {
                let flow = self.clerk.io.flows.get(&id.flow);
                let first = flow.and_then(|flow| {
                    flow.get(id.seq).filter(|held| held.is_first && flow.destination.in_doubt.covers(held.onward()))
                });
                by_flow.entry(id.flow).or_default().insert(first.map_or(0..0, |held| held.onward()));
            }
            for (id, pieces) in by_flow {
                self.clerk.settle_flow(id, &pieces, was_delivered)?;
            }
        }
        self.strays.settle_stranded(&mut self.clerk, had, lacks)
    }

    pub fn hear_voucher(&mut self, from: Epoch, query: Query, voucher: Voucher, hindsight: Hindsight) {
        let id = query.flow;
        let is_same_loss = query.loss.map(|(at, _)| at) == self.clerk.books.lost_at().map(|lost_at| lost_at.at);
        // A carrier may bring the answer many starts later. If this disk then shows as old, the answer is dropped.
        let is_own =
            query.start == self.clerk.io.epoch || self.clerk.books.log.served_in().any(|start| start == query.start);
        if is_own && is_same_loss && self.clerk.io.flows.contains_key(&id) {
            let now = self.clerk.io.now();
            self.clerk.ledger_mut(id).vouching.handle_answer(from, query, voucher, hindsight, now);
            for other in self.clerk.io.flows.range(every_epoch_of(id)).map(|(&other, _)| other).collect::<Vec<_>>() {
                self.clerk.ledger_mut(other).vouching.handle_start(from);
                self.clerk.io.out.replan(other);
            }
        }
    }
}
