//! Making `expired` true: the destination records that it will never deliver a message.

use embermesh_bundle::{Class, FlowId, Ranges};

use crate::clock::Stamp;
use crate::core::{Core, every_epoch_of};
use crate::piece::Span;

/// More than an honest source can have awaited in one question.
const MOST_MESSAGES_CLOSED: u64 = 1 << 22;

impl Core {
    /// Answers a source's question. Returns false if it has to wait for the application or for room.
    pub fn close(&mut self, id: FlowId, spans: &[Span], asked_at: Stamp) -> bool {
        if spans.iter().map(|span| u64::from(span.messages)).sum::<u64>() > MOST_MESSAGES_CLOSED {
            return true;
        }
        if !self.inbox.log.is_open() {
            return false;
        }
        let mut asked = Ranges::default();
        for span in spans {
            if !self.may_record(id, span.first) {
                // An honest source asks again about the rest.
                break;
            }
            let pieces = Ranges::from(span.pieces());
            let missing = pieces.without(&self.ledger_mut(id).cleared());
            let done = if self.may_predate_loss(asked_at, span.oldest_s) {
                self.cast_doubt(id, &missing)
            } else if id.class == Class::Task {
                self.skip(id, span)
            } else {
                // A cancelled message is still within its lifetime, so a disk from before this must show as old.
                let is_early = span.ends_in_s > 0 && !missing.is_empty();
                let expired = self.expire(id, &missing);
                if expired && is_early {
                    self.inbox.log.revise(&mut self.vault);
                }
                expired
            };
            if !(done && self.expire_entries(id, &pieces)) {
                return false;
            }
            asked.add(&pieces);
        }
        self.dirty.extend(self.flows.range(every_epoch_of(id)).map(|(&other, _)| other));
        self.tell_outcomes(id, &asked).is_ok()
    }

    /// The lifetimes of `pieces`, which are for this node, are over. Returns whether all have been dealt with.
    ///
    /// Those with no entry are only dropped. Their age was in relays' hands, so it is for the source to close them.
    pub fn expire_arrivals(&mut self, id: FlowId, pieces: &Ranges) -> bool {
        let queued = self.inbox.ledgers.get(&id).map(|ledger| ledger.queued.clone()).unwrap_or_default();
        self.release(id, &pieces.without(&queued));
        // A message's pieces arrive by different paths, and it is over when any of them is.
        let lapsed = pieces.intersection(&queued);
        let flow = self.flows.get(&id);
        let whole = flow.iter().flat_map(|flow| flow.whole_messages(&queued)).filter(|_| !lapsed.is_empty());
        let mut messages = Ranges::default();
        for message in
            whole.map(|held| held.onward()).filter(|one| !lapsed.intersection(&one.clone().into()).is_empty())
        {
            messages.insert(message);
        }
        // Reading again is what frees an entry that was handed out, and that arms the next sweep.
        let finished = self.expire_entries(id, &messages);
        self.flows.entry(id).or_default().has_lapsed_entries = !finished;
        finished || !self.inbox.log.is_open() || self.inbox.handed_out.contains_key(&id)
    }

    /// Turns unacknowledged entries into `skipped`, if the application is known not to have them.
    fn expire_entries(&mut self, id: FlowId, pieces: &Ranges) -> bool {
        let mut entries =
            self.inbox.ledgers.get(&id).map(|ledger| ledger.queued.intersection(pieces)).unwrap_or_default();
        if entries.is_empty() {
            return true;
        }
        if !self.inbox.log.is_open() {
            return false;
        }
        let handed_out = self.inbox.handed_out.get(&id).map(|out| entries.extract(out)).unwrap_or_default();
        if !entries.is_empty() {
            if !self.expire(id, &entries) {
                return false;
            }
            self.inbox.log.revise(&mut self.vault);
        }
        handed_out.is_empty()
    }

    fn expire(&mut self, id: FlowId, pieces: &Ranges) -> bool {
        if pieces.is_empty() {
            return true;
        }
        let fits = self.can_amend(id, pieces.iter().len());
        if fits {
            self.counters.expired += pieces.count();
            self.amend(id, |tally| tally.expired.add(pieces));
        }
        fits
    }
}
