//! `embermesh post backup` and `embermesh post restore`

use std::future::poll_fn;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::{Arc, Weak};
use std::task::Poll;

use anyhow::{Context, Result, ensure};
use embermesh_post::backup::{Draft, Folders, Half};
use embermesh_trust::Credentials;
use tokio::signal::unix::{Signal, SignalKind, signal};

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
    let back_up = |folders: Folders| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        // To catch a hang-up would undo `nohup`.
        let kinds = [SignalKind::interrupt(), SignalKind::terminate()];
        let signals = runtime.block_on(async { kinds.into_iter().map(signal).collect::<Result<Vec<_>, _>>() })?;
        let draft = Arc::new(folders.begin_backup(&args.folder)?);
        for (path, failure) in &draft.leftovers {
            eprintln!("{} is an unfinished backup, which cannot be deleted: {failure}", path.display());
        }
        let watched = Arc::downgrade(&draft);
        std::thread::spawn(move || runtime.block_on(discard_when_stopped(signals, watched)));
        folders.back_up(&draft)
    };
    let backup = args.with_folders(back_up).with_context(|| format!("cannot back up to {name}"))?;
    ensure!(backup.flaws.is_empty(), "backed up to {name}, but not whole:\n{}", backup.flaws.join("\n"));
    println!("backed up to {name}");
    Ok(ExitCode::SUCCESS)
}

/// A signal runs no destructor.
async fn discard_when_stopped(mut signals: Vec<Signal>, draft: Weak<Draft>) {
    poll_fn(|context| signals.iter_mut().map(|it| it.poll_recv(context)).find(Poll::is_ready).unwrap_or(Poll::Pending))
        .await;
    if let Some(draft) = draft.upgrade() {
        draft.discard();
        eprintln!("the backup was stopped");
        std::process::exit(1);
    }
}

pub fn restore(args: &Args, to_replace: &[Half]) -> Result<ExitCode> {
    let restore = |folders: Folders| folders.restore(&args.folder, to_replace);
    let (halves, backup) =
        args.with_folders(restore).with_context(|| format!("cannot restore {}", args.folder.display()))?;
    println!("restored as of {}: {}", backup.made_at, list(&halves));
    for kept in Half::ALL.iter().filter(|half| !halves.contains(half)) {
        println!("left as it was: {kept}");
    }
    backup.flaws.iter().for_each(|flaw| eprintln!("the backup was not whole: {flaw}"));
    Ok(ExitCode::SUCCESS)
}
