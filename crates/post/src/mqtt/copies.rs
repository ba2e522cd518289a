//! A copy of all that the broker has taken and may not have saved, in a store in the post's folder.
//!
//! The node lets go of what is acknowledged, so each copy is synced before that. But a folder that fails or is full stops
//! nothing, since publishing may be all that can empty its disk.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use embermesh_bundle::{MessageId, Ranges};
use embermesh_node::api::{Delivery, Reply, Request, Timer};
use embermesh_store::{FolderDisk, LogStore, RecordId, Store};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::Instant;
use tracing::warn;

use super::items::{Content, Item, Kind};
use super::to_json;
use crate::Post;
use crate::clock::Moment;
use crate::picture::Log;
use crate::troubles::Part;

/// Copies take at most half of what this or the disk leaves them, which is 4 GiB.
const CAP_BYTES: u64 = 10 << 30;
const CHUNK_BYTES: usize = 256 << 10;
const PAGE_BYTES: usize = 2 << 20;
const RETRY_AFTER: Duration = Duration::from_secs(10);
/// A copy's number begins with its kind, so the most urgent are replayed first, and each kind in its order.
const KIND_SHIFT: u32 = 48;

pub fn numbers_of(kind: Kind) -> Range<u64> {
    (kind as u64) << KIND_SHIFT..(kind as u64 + 1) << KIND_SHIFT
}

/// For copies of what went to another broker or topic.
pub fn discard(post_folder: &Path, log: Log) {
    match fs::remove_dir_all(folder_of(post_folder, log)) {
        Err(failure) if failure.kind() != ErrorKind::NotFound => {
            warn!("cannot remove the MQTT bridge's copies: {failure}")
        }
        _ => {}
    }
}

fn folder_of(post_folder: &Path, log: Log) -> PathBuf {
    post_folder.join(format!("mqtt-{}", log.items()))
}

/// The first line of a record. A payload or part of one follows it.
#[derive(Serialize, Deserialize)]
enum Heading {
    Copy { number: u64, id: MessageId, about: About },
    Chunk { id: MessageId, index: usize },
}

#[derive(Serialize, Deserialize)]
enum About {
    /// Its `age` is from when the timer was set. Only a task has one.
    Message {
        len: u64,
        is_inline: bool,
        hops: u8,
        accepted: Moment,
        age: Duration,
        lifetime: Duration,
        timer: Option<Timer>,
    },
    Skipped,
    Report,
}

/// It outlasts a connection.
#[derive(Clone)]
pub struct Copies {
    post: Post,
    log: Log,
    folder: PathBuf,
    /// The store, or else when to try to open it.
    state: Arc<Mutex<Result<Archive, Instant>>>,
}

impl Copies {
    pub fn new(post: Post, log: Log, post_folder: &Path) -> Self {
        Self { post, log, folder: folder_of(post_folder, log), state: Arc::new(Mutex::new(Err(Instant::now()))) }
    }

    /// `None` while the store cannot be opened.
    pub async fn numbers(&self) -> Option<Ranges> {
        self.work(|archive| Ok(archive.numbers.clone())).await
    }

    /// Copies the items that have been given a number, and as much of the others as `offsets` says has been published.
    /// It removes the copies that the broker has `saved`. If it is cut short, call it again.
    pub async fn keep(&self, items: &[Item], offsets: &HashMap<MessageId, u64>, saved: Ranges) {
        let mut records = Vec::new();
        for item in items {
            if let Content::Message(Delivery { body: None, len, .. }, _) = item.content {
                self.keep_body(item.id, item.copy.map(|_| len).or(offsets.get(&item.id).copied()).unwrap_or(0)).await;
            }
            if let Some(number) = item.copy {
                records.push(self.record_of(number, item).await);
            }
        }
        if !records.is_empty() {
            let unfinished = offsets.keys().copied().collect();
            self.work(move |archive| archive.keep(records, &saved, &unfinished)).await;
        }
    }

    async fn keep_body(&self, id: MessageId, end: u64) -> Option<()> {
        let lacking = move |archive: &mut Archive| {
            let chunks = archive.bodies.get(&id);
            let all = 0..if archive.given_up.contains(&id) { 0 } else { end.div_ceil(CHUNK_BYTES as u64) as usize };
            Ok(all.filter(|index| chunks.is_none_or(|chunks| !chunks.contains_key(index))).collect::<Vec<_>>())
        };
        for index in self.work(lacking).await? {
            let request = Request::ReadBody { id, offset: (index * CHUNK_BYTES) as u64, max_bytes: CHUNK_BYTES };
            let Ok(Reply::Body(bytes)) = self.post.node.call(request).await else { return None };
            self.work(move |archive| archive.put(Heading::Chunk { id, index }, &bytes)).await?;
        }
        Some(())
    }

    async fn record_of(&self, number: u64, item: &Item) -> (Heading, Vec<u8>) {
        let (about, payload) = match &item.content {
            &Content::Message(Delivery { len, hops, lifetime, ref body, .. }, accepted) => {
                let timer = if item.kind() == Kind::Task
                    && let Ok(Reply::Timer(timer)) = self.post.node.call(Request::SetTimer).await
                {
                    Some(timer)
                } else {
                    None
                };
                let (age, is_inline) = (self.post.now().since(accepted), body.is_some());
                (
                    About::Message { len, is_inline, hops, accepted, age, lifetime, timer },
                    body.clone().unwrap_or_default(),
                )
            }
            Content::Skipped => (About::Skipped, Vec::new()),
            Content::Report(payload) => (About::Report, payload.clone()),
        };
        (Heading::Copy { number, id: item.id, about }, payload)
    }

    /// Reads the first of `wanted`, each with its timer. Also returns how far it came, since some may be gone.
    pub async fn read(&self, wanted: Ranges, most: usize) -> Option<(Vec<(Item, Option<Timer>)>, u64)> {
        self.work(move |archive| {
            let (mut items, mut bytes, mut end) = (Vec::new(), 0, u64::MAX);
            for number in wanted.intersection(&archive.numbers).iter().flatten() {
                if items.len() >= most || bytes >= PAGE_BYTES {
                    end = number;
                    break;
                }
                if let Some((Heading::Copy { id, about, .. }, payload)) = archive.get(archive.copies[&number]) {
                    bytes += payload.len();
                    items.extend(archive.item_of(number, id, about, payload));
                }
            }
            Ok((items, end))
        })
        .await
    }

    /// Part of a body that is not inline. `None` if that is gone.
    pub async fn read_body(&self, id: MessageId, offset: u64, max_bytes: usize) -> Option<Vec<u8>> {
        let (index, skip) = (offset as usize / CHUNK_BYTES, offset as usize % CHUNK_BYTES);
        let read = move |archive: &mut Archive| {
            let chunk = archive.bodies.get(&id).and_then(|chunks| chunks.get(&index)).copied();
            let bytes = chunk.and_then(|chunk| archive.get(chunk)).map(|(_, bytes)| bytes);
            if bytes.is_none() {
                archive.remove_body(id);
            }
            Ok(bytes)
        };
        Some(self.work(read).await??.into_iter().skip(skip).take(max_bytes).collect())
    }

    async fn work<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Archive) -> Result<T> + Send + 'static,
    ) -> Option<T> {
        let (mut state, folder) = (self.state.clone().lock_owned().await, self.folder.clone());
        if let Err(retry_at) = *state {
            // A store in a bare mount point would pass for the post's folder.
            if Instant::now() < retry_at || !folder.parent()?.is_dir() || self.post.troubles.has(Part::Folder) {
                return None;
            }
        }
        let done = spawn_blocking(move || {
            let archive = std::mem::replace(&mut *state, Err(Instant::now() + RETRY_AFTER));
            let mut archive = archive.or_else(|_| Archive::open(&folder, CAP_BYTES))?;
            let result = work(&mut archive)?;
            let is_short = archive.is_short_of_room;
            *state = Ok(archive);
            anyhow::Ok((result, is_short))
        });
        let (part, done) = (Part::Copies(self.log), done.await.ok()?);
        match &done {
            Ok((_, false)) => self.post.troubles.end(part),
            Ok((_, true)) => {
                self.post.troubles.begin(part, "the disk has too little room, so a killed broker could lose some")
            }
            Err(failure) => {
                self.post.troubles.begin(part, format!("cannot use {}: {failure:#}", self.folder.display()))
            }
        }
        done.ok().map(|(result, _)| result)
    }
}

/// Every call blocks. After a failure it must be opened again.
struct Archive {
    store: Box<dyn Store>,
    copies: BTreeMap<u64, RecordId>,
    /// The keys of `copies`.
    numbers: Ranges,
    /// The copies whose bodies are in chunks.
    large: BTreeMap<u64, MessageId>,
    bodies: HashMap<MessageId, BTreeMap<usize, RecordId>>,
    /// The messages on their way to the broker whose bodies have found no room.
    given_up: HashSet<MessageId>,
    /// Copies have gone for want of room, and none has gone in its time since.
    is_short_of_room: bool,
}

impl Archive {
    fn open(folder: &Path, cap_bytes: u64) -> Result<Self> {
        let store = Box::new(LogStore::open(FolderDisk::open(folder)?, cap_bytes)?);
        let (copies, numbers, large, bodies, given_up) = Default::default();
        let (mut archive, mut found) =
            (Self { store, copies, numbers, large, bodies, given_up, is_short_of_room: false }, Vec::new());
        archive
            .store
            .scan(&mut |record, bytes| found.extend(split(bytes).map(|(heading, _)| (Place::of(&heading), record))));
        found.sort_unstable();
        found.into_iter().for_each(|(place, record)| archive.note(place, record));
        Ok(archive)
    }

    fn keep(
        &mut self,
        records: Vec<(Heading, Vec<u8>)>,
        saved: &Ranges,
        unfinished: &HashSet<MessageId>,
    ) -> Result<()> {
        let saved = saved.intersection(&self.numbers);
        self.is_short_of_room &= saved.is_empty();
        saved.iter().flatten().for_each(|number| self.remove(number));
        for (heading, payload) in records {
            self.put(heading, &payload)?;
        }
        let needed: HashSet<_> = self.large.values().chain(unfinished).collect();
        let orphans: Vec<_> = self.bodies.keys().filter(|id| !needed.contains(id)).copied().collect();
        self.given_up.retain(|id| unfinished.contains(id));
        orphans.into_iter().for_each(|id| self.remove_body(id));
        self.commit()
    }

    fn put(&mut self, heading: Heading, payload: &[u8]) -> Result<()> {
        let (place, record) = (Place::of(&heading), [&to_json(&heading)[..], b"\n", payload].concat());
        let (rank, chunk_of) = match place {
            Place::Copy(number, _) => (number >> KIND_SHIFT, None),
            Place::Chunk(id, _) => (Kind::of(id) as u64, Some(id)),
        };
        if chunk_of.is_some_and(|id| self.given_up.contains(&id)) {
            return Ok(());
        }
        // The node's store may share the disk.
        let has_room = |store: &dyn Store| store.used_bytes() <= store.free_bytes();
        while !has_room(&*self.store) && self.evict_for(rank, chunk_of).is_some() {
            self.is_short_of_room = true;
        }
        if let Some(Ok(record)) = has_room(&*self.store).then(|| self.store.put(&record)) {
            self.note(place, record);
        } else {
            self.is_short_of_room = true;
            chunk_of.into_iter().for_each(|id| self.give_up(id));
        }
        if self.store.wants_commit() { self.commit() } else { Ok(()) }
    }

    /// Removes the oldest of the least urgent kind, unless that is more urgent than `rank`.
    fn evict_for(&mut self, rank: u64, chunk_of: Option<MessageId>) -> Option<()> {
        let least = self.numbers.last().map(|last| last >> KIND_SHIFT).filter(|&least| least >= rank);
        let is_unfinished = |id: &&MessageId| Some(**id) != chunk_of && !self.large.values().any(|other| other == *id);
        match self.bodies.keys().filter(is_unfinished).find(|&&id| Kind::of(id) as u64 > least.unwrap_or(rank)) {
            Some(&id) => self.give_up(id),
            None => self.remove(*self.copies.range(least? << KIND_SHIFT..).next()?.0),
        }
        Some(())
    }

    fn give_up(&mut self, id: MessageId) {
        self.remove_body(id);
        self.given_up.insert(id);
    }

    fn commit(&mut self) -> Result<()> {
        let done = self.store.begin_commit().run();
        Ok(self.store.end_commit(done)?)
    }

    fn note(&mut self, place: Place, record: RecordId) {
        let replaced = match place {
            Place::Copy(number, large) => {
                self.numbers.insert_one(number);
                self.large.extend(large.map(|id| (number, id)));
                self.copies.insert(number, record)
            }
            Place::Chunk(id, index) => self.bodies.entry(id).or_default().insert(index, record),
        };
        replaced.into_iter().for_each(|record| self.store.remove(record));
    }

    fn remove(&mut self, number: u64) {
        self.numbers.remove(number..number + 1);
        self.copies.remove(&number).into_iter().for_each(|record| self.store.remove(record));
        // A message that a crash had published twice has two copies, and one body.
        if let Some(id) = self.large.remove(&number).filter(|id| !self.large.values().any(|other| other == id)) {
            self.remove_body(id);
        }
    }

    fn remove_body(&mut self, id: MessageId) {
        self.bodies.remove(&id).into_iter().flatten().for_each(|(_, record)| self.store.remove(record));
    }

    fn get(&mut self, record: RecordId) -> Option<(Heading, Vec<u8>)> {
        let mut bytes = Vec::new();
        self.store.get(record, &mut bytes).ok()?;
        split(&bytes).map(|(heading, payload)| (heading, payload.to_vec()))
    }

    /// `None` if part of its body is gone.
    fn item_of(&self, number: u64, id: MessageId, about: About, payload: Vec<u8>) -> Option<(Item, Option<Timer>)> {
        let (content, timer) = match about {
            About::Message { len, is_inline, hops, accepted, age, lifetime, timer } => {
                let chunks = self.bodies.get(&id).map_or(0, BTreeMap::len);
                (is_inline || chunks as u64 == len.div_ceil(CHUNK_BYTES as u64)).then_some(())?;
                let body = is_inline.then_some(payload);
                let message = Delivery { id, len, body, hops, age, lifetime, later_start: None, health: None };
                (Content::Message(message, accepted), timer)
            }
            About::Skipped => (Content::Skipped, None),
            About::Report => (Content::Report(payload), None),
        };
        Some((Item { id, content, next: None, is_taken: false, copy: Some(number) }, timer))
    }
}

/// Where the archive lists a record.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    /// With its message, if that has chunks.
    Copy(u64, Option<MessageId>),
    Chunk(MessageId, usize),
}

impl Place {
    fn of(heading: &Heading) -> Self {
        match *heading {
            Heading::Copy { number, id, ref about } => {
                Self::Copy(number, matches!(about, About::Message { is_inline: false, .. }).then_some(id))
            }
            Heading::Chunk { id, index } => Self::Chunk(id, index),
        }
    }
}

fn split(record: &[u8]) -> Option<(Heading, &[u8])> {
    let (heading, rest) = record.split_at(record.iter().position(|&byte| byte == b'\n')?);
    Some((serde_json::from_slice(heading).ok()?, &rest[1..]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_finds_no_room_displaces_only_the_oldest_of_what_is_no_more_urgent() {
        let folder = tempfile::tempdir().unwrap();
        let mut archive = Archive::open(folder.path(), 4 << 20).unwrap();
        let id = "2-1-bulk-00c0ffee1234-0".parse().unwrap();
        let copy = |number| Heading::Copy { number, id, about: About::Report };
        let [alert, readings] = [Kind::Alert, Kind::Reading].map(|kind| numbers_of(kind).start);
        archive.put(copy(alert), b"fire").unwrap();
        archive.put(copy(readings), b"smoke").unwrap();
        (0..20).for_each(|index| archive.put(Heading::Chunk { id, index }, &[0; CHUNK_BYTES]).unwrap());
        assert_eq!(archive.numbers, [alert, readings].into_iter().collect());
        assert!(archive.is_short_of_room && archive.bodies.is_empty());

        (1..4000).for_each(|later| archive.put(copy(readings + later), &[0; 1000]).unwrap());
        let kept = [alert, readings, readings + 3999].map(|number| archive.numbers.contains(number));
        assert_eq!(kept, [true, false, true]);
    }
}
