//! Where the copying stands with each [place](super::partners::Partner::place).
//!
//! Each manifest follows the parcels that the last one called for, and nothing more is sent until it is answered. So the
//! sensors between two hubs never queue more than a window.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use embermesh_bundle::{Backoff, FlowId, Instant, NodeId, Ranges};
use embermesh_wire::PatternName;
use embermesh_wire::parcel::{Lot, Manifest, Want};

use super::search::Search;
use crate::flow::{Flow, Flows};
use crate::relay::view::View;

/// How long a want list is first waited for. That doubles whenever one comes too late, as the way may be slow.
const ANSWER_WITHIN: Backoff = Backoff::from_secs(5, 40);
const FULL_FOR: Duration = Duration::from_secs(60);
/// How long after a place was last in reach it is remembered what it has.
const REMEMBER_FOR: Duration = Duration::from_secs(600);
/// The last parcels of a swap may be lost, and a partner may drop its copies, so in the end everything is listed again.
const BELIEVED_FOR: Duration = Duration::from_secs(1800);
const MOST_PLACES: usize = 256;

#[derive(Default)]
pub struct Swap {
    /// What it has, or is about to be given.
    offered: BTreeMap<FlowId, Ranges>,
    /// It must be told whenever `offered` shrinks.
    search: RefCell<Search>,
    /// The stages that a piece goes through until a want list shows that it has arrived.
    listed: Vec<Lot>,
    requested: VecDeque<Lot>,
    sent: Vec<Lot>,
    /// Those that it has of the requested flows.
    pub known_patterns: Vec<PatternName>,
    /// Who owes a want list, and for which manifest.
    awaited: Option<NodeId>,
    serial: u8,
    late_wants: u32,
    round_trip: Duration,
    /// When to give up on that want list, or to try again after a refusal.
    idle_at: Instant,
    in_reach_at: Instant,
    opened_at: Instant,
}

impl Swap {
    pub fn note_offered(&mut self, id: FlowId, pieces: &Ranges) {
        self.offered.entry(id).or_default().add(pieces);
    }

    /// Numbers a manifest that is about to go, and returns when to give up on its answer.
    pub fn list(&mut self, now: Instant, peer: NodeId, round_trip: Duration, manifest: &mut Manifest) -> Instant {
        self.round_trip = round_trip;
        manifest.pieces.0.iter().for_each(|(id, pieces)| self.note_offered(*id, pieces));
        self.listed.clone_from(&manifest.pieces.0);
        (self.awaited, self.serial, self.idle_at) = (Some(peer), self.serial.wrapping_add(1), now + self.patience());
        manifest.serial = self.serial;
        self.idle_at
    }

    /// The place is in reach. Returns until when it must be left alone, if it must.
    pub fn poll_busy(&mut self, now: Instant, is_there: impl Fn(NodeId) -> bool) -> Option<Instant> {
        self.in_reach_at = now;
        (self.idle_at > now && self.awaited.is_none_or(is_there)).then_some(self.idle_at)
    }

    /// If a want list is still owed, makes all that is not known to have arrived due again, and returns who owed it.
    pub fn abandon(&mut self) -> Option<NodeId> {
        let (listed, requested, sent) =
            (std::mem::take(&mut self.listed), std::mem::take(&mut self.requested), std::mem::take(&mut self.sent));
        let silent = self.awaited.take()?;
        for (id, pieces) in listed.into_iter().chain(requested).chain(sent) {
            self.offered.entry(id).or_default().subtract(&pieces);
            self.search.get_mut().handle_change(id);
        }
        Some(silent)
    }

    /// Returns the lots that it calls settled, or `None` if it is not the answer that is awaited.
    pub fn handle_want(&mut self, now: Instant, peer: NodeId, want: Want, known: Vec<PatternName>) -> Option<Vec<Lot>> {
        self.awaited.filter(|&awaited| awaited == peer)?;
        if want.serial != self.serial {
            self.late_wants = self.late_wants.saturating_add(1);
            self.idle_at = self.idle_at.max(now + self.patience());
            return None;
        }
        let settled = want.settled.iter().filter_map(|&at| self.listed.get(usize::from(at)).cloned()).collect();
        let as_listed = |(id, wanted): Lot| {
            let (_, listed) = self.listed.iter_mut().find(|(listed, _)| *listed == id)?;
            Some((id, listed.extract(&wanted)))
        };
        let requested: Vec<Lot> = want.pieces.0.into_iter().filter_map(as_listed).collect();
        self.sent.clear();
        if self.requested.is_empty() {
            self.known_patterns = known;
        }
        if want.is_full {
            self.abandon();
        }
        self.listed.clear();
        self.requested.extend(requested);
        (self.awaited, self.idle_at) = (None, if want.is_full { now + FULL_FOR } else { now });
        Some(settled)
    }

    /// Takes about `bytes` of what is requested, to be sent.
    pub fn fill_window(&mut self, flows: &Flows, mut bytes: u64) -> Vec<Lot> {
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
        self.sent.clone()
    }

    pub fn has_requests(&self) -> bool {
        !self.requested.is_empty()
    }

    fn patience(&self) -> Duration {
        ANSWER_WITHIN.wait(self.late_wants).max(self.round_trip)
    }
}

/// The swaps of one kind of cargo, by place.
#[derive(Default)]
pub struct Swaps(BTreeMap<NodeId, Swap>);

impl Swaps {
    pub fn get_mut(&mut self, place: NodeId) -> Option<&mut Swap> {
        self.0.get_mut(&place)
    }

    pub fn open(&mut self, place: NodeId, now: Instant) -> &mut Swap {
        if self.0.len() >= MOST_PLACES
            && !self.0.contains_key(&place)
            && let Some((&oldest, _)) = self.0.iter().min_by_key(|(_, swap)| swap.in_reach_at)
        {
            self.0.remove(&oldest);
        }
        let swap = self.0.entry(place).or_insert_with(|| Swap { opened_at: now, ..Swap::default() });
        swap.in_reach_at = now;
        swap
    }

    /// What the place has, or is about to be given.
    pub fn offered(&self, place: NodeId, id: &FlowId) -> Option<&Ranges> {
        self.0.get(&place)?.offered.get(id)
    }

    /// Goes on with the place's [`Search`].
    pub fn search<T>(&self, place: NodeId, flows: &Flows, entry: impl Fn(FlowId, &Flow) -> Option<T>) -> Vec<T> {
        match self.0.get(&place) {
            Some(swap) => swap.search.borrow_mut().find(flows, entry),
            None => Search::default().find(flows, entry),
        }
    }

    /// The flow may have something new to list.
    pub fn handle_change(&mut self, id: FlowId) {
        self.0.values_mut().for_each(|swap| swap.search.get_mut().handle_change(id));
    }

    /// The place has said afresh what it has.
    pub fn forget_offers(&mut self, place: NodeId) {
        self.0.entry(place).and_modify(|swap| (swap.offered, swap.search) = Default::default());
    }

    pub fn forget_old(&mut self, view: &View) {
        self.0.retain(|_, swap| {
            swap.offered.retain(|id, pieces| {
                *pieces = view.flows.get(id).map(|flow| flow.held().intersection(pieces)).unwrap_or_default();
                !pieces.is_empty()
            });
            swap.search.take();
            let is_of_use = !swap.offered.is_empty() && view.now - swap.opened_at < BELIEVED_FOR;
            view.now - swap.in_reach_at < REMEMBER_FOR && (is_of_use || swap.idle_at > view.now)
        });
    }
}
