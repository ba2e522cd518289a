//! The *errands* on which tasks have come here. An errand is the digest of a task's key.
//!
//! A post that is restored whole looks to itself as if it had only restarted, and sends a task that it was holding again
//! under a new id. Only the device can know better.

use std::collections::BTreeMap;

use embermesh_bundle::{Class, FlowId, MessageId, NodeId, Ranges, wire_struct};
use embermesh_clock::{Clock, Stamp};
use embermesh_vault::{Note, NoteSlot, Permit, Vault};
use embermesh_wire::control::{CallOff, Control, QUESTION_LIFETIME};

use super::awaited::{awaits_the_application, has_had, may_have_run_before_loss};
use crate::flow::Held;
use crate::inbox::clerk::Clerk;
use crate::keys::{Digest, is_of_a_booking};

/// For this long after a task's lifetime, its issuer can still learn that it had its turn.
const ANSWERS_FOR_MS: u64 = QUESTION_LIFETIME.as_millis() as u64;
/// Of the errands that are over, only the latest are kept, so that they cannot fill a small store.
const MOST_ENDED: usize = 32;
/// A bridge can book any number of tasks again, so only the latest of their errands are kept.
const STORE_BYTES_A_BOOKING: u64 = 2000;
/// A batch of the MQTT bridge. With one too few, each twin that ran would push out the note that bars the next.
const LEAST_OF_BOOKINGS: u64 = 64;
const MOST_OF_BOOKINGS: u64 = 4096;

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
pub struct Errands(BTreeMap<(NodeId, Digest), (ErrandNote, NoteSlot)>);

impl Errands {
    pub fn insert(&mut self, note: ErrandNote, slot: NoteSlot, vault: &mut Vault) {
        let displaced = self.0.insert((note.task.flow.source, note.errand), (note, slot));
        displaced.into_iter().for_each(|(_, slot)| vault.erase(slot));
    }

    /// Whether another task on the same errand may have run, or still can. An application may use a key again once its task
    /// is over, but that of an order names it for good.
    pub fn is_repeat(&self, clerk: &Clerk, errand: Digest, task: MessageId, is_order: bool) -> bool {
        let is_here = |MessageId { flow, seq }| clerk.io.flows.get(&flow).is_some_and(|flow| flow.held().contains(seq));
        let has_expired = |MessageId { flow, seq }| {
            clerk.books.ledgers.get(&flow).is_some_and(|ledger| ledger.tally.expired.contains(seq))
        };
        let other = self.0.get(&(task.flow.source, errand)).filter(|(note, _)| note.task != task);
        other.is_some_and(|(note, _)| match note.over_for_ms(clerk.io.clock) {
            None => is_here(note.task) || may_have_been_served(clerk, note.task),
            Some(_) => is_order && may_have_been_served(clerk, note.task) && !has_expired(note.task),
        })
    }

    /// Tells the issuer of a `message` that calls off an errand whether a task has had its turn. Returns false if
    /// that has to wait.
    pub fn answer(&self, clerk: &mut Clerk, message: MessageId, call: &CallOff, sent: Stamp) -> bool {
        let (issuer, errand) = (message.flow.source, call.errand);
        let task = self.0.get(&(issuer, errand)).map(|(note, _)| note.task);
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
    pub fn forget_unserved(&mut self, clerk: &mut Clerk, id: FlowId, pieces: &Ranges) {
        let is_free =
            |task: MessageId| task.flow == id && pieces.contains(task.seq) && !may_have_been_served(clerk, task);
        // The count of those that are over says how far back the memory goes.
        let is_alive = |note: &ErrandNote| note.over_for_ms(clerk.io.clock).is_none();
        let freed: Vec<_> = self.0.extract_if(.., |_, (note, _)| is_alive(note) && is_free(note.task)).collect();
        freed.into_iter().for_each(|(_, (_, slot))| clerk.io.vault.erase(slot));
    }

    pub fn note_turn(&mut self, errand: Digest, task: MessageId, first: &Held, permit: &Permit, vault: &mut Vault) {
        let note = ErrandNote { errand, task, stamp: first.stamp, lifetime_ms: first.lifetime_ms };
        let slot = vault.write_note(permit, &note);
        self.insert(note, slot, vault);
        let of_bookings = self.0.iter().filter(|((_, errand), _)| is_of_a_booking(errand));
        let most = (vault.store().capacity_bytes() / STORE_BYTES_A_BOOKING).clamp(LEAST_OF_BOOKINGS, MOST_OF_BOOKINGS);
        if of_bookings.clone().count() as u64 > most {
            let oldest = of_bookings.min_by_key(|(_, (note, _))| (note.stamp.at, note.task)).map(|(&key, _)| key);
            oldest.and_then(|key| self.0.remove(&key)).into_iter().for_each(|(_, slot)| vault.erase(slot));
        }
    }

    pub fn forget_old(&mut self, clock: &Clock, vault: &mut Vault) {
        let limit = Some(self.remembered_for_ms(clock));
        let limit_of = |errand| if is_of_a_booking(&errand) { None } else { limit };
        let over = self.0.extract_if(.., |(_, errand), (note, _)| note.over_for_ms(clock) > limit_of(*errand));
        over.for_each(|(_, (_, slot))| vault.erase(slot));
    }

    /// No errand that ended within this time has been forgotten.
    fn remembered_for_ms(&self, clock: &Clock) -> u64 {
        let of_keys = self.0.values().filter(|(note, _)| !is_of_a_booking(&note.errand));
        let mut ended = Vec::from_iter(of_keys.filter_map(|(note, _)| note.over_for_ms(clock)));
        ended.sort_unstable();
        ended.get(MOST_ENDED - 1).map_or(ANSWERS_FOR_MS, |&over_ms| over_ms.min(ANSWERS_FOR_MS))
    }
}

/// A ledger that has been put away had nothing open.
fn may_have_been_served(clerk: &Clerk, MessageId { flow, seq }: MessageId) -> bool {
    clerk.books.ledgers.get(&flow).is_none_or(|ledger| ledger.has_had_its_turn(seq))
        || clerk.served_in(flow).contains(seq)
}
