//! Where `recv` and `reports` keep their place. It must outlive the node's disk, which is how an old disk shows.

use std::fmt::Display;
use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result};
use embermesh_api::MAX_READER_NAME_BYTES;
use embermesh_api::status::Status;
use embermesh_trust::Draft;

/// The mode of the files that a reader writes.
pub const PRIVATE: u32 = 0o600;

/// A file that holds one position, and the files beside it that share its name.
pub struct Bookmark(PathBuf);

impl Bookmark {
    pub fn at(path: &Path) -> Result<Self> {
        let find = || {
            embermesh_client::ensure_lasting(path)?;
            // A folder that is full or cannot be written must show now, not after messages have been printed.
            Draft::holding(path, PRIVATE, b"\n")?;
            let name = path.file_name().context("this is not the name of a file")?;
            anyhow::Ok(Self(path.with_file_name(".").canonicalize()?.join(name)))
        };
        find().with_context(|| path.display().to_string())
    }

    /// The user's own, for one log of one node. A position means nothing to a node of another fleet.
    pub fn usual(node: &Status, log: &str) -> Result<Self> {
        let find = || Self::at(&state_folder(node)?.join(log));
        find().context("there is nowhere to keep the position; name a file with --position")
    }

    /// Whoever keeps this file is the same reader.
    pub fn reader_name(&self) -> String {
        let path = self.0.to_string_lossy();
        path[path.ceil_char_boundary(path.len().saturating_sub(MAX_READER_NAME_BYTES))..].to_owned()
    }

    pub fn beside(&self, extension: &str) -> Self {
        Self(self.0.with_added_extension(extension))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// `None` if another command is using this bookmark. It is free again when the file is dropped.
    pub fn lock(&self) -> Result<Option<File>> {
        let path = self.beside("lock").0;
        let lock = || match File::create(&path).map(|file| (file.try_lock(), file))? {
            (Err(TryLockError::WouldBlock), _) => anyhow::Ok(None),
            (locked, file) => Ok(locked.map(|()| Some(file))?),
        };
        lock().with_context(|| path.display().to_string())
    }

    pub fn load<P: FromStr<Err: std::error::Error + Send + Sync + 'static>>(&self) -> Result<Option<P>> {
        let load = || match fs::read_to_string(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => anyhow::Ok(None),
            text => Ok(Some(text?.trim().parse()?)),
        };
        load().with_context(|| self.0.display().to_string())
    }

    pub fn save(&self, position: &impl Display) -> Result<()> {
        let draft = Draft::holding(&self.0, PRIVATE, format!("{position}\n").as_bytes());
        draft.and_then(Draft::keep).with_context(|| self.0.display().to_string())
    }
}

/// Where the commands keep what this user has done at one node.
pub fn state_folder(node: &Status) -> Result<PathBuf> {
    let state = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    let state = state.or_else(|| Some(std::env::home_dir()?.join(".local/state"))).context("no home folder")?;
    let folder = state.join("embermesh").join(format!("{}-{}", node.fleet, node.node));
    fs::create_dir_all(&folder).with_context(|| folder.display().to_string())?;
    Ok(folder)
}
