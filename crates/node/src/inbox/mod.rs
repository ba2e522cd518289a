//! The destination's promises: each message reaches the application at most once, tasks in order, none too late.
//!
//! A piece that arrives waits in its flow until its message is whole and its turn has come. It then gets an entry
//! in the inbox log. The application's acknowledgement moves it into the flow's ledger, and only what is synced in
//! a ledger is ever told to anyone.

mod admit;
mod ahead;
mod answers;
mod blockers;
mod border;
mod close;
mod deferred;
mod disclaim;
mod doubt;
mod issuers;
mod lacks;
mod ledger;
mod ledgers;
mod listed;
mod named;
mod order;
pub mod part;
mod precedence;
mod quota;
mod record;
mod recover;
mod reserve;
mod serve;
mod served;
mod stalled;
mod stranded;
mod timer;
mod unannounced;
mod vouching;
mod watch;
mod withdraw;

use std::collections::BTreeMap;
use std::ops::Range;

use embermesh_bundle::{Epoch, FlowId, MessageId, NodeId, Seq, wire_struct};

use crate::api::RequestId;
use crate::clock::Stamp;
use crate::log::{Batch, Kind, Log, Marks};
use crate::notes::FORMAT_VERSION;
use crate::vault::{Encoded, Note, NoteSlot, Permit, Vault};
use ahead::Ahead;
pub use ahead::OutOfTurn;
use blockers::Waits;
pub use border::Destination;
use disclaim::Inherited;
pub use issuers::Issuer;
use issuers::Issuers;
use lacks::Lacks;
pub use ledger::{Announcement, Ledger};
use ledgers::Ledgers;
pub use ledgers::Pack;
pub use listed::Listing;
use listed::Listings;
use named::Named;
pub use order::SKIP_MARGIN_MS;
use part::RECORDED;
pub use quota::largest_of;
use record::{Keeper, Recall};
use reserve::{Arriving, TurnedAway};
use served::Served;
pub use served::ServedSoFar;
use stranded::Stranded;
pub use timer::{Elapsed, Timer};
pub use vouching::{Hindsight, Query, Voucher};
use watch::{Doubts, Requeued, Retained};

/// Consecutive inbox entries for consecutive messages of one size.
#[derive(Clone, Copy, Debug)]
pub struct EntryRange {
    pub flow: FlowId,
    first: Seq,
    messages: u32,
    pieces_each: u32,
}
wire_struct!(EntryRange { flow, first, messages, pieces_each });

impl EntryRange {
    /// The pieces of some of its messages, counted from the start of the run.
    pub fn pieces(&self, messages: Range<u64>) -> Range<Seq> {
        let seq_of = |message| self.first + message * u64::from(self.pieces_each);
        seq_of(messages.start)..seq_of(messages.end)
    }

    fn slice(&self, messages: Range<u64>) -> Self {
        Self { first: self.pieces(messages.clone()).start, messages: (messages.end - messages.start) as u32, ..*self }
    }
}

/// Some entries of the inbox, from `index` on.
#[derive(Clone, Debug)]
pub struct InboxRunNote {
    pub index: u64,
    pub run: EntryRange,
}
wire_struct!(InboxRunNote { index, run });

impl Note for InboxRunNote {
    const TAG: u8 = 10;
    const IS_VITAL: bool = true;
}

/// How far the inbox has been read.
#[derive(Clone, Debug)]
pub struct InboxMarksNote(pub Marks);
wire_struct!(InboxMarksNote { 0 });

impl Note for InboxMarksNote {
    const TAG: u8 = 9;
    const IS_VITAL: bool = true;
}

/// Written at enrolment, so that an empty folder shows as a loss.
#[derive(Clone, Debug)]
pub struct EnrolmentNote {
    pub version: u16,
    pub lost_at: Option<Stamp>,
}
wire_struct!(EnrolmentNote { version, lost_at });

impl Note for EnrolmentNote {
    const TAG: u8 = 1;

    fn steady_ms(&self) -> Option<u64> {
        self.lost_at.map(|stamp| stamp.at)
    }
}

impl Batch for EntryRange {
    const KIND: Kind = Kind::Inbox;

    fn len(&self) -> u64 {
        self.messages.into()
    }

    fn to_note(&self, index: u64) -> Encoded {
        Encoded::from(&InboxRunNote { index, run: *self })
    }

    fn marks_note(marks: Marks) -> Encoded {
        Encoded::from(&InboxMarksNote(marks))
    }
}

pub struct Inbox {
    log: Log<EntryRange>,
    ledgers: Ledgers,
    issuers: Issuers,
    waits: Waits,
    lacks: Lacks,
    listings: Listings,
    recall: Recall,
    keeper: Keeper,
    /// When this node last found that its disk was empty or old.
    lost_at: Option<Stamp>,
    /// The note that marks the folder as enrolled, and holds `lost_at`.
    enrolment_slot: NoteSlot,
    served: Served,
    ahead: Ahead,
    named: Named,
    inherited: Option<Inherited>,
    retained: Retained,
    requeued: Requeued,
    doubts: Doubts,
    arriving: BTreeMap<MessageId, Arriving>,
    turned_away: BTreeMap<FlowId, Vec<TurnedAway>>,
    shut_out: BTreeMap<NodeId, blockers::ShutOut>,
    stranded: BTreeMap<MessageId, Stranded>,
    pub unannounced: unannounced::Unannounced,
}

impl Inbox {
    pub fn new(me: NodeId, epoch: Epoch) -> Self {
        let (ledgers, issuers, lost_at, enrolment_slot, arriving, turned_away) = Default::default();
        Self {
            log: Log::new(me, epoch),
            ledgers,
            issuers,
            waits: Waits::new(),
            lacks: Lacks::new(),
            listings: Listings::new(),
            recall: Recall::default(),
            keeper: Keeper::default(),
            lost_at,
            enrolment_slot,
            served: Served::default(),
            ahead: Ahead::default(),
            named: Named::default(),
            inherited: None,
            retained: Retained::default(),
            requeued: Requeued::default(),
            doubts: Doubts::default(),
            arriving,
            turned_away,
            shut_out: BTreeMap::new(),
            stranded: BTreeMap::new(),
            unannounced: Default::default(),
        }
    }

    pub fn log(&self) -> &Log<EntryRange> {
        &self.log
    }

    pub fn ledgers(&self) -> &Ledgers {
        &self.ledgers
    }

    pub fn lost_at(&self) -> Option<Stamp> {
        self.lost_at
    }

    pub fn is_enrolled(&self) -> bool {
        self.enrolment_slot.is_written()
    }

    pub fn save_enrolment(&mut self, permit: &Permit, vault: &mut Vault) {
        vault.rewrite_note(
            permit,
            &mut self.enrolment_slot,
            &EnrolmentNote { version: FORMAT_VERSION, lost_at: self.lost_at },
        );
    }

    pub fn handle_resignation(&mut self, reader: &str, vault: &mut Vault) {
        self.log.ownership.resign(reader, vault);
    }

    /// Returns whether `request` was waiting here.
    pub fn handle_hang_up(&mut self, request: RequestId) -> bool {
        self.log.hang_up(request)
    }

    /// Takes back what the disk says may have been served, and was not. Until that is synced, a crash leaves it in doubt.
    pub fn settle_served(&mut self, vault: &mut Vault) {
        if self.served.allowed().min(self.log.end()) > self.served.end() {
            vault.sync();
        }
        self.served.settle(vault);
    }
}

impl Destination<'_> {
    pub fn handle_timeout(&mut self) {
        self.show_inbox();
        self.serve_inbox();
    }

    pub fn forget_old(&mut self) {
        self.retire_ledgers();
        self.review_watchers();
        self.inbox.listings.keys().copied().collect::<Vec<_>>().into_iter().for_each(|issuer| self.tidy_listed(issuer));
    }
}
