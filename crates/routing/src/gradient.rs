//! The gradient toward one destination, kept free of loops by Babel's feasibility rule (RFC 8966).

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role};
use smallvec::SmallVec;

use crate::gossip::{Distance, Serial};
use crate::{Hop, cost};

/// A request that is repeated waits twice as long each time, since lateness must not add to what a node sends.
const FIRST_RETRY: Duration = Duration::from_secs(2);
/// As a multiple of the first.
const LONGEST_RETRY: u32 = 8;
/// In rounds a request waits for turns, and a repeat would only queue behind it.
const SLOWER_IN_ROUNDS: u32 = 6;
/// A lost route that a refresh may restore is not retracted for this long, which spares all that lie behind it.
const MENDED_WITHIN: Duration = Duration::from_millis(300);
/// On a slow route, those two last as long as these many bytes would take along it, up to a limit.
const RETRY_BYTES: u64 = 2000;
const MENDING_BYTES: u64 = 500;
const MOST_STRETCH: u32 = 16;

/// By then every neighbour has heard an advert, or its meeting has ended.
const SURELY_HEARD_AFTER: Duration = Duration::from_secs(60);

/// What one neighbour advertises.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Candidate {
    pub via: NodeId,
    pub advertised: Distance,
    pub link_cost: u32,
}

impl Candidate {
    pub fn distance(&self) -> Distance {
        Distance { cost: cost::sum(self.advertised.cost, self.link_cost), ..self.advertised }
    }

    fn time_for(&self, bytes: u64, least: Duration) -> Duration {
        // A link's cost may include a penalty, which takes no time.
        Hop { via: self.via, cost: self.advertised.cost }.airtime(bytes).clamp(least, least * MOST_STRETCH)
    }
}

/// A refresh that this node has asked for, or passed on.
#[derive(Clone, Copy, Debug)]
struct Request {
    serial: Serial,
    via: NodeId,
    at: Instant,
    patience: Duration,
}

#[derive(Debug)]
pub(crate) struct Gradient {
    pub role: Role,
    pub candidates: SmallVec<[Candidate; 2]>,
    pub selected: Option<Candidate>,
    /// Whether this is among the nearest few of its role, which are all that a node passes on.
    pub exported: bool,
    /// Neighbours that wait for a newer serial, and which.
    pub refresh_owed: SmallVec<[(NodeId, Serial); 2]>,
    pub changed_at: Instant,
    /// Its next hop is met in rounds, where a faint link wastes the air of all who hear it, however long the route is.
    pub is_in_rounds: bool,
    /// The neighbours that were downhill when that was last worked out, the best first.
    pub downhill: SmallVec<[NodeId; 4]>,
    /// The best that this node has advertised. A neighbour that beats it cannot be routing through here.
    best_advertised: Option<Distance>,
    /// The best that it has advertised since some time, while it [looks further](Self::look_further).
    best_since: Option<(Distance, Instant)>,
    last_refresh: Option<Request>,
    /// The cost of the route that has just been lost, and when to admit the loss.
    mending: Option<(u32, Instant)>,
}

impl Gradient {
    pub fn new(role: Role, now: Instant) -> Self {
        Self {
            role,
            candidates: SmallVec::new(),
            selected: None,
            exported: false,
            refresh_owed: SmallVec::new(),
            changed_at: now,
            is_in_rounds: false,
            downhill: SmallVec::new(),
            best_advertised: None,
            best_since: None,
            last_refresh: None,
            mending: None,
        }
    }

    pub fn forget(&mut self, via: NodeId) -> bool {
        let before = self.candidates.len();
        self.candidates.retain(|candidate| candidate.via != via);
        self.candidates.len() < before
    }

    pub fn feasible(&self) -> impl Iterator<Item = &Candidate> {
        self.candidates.iter().filter(|one| self.best_advertised.is_none_or(|best| one.advertised.beats(best)))
    }

    /// Picks the cheapest feasible candidate, but stays with the present one unless it is clearly worse.
    pub fn select(&mut self, now: Instant) {
        let lost = self
            .selected
            .map(|selected| (selected.distance().cost, now + selected.time_for(MENDING_BYTES, MENDED_WITHIN)));
        let present = self.selected.map(|selected| selected.via);
        let handicapped = |one: &&Candidate| {
            let (terms, price) = (cost::terms(one.distance().cost), u64::from(cost::price(one.distance().cost)));
            let margin = if self.is_in_rounds { u64::from(cost::price(one.link_cost)).min(price) } else { price };
            (terms, if Some(one.via) == present { price * 10 - margin } else { price * 10 }, one.via)
        };
        self.selected = self.feasible().min_by_key(handicapped).copied();
        let may_mend = self.selected.is_none() && self.starved().is_some();
        self.mending = lost.or(self.mending).filter(|&(_, until)| may_mend && until > now);
        self.changed_at = now;
    }

    pub fn is_mending(&self) -> bool {
        self.mending.is_some()
    }

    /// What the neighbours take the route to cost.
    pub fn cost(&self) -> Option<u32> {
        self.selected.map(|selected| selected.distance().cost).or(self.mending.map(|(cost, _)| cost))
    }

    /// The selected candidate, then the others that are nearer than this node and not much dearer.
    pub fn ways(&self) -> impl Iterator<Item = &Candidate> {
        self.selected.iter().flat_map(move |best| {
            let cost = best.distance().cost;
            let is_near = move |one: &&Candidate| {
                one.via != best.via
                    && one.advertised.cost < cost
                    && one.distance().cost <= cost::sum(cost, cost::price(cost) / 2)
            };
            std::iter::once(best).chain(self.feasible().filter(is_near))
        })
    }

    pub fn note_advertised(&mut self, distance: Distance) {
        if self.best_advertised.is_none_or(|best| distance.beats(best)) {
            self.best_advertised = Some(distance);
        }
        if let Some((best, _)) = self.best_since.as_mut().filter(|(best, _)| distance.beats(*best)) {
            *best = distance;
        }
    }

    /// Forgets the adverts that no neighbour can still go by, which unlocks routes with no new serial. Returns when to call
    /// it again.
    pub fn look_further(&mut self, now: Instant) -> Option<Instant> {
        let present = self.selected?.distance();
        if let Some((best, _)) = self.best_since.take_if(|(_, since)| now - *since >= SURELY_HEARD_AFTER) {
            // Neighbours are not told of small changes.
            let told = Distance { cost: cost::half(best.cost), ..best };
            self.best_advertised = self.best_advertised.map(|old| if old.beats(told) { told } else { old });
        }
        Some(self.best_since.get_or_insert((present, now)).1 + SURELY_HEARD_AFTER)
    }

    /// The neighbour and serial that would unlock a much better route than any that is feasible now.
    pub fn starved(&self) -> Option<(NodeId, Serial)> {
        let cheapest = self.candidates.iter().min_by_key(|one| (one.distance().cost, one.via))?;
        let much_better = |selected: Candidate| {
            let (new, old) = (cheapest.distance().cost, selected.distance().cost);
            let is_faint = self.is_in_rounds && cost::price(selected.link_cost) / 2 > cost::price(cheapest.link_cost);
            (cost::terms(new), cost::price(new) / 2) < (cost::terms(old), cost::price(old) / 3)
                || is_faint && cost::sum(new, cheapest.link_cost / 2) < old
        };
        let needed = self.best_advertised?.serial.next();
        let locked = self.feasible().all(|one| one.via != cheapest.via);
        (locked && self.selected.is_none_or(much_better)).then_some((cheapest.via, needed))
    }

    /// Whether to send a refresh request now, or trust one that is still on its way.
    pub fn should_request(&mut self, via: NodeId, serial: Serial, is_in_rounds: bool, now: Instant) -> bool {
        let is_alive =
            |last: &Request| now - last.at < last.patience && self.candidates.iter().any(|one| one.via == last.via);
        let covered = self.last_refresh.is_some_and(|last| !serial.is_after(last.serial) && is_alive(&last));
        if !covered {
            let repeated = self.last_refresh.filter(|last| (last.serial, last.via) == (serial, via));
            let way = self.candidates.iter().find(|one| one.via == via);
            let first = way.map_or(FIRST_RETRY, |way| way.time_for(RETRY_BYTES, FIRST_RETRY));
            let first = if is_in_rounds { first * SLOWER_IN_ROUNDS } else { first };
            let patience = repeated.map_or(first, |last| (first * LONGEST_RETRY).min(2 * last.patience));
            self.last_refresh = Some(Request { serial, via, at: now, patience });
        }
        !covered
    }

    /// A refresh that was passed on for others to a neighbour that has since dropped out, and where it must go now.
    pub fn stranded_request(&self) -> Option<(NodeId, Serial)> {
        let (last, selected) = (self.last_refresh?, self.selected?);
        let is_owed = !self.refresh_owed.is_empty() && last.serial.is_after(selected.advertised.serial);
        (is_owed && last.via != selected.via).then_some((selected.via, last.serial))
    }

    /// When to select again even if nothing is heard.
    pub fn review_at(&self, now: Instant) -> Option<Instant> {
        let retry_at = self.starved().and(self.last_refresh).map(|last| last.at + last.patience).filter(|at| *at > now);
        self.mending.map(|(_, until)| until).into_iter().chain(retry_at).min()
    }
}
