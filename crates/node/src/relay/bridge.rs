//! Hubs that can reach each other only through sensors still swap their tasks and their late readings.
//!
//! A hub sends a *wish*, a summary of what it has seen, toward each other hub nearby. That hub sends back
//! what is missing in *parcels*. The sensors between pass both along without storing them, and one that is lost
//! costs only a copy.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, Malformed, NodeId, Ranges, Reader, Role, wire_struct};
use embermesh_link::Lane;
use embermesh_routing::Profile;

use super::summary::{Bloom, Key, Watermarks};
use crate::core::{Core, flows_to};
use embermesh_routing::policy::ember::knob;
use crate::flow::Flow;
use crate::wire::{Purpose, Record, RunReader, Terms};

const RENEW_AFTER: Duration = Duration::from_secs(100);
/// A wish is sent again sooner if the way has changed, since parcels follow the way that it took.
const SOONEST_AGAIN: Duration = Duration::from_secs(25);
/// A search on a connected mesh takes about this long, and makes copies needless.
const SEARCH_TAKES: Duration = Duration::from_secs(2);
/// The airtime that one wish may be granted, which matters on slow radios.
const ALLOWANCE: Duration = Duration::from_millis(1500);
/// Watermarks are soon out of date, since the wisher collects readings all the time.
const READINGS_GRANTED_FOR: Duration = Duration::from_secs(10);
const PARCEL_BYTES: u64 = 4 << 10;
const MOST_SEEN: usize = 4096;
const MOST_STANDING: usize = 16;
const MOST_HOPS: usize = 12;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wish {
    to: NodeId,
    /// The nodes that it has passed, starting with the hub that made it.
    way: Vec<NodeId>,
    seen: Bloom,
    /// The posts that it would take readings for, and how far it has seen the flows to them.
    profile: Profile,
    readings: Watermarks,
}
wire_struct!(Wish { to, way, seen, profile, readings });

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Parcel {
    flow: FlowId,
    /// The nodes still to pass, the next one last.
    way: Vec<NodeId>,
    /// As in [`crate::wire::RunHeader`].
    takers_ms: u64,
    /// The longest that the earlier hops can have taken.
    transit_ms: u64,
    run: Vec<u8>,
}
wire_struct!(Parcel { flow, way, takers_ms, transit_ms, run });

struct Standing {
    wish: Wish,
    until: Instant,
    bytes_left: u64,
    granted: BTreeMap<FlowId, Ranges>,
}

impl Standing {
    fn lacks(&self, id: FlowId, flow: &Flow) -> Ranges {
        let mut pieces = flow.sendable().without(&flow.spent.0);
        self.granted.get(&id).inspect(|granted| pieces.subtract(granted));
        if id.class.is_urgent() {
            return pieces.iter().flatten().filter(|&seq| !self.wish.seen.has(Key::new(&id, seq))).collect();
        }
        pieces.remove(0..self.wish.readings.of(&id));
        pieces
    }
}

#[derive(Default)]
pub struct Bridge {
    /// The urgent pieces that have been here, until their lifetimes end.
    seen: BTreeMap<Key, Instant>,
    /// When each hub was last sent a wish, and through which neighbour.
    sent: BTreeMap<NodeId, (Instant, NodeId)>,
    standing: Vec<Standing>,
}

impl Bridge {
    pub fn note_seen(&mut self, key: Key, until: Instant) {
        if self.seen.len() < MOST_SEEN {
            self.seen.insert(key, until);
        }
    }
}

impl Core {
    /// Sends a wish toward each hub that is beyond sensors and has not had one lately.
    pub fn send_wishes(&mut self) {
        let now = self.now();
        let Bridge { seen, sent, .. } = &mut self.relay.bridge;
        if self.role == Role::Sensor || !self.scheme.bridges_islands(now) {
            return;
        }
        sent.retain(|_, (at, _)| now - *at < RENEW_AFTER);
        let through_sensor = |via: NodeId| self.neighbours.get(&via).is_some_and(|one| one.role == Role::Sensor);
        let is_due = |hub, via| sent.get(&hub).is_none_or(|&(at, old)| old != via && now - at >= SOONEST_AGAIN);
        let due: Vec<_> =
            self.router.hubs().filter(|&(hub, hop)| through_sensor(hop.via) && is_due(hub, hop.via)).collect();
        if due.is_empty() {
            return;
        }
        seen.retain(|_, until| *until > now);
        let seen = Bloom::of(seen.keys().copied(), now.as_millis() as u8);
        sent.extend(due.iter().map(|(hub, hop)| (*hub, (now, hop.via))));
        let (profile, readings) = self.summarise_readings();
        let wish = Wish { to: self.me, way: Vec::new(), seen, profile, readings };
        for (to, hop) in due {
            // A post has no readings to give, since all that it could reach it delivers.
            let plain = || Wish { to, profile: Profile::default(), readings: Watermarks::default(), ..wish.clone() };
            let wish = if self.keyring.is_post(to) { plain() } else { Wish { to, ..wish.clone() } };
            self.tell(hop.via, Lane::Normal, Record::Wish(wish));
        }
    }

    fn summarise_readings(&mut self) -> (Profile, Watermarks) {
        let mut profile = self.scheme.profile(Role::Sensor, self.clock.now());
        profile.prospects.retain(|&(post, wait)| self.role.is_carrier() && self.router.route(post).is_none() && u64::from(wait) < knob("W", 1500));
        let mut marks = Watermarks::default();
        for &(post, _) in &profile.prospects {
            let held = self.flows.range(flows_to(post)).map(|(&id, flow)| (id, flow.held.last()));
            let settled = self.relay.board.about(post).map(|notice| (notice.flow, notice.tally.arrived().last()));
            for (id, last) in held.chain(settled).filter(|(id, _)| id.class == Class::Reading) {
                if let Some(last) = last.filter(|_| !marks.is_full()) {
                    marks.raise(&id, last.saturating_add(1));
                }
            }
        }
        (profile, marks)
    }

    /// The first hub that a wish reaches takes it, since that hub has its own dealings with the rest.
    pub(super) fn hear_wish(&mut self, from: NodeId, mut wish: Wish) {
        let now = self.now();
        wish.way.push(from);
        if wish.way.len() > MOST_HOPS || wish.way.contains(&self.me) {
            return;
        }
        if self.role == Role::Sensor {
            if let Some(hop) = self.router.route(wish.to) {
                self.tell(hop.via, Lane::Normal, Record::Wish(wish));
            }
            return;
        }
        let standing = &mut self.relay.bridge.standing;
        let is_repeat =
            |old: &Standing| old.wish.way[0] == wish.way[0] && old.until - now > RENEW_AFTER - SOONEST_AGAIN / 2;
        if standing.iter().any(is_repeat) {
            return;
        }
        standing.retain(|old| old.wish.way[0] != wish.way[0] && old.until > now);
        standing.truncate(MOST_STANDING - 1);
        let bytes_left = self.neighbours.get(&from).map_or(0, |neighbour| neighbour.bytes_in(Duration::from_millis(knob("AL", 3000))));
        let new = Standing { wish, until: now + RENEW_AFTER, bytes_left, granted: BTreeMap::new() };
        let lacked = self.flows.iter().filter(|(id, flow)| self.wished_from(&new, **id).is_some() && !new.lacks(**id, flow).is_empty());
        let mut lacked: Vec<FlowId> = lacked.map(|(&id, _)| id).collect();
        self.relay.bridge.standing.insert(0, new);
        // Tasks come first, in case the allowance runs out.
        lacked.sort_by_key(|id| !id.class.is_urgent());
        lacked.into_iter().for_each(|id| self.plan(id));
    }

    /// The age from which a wish is granted the pieces of a flow, if it is at all.
    fn wished_from(&self, standing: &Standing, id: FlowId) -> Option<Duration> {
        match id.class {
            Class::Task | Class::Alert | Class::Control => Some(SEARCH_TAKES),
            Class::Reading => self.scheme.bridges_from(&id, &standing.wish.profile, self.now()),
            Class::Bulk => None,
        }
    }

    /// Sends each standing wish what it lacks of a flow that has no route. Returns when more will be old enough.
    pub(super) fn grant_wishes(&mut self, id: FlowId) -> Option<Instant> {
        let wishes = if self.router.route(id.destination).is_none() { self.relay.bridge.standing.len() } else { 0 };
        (0..wishes).filter_map(|index| self.grant_wish(id, index)).min()
    }

    fn grant_wish(&mut self, id: FlowId, index: usize) -> Option<Instant> {
        let (now, standing) = (self.now(), &self.relay.bridge.standing[index]);
        let way = standing.wish.way.clone();
        // Once the two hubs are neighbours, they deal directly.
        let is_open = self.neighbours.contains_key(way.last()?) && !self.neighbours.contains_key(&way[0]);
        let is_recent = id.class.is_urgent() || standing.until - now > RENEW_AFTER - READINGS_GRANTED_FOR;
        let min_age = self.wished_from(standing, id).filter(|_| standing.until > now && is_open && is_recent)?;
        let flow = self.flows.get(&id)?;
        let lacked = standing.lacks(id, flow);
        let standing = &mut self.relay.bridge.standing[index];
        let (mut parcels, mut ripe_at): (Vec<(Ranges, u64)>, _) = (Vec::new(), None);
        for held in flow.among(&lacked) {
            let (age, bytes) = (Duration::from_millis(self.clock.age(held.stamp).least), u64::from(held.bytes));
            if age < min_age || standing.bytes_left < bytes {
                ripe_at = (age < min_age && id.class.is_urgent()).then(|| now + (min_age - age));
                break;
            }
            standing.bytes_left -= bytes;
            standing.granted.entry(id).or_default().insert_one(held.seq);
            match parcels.last_mut().filter(|(_, so_far)| so_far + bytes <= PARCEL_BYTES) {
                Some((pieces, so_far)) => {
 pieces.insert_one(held.seq);
 *so_far += bytes;
 }
                None => parcels.push((Ranges::from(held.seq..held.seq + 1), bytes)),
            }
        }
        for (pieces, _) in parcels {
            let mut run = Vec::new();
            self.pack(id, Purpose::Copy, &pieces, &mut run);
            self.pass_parcel(Parcel { flow: id, way: way.clone(), takers_ms: 0, transit_ms: 0, run });
        }
        ripe_at
    }

    pub(super) fn hear_parcel(&mut self, from: NodeId, mut parcel: Parcel) -> Result<(), Malformed> {
        let id = parcel.flow;
        if id.class == Class::Bulk || parcel.way.len() > MOST_HOPS {
            return Err(Malformed("a parcel that no wish can have asked for"));
        }
        parcel.transit_ms = parcel.transit_ms.saturating_add(self.bound_transit(from, parcel.takers_ms));
        if !parcel.way.is_empty() {
            self.pass_parcel(parcel);
            return Ok(());
        }
        let mut run = RunReader::new(Reader::new(&parcel.run));
        while let Some((mut piece, mut age)) = run.next_piece()? {
            age.most = age.most.saturating_add(parcel.transit_ms);
            piece.travel.mirrors = 0;
            let left = Duration::from_millis(u64::from(piece.head.lifetime_ms).saturating_sub(age.least));
            if id.class.is_urgent() {
 self.relay.bridge.note_seen(Key::new(&id, piece.seq), self.clock.now() + left);
 }
            let is_new = !self.known_outcomes(id).contains(piece.seq) && !self.already_here(id).contains(piece.seq);
            if is_new
                && id.source != self.me
                && self.store_received(Terms { flow: id, purpose: Purpose::Copy, round: 0 }, piece, age).is_ok()
            {
                self.dirty.insert(id);
            }
        }
        Ok(())
    }

    fn pass_parcel(&mut self, mut parcel: Parcel) -> Option<()> {
        let next = parcel.way.pop()?;
        parcel.takers_ms = self.neighbours.get(&next)?.greeting.as_ref()?.clock_ms(self.now());
        self.tell(next, Lane::Normal, Record::Parcel(parcel));
        Some(())
    }
}
