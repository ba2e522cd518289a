//! `embermesh doubt`

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use embermesh_bundle::MessageId;
use embermesh_client::Client;
use embermesh_client::json::limits::MAX_PAGE_ENTRIES;
use embermesh_client::json::{Entry, EntryKind};
use serde_json::json;

use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the first 10,000 messages in doubt
    List {
        #[command(flatten)]
        target: Target,
    },
    /// Write the body of one to standard output, leaving it in doubt
    Show {
        id: MessageId,
        #[command(flatten)]
        target: Target,
    },
    /// Say which of them the application already has
    Settle {
        #[command(flatten)]
        verdicts: Verdicts,
        #[command(flatten)]
        target: Target,
    },
}

#[derive(clap::Args)]
#[group(required = true)]
struct Verdicts {
    /// These count as delivered
    #[arg(long, value_name = "ID", num_args = 1..)]
    had: Vec<MessageId>,
    /// These join the inbox
    #[arg(long, value_name = "ID", num_args = 1..)]
    lacks: Vec<MessageId>,
    /// Settle all of them, from a file with the id of every message that the application has, one a line
    #[arg(long, value_name = "PATH", conflicts_with_all = ["had", "lacks"])]
    record: Option<PathBuf>,
}

#[derive(Debug, PartialEq)]
enum Served {
    Whole,
    Skipped,
}

pub fn run(args: Args) -> Result<ExitCode> {
    match args.action {
        Action::List { target } => target.run(async |client| {
            let ids = client.in_doubt(MAX_PAGE_ENTRIES).await?;
            ids.iter().try_for_each(|id| target.print(&json!({ "id": id }), || id.to_string()))
        }),
        Action::Show { id, target } => {
            target.run(async |client| Ok(client.download(id, &mut tokio::io::stdout()).await.map(drop)?))
        }
        Action::Settle { verdicts, target } => target.run(async |client| {
            let (had, lacks) = match verdicts.record {
                Some(path) => settle_all(&client, &read_record(&path)?).await?,
                None => settle(&client, verdicts.had, verdicts.lacks).await?,
            };
            let text = || format!("told the node of {had} that the application has, and {lacks} that it lacks");
            target.print(&json!({ "had": had, "lacks": lacks }), text)
        }),
    }
}

async fn settle(client: &Client, had: Vec<MessageId>, lacks: Vec<MessageId>) -> Result<(usize, usize)> {
    let counts = (had.len(), lacks.len());
    client.settle_doubt(had, lacks).await?;
    Ok(counts)
}

async fn settle_all(client: &Client, record: &HashMap<MessageId, Served>) -> Result<(usize, usize)> {
    let mut totals = (0, 0);
    loop {
        let ids = client.in_doubt(MAX_PAGE_ENTRIES).await?;
        let last_page = ids.len() < MAX_PAGE_ENTRIES;
        // One that was skipped may have been reported expired, so it is neither had nor to be asked for.
        let unskipped = ids.into_iter().filter(|id| record.get(id) != Some(&Served::Skipped));
        let (had, lacks) = unskipped.partition(|id| record.contains_key(id));
        let counts = settle(client, had, lacks).await?;
        totals = (totals.0 + counts.0, totals.1 + counts.1);
        if last_page || counts == (0, 0) {
            return Ok(totals);
        }
    }
}

/// A line that is not understood stops everything, because passing over it would deliver its message twice.
fn read_record(path: &Path) -> Result<HashMap<MessageId, Served>> {
    let text = fs::read_to_string(path).with_context(|| path.display().to_string())?;
    let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim).zip(1..);
    let mut record = HashMap::new();
    for (line, number) in lines.filter(|(line, _)| !line.is_empty()) {
        let (id, served) = read_line(line).with_context(|| format!("{}:{number}", path.display()))?;
        if served == Served::Whole || !record.contains_key(&id) {
            record.insert(id, served);
        }
    }
    Ok(record)
}

/// An id, or a line that `embermesh recv` printed, as text or as JSON.
fn read_line(line: &str) -> Result<(MessageId, Served)> {
    let (id, was_skipped) = if line.starts_with('{') {
        let Entry { item: embermesh_client::json::Item { id, kind, .. }, .. } = serde_json::from_str(line)?;
        (id, matches!(kind, EntryKind::Skipped))
    } else {
        let mut words = line.split_whitespace();
        (words.next().unwrap_or_default().parse()?, words.next() == Some("skipped"))
    };
    Ok((id, if was_skipped { Served::Skipped } else { Served::Whole }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_skipped_task_is_not_one_that_the_application_has() {
        let ids = ["1-3-task-b9a175d84ce1-0", "1-3-task-b9a175d84ce1-1"];
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, format!("{} skipped\n\n{} \"skipped\"\n", ids[0], ids[1])).unwrap();
        let record = read_record(file.path()).unwrap();
        assert_eq!(ids.map(|id| &record[&id.parse().unwrap()]), [&Served::Skipped, &Served::Whole]);
    }

    #[test]
    fn the_saved_output_of_recv_in_json_is_a_record_too() {
        let entries = [("1-3-task-b9a175d84ce1-0", "skipped"), ("1-3-task-b9a175d84ce1-1", "message")];
        let line = |(id, kind)| {
            json!({ "kind": kind, "id": id, "source": 1, "class": "task", "next": "cb76140e07fb.0.2" }).to_string()
        };
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, entries.map(line).join("\n")).unwrap();
        let record = read_record(file.path()).unwrap();
        assert_eq!(entries.map(|(id, _)| &record[&id.parse().unwrap()]), [&Served::Skipped, &Served::Whole]);
    }
}
