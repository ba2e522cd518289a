//! The *errands* on which tasks have come here. An errand is the digest of a task's key, or its [first booking](super::spent).
//!
//! A post that is restored whole looks to itself as if it had only restarted, and sends a task that it was holding again
//! under a new id. Only the device can know better.

use std::collections::BTreeMap;

use embermesh_bundle::{Class, FlowId, MessageId, NodeId, Ranges, wire_struct};
use embermesh_clock::{Clock, Stamp};
use embermesh_vault::{Note, NoteSlot, Permit, Vault};
use embermesh_wire::Errand;
use embermesh_wire::control::{CallOff, Control, QUESTION_LIFETIME};
use embermesh_wire::piece::Span;

use super::awaited::{awaits_the_application, has_had, may_have_run_before_loss};
use super::precedence::Candidate;
use super::spent::Spent;
use crate::flow::Held;
use crate::inbox::clerk::Clerk;
use crate::keys::{Digest, errand_of_booking, is_of_a_booking};

/// For this long after a task's lifetime, its issuer can still learn that it had its turn.
const ANSWERS_FOR_MS: u64 = QUESTION_LIFETIME.as_millis() as u64;
/// Of the errands that are over, only the latest are kept, so that they cannot fill a small store.
const MOST_ENDED: usize = 32;

/// The task that had its turn on an errand. It bars others for its lifetime, and a post's for as long as it is kept.
#[derive(Clone, Debug)]
pub struct ErrandNote {
    errand: Digest,
    task: MessageId,
    stamp: Stamp,
    lifetime_ms: u32,
}
wire_struct!(ErrandNote { errand, task, stamp, lifetime_ms });

impl Note for ErrandNote {
    const TAG: u8 = 140;

    fn steady_ms(&self) -> Option<u64> {
        Some(self.stamp.at)
    }
}

impl ErrandNote {
    /// For how long the lifetime has surely been over, if it is.
    fn over_for_ms(&self, clock: &Clock) -> Option<u64> {
        clock.age(self.stamp).least.checked_sub(self.lifetime_ms.into())
    }
}

#[derive(Default)]
pub struct Errands {
    of_keys: BTreeMap<(NodeId, Digest), (ErrandNote, NoteSlot)>,
    pub spent: Spent,
}

impl Errands {
    pub fn insert(&mut self, note: ErrandNote, slot: NoteSlot, vault: &mut Vault) {
        let displaced = self.of_keys.insert((note.task.flow.source, note.errand), (note, slot));
        displaced.into_iter().for_each(|(_, slot)| vault.erase(slot));
    }

    /// Whether a `task` that asks for its turn must be skipped, since another on its errand may have run, or still can.
    pub fn bars(&self, clerk: &Clerk, flow: FlowId, task: &Held, errand: Option<Errand>) -> bool {
        let (id, sent) = (MessageId { flow, seq: task.seq }, clerk.dated(task));
        match errand {
            Some(errand) => self.is_repeat(clerk, errand, id, sent, task.retried.is_one(), 0),
            None => self.spent.by_others(flow).contains(task.seq),
        }
    }

    /// The same for the tasks that a question names, as of when they were accepted.
    pub fn repeats_among(
        &self,
        clerk: &Clerk,
        flow: FlowId,
        spans: &[Span],
        errands: &[(u8, Errand)],
        asked: Stamp,
    ) -> Ranges {
        let repeats = errands.iter().filter_map(|&(index, errand)| {
            let span = spans.get(usize::from(index))?;
            let (pieces, ago_ms) = (span.each_message().next()?, u64::from(span.oldest_s) * 1000);
            let (task, ago_ms) =
                (MessageId { flow, seq: pieces.start }, clerk.io.clock.age(asked).most.saturating_add(ago_ms));
            self.is_repeat(clerk, errand, task, asked, true, ago_ms).then_some(pieces)
        });
        self.spent.by_others(flow).union(&repeats.collect())
    }

    /// Whether the issuer of `flow` has had any errand's turn here.
    pub fn has_any_of(&self, flow: FlowId) -> bool {
        self.spent.has_any_of(flow) || self.of_keys.keys().any(|&(issuer, _)| issuer == flow.source)
    }

    fn is_repeat(
        &self,
        clerk: &Clerk,
        errand: Errand,
        task: MessageId,
        sent: Stamp,
        is_retry: bool,
        ago_ms: u64,
    ) -> bool {
        let first = match errand {
            Errand::Key { digest, is_order } => return self.has_key(clerk, digest, task, is_order, ago_ms),
            Errand::Booking { epoch, seq, .. } => MessageId { flow: FlowId { epoch, ..task.flow }, seq },
        };
        let recall = &clerk.books.recall;
        let is_in_the_record =
            || first != task && recall.had(first.flow).union(&recall.unsure(first.flow)).contains(first.seq);
        self.spent.is_repeat(task, first, is_retry, clerk.io.clock)
            || self.has_key(clerk, errand_of_booking(first), task, false, ago_ms)
            || is_in_the_record()
            || (may_predate_loss(clerk, errand, sent) && !recall.covers(sent, u32::MAX, clerk.io.clock))
    }

    /// Whether another task had this key `ago_ms` ago, or since.
    fn has_key(&self, clerk: &Clerk, key: Digest, task: MessageId, is_order: bool, ago_ms: u64) -> bool {
        let is_here = |MessageId { flow, seq }| clerk.io.flows.get(&flow).is_some_and(|flow| flow.held().contains(seq));
        let has_expired = |MessageId { flow, seq }| {
            clerk.books.ledgers.get(&flow).is_some_and(|ledger| ledger.tally.expired.contains(seq))
        };
        let other = self.of_keys.get(&(task.flow.source, key)).filter(|(note, _)| note.task != task);
        other.is_some_and(|(note, _)| match note.over_for_ms(clerk.io.clock) {
            None => is_here(note.task) || may_have_been_served(clerk, note.task),
            Some(over_ms) => {
                (is_order || over_ms < ago_ms) && may_have_been_served(clerk, note.task) && !has_expired(note.task)
            }
        })
    }

    /// Tells the issuer of a `message` that calls off an errand whether a task has had its turn. Returns false if
    /// that has to wait.
    pub fn answer(&self, clerk: &mut Clerk, message: MessageId, call: &CallOff, sent: Stamp) -> bool {
        let (issuer, errand) = (message.flow.source, call.errand);
        let task = self.of_keys.get(&(issuer, errand)).map(|(note, _)| note.task);
        let (clock, tasks) = (clerk.io.clock, FlowId { class: Class::Task, ..message.flow });
        if awaits_the_application(clerk) {
            return false;
        } else if let Some(mark) = call.file_in_question() {
            return !has_had(clerk, mark.file_id(tasks))
                || clerk.send_control(issuer, &Control::HasFile { errand }).is_ok();
        }
        let over_ms = clock.age(sent).most.saturating_add(u64::from(call.over_s) * 1000);
        let is_sure = over_ms < self.remembered_for_ms(clock)
            && !call.resumed.as_ref().is_some_and(|mark| may_have_run_before_loss(clerk, tasks, sent, mark));
        clerk.send_control(issuer, &Control::CalledOff { errand, task, is_sure }).is_ok()
    }

    /// Frees the errands of the tasks among `pieces`, which are about to be dropped.
    pub fn forget_unserved(&mut self, clerk: &mut Clerk, id: FlowId, pieces: &Ranges, permit: &Permit) {
        let is_free =
            |task: MessageId| task.flow == id && pieces.contains(task.seq) && !may_have_been_served(clerk, task);
        // The count of those that are over says how far back the memory goes.
        let is_alive = |note: &ErrandNote| note.over_for_ms(clerk.io.clock).is_none();
        let freed: Vec<_> = self.of_keys.extract_if(.., |_, (note, _)| is_alive(note) && is_free(note.task)).collect();
        let held =
            clerk.io.flows.get(&id).filter(|_| id.class == Class::Task).into_iter().flat_map(|flow| flow.among(pieces));
        let tasks =
            Vec::from_iter(held.filter(|one| one.is_first && is_free(MessageId { flow: id, seq: one.seq })).copied());
        freed.into_iter().for_each(|(_, (_, slot))| clerk.io.vault.erase(slot));
        for task in &tasks {
            let first = Candidate::read(clerk.io.vault, id, task).and_then(|it| it.errand?.first_booking(id));
            first.into_iter().for_each(|first| self.spent.free((id, task), first, permit, clerk.io.vault));
        }
    }

    pub fn note_turn(&mut self, clerk: &mut Clerk, flow: FlowId, task: &Held, errand: Errand, permit: &Permit) {
        let (clock, vault) = (clerk.io.clock, &mut *clerk.io.vault);
        if let Errand::Key { digest: errand, .. } = errand {
            let Held { seq, stamp, lifetime_ms, .. } = *task;
            let note = ErrandNote { errand, task: MessageId { flow, seq }, stamp, lifetime_ms };
            let slot = vault.write_note(permit, &note);
            self.insert(note, slot, vault);
        } else if let Some(first) = errand.first_booking(flow) {
            self.spent.note_turn((flow, task), first, permit, clock, vault);
        }
    }

    pub fn forget_old(&mut self, clock: &Clock, vault: &mut Vault) {
        let limit = Some(self.remembered_for_ms(clock));
        let limit_of = |errand| if is_of_a_booking(&errand) { None } else { limit };
        let over = self.of_keys.extract_if(.., |(_, errand), (note, _)| note.over_for_ms(clock) > limit_of(*errand));
        over.for_each(|(_, (_, slot))| vault.erase(slot));
        self.spent.forget_old(clock, vault);
    }

    /// No errand that ended within this time has been forgotten.
    fn remembered_for_ms(&self, clock: &Clock) -> u64 {
        let of_keys = self.of_keys.values().filter(|(note, _)| !is_of_a_booking(&note.errand));
        let mut ended = Vec::from_iter(of_keys.filter_map(|(note, _)| note.over_for_ms(clock)));
        ended.sort_unstable();
        ended.get(MOST_ENDED - 1).map_or(ANSWERS_FOR_MS, |&over_ms| over_ms.min(ANSWERS_FOR_MS))
    }
}

/// Whether a task on this errand may have come to a disk that is lost. Its issuer cannot say when it was first sent.
pub fn may_predate_loss(clerk: &Clerk, errand: Errand, sent: Stamp) -> bool {
    matches!(errand, Errand::Booking { is_lost: true, .. }) && clerk.may_predate_loss(sent, u32::MAX)
}

/// A ledger that has been put away had nothing open.
fn may_have_been_served(clerk: &Clerk, MessageId { flow, seq }: MessageId) -> bool {
    clerk.books.ledgers.get(&flow).is_none_or(|ledger| ledger.has_had_its_turn(seq))
        || clerk.served_in(flow).contains(seq)
}
