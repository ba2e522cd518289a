//! After a lost disk, a node cannot know what it had delivered. Whatever is old enough is kept, listed and
//! reported as in doubt, and is handed over only when the application says so.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use embermesh_bundle::{Class, FlowId, MessageId, Ranges};

use crate::api::Refusal;
use crate::clock::Stamp;
use crate::core::{Core, every_epoch_of, flows_to};
use crate::flow::Held;
use crate::notes::{FORMAT_VERSION, Note};
use crate::piece::Span;

impl Core {
    /// Whether a former self may have seen what was accepted `earlier_s` before the message with this stamp.
    pub(super) fn may_predate_loss(&self, stamp: Stamp, earlier_s: u32) -> bool {
        self.inbox.lost_at.is_some_and(|lost_at| {
            let (loss, message) = self.clock.ages_together(lost_at, stamp);
            !loss.is_surely_older_than(message.plus(u64::from(earlier_s) * 1000))
        })
    }

    /// Records that this start is the first on an empty or old disk.
    pub fn note_loss(&mut self) {
        tracing::warn!("the data folder is empty, old or badly damaged; messages from before this start are in doubt");
        self.inbox.lost_at = Some(self.clock.start_stamp());
        let mark = Note::Mark { version: FORMAT_VERSION, lost_at: self.inbox.lost_at };
        self.vault.rewrite(&mut self.inbox.mark_twins, &mark);
    }

    pub(super) fn cast_doubt(&mut self, id: FlowId, pieces: &Ranges) -> bool {
        if pieces.is_empty() {
            return true;
        }
        let fits = self.can_amend(id, pieces.iter().len());
        if fits {
            self.amend(id, |tally| tally.in_doubt.add(pieces));
            if id.class == Class::Task {
                self.reconsider(id);
            }
        }
        fits
    }

    pub fn in_doubt(&self) -> impl Iterator<Item = MessageId> {
        self.flows.range(flows_to(self.me)).flat_map(|(&id, flow)| {
            flow.whole_messages(&flow.in_doubt).map(move |held| MessageId { flow: id, seq: held.seq })
        })
    }

    /// Ids that are not in doubt are passed over, so that the call can be repeated.
    pub fn settle_doubt(&mut self, had: &[MessageId], lacks: &[MessageId]) -> Result<(), Refusal> {
        for (ids, was_delivered) in [(had, true), (lacks, false)] {
            let mut by_flow: BTreeMap<FlowId, Ranges> = BTreeMap::new();
            for id in ids.iter().filter(|id| id.flow.destination == self.me) {
                let flow = self.flows.get(&id.flow);
                let first = flow.and_then(|flow| {
                    flow.get(id.seq).filter(|held| held.is_first && flow.in_doubt.covers(held.onward()))
                });
                by_flow.entry(id.flow).or_default().insert(first.map_or(0..0, |held| held.onward()));
            }
            by_flow.retain(|_, pieces| !pieces.is_empty());
            while let Some((id, pieces)) = self.first_issued(&by_flow).and_then(|id| by_flow.remove_entry(&id)) {
                if !self.settle_flow(id, &pieces, was_delivered) {
                    return Err(self.vault.store().limit().into());
                }
            }
        }
        Ok(())
    }

    fn settle_flow(&mut self, id: FlowId, pieces: &Ranges, was_delivered: bool) -> bool {
        let firsts: Vec<Held> = self.flows[&id].whole_messages(pieces).copied().collect();
        // Tasks go one by one, since each may overtake others.
        firsts.chunks(if id.class == Class::Task { 1 } else { 16 }).all(|batch| {
            if !self.can_amend(id, 20 * batch.len() + 32) {
                return false;
            }
            let mut pieces = Ranges::default();
            batch.iter().for_each(|held| pieces.insert(held.onward()));
            let is_in_turn = id.class != Class::Task || self.take_turn_late(id, &batch[0]);
            if was_delivered {
                self.ledger_mut(id).once_in_doubt.add(&pieces);
                self.amend(id, |tally| tally.delivered.add(&pieces));
                return true;
            }
            let entered = self.enter(id, batch.iter().map(Held::onward));
            let ledger = self.ledger_mut(id);
            let queued = pieces.intersection(&ledger.queued);
            ledger.once_in_doubt.add(&queued);
            self.amend(id, |tally| {
                tally.in_doubt.subtract(&queued);
                if !is_in_turn {
                    tally.expired.add(&queued);
                }
            });
            entered
        })
    }

    /// One of the flows, such that no other holds tasks that its issuer issued earlier.
    fn first_issued(&mut self, flows: &BTreeMap<FlowId, Ranges>) -> Option<FlowId> {
        let (&any, _) = flows.first_key_value()?;
        let mut ranked = Vec::new();
        for (&id, pieces) in flows.range(every_epoch_of(any)) {
            let first = *self.flows[&id].get(pieces.first()?)?;
            let order = self.vault.get_piece(first.record).and_then(|stored| stored.piece.head.order);
            let is_pending = |span: &Span| span.epoch.is_some() && flows.contains_key(&span.flow(id));
            let waits = order.is_some_and(|order| order.after.iter().any(is_pending));
            ranked.push((waits, Reverse(self.clock.age(first.stamp).least), id));
        }
        ranked.into_iter().min().map(|(.., id)| id)
    }
}
