//! Every cancellation becomes a control message, which is how it gets its second disk.
//!
//! The note of an awaited message that is still alive is the record of its cancellation. That is *untold* until a
//! question names it, and a start finds the untold ones again from those notes.

use std::time::Duration;

use embermesh_api::Refusal;
use embermesh_bundle::{Class, FlowId, MessageId, NodeId, Ranges, Seq, Wire};
use embermesh_wire::control::Control;

use super::Source;
use super::fate::Awaited;
use super::questions::ASK_AGAIN_AFTER;
use super::spans::LISTED_SINGLY;
use crate::flow::every_epoch_of;

/// Well within the time in which a cancellation is to have a second disk. One that cannot go is tried this often.
pub const CANCELLATIONS_GATHER_FOR: Duration = Duration::from_secs(2);

impl Source<'_> {
    /// Asks about one message at once, however much else is awaited.
    ///
    /// One question for each would soon take more room than what they cancel, so then they are gathered for a moment.
    pub(super) fn inquire_about(&mut self, id: MessageId) {
        let now = self.io.now();
        self.outbox.inquiries.gather_cancelled(id, now + CANCELLATIONS_GATHER_FOR);
        let room = self.room();
        if id.flow.is_for_any_post() || !room.has_few_controls_for(id.flow.destination) || room.fits_as_own(0).is_err()
        {
            return;
        }
        self.outbox.inquiries.inquire_afresh(id.flow, now);
        if let Some(question) = self.tell_cancelled(id.flow) {
            let fates = &self.outbox.fates;
            let is_outdated = fates.folds.lowest(id.flow).is_some() || fates.awaited_in(id.flow).nth(1).is_some();
            let inquiry = self.outbox.inquiries.flows.entry(id.flow).or_default();
            (inquiry.question, inquiry.times_asked) = (Some(question), 1);
            (inquiry.repeat_at, inquiry.is_outdated) = (now + ASK_AGAIN_AFTER.first, is_outdated);
        }
    }

    /// Later tasks may [list](super::spans) short tasks with the end of a long one, whose own list has their true ends. If that
    /// is cancelled, its cancellation is repeated along with those that expire. With a route, a question is enough.
    pub(super) fn gather_expired_before_cancelled(&mut self, id: FlowId) {
        if id.class != Class::Task || self.io.mesh.router().route(id.destination).is_some() {
            return;
        }
        let is_alive = |one: &&Awaited| self.io.clock.age(one.stamp).least < one.lifetime_ms.into();
        let may_be_merged = |one: &&Awaited| {
            let far_behind = one.pieces().end + LISTED_SINGLY as Seq;
            let mut flows = self.io.flows.range(every_epoch_of(id));
            flows.any(|(&other, flow)| flow.held().last() >= Some(if other == id { far_behind } else { 0 }))
        };
        let unanswered = || self.outbox.fates.awaited_in(id).filter(|one| one.told.awaits_a_first_answer());
        let Some(cancelled) = unanswered().filter(is_alive).filter(may_be_merged).last() else { return };
        let Some(inquiry) = self.outbox.inquiries.flows.get_mut(&id) else { return };
        let expired = unanswered().take_while(|one| one.id < cancelled.id).filter(|one| !is_alive(one));
        let untold = expired.map(|one| one.id.seq).collect::<Ranges>().without(&inquiry.told_with_cancelled);
        if !untold.is_empty() {
            inquiry.told_with_cancelled.add(&untold);
            inquiry.cancelled.add(&untold);
            inquiry.cancelled.insert_one(cancelled.id.seq);
        }
    }

    /// Sends a flow's untold cancellations as far as there is room, and returns the last question that it wrote.
    pub(super) fn tell_cancelled(&mut self, id: FlowId) -> Option<MessageId> {
        let mut untold = std::mem::take(&mut self.outbox.inquiries.flows.get_mut(&id)?.cancelled);
        let mut latest = None;
        // A guessed age would put in doubt what a true one settles, and a node that is alone has no second disk anyway.
        while let Some(first) = untold.first().filter(|_| !self.io.clock.is_guessing_alone()) {
            let awaited = self.outbox.fates.awaited_from(MessageId { flow: id, seq: first });
            let spans = self.spans_of(awaited.filter(|one| untold.contains(one.id.seq)).cloned());
            let Some(end) = spans.last().map(|last| last.pieces().end) else { return latest };
            let close = self.question(id, spans);
            let destinations = self.io.keyring.destinations_of(id).into_iter();
            let Some(question) = destinations.filter_map(|to| self.send_cancellation(to, &close).ok()).last() else {
                break;
            };
            untold.remove(0..end);
            latest = Some(question);
        }
        self.outbox.inquiries.flows.entry(id).and_modify(|inquiry| inquiry.cancelled = untold);
        latest
    }

    /// It has room wherever a task has, and the first few for a destination may use the room of questions too.
    fn send_cancellation(&mut self, to: NodeId, close: &Control) -> Result<MessageId, Refusal> {
        if !self.room().has_few_controls_for(to) {
            self.admit_urgent_control(to, close.to_bytes().len() as u64)?;
        }
        self.send_control(to, close)
    }

    pub(super) fn recover_untold_cancellations(&mut self) {
        for id in Vec::from_iter(self.outbox.inquiries.flows.keys().copied()) {
            let is_cancelled = |one: &&Awaited| {
                one.told.awaits_a_first_answer() && self.io.clock.age(one.stamp).least < one.lifetime_ms.into()
            };
            let cancelled = self.outbox.fates.awaited_in(id).filter(is_cancelled);
            let mut untold: Ranges = cancelled.map(|one| one.id.seq).collect();
            for to in self.io.keyring.destinations_of(id) {
                if !untold.is_empty() {
                    untold.subtract(&self.questions_about(id, to).1);
                }
            }
            self.outbox.inquiries.flows.entry(id).and_modify(|inquiry| inquiry.cancelled.add(&untold));
        }
    }
}
