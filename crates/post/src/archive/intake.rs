//! Brings readings from the inbox to the archive's file.
//!
//! A node that is short of room deletes what is acknowledged at once. So an acknowledgement waits until a reading is in the
//! batch here, and until that is written if the node might not keep it. It does not wait while the file is failing.

use std::convert::Infallible;
use std::mem;
use std::time::Duration;

use anyhow::Result;
use embermesh_api::{Entry, Reply, Request, Vantage, Watch};
use embermesh_bundle::Class;
use tokio::sync::watch::Sender;
use tokio::sync::{Mutex, Notify};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::database::{Database, speaks_of_damage};
use super::{Archive, Batch, MOST_FIELDS};
use crate::Post;
use crate::follow::Progress;
use crate::follow::readings::{contents_of, oldest};
use crate::picture::nodes::Taken;
use crate::troubles::Part;

const PAGE_ITEMS: usize = 1000;
/// A page of the largest readings has only so many.
const LONG_PAGE: usize = 16;
/// Of the readings' bodies.
const MOST_BYTES_IN_A_WRITE: u64 = 2 << 20;
/// A short reading takes over ten times its length in memory while it is written.
const MOST_READINGS_IN_A_WRITE: usize = 8000;
/// What a reading takes in the node's store, beyond its body.
const OVERHEAD_BYTES: u64 = 100;
/// Readings that are written together share their pages.
const WRITE_EVERY: Duration = Duration::from_secs(2);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(20);
/// A write that takes longer is shown as a fault.
const SLOW_WRITE: Duration = Duration::from_secs(10);

struct Queue {
    batch: Mutex<Batch>,
    is_full: Notify,
    written: Sender<Option<Vantage>>,
}

impl Batch {
    fn is_full(&self) -> bool {
        self.bytes >= MOST_BYTES_IN_A_WRITE || self.own.len() + self.large.len() >= MOST_READINGS_IN_A_WRITE
    }
}

/// A node keeps acknowledged messages in a twentieth of its store, until it is three quarters full, and up to a fortieth of
/// its memory. This leaves a margin.
fn is_kept_by_the_node(post: &Post, bytes: u64) -> bool {
    bytes < post.memory.node_bytes / 200
        && post.with(|picture, _| {
            let status = picture.history.latest.as_ref();
            status.is_some_and(|it| {
                bytes < it.store_capacity_bytes / 100 && it.store_free_bytes > it.store_capacity_bytes / 2
            })
        })
}

pub(crate) async fn remember(post: Post) -> Result<()> {
    loop {
        if post.troubles.has(Part::Folder) {
            post.archive.give_up();
        } else {
            let Err(failure) = follow(&post).await;
            post.archive.give_up();
            post.troubles.begin(Part::History, format!("{}: {failure:#}", post.archive.path.display()));
            if speaks_of_damage(&failure) {
                let (archive, now) = (post.archive.clone(), post.now());
                spawn_blocking(move || archive.set_aside_if_broken(now)).await?;
            }
        }
        sleep(WRITE_EVERY).await;
    }
}

async fn follow(post: &Post) -> Result<Infallible> {
    let (archive, now) = (post.archive.clone(), post.now());
    let last: Vec<_> = post.with(|picture, _| picture.nodes.all().filter_map(|known| known.reading.cloned()).collect());
    let (database, vantage) = on_disk(post, move || archive.open(&last, now)).await?;
    post.archive.at_work_from.send_replace(Some(vantage.map_or(0, |saved| saved.index)));
    let batch = Mutex::new(Batch { vantage, ..Batch::default() });
    let queue = Queue { batch, is_full: Notify::new(), written: Sender::new(vantage) };
    tokio::select! {
        failure = watch(post, vantage.unwrap_or(oldest()), &queue) => failure,
        failure = write(post, database, vantage, &queue) => failure,
    }
}

async fn on_disk<T: Send + 'static>(post: &Post, work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    let mut work = spawn_blocking(work);
    if let Ok(done) = timeout(SLOW_WRITE, &mut work).await {
        return done?;
    }
    post.troubles.begin(Part::History, "its disk is very slow, and the application's readings may be waiting for it");
    work.await?
}

async fn write(
    post: &Post,
    mut database: Database,
    mut saved: Option<Vantage>,
    Queue { batch, is_full, written }: &Queue,
) -> Result<Infallible> {
    let mut may_have_damaged = true;
    loop {
        let mut due = mem::take(&mut *batch.lock().await);
        (due.hearsay, due.vantage) = (post.with(|picture, _| picture.hearsay.take()), due.vantage.or(saved));
        if mem::replace(&mut saved, due.vantage) != due.vantage || !due.hearsay.is_empty() {
            let (archive, now) = (post.archive.clone(), post.now());
            database = on_disk(post, move || archive.write(database, due, now)).await?;
        }
        written.send_replace(saved);
        post.troubles.end(Part::History);
        if may_have_damaged {
            let archive = post.archive.clone();
            let aside = spawn_blocking(move || archive.one_set_aside()).await?;
            may_have_damaged = aside.is_some();
            match aside.map(|it| format!("it was damaged, and is in {}; move or delete that", it.display())) {
                Some(cause) => post.troubles.begin(Part::DamagedHistory, cause),
                None => post.troubles.end(Part::DamagedHistory),
            }
        }
        _ = timeout(WRITE_EVERY, is_full.notified()).await;
    }
}

async fn watch(post: &Post, mut from: Vantage, Queue { batch, is_full, written }: &Queue) -> Result<Infallible> {
    let (Archive { progress, at_work_from, .. }, mut wait) = (&post.archive, Duration::ZERO);
    loop {
        // To date old entries would stop the clock from counting its time off. The first news ends that wait, and so does an
        // acknowledgement that waits for them.
        while (post.clock.is_open() && at_work_from.receiver_count() == 0) || batch.lock().await.is_full() {
            sleep(LOOK_AGAIN_AFTER).await;
        }
        let watch = Watch { from: Some(from), max_entries: PAGE_ITEMS, wait: mem::take(&mut wait) };
        let view = match post.node.call(Request::WatchInbox(watch)).await {
            Ok(Reply::InboxView(view)) => view,
            failure => {
                // A node that is unavailable comes back as a new start, with its backlog.
                progress.send_replace(Progress::Refused);
                at_work_from.send_replace(failure.is_err().then_some(0));
                sleep(WRITE_EVERY).await;
                continue;
            }
        };
        let (now, is_long) = (post.now(), view.items.len() >= LONG_PAGE);
        at_work_from.send_replace(Some(if view.has_lost_track { 0 } else { from.index }));
        if view.missed > 0 {
            warn!("the node gave up {} messages before the post's history had seen them", view.missed);
        }
        let mut batch = batch.lock().await;
        for (sighting, _) in view.items {
            let Entry::Message(message) = sighting.entry else { continue };
            let taken = Taken::of(&message, now);
            if taken.id.flow.class == Class::Reading {
                batch.bytes += message.len + 1;
                match message.body {
                    Some(body) => batch.own.push((taken, body)),
                    None => {
                        let fields =
                            contents_of(post, &message).await?.into_fields().into_iter().take(MOST_FIELDS).collect();
                        batch.large.push((taken, fields));
                    }
                }
            }
        }
        (from, batch.vantage) = (view.next, Some(view.next));
        let (bytes, readings) = (batch.bytes, (batch.own.len() + batch.large.len()) as u64);
        let must_write = batch.is_full();
        drop(batch);
        if bytes > 0 && !is_kept_by_the_node(post, bytes + readings * OVERHEAD_BYTES) {
            is_full.notify_one();
            drop(written.subscribe().wait_for(|&up_to| up_to == Some(from)).await);
        } else if must_write {
            is_full.notify_one();
        }
        let is_at_the_end = !is_long && !must_write;
        at_work_from.send_replace((!is_at_the_end).then_some(from.index));
        progress.send_replace(Progress::Reached(from));
        if is_at_the_end {
            wait = WRITE_EVERY;
        }
    }
}
