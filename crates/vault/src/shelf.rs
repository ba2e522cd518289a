//! What many stored pieces share: their flow, their pattern, and at the two ends their key.
//!
//! The first few pieces each hold that *shared part* themselves, which costs least while pieces leave as they come. Once
//! more pile up, it is *shelved* as a note, and later pieces hold only its name. The note is in the commit of the first
//! piece that names it, and leaves in that of the last.
//!
//! A backlog is of no use without its note, so a third copy follows the newest piece through the log, and one stays
//! behind whenever the backlog has doubled. Damage then takes them all only if it takes nearly all of the pieces too.

use std::collections::BTreeMap;

use embermesh_bundle::{FlowId, Reader, wire_struct};
use embermesh_store::{RECORD_OVERHEAD, RecordId, Store};

use crate::permit::STEP_BYTES;
use crate::{Note, StoredPiece, fingerprint};

/// A note takes the room of this many.
const MOST_UNSHELVED: u32 = 2;

/// The newest copy of a note moves on once the pieces that follow it fill a page of the disk.
const MOVES_AFTER_BYTES: usize = 4096;

/// A short hash. A part whose name another has taken stays in its pieces.
pub type Name = [u8; 4];

#[derive(Clone, Debug)]
pub struct SharedNote(Vec<u8>);
wire_struct!(SharedNote { 0 });

impl Note for SharedNote {
    const TAG: u8 = 134;
}

#[derive(Default)]
pub struct Shelf {
    parts: BTreeMap<Name, Place>,
    /// By the index of a piece's record.
    uses: Vec<Option<Use>>,
    /// A flow's pieces are mostly written and read together.
    last_read: Option<(Name, Vec<u8>)>,
}

#[derive(Default)]
struct Place {
    holding: u32,
    naming: u32,
    len: usize,
    /// Only for a start, which must sort the pieces by their flows.
    flow: Option<FlowId>,
    /// The copies of the note, oldest first.
    copies: Vec<RecordId>,
    /// The pieces that have been written since the newest copy.
    bytes_since_copy: usize,
}

impl Place {
    /// Returns false if every copy is damaged.
    fn read(&self, store: &mut dyn Store, out: &mut Vec<u8>) -> bool {
        self.copies.iter().any(|&record| store.get(record, out).is_ok())
    }

    /// Writes `count` more copies, if that leaves `spare_bytes`. Returns whether it did.
    fn copy(&mut self, note: &[u8], count: usize, spare_bytes: usize, store: &mut dyn Store) -> bool {
        let fits = store.free_bytes() >= (count * note.len() + spare_bytes) as u64 + 3 * RECORD_OVERHEAD;
        if fits {
            self.copies.extend((0..count).filter_map(|_| store.put(note).ok()));
            self.bytes_since_copy = 0;
        }
        fits
    }

    fn most_copies(&self) -> usize {
        3 + (self.naming / 32).max(1).ilog2() as usize
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Use {
    Holds(Name),
    Names(Name),
}

/// What a start finds on the disk.
impl Shelf {
    pub fn recover_note(&mut self, record: RecordId, SharedNote(part): &SharedNote) {
        let place = self.parts.entry(name_of(part)).or_default();
        (place.len, place.flow) = (part.len(), Reader::new(part).get().ok());
        place.copies.push(record);
        // Otherwise a node that restarts often would never move it.
        place.bytes_since_copy = MOVES_AFTER_BYTES;
    }

    /// Returns whether the piece only names its shared part.
    pub fn recover_piece(&mut self, record: RecordId, bytes: &[u8]) -> bool {
        StoredPiece::shelved_name(bytes).map(|name| self.add(record, Use::Names(name))).is_some()
    }

    /// The flow of such a piece. `None` if damage has taken every copy of the note.
    pub fn flow_of(&self, record: RecordId) -> Option<FlowId> {
        self.named_by(record)?.flow
    }

    pub(crate) fn finish_recovery(&mut self, store: &mut dyn Store) {
        let mut note = Vec::new();
        self.parts.retain(|_, place| {
            if place.naming == 0 {
                place.copies.iter().for_each(|&record| store.remove(record));
            } else if store.damaged_records() > 0 && place.copies.len() < 2 && place.read(store, &mut note) {
                place.copy(&note, 1, 2 * STEP_BYTES, store);
            }
            place.naming > 0
        });
    }
}

impl Shelf {
    /// How a piece of `piece_bytes` is to have its part. If that shelves the part, the piece is sure to fit too.
    pub(crate) fn place(&mut self, part: &[u8], piece_bytes: usize, store: &mut dyn Store) -> Use {
        let last = self.last_read.as_ref().filter(|(_, last)| last == part);
        let (name, note) =
            (last.map_or_else(|| name_of(part), |last| last.0), || SharedNote(part.to_vec()).to_record());
        let is_due = |place: &&mut Place| place.holding >= MOST_UNSHELVED && place.copies.is_empty();
        if let Some(place) = self.parts.get_mut(&name).filter(is_due) {
            place.len = part.len();
            place.copy(&note(), 2, piece_bytes, store);
        }
        let is_shelved = self.get(name, store) == Some(part);
        let Some(place) = self.parts.get_mut(&name).filter(|_| is_shelved) else { return Use::Holds(name) };
        if place.bytes_since_copy >= MOVES_AFTER_BYTES && place.copy(&note(), 1, piece_bytes, store) {
            let newest = place.copies.len() - 1;
            place.copies.drain((place.most_copies() - 1).min(newest)..newest).for_each(|record| store.remove(record));
        }
        place.bytes_since_copy += piece_bytes - part.len() + RECORD_OVERHEAD as usize;
        Use::Names(name)
    }

    pub(crate) fn add(&mut self, record: RecordId, its_use: Use) {
        match its_use {
            Use::Holds(name) => self.parts.entry(name).or_default().holding += 1,
            Use::Names(name) => self.parts.entry(name).or_default().naming += 1,
        }
        self.uses.resize(self.uses.len().max(record.index() + 1), None);
        self.uses[record.index()] = Some(its_use);
    }

    pub(crate) fn remove(&mut self, record: RecordId, store: &mut dyn Store) -> Option<()> {
        let its_use @ (Use::Holds(name) | Use::Names(name)) = self.uses.get_mut(record.index())?.take()?;
        let place = self.parts.get_mut(&name)?;
        *if matches!(its_use, Use::Holds(_)) { &mut place.holding } else { &mut place.naming } -= 1;
        if place.naming == 0 {
            place.copies.drain(..).for_each(|record| store.remove(record));
            self.last_read.take_if(|(last, _)| *last == name);
        }
        if place.holding + place.naming == 0 {
            self.parts.remove(&name);
        }
        if self.parts.is_empty() {
            self.uses = Vec::new();
        }
        Some(())
    }

    /// `None` unless it is shelved, and a copy is undamaged.
    pub(crate) fn get(&mut self, name: Name, store: &mut dyn Store) -> Option<&[u8]> {
        if self.last_read.as_ref().is_none_or(|(last, _)| *last != name) {
            let mut note = Vec::new();
            self.parts.get(&name)?.read(store, &mut note).then_some(())?;
            self.last_read = Some((name, SharedNote::from_record(&note).ok()?.0));
        }
        self.last_read.as_ref().map(|(_, part)| &part[..])
    }

    /// The length of the part that a piece only names.
    pub(crate) fn bytes_for(&self, record: RecordId) -> usize {
        self.named_by(record).map_or(0, |place| place.len)
    }

    pub(crate) fn name_in(&self, record: RecordId) -> Option<Name> {
        if let Use::Names(name) = (*self.uses.get(record.index())?)? { Some(name) } else { None }
    }

    fn named_by(&self, record: RecordId) -> Option<&Place> {
        self.parts.get(&self.name_in(record)?)
    }
}

fn name_of(part: &[u8]) -> Name {
    fingerprint(part).to_be_bytes()
}
