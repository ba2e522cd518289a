//! Reads the past of a node's fields, a bounded part at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Result, ensure};
use embermesh_bundle::{NodeId, Wire};
use rusqlite::OptionalExtension;

use super::{Damaged, Database, Figure, HOUR_MS, MINUTE_MS, Summaries, Summary};
use crate::clock::Moment;

/// A part ends at the first new point after so many numbers. That bounds its memory, and how long it pins the log.
const FIGURES_IN_A_PART: usize = 100_000;
/// So many take about a tenth of a second.
const MOST_HOURS_SURVEYED: u32 = 200_000;

/// One reading, or those of a stretch of time that begins `at`.
#[derive(Debug, PartialEq)]
pub struct Point {
    pub at: Moment,
    pub summary: Summary,
}

#[derive(Clone)]
pub struct Question {
    pub node: NodeId,
    pub field: Option<String>,
    pub span: Range<Moment>,
    /// 0 gives each reading. An hour whose readings are no longer all here gives one point, whatever the step.
    pub step_ms: i64,
}

pub struct Part {
    pub fields: BTreeMap<String, Vec<Point>>,
    /// Where the next part begins, if there is one.
    pub next: Option<Moment>,
}

#[derive(Default)]
struct Points {
    by_field: BTreeMap<u32, Vec<Point>>,
    figures: usize,
    last: Moment,
}

impl Points {
    /// Returns whether there was room.
    fn add(&mut self, at: i64, summaries: Summaries, step_ms: i64, is_wanted: impl Fn(u32) -> bool) -> bool {
        let at = Moment((at - at % step_ms.max(1)).cast_unsigned());
        if self.figures >= FIGURES_IN_A_PART && at > self.last {
            return false;
        }
        (self.figures, self.last) = (self.figures + summaries.len(), at);
        for (number, summary) in summaries.into_iter().filter(|&(number, _)| is_wanted(number)) {
            let points = self.by_field.entry(number).or_default();
            match points.last_mut().filter(|last| step_ms > 0 && last.at == at) {
                Some(last) => last.summary.add(summary),
                None => points.push(Point { at, summary }),
            }
        }
        true
    }
}

impl Database {
    /// The first part of the answer, or the one that begins at `from`.
    pub fn series(&self, question: &Question, from: Option<Moment>) -> Result<Part> {
        let &Question { node: NodeId(node), ref field, ref span, step_ms } = question;
        let wanted = field.as_deref().map(|name| self.number_of(name)).transpose()?;
        let is_wanted = |number| wanted.is_none_or(|one| one == Some(number));
        let span = from.unwrap_or(span.start).0.cast_signed()..span.end.0.cast_signed();
        let (minutes, hours) = (self.extent("minute", "readings")?, self.extent("hour", "hours")?);
        let has_hours = hours.contains(&(minutes.start / 60)) && hours.contains(&((minutes.end - 1) / 60));
        ensure!(minutes.is_empty() || has_hours, Damaged);
        let is_in_hours = step_ms > 0 && step_ms % HOUR_MS == 0;
        let (mut points, mut next) = (Points::default(), None);
        'part: for hour in hours.start.max(span.start / HOUR_MS)..hours.end.min(span.end / HOUR_MS + 1) {
            let its_minutes = minutes.start.max(60 * hour)..minutes.end.min(60 * (hour + 1));
            let is_begun = from.is_some() && span.start > hour * HOUR_MS;
            let Some(row) = self.hour(hour, node)? else {
                ensure!(!self.has_readings(its_minutes, node)?, Damaged);
                continue;
            };
            let needs_each = is_begun || row.summaries.is_none() || (!is_in_hours && !its_minutes.is_empty());
            let readings = if needs_each { self.readings_of(hour, node, row.tally)? } else { Vec::new() };
            let figures = readings.iter().map(|kept| kept.summaries.len() as u64).sum();
            let whole = row.summaries.filter(|it| !is_begun && it.values().map(|it| it.count).sum::<u64>() > figures);
            if let Some(whole) = whole {
                if points.add(hour * HOUR_MS, whole, step_ms, is_wanted) {
                    continue;
                }
                next = Some(hour * HOUR_MS);
                break;
            }
            for kept in readings.into_iter().filter(|kept| span.contains(&kept.at)) {
                if !points.add(kept.at, kept.summaries, step_ms, is_wanted) {
                    next = Some(kept.at);
                    break 'part;
                }
            }
        }
        let fields = points.by_field.into_iter().map(|(number, points)| Ok((self.name_of(number)?, points)));
        Ok(Part { fields: fields.collect::<Result<_>>()?, next: next.map(|at| Moment(at.cast_unsigned())) })
    }

    /// It passes over the minutes in which no node from this one on has any.
    fn has_readings(&self, mut minutes: Range<i64>, node: u32) -> Result<bool> {
        let sql = "SELECT minute, node FROM readings WHERE (minute, node) >= (?, ?) ORDER BY minute, node LIMIT 1";
        while !minutes.is_empty() {
            let mut select = self.connection.prepare_cached(sql)?;
            match select.query_row((minutes.start, node), |row| <(i64, u32)>::try_from(row)).optional()? {
                Some((minute, found)) if found == node => return Ok(minutes.contains(&minute)),
                Some((minute, found)) => minutes.start = (minute + i64::from(found > node)).max(minutes.start + 1),
                None => break,
            }
        }
        Ok(false)
    }

    /// The nodes that have a history since `from`, unless there is too much of that to look through.
    pub fn nodes_if_few(&self, from: Moment) -> Result<Option<BTreeSet<NodeId>>> {
        let mut select = self.connection.prepare("SELECT node FROM hours WHERE hour >= ? LIMIT ?")?;
        let nodes =
            select.query_map((from.0.cast_signed() / HOUR_MS, MOST_HOURS_SURVEYED), |row| row.get(0).map(NodeId))?;
        let nodes: Vec<_> = nodes.collect::<Result<_, _>>()?;
        Ok((nodes.len() < MOST_HOURS_SURVEYED as usize).then(|| nodes.into_iter().collect()))
    }

    /// The last value since `since` of each node's fields.
    pub fn last_values(&self, since: Moment) -> Result<Vec<(NodeId, String, Moment, f64)>> {
        let sql = "SELECT minute, node, ms, figures FROM readings
            WHERE (minute = ?1 / 60 * 60 AND ms >= ?1 % 60 * 60000) OR minute >= ?1";
        let mut select = self.connection.prepare(sql)?;
        let mut last = BTreeMap::new();
        for row in select.query_map([since.0.cast_signed() / MINUTE_MS], |row| row.try_into())? {
            let (minute, node, ms, figures): (u32, u32, u32, Vec<u8>) = row?;
            let at = Moment((i64::from(minute) * MINUTE_MS + i64::from(ms)).cast_unsigned());
            for (number, Figure(value)) in Vec::<(u32, Figure)>::from_bytes(&figures)? {
                let known = last.entry((node, number)).or_insert((at, value));
                *known = if known.0 < at { (at, value) } else { *known };
            }
        }
        last.into_iter().map(|((node, it), (at, value))| Ok((NodeId(node), self.name_of(it)?, at, value))).collect()
    }

    /// The index has each name a second time, and so serves as its check.
    fn name_of(&self, number: u32) -> Result<String> {
        let name: String = self.one("SELECT name FROM fields WHERE number = ?", [number])?.ok_or(Damaged)?;
        ensure!(self.number_of(&name)? == Some(number), Damaged);
        Ok(name)
    }
}
