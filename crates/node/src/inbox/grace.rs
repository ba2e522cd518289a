//! Nobody stands beside a remote device, so a lost disk holds up a task for a minute at most. The minute begins with the
//! application's first read after the task arrived, and is running time that adds up across restarts.

use crate::notes::Note;
use crate::vault::{NoteSlot, Vault};

pub const GRACE_MS: u64 = 60_000;
/// Reads are noted this coarsely, which bounds their number.
const GRAIN_MS: u64 = 500;

/// All its times are steady times.
#[derive(Default)]
pub struct Grace {
    /// The reads with which some task's minute began, in order.
    beginnings: Vec<u64>,
    slot: NoteSlot,
    last_read: Option<u64>,
    /// Some task's minute has yet to begin.
    awaits_a_read: bool,
}

impl Grace {
    pub fn recover(&mut self, beginnings: Vec<u64>, slot: NoteSlot, vault: &mut Vault) {
        self.beginnings = beginnings;
        vault.erase(std::mem::replace(&mut self.slot, slot));
    }

    /// A new loss gives every task a new minute.
    pub fn begin_afresh(&mut self, vault: &mut Vault) {
        vault.erase(std::mem::take(self).slot);
    }

    /// An earlier read is still waiting for its answer.
    pub fn note_reading(&mut self, now: u64) {
        self.last_read = Some(now);
    }

    /// Returns whether any task was waiting for a read.
    pub fn handle_read(&mut self, now: u64) -> bool {
        self.note_reading(now);
        std::mem::take(&mut self.awaits_a_read)
    }

    /// How much is left of the minute of a task that was whole at `arrived`. `None` until the application has read.
    pub fn left_ms(&mut self, arrived: u64, now: u64, vault: &mut Vault) -> Option<u64> {
        let known = self.beginnings.iter().copied().find(|&read| read >= arrived);
        let Some(began) = known.or_else(|| (self.last_read >= Some(arrived)).then(|| self.begin(now, vault))) else {
            self.awaits_a_read = true;
            return None;
        };
        Some((began + GRACE_MS).saturating_sub(now))
    }

    fn begin(&mut self, now: u64, vault: &mut Vault) -> u64 {
        // The last of the minutes that are over can stand for them all.
        let over = self.beginnings.partition_point(|&read| read + GRACE_MS <= now);
        self.beginnings.drain(..over.saturating_sub(1));
        let began = now.next_multiple_of(GRAIN_MS);
        assert!(self.beginnings.last() < Some(&began), "a task arrived later than now");
        self.beginnings.push(began);
        // Without room, a restart begins the minute again.
        if vault.can_note(8 * self.beginnings.len()) {
            vault.rewrite(&mut self.slot, &Note::Grace(self.beginnings.clone()));
        }
        began
    }
}
