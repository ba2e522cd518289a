//! The default scheme: few copies at first, more for what is late, given to carriers that history favours.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Role};

use super::history::History;
use super::{Appetite, Encounter, Profile, Scheme, Visit};

/// Tasks and alerts are few, go only to hubs, and may have to cross the whole fleet, which no halving reaches.
/// Their bound is one copy a hub.
pub(super) fn depth_limit(class: Class, wide: bool, age: Duration) -> Option<u8> {
    let (at_first, doubling_s, at_last) = match class {
        Class::Task | Class::Alert => return None,
        Class::Reading if wide => (7, 120, 12),
        Class::Reading => (6, 120, 9),
        Class::Control => (3, 300, 5),
        Class::Bulk => (0, 600, 2),
    };
    Some((at_first + age.as_secs() / doubling_s).min(at_last) as u8)
}

pub(super) struct Ember {
    role: Role,
    wide: bool,
    history: History,
}

impl Ember {
    pub fn new(role: Role, wide: bool, now: Instant) -> Self {
        Self { role, wide, history: History::new(now) }
    }

    fn appetite_toward_post(&self, flow: &FlowId, other: Encounter, now: Instant) -> Option<Appetite> {
        let after = |seconds: u64| Some(Appetite { min_age: Duration::from_secs(seconds), hand_over: false });
        let mine = self.history.wait_s(flow.destination, now);
        let theirs = other.profile.prospect(flow.destination).map(f32::from);
        let much_better = theirs.is_some_and(|theirs| mine.is_none_or(|mine| 2.0 * theirs + 120.0 < mine));
        match (mine, theirs) {
            _ if much_better => Some(Appetite { min_age: Duration::ZERO, hand_over: other.role.is_carrier() }),
            _ if !other.profile.roaming => None,
            _ if self.role == Role::Sensor => after(0),
            (Some(mine), Some(theirs)) if theirs < mine => after(0),
            (Some(mine), Some(theirs)) if theirs < 2.0 * mine + 600.0 => after(60),
            (None, _) => after(60),
            _ => after(300),
        }
    }
}

impl Scheme for Ember {
    fn meet(&mut self, other: Encounter, now: Instant) {
        // A sensor is not roaming just because carriers pass it or jamming lifts, but it may stand by a link that
        // comes and goes.
        if self.role != Role::Sensor || (other.role == Role::Sensor && !self.history.is_resident(other.peer)) {
            self.history.meet(other.peer, now);
        }
        if (self.role == Role::Sensor) == (other.role == Role::Sensor) {
            self.history.hear(other.profile, now);
        }
    }

    fn reach(&mut self, posts: &[NodeId], now: Instant) {
        if self.role != Role::Sensor {
            self.history.reach(posts, now);
        }
    }

    fn follow_plan(&mut self, visits: &[Visit], age: Duration, now: Instant) {
        if self.role.is_carrier() {
            self.history.timetable.follow(visits, age, now);
        }
    }

    fn profile(&mut self, listener: Role, now: Instant) -> Profile {
        self.history.timetable.review(now);
        let most = if listener == Role::Sensor { 3 } else { usize::MAX };
        Profile { roaming: self.history.is_roaming(now), prospects: self.history.prospects(most, now) }
    }

    fn makes_wishes(&self, now: Instant) -> bool {
        self.history.is_roaming(now) || self.history.is_young(now)
    }

    fn bridges_readings(&self) -> bool {
        self.wide
    }

    fn bridges_from(&self, flow: &FlowId, other: &Profile, now: Instant) -> Option<Duration> {
        let theirs = f32::from(other.prospect(flow.destination)?);
        let mine = self.history.wait_s(flow.destination, now);
        let is_better = mine.is_none_or(|mine| theirs < mine);
        Some(Duration::from_secs(if is_better { 60 } else { 300 }))
    }

    fn drains_islands(&self) -> bool {
        true
    }

    /// Two fixed nodes that have only just met are a link in a chain that may never be whole.
    fn is_candidate(&self, other: Encounter) -> bool {
        other.role != Role::Sensor || (other.profile.roaming && !self.role.is_carrier())
    }

    fn appetite(&self, flow: &FlowId, to_post: bool, other: Encounter, now: Instant) -> Option<Appetite> {
        if other.role == Role::Sensor {
            return self.is_candidate(other).then_some(Appetite { min_age: Duration::ZERO, hand_over: true });
        }
        if flow.class.is_urgent() && self.role != Role::Sensor {
            // Hubs get these from each other by wishing, which costs a byte each and not an offer.
            return None;
        }
        if to_post {
            return self.appetite_toward_post(flow, other, now);
        }
        // A search on a connected mesh takes about this long, and makes copies needless.
        let min_age = Duration::from_secs(2);
        (other.profile.roaming || self.history.is_roaming(now)).then_some(Appetite { min_age, hand_over: false })
    }
}
