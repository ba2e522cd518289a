//! Hubs swap what the other lacks, even when they can reach each other only through sensors.
//!
//! A hub sends a *wish*, a summary of what it has seen, toward each other hub nearby. That hub sends back what is
//! missing in [parcels](super::parcels): tasks, their notices, and late readings.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Ranges, Role, wire_struct};
use embermesh_link::Lane;
use embermesh_routing::Profile;

use super::summary::{Bloom, Key, Watermarks};
use crate::core::{Core, flows_to};
use crate::wire::{Record, SharedNotice};

pub(super) const RENEW_AFTER: Duration = Duration::from_secs(100);
/// A wish is sent again sooner if the way has changed, since parcels follow the way that it took.
const SOONEST_AGAIN: Duration = Duration::from_secs(25);
/// One wish at a time, so that the next does not ask for what the last is bringing.
const APART: Duration = Duration::from_millis(1500);
/// A carrier asks for readings only toward the posts that it expects to reach sooner than this.
const LONGEST_USEFUL_WAIT_S: u16 = 1500;
const MOST_SEEN: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wish {
    pub(super) to: NodeId,
    /// The nodes that it has passed, starting with the hub that made it.
    pub(super) way: Vec<NodeId>,
    pub(super) seen: Bloom,
    /// The posts that it would take readings for, and how far it has seen the flows to them.
    pub(super) profile: Profile,
    pub(super) readings: Watermarks,
}
wire_struct!(Wish { to, way, seen, profile, readings });

#[derive(Default)]
pub struct Wishing {
    /// The urgent pieces and notices that have been here, until they no longer matter.
    seen: BTreeMap<Key, Instant>,
    /// The notices that are still chasing copies of urgent pieces, and until when.
    pub(super) chasing: BTreeMap<FlowId, (SharedNotice, Instant)>,
    /// When each hub was last sent a wish, and through which neighbour.
    sent: BTreeMap<NodeId, (Instant, NodeId)>,
    last_sent: Option<Instant>,
    pub(super) next_at: Option<Instant>,
}

impl Wishing {
    /// Returns whether it is new.
    pub fn note_seen(&mut self, key: Key, until: Instant) -> bool {
        self.seen.len() < MOST_SEEN && self.seen.insert(key, until).is_none()
    }

    pub fn chase(&mut self, notice: &SharedNotice, until: Instant) {
        if self.note_seen(Key::of_notice(&notice.0), until) {
            self.chasing.insert(notice.0.flow, (notice.clone(), until));
        }
    }

    pub fn forget_old(&mut self, now: Instant) {
        self.seen.retain(|_, until| *until > now);
        self.chasing.retain(|_, (_, until)| *until > now);
        self.sent.retain(|_, (at, _)| now - *at < RENEW_AFTER);
    }
}

impl Core {
    /// Sends a wish toward the nearest hub that has not had one lately.
    pub fn send_wish(&mut self) {
        let now = self.now();
        if self.role == Role::Sensor || !self.scheme.makes_wishes(now) {
            return;
        }
        let wishing = &mut self.relay.wishing;
        let is_due = |hub: NodeId, via: NodeId| {
            let is_first_hub = via == hub || self.neighbours.get(&via).is_some_and(|one| one.role == Role::Sensor);
            let pause = |old: NodeId| match () {
                () if old == via => RENEW_AFTER,
                () if via == hub => Duration::ZERO,
                () => SOONEST_AGAIN,
            };
            is_first_hub && wishing.sent.get(&hub).is_none_or(|&(at, old)| now - at >= pause(old))
        };
        let due = self.router.hubs().filter(|&(hub, hop)| is_due(hub, hop.via));
        let Some((to, hop)) = due.min_by_key(|(_, hop)| hop.cost) else { return };
        let allowed_at = wishing.last_sent.map_or(now, |last| last + APART);
        wishing.next_at = Some(if allowed_at > now { allowed_at } else { now + APART });
        if allowed_at > now {
            return;
        }
        wishing.last_sent = Some(now);
        wishing.sent.insert(to, (now, hop.via));
        let seen = Bloom::of(wishing.seen.keys().copied(), now.as_millis() as u8);

        // A neighbour offers its readings itself, and a post delivers all that it could give.
        let takes_readings =
            self.scheme.bridges_readings() && hop.via != to && self.role.is_carrier() && !self.keyring.is_post(to);
        let (profile, readings) = if takes_readings { self.summarise_readings() } else { Default::default() };
        let wish = Wish { to, way: Vec::new(), seen, profile, readings };
        self.tell(hop.via, Lane::Normal, Record::Wish(wish));
    }

    fn summarise_readings(&mut self) -> (Profile, Watermarks) {
        let mut profile = self.scheme.profile(Role::Sensor, self.clock.now());
        profile.prospects.retain(|&(post, wait_s)| self.router.route(post).is_none() && wait_s < LONGEST_USEFUL_WAIT_S);
        let mut marks = Watermarks::default();
        for &(post, _) in &profile.prospects {
            let held = self.flows.range(flows_to(post)).map(|(&id, flow)| (id, flow.held.last()));
            let settled = self.relay.board.about(post).map(|notice| (notice.flow, notice.tally.arrived().last()));
            for (id, last) in held.chain(settled).filter(|(id, _)| id.class == Class::Reading) {
                marks.raise(&id, last.map_or(0, |last| last.saturating_add(1)));
            }
        }
        (profile, marks)
    }
}

impl Wish {
    /// The part of `pieces` that the wisher lacks.
    pub(super) fn lacks(&self, id: FlowId, mut pieces: Ranges) -> Ranges {
        if id.class.is_urgent() {
            return pieces.iter().flatten().filter(|&seq| !self.seen.has(Key::new(&id, seq))).collect();
        }
        pieces.remove(0..self.readings.of(&id));
        pieces
    }
}
