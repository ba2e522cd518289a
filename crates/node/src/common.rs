//! What the parts of a node have in common: its clock, keys, store, flows, routes and neighbours.
//!
//! No part is in it. The inbox and the outbox are lent only a narrower [`Io`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use embermesh_api::status::Counters;
use embermesh_api::{Reply, RequestId};
use embermesh_bundle::{Class, Epoch, FlowId, Instant, NodeId, Role, wire_struct};
use embermesh_clock::{Calendar, Clock};
use embermesh_keyring::Keyring;
use embermesh_link::{Lane, RadioSpec};
use embermesh_routing::{Router, Scheme};
use embermesh_store::Commit;
use embermesh_vault::{Note, NoteSlot, Ticket, Vault};
use embermesh_wire::{Query, Record, Traits};

use crate::config::{Config, Tuning};
use crate::flow::{Flow, Flows, flows_to};
use crate::handles::{InboxRoom, OutboxRoom};
use crate::heard_alerts::HeardAlerts;
use crate::introductions::Introductions;
use crate::io::{Effect, Io, LinkCall, Outputs, Surroundings};
use crate::meters::Meters;
use crate::neighbour::{Neighbour, lane_of};
use crate::passing_order::PassingOrder;
use crate::room::Room;
use crate::survey::{Change, Surveyor, flows_a_slice};
use crate::talk::Talk;

/// The waits for answers suit radios whose frames take up to this long.
const QUICK_FRAME: Duration = Duration::from_millis(70);
const MOST_STRETCH: u32 = 8;
/// They also suit duty cycles down to this. Under a shorter one, each hop waits in proportion to earn its frames.
const AMPLE_DUTY_CYCLE: f64 = 0.1;

fn modem_frame(radio: &RadioSpec) -> Option<Duration> {
    radio.is_modem().then(|| Duration::from_secs_f64(8.0 * radio.mtu as f64 / radio.rate_bps as f64))
}

/// By radio, how many times longer than usual to wait for an answer that comes through it.
fn stretches(radios: &[RadioSpec]) -> Vec<u32> {
    let slowness =
        |radio| modem_frame(radio).map_or(0.0, |frame| frame.div_duration_f64(QUICK_FRAME).min(MOST_STRETCH.into()));
    // A path that begins on a fast radio may well go on over modems like this node's.
    let least = radios.iter().map(slowness).fold(1.0, f64::max);
    radios.iter().map(|radio| (slowness(radio) * (AMPLE_DUTY_CYCLE / radio.duty_cycle)).max(least) as u32).collect()
}

/// The clock's calendar.
#[derive(Clone, Debug)]
pub struct CalendarNote(pub Calendar);
wire_struct!(CalendarNote { 0 });

impl Note for CalendarNote {
    const TAG: u8 = 60;
    const IS_VITAL: bool = true;
}

pub struct Common {
    pub me: NodeId,
    pub role: Role,
    pub epoch: Epoch,
    pub tuning: Tuning,
    pub memory_bytes: u64,
    /// This sensor would rather not relay or mirror.
    pub saves_power: bool,
    pub meters: Meters,
    /// About how long a full frame takes on the slowest of this node's modems.
    pub modem_frame: Option<Duration>,
    stretches: Vec<u32>,
    pub clock: Clock,
    calendar_slot: NoteSlot,
    pub keyring: Keyring,
    pub vault: Vault,
    pub introductions: Introductions,
    pub router: Router,
    pub scheme: Box<dyn Scheme>,
    pub flows: Flows,
    pub neighbours: BTreeMap<NodeId, Box<Neighbour>>,
    pub order: PassingOrder,
    pub talk: Talk,
    pub counters: Counters,
    pub heard_alerts: HeardAlerts,
    /// The flows that have changed since they were last planned.
    pub dirty: BTreeSet<FlowId>,
    pub survey: Surveyor,
    pub effects: VecDeque<(Ticket, Effect)>,
    pub replies: VecDeque<(RequestId, Reply)>,
    pub link_calls: Vec<LinkCall>,
    /// The longest that this node or any that it has met may sleep, once it has heard of sleepers.
    pub longest_sleep: Option<Duration>,
}

impl Common {
    /// `random` names this start.
    pub fn new(config: Config, vault: Vault, clock: Clock, random: u64) -> Self {
        let (me, role) = (config.credentials.certificate().node, config.credentials.certificate().role);
        Self {
            modem_frame: config.radios.iter().filter_map(modem_frame).max(),
            stretches: stretches(&config.radios),
            saves_power: false,
            meters: Meters::new(&config.radios),
            me,
            role,
            epoch: Epoch::new(random),
            tuning: config.tuning,
            memory_bytes: config.memory_bytes,
            calendar_slot: NoteSlot::default(),
            keyring: Keyring::new(config.credentials).standing_at(config.location),
            vault,
            introductions: Introductions::default(),
            router: Router::new(me, role, (random >> 48) as u16),
            scheme: config.tuning.policy.scheme(me, role, clock.now()),
            clock,
            flows: Flows::new(me, role),
            neighbours: BTreeMap::new(),
            order: PassingOrder::default(),
            talk: Talk::default(),
            counters: Counters::default(),
            heard_alerts: HeardAlerts::default(),
            dirty: BTreeSet::new(),
            survey: Surveyor::default(),
            effects: VecDeque::new(),
            replies: VecDeque::new(),
            link_calls: Vec::new(),
            longest_sleep: None,
        }
    }

    pub fn io(&mut self) -> Io<'_> {
        Io {
            me: self.me,
            role: self.role,
            epoch: self.epoch,
            tuning: self.tuning,
            memory_bytes: self.memory_bytes,
            clock: &self.clock,
            keyring: &mut self.keyring,
            introductions: &mut self.introductions,
            vault: &mut self.vault,
            flows: &mut self.flows,
            counters: &mut self.counters,
            mesh: Surroundings::new(
                &*self.scheme,
                &mut self.router,
                &mut self.neighbours,
                &mut self.talk,
                &mut self.link_calls,
            ),
            out: Outputs::new(&mut self.dirty, &mut self.replies, &mut self.effects),
        }
    }

    pub fn room<'a>(&'a self, inbox: &'a dyn InboxRoom, outbox: &'a dyn OutboxRoom) -> Room<'a> {
        let Self { me, role, memory_bytes, ref clock, ref vault, ref router, ref flows, .. } = *self;
        Room { me, role, memory_bytes, clock, vault, router, flows, inbox, outbox }
    }

    /// Queues a record for a neighbour, if it is still met.
    pub fn tell(&mut self, peer: NodeId, lane: Lane, record: Record) {
        self.io().mesh.tell(peer, lane, record);
    }

    pub fn recover_calendar(&mut self, slot: NoteSlot) {
        self.vault.erase(std::mem::replace(&mut self.calendar_slot, slot));
    }

    pub fn meets_as_leaf(&self, peer: NodeId) -> bool {
        self.neighbours.get(&peer).is_some_and(|one| one.is_leaf())
    }

    /// Whether the meeting with a neighbour is held in rounds.
    pub fn is_in_rounds(&self, peer: NodeId) -> bool {
        self.neighbours.get(&peer).is_some_and(|one| one.is_in_rounds)
    }

    pub fn now(&self) -> Instant {
        self.clock.now()
    }

    /// How many times longer than usual to wait for an answer from `node`.
    pub fn stretch(&self, node: NodeId) -> u32 {
        self.slowness(node) * self.radio_toward(node).map_or(1, |radio| self.talk.crowding(radio))
    }

    /// The same, on idle air.
    pub fn slowness(&self, node: NodeId) -> u32 {
        let least = || self.stretches.iter().copied().min().unwrap_or(1);
        self.radio_toward(node).map_or_else(least, |radio| self.stretches[radio])
    }

    fn radio_toward(&self, node: NodeId) -> Option<usize> {
        self.talk.radio_to(self.router.route(node)?.via)
    }

    /// The flow, created if need be and marked for planning. Planning removes it again once it is empty.
    pub fn flow_mut(&mut self, id: FlowId) -> &mut Flow {
        self.dirty.insert(id);
        self.flows.open(id)
    }

    /// Its cost grows with the store, so it is only for a change that may concern any flow.
    pub fn replan_every_flow(&mut self) {
        if !self.leaves_to_survey(Change::Any) {
            self.dirty.extend(self.flows.keys());
        }
    }

    /// Begins a survey if there are too many flows to plan at once, and returns whether it did.
    pub fn leaves_to_survey(&mut self, change: Change) -> bool {
        let is_large = self.flows.len() > self.flows_a_slice();
        if is_large {
            self.survey.begin(change, self.clock.now());
        }
        is_large
    }

    pub fn flows_a_slice(&self) -> usize {
        flows_a_slice(self.neighbours.len())
    }

    pub fn replan_flows_to(&mut self, destination: NodeId) {
        self.dirty.extend(self.flows.range(flows_to(destination)).map(|(&id, _)| id));
    }

    pub fn poll_commit(&mut self, now: Instant) -> Option<Commit> {
        self.vault.poll_commit(now)
    }

    pub fn save_calendar(&mut self) {
        self.vault.dater = self.clock.dater();
        if let Some(calendar) = self.clock.unsaved()
            && let Ok(permit) = self.vault.permit_to_note(1024)
        {
            self.vault.rewrite_note(&permit, &mut self.calendar_slot, &CalendarNote(calendar));
            self.vault.sync();
            self.clock.mark_saved();
        }
    }

    pub fn tell_all(&mut self, id: FlowId, out: impl IntoIterator<Item = (NodeId, Record)>) {
        let may_wait = id.class == Class::Task && self.order.is_under_way(self.now());
        for (peer, record) in out {
            if !(may_wait
                && matches!(record, Record::Query(Query { is_entrusted: true, .. }))
                && self.talk.is_on_a_modem(peer))
            {
                self.tell(peer, lane_of(id.class), record);
            }
        }
    }

    /// Whether more flows are remembered than the store's contents can account for.
    pub fn is_crowded(&self) -> bool {
        let empty_flows = if self.role == Role::Sensor { 2048 } else { 16_384 };
        self.flows.len() as u64 > empty_flows + self.vault.store().used_bytes() / 256
    }

    pub fn traits(&self) -> Traits {
        let (timekeeping, saves_power) = (self.clock.timekeeping(), self.saves_power);
        Traits { timekeeping, waits_long: true, marks_paid_routes: true, saves_power, ..Traits::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_duty_cycle_stretches_only_the_waits_on_its_own_modem() {
        let lora = |duty_cycle| RadioSpec { duty_cycle, ..RadioSpec::modem(5470, 240, Duration::from_millis(20)) };
        let beside_ip = |duty_cycle| stretches(&[lora(duty_cycle), RadioSpec::ip(1_000_000, 1200)]);
        assert_eq!([1.0, 0.1, 0.01].map(beside_ip), [[5, 5], [5, 5], [50, 5]]);
    }
}
