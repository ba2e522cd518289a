//! A folder of whole files, for what is too large to be a row on the [shelf](crate::shelf). Rows say which belong.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use embermesh_trust::Draft;
use tokio::task::spawn_blocking;

/// The post chooses every name. One caller at a time may write.
#[derive(Clone)]
pub struct Cupboard(PathBuf);

impl Cupboard {
    pub fn new(folder: PathBuf) -> Self {
        Self(folder)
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
        self.work(move |folder| {
            let entries = fs::read_dir(folder).into_iter().flatten().flatten();
            let mut others = entries.filter(|entry| !names.contains(&*entry.file_name().to_string_lossy()));
            others.try_for_each(|entry| fs::remove_file(entry.path()))
        })
        .await
    }

    async fn work<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let folder = self.0.clone();
        spawn_blocking(move || work(&folder)).await?
    }
}
