//! What is mounted, and what should be.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

pub fn mount_of(folder: &Path) -> PathBuf {
    folder.ancestors().find(|path| is_mount(path)).unwrap_or(folder).to_owned()
}

/// By device, since a service's sandbox makes a bind mount of every folder that it may write, bare or not.
pub fn is_mount(path: &Path) -> bool {
    let device = |path: &Path| path.metadata().map(|facts| facts.dev()).ok();
    path.parent().is_none_or(|parent| device(path).is_some_and(|own| Some(own) != device(parent)))
}

/// Whether `folder` is under a mount point with nothing on it.
pub fn is_missing(mount: &Path, folder: &Path) -> bool {
    folder.starts_with(mount) && !is_mount(mount)
}

/// The mount point of a whole file system that should hold `folder` and is not mounted.
pub fn missing_mount(fstab: &Path, folder: &Path) -> Option<PathBuf> {
    let missing = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
        [device, ..] if device.starts_with('#') => None,
        [_, _, _, options, ..] if options.split(',').any(|option| option.ends_with("bind")) => None,
        [_, place, ..] if place.starts_with('/') => {
            let mount = PathBuf::from(place.replace("\\040", " "));
            let mount = mount.canonicalize().unwrap_or(mount);
            is_missing(&mount, folder).then_some(mount)
        }
        _ => None,
    };
    String::from_utf8_lossy(&fs::read(fstab).unwrap_or_default()).lines().find_map(missing)
}
