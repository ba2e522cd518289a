//! The archive's SQLite file. Every call blocks.
//!
//! Both tables are ordered by time before node, so new rows fall on few pages, and the oldest can go in one stroke.
//! journal/post-history.md compares the layouts.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use embermesh_api::Vantage;
use embermesh_bundle::{MessageId, NodeId, Wire};
use rusqlite::{Connection, OpenFlags, OptionalExtension, Params};

use super::figures::{Figure, Summary};
use crate::clock::Moment;
use crate::picture::fields::Fields;

const MINUTE_MS: i64 = 60_000;
pub const HOUR_MS: i64 = 60 * MINUTE_MS;
/// A sensor that makes up names must not fill the memory. Beyond this, new fields are not kept.
const MOST_NAMES: usize = 100_000;
/// Hours are summed up a few at each write, so that no write takes long.
const SUMMED_AT_ONCE: i64 = 200;
/// At the cap, single readings are kept for one part in so many of the time that hours are.
const HOURS_OUTLAST_READINGS: i64 = 100;

const SCHEMA: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = NORMAL;
    PRAGMA journal_size_limit = 8388608;
    CREATE TABLE IF NOT EXISTS fields (number INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE);
    CREATE TABLE IF NOT EXISTS readings (
        minute INTEGER, node INTEGER, id INTEGER, ms INTEGER NOT NULL, figures BLOB NOT NULL,
        PRIMARY KEY (minute, node, id)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS hours (hour INTEGER, node INTEGER, summaries BLOB, PRIMARY KEY (hour, node)) WITHOUT ROWID;
    CREATE INDEX IF NOT EXISTS unsummed ON hours (hour, node) WHERE summaries IS NULL;
    CREATE TABLE IF NOT EXISTS vantage (only INTEGER PRIMARY KEY, text TEXT NOT NULL);
";

pub struct Reading {
    pub id: MessageId,
    pub at: Moment,
    pub fields: Fields,
}

/// By the numbers of their fields.
type Summaries = BTreeMap<u32, Summary>;

/// One reading, or those of a stretch of time that begins `at`.
#[derive(Debug, PartialEq)]
pub struct Point {
    pub at: Moment,
    pub summary: Summary,
}

pub struct Database {
    connection: Connection,
    numbers: HashMap<String, u32>,
}

impl Database {
    pub fn open(path: &Path) -> Result<Self> {
        let connection = Connection::open(path)?;
        connection.execute_batch(SCHEMA)?;
        let numbers = (connection.prepare("SELECT name, number FROM fields")?)
            .query_map([], |row| <(String, u32)>::try_from(row))?
            .collect::<Result<_, _>>()?;
        Ok(Self { connection, numbers })
    }

    /// It sees the file as of one moment, and never holds up the writer.
    pub fn open_to_read(path: &Path) -> Result<Self> {
        let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
        connection.execute_batch("BEGIN")?;
        Ok(Self { connection, numbers: HashMap::new() })
    }

    /// How far the inbox has been written here.
    pub fn vantage(&self) -> Result<Option<Vantage>> {
        Ok(self.one::<String>("SELECT text FROM vantage", [])?.and_then(|text| Vantage::try_from(text).ok()))
    }

    /// Writes all or nothing. After a failure, open the file again.
    pub fn write(&mut self, readings: &[Reading], vantage: Option<Vantage>, cap_bytes: u64, now: Moment) -> Result<()> {
        self.connection.execute_batch("BEGIN IMMEDIATE")?;
        readings.iter().try_for_each(|reading| self.add(reading))?;
        if let Some(vantage) = vantage {
            self.run("REPLACE INTO vantage VALUES (0, ?)", [String::from(vantage)])?;
        }
        self.sum_up_before(now.0.cast_signed() / HOUR_MS, SUMMED_AT_ONCE + readings.len() as i64 / 8)?;
        while self.bytes()? > cap_bytes && self.forget_oldest()? {}
        Ok(self.connection.execute_batch("COMMIT")?)
    }

    /// What is in use. The file keeps the pages of what it has forgotten, for what comes next.
    pub fn bytes(&self) -> Result<u64> {
        let sql = "SELECT (page_count - freelist_count) * page_size FROM pragma_page_count, pragma_freelist_count, pragma_page_size";
        Ok(self.one::<i64>(sql, [])?.unwrap_or(0).cast_unsigned())
    }

    fn add(&mut self, reading: &Reading) -> Result<()> {
        let mut figures = Vec::new();
        for (name, value) in &reading.fields {
            figures.extend(self.number_for(name)?.map(|number| (number, Figure(*value))));
        }
        let (at, node) = (reading.at.0.cast_signed(), reading.id.flow.source.0);
        let [a, b, c, d, e, ..] = *blake3::hash(&reading.id.to_bytes()).as_bytes();
        let (id, minute, hour) = (i64::from_le_bytes([a, b, c, d, e, 0, 0, 0]), at / MINUTE_MS, at / HOUR_MS);
        // A reading can come both in the inbox and from another post, with ages that differ a little.
        let seen = "SELECT 1 FROM readings WHERE minute IN (?1 - 1, ?1, ?1 + 1) AND node = ?2 AND id = ?3";
        if figures.is_empty() || self.one::<u8>(seen, (minute, node, id))?.is_some() {
            return Ok(());
        }
        self.run(
            "INSERT INTO readings VALUES (?, ?, ?, ?, ?)",
            (minute, node, id, at % MINUTE_MS, figures.to_bytes()),
        )?;
        match self.hour(hour, node)? {
            None => self.run("INSERT INTO hours VALUES (?, ?, NULL)", (hour, node)),
            Some(None) => Ok(()),
            Some(Some(mut summaries)) => {
                join(&mut summaries, summaries_of(figures));
                self.set_hour(hour, node, summaries)
            }
        }
    }

    fn number_for(&mut self, name: &String) -> Result<Option<u32>> {
        if !self.numbers.contains_key(name) && self.numbers.len() < MOST_NAMES {
            self.run("INSERT INTO fields (name) VALUES (?)", [name])?;
            self.numbers.insert(name.clone(), self.connection.last_insert_rowid().try_into()?);
        }
        Ok(self.numbers.get(name).copied())
    }

    /// `Some(None)` if the hour has readings that have yet to be summed up.
    fn hour(&self, hour: i64, node: u32) -> Result<Option<Option<Summaries>>> {
        let row =
            self.one::<Option<Vec<u8>>>("SELECT summaries FROM hours WHERE hour = ? AND node = ?", (hour, node))?;
        let read = |bytes: Vec<u8>| Vec::<(u32, Summary)>::from_bytes(&bytes).map(Summaries::from_iter);
        Ok(row.map(|bytes| bytes.map(read).transpose()).transpose()?)
    }

    fn set_hour(&self, hour: i64, node: u32, summaries: Summaries) -> Result<()> {
        let bytes = Vec::from_iter(summaries).to_bytes();
        self.run("UPDATE hours SET summaries = ? WHERE hour = ? AND node = ?", (bytes, hour, node))
    }

    /// Each with its moment, the oldest first.
    fn readings_in(&self, hour: i64, node: u32) -> Result<Vec<(i64, Summaries)>> {
        let sql = "SELECT ms, figures FROM readings WHERE minute = ? AND node = ?";
        let (mut select, mut readings) = (self.connection.prepare_cached(sql)?, Vec::new());
        for minute in 60 * hour..60 * (hour + 1) {
            for row in select.query_map((minute, node), |row| <(i64, Vec<u8>)>::try_from(row))? {
                let (ms, figures) = row?;
                readings.push((minute * MINUTE_MS + ms, summaries_of(Wire::from_bytes(&figures)?)));
            }
        }
        readings.sort_by_key(|&(at, _)| at);
        Ok(readings)
    }

    fn sum_up_before(&self, hour: i64, most: i64) -> Result<()> {
        let sql = "SELECT hour, node FROM hours INDEXED BY unsummed WHERE summaries IS NULL AND hour < ? LIMIT ?";
        let mut select = self.connection.prepare_cached(sql)?;
        let due: Vec<_> =
            select.query_map((hour, most), |row| <(i64, u32)>::try_from(row))?.collect::<Result<_, _>>()?;
        for (hour, node) in due {
            let mut summaries = Summaries::new();
            self.readings_in(hour, node)?.into_iter().for_each(|(_, reading)| join(&mut summaries, reading));
            self.set_hour(hour, node, summaries)?;
        }
        Ok(())
    }

    /// Forgets a minute's readings, which live on in their hour, or else an hour. Returns whether there was any.
    fn forget_oldest(&self) -> Result<bool> {
        let (minutes, hours) = (self.extent("minute", "readings")?, self.extent("hour", "hours")?);
        let is_long = HOURS_OUTLAST_READINGS * (minutes.end - minutes.start) > 60 * (hours.end - hours.start);
        if !minutes.is_empty() && (is_long || minutes.start / 60 <= hours.start) {
            self.sum_up_before(minutes.start / 60 + 1, i64::MAX)?;
            self.run("DELETE FROM readings WHERE minute = ?", [minutes.start])?;
            return Ok(true);
        }
        self.run("DELETE FROM hours WHERE hour = ?", [hours.start])?;
        Ok(!hours.is_empty())
    }

    fn extent(&self, column: &str, table: &str) -> Result<Range<i64>> {
        let end = |which| self.one::<Option<i64>>(&format!("SELECT {which}({column}) FROM {table}"), []);
        Ok(end("min")?.flatten().zip(end("max")?.flatten()).map_or(0..0, |(first, last)| first..last + 1))
    }

    /// A node's fields by name, or the one `field`, in points of `step_ms` each.
    ///
    /// A step of 0 gives each reading. An hour whose readings are no longer all here gives one point, whatever the step.
    pub fn series(
        &self,
        NodeId(node): NodeId,
        field: Option<&str>,
        span: Range<Moment>,
        step_ms: i64,
    ) -> Result<BTreeMap<String, Vec<Point>>> {
        let wanted =
            field.map(|name| self.one::<u32>("SELECT number FROM fields WHERE name = ?", [name])).transpose()?;
        let (span, kept) = (span.start.0.cast_signed()..span.end.0.cast_signed(), self.extent("hour", "hours")?);
        let first_minute = self.extent("minute", "readings")?.start;
        let mut series: BTreeMap<u32, Vec<Point>> = BTreeMap::new();
        for hour in kept.start.max(span.start / HOUR_MS)..kept.end.min(span.end / HOUR_MS + 1) {
            let Some(summaries) = self.hour(hour, node)? else { continue };
            let is_enough = summaries.is_some() && (step_ms >= HOUR_MS || 60 * (hour + 1) <= first_minute);
            let mut parts = if is_enough { Vec::new() } else { self.readings_in(hour, node)? };
            let figures = parts.iter().map(|(_, reading)| reading.len() as u64).sum();
            match summaries.filter(|it| it.values().map(|summary| summary.count).sum::<u64>() > figures) {
                Some(summaries) => parts = vec![(hour * HOUR_MS, summaries)],
                None => parts.retain(|(at, _)| span.contains(at)),
            }
            for (at, summaries) in parts {
                let at = Moment((at - at % step_ms.max(1)).cast_unsigned());
                for (number, summary) in
                    summaries.into_iter().filter(|(it, _)| wanted.is_none_or(|one| one == Some(*it)))
                {
                    let points = series.entry(number).or_default();
                    match points.last_mut().filter(|last| step_ms > 0 && last.at == at) {
                        Some(last) => last.summary.add(summary),
                        None => points.push(Point { at, summary }),
                    }
                }
            }
        }
        let name_of = |number| self.one("SELECT name FROM fields WHERE number = ?", [number]);
        series.into_iter().map(|(number, points)| Ok((name_of(number)?.unwrap_or_default(), points))).collect()
    }

    fn run(&self, sql: &str, params: impl Params) -> Result<()> {
        Ok(self.connection.prepare_cached(sql)?.execute(params).map(drop)?)
    }

    fn one<T: rusqlite::types::FromSql>(&self, sql: &str, params: impl Params) -> Result<Option<T>> {
        Ok(self.connection.prepare_cached(sql)?.query_row(params, |row| row.get(0)).optional()?)
    }
}

fn summaries_of(figures: Vec<(u32, Figure)>) -> Summaries {
    figures.into_iter().map(|(number, figure)| (number, Summary::of(figure))).collect()
}

fn join(summaries: &mut Summaries, more: Summaries) {
    for (number, summary) in more {
        summaries.entry(number).and_modify(|known| known.add(summary)).or_insert(summary);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALWAYS: Range<Moment> = Moment(0)..Moment(1 << 50);

    /// The value is the minute of its hour.
    fn reading(node: u32, minute: u64) -> Reading {
        let id = format!("{node}-1-reading-00c0ffee1234-{minute}").parse().unwrap();
        Reading {
            id,
            at: Moment(minute * 60_000),
            fields: vec![("t".into(), (minute % 60) as f64), ("rh".into(), 0.5)],
        }
    }

    fn fill(database: &mut Database, minutes: Range<u64>, cap_bytes: u64) {
        for minute in minutes {
            let readings = Vec::from_iter((2..12).map(|node| reading(node, minute)));
            database.write(&readings, None, cap_bytes, Moment(minute * 60_000)).unwrap();
        }
    }

    /// The minute, count, least, mean and most of each point.
    fn points(database: &Database, step_ms: i64) -> Vec<(u64, u64, f64, f64, f64)> {
        let series = database.series(NodeId(2), Some("t"), ALWAYS, step_ms).unwrap();
        assert_eq!(Vec::from_iter(series.keys()), ["t"]);
        let figures = |Point { at, summary: it }: &Point| (at.0 / 60_000, it.count, it.least.0, it.mean(), it.most.0);
        series["t"].iter().map(figures).collect()
    }

    #[test]
    fn a_reading_counts_once_however_late_or_often_it_comes() {
        let folder = tempfile::tempdir().unwrap();
        let mut database = Database::open(&folder.path().join("db")).unwrap();
        fill(&mut database, 1..62, u64::MAX);
        let again = Reading { at: Moment(5 * 60_000 - 900), ..reading(2, 5) };
        database.write(&[reading(2, 0), again], None, u64::MAX, Moment(62 * 60_000)).unwrap();

        let database = Database::open_to_read(&folder.path().join("db")).unwrap();
        assert_eq!(points(&database, HOUR_MS), [(0, 60, 0.0, 29.5, 59.0), (60, 2, 0.0, 0.5, 1.0)]);
        assert_eq!(points(&database, HOUR_MS / 2)[1], (30, 30, 30.0, 44.5, 59.0));
        assert!(points(&database, 0).iter().map(|point| point.0).eq(0..62));
    }

    #[test]
    fn at_the_cap_old_readings_live_on_in_their_hours_and_then_the_oldest_hours_go() {
        let (mut database, cap_bytes) = (Database::open(Path::new(":memory:")).unwrap(), 200_000);
        fill(&mut database, 0..3000, cap_bytes);
        let all = points(&database, 0);
        assert_eq!((all[0], all[all.len() - 1]), ((0, 60, 0.0, 29.5, 59.0), (2999, 1, 59.0, 59.0, 59.0)));
        assert_eq!(all.iter().map(|point| point.1).sum::<u64>(), 3000);

        fill(&mut database, 3000..12_000, cap_bytes / 3);
        let hours = points(&database, HOUR_MS);
        assert!(hours[0].0 > 0 && hours.len() > 24 && hours.iter().all(|hour| hour.1 == 60), "{hours:?}");
        assert!(database.bytes().unwrap() <= cap_bytes / 3);
    }
}
