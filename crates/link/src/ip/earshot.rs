//! Who is heard on one radio, met or not.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

/// A node that hears no more than this many on a radio meets them all. Among more, its caller chooses.
pub const FEW: u32 = 8;
/// A node that has only just come has heard few. It believes in a crowd once this many say that they hear so many.
const WITNESSES: u32 = 3;
const WITNESS_HEARS: u32 = 12;
/// A node does not leave so many behind at once, so if they all fall silent it is being jammed.
pub const THRONG: u32 = 24;
/// Beacons come at random, and a silence of this many usual gaps is too rare to be chance.
const JAMMED_AFTER_GAPS: u32 = 12;
const JAMMED_AFTER: Duration = Duration::from_millis(1500);
const RUSH: Duration = Duration::from_secs(6);
/// About how many beacons the usual gap spans.
const MEMORY: u32 = 16;
/// A hub that has just started has counted its throng, and said so, within this time.
const HUB_TELLS_WITHIN: Duration = Duration::from_secs(3);
/// Nodes that start together all say at first that they hear nobody. So many spans of listening show the truth.
const SPANS_TO_SETTLE: u32 = 10;

#[derive(Default)]
pub struct Earshot {
    /// Each with whether it speaks of a crowd, and how many do.
    nodes: BTreeMap<NodeId, bool>,
    witnesses: u32,
    /// The hubs that hear a throng. Each is silenced by any two of it that talk, even if they hear few others.
    thronged: BTreeSet<NodeId>,
    beacon_at: Instant,
    usual_gap: Duration,
    /// When the last jam ended.
    clear_since: Instant,
    listens_until: Instant,
    hub_heard_by: Instant,
    /// From when those who say that they hear few can be believed.
    settles_at: Instant,
    /// How long the latest greetings took to be answered, from their first try.
    answer_times: [Option<Duration>; 8],
}

impl Earshot {
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.keys().copied()
    }

    pub fn crowd(&self) -> u32 {
        self.nodes.len() as u32
    }

    pub fn is_crowded(&self) -> bool {
        self.hears_many() || !self.thronged.is_empty()
    }

    fn hears_many(&self) -> bool {
        self.crowd() > FEW || self.witnesses >= WITNESSES
    }

    /// Whether a node that hears `their_crowd` is met unasked: if this one hears few, or is the hub of many who do.
    ///
    /// Where all hear all, one that hears few is deaf or has just come, and the whole crowd must not call it.
    /// In the throng of a hub, it meets only such hubs.
    pub fn meets_unasked(&self, their_crowd: u32) -> bool {
        let is_hub_of = their_crowd <= FEW && self.witnesses < WITNESSES && self.beacon_at >= self.settles_at;
        (!self.hears_many() || is_hub_of) && (self.thronged.is_empty() || their_crowd > THRONG)
    }

    fn is_throng(&self) -> bool {
        self.crowd() > THRONG
    }

    /// The first that a node hears, or one who speaks of a crowd, may be the start of one. So the node listens for
    /// `span` before it takes them for a few, and for as long again after each who comes meanwhile.
    pub fn add(&mut self, now: Instant, node: NodeId, is_hub: bool, their_crowd: u32, span: Duration) {
        let (is_first, is_witness) = (self.nodes.is_empty(), their_crowd > WITNESS_HEARS);
        let former = self.nodes.insert(node, is_witness);
        if is_hub && their_crowd > THRONG {
            self.thronged.insert(node);
        } else {
            self.thronged.remove(&node);
        }
        self.witnesses = self.witnesses + u32::from(is_witness) - u32::from(former == Some(true));
        if former.is_none() && !self.hears_many() && (is_first || their_crowd > THRONG || now < self.listens_until) {
            self.listens_until = now + span;
        }
        if is_hub && (is_first || now < self.settles_at) && former.is_none() {
            self.hub_heard_by = now + HUB_TELLS_WITHIN;
        }
        if is_first {
            self.settles_at = now + span * SPANS_TO_SETTLE;
        }
    }

    pub fn remove(&mut self, node: NodeId) {
        self.thronged.remove(&node);
        self.witnesses -= u32::from(self.nodes.remove(&node) == Some(true));
    }

    /// Two sensors that start beside a hub wait to hear whether they are in its throng.
    pub fn listens_until(&self, among_sensors: bool) -> Instant {
        if among_sensors { self.listens_until.max(self.hub_heard_by) } else { self.listens_until }
    }

    pub fn heard_beacon(&mut self, now: Instant) {
        let gap = (now - self.beacon_at).min(self.longest_lull());
        self.clear_since = self.clear_since(now);
        (self.beacon_at, self.usual_gap) = (now, (self.usual_gap * (MEMORY - 1) + gap) / MEMORY);
    }

    /// The least that an answer has lately taken. Loss makes some answers slow, and only lateness makes them all.
    pub fn answer_time(&self) -> Duration {
        self.answer_times.into_iter().flatten().min().unwrap_or_default()
    }

    pub fn answered(&mut self, after: Duration) {
        self.answer_times.rotate_right(1);
        self.answer_times[0] = Some(after);
    }

    pub fn is_jammed(&self, now: Instant) -> bool {
        self.is_throng() && now - self.beacon_at > self.longest_lull()
    }

    /// Whether an unanswered probe may be down to a jam, or to the rush that follows one.
    pub fn excuses_silence(&self, now: Instant) -> bool {
        self.is_throng() && now < self.clear_since(now) + RUSH
    }

    /// No neighbour's silence before this says anything about that neighbour.
    pub fn clear_since(&self, now: Instant) -> Instant {
        if self.is_jammed(now) { now } else { self.clear_since }
    }

    fn longest_lull(&self) -> Duration {
        JAMMED_AFTER.max(self.usual_gap * JAMMED_AFTER_GAPS)
    }
}
