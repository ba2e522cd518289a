//! A post's memory of the numbers in its readings, for a season.
//!
//! It watches the inbox by itself, and saves its vantage with what it has seen. So a slow disk here holds up nothing else,
//! and after a crash it goes on from where its file ends.

pub mod database;
pub mod figures;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;
use std::{fs, mem};

use anyhow::Result;
use embermesh_api::{Entry, Reply, Request, Vantage, Watch};
use embermesh_bundle::{Class, MessageId, NodeId};
use rusqlite::ErrorCode;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::{error, warn};

use self::database::{Database, Reading};
use crate::Post;
use crate::clock::Moment;
use crate::picture::fields::fields_in;
use crate::picture::nodes::{Heard, is_after};
use crate::troubles::Part;

pub const DEFAULT_CAP_BYTES: u64 = 8 << 30;
/// Of one reading.
const MOST_FIELDS: usize = 64;
const PAGE_ITEMS: usize = 1000;
/// A page of the largest readings has only so many.
const LONG_PAGE: usize = 16;
/// Of the readings' bodies.
const MOST_BYTES_IN_A_WRITE: usize = 2 << 20;
/// Readings that are written together share their pages.
const WRITE_EVERY: Duration = Duration::from_secs(2);
/// The node's store may be on the same disk, so the archive stops growing when less than this is free.
const LEFT_FREE_BYTES: u64 = 1 << 30;
/// It may have this much on any disk.
const LEAST_BYTES: u64 = 16 << 20;

/// Each node's fields, each with its last value, and the reading and moment of that.
pub type Latest = BTreeMap<NodeId, BTreeMap<String, (MessageId, Moment, f64)>>;

/// It is cheap to clone.
#[derive(Clone)]
pub struct Archive {
    path: PathBuf,
    cap_bytes: u64,
    latest: Arc<Mutex<Latest>>,
}

/// What waits to be written. Its fields are read on the writer's thread.
#[derive(Default)]
struct Batch {
    own: Vec<(MessageId, Moment, Vec<u8>)>,
    hearsay: Vec<Heard>,
    vantage: Option<Vantage>,
}

impl Archive {
    pub(crate) fn new(folder: &Path, cap_bytes: u64) -> Self {
        Self { path: folder.join("history/readings.sqlite"), cap_bytes, latest: Arc::default() }
    }

    pub(crate) fn with_latest<T>(&self, work: impl FnOnce(&mut Latest) -> T) -> T {
        work(&mut self.latest.lock().unwrap_or_else(PoisonError::into_inner))
    }

    /// It blocks.
    pub(crate) fn open_to_read(&self) -> Result<Database> {
        Database::open_to_read(&self.path)
    }

    fn open(&self) -> Result<(Database, Option<Vantage>)> {
        // The post's folder is not made here, since its disk may be away.
        if let Some(folder) = self.path.parent().filter(|folder| !folder.is_dir()) {
            std::os::unix::fs::DirBuilderExt::mode(&mut fs::DirBuilder::new(), 0o700).create(folder)?;
        }
        let database = Database::open(&self.path)?;
        let vantage = database.vantage()?;
        Ok((database, vantage))
    }

    fn write(&self, mut database: Database, batch: Batch, now: Moment) -> Result<Database> {
        let own = batch.own.into_iter().map(|(id, at, body)| Reading { id, at, fields: fields_in(&body) });
        let told = batch.hearsay.iter().map(reading_in);
        let mut readings: Vec<_> = own.chain(told).collect();
        readings.iter_mut().for_each(|reading| self.note_latest(reading));
        let space = rustix::fs::statvfs(&self.path)?;
        let at_hand =
            fs::metadata(&self.path)?.len() + (space.f_bavail * space.f_frsize).saturating_sub(LEFT_FREE_BYTES);
        // The margin is for one write, which comes before any forgetting.
        let cap_bytes = self.cap_bytes.min(at_hand.saturating_sub(LEAST_BYTES / 2).max(LEAST_BYTES));
        database.write(&readings, batch.vantage, cap_bytes, now).map(|()| database)
    }

    /// Also drops the fields that are more than one node may have.
    fn note_latest(&self, Reading { id, at, fields }: &mut Reading) {
        fields.truncate(MOST_FIELDS);
        self.with_latest(|latest| {
            let known = latest.entry(id.flow.source).or_default();
            fields.retain(|(name, value)| {
                let has_room = known.len() < 2 * MOST_FIELDS;
                match known.get_mut(name) {
                    Some(last) if is_after((*id, *at), (last.0, last.1)) => *last = (*id, *at, *value),
                    Some(_) => {}
                    None if has_room => _ = known.insert(name.clone(), (*id, *at, *value)),
                    None => return false,
                }
                true
            });
        });
    }

    /// What can be saved from it is for an operator to judge. Meanwhile the post must go on remembering.
    fn set_aside(&self, now: Moment) {
        let Some(folder) = self.path.parent() else { return };
        let aside = folder.with_file_name(format!("history-damaged-{}", now.0));
        if fs::rename(folder, &aside).is_ok() {
            error!("the post's history is damaged, so it begins anew; the old one is in {}", aside.display());
        }
    }
}

fn reading_in(heard: &Heard) -> Reading {
    Reading { id: heard.id, at: heard.at, fields: heard.body.fields() }
}

pub(crate) async fn remember(post: Post) -> Result<()> {
    loop {
        if !post.troubles.has(Part::Folder) {
            let Err(failure) = follow(&post).await;
            let code = failure.downcast_ref().and_then(rusqlite::Error::sqlite_error_code);
            if matches!(code, Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase))
                || failure.is::<embermesh_bundle::Malformed>()
            {
                let (archive, now) = (post.archive.clone(), post.now());
                spawn_blocking(move || archive.set_aside(now)).await?;
            }
            post.troubles.begin(Part::History, format!("{}: {failure:#}", post.archive.path.display()));
        }
        sleep(WRITE_EVERY).await;
    }
}

async fn follow(post: &Post) -> Result<std::convert::Infallible> {
    let archive = post.archive.clone();
    let (mut database, mut saved) = spawn_blocking(move || archive.open()).await??;
    // The last readings colour the map after a restart.
    let last: Vec<_> = post.with(|picture, _| picture.nodes.all().filter_map(|known| known.reading.cloned()).collect());
    let archive = post.archive.clone();
    spawn_blocking(move || last.iter().for_each(|heard| archive.note_latest(&mut reading_in(heard)))).await?;
    let mut batch = Batch { vantage: saved.or(Some(crate::follow::readings::oldest())), ..Batch::default() };
    loop {
        // To date old entries would stop the clock from counting its time off.
        let has_more = !post.clock.is_open() && watch(post, &mut batch).await;
        if has_more && batch.own.iter().map(|(.., body)| body.len() + 1).sum::<usize>() < MOST_BYTES_IN_A_WRITE {
            continue;
        }
        batch.hearsay.extend(post.with(|picture, _| picture.hearsay.take()));
        if batch.vantage != saved || !batch.hearsay.is_empty() {
            let (archive, now) = (post.archive.clone(), post.now());
            saved = batch.vantage;
            let full = mem::replace(&mut batch, Batch { vantage: saved, ..Batch::default() });
            database = spawn_blocking(move || archive.write(database, full, now)).await??;
        }
        post.troubles.end(Part::History);
        if !has_more {
            sleep(WRITE_EVERY).await;
        }
    }
}

/// Adds a page of the inbox to the batch. Returns whether it was so long that more may be waiting.
async fn watch(post: &Post, batch: &mut Batch) -> bool {
    let watch = Watch { from: batch.vantage, max_entries: PAGE_ITEMS, wait: Duration::ZERO };
    let Ok(Reply::InboxView(view)) = post.node.call(Request::WatchInbox(watch)).await else { return false };
    let (now, is_long) = (post.now(), view.items.len() >= LONG_PAGE);
    if view.missed > 0 {
        warn!("the node gave up {} messages before the post's history had seen them", view.missed);
    }
    batch.vantage = Some(view.next);
    batch.own.extend(view.items.into_iter().filter_map(|(sighting, _)| match sighting.entry {
        Entry::Message(it) if it.id.flow.class == Class::Reading => Some((it.id, now.minus(it.age), it.body?)),
        _ => None,
    }));
    is_long
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_later_reading_of_a_flow_is_the_latest_though_its_age_is_greater() {
        let archive = Archive::new(Path::new(""), 0);
        for (seq, at) in [(1, 5000), (2, 4000), (0, 6000)] {
            let id = format!("2-1-reading-00c0ffee1234-{seq}").parse().unwrap();
            archive.note_latest(&mut Reading { id, at: Moment(at), fields: vec![("t".into(), seq.into())] });
        }
        assert_eq!(archive.with_latest(|latest| latest[&NodeId(2)]["t"].2), 2.0);
    }
}
