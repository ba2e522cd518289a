//! `embermesh retire`

use std::process::ExitCode;

use anyhow::{Result, ensure};
use embermesh_post::http::retired::{Retired, Retirement};

use crate::post::at_post;
use crate::target::Target;
use crate::words::list;

#[derive(clap::Args)]
pub struct Args {
    /// A list such as 120-124,131, area:NAME, area:SOUTH,WEST,NORTH,EAST, or anything else that `group send` takes
    nodes: String,
    /// Put them back in service, as after you have replaced them
    #[arg(long)]
    undo: bool,
    /// Also retire those that were heard in the last five minutes
    #[arg(long, conflicts_with = "undo")]
    even_if_heard: bool,
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { nodes, undo, even_if_heard, target }: Args) -> Result<ExitCode> {
    at_post(&target, async |client| {
        let done: Retired =
            client.json("POST", "/v1/post/retire", Some(&Retirement { nodes, undo, even_if_heard })).await?;
        target
            .print(&done, || format!("{}: {}", if undo { "back in service" } else { "retired" }, list(&done.nodes)))?;
        if !done.still_heard.is_empty() {
            eprintln!("still heard, and so not retired without --even-if-heard: {}", list(&done.still_heard));
            ensure!(!done.nodes.is_empty(), "no node was retired");
        }
        Ok(())
    })
}
