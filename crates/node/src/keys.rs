//! The idempotency keys of the last hour, so that a retry after a lost reply or a crash yields the same message.
//!
//! A task that is booked too keeps its key as long as it lives, since the key then stands in for a booking that its
//! application has lost.
//!
//! No key makes way for another. They are kept in notes, and memory holds only which note has each.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use embermesh_api::Fingerprint;
use embermesh_bundle::{Class, Malformed, MessageId, Reader, Wire};
use embermesh_clock::Clock;
use embermesh_vault::{Note, NoteSlot, Permit, Vault};

/// Counted while the node runs, so a long outage does not use it up.
pub const KEPT_FOR_MS: u64 = 3_600_000;
const ROOM_AWAITED_MS: u64 = 60_000;
const PER_NOTE: usize = 64;
/// A note of one key is three times the size of its share of a longer one, so a note is rewritten until it has this many.
const GATHERED: usize = 20;
/// Keys that share a note are kept as long as the last of them.
const GATHERED_WITHIN_MS: u64 = 20_000;
/// The most that one key takes in a note.
pub const MOST_KEY_BYTES: usize = 50;
/// What a key takes of the store, in both copies of a gathered note.
const STORED_KEY_BYTES: u64 = 48;
/// The percent of the store that keys may take. They free nothing for an hour, and the node must go on relaying.
const SHARE: u64 = 33;
const URGENT_SHARE: u64 = 36;
const BOOKING_MARK: [u8; 4] = *b"book";

/// If two keys ever shared one, the second would be refused as in use.
pub type Digest = [u8; 10];

pub fn digest(key: &str) -> Digest {
    let hash = blake3::hash(key.as_bytes());
    std::array::from_fn(|index| hash.as_bytes()[index])
}

/// How 0.6.0 names the errand of a task that has had several bookings. It can be told from the digest of a key.
pub fn errand_of_booking(first: MessageId) -> Digest {
    let mut errand = digest(&first.to_string());
    errand[..BOOKING_MARK.len()].copy_from_slice(&BOOKING_MARK);
    errand
}

pub fn is_of_a_booking(errand: &Digest) -> bool {
    errand.starts_with(&BOOKING_MARK)
}

/// The message that was accepted under a key.
#[derive(Clone, Copy, Debug)]
pub struct Keyed {
    pub id: MessageId,
    /// 0.2.0 kept none.
    pub body: Option<Fingerprint>,
    /// For how long after its note was written it is kept, or zero if that is the usual hour.
    kept_for_s: u32,
}

impl Keyed {
    /// It is kept for `at_least_ms`, if that is over an hour.
    pub fn new(id: MessageId, body: Option<Fingerprint>, at_least_ms: u64) -> Self {
        let is_lasting = body.is_some() && at_least_ms > KEPT_FOR_MS;
        Self { id, body, kept_for_s: if is_lasting { at_least_ms.div_ceil(1000) as u32 } else { 0 } }
    }
}

impl Wire for Keyed {
    fn encode(&self, out: &mut Vec<u8>) {
        self.id.encode(out);
        self.body.iter().for_each(|body| body.encode(out));
        if self.kept_for_s > 0 {
            self.kept_for_s.encode(out);
        }
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let (id, body) = (input.get()?, (!input.is_empty()).then(|| input.get()).transpose()?);
        Ok(Self { id, body, kept_for_s: if input.is_empty() { 0 } else { input.get()? } })
    }
}

#[derive(Clone, Debug, Default)]
pub struct KeyBatch {
    pub steady_ms: u64,
    pub keys: Vec<(Digest, Keyed)>,
}

/// Each value leaves out the bytes with which the one before begins too, which are most of its id.
impl KeyBatch {
    /// The tag under which release 0.2.0 stored keys, with longer digests.
    pub const V1_TAG: u8 = 5;

    /// Reads a record of either layout.
    pub fn read(record: &[u8]) -> Result<Self, Malformed> {
        let [Self::V1_TAG, rest @ ..] = record else { return Self::from_record(record) };
        let mut input = Reader::new(rest);
        let ((steady_ms, _commit), (earlier, latest)): ((_, u8), (u8, u8)) = input.get()?;
        let keys = decode_keys::<([u8; 10], [u8; 2])>(&mut input, usize::from(earlier) + usize::from(latest))?;
        let keys = keys.into_iter().map(|((start_of_digest, _), keyed)| (start_of_digest, keyed)).collect();
        Ok(Self { steady_ms, keys })
    }
}

impl Wire for KeyBatch {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.steady_ms, self.keys.len()).encode(out);
        let (mut before, mut bytes) = (Vec::new(), Vec::new());
        for (key, value) in &self.keys {
            bytes.clear();
            value.encode(&mut bytes);
            let shared = before.iter().zip(&bytes).take_while(|(one, other)| one == other).count();
            key.encode(out);
            (shared as u8, (bytes.len() - shared) as u8).encode(out);
            out.extend_from_slice(&bytes[shared..]);
            std::mem::swap(&mut before, &mut bytes);
        }
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let (steady_ms, count) = input.get()?;
        Ok(Self { steady_ms, keys: decode_keys(input, count)? })
    }
}

impl Note for KeyBatch {
    const TAG: u8 = 41;

    fn steady_ms(&self) -> Option<u64> {
        Some(self.steady_ms)
    }
}

fn decode_keys<K: Wire>(input: &mut Reader, count: usize) -> Result<Vec<(K, Keyed)>, Malformed> {
    let mut bytes = Vec::new();
    let next = |_| {
        let (key, (shared, own)): (K, (u8, u8)) = input.get()?;
        bytes.truncate(shared.into());
        bytes.extend_from_slice(input.take(own.into())?);
        Ok((key, Keyed::from_bytes(&bytes)?))
    };
    (0..count).map(next).collect()
}

#[derive(Debug, Default)]
pub struct Keys {
    /// The number of the note that has each key.
    index: HashMap<Digest, u32>,
    /// Each with the time from which it is kept for an hour.
    notes: BTreeMap<u32, (u64, NoteSlot)>,
    /// Those of the notes that have a key which is kept for longer.
    lasting: BTreeSet<u32>,
    /// The note that new keys join, and the time of its first.
    open: KeyBatch,
    open_number: u32,
    opened_ms: u64,
    /// The permit under which the latest keys were inserted, until they are saved.
    unsaved: Option<Permit>,
    /// How many keys each note from 0.2.0 has. That release could keep more than the share.
    inherited: BTreeMap<u32, u64>,
}

impl Keys {
    /// A key whose note has lost both its copies to damage is unknown.
    pub fn get(&self, key: &Digest, vault: &mut Vault) -> Option<Keyed> {
        let find = |batch: &KeyBatch| batch.keys.iter().find(|(one, _)| one == key).map(|&(_, keyed)| keyed);
        let number = self.index.get(key)?;
        if *number == self.open_number {
            return find(&self.open);
        }
        find(&KeyBatch::read(vault.read(&self.notes.get(number)?.1)?).ok()?)
    }

    pub fn count(&self) -> u64 {
        self.index.len() as u64
    }

    /// About the room that their notes take.
    pub fn stored_bytes(&self) -> u64 {
        self.count() * STORED_KEY_BYTES
    }

    pub fn has_room_for(&self, class: Class, vault: &Vault) -> bool {
        let (share, uncounted) =
            if class.is_urgent() { (URGENT_SHARE, self.inherited.values().sum()) } else { (SHARE, 0) };
        self.count().saturating_sub(uncounted) * STORED_KEY_BYTES < vault.store().capacity_bytes() / 100 * share
    }

    /// The room that a note needs before one more key is inserted.
    pub fn note_bytes(&self) -> usize {
        (self.open.keys.len() + 1) * MOST_KEY_BYTES
    }

    pub fn is_saved(&self) -> bool {
        self.unsaved.is_none()
    }

    pub fn insert(&mut self, key: Digest, keyed: Keyed, clock: &Clock, permit: &Permit, vault: &mut Vault) {
        if self.is_saved() && clock.steady_ms() > self.opened_ms + GATHERED_WITHIN_MS {
            self.close();
            self.opened_ms = clock.steady_ms();
        }
        self.index.insert(key, self.open_number);
        self.lasting.extend((keyed.kept_for_s > 0).then_some(self.open_number));
        self.open.keys.push((key, keyed));
        self.unsaved = Some(permit.clone());
        if self.open.keys.len() == PER_NOTE {
            self.save(clock, vault);
        }
    }

    /// Must follow an insertion before the next commit.
    pub fn save(&mut self, clock: &Clock, vault: &mut Vault) {
        let Some(permit) = self.unsaved.take() else { return };
        self.open.steady_ms = clock.steady_ms();
        let (at_ms, slot) = self.notes.entry(self.open_number).or_default();
        *at_ms = self.open.steady_ms;
        vault.rewrite_note(&permit, slot, &self.open);
        if self.open.keys.len() >= GATHERED {
            self.close();
            self.opened_ms = clock.steady_ms();
        }
    }

    pub fn forget_old(&mut self, clock: &Clock, vault: &mut Vault) {
        assert!(self.is_saved(), "keys are saved before their request ends");
        let old: Vec<_> = self.notes.extract_if(.., |_, (at_ms, _)| clock.steady_ms() > *at_ms + KEPT_FOR_MS).collect();
        if !old.is_empty() {
            self.close();
            for (number, (_, slot)) in old {
                match self.lasting.contains(&number).then(|| self.carry_over(&slot, clock, vault)).flatten() {
                    Some(until_ms) => _ = self.notes.insert(number, (until_ms - KEPT_FOR_MS, slot)),
                    None => vault.erase(slot),
                }
            }
            self.lasting.retain(|number| self.notes.contains_key(number));
            self.index.retain(|_, number| self.notes.contains_key(number));
            self.inherited.retain(|number, _| self.notes.contains_key(number));
            self.index.shrink_to(2 * self.index.len());
        }
    }

    /// Moves the keys that still last out of an old note, so that they keep no others and share their notes. Returns until
    /// when the note must stay instead.
    fn carry_over(&mut self, slot: &NoteSlot, clock: &Clock, vault: &mut Vault) -> Option<u64> {
        let (batch, now_ms) = (KeyBatch::read(vault.read(slot)?).ok()?, clock.steady_ms());
        let left_ms = |keyed: &Keyed| (batch.steady_ms + u64::from(keyed.kept_for_s) * 1000).saturating_sub(now_ms);
        let alive: Vec<_> = batch.keys.iter().filter(|(_, keyed)| left_ms(keyed) > 0).collect();
        let least_ms = alive.iter().map(|(_, keyed)| left_ms(keyed)).min()?;
        if alive.len() == batch.keys.len() && alive.len() >= GATHERED {
            return Some(now_ms + least_ms);
        }
        let Ok(permit) = vault.permit_to_note(self.note_bytes() + alive.len() * MOST_KEY_BYTES) else {
            return Some(now_ms + ROOM_AWAITED_MS);
        };
        for &(key, keyed) in alive {
            self.insert(key, Keyed::new(keyed.id, keyed.body, left_ms(&keyed)), clock, &permit, vault);
        }
        self.save(clock, vault);
        None
    }

    pub fn recover(&mut self, batch: &KeyBatch, slot: NoteSlot) {
        self.index.extend(batch.keys.iter().map(|&(key, _)| (key, self.open_number)));
        self.notes.insert(self.open_number, (batch.steady_ms, slot));
        self.lasting.extend(batch.keys.iter().any(|(_, keyed)| keyed.kept_for_s > 0).then_some(self.open_number));
        if batch.keys.iter().all(|(_, keyed)| keyed.body.is_none()) {
            self.inherited.insert(self.open_number, batch.keys.len() as u64);
        }
        self.close();
    }

    fn close(&mut self) {
        self.open.keys.clear();
        self.open_number = self.open_number.wrapping_add(1);
    }
}

#[cfg(test)]
mod tests {
    use embermesh_store::{LogStore, SimDisk};

    use super::*;

    #[test]
    fn keys_that_came_with_an_upgrade_leave_room_for_an_alerts() {
        let vault = Vault::new(Box::new(LogStore::open(SimDisk::new(), 128_000).unwrap()), 0);
        let keyed = Keyed::new("41-1-reading-00c0ffee1234-7".parse().unwrap(), None, 0);
        let batch = KeyBatch { steady_ms: 0, keys: (0..2000).map(|key| (digest(&key.to_string()), keyed)).collect() };
        let mut keys = Keys::default();
        keys.recover(&batch, NoteSlot::default());
        assert_eq!([Class::Reading, Class::Alert].map(|class| keys.has_room_for(class, &vault)), [false, true]);
    }
}
