//! What a flow should do next, with each neighbour.

use std::cell::Cell;
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Ranges, Role};
use embermesh_routing::{Appetite, Zeal};
use smallvec::SmallVec;

use crate::core::{Core, LinkCall};
use crate::flow::Flow;
use crate::neighbour::{Errand, Neighbour, Tier};
use crate::piece::NO_SHARE;
use crate::wire::Purpose;

const FRESH_FOR_MS: u64 = 28_000;
/// Depth limits rise with age, and are looked at again this often.
const SHARES_REVIEWED_EVERY: Duration = Duration::from_secs(20);
/// Routes need a moment to cross a new link, and copies are only for what has none.
const ROUTES_SETTLE: Duration = Duration::from_millis(300);
/// An island whose carrier has not delivered by now tries its next nearest too.
const SECOND_UPLINK_AFTER: Duration = Duration::from_secs(60);
const HURRIED_BYTES: u64 = 1 << 10;
/// A backlog smaller than this is not worth a detour.
const DETOUR_FROM_BYTES: u64 = 8 << 10;
/// A flow with no pieces is remembered this long, to pass its notices back.
const LINGER: Duration = Duration::from_secs(1800);

pub struct Step {
    pub errand: Errand,
    pub purpose: Purpose,
    pub pieces: Ranges,
    /// Only pieces at least this old may go.
    pub min_age: Duration,
}

/// The facts about a flow that its steps with all neighbours share.
pub struct Outlook<'a> {
    pub core: &'a Core,
    pub id: FlowId,
    pub flow: &'a Flow,
    active: Ranges,
    hops: SmallVec<[NodeId; 4]>,
    to_post: bool,
    pub uplink: Option<NodeId>,
    second_uplink: Option<NodeId>,
    mirror: Option<(NodeId, Ranges)>,
    /// The soonest time at which something that is ruled out now would not be.
    wake_at: Cell<Option<Instant>>,
}

impl<'a> Outlook<'a> {
    pub fn new(core: &'a Core, id: FlowId, flow: &'a Flow) -> Self {
        let hops = core.router.downhill(id.destination);
        let lifts = hops.is_empty() && core.role == Role::Sensor && core.scheme.drains_islands();
        let [uplink, second_uplink] = core.relay.uplinks.map(|via| via.filter(|_| lifts));
        let (active, wake_at) = (flow.active(), Cell::new(None));
        let mut outlook = Self {
            core,
            id,
            flow,
            active,
            hops,
            to_post: core.keyring.is_post(id.destination),
            uplink,
            second_uplink,
            mirror: None,
            wake_at,
        };
        outlook.mirror = outlook.next_mirror();
        outlook
    }

    pub fn next_hop(&self) -> Option<NodeId> {
        self.hops.first().copied()
    }

    /// Whether `at` has come. If not, the flow is planned again when it does.
    pub fn has_come(&self, at: Instant) -> bool {
        let has_come = at <= self.core.now();
        if !has_come {
            self.wake_at.set(Some(self.wake_at.get().map_or(at, |planned| planned.min(at))));
        }
        has_come
    }

    /// Whether the neighbour has not lately refused this flow for this purpose.
    pub fn may_ask(&self, peer: NodeId, purpose: Purpose) -> bool {
        self.flow.dealing(peer).is_none_or(|dealing| self.has_come(dealing.retry_at[purpose as usize]))
    }

    /// How hard to look for the destination, if that is up to this node.
    fn search(&self) -> Option<Zeal> {
        let is_lost = self.hops.is_empty() && !self.active.is_empty();
        let is_owed = is_lost && !self.active.intersection(&self.flow.owed()).is_empty();
        if is_owed || self.core.doubts_route(self.id, self.flow) {
            Some(Zeal::Eager)
        } else {
            is_lost.then_some(Zeal::Patient)
        }
    }

    fn leads_to_carrier(&self, peer: NodeId) -> bool {
        [self.uplink, self.second_uplink].contains(&Some(peer))
    }

    /// A quick way to rule out most neighbours.
    fn may_concern(&self, neighbour: &Neighbour) -> bool {
        let peer = neighbour.node;
        self.hops.contains(&peer)
            || (self.hops.is_empty() && neighbour.may_want_copies)
            || self.leads_to_carrier(peer)
            || self.mirror.as_ref().is_some_and(|(partner, _)| *partner == peer)
            || self.flow.absences.iter().any(|absence| absence.peer == peer)
            || self.flow.dealing(peer).is_some_and(|dealing| !dealing.transfers.is_empty())
    }

    pub fn step(&self, neighbour: &Neighbour, tier: Tier) -> Option<Step> {
        neighbour.greeting.as_ref()?;
        if tier == Tier::Fresh && self.flow.fresh.is_empty() {
            return None;
        }
        let in_tier =
            |pieces: &Ranges| if tier == Tier::Fresh { pieces.intersection(&self.flow.fresh) } else { pieces.clone() };
        let dealing = self.flow.dealing(neighbour.node);
        for transfer in dealing.iter().flat_map(|dealing| &dealing.transfers) {
            let pieces = in_tier(&transfer.wanted);
            if !pieces.is_empty() {
                return Some(Step { errand: Errand::Send, purpose: transfer.purpose, pieces, min_age: Duration::ZERO });
            }
        }
        let attempt = |purpose, pieces: &Ranges, min_age| {
            let mut pieces = in_tier(pieces);
            dealing.iter().flat_map(|dealing| &dealing.transfers).for_each(|transfer| pieces.subtract(&transfer.open));
            if !self.is_old_enough(pieces.first()?, min_age) || !self.may_ask(neighbour.node, purpose) {
                return None;
            }
            // A custodian's few urgent bytes are not worth a round trip at every hop, even if some are duplicates.
            let hurries = tier == Tier::Urgent
                && purpose == Purpose::Forward
                && self.flow.bytes_of(&pieces) < HURRIED_BYTES
                && pieces.intersection(&self.flow.attested.0).is_empty();
            let unshared = pieces.intersection(if hurries { &self.flow.custody } else { &self.flow.unshared });
            let skips_offer =
                !unshared.is_empty() && matches!(purpose, Purpose::Forward | Purpose::Lift | Purpose::Mirror);
            let (errand, pieces) = if skips_offer { (Errand::Send, unshared) } else { (Errand::Offer, pieces) };
            Some(Step { errand, purpose, pieces, min_age })
        };
        let custody = || {
            let (purpose, mut pieces) = self.custody_for(neighbour, tier)?;
            if tier == Tier::Backlog {
                // In a run with older pieces they would lose their place ahead at every later hop.
                pieces.subtract(&self.flow.fresh);
            }
            attempt(purpose, &pieces, Duration::ZERO)
        };
        let mirror = || attempt(Purpose::Mirror, &self.mirror_for(neighbour.node)?, Duration::ZERO);
        let copy = || {
            let (purpose, pieces, min_age) = self.copies_for(neighbour)?;
            attempt(purpose, &pieces, min_age)
        };
        if tier == Tier::Fresh { custody() } else { custody().or_else(mirror).or_else(copy) }
    }

    fn custody_for(&self, neighbour: &Neighbour, tier: Tier) -> Option<(Purpose, Ranges)> {
        let yields = matches!(tier, Tier::Backlog | Tier::Bulk);
        if self.active.is_empty() || (yields && neighbour.holds.contains(&(self.id.destination, self.id.class))) {
            return None;
        }
        if self.uplink == Some(neighbour.node) {
            // A file has so few copies that it gives up its last rather than stay on an island.
            let barred = if self.id.class == Class::Bulk { &self.flow.shareless } else { self.spent() };
            return Some((Purpose::Lift, self.active.without(barred)));
        }
        let best = self.next_hop().filter(|_| self.hops.contains(&neighbour.node))?;
        let best_is_shut = || {
            let holds = |best: &Neighbour| best.holds.contains(&(self.id.destination, self.id.class));
            !self.may_ask(best, Purpose::Forward)
                || (yields && self.core.neighbours.get(&best).is_some_and(|one| holds(one)))
        };

        let is_large = yields && self.flow.bytes_of(&self.active) >= DETOUR_FROM_BYTES;
        let worth_sending = || match self.id.class.is_urgent() {
            true => self.active.clone(),
            false => self.active.intersection(&self.flow.vetted.union(&self.flow.unshared)),
        };
        (neighbour.node == best || is_large || best_is_shut()).then(|| (Purpose::Forward, worth_sending()))
    }

    fn mirror_for(&self, peer: NodeId) -> Option<Ranges> {
        let chosen = self.mirror.as_ref().filter(|(partner, _)| *partner == peer).map(|(_, pieces)| pieces.clone());
        self.reunion(peer).or(chosen)
    }

    fn copies_for(&self, neighbour: &Neighbour) -> Option<(Purpose, Ranges, Duration)> {
        let has_room = || self.id.class.is_urgent() || self.has_come(neighbour.full_until);
        if !self.hops.is_empty() || self.flow.held == self.flow.shareless || !has_room() {
            return None;
        }
        let (core, id) = (self.core, &self.id);
        let appetite = core.scheme.appetite(id, self.to_post, neighbour.encounter()?, core.now());
        let second_uplink = Appetite { min_age: SECOND_UPLINK_AFTER, hand_over: false };
        let appetite = appetite.or(self.leads_to_carrier(neighbour.node).then_some(second_uplink))?;
        let mut lacking = self.flow.sendable().without(&self.flow.shareless);

        if let Some(dealing) = self.flow.dealing(neighbour.node) {
            lacking.subtract(&dealing.has);
        }
        if lacking.is_empty() || !self.has_come(neighbour.met_at + ROUTES_SETTLE + neighbour.round_trip) {
            return None;
        }
        let splittable = lacking.without(self.spent());
        match splittable.is_empty() {
            true => appetite.hand_over.then_some((Purpose::Move, lacking, appetite.min_age)),
            false => Some((Purpose::Copy, splittable, appetite.min_age)),
        }
    }

    /// The pieces at their depth limit. Asking makes the flow wake when the limit may have risen.
    fn spent(&self) -> &Ranges {
        let (spent, reviewed_at) = &self.flow.spent;
        if *spent != self.flow.shareless {
            self.has_come(*reviewed_at + SHARES_REVIEWED_EVERY);
        }
        spent
    }

    fn is_old_enough(&self, seq: u64, min_age: Duration) -> bool {
        let age = || self.flow.get(seq).map_or(0, |held| self.core.clock.age(held.stamp).least);
        min_age.is_zero() || self.has_come(self.core.now() + min_age.saturating_sub(Duration::from_millis(age())))
    }
}

impl Core {
    /// Brings a flow up to date, queues it wherever it has something to send, and sets its alarm.
    pub fn plan(&mut self, id: FlowId) {
        let now = self.now();
        if self.flows.get(&id).is_some_and(|flow| flow.sweep_at.is_some_and(|at| at <= now)) {
            self.sweep(id);
        }
        let wake_at = if id.destination == self.me { self.plan_arrivals(id) } else { self.plan_departures(id) };
        let is_live = id.destination != self.me && self.router.route(id.destination).is_some();
        let Some(flow) = self.flows.get_mut(&id) else { return };
        if flow.held.is_empty() && flow.lingers_until.get_or_insert(now + LINGER) <= &mut { now } {
            flow.dealings.iter_mut().for_each(|dealing| dealing.forget(&Ranges::from(0..u64::MAX)));
        } else if !flow.held.is_empty() {
            flow.lingers_until = None;
        }
        flow.dealings.retain_mut(|dealing| {
            // On a live route, a neighbour that has silently gone must be noticed in seconds.
            let awaited = dealing.transfers.iter().any(|transfer| !transfer.open.is_empty());
            let relied_on = awaited || (is_live && !(dealing.succeeds.is_empty() && dealing.shadows.is_empty()));
            if relied_on != dealing.watched
                && let Some(neighbour) = self.neighbours.get_mut(&dealing.peer)
            {
                dealing.watched = relied_on;
                neighbour.watchers = if relied_on { neighbour.watchers + 1 } else { neighbour.watchers - 1 };
                if neighbour.watchers == usize::from(relied_on) {
                    self.link_calls.push(LinkCall::Watch(dealing.peer, relied_on));
                }
            }
            relied_on || !dealing.is_idle(now)
        });
        let is_over = flow.held.is_empty() && flow.dealings.is_empty();
        let lingering = flow.lingers_until.map(|until| until.max(now + LINGER / 30));
        let alarm = [wake_at, flow.sweep_at, lingering].into_iter().flatten().min().filter(|_| !is_over);
        if alarm != flow.alarm {
            if let Some(old) = std::mem::replace(&mut flow.alarm, alarm) {
                self.alarms.remove(&(old, id));
            }
            self.alarms.extend(alarm.map(|at| (at, id)));
        }
        if is_over {
            self.flows.remove(&id);
        }
    }

    fn plan_departures(&mut self, id: FlowId) -> Option<Instant> {
        self.review_ages(id);
        let (suspicion_at, answer_by) = (self.review_successors(id), self.ask_ahead(id));
        let ripe_at = self.grant_wishes(id);
        let probe_at = self.check_chains(id);
        let flow = self.flows.get(&id).filter(|flow| !flow.held.is_empty())?;
        let outlook = Outlook::new(self, id, flow);
        let mut turns: SmallVec<[(NodeId, Tier, Errand); 4]> = SmallVec::new();
        for neighbour in self.neighbours.values().filter(|neighbour| outlook.may_concern(neighbour)) {
            for &tier in Tier::of(id.class) {
                turns.extend(outlook.step(neighbour, tier).map(|step| (neighbour.node, tier, step.errand)));
            }
        }
        let (wake_at, search) = (outlook.wake_at.get(), outlook.search());
        drop(outlook);
        for (peer, tier, errand) in turns {
            if self.neighbours.get_mut(&peer).is_some_and(|neighbour| neighbour.enlist(tier, errand, id)) {
                self.link_calls.push(LinkCall::Wake(peer, tier.lane()));
            }
        }
        if let Some(zeal) = search {
            self.router.seek(id.destination, self.keyring.is_post(id.destination), zeal, self.clock.now());
        }
        [wake_at, suspicion_at, answer_by, ripe_at, probe_at].into_iter().flatten().min()
    }

    /// Updates what depends on age: which pieces are still fresh, and which may be split again.
    fn review_ages(&mut self, id: FlowId) {
        let now = self.now();
        let Some(flow) = self.flows.get_mut(&id) else { return };
        let age = |stamp| self.clock.age(stamp).least;
        let stale = flow.among(&flow.fresh).take_while(|held| age(held.stamp) >= FRESH_FOR_MS).last();
        if let Some(seq) = stale.map(|held| held.seq) {
            flow.fresh.remove(0..seq + 1);
        }
        if now >= flow.spent.1 + SHARES_REVIEWED_EVERY {
            let waiting = flow.spent.0.without(&flow.shareless);
            let may_split =
                |held: &&crate::flow::Held| may_split(self.tuning.policy, id.class, held.depth, age(held.stamp));
            let freed: Ranges = flow.among(&waiting).filter(may_split).map(|held| held.seq).collect();
            flow.spent = (flow.spent.0.without(&freed), now);
        }
    }
}

pub fn may_split(policy: embermesh_routing::Policy, class: Class, depth: u8, age_ms: u64) -> bool {
    depth != NO_SHARE && policy.depth_limit(class, Duration::from_millis(age_ms)).is_none_or(|limit| depth < limit)
}
