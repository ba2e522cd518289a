//! What a flow has for one neighbour now: custody, a second disk or a copy.

mod lifts;

use std::cell::Cell;
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Ranges, Role};
use embermesh_routing::{Demand, LATE};
use embermesh_wire::{Purpose, Queue, leaf_takes};
use smallvec::SmallVec;

use super::any_post;
use super::mirror::MIRROR_AFTER_MS;
use super::plan::SHARES_REVIEWED_EVERY;
use super::rush::Rush;
use super::view::{ROUTES_SETTLE, View};
use crate::expiring::DatedRanges;
use crate::flow::Flow;
use crate::neighbour::{Action, Neighbour, Tier};

const HURRIED_BYTES: u64 = 1 << 10;
/// A dozen readings.
const FEW_BYTES: u64 = 4 << 10;
/// A backlog smaller than this is not worth a detour.
const DETOUR_FROM_BYTES: u64 = 8 << 10;
/// A file that needs more airtime than this, over all its hops, waits for its route to last for the excess.
const SHORT_HAUL: Duration = Duration::from_secs(40);
/// Within the 60 s after which a path is promised to be used.
const LONGEST_PROOF: Duration = Duration::from_secs(55);
/// A file that has found no better route by now takes any.
const CHOOSY_FOR: Duration = Duration::from_secs(1200);
/// What is left of the 30 s for a second disk, once a mirror is due.
const COPIED_WITHIN: Duration = Duration::from_secs(18);
/// On a nearer link an offer costs too little of those 30 s to risk sending a duplicate.
const FAR_ROUND_TRIP: Duration = Duration::from_secs(1);

pub struct Step {
    pub action: Action,
    pub purpose: Purpose,
    pub pieces: Ranges,
    /// Only pieces at least this old may go.
    pub min_age: Duration,
    is_further: bool,
}

/// The facts about a flow that its steps with all neighbours share.
pub struct Outlook<'a> {
    pub view: &'a View<'a>,
    pub id: FlowId,
    pub flow: &'a Flow,
    active: Ranges,
    hops: SmallVec<[NodeId; 4]>,
    /// Its destination, or the likeliest of them.
    pub(super) first_choice: NodeId,
    to_post: bool,
    /// Its destination is in earshot and is being called, or its route is expected back, so no other way is sought or taken just yet.
    awaits_meeting: bool,
    pub uplink: Option<NodeId>,
    pub(super) mirror: Option<(NodeId, Ranges)>,
    /// What is due for a mirror, and no neighbour will take.
    pub(super) unmirrored: Ranges,
    /// At their destination, what goes as a spare for want of a mirror.
    pub(super) spare: Option<(NodeId, Ranges)>,
    /// The soonest time at which something that is ruled out now would not be.
    wake_at: Cell<Option<Instant>>,
}

impl<'a> Outlook<'a> {
    pub fn new(view: &'a View<'a>, id: FlowId, flow: &'a Flow) -> Self {
        let mut hops = view.router.downhill_of(id);
        let lifts = hops.is_empty() && view.role == Role::Sensor && view.scheme.drains_islands();
        let (active, wake_at) = (flow.active(), Cell::new(None));
        if any_post::has_one_way(id, flow, &active) {
            hops.truncate(1);
        }
        let mut outlook = Self {
            view,
            id,
            flow,
            active,
            hops,
            first_choice: any_post::first_choice(view, id),
            to_post: view.keyring.is_post(id.destination),
            awaits_meeting: false,
            uplink: None,
            mirror: None,
            unmirrored: Ranges::default(),
            spare: None,
            wake_at,
        };
        let is_unmet = |_: &&Instant| !view.neighbours.contains_key(&outlook.first_choice);
        let called = view.ways.called.get(&outlook.first_choice).filter(is_unmet);
        outlook.awaits_meeting = called.is_some_and(|&until| !outlook.has_come(until));
        if outlook.awaits_meeting {
            outlook.hops.clear();
        } else if view.ways.rushes.of(id, view.now).and_then(Rush::mended_by).is_some_and(|by| !outlook.has_come(by)) {
            outlook.awaits_meeting = true;
            outlook.choose_mirror();
        } else {
            let informant = || view.way_of_news(id.destination).filter(|&(_, from)| outlook.has_come(from));
            let uplink = lifts.then(|| view.ways.uplink().or_else(|| Some(informant()?.0))).flatten();
            let is_late = || outlook.active.first().is_some_and(|first| outlook.is_old_enough(first, LATE));
            let far_way = view.ways.way_to_far_carrier().filter(|_| outlook.hops.is_empty() && is_late());
            outlook.uplink = uplink.or(far_way).filter(|_| !outlook.awaits_mending());
            outlook.choose_mirror();
        }
        outlook
    }

    /// The nearest carrier may be back where a task came from, and going there would undo its way along a long chain.
    fn awaits_mending(&self) -> bool {
        let follows_trail = self.id.class.is_urgent() && !self.to_post;
        follows_trail && self.view.router.mended_by(self.id.destination).is_some_and(|by| !self.has_come(by))
    }

    pub fn next_hop(&self) -> Option<NodeId> {
        self.hops.first().copied()
    }

    /// Whether `at` has come. If not, the flow is planned again when it does.
    pub fn has_come(&self, at: Instant) -> bool {
        let has_come = at <= self.view.now();
        if !has_come {
            self.wake_at.set(Some(self.wake_at.get().map_or(at, |planned| planned.min(at))));
        }
        has_come
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.wake_at.get()
    }

    /// Whether the link takes this flow, and the neighbour has not lately refused it for this purpose.
    pub fn may_ask(&self, peer: NodeId, purpose: Purpose) -> bool {
        let suits = |one: &Neighbour| !one.is_leaf() || purpose == Purpose::Forward && leaf_takes(peer, self.id);
        self.view
            .neighbours
            .get(&peer)
            .is_none_or(|neighbour| neighbour.bar().admits(self.id.class) && suits(neighbour))
            && self.flow.exchange(peer).is_none_or(|exchange| self.has_come(exchange.refusals.retry_at(purpose)))
    }

    /// How hard to look for the destination, if that is up to this node.
    pub fn demand(&self) -> Option<Demand> {
        let is_lost = self.hops.is_empty() && !self.awaits_meeting && !self.active.is_empty();
        let is_owed = is_lost && !self.active.intersection(&self.flow.owed()).is_empty();
        let was_under_way = || {
            self.id.source == self.view.me
                || !self.active.intersection(&self.flow.relay.still_wanted).is_empty()
                || self.view.router.mended_by(self.id.destination).is_some_and(|by| by > self.view.now)
        };
        let is_on_quick_modems = self.view.modem_frame.is_some() && self.view.slowness(self.id.destination) == 1;
        let is_pressing = is_owed && (!is_on_quick_modems || was_under_way());
        if is_pressing || self.view.doubts_route(self.id, self.flow) {
            Some(Demand::Owed)
        } else if is_owed {
            Some(Demand::Stranded)
        } else {
            // A device does not advertise itself, so only a lookup can bring the notice of what has arrived there.
            let awaits_notice = self.hops.is_empty() && !self.to_post && !self.flow.relay.at_destination.is_empty();
            (is_lost || awaits_notice).then_some(Demand::Spare)
        }
    }

    /// A quick way to rule out most neighbours.
    pub fn may_concern(&self, neighbour: &Neighbour) -> bool {
        let peer = neighbour.node;
        self.hops.contains(&peer)
            || (self.hops.is_empty() && (neighbour.may_want_copies || self.last_resort(neighbour).is_some()))
            || self.may_carry_past_stall(neighbour)
            || self.uplink == Some(peer)
            || self.mirror.iter().chain(&self.spare).any(|(partner, _)| *partner == peer)
            || self.flow.relay.absences.iter().any(|absence| absence.peer == peer)
            || self.flow.exchange(peer).is_some_and(|exchange| !exchange.transfers.is_empty())
    }

    pub fn step(&self, neighbour: &Neighbour, tier: Tier) -> Option<Step> {
        neighbour.last_hello.as_ref().filter(|_| neighbour.bar().admits(self.id.class))?;
        if tier == Tier::Fresh && self.flow.relay.fresh.is_empty() {
            return None;
        }
        let in_tier = |pieces: &Ranges| {
            if tier == Tier::Fresh { pieces.intersection(&self.flow.relay.fresh) } else { pieces.clone() }
        };
        let step = |action, purpose, pieces, min_age| {
            let is_further = self.is_further_copy(neighbour, purpose, &pieces);
            Step { action, purpose, pieces, min_age, is_further }
        };
        let exchange = self.flow.exchange(neighbour.node);
        for transfer in exchange.iter().flat_map(|exchange| &exchange.transfers) {
            let pieces = in_tier(&transfer.wanted);
            if !pieces.is_empty() {
                return Some(step(Action::Send, transfer.purpose, pieces, Duration::ZERO));
            }
        }
        let attempt = |purpose, pieces: &Ranges, min_age| {
            let mut pieces = in_tier(pieces);
            exchange
                .iter()
                .flat_map(|exchange| &exchange.transfers)
                .for_each(|transfer| pieces.subtract(&transfer.open));
            if !self.is_old_enough(pieces.first()?, min_age) || !self.may_ask(neighbour.node, purpose) {
                return None;
            }
            let unasked = self.needing_no_offer(neighbour, purpose, &pieces);
            // A later task that went first could take the room that the earlier one needs.
            let must_offer = unasked.is_empty() || (self.id.class.is_urgent() && unasked.first() > pieces.first());
            let (action, pieces) = if must_offer { (Action::Offer, pieces) } else { (Action::Send, unasked) };
            Some(step(action, purpose, pieces, min_age))
        };
        let custody = || {
            let (purpose, mut pieces) = self.custody_for(neighbour, tier)?;
            if tier == Tier::Backlog {
                // In a run with older pieces they would lose their place ahead at every later hop.
                pieces.subtract(&self.flow.relay.fresh);
            }
            let Some(exchange) = exchange.filter(|_| purpose == Purpose::Forward) else {
                return attempt(purpose, &pieces, Duration::ZERO);
            };
            if !exchange.refusals.put_off.pieces.is_empty() && !self.has_come(exchange.refusals.put_off.at) {
                pieces.subtract(&exchange.refusals.put_off.pieces);
            }
            let (refusals, offer) = (&exchange.refusals, |pieces: &Ranges| attempt(purpose, pieces, Duration::ZERO));
            if let Some(unproven) = &refusals.unproven {
                unproven.hold_back(&mut pieces, self.flow, |at| self.has_come(at));
            }
            let (aside, probes) =
                refusals.aside.with_probes(&pieces, || exchange.open(Purpose::moves_custody), |at| self.has_come(at));
            let blocked = refusals.blocked(self.view.now());
            if aside.is_empty() && blocked.is_empty() {
                return offer(&pieces);
            }
            let may_retry = self.has_come(refusals.retry_blocked_at());
            let retry = |refused: &Ranges| may_retry.then(|| offer(&pieces.intersection(refused)))?;
            let others = in_tier(&pieces.without(&aside));
            // A relay judges an offer by its first piece, so each probe goes alone.
            let probe = probes.into_iter().flatten().find_map(|seq| retry(&(seq..seq + 1).into()));
            if probe.is_some() || blocked.is_empty() {
                return probe.or_else(|| offer(&others));
            }
            let overtaking = self.flow.overtaking(self.id, exchange, &others, &blocked);
            let retry_blocked = || retry(&blocked.without(&aside));
            // Later tasks may be refused for want of the blocked ones, and each refusal would use up the turn.
            match overtaking.intersection(refusals.no_room()).is_empty() {
                true => offer(&overtaking).or_else(retry_blocked),
                false => retry_blocked().or_else(|| offer(&overtaking)),
            }
        };
        let mirror = || attempt(Purpose::Mirror, &self.mirror_for(neighbour.node)?, Duration::ZERO);
        if self.view.keyring.is_for_me(self.id) {
            let spare = self.spare.as_ref().filter(|(peer, _)| *peer == neighbour.node);
            let spare = || attempt(Purpose::Copy, &spare?.1, Duration::ZERO);
            let onward = || attempt(Purpose::Forward, &self.to_pass_on(neighbour)?, Duration::ZERO);
            return (tier != Tier::Fresh).then(|| onward().or_else(mirror).or_else(spare))?;
        }
        let copy = || {
            let (purpose, pieces, min_age) = self.copies_for(neighbour)?;
            attempt(purpose, &pieces, min_age)
        };
        let last_resort = || {
            let min_age = self.last_resort(neighbour)?;
            attempt(Purpose::Copy, &self.lacked_by(neighbour), min_age)
        };
        if tier == Tier::Fresh { custody() } else { custody().or_else(mirror).or_else(copy).or_else(last_resort) }
    }

    /// The age from which a neighbour gets copies as a [last resort](super::ways).
    fn last_resort(&self, neighbour: &Neighbour) -> Option<Duration> {
        let is_lost = self.hops.is_empty() && !self.awaits_meeting;
        let terms = is_lost.then(|| self.view.last_resort(self.id, neighbour))??;
        self.has_come(terms.from).then_some(terms.min_age)
    }

    /// The tiers in which a step that was found for `tier` waits.
    pub fn ranks(&self, tier: Tier, step: &Step) -> impl Iterator<Item = Tier> + use<> {
        let is_spare = self.hops.is_empty() && matches!(step.purpose, Purpose::Copy | Purpose::Move);
        let is_only_copy = (self.id.class == Class::Reading || (self.id.class == Class::Bulk && !is_spare))
            && self.id.source == self.view.me
            && !step.pieces.intersection(&self.flow.on_one_disk()).is_empty();
        let usual = match tier {
            Tier::Urgent if is_spare => Tier::Spare,
            // Until a file has its second disk, it takes turns with older readings.
            Tier::Bulk if is_only_copy => Tier::Backlog,
            Tier::Backlog if step.is_further => Tier::Further,
            tier => tier,
        };
        std::iter::once(usual).chain(is_only_copy.then_some(Tier::OnlyCopy))
    }

    /// The part of `pieces` that is sent without asking whether the neighbour wants it.
    fn needing_no_offer(&self, neighbour: &Neighbour, purpose: Purpose, pieces: &Ranges) -> Ranges {
        let (flow, exchange) = (self.flow, self.flow.exchange(neighbour.node));
        // In a slow crowd an offer would cost these a whole turn, and nobody in earshot is likely to have them unknown.
        let own_few = || {
            let is_few = self.id.source == self.view.me && flow.bytes_of(pieces) < FEW_BYTES;
            if is_few && self.id.class == Class::Reading {
                pieces.intersection(flow.custody())
            } else {
                Ranges::default()
            }
        };
        let lacks_them = exchange.is_none_or(|exchange| exchange.has.intersection(pieces).is_empty());
        match purpose {
            _ if exchange.is_some_and(|exchange| exchange.refusals.any_for(purpose)) => Ranges::default(),
            Purpose::Move | Purpose::Copy => Ranges::default(),
            Purpose::Mirror if self.view.keyring.is_for_me(self.id) => Ranges::default(),
            // One that roams may have them from a swap, and any may have older ones from an earlier meeting.
            Purpose::Mirror if lacks_them && neighbour.stays_put() => {
                pieces.intersection(&flow.relay.sole_copy).union(&own_few().intersection(&flow.relay.fresh))
            }
            Purpose::Lift => self.lifted_unasked(neighbour, pieces),
            Purpose::Mirror => pieces.intersection(&flow.relay.sole_copy),
            Purpose::Forward => {
                // A custodian's few bytes are not worth a round trip at every hop, even if some are duplicates.
                let few = if self.id.class.is_urgent() {
                    HURRIED_BYTES
                } else {
                    neighbour.bytes_in(neighbour.round_trip / 64)
                };
                let is_welcome = exchange.is_none_or(|exchange| !exchange.refusals.any())
                    && pieces.intersection(&flow.relay.attested.pieces).is_empty();
                let hurries = is_welcome && flow.bytes_of(pieces) < few;
                let mut unasked = pieces.intersection(if hurries { flow.custody() } else { &flow.relay.sole_copy });
                if is_welcome {
                    // A mirror in earshot leaves them to their source.
                    let own = own_few();
                    flow.relay.exchanges.iter().for_each(|partner| unasked.add(&partner.mirrors.intersection(&own)));
                    unasked.add(&self.not_worth_an_offer(neighbour, pieces));
                }
                if lacks_them {
                    unasked.add(&pieces.intersection(&flow.relay.cleared.at(self.view.now())));
                }
                unasked
            }
        }
    }

    /// Over a far link, a source's only copies of readings, if all of them take less air than an offer takes time.
    fn not_worth_an_offer(&self, neighbour: &Neighbour, pieces: &Ranges) -> Ranges {
        let is_own = self.id.source == self.view.me && self.id.class == Class::Reading;
        if !is_own || neighbour.round_trip < FAR_ROUND_TRIP || neighbour.contenders > 0 {
            return Ranges::default();
        }
        let only_copies = self.flow.on_one_disk();
        let is_few = self.flow.bytes_of(&only_copies) <= neighbour.bytes_in(neighbour.round_trip);
        if is_few { pieces.intersection(&only_copies) } else { Ranges::default() }
    }

    fn custody_for(&self, neighbour: &Neighbour, tier: Tier) -> Option<(Purpose, Ranges)> {
        let yields = matches!(tier, Tier::Backlog | Tier::Bulk);
        let is_held_by =
            |one: &Neighbour| tier != Tier::Urgent && one.holds.contains(&Queue::of(self.id, tier == Tier::Fresh));
        if self.active.is_empty() {
            return None;
        }
        if is_held_by(neighbour) {
            let is_last_disk = tier == Tier::Bulk && self.passes_hold_of(neighbour);
            return is_last_disk.then(|| (Purpose::Forward, self.active.intersection(&self.unmirrored)));
        }
        if self.uplink == Some(neighbour.node) {
            let pieces = self.worth_carrying(neighbour.node, self.active.without(&self.grounded()));
            return Some((Purpose::Lift, self.next_to_lift(neighbour, pieces)));
        }
        let best = self.next_hop().filter(|_| self.hops.contains(&neighbour.node))?;
        let rush = self
            .view
            .ways
            .rushes
            .of(self.id, self.view.now)
            .filter(|_| best != self.first_choice && self.view.talk.is_on_a_fast_radio(best));
        if tier == Tier::Bulk && !self.is_route_proven()
            || rush.is_some_and(|rush| !self.has_come(rush.first_turn_at()))
        {
            return None;
        }
        let best_holds = || self.view.neighbours.get(&best).is_some_and(|one| is_held_by(one));
        let best_refuses = || !self.may_ask(best, Purpose::Forward);
        let is_large = yields && self.flow.bytes_of(&self.active) >= DETOUR_FROM_BYTES;
        let worth_sending = || match self.id.class.is_urgent() {
            true => self.active.without(&self.flow.only_cached().without(&self.flow.relay.still_wanted)),
            false if neighbour.node == self.first_choice && self.flow.relay.rush.is_some() => self.ready(),
            false => self.ready().intersection(&self.flow.relay.still_wanted.union(&self.flow.relay.sole_copy)),
        };
        // In a rush all ways end on the post's channel, and a detour would only take more of it.
        let may_detour = self.flow.relay.rush.is_none();
        (neighbour.node == best || (may_detour && is_large) || best_refuses() || (may_detour && best_holds()))
            .then(|| (Purpose::Forward, worth_sending()))
    }

    /// The active pieces that are not waiting for their route to last.
    fn ready(&self) -> Ranges {
        let waiting = self.view.waiting_backlog(self.id, self.flow).filter(|&(_, until)| !self.has_come(until));
        self.active.without(&waiting.unwrap_or_default().0)
    }

    /// A hold stops no mirror, and a file's destination may be the only second disk that it can have. But the backlog that the
    /// hold protects can be on one disk too. So the file first waits as it would for a mirror, and goes only if that saves it soon.
    fn passes_hold_of(&self, neighbour: &Neighbour) -> bool {
        let most_bytes = neighbour.spare_air.most_bytes_in(COPIED_WITHIN).unwrap_or(0);
        (self.id.source, self.first_choice) == (self.view.me, neighbour.node)
            && self.flow.bytes_of(&self.unmirrored) <= most_bytes
            && self.has_come(neighbour.met_at + Duration::from_millis(MIRROR_AFTER_MS))
    }

    /// The pieces that have used their copies, and may not leave this island.
    fn grounded(&self) -> Ranges {
        match self.id.class {
            // A file has so few copies that it gives up its last rather than stay.
            Class::Bulk => {
                self.flow.relay.no_share.without(&self.late(&self.flow.relay.no_share.intersection(&self.flow.owed())))
            }
            // Carriers that are full or far can use up any share, so one that is owed still goes, with none.
            Class::Reading if self.view.scheme.swaps_readings() => self.spent().without(&self.flow.owed()),
            _ => self.spent().without(&self.flow.needing_no_share(self.id)),
        }
    }

    /// A file is stranded on sensors if its route ends halfway, and a carrier that roams may soon have a shorter one.
    fn is_route_proven(&self) -> bool {
        let (view, post) = (self.view, self.first_choice);
        let route = view.router.route(post).filter(|hop| hop.via != post && view.role.is_carrier());
        let (Some(hop), Some(since)) = (route, view.ways.reachable_since(post)) else { return true };
        let proof = hop.airtime(self.flow.bytes_of(&self.active)).saturating_sub(SHORT_HAUL).min(LONGEST_PROOF);
        !view.scheme.is_roaming(view.now())
            || self.has_come(since + proof)
            || self.active.first().is_none_or(|first| self.is_old_enough(first, CHOOSY_FOR))
    }

    fn mirror_for(&self, peer: NodeId) -> Option<Ranges> {
        let chosen = self.mirror.as_ref().filter(|(partner, _)| *partner == peer).map(|(_, pieces)| pieces.clone());
        self.reunion(peer).or(chosen)
    }

    fn copies_for(&self, neighbour: &Neighbour) -> Option<(Purpose, Ranges, Duration)> {
        let is_past_stall = self.may_carry_past_stall(neighbour);
        if !(self.hops.is_empty() || is_past_stall) || self.awaits_meeting || self.is_grounded() {
            return None;
        }
        let (view, id) = (self.view, &self.id);
        let mut rule = view.scheme.copy_rule(id, self.to_post, neighbour.encounter()?, view.now())?;
        if is_past_stall {
            // The scheme takes a post in reach for the best of prospects.
            rule.hand_over_after = Some(Duration::ZERO);
        }
        let mut lacking = self.lacked_by(neighbour);
        let shareless = lacking.extract(&self.flow.relay.no_share);
        if lacking.is_empty() {
            return rule
                .hand_over_after
                .filter(|_| neighbour.role.is_carrier())
                .map(|_| (Purpose::Copy, self.late(&shareless), Duration::ZERO));
        }
        let splittable = lacking.without(self.spent());
        match splittable.is_empty() {
            true => Some((Purpose::Move, lacking, rule.hand_over_after?)),
            false => Some((Purpose::Copy, splittable, rule.min_age)),
        }
    }

    fn is_grounded(&self) -> bool {
        *self.flow.held() == self.flow.relay.no_share && !self.view.outlives_shares(self.id)
    }

    /// Those of `pieces` that have waited so long that they go without a share.
    fn late(&self, pieces: &Ranges) -> Ranges {
        let seqs = self.flow.among(pieces).map(|held| held.seq);
        seqs.take_while(|&seq| self.view.outlives_shares(self.id) && self.is_old_enough(seq, LATE)).collect()
    }

    /// What a neighbour could be given copies of now.
    fn lacked_by(&self, neighbour: &Neighbour) -> Ranges {
        let mut lacking = self.worth_carrying(neighbour.node, self.flow.sendable());
        if let Some(exchange) = self.flow.exchange(neighbour.node) {
            lacking.subtract(&exchange.has);
        }
        let is_ready = !lacking.is_empty()
            && (self.id.class.is_urgent() || self.has_come(neighbour.full_until))
            && self.has_come(neighbour.met_at + ROUTES_SETTLE + neighbour.round_trip);
        if is_ready { lacking } else { Ranges::default() }
    }

    /// Leaves out what only waits here for a better placed carrier, and what has arrived or `peer` believes has.
    fn worth_carrying(&self, peer: NodeId, mut pieces: Ranges) -> Ranges {
        pieces.subtract(&self.flow.only_cached());
        if !(self.id.is_for_any_post() && self.view.router.reaches_only_stalled(self.id.class)) {
            pieces.subtract(&self.flow.relay.at_destination);
        }
        pieces.remove(0..self.flow.exchange(peer).map_or(0, |exchange| exchange.stale_below));
        pieces
    }

    /// The pieces at their depth limit. Asking makes the flow wake when the limit may have risen.
    fn spent(&self) -> &Ranges {
        let DatedRanges { pieces: spent, at: reviewed_at } = &self.flow.relay.spent;
        if *spent != self.flow.relay.no_share {
            self.has_come(*reviewed_at + SHARES_REVIEWED_EVERY);
        }
        spent
    }

    fn is_old_enough(&self, seq: u64, min_age: Duration) -> bool {
        let age = || self.flow.get(seq).map_or(0, |held| self.view.clock.age(held.stamp).least);
        min_age.is_zero() || self.has_come(self.view.now() + min_age.saturating_sub(Duration::from_millis(age())))
    }
}
