//! Watches the inbox and the reports, whoever reads them and even if nobody does.
//!
//! A vantage is saved with all that was learnt before it. So after a crash the post sees again what it had not saved.
//! The node may delete an entry once it is acknowledged, so an acknowledgement waits until alerts and pictures are saved.

pub mod alerts;
pub mod hang;
pub mod readings;

use std::io;
use std::time::Duration;

use anyhow::Result;
use embermesh_api::{Delivery, Entry, Position, Reply, Request, Vantage, Watch};
use embermesh_bundle::{Class, MessageId};
use futures_util::future::BoxFuture;
use tokio::time::{Instant, sleep, timeout};

use self::hang::unless_hung;
use crate::Post;
use crate::picture::Log;
use crate::picture::files::{File, Image};
use crate::picture::nodes::Heard;
use crate::picture::rules::Evidence;
use crate::troubles::Part;

const PAGE_ITEMS: usize = 1000;
const LONG_POLL: Duration = Duration::from_secs(60);
const RETRY_AFTER: Duration = Duration::from_secs(1);
const WRITE_AGAIN_AFTER: Duration = Duration::from_secs(5);
/// A picture is held in memory while it is copied, and a browser must do the same.
const MAX_PICTURE_BYTES: u64 = 32 << 20;
const CHUNK_BYTES: usize = 256 << 10;
/// A folder that hangs must not stop the application.
pub(crate) const HOLD_AT_MOST: Duration = Duration::from_secs(10);

/// How much of the inbox the post has kept.
#[derive(Clone, Copy, Default)]
pub enum Progress {
    /// It has yet to see all that was there at this start.
    #[default]
    Starting,
    Reached(Vantage),
    /// It cannot watch now, and is not waited for.
    Refused,
}

/// What to wait for before `position` is presented, if anything.
pub fn until_kept(post: &Post, position: Position) -> Option<BoxFuture<'static, ()>> {
    let is_kept = move |progress: &Progress, is_behind: fn(Vantage, Position) -> bool| match *progress {
        Progress::Starting => false,
        Progress::Reached(vantage) => !is_behind(vantage, position),
        Progress::Refused => true,
    };
    let watchers =
        [(&post.progress, Vantage::is_behind as fn(_, _) -> _), (&post.alerts_progress, Vantage::is_behind_alerts)];
    if watchers.iter().all(|&(progress, is_behind)| is_kept(&progress.borrow(), is_behind)) {
        return None;
    }
    let watchers = watchers.map(|(progress, is_behind)| (progress.subscribe(), is_behind));
    let all = async move {
        for (mut progress, is_behind) in watchers {
            drop(progress.wait_for(|progress| is_kept(progress, is_behind)).await);
        }
    };
    Some(Box::pin(async move { _ = timeout(HOLD_AT_MOST, all).await }))
}

pub async fn follow(post: Post, log: Log) -> Result<()> {
    let (mut has_caught_up, mut unwritten) = (false, Unwritten { due: (log == Log::Inbox).then(Instant::now) });
    let note = |progress| _ = (log == Log::Inbox).then(|| post.progress.send_replace(progress));
    loop {
        unwritten.retry(&post).await;
        let from = post.with(|picture, _| picture.vantages.get(&log).copied());
        // With no vantage, a watch passes over what is acknowledged. So the first is fetched and saved at once.
        let wait = if has_caught_up { unwritten.time_to_retry().unwrap_or(LONG_POLL) } else { Duration::ZERO };
        let (watch, mut must_save) = (Watch { from, max_entries: PAGE_ITEMS, wait }, from.is_none());
        let request = if log == Log::Inbox { Request::WatchInbox(watch) } else { Request::WatchReports(watch) };
        let (next, missed) = match post.node.call(request).await {
            Ok(Reply::InboxView(view)) => {
                has_caught_up |= view.items.is_empty();
                let messages = view.items.iter().filter_map(|(sighting, _)| match &sighting.entry {
                    Entry::Message(message) => Some((message, sighting.in_doubt)),
                    Entry::Skipped(_) => None,
                });
                let (messages, now): (Vec<_>, _) = (messages.collect(), post.now());
                post.with(|picture, _| {
                    messages.iter().for_each(|&(message, in_doubt)| picture.hear(message, in_doubt, now));
                });
                for &(reading, in_doubt) in messages.iter().filter(|(it, _)| it.id.flow.class == Class::Reading) {
                    if reading.body.is_none() {
                        let evidence =
                            Evidence::Own { contents: &readings::contents_of(&post, reading).await?, in_doubt };
                        post.with(|picture, _| picture.judge(&Heard::of(reading, now), evidence, None, now));
                    }
                }
                must_save |= post.with(|picture, _| !picture.alerts.changed().is_empty());
                must_save |= messages.iter().any(|(it, _)| it.id.flow.class == Class::Alert || is_file(it));
                for (message, possible_repeat) in messages.into_iter().filter(|(message, _)| is_file(message)) {
                    // One that was in doubt may have been listed when only part of it had come.
                    if post.with(|picture, _| picture.files.get(message.id).is_none_or(|file| file.image.is_none())) {
                        let kept = keep_picture(&post, message.into()).await;
                        let (mut heard, is_unwritten) = (Heard::of(message, now), matches!(kept, Some(Err(_))));
                        is_unwritten.then(|| unwritten.retry_later());
                        let image = kept.and_then(Result::ok);
                        post.with(|picture, _| {
                            heard.place = picture.nodes.place_at(heard.id.flow.source, heard.at);
                            picture.files.add(File { heard, possible_repeat, image, is_unwritten })
                        });
                    }
                }
                (view.next, view.missed)
            }
            Ok(Reply::ReportsView(view)) => {
                has_caught_up = true;
                post.with(|picture, _| view.items.iter().for_each(|(report, _)| picture.learn(report)));
                (view.next, view.missed)
            }
            failure => {
                // A node that is unavailable comes back as a new start.
                has_caught_up = false;
                note(if failure.is_ok() { Progress::Refused } else { Progress::Starting });
                sleep(RETRY_AFTER).await;
                continue;
            }
        };
        post.with(|picture, _| {
            picture.missed += missed;
            picture.vantages.insert(log, next);
        });
        if must_save {
            // The post's troubles name a failure, and the application must go on through it.
            let _ = unless_hung(&post, post.save()).await;
        }
        if has_caught_up {
            note(Progress::Reached(next));
        }
    }
}

/// A small photograph may well be sent as a reading or an alert.
fn is_file(message: &Delivery) -> bool {
    message.id.flow.class == Class::Bulk || message.body.as_deref().is_none_or(|body| Image::of(body).is_some())
}

/// The pictures that the post's folder could not take. They are tried again for as long as the node has them.
struct Unwritten {
    due: Option<Instant>,
}

impl Unwritten {
    fn retry_later(&mut self) {
        self.due.get_or_insert_with(|| Instant::now() + WRITE_AGAIN_AFTER);
    }

    fn time_to_retry(&self) -> Option<Duration> {
        self.due.map(|due| due.saturating_duration_since(Instant::now()))
    }

    async fn retry(&mut self, post: &Post) {
        if self.due.take_if(|due| *due <= Instant::now()).is_none() {
            return;
        }
        while let Some((id, len)) = post.with(|picture, _| picture.files.first_unwritten()) {
            let kept = keep_picture(post, Body { id, len, start: Vec::new() }).await;
            let Ok(image) = kept.transpose() else { return self.retry_later() };
            post.with(|picture, _| picture.files.settle(id, image));
        }
    }
}

/// A message's body, of which only the start may be at hand.
struct Body {
    id: MessageId,
    len: u64,
    start: Vec<u8>,
}

impl From<&Delivery> for Body {
    fn from(message: &Delivery) -> Self {
        Self { id: message.id, len: message.len, start: message.body.clone().unwrap_or_default() }
    }
}

/// A message's body, as far as the node has it and `wants_more` says of what has come.
async fn fetch(post: &Post, message: impl Into<Body>, wants_more: impl Fn(&[u8]) -> bool) -> Vec<u8> {
    let Body { id, len, start: mut body } = message.into();
    while (body.len() as u64) < len && (body.is_empty() || wants_more(&body)) {
        let request = Request::ReadBody { id, offset: body.len() as u64, max_bytes: CHUNK_BYTES };
        match post.node.call(request).await {
            Ok(Reply::Body(chunk)) if !chunk.is_empty() => body.extend(chunk),
            Ok(_) => break,
            Err(_) => sleep(RETRY_AFTER).await,
        }
    }
    body
}

/// `None` if it is no picture, is too large or is gone.
async fn keep_picture(post: &Post, message: Body) -> Option<io::Result<Image>> {
    let Body { id, len, .. } = message;
    let room = post.picture_bytes.checked_sub(len).filter(|_| len <= MAX_PICTURE_BYTES)?;
    let body = fetch(post, message, |body| Image::media_type_of(body).is_some()).await;
    let image = Image::of(&body).filter(|_| body.len() as u64 == len)?;
    let others = post.with(|picture, _| picture.files.keep_within(room));
    let keep = async { post.pictures.keep_only(others).await.and(post.pictures.put(id.to_string(), body).await) };
    let kept = unless_hung(post, keep).await.unwrap_or(Err(io::ErrorKind::TimedOut.into()));
    match &kept {
        Ok(()) => post.troubles.end(Part::Pictures),
        Err(failure) => post.troubles.begin(Part::Pictures, failure),
    }
    Some(kept.map(|()| image))
}
