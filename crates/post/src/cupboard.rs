//! A folder of whole files, for what is too large to be a row on the [shelf](crate::shelf). Rows say which belong.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use embermesh_trust::Draft;
use tokio::task::spawn_blocking;

/// How the name of a [`Draft`] begins until it is kept.
const DRAFT_PREFIX: &str = ".tmp";

/// The post chooses every name. One caller at a time may write.
#[derive(Clone)]
pub struct Cupboard {
    folder: PathBuf,
    /// Whether the post could have chosen a name. Any other file is somebody else's.
    is_own: fn(&str) -> bool,
}

impl Cupboard {
    pub fn new(folder: PathBuf, is_own: fn(&str) -> bool) -> Self {
        Self { folder, is_own }
    }

    pub async fn get(&self, name: String) -> io::Result<Vec<u8>> {
        self.work(move |folder| fs::read(folder.join(name))).await
    }

    pub async fn put(&self, name: String, content: Vec<u8>) -> io::Result<()> {
        self.work(move |folder| {
            if !folder.is_dir() {
                fs::create_dir(folder)?;
            }
            Draft::holding(&folder.join(name), 0o600, &content)?.keep()
        })
        .await
    }

    /// This also clears what a crash left behind.
    pub async fn keep_only(&self, names: HashSet<String>) -> io::Result<()> {
        let is_own = self.is_own;
        let is_spare = move |name: &str| (is_own(name) || name.starts_with(DRAFT_PREFIX)) && !names.contains(name);
        self.work(move |folder| {
            let entries = fs::read_dir(folder).into_iter().flatten().flatten();
            let mut others = entries.filter(|entry| is_spare(&entry.file_name().to_string_lossy()));
            others.try_for_each(|entry| fs::remove_file(entry.path()))
        })
        .await
    }

    async fn work<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let folder = self.folder.clone();
        spawn_blocking(move || work(&folder)).await?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_the_posts_own_files_and_drafts_are_cleared() {
        let folder = tempfile::tempdir().unwrap();
        let cupboard = Cupboard::new(folder.path().into(), |name| name.parse::<u8>().is_ok());
        for name in ["1", "2", "ridge.jpg"] {
            cupboard.put(name.into(), Vec::new()).await.unwrap();
        }
        std::mem::forget(Draft::new(&folder.path().join("3"), 0o600).unwrap());
        cupboard.keep_only(["1".into()].into()).await.unwrap();
        let mut left: Vec<_> = fs::read_dir(&folder).unwrap().map(|entry| entry.unwrap().file_name()).collect();
        left.sort();
        assert_eq!(left, ["1", "ridge.jpg"]);
    }
}
