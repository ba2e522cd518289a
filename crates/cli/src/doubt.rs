//! `embermesh doubt`

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use embermesh_bundle::{MessageId, NodeId, Ranges, Role};
use embermesh_client::Client;
use embermesh_client::json::limits::MAX_PAGE_ENTRIES;
use embermesh_client::json::{Base64, Problem};
use serde::Deserialize;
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
    /// Settle all of them, from a file with a line for every message that the application has: its id, or what `recv` or
    /// the MQTT bridge wrote
    #[arg(long, value_name = "PATH", conflicts_with_all = ["had", "lacks"])]
    record: Option<PathBuf>,
}

#[derive(Debug, PartialEq)]
enum Served {
    Whole,
    Skipped,
}

/// What a file says of each message that it names.
#[derive(Debug, Default)]
struct Record {
    served: HashMap<MessageId, Served>,
    /// Ids that stand where no entry has its own, each with its file and line.
    strays: HashMap<MessageId, String>,
}

impl Record {
    /// By another node's log, the application would lack everything. An MQTT log's reports show nothing of whose it is.
    /// A message for any post shows only that it is some post's.
    fn ensure_is_of(&self, node: NodeId, role: Role) -> Result<()> {
        let has_whole = self.served.values().any(|served| *served == Served::Whole);
        let telling = || self.served.iter().filter(|(_, served)| !has_whole || **served == Served::Whole);
        let ends = || {
            telling().map(|(id, _)| id.flow.destination).filter(|&end| (end, role) != (NodeId::ANY_POST, Role::Post))
        };
        match ends().min() {
            Some(other) if ends().all(|end| end != node) => {
                bail!("that record has messages for node {other}, and none for node {node}; give this node's own")
            }
            _ => Ok(()),
        }
    }

    /// A stray may be in a line about something else, so it matters only if it would count as lacking.
    fn ensure_clear_of(&self, ids: &[MessageId]) -> Result<()> {
        if let Some((id, place)) =
            ids.iter().filter(|id| !self.served.contains_key(id)).find_map(|id| self.strays.get_key_value(id))
        {
            bail!(
                "{place}: {id} is in doubt, and does not begin this line; take away what stands before it, such as a \
                 file's name or a date, or settle it with --had or --lacks"
            );
        }
        Ok(())
    }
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

async fn settle_all(client: &Client, record: &Record) -> Result<(usize, usize)> {
    let status = client.status().await?;
    record.ensure_is_of(status.node, status.role)?;
    let mut totals = (0, 0);
    loop {
        let ids = client.in_doubt(MAX_PAGE_ENTRIES).await?;
        let last_page = ids.len() < MAX_PAGE_ENTRIES;
        record.ensure_clear_of(&ids)?;
        // One that was skipped may have been reported expired, so it is neither had nor to be asked for.
        let unskipped = ids.into_iter().filter(|id| record.served.get(id) != Some(&Served::Skipped));
        let (had, lacks) = unskipped.partition(|id| record.served.contains_key(id));
        let counts = settle(client, had, lacks).await?;
        totals = (totals.0 + counts.0, totals.1 + counts.1);
        if last_page || counts == (0, 0) {
            return Ok(totals);
        }
    }
}

/// A line that is not understood stops everything, because passing over it would deliver its message twice.
fn read_record(path: &Path) -> Result<Record> {
    let text = fs::read_to_string(path).with_context(|| path.display().to_string())?.replace("\r\n", "\n");
    let lines = text.trim_start_matches('\u{feff}').split(['\r', '\n']).map(str::trim).zip(1..);
    let (mut record, mut parts) = (Record::default(), HashMap::<MessageId, Ranges>::new());
    for (line, number) in lines.filter(|(line, _)| !line.is_empty()) {
        if is_failure(line) || is_of_an_alarm(line) {
            continue;
        }
        let place = || format!("{}:{number}", path.display());
        let entry = read_line(line).with_context(place)?;
        for stray in ids_in(line).filter(|&id| entry.as_ref().is_none_or(|entry| entry.id != id)) {
            record.strays.entry(stray).or_insert_with(place);
        }
        let Some(line) = entry else { continue };
        let is_whole = match (line.bytes, line.offset) {
            (None, _) => {
                record.served.entry(line.id).or_insert(Served::Skipped);
                false
            }
            (Some(_), None) => true,
            (Some(bytes), Some(offset)) => {
                let had = parts.entry(line.id).or_default();
                had.insert(offset..offset.saturating_add(line.base64.map_or(0, |part| part.0.len() as u64)));
                had.covers(0..bytes)
            }
        };
        record.served.extend(is_whole.then_some((line.id, Served::Whole)));
    }
    Ok(record)
}

/// What `embermesh recv --json` and the MQTT bridge have in common. A skipped message has no `bytes`.
#[derive(Deserialize)]
struct Line {
    id: MessageId,
    bytes: Option<u64>,
    /// The bridge publishes a large message in parts.
    offset: Option<u64>,
    base64: Option<Base64>,
}

/// `recv --json` prints one among its entries.
fn is_failure(line: &str) -> bool {
    serde_json::from_str::<Problem>(line).is_ok()
}

/// An alarm goes out whether or not its alert is in doubt, so neither it nor its acknowledgement shows what was had.
fn is_of_an_alarm(line: &str) -> bool {
    let (topic, json) = line.split_at(line.find('{').unwrap_or(0));
    let json: serde_json::Value = serde_json::from_str(json).unwrap_or_default();
    let has_another_id = json["id"].as_str().is_some_and(|id| id.parse::<MessageId>().is_err());
    has_another_id && (json["reminder"].is_number() || topic.trim_end().ends_with("/ack"))
}

/// Every id in a text, whatever it touches.
fn ids_in(text: &str) -> impl Iterator<Item = MessageId> {
    const PARTS: usize = 5;
    text.split(|c: char| !c.is_ascii_alphanumeric() && c != '-').flat_map(|word| {
        let parts: Vec<&str> = word.split('-').collect();
        let parse = |parts: &[&str]| parts.join("-").trim_matches(|c: char| !c.is_ascii_digit()).parse().ok();
        parts.windows(PARTS).filter_map(parse).collect::<Vec<_>>()
    })
}

/// An id, or a line that `embermesh recv` or `mosquitto_sub` printed. `None` for the bridge's other topics.
fn read_line(line: &str) -> Result<Option<Line>> {
    if line.starts_with('{') {
        return Ok(Some(serde_json::from_str(line)?));
    }
    let (first, rest) = line.split_once(char::is_whitespace).unwrap_or((line, ""));
    match (first.parse(), line.find(" {")) {
        (Ok(id), _) => {
            let second = rest.split_whitespace().next().unwrap_or_default();
            ensure!(second.parse::<MessageId>().is_err(), "give each id a line of its own");
            let bytes = (second != "skipped").then_some(0);
            Ok(Some(Line { id, bytes, offset: None, base64: None }))
        }
        // `mosquitto_sub -v` puts the topic first.
        (Err(_), Some(at)) if line[..at].contains('/') => {
            let json: serde_json::Value = serde_json::from_str(&line[at..])?;
            Ok(json.get("id").is_some().then(|| serde_json::from_value(json)).transpose()?)
        }
        (Err(_), None) if first.contains('/') && !rest.is_empty() => Ok(None),
        (Err(error), _) => Err(anyhow::Error::new(error)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_among_the_entries_is_passed_over() {
        let failure = r#"{"cause":"unreachable","message":"cannot reach a node","retry":true}"#;
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, failure).unwrap();
        assert!(read_record(file.path()).unwrap().served.is_empty());
        assert!(read_line(r#"{"bytes":3}"#).is_err());
    }

    #[test]
    fn an_alarm_and_its_acknowledgement_are_passed_over() {
        let (alert, file) = ("2-1-alert-b9a175d84ce1-0", tempfile::NamedTempFile::new().unwrap());
        let alarm = format!(r#"{{"id":"9f2c","alert":"9f2c","reminder":0,"message":"{alert}"}}"#);
        fs::write(&file, format!("embermesh/1/alarms {alarm}\n{alarm}\nembermesh/1/ack {{\"id\":\"9f2c\"}}\n"))
            .unwrap();
        let record = read_record(file.path()).unwrap();
        assert!(record.served.is_empty() && record.strays.is_empty());
        fs::write(&file, r#"embermesh/1/alert/2 {"id":"2-1-aler","bytes":6}"#).unwrap();
        assert!(read_record(file.path()).is_err());
    }

    #[test]
    fn an_id_that_does_not_begin_its_line_is_never_taken_for_one_that_the_application_lacks() {
        let (id, other) = ("1-3-task-b9a175d84ce1-0", "1-3-task-b9a175d84ce1-1");
        let file = tempfile::NamedTempFile::new().unwrap();
        for line in [
            format!("logs/monday.log:{id} \"climb\""),
            format!("logs/monday.log-{id} \"climb\""),
            format!("2027/01/06 10:00:00 {id} \"climb\""),
            format!("2027/01/06 {{\"entry\": {{\"id\": \"{id}\"}}}}"),
            format!("{other} \"cut sho{id} \"climb\""),
        ] {
            fs::write(&file, format!("fleet/status online\n{line}")).unwrap();
            let record = read_record(file.path()).unwrap();
            assert!(record.ensure_clear_of(&[id.parse().unwrap()]).unwrap_err().to_string().contains(":2: "), "{line}");
            record.ensure_clear_of(&[other.parse().unwrap()]).unwrap();
        }
    }

    #[test]
    fn another_nodes_log_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let issuers = "2-1-reading-b9a175d84ce1-0\n{\"id\": \"1-2-task-b9a175d84ce1-0\", \"outcome\": \"delivered\"}";
        for (log, is_taken) in
            [("", true), (issuers, false), ("1-3-task-b9a175d84ce1-0", false), ("1-2-task-b9a175d84ce1-0", true)]
        {
            fs::write(&file, log).unwrap();
            assert_eq!(
                read_record(file.path()).unwrap().ensure_is_of(NodeId(2), Role::Post).is_ok(),
                is_taken,
                "{log}"
            );
        }
    }

    #[test]
    fn a_log_of_messages_for_any_post_is_taken_at_a_post_unless_it_names_another() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for (second, role, is_taken) in [(0, Role::Post, true), (0, Role::Truck, false), (1, Role::Post, false)] {
            fs::write(&file, [0, second].map(|to| format!("3-{to}-reading-b9a175d84ce1-0 \"41\"\n")).concat()).unwrap();
            assert_eq!(read_record(file.path()).unwrap().ensure_is_of(NodeId(2), role).is_ok(), is_taken);
        }
    }

    #[test]
    fn a_skipped_task_is_not_one_that_the_application_has() {
        let ids = ["1-3-task-b9a175d84ce1-0", "1-3-task-b9a175d84ce1-1"];
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, format!("{} skipped\n\n{} \"skipped\"\n", ids[0], ids[1])).unwrap();
        let record = read_record(file.path()).unwrap();
        assert_eq!(ids.map(|id| &record.served[&id.parse().unwrap()]), [&Served::Skipped, &Served::Whole]);
    }

    #[test]
    fn no_id_is_passed_over_for_how_its_line_ends() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let count = |between: &str| {
            fs::write(&file, ["1-3-task-b9a175d84ce1-0", "1-3-task-b9a175d84ce1-1"].join(between)).unwrap();
            read_record(file.path()).ok().map(|record| record.served.len())
        };
        assert_eq!(["\n", "\r\n", "\r", " "].map(count), [Some(2), Some(2), Some(2), None]);
    }

    #[test]
    fn what_the_mqtt_bridge_published_is_a_record_and_a_file_counts_only_with_all_its_parts() {
        let id = |seq| format!("3-1-bulk-b9a175d84ce1-{seq}");
        let part = |seq, offset| json!({ "id": id(seq), "bytes": 6, "offset": offset, "base64": "YWJj" });
        let payloads = [
            json!({ "id": id(0), "source": 3, "class": "bulk", "hops": 1, "bytes": 4, "text": "a {b" }),
            json!({ "id": id(1), "skipped": true }),
            json!({ "id": id(2) }),
            part(3, 3),
            part(3, 0),
            part(4, 0),
            part(4, 0),
        ];
        for topic in ["", "north slope/bulk/3 "] {
            let file = tempfile::NamedTempFile::new().unwrap();
            let lines = payloads.iter().map(|payload| format!("{topic}{payload}\r\n")).collect::<String>();
            fs::write(&file, format!("{lines}fleet/status online\nfleet/task/2 {{\"text\": \"climb\"}}\n")).unwrap();
            let record = read_record(file.path()).unwrap();
            let (whole, skipped) = (Some(&Served::Whole), Some(&Served::Skipped));
            let served = [0, 1, 2, 3, 4].map(|seq| record.served.get(&id(seq).parse().unwrap()));
            assert_eq!(served, [whole, skipped, skipped, whole, None]);

            fs::write(&file, &lines[..lines.len() - 5]).unwrap();
            assert!(read_record(file.path()).unwrap_err().to_string().ends_with(":7"));
        }
    }

    #[test]
    fn the_saved_output_of_recv_in_json_is_a_record_too() {
        let entries = [("1-3-task-b9a175d84ce1-0", "skipped"), ("1-3-task-b9a175d84ce1-1", "message")];
        let line = |(id, kind)| {
            let bytes = (kind == "message").then_some(0);
            json!({ "kind": kind, "id": id, "source": 1, "class": "task", "bytes": bytes }).to_string()
        };
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, entries.map(line).join("\n")).unwrap();
        let record = read_record(file.path()).unwrap();
        assert_eq!(entries.map(|(id, _)| &record.served[&id.parse().unwrap()]), [&Served::Skipped, &Served::Whole]);
    }
}
