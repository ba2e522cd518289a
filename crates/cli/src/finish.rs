//! `embermesh finish`

use std::process::ExitCode;

use embermesh_bundle::MessageId;
use embermesh_client::json::Done;
use embermesh_node::api::TaskResult;

use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// A task from this node's inbox
    task: MessageId,
    /// A few words for the issuer, up to 512 bytes
    text: Option<String>,
    /// The task did not succeed
    #[arg(long)]
    failed: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { task, text, failed, target }: Args) -> anyhow::Result<ExitCode> {
    target.run(async |client| {
        client.finish(task, TaskResult { succeeded: !failed, text: text.unwrap_or_default() }).await?;
        target.print(&Done {}, || format!("the result is on its way to node {}", task.flow.source))
    })
}
