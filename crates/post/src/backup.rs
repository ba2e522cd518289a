//! Copies a post's two folders while it runs, and puts such a copy back.
//!
//! A backup is a folder with the two in it, and a manifest of every file's hash. It has its name only once it is whole.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, chown};
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use embermesh_bundle::{NodeId, named};
use embermesh_daemon::settings::Settings as NodeSettings;
use embermesh_store::{LOST_NAME, Snapshot};
use embermesh_trust::Credentials;
use serde::{Deserialize, Serialize};

use crate::archive::database::Database;
use crate::clock::rfc3339;
use crate::picture::{Log, load_bookmarks};
use crate::shelf::{Shelf, Which};
use crate::{Settings, archive, mqtt};

const MANIFEST_NAME: &str = "manifest.json";
/// What a restore finds in a folder is moved into one within it whose name begins so.
const REPLACED: &str = "replaced-";
const STAGE_NAME: &str = "restoring";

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

    pub fn back_up(&self, to: &Path) -> Result<Manifest> {
        self.ensure_apart()?;
        ensure!(!to.try_exists()?, "{} is there already", to.display());
        let to = std::path::absolute(to)?;
        let parent = to.parent().context("it has no folder")?.canonicalize()?;
        let is_within = |&half: &Half| self.of(half).canonicalize().is_ok_and(|folder| parent.starts_with(folder));
        ensure!(!Half::ALL.iter().any(is_within), "a backup must be outside the post's own folders");
        let draft = tempfile::Builder::new().prefix(".embermesh-backup-").tempdir_in(&parent)?;
        let post = draft.path().join(Half::Post.name());
        // It takes longest. A history that is behind the node catches up, as after a crash.
        let history = self.of(Half::Post).join(archive::FILE_NAME);
        if history.exists() {
            make_folder(post.join(archive::FILE_NAME).parent().unwrap_or(&post))?;
            Database::copy(&history, &post.join(archive::FILE_NAME)).context("cannot copy the history")?;
        }
        // A post's folder that is a moment behind its node is what a crash leaves too.
        let snapshots = [Half::Post, Half::Data].map(|half| (half, Snapshot::take(&self.of(half))));
        for (half, snapshot) in snapshots {
            let (from, copy) = (self.of(half), draft.path().join(half.name()));
            let snapshot = snapshot.with_context(|| format!("cannot read {}", from.display()))?;
            ensure!(!snapshot.is_empty(), "{} holds no store", from.display());
            ensure!(!snapshot.lacks_a_segment(), "{} lacks a segment of its log", from.display());
            make_folder(&copy)?;
            snapshot.copy_to(&copy).with_context(|| format!("cannot copy {}", from.display()))?;
        }
        let is_passed_over =
            |name: &str| ["history", REPLACED, STAGE_NAME, "lost+"].iter().any(|it| name.starts_with(it));
        for entry in fs::read_dir(self.of(Half::Post))? {
            let entry = entry?;
            if entry.file_type()?.is_dir() && !is_passed_over(&entry.file_name().to_string_lossy()) {
                copy_folder(&entry.path(), &post.join(entry.file_name()))?;
            }
        }
        let (fleet, node) = (self.credentials.fleet_name(), self.credentials.certificate().node);
        let manifest = Manifest { fleet, node, made_at: rfc3339(SystemTime::now()), files: hashes_in(draft.path())? };
        fs::write(draft.path().join(MANIFEST_NAME), serde_json::to_vec_pretty(&manifest)?)?;
        each_in(draft.path(), &mut |path| File::open(path)?.sync_all())?;
        fs::rename(draft.path(), &to)?;
        File::open(parent)?.sync_all()?;
        Ok(manifest)
    }

    /// Fills each folder that holds no store, and each that is `to_replace`. Returns those, and the backup's manifest.
    pub fn restore(&self, from: &Path, to_replace: &[Half]) -> Result<(Vec<Half>, Manifest)> {
        self.ensure_apart()?;
        let manifest = fs::read(from.join(MANIFEST_NAME)).context("it is no backup, or not a whole one")?;
        let manifest: Manifest = serde_json::from_slice(&manifest).context("its manifest is damaged")?;
        ensure!(manifest.fleet == self.credentials.fleet_name(), "it is a backup from another fleet");
        ensure!(manifest.node == self.credentials.certificate().node, "it is a backup of node {}", manifest.node);
        let (mut halves, mut locks) = (Vec::new(), Vec::new());
        for &half in Half::ALL {
            let folder = self.of(half);
            if !folder.exists() {
                make_folder(&folder)?;
                give_away(&folder, folder.parent().unwrap_or(&folder))?;
            }
            locks.push(lock(&folder)?);
            halves.extend((to_replace.contains(&half) || Snapshot::take(&folder)?.is_empty()).then_some(half));
        }
        ensure!(!halves.is_empty(), "both folders hold a store; to go back all the same, give --replace data,post");
        // Nothing is touched until all of it is here and sound.
        halves.iter().try_for_each(|&half| stage(&from.join(half.name()), &self.of(half), half, &manifest))?;
        if halves.len() == Half::ALL.len() && self.post.mqtt.is_some() {
            outdate_the_node(&self.of(Half::Post).join(STAGE_NAME))?;
        }
        halves.iter().try_for_each(|&half| swap(&self.of(half)))?;
        Ok((halves, manifest))
    }
}

/// A running node holds this lock too.
fn lock(folder: &Path) -> Result<File> {
    let file = File::open(folder)?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("the post is running on {}; stop it first", folder.display()),
        locked => Ok(locked.map(|()| file)?),
    }
}

fn stage(from: &Path, folder: &Path, half: Half, manifest: &Manifest) -> Result<()> {
    let stage = folder.join(STAGE_NAME);
    if stage.exists() {
        fs::remove_dir_all(&stage)?;
    }
    let copy = || {
        copy_folder(from, &stage)?;
        let mut found = hashes_in(&stage)?;
        for (path, hash) in &manifest.files {
            if let Ok(inner) = path.strip_prefix(half.name()) {
                ensure!(found.remove(inner).as_ref() == Some(hash), "its {} is missing or damaged", path.display());
            }
        }
        found.keys().try_for_each(|stray| fs::remove_file(stage.join(stray)))?;
        Ok(finish(&stage)?)
    };
    copy().inspect_err(|_| _ = fs::remove_dir_all(&stage))
}

fn finish(stage: &Path) -> io::Result<()> {
    let folder = stage.parent().unwrap_or(stage);
    each_in(stage, &mut |path| give_away(path, folder).and_then(|()| File::open(path)?.sync_all()))
}

/// The bridge's position in a backup fits the node's store there, which would then pass for current and call expired what
/// consumers have had since. A position that it cannot have given out shows it to be old.
fn outdate_the_node(stage: &Path) -> Result<()> {
    let (shelf, saved) = Shelf::open(stage)?;
    let (mut bookmarks, mut rows) = (load_bookmarks(&saved)?, Vec::new());
    bookmarks.edit(&Log::Inbox).into_iter().for_each(|position| position.place.revision = u64::MAX);
    bookmarks.take_rows(Which::Changed, &mut rows);
    drop(shelf.write(rows)?);
    Ok(finish(stage)?)
}

/// A crash in here leaves a folder that `check` refuses or that holds no store, and the restore can be made again.
fn swap(folder: &Path) -> Result<()> {
    let aside = folder.join(format!("{REPLACED}{}", SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis()));
    // The bridge's record is newer than any backup, and tells the node what has been delivered since.
    let stays =
        |name: &str| [STAGE_NAME, mqtt::RECORD_NAME, "lost+found"].contains(&name) || name.starts_with(REPLACED);
    for entry in fs::read_dir(folder)?.collect::<io::Result<Vec<_>>>()? {
        if !stays(&entry.file_name().to_string_lossy()) {
            make_folder(&aside)?;
            fs::rename(entry.path(), aside.join(entry.file_name()))?;
        }
    }
    let mut staged = fs::read_dir(folder.join(STAGE_NAME))?.collect::<io::Result<Vec<_>>>()?;
    // The note that counts the segments sorts before them.
    staged.sort_by_key(fs::DirEntry::file_name);
    staged.iter().try_for_each(|entry| fs::rename(entry.path(), folder.join(entry.file_name())))?;
    fs::remove_dir(folder.join(STAGE_NAME))?;
    // Or the node would wait for the store that it last had.
    File::create(folder.join(LOST_NAME))?.sync_all()?;
    give_away(&folder.join(LOST_NAME), folder)?;
    Ok(File::open(folder)?.sync_all()?)
}

fn make_folder(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// What root restores must be open to the node's own user.
fn give_away(path: &Path, like: &Path) -> io::Result<()> {
    let (own, wanted) = (fs::metadata(path)?, fs::metadata(like)?);
    if own.uid() == 0 && wanted.uid() != 0 { chown(path, Some(wanted.uid()), Some(wanted.gid())) } else { Ok(()) }
}

/// A running post may delete a picture meanwhile.
fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    each_in(from, &mut |path| {
        let copy = to.join(path.strip_prefix(from).map_err(io::Error::other)?);
        match if path.is_dir() { make_folder(&copy) } else { fs::copy(path, copy).map(drop) } {
            Err(error) if error.kind() == ErrorKind::NotFound && path != from => Ok(()),
            copied => copied,
        }
    })
}

fn hashes_in(folder: &Path) -> io::Result<BTreeMap<PathBuf, String>> {
    let mut hashes = BTreeMap::new();
    each_in(folder, &mut |path| {
        if let Some(inner) = path.strip_prefix(folder).ok().filter(|_| path.is_file()) {
            hashes.insert(inner.into(), blake3::Hasher::new().update_reader(File::open(path)?)?.finalize().to_string());
        }
        Ok(())
    })?;
    Ok(hashes)
}

/// Visits `path`, and then all that lies within it.
fn each_in(path: &Path, visit: &mut impl FnMut(&Path) -> io::Result<()>) -> io::Result<()> {
    visit(path)?;
    if path.is_dir() { fs::read_dir(path)?.try_for_each(|entry| each_in(&entry?.path(), visit)) } else { Ok(()) }
}
