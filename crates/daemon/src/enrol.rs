//! Prepares a data folder for its node.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use anyhow::{Context, Result};
use embermesh_node::Node;
use embermesh_store::{FolderDisk, LogStore, MIN_CAP_BYTES};

/// Creates a data folder that has no mark, which a node takes for a lost disk.
pub fn create_data_folder(path: &Path) -> Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path).with_context(|| path.display().to_string())
}

/// Creates a data folder, marked as that of a node which has never run and so can have delivered nothing.
pub fn mark_data_folder(path: &Path) -> Result<()> {
    create_data_folder(path)?;
    let mark = || anyhow::Ok(Node::enrol(&mut LogStore::open(FolderDisk::open(path)?, MIN_CAP_BYTES)?)?);
    mark().with_context(|| path.display().to_string())
}
