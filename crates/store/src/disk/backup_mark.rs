//! A file by which a folder says that it comes from a backup, and that nothing has run on it since.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use super::folder::create_private;

const NAME: &str = "from-backup";

pub struct BackupMark(PathBuf);

impl BackupMark {
    /// `made_at` tells one backup from another.
    pub fn put(folder: &Path, made_at: &str) -> io::Result<()> {
        let mut file = create_private(&folder.join(NAME))?;
        file.write_all(made_at.as_bytes()).and_then(|()| file.sync_all())
    }

    pub fn find(folder: &Path) -> io::Result<Option<Self>> {
        Ok(folder.join(NAME).try_exists()?.then(|| Self(folder.into())))
    }

    pub fn is_of(&self, made_at: &str) -> bool {
        fs::read(self.0.join(NAME)).is_ok_and(|text| text == made_at.as_bytes())
    }

    /// Call it once the store has synced its own note of the restore.
    pub fn remove(self) -> io::Result<()> {
        fs::remove_file(self.0.join(NAME))?;
        File::open(&self.0)?.sync_all()
    }
}
