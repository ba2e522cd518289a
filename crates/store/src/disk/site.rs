//! Tells a store's own folder from whatever else may be found in its place: a bare mount point, or an older copy.
//!
//! The evidence is kept outside the folder. Each opening leaves a new *tag* in it, a file with a random name, and a
//! *record* elsewhere has that name and the mount. A second link to the tag, beside the record, outlives the folder and
//! shows what became of it: the count of links says whether it was deleted, and the time of access whether it was copied.

use std::ffi::OsStr;
use std::fs::{self, File, FileTimes};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use super::folder::{create_private, holds_a_store};
use super::mounts::{is_missing, is_mount, missing_mount, mount_of};
use super::volatile::unpermitted_memory;

/// A file of this name in a folder is somebody's word that the store which was last seen there is gone for good.
pub const LOST_NAME: &str = "lost";
/// A restore moves a folder's files into this one within it. While it is there, neither the old store nor the new is whole.
pub const SET_ASIDE_NAME: &str = "restoring/old";
/// A file of this name lets `embermesh-adopt` copy over the folder, which it had not finished filling.
const ADOPTING_NAME: &str = "adopting";
/// The `StateDirectory` of the package's services.
const PACKAGE_STATE: &str = "/var/lib/embermesh";
/// How long an empty folder that may be a mount point waits for its disk.
const LATE_MOUNT: Duration = Duration::from_secs(15);
/// A tag's time of access, in seconds, on a file system that keeps none.
const READS_ARE_NOT_NOTED: u64 = 1;
pub(super) const TAG_PREFIX: &str = "tag-";
/// Not empty, since programs copy an empty file without reading it.
pub(crate) const TAG_CONTENT: &[u8] = b"\n";

/// The store is somewhere else. What was written in its folder now would be lost when it came back.
#[derive(Debug, thiserror::Error)]
pub enum Away {
    #[error("nothing is mounted on {}, though {} expects it; mount the disk, or remove that if it is gone for good", .mount.display(), .witness.display())]
    Unmounted { mount: PathBuf, witness: PathBuf },
    #[error("it holds no store; mount its disk, or if that is lost for good, create the file `{LOST_NAME}` in it")]
    Missing,
    #[error("it holds no store, which counts as lost unless its disk is mounted within {} s", LATE_MOUNT.as_secs())]
    Empty,
    #[error(
        "the store that was last used here is under a mount or was moved aside; put it back, or to give up its \
         messages, create the file `{LOST_NAME}` in this folder"
    )]
    Displaced,
    #[error("it holds no store, and the one that was last used is in {}; move that here, or delete it", .0.display())]
    LeftBehind(PathBuf),
    #[error("it holds no store, but {} does; name that folder, or move it away", .0.display())]
    Within(PathBuf),
    #[error("a restore was stopped half way; run `embermesh post restore` again")]
    HalfRestored,
    #[error(
        "it is on {0}, so a reboot would lose what it holds with no report; use a folder on a disk, or if that loss \
         is acceptable, set `volatile = true`"
    )]
    InMemory(&'static str),
}

/// Where a store is kept.
#[derive(Debug)]
pub struct Site {
    folder: PathBuf,
    /// The file that keeps `last_seen`.
    record: PathBuf,
    /// Leads commands that run outside a service to its record.
    signpost: PathBuf,
    /// A symbolic link to the folder that was last used, whichever that was.
    trail: Option<PathBuf>,
    last_seen: Option<Sighting>,
    /// The folder has a tag that this process made. It needs no other, however often it is opened.
    is_tagged: bool,
    /// Since when the folder has been empty with no sign of where the store went.
    empty_since: Option<Instant>,
    fstab: PathBuf,
    /// Nothing else belongs in the folder, so a store within it is this one, and the path is short.
    is_exclusive: bool,
    may_be_volatile: bool,
}

#[derive(Debug)]
struct Sighting {
    tag: String,
    mount: PathBuf,
}

/// What became of the last tag.
#[derive(PartialEq)]
enum Fate {
    Exists,
    Deleted,
    /// To move a file to another disk is to read it and then delete it.
    ReadAndDeleted,
    /// It has no second link, because the record is on another disk.
    Unknown,
}

impl Site {
    /// The record goes in the service's own state folder if systemd gives one, and otherwise beside `own_file`.
    ///
    /// A command in a shell must judge by the same record as the service. The package's sandbox lets no signpost be left.
    pub fn new(folder: &Path, own_file: &Path) -> io::Result<Self> {
        let (folder, own_file) = (std::path::absolute(folder)?, std::path::absolute(own_file)?);
        let beside = own_file.with_file_name(name_for(&folder, "site"));
        let signpost = beside.with_extension("service");
        let record = locate(beside, fs::read_link(&signpost).ok())?;
        let (last_seen, fstab) = (Sighting::read(&record), "/etc/fstab".into());
        Ok(Self {
            folder,
            last_seen,
            record,
            signpost,
            trail: None,
            is_tagged: false,
            empty_since: None,
            fstab,
            is_exclusive: false,
            may_be_volatile: false,
        })
    }

    /// For a folder that should hold nothing but its store.
    pub fn exclusive(self) -> Self {
        Self { is_exclusive: true, ..self }
    }

    /// Says whether the settings allow a folder that is kept in memory.
    pub fn volatile(self, may_be_volatile: bool) -> Self {
        Self { may_be_volatile, ..self }
    }

    /// For a folder whose path follows from other settings, and so changes unnoticed. `user` names whoever uses it.
    pub fn followed_for(self, user: &Path) -> io::Result<Self> {
        let beside = self.signpost.with_file_name(name_for(&std::path::absolute(user)?, "last"));
        Ok(Self { trail: Some(locate(beside, None)?), ..self })
    }

    /// Succeeds if the folder holds the store, or if that is shown to be lost. It changes nothing in the folder.
    pub fn look(&mut self) -> Result<(), Away> {
        self.find().and_then(|()| self.ensure_on_a_disk())
    }

    /// This comes last, since the bare mount point of a late disk may be in memory too.
    fn ensure_on_a_disk(&self) -> Result<(), Away> {
        let memory = if self.may_be_volatile { None } else { unpermitted_memory(&self.folder) };
        memory.map_or(Ok(()), |kind| Err(Away::InMemory(kind)))
    }

    fn find(&mut self) -> Result<(), Away> {
        let folder = self.folder.canonicalize().unwrap_or_else(|_| self.folder.clone());
        let has_store = holds_a_store(&folder);
        let is_own = self.last_seen.as_ref().map_or(has_store, |seen| folder.join(&seen.tag).exists());
        // The last opening may have been killed between making the link and writing the record.
        let is_own = is_own || self.is_linked_in(&folder);
        let has_moved = self.last_seen.as_ref().is_some_and(|seen| seen.mount != mount_of(&folder));
        self.is_tagged &= is_own && !has_moved;
        self.empty_since.take_if(|_| has_store || is_own);
        // One from before the last opening lay hidden under a mount, and says nothing of the store that was opened.
        let written_at = |path: &Path| path.metadata().and_then(|facts| facts.modified()).ok();
        let (lost_at, opened_at) = (written_at(&folder.join(LOST_NAME)), written_at(&self.record));
        let is_given_up = lost_at.is_some() && lost_at >= opened_at;
        // Whatever lies under the mount point may be a copy of the store and of the record, so nothing there excuses a mount.
        if let Some(mount) = missing_mount(&self.fstab, &folder) {
            return Err(Away::Unmounted { mount, witness: self.fstab.clone() });
        }
        if folder.join(SET_ASIDE_NAME).exists() {
            return Err(Away::HalfRestored);
        }
        if is_given_up {
            return Ok(());
        }
        let last_used = self.trail.as_ref().filter(|_| !has_store).and_then(|trail| fs::read_link(trail).ok());
        if let Some(other) = last_used.filter(|other| holds_a_store(other)) {
            return Err(Away::LeftBehind(other));
        }
        let inner = fs::read_dir(&folder).into_iter().flatten().flatten().map(|entry| entry.path());
        if let Some(inner) = inner
            .filter(|_| self.is_exclusive && !has_store)
            .find(|path| fs::read_dir(path).is_ok() && holds_a_store(path))
        {
            return Err(Away::Within(inner));
        }
        // A disk that holds the record too is evidently there, however it is attached now.
        if let Some(Sighting { mount, .. }) = &self.last_seen
            && is_missing(mount, &folder)
            && !self.record.starts_with(mount)
        {
            return Err(Away::Unmounted { mount: mount.clone(), witness: self.record.clone() });
        }
        match self.fate() {
            _ if is_own => Ok(()),
            // The clock has gone back, so no new file would be newer than the record.
            _ if lost_at.is_some_and(|at| at <= SystemTime::now()) && opened_at > Some(SystemTime::now()) => Ok(()),
            Fate::Exists if has_store || is_mount(&folder) => Err(Away::Displaced),
            Fate::Unknown if has_moved && (has_store || is_mount(&folder)) => Err(Away::Displaced),
            // An old disk, or a blank one, has taken its place.
            _ if has_store || is_mount(&folder) => Ok(()),
            Fate::Deleted => Ok(()),
            Fate::Exists => Err(Away::Missing),
            Fate::Unknown if has_moved => Err(Away::Missing),
            // A move to a card that is late looks like a backup and a wipe, and nobody stands beside a sensor. If the card
            // comes after all, it is `Displaced`.
            _ if self.empty_since.get_or_insert_with(Instant::now).elapsed() < LATE_MOUNT => Err(Away::Empty),
            _ => Ok(()),
        }
    }

    /// Like [`Site::look`], for a store that is made when it is first needed.
    pub fn look_or_begin(&mut self) -> Result<(), Away> {
        match self.look() {
            Err(Away::Empty) if self.last_seen.is_none() => self.ensure_on_a_disk(),
            found => found,
        }
    }

    /// Fails as [`Site::look`] would after any wait.
    pub fn check(&mut self) -> Result<(), Away> {
        match self.look() {
            Err(Away::Empty) => self.ensure_on_a_disk(),
            found => found,
        }
    }

    /// Call it once the store is open, and before anything is accepted onto it. Further calls cost nothing.
    pub fn remember(&mut self) -> io::Result<()> {
        if self.is_tagged {
            return Ok(());
        }
        self.is_tagged = true;
        let _ = fs::remove_file(self.folder.join(ADOPTING_NAME));
        let tagged = self.tag();
        // Until the record is written, the next start needs this word too.
        let _ = fs::remove_file(self.folder.join(LOST_NAME));
        tagged.map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", self.record.display())))
    }

    /// The recorded tag goes last, so that the folder always has it. After an error, only this process remembers.
    fn tag(&mut self) -> io::Result<()> {
        let folder = self.folder.canonicalize()?;
        let tag = format!("{TAG_PREFIX}{:016x}", RandomState::new().hash_one(SystemTime::now()));
        let (path, seen) = (folder.join(&tag), Sighting { tag, mount: mount_of(&folder) });
        make_tag(&path).and_then(|()| File::open(&folder)?.sync_all()).inspect_err(|_| _ = fs::remove_file(&path))?;
        let written = self.write_record(&seen, &path);
        let in_use = [Some(&seen), Sighting::read(&self.record).as_ref()].map(|it| it.map(|it| it.tag.clone()));
        self.last_seen = Some(seen);
        for name in tags_in(&folder).filter(|name| !in_use.contains(&Some(name.clone()))) {
            fs::remove_file(folder.join(name))?;
        }
        written
    }

    /// After a kill at any point, the link or the record names a tag in the folder, or both are as they were.
    fn write_record(&self, seen: &Sighting, tag: &Path) -> io::Result<()> {
        let draft = self.record.with_extension("link");
        let _ = fs::remove_file(&draft);
        let linked = fs::hard_link(tag, &draft).and_then(|()| fs::rename(&draft, self.link()));
        let written = replace(&self.record, &seen.to_bytes());
        if linked.is_err() {
            let _ = fs::remove_file(self.link());
        }
        if let Some(trail) = &self.trail {
            let _ = fs::remove_file(trail);
            let _ = symlink(&self.folder, trail);
        }
        let _ = fs::remove_file(&self.signpost);
        if self.record.parent() != self.signpost.parent() {
            let _ = symlink(&self.record, &self.signpost);
        }
        written
    }

    fn is_linked_in(&self, folder: &Path) -> bool {
        let identity = |facts: fs::Metadata| (facts.dev(), facts.ino());
        let mut files = fs::read_dir(folder).into_iter().flatten().flatten().flat_map(|entry| entry.metadata());
        self.link().metadata().map(identity).is_ok_and(|link| files.any(|file| identity(file) == link))
    }

    fn link(&self) -> PathBuf {
        self.record.with_extension("tag")
    }

    fn fate(&self) -> Fate {
        match self.link().metadata().ok().filter(|_| self.last_seen.is_some()) {
            None => Fate::Unknown,
            Some(tag) if tag.nlink() > 1 => Fate::Exists,
            Some(tag) if tag.atime() == 0 => Fate::Deleted,
            Some(_) => Fate::ReadAndDeleted,
        }
    }
}

fn tags_in(folder: &Path) -> impl Iterator<Item = String> + use<> {
    let names = fs::read_dir(folder).into_iter().flatten().flatten().flat_map(|entry| entry.file_name().into_string());
    names.filter(|name| name.starts_with(TAG_PREFIX))
}

fn name_for(path: &Path, extension: &str) -> String {
    let mut digest = crc64fast::Digest::new();
    digest.write(path.as_os_str().as_bytes());
    format!("store-{:08x}.{extension}", digest.sum64() as u32)
}

/// Where a file is that would be `usual` if no service kept it.
fn locate(usual: PathBuf, signposted: Option<PathBuf>) -> io::Result<PathBuf> {
    let within = |folder: &Path| folder.join(usual.file_name().unwrap_or_default());
    if let Some(state) = std::env::var_os("STATE_DIRECTORY") {
        return std::path::absolute(within(Path::new(&state)));
    }
    let mut of_services = signposted.into_iter().chain([within(Path::new(PACKAGE_STATE))]);
    Ok(of_services.find(|file| file.exists()).unwrap_or(usual))
}

/// A time of access of zero means unread. On a file system that keeps none, the tag counts as read from the start.
fn make_tag(path: &Path) -> io::Result<()> {
    let mut tag = create_private(path)?;
    tag.write_all(TAG_CONTENT)?;
    let accessed_at = |time| tag.set_times(FileTimes::new().set_accessed(time));
    if accessed_at(UNIX_EPOCH).is_ok() {
        fs::read(path)?;
        let notes_reads = tag.metadata()?.atime() != 0;
        accessed_at(UNIX_EPOCH + Duration::from_secs(if notes_reads { 0 } else { READS_ARE_NOT_NOTED }))?;
    }
    Ok(())
}

impl Sighting {
    fn read(record: &Path) -> Option<Self> {
        let bytes = fs::read(record).ok()?;
        let (tag, mount) = bytes.split_at(bytes.iter().position(|&byte| byte == b' ')?);
        let mount = OsStr::from_bytes(mount[1..].strip_suffix(b"\n")?).into();
        Some(Self { tag: str::from_utf8(tag).ok()?.into(), mount })
    }

    fn to_bytes(&self) -> Vec<u8> {
        [self.tag.as_bytes(), b" ", self.mount.as_os_str().as_bytes(), b"\n"].concat()
    }
}

fn replace(path: &Path, content: &[u8]) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(content)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    File::open(path.with_file_name(""))?.sync_all()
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
        let mut site = Site { fstab: fstab.clone(), ..Site::new(&folder, &root.path().join("credentials")).unwrap() };
        let line = format!("LABEL=card {} ext4 nofail 0 2\n", folder.display().to_string().replace(' ', "\\040"));

        fs::write(&fstab, format!("#{line}")).unwrap();
        site.look().unwrap();
        fs::write(&fstab, line).unwrap();
        assert!(matches!(site.look(), Err(Away::Unmounted { mount, .. }) if mount == folder));
    }

    fn site_in(root: &Path) -> Site {
        Site { fstab: root.join("fstab"), ..Site::new(&root.join("data"), &root.join("credentials")).unwrap() }
    }

    fn used_site() -> tempfile::TempDir {
        let root = tempfile::tempdir().unwrap();
        FolderDisk::open(root.path().join("data")).unwrap().create(1).unwrap();
        site_in(root.path()).remember().unwrap();
        root
    }

    fn list_card(root: &Path, label: &str, mount: &Path) {
        fs::write(root.join("fstab"), format!("LABEL={label} {} ext4 nofail 0 2\n", mount.display())).unwrap();
    }

    #[test]
    fn a_store_that_was_copied_to_a_card_does_not_run_under_its_mount_point() {
        let root = used_site();
        for mount in [root.path(), &root.path().join("data")] {
            list_card(root.path(), "card", mount);
            assert!(matches!(site_in(root.path()).look(), Err(Away::Unmounted { .. })));
        }
    }

    #[test]
    fn a_listed_card_is_given_up_only_by_removing_its_line_and_the_next_one_is_waited_for() {
        let root = used_site();
        let (root, data) = (root.path(), root.path().join("data"));
        list_card(root, "dead", &data);
        fs::write(data.join(LOST_NAME), "").unwrap();
        assert!(matches!(site_in(root).look(), Err(Away::Unmounted { .. })));
        fs::write(root.join("fstab"), "").unwrap();
        for _ in 0..3 {
            let mut site = site_in(root);
            site.look().unwrap();
            site.remember().unwrap();
        }
        for label in ["new", "dead"] {
            list_card(root, label, &data);
            assert!(matches!(site_in(root).look(), Err(Away::Unmounted { .. })));
        }
    }

    #[test]
    fn a_card_that_was_given_up_does_not_excuse_the_next_on_a_disk_that_notes_no_reads() {
        let root = used_site();
        let (root, data) = (root.path(), root.path().join("data"));
        list_card(root, "card", &data);
        fs::write(data.join(LOST_NAME), "").unwrap();
        site_in(root).remember().unwrap();
        // This is how the tag looks there after it has been copied.
        let unchanged = FileTimes::new().set_accessed(UNIX_EPOCH + Duration::from_secs(READS_ARE_NOT_NOTED));
        File::open(site_in(root).link()).unwrap().set_times(unchanged).unwrap();
        assert!(site_in(root).look().is_err(), "it runs under the mount point");
    }

    #[test]
    fn a_path_that_stops_one_folder_short_of_the_store_is_no_lost_disk() {
        let root = used_site();
        let mut site = Site::new(root.path(), &root.path().join("credentials")).unwrap();
        site.check().unwrap();
        assert!(matches!(site.exclusive().check(), Err(Away::Within(_))));
    }

    #[test]
    fn a_restored_store_opens_whichever_of_its_link_and_its_record_was_written() {
        for extension in ["site", "tag"] {
            let root = used_site();
            let (data, mut site) = (root.path().join("data"), site_in(root.path()));
            let (unwritten, kept) = (site.record.with_extension(extension), root.path().join("kept"));
            fs::remove_file(data.join(&site.last_seen.as_ref().unwrap().tag)).unwrap();
            fs::hard_link(&unwritten, &kept).unwrap();
            site.remember().unwrap();
            fs::rename(kept, unwritten).unwrap();
            site_in(root.path()).look().unwrap();
        }
    }

    #[test]
    fn only_a_file_lost_from_after_the_last_opening_gives_the_store_up() {
        let root = tempfile::tempdir().unwrap();
        let (folder, hour) = (root.path().join("data"), Duration::from_secs(3600));
        FolderDisk::open(&folder).unwrap().create(1).unwrap();
        let mut site = Site::new(&folder, &root.path().join("credentials")).unwrap();
        site.remember().unwrap();
        // As when a card is not mounted, and what lay under it shows.
        fs::rename(&folder, root.path().join("card")).unwrap();
        fs::create_dir(&folder).unwrap();
        let (lost, record) = (File::create(folder.join(LOST_NAME)).unwrap(), File::open(&site.record).unwrap());
        let now = SystemTime::now();
        for (lost_at, opened_at, is_given_up) in [
            (now - 2 * hour, now - hour, false),
            (now + hour, now + 2 * hour, false),
            (now - hour, now - 2 * hour, true),
            (now - hour, now + hour, true),
        ] {
            lost.set_modified(lost_at).unwrap();
            record.set_modified(opened_at).unwrap();
            assert_eq!(site.look().is_ok(), is_given_up);
        }
    }
}
