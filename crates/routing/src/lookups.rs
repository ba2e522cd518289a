//! The route lookups that are passing through this node: who asked, and who has been asked.
//!
//! A lookup *stands* for some seconds, in which it goes to any neighbour that turns out to need it, at most once each.
//! One that was given to a neighbour that had silently gone, or that came just before a link did, is therefore not lost.
//! Lookups for one destination merge while they stand, whoever made them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};
use smallvec::SmallVec;

use crate::gossip::{Lookup, MAX_ENTRIES, Name, Nodes};
use crate::names::Names;

/// Longer than it takes to meet a new neighbour, or to miss one that does not answer.
const STANDS_FOR: Duration = Duration::from_secs(8);
/// How long a lookup may spend in nodes on its way.
pub(crate) const LIFE: Duration = Duration::from_secs(25);
/// The least of its life that each hop takes, which makes the life a hop limit too.
const LEAST_HOP: Duration = Duration::from_millis(50);
/// In this last part of its life, a hop that takes no longer than `PROMPT_HOP` costs a lookup only a millisecond. So a long
/// path does not end it for thousands of hops, and a congested one still does.
const LAST_LIFE: Duration = Duration::from_secs(5);
const PROMPT_HOP: Duration = Duration::from_millis(500);
/// Longer than a beat, so that an answer from afar finds the way back that a later lookup has left.
const ANSWER_AWAITED_FOR: Duration = Duration::from_secs(70);
/// With no room for more, shorter than a beat, so that others have their turn at the next.
const ANSWER_AWAITED_IN_A_CROWD_FOR: Duration = Duration::from_secs(45);
/// Lookups whose lives differ by less than this go in one record.
const ALIKE_WITHIN_MS: u16 = 1000;
/// Room for orders to a whole fleet, on several posts' trees at once.
pub(crate) const MOST_PENDING: usize = 16_384;

/// Lookups merge only if they follow the same tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key {
    pub destination: NodeId,
    pub root: Option<NodeId>,
}

pub(crate) type Peers = SmallVec<[NodeId; 4]>;

#[derive(Debug)]
pub(crate) struct Pending {
    name: Name,
    pub heard_at: Instant,
    /// When another last merged with it.
    joined_at: Instant,
    ends_at: Instant,
    /// Until then it keeps to the hubs.
    pub widens_at: Instant,
    /// Those that it came from, which may include this node.
    pub askers: Peers,
    /// Those that it went to.
    pub asked: Peers,
    is_answered: bool,
}

impl Pending {
    fn stands(&self, now: Instant) -> bool {
        !self.is_answered && now < self.ends_at && now - self.joined_at < STANDS_FOR
    }

    /// What is left of its life for the next node.
    fn life_left(&self, now: Instant) -> Duration {
        let brought = self.ends_at - self.joined_at;
        if brought <= LAST_LIFE && now - self.joined_at <= PROMPT_HOP {
            return brought.saturating_sub(Duration::from_millis(1));
        }
        self.ends_at - now.max(self.heard_at + LEAST_HOP)
    }

    /// Only this long may it go to new neighbours, or a moving hub would carry it from island to island.
    pub fn is_young(&self, now: Instant) -> bool {
        self.ends_at - now > LIFE - STANDS_FOR
    }
}

/// What a lookup means to a node that cannot answer it from a gradient.
pub(crate) enum Heard {
    Nothing,
    /// Somebody more is waiting, so it may have further to go.
    Waiting,
    /// The answer has passed through here since the lookup did.
    Answered,
}

#[derive(Debug, Default)]
pub(crate) struct Lookups {
    pending: BTreeMap<Key, Pending>,
    names: Names,
    /// What each neighbour is to be asked when there is air for it, and whether that is for hubs only.
    unsent: BTreeMap<NodeId, BTreeMap<Key, bool>>,
    /// Those on a tree that have lost an asker, and so perhaps the way back for their answer.
    orphans: BTreeSet<Key>,
    last_heard: Option<Instant>,
    tidy_at: Option<Instant>,
}

impl Lookups {
    /// Takes in one of a lookup's destinations. `has_route` says whether an earlier answer still holds.
    pub fn hear(
        &mut self,
        from: NodeId,
        lookup: &Lookup,
        (name, destination): (Name, NodeId),
        has_route: bool,
        now: Instant,
    ) -> Heard {
        let key = Key { destination, root: lookup.root };
        let is_new = self.names.admit(name, destination, now);
        let [ends_at, widens_at] =
            [lookup.life_ms, lookup.hubs_ms].map(|ms| now + Duration::from_millis(ms.into()).min(LIFE));
        // One that was made well after the known one may find more, and takes its place. One that is only slower may not.
        let is_spent = |known: &Pending| ends_at >= known.ends_at + STANDS_FOR / 2 || (known.is_answered && !has_route);
        if is_new && self.pending.get(&key).map_or(self.pending.len() < MOST_PENDING, is_spent) {
            // Off a tree no asker is asked back, so the old ones must be forgotten. They are answered once asked.
            let is_waiting = |old: &Pending| !old.is_answered && key.root.is_some();
            let askers = self.pending.remove(&key).filter(is_waiting).map(|old| old.askers);
            let (askers, asked) = (askers.unwrap_or_default(), Peers::new());
            self.pending.insert(
                key,
                Pending { name, heard_at: now, joined_at: now, ends_at, widens_at, askers, asked, is_answered: false },
            );
            (now + ANSWER_AWAITED_IN_A_CROWD_FOR).bring_forward(&mut self.tidy_at);
        }
        let Some(pending) = self.pending.get_mut(&key) else { return Heard::Nothing };
        let is_known = pending.askers.contains(&from);
        if !is_known {
            pending.askers.push(from);
        }
        if is_new {
            (pending.ends_at, pending.widens_at) = (pending.ends_at.max(ends_at), pending.widens_at.min(widens_at));
            (pending.joined_at, self.last_heard) = (now, Some(now));
        }
        match (is_known && !is_new, pending.is_answered) {
            (true, _) => Heard::Nothing,
            (false, true) => Heard::Answered,
            (false, false) => Heard::Waiting,
        }
    }

    pub fn is_wanted(&self, destination: NodeId) -> bool {
        self.pending.range(every_root(destination)).any(|(_, pending)| !pending.is_answered)
    }

    pub fn was_heard(&self, destination: NodeId) -> bool {
        self.pending.range(every_root(destination)).next().is_some()
    }

    /// Those who wait for a route to `destination`.
    pub fn askers(&self, destination: NodeId) -> Peers {
        let waiting = self.pending.range(every_root(destination)).filter(|(_, pending)| !pending.is_answered);
        waiting.flat_map(|(_, pending)| pending.askers.iter().copied()).collect()
    }

    /// Whether somebody has just looked for `destination`, and no answer has come this way.
    pub fn went_unanswered(&self, destination: NodeId, now: Instant) -> bool {
        let recent = || self.pending.range(every_root(destination)).filter(|(_, one)| now - one.heard_at < STANDS_FOR);
        recent().next().is_some() && recent().all(|(_, one)| !one.is_answered)
    }

    /// The lookups for `destination` that were waiting for an answer, and now have one.
    pub fn answer(&mut self, destination: NodeId) -> impl Iterator<Item = (Key, &Pending)> {
        self.pending.range_mut(every_root(destination)).filter_map(|(&key, pending)| {
            (!std::mem::replace(&mut pending.is_answered, true)).then_some((key, &*pending))
        })
    }

    pub fn any_stand(&self, now: Instant) -> bool {
        self.last_heard.is_some_and(|at| now - at < STANDS_FOR)
    }

    pub fn standing(&self, now: Instant) -> impl Iterator<Item = (Key, &Pending)> {
        self.pending.iter().filter(move |(_, pending)| pending.stands(now)).map(|(&key, pending)| (key, pending))
    }

    pub fn ask(&mut self, peer: NodeId, key: Key, hubs_only: bool) {
        self.pending.get_mut(&key).expect("it is one of those that stand").asked.push(peer);
        self.unsent.entry(peer).or_default().insert(key, hubs_only);
    }

    pub fn has_unsent(&self, peer: NodeId) -> bool {
        self.unsent.contains_key(&peer)
    }

    /// The next record for `peer`, of those lookups that are still worth asking.
    pub fn poll_record(&mut self, peer: NodeId, me: NodeId, now: Instant) -> Option<Lookup> {
        let mut unsent = self.unsent.remove(&peer)?;
        let (mut record, mut wanted) = (None::<Lookup>, Vec::new());
        unsent.retain(|key, &mut hubs_only| {
            // The first answer to this node's own lookup may be a lie, so every neighbour is asked all the same.
            let is_open = |one: &&Pending| !one.is_answered || one.askers.contains(&me);
            let Some(pending) = self.pending.get(key).filter(is_open) else { return false };
            let life_ms = pending.life_left(now).as_millis() as u16;
            let hubs_ms = if hubs_only { (pending.widens_at - now).as_millis() as u16 } else { 0 };
            if life_ms == 0 {
                return false;
            }
            let record = record.get_or_insert(Lookup { root: key.root, life_ms, hubs_ms, wanted: Vec::new() });
            let is_alike = record.root == key.root
                && record.life_ms.abs_diff(life_ms) < ALIKE_WITHIN_MS
                && record.hubs_ms.abs_diff(hubs_ms) <= record.hubs_ms.min(hubs_ms);
            let fits = is_alike && wanted.len() < MAX_ENTRIES;
            if fits {
                (record.life_ms, record.hubs_ms) = (record.life_ms.min(life_ms), record.hubs_ms.max(hubs_ms));
                wanted.push((pending.name, key.destination));
            }
            !fits
        });
        if !unsent.is_empty() {
            self.unsent.insert(peer, unsent);
        }
        wanted.sort_unstable();
        let by_name = wanted.chunk_by(|one, other| one.0 == other.0);
        let wanted = by_name.map(|same| (same[0].0, Nodes(same.iter().map(|&(_, node)| node).collect())));
        Some(Lookup { wanted: wanted.collect(), ..record? })
    }

    /// What went to `peer` may not have arrived, and it will ask again if it comes back.
    pub fn part_with(&mut self, peer: NodeId) {
        self.unsent.remove(&peer);
        for (&key, pending) in &mut self.pending {
            self.orphans.extend((key.root.is_some() && pending.askers.contains(&peer)).then_some(key));
            pending.asked.retain(|one| *one != peer);
            pending.askers.retain(|one| *one != peer);
        }
    }

    /// Owes each orphan's answer to the next hop toward its root, which is where most lookups come from. That neighbour
    /// has heard the lookup too. Returns the neighbours and destinations for which the answer is here already.
    pub fn adopt_orphans(&mut self, parent: impl Fn(NodeId) -> Option<NodeId>, now: Instant) -> Vec<(NodeId, NodeId)> {
        let mut owed = Vec::new();
        self.orphans.retain(|key| {
            let Some(pending) = self.pending.get_mut(key).filter(|pending| now < pending.ends_at) else { return false };
            let Some(parent) = key.root.and_then(&parent) else { return true };
            if !pending.askers.contains(&parent) {
                pending.askers.push(parent);
                owed.extend(pending.is_answered.then_some((parent, key.destination)));
            }
            false
        });
        owed
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.tidy_at
    }

    pub fn forget_old(&mut self, now: Instant) {
        if self.tidy_at.is_some_and(|at| at <= now) {
            let is_crowded = self.pending.len() >= MOST_PENDING;
            let awaited_for = if is_crowded { ANSWER_AWAITED_IN_A_CROWD_FOR } else { ANSWER_AWAITED_FOR };
            self.pending.retain(|_, pending| now - pending.heard_at < awaited_for);
            self.names.forget_old(now);
            self.tidy_at = (!self.pending.is_empty()).then_some(now + STANDS_FOR);
        }
    }
}

fn every_root(destination: NodeId) -> std::ops::RangeInclusive<Key> {
    Key { destination, root: None }..=Key { destination, root: Some(NodeId(u32::MAX)) }
}
