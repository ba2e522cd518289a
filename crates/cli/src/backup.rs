//! `embermesh post backup` and `embermesh post restore`

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use embermesh_post::backup::{Folders, Half};
use embermesh_trust::Credentials;

use crate::node::AllSettings;
use crate::words::list;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// The backup, which is a folder
    folder: PathBuf,
    #[command(flatten)]
    node: crate::node::Args,
}

impl Args {
    fn with_folders<T>(&self, work: impl FnOnce(Folders) -> Result<T>) -> Result<T> {
        let AllSettings { settings, post } = AllSettings::read(&self.node.settings)?;
        let post = post.context("this needs a `[post]` table in the node's settings")?;
        let credentials = &Credentials::load(&settings.credentials)?;
        work(Folders { node: &settings, post: &post, credentials, settings_file: &self.node.settings })
    }
}

pub fn back_up(args: &Args) -> Result<ExitCode> {
    let name = args.folder.display();
    args.with_folders(|folders| folders.back_up(&args.folder).with_context(|| format!("cannot back up to {name}")))?;
    println!("backed up to {name}");
    Ok(ExitCode::SUCCESS)
}

pub fn restore(args: &Args, to_replace: &[Half]) -> Result<ExitCode> {
    let restore = |folders: Folders| folders.restore(&args.folder, to_replace);
    let (halves, backup) =
        args.with_folders(restore).with_context(|| format!("cannot restore {}", args.folder.display()))?;
    println!("restored as of {}: {}", backup.made_at, list(&halves));
    for kept in Half::ALL.iter().filter(|half| !halves.contains(half)) {
        println!("kept the store that was there: {kept}");
    }
    Ok(ExitCode::SUCCESS)
}
