//! Prepares a data folder for its node.

use std::fs::{DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use anyhow::{Context, Result};
use embermesh_node::Node;
use embermesh_store::{FolderDisk, LOST_NAME, LogStore, MIN_CAP_BYTES};

/// Creates the data folder of a node whose disk is lost.
pub fn create_data_folder(path: &Path) -> Result<()> {
    create_empty_folder(path)?;
    File::create(path.join(LOST_NAME)).map(drop).with_context(|| path.display().to_string())
}

pub fn create_empty_folder(path: &Path) -> Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path).with_context(|| path.display().to_string())
}

/// Creates a data folder, marked as that of a node which has never run and so can have delivered nothing.
pub fn mark_data_folder(path: &Path) -> Result<()> {
    create_empty_folder(path)?;
    let mark = || anyhow::Ok(Node::enrol(&mut LogStore::open(FolderDisk::open(path)?, MIN_CAP_BYTES)?)?);
    mark().with_context(|| path.display().to_string())
}
