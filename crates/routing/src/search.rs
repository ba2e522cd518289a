//! When to flood a search for a destination with no route, and which way the answers go back.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

use crate::gossip::{MAX_ENTRIES, Seek, SeekId};

/// Whether each try skips the sensors, and the wait after it. The last repeats: a new path has 60 s + 30 s, so two
/// floods cross it in time.
const TRIES: [(bool, Duration); 5] = [
    (true, Duration::from_millis(250)),
    (false, Duration::from_secs(1)),
    (true, Duration::from_secs(2)),
    (true, Duration::from_secs(9)),
    (false, Duration::from_secs(40)),
];
const LAST: usize = TRIES.len() - 1;
/// Every hub may hold a spare, so those search only this often: just enough to cross a new path once in time.
const PATIENT_PERIOD: Duration = Duration::from_secs(80);
/// Searches that fall due this close together go out as one.
const BATCH: Duration = Duration::from_millis(100);
const REMEMBERED: usize = 2048;
const MEMORY: Duration = Duration::from_secs(30);
/// Above an honest seeker's rate, so that a captured node cannot flood the mesh through its neighbours.
const MOST_PER_SEEKER_IN_A_SECOND: usize = 40;

/// How hard to look for a destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Zeal {
    /// For a spare copy, whose custodian is searching too.
    Patient,
    Eager,
}

#[derive(Debug)]
struct Quest {
    zeal: Zeal,
    tries: usize,
    due: Instant,
}

#[derive(Debug)]
struct Passed {
    id: SeekId,
    from: NodeId,
    at: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct Search {
    quests: BTreeMap<NodeId, Quest>,
    due: Option<Instant>,
    last_sent: Instant,
    /// When all the patient quests next go out together.
    patient_at: Instant,
    next_number: u16,
    passed: VecDeque<Passed>,
}

impl Search {
    /// Numbers start at random, so that a restarted seeker's searches are not taken for repeats.
    pub fn new(first_number: u16) -> Self {
        Self { next_number: first_number, ..Self::default() }
    }

    pub fn begin(&mut self, destination: NodeId, zeal: Zeal, now: Instant) {
        if self.quests.get(&destination).is_some_and(|quest| quest.zeal >= zeal) {
            return;
        }
        let quest = match zeal {
            Zeal::Eager => Quest { zeal, tries: 0, due: now },
            Zeal::Patient => Quest { zeal, tries: LAST, due: self.patient_at.max(now) },
        };
        let soonest = quest.due.max(self.last_sent + BATCH);
        self.quests.insert(destination, quest);
        self.due = Some(self.due.map_or(soonest, |due| due.min(soonest)));
    }

    /// Lets the next [`Search::begin`] start from the quick tries again, unless those are still under way.
    pub fn renew(&mut self, destination: NodeId) {
        if self.quests.get(&destination).is_some_and(|quest| quest.tries > 2) {
            self.end(destination);
        }
    }

    pub fn end(&mut self, destination: NodeId) {
        self.quests.remove(&destination);
    }

    pub fn due(&self) -> Option<Instant> {
        self.due
    }

    pub fn quests_due(&self, now: Instant) -> impl Iterator<Item = NodeId> + '_ {
        let is_due = self.due_test(now);
        self.quests.iter().filter(move |(_, quest)| is_due(quest)).map(|(&destination, _)| destination)
    }

    /// Old quests share one flood, rather than each keep its own rhythm.
    fn due_test(&self, now: Instant) -> impl Fn(&Quest) -> bool + use<> {
        let is_old = |quest: &Quest| quest.zeal == Zeal::Eager && quest.tries >= LAST;
        let sweep = self.quests.values().any(|quest| is_old(quest) && quest.due <= now);
        move |quest| quest.due <= now || (sweep && is_old(quest))
    }

    /// The searches to send now, for the destinations that are `still_wanted`.
    pub fn take_due(&mut self, me: NodeId, now: Instant, mut still_wanted: impl FnMut(NodeId) -> bool) -> Vec<Seek> {
        let is_due = self.due_test(now);
        let (mut among_hubs, mut everywhere) = (Vec::new(), Vec::new());
        self.quests.retain(|&destination, quest| {
            if !is_due(quest) {
                return true;
            }
            if !still_wanted(destination) {
                return false;
            }
            let (hubs_only, wait) = TRIES[quest.tries.min(LAST)];
            if hubs_only { &mut among_hubs } else { &mut everywhere }.push(destination);
            quest.due = now + if quest.zeal == Zeal::Patient { PATIENT_PERIOD } else { wait };
            if quest.zeal == Zeal::Patient {
                self.patient_at = quest.due;
            }
            quest.tries += 1;
            true
        });
        self.last_sent = now;
        self.due = self.quests.values().map(|quest| quest.due).min().map(|due| due.max(now + BATCH));
        let mut seeks = Vec::new();
        for (hubs_only, destinations) in [(true, among_hubs), (false, everywhere)] {
            for wanted in destinations.chunks(MAX_ENTRIES) {
                self.next_number = self.next_number.wrapping_add(1);
                seeks.push(Seek {
                    id: SeekId { seeker: me, number: self.next_number },
                    hubs_only,
                    wanted: wanted.to_vec(),
                });
            }
        }
        seeks
    }

    /// Whether to act on another node's search: it is new, and within its seeker's rate.
    pub fn admit(&mut self, seek: &Seek, from: NodeId, now: Instant) -> bool {
        while self.passed.front().is_some_and(|old| now - old.at > MEMORY) {
            self.passed.pop_front();
        }
        // Forgetting a search that is still echoing would flood it again, so an excess waits for its next try.
        if self.passed.len() >= REMEMBERED {
            return false;
        }
        let earlier = || self.passed.iter().filter(|passed| passed.id.seeker == seek.id.seeker);
        let recent = earlier().filter(|passed| now - passed.at < Duration::from_secs(1)).count();
        let admitted = recent < MOST_PER_SEEKER_IN_A_SECOND && earlier().all(|passed| passed.id != seek.id);
        if admitted {
            self.passed.push_back(Passed { id: seek.id, from, at: now });
        }
        admitted
    }

    pub fn way_back(&self, id: SeekId) -> Option<NodeId> {
        self.passed.iter().rev().find(|passed| passed.id == id).map(|passed| passed.from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_is_not_passed_on_twice_however_many_others_come_between() {
        let seek = |seeker| Seek { id: SeekId { seeker: NodeId(seeker), number: 1 }, hubs_only: false, wanted: vec![] };
        let mut search = Search::new(0);
        let admitted = (0..5000).filter(|&seeker| search.admit(&seek(seeker), NodeId(1), Instant::ZERO)).count();
        assert_eq!(admitted, REMEMBERED);
        assert!(!search.admit(&seek(0), NodeId(2), Instant::ZERO));
        assert!(search.admit(&seek(4999), NodeId(1), Instant::ZERO + 2 * MEMORY));
    }
}
