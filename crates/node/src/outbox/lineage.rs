//! The earlier starts of this node. A task names them, so that its device can tell that it is newer than theirs.
//!
//! Starts do not overlap, so any other start that this one hears of came before it.

use embermesh_api::STARTS_NAMED;
use embermesh_bundle::{Epoch, wire_struct};
use embermesh_vault::{Note, NoteSlot, Ticket, Vault};

/// The starts since which this disk has lost nothing that it knows of.
#[derive(Clone, Debug)]
pub struct UnbrokenNote(pub Vec<Epoch>);
wire_struct!(UnbrokenNote { 0 });

impl Note for UnbrokenNote {
    const TAG: u8 = 71;
}

/// The starts for new tasks to name.
#[derive(Clone, Debug)]
pub struct LineageNote(pub Vec<Epoch>);
wire_struct!(LineageNote { 0 });

impl Note for LineageNote {
    const TAG: u8 = 24;
}

/// As many of `starts` as a task can name, each once.
pub fn first_names(starts: impl Iterator<Item = Epoch>) -> Vec<Epoch> {
    embermesh_wire::rules::first_starts(starts, STARTS_NAMED)
}

pub struct Lineage {
    this_start: Epoch,
    /// Those from which a device is likeliest to have run its last task come first.
    earlier: Vec<Epoch>,
    slot: NoteSlot,
    /// The latest starts that booked tasks, and since which this disk has lost nothing that it knows of.
    unbroken: (Vec<Epoch>, NoteSlot),
    saved: Option<Ticket>,
}

impl Lineage {
    pub fn new(this_start: Epoch) -> Self {
        Self { this_start, earlier: Vec::new(), slot: NoteSlot::default(), unbroken: Default::default(), saved: None }
    }

    pub fn recover(&mut self, mut earlier: Vec<Epoch>, slot: NoteSlot) {
        earlier.truncate(STARTS_NAMED);
        (self.earlier, self.slot) = (earlier, slot);
    }

    pub fn recover_unbroken(&mut self, mut starts: Vec<Epoch>, slot: NoteSlot, vault: &mut Vault) {
        starts.truncate(STARTS_NAMED);
        vault.erase(std::mem::replace(&mut self.unbroken, (starts, slot)).1);
    }

    /// Adds a start that a lost disk took with it, and that the application's position or a device has named.
    pub fn learn(&mut self, start: Epoch) {
        if start != self.this_start && !self.earlier.contains(&start) {
            // Such names take turns in the second half of a full list, so that no device can push out the rest.
            self.earlier.insert(self.earlier.len().min(STARTS_NAMED / 2), start);
            self.earlier.truncate(STARTS_NAMED);
            self.saved = None;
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

    /// Whether this disk would know it, had a task been accepted under a booking from `start`.
    pub fn is_unbroken_since(&self, start: Epoch) -> bool {
        self.unbroken.0.contains(&start)
    }

    /// The starts that surely came after `start`: this one, and those that have followed on a disk that is not old.
    pub fn later_than(&self, start: Epoch) -> Vec<Epoch> {
        [self.this_start].iter().chain(&self.unbroken.0).copied().take_while(|&one| one != start).collect()
    }

    /// The disk has turned out to be an old one. Only the starts `since` then are whole on it.
    pub fn handle_old_disk(&mut self, since: &[Epoch], vault: &mut Vault) {
        if self.unbroken.0.extract_if(.., |start| !since.contains(start)).count() > 0 {
            // The old list must go even if there is no room for the new one.
            vault.erase(std::mem::take(&mut self.unbroken.1));
            self.saved = None;
            self.save(vault);
        }
    }

    /// The starts for a new task to name. Later starts will name this one, if there is room to note it.
    pub fn for_a_task(&mut self, vault: &mut Vault) -> Vec<Epoch> {
        self.save(vault);
        self.earlier.clone()
    }

    pub fn awaits_a_sync(&self, vault: &Vault) -> bool {
        self.saved.is_some_and(|ticket| !vault.is_synced(ticket))
    }

    fn save(&mut self, vault: &mut Vault) {
        if self.saved.is_none()
            && let Ok(permit) = vault.permit_to_note(0)
        {
            let with_this = |starts: &[Epoch]| [&[self.this_start], starts].concat();
            vault.rewrite_note(&permit, &mut self.slot, &LineageNote(with_this(&self.earlier)));
            vault.rewrite_note(&permit, &mut self.unbroken.1, &UnbrokenNote(with_this(&self.unbroken.0)));
            self.saved = Some(vault.ticket());
        }
    }
}
