//! A node's durable records.
//!
//! [`Store`] is what the node sees. [`LogStore`] implements it as an append-only log on a [`Disk`], which is a real
//! folder ([`FolderDisk`]) or a simulated one that loses and tears unsynced writes ([`SimDisk`]).
//!
//! ```
//! use embermesh_store::{LogStore, SimDisk, Store};
//!
//! let disk = SimDisk::new();
//! let mut store = LogStore::open(disk.clone(), 1 << 20)?;
//! store.put(b"kept")?;
//! let commit = store.begin_commit();
//! store.put(b"too late")?;
//! store.end_commit(commit.run())?;
//!
//! disk.power_loss(7);
//! let mut found = Vec::new();
//! LogStore::open(disk, 1 << 20)?.scan(&mut |_, record| found.push(record.to_vec()));
//! assert_eq!(found, [b"kept"]);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod api;
mod disk;
mod log;

pub use api::{
    Commit, Committed, Damaged, Failed, Full, MAX_RECORD_BYTES, OpenError, RECORD_OVERHEAD, RecordId, Reserve, Store,
};
pub use disk::{
    Away, BackupMark, Disk, DiskStats, FolderDisk, LOST_NAME, Loss, Origin, PeekDisk, SET_ASIDE_NAME, SimDisk, Site,
    Snapshot, Synced, VOLATILE_VARIABLE, ensure_lasting, is_mount, salvage,
};
pub use log::{AnnexWrite, FORMAT_VERSION, LogStore, MIN_CAP_BYTES, SUMMARY_LINE_BYTES, Summary};
