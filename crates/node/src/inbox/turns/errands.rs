//! The *errands* on which tasks have come here. An errand is the digest of a task's key.
//!
//! A post that is restored whole looks to itself as if it had only restarted, and sends a task that it was holding again
//! under a new id. Only the device can know better.

use std::collections::BTreeMap;

use embermesh_bundle::{Class, FlowId, MessageId, NodeId, Ranges, wire_struct};
use embermesh_clock::{Clock, Stamp};
use embermesh_vault::{Note, NoteSlot, Permit, Vault};
use embermesh_wire::Resumed;
use embermesh_wire::control::{CallOff, Control, QUESTION_LIFETIME};

use crate::flow::Held;
use crate::inbox::clerk::Clerk;
use crate::keys::Digest;

/// For this long after a task's lifetime, its issuer can still learn that it had its turn.
const ANSWERS_FOR_MS: u64 = QUESTION_LIFETIME.as_millis() as u64;

/// The task that had its turn on an errand. It bars others for its lifetime.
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

#[derive(Default)]
pub struct Errands(BTreeMap<(NodeId, Digest), (ErrandNote, NoteSlot)>);

impl Errands {
    pub fn insert(&mut self, note: ErrandNote, slot: NoteSlot, vault: &mut Vault) {
        let displaced = self.0.insert((note.task.flow.source, note.errand), (note, slot));
        displaced.into_iter().for_each(|(_, slot)| vault.erase(slot));
    }

    /// Whether another task on the same errand may have run, or still can.
    pub fn is_repeat(&self, clerk: &Clerk, errand: Digest, task: MessageId) -> bool {
        let is_here = |MessageId { flow, seq }| clerk.io.flows.get(&flow).is_some_and(|flow| flow.held().contains(seq));
        self.0.get(&(task.flow.source, errand)).is_some_and(|(note, _)| {
            note.task != task
                && clerk.io.clock.age(note.stamp).least < note.lifetime_ms.into()
                && (is_here(note.task) || may_have_been_served(clerk, note.task))
        })
    }

    /// Tells the issuer of a `message` that calls off an errand whether a task has had its turn, if it asks. Returns false
    /// if that has to wait.
    pub fn answer(&self, clerk: &mut Clerk, message: MessageId, call: &CallOff, sent: Stamp) -> bool {
        let (issuer, errand) = (message.flow.source, call.errand);
        let task = self.0.get(&(issuer, errand)).map(|(note, _)| note.task);
        let Some(mark) = call.resumed else { return true };
        let (clock, tasks) = (clerk.io.clock, FlowId { class: Class::Task, ..message.flow });
        let over_ms = clock.age(sent).most.saturating_add(u64::from(call.over_s) * 1000);
        let is_sure = over_ms < ANSWERS_FOR_MS && !may_have_run_before_loss(clerk, tasks, sent, mark);
        // Only the application's position shows whether this disk is old.
        clerk.books.log.is_open() && clerk.send_control(issuer, &Control::CalledOff { errand, task, is_sure }).is_ok()
    }

    /// Frees the errands of the tasks among `pieces`, which are about to be dropped.
    pub fn forget_unserved(&mut self, clerk: &mut Clerk, id: FlowId, pieces: &Ranges) {
        let is_free =
            |task: MessageId| task.flow == id && pieces.contains(task.seq) && !may_have_been_served(clerk, task);
        let freed: Vec<_> = self.0.extract_if(.., |_, (note, _)| is_free(note.task)).collect();
        freed.into_iter().for_each(|(_, (_, slot))| clerk.io.vault.erase(slot));
    }

    pub fn note_turn(&mut self, errand: Digest, task: MessageId, first: &Held, permit: &Permit, vault: &mut Vault) {
        let note = ErrandNote { errand, task, stamp: first.stamp, lifetime_ms: first.lifetime_ms };
        let slot = vault.write_note(permit, &note);
        self.insert(note, slot, vault);
    }

    pub fn forget_old(&mut self, clock: &Clock, vault: &mut Vault) {
        let over = self
            .0
            .extract_if(.., |_, (note, _)| clock.age(note.stamp).least >= u64::from(note.lifetime_ms) + ANSWERS_FOR_MS);
        over.for_each(|(_, (_, slot))| vault.erase(slot));
    }
}

/// A ledger that has been put away had nothing open.
fn may_have_been_served(clerk: &Clerk, MessageId { flow, seq }: MessageId) -> bool {
    clerk.books.ledgers.get(&flow).is_none_or(|ledger| ledger.has_had_its_turn(seq))
        || clerk.served_in(flow).contains(seq)
}

/// Whether a lost disk may have had the task's errand. The application's record cannot tell, since it knows only ids.
pub fn may_have_run_before_loss(clerk: &Clerk, id: FlowId, sent: Stamp, mark: Resumed) -> bool {
    let (epoch, seq) = mark.file;
    let file = MessageId { flow: FlowId { class: Class::Bulk, epoch, ..id }, seq };
    clerk.may_predate_loss(sent, mark.held_s) && !clerk.books.fresh_files.contains(file)
}
