//! A post's memory of the numbers in its readings, for a season.
//!
//! It watches the inbox by itself, and saves its vantage with what it has seen. So a slow disk here holds up no rule or alert,
//! and after a crash it goes on from where its file ends.

pub mod database;
pub mod figures;
mod hold;
mod intake;
mod latest;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::Result;
use embermesh_api::Vantage;
use embermesh_bundle::NodeId;
use tokio::sync::RwLock;
use tokio::sync::watch::Sender;
use tracing::error;

use self::database::{Database, Part, Question, Reading};
pub(crate) use self::hold::until_written;
pub(crate) use self::intake::remember;
pub use self::latest::LastValues;
use crate::clock::Moment;
use crate::follow::Progress;
use crate::picture::fields::{Fields, fields_in};
use crate::picture::nodes::{Heard, Taken};

pub const DEFAULT_CAP_BYTES: u64 = 8 << 30;
/// Within the post's folder.
pub const FILE_NAME: &str = "history/readings.sqlite";
/// Of one reading.
const MOST_FIELDS: usize = 64;
/// SQLite begins its log again only when nobody reads. Beyond this length, readers are made to wait for that.
const MOST_LOG_BYTES: u64 = 8 << 20;
const MOST_READERS: u32 = 4;
/// The map's colours need no older values.
const RECALLED: Duration = Duration::from_secs(3600);
const SET_ASIDE: &str = "history-damaged-";
/// The node's store may be on the same disk, so the archive stops growing when less than this is free.
const LEFT_FREE_BYTES: u64 = 1 << 30;
/// It may have this much on any disk.
const LEAST_BYTES: u64 = 16 << 20;

pub type Latest = BTreeMap<NodeId, LastValues>;

/// It is cheap to clone.
#[derive(Clone)]
pub struct Archive {
    path: PathBuf,
    cap_bytes: u64,
    latest: Arc<Mutex<Latest>>,
    readers: Arc<RwLock<()>>,
    pub(crate) progress: Sender<Progress>,
    /// The index in the inbox from which it has yet to keep entries. Absent while it is at the end, or failing.
    at_work_from: Sender<Option<u64>>,
}

/// What waits to be written. Its fields are read on the writer's thread.
#[derive(Default)]
struct Batch {
    own: Vec<(Taken, Vec<u8>)>,
    large: Vec<(Taken, Fields)>,
    bytes: u64,
    hearsay: Vec<Heard>,
    vantage: Option<Vantage>,
}

impl Archive {
    pub(crate) fn new(folder: &Path, cap_bytes: u64) -> Self {
        Self {
            path: folder.join(FILE_NAME),
            cap_bytes,
            latest: Arc::default(),
            readers: Arc::new(RwLock::with_max_readers((), MOST_READERS)),
            progress: Sender::new(Progress::Refused),
            at_work_from: Sender::new(Some(0)),
        }
    }

    fn give_up(&self) {
        self.progress.send_replace(Progress::Refused);
        self.at_work_from.send_replace(None);
    }

    pub(crate) fn with_latest<T>(&self, work: impl FnOnce(&mut Latest) -> T) -> T {
        work(&mut self.latest.lock().unwrap_or_else(PoisonError::into_inner))
    }

    /// It blocks.
    pub(crate) fn series(&self, question: &Question, from: Option<Moment>) -> Result<Part> {
        let _reading = self.readers.blocking_read();
        let database = Database::open_to_read(&self.path)?;
        database.series(question, from)
    }

    /// It blocks. `None` if every node must be asked for.
    pub(crate) fn nodes_since(&self, from: Moment) -> Option<BTreeSet<NodeId>> {
        let _reading = self.readers.blocking_read();
        Database::open_to_read(&self.path).and_then(|database| database.nodes_if_few(from)).ok()?
    }

    /// Also recalls the values that colour the map, from the file and from each node's `last` reading.
    fn open(&self, last: &[Heard], now: Moment) -> Result<(Database, Option<Vantage>)> {
        // The post's folder is not made here, since its disk may be away.
        if let Some(folder) = self.path.parent().filter(|folder| !folder.is_dir()) {
            std::os::unix::fs::DirBuilderExt::mode(&mut fs::DirBuilder::new(), 0o700).create(folder)?;
        }
        let database = Database::open(&self.path)?;
        let vantage = database.vantage()?;
        last.iter().for_each(|heard| _ = self.note_latest(heard.taken(), heard.body.fields()));
        // Damage in that hour must not stop the writing.
        for (node, name, at, value) in database.last_values(now.minus(RECALLED)).unwrap_or_default() {
            self.with_latest(|latest| latest.entry(node).or_default().recall(name, at, value));
        }
        Ok((database, vantage))
    }

    fn write(&self, mut database: Database, batch: Batch, now: Moment) -> Result<Database> {
        let own = batch.own.into_iter().map(|(taken, body)| (taken, fields_in(&body))).chain(batch.large);
        let told = batch.hearsay.iter().map(|heard| (heard.taken(), heard.body.fields()));
        let reading = |(taken, fields): (Taken, _)| Reading {
            id: taken.id,
            at: taken.at,
            fields: self.note_latest(taken, fields),
        };
        let readings = Vec::from_iter(own.chain(told).map(reading));
        let space = rustix::fs::statvfs(&self.path)?;
        let at_hand =
            fs::metadata(&self.path)?.len() + (space.f_bavail * space.f_frsize).saturating_sub(LEFT_FREE_BYTES);
        // The margin is for one write, which comes before any forgetting.
        let cap_bytes = self.cap_bytes.min(at_hand.saturating_sub(LEAST_BYTES / 2).max(LEAST_BYTES));
        database.write(&readings, batch.vantage, cap_bytes, now)?;
        if fs::metadata(self.path.with_extension("sqlite-wal"))?.len() > MOST_LOG_BYTES {
            let _alone = self.readers.blocking_write();
            database.empty_log()?;
        }
        Ok(database)
    }

    /// Returns the fields, without those that are more than one node may have.
    fn note_latest(&self, taken: Taken, mut fields: Fields) -> Fields {
        self.with_latest(|latest| latest.entry(taken.id.flow.source).or_default().note(taken, &mut fields));
        fields
    }

    fn one_set_aside(&self) -> Option<PathBuf> {
        let mut entries = fs::read_dir(self.path.parent()?.parent()?).ok()?.flatten();
        entries.find(|it| it.file_name().to_string_lossy().starts_with(SET_ASIDE)).map(|it| it.path())
    }

    /// What can be saved from it is for an operator to judge. Meanwhile the post must go on remembering.
    fn set_aside_if_broken(&self, now: Moment) {
        let Some(folder) = self.path.parent().filter(|_| Database::is_broken(&self.path)) else { return };
        let aside = folder.with_file_name(format!("{SET_ASIDE}{}", now.0));
        if fs::rename(folder, &aside).is_ok() {
            error!("the post's history is damaged, so it begins anew; the old one is in {}", aside.display());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_later_reading_of_a_flow_is_the_latest_though_its_age_is_greater() {
        let archive = Archive::new(Path::new(""), 0);
        for (seq, at) in [(1, 5000), (2, 4000), (0, 6000)] {
            let id = format!("2-1-reading-00c0ffee1234-{seq}").parse().unwrap();
            archive.note_latest(Taken::on_sending(id, Moment(at)), vec![("t".into(), seq.into())]);
        }
        assert_eq!(archive.with_latest(|latest| latest[&NodeId(2)].get("t").unwrap().value), 2.0);
        let id = "2-1-reading-00c0ffee1234-3".parse().unwrap();
        archive.note_latest(Taken { id, at: Moment(3000), prior_age_s: Some(2) }, vec![("t".into(), 3.0)]);
        assert_eq!(archive.with_latest(|latest| latest[&NodeId(2)].get("t").unwrap().value), 2.0, "it was dated back");
    }
}
