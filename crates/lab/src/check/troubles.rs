//! What the workload's faults did to each node, in the terms that excuse a promise.

use std::collections::BTreeSet;
use std::ops::Range;

use embermesh_bundle::NodeId;
use embermesh_workload::{Fault, FaultKind};
use rustc_hash::FxHashMap;

use super::history::Story;

/// For a node to come back, and its application to catch up.
pub const RESTART_S: f64 = 10.0;
/// A leaf writes down its running time at intervals of this part of it, and takes what a reset loses for time off.
const LEAFS_UNSAVED_PART: f64 = 1.0 / 16.0;

pub(super) type Span = Range<f64>;

pub(crate) struct Troubles {
    /// In order of start.
    by_node: FxHashMap<NodeId, Vec<Trouble>>,
    /// In order of time.
    pub disk_losses: Vec<(f64, NodeId)>,
    leaves: BTreeSet<NodeId>,
}

#[derive(Clone)]
struct Trouble {
    kind: FaultKind,
    span: Span,
    /// For a rollback, how old the disk is that comes back.
    value: f64,
}

impl Trouble {
    fn stops_node(&self) -> bool {
        !matches!(self.kind, FaultKind::Clock | FaultKind::AppDown)
    }

    fn loses_disk(&self) -> bool {
        matches!(self.kind, FaultKind::Destroy | FaultKind::Wipe | FaultKind::Rollback)
    }
}

impl Troubles {
    pub fn new(faults: &[Fault]) -> Self {
        let mut faults = faults.to_vec();
        faults.sort_by(|one, other| one.at_s.total_cmp(&other.at_s));
        let mut troubles = Self { by_node: FxHashMap::default(), disk_losses: Vec::new(), leaves: BTreeSet::new() };
        for &Fault { at_s, node, kind, for_s, value } in &faults {
            let trouble = Trouble {
                kind,
                value,
                span: at_s..if kind == FaultKind::Destroy { f64::INFINITY } else { at_s + for_s },
            };
            troubles.disk_losses.extend(trouble.loses_disk().then_some((at_s, node)));
            troubles.by_node.entry(node).or_default().push(trouble);
        }
        troubles
    }

    /// A leaf has no wall clock, so nothing of its own measures its time off.
    pub fn with_clockless(mut self, leaves: &BTreeSet<NodeId>) -> Self {
        let no_clock = Trouble { kind: FaultKind::Clock, span: f64::NEG_INFINITY..f64::INFINITY, value: 0.0 };
        leaves.iter().for_each(|&leaf| self.by_node.entry(leaf).or_default().insert(0, no_clock.clone()));
        self.leaves.clone_from(leaves);
        self
    }

    /// When the node was not running.
    pub fn outages(&self, node: NodeId) -> impl Iterator<Item = Span> {
        self.of(node).filter(|trouble| trouble.stops_node()).map(|trouble| trouble.span.clone())
    }

    /// When the node was destroyed; infinite if it never was.
    pub fn burnt_s(&self, node: NodeId) -> f64 {
        self.of(node).find(|one| one.kind == FaultKind::Destroy).map_or(f64::INFINITY, |one| one.span.start)
    }

    /// When its application could not use it.
    pub fn interruptions(&self, node: NodeId) -> impl Iterator<Item = Span> {
        self.of(node).filter(|trouble| trouble.kind != FaultKind::Clock).map(|trouble| trouble.span.clone())
    }

    /// When only its application was down.
    pub fn unread(&self, node: NodeId) -> impl Iterator<Item = Span> {
        self.of(node).filter(|trouble| trouble.kind == FaultKind::AppDown).map(|trouble| trouble.span.clone())
    }

    /// When it or its application stopped, and could have lost a reply.
    pub fn crashes(&self, node: NodeId) -> impl Iterator<Item = f64> {
        let is_crash = |trouble: &&Trouble| !matches!(trouble.kind, FaultKind::Clock | FaultKind::Pause);
        self.of(node).filter(is_crash).map(|trouble| trouble.span.start)
    }

    /// When its process ended.
    pub fn restarts(&self, node: NodeId) -> impl Iterator<Item = f64> {
        self.of(node).filter(|one| one.stops_node() && one.kind != FaultKind::Pause).map(|one| one.span.start)
    }

    /// The first time at which the node and its application have had `span_s` in peace, counted from `since_s`.
    pub fn after_peace(&self, node: NodeId, since_s: f64, span_s: f64) -> f64 {
        let restart =
            |since_s: f64, fault: Span| if fault.start < since_s + span_s { since_s.max(fault.end) } else { since_s };
        self.interruptions(node).fold(since_s, restart) + span_s
    }

    /// How early a node may have written what its application saw at `seen_s`: a fault can hold back a reply.
    pub fn written_as_early_as(&self, node: NodeId, seen_s: f64) -> f64 {
        let faults: Vec<Span> = self.interruptions(node).collect();
        let rewind = |at_s: f64, fault: &Span| if at_s <= fault.end + RESTART_S { at_s.min(fault.start) } else { at_s };
        faults.iter().rev().fold(seen_s, rewind)
    }

    fn clock_was_wrong(&self, node: NodeId, during: Span) -> bool {
        let overlaps = |span: &Span| span.start <= during.end && during.start <= span.end;
        self.of(node).any(|trouble| trouble.kind == FaultKind::Clock && overlaps(&trouble.span))
    }

    /// The node's outages on a wrong clock that touch `during`.
    pub fn unmeasured_outages(&self, node: NodeId, during: Span) -> impl Iterator<Item = Span> {
        let touching =
            self.outages(node).filter(move |outage| outage.start <= during.end && during.start <= outage.end);
        touching.filter(move |outage| outage.end.is_finite() && self.clock_was_wrong(node, outage.clone()))
    }

    /// How long nodes were off on wrong clocks, where that can have touched a message which was alive `during` this time.
    /// Nobody can measure it, so the message's age may be short by as much.
    pub fn unmeasured_within(&self, during: Span) -> f64 {
        let of_node = |&node: &NodeId| {
            let unsaved_part = if self.leaves.contains(&node) { LEAFS_UNSAVED_PART } else { 0.0 };
            self.unmeasured_outages(node, during.clone()).map(move |off| off.end - off.start * (1.0 - unsaved_part))
        };
        self.by_node.keys().flat_map(of_node).sum()
    }

    /// Whether any of that time off was on a clock with a battery. Only such a clock may be believed about it.
    pub(super) fn has_misleading_outage(&self, during: Span, without_battery: &[NodeId]) -> bool {
        let mut believed = self.by_node.keys().filter(|node| !without_battery.contains(node));
        believed.any(|&node| self.unmeasured_outages(node, during.clone()).next().is_some())
    }

    /// `limit_s`, put off by the outages on wrong clocks from `since_s` that begin before it has come.
    pub fn put_off(&self, since_s: f64, limit_s: f64) -> f64 {
        let next = |&at_s: &f64| Some(limit_s + self.unmeasured_within(since_s..at_s)).filter(|&next_s| next_s > at_s);
        std::iter::successors(Some(limit_s), next).last().unwrap_or(limit_s)
    }

    /// When the source first lost a disk that may have held the message; infinite if it never did.
    pub(super) fn source_lost_s(&self, story: &Story) -> f64 {
        let mut losses = self.of(story.sent.from).filter(|trouble| trouble.loses_disk());
        losses.find(|loss| story.life.offered_s <= loss.span.start).map_or(f64::INFINITY, |loss| loss.span.start)
    }

    /// Whether the source's disk still has an accepted message after all its losses.
    pub(super) fn source_keeps(&self, story: &Story) -> bool {
        let accepted_s = story.life.accepted_s;
        self.of(story.sent.from).filter(|trouble| trouble.loses_disk()).all(|loss| {
            accepted_s > loss.span.end
                || (loss.kind == FaultKind::Rollback && accepted_s < (loss.span.start - loss.value).max(0.0))
        })
    }

    /// When the destination first lost a disk that, for all it can tell afterwards, had delivered the message.
    pub(super) fn destination_lost_s(&self, story: &Story) -> f64 {
        let node = story.sent.to;
        let mut losses = self.of(node).filter(|trouble| trouble.loses_disk());
        losses
            .find(|loss| story.life.offered_s <= self.back_s(node, loss))
            .map_or(f64::INFINITY, |loss| loss.span.start)
    }

    /// The same, or its first loss of all if the message is a retry of any age. That is one whose booking came from a start
    /// of which its source's disk has lost every trace.
    pub(super) fn doubted_from_s(&self, story: &Story) -> f64 {
        let (source, tries) = (story.sent.from, story.life.offered_s..story.life.accepted_s);
        let takes_the_start = |loss: &Trouble| {
            let since_copy = loss.span.start - loss.value..=loss.span.start;
            loss.kind != FaultKind::Rollback
                || self.outages(source).any(|off| off != loss.span && since_copy.contains(&off.end))
        };
        let mut losses = self.of(source).filter(|one| one.loses_disk() && tries.contains(&one.span.start));
        let is_ageless = self.leaf_cannot_date(source, story.sent.to, tries.start, story.life.overdue_s.is_finite());
        let first_loss =
            self.of(story.sent.to).find(|one| one.loses_disk()).filter(|_| is_ageless || losses.any(takes_the_start));
        first_loss.map_or_else(|| self.destination_lost_s(story), |loss| loss.span.start)
    }

    /// Whether a leaf may be unable to show that a message is newer than its destination's loss of a disk.
    ///
    /// It cannot prove how long it was off. And it keeps one age for all the messages of a flow that have lapsed.
    pub fn leaf_cannot_date(&self, from: NodeId, to: NodeId, sent_s: f64, has_lapsed: bool) -> bool {
        let Some(loss) = self.of(to).find(|one| one.loses_disk()) else { return false };
        let hides_time = |one: &Trouble| {
            let is_restart = one.stops_node() && one.kind != FaultKind::Pause;
            is_restart && one.span.start > loss.span.start && sent_s <= one.span.end + RESTART_S
        };
        self.leaves.contains(&from) && (has_lapsed || self.restarts(from).any(|at_s| at_s >= sent_s))
            || self.leaves.contains(&to) && self.of(to).any(hides_time)
    }

    /// Whether every loss of the node's disk is surely over by `at_s`.
    pub fn has_recovered(&self, node: NodeId, at_s: f64) -> bool {
        self.of(node).filter(|trouble| trouble.loses_disk()).all(|loss| self.back_s(node, loss) < at_s)
    }

    /// Whether one of `nodes` is left, and all that are left have recovered by `at_s`.
    pub fn have_recovered(&self, nodes: &[NodeId], at_s: f64) -> bool {
        let mut left = nodes.iter().filter(|&&node| self.burnt_s(node).is_infinite()).peekable();
        left.peek().is_some() && left.all(|&node| self.has_recovered(node, at_s))
    }

    /// Whether any node restarted between this one's latest loss of a disk and `at_s`.
    pub(super) fn restarts_since_loss(&self, node: NodeId, at_s: f64) -> bool {
        let loss = self.of(node).filter(|one| one.loses_disk() && one.span.start <= at_s).last();
        let restarts = self.by_node.values().flatten().filter(|one| one.stops_node() && one.kind != FaultKind::Pause);
        let mut begun = restarts.filter(|one| one.span.start <= at_s);
        loss.is_some_and(|loss| begun.any(|one| !std::ptr::eq(one, loss) && one.span.end >= loss.span.start))
    }

    fn back_s(&self, node: NodeId, loss: &Trouble) -> f64 {
        self.put_off(loss.span.start, self.after_peace(node, loss.span.end, RESTART_S))
    }

    fn of(&self, node: NodeId) -> impl Iterator<Item = &Trouble> {
        self.by_node.get(&node).into_iter().flatten()
    }
}

/// What is left of `span` once `gaps` are taken out, in order.
pub(super) fn without(span: Span, gaps: impl Iterator<Item = Span>) -> Vec<Span> {
    gaps.fold(vec![span], |left, gap| {
        let split = |part: Span| [part.start..part.end.min(gap.start), part.start.max(gap.end)..part.end];
        left.into_iter().flat_map(split).filter(|part| !part.is_empty()).collect()
    })
}
