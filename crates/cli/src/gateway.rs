//! `embermesh gateway`

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use embermesh_gateway::Settings;
use tokio::signal::unix::{SignalKind, signal};

#[derive(clap::Args)]
pub struct Args {
    /// The gateway's settings file
    #[arg(long, value_name = "PATH", default_value = "/etc/embermesh/gateway.toml")]
    settings: PathBuf,
    /// Only check the settings and the keys that they name
    #[arg(long)]
    check: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let settings = Settings::load(&args.settings)?;
    if args.check {
        println!("{} is in order", args.settings.display());
        return Ok(ExitCode::SUCCESS);
    }
    crate::node::start_logging()?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        let stop = async {
            tokio::select! {
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
            }
        };
        embermesh_gateway::run(settings, stop).await?;
        Ok(ExitCode::SUCCESS)
    })
}
