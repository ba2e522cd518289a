//! Exchanges what a folder holds for a new set of files. The folder may be a mount point, so it cannot just be renamed.
//!
//! All work is in `restoring`, within the folder, and what is there says how far a stopped swap had got:
//!
//! | in `restoring` | the folder itself holds |
//! | --- | --- |
//! | no `old` | a whole store or none, on which the post may run |
//! | `old`, and no `incoming` | some of the old files |
//! | `old` and `incoming` | some of the new files |

use std::fs::{self, DirEntry, File, TryLockError};
use std::io;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Result, bail};
use embermesh_store::{SET_ASIDE_NAME, is_mount};

use super::{each_in, make_folder, remove_if_there, sync};
use crate::mqtt;

const WORK: &str = "restoring";
const STAGE: &str = "restoring/new";
const INCOMING: &str = "restoring/incoming";
/// The old files end in a folder whose name begins so.
const REPLACED: &str = "replaced-";

/// A user and a group.
pub type Owner = (u32, u32);

pub fn is_left_by_a_restore(name: &str) -> bool {
    [WORK, "lost+found"].contains(&name) || name.starts_with(REPLACED)
}

/// A folder that no post can start on meanwhile. Dropping it removes all that a swap has not yet come to depend on.
pub struct Swap {
    pub folder: PathBuf,
    is_new: bool,
    _lock: File,
}

impl Swap {
    /// Makes the folder if need be.
    pub fn lock(folder: PathBuf) -> Result<Self> {
        let is_new = !folder.exists();
        folder.parent().map(fs::create_dir_all).transpose()?;
        make_folder(&folder)?;
        let lock = File::open(&folder)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("the post is running on {}; stop it first", folder.display()),
            locked => Ok(locked.map(|()| Self { folder, is_new, _lock: lock })?),
        }
    }

    pub fn is_half_done(&self) -> bool {
        self.folder.join(SET_ASIDE_NAME).exists()
    }

    /// Returns an empty folder for the new files.
    pub fn clear_stage(&self) -> Result<PathBuf> {
        if let Some(mount) = self.contents()?.iter().find(|it| !it.path().is_symlink() && is_mount(&it.path())) {
            bail!("{} is a mount point, which cannot be replaced; unmount it first", mount.path().display());
        }
        if !self.is_half_done() {
            remove_if_there(&self.folder.join(WORK))?;
        } else if self.folder.join(INCOMING).exists() {
            // These are only copies, and the disk may have no room for a second set.
            for path in self.contents()?.iter().map(DirEntry::path) {
                if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
            }
            sync(&self.folder)?;
            fs::remove_dir_all(self.folder.join(INCOMING))?;
        }
        remove_if_there(&self.folder.join(STAGE))?;
        [WORK, STAGE].iter().try_for_each(|name| make_folder(&self.folder.join(name)))?;
        Ok(self.folder.join(STAGE))
    }

    /// Syncs the new files. What root restores must be open to the node's own user, and so must a new card.
    pub fn finish_stage(&self, owner: Option<Owner>) -> io::Result<()> {
        let give_away = |path: &Path| match owner {
            Some((user, group)) if path.metadata()?.uid() == 0 => chown(path, Some(user), Some(group)),
            _ => Ok(()),
        };
        each_in(&self.folder.join(STAGE), &mut |path| give_away(path).and_then(|()| sync(path)))?;
        // That user must see whether the swap is half done.
        [&self.folder.join(WORK), &self.folder].into_iter().try_for_each(|path| give_away(path))?;
        sync(&self.folder.join(".."))
    }

    /// From here on the post refuses the folder, until the swap is finished.
    pub fn begin(&self) -> io::Result<()> {
        make_folder(&self.folder.join(SET_ASIDE_NAME))?;
        self.sync()
    }

    pub fn finish(&self) -> io::Result<()> {
        let [old, stage, incoming] = [SET_ASIDE_NAME, STAGE, INCOMING].map(|name| self.folder.join(name));
        let move_to = |to: &Path, entry: DirEntry| fs::rename(entry.path(), to.join(entry.file_name()));
        self.contents()?.into_iter().try_for_each(|entry| move_to(&old, entry))?;
        sync(&old).and_then(|()| self.sync())?;
        fs::rename(stage, &incoming).and_then(|()| self.sync())?;
        list(&incoming)?.into_iter().try_for_each(|entry| move_to(&self.folder, entry))?;
        self.sync()?;
        if list(&old)?.is_empty() {
            fs::remove_dir(old)?;
        } else {
            let since_1970 = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
            fs::rename(old, self.folder.join(format!("{REPLACED}{}", since_1970.as_millis())))?;
        }
        self.sync()
    }

    fn sync(&self) -> io::Result<()> {
        sync(&self.folder.join(WORK)).and_then(|()| sync(&self.folder))
    }

    /// The bridge's record stays, since it is newer than any backup, and tells the node what has been delivered since.
    fn contents(&self) -> io::Result<Vec<DirEntry>> {
        let stays = |name: &str| is_left_by_a_restore(name) || name == mqtt::RECORD_NAME;
        Ok(list(&self.folder)?.into_iter().filter(|entry| !stays(&entry.file_name().to_string_lossy())).collect())
    }
}

impl Drop for Swap {
    fn drop(&mut self) {
        _ = remove_if_there(&self.folder.join(if self.is_half_done() { STAGE } else { WORK }));
        // This fails if the folder has been filled. An empty one would tell the node that its disk is lost.
        _ = self.is_new.then(|| fs::remove_dir(&self.folder));
    }
}

fn list(folder: &Path) -> io::Result<Vec<DirEntry>> {
    fs::read_dir(folder)?.collect()
}
