//! Idempotency keys, so that a retry after a lost reply or a crash yields the same message.

use std::collections::{HashMap, VecDeque};

use embermesh_bundle::{MessageId, wire_struct};

use crate::clock::Clock;
use crate::notes::Note;
use crate::vault::{Twins, Vault};

/// Counted while the node runs, so a long outage does not use it up.
const KEPT_FOR_MS: u64 = 3_600_000;
const STORE_BYTES_PER_KEY: u64 = 1024;
const FEWEST_KEPT: u64 = 64;
const MOST_KEPT: u64 = 262_144;
const PER_BATCH: usize = 64;
pub const BATCH_BYTES: usize = PER_BATCH * 40;

pub type Digest = [u8; 12];

pub fn digest(key: &str) -> Digest {
    let mut digest = Digest::default();
    blake3::Hasher::new().update(key.as_bytes()).finalize_xof().fill(&mut digest);
    digest
}

#[derive(Clone, Debug, Default)]
pub struct KeyBatch {
    pub steady_ms: u64,
    keys: Vec<(Digest, MessageId)>,
}
wire_struct!(KeyBatch { steady_ms, keys });

#[derive(Debug, Default)]
pub struct Keys {
    messages: HashMap<Digest, MessageId>,
    oldest_first: VecDeque<(u64, Vec<Digest>, Twins)>,
    unwritten: Vec<(Digest, MessageId)>,
}

impl Keys {
    pub fn get(&self, key: &Digest) -> Option<MessageId> {
        self.messages.get(key).copied()
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.unwritten.len() * BATCH_BYTES / PER_BATCH
    }

    pub fn insert(&mut self, key: Digest, id: MessageId, clock: &Clock, vault: &mut Vault) {
        self.messages.insert(key, id);
        self.unwritten.push((key, id));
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
        let most = (vault.store().capacity_bytes() / STORE_BYTES_PER_KEY).clamp(FEWEST_KEPT, MOST_KEPT) as usize;
        let latest_ms = self.oldest_first.back().map_or(0, |(at, ..)| *at);
        while let Some((_, keys, twins)) = self.oldest_first.pop_front_if(|(at, keys, _)| {
            let crowded_out = self.messages.len().saturating_sub(keys.len()) >= most && *at < latest_ms;
            crowded_out || clock.steady_ms().saturating_sub(*at) > KEPT_FOR_MS
        }) {
            keys.iter().for_each(|key| _ = self.messages.remove(key));
            vault.erase(twins);
        }
    }

    pub fn recover(&mut self, batch: KeyBatch, twins: Twins) {
        let at = self.oldest_first.partition_point(|(at, ..)| *at <= batch.steady_ms);
        self.oldest_first.insert(at, (batch.steady_ms, batch.keys.iter().map(|(key, _)| *key).collect(), twins));
        self.messages.extend(batch.keys);
    }

    fn write(&mut self, clock: &Clock, vault: &mut Vault) {
        if !self.unwritten.is_empty() {
            let batch = KeyBatch { steady_ms: clock.steady_ms(), keys: std::mem::take(&mut self.unwritten) };
            let digests = batch.keys.iter().map(|(key, _)| *key).collect();
            self.oldest_first.push_back((batch.steady_ms, digests, vault.write(&Note::Keys(batch))));
        }
    }
}
