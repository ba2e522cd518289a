//! The destinations that this node has no route to and wants one, and when it asks for them.
//!
//! A custodian's new need gets a *search* of its own, which is quick and crosses the whole mesh. Everything else waits
//! for a *roll call*, which all nodes make at the same moments of the wall clock, so that their floods merge.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

/// A path that is 60 s old has 30 s more to deliver, so a call crosses it in time and leaves room for the answer.
const ROLL_CALL_EVERY_MS: u64 = 60_000;
/// A copy that comes to a node on such a path has only the 30 s, and so has a message whose search was lost.
/// Calls that were any closer together would be taken for one.
const FIRST_CALL_WITHIN_MS: u64 = ROLL_CALL_EVERY_MS / 4;
/// How long the hubs have to answer before the sensors are asked too.
const HUBS_ANSWER_WITHIN: Duration = Duration::from_millis(250);
/// Searches that fall due this close together go out as one.
const BATCH: Duration = Duration::from_millis(100);
/// Routes are lost in bursts, and all but the first of a burst are sought together.
const REPAIRS_APART: Duration = Duration::from_secs(2);
/// A destination is not asked for again sooner than this.
const RENEW_AFTER: Duration = Duration::from_secs(3);

/// How hard to look for a destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Zeal {
    /// For a spare copy, whose custodian is searching too.
    Patient,
    Eager,
}

/// The way in which a destination is next asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    AmongHubs,
    Everywhere,
    RollCall,
}

#[derive(Debug)]
struct Quest {
    /// When its search began, unless it is patient.
    eager_since: Option<Instant>,
    stage: Stage,
    due: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct Quests {
    by_destination: BTreeMap<NodeId, Quest>,
    /// When an urgent message for each was last accepted, if that was just now.
    urgent: BTreeMap<NodeId, Instant>,
    due: Option<Instant>,
    last_sent: Instant,
    /// When the eager quests that are not urgent last went out, or next will.
    repair_at: Instant,
    /// The wall clock less the monotonic one, within a period of the roll call.
    phase_ms: u64,
}

impl Quests {
    pub fn set_wall_clock(&mut self, now: Instant, unix_ms: i64) {
        let lead_ms = unix_ms.wrapping_sub_unsigned(now.as_millis());
        self.phase_ms = lead_ms.rem_euclid(ROLL_CALL_EVERY_MS.cast_signed()).cast_unsigned();
    }

    /// Unless it `may_search`, an eager quest that is not urgent makes a roll call at once instead.
    pub fn begin(&mut self, destination: NodeId, zeal: Zeal, may_search: bool, now: Instant) {
        let is_enough = |quest: &Quest| zeal == Zeal::Patient || quest.eager_since.is_some();
        if self.by_destination.get(&destination).is_some_and(is_enough) {
            return;
        }
        let is_urgent = self.urgent.remove(&destination).is_some_and(|at| now - at < RENEW_AFTER);
        let quest = match zeal {
            Zeal::Eager if is_urgent => Quest { eager_since: Some(now), stage: Stage::AmongHubs, due: now },
            Zeal::Eager => {
                if self.repair_at < now {
                    self.repair_at = now.max(self.repair_at + REPAIRS_APART);
                }
                let stage = if may_search { Stage::Everywhere } else { Stage::RollCall };
                Quest { eager_since: Some(now), stage, due: self.repair_at }
            }
            Zeal::Patient => {
                Quest { eager_since: None, stage: Stage::RollCall, due: self.beat_after(now, FIRST_CALL_WITHIN_MS) }
            }
        };
        let soonest = quest.due.max(self.last_sent + BATCH);
        self.by_destination.insert(destination, quest);
        soonest.bring_forward(&mut self.due);
    }

    /// Makes the next eager [`Quests::begin`] a search.
    pub fn hurry(&mut self, destination: NodeId, now: Instant) {
        self.urgent.retain(|_, at| now - *at < RENEW_AFTER);
        self.urgent.insert(destination, now);
        self.renew(destination, now);
    }

    /// Lets the next eager [`Quests::begin`] ask at once, unless the last has only just done so.
    pub fn renew(&mut self, destination: NodeId, now: Instant) {
        if let Some(quest) = self.by_destination.get_mut(&destination) {
            quest.eager_since.take_if(|since| now - *since >= RENEW_AFTER);
        }
    }

    /// Calls again for all that was sought eagerly.
    pub fn restart(&mut self, now: Instant) {
        let eager = self.by_destination.iter().filter(|(_, quest)| quest.eager_since.is_some());
        for destination in eager.map(|(&destination, _)| destination).collect::<Vec<_>>() {
            self.renew(destination, now);
            self.begin(destination, Zeal::Eager, false, now);
        }
    }

    pub fn end(&mut self, destination: NodeId) {
        self.by_destination.remove(&destination);
    }

    pub fn due(&self) -> Option<Instant> {
        self.due
    }

    pub fn sought(&self, now: Instant) -> impl Iterator<Item = NodeId> + '_ {
        let quests = self.due.is_some_and(|due| due <= now).then_some(&self.by_destination).into_iter().flatten();
        quests.filter(move |(_, quest)| quest.due <= now).map(|(&destination, _)| destination)
    }

    /// What to ask for now and how, of the destinations that are `still_wanted`.
    pub fn take_due(&mut self, now: Instant, mut still_wanted: impl FnMut(NodeId) -> bool) -> Vec<(Stage, NodeId)> {
        let mut asked = Vec::new();
        if self.due.is_none_or(|due| due > now) {
            return asked;
        }
        let [first_call, next_call] =
            [FIRST_CALL_WITHIN_MS, ROLL_CALL_EVERY_MS].map(|period| self.beat_after(now, period));
        self.by_destination.retain(|&destination, quest| {
            if quest.due > now {
                return true;
            }
            if !still_wanted(destination) {
                return false;
            }
            asked.push((quest.stage, destination));
            (quest.stage, quest.due) = match quest.stage {
                Stage::AmongHubs => (Stage::Everywhere, now + HUBS_ANSWER_WITHIN),
                Stage::Everywhere => (Stage::RollCall, first_call),
                Stage::RollCall => (Stage::RollCall, next_call),
            };
            true
        });
        self.last_sent = now;
        self.due = self.by_destination.values().map(|quest| quest.due).min().map(|due| due.max(now + BATCH));
        asked
    }

    fn beat_after(&self, now: Instant, period_ms: u64) -> Instant {
        now + Duration::from_millis(period_ms - (now.as_millis() + self.phase_ms) % period_ms)
    }
}
