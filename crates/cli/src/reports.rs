//! `embermesh reports`

use std::process::ExitCode;

use embermesh_client::json::{Outcome, Report};

use crate::reader::Reader;
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    reader: Reader,
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { reader, target }: Args) -> anyhow::Result<ExitCode> {
    target.run(async |client| {
        let show = async |report, next| {
            let report = Report::from((report, next));
            target.print(&report, || format!("{} {}", report.id, describe(&report.outcome)))
        };
        reader.each(async |read| client.reports(read).await, show).await
    })
}

fn describe(outcome: &Outcome) -> String {
    match outcome {
        Outcome::Delivered => "delivered".into(),
        Outcome::Overdue => "overdue: no receipt yet, and it cannot start now".into(),
        Outcome::Expired => "expired: not delivered, and never will be".into(),
        Outcome::InDoubt => "in doubt: its destination lost a disk, and may have delivered it".into(),
        Outcome::Finished(result) => format!("{}: {:?}", if result.succeeded { "done" } else { "failed" }, result.text),
    }
}
