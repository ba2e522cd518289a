//! After a lost disk, tasks can be retried in any order. A later one that is still here must then learn of the earlier.

use embermesh_api::Refusal;
use embermesh_bundle::{Class, Epoch, FlowId, MessageId};
use embermesh_keyring::plain_body;
use embermesh_vault::Origin;
use embermesh_wire::piece::{Order, Span};

use super::refill::write_again;
use crate::flow::{Held, every_epoch_of};
use crate::io::Io;
use crate::outbox::Source;
use crate::outbox::spans::{OpenTasks, place_of};

/// The first retry of each flow that was booked in a later start than `id`, whose booking names the starts that it `follows`.
///
/// There are none unless every task here is plainly on one side or the other. Otherwise a circle of tasks could wait for
/// each other.
pub fn retries_of_later_starts(id: FlowId, follows: &[Epoch], io: &mut Io) -> Vec<(FlowId, Held)> {
    let flows = io.flows.range(every_epoch_of(id)).filter(|(_, flow)| !flow.held().is_empty());
    let (earlier, rest): (Vec<_>, Vec<_>) =
        flows.partition(|(other, _)| **other == id || follows.contains(&other.epoch));
    let mut order_of = |held: &Held| io.vault.get_piece(held.record)?.piece.head.order;
    let (mut later, mut first_new_at) = (Vec::new(), u64::MAX);
    for &(&other, flow) in &rest {
        let Some(&first) = flow.all().next() else { continue };
        let names_all = |order: Box<Order>| {
            earlier.iter().map(|(one, _)| **one).chain([id]).all(|one| order.follows.contains(&one.epoch))
        };
        let is_retry = |held: &Held| held.origin == Origin::AcceptedWithReceipt && held.retried.is_one();
        if other.epoch == io.epoch {
            first_new_at = first.stamp.at;
        } else if flow.all().all(is_retry) && order_of(&first).is_some_and(names_all) {
            later.push((other, first));
        } else {
            return Vec::new();
        }
    }
    let is_behind = |span: &Span| rest.iter().any(|(other, _)| span.epoch == Some(other.epoch));
    let mut tasks = earlier.iter().flat_map(|(_, flow)| flow.all()).filter(|held| held.is_first);
    let is_plain = later.iter().any(|(_, first)| first.stamp.at <= first_new_at)
        && tasks.all(|held| order_of(held).is_some_and(|order| !order.after.iter().any(is_behind)));
    if is_plain { later } else { Vec::new() }
}

/// Has the retries that must follow the `earlier` one list it. The `next` of its own flow does for all of them.
///
/// The tasks beyond those list them, and are left as they are. Otherwise retries in reverse would take quadratic time.
pub fn list_in_later(
    source: &mut Source,
    earlier @ (id, _): (FlowId, Held),
    next: Option<Held>,
    follows: &[Epoch],
) -> Result<(), Refusal> {
    let later = match next {
        Some(next) => vec![(id, next)],
        None if id.class == Class::Task => retries_of_later_starts(id, follows, &mut source.io),
        None => Vec::new(),
    };
    later.into_iter().try_for_each(|later| list_in(source, later, earlier))
}

/// Seals the first piece of the `later` task again, with the `earlier` among its predecessors.
fn list_in(source: &mut Source, (flow, later): (FlowId, Held), earlier: (FlowId, Held)) -> Result<(), Refusal> {
    // No piece of an unfinished upload may leave.
    let is_whole = source.io.flow_mut(flow).held().covers(later.onward());
    let stored = source.io.vault.get_piece(later.record).filter(|_| is_whole);
    let Some((body, mut head)) = stored.and_then(|one| Some((plain_body(&one.piece)?.to_vec(), one.piece.head))) else {
        return Ok(());
    };
    let Some(order) = &mut head.order else { return Ok(()) };
    let epoch = Some(earlier.0.epoch).filter(|&start| start != flow.epoch);
    let mut span = Span { epoch, ..source.outbox.span_of_held(earlier.0, &earlier.1, &source.io) };
    // A list's times count from its task's acceptance.
    span.ends_in_s = span.ends_in_s.saturating_add(super::seconds(source.io.clock.age(later.stamp).least) + 1);
    let place = order.after.partition_point(|other| place_of(other) <= place_of(&span));
    if order.after[..place].last().is_some_and(|other| other.epoch == epoch && other.pieces().contains(&span.first)) {
        return Ok(());
    }
    order.after.insert(place, span);
    let mut open = OpenTasks::default();
    order.after.iter().for_each(|&span| open.push(span));
    order.after = open.list()?;
    write_again(source, MessageId { flow, seq: later.seq }, &later, head, &body)
}
