//! A retried task keeps the place of its booking, so its device would skip it once a newer task has run. Such a retry is
//! accepted only if every newer task that this disk knows of is sure to wait for it.

use std::collections::BTreeSet;

use embermesh_bundle::{Epoch, FlowId, MessageId, Ranges, Seq};
use embermesh_wire::piece::Order;

use crate::flow::{Held, every_epoch_of};
use crate::outbox::Source;

/// Whether a newer task has run, or may run without waiting for `task`. Those in `to_relist` can still be made to wait, if
/// no copy of them has left.
pub fn is_overtaken(source: &mut Source, task: MessageId, order: &Order, to_relist: &[(FlowId, Held)]) -> bool {
    let newer = newer_tasks(source, task, &order.follows);
    let lists = |order: &Order, of: FlowId, flow: FlowId, pieces: &Ranges| {
        order.after.iter().any(|span| span.flow(of) == flow && !pieces.intersection(&span.pieces().into()).is_empty())
    };
    let lists_a_newer =
        |order: &Order, of: FlowId| newer.iter().any(|(flow, pieces)| *flow != of && lists(order, of, *flow, pieces));
    // A flow's later tasks list its first.
    let may_pass = |(flow, pieces): &(FlowId, Ranges)| {
        let held = source.io.flows.get(flow);
        let first = held.and_then(|held| held.among(pieces).find(|one| one.is_first).copied());
        let is_at_home = |first: &Held| held.is_some_and(|held| held.relay.unsent_retries().contains(first.seq));
        let is_relisted = first.filter(is_at_home).is_some() && to_relist.iter().any(|(other, _)| other == flow);
        let fates = &source.outbox.fates;
        let may_have_run = fates.remembered(*flow).is_some_and(|it| !it.delivered.intersection(pieces).is_empty())
            || fates.awaited_in(*flow).any(|one| pieces.contains(one.id.seq))
            || (first.is_none() && Some(source.outbox.devices.end_of(*flow)) > pieces.first());
        let waits = |its: Box<Order>| {
            lists(&its, *flow, task.flow, &(task.seq..task.seq + 1).into()) || lists_a_newer(&its, *flow)
        };
        may_have_run || first.is_some_and(|first| !is_relisted && !source.io.order_of(&first).is_some_and(waits))
    };
    lists_a_newer(order, task.flow) || newer.iter().any(may_pass)
}

/// The numbers that tasks have if they were booked after `task`, whose booking names the starts that it `follows`.
fn newer_tasks(source: &mut Source, task: MessageId, follows: &[Epoch]) -> Vec<(FlowId, Ranges)> {
    let (id, outbox) = (task.flow, &source.outbox);
    let mut later = BTreeSet::from_iter(outbox.lineage.later_than(id.epoch));
    // Of two starts that a lost disk took, only the later one's bookings name the other.
    if source.has_lost_start_of(task) && (task.seq == 0 || !follows.is_empty()) {
        let known =
            outbox.fates.flows_remembered(id).chain(outbox.fates.awaited_in_every_epoch(id).map(|it| it.id.flow));
        later.extend(known.filter(|&flow| source.has_lost_start_of(MessageId { flow, seq: 0 })).map(|it| it.epoch));
    }
    let firsts =
        source.io.flows.range(every_epoch_of(id)).filter_map(|(other, flow)| Some((other.epoch, *flow.all().next()?)));
    for (start, first) in Vec::from_iter(firsts) {
        later.extend(source.io.order_of(&first).filter(|its| its.follows.contains(&id.epoch)).map(|_| start));
    }
    let end = source.io.flows.get(&id).and_then(|flow| flow.get(task.seq)).map_or(task.seq + 1, |it| it.onward().end);
    let starts = later.into_iter().filter(|start| *start != id.epoch && !follows.contains(start));
    let flows = starts.map(|epoch| (FlowId { epoch, ..id }, (0..Seq::MAX).into()));
    flows.chain([(id, (end..Seq::MAX).into())]).collect()
}
