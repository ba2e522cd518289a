//! The post's time, which a jammed GPS cannot move.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use embermesh_bundle::Instant;
use embermesh_clock::{Bookmark, Passed};
use embermesh_node::Node;
use serde::{Deserialize, Serialize};

use crate::shelf::{Row, Table, Which};

/// Two clocks that agree can be this far apart.
const COUNTED_WITHIN: Duration = Duration::from_secs(5);
/// A clock that has never been set must leave room for the moments of old readings.
const EARLIEST_START: Moment = Moment(366 * 86_400_000);

/// Milliseconds since 1970, by the wall clock as it was when the post first started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moment(pub u64);

impl Moment {
    pub fn minus(self, age: Duration) -> Self {
        Self(self.0.saturating_sub(age.as_millis() as u64))
    }

    pub fn plus(self, span: Duration) -> Self {
        Self(self.0 + span.as_millis() as u64)
    }

    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }

    pub fn seconds_since(self, earlier: Self) -> f64 {
        self.0.saturating_sub(earlier.0) as f64 / 1000.0
    }
}

/// Ties the post's time to its node's, for the next start.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Anchor {
    at: Moment,
    bookmark: Bookmark,
    /// It stands in for the bookmark if the node loses its disk.
    wall_ms: i64,
    unsure_before: Option<Moment>,
}

/// Runs on the node's monotonic clock, so a step in the wall clock ages nothing, and takes time off from the node.
#[derive(Clone)]
pub struct Clock {
    machine: embermesh_daemon::Clock,
    state: Arc<Mutex<State>>,
}

struct State {
    /// The post's time less the monotonic clock's.
    lead_ms: i64,
    /// It never goes before this. A moment that was left in the future would outrank all news.
    floor: Moment,
    /// The last start's, until the node has said for sure how long ago that was.
    former: Option<Anchor>,
    phase: Phase,
    /// What happened before this may be older than it looks.
    unsure_before: Option<Moment>,
    /// The time off before this start that became known too late to be counted.
    left_out: Duration,
    /// From when to when the wall clock alone has timed its absence, because the node had lost the bookmark.
    guessed: Range<Moment>,
    /// News has been dated before the time off was known, and [`Clock::take_gap`] has yet to say so.
    has_gap: bool,
    saved: Table<(), Anchor>,
    /// The wall clock less the post's time, as it was last given out.
    wall_lead_ms: i64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// The node has said nothing yet.
    Unread,
    /// The clock can still leap over more time off.
    Open,
    /// This start has dated news, which a leap would make look old.
    Fixed,
}

impl Clock {
    pub fn start(machine: embermesh_daemon::Clock, saved: &[Row], latest: Option<Moment>) -> Result<Self> {
        let (now, saved) = (machine.now(), Table::<(), Anchor>::load("clock", saved)?);
        let former = saved.get(&()).copied();
        let floor = latest.max(former.map(|anchor| anchor.at)).unwrap_or(EARLIEST_START);
        let by_wall_ms = now.wall_ms + former.map_or(0, |anchor| anchor.at.0.cast_signed() - anchor.wall_ms);
        let lead_ms = by_wall_ms.max(floor.0.cast_signed()) - now.mono.as_millis().cast_signed();
        let unsure_before = former.and_then(|anchor| anchor.unsure_before);
        let state = State {
            lead_ms,
            floor,
            former,
            phase: Phase::Unread,
            unsure_before,
            left_out: Duration::ZERO,
            guessed: floor..floor,
            has_gap: false,
            saved,
            wall_lead_ms: 0,
        };
        Ok(Self { machine, state: Arc::new(Mutex::new(state)) })
    }

    pub fn now(&self) -> Moment {
        self.state().at(self.machine.now().mono)
    }

    /// What turns a moment into a date. It moves only by a second or more, so a moment keeps its date.
    pub fn wall_lead_ms(&self) -> i64 {
        let (now, mut state) = (self.machine.now(), self.state());
        let lead_ms = now.wall_ms - state.at(now.mono).0.cast_signed();
        if lead_ms.abs_diff(state.wall_lead_ms) >= 1000 {
            state.wall_lead_ms = (lead_ms + 500).div_euclid(1000) * 1000;
        }
        state.wall_lead_ms
    }

    pub fn unsure_before(&self) -> Option<Moment> {
        self.state().unsure_before
    }

    /// Takes the node's word on how long the post was off.
    pub fn follow(&self, node: &Node) {
        let mut state = self.state();
        if state.former.is_none() && state.phase != Phase::Unread {
            return;
        }
        let (bookmark, mono) = node.bookmark();
        let passed = state.former.and_then(|anchor| node.time_since(anchor.bookmark));
        if state.count(passed, mono) {
            let now = self.machine.now();
            let wall_ms = now.wall_ms - (now.mono - mono).as_millis() as i64;
            let anchor = Anchor { at: state.at(mono), bookmark, wall_ms, unsure_before: state.unsure_before };
            state.saved.insert((), anchor);
        }
    }

    /// Whether it may yet leap over more time off.
    pub fn is_open(&self) -> bool {
        let state = self.state();
        state.former.is_some() && state.phase != Phase::Fixed
    }

    /// Call it before news is dated.
    pub fn fix(&self) {
        let mut state = self.state();
        state.has_gap |= state.phase != Phase::Fixed && state.unsure_before >= Some(state.floor);
        state.phase = Phase::Fixed;
    }

    /// Says once that this start's moments may seem closer to earlier ones than they are.
    pub fn take_gap(&self) -> bool {
        std::mem::take(&mut self.state().has_gap)
    }

    /// How much more time has passed since `then` than the clock shows. Absent while the last time off is a guess.
    pub fn left_out_since(&self, then: Moment) -> Option<Duration> {
        let state = self.state();
        if state.unsure_before < Some(then) {
            Some(Duration::ZERO)
        } else {
            state.former.is_none().then_some(state.left_out)
        }
    }

    /// How much of the time that the clock shows since `then` may never have passed.
    pub fn guessed_since(&self, then: Moment) -> Duration {
        let Range { start, end } = self.state().guessed;
        end.since(start.max(then))
    }

    /// Another post has told of what happened before `moment`, and may have left out time for which it was off.
    pub fn doubt_before(&self, moment: Option<Moment>) {
        let State { unsure_before, former, saved, .. } = &mut *self.state();
        *unsure_before = moment.max(*unsure_before);
        let is_news = saved.get(&()).is_some_and(|anchor| anchor.unsure_before < moment);
        for anchor in former.iter_mut().chain(is_news.then(|| saved.edit(&())).flatten()) {
            anchor.unsure_before = moment.max(anchor.unsure_before);
        }
    }

    pub fn take_rows(&self, which: Which, out: &mut Vec<Row>) {
        self.state().saved.take_rows(which, out);
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn at(&self, mono: Instant) -> Moment {
        Moment(mono.as_millis().saturating_add_signed(self.lead_ms))
    }

    /// Counts what had `passed` at `mono` since the former anchor. Returns whether to drop a new one.
    fn count(&mut self, passed: Option<Passed>, mono: Instant) -> bool {
        let (phase, shown) = (self.phase, self.at(mono));
        self.phase = if phase == Phase::Unread { Phase::Open } else { phase };
        let Some(former) = self.former else { return true };
        let due = passed.map_or(shown, |passed| former.at.plus(passed.time).max(self.floor));
        if phase == Phase::Unread || (phase == Phase::Open && due > shown) {
            self.lead_ms += due.0.cast_signed() - shown.0.cast_signed();
        }
        if phase == Phase::Unread {
            self.unsure_before = Some(self.at(mono));
            self.guessed.end = if passed.is_none() { shown } else { self.floor };
        }
        let is_sure = passed.is_some_and(|passed| passed.is_sure);
        self.left_out = due.since(self.at(mono));
        if is_sure && self.left_out <= COUNTED_WITHIN {
            self.unsure_before = former.unsure_before;
        }
        self.former.take_if(|_| is_sure || passed.is_none());
        // Until then, the next start can learn more from the former anchor.
        let is_anchored = self.saved.get(&()).is_some_and(|anchor| anchor.at > former.at);
        self.former.is_none() || (phase == Phase::Fixed && !is_anchored)
    }
}

/// For other systems, which need a date: the wall clock as it is now, less an age.
pub fn date(age: Duration) -> SystemTime {
    SystemTime::now().checked_sub(age).unwrap_or(UNIX_EPOCH).max(UNIX_EPOCH)
}

pub fn rfc3339(date: SystemTime) -> String {
    humantime::format_rfc3339_millis(date).to_string()
}
