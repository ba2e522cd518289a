//! A piece as it lies in the store.

use embermesh_bundle::{Class, Epoch, FlowId, Malformed, NodeId, Reader, Wire, wire_enum};
use embermesh_clock::Stamp;
use embermesh_wire::Coding;
use embermesh_wire::piece::{Head, Piece};

use crate::shelf::Name;

const PIECE_TAG: u8 = 0;
/// It has its [shared part](StoredPiece::shared_part) in place of its flow, and its coding's flags after its head.
const CODED_PIECE_TAG: u8 = 133;
/// The same, with only the name of the shared part.
const NAMING_PIECE_TAG: u8 = 136;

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
        matches!(record, [PIECE_TAG | CODED_PIECE_TAG | NAMING_PIECE_TAG, ..])
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        self.encode_naming(None, out);
    }

    /// With a `name`, it leaves out the shared part.
    pub(crate) fn encode_naming(&self, name: Option<Name>, out: &mut Vec<u8>) {
        let coding = &self.piece.coding;
        match name {
            _ if coding.is_plain() => (PIECE_TAG, self.flow).encode(out),
            Some(name) => (NAMING_PIECE_TAG, name).encode(out),
            None => (CODED_PIECE_TAG, self.shared_part()).encode(out),
        }
        ((self.stamp, self.origin), (self.piece.seq, self.piece.travel)).encode(out);
        self.piece.head.encode_short(out);
        out.extend((!coding.is_plain()).then(|| coding.flags()));
        self.piece.encode_rest(out);
    }

    /// What a coded piece has in common with others: its flow, its key and its pattern.
    pub(crate) fn shared_part(&self) -> Vec<u8> {
        let (coding, mut part) = (&self.piece.coding, Vec::with_capacity(64));
        (self.flow, coding.key).encode(&mut part);
        part.extend_from_slice(coding.pattern_bytes());
        part
    }

    pub(crate) fn set_shared_part(&mut self, part: &[u8]) -> Result<(), Malformed> {
        let mut input = Reader::new(part);
        let (flow, key): (_, Option<_>) = input.get()?;
        (self.flow, self.piece.coding.key) = (flow, key.filter(|_| self.piece.coding.is_encrypted));
        self.piece.coding.pattern.iter_mut().for_each(|pattern| *pattern = input.rest().into());
        Ok(())
    }

    pub(crate) fn shelved_name(record: &[u8]) -> Option<Name> {
        record.strip_prefix(&[NAMING_PIECE_TAG])?.first_chunk().copied()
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

    /// A shared part that is shelved is left blank. [`Vault::get_piece`](crate::Vault::get_piece) puts it in.
    pub fn decode(record: &'a [u8]) -> Result<Self, Malformed> {
        Self::read(&mut Reader::new(record))
    }

    fn read(input: &mut Reader<'a>) -> Result<Self, Malformed> {
        let blank = FlowId { destination: NodeId(0), source: NodeId(0), class: Class::Reading, epoch: Epoch::new(0) };
        let tag = input.get()?;
        let (flow, shared) = match tag {
            CODED_PIECE_TAG => (blank, Some(input.get().and_then(|len| input.take(len))?)),
            NAMING_PIECE_TAG => input.get().map(|_: Name| (blank, None))?,
            _ => (input.get()?, None),
        };
        let (((stamp, origin), (seq, travel)), head): (_, Head) = input.get()?;
        let flags = if [CODED_PIECE_TAG, NAMING_PIECE_TAG].contains(&tag) { input.get()? } else { 0 };
        let coding = Coding::new(flags, Coding::has_pattern(flags).then(Default::default))?;
        let mut stored = Self { flow, stamp, origin, piece: Piece::decode_rest(seq, head, travel, coding, input)? };
        shared.into_iter().try_for_each(|part| stored.set_shared_part(part))?;
        Ok(stored)
    }
}
