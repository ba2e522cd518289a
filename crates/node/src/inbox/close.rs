//! Making `expired` true: the destination records that it will never deliver a message.

use std::ops::Range;

use embermesh_bundle::{Class, FlowId, Ranges, Seq};

use super::Destination;
use super::doubt::parts_in;
use crate::clock::{Age, Stamp};
use crate::core::every_epoch_of;
use crate::flow::Held;
use crate::notes::StoredPiece;
use crate::piece::{Piece, Span};

/// More than an honest source can have awaited in one question.
const MOST_MESSAGES_CLOSED: u64 = 1 << 22;

impl Destination<'_> {
    /// Answers a source's question. Returns false if it has to wait for the application or for room.
    pub fn close(&mut self, id: FlowId, spans: &[Span], asked_at: Stamp) -> bool {
        if spans.iter().map(|span| u64::from(span.messages)).sum::<u64>() > MOST_MESSAGES_CLOSED {
            return true;
        }
        if !self.inbox.log.is_open() || self.asks_for_the_record() {
            return false;
        }
        self.make_room_for_ledger(id);
        let (mut asked, mut alive): (Ranges, Ranges) = Default::default();
        let mut needs_the_record = false;
        for span in spans {
            let holds_up_nothing = span.ends_in_s == 0 && id.class != Class::Task;
            if !(if holds_up_nothing {
                self.may_record_expiry(id, span.first)
            } else {
                self.may_record(id, span.first)
            }) {
                // An honest source asks again about the rest.
                break;
            }
            let pieces = Ranges::from(span.pieces());
            if span.ends_in_s > 0 && !self.call_off(id, &pieces) {
                return false;
            }
            let may_have_arrived = self.may_have_delivered(id, asked_at, span.oldest_s);
            if may_have_arrived && self.awaits_a_record() {
                // Only a record can tell what a lost disk delivered. What has an entry must not be served meanwhile.
                self.expire_entries(id, &pieces);
                needs_the_record = true;
                continue;
            }
            if !(self.recall_deliveries(id, span) && self.end_doubt(id, &pieces)) {
                return false;
            }
            if !may_have_arrived {
                // These were put in doubt on a loose bound on their age. The source's exact age shows that no lost disk had
                // them. One that is cancelled needs an entry, as below, and a task has had its own.
                let cleared = self.ledger_mut(id).tally.in_doubt.intersection(&pieces);
                let messages: Vec<_> = span.each_message().filter(|one| cleared.contains(one.start)).collect();
                let untold = messages.iter().filter(|_| span.ends_in_s > 0 && id.class != Class::Task);
                if !(self.enter(id, untold.cloned()) && self.expire(id, &cleared, messages.len())) {
                    return false;
                }
            }
            let ledger = self.ledger_mut(id);
            let (missing, withdrawn) = (pieces.without(&ledger.placed()), ledger.withdrawn.intersection(&pieces));
            let done = if may_have_arrived {
                // What has had an entry here is known not to have been delivered before.
                self.skip(id, span.each_message().filter(|message| withdrawn.contains(message.start)))
                    && self.pass_in_doubt(id, span.each_message())
            } else if id.class == Class::Task {
                self.skip(id, span.each_message())
            } else {
                // A cancelled message is still within its lifetime. Its entry makes a disk from before this show as
                // old, and tells the application never to ask for it.
                let told = if span.ends_in_s > 0 { missing.clone() } else { withdrawn };
                let untold = missing.without(&told);
                let messages = span.each_message().filter(|message| untold.contains(message.start)).count();
                self.skip(id, span.each_message().filter(|message| told.contains(message.start)))
                    && self.expire(id, &untold, messages)
            };
            if !(done && self.expire_entries(id, &pieces.without(&self.served_in(id)))) {
                return false;
            }
            asked.add(&pieces);
            if span.ends_in_s > 0 {
                alive.add(&pieces);
            }
        }
        self.io.out.replan_all(self.io.flows.range(every_epoch_of(id)).map(|(&other, _)| other));
        if needs_the_record {
            return false;
        }
        let is_told = self.tell_outcomes(id, &asked, &alive).is_ok();
        // Only the application can end what it has been served, and it may take long. Those are told of once it has.
        let ledger = self.ledger_mut(id);
        ledger.untold.add(&ledger.queued.intersection(&asked));
        is_told
    }

    /// An issuer that has lost a task does not know its length, and closes only its first piece. With no room, the rest
    /// stays until the flow next changes.
    pub(super) fn expire_rest_of_skipped(&mut self, id: FlowId) {
        let has_skipped = self.inbox.ledgers.get(&id).is_some_and(|ledger| !ledger.tally.expired.is_empty());
        let Some(flow) = self.io.flows.get(&id).filter(|_| has_skipped) else { return };
        let parts: Vec<Held> = parts_in(flow).iter().filter_map(|part| flow.get(part.start)).copied().collect();
        for held in parts.into_iter().filter(|held| !held.is_first) {
            let Some(task) = self.io.vault.get_piece(held.record).map(|one| one.piece.head.message(held.seq)) else {
                continue;
            };
            let ledger = self.ledger_mut(id);
            if ledger.tally.expired.contains(task.start) {
                let rest = Ranges::from(task).without(&ledger.placed());
                self.expire(id, &rest, 0);
            }
        }
    }

    /// Enters in the ledger those of `span` that the application's record says it was handed.
    fn recall_deliveries(&mut self, id: FlowId, span: &Span) -> bool {
        let had = self.inbox.recall.had(id).without(&self.ledger_mut(id).tally.closed());
        let had: Ranges = span.each_message().filter(|message| had.contains(message.start)).collect();
        let fits = had.is_empty() || self.can_amend(id, had.iter().len());
        if fits && !had.is_empty() {
            self.amend(id, |tally| tally.delivered.add(&had));
        }
        fits
    }

    /// The lifetimes of `pieces`, which are for this node, are over. Returns whether all have been dealt with.
    ///
    /// Those with no entry are only dropped. Their age was in relays' hands, so it is for the source to close them.
    pub fn expire_arrivals(&mut self, id: FlowId, pieces: &Ranges) -> bool {
        let doubted = self.io.flows.get(&id).map(|flow| flow.destination.in_doubt.clone()).unwrap_or_default();
        let tasks =
            if id.class == Class::Task { self.messages_touched(id, &doubted, pieces) } else { Ranges::default() };
        // A task in doubt ends as `skipped`, which the application must not be told of one that its record has.
        if !tasks.is_empty() && (self.awaits_a_record() || !self.settle_unaided(id)) {
            self.end_arrivals(id, &pieces.without(&tasks));
            return false;
        }
        self.end_arrivals(id, pieces)
    }

    fn end_arrivals(&mut self, id: FlowId, pieces: &Ranges) -> bool {
        let queued = self.inbox.ledgers.get(&id).map(|ledger| ledger.queued.clone()).unwrap_or_default();
        let doubted = self.io.flows.get(&id).map(|flow| flow.destination.in_doubt.clone()).unwrap_or_default();
        let [messages, doubted] = [&queued, &doubted].map(|set| self.messages_touched(id, set, pieces));
        if !doubted.is_empty() && !self.end_doubt(id, &doubted) {
            return false;
        }
        self.io.release_expired(id, &pieces.without(&queued));
        if !self.inbox.log.is_open() {
            self.withdraw_unowned(id, &messages);
        }
        let finished = self.expire_entries(id, &messages);
        self.io.flows.entry(id).or_default().destination.has_lapsed_entries = !finished;
        if !finished {
            self.serve_inbox();
        }
        // No retry is needed if the inbox has not been read, since the first read sweeps again. Nor is one for an entry
        // that was served, which only the application can end.
        finished || !self.inbox.log.is_open() || messages.without(&self.served_in(id)).is_empty()
    }

    /// The whole messages in `set` that have one of `pieces`. Pieces come by different paths, and so differ in age.
    fn messages_touched(&self, id: FlowId, set: &Ranges, pieces: &Ranges) -> Ranges {
        let touched = set.intersection(pieces);
        let messages = if touched.is_empty() { Vec::new() } else { self.messages_among(id, set) };
        messages.into_iter().filter(|one| !touched.intersection(&one.clone().into()).is_empty()).collect()
    }

    pub(super) fn messages_among(&self, id: FlowId, pieces: &Ranges) -> Vec<Range<Seq>> {
        self.io.flows.get(&id).into_iter().flat_map(|flow| flow.whole_messages(pieces)).map(Held::onward).collect()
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
        let served = entries.extract(&self.served_in(id));
        if !entries.is_empty() {
            if !self.expire(id, &entries, self.messages_among(id, &entries).len()) {
                return false;
            }
            self.inbox.log.revise(self.io.vault);
        }
        served.is_empty()
    }

    /// Has those of `pieces` end in doubt that the application's record shows it to have been handed. Returns false if it has
    /// to wait for that record or for room.
    pub(super) fn keep_from_expiring(&mut self, id: FlowId, pieces: &Ranges) -> bool {
        if self.asks_for_the_record() {
            return false;
        }
        let unsure = self.inbox.recall.unsure(id).union(&self.inbox.recall.had(id)).intersection(pieces);
        let fits = unsure.is_empty() || self.can_amend(id, unsure.iter().len());
        if fits {
            self.note_may_have_run(id, &unsure);
        }
        fits
    }

    /// Whether the owner keeps a record, and has yet to present it. If so, its waiting read is answered, to ask for it.
    fn asks_for_the_record(&mut self) -> bool {
        let is_due = self.inbox.keeper.is_known() && self.inbox.recall.may_come();
        if is_due {
            self.inbox.keeper.is_awaited = true;
            self.serve_inbox();
        }
        is_due
    }

    /// Ends the lifetimes of cancelled messages that have been served. The application can still acknowledge them, but
    /// if it asks for one again, that comes as skipped. Returns whether there was room.
    fn call_off(&mut self, id: FlowId, cancelled: &Ranges) -> bool {
        let served = self.ledger_mut(id).queued.intersection(cancelled).intersection(&self.served_in(id));
        if served.is_empty() {
            return true;
        } else if !self.can_amend(id, served.iter().len()) {
            return false;
        }
        // They keep their entries, so the owner can still disclaim them.
        self.edit_may_have_run(id, |pieces| pieces.add(&served));
        let firsts: Vec<Held> = self.io.flow_mut(id).whole_messages(&served).copied().collect();
        for first in firsts {
            let lifetime_ms = u64::from(first.lifetime_ms);
            if self.io.clock.age(first.stamp).least < lifetime_ms {
                self.restamp(id, Held { stamp: self.io.clock.stamp(Age::default().plus(lifetime_ms)), ..first });
            }
        }
        true
    }

    /// In a full store, the new stamp lasts only until the node stops.
    fn restamp(&mut self, id: FlowId, held: Held) {
        let has_room = self.io.vault.room_to_note(held.bytes.into()).is_ok();
        let mut rewrite = || {
            let StoredPiece { origin, piece: Piece { seq, head, travel, sealed }, .. } =
                self.io.vault.get_piece(held.record).filter(|_| has_room)?;
            let sealed = &sealed.to_vec();
            let piece = Piece { seq, head, travel, sealed };
            let stored = StoredPiece { flow: id, stamp: held.stamp, origin, piece };
            let (record, bytes) = self.io.vault.put_piece(&stored).ok()?;
            self.io.vault.remove(held.record);
            Some(Held::new(&stored, record, bytes))
        };
        let held = rewrite().unwrap_or(held);
        self.io.flow_mut(id).holdings.replace(held);
    }

    pub(super) fn expire(&mut self, id: FlowId, pieces: &Ranges, messages: usize) -> bool {
        if pieces.is_empty() {
            return true;
        }
        let fits = self.keep_from_expiring(id, pieces) && self.can_amend(id, pieces.iter().len());
        if fits {
            self.io.counters.expired += messages as u64;
            self.amend(id, |tally| tally.expired.add(pieces));
        }
        fits
    }
}
