//! `embermesh node`

use std::env;
use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use embermesh_daemon::Daemon;
use embermesh_daemon::settings::{Settings, SettingsFile};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

pub const PACKAGE_SETTINGS: &str = "/etc/embermesh/node.toml";

#[derive(clap::Args)]
pub struct Args {
    /// The node's settings file
    #[arg(long, value_name = "PATH", default_value = PACKAGE_SETTINGS)]
    pub settings: PathBuf,
}

/// All that a settings file holds: the node's own settings, and a table for each service that runs beside it.
pub struct AllSettings {
    pub settings: Settings,
    pub post: Option<embermesh_post::Settings>,
}

impl AllSettings {
    pub fn read(path: &Path) -> Result<Self> {
        let mut file = SettingsFile::read(path)?;
        let post = embermesh_post::Settings::take_from(&mut file)?;
        Ok(Self { settings: file.settings()?, post })
    }

    /// Returns true if the node has to begin again, because its post's folder has come.
    async fn serve(self) -> Result<bool> {
        let post_bytes =
            |keys: &_| self.post.as_ref().map_or(0, |_| embermesh_post::shares::Shares::of(keys).post_bytes());
        let mut daemon = Daemon::open_beside(self.settings, post_bytes)?;
        embermesh_post::heard::serve(&mut daemon);
        let mut folder_comes = None;
        if let Some(post) = &self.post {
            folder_comes = embermesh_post::await_folder(post, &mut daemon)?;
            if folder_comes.is_none()
                && let Err(failure) = embermesh_post::Post::attach(post, &mut daemon)
            {
                folder_comes = Some(embermesh_post::await_repair(failure, post, &mut daemon)?);
            }
        }
        embermesh_heap::trim();
        sd_notify::notify(false, &[sd_notify::NotifyState::Ready])?;
        tokio::select! {
            stopped = daemon.run() => stopped.map(|()| false),
            () = folder_comes.unwrap_or_else(|| Box::pin(std::future::pending())) => Ok(true),
        }
    }
}

pub fn run(args: Args) -> Result<ExitCode> {
    start_logging()?;
    while Daemon::runtime()?.block_on(AllSettings::read(&args.settings)?.serve())? {}
    Ok(ExitCode::SUCCESS)
}

pub fn start_logging() -> Result<()> {
    let levels = env::var("EMBERMESH_LOG").unwrap_or_else(|_| "info".into());
    let levels: Targets =
        levels.parse().context("EMBERMESH_LOG should be like `warn` or `info,embermesh_node=debug`")?;
    let lines = tracing_subscriber::fmt::layer().with_writer(io::stderr).with_ansi(io::stderr().is_terminal());
    // Otherwise a log on a full disk is reported with `eprintln!`, which panics for the same reason.
    Ok(tracing_subscriber::registry().with(lines.log_internal_errors(false)).with(levels).try_init()?)
}
