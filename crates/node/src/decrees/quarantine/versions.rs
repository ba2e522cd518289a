//! The quarantine's pieces. A captor can forge a real message's id, so one id can have several versions.
//!
//! Pieces that differ only in their bytes are rivals, and lie in the order in which they came. A message's second
//! version has the second rival wherever there is one, and shares the first's pieces elsewhere.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use embermesh_bundle::{FlowId, MessageId, NodeId, Ranges, Seq, Wire, pieces_in};
use embermesh_keyring::plain_body;
use embermesh_store::RECORD_OVERHEAD;
use embermesh_vault::Vault;
use embermesh_wire::piece::Piece;
use smallvec::SmallVec;

use crate::flow::Held;
use crate::room::Footprint;

pub type PieceDigest = [u8; 8];

/// What a piece says of the message that it belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Alleged {
    pub id: MessageId,
    pub len: u64,
}

impl Alleged {
    /// With the piece's plain body, since two tries of one message may be packed and encrypted differently.
    pub fn by<'a>(flow: FlowId, piece: &'a Piece) -> Option<(Self, Cow<'a, [u8]>)> {
        let (id, body) = (MessageId { flow, seq: piece.head.message(piece.seq).start }, plain_body(piece)?);
        Some((Self { id, len: piece.head.plain_len(&body) }, body))
    }

    pub fn pieces(self) -> Range<Seq> {
        self.id.seq..self.id.seq + pieces_in(self.len)
    }

    pub fn is_one_piece(self) -> bool {
        pieces_in(self.len) == 1
    }

    /// Of these bytes, at that place in this message.
    pub fn digest(self, seq: Seq, bytes: &[u8]) -> PieceDigest {
        let (place, mut digest) = (((self.id.flow, self.id.seq), (self.len, seq)).to_bytes(), PieceDigest::default());
        blake3::Hasher::new().update(&place).update(bytes).finalize_xof().fill(&mut digest);
        digest
    }
}

#[derive(Clone, Copy)]
pub struct Rival {
    pub digest: PieceDigest,
    pub held: Held,
}

impl Rival {
    fn footprint(&self) -> Footprint {
        Footprint { bytes: u64::from(self.held.bytes) + RECORD_OVERHEAD, pieces: 1 }
    }
}

#[derive(Default)]
pub struct Versions {
    pieces: BTreeMap<(Alleged, Seq), SmallVec<[Rival; 1]>>,
    /// How many pieces each version has that no earlier one has.
    versions: BTreeMap<(Alleged, usize), u64>,
    all: Footprint,
    by_source: BTreeMap<NodeId, Footprint>,
}

impl Versions {
    pub fn count(&self) -> u64 {
        self.versions.len() as u64
    }

    pub fn footprint(&self) -> Footprint {
        self.all
    }

    pub fn footprint_of(&self, source: NodeId) -> Footprint {
        self.by_source.get(&source).copied().unwrap_or_default()
    }

    /// The versions of this id and of all later ones, each with its rank.
    pub fn from(&self, id: MessageId) -> impl Iterator<Item = (Alleged, usize)> {
        self.versions.range((Alleged { id, len: 0 }, 0)..).map(|(&version, _)| version)
    }

    pub fn of(&self, id: MessageId) -> impl Iterator<Item = (Alleged, usize)> {
        self.from(id).take_while(move |(message, _)| message.id == id)
    }

    pub fn messages_of(&self, id: MessageId) -> BTreeSet<Alleged> {
        self.of(id).map(|(message, _)| message).collect()
    }

    pub fn id_after(&self, after: Option<MessageId>) -> Option<MessageId> {
        match after {
            Some(after) => self.from(after).map(|(message, _)| message.id).find(|&id| id != after),
            None => self.versions.keys().next().map(|(message, _)| message.id),
        }
    }

    pub fn has_begun(&self, message: Alleged) -> bool {
        self.versions.contains_key(&(message, 0))
    }

    pub fn rivals(&self, message: Alleged, seq: Seq) -> &[Rival] {
        self.pieces.get(&(message, seq)).map_or(&[], |rivals| rivals)
    }

    pub fn places(&self, message: Alleged) -> impl Iterator<Item = &[Rival]> {
        self.pieces.range((message, 0)..=(message, Seq::MAX)).map(|(_, rivals)| rivals.as_slice())
    }

    pub fn piece(&self, message: Alleged, rank: usize, seq: Seq) -> Option<&Rival> {
        self.rivals(message, seq).iter().take(rank + 1).next_back()
    }

    pub fn pieces(&self, message: Alleged, rank: usize) -> impl Iterator<Item = &Rival> {
        self.places(message).filter_map(move |rivals| rivals.iter().take(rank + 1).next_back())
    }

    /// It changes with any of the version's pieces, so it never stands for bytes that its reader has not been shown.
    pub fn digest(&self, message: Alleged, rank: usize) -> u64 {
        let digests: Vec<u8> = self.pieces(message, rank).flat_map(|rival| rival.digest).collect();
        u64::from_be_bytes(message.digest(message.id.seq, &digests))
    }

    pub fn insert(&mut self, message: Alleged, rival: Rival, vault: &mut Vault) {
        if !message.is_one_piece() {
            vault.quarantined.entry(message.id).or_default().insert_one(rival.held.seq);
        }
        let rivals = self.pieces.entry((message, rival.held.seq)).or_default();
        *self.versions.entry((message, rivals.len())).or_default() += 1;
        rivals.push(rival);
        // A start finds them in any order.
        rivals.sort_by_key(|rival| (rival.held.stamp.at, rival.digest));
        let its_own = self.by_source.entry(message.id.flow.source).or_default();
        (self.all, *its_own) = (self.all + rival.footprint(), *its_own + rival.footprint());
    }

    pub fn remove(&mut self, message: Alleged, held: Held, vault: &mut Vault) {
        let Some(rivals) = self.pieces.get_mut(&(message, held.seq)) else { return };
        let Some(at) = rivals.iter().position(|rival| rival.held.record == held.record) else { return };
        let (rival, left) = (rivals.remove(at), rivals.len());
        vault.remove(held.record);
        if left == 0 {
            self.pieces.remove(&(message, held.seq));
            let pieces = vault.quarantined.entry(message.id).or_default();
            pieces.remove(held.seq..held.seq + 1);
            if pieces.is_empty() {
                vault.quarantined.remove(&message.id);
            }
        }
        if let Some(pieces @ 2..) = self.versions.remove(&(message, left)) {
            self.versions.insert((message, left), pieces - 1);
        }
        let its_own = self.by_source.entry(message.id.flow.source).or_default();
        (self.all, *its_own) = (self.all - rival.footprint(), *its_own - rival.footprint());
    }

    /// Removes these pieces from every version.
    pub fn remove_among(&mut self, message: Alleged, pieces: &Ranges, vault: &mut Vault) {
        let places = pieces.iter().flat_map(|range| self.pieces.range((message, range.start)..(message, range.end)));
        for held in places.flat_map(|(_, rivals)| rivals).map(|rival| rival.held).collect::<Vec<_>>() {
            self.remove(message, held, vault);
        }
    }

    /// Leaves the pieces that it shares with another version.
    pub fn remove_version(&mut self, message: Alleged, rank: usize, vault: &mut Vault) {
        let count = self.of(message.id).filter(|(other, _)| *other == message).count();
        let its_own = self.places(message).filter(|rivals| rank + 1 < rivals.len() || rivals.len() == count);
        for held in its_own.map(|rivals| rivals[rank].held).collect::<Vec<_>>() {
            self.remove(message, held, vault);
        }
    }
}
