//! `embermesh send`

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Seek};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use embermesh_bundle::{Class, NodeId};
use embermesh_client::json::Accepted;
use embermesh_node::api::{Envelope, MAX_MESSAGE_BYTES, Submission};

use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// The destination's node number
    #[arg(long, short, value_name = "NODE", value_parser = clap::value_parser!(u32).range(1..))]
    to: u32,
    /// task, alert, reading or bulk [default: reading, or bulk with --file]
    #[arg(long, short)]
    class: Option<Class>,
    /// How long it may take to arrive, from 1s to 30d
    #[arg(long, short, value_name = "TIME", default_value = "1d")]
    lifetime: humantime::Duration,
    /// Makes it safe to repeat the command: the same key yields the same message
    #[arg(long, short)]
    key: Option<String>,
    /// Report its delivery. Tasks always do
    #[arg(long)]
    receipt: bool,
    /// Send this file, or standard input for -
    #[arg(long, value_name = "PATH", conflicts_with = "text")]
    file: Option<PathBuf>,
    /// The message
    #[arg(required_unless_present = "file")]
    text: Option<OsString>,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let class = args.class.unwrap_or(if args.file.is_some() { Class::Bulk } else { Class::Reading });
    let envelope =
        Envelope { to: NodeId(args.to), class, lifetime: *args.lifetime, key: args.key, receipt: args.receipt };
    args.target.run(async |client| {
        let id = match &args.file {
            None => client.submit(Submission { envelope, body: args.text.unwrap_or_default().into_vec() }).await?,
            Some(path) => {
                let file = open_with_length(path).with_context(|| path.display().to_string())?;
                client.upload(envelope, file.metadata()?.len(), tokio::fs::File::from_std(file)).await?
            }
        };
        args.target.print(&Accepted { id }, || id.to_string())
    })
}

/// A message's length comes first, so a pipe is spooled to a temporary file.
fn open_with_length(path: &Path) -> io::Result<File> {
    let source: Box<dyn io::Read> = if path == Path::new("-") {
        Box::new(io::stdin())
    } else {
        match File::open(path)? {
            // The files of /proc and /sys have no true length either.
            file if file.metadata()?.is_file() && file.metadata()?.len() > 4096 => return Ok(file),
            other => Box::new(other),
        }
    };
    let mut spool = tempfile::tempfile()?;
    io::copy(&mut io::Read::take(source, MAX_MESSAGE_BYTES + 1), &mut spool)?;
    spool.rewind()?;
    Ok(spool)
}
