//! Messages for built-in services. Each waits in its flow until the service on its port acknowledges it.
//!
//! They use the ledgers, which drop duplicates and give receipts, and nothing else of the inbox. A service can take a
//! message twice, so a lost disk puts none in doubt.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_api::{MAX_PORT_MESSAGE_BYTES, PortMessage, Reply, RequestId};
use embermesh_bundle::{FlowId, MessageId, Port, Ranges};
use embermesh_vault::{Held, NoRoom};
use embermesh_wire::Reason;
use embermesh_wire::piece::Piece;

use super::border::Destination;
use super::clerk::Clerk;
use super::desk::Desk;
use super::desk::bodies::MOST_PAGE_BYTES;

impl Destination<'_> {
    /// Checks a genuine piece before it is stored. Whoever holds one that finds no room keeps it, and offers it again.
    pub(super) fn check_arrival_on_port(&mut self, id: FlowId, port: Port, piece: &Piece) -> Result<(), Reason> {
        if !Port::carries(id.class) || piece.head.len > MAX_PORT_MESSAGE_BYTES {
            return Err(Reason::Invalid);
        }
        let (room, message) = (self.clerk.room(), Ranges::from(piece.head.message(piece.seq)));
        let has_begun = self.clerk.io.flows.get(&id).is_some_and(|flow| flow.among(&message).next().is_some());
        if !has_begun && self.ports.is_full(port, room) {
            return Err(Reason::StoreFull);
        }
        room.fits_on_port(id.class, piece.sealed.len() as u64)?;
        self.ports.flows.insert(id, port);
        Ok(())
    }

    /// Follows a change to a flow that ends here. Returns whether what it holds is for a service.
    pub(super) fn review_port(&mut self, id: FlowId) -> bool {
        let Some(port) = self.clerk.io.flows.get(&id).and_then(|flow| flow.port()) else {
            self.ports.flows.remove(&id);
            return false;
        };
        self.ports.flows.insert(id, port);
        if let Some((request, most)) = self.ports.listeners.get_mut(&port).and_then(|one| one.waiting.take()) {
            self.receive_on_port(port, request, most, true);
        }
        true
    }

    pub fn receive_on_port(&mut self, port: Port, request: RequestId, most: usize, waits: bool) {
        let listener = self.ports.listeners.entry(port).or_default();
        if let Some((earlier, _)) = listener.waiting.take() {
            self.clerk.io.out.reply(earlier, Reply::PortMessages(Vec::new()));
        }
        let mut flows: Vec<FlowId> =
            self.ports.flows.iter().filter(|&(_, &one)| one == port).map(|(&id, _)| id).collect();
        let served = flows.partition_point(|&id| Some(id) <= listener.last_served);
        flows.rotate_left(served);
        let messages = read_messages(&mut self.clerk, self.desk, &flows, most);
        listener.last_served = messages.last().map(|last| last.id.flow).or(listener.last_served);
        if messages.is_empty() && waits && most > 0 {
            listener.waiting = Some((request, most));
        } else {
            self.clerk.io.out.reply(request, Reply::PortMessages(messages));
        }
    }

    pub fn acknowledge_on_port(&mut self, port: Port, messages: &[MessageId]) -> Result<(), NoRoom> {
        let mut by_flow: BTreeMap<FlowId, Ranges> = BTreeMap::new();
        for id in messages.iter().filter(|id| self.ports.flows.get(&id.flow) == Some(&port)) {
            let Some(flow) = self.clerk.io.flows.get(&id.flow) else { continue };
            if let Some(first) = flow.get(id.seq).filter(|held| held.is_first && flow.held().covers(held.onward())) {
                by_flow.entry(id.flow).or_default().insert(first.onward());
            }
        }
        for (id, pieces) in by_flow {
            let permit = self.clerk.io.vault.permit_to_free(self.clerk.ledger_bytes(id, pieces.iter().len()))?;
            self.clerk.amend(&permit, id, |tally| tally.delivered.add(&pieces));
        }
        Ok(())
    }
}

/// The first whole messages of `flows`. A damaged one is left out, and its keepers send it again.
fn read_messages(clerk: &mut Clerk, desk: &mut Desk, flows: &[FlowId], most: usize) -> Vec<PortMessage> {
    let (mut messages, mut bytes) = (Vec::new(), 0);
    for &id in flows {
        let Some(flow) = clerk.io.flows.get(&id) else { continue };
        let firsts: Vec<Held> = flow.whole_messages(flow.held()).take(most - messages.len()).copied().collect();
        for first in firsts {
            let Some((body, _)) = desk.read_pieces(clerk, id, first.onward()) else { continue };
            bytes += body.len() as u64;
            let age = clerk.io.clock.age(first.stamp);
            let [age, least_age] = [age.most, age.least].map(Duration::from_millis);
            messages.push(PortMessage { id: MessageId { flow: id, seq: first.seq }, age, least_age, body });
            if bytes >= MOST_PAGE_BYTES {
                return messages;
            }
        }
    }
    messages
}
