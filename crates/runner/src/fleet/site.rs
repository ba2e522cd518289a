//! What a machine must provide before it can host nodes.

use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use nix::sys::resource::{Resource, getrlimit, rlim_t, setrlimit};

use crate::brood::Brood;

/// A socket's whole path may have 107 bytes, of which our folder and the node's number take 28.
const MAX_TEMP_DIR_BYTES: usize = 72;
/// Connections for the inbox, the reports and submissions.
const FILES_PER_NODE: rlim_t = 3;
const OTHER_FILES: rlim_t = 128;

pub struct Site {
    /// The `embermesh` binary.
    pub program: PathBuf,
    /// Has a folder for each node. It is beside the record, since a temporary folder may not be on a real disk.
    pub homes: PathBuf,
    /// Has a short path, however long the record's is.
    pub sockets: PathBuf,
    pub brood: Brood,
}

impl Site {
    pub fn new(program: &Path, out: &Path, nodes: usize, keep_homes: bool) -> Result<Self> {
        allow_open_files(nodes)?;
        let temp_dir =
            Some(env::temp_dir()).filter(|dir| dir.is_absolute() && dir.as_os_str().len() <= MAX_TEMP_DIR_BYTES);
        let homes = unique_folder(&std::path::absolute(out)?, "nodes-")?;
        let sockets = unique_folder(&temp_dir.unwrap_or_else(|| "/tmp".into()), "embermesh-")?;
        let scratch = [Some(sockets.path()), (!keep_homes).then(|| homes.path())];
        let brood = Brood::new(scratch.into_iter().flatten().map(Into::into).collect())?;
        Ok(Self { program: program.into(), homes: homes.keep(), sockets: sockets.keep(), brood })
    }
}

fn unique_folder(parent: &Path, prefix: &str) -> Result<tempfile::TempDir> {
    let create =
        || fs::create_dir_all(parent).and_then(|()| tempfile::Builder::new().prefix(prefix).tempdir_in(parent));
    create().with_context(|| format!("cannot create a folder in {}", parent.display()))
}

fn allow_open_files(nodes: usize) -> Result<()> {
    let needed = nodes as rlim_t * FILES_PER_NODE + OTHER_FILES;
    let (_, hard) = getrlimit(Resource::RLIMIT_NOFILE)?;
    ensure!(
        hard >= needed,
        "{nodes} nodes need {needed} open files, and the hard limit is {hard}; raise it, or split the run with --share"
    );
    Ok(setrlimit(Resource::RLIMIT_NOFILE, hard, hard)?)
}
