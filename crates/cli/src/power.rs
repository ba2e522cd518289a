//! `embermesh power`

use std::process::ExitCode;

use embermesh_client::json::Done;

use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// It lasts until the node stops
    #[arg(required_unless_present = "stay_awake")]
    mode: Option<Mode>,
    /// Keep the sensor from sleeping for this long, such as 10m. 0s lets it sleep again
    #[arg(long, value_name = "TIME")]
    stay_awake: Option<humantime::Duration>,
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

pub fn run(Args { mode, stay_awake, target }: Args) -> anyhow::Result<ExitCode> {
    target.run(async |client| {
        if let Some(mode) = mode {
            client.save_power(mode == Mode::Save).await?;
        }
        if let Some(span) = stay_awake {
            client.stay_awake(span.into()).await?;
        }
        target.print(&Done {}, || "set".into())
    })
}
