//! A source must report a message, and later tasks must list an earlier one, even if damage has taken its record. So a
//! source writes the index entries of its pieces too.

use embermesh_bundle::{Class, FlowId, Seq, wire_struct};
use embermesh_clock::Stamp;
use embermesh_store::RecordId;
use embermesh_wire::piece::{NO_SHARE, Retried};

use crate::{Held, Note, Origin};

/// What one usually takes in the store.
pub const OUTLINE_BYTES: u64 = 48;

#[derive(Clone, Copy, Debug)]
pub struct Outline {
    pub flow: FlowId,
    seq: Seq,
    stamp: Stamp,
    lifetime_ms: u32,
    to_end: u32,
    bytes: u16,
    is_first: bool,
    retried: Retried,
    origin: Origin,
}
wire_struct!(Outline { flow, seq, stamp, lifetime_ms, to_end, bytes, is_first, retried, origin });

impl Note for Outline {
    const TAG: u8 = 73;
}

impl Outline {
    /// Reports hang on a message's first piece, and the last shows that it was accepted. Only a task needs the rest.
    pub fn of(flow: FlowId, held: Held) -> Option<Self> {
        let Held { seq, stamp, lifetime_ms, to_end, bytes, is_first, retried, origin, .. } = held;
        let is_own = origin != Origin::Received && flow.class != Class::Control && held.port.is_none();
        let is_needed = is_own && (is_first || to_end == 1 || flow.class == Class::Task);
        is_needed.then_some(Self { flow, seq, stamp, lifetime_ms, to_end, bytes, is_first, retried, origin })
    }

    /// The entry of a piece that is lost. Its `record` is the outline's, which reads as a damaged piece.
    pub fn stand_in(self, record: RecordId) -> Held {
        let Self { seq, stamp, lifetime_ms, to_end, bytes, is_first, retried, origin, .. } = self;
        let (date_s, depth, mirrors, port) = (0, NO_SHARE, 0, None);
        Held { seq, stamp, record, lifetime_ms, date_s, to_end, bytes, is_first, retried, origin, depth, mirrors, port }
    }
}
