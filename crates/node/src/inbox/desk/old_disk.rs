//! A disk that has turned out to be an old copy.

use embermesh_api::Refusal;
use embermesh_vault::Permit;

use super::Desk;
use crate::inbox::clerk::Clerk;

impl Desk {
    /// The application may be ahead of this disk, and so may have had any entry that is still here.
    pub fn doubt_every_entry(&mut self, clerk: &mut Clerk, permit: &Permit) -> Result<(), Refusal> {
        self.acknowledge_named_before_loss(clerk)?;
        clerk.note_loss(permit);
        clerk.drop_old_parts();
        clerk.unqueue_since_loss();
        clerk.note_served_ahead();
        Ok(self.pass_entries(clerk, clerk.books.log.end(), |_, clerk, id, pieces| clerk.cast_doubt(id, pieces))?)
    }
}
