//! Passes events between the node and its flows' [queries](super::queries).

use std::sync::Arc;

use embermesh_bundle::{FlowId, Instant, NodeId, Ranges};
use embermesh_routing::Demand;
use embermesh_wire::Query;

use super::queries::Outgoing;
use crate::core::{Core, Effect};
use crate::neighbour::lane_of;
use crate::wire::{Pending, Record, SharedNotice};

impl Core {
    /// Asks about what has brought no word, and returns when to look again.
    pub(super) fn inquire(&mut self, id: FlowId) -> Option<Instant> {
        let (now, via) = (self.now(), self.router.route(id.destination).map(|hop| hop.via));
        let (flow, mut out) = (self.flows.get_mut(&id)?, Outgoing::new());
        let lapse_at = flow.review_at_destination(now);
        let unasked = flow.poll_queries(id, self.me, via, now, &mut out);
        if via.is_none() && !flow.in_doubt().is_empty() {
            self.router.seek(id.destination, self.keyring.is_post(id.destination), Demand::Spare, now);
        }
        let due = flow.relay.query_timers.poll_deadline().into_iter().chain(lapse_at).min();
        self.resume_doubted(id, &unasked);
        self.tell_all(id, out);
        due
    }

    pub(super) fn hear_query(&mut self, from: NodeId, mut query: Query) {
        let (id, now, round) = (query.flow, self.now(), self.relay.rounds);
        if query.is_entrusted && now < self.quiet_until(id) {
            // The asker brought these, so the last notice has crossed its query, or the next will answer it.
            query.pieces.subtract(&self.known_outcomes(id));
        }
        let settled = self.known_outcomes(id).intersection(&query.pieces);
        query.pieces.subtract(&self.answer_with_notice(from, id, settled));
        if query.pieces.is_empty() || (!query.is_entrusted && self.forestalls(from, id)) {
            return;
        }
        if self.is_crowded() && !self.flows.contains_key(&id) {
            let Query { flow, pieces, is_entrusted, .. } = query;
            let reply = if is_entrusted { Record::Returned { flow, pieces } } else { Record::GoAhead { flow, pieces } };
            return self.tell(from, lane_of(id.class), reply);
        }
        self.flow_mut(id).note_query(from, round, &mut query, now);
        if id.destination == self.me {
            return self.answer_as_destination(from, query);
        }
        let via = self.router.route(id.destination).map(|hop| hop.via);
        if via.is_none() && query.is_entrusted {
            // The first to ask has a route. Either it wrongly leads here, or a lookup will now find it.
            self.router.check_turn(from, id.destination);
            self.router.retry_lookup(id.destination);
        }
        let relayed = self.flow_mut(id).relay_query(from, query, via.filter(|&via| via != from), now);
        if !relayed.looped.is_empty() {
            tracing::warn!(?id, "holders were waiting for one another");
            self.take_up_again(id, &relayed.looped);
        }
        self.tell_all(id, relayed.out);
    }

    fn answer_as_destination(&mut self, from: NodeId, mut query: Query) {
        let (id, now) = (query.flow, self.now());
        self.distrust_ages(id);
        let here = self.already_here(id);
        if let Some(pending) = self.pending(&query, &query.pieces.without(&here)) {
            query.pieces.subtract(&pending.stored.union(&pending.no_room));
            self.shared().after_sync(Effect::Attest(id, pending));
        }
        let (_, reply) = self.flow_mut(id).answer_query(from, &mut query, &here, true, now);
        self.tell_all(id, reply.map(|reply| (from, reply)));
    }

    /// What is `pending` here is now synced.
    pub fn sign_for(&mut self, id: FlowId, pending: Pending) {
        let notice = SharedNotice(Arc::new(self.keyring.sign_pending(id, pending.clone())));
        self.hear_pending(self.me, &notice, &pending);
    }

    pub(super) fn hear_pending(&mut self, from: NodeId, notice: &SharedNotice, pending: &Pending) {
        let (id, now, mut out) = (notice.0.flow, self.now(), Outgoing::new());
        let Some(flow) = self.flows.get_mut(&id) else { return };
        if id.destination != self.me {
            flow.handle_pending(from, notice, pending, now);
            self.dirty.insert(id);
        }
        flow.pass_pending(notice, pending, now, &mut out);
        self.acquit(from);
        self.tell_all(id, out);
    }

    pub(super) fn hear_go_ahead(&mut self, id: FlowId, pieces: &Ranges) {
        let (now, mut out) = (self.now(), Outgoing::new());
        let Some(flow) = self.flows.get_mut(&id) else { return };
        let wanted = flow.handle_go_ahead(id, pieces, now, &mut out);
        self.dirty.insert(id);
        self.resume_doubted(id, &wanted);
        self.tell_all(id, out);
    }

    fn resume_doubted(&mut self, id: FlowId, pieces: &Ranges) {
        if !pieces.is_empty() {
            self.flow_mut(id).resume(pieces);
            self.take_up_again(id, pieces);
        }
    }

    pub(super) fn tell_all(&mut self, id: FlowId, out: impl IntoIterator<Item = (NodeId, Record)>) {
        out.into_iter().for_each(|(peer, record)| self.tell(peer, lane_of(id.class), record));
    }
}
