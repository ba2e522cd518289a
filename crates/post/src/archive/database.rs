//! The archive's SQLite file. Every call blocks.
//!
//! Both tables are ordered by time before node, so new rows fall on few pages, and the oldest can go in one stroke.
//! A backlog comes node by node, so many readings of one node and hour are filed together, under that hour's first minute.
//! journal/post-history.md compares the layouts.

mod series;

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use embermesh_api::Vantage;
use embermesh_bundle::{MessageId, Wire};
use rusqlite::backup::{Backup, StepResult};
use rusqlite::{Connection, ErrorCode, OpenFlags, OptionalExtension, Params, Row};

pub use self::series::{Part, Point, Question};
use super::figures::{Figure, Summary};
use crate::clock::Moment;
use crate::picture::fields::Fields;

const MINUTE_MS: i64 = 60_000;
pub const HOUR_MS: i64 = 60 * MINUTE_MS;
/// With fewer of one node and hour in a write, to file them by the minute touches fewer pages.
const LEAST_FILED_TOGETHER: usize = 8;
const MOST_CACHED_NAMES: usize = 100_000;
/// To delete takes as much room in the log as it frees, so a write shrinks the history by no more than this.
const SHRINKS_BY_BYTES: u64 = 1 << 20;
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

/// SQLite has no checksums. `tally` sums those of an hour's single readings, and `seal` is that of its summaries. They are
/// null in what 0.5.0 wrote, and so is `tally` once the hour has lost readings to the cap.
const ADD_CHECKSUMS: &str = "ALTER TABLE hours ADD COLUMN tally INTEGER; ALTER TABLE hours ADD COLUMN seal INTEGER;";

/// To clear them would read every page, and fail on any bad one. This changes only the schema.
const SET_CHECKSUMS_ASIDE: &str =
    "ALTER TABLE hours RENAME tally TO stale_tally; ALTER TABLE hours RENAME seal TO stale_seal;";

#[derive(Debug, thiserror::Error)]
#[error("a part of it is damaged; ask for another node or a shorter time")]
struct Damaged;

pub struct Reading {
    pub id: MessageId,
    pub at: Moment,
    pub fields: Fields,
}

/// By the numbers of their fields.
type Summaries = BTreeMap<u32, Summary>;

struct Hour {
    /// Absent until its readings are summed up.
    summaries: Option<Summaries>,
    tally: Option<i64>,
}

/// A single reading, as the file has it.
struct Kept {
    at: i64,
    summaries: Summaries,
    checksum: i64,
}

/// What a write adds to each hour of each node: to its tally, and to its summaries.
type Additions = BTreeMap<(i64, u32), (i64, Summaries)>;

pub struct Database {
    connection: Connection,
    numbers: HashMap<String, u32>,
}

impl Database {
    pub fn open(path: &Path) -> Result<Self> {
        let connection = Connection::open(path)?;
        connection.execute_batch(SCHEMA)?;
        let database = Self { connection, numbers: HashMap::new() };
        if database.one("PRAGMA user_version", [])? == Some(0) {
            database.take_over()?;
        }
        Ok(database)
    }

    /// Brings a new file, or one of an earlier release, to today's layout. No earlier release opens its folder again.
    fn take_over(&self) -> Result<()> {
        let transaction = self.connection.unchecked_transaction()?;
        // Release 0.6.0 wrote the vantage twice, and 0.5.0 only once. So the two differ if the post has gone back, and has
        // changed rows without their checksums.
        let text_of = |row: u8| self.one::<String>("SELECT text FROM vantage WHERE only = ?", [row]);
        if transaction.column_exists(None, "hours", "tally")? && text_of(0)? != text_of(1)? {
            transaction.execute_batch(SET_CHECKSUMS_ASIDE)?;
        }
        if !transaction.column_exists(None, "hours", "tally")? {
            transaction.execute_batch(ADD_CHECKSUMS)?;
        }
        transaction.execute_batch("DELETE FROM vantage WHERE only = 1; PRAGMA user_version = 1")?;
        Ok(transaction.commit()?)
    }

    /// SQLite also calls a file corrupt when one read of it fails, so this reads it all and then has it checked.
    pub fn is_broken(path: &Path) -> bool {
        let check = || Self::open(path)?.one::<String>("PRAGMA quick_check(1)", []);
        std::fs::File::open(path).and_then(|mut file| std::io::copy(&mut file, &mut std::io::sink())).is_ok()
            && check().map_or_else(|failure| speaks_of_damage(&failure), |verdict| verdict.as_deref() != Some("ok"))
    }

    /// Copies the file as of one moment, while it may be written. It goes by pages, so a damaged one is copied too.
    pub fn copy(from: &Path, to: &Path) -> Result<()> {
        let connection = Connection::open_with_flags(from, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
        // A network share may have no locks, and nothing else knows of the copy yet.
        let mut copy = Connection::open_with_flags_and_vfs(to, OpenFlags::default(), "unix-none")?;
        copy.execute_batch("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF")?;
        let step = Backup::new(&connection, &mut copy)?.step(-1)?;
        ensure!(step == StepResult::Done, "it is locked");
        Ok(())
    }

    /// It waits for no reader, since a backup may read for minutes. The log then grows until that has ended.
    pub fn empty_log(&self) -> Result<()> {
        let patience_ms = self.one::<u32>("PRAGMA busy_timeout", [])?.unwrap_or(0);
        self.connection.busy_timeout(Duration::ZERO)?;
        self.one::<i64>("PRAGMA wal_checkpoint(TRUNCATE)", [])?;
        Ok(self.connection.busy_timeout(Duration::from_millis(patience_ms.into()))?)
    }

    /// It sees the file as of one moment, and never holds up the writer.
    pub fn open_to_read(path: &Path) -> Result<Self> {
        let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
        connection.execute_batch("BEGIN")?;
        Ok(Self { connection, numbers: HashMap::new() })
    }

    /// How far the inbox has been written here.
    pub fn vantage(&self) -> Result<Option<Vantage>> {
        Ok(self
            .one::<String>("SELECT text FROM vantage WHERE only = 0", [])?
            .and_then(|text| Vantage::try_from(text).ok()))
    }

    /// Writes all or nothing. After a failure, open the file again.
    pub fn write(&mut self, readings: &[Reading], vantage: Option<Vantage>, cap_bytes: u64, now: Moment) -> Result<()> {
        self.connection.execute_batch("BEGIN IMMEDIATE")?;
        let cap_bytes = cap_bytes.max(self.bytes()?.saturating_sub(SHRINKS_BY_BYTES));
        self.add_all(readings)?;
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

    fn add_all(&mut self, readings: &[Reading]) -> Result<()> {
        let hour_of = |reading: &&Reading| (reading.at.0.cast_signed() / HOUR_MS, reading.id.flow.source);
        let (mut sorted, mut additions) = (Vec::from_iter(readings), Additions::new());
        sorted.sort_by_key(hour_of);
        for together in sorted.chunk_by(|one, next| hour_of(one) == hour_of(next)) {
            let unit_ms = if together.len() >= LEAST_FILED_TOGETHER { HOUR_MS } else { MINUTE_MS };
            together.iter().try_for_each(|reading| self.add(reading, unit_ms, &mut additions))?;
        }
        let count =
            "INSERT INTO hours (hour, node, tally) VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET tally = tally + ?3";
        for ((hour, node), (tally, more)) in additions {
            self.run(count, (hour, node, tally))?;
            if let Some(Some(Hour { summaries: Some(mut summaries), .. })) = unless_damaged(self.hour(hour, node))? {
                join(&mut summaries, more);
                self.set_hour(hour, node, summaries)?;
            }
        }
        Ok(())
    }

    /// Files it under the first minute of its `unit_ms`.
    fn add(&mut self, reading: &Reading, unit_ms: i64, additions: &mut Additions) -> Result<()> {
        let mut figures = Vec::new();
        for (name, value) in &reading.fields {
            figures.push((self.number_for(name)?, Figure(*value)));
        }
        let (at, node) = (reading.at.0.cast_signed(), reading.id.flow.source.0);
        let [a, b, c, d, e, ..] = *blake3::hash(&reading.id.to_bytes()).as_bytes();
        let id = i64::from_le_bytes([a, b, c, d, e, 0, 0, 0]);
        // A reading can come both in the inbox and from another post, with ages that differ a little. That post tells only
        // its beginning, so the second copy may add fields. Only the id shows a copy, since a steady sensor repeats its figures.
        let seen = "SELECT minute, minute * ?4 + ms, figures FROM readings
            WHERE minute IN (?1 - 1, ?1, ?1 + 1, (?1 - 1) / 60 * 60, (?1 + 1) / 60 * 60) AND node = ?2 AND id = ?3";
        let read = |row: &Row| Ok(<(i64, i64, Vec<u8>)>::try_from(row).unwrap_or_default());
        let seen =
            self.connection.prepare_cached(seen)?.query_row((at / MINUTE_MS, node, id, MINUTE_MS), read).optional()?;
        let (minute, at, kept, former_sum) = match seen {
            Some((minute, at, bytes)) => {
                (minute, at, Vec::<(u32, Figure)>::from_bytes(&bytes).ok(), checksum(at, node, &bytes))
            }
            None => ((at - at % unit_ms) / MINUTE_MS, at, Some(Vec::new()), 0),
        };
        let Some(mut all) = kept else { return Ok(()) };
        figures.retain(|(field, _)| all.iter().all(|(kept, _)| kept != field));
        if figures.is_empty() {
            return Ok(());
        }
        all.extend(&figures);
        let bytes = all.to_bytes();
        self.run("REPLACE INTO readings VALUES (?, ?, ?, ?, ?)", (minute, node, id, at - minute * MINUTE_MS, &bytes))?;
        let (tally, summaries) = additions.entry((at / HOUR_MS, node)).or_default();
        *tally += checksum(at, node, &bytes) - former_sum;
        join(summaries, figures.into_iter().map(|(number, figure)| (number, Summary::of(figure))));
        Ok(())
    }

    fn number_for(&mut self, name: &String) -> Result<u32> {
        if let Some(&number) = self.numbers.get(name) {
            return Ok(number);
        }
        self.run("INSERT OR IGNORE INTO fields (name) VALUES (?)", [name])?;
        let number = self.number_of(name)?.ok_or(Damaged)?;
        if self.numbers.len() >= MOST_CACHED_NAMES {
            self.numbers.clear();
        }
        self.numbers.insert(name.clone(), number);
        Ok(number)
    }

    fn number_of(&self, name: &str) -> Result<Option<u32>> {
        self.one("SELECT number FROM fields WHERE name = ?", [name])
    }

    fn hour(&self, hour: i64, node: u32) -> Result<Option<Hour>> {
        let sql = "SELECT summaries, tally, seal FROM hours WHERE hour = ? AND node = ?";
        let row: Option<(Option<Vec<u8>>, _, Option<i64>)> =
            self.connection.prepare_cached(sql)?.query_row((hour, node), |row| row.try_into()).optional()?;
        let Some((bytes, tally, seal)) = row else { return Ok(None) };
        ensure!(seal.is_none() || seal == bytes.as_ref().map(|bytes| checksum(hour, node, bytes)), Damaged);
        let read = |bytes: Vec<u8>| Vec::<(u32, Summary)>::from_bytes(&bytes).map(Summaries::from_iter);
        Ok(Some(Hour { summaries: bytes.map(read).transpose().or(Err(Damaged))?, tally }))
    }

    fn set_hour(&self, hour: i64, node: u32, summaries: Summaries) -> Result<()> {
        let bytes = Vec::from_iter(summaries).to_bytes();
        let seal = checksum(hour, node, &bytes);
        self.run("UPDATE hours SET summaries = ?, seal = ? WHERE hour = ? AND node = ?", (bytes, seal, hour, node))
    }

    fn readings_in(&self, minute: i64, node: u32) -> Result<Vec<Kept>> {
        let sql = "SELECT ms, figures FROM readings WHERE minute = ? AND node = ?";
        let (mut select, mut readings) = (self.connection.prepare_cached(sql)?, Vec::new());
        for row in select.query_map((minute, node), |row| <(u32, Vec<u8>)>::try_from(row))? {
            let (ms, figures) = row?;
            let (at, summaries) = (minute * MINUTE_MS + i64::from(ms), Wire::from_bytes(&figures).or(Err(Damaged))?);
            readings.push(Kept { at, summaries: summaries_of(summaries), checksum: checksum(at, node, &figures) });
        }
        Ok(readings)
    }

    /// An hour's single readings, the oldest first. It fails if they are not those that were written.
    fn readings_of(&self, hour: i64, node: u32, tally: Option<i64>) -> Result<Vec<Kept>> {
        let mut readings = Vec::new();
        for minute in 60 * hour..60 * (hour + 1) {
            readings.extend(self.readings_in(minute, node)?);
        }
        ensure!(tally.is_none_or(|tally| tally == readings.iter().map(|kept| kept.checksum).sum::<i64>()), Damaged);
        readings.sort_by_key(|kept| kept.at);
        Ok(readings)
    }

    fn sum_up_before(&self, hour: i64, most: i64) -> Result<()> {
        let sql = "SELECT hour, node FROM hours INDEXED BY unsummed WHERE summaries IS NULL AND hour < ? LIMIT ?";
        let mut select = self.connection.prepare_cached(sql)?;
        let due: Vec<_> =
            select.query_map((hour, most), |row| <(i64, u32)>::try_from(row))?.collect::<Result<_, _>>()?;
        for (hour, node) in due {
            let mut summaries = Summaries::new();
            let tally = self.hour(hour, node).map(|row| row.and_then(|row| row.tally));
            match unless_damaged(tally.and_then(|tally| self.readings_of(hour, node, tally)))? {
                Some(readings) => {
                    readings.into_iter().for_each(|kept| join(&mut summaries, kept.summaries));
                    self.set_hour(hour, node, summaries)?;
                }
                // No checksum is negative, so the hour stays damaged, and costs no other.
                None => {
                    self.run("UPDATE hours SET summaries = x'', seal = -1 WHERE hour = ? AND node = ?", (hour, node))?
                }
            }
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
            self.run("UPDATE hours SET tally = NULL WHERE hour = ? AND tally NOT NULL", [minutes.start / 60])?;
            return Ok(self.extent("minute", "readings")? != minutes);
        }
        self.run("DELETE FROM hours WHERE hour = ?", [hours.start])?;
        Ok(self.connection.changes() > 0)
    }

    fn extent(&self, column: &str, table: &str) -> Result<Range<i64>> {
        let end = |which| self.one::<Option<i64>>(&format!("SELECT {which}({column}) FROM {table}"), []);
        Ok(end("min")?.flatten().zip(end("max")?.flatten()).map_or(0..0, |(first, last)| first..last + 1))
    }

    fn run(&self, sql: &str, params: impl Params) -> Result<()> {
        Ok(self.connection.prepare_cached(sql)?.execute(params).map(drop)?)
    }

    fn one<T: rusqlite::types::FromSql>(&self, sql: &str, params: impl Params) -> Result<Option<T>> {
        Ok(self.connection.prepare_cached(sql)?.query_row(params, |row| row.get(0)).optional()?)
    }
}

fn checksum(time: i64, node: u32, bytes: &[u8]) -> i64 {
    let [a, b, c, d, ..] = *blake3::Hasher::new().update(&(time, node).to_bytes()).update(bytes).finalize().as_bytes();
    u32::from_le_bytes([a, b, c, d]).into()
}

/// A damaged row can also have a value of the wrong type.
fn is_of_a_row(failure: &anyhow::Error) -> bool {
    use rusqlite::Error::{IntegralValueOutOfRange, InvalidColumnType};
    failure.is::<Damaged>()
        || matches!(failure.downcast_ref(), Some(InvalidColumnType(..) | IntegralValueOutOfRange(..)))
}

fn unless_damaged<T>(result: Result<T>) -> Result<Option<T>> {
    result.map(Some).or_else(|failure| if is_of_a_row(&failure) { Ok(None) } else { Err(failure) })
}

pub fn speaks_of_damage(failure: &anyhow::Error) -> bool {
    let code = failure.downcast_ref().and_then(rusqlite::Error::sqlite_error_code);
    is_of_a_row(failure) || matches!(code, Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase))
}

fn summaries_of(figures: Vec<(u32, Figure)>) -> Summaries {
    figures.into_iter().map(|(number, figure)| (number, Summary::of(figure))).collect()
}

fn join(summaries: &mut Summaries, more: impl IntoIterator<Item = (u32, Summary)>) {
    for (number, summary) in more {
        summaries.entry(number).and_modify(|known| known.add(summary)).or_insert(summary);
    }
}

#[cfg(test)]
mod tests {
    use embermesh_bundle::NodeId;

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

    fn question(node: u32, step_ms: i64) -> Question {
        Question { node: NodeId(node), field: Some("t".into()), span: ALWAYS, step_ms }
    }

    fn in_memory() -> Database {
        Database::open(Path::new(":memory:")).unwrap()
    }

    /// The minute, count, least, mean and most of each point.
    fn points(database: &Database, step_ms: i64) -> Vec<(u64, u64, f64, f64, f64)> {
        let series = database.series(&question(2, step_ms), None).unwrap().fields;
        assert_eq!(Vec::from_iter(series.keys()), ["t"]);
        let figures = |Point { at, summary: it }: &Point| (at.0 / 60_000, it.count, it.least.0, it.mean(), it.most.0);
        series["t"].iter().map(figures).collect()
    }

    #[test]
    fn equal_readings_that_go_to_two_posts_by_turns_have_a_row_each_however_often_they_come() {
        let reading = |count: u64| Reading {
            id: format!("9-{}-reading-00c0ffee1234-{}", 1 + count % 2, count % 12 / 2).parse().unwrap(),
            at: Moment(600_000 + 5000 * (count % 12) + 100 * (count / 12)),
            fields: vec![("t".into(), 20.0)],
        };
        let mut database = Database::open(Path::new(":memory:")).unwrap();
        database.write(&Vec::from_iter((0..36).map(reading)), None, u64::MAX, Moment(700_000)).unwrap();
        let question = Question { node: NodeId(9), field: None, span: Moment(0)..Moment(1 << 40), step_ms: 0 };
        assert_eq!(database.series(&question, None).unwrap().fields["t"].len(), 12);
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
    fn a_backlog_and_its_copies_give_the_same_history_as_readings_that_come_one_by_one() {
        let (mut single, mut backlog, now) = (in_memory(), in_memory(), Moment(200 * 60_000));
        fill(&mut single, 0..200, u64::MAX);
        fill(&mut backlog, 50..70, u64::MAX);
        backlog.write(&Vec::from_iter((0..200).rev().map(|minute| reading(2, minute))), None, u64::MAX, now).unwrap();
        for minute in 1..200 {
            let again = Reading { at: Moment(minute * 60_000 - 900), ..reading(2, minute) };
            backlog.write(&[again], None, u64::MAX, now).unwrap();
        }
        for step_ms in [0, 7 * MINUTE_MS, HOUR_MS] {
            assert_eq!(points(&backlog, step_ms), points(&single, step_ms));
        }
        let late = Question { span: Moment(190 * 60_000)..now, ..question(2, 0) };
        assert_eq!(backlog.series(&late, None).unwrap().fields["t"].len(), 10);
        assert_eq!(backlog.last_values(Moment(195 * 60_000)).unwrap().len(), 2);
    }

    #[test]
    fn a_whole_reading_adds_the_fields_that_its_excerpt_lacked() {
        for written_in_minute in [6, 200] {
            let mut database = in_memory();
            let excerpt = || Reading { fields: vec![("rh".into(), 0.5)], ..reading(2, 5) };
            for copy in [excerpt(), Reading { at: Moment(5 * 60_000 - 900), ..reading(2, 5) }, excerpt()] {
                database.write(&[copy], None, u64::MAX, Moment(written_in_minute * 60_000)).unwrap();
            }
            for step_ms in [0, HOUR_MS] {
                let fields = database.series(&Question { field: None, ..question(2, step_ms) }, None).unwrap().fields;
                assert_eq!(Vec::from_iter(fields.values().flatten().map(|point| point.summary.count)), [1, 1]);
            }
        }
    }

    #[test]
    fn a_long_answer_comes_in_parts_that_have_each_reading_and_each_point_once() {
        let mut database = in_memory();
        let wide =
            |minute| Reading { fields: (0..64).map(|it| (format!("p{it}"), 1.0)).collect(), ..reading(2, minute) };
        database.write(&Vec::from_iter((0..4000).map(wide)), None, u64::MAX, Moment(2000 * 60_000)).unwrap();
        for step_ms in [0, 7 * MINUTE_MS, 90 * MINUTE_MS] {
            let question = Question { field: None, ..question(2, step_ms) };
            let part = |from| database.series(&question, from).unwrap();
            let parts = Vec::from_iter(std::iter::successors(Some(part(None)), |last| last.next.map(Some).map(part)));
            let points = Vec::from_iter(parts.iter().flat_map(|part| &part.fields["p9"]));
            assert!(parts.len() > 1 && points.is_sorted_by(|one, next| one.at < next.at));
            assert_eq!(points.iter().map(|point| point.summary.count).sum::<u64>(), 4000);
        }
    }

    #[test]
    fn damage_is_never_read_as_data_and_costs_no_other_node_its_history() {
        for (harm, step_ms) in [
            ("DELETE FROM readings WHERE node = 2 AND minute = 70", 0),
            ("UPDATE readings SET figures = x'010110' WHERE node = 2 AND minute = 70", HOUR_MS),
            ("UPDATE hours SET summaries = x'00' WHERE node = 2 AND hour = 0", HOUR_MS),
            ("DELETE FROM hours WHERE node = 2 AND hour = 0", 0),
        ] {
            let mut database = in_memory();
            fill(&mut database, 1..90, u64::MAX);
            database.run(harm, []).unwrap();
            assert!(database.series(&question(2, step_ms), None).is_err(), "{harm}");
            [0..1, 90..130].into_iter().for_each(|minutes| fill(&mut database, minutes, u64::MAX));
            assert!(database.series(&question(2, step_ms), None).is_err(), "{harm}");
            assert_eq!(database.series(&question(3, 0), None).unwrap().fields["t"].len(), 130);
        }
    }

    #[test]
    fn a_history_without_checksums_opens_whole_and_goes_on() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("db");
        let mut database = Database::open(&path).unwrap();
        fill(&mut database, 1..90, u64::MAX);
        database
            .connection
            .execute_batch("ALTER TABLE hours DROP tally; ALTER TABLE hours DROP seal; PRAGMA user_version = 0")
            .unwrap();
        drop(database);
        let mut database = Database::open(&path).unwrap();
        [0..1, 90..130].into_iter().for_each(|minutes| fill(&mut database, minutes, u64::MAX));
        assert!(points(&database, 0).iter().map(|point| point.0).eq(0..130));
        assert!(!Database::is_broken(&path));
    }

    #[test]
    fn a_new_field_is_kept_however_many_names_there_are() {
        let mut database = in_memory();
        let fields = (0..=MOST_CACHED_NAMES).map(|it| (it.to_string(), 1.0)).collect();
        database.write(&[Reading { fields, ..reading(3, 0) }, reading(2, 0)], None, u64::MAX, Moment(0)).unwrap();
        assert_eq!(points(&database, 0).len(), 1);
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
