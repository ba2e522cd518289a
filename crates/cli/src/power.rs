//! `embermesh power`

use std::process::ExitCode;

use embermesh_client::json::Done;

use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// It lasts until the node stops
    mode: Mode,
    #[command(flatten)]
    target: Target,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Mode {
    /// Relay and mirror only where no other node will do
    Save,
    /// Relay and mirror like any other node
    Normal,
}

pub fn run(Args { mode, target }: Args) -> anyhow::Result<ExitCode> {
    target.run(async |client| {
        client.save_power(mode == Mode::Save).await?;
        target.print(&Done {}, || "set; the neighbours are being told".into())
    })
}
