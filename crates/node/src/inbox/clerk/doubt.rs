//! After a lost disk, a node cannot know what it had delivered. Whatever is old enough is kept, listed and
//! reported as in doubt, and is handed over only when the application or its [record](super::record) says so. A task
//! in doubt holds up its issuer's later ones until it is settled, cancelled or over.

use std::ops::Range;

use embermesh_bundle::{Class, FlowId, Instant, Ranges, Seq};
use embermesh_vault::{NoRoom, Permit};
use embermesh_wire::MOST_RANGES;

use super::Clerk;
use crate::flow::{Flow, Held, Proof};
use crate::inbox::deferred::Deferred;
use crate::inbox::part::RECORDED;

/// The pieces of messages that are not whole.
pub fn parts_in(flow: &Flow) -> Ranges {
    let mut parts = flow.held().clone();
    flow.whole_messages(flow.held()).for_each(|whole| parts.remove(whole.onward()));
    parts
}

impl Clerk<'_> {
    /// Settles the doubts that the flow's source has cleared, and those that the record knows.
    pub fn settle_unaided(&mut self, id: FlowId) -> Result<(), Deferred> {
        let (Some(flow), Some(ledger)) = (self.io.flows.get(&id), self.books.ledgers.get(&id)) else { return Ok(()) };
        let cleared = ledger
            .cleared(id)
            .intersection(&flow.destination.in_doubt)
            .without(&ledger.lacked)
            .without(&self.books.recall.seen(id));
        let is_clear = |held: &&Held| !self.is_doubtful(id, held);
        let cleared = flow.whole_messages(&cleared).filter(is_clear).map(Held::onward).collect();
        self.settle_flow(id, &cleared, false)?;
        self.settle_from_record(id)
    }

    fn settle_from_record(&mut self, id: FlowId) -> Result<(), Deferred> {
        let recall = &self.books.recall;
        let Some(flow) =
            self.io.flows.get(&id).filter(|flow| recall.is_presented() && !flow.destination.in_doubt.is_empty())
        else {
            return Ok(());
        };
        let (handed, seen) = (recall.had(id), recall.seen(id));
        let (mut had, mut skipped, mut lacks): (Ranges, Ranges, Ranges) = Default::default();
        for first in flow.whole_messages(&flow.destination.in_doubt) {
            match (handed.contains(first.seq), seen.contains(first.seq)) {
                (true, _) => had.insert(first.onward()),
                (false, true) => skipped.insert(first.onward()),
                (false, false) if recall.covers(self.dated(first), first.retried.earlier_s(), self.io.clock) => {
                    lacks.insert(first.onward())
                }
                (false, false) => {}
            }
        }
        lacks.subtract(&self.ledger_mut(id).lacked);
        self.settle_flow(id, &had, true)?;
        self.give_up_in_doubt(id, &skipped)?;
        Ok(self.settle_flow(id, &lacks, false)?)
    }

    /// Settles what it can, and lets go of the tasks whose issuer knows how they ended. Returns when to look again.
    pub fn review_tasks_in_doubt(&mut self, id: FlowId) -> Option<Instant> {
        let settled = self.settle_unaided(id);
        if settled.is_err() {
            return self.unless_done(settled);
        }
        let ledger = self.books.ledgers.get(&id)?;
        let (flow, over) = (self.io.flows.get(&id)?, ledger.vouching.over());
        let unsettled = flow.destination.in_doubt.without(&ledger.lacked);
        let over = flow.whole_messages(&unsettled).filter(|task| over.contains(task.seq)).map(Held::onward).collect();
        let done = self.stop_awaiting(id, &over);
        // Ask now, while the path that brought the tasks is likely still open.
        self.ask_about_marginal_doubts(id).into_iter().chain(self.unless_done(done)).min()
    }

    /// Ends the doubt about `pieces` within their lifetimes, without settling it.
    fn give_up_in_doubt(&mut self, id: FlowId, pieces: &Ranges) -> Result<(), Deferred> {
        if pieces.is_empty() {
            return Ok(());
        }
        self.end_doubt(id, pieces)?;
        self.tell_when_read(id, pieces);
        self.io.out.replan(id);
        Ok(())
    }

    pub fn cast_doubt(&mut self, id: FlowId, pieces: &Ranges) -> Result<(), NoRoom> {
        if pieces.is_empty() {
            return Ok(());
        }
        let permit = self.permit_to_amend(id, pieces.iter().len())?;
        let firsts = self.io.flows.get(&id).into_iter().flat_map(|flow| flow.whole_messages(pieces));
        let slow = firsts.filter(|first| self.is_doubted_for_slowness(self.dated(first), first.retried.earlier_s()));
        let slow: Ranges = slow.map(Held::onward).collect();
        self.ledger_mut(id).in_question.add(&slow);
        self.amend(&permit, id, |tally| tally.in_doubt.add(pieces));
        if id.class == Class::Task {
            self.books.arrivals.reconsider(id);
        }
        Ok(())
    }

    /// Lets later tasks past those of `pieces` that this disk knows nothing of. Their issuer knows how they ended.
    pub fn stop_awaiting(&mut self, id: FlowId, pieces: &Ranges) -> Result<(), NoRoom> {
        if pieces.iter().len() > MOST_RANGES || !pieces.first().is_some_and(|first| self.may_record(id, first)) {
            return Ok(());
        }
        let unknown = pieces.without(&self.ledger_mut(id).placed());
        self.cast_doubt(id, &unknown)?;
        self.raise_floor_over(id, pieces)?;
        let doubted =
            self.io.flows.get(&id).map(|flow| flow.destination.in_doubt.intersection(pieces)).unwrap_or_default();
        if !doubted.is_empty() {
            self.ledger_mut(id).lacked.subtract(&doubted);
            self.release_recorded(id, &doubted);
        }
        Ok(())
    }

    /// Raises the floor over tasks whose issuer knows how they ended. Left in doubt with no body here, they could never
    /// be settled, and an issuer that got them back from an old disk would keep them for ever.
    fn raise_floor_over(&mut self, id: FlowId, settled: &Ranges) -> Result<(), NoRoom> {
        let ledger = self.ledger_mut(id);
        let next = settled.without(&ledger.queued).iter().find(|range| range.contains(&ledger.tally.floor));
        let Some(Range { end, .. }) = next else { return Ok(()) };
        let permit = self.permit_to_amend(id, 1)?;
        self.amend(&permit, id, |tally| tally.raise_floor(end));
        Ok(())
    }

    /// The `messages` are over, and a former self may have delivered those that this disk knows nothing of.
    pub fn pass_in_doubt(&mut self, id: FlowId, messages: impl IntoIterator<Item = Range<Seq>>) -> Result<(), NoRoom> {
        let (placed, mut missing, mut tasks) = (self.ledger_mut(id).placed(), Ranges::default(), Vec::new());
        for message in messages.into_iter().filter(|message| !placed.contains(message.start)) {
            missing.insert(message.clone());
            tasks.extend((id.class == Class::Task).then_some(message));
        }
        self.skip_in_doubt(id, tasks)?;
        self.cast_doubt(id, &missing)?;
        self.release_recorded(id, &missing);
        Ok(())
    }

    /// It is too late for `pieces` to be handed over. Those in doubt stay so, unless the application has had its say.
    pub fn end_doubt(&mut self, id: FlowId, pieces: &Ranges) -> Result<(), Deferred> {
        let doubted = self.open_doubts(id).intersection(pieces);
        if doubted.is_empty() {
            return Ok(());
        }
        let lacked = self.ledger_mut(id).lacked.intersection(pieces);
        let unsettled = doubted.without(&lacked);
        let tasks = self.messages_among(id, &unsettled).into_iter().filter(|_| id.class == Class::Task);
        self.skip_in_doubt(id, tasks.collect())?;
        self.skip(id, self.messages_among(id, &lacked))?;
        self.release_recorded(id, &doubted);
        self.wake_other_epochs(id);
        Ok(())
    }

    /// An issuer that has lost a task or a file does not know its length, and closes only its first piece. With no room,
    /// the rest stays until the flow next changes.
    pub fn expire_rest_of_skipped(&mut self, id: FlowId) {
        let has_skipped = self.books.ledgers.get(&id).is_some_and(|ledger| !ledger.tally.expired.is_empty());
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

    fn release_recorded(&mut self, id: FlowId, pieces: &Ranges) {
        let tally = self.books.ledgers.get(&id).map(|ledger| ledger.tally.about(pieces)).unwrap_or_default();
        self.io.release(id, pieces, Proof::Ledger(&tally));
    }

    /// Tells the application that later tasks will pass these. Their issuer still hears only that they are in doubt.
    pub fn skip_in_doubt(&mut self, id: FlowId, tasks: Vec<Range<Seq>>) -> Result<(), NoRoom> {
        for batch in tasks.chunks(16) {
            let permit = self.permit_to_amend(id, 20 * batch.len())?;
            self.enter(id, batch.iter().cloned())?;
            let pieces: Ranges = batch.iter().cloned().collect();
            self.io.release(id, &pieces, Proof::Recorded(RECORDED));
            self.ledger_mut(id).lacked.subtract(&pieces);
            self.amend(&permit, id, |tally| tally.in_doubt.add(&pieces));
        }
        Ok(())
    }

    /// Gives entries to messages in doubt. Those that find no room stay in doubt.
    pub fn enter_from_doubt(&mut self, permit: &Permit, id: FlowId, firsts: &[Held]) -> Result<(), NoRoom> {
        let entered = self.enter(id, firsts.iter().map(Held::onward));
        let ledger = self.ledger_mut(id);
        let queued = ledger.tally.in_doubt.intersection(&ledger.queued);
        ledger.once_in_doubt.add(&queued);
        self.amend(permit, id, |tally| tally.in_doubt.subtract(&queued));
        entered
    }

    pub fn settle_flow(&mut self, id: FlowId, pieces: &Ranges, was_delivered: bool) -> Result<(), NoRoom> {
        if pieces.is_empty() {
            return Ok(());
        }
        self.io.out.replan(id);
        self.wake_other_epochs(id);
        if id.class == Class::Task && !was_delivered {
            return self.note_lacked(id, pieces);
        }
        let firsts: Vec<Held> = self.io.flows[&id].whole_messages(pieces).copied().collect();
        for batch in firsts.chunks(16) {
            let permit = self.permit_to_amend(id, 24 * batch.len() + 32)?;
            if was_delivered {
                self.amend(&permit, id, |tally| tally.delivered.add(&batch.iter().map(Held::onward).collect()));
            } else {
                self.enter_from_doubt(&permit, id, batch)?;
            }
        }
        Ok(())
    }
}
