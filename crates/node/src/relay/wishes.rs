//! Hubs swap the tasks and notices that the other lacks, even when they can reach each other only through sensors.
//!
//! A hub sends a *wish*, a summary of what it has seen, toward each other hub nearby. That makes it a
//! [partner](super::partners) of that hub, which sends back what is missing in [parcels](super::parcels).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Ranges, Role, wire_struct};
use embermesh_link::Lane;

use super::parcels::{Contents, MOST_HOPS};
use super::partners::Card;
use super::summary::{Bloom, Key};
use crate::core::Core;
use crate::flow::Flow;
use crate::wire::{Record, SharedNotice};

const RENEW_AFTER: Duration = Duration::from_secs(100);
/// Long enough for the next wish to come first.
pub(super) const STANDS_FOR: Duration = Duration::from_secs(135);
/// A wish is sent again sooner if the way has changed, since parcels follow the way that it took.
const SOONEST_AGAIN: Duration = Duration::from_secs(25);
/// One wish at a time, so that the next does not ask for what the last is bringing.
const APART: Duration = Duration::from_millis(1500);
/// A search on a connected mesh takes about this long, and makes copies needless.
const SEARCH_TAKES: Duration = Duration::from_secs(2);
/// The airtime that one wish may be granted, which matters on slow radios.
const ALLOWANCE: Duration = Duration::from_secs(3);
const NOTICE_BYTES: u64 = 200;
const MOST_SEEN: usize = 4096;

/// How long a notice chases the copies of a piece from hub to hub, and so also toward its source.
pub(super) fn chase_limit(class: Class) -> Duration {
    // A file's keepers may be across the fleet from its post, and one that the notice misses keeps megabytes all day.
    Duration::from_secs(if class == Class::Bulk { 7200 } else { 1500 })
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wish {
    to: NodeId,
    /// The nodes that it has passed, starting with the hub that made it.
    way: Vec<NodeId>,
    role: Role,
    card: Card,
    seen: Bloom,
}
wire_struct!(Wish { to, way, role, card, seen });

/// A wish that has arrived. It stands for a while, so that a task which turns up later follows at once.
pub(super) struct Standing {
    seen: Bloom,
    until: Instant,
    bytes_left: u64,
    granted: BTreeMap<FlowId, Ranges>,
}

impl Standing {
    fn lacks(&self, id: FlowId, flow: &Flow) -> Ranges {
        let mut pieces = flow.sendable().without(&flow.spent.pieces);
        if let Some(granted) = self.granted.get(&id) {
            pieces.subtract(granted);
        }
        pieces.iter().flatten().filter(|&seq| !self.seen.has(Key::new(&id, seq))).collect()
    }
}

#[derive(Default)]
pub struct Wishing {
    /// The urgent pieces and notices that have been here lately, even if they are gone.
    seen: BTreeMap<Key, Instant>,
    /// The notices that are still chasing copies of urgent pieces, and until when.
    chasing: BTreeMap<FlowId, (SharedNotice, Instant)>,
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
            let pause = |old: NodeId| match (old == via, via == hub) {
                (true, _) => RENEW_AFTER,
                (false, true) => Duration::ZERO,
                (false, false) => SOONEST_AGAIN,
            };
            is_first_hub && wishing.sent.get(&hub).is_none_or(|&(at, old)| now - at >= pause(old))
        };
        let due = self.router.hubs().filter(|&(hub, hop)| is_due(hub, hop.via));
        let Some((to, hop)) = due.min_by_key(|(_, hop)| hop.cost) else { return };
        let allowed_at = wishing.last_sent.map_or(now, |last| last + APART);
        if allowed_at > now {
            wishing.next_at = Some(allowed_at);
            return;
        }
        (wishing.last_sent, wishing.next_at) = (Some(now), Some(now + APART));
        wishing.sent.insert(to, (now, hop.via));
        let urgent = self.flows.iter().filter(|(id, _)| id.class.is_urgent());
        let held = urgent.flat_map(|(id, flow)| flow.all().map(move |held| Key::new(id, held.seq))).take(MOST_SEEN);
        let keys: BTreeSet<Key> = wishing.seen.keys().copied().chain(held).collect();
        let seen = Bloom::of(keys.into_iter(), now.as_millis() as u8);
        let wish = Wish { to, way: Vec::new(), role: self.role, card: self.card_for(Role::Post), seen };
        self.tell(hop.via, Lane::Normal, Record::Wish(wish));
    }

    /// The first hub that a wish reaches takes it, since that hub has its own dealings with the rest.
    pub(super) fn hear_wish(&mut self, from: NodeId, mut wish: Wish) -> Option<()> {
        wish.way.push(from);
        if wish.way.len() > MOST_HOPS || wish.way.contains(&self.me) || wish.role == Role::Sensor {
            return None;
        }
        if self.role == Role::Sensor {
            self.tell(self.router.route(wish.to)?.via, Lane::Normal, Record::Wish(wish));
            return Some(());
        }
        let (wisher, until) = (wish.way[0], self.now() + STANDS_FOR);
        let bytes_left = self.neighbours.get(&from)?.bytes_in(ALLOWANCE);
        let standing = Standing { seen: wish.seen, until, bytes_left, granted: BTreeMap::new() };
        let urgent = self.flows.iter().filter(|(id, _)| id.class.is_urgent());
        let lacked: Vec<_> =
            urgent.filter(|(id, flow)| !standing.lacks(**id, flow).is_empty()).map(|(&id, _)| id).collect();
        let way_back = wish.way.into_iter().chain([self.me]).rev().collect();
        self.hear_card(way_back, wish.role, wish.card)?.wish = Some(standing);
        // Tasks first, in case the allowance runs out.
        lacked.into_iter().for_each(|id| self.plan(id));
        self.grant_notices(wisher)
    }

    /// Sends each standing wish what it lacks of a flow that has no route. Returns when more will be old enough.
    pub(super) fn grant_wishes(&mut self, id: FlowId) -> Option<Instant> {
        if !id.class.is_urgent() || self.role == Role::Sensor || self.router.route(id.destination).is_some() {
            return None;
        }
        let partners = self.relay.partners.iter().filter(|(_, partner)| partner.wish.is_some());
        let wishers: Vec<NodeId> = partners.map(|(&wisher, _)| wisher).collect();
        wishers.into_iter().filter_map(|wisher| self.grant_pieces(id, wisher)).min()
    }

    fn grant_pieces(&mut self, id: FlowId, wisher: NodeId) -> Option<Instant> {
        let (now, flow) = (self.now(), self.flows.get(&id)?);
        let standing = self.relay.partners.get_mut(&wisher)?.wish.as_mut().filter(|wish| wish.until > now)?;
        let (mut granted, mut ripe_at) = (Ranges::default(), None);
        for held in flow.among(&standing.lacks(id, flow)) {
            let (age, bytes) = (self.clock.least_age(held.stamp), u64::from(held.bytes));
            if age < SEARCH_TAKES || standing.bytes_left < bytes {
                ripe_at = (age < SEARCH_TAKES).then(|| now + (SEARCH_TAKES - age));
                break;
            }
            standing.bytes_left -= bytes;
            granted.insert_one(held.seq);
        }
        if !granted.is_empty() {
            standing.granted.entry(id).or_default().add(&granted);
            self.send_copies(wisher, vec![(id, granted)]);
        }
        ripe_at
    }

    fn grant_notices(&mut self, wisher: NodeId) -> Option<()> {
        let (now, standing) = (self.now(), self.relay.partners.get_mut(&wisher)?.wish.as_mut()?);
        let chasing = self.relay.wishing.chasing.values();
        let lacked = chasing.filter(|(notice, _)| !standing.seen.has(Key::of_notice(&notice.0)));
        let affordable = lacked.take((standing.bytes_left / 2 / NOTICE_BYTES) as usize);
        let parcels: Vec<Contents> = affordable
            .map(|(notice, until)| Contents::Notice {
                notice: notice.clone(),
                chase_s: (*until - now).as_secs() as u16,
            })
            .collect();
        standing.bytes_left -= parcels.len() as u64 * NOTICE_BYTES;
        parcels.into_iter().try_for_each(|contents| self.send_parcel(wisher, contents))
    }
}
