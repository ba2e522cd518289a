//! Copies a post's two folders while it runs, and puts such a copy back.
//!
//! A backup is a folder with the two in it, and a manifest of every file's hash. Each of the two has a
//! [mark](embermesh_store::BackupMark), by which the post learns that it is old, however it was put back.

mod draft;
mod restore;
mod save;
mod swap;

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use embermesh_bundle::{NodeId, named};
use embermesh_daemon::settings::Settings as NodeSettings;
use embermesh_store::Site;
use embermesh_trust::Credentials;
use serde::{Deserialize, Serialize};

pub use self::draft::Draft;
use crate::Settings;

const MANIFEST_NAME: &str = "manifest.json";

/// One of a post's two folders.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Half {
    Data,
    Post,
}
named!(Half, "a folder of a post", Data = "data", Post = "post");

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    fleet: String,
    node: NodeId,
    pub made_at: String,
    /// What could not be saved, and why.
    #[serde(default)]
    pub flaws: Vec<String>,
    /// The user and group whose store it was. Release 0.7.0 did not say.
    #[serde(default)]
    owner: Option<(u32, u32)>,
    /// Each file's hash, by its path in the backup.
    files: BTreeMap<PathBuf, String>,
}

/// Where a post keeps what it has, and whose that is.
pub struct Folders<'a> {
    pub node: &'a NodeSettings,
    pub post: &'a Settings,
    pub credentials: &'a Credentials,
    pub settings_file: &'a Path,
}

impl Folders<'_> {
    fn of(&self, half: Half) -> PathBuf {
        if half == Half::Data { self.node.data.clone() } else { self.post.folder(self.node) }
    }

    /// A folder in memory is the node's to refuse.
    fn site(&self, half: Half) -> io::Result<Site> {
        Ok(Site::new(&self.of(half), &self.node.credentials)?.volatile(true))
    }

    /// A restore replaces all that a folder holds.
    fn ensure_apart(&self) -> Result<()> {
        for (half, other) in [(Half::Data, Half::Post), (Half::Post, Half::Data)] {
            let Ok(folder) = self.of(half).canonicalize() else { continue };
            for path in [&self.of(other), &self.node.credentials, self.settings_file] {
                let is_within = path.canonicalize().is_ok_and(|path| path.starts_with(&folder));
                ensure!(
                    !is_within,
                    "{} holds {}; give the store a folder of its own",
                    folder.display(),
                    path.display()
                );
            }
        }
        Ok(())
    }
}

fn make_folder(path: &Path) -> io::Result<()> {
    match DirBuilder::new().mode(0o700).create(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists && path.is_dir() => Ok(()),
        made => made,
    }
}

/// Makes the folders that lead to a new file `inner`. It never makes `root`, which may have been deleted on purpose.
fn make_way(root: &Path, inner: &Path) -> io::Result<PathBuf> {
    let folders = Vec::from_iter(inner.ancestors().skip(1).filter(|path| !path.as_os_str().is_empty()));
    folders.into_iter().rev().try_for_each(|folder| make_folder(&root.join(folder)))?;
    Ok(root.join(inner))
}

fn sync(path: &Path) -> io::Result<()> {
    match File::open(path)?.sync_all() {
        // A network share may have no way to sync a folder.
        Err(error) if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::Unsupported) && path.is_dir() => {
            Ok(())
        }
        synced => synced,
    }
}

fn remove_if_there(folder: &Path) -> io::Result<()> {
    if folder.try_exists()? { fs::remove_dir_all(folder) } else { Ok(()) }
}

fn hash_of(path: &Path) -> io::Result<String> {
    Ok(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize().to_string())
}

/// Visits `path`, and then all that lies within it.
fn each_in(path: &Path, visit: &mut impl FnMut(&Path) -> io::Result<()>) -> io::Result<()> {
    visit(path)?;
    if path.is_dir() { fs::read_dir(path)?.try_for_each(|entry| each_in(&entry?.path(), visit)) } else { Ok(()) }
}
