//! Planning a flow: its turns with neighbours, whom it must watch, and when to look at it again.

use std::collections::BTreeSet;
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Ranges, Role};
use embermesh_link::Lane;
use embermesh_routing::{Demand, Haste};
use embermesh_wire::Purpose;
pub(super) use embermesh_wire::rules::FRESH_FOR_MS;
use smallvec::SmallVec;

use super::any_post;
use super::cancellations::Cancellations;
use super::chain::{Holder, Rounds};
use super::copies::Copies;
use super::ends::Ends;
use super::inventory::Inventories;
use super::outlook::Outlook;
use super::parcels::Courier;
use super::shares::may_split;
use super::view::View;
use super::ways::Ways;
use crate::common::Common;
use crate::expiring::DatedRanges;
use crate::flow::{Flow, Held};
use crate::io::LinkCall;
use crate::neighbour::{Action, Tier};

/// Depth limits rise with age, and are looked at again this often.
pub(super) const SHARES_REVIEWED_EVERY: Duration = Duration::from_secs(20);
/// A better way than a poor link is usually found in seconds, and a backlog would waste the air meanwhile.
const POOR_LINK_WAIT: Duration = Duration::from_secs(12);
/// Less than this crosses a few hops within any sleeper's window.
const WORTH_A_SUMMONS_BYTES: u64 = 1000;
/// A flow with no pieces is remembered this long, to pass its notices back.
const LINGER: Duration = Duration::from_secs(1800);

/// The relay as it works out what a flow has for each neighbour.
pub struct Planner<'a> {
    pub(super) common: &'a mut Common,
    pub(super) ends: &'a mut dyn Ends,
    pub(super) ways: &'a Ways,
    pub(super) copies: &'a mut Copies,
    pub(super) rounds: &'a mut Rounds,
    pub(super) inventories: &'a mut Inventories,
    pub(super) cancellations: &'a mut Cancellations,
    pub(super) alarms: &'a mut BTreeSet<(Instant, FlowId)>,
}

impl Planner<'_> {
    pub(super) fn courier(&mut self) -> Courier<'_> {
        Courier { common: self.common, ways: self.ways, copies: self.copies }
    }

    pub(super) fn holder(&mut self) -> Holder<'_> {
        Holder { common: self.common, ends: self.ends, copies: self.copies, rounds: self.rounds }
    }

    pub(super) fn view(&self) -> View<'_> {
        View::new(self.common, self.ways)
    }

    /// Ends the planning of a flow, which is to be planned again by `wake_at`.
    pub fn finish(&mut self, id: FlowId, wake_at: Option<Instant>) {
        self.review_exchanges(id);
        self.set_alarm(id, wake_at);
    }

    /// Leaves a flow to be planned after the next poll, behind those that are due already.
    pub fn put_off(&mut self, id: FlowId) {
        let now = self.common.now();
        let Some(flow) = self.common.flows.get_mut(&id) else { return };
        let alarm = flow.relay.alarm.map_or(now, |at| at.min(now));
        move_alarm(self.alarms, id, flow, Some(alarm));
    }

    /// Queues the mirrors of what waits here, at its destination, and what a stalled post passes on. Returns when to look again.
    pub fn plan_mirrors(&mut self, id: FlowId) -> Option<Instant> {
        let passes_on = id.is_for_any_post() && self.common.router.is_stalled();
        let is_mirroring = |flow: &Flow| {
            passes_on
                || !flow.relay.repairable.is_empty()
                || flow.relay.exchanges.iter().any(|one| !one.transfers.is_empty())
        };
        self.common.flows.get(&id).is_some_and(is_mirroring).then(|| self.plan_turns(id)).flatten()
    }

    /// Forgets the exchanges that are over, and has the link watch each neighbour that the flow relies on.
    fn review_exchanges(&mut self, id: FlowId) {
        let now = self.common.now();
        let is_live = !self.common.keyring.is_for_me(id) && self.common.router.route_of(id).is_some();
        let Some(flow) = self.common.flows.get_mut(&id) else { return };
        if !flow.held().is_empty() {
            flow.relay.lingers_until = None;
        } else if *flow.relay.lingers_until.get_or_insert(now + LINGER) <= now {
            flow.relay.exchanges.iter_mut().for_each(|exchange| exchange.forget(&Ranges::from(0..u64::MAX)));
        }
        flow.relay.exchanges.retain_mut(|exchange| {
            exchange.is_with_any_post = id.is_for_any_post() && self.common.keyring.is_post(exchange.peer);
            // On a live route, a neighbour that has silently gone must be noticed in seconds.
            let awaited = exchange.transfers.iter().any(|transfer| !transfer.open.is_empty());
            let relied_on = awaited || (is_live && !(exchange.succeeds.is_empty() && exchange.answers_for.is_empty()));
            if relied_on != exchange.watched
                && let Some(neighbour) = self.common.neighbours.get_mut(&exchange.peer)
            {
                exchange.watched = relied_on;
                let was_watched = neighbour.watchers > 0;
                neighbour.watchers = if relied_on { neighbour.watchers + 1 } else { neighbour.watchers - 1 };
                if was_watched != (neighbour.watchers > 0) {
                    self.common.link_calls.push(LinkCall::Watch(exchange.peer, relied_on));
                    // A receipt can come in place of the answer, and a sleeper would stay awake to find another mirror.
                    neighbour.mirror_asked_at.take_if(|_| !relied_on && self.common.longest_sleep.is_some());
                }
            }
            relied_on || !exchange.is_idle(now)
        });
    }

    /// Has the flow planned again by `wake_at`, or removes it if nothing is left of it.
    fn set_alarm(&mut self, id: FlowId, wake_at: Option<Instant>) {
        let now = self.common.now();
        let Some(flow) = self.common.flows.get_mut(&id) else { return };
        let is_over = flow.held().is_empty() && flow.relay.exchanges.is_empty();
        let lingering = flow.relay.lingers_until.map(|until| until.max(now + LINGER / 30));
        let alarm = [wake_at, flow.sweep_at, lingering].into_iter().flatten().min().filter(|_| !is_over);
        move_alarm(self.alarms, id, flow, alarm);
        if is_over {
            self.common.flows.remove(&id);
        }
    }

    /// Brings a flow that goes elsewhere up to date, and queues it. Returns when to look again.
    pub fn plan_departures(&mut self, id: FlowId) -> Option<Instant> {
        let evicted = std::mem::take(&mut self.common.flows.get_mut(&id)?.relay.evicted);
        self.copies.forget_seen(&id, &evicted);
        self.cancellations.heed(self.common, self.ends, id);
        self.review_ages(id);
        if let Some(parts) = any_post::left_behind(self.common, id) {
            self.common.flow_mut(id).relay.at_destination.subtract(&parts);
            self.holder().take_up_again(id, &parts);
            let exchanges = &mut self.common.flow_mut(id).relay.exchanges;
            exchanges.iter_mut().for_each(|exchange| exchange.succeeds.subtract(&parts));
        }
        let receipt_at = self.review_patience(id);
        self.ends.review_exposure(self.common, id);
        let retry_at = self.holder().review_disowned(id);
        let query_at = self.holder().inquire(id);
        let (suspicion_at, answer_by) = (self.holder().review_successors(id), self.ask_ahead(id));
        let ripe_at =
            id.class.is_urgent().then(|| self.courier().copying(|copies, view| copies.handle_flow(view, id))).flatten();
        self.common.flows.get(&id).filter(|flow| !flow.held().is_empty())?;
        [self.plan_turns(id), suspicion_at, answer_by, ripe_at, query_at, retry_at, receipt_at]
            .into_iter()
            .flatten()
            .min()
    }

    /// Queues a flow wherever it has something to send, and returns when that may change.
    fn plan_turns(&mut self, id: FlowId) -> Option<Instant> {
        let (now, flow) = (self.common.now(), self.common.flows.get(&id)?);
        let view = View::new(self.common, self.ways);
        let outlook = Outlook::new(&view, id, flow);
        self.common.flows.count_work(self.common.neighbours.len());
        let mut turns: SmallVec<[(NodeId, Tier, Action, Purpose); 4]> = SmallVec::new();
        for neighbour in self.common.neighbours.values().filter(|neighbour| outlook.may_concern(neighbour)) {
            for &tier in Tier::of(id.class) {
                let Some(step) = outlook.step(neighbour, tier) else { continue };
                let can_wait = matches!(tier, Tier::Backlog | Tier::Bulk) && step.purpose == Purpose::Forward;
                if can_wait && neighbour.is_poor && !outlook.has_come(neighbour.met_at + POOR_LINK_WAIT) {
                    continue;
                }
                let inflow = || {
                    let inflow = self.common.neighbours.get(&id.source)?.inflow.as_ref()?;
                    let shares_air = self.common.talk.radio_to(id.source) == self.common.talk.radio_to(neighbour.node);
                    inflow.lapses_at(id, step.pieces.first()?).filter(|_| shares_air)
                };
                if can_wait && inflow().is_some_and(|until| !outlook.has_come(until)) {
                    continue;
                }
                turns.extend(outlook.ranks(tier, &step).map(|tier| (neighbour.node, tier, step.action, step.purpose)));
            }
        }
        let (wake_at, demand) = (outlook.wake_at(), outlook.demand());
        let busy = outlook.busy_mirror();
        // In a rush each trail would break in seconds, and have to be withdrawn.
        let leaves_trail = flow.relay.rush.is_none();
        let is_among_sleepers = self.common.longest_sleep.is_some();
        let is_backlog = is_among_sleepers && flow.bytes_of(&flow.active()) > WORTH_A_SUMMONS_BYTES;
        let is_fleeting = |peer: &NodeId| self.common.neighbours.get(peer).is_some_and(|one| one.is_fleeting);
        let awaited = outlook.next_hop().filter(|peer| is_fleeting(peer) && !flow.active().is_empty());
        drop(outlook);
        self.common.link_calls.extend(awaited.map(LinkCall::WaitOn));
        busy.into_iter().for_each(|peer| self.await_mirror(id, peer));
        for (peer, tier, action, purpose) in turns {
            if purpose == Purpose::Forward && leaves_trail {
                // It must be ahead of the pieces, or the next hop passes them on before it has a trail to leave.
                self.common.router.leave_trail(id.source, peer);
            }
            if purpose == Purpose::Mirror {
                self.await_mirror(id, peer);
            }
            let neighbour = self.common.neighbours.get_mut(&peer).expect("turns are found only for neighbours");
            if neighbour.is_metered && purpose == Purpose::Forward && id.class != Class::Control {
                self.common.router.seek_free_way(id.destination, now);
            }
            if neighbour.turns.enlist(tier, action, id) {
                let haste = match (tier, action) {
                    (Tier::Urgent, _) => Haste::AtOnce,
                    (_, Action::Offer) => Haste::Awaited,
                    (Tier::Backlog | Tier::Bulk, _) if purpose != Purpose::Mirror => Haste::AtOnce,
                    _ => Haste::Routine,
                };
                self.common.link_calls.push(LinkCall::Ride(peer, tier.lane(), haste));
                if is_backlog && purpose == Purpose::Forward {
                    self.common.link_calls.push(LinkCall::HoldRoute(id.destination));
                } else if is_among_sleepers && tier.lane() == Lane::Urgent && purpose == Purpose::Forward {
                    self.common.link_calls.push(LinkCall::SummonRoute(id.destination));
                }
            }
        }
        if let Some(demand) = demand.filter(|_| !self.common.keyring.is_for_me(id)) {
            if demand == Demand::Owed && is_among_sleepers && self.may_be_in_another_mesh() {
                self.common.link_calls.push(LinkCall::SummonSearch);
            }
            let is_backup = demand == Demand::Spare && self.ways.reachable_since(id.source).is_some();
            let is_shared = id.class == Class::Task && self.view().shares_tasks();
            let demand = match demand {
                Demand::Spare if is_shared => Demand::Shared,
                _ if is_backup => Demand::Backup,
                _ => demand,
            };
            self.common.router.seek(id.destination, self.common.keyring.is_post(id.destination), demand, now);
        }
        wake_at
    }

    /// Sleepers that have no post look for others by themselves, so only two meshes with posts can miss each other.
    fn may_be_in_another_mesh(&self) -> bool {
        let (common, is_post) = (&self.common, self.common.role == Role::Post);
        (is_post || common.router.nearest_post().is_some())
            && common.keyring.other_posts().into_iter().any(|post| common.router.route(post).is_none())
    }

    /// A stalled link takes no record, so a mirror's time runs from now. One that is paced may yet wait for its share, but
    /// nothing urgent is.
    fn await_mirror(&mut self, id: FlowId, peer: NodeId) {
        let neighbour = self.common.neighbours.get_mut(&peer).expect("a mirror is chosen among the neighbours");
        if (neighbour.contenders == 0 || id.class.is_urgent()) && neighbour.mirror_asked_at.is_none() {
            neighbour.mirror_asked_at = Some(self.common.clock.now());
            self.common.dirty.insert(id);
        }
    }

    /// Updates what depends on age: which pieces are still fresh, and which may be split again.
    fn review_ages(&mut self, id: FlowId) {
        let now = self.common.now();
        let Some(flow) = self.common.flows.get_mut(&id) else { return };
        let age = |stamp| self.common.clock.age(stamp).least;
        let is_slow = || !self.common.neighbours.keys().any(|&peer| self.common.talk.is_on_a_fast_radio(peer));
        if self.ways.rushes.of(id, now).is_some_and(|rush| now < rush.last_turn_at()) && is_slow() {
            // They share the frames of the backlog, and are not due before it. On a fast radio their mirrors would cost more.
            flow.send_oldest_first();
        }
        let stale = flow.among(&flow.relay.fresh).take_while(|held| age(held.stamp) >= FRESH_FOR_MS).last();
        if let Some(seq) = stale.map(|held| held.seq) {
            flow.relay.fresh.remove(0..seq + 1);
        }
        if now >= flow.relay.spent.at + SHARES_REVIEWED_EVERY {
            let waiting = flow.relay.spent.pieces.without(&flow.relay.no_share);
            let may_split = |held: &&Held| may_split(self.common.tuning.policy, id.class, held.depth, age(held.stamp));
            let freed: Ranges = flow.among(&waiting).filter(may_split).map(|held| held.seq).collect();
            flow.relay.spent = DatedRanges { pieces: flow.relay.spent.pieces.without(&freed), at: now };
        }
    }
}

fn move_alarm(alarms: &mut BTreeSet<(Instant, FlowId)>, id: FlowId, flow: &mut Flow, alarm: Option<Instant>) {
    if alarm != flow.relay.alarm {
        if let Some(old) = std::mem::replace(&mut flow.relay.alarm, alarm) {
            alarms.remove(&(old, id));
        }
        alarms.extend(alarm.map(|at| (at, id)));
    }
}
