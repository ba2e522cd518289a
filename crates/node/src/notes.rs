//! What the node keeps on disk: pieces, and notes of everything else.

pub mod kinds;
mod outline;
pub mod v1;
pub mod version;

use embermesh_api::Report;
use embermesh_api::position::Kind;
use embermesh_bundle::{Epoch, FlowId, Malformed, NodeId, Ranges, Reader, Wire, wire_enum};
use embermesh_clock::{Calendar, Stamp, Totals};
use embermesh_trust::{Decree, RevocationPage};
use embermesh_wire::control::{Alike, Holdup};
use embermesh_wire::piece::{DateForm, Head, Piece};
use embermesh_wire::{SharedNotice, Tally};

use crate::decrees::{Dropped, RevokedKeys};
use crate::flight_plan::FlightPlan;
use crate::inbox::{EntryRange, Issuer, Listing, OutOfTurn, Pack};
use crate::keys::KeyBatch;
use crate::log::{History, Marks, Owner};
use crate::outbox::{Awaited, Ended, Fold, Guessed, Tasked, Unsent, Unused};
pub use outline::{OUTLINE_BYTES, Outline};

/// Raised in each release that adds a tag, so that the one before refuses the store by name. [`v1`] says how to change
/// a note.
pub const FORMAT_VERSION: u16 = 4;

#[derive(Clone, Debug)]
pub enum Note {
    /// Written at enrolment, so that an empty folder shows as a loss.
    Enrolment {
        version: u16,
        lost_at: Option<Stamp>,
    },
    Owner(NodeId),
    Calendar(Calendar),
    MergedStarts(Totals),
    /// The date of the credentials that this disk first ran with, if its clock then showed an earlier one.
    Enrolled(i64),
    /// This node is a mirror of what it holds of this flow.
    Keeping(FlowId),
    Keys(KeyBatch),
    Awaited(Awaited),
    Fold(Fold),
    Ledger {
        flow: FlowId,
        tally: Tally,
        touched: Stamp,
    },
    /// One whose tally has [forgotten](Tally::forgotten) something.
    ThinnedLedger {
        flow: FlowId,
        tally: Tally,
        touched: Stamp,
        forgotten: Ranges,
    },
    Issuer(Issuer),
    InboxMarks(Marks),
    InboxRun {
        index: u64,
        run: EntryRange,
    },
    ReportMarks(Marks),
    Reports {
        index: u64,
        reports: Vec<Report>,
    },
    /// A large batch of reports, with their indexes.
    PackedReports(Vec<Alike>),
    LogOwner {
        log: Kind,
        owner: Owner,
    },
    LogHistory {
        log: Kind,
        history: History,
    },
    /// How many starts a log has forgotten.
    ForgottenStarts {
        log: Kind,
        count: u32,
    },
    /// No inbox entry from this index on has been served.
    Served(u64),
    OutOfTurn(OutOfTurn),
    /// These were served, and lost their entries unacknowledged.
    MayHaveRun {
        flow: FlowId,
        pieces: Ranges,
    },
    /// The inbox's owner keeps a record, and presents it when it is asked.
    KeepsRecord,
    /// The owner has named these by id. They are acknowledged by its first position that has this revision.
    Named {
        revision: u64,
        flow: FlowId,
        pieces: Ranges,
        /// The owner says that a page showed them as skipped.
        are_skipped: bool,
    },
    /// A task of this flow that is in the inbox has the place of a later start, which retried it.
    Moved(FlowId),
    /// The ledgers of finished starts.
    Pack(Pack),
    Decree(Box<Decree>),
    /// One that was published at this node, which may have the only copy.
    Published(Box<Decree>),
    RevokedKeys(RevokedKeys),
    RevocationPage(Box<RevocationPage>),
    Dropped(Dropped),
    /// The sources of messages that the quarantine could not take.
    TurnedAway(Vec<NodeId>),
    /// The generation of the keys that the node last ran with. There is none for the first.
    Generation(u16),
    /// The sum of the other notes' fingerprints, which shows when damage has taken both copies of one.
    NotesChecksum(u32),
    FlightPlan(FlightPlan),
    /// Stands for a piece in the [escape buffer](crate::escape_buffer).
    Placeholder,
    /// The application has read reports that this disk has lost, perhaps of messages from these starts.
    Outdated(Vec<Epoch>),
    /// The application has been told that these are in doubt.
    Doubted {
        flow: FlowId,
        pieces: Ranges,
    },
    /// The application has been told that these are overdue, and they are still kept.
    Warned {
        flow: FlowId,
        pieces: Ranges,
    },
    /// The steady time of the first start since reports were last served.
    UnreadSince(u64),
    /// The starts for new tasks to name.
    Lineage(Vec<Epoch>),
    /// The starts since which this disk has lost nothing that it knows of.
    Unbroken(Vec<Epoch>),
    Unsent(Unsent),
    Unused(Unused),
    GuessedRetries(Guessed),
    Ended(Ended),
    /// It stands in for its piece if damage takes that.
    Outline(Outline),
    /// Release 0.3.0 timed doubts from these reads. It is erased when it is found.
    Grace(Vec<u64>),
    /// The application lacks these tasks in doubt.
    Lacked {
        flow: FlowId,
        pieces: Ranges,
    },
    Tasked(Tasked),
    /// Another's notice, on its way to its source.
    Carried {
        serial: u64,
        notice: SharedNotice,
    },
    /// One issuer's tasks that have been listed, and have not come.
    Listed(Vec<Listing>),
    /// What a device has last said holds up its tasks.
    HeldUp {
        device: NodeId,
        holdup: Holdup,
    },
}
wire_enum!(Note {
    1 => Enrolment { version, lost_at },
    2 => Owner(node),
    4 => Keeping(flow),
    7 => Ledger { flow, tally, touched },
    9 => InboxMarks(marks),
    10 => InboxRun { index, run },
    11 => ReportMarks(marks),
    12 => Reports { index, reports },
    13 => Decree(decree),
    14 => NotesChecksum(sum),
    15 => FlightPlan(plan),
    16 => Placeholder,
    18 => Outdated(epochs),
    19 => Doubted { flow, pieces },
    24 => Lineage(starts),
    30 => LogOwner { log, owner },
    31 => LogHistory { log, history },
    32 => Served(index),
    33 => MayHaveRun { flow, pieces },
    34 => Pack(pack),
    40 => Awaited(awaited),
    41 => Keys(batch),
    50 => Issuer(issuer),
    51 => Grace(reads),
    60 => Calendar(calendar),
    61 => MergedStarts(totals),
    62 => Warned { flow, pieces },
    63 => UnreadSince(at),
    64 => Enrolled(unix_ms),
    71 => Unbroken(starts),
    72 => Unsent(unsent),
    73 => Outline(outline),
    80 => Lacked { flow, pieces },
    81 => Tasked(tasked),
    82 => HeldUp { device, holdup },
    83 => Listed(listings),
    85 => OutOfTurn(entries),
    90 => Ended(ended),
    91 => Unused(unused),
    92 => GuessedRetries(guessed),
    100 => Fold(fold),
    101 => PackedReports(reports),
    102 => ThinnedLedger { flow, tally, touched, forgotten },
    106 => Carried { serial, notice },
    110 => RevokedKeys(page),
    111 => Generation(generation),
    112 => ForgottenStarts { log, count },
    115 => Published(decree),
    125 => KeepsRecord,
    126 => Named { revision, flow, pieces, are_skipped },
    127 => Moved(flow),
    130 => RevocationPage(page),
    131 => Dropped(dropped),
    132 => TurnedAway(sources),
});

impl Note {
    pub fn ledger(flow: FlowId, tally: Tally, touched: Stamp) -> Self {
        match tally.forgotten.is_empty() {
            true => Self::Ledger { flow, tally, touched },
            false => Self::ThinnedLedger { flow, forgotten: tally.forgotten.clone(), tally, touched },
        }
    }

    /// A hash of the note's `bytes` if a message could be delivered wrongly without it, and otherwise zero.
    pub fn fingerprint(&self, bytes: &[u8]) -> u32 {
        let counts = match bytes[0] {
            tag @ ..=v1::LAST_TAG => v1::IN_CHECKSUM.contains(&tag),
            _ => matches!(
                self,
                Self::Served(_)
                    | Self::OutOfTurn(_)
                    | Self::Named { .. }
                    | Self::Moved(_)
                    | Self::Pack(_)
                    | Self::MayHaveRun { .. }
                    | Self::Calendar(_)
                    | Self::Ledger { .. }
                    | Self::ThinnedLedger { .. }
                    | Self::Issuer(_)
                    | Self::InboxMarks(_)
                    | Self::InboxRun { .. }
            ),
        };
        let hash = || blake3::hash(bytes).as_bytes()[..4].iter().fold(0, |bits, &byte| bits << 8 | u32::from(byte));
        if counts { hash() } else { 0 }
    }

    /// The steady time in the note, which the clock must start after.
    pub fn steady_ms(&self) -> Option<u64> {
        match self {
            Self::Enrolment { lost_at, .. } => lost_at.map(|stamp| stamp.at),
            Self::Keys(batch) => Some(batch.steady_ms),
            Self::Awaited(awaited) => Some(awaited.stamp.at),
            Self::Fold(fold) => Some(fold.newest_at),
            Self::Unsent(unsent) => Some(unsent.noted.at),
            Self::Unused(unused) => Some(unused.noted.at),
            Self::GuessedRetries(guessed) => Some(guessed.unused.at),
            Self::Ended(ended) => Some(ended.noted.at),
            Self::Listed(listings) => listings.iter().map(|one| one.stamp.at).max(),
            Self::Pack(pack) => Some(pack.packed.at),
            Self::Ledger { touched, .. } | Self::ThinnedLedger { touched, .. } => Some(touched.at),
            Self::UnreadSince(at) => Some(*at),
            Self::Grace(reads) => reads.last().copied(),
            Self::FlightPlan(plan) => Some(plan.published.at),
            _ => None,
        }
    }
}

const PIECE_TAG: u8 = 0;

/// How a piece came to this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Received,
    Accepted,
    AcceptedWithReceipt,
    /// A task that came back after a lost disk, and that the application then retried.
    Adopted,
    /// It was refused for its revoked key, and belongs to no flow.
    Quarantined,
}
wire_enum!(Origin { 0 => Received, 1 => Accepted, 2 => AcceptedWithReceipt, 3 => Adopted, 4 => Quarantined });

#[derive(Clone, Debug)]
pub struct StoredPiece<'a> {
    pub flow: FlowId,
    pub stamp: Stamp,
    pub origin: Origin,
    pub piece: Piece<'a>,
}

impl<'a> StoredPiece<'a> {
    pub fn is_one(record: &[u8]) -> bool {
        record.first() == Some(&PIECE_TAG)
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        ((PIECE_TAG, self.flow), (self.stamp, self.origin)).encode(out);
        (self.piece.seq, self.piece.travel).encode(out);
        self.piece.head.encode_with(DateForm::Short, out);
        out.extend_from_slice(self.piece.sealed);
    }

    /// The Unix time of its stamp, which follows the piece in case the calendar is lost. Releases up to 0.3.0 stored none.
    pub fn date_s(record: &'a [u8]) -> Option<u32> {
        let mut input = Reader::new(record);
        let stored = Self::read(&mut input).ok()?;
        input.get().ok().map(u32::from_be_bytes).filter(|&unix_s| unix_s > 0).or(stored.own_date_s())
    }

    /// The date that this node has sealed into it, which need not be stored twice.
    pub fn own_date_s(&self) -> Option<u32> {
        self.piece.head.accepted_s.filter(|_| self.origin != Origin::Received)
    }

    pub fn decode(record: &'a [u8]) -> Result<Self, Malformed> {
        Self::read(&mut Reader::new(record))
    }

    fn read(input: &mut Reader<'a>) -> Result<Self, Malformed> {
        let ((_, flow), (stamp, origin)): ((u8, _), _) = input.get()?;
        let (seq, travel) = input.get()?;
        let head: Head = input.get()?;
        let sealed = input.take(head.sealed_len(seq)?)?;
        Ok(Self { flow, stamp, origin, piece: Piece { seq, head, travel, sealed } })
    }
}
