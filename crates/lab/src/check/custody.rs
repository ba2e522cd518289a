//! An accepted message is kept, unless its source's disk went before a second copy could be made, or two disks went
//! too close together for a repair.

use embermesh_bundle::NodeId;
use rustc_hash::FxHashMap;

use super::history::Story;
use super::topology::{HOPELESS_LOSS, OVERHEAD_BYTES, joined, sending_s, working_spans};
use super::{Case, Findings, LoneCancellation, Promise, SLACK_S};
use crate::Script;

/// Given a neighbour with room, a message is on two disks within this, plus the time to send it.
const SECOND_COPY_S: f64 = 30.0;
/// A minute's silence shows that the other disk has gone; the rest is for the last word heard from it.
const NOTICING_A_LOSS_S: f64 = 90.0;

pub(super) fn check(case: &Case, findings: &mut Findings) {
    let mut losses = Losses { case, last_chances: FxHashMap::default(), reach: FxHashMap::default() };
    let end_s = case.script.workload.duration_s;
    for story in case.accepted().filter(|story| !story.delivered() && !story.life.held) {
        if losses.was_owed(&story, end_s) {
            findings.add(Promise::Kept, "lost", || story.describe());
        }
    }
    for first in case.stories().filter(|story| case.script.first_of_group(story.msg) == Some(story.msg)) {
        let members = || case.script.group_of(first.msg).iter().map(|&msg| case.story(msg));
        let earliest_s = members().map(|story| story.life.accepted_s).fold(f64::INFINITY, f64::min);
        for story in members().filter(|story| story.life.accepted_s > earliest_s) {
            findings.add(Promise::Kept, "group accepted in part", || story.describe());
        }
    }
    for &(at_s, msg) in &case.inside.without_custodian {
        let story = case.story(msg);
        // While it runs, the simulator cannot always tell which message was delivered. The record can.
        if story.life.delivered_s.min(story.life.receipt_s) > at_s && losses.was_owed(&story, at_s) {
            findings.add(Promise::Kept, "owed by no synced disk", || format!("at {at_s:.3} s, {}", story.describe()));
        }
    }
    // On a modem or under a duty cycle, a cancellation can wait for airtime as any message does.
    let has_airtime = case.script.workload.radios.iter().all(|radio| radio.duty_cycle >= 1.0 && !radio.collisions);
    for lone in case.inside.lone_cancellations.iter().filter(|_| has_airtime && case.inside.looks_apart_s == 0.0) {
        if let Some(until_s) = losses.cancellation_exposed_too_long_s(lone) {
            let example = || format!("from {:.3} to {until_s:.3} s, {}", lone.from_s, case.story(lone.msg).describe());
            findings.add(Promise::Kept, "second copy of a cancellation late", example);
        }
    }
    if case.inside.demands_second_disks && case.inside.looks_apart_s == 0.0 {
        for story in case.accepted() {
            if let Some(until_s) = losses.exposed_too_long_s(&story) {
                findings
                    .add(Promise::Kept, "second copy late", || format!("until {until_s:.3} s, {}", story.describe()));
            }
        }
    }
}

impl Case<'_> {
    /// A task that went with its issuer's disk is skipped if a later one has run meanwhile.
    pub(super) fn superseded(&self, story: &Story) -> bool {
        self.overtaken.contains(&story.msg) && story.life.skipped_s > self.troubles.source_lost_s(story)
    }
}

struct Losses<'a> {
    case: &'a Case<'a>,
    /// By node, time of loss, and size of message.
    last_chances: FxHashMap<(NodeId, u64, u64), f64>,
    /// By node and time of loss: for each node, the latest time from which a message could have got to that disk.
    reach: FxHashMap<(NodeId, u64), Vec<f64>>,
}

impl Losses<'_> {
    fn was_owed(&mut self, story: &Story, at_s: f64) -> bool {
        story.earliest_end_s() > at_s + SLACK_S && !self.case.superseded(story) && !self.could_be_lost(story, at_s)
    }

    /// Until when it was on one disk, if a fire at its source just before then would have broken the promise.
    fn exposed_too_long_s(&mut self, story: &Story) -> Option<f64> {
        let (case, life) = (self.case, story.life);
        let copied_s = case.inside.copied_s.get(&story.msg).copied().unwrap_or(case.script.workload.duration_s);
        let ends = [life.delivered_s, story.earliest_end_s() - SLACK_S, case.troubles.source_lost_s(story)];
        let until_s = ends.into_iter().fold(copied_s, f64::min);
        let is_late = until_s > life.accepted_s + SECOND_COPY_S
            && life.accepted_s <= self.last_chance_s((until_s, story.sent.from), story.sent.bytes);
        is_late.then_some(until_s)
    }

    /// The same for a cancellation, which matters for as long as its message could still be delivered.
    fn cancellation_exposed_too_long_s(&mut self, lone: &LoneCancellation) -> Option<f64> {
        let (case, story @ Story { life, sent, .. }) = (self.case, self.case.story(lone.msg));
        let losses = case.troubles.disk_losses.iter().filter(|&&(at_s, node)| node == sent.from && at_s >= lone.from_s);
        let ends = [life.delivered_s, life.skipped_s, life.offered_s + sent.lifetime_s - SLACK_S, lone.until_s];
        let until_s = losses.map(|loss| loss.0).chain(ends).fold(case.script.workload.duration_s, f64::min);
        // Nobody meets a revoked source until it has its next keys.
        let from_s = lone.from_s.max(case.inside.keys_known_s);
        let is_late = until_s > from_s + SECOND_COPY_S
            && from_s <= self.last_chance_s((until_s, story.sent.from), OVERHEAD_BYTES);
        is_late.then_some(until_s)
    }

    fn could_be_lost(&mut self, story: &Story, by_s: f64) -> bool {
        let (case, bytes) = (self.case, story.sent.bytes);
        let source_loss = (case.troubles.source_lost_s(story), story.sent.from);
        if source_loss.0 > by_s {
            return false;
        }
        let others = case.troubles.disk_losses.iter().copied();
        let mut others = others.filter(|&loss| loss != source_loss && (story.life.offered_s..=by_s).contains(&loss.0));
        story.life.accepted_s > self.last_chance_s(source_loss, bytes)
            || others.any(|other| {
                let (first, second) = if other.0 < source_loss.0 { (other, source_loss) } else { (source_loss, other) };
                self.could_reach(story, other) && first.0 + NOTICING_A_LOSS_S >= self.last_chance_s(second, bytes)
            })
    }

    fn could_reach(&mut self, story: &Story, (lost_s, node): (f64, NodeId)) -> bool {
        let script = self.case.script;
        let latest_s =
            self.reach.entry((node, lost_s.to_bits())).or_insert_with(|| latest_departures_s(script, node, lost_s));
        story.life.offered_s <= latest_s[script.index_of(story.sent.from)]
    }

    fn last_chance_s(&mut self, (lost_s, node): (f64, NodeId), bytes: u64) -> f64 {
        let key = (node, lost_s.to_bits(), bytes);
        *self.last_chances.entry(key).or_insert_with(|| last_chance_s(self.case, node, lost_s, bytes))
    }
}

/// The latest time from which `node` could still copy a message to a neighbour before it lost its disk.
fn last_chance_s(case: &Case, node: NodeId, lost_s: f64, bytes: u64) -> f64 {
    let workload = &case.script.workload;
    let outstanding =
        || case.accepted().filter(|story| story.life.offered_s <= lost_s && story.life.delivered_s > lost_s);
    let weight = |story: Story| story.sent.bytes + OVERHEAD_BYTES;
    let own_bytes = outstanding().filter(|story| story.sent.from == node).map(weight).sum::<u64>().max(bytes);
    let all_bytes: u64 = case.accepted().filter(|story| story.life.offered_s <= lost_s).map(weight).sum();
    let has_room = |neighbour: NodeId| {
        let index = case.script.index_of(neighbour);
        let used_bytes = case.peak_disk_bytes[index].map_or(all_bytes, |peak| all_bytes.min(peak + own_bytes));
        !workload.is_leaf(neighbour) && used_bytes <= workload.nodes[index].storage_bytes / 2
    };

    let mut latest_s = f64::NEG_INFINITY;
    let own = workload.contacts.iter().filter(|it| it.loss <= HOPELESS_LOSS && [it.a, it.b].contains(&node));
    // One row may be cleaner than the whole that it is part of.
    for contact in own.clone().chain(&joined(own)) {
        if (contact.a == node && has_room(contact.b)) || (contact.b == node && has_room(contact.a)) {
            let radio = &workload.radios[contact.radio];
            let sending_s = 2.0 * sending_s(radio, own_bytes, contact.loss);
            for span in working_spans(contact, &case.troubles) {
                let from_s = span.end.min(lost_s) - SECOND_COPY_S - sending_s;
                if from_s >= span.start {
                    latest_s = latest_s.max(from_s);
                }
            }
        }
    }
    latest_s
}

/// For each node, the latest time from which any chain of contacts reaches `to` by `by_s`.
fn latest_departures_s(script: &Script, to: NodeId, by_s: f64) -> Vec<f64> {
    let mut latest_s = vec![f64::NEG_INFINITY; script.workload.nodes.len()];
    latest_s[script.index_of(to)] = by_s;
    let mut improved = true;
    while std::mem::take(&mut improved) {
        for contact in script.workload.contacts.iter().rev() {
            let [a, b] = [contact.a, contact.b].map(|node| script.index_of(node));
            for (from, next) in [(a, b), (b, a)] {
                let departure_s = contact.end_s.min(latest_s[next]);
                if departure_s >= contact.start_s && departure_s > latest_s[from] {
                    (latest_s[from], improved) = (departure_s, true);
                }
            }
        }
    }
    latest_s
}
