//! Stores stay under their caps and take what they have room for; radios are not saturated.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use embermesh_api::{MAX_INLINE_BYTES, MAX_LIFETIME, MAX_MESSAGE_BYTES};
use embermesh_bundle::{Class, NodeId, PIECE_BYTES};
use embermesh_radio::WINDOW;
use embermesh_workload::Message;
use rustc_hash::FxHashMap;

use super::history::Story;
use super::prompt::keys_due_s;
use super::{Case, Findings, Promise, SLACK_S};
use crate::Msg;

const MOST_BUSY: f64 = 0.9;
const PATIENCE_S: f64 = 30.0;
/// A source may refuse readings while the air has yet to carry this much of them away, with their heads.
const WAITING_BYTES: u64 = 4 << 10;
/// A source refuses readings for long only while its channel is in use for this much of the time.
const LEAST_BUSY: f64 = 0.25;
/// The rest of a store's cap is for compacting its log.
const RECORDS_PERCENT: u64 = 80;
/// What a store keeps for the notes that let it recover: a part of its records, and a fixed amount.
const NOTES_PERCENT: u64 = 6;
const NOTES_BYTES: u64 = 5 << 10;
/// What is in doubt beyond this part of a destination's records waits with its custodians.
const DOUBT_PERCENT: u64 = 68;
const HEAD_BYTES: u64 = 128;
/// What a larger task leaves for messages to other destinations.
const TRICKLE_BYTES: u64 = 6 << 10;

pub(super) fn check(case: &Case, findings: &mut Findings) {
    let workload = &case.script.workload;
    for (node, peak) in workload.nodes.iter().zip(&case.peak_disk_bytes) {
        match *peak {
            None => findings.add(Promise::Storage, "no disk figure", || format!("node {}", node.id)),
            Some(peak) if peak > node.storage_bytes => {
                let example = || format!("node {}: {peak} of {} bytes", node.id, node.storage_bytes);
                findings.add(Promise::Storage, "store over its cap", example);
            }
            Some(_) => {}
        }
    }

    for row in case.record.air.iter().filter(|row| row.busy_s > MOST_BUSY * WINDOW.as_secs_f64()) {
        let radio = &workload.radios[row.radio as usize].name;
        let example = || format!("node {}, radio {radio}: {:.2} s from {} s", row.node, row.busy_s, row.start_s);
        findings.add(Promise::Airtime, "radio saturated", example);
    }

    // One large message that does not fit holds up the small ones behind it.
    let mut largest = vec![0; workload.nodes.len()];
    for sent in workload.messages() {
        let largest = &mut largest[case.script.index_of(sent.from)];
        *largest = sent.bytes.max(*largest);
    }
    let (readings, busy) = (LazyCell::new(|| readings_by_flow(case)), LazyCell::new(|| busy_windows(case)));
    for story in case.stories().filter(|story| story.life.accepted_s > story.sent.at_s.max(0.0) + PATIENCE_S) {
        let source = case.script.index_of(story.sent.from);
        let half_the_store = workload.nodes[source].storage_bytes / 2;
        let had_room = case.peak_disk_bytes[source].is_some_and(|peak| peak + largest[source] < half_the_store);
        let since_s = story.sent.at_s.max(case.inside.keys_known_s).max(keys_due_s(case, &story));
        let limit_s = case.troubles.after_peace(story.sent.from, since_s, PATIENCE_S);
        let is_late = story.life.accepted_s.min(workload.duration_s) > limit_s;
        if had_room && must_be_taken(&story.sent) && is_late && !waited_for_air(case, &readings, &busy, &story, limit_s)
        {
            findings.add(Promise::Storage, "kept waiting by a source with room", || story.describe());
        }
    }
}

type Flows<'a> = FxHashMap<(NodeId, NodeId), Vec<Story<'a>>>;

fn flow_of(case: &Case, story: &Story) -> (NodeId, NodeId) {
    (story.sent.from, if case.script.is_for_any_post(story.msg) { NodeId::ANY_POST } else { story.sent.to })
}

fn readings_by_flow<'a>(case: &'a Case) -> Flows<'a> {
    let mut flows = Flows::default();
    for story in case.accepted().filter(|story| story.sent.kind == Class::Reading) {
        flows.entry(flow_of(case, &story)).or_default().push(story);
    }
    flows
}

/// By node and the start of a window, the seconds for which its busiest channel was in use.
type BusyWindows = FxHashMap<(NodeId, u32), f64>;

fn busy_windows(case: &Case) -> BusyWindows {
    let mut busy = BusyWindows::default();
    for row in &case.record.air {
        let most_s = busy.entry((row.node, row.start_s)).or_default();
        *most_s = most_s.max(row.busy_s + row.overheard_s);
    }
    busy
}

/// Whether its source's air was busy over the whole of its last 30 s of waiting, and earlier readings of its flow were still
/// undelivered in its last seconds. A record shows no second copies.
fn waited_for_air(case: &Case, flows: &Flows, busy: &BusyWindows, story: &Story, limit_s: f64) -> bool {
    let window_s = WINDOW.as_secs() as u32;
    let starts = ((limit_s - PATIENCE_S).ceil() as u32..=limit_s as u32 - window_s).filter(|at_s| at_s % window_s == 0);
    let busy_s: f64 = starts.clone().filter_map(|start_s| busy.get(&(story.sent.from, start_s))).sum();
    let was_busy = busy_s >= LEAST_BUSY * WINDOW.as_secs_f64() * starts.count() as f64;
    let flow = flows.get(&flow_of(case, story)).filter(|_| story.sent.kind == Class::Reading);
    let is_waiting = |one: &&Story| one.life.accepted_s <= limit_s && one.life.delivered_s > limit_s - SLACK_S;
    let waiting = flow.into_iter().flatten().filter(is_waiting);
    was_busy && waiting.map(|one| stored_bytes(one.sent.bytes)).sum::<u64>() >= WAITING_BYTES
}

/// For each message that was never accepted: from when its source could take it only by dropping one that it had to keep.
///
/// An application submits in order, so that holds too for those behind it, to the same node and of the same kind.
pub(super) fn out_of_room_s(case: &Case) -> FxHashMap<Msg, f64> {
    let mut kept: BTreeMap<NodeId, Vec<(f64, u64)>> = BTreeMap::new();
    let mut room_for_doubt = BTreeMap::new();
    for story in case.accepted().filter(|story| is_open_at_the_end(case, story)) {
        let (Message { from, to, bytes, .. }, accepted_s) = (story.sent, story.life.accepted_s);
        if case.troubles.source_keeps(&story) {
            kept.entry(from).or_default().push((accepted_s, stored_bytes(bytes)));
        }
        // A source that has lost a disk keeps a doubt to itself, since it may have reported the outcome already.
        let is_untold = case.troubles.source_lost_s(&story).max(case.troubles.destination_lost_s(&story)).is_finite();
        if story.life.in_doubt || is_untold {
            let since_s = case.troubles.destination_lost_s(&story).max(accepted_s);
            let left_bytes = room_for_doubt.entry(to).or_insert(record_bytes(case, to) * DOUBT_PERCENT / 100);
            let held_bytes = stored_bytes(bytes).min(*left_bytes);
            *left_bytes -= held_bytes;
            kept.entry(to).or_default().push((since_s, held_bytes));
        }
    }
    kept.values_mut().for_each(|messages| messages.sort_by(|one, other| one.0.total_cmp(&other.0)));
    let mut waiting: Vec<Story> = case.stories().filter(|story| story.life.accepted_s.is_infinite()).collect();
    waiting.sort_by(|one, other| one.sent.at_s.total_cmp(&other.sent.at_s));
    let mut queues = BTreeMap::new();
    let stuck_s = |Story { msg, sent, .. }| {
        let room_bytes = room_bytes(case, &sent);
        let since_s = queues.entry((sent.from, case.script.destinations_of(msg), sent.kind)).or_insert(f64::INFINITY);
        // One that is too large for an empty store is refused for good, and holds nothing up.
        if fits_an_empty_store(case, &sent) {
            let mut needed_bytes = stored_bytes(sent.bytes);
            let filled = kept.get(&sent.from).into_iter().flatten().find(|(_, bytes)| {
                needed_bytes += bytes;
                needed_bytes > room_bytes
            });
            *since_s = filled.map_or(*since_s, |(at_s, _)| at_s.min(*since_s));
        }
        (msg, *since_s)
    };
    waiting.into_iter().map(stuck_s).collect()
}

pub(super) fn fits_an_empty_store(case: &Case, message: &Message) -> bool {
    must_be_taken(message) && stored_bytes(message.bytes) <= room_bytes(case, message)
}

/// What `message` and all that its source keeps may take together.
fn room_bytes(case: &Case, message: &Message) -> u64 {
    let is_large_task = message.kind == Class::Task && stored_bytes(message.bytes) > TRICKLE_BYTES;
    let left_bytes = NOTES_BYTES + if is_large_task { TRICKLE_BYTES } else { 0 };
    (record_bytes(case, message.from) * (100 - NOTES_PERCENT) / 100).saturating_sub(left_bytes)
}

fn record_bytes(case: &Case, node: NodeId) -> u64 {
    case.script.node(node).map_or(0, |node| node.storage_bytes) * RECORDS_PERCENT / 100
}

fn stored_bytes(body_bytes: u64) -> u64 {
    body_bytes + body_bytes.div_ceil(PIECE_BYTES as u64).max(1) * HEAD_BYTES
}

/// One that was delivered or cancelled can still be in doubt, and then only its lifetime ends it.
fn is_open_at_the_end(case: &Case, story: &Story) -> bool {
    let has_outcome = story.delivered() || story.life.expired_s.min(story.life.skipped_s).is_finite();
    let end_s = case.script.workload.duration_s;
    let stays_in_doubt = story.life.in_doubt && story.life.offered_s + story.sent.lifetime_s > end_s;
    stays_in_doubt || (!has_outcome && story.earliest_end_s() > end_s)
}

/// Whether lack of room is the only reason to refuse it. Alerts are also limited by rate.
fn must_be_taken(message: &Message) -> bool {
    let most_bytes = if message.kind == Class::Task { MAX_INLINE_BYTES } else { MAX_MESSAGE_BYTES };
    let lifetimes = 1.0..=MAX_LIFETIME.as_secs_f64();
    message.kind != Class::Alert && message.bytes <= most_bytes && lifetimes.contains(&message.lifetime_s)
}
