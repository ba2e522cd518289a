//! Asking before forwarding. When a path appears, most old copies are of something that has been delivered
//! already. One question to the destination costs far less than sending them to find out.

use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, NodeId, Ranges};

use crate::core::Core;
use crate::neighbour::lane_of;
use crate::wire::{MOST_RANGES, Record};

/// After this long without an answer, the pieces go anyway.
const PATIENCE: Duration = Duration::from_secs(3);

impl Core {
    /// Asks about the pieces that are ready to go and may be stale. Returns when it will stop waiting.
    pub(super) fn ask_ahead(&mut self, id: FlowId) -> Option<Instant> {
        let now = self.now();
        let flow = self.flows.get_mut(&id).filter(|_| !id.class.is_urgent())?;
        let Some(hop) = self.router.route(id.destination) else {
            (flow.vetted, flow.asked) = Default::default();
            return None;
        };
        if let Some((asked, _)) = flow.asked.take_if(|(_, until)| *until <= now) {
            flow.vetted.add(&asked);
        }
        let doubtful = flow.active().without(&flow.vetted).without(&flow.unshared);
        if hop.via == id.destination {
            flow.vetted.add(&doubtful);
        } else if !doubtful.is_empty() && flow.asked.is_none() {
            flow.asked = Some((doubtful.clone(), now + PATIENCE));
            self.send_question(hop.via, id, doubtful);
        }
        self.flows.get(&id)?.asked.as_ref().map(|&(_, until)| until)
    }

    pub(super) fn hear_question(&mut self, from: NodeId, id: FlowId, pieces: &Ranges) {
        let (now, round) = (self.now(), self.relay.rounds);
        let open = pieces.without(&self.answer_with_notice(from, id, pieces));
        let onward =
            self.router.route(id.destination).map(|hop| hop.via).filter(|&via| via != from && !self.is_crowded());
        let flow = self.flow_mut(id);
        // What is here already costs nothing to offer.
        let Some(via) = onward.filter(|_| !open.without(&flow.held).is_empty()) else {
            return self.tell(from, lane_of(id.class), Record::GoAhead(id));
        };
        let waiting = flow.dealings.iter().filter(|dealing| dealing.curious.1 > now);
        let unasked = waiting.fold(open.clone(), |open, dealing| open.without(&dealing.curious.0));
        flow.deal(from, round).curious = (open, now + PATIENCE);
        if !unasked.is_empty() {
            self.send_question(via, id, unasked);
        }
    }

    pub(super) fn hear_go_ahead(&mut self, id: FlowId) {
        let Some(flow) = self.flows.get_mut(&id) else { return };
        if let Some((asked, _)) = flow.asked.take() {
            flow.vetted.add(&asked);
        }
        let curious = flow.dealings.iter_mut().filter(|dealing| !dealing.curious.0.is_empty());
        let askers: Vec<NodeId> =
            curious.map(|dealing| (dealing.peer, std::mem::take(&mut dealing.curious)).0).collect();
        askers.into_iter().for_each(|peer| self.tell(peer, lane_of(id.class), Record::GoAhead(id)));
        self.dirty.insert(id);
    }

    fn send_question(&mut self, peer: NodeId, flow: FlowId, mut pieces: Ranges) {
        self.tell(peer, lane_of(flow.class), Record::Question { flow, pieces: pieces.split_lowest(MOST_RANGES) });
    }
}
