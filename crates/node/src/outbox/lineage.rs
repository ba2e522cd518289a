//! The earlier starts of this node. A task names them, so that its device can tell that it is newer than theirs.
//!
//! Starts do not overlap, so any other start that this one hears of came before it.

use embermesh_bundle::Epoch;

use crate::notes::Note;
use crate::vault::{NoteSlot, Vault};

pub const STARTS_NAMED: usize = 8;

pub struct Lineage {
    this_start: Epoch,
    /// Those from which a device is likeliest to have run its last task come first.
    earlier: Vec<Epoch>,
    slot: NoteSlot,
    is_saved: bool,
}

impl Lineage {
    pub fn new(this_start: Epoch) -> Self {
        Self { this_start, earlier: Vec::new(), slot: NoteSlot::default(), is_saved: false }
    }

    pub fn recover(&mut self, mut earlier: Vec<Epoch>, slot: NoteSlot) {
        earlier.truncate(STARTS_NAMED);
        (self.earlier, self.slot) = (earlier, slot);
    }

    /// Adds a start that a lost disk took with it, and that the application's position or a device has named.
    pub fn learn(&mut self, start: Epoch) {
        if start != self.this_start && !self.earlier.contains(&start) {
            // Such names take turns in the second half of a full list, so that no device can push out the rest.
            self.earlier.insert(self.earlier.len().min(STARTS_NAMED / 2), start);
            self.earlier.truncate(STARTS_NAMED);
            self.is_saved = false;
        }
    }

    /// Adds the last start in which this disk served reports, so that it has its place even if it issued no task.
    pub fn follow(&mut self, start: Epoch) {
        if !self.earlier.contains(&start) {
            self.earlier.insert(0, start);
            self.earlier.truncate(STARTS_NAMED);
        }
    }

    /// The starts that have issued tasks on this disk since `start`.
    pub fn since(&self, start: Epoch) -> &[Epoch] {
        &self.earlier[..self.earlier.iter().position(|&one| one == start).unwrap_or(0)]
    }

    /// The starts for a new task to name. Later starts will name this one, if there is room to note it.
    pub fn for_a_task(&mut self, vault: &mut Vault) -> Vec<Epoch> {
        if !self.is_saved && vault.can_note(0) {
            self.is_saved = true;
            let starts = [self.this_start].into_iter().chain(self.earlier.iter().copied()).collect();
            vault.rewrite(&mut self.slot, &Note::Lineage(starts));
        }
        self.earlier.clone()
    }
}
