//! A store's files as of one commit, taken while its node may be running.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use super::folder::{
    BOLTS, SYNCED_NAME, create_private, origin_name, origins_in, segment_name, segments_in, synced_in,
};
use super::salvage::salvage;
use crate::log::Address;

/// A busy node commits every few milliseconds, and to list its segments can take as long.
const MOST_TRIES: usize = 1000;

/// It holds the segments open, so they can be copied even if compaction deletes them meanwhile.
pub struct Snapshot {
    /// Each with its name, and its length at that commit.
    segments: Vec<(String, File, u64)>,
    small_files: Vec<(String, Vec<u8>)>,
    lacks_bytes: bool,
}

impl Snapshot {
    pub fn take(folder: &Path) -> io::Result<Self> {
        (0..MOST_TRIES)
            .find_map(|_| Self::try_to_take(folder).transpose())
            .unwrap_or_else(|| Err(io::Error::other("it changes too fast to be read")))
    }

    /// `None` if a commit has come between.
    fn try_to_take(folder: &Path) -> io::Result<Option<Self>> {
        let read_note = || if_found(fs::read(folder.join(SYNCED_NAME)));
        let (note, synced, mut segments) = (read_note()?, synced_in(folder), Vec::new());
        let (end, has_no_note) = (Address(synced.end), synced == Default::default());
        let (listed, note_again) = (segments_in(folder)?, read_note()?);
        for &(version, number) in listed.iter().filter(|it| has_no_note || it.1 <= end.segment()) {
            let name = segment_name(version, number);
            let Some(file) = if_found(File::open(folder.join(&name)))? else { return Ok(None) };
            let most = if number == end.segment() && !has_no_note { end.offset() } else { u64::MAX };
            let length = file.metadata()?.len().min(most);
            segments.push((name, file, length));
        }
        let lacks_bytes = !has_no_note && segments.iter().map(|(.., length)| length).sum::<u64>() < synced.bytes;
        let bolts = BOLTS.map(|version| segment_name(version, 0)).filter(|name| folder.join(name).exists());
        let empty = origins_in(folder).into_iter().map(origin_name).chain(bolts).map(|name| (name, Vec::new()));
        let is_steady = note == note_again;
        let small_files = empty.chain(note.map(|note| (SYNCED_NAME.into(), note))).collect();
        Ok(is_steady.then_some(Self { segments, small_files, lacks_bytes }))
    }

    pub fn is_empty(&self) -> bool {
        self.segments.is_empty()
    }

    /// Whether a segment that the last commit counted is gone or cut short.
    pub fn lacks_a_segment(&self) -> bool {
        self.lacks_bytes && !self.is_empty()
    }

    /// For a check of a copy, which its maker can make again. A node starts on such a store, as on a damaged one.
    pub fn ensure_whole(folder: &Path) -> io::Result<()> {
        if folder.exists() && Self::take(folder)?.lacks_a_segment() {
            return Err(io::Error::other(
                "it lacks a segment of its log, as a copy can that was made while the node ran; use a whole copy, or \
                 start the node to go on without what is lost",
            ));
        }
        Ok(())
    }

    /// It syncs each file, but not the folder. Returns how many bytes could not be read, which the store takes for damage.
    pub fn copy_to(self, folder: &Path) -> io::Result<u64> {
        for (name, bytes) in self.small_files {
            let mut copy = create_private(&folder.join(name))?;
            copy.write_all(&bytes).and_then(|()| copy.sync_all())?;
        }
        self.segments.into_iter().map(|(name, segment, length)| salvage(&segment, length, &folder.join(name))).sum()
    }
}

fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    result.map(Some).or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(None) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use super::*;
    use crate::{FolderDisk, LogStore, Store};

    const CAP_BYTES: u64 = 8 << 20;
    const KEPT: usize = 100;

    /// Each commit puts the next number, and removes the oldest.
    fn churn(store: &mut LogStore, goes_on: impl Fn(u64) -> bool) {
        let mut live = VecDeque::new();
        for number in (0u64..).take_while(|&number| goes_on(number)) {
            live.push_back(store.put(&number.to_le_bytes().repeat(1000)).unwrap());
            live.drain(..live.len().saturating_sub(KEPT)).for_each(|old| store.remove(old));
            let commit = store.begin_commit();
            store.end_commit(commit.run()).unwrap();
        }
    }

    #[test]
    fn a_copy_of_a_store_that_is_being_compacted_opens_at_a_whole_commit() {
        let (folder, is_done) = (tempfile::tempdir().unwrap(), AtomicBool::new(false));
        let mut store = LogStore::open(FolderDisk::open(folder.path()).unwrap(), CAP_BYTES).unwrap();
        let copy_until_compacted = || {
            let mut end = 0;
            while end < 1500 {
                let (copy, snapshot) = (tempfile::tempdir().unwrap(), Snapshot::take(folder.path()).unwrap());
                assert!(!snapshot.lacks_a_segment());
                snapshot.copy_to(copy.path()).unwrap();
                let mut store = LogStore::open(FolderDisk::open(copy.path()).unwrap(), CAP_BYTES).unwrap();
                let mut numbers = Vec::new();
                store.scan(&mut |_, record| numbers.push(u64::from_le_bytes(*record.first_chunk().unwrap())));
                numbers.sort_unstable();
                end = numbers.last().map_or(0, |last| last + 1);
                assert_eq!(store.damaged_records(), 0);
                assert!(numbers.into_iter().eq(end.saturating_sub(KEPT as u64)..end));
            }
        };
        std::thread::scope(|scope| {
            scope.spawn(|| churn(&mut store, |_| !is_done.load(Relaxed)));
            let copied = scope.spawn(copy_until_compacted).join();
            is_done.store(true, Relaxed);
            copied.unwrap();
        });
    }

    #[test]
    fn a_segment_that_is_gone_shows() {
        let folder = tempfile::tempdir().unwrap();
        churn(&mut LogStore::open(FolderDisk::open(folder.path()).unwrap(), CAP_BYTES).unwrap(), |it| it < 90);
        let (version, first) = segments_in(folder.path()).unwrap()[0];
        fs::remove_file(folder.path().join(segment_name(version, first))).unwrap();
        assert!(Snapshot::take(folder.path()).unwrap().lacks_a_segment());
    }
}
