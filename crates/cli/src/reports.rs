//! `embermesh reports`

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Result;
use embermesh_api::{Page, Position, Read, Report, Vantage, View, Watch};
use embermesh_client::json::{self, Outcome, OutcomeKind};
use embermesh_client::{Client, Error};

use crate::bookmark::Bookmark;
use crate::reader::{Feed, Reader};
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    reader: Reader,
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<ExitCode> {
    args.target.run(async |client| args.reader.each(&client, &args).await)
}

impl Feed for Args {
    const LOG: &str = "reports";
    type Item = Report;
    type Seen = Report;

    async fn read(&self, client: &Client, read: Read) -> Result<Page<Report>, Error> {
        client.reports(read).await
    }

    async fn watch(&self, client: &Client, watch: Watch) -> Result<View<Report>, Error> {
        client.watch_reports(watch).await
    }

    async fn take(&self, _: &Client, _: &Bookmark, report: Report, next: Position) -> Result<()> {
        let report = json::Report::from((report, next));
        if report.outcome.may_be_outdated {
            // A program that reads the output counts on nothing following a final report.
            return Ok(writeln!(io::stderr(), "{} {}", report.id, describe(&report.outcome))?);
        }
        self.target.print(&report, || format!("{} {}", report.id, describe(&report.outcome)))
    }

    async fn show(&self, _: &Client, report: Report, next: Vantage) -> Result<()> {
        let report = json::SeenReport::from((report, next));
        self.target.print(&report, || format!("{} {}", report.id, describe(&report.outcome)))
    }
}

fn describe(outcome: &Outcome) -> String {
    let text = match &outcome.kind {
        OutcomeKind::Delivered => "delivered".into(),
        OutcomeKind::Overdue => "overdue: no receipt yet, and it cannot start now".into(),
        OutcomeKind::Expired if !outcome.posts.is_empty() => {
            let posts = Vec::from_iter(outcome.posts.iter().map(ToString::to_string)).join(", ");
            format!("expired: not delivered, and never will be, at the posts that answered: {posts}")
        }
        OutcomeKind::Expired => "expired: not delivered, and never will be".into(),
        OutcomeKind::InDoubt => "in doubt: its destination cannot tell whether it was delivered".into(),
        OutcomeKind::Finished(result) => {
            format!("{}: {:?}", if result.succeeded { "done" } else { "failed" }, result.text)
        }
    };
    match outcome.may_be_outdated {
        true => text + " (may be outdated: this disk is old, so keep any final report that you have)",
        false => text,
    }
}
