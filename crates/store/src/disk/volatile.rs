//! Folders that only seem to be on a disk. A sync succeeds there, and a reboot takes everything.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Set to 1, it lets a process keep in memory what should outlive a reboot, which spares a trial the need for a disk.
/// It is off because the reboot then loses messages with no report. Turn it on only where they may be lost. See
/// journal/disk-that-forgets.md.
pub const VOLATILE_VARIABLE: &str = "EMBERMESH_VOLATILE";

const TMPFS_MAGIC: u32 = 0x0102_1994;
const RAMFS_MAGIC: u32 = 0x8584_58f6;
const OVERLAY_MAGIC: u32 = 0x794c_7630;
/// A tmpfs counts 20 bytes for each entry of a folder, `.` and `..` among them. No file system on a disk does.
const EMPTY_TMPFS_FOLDER_BYTES: u64 = 40;

/// Fails if a reboot would take the file at `path`, which need not exist yet.
pub fn ensure_lasting(path: &Path) -> io::Result<()> {
    let Some(kind) = unpermitted_memory(&std::path::absolute(path)?) else { return Ok(()) };
    let why = format!(
        "it is on {kind}, so a reboot would lose it; keep it on a disk, or if it may be lost, set {VOLATILE_VARIABLE}=1"
    );
    Err(io::Error::new(io::ErrorKind::InvalidInput, why))
}

/// The kind of memory that holds `path`, unless it is on a disk or the environment permits that.
pub(super) fn unpermitted_memory(path: &Path) -> Option<&'static str> {
    if std::env::var_os(VOLATILE_VARIABLE).is_some_and(|value| value == "1") {
        return None;
    }
    let folder = path.ancestors().find(|path| path.is_dir())?;
    let system = rustix::fs::statfs(folder).ok()?;
    match system.f_type as u32 {
        TMPFS_MAGIC => Some("a tmpfs"),
        RAMFS_MAGIC => Some("a ramfs"),
        // An overlay reports the size of its upper layer, and a ramfs has none.
        OVERLAY_MAGIC if system.f_blocks == 0 || writes_to_tmpfs(folder) => Some("an overlay in memory"),
        _ => None,
    }
}

/// The path of an overlay's upper layer is out of reach in a container, or if the initramfs mounted it. But a new folder
/// is made in that layer, and shows its traits.
fn writes_to_tmpfs(folder: &Path) -> bool {
    let facts = tempfile::tempdir_in(folder).and_then(|probe| probe.path().metadata());
    facts.is_ok_and(|facts| (facts.len(), facts.blocks()) == (EMPTY_TMPFS_FOLDER_BYTES, 0))
}
