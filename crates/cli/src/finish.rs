//! `embermesh finish`

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use embermesh_api::{Refusal, TaskResult};
use embermesh_bundle::MessageId;
use embermesh_client::json::Done;
use embermesh_client::{Client, Error, Recorder};

use crate::bookmark::Bookmark;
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
    /// The position file that `recv` was given. If the node has lost its disk, the record beside it shows that the task came
    #[arg(long, value_name = "FILE")]
    position: Option<PathBuf>,
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { task, text, failed, position, target }: Args) -> Result<ExitCode> {
    let result = TaskResult { succeeded: !failed, text: text.unwrap_or_default() };
    target.run(async |client| {
        match client.finish(task, result.clone()).await {
            Err(Error::Refused(Refusal::NotKnownServed | Refusal::UnknownMessage))
                if is_on_record(&client, position.as_deref(), task).await? =>
            {
                client.finish_served(task, result).await?
            }
            answer => answer?,
        }
        target.print(&Done {}, || format!("the result is on its way to node {}", task.flow.source))
    })
}

async fn is_on_record(client: &Client, position: Option<&Path>, task: MessageId) -> Result<bool> {
    let bookmark = match position {
        Some(path) => Bookmark::at(path)?,
        // A user with nowhere to keep a position has no record.
        None => match Bookmark::usual(&client.status().await?, "inbox") {
            Ok(bookmark) => bookmark,
            Err(_) => return Ok(false),
        },
    };
    let path = bookmark.beside("record").path().to_owned();
    Ok(Recorder::open(&path).with_context(|| path.display().to_string())?.was_handed(task))
}
