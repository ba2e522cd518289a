//! The application's record of what it has been served, from which a node that has lost its disk settles its doubts.
//!
//! The file is a line of JSON for each save, so that a busy post appends a few bytes and does not rewrite it all. The
//! Python client keeps the same file.

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;
use std::time::Duration;

use embermesh_api::{Continuity, Delivery, Entry, Page, Position, Read, Record};
use embermesh_bundle::{Class, MessageId};
use embermesh_trust::Draft;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::stopwatch::Stopwatch;
use crate::{Client, Error, json};

/// When the newer half of the record has more runs of ids than this, the older half is forgotten.
const MOST_RUNS: usize = 16_384;
/// Not zero, since a nameless read with no position and no wait is only a look.
const FIRST_WAIT: Duration = Duration::from_millis(10);
const REWRITE_AFTER_BYTES: usize = 256 << 10;
/// Begins the last field of a line, which is a checksum of all before it. The lines of 0.3.0 have none.
const SUM_FIELD: &str = ",\"sum\":";

/// Where a record's lines are kept. Each call returns once its bytes would survive a crash.
pub trait RecordFile: Send + Sync {
    /// Returns false if there is no file to append to.
    fn append(&mut self, bytes: &[u8]) -> io::Result<bool>;
    /// A crash leaves either the old bytes or the new.
    fn replace(&mut self, bytes: &[u8]) -> io::Result<()>;
}

impl RecordFile for PathBuf {
    fn append(&mut self, bytes: &[u8]) -> io::Result<bool> {
        let Ok(mut file) = File::options().append(true).open(self) else { return Ok(false) };
        file.write_all(bytes).and_then(|()| file.sync_data()).map(|()| true)
    }

    fn replace(&mut self, bytes: &[u8]) -> io::Result<()> {
        Draft::holding(self, 0o600, bytes)?.keep()
    }
}

/// Keeps the record in a file, which must not be lost with the node's data folder.
///
/// Use [`Recorder::read`] in place of [`Client::inbox`], and call [`Recorder::save`] just before you store a position.
pub struct Recorder {
    file: Box<dyn RecordFile>,
    /// The older and the newer. Each one's `covers` is how long it was being filled with no entry missed, or `None` if
    /// that was since the node's first entry.
    halves: [Record; 2],
    /// The entries from `place.from` to `place.next`. They count only once the application shows that it stored `next`.
    last_save: Record,
    place: Place,
    /// What has been served and not yet saved, without the bodies.
    served: VecDeque<(Entry, Position)>,
    last_of_page: Option<Position>,
    /// Others may have been the owner since this last read, on a disk that is now lost.
    may_have_been_replaced: bool,
    /// `None` if the file must be written afresh.
    file_bytes_left: Option<usize>,
}

/// How far the record has come.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Place {
    /// The application has one of these two, since a crash can come between this save and its own.
    from: Option<Position>,
    next: Option<Position>,
    /// The node's start that served the last page, and its uptime then. This is the only clock that the record trusts.
    start: String,
    uptime_s: json::Seconds,
}

#[derive(Serialize, Deserialize)]
struct Line {
    half: usize,
    place: Place,
    record: json::Record,
    /// Its runs of files have only ids that were handed over. Those of 0.5.0 can also have the ids of later files.
    #[serde(default)]
    exact: bool,
}

impl Recorder {
    /// A file that is missing or damaged gives a record that begins now, which is safe. A place in memory is refused.
    pub fn open(path: impl Into<PathBuf>) -> io::Result<Self> {
        let path = path.into();
        crate::ensure_lasting(&path).and_then(|()| Self::open_anywhere(path))
    }

    /// The same, for a caller whose own settings say whether the folder may be in memory.
    pub fn open_anywhere(path: impl Into<PathBuf>) -> io::Result<Self> {
        let path = path.into();
        let text = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            text => text?,
        };
        Ok(Self::resume(Box::new(path), &text))
    }

    /// Goes on from the `text` that `file` has.
    pub fn resume(file: Box<dyn RecordFile>, text: &[u8]) -> Self {
        let (halves, place, served) = ([begun_now(), begun_now()], Place::default(), VecDeque::new());
        let mut recorder = Self {
            file,
            halves,
            last_save: Record::default(),
            place,
            served,
            last_of_page: None,
            may_have_been_replaced: false,
            file_bytes_left: None,
        };
        let (mut appended_bytes, mut has_cut) = (0, false);
        let is_sound = text.split_inclusive(|&byte| byte == b'\n').enumerate().all(|(number, text)| {
            let Some(line) = sound_line(text) else { return false };
            let mut record = Record::from(line.record);
            has_cut |= !line.exact && cut_runs_of_files(&mut record);
            recorder.confirm_last_save();
            if number < 2 {
                merge(&mut recorder.halves[line.half], record);
            } else {
                appended_bytes += text.len();
                recorder.last_save = record;
                recorder.halves[1].covers = recorder.last_save.covers;
            }
            // One half alone reaches no position.
            if number > 0 {
                recorder.place = line.place;
            }
            text.ends_with(b"\n")
        });
        if has_cut {
            // What was cut off may have had the ids of files that did come.
            recorder.halves.iter_mut().for_each(|half| half.covers = Some(Duration::ZERO));
        }
        recorder.file_bytes_left =
            REWRITE_AFTER_BYTES.checked_sub(appended_bytes).filter(|_| is_sound && !has_cut && !text.is_empty());
        recorder
    }

    /// For a reader that gives way to any application unasked. A disk that was lost while it was not running may have
    /// served others, so its record then says only what it had, and not what nobody had.
    #[must_use]
    pub fn standing_in(self) -> Self {
        Self { may_have_been_replaced: true, ..self }
    }

    /// The position that was last saved, for an application that keeps none of its own.
    pub fn position(&self) -> Option<Position> {
        self.place.next
    }

    /// Whether it has saved this message, and not forgotten it.
    pub fn has_had(&self, id: MessageId) -> bool {
        let mut parts = self.halves.iter().chain([&self.last_save]);
        parts.any(|part| part.had.get(&id.flow).is_some_and(|had| had.contains(id.seq)))
    }

    /// Whether it shows that the application was handed this message, whatever became of it.
    pub fn was_handed(&self, id: MessageId) -> bool {
        let mut parts = self.halves.iter().chain([&self.last_save]);
        self.has_had(id) || parts.any(|part| part.unsure.get(&id.flow).is_some_and(|unsure| unsure.contains(id.seq)))
    }

    /// Reads the inbox. It first saves what `read.from` acknowledges, and presents the record if the node wants it.
    /// The page's messages are on record as unsure before it returns.
    ///
    /// A record begins with its first page, so the read that begins one hardly waits.
    pub async fn read(&mut self, client: &Client, mut read: Read) -> Result<Page<Entry>, Error> {
        read.from.map_or(Ok(()), |from| self.save(from)).map_err(Error::Local)?;
        if read.from.is_none() || ![self.place.from, self.place.next].contains(&read.from) {
            read.wait = read.wait.min(FIRST_WAIT);
        }
        let (asked_at, mut has_presented) = (Stopwatch::start(), false);
        loop {
            let (page, came_at) = (client.inbox(read).await?, Stopwatch::start());
            if let Some(record) = self.handle_page(read.from, &page) {
                client.present_record(&record).await?;
                // The node may have held its entries back until now. After a loss, the caller must first store the position.
                if page.items.is_empty()
                    && !page.continuity.has_lost_a_disk
                    && !std::mem::replace(&mut has_presented, true)
                {
                    read.wait = read.wait.saturating_sub(asked_at.elapsed());
                    continue;
                }
            }
            self.save_unsure().map_err(Error::Local)?;
            // A slow disk can outlast a task.
            let is_over = |it: &Delivery| it.id.flow.class == Class::Task && it.age + came_at.elapsed() >= it.lifetime;
            if !page.items.iter().any(|(entry, _)| matches!(entry, Entry::Message(message) if is_over(message))) {
                return Ok(page);
            }
            read.wait = Duration::ZERO;
        }
    }

    /// The application may act on a message and then crash, so no node may call it expired from here on.
    fn save_unsure(&mut self) -> io::Result<()> {
        for (entry, _) in &self.served {
            if let Entry::Message(message) = entry {
                self.last_save.note_unsure(message.id, message.len);
            }
        }
        if self.last_save.unsure.is_empty() { Ok(()) } else { self.append_for_good() }
    }

    /// For a caller that reads by other means: takes in the page that followed `from`. Returns the record if the node
    /// wants it presented.
    pub fn handle_page(&mut self, from: Option<Position>, page: &Page<Entry>) -> Option<Record> {
        if from == self.place.next {
            self.confirm_last_save();
        } else {
            // The application asks for those entries again, so it does not have them.
            (self.last_save, self.file_bytes_left) = (Record::default(), None);
        }
        let (start, uptime) = (page.next.start().to_string(), page.continuity.uptime);
        let last_uptime = if start == self.place.start { self.place.uptime_s.0 } else { Duration::ZERO };
        let follows_on = page.continuity.follows_on || (page.items.is_empty() && from == Some(page.next));
        let Continuity { wants_record, has_lost_a_disk, .. } = page.continuity;
        let is_unsure = std::mem::take(&mut self.may_have_been_replaced) && wants_record && has_lost_a_disk;
        if follows_on && !is_unsure && from.is_some() && [self.place.from, self.place.next].contains(&from) {
            self.halves[1].covers = self.halves[1].covers.map(|span| span + uptime.saturating_sub(last_uptime));
        } else {
            // What the record has is still true, but it may have missed entries, unless there have never been any.
            self.halves.iter_mut().for_each(|half| half.last_tasks.clear());
            self.halves[0].covers = Some(Duration::ZERO);
            self.halves[1].covers = Some(Duration::ZERO).filter(|_| from.is_some() || !follows_on);
            self.file_bytes_left = None;
        }
        self.place = Place { from, next: from, start, uptime_s: json::Seconds(uptime.max(last_uptime)) };
        let without_body = |entry: &Entry| match entry {
            &Entry::Message(Delivery { id, len, hops, age, lifetime, later_start, source_date_s, .. }) => {
                Entry::Message(Delivery {
                    id,
                    len,
                    hops,
                    age,
                    lifetime,
                    later_start,
                    source_date_s,
                    prior_age: None,
                    name: None,
                    body: None,
                    health: None,
                    may_be_older: false,
                })
            }
            skipped => skipped.clone(),
        };
        self.served = page.items.iter().map(|(entry, next)| (without_body(entry), *next)).collect();
        self.last_of_page = Some(page.next);
        wants_record.then(|| self.record())
    }

    /// Adds the entries of the last page up to `position`, and returns once that would survive a crash.
    pub fn save(&mut self, position: Position) -> io::Result<()> {
        let found = self.served.iter().position(|&(_, next)| next == position).map(|index| index + 1);
        let count = found.or((self.last_of_page == Some(position)).then_some(self.served.len()));
        let Some(count) = count.filter(|_| self.place.next != Some(position) || self.file_bytes_left.is_none()) else {
            return Ok(());
        };
        if self.place.next != Some(position) {
            self.confirm_last_save();
            (self.place.from, self.place.next) = (self.place.next, Some(position));
        }
        self.served.drain(..count).for_each(|(entry, _)| self.last_save.note(&entry));
        self.append(self.line_of_last_save())
    }

    /// Adds messages that the application has taken before their turn. Call it between a read and the next save.
    pub fn save_ahead(&mut self, messages: Vec<Delivery>) -> io::Result<()> {
        messages.into_iter().for_each(|message| self.last_save.note(&Entry::Message(message)));
        self.append_for_good()
    }

    /// The same, for entries that it has been shown as skipped.
    pub fn save_skipped(&mut self, ids: Vec<MessageId>) -> io::Result<()> {
        ids.into_iter().for_each(|id| self.last_save.note(&Entry::Skipped(id)));
        self.append_for_good()
    }

    /// Adds messages, each with its length, that the application may have acted on, and would take again.
    pub fn save_unsure_of(&mut self, messages: Vec<(MessageId, u64)>) -> io::Result<()> {
        messages.into_iter().for_each(|(id, len)| self.last_save.note_unsure(id, len));
        self.append_for_good()
    }

    /// The same, for messages that did not come in a page. It writes only if one of them is new to the record.
    pub fn save_in_hand(&mut self, messages: &[Delivery]) -> io::Result<()> {
        let new: Vec<_> = messages.iter().filter(|one| !self.was_handed(one.id)).map(|one| (one.id, one.len)).collect();
        if new.is_empty() { Ok(()) } else { self.save_unsure_of(new) }
    }

    /// Has the last save count whatever position the application presents, as a line does once another follows it.
    fn append_for_good(&mut self) -> io::Result<()> {
        let line = self.line_of_last_save();
        self.confirm_last_save();
        self.append(line + &self.line_of_last_save())
    }

    fn append(&mut self, line: String) -> io::Result<()> {
        // After a failure the file may end in part of a line.
        let bytes_left = self.file_bytes_left.take().and_then(|left| left.checked_sub(line.len()));
        if bytes_left.is_none() || !self.file.append(line.as_bytes())? {
            self.rewrite()?;
        }
        self.file_bytes_left = bytes_left.or(Some(REWRITE_AFTER_BYTES));
        Ok(())
    }

    fn confirm_last_save(&mut self) {
        let news = Record { covers: self.halves[1].covers, ..std::mem::take(&mut self.last_save) };
        merge(&mut self.halves[1], news);
    }

    fn record(&self) -> Record {
        let [mut whole, newer] = self.halves.clone();
        let covers = whole.covers.zip(newer.covers).map(|(older, newer)| older + newer);
        merge(&mut whole, newer);
        Record { covers, ..whole }
    }

    fn rewrite(&mut self) -> io::Result<()> {
        let newer = &self.halves[1];
        let flows = [&newer.had, &newer.skipped, &newer.unsure].into_iter().flat_map(BTreeMap::values);
        if flows.map(|runs| runs.iter().len()).sum::<usize>() > MOST_RUNS {
            let last_tasks = self.record().last_tasks;
            self.halves = [Record { last_tasks, ..std::mem::take(&mut self.halves[1]) }, begun_now()];
        }
        let before = Place { next: self.place.from, ..self.place.clone() };
        let [older, newer] = [0, 1].map(|half| line(half, &before, &self.halves[half]));
        self.file.replace((older + &newer + &self.line_of_last_save()).as_bytes())
    }

    fn line_of_last_save(&self) -> String {
        line(1, &self.place, &Record { covers: self.halves[1].covers, ..self.last_save.clone() })
    }
}

fn line(half: usize, place: &Place, record: &Record) -> String {
    let line = Line { half, place: place.clone(), record: record.into(), exact: true };
    let text = serde_json::to_string(&line).expect("its keys are all text");
    with_sum(&text[..text.len() - 1])
}

fn with_sum(fields: &str) -> String {
    format!("{fields}{SUM_FIELD}\"{:.8x}\"}}\n", Sha256::digest(fields))
}

fn sound_line(bytes: &[u8]) -> Option<Line> {
    let text = str::from_utf8(bytes).ok()?;
    let is_whole = text.rsplit_once(SUM_FIELD).is_none_or(|(fields, _)| with_sum(fields) == text);
    serde_json::from_str(text).ok().filter(|line: &Line| is_whole && line.half < 2)
}

/// Leaves only the first id of each. Returns whether any had more.
fn cut_runs_of_files(record: &mut Record) -> bool {
    let mut has_cut = false;
    for (_, runs) in record.had.iter_mut().chain(&mut record.unsure).filter(|(flow, _)| flow.class == Class::Bulk) {
        has_cut |= runs.iter().any(|run| run.end > run.start + 1);
        *runs = runs.iter().map(|run| run.start).collect();
    }
    has_cut
}

fn begun_now() -> Record {
    Record { covers: Some(Duration::ZERO), ..Record::default() }
}

fn merge(record: &mut Record, later: Record) {
    record.covers = later.covers;
    record.last_tasks.extend(later.last_tasks);
    for (runs, more) in
        [(&mut record.had, later.had), (&mut record.skipped, later.skipped), (&mut record.unsure, later.unsure)]
    {
        more.into_iter().for_each(|(flow, ranges)| runs.entry(flow).or_default().add(&ranges));
    }
    record.unsure.retain(|flow, unsure| {
        record.had.get(flow).inspect(|had| *unsure = unsure.without(had));
        !unsure.is_empty()
    });
}
