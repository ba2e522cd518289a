//! `embermesh send`

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use embermesh_api::{
    Accepted, Address, Alert, Booking, Envelope, MAX_MESSAGE_BYTES, Outcome, Refusal, Submission, Warning,
};
use embermesh_bundle::{Class, NodeId, PIECE_BYTES};
use embermesh_client::{Client, Error, intent_of_file, json};

use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// A node's number, any_post for whichever post can be reached, best_post to fix one now, or all_posts for an alert
    #[arg(long, short, value_name = "NODE")]
    to: Recipient,
    /// task, alert, reading or bulk [default: reading, bulk with --file, alert to all_posts]
    #[arg(long, short)]
    class: Option<Class>,
    /// How long it may take to arrive, from 1s to 30d
    #[arg(long, short, value_name = "TIME", default_value = "1d")]
    lifetime: humantime::Duration,
    /// Makes it safe to repeat the command, for an hour and on the same disk: it yields the same message.
    /// A task's key lasts as long as the task, if that is longer
    #[arg(long, short)]
    key: Option<String>,
    /// Send nothing yet, and print a booking: an id for this message
    #[arg(long, conflicts_with = "booking")]
    book: bool,
    /// Send it under a booking. Repeating that yields the same message, even after a lost disk
    #[arg(long, value_name = "BOOKING", value_delimiter = ',')]
    booking: Vec<Booking>,
    /// Report its delivery. Tasks and alerts to all_posts always do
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

#[derive(Clone, Copy)]
enum Recipient {
    One(Address),
    AllPosts,
}

impl FromStr for Recipient {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.to_lowercase().replace('-', "_").as_str() {
            "all_posts" => Ok(Self::AllPosts),
            other => (other.parse().map(|json::To(node)| Self::One(node)))
                .map_err(|_| "give a node's number, which is 1 or more, or any_post, best_post, or all_posts"),
        }
    }
}

pub fn run(args: Args) -> Result<ExitCode> {
    let Recipient::One(to) = args.to else { return alert_all_posts(args) };
    ensure!(args.booking.len() <= 1, "only an alert to all_posts has several bookings");
    let booking = args.booking.first().copied();
    let class = args.class.unwrap_or(if args.file.is_some() { Class::Bulk } else { Class::Reading });
    let Args { lifetime, key, receipt, .. } = args;
    let envelope = Envelope {
        to,
        class,
        lifetime: *lifetime,
        key,
        booking,
        receipt,
        age: Default::default(),
        may_be_older: false,
    };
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
        if let (Err(error), Some(used)) = (&answer, message.envelope.booking)
            && (error.is_unanswered() || error.may_have_taken_effect() || (booking.is_some() && error.is_temporary()))
        {
            advise_retry_under(&[used]);
        }
        let accepted = answer?;
        warn_of_repeat(&accepted);
        args.target.print(&json::Accepted::from(accepted.clone()), || accepted.id.to_string())
    })
}

/// Prints an id for each post that it was accepted for, and fails if it was refused for any.
fn alert_all_posts(args: Args) -> Result<ExitCode> {
    ensure!(args.class.is_none_or(|class| class == Class::Alert), "only an alert can go to all_posts");
    let mut body = args.text.unwrap_or_default().into_vec();
    if let Some(path) = &args.file {
        let read = open_with_length(path).and_then(|file| file.take(PIECE_BYTES as u64 + 1).read_to_end(&mut body));
        read.with_context(|| path.display().to_string())?;
    }
    let mut alert = Alert { body, lifetime: *args.lifetime, key: args.key, bookings: args.booking };
    let unless_refused = |first: Option<(NodeId, Refusal)>| {
        first.map_or(Ok(()), |(post, refusal)| Err(Error::from(refusal)).context(format!("for post {post}")))
    };
    args.target.run(async |client| {
        if args.book {
            unless_refused(client.book_alert(&mut alert).await?.pop_first())?;
            let booked: Vec<json::Booked> = alert.bookings.iter().map(|&booking| booking.into()).collect();
            return args.target.print(&booked, || listed(&alert.bookings));
        }
        let answer = if alert.bookings.is_empty() {
            client.send_alert(&mut alert).await
        } else {
            complete_alert(&client, &alert).await
        };
        if !alert.bookings.is_empty() && !answer.as_ref().is_ok_and(|results| results.values().all(Result::is_ok)) {
            advise_retry_under(&alert.bookings);
        }
        let results = answer?;
        for accepted in results.values().flatten() {
            args.target.print(&json::Accepted::from(accepted.clone()), || accepted.id.to_string())?;
        }
        if results.values().all(|result| result.as_ref().is_ok_and(|accepted| accepted.is_repeat)) {
            eprintln!("A repeat: this alert was accepted before. Nothing new was sent.");
        }
        let mut refusals: Vec<_> = results.into_iter().filter_map(|(post, it)| Some((post, it.err()?))).collect();
        // The first gives the exit status, and a retry helps if it helps any.
        refusals.sort_by_key(|(_, refusal)| !refusal.is_temporary());
        refusals.iter().skip(1).for_each(|(post, refusal)| eprintln!("error: for post {post}: {refusal}"));
        unless_refused(refusals.into_iter().next())
    })
}

/// Submits an alert under its bookings. A post that has none, since booking it was refused, gets the alert under a key
/// that is made from them, so that the same command stays safe to repeat.
async fn complete_alert(client: &Client, alert: &Alert) -> Result<BTreeMap<NodeId, Result<Accepted, Refusal>>, Error> {
    let mut results = client.submit_alert(alert.clone()).await?;
    let key = alert.key.clone().or_else(|| alert.bookings.first().map(|booking| booking.id().to_string()));
    let keyed = Alert { key, ..alert.clone() };
    let unbooked: Vec<_> = client.posts().await?.all.into_iter().filter(|post| !results.contains_key(post)).collect();
    if !unbooked.is_empty() {
        let answers = client.submit_batch(unbooked.iter().map(|&post| keyed.message_to(post)).collect()).await?;
        results.extend(unbooked.into_iter().zip(answers));
    }
    Ok(results)
}

fn listed(bookings: &[Booking]) -> String {
    bookings.iter().map(Booking::to_string).collect::<Vec<_>>().join(",")
}

fn advise_retry_under(bookings: &[Booking]) {
    eprintln!("It may have been accepted. To send it at most once, repeat this with --booking {}", listed(bookings));
}

fn warn_of_repeat(accepted: &Accepted) {
    let news = match accepted.outcome {
        _ if !accepted.is_repeat => return,
        None => "",
        Some(Outcome::Delivered | Outcome::Finished(_)) => ", and was delivered",
        Some(Outcome::Overdue | Outcome::MayBeOutdated(Warning::Overdue)) => ", and is overdue",
        Some(Outcome::Expired) => ", and has expired",
        Some(Outcome::InDoubt | Outcome::MayBeOutdated(Warning::InDoubt)) => ", and is in doubt",
    };
    eprintln!("A repeat: this message was accepted before{news}. Nothing new was sent.");
}

/// A message's length comes first, so a pipe is spooled to a temporary file.
fn open_with_length(path: &Path) -> io::Result<File> {
    let source: Box<dyn Read> = if path == Path::new("-") {
        Box::new(io::stdin())
    } else {
        match File::open(path)? {
            // The files of /proc and /sys have no true length either.
            file if file.metadata()?.is_file() && file.metadata()?.len() > 4096 => return Ok(file),
            other => Box::new(other),
        }
    };
    let mut spool = tempfile::tempfile()?;
    io::copy(&mut source.take(MAX_MESSAGE_BYTES + 1), &mut spool)?;
    spool.rewind()?;
    Ok(spool)
}
