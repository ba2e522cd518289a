//! Where each record is, in 12 bytes a record.

use super::entry::{Address, HEADER_BYTES};
use crate::RecordId;

const OFF_DISK: u64 = 1 << 63;
const LOST: u64 = u64::MAX;
const VACANT: u32 = u32::MAX;
/// A flag beside a slot's length.
const OUTLINE: u32 = 1 << 31;
const NO_SLOT: u64 = u32::MAX as u64;
/// Below this, an index is not worth shrinking.
const SMALL_INDEX_SLOTS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// In the log, or in the commit that is being written to it.
    Logged(Address),
    /// At this offset among the bytes that wait for a commit.
    Pending(usize),
    /// Found damaged, and not yet removed by its owner.
    Lost,
}

/// A record's place and length. A vacant slot holds the number of the next vacant one.
#[derive(Clone, Copy, Debug)]
#[repr(Rust, packed(4))]
pub struct Slot {
    place: u64,
    length: u32,
}

impl Slot {
    pub fn new(place: Place, length: usize) -> Self {
        let place = match place {
            Place::Logged(address) => address.0,
            Place::Pending(offset) => OFF_DISK | offset as u64,
            Place::Lost => LOST,
        };
        Self { place, length: length as u32 }
    }

    pub fn place(self) -> Place {
        let place = self.place;
        match place {
            LOST => Place::Lost,
            _ if place & OFF_DISK != 0 => Place::Pending((place ^ OFF_DISK) as usize),
            _ => Place::Logged(Address(place)),
        }
    }

    pub fn address(self) -> Option<Address> {
        (self.place & OFF_DISK == 0).then_some(Address(self.place))
    }

    pub fn length(self) -> usize {
        (self.length & !OUTLINE) as usize
    }

    /// See [`crate::Store::keep_apart`].
    pub fn is_outline(self) -> bool {
        self.length & OUTLINE != 0
    }

    /// The size of the record's entry in the log.
    pub fn entry_bytes(self) -> u64 {
        (HEADER_BYTES + self.length()) as u64
    }

    fn is_live(self) -> bool {
        self.length != VACANT
    }
}

#[derive(Debug)]
pub struct Index {
    slots: Vec<Slot>,
    /// By id, as far as the highest that has had a partner.
    partners: Vec<u32>,
    first_vacant: u64,
    live: usize,
    /// The most records that were live since the last `shrink`.
    peak_live: usize,
}

impl Index {
    pub fn new(slots: Vec<Slot>) -> Self {
        Self { first_vacant: NO_SLOT, live: slots.len(), peak_live: slots.len(), slots, partners: Vec::new() }
    }

    pub fn live(&self) -> usize {
        self.live
    }

    pub fn is_full(&self) -> bool {
        self.live as u64 == NO_SLOT
    }

    /// Every id that may be live, in order.
    pub fn ids(&self) -> impl Iterator<Item = RecordId> + use<> {
        (0..self.slots.len() as u32).map(RecordId)
    }

    pub fn find(&self, id: RecordId) -> Option<Slot> {
        self.slots.get(id.index()).copied().filter(|slot| slot.is_live())
    }

    /// Panics if the record is not live: its id may already name another, so going on could lose that one.
    pub fn get(&self, id: RecordId) -> Slot {
        self.find(id).unwrap_or_else(|| panic!("{id:?} was used after its removal"))
    }

    pub fn insert(&mut self, slot: Slot) -> RecordId {
        self.live += 1;
        self.peak_live = self.peak_live.max(self.live);
        if self.first_vacant == NO_SLOT {
            self.slots.push(slot);
            return RecordId(self.slots.len() as u32 - 1);
        }
        let id = RecordId(self.first_vacant as u32);
        self.first_vacant = std::mem::replace(&mut self.slots[id.index()], slot).place;
        id
    }

    pub fn set_place(&mut self, id: RecordId, place: Place) {
        self.slots[id.index()] = Slot { length: self.get(id).length, ..Slot::new(place, 0) };
    }

    pub fn pair(&mut self, record: RecordId, outline: RecordId) {
        self.slots[outline.index()].length = self.get(outline).length | OUTLINE;
        self.partners.resize(self.partners.len().max(record.max(outline).index() + 1), VACANT);
        (self.partners[record.index()], self.partners[outline.index()]) = (outline.0, record.0);
    }

    /// A record's outline, or an outline's record.
    pub fn partner(&self, id: RecordId) -> Option<RecordId> {
        self.partners.get(id.index()).copied().filter(|&partner| partner != VACANT).map(RecordId)
    }

    pub fn remove(&mut self, id: RecordId) -> Slot {
        let slot = self.get(id);
        if let Some(partner) = self.partner(id) {
            (self.partners[id.index()], self.partners[partner.index()]) = (VACANT, VACANT);
        }
        self.live -= 1;
        self.vacate(id.index());
        slot
    }

    /// After a backlog has drained, gives back the vacant end of the table and prefers low ids, so that more can follow.
    pub fn shrink(&mut self) {
        if self.slots.len() < SMALL_INDEX_SLOTS || self.live * 4 >= self.peak_live {
            return;
        }
        self.peak_live = self.live;
        self.slots.truncate(self.slots.iter().rposition(|slot| slot.is_live()).map_or(0, |last| last + 1));
        self.slots.shrink_to_fit();
        self.partners.truncate(self.slots.len());
        self.partners.shrink_to_fit();
        self.first_vacant = NO_SLOT;
        for position in (0..self.slots.len()).rev() {
            if !self.slots[position].is_live() {
                self.vacate(position);
            }
        }
    }

    fn vacate(&mut self, position: usize) {
        self.slots[position] = Slot { place: self.first_vacant, length: VACANT };
        self.first_vacant = position as u64;
    }
}
