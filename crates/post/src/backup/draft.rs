//! A backup gets its name only once it is whole. Until then it is a locked folder beside that place.

use std::fs::{self, File, Permissions, TryLockError};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use super::{each_in, sync};

const PREFIX: &str = ".embermesh-backup-";

pub struct Draft {
    pub(super) path: PathBuf,
    to: PathBuf,
    /// Earlier drafts that it could not delete, and why.
    pub leftovers: Vec<(PathBuf, io::Error)>,
    _lock: File,
}

impl Draft {
    /// Deletes the drafts that killed backups have left there.
    pub(super) fn begin(parent: &Path, to: &Path) -> Result<Self> {
        ensure!(!to.try_exists()?, "{} is there already", to.display());
        let drafts = fs::read_dir(parent)?.flatten().filter(|it| it.file_name().to_string_lossy().starts_with(PREFIX));
        let leftovers = drafts.filter_map(|it| Some((it.path(), remove_unless_in_use(&it.path()).err()?))).collect();
        let private = Permissions::from_mode(0o700);
        let path = tempfile::Builder::new().prefix(PREFIX).permissions(private).tempdir_in(parent)?.keep();
        let lock = File::open(&path)?;
        // Where the medium has no locks, no other backup deletes this one either.
        ensure!(!matches!(lock.try_lock(), Err(TryLockError::WouldBlock)), "another backup began with it; try again");
        Ok(Self { path, to: to.into(), leftovers, _lock: lock })
    }

    pub(super) fn keep(&self) -> Result<()> {
        each_in(&self.path, &mut sync)?;
        fs::rename(&self.path, &self.to)?;
        Ok(sync(self.path.parent().context("it has no folder")?)?)
    }

    /// It is safe while another thread fills the draft, which then fails.
    pub fn discard(&self) {
        let doomed = self.path.with_added_extension("discarded");
        if fs::rename(&self.path, &doomed).is_ok() {
            // That thread may have been creating one more file.
            _ = fs::remove_dir_all(&doomed).or_else(|_| fs::remove_dir_all(&doomed));
        } else {
            _ = fs::remove_dir_all(&self.path);
        }
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        self.discard();
    }
}

fn remove_unless_in_use(draft: &Path) -> io::Result<()> {
    let lock = File::open(draft)?;
    match lock.try_lock() {
        Ok(()) => fs::remove_dir_all(draft),
        Err(TryLockError::WouldBlock) => Ok(()),
        Err(TryLockError::Error(failure)) => Err(failure),
    }
}
