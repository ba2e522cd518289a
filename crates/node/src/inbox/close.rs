//! Making `expired` true: the destination records that it will never deliver a message.

use embermesh_bundle::{Class, FlowId, Ranges};
use embermesh_clock::{Age, Stamp};
use embermesh_vault::{NoRoom, StoredPiece};
use embermesh_wire::Errand;
use embermesh_wire::piece::{Piece, Span};

use super::border::Destination;
use super::clerk::Clerk;
use super::deferred::Deferred;
use crate::flow::{Held, every_epoch_of};

/// More than an honest source can have awaited in one question.
const MOST_MESSAGES_CLOSED: u64 = 1 << 22;

impl Destination<'_> {
    /// Answers a source's question.
    pub fn close(
        &mut self,
        id: FlowId,
        spans: &[Span],
        errands: &[(u8, Errand)],
        asked_at: Stamp,
    ) -> Result<(), Deferred> {
        if spans.iter().map(|span| u64::from(span.messages)).sum::<u64>() > MOST_MESSAGES_CLOSED {
            return Ok(());
        }
        let could_be_served = |clerk: &Clerk| {
            spans.iter().any(|span| span.ends_in_s > 0 || clerk.any_may_be_alive(id, &span.pieces().into()))
        };
        if !self.clerk.books.log.is_open() || self.clerk.asks_for_the_record(could_be_served) {
            return Err(Deferred::ForOwner);
        }
        self.clerk.make_room_for_ledger(id);
        let (mut asked, mut alive, mut marginal): (Ranges, Ranges, Ranges) = Default::default();
        let mut needs_the_record = false;
        for span in spans {
            let holds_up_nothing = span.ends_in_s == 0 && id.class != Class::Task;
            if !(if holds_up_nothing {
                self.clerk.may_record_expiry(id, span.first)
            } else {
                self.clerk.may_record(id, span.first)
            }) {
                // An honest source asks again about the rest.
                break;
            }
            let pieces = Ranges::from(span.pieces());
            if span.ends_in_s > 0 {
                self.call_off(id, &pieces)?;
            }
            let may_have_arrived = self.clerk.may_have_delivered(id, asked_at, span.oldest_s);
            if may_have_arrived && self.clerk.awaits_a_record() {
                // Only a record can tell what a lost disk delivered. What has an entry must not be served meanwhile.
                // If that has to wait too, it is tried again with the question.
                _ = self.expire_entries(id, &pieces);
                needs_the_record = true;
                continue;
            }
            self.recall_deliveries(id, span)?;
            self.clerk.end_doubt(id, &pieces)?;
            if !may_have_arrived {
                // These were put in doubt on a loose bound on their age. The source's exact age shows that no lost disk had
                // them. One that is cancelled needs an entry, as below, and a task has had its own. What this disk has served
                // stays in doubt.
                let ledger = self.clerk.ledger_mut(id);
                let served = ledger.may_have_run().cloned().unwrap_or_default();
                let cleared = ledger.tally.in_doubt.intersection(&pieces).without(&served);
                let messages: Vec<_> = span.each_message().filter(|one| cleared.contains(one.start)).collect();
                let untold = messages.iter().filter(|_| span.ends_in_s > 0 && id.class != Class::Task);
                self.clerk.enter(id, untold.cloned())?;
                self.clerk.expire(id, &cleared, messages.len())?;
            }
            let ledger = self.clerk.ledger_mut(id);
            let (missing, withdrawn) = (pieces.without(&ledger.placed()), ledger.withdrawn.intersection(&pieces));
            if may_have_arrived {
                // What has had an entry here is known not to have been delivered before.
                self.clerk.skip(id, span.each_message().filter(|message| withdrawn.contains(message.start)))?;
                self.clerk.pass_in_doubt(id, span.each_message())?;
            } else if id.class == Class::Task {
                self.clerk.skip(id, span.each_message())?;
            } else {
                // A cancelled message is still within its lifetime. Its entry makes a disk from before this show as
                // old, and tells the application never to ask for it.
                let told = if span.ends_in_s > 0 { missing.clone() } else { withdrawn };
                let untold = missing.without(&told);
                let messages = span.each_message().filter(|message| untold.contains(message.start)).count();
                self.clerk.skip(id, span.each_message().filter(|message| told.contains(message.start)))?;
                self.clerk.expire(id, &untold, messages)?;
            }
            self.expire_entries(id, &pieces.without(&self.clerk.served_in(id)))?;
            asked.add(&pieces);
            if may_have_arrived && self.clerk.is_doubted_for_slowness(asked_at, span.oldest_s) {
                marginal.add(&self.clerk.ledger_mut(id).tally.in_doubt.intersection(&pieces));
            }
            if span.ends_in_s > 0 {
                alive.add(&pieces);
            }
        }
        self.clerk.io.out.replan_all(self.clerk.io.flows.range(every_epoch_of(id)).map(|(&other, _)| other));
        if needs_the_record {
            return Err(Deferred::ForOwner);
        }
        if id.class == Class::Task {
            let repeats = self.turns.errands.repeats_among(&self.clerk, id, spans, errands, asked_at);
            self.doubt_expired(id, &repeats.intersection(&asked))?;
        }
        // An answer of `in_doubt` would end the questions, and the next may be quick enough to clear these.
        if !marginal.is_empty() && self.clerk.ledger_mut(id).vouching.put_off_answer() {
            asked.subtract(&marginal);
            // All that a neighbour passes on seems late by as long as this node's last hello took to reach it.
            if self.clerk.ledger_mut(id).vouching.is_always_slow() {
                let now = self.clerk.io.now();
                self.clerk.io.mesh.greet_toward(id.source, now);
            }
        }
        let told = self.clerk.tell_outcomes(id, &asked, &alive).or(Err(Deferred::ForRoom));
        // Only the application can end what it has been served, and it may take long. Those are told of once it has.
        let ledger = self.clerk.ledger_mut(id);
        ledger.untold.add(&ledger.queued.intersection(&asked));
        told
    }

    /// Answers an issuer that has lost these tasks with its disk.
    pub fn name_tasks(&mut self, id: FlowId, pieces: &Ranges) -> Result<(), Deferred> {
        // Their errands went with that disk, so any of them may have been a repeat.
        if self.clerk.books.ledgers.get(&id).is_none() || !self.turns.errands.has_any_of(id) {
            return self.clerk.name_tasks(id, pieces, &Ranges::default());
        }
        self.clerk.name_tasks(id, pieces, pieces)?;
        self.doubt_expired(id, pieces).or(Err(Deferred::ForRoom))
    }

    /// `expired` would tell an issuer that the errands of these tasks have not run. Only their source knows the errands of
    /// those that never came, and it settles a task by nothing but an answer, so this is early enough.
    fn doubt_expired(&mut self, id: FlowId, repeats: &Ranges) -> Result<(), NoRoom> {
        let expired = self.clerk.ledger_mut(id).tally.expired.intersection(repeats);
        if !expired.is_empty() {
            let permit = self.clerk.permit_to_amend(id, 2 * expired.iter().len())?;
            self.clerk.amend(&permit, id, |tally| tally.in_doubt.add(&tally.expired.extract(&expired)));
        }
        Ok(())
    }

    /// Enters in the ledger those of `span` that the application's record says it was handed.
    fn recall_deliveries(&mut self, id: FlowId, span: &Span) -> Result<(), NoRoom> {
        let had = self.clerk.books.recall.had(id).without(&self.clerk.ledger_mut(id).tally.closed());
        let had: Ranges = span.each_message().filter(|message| had.contains(message.start)).collect();
        if !had.is_empty() {
            let permit = self.clerk.permit_to_amend(id, had.iter().len())?;
            self.clerk.amend(&permit, id, |tally| tally.delivered.add(&had));
        }
        Ok(())
    }

    /// The lifetimes of `pieces`, which are for this node, are over.
    ///
    /// Those with no entry are only dropped. Their age was in relays' hands, so it is for the source to close them.
    pub fn expire_arrivals(&mut self, id: FlowId, pieces: &Ranges) -> Result<(), Deferred> {
        let doubted = self.clerk.io.flows.get(&id).map(|flow| flow.destination.in_doubt.clone()).unwrap_or_default();
        let tasks =
            if id.class == Class::Task { self.messages_touched(id, &doubted, pieces) } else { Ranges::default() };
        // A task in doubt ends as `skipped`, which the application must not be told of one that its record has.
        if !tasks.is_empty() && (self.clerk.awaits_a_record() || self.clerk.settle_unaided(id).is_err()) {
            self.end_arrivals(id, &pieces.without(&tasks))?;
            return Err(if self.clerk.awaits_a_record() { Deferred::ForOwner } else { Deferred::ForRoom });
        }
        self.end_arrivals(id, pieces)
    }

    fn end_arrivals(&mut self, id: FlowId, pieces: &Ranges) -> Result<(), Deferred> {
        let queued = self.clerk.books.ledgers.get(&id).map(|ledger| ledger.queued.clone()).unwrap_or_default();
        let doubted = self.clerk.io.flows.get(&id).map(|flow| flow.destination.in_doubt.clone()).unwrap_or_default();
        let [messages, doubted] = [&queued, &doubted].map(|set| self.messages_touched(id, set, pieces));
        self.clerk.end_doubt(id, &doubted)?;
        self.clerk.io.release_expired(id, &pieces.without(&queued));
        if !self.clerk.books.log.is_open() {
            self.desk.withdraw_unowned(&mut self.clerk, id, &messages);
        }
        let expired = self.expire_entries(id, &messages);
        self.clerk.io.flows.open(id).destination.has_lapsed_entries = expired.is_err();
        if expired.is_err() {
            self.desk.serve_inbox(&mut self.clerk);
        }
        // No retry is needed if the inbox has not been read, since the first read sweeps again. Nor is one for an entry
        // that was served, which only the application can end.
        if !self.clerk.books.log.is_open() || messages.without(&self.clerk.served_in(id)).is_empty() {
            Ok(())
        } else {
            expired
        }
    }

    /// The whole messages in `set` that have one of `pieces`. Pieces come by different paths, and so differ in age.
    fn messages_touched(&self, id: FlowId, set: &Ranges, pieces: &Ranges) -> Ranges {
        let touched = set.intersection(pieces);
        let messages = if touched.is_empty() { Vec::new() } else { self.clerk.messages_among(id, set) };
        messages.into_iter().filter(|one| !touched.intersection(&one.clone().into()).is_empty()).collect()
    }

    /// Turns unacknowledged entries into `skipped`, if the application is known not to have them.
    fn expire_entries(&mut self, id: FlowId, pieces: &Ranges) -> Result<(), Deferred> {
        let mut entries =
            self.clerk.books.ledgers.get(&id).map(|ledger| ledger.queued.intersection(pieces)).unwrap_or_default();
        if entries.is_empty() {
            return Ok(());
        }
        if !self.clerk.books.log.is_open() {
            return Err(Deferred::ForOwner);
        }
        let served = entries.extract(&self.clerk.served_in(id));
        if !entries.is_empty() {
            // Each end puts the next page off by a commit, so those of a whole backlog would put it off for good.
            if self.clerk.page_awaits_an_expiry() && !self.clerk.any_may_be_alive(id, &entries) {
                return Err(Deferred::ForOwner);
            }
            self.clerk.expire_entered(id, &entries)?;
        }
        if served.is_empty() { Ok(()) } else { Err(Deferred::ForOwner) }
    }

    /// Ends the lifetimes of cancelled messages that have been served. The application can still acknowledge them, but
    /// if it asks for one again, that comes as skipped.
    fn call_off(&mut self, id: FlowId, cancelled: &Ranges) -> Result<(), NoRoom> {
        let served = self.clerk.ledger_mut(id).queued.intersection(cancelled).intersection(&self.clerk.served_in(id));
        if served.is_empty() {
            return Ok(());
        }
        let permit = self.clerk.permit_to_amend(id, served.iter().len())?;
        // They keep their entries, so the owner can still disclaim them.
        self.clerk.edit_may_have_run(&permit, id, |pieces| pieces.add(&served));
        let firsts: Vec<Held> = self.clerk.io.flow_mut(id).whole_messages(&served).copied().collect();
        for first in firsts {
            let lifetime_ms = u64::from(first.lifetime_ms);
            if self.clerk.io.clock.age(first.stamp).least < lifetime_ms {
                self.restamp(id, Held { stamp: self.clerk.io.clock.stamp(Age::default().plus(lifetime_ms)), ..first });
            }
        }
        Ok(())
    }

    /// In a full store, the new stamp lasts only until the node stops.
    fn restamp(&mut self, id: FlowId, held: Held) {
        let has_room = self.clerk.io.vault.permit_to_note(held.bytes.into()).is_ok();
        let mut rewrite = || {
            let StoredPiece { origin, piece: Piece { seq, head, travel, coding, sealed }, .. } =
                self.clerk.io.vault.get_piece(held.record).filter(|_| has_room)?;
            let sealed = &sealed.to_vec();
            let piece = Piece { seq, head, travel, coding, sealed };
            let stored = StoredPiece { flow: id, stamp: held.stamp, origin, piece };
            let (record, bytes) = self.clerk.io.vault.put_piece(&stored).ok()?;
            self.clerk.io.vault.remove(held.record);
            Some(Held::new(&stored, record, bytes))
        };
        let held = rewrite().unwrap_or(held);
        self.clerk.io.flow_mut(id).holdings.replace(held);
    }
}
