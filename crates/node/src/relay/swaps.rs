//! Copies of readings go wholesale to the [partners](super::partners) that are better placed for their post.
//!
//! Each [manifest](super::manifests) follows the parcels that the last one called for, and nothing more is sent until
//! it is answered. So the sensors between two hubs never queue more than a window.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Ranges, Role};

use super::manifests::{Claim, Listing, MOST_FLOWS_LISTED, MOST_RANGES_LISTED, Manifest};
use super::parcels::Contents;
use crate::core::{Core, flows_to};
use crate::flow::{Flow, Held};

/// A load that came from one partner may be for the next, while both are still in reach.
pub(super) const PASS_ON_WITHIN: Duration = Duration::from_secs(1);
/// Readings that come one by one wait for company.
const GATHER_FOR: Duration = Duration::from_secs(5);
/// The airtime of the parcels that may be on their way to one partner.
const WINDOW: Duration = Duration::from_millis(500);
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
const FULL_FOR: Duration = Duration::from_secs(60);
/// How long after a place was last in reach it is remembered what it has.
const REMEMBER_FOR: Duration = Duration::from_secs(600);
const MOST_PLACES: usize = 256;

type Lot = (FlowId, Ranges);

/// Where things stand with one place: a hub, or an island through any of its sensors.
#[derive(Default)]
struct Swap {
    /// What it has, or is about to be given.
    offered: BTreeMap<FlowId, Ranges>,
    /// The stages that a piece goes through until a claim shows that it has arrived.
    listed: Vec<Lot>,
    claimed: VecDeque<Lot>,
    sent: Vec<Lot>,
    /// Who owes a claim.
    awaited: Option<NodeId>,
    /// When to give up on that claim, or to try again after a refusal.
    idle_at: Instant,
    in_reach_at: Instant,
}

impl Swap {
    /// Makes all that is not known to have arrived due again.
    fn abandon(&mut self) {
        self.awaited = None;
        for (id, pieces) in self.listed.drain(..).chain(self.claimed.drain(..)).chain(self.sent.drain(..)) {
            self.offered.entry(id).or_default().subtract(&pieces);
        }
    }

    fn take_claim(&mut self, claim: Claim, now: Instant) {
        let as_listed = |(id, wanted): Lot| {
            let (_, listed) = self.listed.iter_mut().find(|(listed, _)| *listed == id)?;
            Some((id, listed.extract(&wanted)))
        };
        let claimed: Vec<Lot> = claim.pieces.0.into_iter().filter_map(as_listed).collect();
        self.sent.clear();
        if claim.is_full {
            self.abandon();
        }
        self.listed.clear();
        self.claimed.extend(claimed);
        (self.awaited, self.idle_at) = (None, if claim.is_full { now + FULL_FOR } else { now });
    }

    /// Moves about `bytes` of what is claimed on to `sent`.
    fn fill_window(&mut self, flows: &BTreeMap<FlowId, Box<Flow>>, mut bytes: u64) {
        while bytes > 0
            && let Some((id, claimed)) = self.claimed.pop_front()
        {
            let Some(flow) = flows.get(&id) else { continue };
            let (claimed, mut sent) = (claimed.intersection(&flow.sendable()), Ranges::default());
            for held in flow.among(&claimed) {
                if bytes == 0 {
                    self.claimed.push_front((id, claimed.without(&sent)));
                    break;
                }
                bytes = bytes.saturating_sub(held.bytes.into());
                sent.insert_one(held.seq);
            }
            self.sent.push((id, sent));
        }
    }
}

#[derive(Default)]
pub(super) struct Swaps {
    by_place: BTreeMap<NodeId, Swap>,
    pub review_at: Option<Instant>,
}

impl Core {
    /// Pieces of a flow have come to this node, or been accepted by it.
    pub fn note_stock(&mut self, id: FlowId) {
        if id.class == Class::Reading && self.role != Role::Sensor && id.destination != self.me {
            self.review_swaps_within(GATHER_FOR);
        }
    }

    pub(super) fn review_swaps_within(&mut self, span: Duration) {
        let (at, review_at) = (self.now() + span, &mut self.relay.swaps.review_at);
        if self.scheme.swaps_readings() && !self.flows.is_empty() && !self.relay.partners.is_empty() {
            *review_at = Some(review_at.map_or(at, |planned| planned.min(at)));
        }
    }

    /// Sends a manifest to each place that is not answering one, if there is anything to list.
    pub(super) fn review_swaps(&mut self) {
        let now = self.now();
        let partners = self.relay.partners.iter().map(|(&peer, one)| (one.way.len(), peer, one.place));
        let mut nearest_first: Vec<_> = partners.collect();
        nearest_first.sort_unstable();
        for (_, peer, place) in nearest_first {
            if let Some(swap) = self.relay.swaps.by_place.get_mut(&place) {
                swap.in_reach_at = now;
                let has_left = swap.awaited.is_some_and(|awaited| !self.relay.partners.contains_key(&awaited));
                if swap.idle_at > now && !has_left {
                    let idle_in = swap.idle_at - now;
                    self.review_swaps_within(idle_in);
                    continue;
                }
                if let Some(silent) = swap.awaited.and_then(|awaited| self.relay.partners.get_mut(&awaited)) {
                    silent.is_silent = true;
                }
                swap.abandon();
            }
            if self.relay.partners.get(&peer).is_some_and(|one| !one.is_silent || self.router.route(peer).is_some())
                && let Some(manifest) = self.next_page(peer)
            {
                self.send_manifest(peer, place, manifest);
            }
        }
    }

    pub(super) fn forget_old_swaps(&mut self) {
        let now = self.now();
        self.relay.claims.forget_old(now);
        self.relay.swaps.by_place.retain(|_, swap| {
            swap.offered.retain(|id, pieces| {
                *pieces = self.flows.get(id).map(|flow| flow.held.intersection(pieces)).unwrap_or_default();
                !pieces.is_empty()
            });
            now - swap.in_reach_at < REMEMBER_FOR && (!swap.offered.is_empty() || swap.idle_at > now)
        });
    }

    pub(super) fn hear_claim(&mut self, peer: NodeId, claim: Claim) -> Option<()> {
        let (now, partner) = (self.now(), self.relay.partners.get(&peer)?);
        let (place, is_full) = (partner.place, claim.is_full);
        let window = self.neighbours.get(partner.way.get(1)?)?.bytes_in(WINDOW);
        let swap = self.relay.swaps.by_place.get_mut(&place).filter(|swap| swap.awaited == Some(peer))?;
        swap.take_claim(claim, now);
        swap.fill_window(&self.flows, window);
        let (copies, more_is_claimed) = (swap.sent.clone(), !swap.claimed.is_empty());
        self.send_copies(peer, copies);
        let next = if more_is_claimed { Some(Manifest::default()) } else { self.next_page(peer).filter(|_| !is_full) };
        match next {
            Some(manifest) => self.send_manifest(peer, place, manifest),
            // The last window is not worth a question of its own.
            None => self.relay.swaps.by_place.get_mut(&place).map(|swap| swap.sent.clear()),
        }
    }

    fn send_manifest(&mut self, peer: NodeId, place: NodeId, manifest: Manifest) -> Option<()> {
        let (now, places) = (self.now(), &mut self.relay.swaps.by_place);
        if places.len() >= MOST_PLACES && !places.contains_key(&place) {
            let (&oldest, _) = places.iter().min_by_key(|(_, swap)| swap.in_reach_at)?;
            places.remove(&oldest);
        }
        let swap = places.entry(place).or_default();
        for (id, pieces) in &manifest.pieces.0 {
            swap.offered.entry(*id).or_default().add(pieces);
        }
        swap.listed.clone_from(&manifest.pieces.0);
        (swap.awaited, swap.idle_at, swap.in_reach_at) = (Some(peer), now + ANSWER_WITHIN, now);
        self.review_swaps_within(ANSWER_WITHIN);
        self.send_parcel(peer, Contents::Manifest(manifest))
    }

    fn next_page(&self, peer: NodeId) -> Option<Manifest> {
        let partner = self.relay.partners.get(&peer).filter(|partner| partner.is_current(self.now()))?;
        let offered = self.relay.swaps.by_place.get(&partner.place).map(|swap| &swap.offered);
        let is_out_of_reach = |&post: &NodeId| {
            ![self.me, peer].contains(&post) && self.keyring.is_post(post) && self.router.route(post).is_none()
        };
        self.destinations().filter(is_out_of_reach).find_map(|post| {
            let min_age = self.scheme.swaps_from(post, partner.encounter(peer), partner.is_direct(), self.now())?;
            self.page_for(post, min_age, offered)
        })
    }

    fn page_for(
        &self,
        post: NodeId,
        min_age: Duration,
        offered: Option<&BTreeMap<FlowId, Ranges>>,
    ) -> Option<Manifest> {
        let is_old_enough = |held: &&Held| self.clock.least_age(held.stamp) >= min_age;
        let mut page = Vec::new();
        for (&id, flow) in self.flows.range(flows_to(post)).filter(|(id, _)| id.class == Class::Reading) {
            // What else a sensor holds drains toward any carrier, flow by flow.
            let mut pieces = if self.role == Role::Sensor { flow.idle() } else { flow.sendable() };
            if let Some(offered) = offered.and_then(|offered| offered.get(&id)) {
                pieces.subtract(offered);
            }
            pieces.subtract(&flow.spent.pieces);
            if !pieces.is_empty() {
                pieces.remove(0..self.relay.bulletins.mark(&id));
            }
            let newest = flow.among(&pieces).rev().find(is_old_enough).copied();
            if let Some(newest) = newest {
                pieces.remove(newest.seq + 1..u64::MAX);
                page.push((newest, id, pieces.split_lowest(MOST_RANGES_LISTED)));
            }
        }
        // The meeting may be too short for all, so those that have been copied least go first.
        page.sort_by_key(|(newest, ..)| newest.depth);
        page.truncate(MOST_FLOWS_LISTED);
        page.sort_by_key(|&(_, id, _)| id);
        let bytes: usize = page.iter().map(|(newest, ..)| usize::from(newest.bytes)).sum();
        let bytes_each = bytes.checked_div(page.len())? as u16;
        Some(Manifest { pieces: Listing(page.into_iter().map(|(_, id, pieces)| (id, pieces)).collect()), bytes_each })
    }

    /// Every node that a flow here is bound for.
    fn destinations(&self) -> impl Iterator<Item = NodeId> {
        let first_from =
            |node: NodeId| self.flows.range(*flows_to(node).start()..).next().map(|(id, _)| id.destination);
        std::iter::successors(first_from(NodeId(0)), move |last| first_from(NodeId(last.0.checked_add(1)?)))
    }
}
