//! The application's word that it lacks a task is kept on disk, since that task may wait long for its turn.

use embermesh_bundle::wire_struct;
use embermesh_vault::{NoRoom, Note};

use embermesh_bundle::{Class, FlowId, Ranges, Wire};

use super::Clerk;

/// The application lacks these tasks in doubt.
#[derive(Clone, Debug)]
pub struct LackedNote {
    pub flow: FlowId,
    pub pieces: Ranges,
}
wire_struct!(LackedNote { flow, pieces });

impl Note for LackedNote {
    const TAG: u8 = 80;
}

impl Clerk<'_> {
    pub fn note_lacked(&mut self, id: FlowId, tasks: &Ranges) -> Result<(), NoRoom> {
        let pieces = self.ledger_mut(id).lacked.union(tasks);
        let permit = self.io.vault.permit_to_note(pieces.to_bytes().len())?;
        let (saved, slot) = self.books.lacks.entry(id).or_default();
        self.io.vault.rewrite_note(&permit, slot, &LackedNote { flow: id, pieces: pieces.clone() });
        saved.clone_from(&pieces);
        self.ledger_mut(id).lacked = pieces;
        Ok(())
    }

    /// Erases the note once all its tasks have had their turn.
    pub fn tidy_lacked(&mut self, id: FlowId) {
        if self.books.ledgers.get(&id).is_none_or(|ledger| ledger.lacked.is_empty())
            && let Some((_, slot)) = self.books.lacks.remove(&id)
        {
            self.io.vault.erase(slot);
        }
    }

    /// A task that has had an entry since is no longer held in doubt, or else is known to have been served.
    pub fn recover_lacked(&mut self) {
        for (id, pieces) in self.books.lacks.iter().map(|(&id, (pieces, _))| (id, pieces.clone())).collect::<Vec<_>>() {
            let doubted = self
                .io
                .flows
                .get(&id)
                .filter(|_| id.class == Class::Task)
                .map(|flow| flow.destination.in_doubt.clone());
            if let Some(ledger) = self.books.ledgers.get_mut(&id) {
                ledger.lacked = pieces.intersection(&doubted.unwrap_or_default()).without(&ledger.handed_over());
            }
            self.tidy_lacked(id);
        }
    }

    /// The disk is old, so the application may have had any of them since it spoke.
    pub fn forget_lacked(&mut self) {
        self.books.ledgers.iter_mut().for_each(|(_, ledger)| ledger.lacked = Ranges::default());
        std::mem::take(&mut self.books.lacks).into_values().for_each(|(_, slot)| self.io.vault.erase(slot));
    }
}
