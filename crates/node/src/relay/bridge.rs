//! Hubs that can reach each other only through sensors still swap their urgent messages.
//!
//! A hub sends a *wish*, a Bloom filter of what it has seen, toward each other hub nearby. That hub sends back
//! what is missing in *parcels*. The sensors between pass both along without storing them, and one that is lost
//! costs only a copy.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, Malformed, NodeId, Ranges, Reader, Role, wire_struct};
use embermesh_link::Lane;

use super::bloom::{Bloom, Key};
use crate::core::Core;
use crate::wire::{Purpose, Record, RunReader, Terms};

const RENEW_AFTER: Duration = Duration::from_secs(100);
/// A wish is sent again sooner if the way has changed, since parcels follow the way that it took.
const SOONEST_AGAIN: Duration = Duration::from_secs(25);
/// A search on a connected mesh takes about this long, and makes copies needless.
const SEARCH_TAKES: Duration = Duration::from_secs(2);
/// The airtime that one wish may be granted, which matters on slow radios.
const ALLOWANCE: Duration = Duration::from_millis(1500);
const MOST_SEEN: usize = 4096;
const MOST_STANDING: usize = 16;
const MOST_HOPS: usize = 12;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wish {
    to: NodeId,
    /// The nodes that it has passed, starting with the hub that made it.
    way: Vec<NodeId>,
    seen: Bloom,
}
wire_struct!(Wish { to, way, seen });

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
    granted: BTreeSet<Key>,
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
        for (to, hop) in due {
            self.tell(hop.via, Lane::Normal, Record::Wish(Wish { to, way: Vec::new(), seen: seen.clone() }));
        }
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
        let urgent = self.flows.iter().filter(|(id, _)| id.class.is_urgent());
        let lacked = urgent.filter(|(id, flow)| flow.all().any(|held| !wish.seen.has(Key::new(id, held.seq))));
        self.dirty.extend(lacked.map(|(&id, _)| id));
        let bytes_left = self.neighbours.get(&from).map_or(0, |neighbour| neighbour.bytes_in(ALLOWANCE));
        standing.insert(0, Standing { wish, until: now + RENEW_AFTER, bytes_left, granted: BTreeSet::new() });
    }

    /// Sends each standing wish what it lacks of a flow that has no route. Returns when more will be old enough.
    pub(super) fn grant_wishes(&mut self, id: FlowId) -> Option<Instant> {
        let now = self.now();
        if !id.class.is_urgent() || self.relay.bridge.standing.is_empty() || self.router.route(id.destination).is_some()
        {
            return None;
        }
        let mut ripe_at = None;
        for index in 0..self.relay.bridge.standing.len() {
            let (flow, standing) = (self.flows.get(&id)?, &mut self.relay.bridge.standing[index]);
            let way = &standing.wish.way;
            // Once the two hubs are neighbours, they deal directly.
            let is_open = way.last().is_some_and(|next| self.neighbours.contains_key(next))
                && !self.neighbours.contains_key(&way[0]);
            if standing.until <= now || !is_open {
                continue;
            }
            let mut lacked = Vec::new();
            for held in flow.among(&flow.sendable().without(&flow.spent.0)) {
                let (key, age) = (Key::new(&id, held.seq), Duration::from_millis(self.clock.age(held.stamp).least));
                if standing.wish.seen.has(key)
                    || standing.granted.contains(&key)
                    || standing.bytes_left < held.bytes.into()
                {
                    continue;
                } else if age < SEARCH_TAKES {
                    ripe_at.get_or_insert(now + (SEARCH_TAKES - age));
                    break;
                }
                standing.granted.insert(key);
                standing.bytes_left -= u64::from(held.bytes);
                lacked.push(held.seq);
            }
            let way = standing.wish.way.clone();
            for seq in lacked {
                let mut run = Vec::new();
                self.pack(id, Purpose::Copy, &Ranges::from(seq..seq + 1), &mut run);
                self.pass_parcel(Parcel { flow: id, way: way.clone(), takers_ms: 0, transit_ms: 0, run });
            }
        }
        ripe_at
    }

    pub(super) fn hear_parcel(&mut self, from: NodeId, mut parcel: Parcel) -> Result<(), Malformed> {
        let id = parcel.flow;
        if !id.class.is_urgent() || parcel.way.len() > MOST_HOPS {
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
            self.relay.bridge.note_seen(Key::new(&id, piece.seq), self.clock.now() + left);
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
