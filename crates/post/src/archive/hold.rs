//! Holds an acknowledgement back for as long as the history is at work on its readings, unless something urgent waits behind it.

use std::time::Duration;

use embermesh_api::{Position, Reply, Request, Vantage, Watch};
use futures_util::future::{BoxFuture, OptionFuture};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{Post, follow};

const URGENT_WAITS_AT_MOST: Duration = Duration::from_secs(10);
const LOOK_FOR_URGENT_EVERY: Duration = Duration::from_secs(1);
/// Its caller has left long before, and has asked again.
const ABANDONED_AFTER: Duration = Duration::from_secs(3600);

/// What to wait for before `position` is presented, if anything. That includes the brief wait for all of the post's watchers.
pub fn until_written(post: &Post, position: Position) -> Option<BoxFuture<'static, ()>> {
    // A position from an earlier start counts the same entries.
    let is_written = move |from: &Option<u64>| from.is_none_or(|from| from >= position.page_end);
    let seen = follow::until_kept(post, position);
    if seen.is_none() && is_written(&post.archive.at_work_from.borrow()) {
        return None;
    }
    let (post, began) = (post.clone(), Instant::now());
    Some(Box::pin(async move {
        OptionFuture::from(seen).await;
        let mut at_work_from = post.archive.at_work_from.subscribe();
        tokio::select! {
            _ = at_work_from.wait_for(is_written) => {}
            () = until_urgent_follows(&post, position, began) => {}
        }
    }))
}

/// Ends once the inbox has an alert or a task that the application has not been handed.
async fn until_urgent_follows(post: &Post, position: Position, began: Instant) {
    sleep_until(began + URGENT_WAITS_AT_MOST).await;
    let place = position.reach();
    let mut from = Vantage { epoch: place.epoch, index: place.index, doubts: 0 };
    while began.elapsed() < ABANDONED_AFTER {
        let watch = Watch { from: Some(from), max_entries: 1, wait: Duration::ZERO };
        match post.node.call(Request::WatchUrgent(watch)).await {
            Ok(Reply::InboxView(view)) if view.items.iter().all(|(it, _)| it.in_doubt || it.is_acknowledged) => {
                from = view.next;
                if view.items.is_empty() {
                    sleep(LOOK_FOR_URGENT_EVERY).await;
                }
            }
            _ => return,
        }
    }
}
