//! A task that is to run only after a file. It waits here in its place, and so do its issuer's later tasks.

use std::time::Duration;

use embermesh_bundle::{FlowId, MessageId};
use embermesh_clock::Stamp;
use embermesh_wire::AfterFile;
use embermesh_wire::piece::{Span, messages_of};

use super::Turn;
use super::precedence::Candidate;
use crate::flow::Held;
use crate::inbox::books::arrivals::FileWait;
use crate::inbox::clerk::Clerk;

/// Whether the application is known to have been handed `file`. One that is forgotten may have expired, and so does not count.
pub fn has_had(clerk: &Clerk, file: MessageId) -> bool {
    let (books, seq) = (&clerk.books, file.seq);
    let is_in_the_ledger = books.ledgers.get(&file.flow).is_some_and(|ledger| ledger.tally.delivered.contains(seq));
    is_in_the_ledger || books.handed_files.contains(file) || books.recall.had(file.flow).contains(seq)
}

/// The wait of a `task` whose file the application has yet to read, and still may.
pub(super) fn wait_for_file(clerk: &mut Clerk, id: FlowId, task: &Held, claim: &Candidate) -> Option<Turn> {
    let file = claim.after_file.as_ref()?.file_id(id);
    let ledger = clerk.books.ledgers.get(&file.flow);
    if has_had(clerk, file) {
        return None;
    } else if ledger.is_some_and(|ledger| ledger.queued.contains(file.seq) && !ledger.tally.is_closed(file.seq)) {
        return Some(Turn::Waits(None));
    }
    // A doubt about a file that is not here cannot be settled.
    let is_here = clerk.io.flows.get(&file.flow).is_some_and(|flow| flow.held().contains(file.seq));
    let has_ended = ledger.is_some_and(|ledger| {
        ledger.tally.is_closed(file.seq) || (ledger.tally.in_doubt.contains(file.seq) && !is_here)
    });
    if has_ended || claim.file_wait_s == 0 {
        return None;
    }
    let left_ms = (u64::from(claim.file_wait_s) * 1000).saturating_sub(clerk.io.proven_age_ms(id.class, task));
    let until = clerk.io.now() + Duration::from_millis(left_ms);
    note_file_wait(clerk, MessageId { flow: id, seq: task.seq }, FileWait { file, until });
    (left_ms > 0).then_some(Turn::Waits(Some(until)))
}

/// Only a flow's first wait is kept. Whatever stands behind a later one stands behind that too.
pub fn note_file_wait(clerk: &mut Clerk, task: MessageId, wait: FileWait) {
    let mut waits = std::mem::take(&mut clerk.books.arrivals.file_waits);
    if !waits.range(messages_of(task.flow)).any(|(&other, its)| other < task && goes_on(clerk, other, its)) {
        waits.retain(|&other, its| other.flow != task.flow && goes_on(clerk, other, its));
        waits.insert(task, wait);
    }
    clerk.books.arrivals.file_waits = waits;
}

/// Whether a task of the flow `id` lists one whose file has yet to come.
pub fn is_behind_a_file(clerk: &Clerk, id: FlowId, after: &[Span]) -> bool {
    let is_listed =
        |task: &MessageId| after.iter().any(|it| it.flow(id) == task.flow && it.pieces().contains(&task.seq));
    clerk.books.arrivals.file_waits.iter().any(|(task, wait)| is_listed(task) && goes_on(clerk, *task, wait))
}

fn goes_on(clerk: &Clerk, task: MessageId, wait: &FileWait) -> bool {
    let is_placed = |id: MessageId| clerk.books.ledgers.get(&id.flow).is_some_and(|it| it.placed().contains(id.seq));
    clerk.io.now() < wait.until && !is_placed(task) && !is_placed(wait.file) && !has_had(clerk, wait.file)
}

/// Such a file comes only if someone settles it.
pub(super) fn is_its_file_in_doubt(clerk: &Clerk, id: FlowId, claim: &Candidate) -> bool {
    let file = claim.after_file.as_ref().map(|mark| mark.file_id(id));
    file.is_some_and(|file| clerk.books.ledgers.get(&file.flow).is_some_and(|it| it.tally.in_doubt.contains(file.seq)))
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
