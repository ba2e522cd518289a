//! Watches for alerts alone, so that they reach the picture however far behind a backlog has left the rest.

use std::time::Duration;

use anyhow::Result;
use embermesh_api::{Entry, Reply, Request, Watch};
use embermesh_bundle::Class;
use tokio::time::sleep;

use super::hang::unless_hung;
use super::{LONG_POLL, PAGE_ITEMS, Progress, RETRY_AFTER};
use crate::Post;
use crate::picture::Log;

pub async fn follow(post: Post) -> Result<()> {
    let (mut from, mut wait) = (post.with(|picture, _| picture.vantages.get(&Log::Inbox).copied()), Duration::ZERO);
    loop {
        let view = match post.node.call(Request::WatchUrgent(Watch { from, max_entries: PAGE_ITEMS, wait })).await {
            Ok(Reply::InboxView(view)) => view,
            failure => {
                post.alerts_progress.send_replace(if failure.is_ok() { Progress::Refused } else { Progress::Starting });
                wait = Duration::ZERO;
                sleep(RETRY_AFTER).await;
                continue;
            }
        };
        let alerts = view.items.iter().filter_map(|(sighting, _)| match &sighting.entry {
            Entry::Message(alert) if alert.id.flow.class == Class::Alert => Some((alert, sighting.in_doubt)),
            _ => None,
        });
        if post.with(|picture, now| alerts.map(|(alert, in_doubt)| picture.hear(alert, in_doubt, now)).count()) > 0 {
            // The post's troubles name a failure, and the application must go on through it.
            let _ = unless_hung(&post, post.save()).await;
        }
        from = Some(view.next);
        if view.items.is_empty() || !wait.is_zero() {
            wait = LONG_POLL;
            post.alerts_progress.send_replace(Progress::Reached(view.next));
        }
    }
}
