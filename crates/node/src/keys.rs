//! A bounded, durable memory by idempotency key. A source has one, so that a retry after a lost reply or a crash
//! yields the same message.

use std::collections::{HashMap, VecDeque};

use embermesh_bundle::{Malformed, MessageId, Reader, Wire};
use embermesh_store::RECORD_OVERHEAD;

use crate::clock::Clock;
use crate::notes::Note;
use crate::vault::{Twins, Vault};

const FEWEST_KEPT: u64 = 64;
const MOST_KEPT: u64 = 262_144;
const PER_BATCH: usize = 64;
/// A note of one key is three times the size of its share of a longer one, so a note is rewritten until it has this many.
const GATHERED: usize = 16;
/// The most that one key and its value take in a note.
pub const KEY_BYTES: usize = 40;
pub const BATCH_BYTES: usize = PER_BATCH * KEY_BYTES;

pub type Digest = [u8; 12];

pub fn digest(key: &str) -> Digest {
    let mut digest = Digest::default();
    blake3::Hasher::new().update(key.as_bytes()).finalize_xof().fill(&mut digest);
    digest
}

/// What is remembered under a key.
pub trait Keyed: Wire + Copy {
    /// Counted while the node runs, so a long outage does not use it up.
    const KEPT_FOR_MS: u64;
    /// Younger keys stay even in a small store, which then fills and refuses.
    const NEVER_CROWDED_OUT_WITHIN_MS: u64 = 0;
    /// Keys that share a note are kept as long as the last of them.
    const GATHERED_WITHIN_MS: u64 = Self::KEPT_FOR_MS;
    /// What a key takes of the store, in both copies of a gathered note.
    const GATHERED_BYTES: u64 = 48;
    const STORE_BYTES_PER_KEY: u64;

    fn to_note(batch: KeyBatch<Self>) -> Note;
}

impl Keyed for MessageId {
    const KEPT_FOR_MS: u64 = 3_600_000;
    const NEVER_CROWDED_OUT_WITHIN_MS: u64 = 60_000;
    const GATHERED_WITHIN_MS: u64 = 20_000;
    const GATHERED_BYTES: u64 = 36;
    const STORE_BYTES_PER_KEY: u64 = 1024;

    fn to_note(batch: KeyBatch<Self>) -> Note {
        Note::Keys(batch)
    }
}

#[derive(Clone, Debug)]
pub struct KeyBatch<V> {
    pub steady_ms: u64,
    /// Enough of the number of its commit to tell that from the one before.
    pub commit: u8,
    pub keys: Vec<(Digest, V)>,
    /// Those of earlier commits, which share its note.
    earlier: Vec<(Digest, V)>,
}

impl<V> KeyBatch<V> {
    fn all(&self) -> impl Iterator<Item = &(Digest, V)> {
        self.earlier.iter().chain(&self.keys)
    }

    fn len(&self) -> usize {
        self.earlier.len() + self.keys.len()
    }

    /// Takes in the keys of the batch before.
    fn gather(&mut self, mut before: Self) {
        if before.commit == self.commit {
            self.keys.splice(0..0, before.keys);
        } else {
            before.earlier.append(&mut before.keys);
        }
        self.earlier = before.earlier;
    }
}

/// Each value leaves out the bytes with which the one before begins too, which are most of them.
impl<V: Wire> Wire for KeyBatch<V> {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.steady_ms, self.commit).encode(out);
        (self.earlier.len() as u8, self.keys.len() as u8).encode(out);
        let (mut before, mut bytes) = (Vec::new(), Vec::new());
        for (key, value) in self.all() {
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
        let ((steady_ms, commit), (earlier, latest)): (_, (u8, u8)) = input.get()?;
        let mut bytes = Vec::new();
        let mut next = |_| {
            let (key, (shared, own)): (Digest, (u8, u8)) = input.get()?;
            bytes.truncate(shared.into());
            bytes.extend_from_slice(input.take(own.into())?);
            Ok((key, V::from_bytes(&bytes)?))
        };
        let earlier = (0..earlier).map(&mut next).collect::<Result<_, _>>()?;
        Ok(Self { steady_ms, commit, earlier, keys: (0..latest).map(next).collect::<Result<_, _>>()? })
    }
}

#[derive(Debug)]
pub struct Keys<V> {
    values: HashMap<Digest, V>,
    oldest_first: VecDeque<(u64, Vec<Digest>, Twins)>,
    unwritten: Vec<(Digest, V)>,
    /// The latest note while it is short, and the time of its first key.
    gathering: Option<(KeyBatch<V>, u64)>,
}

impl<V> Default for Keys<V> {
    fn default() -> Self {
        Self { values: HashMap::new(), oldest_first: VecDeque::new(), unwritten: Vec::new(), gathering: None }
    }
}

impl<V: Keyed> Keys<V> {
    pub fn get(&self, key: &Digest) -> Option<V> {
        self.values.get(key).copied()
    }

    /// A bound on the room that their notes take.
    pub fn most_bytes(&self) -> u64 {
        2 * (self.values.len() * KEY_BYTES) as u64 + 2 * self.oldest_first.len() as u64 * RECORD_OVERHEAD
    }

    /// The room that they will have taken by the time that the oldest make way for the newest.
    pub fn bytes_to_come(&self, vault: &Vault) -> u64 {
        (Self::most_kept(vault) + GATHERED).saturating_sub(self.values.len()) as u64 * V::GATHERED_BYTES
    }

    fn most_kept(vault: &Vault) -> usize {
        (vault.store().capacity_bytes() / V::STORE_BYTES_PER_KEY).clamp(FEWEST_KEPT, MOST_KEPT) as usize
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.unwritten.len() * KEY_BYTES
    }

    pub fn insert(&mut self, key: Digest, value: V, clock: &Clock, vault: &mut Vault) {
        self.values.insert(key, value);
        self.unwritten.push((key, value));
        if self.unwritten.len() == PER_BATCH {
            self.write(clock, vault);
        }
    }

    /// Ends a request. Older keys make way first, so all of the latest request's are kept, however many.
    pub fn flush(&mut self, clock: &Clock, vault: &mut Vault) {
        self.write(clock, vault);
        self.forget_old(clock, vault);
    }

    pub fn forget_old(&mut self, clock: &Clock, vault: &mut Vault) {
        let most = Self::most_kept(vault);
        let latest_ms = self.oldest_first.back().map_or(0, |(at, ..)| *at);
        while let Some((_, keys, twins)) = self.oldest_first.pop_front_if(|(at, keys, _)| {
            let age_ms = clock.steady_ms().saturating_sub(*at);
            let most = if age_ms < V::NEVER_CROWDED_OUT_WITHIN_MS { MOST_KEPT as usize } else { most };
            let crowded_out = self.values.len().saturating_sub(keys.len()) >= most && *at < latest_ms;
            crowded_out || age_ms > V::KEPT_FOR_MS
        }) {
            keys.iter().for_each(|key| _ = self.values.remove(key));
            vault.erase(twins);
        }
        self.gathering.take_if(|_| self.oldest_first.is_empty());
    }

    pub fn recover(&mut self, batch: KeyBatch<V>, twins: Twins) {
        let at = self.oldest_first.partition_point(|(at, ..)| *at <= batch.steady_ms);
        self.oldest_first.insert(at, (batch.steady_ms, batch.all().map(|(key, _)| *key).collect(), twins));
        self.values.extend(batch.all().copied());
    }

    fn write(&mut self, clock: &Clock, vault: &mut Vault) {
        if self.unwritten.is_empty() {
            return;
        }
        let (steady_ms, commit) = (clock.steady_ms(), vault.ticket().low_byte());
        let mut batch = KeyBatch { steady_ms, commit, keys: std::mem::take(&mut self.unwritten), earlier: Vec::new() };
        let (mut first_ms, mut twins) = (steady_ms, Twins::default());
        if let Some((before, since_ms)) = self.gathering.take()
            && steady_ms - since_ms <= V::GATHERED_WITHIN_MS
            && vault.can_note((before.len() + batch.len()) * KEY_BYTES)
            && let Some((.., written)) = self.oldest_first.pop_back()
        {
            batch.gather(before);
            (first_ms, twins) = (since_ms, written);
        }
        let digests = batch.all().map(|(key, _)| *key).collect();
        self.gathering = (batch.len() < GATHERED).then(|| (batch.clone(), first_ms));
        vault.rewrite(&mut twins, &V::to_note(batch));
        self.oldest_first.push_back((steady_ms, digests, twins));
    }
}
