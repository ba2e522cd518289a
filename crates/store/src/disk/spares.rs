//! Empty files that keep inodes for the store, as the reserve keeps bytes.
//!
//! Compaction makes a segment before it deletes one, so a store that could make no file could never shrink.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use super::folder::create_private;

/// One for the next segment, two for the copies of one compaction, and one to be safe.
const SPARES: usize = 4;

/// As far as the disk allows. It also empties a segment that a crash caught on its way to being a spare.
pub fn stock(folder: &Path) {
    spares_in(folder).for_each(|spare| drop(create_private(&spare).and_then(|file| file.set_len(0))));
}

/// Creates `path`, out of a spare if the file system has no inode for it.
pub fn create(folder: &Path, path: &Path) -> io::Result<()> {
    let refusal = match create_private(path) {
        Err(error) if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => error,
        other => return other.map(drop),
    };
    let spare = spares_in(folder).find(|spare| spare.exists()).ok_or(refusal)?;
    // It may have been a segment, whose bytes a power cut must not bring back under the new name.
    let file = create_private(&spare)?;
    file.set_len(0)?;
    file.sync_all()?;
    fs::rename(spare, path)
}

/// Removes `path`. If a spare is missing it becomes that spare, so that no other program can take its inode.
pub fn remove(folder: &Path, path: &Path) -> io::Result<()> {
    match spares_in(folder).find(|spare| !spare.exists()) {
        Some(spare) if fs::rename(path, &spare).is_ok() => {
            // Otherwise a power cut could bring the segment back empty.
            fs::File::open(folder)?.sync_all()?;
            create_private(&spare)?.set_len(0)
        }
        _ => fs::remove_file(path),
    }
}

fn spares_in(folder: &Path) -> impl Iterator<Item = PathBuf> {
    (0..SPARES).map(move |number| folder.join(format!("spare-{number}")))
}
