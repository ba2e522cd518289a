//! Whom a node swaps copies with. A hub's partners are the sensors that it hears, and the hubs that it reaches
//! directly or through sensors alone. A sensor's are the hubs that it hears, and the nearest carriers that touch its
//! island. A hub and a [depot](super::depots) are partners too, for what is urgent. So is the post
//! to which a carrier's load is [crossing](crate::relay::passing).

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role};
use embermesh_routing::{Encounter, Hop, Profile};
use embermesh_wire::parcel::{Bloom, Cargo, Key};

use super::summaries::STANDS_FOR;
use crate::invariants::{Broken, require};
use crate::neighbour::Neighbour;
use crate::relay::view::View;

const CARD_LASTS: Duration = Duration::from_secs(600);
/// A sensor calls on no carrier whose route is dearer than this, about 12 hops at 1 Mbit/s, as no parcel goes further.
const DEAREST_CALL: u32 = 120_000;
/// At each hop, a parcel and its answer may wait for as long as the link needs for so many kB.
const QUEUED_KB: u64 = 20;
const QUEUED_IN_A_CROSSING_BYTES: u64 = 60_000;
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(60);
/// Most ways to a carrier change sooner, and a manifest would take their air and bring nothing.
const STAYING_FROM: Duration = Duration::from_secs(45);
const MOST_PARTNERS: usize = 256;

pub struct Partner {
    pub role: Role,
    pub island: Option<NodeId>,
    profile: Profile,
    heard_at: Instant,
    /// From this node to the partner, both included.
    way: Vec<NodeId>,
    /// The last parcel that called for an answer had none, so the way has probably broken.
    is_silent: bool,
    /// Its summary stands for a while, so that a task which turns up later follows at once.
    summary: Option<(Bloom, Instant)>,
}

impl Partner {
    pub fn node(&self) -> NodeId {
        self.way[self.hops()]
    }

    pub fn way(&self) -> Vec<NodeId> {
        self.way.clone()
    }

    pub fn hops(&self) -> usize {
        self.way.len() - 1
    }

    pub fn first_link<'a>(&self, view: &'a View) -> Option<&'a Neighbour> {
        let mended = || view.neighbours.get(&view.router.route(self.node())?.via);
        view.neighbours.get(&self.way[1]).or_else(mended).map(Box::as_ref)
    }

    /// How long an answer may take while the way is busy.
    pub fn round_trip(&self, view: &View) -> Duration {
        let cost = self.first_link(view).map_or(0, |link| u64::from(link.cost));
        let along_way = Duration::from_micros(cost * QUEUED_KB * self.hops() as u64);
        // A crossing's way is only known once an answer has come.
        let along_route = view.crossing_to(self.node()).map(|hop| hop.airtime(QUEUED_IN_A_CROSSING_BYTES));
        along_way.max(along_route.unwrap_or_default()).min(LONGEST_ROUND_TRIP)
    }

    pub fn may_be_reached(&self, view: &View) -> bool {
        !self.is_silent || view.router.route(self.node()).is_some()
    }

    pub fn encounter(&self) -> Encounter<'_> {
        Encounter { peer: self.node(), role: self.role, profile: &self.profile }
    }

    /// Who needs no second copy once it has one. An island needs one of a reading, whichever sensor takes it.
    pub fn place(&self, cargo: Cargo) -> NodeId {
        self.island.filter(|_| cargo == Cargo::Readings).unwrap_or(self.node())
    }

    pub fn hear(&mut self, profile: Profile, island: Option<NodeId>, now: Instant) {
        (self.profile, self.island, self.heard_at) = (profile, island, now);
    }

    pub fn let_stand(&mut self, seen: Bloom, now: Instant) {
        self.summary = Some((seen, now + STANDS_FOR));
    }

    /// For a carrier that is known only by its route: whether that has long been the same.
    pub fn is_staying(&self, now: Instant) -> bool {
        now - self.heard_at >= STAYING_FROM
    }

    pub fn lacks(&self, key: Key) -> bool {
        self.summary.as_ref().is_some_and(|(seen, _)| !seen.has(key))
    }

    pub fn trades_in(&self, view: &View, cargo: Cargo) -> bool {
        let is_in_reach = || match view.role {
            Role::Sensor => view.router.route(self.node()).is_some_and(|hop| hop.cost <= DEAREST_CALL),
            _ => self.role != Role::Sensor,
        };
        match cargo {
            Cargo::Urgent => self.summary.as_ref().is_some_and(|&(_, until)| until > view.now),
            Cargo::Readings if view.crossing_to(self.node()).is_some() => true,
            // Waits drift, so a card that has not been renewed stops being worth acting on.
            Cargo::Readings if view.neighbours.contains_key(&self.node()) && !view.scheme.is_gathered() => {
                view.now - self.heard_at < CARD_LASTS
            }
            Cargo::Readings => view.now - self.heard_at < STANDS_FOR && is_in_reach(),
        }
    }
}

#[derive(Default)]
pub struct Partners(BTreeMap<NodeId, Partner>);

impl Partners {
    pub fn get(&self, peer: NodeId) -> Option<&Partner> {
        self.0.get(&peer)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Partner> {
        self.0.values()
    }

    pub fn trading<'a>(&'a self, view: &'a View, cargo: Cargo) -> impl Iterator<Item = &'a Partner> {
        self.iter().filter(move |one| one.trades_in(view, cargo))
    }

    /// The partner at the end of `way`, which is now reached that way.
    pub fn reach(&mut self, view: &View, way: &[NodeId], role: Role) -> Option<&mut Partner> {
        let peer = *way.last()?;
        if (self.0.len() >= MOST_PARTNERS && !self.0.contains_key(&peer)) || [role, view.role] == [Role::Sensor; 2] {
            return None;
        }
        let (profile, heard_at) = (Profile::default(), view.now);
        let new = Partner { role, island: None, profile, heard_at, way: Vec::new(), is_silent: false, summary: None };
        let partner = self.0.entry(peer).or_insert(new);
        let way = if view.neighbours.contains_key(&peer) { vec![view.me, peer] } else { way.to_vec() };
        (partner.way, partner.is_silent) = (way, false);
        Some(partner)
    }

    pub fn follow(&mut self, way: &[NodeId]) {
        if let Some(partner) = way.last().and_then(|peer| self.0.get_mut(peer)) {
            (partner.way, partner.is_silent) = (way.to_vec(), false);
        }
    }

    pub fn note_silence(&mut self, peer: NodeId) {
        self.0.entry(peer).and_modify(|partner| partner.is_silent = true);
    }

    /// The route to a hub has come or changed. Returns whether the hub is a partner.
    pub fn handle_route(&mut self, view: &View, hub: NodeId, hop: Hop) -> bool {
        let way = way_to(view, hub, hop.via);
        if view.crossing_to(hub).is_some() {
            return self.reach(view, &way, Role::Post).is_some();
        }
        if view.role != Role::Sensor {
            if self.get(hub).is_some_and(|partner| partner.is_silent) {
                self.follow(&way);
            }
            return self.0.contains_key(&hub);
        }
        // A carrier sends no card across an island, so the route stands for one. No swap tells a drone from a truck.
        let is_called_on =
            view.scheme.swaps_readings() && hop.cost <= DEAREST_CALL && !view.keyring.is_post(hub) && hop.via != hub;
        is_called_on && self.reach(view, &way, Role::Drone).map(|carrier| carrier.heard_at = view.now).is_some()
    }

    /// One that is out of earshot stays a partner for as long as its summaries keep coming.
    pub fn forget_gone(&mut self, view: &View) {
        self.0.retain(|peer, one| {
            view.neighbours.contains_key(peer) || Cargo::ALL.into_iter().any(|cargo| one.trades_in(view, cargo))
        });
    }

    pub fn check(&self) -> Result<(), Broken> {
        let leads_there = |(&peer, one): (&NodeId, &Partner)| one.way.len() > 1 && one.node() == peer;
        require(self.0.iter().all(leads_there), "a partner's way leads to it")
    }
}

/// The sensors after `via` fill in the rest.
pub fn way_to(view: &View, node: NodeId, via: NodeId) -> Vec<NodeId> {
    [view.me, via].into_iter().chain((via != node).then_some(node)).collect()
}
