//! What the node lends to its inbox or its outbox for one call.
//!
//! Each of the two keeps its state private to its own folder, so the other can use only its public calls. Neither can
//! reach the relay or the link, and neither can change the clock or the routing policy.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::marker::PhantomData;

use embermesh_bundle::{Epoch, FlowId, Instant, MessageId, NodeId, Ranges, Role};
use embermesh_link::Lane;
use embermesh_routing::{Router, Scheme};

use crate::api::{Reply, RequestId};
use crate::clock::{Clock, Stamp};
use crate::config::Tuning;
use crate::core::{Core, Effect, LinkCall};
use crate::flow::{Flow, Flows, Proof};
use crate::inbox::Inbox;
use crate::keyring::Keyring;
use crate::neighbour::Neighbour;
use crate::outbox::Outbox;
use crate::room::Room;
use crate::status::Counters;
use crate::vault::{Ticket, Vault};
use crate::wire::Record;

/// The outbox at work. Its calls are in [`crate::outbox`].
pub type Source<'a> = Context<'a, Outbox>;
/// The inbox at work. Its calls are in [`crate::inbox`].
pub type Destination<'a> = Context<'a, Inbox>;

/// With no `Part`, it has only the calls that all parts share.
pub struct Context<'a, Part = ()> {
    pub me: NodeId,
    role: Role,
    pub epoch: Epoch,
    pub tuning: Tuning,
    memory_bytes: u64,
    pub clock: &'a Clock,
    pub scheme: &'a dyn Scheme,
    pub keyring: &'a mut Keyring,
    pub vault: &'a mut Vault,
    pub router: &'a mut Router,
    pub flows: &'a mut Flows,
    pub dirty: &'a mut BTreeSet<FlowId>,
    pub outbox: &'a mut Outbox,
    pub inbox: &'a mut Inbox,
    pub counters: &'a mut Counters,
    pub replies: &'a mut VecDeque<(RequestId, Reply)>,
    effects: &'a mut VecDeque<(Ticket, Effect)>,
    neighbours: &'a mut BTreeMap<NodeId, Box<Neighbour>>,
    link_calls: &'a mut Vec<LinkCall>,
    part: PhantomData<Part>,
}

/// Borrows a context's fields from the node, or from another context.
macro_rules! borrow_from {
    ($lender:ident, $scheme:expr) => {
        Context {
            me: $lender.me,
            role: $lender.role,
            epoch: $lender.epoch,
            tuning: $lender.tuning,
            memory_bytes: $lender.memory_bytes,
            clock: &$lender.clock,
            scheme: $scheme,
            keyring: &mut $lender.keyring,
            vault: &mut $lender.vault,
            router: &mut $lender.router,
            flows: &mut $lender.flows,
            dirty: &mut $lender.dirty,
            outbox: &mut $lender.outbox,
            inbox: &mut $lender.inbox,
            counters: &mut $lender.counters,
            replies: &mut $lender.replies,
            effects: &mut $lender.effects,
            neighbours: &mut $lender.neighbours,
            link_calls: &mut $lender.link_calls,
            part: PhantomData,
        }
    };
}

impl Core {
    pub fn source(&mut self) -> Source<'_> {
        self.lend()
    }

    pub fn destination(&mut self) -> Destination<'_> {
        self.lend()
    }

    pub fn shared(&mut self) -> Context<'_> {
        self.lend()
    }

    fn lend<Part>(&mut self) -> Context<'_, Part> {
        borrow_from!(self, &*self.scheme)
    }

    pub fn room(&self) -> Room<'_> {
        let Self { me, role, memory_bytes, ref clock, ref vault, ref router, ref flows, ref inbox, ref outbox, .. } =
            *self;
        Room { me, role, memory_bytes, clock, vault, router, flows, inbox, outbox }
    }
}

impl Destination<'_> {
    /// For the control messages that a destination sends.
    pub fn source(&mut self) -> Source<'_> {
        self.reborrow()
    }
}

impl<Part> Context<'_, Part> {
    fn reborrow<Other>(&mut self) -> Context<'_, Other> {
        borrow_from!(self, self.scheme)
    }

    pub fn now(&self) -> Instant {
        self.clock.now()
    }

    pub fn room(&self) -> Room<'_> {
        let Self { me, role, memory_bytes, clock, ref vault, ref router, ref flows, ref inbox, ref outbox, .. } = *self;
        Room { me, role, memory_bytes, clock, vault, router, flows, inbox, outbox }
    }

    pub fn neighbours(&self) -> impl Iterator<Item = &Neighbour> {
        self.neighbours.values().map(Box::as_ref)
    }

    /// Whether a message of this node's has still to reach its destination.
    pub fn is_holding(&self, id: MessageId) -> bool {
        self.flows.get(&id.flow).is_some_and(|flow| flow.held().contains(id.seq))
    }

    pub fn may_predate_loss(&self, stamp: Stamp, earlier_s: u32) -> bool {
        self.inbox.may_predate_loss(stamp, earlier_s, self.clock)
    }

    /// Returns `None`, which is to say that there is no reply yet.
    pub fn reply_when_synced(&mut self, id: RequestId, reply: Reply) -> Option<Reply> {
        self.after_sync(Effect::Reply(id, reply));
        None
    }

    pub fn after_sync(&mut self, effect: Effect) {
        self.effects.push_back((self.vault.sync(), effect));
    }

    /// The flow, created if need be and marked for planning. Planning removes it again once it is empty.
    pub fn flow_mut(&mut self, id: FlowId) -> &mut Flow {
        self.dirty.insert(id);
        self.flows.entry(id).or_default()
    }

    /// Deletes pieces that are no use to anyone any more.
    pub fn release(&mut self, id: FlowId, pieces: &Ranges, proof: Proof) {
        if let Some(flow) = self.flows.get_mut(&id) {
            flow.release(pieces, proof, self.vault);
            self.dirty.insert(id);
        }
    }

    pub fn tell(&mut self, peer: NodeId, lane: Lane, record: Record) {
        if let Some(neighbour) = self.neighbours.get_mut(&peer) {
            neighbour.queue(lane, record);
            self.link_calls.push(LinkCall::Wake(peer, lane));
        }
    }
}
