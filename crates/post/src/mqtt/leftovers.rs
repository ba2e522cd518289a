//! Release 0.4.0 took the broker's word, and kept copies in the post's folder of what the broker might not have saved.
//!
//! No consumer has acknowledged those, and the node has let go of them. So each is published until one does, and the
//! folder is removed with the last.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use embermesh_api::{Delivery, Elapsed, Reply, Request, Timer};
use embermesh_bundle::MessageId;
use embermesh_store::{FolderDisk, LogStore, RecordId, Store};
use serde::Deserialize;
use tokio::task::spawn_blocking;
use tracing::info;

use super::items::{Content, Item, Kind, Line};
use crate::Post;
use crate::clock::Moment;
use crate::picture::Log;
use crate::troubles::Part;

const CAP_BYTES: u64 = 10 << 30;
const CHUNK_BYTES: usize = 256 << 10;
const PAGE_BYTES: usize = 2 << 20;

/// The first line of a record. A payload or part of one follows it.
#[derive(Deserialize)]
enum Heading {
    /// The numbers put the most urgent kind first, and each kind in its order.
    Copy {
        number: u64,
        id: MessageId,
        about: About,
    },
    Chunk {
        id: MessageId,
        index: usize,
    },
}

#[derive(Deserialize)]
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

/// The copies of one log.
pub struct Leftovers {
    post: Post,
    log: Log,
    folder: PathBuf,
    /// `None` before it is opened, and after a failure.
    archive: Arc<Mutex<Option<Archive>>>,
    is_finished: bool,
    /// For each line, the numbers of its copies in their order. Nothing newer in the line may pass them.
    /// `None` until the folder has been read, since any line may have copies.
    lines: Option<HashMap<Line, Vec<u64>>>,
    /// The number at which the next page begins.
    next: u64,
}

impl Leftovers {
    pub fn new(post: Post, log: Log, post_folder: &Path) -> Self {
        let folder = post_folder.join(format!("mqtt-{}", log.items()));
        let is_finished = !folder.is_dir();
        Self { post, log, folder, archive: Arc::default(), is_finished, lines: is_finished.then(HashMap::new), next: 0 }
    }

    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    pub fn hold_up(&self, item: &Item) -> bool {
        let Some(lines) = &self.lines else { return item.line().is_some() };
        let first = item.line().and_then(|line| lines.get(&line)?.first());
        first.is_some_and(|&first| Some(first) != item.leftover)
    }

    /// The copy no longer holds up its line.
    pub fn pass(&mut self, item: &Item) {
        if let Some(numbers) = item.line().and_then(|line| self.lines.as_mut()?.get_mut(&line)) {
            numbers.retain(|&number| Some(number) != item.leftover);
        }
    }

    /// Reads the page that is next. A task whose lifetime is over counts as taken. Call it once the node has been read,
    /// since only that shows the node whether its disk is the one that set the timers.
    pub async fn page(&mut self, most: usize) -> Vec<Item> {
        let from = self.next;
        let read = self.work(move |archive| Ok((archive.read(from, most), archive.lines()))).await;
        // A folder that has failed holds up only what must keep its order.
        let Some((copies, lines)) = read else { return Vec::new() };
        self.lines = Some(lines);
        let mut items = Vec::new();
        for (mut item, timer) in copies {
            if self.count_time_off(&mut item, timer).await {
                item.is_taken = item.kind() == Kind::Task && !item.is_alive(self.post.now());
                item.is_taken.then(|| self.pass(&item));
                items.push(item);
            }
        }
        items
    }

    /// Removes what is taken of a page, and leaves the rest for later if it `is_stuck`. Returns whether more is to be tried now.
    pub async fn settle(&mut self, page: &[Item], is_stuck: bool) -> bool {
        let taken: Vec<_> = page.iter().filter(|item| item.is_taken).filter_map(|item| item.leftover).collect();
        if is_stuck {
            self.next = page.last().and_then(|item| item.leftover).map_or(u64::MAX, |last| last + 1);
        }
        let folder = self.folder.clone();
        let last = self.work(move |archive| archive.remove(&taken, &folder)).await;
        if last == Some(None) {
            info!("the MQTT bridge has no more copies of {} from release 0.4.0", self.log.items());
            (self.is_finished, self.archive, self.lines) = (true, Arc::default(), Some(HashMap::new()));
        }
        let has_more = last.flatten().is_some_and(|last| last >= self.next);
        self.next = if has_more { self.next } else { 0 };
        has_more
    }

    /// Part of a body that is not inline.
    pub async fn read_body(&self, id: MessageId, offset: u64, max_bytes: usize) -> Option<Vec<u8>> {
        let (index, skip) = (offset as usize / CHUNK_BYTES, offset as usize % CHUNK_BYTES);
        let read = move |archive: &mut Archive| {
            let chunk = archive.bodies.get(&id).and_then(|chunks| chunks.get(&index)).copied();
            let bytes = chunk.and_then(|chunk| archive.get(chunk)).map(|(_, bytes)| bytes);
            bytes.is_none().then(|| archive.bodies.remove(&id));
            Ok(bytes)
        };
        Some(self.work(read).await??.into_iter().skip(skip).take(max_bytes).collect())
    }

    /// Leaves a task only the time that it surely has. Returns whether the node knows that yet.
    async fn count_time_off(&self, item: &mut Item, timer: Option<Timer>) -> bool {
        let (Content::Message(task, accepted), Some(timer)) = (&mut item.content, timer) else { return true };
        let now = self.post.now();
        match self.post.node.call(Request::ReadTimer(timer)).await {
            Ok(Reply::Elapsed(Elapsed::AtMost(elapsed))) => {
                let left = task.lifetime.saturating_sub(task.age.saturating_add(elapsed));
                task.lifetime = now.since(*accepted) + left;
                true
            }
            // Only the date is left to go by.
            Ok(Reply::Elapsed(Elapsed::Unknown | Elapsed::Uncounted { may_learn: false })) => true,
            _ => false,
        }
    }

    async fn work<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Archive) -> Result<T> + Send + 'static,
    ) -> Option<T> {
        let (archive, folder) = (self.archive.clone(), self.folder.clone());
        let done = spawn_blocking(move || {
            let mut kept = archive.lock().expect("nothing panics while it is held");
            let mut archive = kept.take().map_or_else(|| Archive::open(&folder), Ok)?;
            work(&mut archive).inspect(|_| *kept = Some(archive))
        });
        let (part, done) = (Part::Leftovers(self.log), done.await.ok()?);
        match &done {
            Ok(_) => self.post.troubles.end(part),
            Err(cause) => {
                let advice = "later tasks and reports may wait for it, so mend it, or remove it and restart";
                self.post.troubles.begin(part, format!("cannot use {}: {cause:#}; {advice}", self.folder.display()));
            }
        }
        done.ok()
    }
}

/// Every call blocks. After a failure it must be opened again.
struct Archive {
    store: Box<dyn Store>,
    copies: BTreeMap<u64, RecordId>,
    /// The copies that are in a line.
    ordered: BTreeMap<u64, Line>,
    bodies: HashMap<MessageId, BTreeMap<usize, RecordId>>,
}

impl Archive {
    fn open(folder: &Path) -> Result<Self> {
        // A store in a bare mount point would pass for the post's folder.
        fs::metadata(folder)?;
        let mut store = Box::new(LogStore::open(FolderDisk::open(folder)?, CAP_BYTES)?);
        let (mut copies, mut ordered, mut bodies) = (BTreeMap::new(), BTreeMap::new(), HashMap::new());
        store.scan(&mut |record, bytes| match split(bytes) {
            Some((Heading::Copy { number, id, about }, _)) => {
                copies.insert(number, record);
                ordered.extend(item_of(number, id, about, Vec::new()).0.line().map(|line| (number, line)));
            }
            Some((Heading::Chunk { id, index }, _)) => {
                bodies.entry(id).or_insert_with(BTreeMap::new).insert(index, record);
            }
            None => {}
        });
        Ok(Self { store, copies, ordered, bodies })
    }

    fn lines(&self) -> HashMap<Line, Vec<u64>> {
        let mut lines: HashMap<_, Vec<_>> = HashMap::new();
        self.ordered.iter().for_each(|(&number, &line)| lines.entry(line).or_default().push(number));
        lines
    }

    /// It drops a copy that is damaged, or for whose body 0.4.0 had no room.
    fn read(&mut self, mut from: u64, most: usize) -> Vec<(Item, Option<Timer>)> {
        let (mut items, mut bytes) = (Vec::new(), 0);
        while let Some((&number, &record)) = self.copies.range(from..).next() {
            if items.len() >= most || bytes >= PAGE_BYTES {
                break;
            }
            from = number + 1;
            match self.get(record) {
                Some((Heading::Copy { id, about, .. }, payload)) if self.is_whole(id, &about) => {
                    bytes += payload.len();
                    items.push(item_of(number, id, about, payload));
                }
                _ => self.drop_copy(number),
            }
        }
        items
    }

    fn is_whole(&self, id: MessageId, about: &About) -> bool {
        let chunks = self.bodies.get(&id).map_or(0, BTreeMap::len) as u64;
        !matches!(about, About::Message { len, is_inline: false, .. } if chunks != len.div_ceil(CHUNK_BYTES as u64))
    }

    /// Returns the last number that is left. With none, the folder is gone.
    fn remove(&mut self, numbers: &[u64], folder: &Path) -> Result<Option<u64>> {
        numbers.iter().for_each(|&number| self.drop_copy(number));
        if !numbers.is_empty() {
            let done = self.store.begin_commit().run();
            self.store.end_commit(done)?;
        }
        if self.copies.is_empty() {
            fs::remove_dir_all(folder)?;
        }
        Ok(self.copies.keys().next_back().copied())
    }

    fn drop_copy(&mut self, number: u64) {
        self.ordered.remove(&number);
        self.copies.remove(&number).into_iter().for_each(|record| self.store.remove(record));
    }

    fn get(&mut self, record: RecordId) -> Option<(Heading, Vec<u8>)> {
        let mut bytes = Vec::new();
        self.store.get(record, &mut bytes).ok()?;
        split(&bytes).map(|(heading, payload)| (heading, payload.to_vec()))
    }
}

fn item_of(number: u64, id: MessageId, about: About, payload: Vec<u8>) -> (Item, Option<Timer>) {
    let (content, timer) = match about {
        About::Message { len, is_inline, hops, accepted, age, lifetime, timer } => {
            let body = is_inline.then_some(payload);
            let message = Delivery {
                id,
                len,
                body,
                hops,
                age,
                lifetime,
                later_start: None,
                source_date_s: None,
                prior_age: None,
                name: None,
                health: None,
                may_be_older: false,
            };
            (Content::Message(message, accepted), timer)
        }
        About::Skipped => (Content::Skipped, None),
        About::Report => (Content::Report(payload), None),
    };
    (Item { id, content, next: None, is_taken: false, leftover: Some(number) }, timer)
}

fn split(record: &[u8]) -> Option<(Heading, &[u8])> {
    let (heading, rest) = record.split_at(record.iter().position(|&byte| byte == b'\n')?);
    Some((serde_json::from_slice(heading).ok()?, &rest[1..]))
}
