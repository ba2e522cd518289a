//! After a lost disk, a node cannot know what it had delivered. Whatever is old enough is kept, listed and
//! reported as in doubt, and is handed over only when the application says so.

use std::collections::BTreeMap;

use embermesh_bundle::{Class, FlowId, MessageId, Ranges};

use crate::api::Refusal;
use crate::clock::Stamp;
use crate::core::{Core, flows_to};
use crate::notes::{FORMAT_VERSION, Note};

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
            for (id, pieces) in by_flow.into_iter().filter(|(_, pieces)| !pieces.is_empty()) {
                let messages: Vec<_> = self.flows[&id].whole_messages(&pieces).map(|held| held.onward()).collect();
                if !self.can_amend(id, 20 * messages.len().min(pieces.iter().len() * 8)) {
                    return Err(self.vault.store().limit().into());
                }
                self.ledger_mut(id).once_in_doubt.add(&pieces);
                if was_delivered {
                    self.amend(id, |tally| tally.delivered.add(&pieces));
                } else {
                    self.amend(id, |tally| tally.in_doubt.subtract(&pieces));
                    // Any that find no room fall back into doubt.
                    self.enter(id, messages);
                }
            }
        }
        Ok(())
    }
}
