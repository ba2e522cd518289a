//! The steps that change a message's fate. Each keeps the books, the flow's pieces and the disk in accord, and has the
//! message's source told. The clerk knows neither whose turn it is nor how a page is put together.

mod answers;
pub mod doubt;
mod entries;
pub mod lacks;
mod loss;
mod prelude;
mod progress;
mod questions;
pub mod quota;

use embermesh_api::Refusal;
use embermesh_bundle::{Class, Epoch, FlowId, Instant, MessageId, NodeId, Ranges};
use embermesh_clock::Age;
use embermesh_vault::{NoRoom, Permit, Vault};
use embermesh_wire::Tally;
use embermesh_wire::control::Control;

use super::books::Books;
use super::books::ledger::{Amended, Ledger};
use super::deferred::Deferred;
use super::part::RECORDED;
use crate::flow::{Proof, every_epoch_of};
use crate::handles::OutboxHandle;
use crate::io::{Effect, Io, STALL};
use crate::room::{Clearing, Room};

/// A step that changes more places drops a piece for each, and so must not wait for room.
const MOST_RANGES_CHARGED: usize = 32;

/// The books, with what they are lent for one call.
pub struct Clerk<'a> {
    pub books: &'a mut Books,
    pub io: Io<'a>,
    outbox: &'a mut dyn OutboxHandle,
}

impl<'a> Clerk<'a> {
    pub fn new(books: &'a mut Books, io: Io<'a>, outbox: &'a mut dyn OutboxHandle) -> Self {
        Self { books, io, outbox }
    }

    pub fn unless_done(&self, done: Result<(), impl Into<Deferred>>) -> Option<Instant> {
        done.is_err().then(|| self.io.now() + STALL)
    }

    pub fn ledger_mut(&mut self, id: FlowId) -> &mut Ledger {
        self.ledger_and_vault(id).0
    }

    pub fn ledger_and_vault(&mut self, id: FlowId) -> (&mut Ledger, &mut Vault) {
        (self.books.ledgers.get_or_begin(id, self.io.clock.stamp(Age::default())), self.io.vault)
    }

    pub fn note_may_have_run(&mut self, permit: &Permit, id: FlowId, more: &Ranges) {
        if !more.is_empty() {
            // An owner may forget what it did with an entry once it has read past it, so it can no longer disclaim these.
            if let Some((_, served)) = &mut self.books.inherited {
                served.entry(id).or_default().add(more);
            }
            self.edit_may_have_run(permit, id, |pieces| pieces.add(more));
        }
    }

    pub fn edit_may_have_run(&mut self, permit: &Permit, id: FlowId, change: impl FnOnce(&mut Ranges)) {
        let (ledger, vault) = self.ledger_and_vault(id);
        ledger.edit_may_have_run(id, change, permit, vault);
    }

    /// Room to change a ledger in `ranges` places and the log's marks, in one step.
    pub fn permit_to_amend(&self, id: FlowId, ranges: usize) -> Result<Permit, NoRoom> {
        self.io.vault.permit_to_settle(self.ledger_bytes(id, ranges) + self.books.log.marks_bytes())
    }

    /// The size of a ledger's note after it has changed in `ranges` places.
    pub fn ledger_bytes(&self, id: FlowId, ranges: usize) -> usize {
        self.books.ledgers.get(&id).map_or(0, Ledger::note_bytes) + 12 * ranges.min(MOST_RANGES_CHARGED) + 64
    }

    /// Changes a ledger on disk, and drops the pieces that it closes.
    pub fn amend(&mut self, permit: &Permit, id: FlowId, change: impl FnOnce(&mut Tally)) {
        let touched = self.io.clock.stamp(Age::default());
        let awaited = self.io.flows.get(&id).map(|flow| flow.destination.in_doubt.clone()).unwrap_or_default();
        let (ledger, vault) = self.ledger_and_vault(id);
        let Amended { closed, unsure, resolved } = ledger.amend(change, &awaited);
        ledger.save(id, touched, permit, vault);
        let tally = ledger.tally.clone();
        let flow = self.io.flows.open(id);
        // Only a post has the roster, and so can tell who is no issuer.
        let is_no_issuer = || self.io.keyring.certificate_to_tell(id.source).is_some_and(|source| !source.issuer);
        if id.class == Class::Bulk && flow.port().is_none() && !is_no_issuer() {
            self.books.handed_files.add(id, &tally.delivered, self.io.keyring, self.io.vault);
        }
        flow.discard(&closed, Proof::Ledger(&tally), self.io.vault);
        // Kept, they would pass for doubts that can still be settled, and their `skipped` entries would not be served.
        flow.discard(&unsure, Proof::Recorded(RECORDED), self.io.vault);
        flow.destination.in_doubt = tally.in_doubt.intersection(flow.held());
        self.books.doubts.add(id, &flow.destination.in_doubt.without(&awaited));
        flow.written = self.io.vault.ticket();
        self.io.out.replan(id);
        if id.class == Class::Bulk && !closed.is_empty() {
            // A task may have been waiting for one of these files.
            let tasks = self.io.flows.range(every_epoch_of(FlowId { class: Class::Task, ..id }));
            self.io.out.replan_all(tasks.filter(|(_, flow)| !flow.held().is_empty()).map(|(&other, _)| other));
        }
        self.io.after_sync(Effect::Publish(id, tally));
        if !resolved.is_empty() {
            // If this finds no room, the source's own question at the end of the lifetime settles it.
            _ = self.tell_outcomes(id, &resolved, &resolved);
        }
    }

    /// The same issuer's tasks from other epochs may have been waiting for this flow.
    pub fn wake_other_epochs(&mut self, id: FlowId) {
        self.io
            .out
            .replan_all(self.io.flows.range(every_epoch_of(id)).map(|(&other, _)| other).filter(|&other| other != id));
    }

    pub fn drop_for_resending(&mut self, id: FlowId, pieces: &Ranges) {
        let flow = self.io.flows.open(id);
        flow.discard(pieces, Proof::Unusable, self.io.vault);
        flow.relay.void_go_ahead(pieces);
        self.io.out.replan(id);
        self.io.give_back(id, pieces);
    }

    pub fn room(&self) -> Room<'_> {
        Room::new(&self.io, self.books, self.outbox)
    }

    pub fn clearing(&mut self) -> Clearing<'_> {
        Clearing { io: self.io.reborrow(), inbox: self.books, outbox: self.outbox }
    }

    pub fn send_control(&mut self, to: NodeId, control: &Control) -> Result<MessageId, Refusal> {
        self.outbox.send_control(to, control, &mut self.io, self.books)
    }

    pub fn count_on_their_way(&mut self, to: NodeId, control: &Control) -> usize {
        self.outbox.count_on_their_way(to, control, &mut self.io)
    }

    /// The owner's position names a start of this node that a lost disk took with it.
    pub fn learn_of_start(&mut self, start: Epoch) {
        self.outbox.learn_of_start(start, self.books.log.last_served_in().is_some(), self.io.vault);
    }
}
