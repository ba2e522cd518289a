//! A piece as it lies in the store.

use embermesh_bundle::{FlowId, Malformed, Reader, Wire, wire_enum};
use embermesh_clock::Stamp;
use embermesh_wire::piece::{DateForm, Head, Piece};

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
