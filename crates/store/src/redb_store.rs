//! The same interface on redb, for comparison. Nodes run on it only in a build with the feature `redb`.
//!
//! It counts records against the cap, but cannot bound the file, notice a full disk or confine damage.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::{fmt, io, mem};

use redb::{BackendError, Database, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition};

use crate::{Commit, Committed, Damaged, Disk, Failed, Full, OpenError, RECORD_OVERHEAD, RecordId, Store};

const RECORDS: TableDefinition<u32, &[u8]> = TableDefinition::new("records");
/// The default of 1 GiB does not suit a sensor.
const CACHE_BYTES: usize = 4 << 20;
const LARGE_BUFFER_RECORDS: usize = 4096;
const FILE: u64 = 0;

/// A new record for each key, or its removal.
type Changes = BTreeMap<u32, Option<Vec<u8>>>;

pub struct RedbStore {
    database: Arc<Database>,
    capacity_bytes: u64,
    used_bytes: u64,
    /// Keys only ascend, which is a B-tree's best case. They start again from the highest live one at each opening.
    next_key: u32,
    /// So that removing needs no read.
    lengths: BTreeMap<u32, u32>,
    pending: Changes,
    in_flight: Arc<Changes>,
    damaged: u64,
}

impl RedbStore {
    pub fn open(disk: impl Disk, cap_bytes: u64) -> Result<Self, OpenError> {
        if disk.list()?.is_empty() {
            disk.create(FILE)?;
            disk.sync_folder()?;
        }
        let database = Database::builder().set_cache_size(CACHE_BYTES).create_with_backend(OneFile(Box::new(disk)));
        let database = database.map_err(io::Error::other)?;
        apply(&database, &Changes::new()).map_err(io::Error::other)?;
        let mut lengths = BTreeMap::new();
        visit(&database, &mut |key, record| _ = lengths.insert(key, record.len() as u32)).map_err(io::Error::other)?;
        Ok(Self {
            database: Arc::new(database),
            capacity_bytes: cap_bytes - cap_bytes / 5,
            used_bytes: lengths.values().map(|&length| u64::from(length) + RECORD_OVERHEAD).sum(),
            next_key: lengths.last_key_value().map_or(0, |(key, _)| key + 1),
            lengths,
            pending: Changes::new(),
            in_flight: Arc::default(),
            damaged: 0,
        })
    }

    fn read(&self, key: u32) -> Result<Option<Vec<u8>>, redb::Error> {
        if let Some(record) = self.pending.get(&key).or_else(|| self.in_flight.get(&key)) {
            return Ok(record.clone());
        }
        Ok(self.database.begin_read()?.open_table(RECORDS)?.get(key)?.map(|record| record.value().to_vec()))
    }
}

impl Store for RedbStore {
    fn put(&mut self, record: &[u8]) -> Result<RecordId, Full> {
        let cost = record.len() as u64 + RECORD_OVERHEAD;
        if cost > self.free_bytes() {
            return Err(Full::Cap);
        }
        let key = self.next_key;
        self.next_key = key.checked_add(1).ok_or(Full::Cap)?;
        self.used_bytes += cost;
        self.lengths.insert(key, record.len() as u32);
        self.pending.insert(key, Some(record.to_vec()));
        Ok(RecordId(key))
    }

    fn get(&mut self, id: RecordId, out: &mut Vec<u8>) -> Result<(), Damaged> {
        *out = self.read(id.0).ok().flatten().ok_or(Damaged).inspect_err(|_| self.damaged += 1)?;
        Ok(())
    }

    fn remove(&mut self, id: RecordId) {
        self.used_bytes -= u64::from(self.lengths.remove(&id.0).expect("the record is live")) + RECORD_OVERHEAD;
        if self.pending.remove(&id.0).is_none() {
            self.pending.insert(id.0, None);
        }
    }

    fn scan(&mut self, each: &mut dyn FnMut(RecordId, &[u8])) {
        self.damaged += u64::from(visit(&self.database, &mut |key, record| each(RecordId(key), record)).is_err());
    }

    fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    fn free_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.used_bytes)
    }

    fn used_bytes(&self) -> u64 {
        self.used_bytes
    }

    fn limit(&self) -> Full {
        Full::Cap
    }

    fn damaged_records(&self) -> u64 {
        self.damaged
    }

    fn wants_commit(&self) -> bool {
        self.pending.len() >= LARGE_BUFFER_RECORDS
    }

    fn begin_commit(&mut self) -> Commit {
        self.in_flight = Arc::new(mem::take(&mut self.pending));
        let (database, changes) = (self.database.clone(), self.in_flight.clone());
        Commit::new(
            move || if changes.is_empty() { Ok(()) } else { apply(&database, &changes).map_err(io::Error::other) },
        )
    }

    fn end_commit(&mut self, done: Committed) -> Result<(), Failed> {
        self.in_flight = Arc::default();
        done.outcome()
    }
}

/// redb's file is on a [`Disk`], so that it meets the same power cuts as the log.
struct OneFile(Box<dyn Disk>);

impl StorageBackend for OneFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.length(FILE)?)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        Ok(self.0.read(FILE, offset, out)?)
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        Ok(self.0.resize(FILE, length)?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(self.0.sync(FILE)?)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), BackendError> {
        Ok(self.0.write(FILE, offset, bytes)?)
    }
}

impl fmt::Debug for OneFile {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("OneFile")
    }
}

fn apply(database: &Database, changes: &Changes) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    let mut table = transaction.open_table(RECORDS)?;
    for (key, change) in changes {
        match change {
            Some(record) => table.insert(key, &record[..])?,
            None => table.remove(key)?,
        };
    }
    drop(table);
    Ok(transaction.commit()?)
}

fn visit(database: &Database, each: &mut dyn FnMut(u32, &[u8])) -> Result<(), redb::Error> {
    for row in database.begin_read()?.open_table(RECORDS)?.iter()? {
        let (key, record) = row?;
        each(key.value(), record.value());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_committed_changes_outlive_the_store() {
        let disk = crate::SimDisk::new();
        let open = || RedbStore::open(disk.clone(), 1 << 20).unwrap();
        let mut store = open();
        let [_, removed] = [b"kept", b"gone"].map(|record| store.put(record).unwrap());
        for id in [None, Some(removed)] {
            id.into_iter().for_each(|id| store.remove(id));
            let commit = store.begin_commit();
            store.end_commit(commit.run()).unwrap();
        }
        store.put(b"late").unwrap();
        drop(store);
        let mut found = Vec::new();
        open().scan(&mut |_, record| found.push(record.to_vec()));
        assert_eq!(found, [b"kept"]);
    }
}
