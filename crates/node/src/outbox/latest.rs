//! The last task that this node accepted for each device, so that no retry from before a lost disk runs after it.

use std::collections::BTreeMap;

use embermesh_bundle::{Epoch, MessageId, NodeId};

use crate::clock::Stamp;
use crate::notes::Note;
use crate::vault::{NoteSlot, Vault};

struct Noted {
    task: MessageId,
    /// The steady time of the last loss that was known when it was accepted.
    after_loss: Option<u64>,
    slot: NoteSlot,
}

#[derive(Default)]
pub struct LatestTasks {
    /// Of this start, retries included.
    accepted: BTreeMap<NodeId, MessageId>,
    /// A new task of the last start that issued any. One note for each start and device is enough.
    noted: BTreeMap<NodeId, Noted>,
}

impl LatestTasks {
    pub fn recover(&mut self, task: MessageId, after_loss: Option<u64>, slot: NoteSlot, vault: &mut Vault) {
        let replaced = self.noted.insert(task.flow.destination, Noted { task, after_loss, slot });
        replaced.into_iter().for_each(|old| vault.erase(old.slot));
    }

    pub fn note_new(&mut self, task: MessageId, lost_at: Option<Stamp>, vault: &mut Vault) {
        let (device, after_loss) = (task.flow.destination, lost_at.map(|stamp| stamp.at));
        self.accepted.insert(device, task);
        let noted = self.noted.entry(device).or_insert(Noted { task, after_loss, slot: NoteSlot::default() });
        let is_saved = noted.slot.is_written() && (noted.task.flow, noted.after_loss) == (task.flow, after_loss);
        (noted.task, noted.after_loss) = (task, after_loss);
        if !is_saved && vault.can_note(0) {
            vault.rewrite(&mut noted.slot, &Note::LatestTask { task, after_loss });
        }
    }

    /// A new task of `this_start` stays the latest, since it comes after every retry.
    pub fn note_retry(&mut self, task: MessageId, this_start: Epoch) {
        let latest = self.accepted.entry(task.flow.destination).or_insert(task);
        if latest.flow.epoch != this_start {
            *latest = task;
        }
    }

    /// Whether a later task of the same flow has been accepted.
    pub fn has_later_than(&self, retry: MessageId) -> bool {
        self.accepted
            .get(&retry.flow.destination)
            .is_some_and(|latest| latest.flow == retry.flow && latest.seq > retry.seq)
    }

    /// The start that last gave the device of `retry` a new task, unless that is the retry's own. What an old disk
    /// noted before it was known to be old does not count.
    pub fn tasked_since(&self, lost_at: Option<Stamp>, retry: MessageId, this_start: Epoch) -> Option<Epoch> {
        let Noted { task, after_loss, .. } = self.noted.get(&retry.flow.destination)?;
        let is_since = task.flow.epoch == this_start || *after_loss == lost_at.map(|stamp| stamp.at);
        (is_since && task.flow != retry.flow).then_some(task.flow.epoch)
    }

    /// The disk has turned out to be an old one, so what earlier starts noted on it came before the loss.
    pub fn forget_before(&mut self, this_start: Epoch, vault: &mut Vault) {
        let earlier = self.noted.extract_if(.., |_, noted| noted.task.flow.epoch != this_start);
        earlier.for_each(|(_, noted)| vault.erase(noted.slot));
    }
}
