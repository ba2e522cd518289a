//! A copy of a store can lack the last page that was served, and the owner's position does not show that. Only a record
//! does. With none, a task from before the copy was opened may have run, and ends in doubt if it ends unserved.

use embermesh_bundle::{Class, FlowId, Ranges, wire_struct};
use embermesh_clock::Stamp;
use embermesh_vault::{NoRoom, Note, NoteSlot};

use super::Clerk;

/// When this node last found that its store had been copied into place.
#[derive(Clone, Debug)]
pub struct CopiedNote(pub Stamp);
wire_struct!(CopiedNote { 0 });

impl Note for CopiedNote {
    const TAG: u8 = 181;

    fn steady_ms(&self) -> Option<u64> {
        Some(self.0.at)
    }
}

impl Clerk<'_> {
    /// With no room for the note, it is remembered until this start ends.
    pub fn note_copied_store(&mut self) {
        let note = CopiedNote(self.io.clock.start_stamp());
        let permit = self.io.vault.permit_to_free(size_of::<Stamp>());
        let slot = permit.map(|permit| self.io.vault.write_note(&permit, &note));
        self.recover_copied(note, slot.unwrap_or_default());
    }

    /// Damage can bring an older note back.
    pub fn recover_copied(&mut self, CopiedNote(stamp): CopiedNote, slot: NoteSlot) {
        let needless = match &self.books.copied {
            Some((known, _)) if known.at > stamp.at => Some(slot),
            _ => self.books.copied.replace((stamp, slot)).map(|(_, slot)| slot),
        };
        needless.into_iter().for_each(|slot| self.io.vault.erase(slot));
    }

    /// Call it before `tasks` expire. They were accepted no more than `earlier_s` before `stamp`.
    pub fn allow_for_copy(&mut self, id: FlowId, tasks: &Ranges, stamp: Stamp, earlier_s: u32) -> Result<(), NoRoom> {
        let Some(&(copied, _)) = self.books.copied.as_ref().filter(|_| id.class == Class::Task) else { return Ok(()) };
        let (copy, task) = self.io.clock.ages_together(copied, stamp);
        let recall = &self.books.recall;
        let has_a_record = recall.is_presented() || (self.books.keeper.is_known() && recall.may_come());
        if has_a_record || copy.is_surely_older_than(task.plus(u64::from(earlier_s) * 1000)) {
            return Ok(());
        }
        let open = tasks.without(&self.ledger_mut(id).tally.arrived());
        let permit = self.permit_to_amend(id, open.iter().len())?;
        self.note_may_have_run(&permit, id, &open);
        Ok(())
    }
}
