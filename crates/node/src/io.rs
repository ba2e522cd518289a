//! What the node lends to one of its parts for one call. No part is in it, so none can reach another through it.

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use embermesh_api::status::Counters;
use embermesh_api::{Reply, RequestId};
use embermesh_bundle::{Class, Epoch, FlowId, Instant, MessageId, NodeId, Ranges, Role};
use embermesh_clock::Clock;
use embermesh_keyring::Keyring;
use embermesh_link::Lane;
use embermesh_routing::{Demand, Haste, Router, Scheme};
use embermesh_trust::Certificate;
use embermesh_vault::{Ticket, Vault};
use embermesh_wire::{Answer, Pending, Record, Tally};

use crate::config::Tuning;
use crate::flow::{Flow, Flows, Proof, port_of};
use crate::introductions::Introductions;
use crate::neighbour::Neighbour;
use crate::talk::{Talk, haste_of};

/// How soon to try again what a full store prevented.
pub const STALL: Duration = Duration::from_secs(1);

pub enum LinkCall {
    Wake(NodeId, Lane),
    /// What the lane has rides with any other frame until then.
    WakeBy(NodeId, Lane, Instant),
    WakeCasts(usize),
    ExpectCasts(usize, embermesh_link::CastingTurns),
    /// The same for as long as its haste allows if the channel is contested, and otherwise it goes at once.
    Ride(NodeId, Lane, Haste),
    Watch(NodeId, bool),
    WaitOn(NodeId),
    ExpectQueues,
    /// The peer is probed if its present silence lasts this long.
    Check(NodeId, Duration),
    Abandon(NodeId),
    Close(NodeId),
    /// Its hello is that of release 0.4.0 or an earlier one.
    RefuseAsTooOld(NodeId),
    Ban(NodeId, u16),
    /// The sleepers on the way to this node are to stay awake.
    SummonRoute(NodeId),
    /// The same, for as long as a backlog is leaving for it.
    HoldRoute(NodeId),
    SummonNear,
    /// A destination may be in another mesh that sleeps.
    SummonSearch,
    /// A message has come to be passed on to this destination.
    Relayed(NodeId),
}

/// What may happen only after a sync.
pub enum Effect {
    Reply(RequestId, Reply),
    LiftEmbargo(FlowId, Ranges),
    Publish(FlowId, Tally),
    Attest(FlowId, Pending),
    Answer(NodeId, Box<Answer>),
}

pub struct Io<'a> {
    pub me: NodeId,
    pub role: Role,
    pub epoch: Epoch,
    pub tuning: Tuning,
    pub memory_bytes: u64,
    pub clock: &'a Clock,
    pub keyring: &'a mut Keyring,
    pub introductions: &'a mut Introductions,
    pub vault: &'a mut Vault,
    pub flows: &'a mut Flows,
    pub counters: &'a mut Counters,
    pub mesh: Surroundings<'a>,
    pub out: Outputs<'a>,
}

/// The routes and the neighbours. A part may look at them, ask for a lookup and queue a record, but change neither.
pub struct Surroundings<'a> {
    pub scheme: &'a dyn Scheme,
    pub talk: &'a mut Talk,
    router: &'a mut Router,
    neighbours: &'a mut BTreeMap<NodeId, Box<Neighbour>>,
    link_calls: &'a mut Vec<LinkCall>,
}

/// The work that a call leaves for the node. A part can only add to it.
pub struct Outputs<'a> {
    dirty: &'a mut BTreeSet<FlowId>,
    replies: &'a mut VecDeque<(RequestId, Reply)>,
    effects: &'a mut VecDeque<(Ticket, Effect)>,
}

impl<'a> Surroundings<'a> {
    pub fn new(
        scheme: &'a dyn Scheme,
        router: &'a mut Router,
        neighbours: &'a mut BTreeMap<NodeId, Box<Neighbour>>,
        talk: &'a mut Talk,
        link_calls: &'a mut Vec<LinkCall>,
    ) -> Self {
        Self { scheme, talk, router, neighbours, link_calls }
    }

    pub fn router(&self) -> &Router {
        self.router
    }

    /// Looks for a route to a destination to which something is owed.
    pub fn seek(&mut self, destination: NodeId, is_post: bool, now: Instant) {
        self.router.seek(destination, is_post, Demand::Owed, now);
    }

    pub fn expedite_lookup(&mut self, destination: NodeId) {
        self.router.expedite_lookup(destination);
    }

    pub fn neighbours(&self) -> impl Iterator<Item = &Neighbour> {
        self.neighbours.values().map(Box::as_ref)
    }

    /// The one that it showed in its handshake.
    pub fn certificate_of(&self, peer: NodeId) -> Option<&Certificate> {
        self.neighbours.get(&peer).map(|neighbour| &neighbour.certificate)
    }

    /// Tells the next hop toward `destination` this node's clock afresh.
    pub fn greet_toward(&mut self, destination: NodeId, now: Instant) {
        if let Some(neighbour) = self.router.route(destination).and_then(|hop| self.neighbours.get_mut(&hop.via)) {
            self.link_calls.push(neighbour.greet_again(self.talk, now));
        }
    }

    pub fn tell(&mut self, peer: NodeId, lane: Lane, record: Record) {
        if let Some(neighbour) = self.neighbours.get_mut(&peer) {
            self.link_calls.push(LinkCall::Ride(peer, lane, haste_of(&record, lane)));
            neighbour.queue(lane, record);
        }
    }
}

impl<'a> Outputs<'a> {
    pub fn new(
        dirty: &'a mut BTreeSet<FlowId>,
        replies: &'a mut VecDeque<(RequestId, Reply)>,
        effects: &'a mut VecDeque<(Ticket, Effect)>,
    ) -> Self {
        Self { dirty, replies, effects }
    }

    /// Has a flow planned afresh before the node is next quiet.
    pub fn replan(&mut self, id: FlowId) {
        self.dirty.insert(id);
    }

    pub fn replan_all(&mut self, ids: impl IntoIterator<Item: Borrow<FlowId>>) {
        self.dirty.extend(ids.into_iter().map(|id| *id.borrow()));
    }

    pub fn reply(&mut self, id: RequestId, reply: Reply) {
        self.replies.push_back((id, reply));
    }
}

impl Io<'_> {
    /// Lends the same again, for a call within a call.
    pub fn reborrow(&mut self) -> Io<'_> {
        let Self { mesh, out, .. } = self;
        Io {
            keyring: self.keyring,
            introductions: self.introductions,
            vault: self.vault,
            flows: self.flows,
            counters: self.counters,
            mesh: Surroundings::new(mesh.scheme, mesh.router, mesh.neighbours, mesh.talk, mesh.link_calls),
            out: Outputs::new(out.dirty, out.replies, out.effects),
            ..*self
        }
    }

    pub fn now(&self) -> Instant {
        self.clock.now()
    }

    /// Whether a duty cycle is short toward `peer` while a message with a route has long been waiting here. News that its
    /// next edition replaces is shorter, and would take the airtime that the message is saving up for.
    pub fn would_starve_a_message(&self, peer: NodeId) -> bool {
        const LATE_MS: u64 = 300_000;
        let is_late = |flow: &Flow| {
            let first = flow.custody().first().and_then(|seq| flow.get(seq));
            first.is_some_and(|held| self.clock.age(held.stamp).least >= LATE_MS)
        };
        let ration = self.mesh.neighbours.get(&peer).and_then(|neighbour| neighbour.ration);
        ration.is_some_and(|ration| !ration.has_plenty)
            && self.flows.iter().any(|(id, flow)| self.mesh.router.route(id.destination).is_some() && is_late(flow))
    }

    /// Whether the flow is one of this node's application, which is told how its messages end.
    pub fn is_reported(&self, id: FlowId) -> bool {
        id.source == self.me && id.class != Class::Control && port_of(self.flows, id).is_none()
    }

    /// Whether a message of this node's has still to reach its destination.
    pub fn is_holding(&self, id: MessageId) -> bool {
        self.flows.get(&id.flow).is_some_and(|flow| flow.held().contains(id.seq))
    }

    /// Returns `None`, which is to say that there is no reply yet.
    pub fn reply_when_synced(&mut self, id: RequestId, reply: Reply) -> Option<Reply> {
        self.after_sync(Effect::Reply(id, reply));
        None
    }

    pub fn after_sync(&mut self, effect: Effect) {
        self.out.effects.push_back((self.vault.sync(), effect));
    }

    /// The flow, created if need be and marked for planning. Planning removes it again once it is empty.
    pub fn flow_mut(&mut self, id: FlowId) -> &mut Flow {
        self.out.replan(id);
        self.flows.open(id)
    }

    /// Deletes pieces that are no use to anyone any more.
    pub fn release(&mut self, id: FlowId, pieces: &Ranges, proof: Proof) {
        if let Some(flow) = self.flows.get_mut(&id) {
            flow.release(pieces, proof, self.vault);
            self.out.replan(id);
        }
    }
}
