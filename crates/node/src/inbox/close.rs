//! Making `expired` true: the destination records that it will never deliver a message.

use std::ops::Range;

use embermesh_bundle::{Class, FlowId, Ranges, Seq};

use super::Destination;
use super::deferred::Deferred;
use super::doubt::parts_in;
use crate::clock::{Age, Stamp};
use crate::core::every_epoch_of;
use crate::flow::Held;
use crate::notes::StoredPiece;
use crate::piece::{Piece, Span};
use crate::vault::{NoRoom, Permit};

/// More than an honest source can have awaited in one question.
const MOST_MESSAGES_CLOSED: u64 = 1 << 22;

impl Destination<'_> {
    /// Answers a source's question.
    pub fn close(&mut self, id: FlowId, spans: &[Span], asked_at: Stamp) -> Result<(), Deferred> {
        if spans.iter().map(|span| u64::from(span.messages)).sum::<u64>() > MOST_MESSAGES_CLOSED {
            return Ok(());
        }
        if !self.inbox.log.is_open() || self.asks_for_the_record() {
            return Err(Deferred::ForOwner);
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
            if span.ends_in_s > 0 {
                self.call_off(id, &pieces)?;
            }
            let may_have_arrived = self.may_have_delivered(id, asked_at, span.oldest_s);
            if may_have_arrived && self.awaits_a_record() {
                // Only a record can tell what a lost disk delivered. What has an entry must not be served meanwhile.
                self.expire_entries(id, &pieces);
                needs_the_record = true;
                continue;
            }
            self.recall_deliveries(id, span)?;
            self.end_doubt(id, &pieces)?;
            if !may_have_arrived {
                // These were put in doubt on a loose bound on their age. The source's exact age shows that no lost disk had
                // them. One that is cancelled needs an entry, as below, and a task has had its own.
                let cleared = self.ledger_mut(id).tally.in_doubt.intersection(&pieces);
                let messages: Vec<_> = span.each_message().filter(|one| cleared.contains(one.start)).collect();
                let untold = messages.iter().filter(|_| span.ends_in_s > 0 && id.class != Class::Task);
                self.enter(id, untold.cloned())?;
                self.expire(id, &cleared, messages.len())?;
            }
            let ledger = self.ledger_mut(id);
            let (missing, withdrawn) = (pieces.without(&ledger.placed()), ledger.withdrawn.intersection(&pieces));
            if may_have_arrived {
                // What has had an entry here is known not to have been delivered before.
                self.skip(id, span.each_message().filter(|message| withdrawn.contains(message.start)))?;
                self.pass_in_doubt(id, span.each_message())?;
            } else if id.class == Class::Task {
                self.skip(id, span.each_message())?;
            } else {
                // A cancelled message is still within its lifetime. Its entry makes a disk from before this show as
                // old, and tells the application never to ask for it.
                let told = if span.ends_in_s > 0 { missing.clone() } else { withdrawn };
                let untold = missing.without(&told);
                let messages = span.each_message().filter(|message| untold.contains(message.start)).count();
                self.skip(id, span.each_message().filter(|message| told.contains(message.start)))?;
                self.expire(id, &untold, messages)?;
            }
            self.expire_entries(id, &pieces.without(&self.served_in(id)))?;
            asked.add(&pieces);
            if span.ends_in_s > 0 {
                alive.add(&pieces);
            }
        }
        self.io.out.replan_all(self.io.flows.range(every_epoch_of(id)).map(|(&other, _)| other));
        if needs_the_record {
            return Err(Deferred::ForOwner);
        }
        let told = self.tell_outcomes(id, &asked, &alive).or(Err(Deferred::ForRoom));
        // Only the application can end what it has been served, and it may take long. Those are told of once it has.
        let ledger = self.ledger_mut(id);
        ledger.untold.add(&ledger.queued.intersection(&asked));
        told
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
                _ = self.expire(id, &rest, 0);
            }
        }
    }

    /// Enters in the ledger those of `span` that the application's record says it was handed.
    fn recall_deliveries(&mut self, id: FlowId, span: &Span) -> Result<(), NoRoom> {
        let had = self.inbox.recall.had(id).without(&self.ledger_mut(id).tally.closed());
        let had: Ranges = span.each_message().filter(|message| had.contains(message.start)).collect();
        if !had.is_empty() {
            let permit = self.permit_to_amend(id, had.iter().len())?;
            self.amend(&permit, id, |tally| tally.delivered.add(&had));
        }
        Ok(())
    }

    /// The lifetimes of `pieces`, which are for this node, are over.
    ///
    /// Those with no entry are only dropped. Their age was in relays' hands, so it is for the source to close them.
    pub fn expire_arrivals(&mut self, id: FlowId, pieces: &Ranges) -> Result<(), Deferred> {
        let doubted = self.io.flows.get(&id).map(|flow| flow.destination.in_doubt.clone()).unwrap_or_default();
        let tasks =
            if id.class == Class::Task { self.messages_touched(id, &doubted, pieces) } else { Ranges::default() };
        // A task in doubt ends as `skipped`, which the application must not be told of one that its record has.
        if !tasks.is_empty() && (self.awaits_a_record() || self.settle_unaided(id).is_err()) {
            self.end_arrivals(id, &pieces.without(&tasks))?;
            return Err(if self.awaits_a_record() { Deferred::ForOwner } else { Deferred::ForRoom });
        }
        self.end_arrivals(id, pieces)
    }

    fn end_arrivals(&mut self, id: FlowId, pieces: &Ranges) -> Result<(), Deferred> {
        let queued = self.inbox.ledgers.get(&id).map(|ledger| ledger.queued.clone()).unwrap_or_default();
        let doubted = self.io.flows.get(&id).map(|flow| flow.destination.in_doubt.clone()).unwrap_or_default();
        let [messages, doubted] = [&queued, &doubted].map(|set| self.messages_touched(id, set, pieces));
        self.end_doubt(id, &doubted)?;
        self.io.release_expired(id, &pieces.without(&queued));
        if !self.inbox.log.is_open() {
            self.withdraw_unowned(id, &messages);
        }
        let expired = self.expire_entries(id, &messages);
        self.io.flows.entry(id).or_default().destination.has_lapsed_entries = expired.is_err();
        if expired.is_err() {
            self.serve_inbox();
        }
        // No retry is needed if the inbox has not been read, since the first read sweeps again. Nor is one for an entry
        // that was served, which only the application can end.
        if !self.inbox.log.is_open() || messages.without(&self.served_in(id)).is_empty() { Ok(()) } else { expired }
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
    fn expire_entries(&mut self, id: FlowId, pieces: &Ranges) -> Result<(), Deferred> {
        let mut entries =
            self.inbox.ledgers.get(&id).map(|ledger| ledger.queued.intersection(pieces)).unwrap_or_default();
        if entries.is_empty() {
            return Ok(());
        }
        if !self.inbox.log.is_open() {
            return Err(Deferred::ForOwner);
        }
        let served = entries.extract(&self.served_in(id));
        if !entries.is_empty() {
            self.expire_entered(id, &entries)?;
        }
        if served.is_empty() { Ok(()) } else { Err(Deferred::ForOwner) }
    }

    /// Expires `pieces` that have entries, which then read as `skipped`.
    pub(super) fn expire_entered(&mut self, id: FlowId, pieces: &Ranges) -> Result<(), Deferred> {
        let permit = self.record_expiry(id, pieces, self.messages_among(id, pieces).len())?;
        self.inbox.log.revise(&permit, self.io.vault);
        Ok(())
    }

    /// Has those of `pieces` end in doubt that the application's record shows it to have been handed.
    pub(super) fn keep_from_expiring(&mut self, id: FlowId, pieces: &Ranges) -> Result<(), Deferred> {
        if self.asks_for_the_record() {
            return Err(Deferred::ForOwner);
        }
        let unsure = self.inbox.recall.unsure(id).union(&self.inbox.recall.had(id)).intersection(pieces);
        if !unsure.is_empty() {
            let permit = self.permit_to_amend(id, unsure.iter().len())?;
            self.note_may_have_run(&permit, id, &unsure);
        }
        Ok(())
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
    /// if it asks for one again, that comes as skipped.
    fn call_off(&mut self, id: FlowId, cancelled: &Ranges) -> Result<(), NoRoom> {
        let served = self.ledger_mut(id).queued.intersection(cancelled).intersection(&self.served_in(id));
        if served.is_empty() {
            return Ok(());
        }
        let permit = self.permit_to_amend(id, served.iter().len())?;
        // They keep their entries, so the owner can still disclaim them.
        self.edit_may_have_run(&permit, id, |pieces| pieces.add(&served));
        let firsts: Vec<Held> = self.io.flow_mut(id).whole_messages(&served).copied().collect();
        for first in firsts {
            let lifetime_ms = u64::from(first.lifetime_ms);
            if self.io.clock.age(first.stamp).least < lifetime_ms {
                self.restamp(id, Held { stamp: self.io.clock.stamp(Age::default().plus(lifetime_ms)), ..first });
            }
        }
        Ok(())
    }

    /// In a full store, the new stamp lasts only until the node stops.
    fn restamp(&mut self, id: FlowId, held: Held) {
        let has_room = self.io.vault.permit_to_note(held.bytes.into()).is_ok();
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

    pub(super) fn expire(&mut self, id: FlowId, pieces: &Ranges, messages: usize) -> Result<(), Deferred> {
        if pieces.is_empty() { Ok(()) } else { self.record_expiry(id, pieces, messages).map(drop) }
    }

    /// Returns its permit, for the rest of the step.
    fn record_expiry(&mut self, id: FlowId, pieces: &Ranges, messages: usize) -> Result<Permit, Deferred> {
        self.keep_from_expiring(id, pieces)?;
        let permit = self.permit_to_amend(id, pieces.iter().len())?;
        self.io.counters.expired += messages as u64;
        self.amend(&permit, id, |tally| tally.expired.add(pieces));
        Ok(permit)
    }
}
