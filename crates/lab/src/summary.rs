//! A run's figures, and the verdict on each promise and target.

mod capacity;
mod lateness;
mod min_cut;
mod targets;
mod waits;

use std::collections::BTreeMap;
use std::fmt;
use std::io::Write;
use std::path::Path;

use embermesh_bundle::Class;
use embermesh_radio::WINDOW;
use embermesh_workload::{Error, Message};
use serde::Serialize;

pub use self::capacity::{Gate, Shortfall};
pub use self::lateness::Lateness;
pub use self::targets::TargetVerdict;
pub use self::waits::{RealWaits, Spread, Wait, Waits};
use crate::check::{Finding, Inside, Life, Promise, check};
use crate::record::write_file;
use crate::{AirRow, Record, Script};

pub const FLOOR: &str = "The floor is the least wait that the contacts allow, with foresight and endless bandwidth.";

#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    pub nodes: usize,
    pub duration_s: f64,
    pub kinds: BTreeMap<Class, Waits>,
    /// Until the first post had it, for each alert that went to several.
    pub first_post: Option<RealWaits>,
    /// From when the backlog could first have arrived until the last of it did.
    pub backlog_drain_s: Option<f64>,
    pub air: AirFigures,
    pub verdicts: Vec<Verdict>,
    pub targets: Vec<TargetVerdict>,
    /// What the workload says that it leaves out.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub caveat: Option<String>,
    /// If any message came later than promised.
    pub lateness: Option<Lateness>,
    /// By message number.
    #[serde(skip)]
    pub lives: Vec<Life>,
}

#[derive(Clone, Debug, Serialize)]
pub struct AirFigures {
    pub bytes: u64,
    pub per_delivered_byte: f64,
    /// The same, for each link that the delivered copy crossed.
    pub per_delivered_byte_and_link: f64,
    /// The largest share of a window for which any radio was busy.
    pub busiest_radio: f64,
    /// The same, with the time for which a shared channel silenced it.
    pub busiest_channel: f64,
    pub queue_drops: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    pub promise: Promise,
    pub statement: &'static str,
    pub kept: bool,
    pub findings: Vec<Finding>,
}

impl Summary {
    /// Judges a record. `inside` is what the simulator saw in the nodes; a real run has none.
    pub fn new(script: &Script, record: &Record, inside: Option<&Inside>) -> Self {
        let script = &*script.as_played(record);
        let (lives, findings) = check(script, record, inside.unwrap_or(&Inside::default()));
        let mut promises = Promise::FROM_OUTSIDE.to_vec();
        promises.extend(inside.map(|_| Promise::BoundedCopies));
        promises.extend(findings.0.iter().map(|finding| finding.promise).find(|&promise| promise == Promise::Settles));
        let verdict = |promise: Promise| {
            let findings: Vec<Finding> =
                findings.0.iter().filter(|finding| finding.promise == promise).cloned().collect();
            let kept = findings.iter().all(Finding::is_excused);
            Verdict { promise, statement: promise.statement(), kept, findings }
        };

        let workload = &script.workload;
        let messages = || workload.messages().zip(&lives).filter(|(sent, _)| sent.at_s < workload.duration_s);
        let kinds =
            Class::ALL.iter().filter(|&&kind| workload.traffic.iter().any(|row| row.kind == kind && row.count > 0));
        let waits = |kind| Waits::of(messages().filter(|(sent, _)| sent.kind == kind), workload.duration_s);
        let backlog = messages().filter(|(sent, life)| sent.at_s < 0.0 && life.delivered_s.is_finite());
        Self {
            nodes: workload.nodes.len(),
            duration_s: workload.duration_s,
            caveat: workload.caveat.clone(),
            kinds: kinds.map(|&kind| (kind, waits(kind))).collect(),
            first_post: RealWaits::to_first_post(workload, &lives),
            backlog_drain_s: backlog.map(|(_, life)| (life.delivered_s - life.floor_s).max(0.0)).reduce(f64::max),
            air: AirFigures::of(record, messages()),
            verdicts: promises.into_iter().map(verdict).collect(),
            targets: workload.targets.iter().map(|target| TargetVerdict::of(target, script, &lives)).collect(),
            lateness: Lateness::of(script, record, &lives),
            lives,
        }
    }

    /// Whether every promise was kept.
    pub fn kept(&self) -> bool {
        self.verdicts.iter().all(|verdict| verdict.kept)
    }

    /// Whether every promise was kept, and every target met.
    pub fn passed(&self) -> bool {
        self.kept() && self.targets.iter().all(|target| target.met)
    }

    /// What fails a case of the search: the findings that break a promise, and needless doubt.
    pub fn failings(&self) -> impl Iterator<Item = &Finding> {
        self.verdicts.iter().flat_map(|verdict| &verdict.findings).filter(|finding| !finding.over_capacity)
    }

    /// Whether every promise was kept, and with no needless doubt.
    pub fn is_flawless(&self) -> bool {
        self.failings().next().is_none()
    }

    /// Writes `summary.json`.
    pub fn save(&self, folder: &Path) -> Result<(), Error> {
        write_file(folder, "summary.json", |out| {
            serde_json::to_writer_pretty(&mut *out, self)?;
            writeln!(out)
        })
    }
}

impl AirFigures {
    fn of<'a>(record: &Record, messages: impl Iterator<Item = (Message, &'a Life)>) -> Self {
        let (mut payload, mut carried) = (0, 0);
        for (sent, life) in messages.filter(|(_, life)| life.delivered_s.is_finite()) {
            payload += sent.bytes;
            carried += sent.bytes * u64::from(life.hops);
        }
        let bytes = record.air.iter().map(|row| row.sent_bytes).sum();
        let busiest =
            |seconds: fn(&AirRow) -> f64| record.air.iter().map(seconds).fold(0.0, f64::max) / WINDOW.as_secs_f64();
        Self {
            bytes,
            per_delivered_byte: bytes as f64 / payload.max(1) as f64,
            per_delivered_byte_and_link: bytes as f64 / carried.max(1) as f64,
            busiest_radio: busiest(|row| row.busy_s),
            busiest_channel: busiest(|row| row.busy_s + row.overheard_s),
            queue_drops: record.air.iter().map(|row| u64::from(row.dropped)).sum(),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{} nodes for {} s\n", self.nodes, self.duration_s)?;
        write!(f, "{:24}", "")?;
        self.kinds.keys().try_for_each(|kind| write!(f, "{kind:>14}"))?;
        let mut row = |label: &str, cell: fn(&Waits) -> String| {
            write!(f, "\n{label:24}")?;
            self.kinds.values().try_for_each(|waits| write!(f, "{:>14}", cell(waits)))
        };
        row("p50 wait", |waits| wait(waits.real.p50))?;
        row("p99 wait", |waits| wait(waits.real.p99))?;
        row("longest wait", |waits| wait(waits.real.max))?;
        row("due", |waits| waits.due.to_string())?;
        row("accepted", |waits| waits.accepted.to_string())?;
        row("delivered", |waits| waits.delivered.to_string())?;
        row("missed, though possible", |waits| waits.missed.to_string())?;
        row("the floor, p99", |waits| format!("{:.2} s", waits.floor_s.p99))?;
        row("over the floor, p50", |waits| format!("{:.2} s", waits.over_floor_s.p50))?;
        row("over the floor, p99", |waits| format!("{:.2} s", waits.over_floor_s.p99))?;
        writeln!(f, "\n\n{FLOOR}")?;
        if self.kinds.values().any(|waits| waits.real.max.at_least) {
            writeln!(f, "A wait marked >= depends on messages that had not arrived when the run ended.")?;
        }
        if let Some(RealWaits { due, delivered, p50, p99, max }) = self.first_post {
            let [p50, p99, max] = [p50, p99, max].map(wait);
            writeln!(
                f,
                "{delivered} of {due} alerts for all posts reached one. The first had it in: p50 {p50}, p99 {p99}, at most {max}."
            )?;
        }
        if let Some(drain_s) = self.backlog_drain_s {
            writeln!(f, "The last of the backlog arrived {drain_s:.1} s after it had a path.")?;
        }
        writeln!(f, "{}\n", self.air)?;
        self.lateness.iter().try_for_each(|lateness| writeln!(f, "{lateness}\n"))?;
        self.targets.iter().try_for_each(|target| target.fmt(f))?;
        self.verdicts.iter().try_for_each(|verdict| verdict.fmt(f))?;
        self.caveat.iter().try_for_each(|caveat| write!(f, "\n{caveat}"))?;
        match self.targets.iter().filter(|target| !target.met).count() {
            0 if self.targets.is_empty() => {}
            0 => write!(f, "\nEvery target was met.")?,
            missed => write!(f, "\n{missed} of {} targets MISSED.", self.targets.len())?,
        }
        match self.verdicts.iter().filter(|verdict| !verdict.kept).count() {
            0 => write!(f, "\nEvery promise was kept."),
            broken => write!(f, "\n{broken} of {} promises BROKEN.", self.verdicts.len()),
        }
    }
}

fn wait(Wait { seconds, at_least }: Wait) -> String {
    format!("{}{seconds:.2} s", if at_least { ">= " } else { "" })
}

impl fmt::Display for AirFigures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (megabytes, percent) = (self.bytes as f64 / 1e6, 100.0 * self.busiest_radio);
        let (per_byte, per_link) = (self.per_delivered_byte, self.per_delivered_byte_and_link);
        writeln!(f, "On air: {megabytes:.2} MB; {per_byte:.2} bytes a byte delivered, {per_link:.2} a byte and link.")?;
        write!(f, "The busiest radio reached {percent:.0}%")?;
        if self.busiest_channel > self.busiest_radio {
            write!(f, ", and the busiest channel {:.0}%", 100.0 * self.busiest_channel)?;
        }
        write!(f, "; queues dropped {} datagrams.", self.queue_drops)
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{:8}{}", if self.kept { "kept" } else { "BROKEN" }, self.statement)?;
        for Finding { what, count, examples, over_capacity, needless_doubt, .. } in &self.findings {
            if *over_capacity {
                writeln!(f, "{:10}{what}: {count}, which the workload excuses as over capacity", "")?;
            } else {
                let remark = if *needless_doubt { ", which is needless doubt and no false answer" } else { "" };
                writeln!(f, "{:10}{what}: {count}{remark}", "")?;
                examples.iter().take(3).try_for_each(|example| writeln!(f, "{:12}{example}", ""))?;
            }
        }
        Ok(())
    }
}
