//! Prepares a data folder for its node.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use anyhow::{Context, Result};
use embermesh_node::Node;
use embermesh_store::{FolderDisk, LOST_NAME, LogStore, MIN_CAP_BYTES};

/// Creates the data folder of a node whose disk is lost.
pub fn create_data_folder(path: &Path) -> Result<()> {
    create_whole(path, |draft| {
        let mut word = File::create(draft.join(LOST_NAME))?;
        word.write_all(b"This node succeeds a lost one.\n")?;
        word.sync_all()?;
        Ok(File::open(draft)?.sync_all()?)
    })
}

pub fn create_empty_folder(path: &Path) -> Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path).with_context(|| path.display().to_string())
}

/// Creates a data folder, marked as that of a node which has never run and so can have delivered nothing.
pub fn mark_data_folder(path: &Path) -> Result<()> {
    create_whole(path, |draft| Ok(Node::enrol(&mut LogStore::open(FolderDisk::open(draft)?, MIN_CAP_BYTES)?)?))
}

/// The folder gets its name only once it is filled, since an empty one would be taken for a lost disk.
fn create_whole(path: &Path, fill: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
    let draft = path.with_extension("unfinished");
    let create = || {
        if draft.exists() {
            fs::remove_dir_all(&draft)?;
        }
        create_empty_folder(&draft)?;
        fill(&draft)?;
        fs::rename(&draft, path)?;
        anyhow::Ok(File::open(path.with_file_name("."))?.sync_all()?)
    };
    create().with_context(|| path.display().to_string())
}
