//! Makes a backup. A failing disk is when one is needed most, so it saves what it can read, and names the rest.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use embermesh_store::{BackupMark, Snapshot, salvage};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::swap::is_left_by_a_restore;
use super::{Draft, Folders, Half, MANIFEST_NAME, Manifest, each_in, hash_of, make_folder, make_way, remove_if_there};
use crate::archive::FILE_NAME as HISTORY;
use crate::archive::database::Database;
use crate::clock::rfc3339;

/// The files in the folders within the post's, such as pictures and layers. An open file outlasts its deletion.
type OpenFiles = BTreeMap<PathBuf, io::Result<File>>;

impl Folders<'_> {
    pub fn begin_backup(&self, to: &Path) -> Result<Draft> {
        self.ensure_apart()?;
        let to = std::path::absolute(to)?;
        let parent = to.parent().context("it has no folder")?.canonicalize()?;
        let is_within = |&half: &Half| self.of(half).canonicalize().is_ok_and(|folder| parent.starts_with(folder));
        ensure!(!Half::ALL.iter().any(is_within), "a backup must be outside the post's own folders");
        Draft::begin(&parent, &to)
    }

    pub fn back_up(&self, draft: &Draft) -> Result<Manifest> {
        let most_files = getrlimit(Resource::Nofile).maximum;
        // Every segment and picture is open at once. Where that is refused, the backup names what it could not open.
        _ = setrlimit(Resource::Nofile, Rlimit { current: most_files, maximum: most_files });
        let (post, post_copy, mut flaws) = (self.of(Half::Post), draft.path.join(Half::Post.name()), Vec::new());
        make_folder(&post_copy)?;
        // It takes longest. A history that is behind the node catches up, as after a crash.
        if post.join(HISTORY).exists() {
            let copy = make_way(&post_copy, HISTORY.as_ref())?;
            if let Err(failure) = copy_history(&post.join(HISTORY), &copy, &mut flaws) {
                copy.parent().map(remove_if_there).transpose()?;
                flaws.push(format!("it lacks the history: {failure:#}"));
            }
        }
        // The picture names files that were there before its commit, and that go after a later one.
        let mut files = open_files_in(&post);
        // A post's folder that is a moment behind its node is what a crash leaves too.
        let snapshots = [Half::Post, Half::Data].map(|half| (half, self.snapshot_of(half)));
        files.append(&mut open_files_in(&post));
        let made_at = rfc3339(SystemTime::now());
        if let [(_, Err(_)), (_, Err(failure))] = &snapshots {
            bail!("{}: {failure:#}", self.of(Half::Data).display());
        }
        for (half, snapshot) in snapshots {
            let (from, copy) = (self.of(half), draft.path.join(half.name()));
            let Ok(snapshot) = snapshot.map_err(|why| flaws.push(format!("it lacks {}: {why:#}", from.display())))
            else {
                remove_if_there(&copy)?;
                continue;
            };
            flaws.extend(snapshot.lacks_a_segment().then(|| format!("{} lacks a segment of its log", from.display())));
            make_folder(&copy)?;
            let unread = snapshot.copy_to(&copy).with_context(|| format!("cannot copy {}", from.display()))?;
            flaws.extend(unreadable(unread, &from));
            BackupMark::put(&copy, &made_at)?;
        }
        for (inner, file) in files.into_iter().filter(|_| post_copy.exists()) {
            match file {
                Ok(file) => {
                    flaws.extend(unreadable(copy_whole(&file, &make_way(&post_copy, &inner)?)?, &post.join(inner)))
                }
                Err(why) => flaws.push(format!("it lacks {}: {why}", post.join(inner).display())),
            }
        }
        let (fleet, node) = (self.credentials.fleet_name(), self.credentials.certificate().node);
        let owner = self.node.data.metadata().ok().map(|facts| (facts.uid(), facts.gid()));
        let manifest = Manifest { fleet, node, made_at, flaws, owner, files: hashes_in(&draft.path)? };
        fs::write(draft.path.join(MANIFEST_NAME), serde_json::to_vec_pretty(&manifest)?)?;
        draft.keep().map(|()| manifest)
    }

    fn snapshot_of(&self, half: Half) -> Result<Snapshot> {
        // What lies under a card's mount point may be a store too, but is not the post's.
        self.site(half)?.check()?;
        let snapshot = Snapshot::take(&self.of(half))?;
        ensure!(!snapshot.is_empty(), "it holds no store");
        Ok(snapshot)
    }
}

fn unreadable(bytes: u64, path: &Path) -> Option<String> {
    (bytes > 0).then(|| format!("{bytes} bytes of {} could not be read", path.display()))
}

fn copy_whole(from: &File, to: &Path) -> io::Result<u64> {
    salvage(from, from.metadata()?.len(), to)
}

/// SQLite gives up at a bad sector, and on a disk where it cannot make its index of the log. The files are then copied as they are.
fn copy_history(from: &Path, to: &Path, flaws: &mut Vec<String>) -> Result<()> {
    let Err(failure) = Database::copy(from, to) else { return Ok(()) };
    _ = fs::remove_file(to);
    let stamps =
        || ["sqlite", "sqlite-wal"].map(|it| from.with_extension(it).metadata().and_then(|it| it.modified()).ok());
    let (before, mut unread) = (stamps(), copy_whole(&File::open(from)?, to)?);
    if let Ok(log) = File::open(from.with_extension("sqlite-wal")) {
        unread += copy_whole(&log, &to.with_extension("sqlite-wal"))?;
    }
    flaws.extend(unreadable(unread, from));
    flaws.extend((stamps() != before).then(|| format!("its history may be damaged: {failure:#}")));
    Ok(())
}

fn open_files_in(post: &Path) -> OpenFiles {
    let is_passed_over = |name: &str| name.starts_with("history") || is_left_by_a_restore(name);
    let mut files = OpenFiles::new();
    for entry in fs::read_dir(post).into_iter().flatten().flatten() {
        if entry.path().is_dir() && !is_passed_over(&entry.file_name().to_string_lossy()) {
            let listed = each_in(&entry.path(), &mut |path| {
                let inner = path.strip_prefix(post).map_err(io::Error::other)?;
                files.extend((!path.is_dir()).then(|| (inner.into(), File::open(path))));
                Ok(())
            });
            files.extend(listed.err().map(|failure| (entry.file_name().into(), Err(failure))));
        }
    }
    files.retain(|_, file| !file.as_ref().is_err_and(|failure| failure.kind() == ErrorKind::NotFound));
    files
}

fn hashes_in(folder: &Path) -> io::Result<BTreeMap<PathBuf, String>> {
    let mut hashes = BTreeMap::new();
    each_in(folder, &mut |path| {
        if let Some(inner) = path.strip_prefix(folder).ok().filter(|_| path.is_file()) {
            hashes.insert(inner.into(), hash_of(path)?);
        }
        Ok(())
    })?;
    Ok(hashes)
}
