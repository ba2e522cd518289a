//! `embermesh send`

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Seek};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use embermesh_bundle::{Class, NodeId};
use embermesh_client::{intent_of_file, json};
use embermesh_node::api::{Accepted, Booking, Envelope, MAX_MESSAGE_BYTES, Outcome, Submission};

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
    /// Makes it safe to repeat the command, for an hour and on the same disk: it yields the same message
    #[arg(long, short)]
    key: Option<String>,
    /// Send nothing yet, and print a booking: an id for this message
    #[arg(long, conflicts_with = "booking")]
    book: bool,
    /// Send it under a booking. Repeating that yields the same message, even after a lost disk
    #[arg(long, value_name = "BOOKING")]
    booking: Option<Booking>,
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
    let Args { to, lifetime, key, booking, receipt, .. } = args;
    let envelope = Envelope { to: NodeId(to), class, lifetime: *lifetime, key, booking, receipt };
    let mut message = Submission { envelope, body: args.text.unwrap_or_default().into_vec() };
    args.target.run(async |client| {
        let file =
            args.file.map(|path| open_with_length(&path).with_context(|| path.display().to_string())).transpose()?;
        if args.book {
            let intent = match &file {
                None => message.intent(),
                Some(file) => intent_of_file(&message.envelope, file).await?,
            };
            let booking = client.book_one(intent).await?;
            return args.target.print(&json::Booked::from(booking), || booking.to_string());
        }
        // Whoever gives a booking keeps it, and would retry under it, so no other may take its place.
        let answer = match (&file, booking) {
            (None, None) => client.send(&mut message).await,
            (Some(file), None) => client.send_file(&mut message.envelope, file).await,
            (None, Some(_)) => client.submit(message.clone()).await,
            (Some(file), Some(_)) => {
                client
                    .upload(
                        message.envelope.clone(),
                        file.metadata()?.len(),
                        tokio::fs::File::from_std(file.try_clone()?),
                    )
                    .await
            }
        };
        if let (Err(error), Some(booking)) = (&answer, message.envelope.booking)
            && error.is_unanswered()
        {
            eprintln!("It may have been accepted. To send it at most once, repeat this with --booking {booking}");
        }
        let accepted = answer?;
        warn_of_repeat(&accepted);
        args.target.print(&json::Accepted::from(accepted.clone()), || accepted.id.to_string())
    })
}

fn warn_of_repeat(accepted: &Accepted) {
    let news = match accepted.outcome {
        _ if !accepted.is_repeat => return,
        None => "",
        Some(Outcome::Delivered | Outcome::Finished(_)) => ", and was delivered",
        Some(Outcome::Overdue) => ", and is overdue",
        Some(Outcome::Expired) => ", and has expired",
        Some(Outcome::InDoubt) => ", and is in doubt",
    };
    eprintln!("A repeat: this message was accepted before{news}. Nothing new was sent.");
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
