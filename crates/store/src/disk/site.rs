//! Tells a store's folder from the bare mount point that is left in its place while its disk is away.
//!
//! A lost disk and a bare mount point are both empty folders, so the evidence has to be kept on another disk: a small
//! file says where the store was last seen. A folder counts as emptied only if something shows that it was.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use super::folder::holds_a_store;

/// A file of this name in a folder without a store is somebody's word that the store is gone for good.
pub const LOST_NAME: &str = "lost";

/// The folder's disk is not there, so whatever is in the folder is not the store.
#[derive(Debug, thiserror::Error)]
#[error("nothing is mounted on {}, though {} expects it; mount the disk, or remove that if it is gone for good", .mount.display(), .witness.display())]
pub struct Unmounted {
    mount: PathBuf,
    witness: PathBuf,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    Store,
    /// The folder was emptied, made anew, or given a blank disk.
    Lost,
    /// It is empty, and nothing shows why.
    Unexplained,
}

/// Where a store is kept.
#[derive(Debug)]
pub struct Site {
    folder: PathBuf,
    /// The file that keeps `last_seen`.
    record: PathBuf,
    last_seen: Option<(Sighting, SystemTime)>,
    fstab: PathBuf,
}

#[derive(Debug, PartialEq, Eq)]
struct Sighting {
    inode: u64,
    mount: PathBuf,
}

impl Site {
    /// The record goes in the service's own state folder if systemd gives one, and otherwise beside `own_file`.
    pub fn new(folder: &Path, own_file: &Path) -> io::Result<Self> {
        let (folder, own_file) = (std::path::absolute(folder)?, std::path::absolute(own_file)?);
        let mut digest = crc64fast::Digest::new();
        digest.write(folder.as_os_str().as_bytes());
        let name = format!("store-{:08x}.site", digest.sum64() as u32);
        let record = match std::env::var_os("STATE_DIRECTORY") {
            Some(state) => Path::new(&state).join(name),
            None => own_file.with_file_name(name),
        };
        Ok(Self { folder, last_seen: Sighting::read(&record), record, fstab: "/etc/fstab".into() })
    }

    /// Changes nothing.
    pub fn look(&self) -> Result<Finding, Unmounted> {
        let folder = self.folder.canonicalize().unwrap_or_else(|_| self.folder.clone());
        let has_store = holds_a_store(&folder);
        if !has_store && folder.join(LOST_NAME).exists() {
            return Ok(Finding::Lost);
        }
        let mut expected: Vec<_> = self.last_seen.iter().map(|(seen, _)| (seen.mount.clone(), &self.record)).collect();
        if !has_store || self.last_seen.is_none() {
            expected.extend(mounts_in(&self.fstab).into_iter().map(|mount| (mount, &self.fstab)));
        }
        // A disk that holds the record too is evidently there, however it is attached now.
        let is_away = |mount: &Path| folder.starts_with(mount) && !self.record.starts_with(mount) && !is_mount(mount);
        if let Some((mount, witness)) = expected.into_iter().find(|(mount, _)| is_away(mount)) {
            return Err(Unmounted { mount, witness: witness.clone() });
        }
        Ok(match () {
            () if has_store => Finding::Store,
            () if is_mount(&folder) || self.was_emptied(&folder) => Finding::Lost,
            () => Finding::Unexplained,
        })
    }

    /// Call it once the store is open. After an error, only this process remembers.
    pub fn remember(&mut self) -> io::Result<()> {
        let folder = self.folder.canonicalize()?;
        if holds_a_store(&folder) {
            let _ = fs::remove_file(folder.join(LOST_NAME));
        }
        let mount = folder.ancestors().find(|path| is_mount(path)).unwrap_or(&folder).to_owned();
        let seen = Sighting { inode: folder.metadata()?.ino(), mount };
        if self.last_seen.as_ref().is_some_and(|(last, _)| *last == seen) {
            return Ok(());
        }
        let written = seen.write(&self.record);
        self.last_seen = Some((seen, SystemTime::now()));
        written.map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", self.record.display())))
    }

    /// A folder that was hidden under the store's, as by a bind mount, is another folder and has not changed since.
    fn was_emptied(&self, folder: &Path) -> bool {
        let (Some((seen, seen_at)), Ok(facts)) = (&self.last_seen, folder.metadata()) else { return false };
        let changed_at = UNIX_EPOCH + Duration::new(facts.ctime().max(0) as u64, facts.ctime_nsec() as u32);
        facts.ino() == seen.inode || changed_at > *seen_at
    }
}

impl Sighting {
    fn read(record: &Path) -> Option<(Self, SystemTime)> {
        let bytes = fs::read(record).ok()?;
        let (inode, mount) = bytes.split_at(bytes.iter().position(|&byte| byte == b' ')?);
        let mount = OsStr::from_bytes(mount[1..].strip_suffix(b"\n")?).into();
        let inode = str::from_utf8(inode).ok()?.parse().ok()?;
        Some((Self { inode, mount }, record.metadata().ok()?.modified().ok()?))
    }

    fn write(&self, record: &Path) -> io::Result<()> {
        let draft = record.with_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(&[format!("{} ", self.inode).as_bytes(), self.mount.as_os_str().as_bytes(), b"\n"].concat())?;
        file.sync_all()?;
        fs::rename(draft, record)?;
        File::open(record.with_file_name(""))?.sync_all()
    }
}

/// By device, since a service's sandbox makes a bind mount of every folder that it may write, bare or not.
fn is_mount(path: &Path) -> bool {
    let device = |path: &Path| path.metadata().map(|facts| facts.dev()).ok();
    path.parent().is_none_or(|parent| device(path).is_some_and(|own| Some(own) != device(parent)))
}

/// The mount points of whole file systems.
fn mounts_in(fstab: &Path) -> Vec<PathBuf> {
    let mount = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
        [device, ..] if device.starts_with('#') => None,
        [_, _, _, options, ..] if options.split(',').any(|option| option.ends_with("bind")) => None,
        [_, mount, ..] => Some(PathBuf::from(mount.replace("\\040", " "))),
        _ => None,
    };
    String::from_utf8_lossy(&fs::read(fstab).unwrap_or_default()).lines().filter_map(mount).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Disk, FolderDisk};

    #[test]
    fn a_mount_point_that_fstab_lists_is_no_store_even_if_an_older_release_made_one_there() {
        let root = tempfile::tempdir().unwrap();
        let (folder, fstab) = (root.path().canonicalize().unwrap().join("the card"), root.path().join("fstab"));
        FolderDisk::open(&folder).unwrap().create(1).unwrap();
        let site = Site { fstab: fstab.clone(), ..Site::new(&folder, &root.path().join("credentials")).unwrap() };
        let line = format!("LABEL=card {} ext4 nofail 0 2\n", folder.display().to_string().replace(' ', "\\040"));

        fs::write(&fstab, format!("#{line}")).unwrap();
        assert_eq!(site.look().unwrap(), Finding::Store);
        fs::write(&fstab, line).unwrap();
        assert_eq!(site.look().unwrap_err().mount, folder);
    }
}
