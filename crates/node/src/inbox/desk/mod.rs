//! The application's side of the inbox: pages for its owner, views for its watchers, and acknowledgements.

mod acknowledge;
mod alerts;
pub mod bodies;
mod disclaim;
pub mod glimpse;
pub mod named;
mod old_disk;
mod serve;
mod watch;
mod withdraw;

use embermesh_bundle::Class;
use embermesh_vault::NoteSlot;

use super::books::watched::Requeued;
use named::{Named, NamedNote};

#[derive(Default)]
pub struct Desk {
    named: Named,
    requeued: Requeued,
    /// This start has shown the owner its entries before this index.
    shown_end: u64,
    /// And its alerts before this one.
    alerts_shown_end: u64,
    /// How many messages of each class the owner has acknowledged in this start.
    pub delivered: [u64; Class::ALL.len()],
}

impl Desk {
    pub fn recover_named(&mut self, note: NamedNote, slot: NoteSlot) {
        self.named.recover(note, slot);
    }
}
