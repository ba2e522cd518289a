//! Cancelling: the source ends a lifetime early, and asks the destination to make that true.

use std::time::Duration;

use embermesh_api::{MAX_LIFETIME, Refusal, Warning};
use embermesh_bundle::{Class, FlowId, MAX_SEQ, MessageId, Ranges};
use embermesh_clock::{Age, Clock, Stamp};
use embermesh_vault::{NoRoom, Origin};
use embermesh_wire::Tally;
use embermesh_wire::piece::{Retried, Span};

use super::CONCLUDED;
use super::Source;
use super::fate::{AWAITED_BYTES, Awaited, Told};
use crate::flow::{Held, Proof};

impl Source<'_> {
    pub fn cancel(&mut self, id: MessageId) -> Result<(), Refusal> {
        if !self.io.is_reported(id.flow) {
            return Err(Refusal::UnknownMessage);
        }
        // Whatever a device says holds up its tasks can be cancelled, whether this node knows it as open, over or not at all.
        let named = self
            .outbox
            .as_blocker(id)
            .filter(|_| id.flow.epoch != self.io.epoch || id.seq < self.outbox.numbers.next_seq(id.flow));
        if self.outbox.fates.is_given_up(id) {
            // A device of release 0.4.0 can say that it has given up a task, and still run it.
            let may_be_alive =
                named.is_some() || self.outbox.fates.awaiting(id).is_some_and(|one| one.told == Told::GivenUp);
            if may_be_alive && !self.has_question_waiting(id) {
                self.inquire_about(id);
            }
            return Ok(());
        }
        let knows_of_a_loss = self.reporter().knows_of_a_loss();
        let flow = self.io.flows.get(&id.flow).filter(|flow| !flow.embargoed().contains(id.seq));
        match (flow.and_then(|flow| flow.get(id.seq)).copied(), named) {
            (Some(first), _) if first.is_first => Ok(self.give_up(id.flow, &first)?),
            (None, Some(pieces)) => self.cancel_forgotten(id, (pieces.end - pieces.start) as u32),
            // Without its first piece it cannot run.
            (None, None) if id.flow.class == Class::Task && knows_of_a_loss && self.may_have_forgotten(id) => {
                self.cancel_forgotten(id, 1)
            }
            _ => Err(Refusal::UnknownMessage),
        }
    }

    pub fn cancel_if_lost(&mut self, id: MessageId) -> Result<(), Refusal> {
        let is_held = self.io.flows.get(&id.flow).is_some_and(|flow| flow.get(id.seq).is_some());
        let is_known = is_held || self.outbox.fates.awaiting(id).is_some() || self.outbox.as_blocker(id).is_some();
        if id.flow.source == self.io.me && !is_known && self.may_have_forgotten(id) {
            self.cancel_forgotten(id, 1)
        } else {
            Ok(())
        }
    }

    /// Reports what a notice settles. The caller then releases the pieces, unless there was no room for that.
    ///
    /// A notice does not show that the destination's application knows of an early end, so only an answer settles that.
    /// Nor does it settle a doubt, which the exact age in a question may clear.
    pub fn conclude_from_notice(&mut self, id: FlowId, tally: &Tally) -> Result<(), NoRoom> {
        let ended = tally.expired.without(&tally.known_to_source());
        if !self.io.is_reported(id) || (ended.is_empty() && tally.in_doubt.is_empty()) {
            return self.reporter().conclude(id, tally);
        }
        let is_alive = |clock: &Clock, stamp, lifetime_ms: u32| clock.age(stamp).least < lifetime_ms.into();
        let held = self.io.flows.get(&id).into_iter().flat_map(|flow| flow.among(&ended));
        // One post's `expired` says nothing of the others, so they must all be asked.
        let needs_answer = |held: &Held| id.is_for_any_post() || is_alive(self.io.clock, held.stamp, held.lifetime_ms);
        let early = held.filter(|held| held.is_first && needs_answer(held));
        early.copied().collect::<Vec<_>>().iter().try_for_each(|held| self.give_up(id, held))?;
        let mut tally = tally.clone();
        if id.is_for_any_post() {
            tally.expired = Ranges::default();
        }
        // A task may have been cancelled on a disk that its device then lost, and have run on the next.
        let may_be_early =
            |one: &&Awaited| id.class == Class::Task || is_alive(self.io.clock, one.stamp, one.lifetime_ms);
        let early = self.outbox.fates.awaited_in(id).filter(may_be_early);
        early.filter(|one| ended.contains(one.id.seq)).for_each(|one| tally.expired.remove(one.pieces()));
        self.outbox.fates.awaited_in(id).for_each(|one| tally.in_doubt.remove(one.pieces()));
        tally.in_doubt.subtract(&self.outbox.fates.folds.pieces(id));
        self.reporter().conclude(id, &tally)
    }

    /// Ends a message early. Even if no copy has left, an old disk could bring it back, so the destination decides.
    pub(super) fn give_up(&mut self, id: FlowId, first: &Held) -> Result<(), NoRoom> {
        let permit = self.io.vault.permit_to_settle(AWAITED_BYTES)?;
        let told = match first.origin {
            Origin::Received => Told::Unknown,
            _ if self.io.flow_mut(id).source.warned(Warning::Overdue).contains(first.seq) => Told::Overdue,
            _ => Told::Nothing,
        };
        self.reporter().note_awaited(&permit, id, first, told, Duration::ZERO);
        self.io.flows.open(id).discard(&first.onward().into(), Proof::Concluded(CONCLUDED), self.io.vault);
        self.inquire_about(MessageId { flow: id, seq: first.seq });
        Ok(())
    }

    /// A cancellation that a lost disk had made has come back, so this one awaits the outcomes in its place.
    pub fn resume_cancellation(&mut self, flow: FlowId, spans: &[Span], cancelled: Stamp) {
        for (span, pieces) in spans.iter().flat_map(|span| span.each_message().map(move |pieces| (span, pieces))) {
            let id = MessageId { flow, seq: pieces.start };
            if self.outbox.fates.is_given_up(id) {
                continue;
            }
            let Ok(permit) = self.io.vault.permit_to_note(AWAITED_BYTES) else { continue };
            if let Some(first) = self.io.flows.get(&flow).and_then(|flow| flow.get(id.seq)).copied() {
                _ = self.give_up(flow, &first);
            } else if flow.epoch != self.io.epoch && !self.outbox.fates.knows_outcome(id) {
                let age = self.io.clock.age(cancelled);
                let guessed = age.guessed || span.oldest_s == u32::MAX;
                let stamp =
                    self.io.clock.stamp(Age { most: age.plus(u64::from(span.oldest_s) * 1000).most, guessed, ..age });
                let lifetime_ms = span.ends_in_s.saturating_mul(1000);
                self.reporter().save_awaited(
                    &permit,
                    Awaited {
                        id,
                        pieces: span.pieces_each,
                        stamp,
                        lifetime_ms,
                        retried: Retried::default(),
                        told: Told::Unknown,
                        errand: None,
                    },
                );
                self.outbox.inquiries.inquire_by(flow, self.io.now());
            }
        }
    }

    /// Whether `id` can be that of a task or a group's file that a lost disk had accepted.
    fn may_have_forgotten(&self, id: MessageId) -> bool {
        let is_possible =
            matches!(id.flow.class, Class::Task | Class::Bulk) && id.seq < MAX_SEQ && id.flow.destination != self.io.me;
        is_possible
            && self.io.keyring.me().issuer
            && id.flow.epoch != self.io.epoch
            && !self.outbox.fates.knows_outcome(id)
    }

    /// Nothing is known of the task's age, so it may be of any.
    fn cancel_forgotten(&mut self, id: MessageId, pieces: u32) -> Result<(), Refusal> {
        let permit = self.io.vault.permit_to_settle(AWAITED_BYTES)?;
        let stamp = self.io.clock.stamp(Age { guessed: true, ..Age::default() });
        let lifetime_ms = MAX_LIFETIME.as_millis() as u32;
        self.reporter().save_awaited(
            &permit,
            Awaited {
                id,
                pieces,
                stamp,
                lifetime_ms,
                retried: Retried::default(),
                told: Told::Forgotten,
                errand: None,
            },
        );
        self.inquire_about(id);
        Ok(())
    }
}
