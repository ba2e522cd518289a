//! The run record: `events.csv` and `air.csv`.

use std::borrow::Cow;
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::Path;

use embermesh_bundle::NodeId;
use embermesh_workload::{Error, Row, Table};
use serde::{Deserialize, Serialize};

use crate::{Msg, Script};

const EVENT_COLUMNS: [&str; 5] = ["t_s", "event", "node", "msg", "value"];
const AIR_COLUMNS: [&str; 6] = ["start_s", "node", "radio", "busy_s", "sent_bytes", "dropped"];
/// The last columns, which older records lack.
const OVERHEARD: &str = "overheard_s";
const SENDING: &str = "sending_s";
const ASLEEP: &str = "asleep_s";

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Record {
    /// In the order in which they happened.
    pub events: Vec<Event>,
    pub air: Vec<AirRow>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    pub t_s: f64,
    pub kind: EventKind,
    pub node: NodeId,
    /// `None` for a disk figure, and for delivered bytes that nobody sent.
    pub msg: Option<Msg>,
    /// See [`EventKind`]; otherwise zero.
    pub value: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EventKind {
    /// The value is when the first try that was not refused was sent.
    Accepted,
    Refused,
    /// The value is the number of links crossed.
    Delivered,
    Skipped,
    ReportDelivered,
    ReportOverdue,
    ReportExpired,
    Held,
    /// The value is the largest size of the data folder, in bytes.
    Disk,
    /// The file format has no row for this, so it is kept only in memory.
    ReportInDoubt,
    /// The source's application asked to end the lifetime. Kept only in memory.
    Cancelled,
    /// The source of a message for the best post chose this node. Kept only in memory.
    Chosen,
}

impl EventKind {
    const NAMES: [(Self, &str); 9] = [
        (Self::Accepted, "accepted"),
        (Self::Refused, "refused"),
        (Self::Delivered, "delivered"),
        (Self::Skipped, "skipped"),
        (Self::ReportDelivered, "report_delivered"),
        (Self::ReportOverdue, "report_overdue"),
        (Self::ReportExpired, "report_expired"),
        (Self::Held, "held"),
        (Self::Disk, "disk"),
    ];

    fn name(self) -> Option<&'static str> {
        Self::NAMES.iter().find(|(kind, _)| *kind == self).map(|(_, name)| *name)
    }

    fn named(text: &str) -> Option<Self> {
        Self::NAMES.iter().find(|(_, name)| name.eq_ignore_ascii_case(text)).map(|(kind, _)| *kind)
    }
}

/// One radio's use in the ten seconds from `start_s`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AirRow {
    pub start_s: u32,
    pub node: NodeId,
    /// An index into the workload's radios.
    pub radio: u32,
    pub busy_s: f64,
    pub sent_bytes: u64,
    pub dropped: u32,
    /// The further time for which a shared channel silenced it.
    pub overheard_s: f64,
    /// The part of `busy_s` in which it sent. It is infinite if the record does not say, which breaks any duty cycle.
    pub sending_s: f64,
    pub asleep_s: f64,
}

impl AirRow {
    pub fn unused(start_s: u32, node: NodeId, radio: u32) -> Self {
        let (busy_s, sent_bytes, dropped, overheard_s, sending_s, asleep_s) = Default::default();
        Self { start_s, node, radio, busy_s, sent_bytes, dropped, overheard_s, sending_s, asleep_s }
    }
}

impl Record {
    /// If sources chose posts, it adds the workload with their choices, which is the one to judge the record by.
    pub fn save(&self, script: &Script, folder: &Path) -> Result<(), Error> {
        if let Cow::Owned(played) = script.as_played(self) {
            played.workload.save(&folder.join("as-played"))?;
        }
        write_file(folder, "events.csv", |out| {
            writeln!(out, "{}", EVENT_COLUMNS.join(","))?;
            self.events.iter().try_for_each(|event| write_event(out, event))
        })?;
        write_file(folder, "air.csv", |out| {
            writeln!(out, "{},{OVERHEARD},{SENDING},{ASLEEP}", AIR_COLUMNS.join(","))?;
            self.air.iter().try_for_each(
                |&AirRow { start_s, node, radio, busy_s, sent_bytes, dropped, overheard_s, sending_s, asleep_s }| {
                    let radio = &script.workload.radios[radio as usize].name;
                    write!(out, "{start_s},{node},{radio},{busy_s:.6},{sent_bytes},{dropped},")?;
                    writeln!(out, "{overheard_s:.6},{sending_s:.6},{asleep_s:.6}")
                },
            )
        })
    }

    pub fn load(script: &Script, folder: &Path) -> Result<Self, Error> {
        Ok(Self {
            events: Table::open(&folder.join("events.csv"), &EVENT_COLUMNS)?.rows(|row| read_event(script, row))?,
            air: Table::open(&folder.join("air.csv"), &AIR_COLUMNS)?.rows(|row| read_air(script, row))?,
        })
    }
}

pub(crate) fn write_file(
    folder: &Path,
    name: &str,
    fill: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>,
) -> Result<(), Error> {
    let path = folder.join(name);
    let write = || {
        fs::create_dir_all(folder)?;
        let mut out = BufWriter::new(File::create(&path)?);
        fill(&mut out)?;
        out.flush()
    };
    write().map_err(|cause| Error::in_file(&path, cause))
}

fn write_event(out: &mut impl Write, &Event { t_s, kind, node, msg, value }: &Event) -> io::Result<()> {
    let Some(name) = kind.name() else { return Ok(()) };
    let msg = msg.map_or(-1, i64::from);
    match kind {
        EventKind::Accepted => writeln!(out, "{t_s:.6},{name},{node},{msg},{value:.6}"),
        EventKind::Delivered => writeln!(out, "{t_s:.6},{name},{node},{msg},{value}"),
        EventKind::Disk => writeln!(out, "{t_s:.6},{name},{node},,{value}"),
        _ => writeln!(out, "{t_s:.6},{name},{node},{msg},"),
    }
}

fn read_event(script: &Script, row: &Row) -> Result<Event, Error> {
    let name = row.text("event")?;
    let kind = EventKind::named(name).ok_or_else(|| row.error(format!("{name:?} is not an event")))?;
    let msg = match row.optional("msg") {
        None | Some("-1") => None,
        Some(_) => Some(row.whole("msg")?),
    };
    if msg.is_some_and(|msg| msg >= script.message_count() as u64) {
        return Err(row.error(format!("the workload has only {} messages", script.message_count())));
    }
    let value = row.optional("value").map(|_| row.number("value")).transpose()?.unwrap_or(0.0);
    Ok(Event { t_s: row.number("t_s")?, kind, node: read_node(script, row)?, msg: msg.map(|msg| msg as Msg), value })
}

fn read_air(script: &Script, row: &Row) -> Result<AirRow, Error> {
    let name = row.text("radio")?;
    let radio = script.workload.radios.iter().position(|radio| radio.name == name);
    Ok(AirRow {
        start_s: row.whole("start_s")? as u32,
        node: read_node(script, row)?,
        radio: radio.ok_or_else(|| row.error(format!("the workload has no radio {name:?}")))? as u32,
        busy_s: row.number("busy_s")?,
        sent_bytes: row.whole("sent_bytes")?,
        dropped: row.whole("dropped")? as u32,
        overheard_s: row.optional(OVERHEARD).map_or(Ok(0.0), |_| row.number(OVERHEARD))?,
        sending_s: row.optional(SENDING).map_or(Ok(f64::INFINITY), |_| row.number(SENDING))?,
        asleep_s: row.optional(ASLEEP).map_or(Ok(0.0), |_| row.number(ASLEEP))?,
    })
}

fn read_node(script: &Script, row: &Row) -> Result<NodeId, Error> {
    let node = row.node("node")?;
    script.node(node).map(|_| node).ok_or_else(|| row.error(format!("the workload has no node {node}")))
}
