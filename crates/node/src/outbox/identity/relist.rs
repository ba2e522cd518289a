//! After a lost disk, tasks can be retried in any order. A later one that is still here must then learn of the earlier.

use embermesh_api::Refusal;
use embermesh_bundle::{FlowId, MessageId};
use embermesh_keyring::plain_body;

use super::refill::write_again;
use crate::flow::Held;
use crate::outbox::Source;
use crate::outbox::spans::OpenTasks;

/// Seals the first piece of the `later` task again, with the `earlier` among its predecessors.
///
/// The tasks beyond it list that one, and are left as they are. Otherwise retries in reverse would take quadratic time.
pub fn list_in(source: &mut Source, flow: FlowId, later: &Held, earlier: &Held) -> Result<(), Refusal> {
    // No piece of an unfinished upload may leave.
    let is_whole = source.io.flow_mut(flow).held().covers(later.onward());
    let stored = source.io.vault.get_piece(later.record).filter(|_| is_whole);
    let Some((body, mut head)) = stored.and_then(|one| Some((plain_body(&one.piece)?.to_vec(), one.piece.head))) else {
        return Ok(());
    };
    let Some(order) = &mut head.order else { return Ok(()) };
    let mut span = source.outbox.span_of_held(flow, earlier, &source.io);
    // A list's times count from its task's acceptance.
    span.ends_in_s = span.ends_in_s.saturating_add(super::seconds(source.io.clock.age(later.stamp).least) + 1);
    let place = order.after.partition_point(|other| other.epoch.is_some() || other.first <= span.first);
    if order.after[..place].last().is_some_and(|other| other.epoch.is_none() && other.pieces().contains(&span.first)) {
        return Ok(());
    }
    order.after.insert(place, span);
    let mut open = OpenTasks::default();
    order.after.iter().for_each(|&span| open.push(span));
    order.after = open.list()?;
    write_again(source, MessageId { flow, seq: later.seq }, later, head, &body, false)
}
