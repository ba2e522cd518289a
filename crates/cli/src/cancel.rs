//! `embermesh cancel`

use std::process::ExitCode;

use embermesh_bundle::MessageId;
use embermesh_client::json::Done;

use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// A message that this node accepted
    id: MessageId,
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { id, target }: Args) -> anyhow::Result<ExitCode> {
    target.run(async |client| {
        client.cancel(id).await?;
        target.print(&Done {}, || format!("{id} is cancelled; `embermesh reports` will say whether that was in time"))
    })
}
