//! A source must report a message, and later tasks must list an earlier one, even if damage has taken its record. So a
//! source writes the index entries of its pieces too.

use embermesh_bundle::{Class, FlowId, Reader, Seq, wire_struct};
use embermesh_clock::{Dater, Dates, Stamp};
use embermesh_store::{RecordId, Reserve, Store};
use embermesh_wire::control::Trailing;
use embermesh_wire::piece::{NO_SHARE, Retried};

use crate::permit::STEP_BYTES;
use crate::{Held, Note, Origin, Permit};

/// What one usually takes in the store.
pub const OUTLINE_BYTES: u64 = 48;

#[derive(Clone, Copy, Debug)]
pub struct Outline {
    pub flow: FlowId,
    pub(super) seq: Seq,
    pub(super) stamp: Stamp,
    pub(super) lifetime_ms: u32,
    pub(super) to_end: u32,
    pub(super) bytes: u16,
    pub(super) is_first: bool,
    pub(super) retried: Retried,
    pub(super) origin: Origin,
}
wire_struct!(Outline { flow, seq, stamp, lifetime_ms, to_end, bytes, is_first, retried, origin });

impl Note for Outline {
    const TAG: u8 = 73;
}

/// The usual form of one. It has its stamp's date, since the same damage may take the calendar, and is no longer for that.
#[derive(Clone, Debug)]
pub struct DatedOutline {
    flow: FlowId,
    seq: Seq,
    /// The steady time of a first-hand stamp.
    at: u64,
    unix_s: [u8; 4],
    lifetime_ms: u32,
    to_end: u32,
    bytes: u16,
    flags: u8,
    retried: Trailing<Retried>,
}
wire_struct!(DatedOutline { flow, seq, at, unix_s, lifetime_ms, to_end, bytes, flags, retried });

impl Note for DatedOutline {
    const TAG: u8 = 180;
}

const IS_FIRST: u8 = 1;
const WANTS_RECEIPT: u8 = 2;

impl Outline {
    pub fn of(flow: FlowId, held: Held) -> Option<Self> {
        let Held { seq, stamp, lifetime_ms, to_end, bytes, is_first, retried, origin, .. } = held;
        let is_own = origin != Origin::Received && flow.class != Class::Control && held.port.is_none();
        let outline = Self { flow, seq, stamp, lifetime_ms, to_end, bytes, is_first, retried, origin };
        (is_own && outline.is_needed()).then_some(outline)
    }

    /// Reports hang on a message's first piece, and the last shows that it was accepted. Only a task needs the rest.
    pub(super) fn is_needed(&self) -> bool {
        self.is_first || self.to_end == 1 || self.flow.class == Class::Task
    }

    pub fn to_dated_record(self, dater: Dater) -> Vec<u8> {
        let Self { flow, seq, stamp, lifetime_ms, to_end, bytes, is_first, retried, origin } = self;
        let (unix_s, wants_receipt) = (dater.date_s(stamp), origin == Origin::AcceptedWithReceipt);
        if unix_s == 0 || !stamp.is_first_hand() || !(wants_receipt || origin == Origin::Accepted) {
            return self.to_record();
        }
        let flags = u8::from(is_first) * IS_FIRST + u8::from(wants_receipt) * WANTS_RECEIPT;
        let (unix_s, retried) = (unix_s.to_be_bytes(), Trailing(retried.is_one().then_some(retried)));
        DatedOutline { flow, seq, at: stamp.at, unix_s, lifetime_ms, to_end, bytes, flags, retried }.to_record()
    }

    /// Reads a record of either form, and adds any date to `dates`.
    pub fn recover(record: &[u8], dates: &mut Dates) -> Option<Self> {
        if let [Self::TAG, rest @ ..] = record {
            return Reader::new(rest).get().ok();
        }
        let DatedOutline { flow, seq, at, unix_s, lifetime_ms, to_end, bytes, flags, retried } =
            DatedOutline::from_record(record).ok()?;
        dates.note(at, u32::from_be_bytes(unix_s));
        let origin = if flags & WANTS_RECEIPT > 0 { Origin::AcceptedWithReceipt } else { Origin::Accepted };
        let (stamp, is_first, retried) = (Stamp::first_hand(at), flags & IS_FIRST > 0, retried.0.unwrap_or_default());
        Some(Self { flow, seq, stamp, lifetime_ms, to_end, bytes, is_first, retried, origin })
    }

    /// Writes an outline that was lost with its piece, and returns its [stand-in](Self::stand_in). A full store gets the room
    /// of what it lost only from its first commits, so this draws on the reserve, and leaves enough for the start.
    pub fn put_again(self, store: &mut dyn Store) -> Option<Held> {
        let record = self.to_record();
        let has_room = Permit::ask(store, Reserve::Settling, STEP_BYTES / 2 + record.len()).is_ok();
        has_room.then(|| self.stand_in(store.put_reserved(&record)))
    }

    /// The entry of a piece that is lost. Its `record` is the outline's, which reads as a damaged piece.
    pub fn stand_in(self, record: RecordId) -> Held {
        let Self { seq, stamp, lifetime_ms, to_end, bytes, is_first, retried, origin, .. } = self;
        let (date_s, depth, mirrors, port) = (0, NO_SHARE, 0, None);
        Held { seq, stamp, record, lifetime_ms, date_s, to_end, bytes, is_first, retried, origin, depth, mirrors, port }
    }
}
