//! Which copies go to whom, of readings and of whatever is urgent, while they have no route.
//!
//! There is one way to offer them. This node lists a [page](pages) of pieces in a [manifest](manifests), the
//! [partner](partners) says which it wants, and those follow with the next manifest ([`swaps`]). [`summaries`] and
//! [`bulletins`] only keep the lists short. Nothing here is a promise, so any of it may be lost.
//!
//! [`Copies`] sees the node through a [`View`], and acts through [`Order`]s, which [`super::parcels`] carries out.

mod bulletins;
mod depots;
mod manifests;
mod pages;
mod partners;
mod patterns;
mod search;
mod summaries;
mod swaps;

use std::collections::VecDeque;
use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, NodeId, Ranges, Role, Seq};
use embermesh_routing::Profile;
use embermesh_wire::parcel::{Bloom, Bulletin, Cargo, Contents, Key, Lot, Manifest, Summary, Want};
use embermesh_wire::{Card, PatternName, SharedNotice};

use super::view::{ROUTES_SETTLE, View};
use crate::invariants::Broken;
use manifests::Wants;
use partners::Partners;
use patterns::KnownPatterns;
use summaries::Summaries;
use swaps::Swaps;

pub use bulletins::{Bulletins, bulletin_marks};
pub use manifests::MOST_RANGES_LISTED;
pub use summaries::chase_limit;

/// A load that came from one partner may be for the next, while both are still in reach.
const PASS_ON_WITHIN: Duration = Duration::from_secs(1);
/// Readings that come one by one wait for company.
const GATHER_FOR: Duration = Duration::from_secs(5);
/// Urgent pieces come in bursts, and the rest of a burst shares the manifest.
const BURST: Duration = Duration::from_millis(50);
/// The airtime of the parcels that may be on their way to one partner.
const WINDOW: Duration = Duration::from_millis(500);
/// Across sensors on a narrow radio, the answer to a window of readings takes ten seconds or more.
const NARROW_WINDOW: Duration = Duration::from_secs(3);

/// Each way runs from this node to the addressee.
pub enum Order {
    Send(Vec<NodeId>, Contents),
    /// The addressee has these patterns.
    Give(Vec<NodeId>, Vec<Lot>, Vec<PatternName>),
    /// As `Send`, with this node's card.
    Introduce(Vec<NodeId>, Summary),
    /// So many bytes for this neighbour come out of the budget for talk.
    Pay(NodeId, usize),
    /// Nobody needs these any more. Those that are owed or counted on still wait for their notice.
    Discard(Vec<Lot>),
}

#[derive(Default)]
pub struct Copies {
    partners: Partners,
    /// By [`Cargo`].
    swaps: [Swaps; 2],
    review_at: [Option<Instant>; 2],
    wants: Wants,
    summaries: Summaries,
    bulletins: Bulletins,
    pub(super) patterns: KnownPatterns,
    orders: VecDeque<Order>,
}

impl Copies {
    pub fn poll_order(&mut self) -> Option<Order> {
        self.orders.pop_front()
    }

    pub fn poll_deadline(&self) -> Option<Instant> {
        self.review_at.into_iter().chain([self.summaries.poll_deadline()]).flatten().min()
    }

    pub fn handle_timeout(&mut self, view: &View) {
        self.summaries.handle_timeout(view, &self.partners, &mut self.orders);
        for cargo in Cargo::ALL {
            if self.review_at[cargo as usize].take_if(|at| *at <= view.now).is_some() {
                self.review(view, cargo);
            }
        }
    }

    pub fn handle_chores(&mut self, view: &View) {
        self.partners.forget_gone(view);
        self.summaries.forget_old(view.now);
        self.wants.forget_old(view.now);
        self.patterns.forget_old(view.now);
        self.orders.shrink_to_fit();
        self.swaps.iter_mut().for_each(|swaps| swaps.forget_old(view));
        self.orders.push_back(Order::Discard(depots::old_stock(view)));
        // Prospects change even when nothing else does.
        self.review(view, Cargo::Readings);
        self.summaries.look_within(view, Duration::ZERO);
    }

    pub fn handle_parting(&mut self, view: &View) {
        self.partners.forget_gone(view);
    }

    /// The routes to these nodes have come, changed or gone.
    pub fn handle_routes(&mut self, view: &View, changed: impl Fn(&NodeId) -> bool, has_lost_post: bool) {
        for (hub, hop) in view.router.hubs().filter(|(hub, _)| changed(hub)) {
            self.summaries.look_within(view, Duration::ZERO);
            if self.partners.handle_route(view, hub, hop) {
                Cargo::ALL.into_iter().for_each(|cargo| self.review_within(view, cargo, ROUTES_SETTLE));
            }
        }
        if has_lost_post {
            // What the route did not carry is now for a partner, which may soon be gone too.
            self.review_within(view, Cargo::Readings, ROUTES_SETTLE);
        }
    }

    /// A flow has been planned. Returns when it will have more to offer, just by growing older.
    pub fn handle_flow(&mut self, view: &View, id: FlowId) -> Option<Instant> {
        if let Some(until) = view.ways.rushes.left_to_issuer_until(id, view.now) {
            return Some(until);
        }
        let flow = view.flows.get(&id).filter(|_| pages::is_stranded(view, &id))?;
        let swaps = &self.swaps[Cargo::Urgent as usize];
        let lacks = |partner| !pages::lacked_by(view, partner, swaps, id, flow).is_empty();
        if self.partners.trading(view, Cargo::Urgent).any(lacks) {
            self.swaps[Cargo::Urgent as usize].handle_change(id);
            self.review_within(view, Cargo::Urgent, BURST);
        }
        pages::ripe_at(view, id, flow)
    }

    /// Pieces of a flow have been accepted here, or have come from a neighbour.
    pub fn handle_stock(&mut self, view: &View, id: FlowId) {
        if !id.class.is_urgent() && view.role != Role::Sensor && !view.keyring.is_for_me(id) {
            self.review_within(view, Cargo::Readings, GATHER_FOR);
        }
    }

    /// A parcel has brought these pieces, so they are not offered back.
    pub fn handle_given(&mut self, view: &View, giver: NodeId, (id, pieces): &Lot) {
        let cargo = Cargo::of(id.class);
        let place = self.partners.get(giver).map_or(giver, |partner| partner.place(cargo));
        self.swaps[cargo as usize].open(place, view.now).note_offered(*id, pieces);
        if cargo == Cargo::Readings {
            self.review_within(view, cargo, PASS_ON_WITHIN);
        }
    }

    /// An urgent piece has been here, and should not be brought again before `until`.
    pub fn handle_seen(&mut self, id: &FlowId, seq: Seq, until: Instant) {
        self.summaries.note_seen(Key::new(id, seq), until);
    }

    /// These may be brought again after all.
    pub fn forget_seen(&mut self, id: &FlowId, pieces: &Ranges) {
        pieces.iter().flatten().for_each(|seq| self.summaries.forget_seen(Key::new(id, seq)));
    }

    pub fn forget_word_of(&mut self, node: NodeId) {
        self.bulletins.forget(node);
        self.summaries.stop_chasing(node);
    }

    /// The notice is to follow its pieces from hub to hub.
    pub fn handle_notice(&mut self, notice: &SharedNotice, until: Instant) {
        self.summaries.chase(notice, until);
    }

    /// A parcel has come, and that is the likeliest way to lead back.
    pub fn handle_way(&mut self, way: &[NodeId]) {
        self.partners.follow(way);
    }

    pub fn card(&self, view: &View, profile: Profile, listener: Role) -> Card {
        if [listener, view.role] == [Role::Sensor; 2] {
            return Card { profile, ..Card::default() };
        }
        Card { bulletins: self.bulletins.at_hand(view, &profile), profile, island: depots::own(view) }
    }

    pub fn handle_card(&mut self, view: &View, way: &[NodeId], role: Role, card: Card) -> Option<()> {
        let partner = self.partners.reach(view, way, role)?;
        partner.hear(card.profile, card.island, view.now);
        for post in self.bulletins.poll_missing(view, &card.bulletins) {
            self.orders.push_back(Order::Send(partner.way(), Contents::AskForBulletin(post)));
        }
        self.review_within(view, Cargo::Readings, ROUTES_SETTLE);
        card.island.map(|_| self.summaries.look_within(view, ROUTES_SETTLE))
    }

    /// The node at the end of `way` wants whatever is urgent and not in `seen`.
    pub fn handle_summary(&mut self, view: &View, way: &[NodeId], role: Role, seen: Bloom) -> Option<()> {
        let partner = self.partners.reach(view, way, role)?;
        self.summaries.answer(view, partner, &seen, &mut self.orders);
        partner.let_stand(seen, view.now);
        self.swaps[Cargo::Urgent as usize].forget_offers(partner.node());
        self.review(view, Cargo::Urgent);
        Some(())
    }

    /// `missing` is the part of a manifest that is neither here nor settled. Returns as much of it as is worth asking for.
    pub fn want(&self, view: &View, giver: NodeId, missing: &Manifest, fits: impl Fn(&Lot, u64) -> bool) -> Want {
        let is_hub = self.partners.get(giver).is_some_and(|one| one.role != Role::Sensor);
        let most_flows = match missing.cargo {
            Cargo::Urgent => depots::room(view),
            _ if view.role == Role::Post || view.role.is_carrier() && view.router.nearest_post().is_some() => {
                usize::MAX
            }
            // A sensor cannot tell from a route whether a carrier moves. One that stands still is no further chance.
            _ if !(is_hub || view.neighbours.contains_key(&giver) || view.scheme.is_roaming(view.now)) => 0,
            _ => usize::MAX,
        };
        self.wants.choose(view, giver, missing, &self.bulletins, most_flows, fits)
    }

    /// Sends a want list back along the way that its manifest came.
    pub fn handle_wanted(&mut self, view: &View, way: Vec<NodeId>, manifest: &Manifest, mut want: Want) {
        let giver = way[way.len() - 1];
        if want.cargo == Cargo::Readings || self.partners.get(giver).is_none_or(|one| one.role != Role::Sensor) {
            want.settled.clear();
        }
        self.wants.expect(view.now, giver, manifest, &want);
        self.orders.push_back(Order::Send(way, Contents::Want(want)));
    }

    pub fn handle_want(&mut self, view: &View, peer: NodeId, want: Want, known: Vec<PatternName>) -> Option<()> {
        let (partner, cargo, is_full) = (self.partners.get(peer)?, want.cargo, want.is_full);
        let link = partner.first_link(view)?;
        let is_narrow = link.spare_air.is_narrow() && cargo == Cargo::Readings && partner.hops() > 1;
        let window = link.bytes_in(if is_narrow { NARROW_WINDOW } else { WINDOW });
        let swap = self.swaps[cargo as usize].get_mut(partner.place(cargo))?;
        let settled = swap.handle_want(view.now, peer, want, known)?;
        let lots = swap.fill_window(&view.flows, window);
        self.orders.extend([Order::Give(partner.way(), lots, swap.known_patterns.clone()), Order::Discard(settled)]);
        if swap.has_requests() {
            self.send_manifest(view, peer, Manifest { cargo, ..Manifest::default() })
        } else {
            // The last window is not worth a question of its own.
            let next = self.next_page(view, peer, cargo).filter(|_| !is_full);
            self.send_manifest(view, peer, next?)
        }
    }

    pub fn bulletins(&self) -> &Bulletins {
        &self.bulletins
    }

    /// The bulletin is this node's own, or its signature has been checked.
    pub fn handle_bulletin(&mut self, view: &View, bulletin: Box<Bulletin>, age_s: u16) {
        self.orders.push_back(Order::Discard(bulletins::stale_spares(&bulletin, view)));
        self.bulletins.keep(bulletin, age_s, view.now);
    }

    pub fn check(&self) -> Result<(), Broken> {
        crate::invariants::require(self.orders.is_empty(), "every order for copies has been carried out")?;
        self.partners.check()
    }

    fn review_within(&mut self, view: &View, cargo: Cargo, span: Duration) {
        if (cargo == Cargo::Urgent || view.scheme.swaps_readings()) && !view.flows.is_empty() {
            (view.now + span).bring_forward(&mut self.review_at[cargo as usize]);
        }
    }

    /// Sends a manifest to each place that is not answering one, if there is anything to list.
    fn review(&mut self, view: &View, cargo: Cargo) {
        let partners = self.partners.trading(view, cargo);
        let mut nearest_first: Vec<_> = partners.map(|one| (one.hops(), one.node(), one.place(cargo))).collect();
        nearest_first.sort_unstable();
        for (_, peer, place) in nearest_first {
            if let Some(swap) = self.swaps[cargo as usize].get_mut(place) {
                let is_there = |peer| self.partners.get(peer).is_some_and(|one| one.trades_in(view, cargo));
                if let Some(idle_at) = swap.poll_busy(view.now, is_there) {
                    idle_at.bring_forward(&mut self.review_at[cargo as usize]);
                    continue;
                }
                swap.abandon().into_iter().for_each(|silent| self.partners.note_silence(silent));
            }
            if let Some(manifest) = self.next_page(view, peer, cargo) {
                self.send_manifest(view, peer, manifest);
            }
        }
    }

    fn next_page(&self, view: &View, peer: NodeId, cargo: Cargo) -> Option<Manifest> {
        let partner = self.partners.get(peer).filter(|one| one.trades_in(view, cargo) && one.may_be_reached(view))?;
        let swaps = &self.swaps[cargo as usize];
        match cargo {
            Cargo::Urgent => pages::of_urgent(view, partner, swaps),
            Cargo::Readings if view.crossing_to(peer).is_some() => {
                pages::of_load(view, partner, swaps, &self.bulletins)
            }
            Cargo::Readings => pages::of_readings(view, partner, swaps, &self.bulletins)
                .or_else(|| pages::of_others(view, partner, swaps)),
        }
    }

    fn send_manifest(&mut self, view: &View, peer: NodeId, mut manifest: Manifest) -> Option<()> {
        let (partner, cargo) = (self.partners.get(peer)?, manifest.cargo);
        if (cargo, partner.role) == (Cargo::Urgent, Role::Sensor) && !manifest.pieces.0.is_empty() {
            // A hub may hear hundreds of depots, and their stock would go ahead of every reading on the channel.
            let via = partner.first_link(view)?.node;
            let ready_at = view.talk.ready_for(via);
            if ready_at > view.now {
                ready_at.bring_forward(&mut self.review_at[cargo as usize]);
                return None;
            }
            let pieces: u64 = manifest.pieces.0.iter().map(|(_, pieces)| pieces.count()).sum();
            self.orders.push_back(Order::Pay(via, pieces as usize * usize::from(manifest.bytes_each)));
        }
        let swap = self.swaps[cargo as usize].open(partner.place(cargo), view.now);
        swap.list(view.now, peer, partner.round_trip(view), &mut manifest)
            .bring_forward(&mut self.review_at[cargo as usize]);
        self.orders.push_back(Order::Send(partner.way(), Contents::Manifest(manifest)));
        Some(())
    }
}
