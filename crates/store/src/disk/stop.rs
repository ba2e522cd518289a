//! A process that stops in good order notes, outside the folder, how far its log had got. Whatever is then done to the
//! files, the next opening can tell whether they still hold the last commit.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::time::UNIX_EPOCH;

use super::folder::synced_in;

/// `tag` is that of the opening which now ends.
pub fn note(path: &Path, tag: &str, folder: &Path) -> io::Result<()> {
    let _ = fs::remove_file(path);
    File::create_new(path)?.write_all((heading(path, tag)? + &extent_of(folder)).as_bytes())
}

/// `None` if the opening of `tag` left no note, or if that has itself been restored.
pub fn is_as_left(path: &Path, tag: &str, folder: &Path) -> Option<bool> {
    Some(fs::read_to_string(path).ok()?.strip_prefix(&heading(path, tag).ok()?)? == extent_of(folder))
}

/// No copy can keep a file's time of birth, and no change of its owner alters it.
fn heading(path: &Path, tag: &str) -> io::Result<String> {
    let born = path.metadata()?.created()?.duration_since(UNIX_EPOCH).ok().filter(|since| !since.is_zero());
    Ok(format!("{tag} {} ", born.ok_or(io::ErrorKind::Unsupported)?.as_nanos()))
}

fn extent_of(folder: &Path) -> String {
    let synced = synced_in(folder);
    format!("{} {}\n", synced.end, synced.bytes)
}
