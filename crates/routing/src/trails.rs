//! Routes to single nodes, learnt from their own traffic or from a lookup, and withdrawn the way they came.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};
use smallvec::SmallVec;

/// Time for a moving hub to meet its next neighbour, and for a lookup to go there and back on full radios.
const MENDED_WITHIN: Duration = Duration::from_secs(8);
/// So many of the trails that were lost within this time are remembered.
const MOST_LOST: usize = 128;
const LOST_LATELY: Duration = Duration::from_secs(20);

#[derive(Debug)]
pub(crate) struct Trail {
    pub via: NodeId,
    pub cost: u32,
    /// The neighbours that know of it, and so must hear when it breaks.
    pub told: SmallVec<[NodeId; 2]>,
    pub learnt_at: Instant,
    /// The neighbour has told of it. That one will withdraw it too, and does not tell of it twice.
    pub is_reported: bool,
}

#[derive(Debug)]
pub(crate) struct Trails {
    by_destination: BTreeMap<NodeId, Trail>,
    limit: usize,
    /// The destinations whose trails have just broken, each with when it should be mended, the soonest first.
    broken: VecDeque<(NodeId, Instant)>,
    /// The trails that have lately been lost, each with its cost and the time, the oldest first.
    lost: VecDeque<(NodeId, u32, Instant)>,
}

impl Trails {
    pub fn new(limit: usize) -> Self {
        Self { by_destination: BTreeMap::new(), limit, broken: VecDeque::new(), lost: VecDeque::new() }
    }

    pub fn get(&self, destination: NodeId) -> Option<&Trail> {
        self.by_destination.get(&destination)
    }

    pub fn is_full(&self) -> bool {
        self.by_destination.len() >= self.limit
    }

    /// Only a cheaper trail replaces another, which is what keeps them free of loops. Returns whether it did.
    pub fn learn(&mut self, destination: NodeId, via: NodeId, cost: u32, now: Instant) -> bool {
        let blank = Trail { via, cost: u32::MAX, told: SmallVec::new(), learnt_at: now, is_reported: false };
        let trail = self.by_destination.entry(destination).or_insert(blank);
        let better = cost < trail.cost;
        if better {
            trail.is_reported &= trail.via == via;
            (trail.via, trail.cost, trail.learnt_at) = (via, cost, now);
        }
        better
    }

    pub fn note_report(&mut self, destination: NodeId, from: NodeId) {
        self.by_destination.entry(destination).and_modify(|trail| trail.is_reported |= trail.via == from);
    }

    /// Notes that `neighbour` knows the trail, and returns whether that is new.
    pub fn tell(&mut self, destination: NodeId, neighbour: NodeId) -> bool {
        let untold = |trail: &&mut Trail| trail.via != neighbour && !trail.told.contains(&neighbour);
        self.by_destination.get_mut(&destination).filter(untold).map(|trail| trail.told.push(neighbour)).is_some()
    }

    pub fn remove(&mut self, destination: NodeId, now: Instant) -> Option<Trail> {
        let trail = self.by_destination.remove(&destination)?;
        while self.lost.len() >= MOST_LOST || self.lost.front().is_some_and(|&(.., at)| now - at >= LOST_LATELY) {
            self.lost.pop_front();
        }
        self.lost.push_back((destination, trail.cost, now));
        Some(trail)
    }

    /// Whether a trail is probably an old answer that goes round ahead of its withdrawal, and grows dearer with each lap.
    pub fn is_circling(&self, destination: NodeId, cost: u32, now: Instant) -> bool {
        let mut cheaper =
            self.lost.iter().filter(|&&(node, old, at)| node == destination && old < cost && now - at < LOST_LATELY);
        cheaper.nth(1).is_some()
    }

    pub fn note_break(&mut self, destination: NodeId, now: Instant) {
        while self.broken.len() >= self.limit || self.broken.front().is_some_and(|&(_, by)| by <= now) {
            self.broken.pop_front();
        }
        self.broken.push_back((destination, now + MENDED_WITHIN));
    }

    pub fn mended_by(&self, destination: NodeId) -> Option<Instant> {
        self.broken.iter().rfind(|(node, _)| *node == destination).map(|&(_, by)| by)
    }

    pub fn oldest_but(&self, kept: &BTreeSet<NodeId>) -> Option<NodeId> {
        self.by_destination
            .iter()
            .filter(|(node, _)| !kept.contains(node))
            .min_by_key(|(_, trail)| trail.learnt_at)
            .map(|(&destination, _)| destination)
    }

    pub fn through(&self, neighbour: NodeId) -> Vec<NodeId> {
        self.by_destination.iter().filter(|(_, trail)| trail.via == neighbour).map(|(&node, _)| node).collect()
    }

    /// Forgets what `neighbour` was told, and returns the destinations that were reached through it.
    pub fn part_with(&mut self, neighbour: NodeId) -> Vec<NodeId> {
        self.by_destination.values_mut().for_each(|trail| trail.told.retain(|told| *told != neighbour));
        self.through(neighbour)
    }
}
