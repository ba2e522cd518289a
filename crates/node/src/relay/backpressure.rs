//! A relay whose way out is slower than its ways in asks its neighbours to hold their backlog.
//!
//! The backlog then stays near its sources, where it can still take another path, and the relay's radio spends
//! its time sending.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, NodeId};
use embermesh_link::Lane;

use crate::core::{Core, flows_to};
use crate::wire::Record;

const REVIEW_EVERY: Duration = Duration::from_millis(50);
const REVIEW_AFTER_BYTES: u64 = 8 << 10;
const LEAST_QUEUE_BYTES: u64 = 16 << 10;

/// How much to queue, as airtime on the next link. A file's queue must outlast the cuts of a flapping link.
fn queue_airtime(class: Class) -> Duration {
    if class == Class::Bulk { Duration::from_secs(12) } else { Duration::from_millis(600) }
}

impl Core {
    pub(super) fn consider_holding(&mut self, from: NodeId, id: FlowId, bytes: u64) {
        let key = (id.destination, id.class);
        if id.class.is_urgent() || id.destination == self.me {
            return;
        }
        self.relay.bytes_since_review += bytes;
        let is_holding = self.relay.holding.contains_key(&key);
        let review = self.relay.bytes_since_review >= REVIEW_AFTER_BYTES;
        if review {
            self.relay.bytes_since_review = 0;
        }
        if (is_holding || (review && self.queue_percent(key) > 100))
            && self.relay.holding.entry(key).or_default().insert(from)
        {
            self.tell(from, Lane::Urgent, Record::Hold { destination: id.destination, class: id.class, held: true });
            self.relay.review_holds_at.get_or_insert(self.clock.now() + REVIEW_EVERY);
        }
    }

    pub(super) fn review_holds(&mut self) {
        let drained: Vec<_> = self.relay.holding.keys().copied().filter(|&key| self.queue_percent(key) < 60).collect();
        for (destination, class) in drained {
            for peer in self.relay.holding.remove(&(destination, class)).into_iter().flatten() {
                self.tell(peer, Lane::Urgent, Record::Hold { destination, class, held: false });
            }
        }
        self.relay.review_holds_at = (!self.relay.holding.is_empty()).then(|| self.now() + REVIEW_EVERY);
    }

    /// How full the queue toward a destination is. With no way onward there is no queue, only storage.
    fn queue_percent(&self, (destination, class): (NodeId, Class)) -> u64 {
        let route = self.router.route(destination);
        let onward = route.map(|hop| hop.via).or(self.relay.uplinks[0]);
        let Some(next) = onward.and_then(|via| self.neighbours.get(&via)) else { return 0 };
        let flows = self.flows.range(flows_to(destination)).filter(|(id, _)| id.class == class);
        let movable = |flow: &crate::flow::Flow| {
            if route.is_some() { flow.active() } else { flow.active().without(&flow.spent.0) }
        };
        let queued: u64 = flows.map(|(_, flow)| flow.bytes_of(&movable(flow))).sum();
        queued * 100 / next.bytes_in(queue_airtime(class) + 2 * next.round_trip).max(LEAST_QUEUE_BYTES)
    }
}
