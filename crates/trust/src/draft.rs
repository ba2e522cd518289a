//! Writing a file so that a crash leaves the old one or the new one.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

/// A file that is being written beside its place. It is removed if it is dropped.
#[derive(Debug)]
pub struct Draft {
    file: NamedTempFile,
    path: PathBuf,
}

impl Draft {
    /// It has `mode`, less the umask, from the start, so a secret is never readable by others.
    pub fn new(path: &Path, mode: u32) -> io::Result<Self> {
        let file = tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(folder_of(path))?;
        Ok(Self { file, path: path.to_owned() })
    }

    pub fn holding(path: &Path, mode: u32, content: &[u8]) -> io::Result<Self> {
        let draft = Self::new(path, mode)?;
        draft.file().write_all(content)?;
        Ok(draft)
    }

    pub fn file(&self) -> &File {
        self.file.as_file()
    }

    /// Puts it in its place, durably.
    pub fn keep(self) -> io::Result<()> {
        self.place(true)
    }

    /// The same, but fails if a file is there.
    pub fn keep_as_new(self) -> io::Result<()> {
        self.place(false)
    }

    fn place(self, may_replace: bool) -> io::Result<()> {
        let Self { file, path } = self;
        file.as_file().sync_all()?;
        if may_replace { file.persist(&path) } else { file.persist_noclobber(&path) }?;
        File::open(folder_of(&path))?.sync_all()
    }
}

fn folder_of(path: &Path) -> PathBuf {
    path.with_file_name(".")
}
