//! The last task that this node accepted for each device, so that no retry from before a lost disk runs after it.

use std::collections::BTreeMap;

use embermesh_bundle::{Epoch, MessageId, NodeId};

use crate::notes::Note;
use crate::vault::{Twins, Vault};

#[derive(Default)]
pub struct LatestTasks {
    /// Of this start, retries included.
    accepted: BTreeMap<NodeId, MessageId>,
    /// The first new task of the last start that issued any. One note for each start and device is enough.
    noted: BTreeMap<NodeId, (MessageId, Twins)>,
}

impl LatestTasks {
    pub fn recover(&mut self, task: MessageId, twins: Twins, vault: &mut Vault) {
        self.noted.insert(task.flow.destination, (task, twins)).into_iter().for_each(|(_, old)| vault.erase(old));
    }

    pub fn note_new(&mut self, task: MessageId, vault: &mut Vault) {
        let device = task.flow.destination;
        self.accepted.insert(device, task);
        let (noted, twins) = self.noted.entry(device).or_insert((task, Twins::default()));
        let is_saved = twins.is_written() && noted.flow == task.flow;
        if !is_saved && vault.can_note(0) {
            *noted = task;
            vault.rewrite(twins, &Note::LatestTask(task));
        }
    }

    /// A new task of `this_start` stays the latest, since it comes after every retry.
    pub fn note_retry(&mut self, task: MessageId, this_start: Epoch) {
        let latest = self.accepted.entry(task.flow.destination).or_insert(task);
        if latest.flow.epoch != this_start {
            *latest = task;
        }
    }

    /// Whether a task that must follow `retry` has been accepted. If its first try `may_be_lost` with a disk, every
    /// new task that this disk knows of came after it.
    pub fn has_passed(&self, retry: MessageId, may_be_lost: bool) -> bool {
        let device = retry.flow.destination;
        let is_later_in_flow = |latest: &MessageId| latest.flow == retry.flow && latest.seq > retry.seq;
        self.accepted.get(&device).is_some_and(is_later_in_flow)
            || self.noted.get(&device).is_some_and(|(noted, _)| may_be_lost && noted.flow != retry.flow)
    }

    /// The disk has turned out to be an old one, so what earlier starts noted on it came before the loss.
    pub fn forget_before(&mut self, this_start: Epoch, vault: &mut Vault) {
        self.noted
            .extract_if(.., |_, (task, _)| task.flow.epoch != this_start)
            .for_each(|(_, (_, twins))| vault.erase(twins));
    }
}
