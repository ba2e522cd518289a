//! What a relay does differently for a flow that ends at every post.
//!
//! Posts join their parts of a message only slowly. So its pieces take one way together, and each second disk has all of them.
//! A post that is stalled passes what it holds toward another, and keeps it until either has delivered it. What it has no
//! room or no key for, it relays. While only stalled posts are in reach, carriers are given copies as if none were.

use std::time::Duration;

use embermesh_bundle::{FlowId, NodeId, Ranges};
use embermesh_wire::{Query, Queue};

use super::exchange::Exchange;
use super::outlook::Outlook;
use super::queries::{Outgoing, send_query};
use super::view::View;
use crate::common::Common;
use crate::flow::{Flow, Held, Proof};
use crate::neighbour::Neighbour;

/// The receipt may go back another way, and pieces that come straight back must not make a tight loop.
const PASSED_ON_AGAIN_AFTER: Duration = Duration::from_secs(300);

impl Outlook<'_> {
    /// Whether only stalled posts are in reach, and this neighbour may carry the flow to another.
    pub(super) fn may_carry_past_stall(&self, neighbour: &Neighbour) -> bool {
        let (router, class) = (&self.view.router, self.id.class);
        self.id.is_for_any_post()
            && neighbour.role.is_carrier()
            && !neighbour.is_metered
            && router.reaches_only_stalled(class)
            && self.view.keyring.other_posts().into_iter().any(|post| router.route_for(class, post).is_none())
    }

    /// What this stalled post has for its next hop toward another, or for a carrier. What is in doubt here need not be so there.
    pub(super) fn to_pass_on(&self, neighbour: &Neighbour) -> Option<Ranges> {
        let is_held = !self.id.class.is_urgent() && neighbour.holds.contains(&Queue::of(self.id, false));
        let is_next_hop =
            self.view.router.nearest_post_for(self.id.class).is_some() && self.next_hop() == Some(neighbour.node);
        if is_held || !(is_next_hop || self.may_carry_past_stall(neighbour)) {
            return None;
        }
        let exchange = self.flow.exchange(neighbour.node);
        let passed = exchange.map(|exchange| &exchange.passed_on);
        let recent =
            passed.filter(|it| !is_next_hop || !(it.pieces.is_empty() || self.has_come(it.at + PASSED_ON_AGAIN_AFTER)));
        let mut pieces = self.flow.mirrorable().without(&self.flow.too_old);
        self.flow.relay.others_receipt.iter().for_each(|notice| pieces.subtract(&notice.0.tally.delivered));
        // A carrier that has handed them to this post takes them up again when it leaves.
        exchange.filter(|_| !is_next_hop).into_iter().for_each(|exchange| pieces.subtract(&exchange.precedes));
        recent.into_iter().for_each(|passed| pieces.subtract(&passed.pieces.without(&relayed(self.id, self.flow))));
        // What has been served stays past its lifetime, but no neighbour would store it.
        let is_live = |held: &&Held| self.view.clock.age(held.stamp).least < held.lifetime_ms.into();
        Some(self.flow.among(&pieces).filter(is_live).map(|held| held.seq).collect())
    }
}

/// Whether a post has signed that messages of the flow wait there unread. It is then no second disk for a neighbour, since
/// one fire can take both.
pub(super) fn waits_unread(flow: &Flow) -> bool {
    flow.whole_messages(&flow.relay.attested.pieces.intersection(flow.held())).next().is_some()
}

/// The pieces that a stalled post holds only to relay them.
fn relayed(id: FlowId, flow: &Flow) -> Ranges {
    let passing = flow.destination.passing();
    if passing.is_empty() {
        Ranges::default()
    } else {
        passing.without(&of_use_alone(id, flow, flow.held())).union(flow.destination.unchecked())
    }
}

/// `peer` has taken custody of `pieces` from this stalled post, which keeps those that it could yet deliver.
pub(super) fn handle_passed_on(common: &mut Common, peer: NodeId, id: FlowId, pieces: &Ranges) -> Option<()> {
    let (now, flow) = (common.now(), common.flows.get_mut(&id)?);
    let gone = relayed(id, flow).intersection(pieces);
    flow.holdings.hand_over_to_neighbour(&gone);
    flow.discard(&gone, Proof::Unusable, &mut common.vault);
    let (kept, exchange) = (pieces.without(&gone), flow.exchange_mut(peer)?);
    exchange.succeeds.subtract(&kept);
    exchange.passed_on.gather(&kept, now, PASSED_ON_AGAIN_AFTER);
    Some(())
}

/// Takes from a query to a post what that post has relayed, and asks those who took it.
pub(super) fn follow_relayed(flow: &Flow, query: &mut Query) -> Outgoing {
    let mut out = Outgoing::new();
    let Some(hops) = query.hops.checked_add(1) else { return out };
    for exchange in &flow.relay.exchanges {
        let pieces = query.pieces.extract(&exchange.succeeds);
        send_query(Query { pieces, hops, is_entrusted: true, ..*query }, exchange.peer, &mut out);
    }
    out
}

impl Exchange {
    pub(super) fn is_with_destination(&self, id: FlowId) -> bool {
        self.peer == id.destination || self.is_with_any_post
    }
}

/// The node at which a flow is expected to end.
pub(super) fn first_choice(view: &View, id: FlowId) -> NodeId {
    if !id.is_for_any_post() || view.keyring.is_for_me(id) {
        return id.destination;
    }
    let nearest = view.router.nearest_post_for(id.class);
    let called = || view.ways.called.keys().copied().find(|&node| view.keyring.is_post(node));
    nearest.filter(|post| view.neighbours.contains_key(post)).or_else(called).or(nearest).unwrap_or(id.destination)
}

/// The part of a neighbour's `pieces` that it could deliver without any other holder.
pub(super) fn of_use_alone(id: FlowId, flow: &Flow, pieces: &Ranges) -> Ranges {
    if id.is_for_any_post() { flow.whole_messages(pieces).map(Held::onward).collect() } else { pieces.clone() }
}

/// What `peer` is asked to mirror when `due` need a mirror.
pub(super) fn to_mirror_on(peer: NodeId, id: FlowId, flow: &Flow, mut due: Ranges) -> Ranges {
    if id.is_for_any_post() && of_use_alone(id, flow, &due) != due {
        let mirrorable = flow.mirrorable();
        let messages = flow.whole_messages(&mirrorable).map(Held::onward);
        let mut begun: Ranges = messages.filter(|one| !due.intersection(&one.clone().into()).is_empty()).collect();
        flow.exchange(peer).into_iter().for_each(|exchange| begun.subtract(&exchange.mirrors));
        due.add(&begun);
    }
    due
}

/// Whether the next of the `active` pieces must keep to the best hop, since another may lead to another post.
pub(super) fn has_one_way(id: FlowId, flow: &Flow, active: &Ranges) -> bool {
    id.is_for_any_post() && flow.among(active).next().is_some_and(|held| !held.is_first || held.to_end > 1)
}

/// The parts of messages that went another way than the route now does, and so must follow the rest.
pub(super) fn left_behind(common: &Common, id: FlowId) -> Option<Ranges> {
    let flow = id.is_for_any_post().then(|| common.flows.get(&id))??;
    let via = common.router.route_of(id)?.via;
    let mut parts = Ranges::default();
    for exchange in flow.relay.exchanges.iter().filter(|one| one.peer != via && !one.succeeds.is_empty()) {
        parts.add(&exchange.succeeds.without(&of_use_alone(id, flow, &exchange.handed_on())));
    }
    (!parts.is_empty()).then_some(parts)
}

/// `from` has forwarded `pieces`. If that shows a loop in the routes, it is told what it has wrong.
pub(super) fn check_turn(common: &mut Common, from: NodeId, id: FlowId, pieces: &Ranges) {
    let mut exchanges = common.flows.get(&id).into_iter().flat_map(|flow| &flow.relay.exchanges);
    if exchanges.any(|one| !one.handed_on().intersection(pieces).is_empty()) {
        common.router.correct_adverts(from);
    }
    // The post that signed for them may be stalled, and is then no longer where the route leads.
    common.flow_mut(id).relay.at_destination.subtract(pieces);
}
