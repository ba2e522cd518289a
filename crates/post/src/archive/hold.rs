//! Holds an acknowledgement back for as long as the history is at work on its readings, unless something urgent waits too.

use std::time::Duration;

use embermesh_api::{Entry, Position, Reply, Request, Sighting, Watch};
use futures_util::future::{BoxFuture, OptionFuture};
use tokio::time::{Instant, sleep, timeout};

use crate::Post;
use crate::follow::{self, Progress};
use crate::troubles::Part;

/// It does not wait at all for a history that is in trouble.
const URGENT_WAITS_AT_MOST: Duration = Duration::from_secs(10);
const LOOK_FOR_URGENT_EVERY: Duration = Duration::from_millis(250);
const URGENT_AT_ONCE: usize = 100;
/// Its caller has left long before, and has asked again.
const ABANDONED_AFTER: Duration = Duration::from_secs(3600);

/// What to wait for before `position` is presented, if anything. That includes the brief wait for all of the post's watchers.
pub fn until_written(post: &Post, position: Position) -> Option<BoxFuture<'static, ()>> {
    let is_seen = move |progress: &Progress| match *progress {
        Progress::Reached(vantage) => !vantage.is_behind(position),
        Progress::Starting | Progress::Refused => true,
    };
    // A position from an earlier start counts the same entries.
    let is_written = move |from: &Option<u64>| from.is_none_or(|from| from >= position.page_end);
    let kept = follow::until_kept(post, position);
    if kept.is_none() && is_seen(&post.archive.progress.borrow()) && is_written(&post.archive.at_work_from.borrow()) {
        return None;
    }
    let (post, began) = (post.clone(), Instant::now());
    Some(Box::pin(async move {
        OptionFuture::from(kept).await;
        let written = async {
            _ = timeout(follow::HOLD_AT_MOST, post.archive.progress.subscribe().wait_for(is_seen)).await;
            _ = post.archive.at_work_from.subscribe().wait_for(is_written).await;
        };
        tokio::select! {
            () = written => {}
            () = until_urgent_waits(&post, began) => {}
        }
    }))
}

/// An alert or a task counts until it is acknowledged, since its receipt and the next task both wait for that.
async fn until_urgent_waits(post: &Post, began: Instant) {
    let is_waiting = |it: &Sighting| matches!(it.entry, Entry::Message(_)) && !it.in_doubt && !it.is_acknowledged;
    while began.elapsed() < URGENT_WAITS_AT_MOST && !post.troubles.has(Part::History) {
        sleep(LOOK_FOR_URGENT_EVERY).await;
    }
    let mut from = None;
    while began.elapsed() < ABANDONED_AFTER {
        let watch = Watch { from, max_entries: URGENT_AT_ONCE, wait: Duration::ZERO };
        match post.node.call(Request::WatchUrgent(watch)).await {
            Ok(Reply::InboxView(view)) if !view.items.iter().any(|(it, _)| is_waiting(it)) => {
                from = Some(view.next);
                if view.items.is_empty() {
                    sleep(LOOK_FOR_URGENT_EVERY).await;
                }
            }
            _ => return,
        }
    }
}
