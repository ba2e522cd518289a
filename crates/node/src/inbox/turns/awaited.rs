//! Judging a task that waited for a file. Its issuer has a receipt, but that names this node and not its disk.

use embermesh_bundle::{FlowId, MessageId};
use embermesh_clock::Stamp;
use embermesh_wire::AfterFile;

use crate::inbox::clerk::Clerk;

/// Whether the application is known to have been handed `file`.
pub fn has_had(clerk: &Clerk, file: MessageId) -> bool {
    let (books, seq) = (&clerk.books, file.seq);
    let may_be_forgotten = books.ledgers.forgotten_up_to(file.flow).is_some();
    let is_in_the_ledger = books.ledgers.get(&file.flow).map_or(may_be_forgotten, |ledger| {
        let is_of_this_disk = books.lost_at().is_none()
            || books.fresh_files.contains(file)
            || ledger.milestone.as_ref().is_some_and(|milestone| milestone.note.seq <= seq);
        ledger.tally.delivered.contains(seq) || (ledger.tally.has_outgrown(seq) && is_of_this_disk)
    });
    is_in_the_ledger || books.handed_files.contains(file) || books.recall.had(file.flow).contains(seq)
}

/// Whether `file` has an entry, so that the application gets it before any task that is entered now.
pub fn is_in_the_inbox(clerk: &Clerk, MessageId { flow, seq }: MessageId) -> bool {
    clerk.books.ledgers.get(&flow).is_some_and(|ledger| ledger.queued.contains(seq) && !ledger.has_had_its_turn(seq))
}

/// Whether a lost disk may have had the errand of a task in the flow `id`. The application's record knows only ids, so any
/// task in it from another start of the issuer may have been on that errand, unless the issuer says otherwise.
pub fn may_have_run_before_loss(clerk: &Clerk, id: FlowId, sent: Stamp, mark: &AfterFile) -> bool {
    let recall = &clerk.books.recall;
    mark.held_s.is_some_and(|held_s| {
        clerk.may_predate_loss(sent, held_s)
            && !clerk.books.fresh_files.contains(mark.file_id(id))
            && (!recall.covers(sent, held_s, clerk.io.clock) || recall.has_more_of_another_start(id, &mark.others))
    })
}

/// Only the application's position shows whether this disk is old, and only its record what an earlier one had.
pub fn awaits_the_application(clerk: &Clerk) -> bool {
    !clerk.books.log.is_open() || clerk.awaits_a_record()
}
