//! A run's figures, and the verdict on each promise.

use std::collections::BTreeMap;
use std::fmt;
use std::io::Write;
use std::path::Path;

use embermesh_bundle::Class;
use embermesh_radio::WINDOW;
use embermesh_workload::{Error, Message};
use serde::Serialize;

use crate::check::{Finding, Inside, Life, Promise, check};
use crate::record::write_file;
use crate::{AirRow, Record, Script};

#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    pub nodes: usize,
    pub duration_s: f64,
    pub kinds: BTreeMap<Class, Waits>,
    /// From when the backlog could first have arrived until the last of it did.
    pub backlog_drain_s: Option<f64>,
    pub air: AirFigures,
    pub verdicts: Vec<Verdict>,
    /// By message number.
    #[serde(skip)]
    pub lives: Vec<Life>,
}

/// Waits are those of the messages that could have arrived in time. A missed one waits until it or the run ends.
#[derive(Clone, Debug, Serialize)]
pub struct Waits {
    pub due: usize,
    pub accepted: usize,
    pub delivered: usize,
    /// The links allowed it to arrive in time, and it did not.
    pub missed: usize,
    pub wait_s: Spread,
    pub floor_s: Spread,
    pub over_floor_s: Spread,
}

/// All zero if there was nothing to measure.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Spread {
    pub mean: f64,
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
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
        let (lives, findings) = check(script, record, inside.unwrap_or(&Inside::default()));
        let mut promises = Promise::FROM_OUTSIDE.to_vec();
        promises.extend(inside.map(|_| Promise::BoundedCopies));
        promises.extend(findings.0.iter().map(|finding| finding.promise).find(|&promise| promise == Promise::Settles));
        let verdict = |promise: Promise| {
            let findings: Vec<Finding> =
                findings.0.iter().filter(|finding| finding.promise == promise).cloned().collect();
            let kept = findings.iter().all(|finding| finding.over_capacity);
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
            kinds: kinds.map(|&kind| (kind, waits(kind))).collect(),
            backlog_drain_s: backlog.map(|(_, life)| (life.delivered_s - life.floor_s).max(0.0)).reduce(f64::max),
            air: AirFigures::of(record, messages()),
            verdicts: promises.into_iter().map(verdict).collect(),
            lives,
        }
    }

    /// Whether every promise was kept.
    pub fn kept(&self) -> bool {
        self.verdicts.iter().all(|verdict| verdict.kept)
    }

    /// The findings that break a promise.
    pub fn broken(&self) -> impl Iterator<Item = &Finding> {
        self.verdicts.iter().flat_map(|verdict| &verdict.findings).filter(|finding| !finding.over_capacity)
    }

    /// Writes `summary.json`.
    pub fn save(&self, folder: &Path) -> Result<(), Error> {
        write_file(folder, "summary.json", |out| {
            serde_json::to_writer_pretty(&mut *out, self)?;
            writeln!(out)
        })
    }
}

impl Waits {
    fn of<'a>(messages: impl Iterator<Item = (Message, &'a Life)>, duration_s: f64) -> Self {
        let (mut due, mut accepted, mut delivered, mut missed) = (0, 0, 0, 0);
        let (mut waits, mut floors, mut over_floors) = (Vec::new(), Vec::new(), Vec::new());
        for (sent, life) in messages {
            let arrived = life.delivered_s.is_finite();
            due += 1;
            accepted += usize::from(life.accepted_s.is_finite());
            delivered += usize::from(arrived);
            let end_s = life.accepted_s + sent.lifetime_s;
            if life.floor_s < end_s {
                missed += usize::from(!arrived);
                let done_s = if arrived { life.delivered_s } else { end_s.min(duration_s) };
                waits.push((done_s - life.accepted_s.max(0.0)).max(0.0));
                floors.push(life.floor_s - life.accepted_s.max(0.0));
                over_floors.push((done_s - life.floor_s).max(0.0));
            }
        }
        let [wait_s, floor_s, over_floor_s] = [waits, floors, over_floors].map(Spread::of);
        Self { due, accepted, delivered, missed, wait_s, floor_s, over_floor_s }
    }
}

impl Spread {
    fn of(mut values: Vec<f64>) -> Self {
        values.sort_unstable_by(f64::total_cmp);
        let Some(&max) = values.last() else { return Self::default() };
        let quantile = |share: f64| values[(share * (values.len() - 1) as f64).ceil() as usize];
        Self { mean: values.iter().sum::<f64>() / values.len() as f64, p50: quantile(0.5), p99: quantile(0.99), max }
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
        self.kinds.keys().try_for_each(|kind| write!(f, "{kind:>12}"))?;
        let mut row = |label: &str, cell: fn(&Waits) -> String| {
            write!(f, "\n{label:24}")?;
            self.kinds.values().try_for_each(|waits| write!(f, "{:>12}", cell(waits)))
        };
        row("due", |waits| waits.due.to_string())?;
        row("accepted", |waits| waits.accepted.to_string())?;
        row("delivered", |waits| waits.delivered.to_string())?;
        row("missed, though possible", |waits| waits.missed.to_string())?;
        row("mean wait", |waits| format!("{:.2} s", waits.wait_s.mean))?;
        row("mean floor", |waits| format!("{:.2} s", waits.floor_s.mean))?;
        row("over the floor, p50", |waits| format!("{:.2} s", waits.over_floor_s.p50))?;
        row("over the floor, p99", |waits| format!("{:.2} s", waits.over_floor_s.p99))?;
        writeln!(f, "\n")?;
        if let Some(drain_s) = self.backlog_drain_s {
            writeln!(f, "The last of the backlog arrived {drain_s:.1} s after it had a path.")?;
        }
        writeln!(f, "{}\n", self.air)?;
        self.verdicts.iter().try_for_each(|verdict| verdict.fmt(f))?;
        match self.verdicts.iter().filter(|verdict| !verdict.kept).count() {
            0 => write!(f, "\nEvery promise was kept."),
            broken => write!(f, "\n{broken} of {} promises BROKEN.", self.verdicts.len()),
        }
    }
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
        for Finding { what, count, examples, over_capacity, .. } in &self.findings {
            if *over_capacity {
                writeln!(f, "{:10}{what}: {count}, which the workload excuses as over capacity", "")?;
            } else {
                writeln!(f, "{:10}{what}: {count}", "")?;
                examples.iter().take(3).try_for_each(|example| writeln!(f, "{:12}{example}", ""))?;
            }
        }
        Ok(())
    }
}
