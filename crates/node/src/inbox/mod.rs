//! The destination's promises: each message reaches the application at most once, tasks in order, none too late.
//!
//! A piece that arrives waits in its flow until its message is whole and its turn has come. It then gets an entry
//! in the inbox log. The application's acknowledgement moves it into the flow's ledger, and only what is synced in
//! a ledger is ever told to anyone.
//!
//! | layer | job |
//! | --- | --- |
//! | [`books`] | what is remembered: the log, the ledgers, how far the log was served, the last loss of a disk |
//! | [`clerk`] | the steps that change a message's fate in the books, and tell its source |
//! | [`turns`] | which task may enter next, and telling an issuer what holds its tasks up |
//! | [`desk`] | the application's side: pages, acknowledgements and watchers |
//! | [`Destination`] | the calls that the rest of the node makes |
//!
//! Each layer knows only those before it, and the turns and the desk do not know each other.

mod admit;
mod books;
mod border;
mod clerk;
mod close;
mod deferred;
mod desk;
mod evidence;
mod leftovers;
pub mod part;
mod passage;
mod ports;
mod recollection;
mod recover;
mod reserve;
mod standstill;
mod stranded;
#[cfg(test)]
mod tests;
mod timer;
mod turns;
mod unannounced;

use std::collections::BTreeMap;

use embermesh_api::RequestId;
use embermesh_bundle::{Epoch, FlowId, MessageId, NodeId, Ranges, Seq};
use embermesh_clock::{Clock, Stamp};
use embermesh_store::Full;
use embermesh_vault::{Permit, Vault};

use crate::flow::Flows;
use crate::handles::{InboxHandle, InboxRoom};
use crate::log::Log;
use crate::room::Room;
use books::Books;
use books::ledgers::Ledgers;
use books::ports::Ports;
use books::stalled::Stalled;
use desk::Desk;
use standstill::Standstill;
use stranded::Strays;
use turns::Turns;
use unannounced::Unannounced;

pub use books::EnrolmentNote;
use books::entry::EntryRange;
pub use books::entry::InboxRunNote;
pub use books::issuers::Issuer;
pub use books::ledger::Announcement;
pub use books::served::{AlertsServedNote, ServedNote};
pub use border::Destination;
pub use clerk::quota::largest_of;
pub use recollection::ServedSoFar;
pub use recover::InboxNote;
pub use turns::SKIP_MARGIN_MS;

pub struct Inbox {
    books: Books,
    turns: Turns,
    desk: Desk,
    ports: Ports,
    strays: Strays,
    pub unannounced: Unannounced,
    pub standstill: Standstill,
}

impl Inbox {
    pub fn new(me: NodeId, epoch: Epoch) -> Self {
        let (turns, desk, ports, strays, unannounced, standstill) = Default::default();
        Self { books: Books::new(me, epoch), turns, desk, ports, strays, unannounced, standstill }
    }

    pub fn room(&self) -> &dyn InboxRoom {
        &self.books
    }

    pub fn handle(&mut self) -> &mut dyn InboxHandle {
        &mut self.books
    }

    pub fn in_doubt<'a>(&'a self, flows: &'a Flows) -> impl Iterator<Item = MessageId> {
        let whole = flows.ending_here().flat_map(move |(&id, flow)| {
            let is_lacked = move |seq| self.books.ledgers.get(&id).is_some_and(|ledger| ledger.lacked.contains(seq));
            let open = flow.whole_messages(&flow.destination.in_doubt).filter(move |held| !is_lacked(held.seq));
            open.map(move |held| MessageId { flow: id, seq: held.seq })
        });
        whole.chain(self.strays.stranded(&self.books.ledgers, flows))
    }

    /// An entry stays in the log after another post has delivered its message, but the application is not given it.
    pub fn unread(&self) -> u64 {
        let has_left = |id: FlowId, seq| {
            let tally = self.books.ledgers.get(&id).map(|ledger| &ledger.tally);
            tally.is_some_and(|tally| tally.is_closed(seq) && !tally.expired.contains(seq))
        };
        let runs = self.books.log.unacknowledged().filter(|(stored, _)| stored.batch.flow.is_for_any_post());
        let entries =
            runs.flat_map(|(stored, items)| items.map(|item| (stored.batch.flow, stored.batch.pieces(item..item + 1))));
        self.books.log.unread() - entries.filter(|(id, pieces)| has_left(*id, pieces.start)).count() as u64
    }

    pub fn log(&self) -> &Log<EntryRange> {
        &self.books.log
    }

    pub fn ledgers(&self) -> &Ledgers {
        &self.books.ledgers
    }

    pub fn lost_at(&self) -> Option<Stamp> {
        self.books.lost_at()
    }

    pub fn is_enrolled(&self) -> bool {
        self.books.is_enrolled()
    }

    pub fn handle_resignation(&mut self, reader: &str, vault: &mut Vault) {
        self.books.log.ownership.resign(reader, vault);
    }

    /// Returns whether `request` was waiting here.
    pub fn handle_hang_up(&mut self, request: RequestId) -> bool {
        self.books.log.hang_up(request) || self.ports.hang_up(request)
    }

    pub fn save_enrolment(&mut self, permit: &Permit, vault: &mut Vault) {
        self.books.save_enrolment(permit, vault);
    }

    /// The mark stays while the owner waits for the page that it was raised for.
    pub fn settle_served(&mut self, vault: &mut Vault) {
        if self.books.log.waiter.is_none() {
            self.books.settle_served(vault);
        }
    }

    pub fn stalled(&self, flows: &Flows, clock: &Clock) -> BTreeMap<NodeId, Stalled> {
        self.books.stalled(flows, clock)
    }

    pub fn turned_away<'a>(&'a self, id: FlowId, room: Room<'a>) -> impl Iterator<Item = (Full, Ranges)> {
        self.books.arrivals.turned_away(id, room)
    }

    pub fn bytes_shut_out_by_spares(&self, id: FlowId, room: Room) -> Option<u64> {
        self.books.arrivals.bytes_shut_out_by_spares(id, room)
    }

    pub fn last_turned_away_in_doubt(&self, id: FlowId, room: Room) -> Option<Seq> {
        self.books.arrivals.last_turned_away_in_doubt(id, room)
    }
}
