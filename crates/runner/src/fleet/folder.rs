//! What the runner does to a node's data folder from outside.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

/// The summed length of the files. One that is removed meanwhile counts as empty.
pub fn size_bytes(folder: &Path) -> u64 {
    let size = |entry: fs::DirEntry| {
        entry.metadata().map_or(0, |facts| if facts.is_dir() { size_bytes(&entry.path()) } else { facts.len() })
    };
    fs::read_dir(folder).into_iter().flatten().flatten().map(size).sum()
}

pub fn copy(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir(to)?;
    fs::set_permissions(to, fs::metadata(from)?.permissions())?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let target = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy(&entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

pub fn remove_file_if_any(path: &Path) -> io::Result<()> {
    fs::remove_file(path).or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
