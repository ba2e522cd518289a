//! The index of bundles that were passed on.
//!
//! A sender may understate a bundle's age, so a memory does not end with the bundle's lifetime. Only newer ones push it out.

use std::collections::{BTreeMap, HashMap, HashSet};

use embermesh_bundle::MessageId;
use embermesh_store::RecordId;

use super::records::Memory;
use super::{Digest, Seen};

const MOST_REMEMBERED: usize = 100_000;

struct Entry {
    digest: Digest,
    /// `None` if the disk had no room for it.
    record: Option<RecordId>,
    bytes: u64,
    awaits: Option<MessageId>,
}

/// The first to be forgotten comes first.
#[derive(Default)]
struct Pool {
    entries: BTreeMap<(u64, u64), Entry>,
    bytes: u64,
}

impl Pool {
    fn insert(&mut self, place: (u64, u64), entry: Entry) {
        self.bytes += entry.bytes;
        self.entries.insert(place, entry);
    }

    fn remove(&mut self, place: (u64, u64)) -> Option<Entry> {
        self.entries.remove(&place).inspect(|entry| self.bytes -= entry.bytes)
    }

    fn pop_surplus(&mut self, most_bytes: u64, clock_ms: u64) -> Option<Entry> {
        let (&place @ (kept_until_ms, _), _) = self.entries.first_key_value()?;
        let is_over = self.entries.len() > MOST_REMEMBERED || self.bytes >= most_bytes;
        (is_over && kept_until_ms <= clock_ms).then(|| self.remove(place))?
    }
}

/// Each kind has its own pool, so that a stream of readings pushes out nothing else.
#[derive(Default)]
pub struct SeenIndex {
    digests: HashSet<Digest>,
    awaited: HashMap<MessageId, (u64, Option<RecordId>)>,
    /// None of these is forgotten within its lifetime.
    tasks: Pool,
    awaiting: Pool,
    others: Pool,
    pool_bytes: u64,
    next_number: u64,
}

impl SeenIndex {
    pub fn new(most_bytes: u64) -> Self {
        Self { pool_bytes: most_bytes / 3, ..Self::default() }
    }

    pub fn next_number(&self) -> u64 {
        self.next_number
    }

    pub fn insert(&mut self, record: Option<RecordId>, bytes: u64, memory: Memory) {
        let Memory { number, is_task, seen: Seen { digest, until_ms, awaits } } = memory;
        let entry = Entry { digest, record, bytes, awaits: awaits.map(|(message, _)| message) };
        self.next_number = self.next_number.max(number + 1);
        self.digests.insert(digest);
        self.awaited.extend(entry.awaits.map(|message| (message, (number, record))));
        match (is_task, entry.awaits) {
            (true, _) => self.tasks.insert((until_ms, number), entry),
            (false, Some(_)) => self.awaiting.insert((0, number), entry),
            (false, None) => self.others.insert((0, number), entry),
        }
    }

    pub fn contains(&self, digest: &Digest) -> bool {
        self.digests.contains(digest)
    }

    pub fn has_room_for_a_task(&self) -> bool {
        self.tasks.bytes < self.pool_bytes
    }

    /// Any bundle for service 1 may be one, and those must not keep out the tasks for the mesh.
    pub fn has_room_for_a_task_in_transit(&self) -> bool {
        self.tasks.bytes < self.pool_bytes / 2
    }

    pub fn awaiting(&self, message: MessageId) -> Option<RecordId> {
        self.awaited.get(&message)?.1
    }

    pub fn stop_awaiting(&mut self, message: MessageId) {
        if let Some((number, _)) = self.awaited.remove(&message)
            && let Some(entry) = self.awaiting.remove((0, number))
        {
            self.others.insert((0, number), entry);
        }
    }

    /// Drops what is too much, and returns its records.
    pub fn trim(&mut self, clock_ms: u64) -> Vec<RecordId> {
        let mut records = Vec::new();
        for pool in [&mut self.tasks, &mut self.awaiting, &mut self.others] {
            while let Some(entry) = pool.pop_surplus(self.pool_bytes, clock_ms) {
                self.digests.remove(&entry.digest);
                entry.awaits.and_then(|message| self.awaited.remove(&message));
                records.extend(entry.record);
            }
        }
        records
    }
}
