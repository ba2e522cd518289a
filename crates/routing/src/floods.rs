//! The searches and roll calls that are passing through this node.
//!
//! Each *stands* for some seconds, in which it is passed to any neighbour that turns out to need it. A flood that was
//! given to a neighbour that had silently gone, or that came just before a link did, is therefore not lost.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};
use smallvec::SmallVec;

use crate::gossip::{Gossip, MAX_ENTRIES, Nodes, Seek, SeekId};

/// Longer than it takes to meet a new neighbour, or to miss one that does not answer.
const STANDS_FOR: Duration = Duration::from_secs(8);
/// Less than a search is remembered, so that its echo is never taken for a new one.
const OLDEST: Duration = Duration::from_secs(25);
const SEARCHES_REMEMBERED_FOR: Duration = Duration::from_secs(30);
/// Short, because a node whose clock is wrong calls out of step, and is not heard while an earlier call is remembered.
const CALLS_REMEMBERED_FOR: Duration = Duration::from_secs(12);
/// An answer may come from as far as a call can go, so the way back is kept for longer than the call.
const ANSWER_AWAITED_FOR: Duration = Duration::from_secs(30);
/// A call that is younger by this than one that was answered is no echo of it: the answer has been lost since.
const NEW_CALL_AFTER: Duration = Duration::from_secs(5);
/// A heal answers hundreds of calls, and all but the first go on together. This is less than a call waits at each hop.
const ANSWERS_APART: Duration = Duration::from_millis(60);
/// So that floods are forgotten in batches, and not each on a timer of its own.
const FORGET_LATE_BY: Duration = Duration::from_secs(2);
const MOST_SEARCHES: usize = 2048;
const MOST_CALLS: usize = 4096;
/// Above an honest seeker's rate, so that a captured node cannot flood the mesh through its neighbours.
const MOST_PER_SEEKER_IN_A_SECOND: usize = 40;

/// Every node pays for each search that goes everywhere, so they are rationed to one in this long, whoever makes them.
const WIDE_SEARCH_EVERY: Duration = Duration::from_millis(500);
/// A search costs more in a larger mesh, and a node knows its size by the posts in reach. It counts once for this many.
const POSTS_PER_PRICE: usize = 3;
/// How many may come at once before this node makes no more of its own.
const MOST_WIDE_AT_ONCE: u32 = 8;

/// How much of the mesh a flood crosses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reach {
    /// The links between hubs, and the way to the nearest one. That costs a few percent of the whole.
    Hubs,
    Everywhere,
}

/// How far one flood has got here.
#[derive(Debug)]
pub(crate) struct Wave {
    pub heard_at: Instant,
    age_when_heard: Duration,
    /// The neighbours that it came from or went to.
    pub reached: SmallVec<[NodeId; 4]>,
}

impl Wave {
    pub fn new(from: NodeId, age_ms: u16, now: Instant) -> Self {
        Self {
            heard_at: now,
            age_when_heard: Duration::from_millis(age_ms.into()),
            reached: SmallVec::from_slice(&[from]),
        }
    }

    pub fn age(&self, now: Instant) -> Duration {
        self.age_when_heard + (now - self.heard_at)
    }

    pub fn stands(&self, now: Instant) -> bool {
        now - self.heard_at < STANDS_FOR && self.age(now) < OLDEST
    }

    /// Only this long may it go to new neighbours, or a moving hub would carry it from island to island.
    pub fn is_young(&self, now: Instant) -> bool {
        self.age(now) < STANDS_FOR
    }

    fn note(&mut self, peer: NodeId) {
        if !self.reached.contains(&peer) {
            self.reached.push(peer);
        }
    }
}

/// One node's search.
#[derive(Debug)]
pub(crate) struct Search {
    pub wave: Wave,
    pub from: NodeId,
    pub hubs_only: bool,
    /// Less than the seeker asked for, if the ration was used up.
    pub reach: Reach,
    /// What has not been answered through this node.
    pub wanted: Vec<NodeId>,
}

/// The roll call of one destination, whoever made it.
#[derive(Debug)]
pub(crate) struct Call {
    pub wave: Wave,
    /// This node made it with nobody in earshot, as after a start, so it goes to new neighbours too.
    pub is_unheard: bool,
    pub is_answered: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Floods {
    pub searches: BTreeMap<SeekId, Search>,
    pub calls: BTreeMap<NodeId, Call>,
    /// For each call that was forgotten unanswered: when it was heard, and where it had reached.
    lapsed: BTreeMap<NodeId, (Instant, SmallVec<[NodeId; 4]>)>,
    /// The answers to roll calls that are still to be passed on, and to whom.
    answers: BTreeMap<NodeId, SmallVec<[NodeId; 4]>>,
    answers_at: Instant,
    /// When the searches that went everywhere from here will have been paid for.
    wide_paid_at: Instant,
    forget_at: Option<Instant>,
    last_heard: Option<Instant>,
}

impl Floods {
    /// Returns whether the search is new, and within its seeker's rate.
    pub fn admit_search(&mut self, mut seek: Seek, from: NodeId, posts: usize, now: Instant) -> bool {
        if let Some(known) = self.searches.get_mut(&seek.id) {
            known.wave.note(from);
            return false;
        }
        let earlier = self.searches.range(SeekId { number: 0, ..seek.id }..=SeekId { number: u16::MAX, ..seek.id });
        let recent = earlier.filter(|(_, search)| now - search.wave.heard_at < Duration::from_secs(1)).count();
        // Forgetting a search that is still echoing would flood it again, so an excess waits for the roll call.
        if recent >= MOST_PER_SEEKER_IN_A_SECOND || self.searches.len() >= MOST_SEARCHES {
            return false;
        }
        seek.wanted.truncate(MAX_ENTRIES);
        let Seek { id, hubs_only, age_ms, wanted } = seek;
        // Seekers stop at half of this, so only those that begin together lose by it.
        let is_wide = !hubs_only && self.wide_paid_at < now + 2 * MOST_WIDE_AT_ONCE * WIDE_SEARCH_EVERY;
        if is_wide {
            self.wide_paid_at =
                self.wide_paid_at.max(now) + WIDE_SEARCH_EVERY * posts.div_ceil(POSTS_PER_PRICE).max(1) as u32;
        }
        let reach = if is_wide { Reach::Everywhere } else { Reach::Hubs };
        self.searches.insert(id, Search { wave: Wave::new(from, age_ms, now), from, hubs_only, reach, wanted });
        self.note_heard(now);
        true
    }

    /// Whether so many searches have lately gone everywhere that this node should not add to them.
    pub fn is_loud(&self, now: Instant) -> bool {
        self.wide_paid_at >= now + MOST_WIDE_AT_ONCE * WIDE_SEARCH_EVERY
    }

    /// Returns whether the call is new.
    pub fn admit_call(&mut self, destination: NodeId, call: Call) -> bool {
        let now = call.wave.heard_at;
        let is_same =
            |known: &&mut Call| !known.is_answered || known.wave.age(now) < call.wave.age(now) + NEW_CALL_AFTER;
        if let Some(known) = self.calls.get_mut(&destination).filter(is_same) {
            known.wave.note(call.wave.reached[0]);
            return false;
        }
        if self.calls.len() >= MOST_CALLS {
            return false;
        }
        self.note_heard(now);
        self.calls.insert(destination, call);
        true
    }

    pub fn is_called(&self, destination: NodeId) -> bool {
        self.calls.contains_key(&destination) || self.lapsed.contains_key(&destination)
    }

    /// Ends the calls for `destination`, whose answer has come `from` a neighbour and is now owed to the others.
    pub fn answer_calls(&mut self, destination: NodeId, from: NodeId, now: Instant) {
        let mut waiting = self.answers.remove(&destination).unwrap_or_default();
        if let Some(call) = self.calls.get_mut(&destination).filter(|call| !call.is_answered) {
            call.is_answered = true;
            waiting.extend_from_slice(&call.wave.reached);
        }
        waiting.extend(self.lapsed.remove(&destination).into_iter().flat_map(|(_, reached)| reached));
        waiting.sort_unstable();
        waiting.dedup();
        waiting.retain(|peer| *peer != from);
        if !waiting.is_empty() {
            self.answers.insert(destination, waiting);
            self.answers_at = self.answers_at.max(now);
        }
    }

    /// The answers that are due, each with the neighbours that wait for it.
    pub fn take_answers(&mut self, now: Instant) -> BTreeMap<NodeId, SmallVec<[NodeId; 4]>> {
        if self.answers.is_empty() || now < self.answers_at {
            return BTreeMap::new();
        }
        self.answers_at = now + ANSWERS_APART;
        std::mem::take(&mut self.answers)
    }

    /// What is still worth saying of a record that has `waited` for a link.
    ///
    /// A flood whose age left that wait out would seem newer than its own echo, and go round for as long as queues last.
    pub fn after_wait(&self, mut gossip: Gossip, waited: Duration) -> Option<Gossip> {
        let age_ms = match &mut gossip {
            Gossip::Seek(seek) => &mut seek.age_ms,
            Gossip::RollCall { wanted: Nodes(wanted), age_ms } => {
                wanted.retain(|destination| self.calls.get(destination).is_none_or(|call| !call.is_answered));
                wanted.first()?;
                age_ms
            }
            _ => return Some(gossip),
        };
        let age = Duration::from_millis((*age_ms).into()) + waited;
        *age_ms = age.as_millis() as u16;
        (age < OLDEST).then_some(gossip)
    }

    pub fn any_stand(&self, now: Instant) -> bool {
        self.last_heard.is_some_and(|at| now - at < STANDS_FOR)
    }

    /// What went to `peer` may not have arrived.
    pub fn part_with(&mut self, peer: NodeId) {
        let searches = self.searches.values_mut().map(|search| &mut search.wave.reached);
        for reached in searches.chain(self.calls.values_mut().map(|call| &mut call.wave.reached)) {
            reached.retain(|one| *one != peer);
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.forget_at.into_iter().chain((!self.answers.is_empty()).then_some(self.answers_at)).min()
    }

    pub fn forget_old(&mut self, now: Instant) {
        if self.forget_at.is_some_and(|at| at <= now) {
            self.searches.retain(|_, search| now - search.wave.heard_at < SEARCHES_REMEMBERED_FOR);
            let old = self.calls.extract_if(.., |_, call| now - call.wave.heard_at >= CALLS_REMEMBERED_FOR);
            for (destination, Call { wave, .. }) in old.filter(|(_, call)| !call.is_answered) {
                if self.lapsed.len() < MOST_CALLS {
                    self.lapsed.insert(destination, (wave.heard_at, wave.reached));
                }
            }
            self.lapsed.retain(|_, (heard_at, _)| now - *heard_at < ANSWER_AWAITED_FOR);
            let searches = self.searches.values().map(|search| search.wave.heard_at + SEARCHES_REMEMBERED_FOR);
            let calls = self.calls.values().map(|call| call.wave.heard_at + CALLS_REMEMBERED_FOR);
            let lapsed = self.lapsed.values().map(|(heard_at, _)| *heard_at + ANSWER_AWAITED_FOR);
            self.forget_at = searches.chain(calls).chain(lapsed).min().map(|at| at + FORGET_LATE_BY);
        }
    }

    fn note_heard(&mut self, now: Instant) {
        self.last_heard = Some(now);
        let soonest = now + CALLS_REMEMBERED_FOR + FORGET_LATE_BY;
        soonest.bring_forward(&mut self.forget_at);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_is_not_passed_on_twice_however_many_others_come_between() {
        let id = |seeker| SeekId { seeker: NodeId(seeker), number: 1 };
        let seek = |seeker| Seek { id: id(seeker), hubs_only: false, age_ms: 0, wanted: vec![] };
        let mut floods = Floods::default();
        let admitted =
            (0..5000).filter(|&seeker| floods.admit_search(seek(seeker), NodeId(1), 0, Instant::ZERO)).count();
        assert_eq!(admitted, MOST_SEARCHES);
        assert!(!floods.admit_search(seek(0), NodeId(2), 0, Instant::ZERO));
        let later = Instant::ZERO + 2 * SEARCHES_REMEMBERED_FOR;
        floods.forget_old(later);
        assert!(floods.admit_search(seek(4999), NodeId(1), 0, later));
    }

    #[test]
    fn a_larger_mesh_lets_fewer_searches_go_everywhere() {
        let wide_of_a_hundred = |posts| {
            let mut floods = Floods::default();
            for seeker in 0..100 {
                let id = SeekId { seeker: NodeId(seeker), number: 1 };
                floods.admit_search(
                    Seek { id, hubs_only: false, age_ms: 0, wanted: vec![] },
                    NodeId(1),
                    posts,
                    Instant::ZERO,
                );
            }
            floods.searches.values().filter(|search| search.reach == Reach::Everywhere).count()
        };
        assert_eq!([0, 3, 12].map(wide_of_a_hundred), [16, 16, 4]);
    }
}
