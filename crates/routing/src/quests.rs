//! The destinations that this node has no route to and wants one, and when it asks for them.
//!
//! A new need is sought at once. What that does not find waits for the *roll call*, which all nodes make at the same
//! moment of the wall clock, so that their floods merge into one.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

/// A path that is 60 s old has 30 s more to deliver, so a call crosses it in time and leaves room for the answer.
const ROLL_CALL_EVERY_MS: u64 = 60_000;
/// How long the hubs have to answer before the sensors are asked too.
const HUBS_ANSWER_WITHIN: Duration = Duration::from_millis(250);
/// Searches that fall due this close together go out as one.
const BATCH: Duration = Duration::from_millis(100);
/// A new message does not repeat a search that is younger than this.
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
    due: Option<Instant>,
    last_sent: Instant,
    /// The wall clock less the monotonic one, within a period of the roll call.
    phase_ms: u64,
}

impl Quests {
    pub fn set_wall_clock(&mut self, now: Instant, unix_ms: i64) {
        let lead_ms = unix_ms.wrapping_sub_unsigned(now.as_millis());
        self.phase_ms = lead_ms.rem_euclid(ROLL_CALL_EVERY_MS.cast_signed()).cast_unsigned();
    }

    pub fn begin(&mut self, destination: NodeId, zeal: Zeal, now: Instant) {
        let is_enough = |quest: &Quest| zeal == Zeal::Patient || quest.eager_since.is_some();
        if self.by_destination.get(&destination).is_some_and(is_enough) {
            return;
        }
        let quest = match zeal {
            Zeal::Eager => Quest { eager_since: Some(now), stage: Stage::AmongHubs, due: now },
            Zeal::Patient => Quest { eager_since: None, stage: Stage::RollCall, due: self.roll_call_after(now) },
        };
        let soonest = quest.due.max(self.last_sent + BATCH);
        self.by_destination.insert(destination, quest);
        self.due = Some(self.due.map_or(soonest, |due| due.min(soonest)));
    }

    /// Lets the next eager [`Quests::begin`] search again, unless the last search has only just gone out.
    pub fn renew(&mut self, destination: NodeId, now: Instant) {
        if let Some(quest) = self.by_destination.get_mut(&destination) {
            quest.eager_since.take_if(|since| now - *since >= RENEW_AFTER);
        }
    }

    /// Searches again for all that was sought eagerly.
    pub fn restart(&mut self, now: Instant) {
        let eager = self.by_destination.iter().filter(|(_, quest)| quest.eager_since.is_some());
        for destination in eager.map(|(&destination, _)| destination).collect::<Vec<_>>() {
            self.renew(destination, now);
            self.begin(destination, Zeal::Eager, now);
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
        let (mut asked, next_call) = (Vec::new(), self.roll_call_after(now));
        if self.due.is_none_or(|due| due > now) {
            return asked;
        }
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
                Stage::Everywhere | Stage::RollCall => (Stage::RollCall, next_call),
            };
            true
        });
        self.last_sent = now;
        self.due = self.by_destination.values().map(|quest| quest.due).min().map(|due| due.max(now + BATCH));
        asked
    }

    fn roll_call_after(&self, now: Instant) -> Instant {
        now + Duration::from_millis(ROLL_CALL_EVERY_MS - (now.as_millis() + self.phase_ms) % ROLL_CALL_EVERY_MS)
    }
}
