//! The inbox at work. These calls go straight to one layer; those that take several are in the files beside this.

use std::ops::Range;
use std::time::Duration;

use embermesh_api::{Delivery, Read, Reader, Refusal, RequestId, Watch};
use embermesh_bundle::{Class, FlowId, MessageId, NodeId, Ranges, Role, Seq};
use embermesh_clock::{Age, Stamp};
use embermesh_vault::{NoRoom, Permit};
use embermesh_wire::control::CallOff;
use embermesh_wire::piece::Piece;
use embermesh_wire::{SharedNotice, Tally};

use super::Inbox;
use super::books::ledger::Announcement;
use super::books::ports::Ports;
use super::clerk::Clerk;
use super::desk::bodies::About;
use super::desk::{Desk, glimpse};
use super::leftovers;
use super::standstill::Standstill;
use super::stranded::Strays;
use super::turns::Turns;
use super::unannounced::Unannounced;
use crate::flow::Held;
use crate::flow::Proof;
use crate::handles::OutboxHandle;
use crate::io::Io;
use crate::log::Shown;

/// The inbox at work, for one call.
pub struct Destination<'a> {
    pub(super) clerk: Clerk<'a>,
    pub(super) turns: &'a mut Turns,
    pub(super) desk: &'a mut Desk,
    pub(super) ports: &'a mut Ports,
    pub(super) strays: &'a mut Strays,
    pub(super) unannounced: &'a mut Unannounced,
    pub(super) standstill: &'a mut Standstill,
}

impl<'a> Destination<'a> {
    pub fn new(inbox: &'a mut Inbox, io: Io<'a>, outbox: &'a mut dyn OutboxHandle) -> Self {
        let Inbox { books, turns, desk, ports, strays, unannounced, standstill } = inbox;
        Self { clerk: Clerk::new(books, io, outbox), turns, desk, ports, strays, unannounced, standstill }
    }

    pub fn handle_timeout(&mut self) {
        self.desk.show_inbox(&mut self.clerk);
        self.desk.serve_inbox(&mut self.clerk);
    }

    pub fn review_stranded(&mut self) {
        self.strays.review_stranded(&mut self.clerk);
    }

    /// Returns whether this is a post that is stalled.
    pub fn review_standstill(&mut self) -> bool {
        self.clerk.io.role == Role::Post && self.standstill.review(&self.clerk, self.desk.delivered)
    }

    /// A stalled post lets go of what another has delivered. With no room, a later notice says the same.
    pub fn hear_other_post(&mut self, notice: &SharedNotice) {
        let (id, tally, io) = (notice.0.flow, &notice.0.tally, &self.clerk.io);
        let flow = io.flows.get(&id).filter(|_| id.is_for_any_post() && io.mesh.router().is_stalled());
        let over = flow.map(|flow| flow.held().intersection(&tally.closed())).unwrap_or_default();
        if !over.is_empty() && io.keyring.verify_notice(notice).is_some() {
            let flow = self.clerk.io.flows.open(id);
            flow.discard(&over.intersection(&flow.destination.unchecked), Proof::Unusable, self.clerk.io.vault);
            let doubted = self.clerk.open_doubts(id).intersection(&tally.delivered);
            _ = self.clerk.settle_flow(id, &doubted, true);
            self.desk.mark_delivered_elsewhere(&mut self.clerk, id, &tally.delivered);
            if !over.without(&tally.delivered).intersection(&tally.known_to_source()).is_empty() {
                _ = self.hear_floor(id, tally.floor, &tally.forgotten);
            }
        }
    }

    /// The pieces to give to `post`, whose unfinished messages have `theirs`.
    pub fn parts_for(&mut self, post: NodeId, id: FlowId, theirs: &Ranges) -> Vec<Ranges> {
        leftovers::parts_for(&mut self.clerk, post, id, theirs)
    }

    /// Returns false if it has to wait.
    pub fn call_off_errand(&mut self, message: MessageId, call: &CallOff, sent: Stamp) -> bool {
        self.turns.called_off.hear(message.flow.source, call, sent, &mut self.clerk.io).is_ok()
            && self.turns.errands.answer(&mut self.clerk, message, call, sent)
    }

    pub fn forget_old(&mut self) {
        self.clerk.retire_ledgers();
        self.desk.review_watchers(&mut self.clerk);
        self.turns.errands.forget_old(self.clerk.io.clock, self.clerk.io.vault);
        self.turns.called_off.forget_old(self.clerk.io.clock, self.clerk.io.vault);
        self.turns.listings.tidy_all(&mut self.clerk);
    }

    pub fn read_inbox(&mut self, request: RequestId, reader: &Reader, read: &Read) -> Result<(), Refusal> {
        self.desk.read_inbox(&mut self.clerk, request, reader, read)
    }

    pub fn serve_inbox(&mut self) -> Option<()> {
        self.desk.serve_inbox(&mut self.clerk)
    }

    pub fn tasks_in_turn(&mut self, most: usize) -> Vec<Delivery> {
        self.desk.tasks_in_turn(&mut self.clerk, most)
    }

    pub fn ended_entries(&mut self, most: usize) -> Vec<MessageId> {
        self.desk.ended_entries(&mut self.clerk, most)
    }

    pub fn read_body(&mut self, id: MessageId, offset: u64, max_bytes: usize) -> Result<Vec<u8>, Refusal> {
        self.desk.read_body(&mut self.clerk, id, offset, max_bytes)
    }

    pub fn read_pieces(&mut self, id: FlowId, pieces: Range<Seq>) -> Option<(Vec<u8>, About)> {
        self.desk.read_pieces(&mut self.clerk, id, pieces)
    }

    pub fn acknowledge_ahead(
        &mut self,
        reader: &Reader,
        messages: &[MessageId],
        are_skipped: Option<bool>,
    ) -> Result<(), Refusal> {
        self.desk.acknowledge_ahead(&mut self.clerk, reader, messages, are_skipped)
    }

    pub fn disclaim(&mut self, reader: &Reader, messages: &[MessageId]) -> Result<(), Refusal> {
        self.desk.disclaim(&mut self.clerk, reader, messages)
    }

    pub fn watch_inbox(&mut self, request: RequestId, watch: &Watch, shown: Shown) -> Result<(), Refusal> {
        self.desk.watch_inbox(&mut self.clerk, request, watch, shown)
    }

    pub fn wanted_for_a_glimpse(&self, id: FlowId, pieces: &Ranges) -> Ranges {
        self.clerk.books.glimpses.wanted(id, pieces, self.clerk.io.now())
    }

    pub fn glimpse(&mut self, id: FlowId, piece: &Piece, age: Age) {
        let message = glimpse::message_in(&mut self.clerk, id, piece, age);
        self.clerk.books.glimpses.add(id, piece.seq, message, self.clerk.io.now());
    }

    pub fn take_glimpses(&mut self) -> Vec<Delivery> {
        self.clerk.books.glimpses.take(self.desk.delivered[Class::Reading as usize], self.clerk.io.now())
    }

    pub fn show_inbox(&mut self) {
        self.desk.show_inbox(&mut self.clerk);
    }

    pub fn dated(&self, held: &Held) -> Stamp {
        self.clerk.dated(held)
    }

    pub fn permit_to_amend(&self, id: FlowId, ranges: usize) -> Result<Permit, NoRoom> {
        self.clerk.permit_to_amend(id, ranges)
    }

    /// The ledger has been synced with this tally, which may now be told to others.
    pub fn publish(&mut self, id: FlowId, tally: Tally) {
        self.clerk.ledger_mut(id).publish(tally);
        self.clerk.io.out.replan(id);
    }

    /// This node's notice for a flow that ends here.
    pub fn own_notice(&mut self, id: FlowId) -> Option<SharedNotice> {
        let given_up = self.clerk.given_up(id);
        Some(self.clerk.books.ledgers.get_mut(&id)?.notice(id, &given_up, self.clerk.io.keyring))
    }

    pub fn poll_notice(&mut self, id: FlowId, pause: Duration) -> Option<Announcement> {
        let Clerk { books, io, .. } = &mut self.clerk;
        books.ledgers.get_mut(&id)?.poll_notice(id, io.flows.get(&id)?, io.now(), pause)
    }
}
