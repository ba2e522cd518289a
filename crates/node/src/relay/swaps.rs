//! Copies go wholesale to [partners](super::partners), a [page](super::pages) at a time.
//!
//! Each [manifest](super::manifests) follows the parcels that the last one called for, and nothing more is sent until
//! it is answered. So the sensors between two hubs never queue more than a window.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Ranges, Role};

use super::manifests::{Cargo, Manifest, Want};
use super::parcels::Contents;
use crate::core::Core;
use crate::flow::Flow;

/// A load that came from one partner may be for the next, while both are still in reach.
pub(super) const PASS_ON_WITHIN: Duration = Duration::from_secs(1);
/// Readings that come one by one wait for company.
const GATHER_FOR: Duration = Duration::from_secs(5);
/// The airtime of the parcels that may be on their way to one partner.
const WINDOW: Duration = Duration::from_millis(500);
/// How long a want list is first waited for. That doubles whenever one comes too late, as the way may be slow.
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
const MOST_DOUBLINGS: u32 = 3;
const FULL_FOR: Duration = Duration::from_secs(60);
/// How long after a place was last in reach it is remembered what it has.
const REMEMBER_FOR: Duration = Duration::from_secs(600);
const MOST_PLACES: usize = 256;

pub(super) type Lot = (FlowId, Ranges);

/// Where things stand with one [place](super::partners::Partner::place).
#[derive(Default)]
struct Swap {
    /// What it has, or is about to be given.
    offered: BTreeMap<FlowId, Ranges>,
    /// The stages that a piece goes through until a want list shows that it has arrived.
    listed: Vec<Lot>,
    requested: VecDeque<Lot>,
    sent: Vec<Lot>,
    /// Who owes a want list, and for which manifest.
    awaited: Option<NodeId>,
    serial: u8,
    late_wants: u32,
    /// When to give up on that want list, or to try again after a refusal.
    idle_at: Instant,
    in_reach_at: Instant,
}

impl Swap {
    fn patience(&self) -> Duration {
        ANSWER_WITHIN * (1 << self.late_wants)
    }

    /// Makes all that is not known to have arrived due again.
    fn abandon(&mut self) {
        self.awaited = None;
        for (id, pieces) in self.listed.drain(..).chain(self.requested.drain(..)).chain(self.sent.drain(..)) {
            self.offered.entry(id).or_default().subtract(&pieces);
        }
    }

    fn take_want(&mut self, want: Want, now: Instant) {
        let as_listed = |(id, wanted): Lot| {
            let (_, listed) = self.listed.iter_mut().find(|(listed, _)| *listed == id)?;
            Some((id, listed.extract(&wanted)))
        };
        let requested: Vec<Lot> = want.pieces.0.into_iter().filter_map(as_listed).collect();
        self.sent.clear();
        if want.is_full {
            self.abandon();
        }
        self.listed.clear();
        self.requested.extend(requested);
        (self.awaited, self.idle_at) = (None, if want.is_full { now + FULL_FOR } else { now });
    }

    /// Moves about `bytes` of what is requested on to `sent`.
    fn fill_window(&mut self, flows: &BTreeMap<FlowId, Box<Flow>>, mut bytes: u64) {
        while bytes > 0
            && let Some((id, requested)) = self.requested.pop_front()
        {
            let Some(flow) = flows.get(&id) else { continue };
            let (requested, mut sent) = (requested.intersection(&flow.sendable()), Ranges::default());
            for held in flow.among(&requested) {
                if bytes == 0 {
                    self.requested.push_front((id, requested.without(&sent)));
                    break;
                }
                bytes = bytes.saturating_sub(held.bytes.into());
                sent.insert_one(held.seq);
            }
            self.sent.push((id, sent));
        }
    }
}

/// The swaps of one kind of cargo.
#[derive(Default)]
pub(super) struct Swaps {
    by_place: BTreeMap<NodeId, Swap>,
    pub review_at: Option<Instant>,
}

impl Swaps {
    /// What the place has, or is about to be given.
    pub fn offered(&self, place: NodeId, id: &FlowId) -> Option<&Ranges> {
        self.by_place.get(&place)?.offered.get(id)
    }

    /// The place has said afresh what it has.
    pub fn forget_offers(&mut self, place: NodeId) {
        self.by_place.entry(place).and_modify(|swap| swap.offered.clear());
    }

    pub fn note_offered(&mut self, place: NodeId, id: FlowId, pieces: &Ranges, now: Instant) {
        self.open(place, now).offered.entry(id).or_default().add(pieces);
    }

    fn open(&mut self, place: NodeId, now: Instant) -> &mut Swap {
        if self.by_place.len() >= MOST_PLACES
            && !self.by_place.contains_key(&place)
            && let Some((&oldest, _)) = self.by_place.iter().min_by_key(|(_, swap)| swap.in_reach_at)
        {
            self.by_place.remove(&oldest);
        }
        let swap = self.by_place.entry(place).or_default();
        swap.in_reach_at = now;
        swap
    }
}

impl Core {
    /// Pieces of a flow have come to this node, or been accepted by it.
    pub fn note_stock(&mut self, id: FlowId) {
        if id.class == Class::Reading && self.role != Role::Sensor && id.destination != self.me {
            self.review_swaps_within(Cargo::Readings, GATHER_FOR);
        }
    }

    pub(super) fn review_swaps_within(&mut self, cargo: Cargo, span: Duration) {
        let is_swapped = cargo == Cargo::Urgent || self.scheme.swaps_readings();
        if is_swapped && !self.flows.is_empty() && !self.relay.partners.is_empty() {
            (self.now() + span).bring_forward(&mut self.relay.swaps[cargo as usize].review_at);
        }
    }

    /// Sends a manifest to each place that is not answering one, if there is anything to list.
    pub(super) fn review_swaps(&mut self, cargo: Cargo) {
        let now = self.now();
        let partners = self.relay.partners.iter().filter(|&(&peer, _)| self.trades_in(cargo, peer));
        let mut nearest_first: Vec<_> =
            partners.map(|(&peer, one)| (one.way.len(), peer, one.place(peer, cargo))).collect();
        nearest_first.sort_unstable();
        for (_, peer, place) in nearest_first {
            let awaited = self.relay.swaps[cargo as usize].by_place.get(&place).and_then(|swap| swap.awaited);
            let has_left = awaited.is_some_and(|awaited| !self.trades_in(cargo, awaited));
            if let Some(swap) = self.relay.swaps[cargo as usize].by_place.get_mut(&place) {
                swap.in_reach_at = now;
                if swap.idle_at > now && !has_left {
                    let idle_in = swap.idle_at - now;
                    self.review_swaps_within(cargo, idle_in);
                    continue;
                }
                if let Some(silent) = awaited.and_then(|awaited| self.relay.partners.get_mut(&awaited)) {
                    silent.is_silent = true;
                }
                swap.abandon();
            }
            if self.relay.partners.get(&peer).is_some_and(|one| !one.is_silent || self.router.route(peer).is_some())
                && let Some(manifest) = self.next_page(peer, cargo)
            {
                self.send_manifest(peer, place, manifest);
            }
        }
    }

    pub(super) fn forget_old_swaps(&mut self) {
        let now = self.now();
        self.relay.wants.forget_old(now);
        for swaps in &mut self.relay.swaps {
            swaps.by_place.retain(|_, swap| {
                swap.offered.retain(|id, pieces| {
                    *pieces = self.flows.get(id).map(|flow| flow.held().intersection(pieces)).unwrap_or_default();
                    !pieces.is_empty()
                });
                now - swap.in_reach_at < REMEMBER_FOR && (!swap.offered.is_empty() || swap.idle_at > now)
            });
        }
    }

    pub(super) fn hear_want(&mut self, peer: NodeId, want: Want) -> Option<()> {
        let (now, partner, Want { cargo, is_full, .. }) = (self.now(), self.relay.partners.get(&peer)?, &want);
        let (cargo, is_full, place) = (*cargo, *is_full, partner.place(peer, *cargo));
        let window = self.neighbours.get(partner.way.get(1)?)?.bytes_in(WINDOW);
        let swap =
            self.relay.swaps[cargo as usize].by_place.get_mut(&place).filter(|swap| swap.awaited == Some(peer))?;
        if want.serial != swap.serial {
            swap.late_wants = MOST_DOUBLINGS.min(swap.late_wants + 1);
            swap.idle_at = swap.idle_at.max(now + swap.patience());
            return None;
        }
        let settled: Vec<Lot> =
            want.settled.iter().filter_map(|&at| swap.listed.get(usize::from(at)).cloned()).collect();
        swap.take_want(want, now);
        swap.fill_window(&self.flows, window);
        let (copies, more_is_requested) = (swap.sent.clone(), !swap.requested.is_empty());
        self.send_copies(peer, copies);
        self.clear_from_depot(&settled);
        let next = match more_is_requested {
            true => Some(Manifest { cargo, ..Manifest::default() }),
            false => self.next_page(peer, cargo).filter(|_| !is_full),
        };
        match next {
            Some(manifest) => self.send_manifest(peer, place, manifest),
            // The last window is not worth a question of its own.
            None => self.relay.swaps[cargo as usize].by_place.get_mut(&place).map(|swap| swap.sent.clear()),
        }
    }

    fn send_manifest(&mut self, peer: NodeId, place: NodeId, manifest: Manifest) -> Option<()> {
        let (now, swaps) = (self.now(), &mut self.relay.swaps[manifest.cargo as usize]);
        manifest.pieces.0.iter().for_each(|(id, pieces)| swaps.note_offered(place, *id, pieces, now));
        let swap = swaps.open(place, now);
        swap.listed.clone_from(&manifest.pieces.0);
        (swap.awaited, swap.serial, swap.idle_at) = (Some(peer), swap.serial.wrapping_add(1), now + swap.patience());
        let manifest = Manifest { serial: swap.serial, ..manifest };
        self.review_swaps_within(manifest.cargo, ANSWER_WITHIN);
        self.send_parcel(peer, Contents::Manifest(manifest))
    }
}
