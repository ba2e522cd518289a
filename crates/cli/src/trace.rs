//! `embermesh trace`

use std::process::ExitCode;

use embermesh_api::status::{State, Trace};
use embermesh_bundle::MessageId;

use crate::target::Target;
use crate::words::{list, span};

#[derive(clap::Args)]
pub struct Args {
    id: MessageId,
    #[command(flatten)]
    target: Target,
}

pub fn run(Args { id, target }: Args) -> anyhow::Result<ExitCode> {
    target.run(async |client| {
        let trace = client.trace(id).await?;
        target.print(&trace, || describe(&trace))
    })
}

fn describe(trace: &Trace) -> String {
    let state = match trace.state {
        State::Accepted => "accepted: on this node's disk, and in its custody",
        State::HandedOn => "handed on: another node has custody, or keeps a second copy",
        State::Arrived => "arrived: at its destination, where the application has not acknowledged it",
        State::Delivered => "delivered",
        State::Overdue => "overdue: its lifetime is over, and no receipt has come",
        State::Expired if trace.id.flow.is_for_any_post() => {
            "expired: not delivered, and never will be, at any post that its source knew of"
        }
        State::Expired => "expired: not delivered, and never will be",
        State::InDoubt => "in doubt: its destination lost a disk, and may have delivered it",
        State::Unknown => "unknown: this node never held it, or no longer remembers",
    };
    let mut lines = vec![format!("{} is {state}", trace.id)];
    lines.extend(trace.age_s.map(|age| format!("age          {}", span(age))));
    lines.extend((!trace.copies_on.is_empty()).then(|| format!("copies on    {}", list(&trace.copies_on))));
    lines.extend(trace.waiting_for.as_ref().map(|why| format!("waiting for  {why}")));
    lines.join("\n")
}
