//! Reads the numbers in the inbox's readings, and goes back over them for a rule that this post learns of late.

use std::time::Duration;

use anyhow::Result;
use embermesh_api::{Delivery, Entry, Reply, Request, Vantage, Watch};
use embermesh_bundle::{Class, Epoch};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::{PAGE_ITEMS, RETRY_AFTER, fetch};
use crate::Post;
use crate::clock::Moment;
use crate::picture::fields::{Contents, MOST_READ_BYTES};
use crate::picture::files::Image;
use crate::picture::nodes::Heard;
use crate::picture::rules::Evidence;

const GLIMPSES_GATHER_FOR: Duration = Duration::from_millis(100);

/// A vantage that is of no start has the node show all that it still has.
pub fn oldest() -> Vantage {
    Vantage { epoch: Epoch::new(0), index: u64::MAX, doubts: 0 }
}

/// A large reading is fetched, and is read on another thread, since the node shares this one.
pub async fn contents_of(post: &Post, reading: &Delivery) -> Result<Contents> {
    if let Some(body) = &reading.body {
        return Ok(Contents::of(body, reading.len));
    }
    let is_no_picture = |body: &[u8]| Image::media_type_of(body).is_none();
    let (body, len) = (fetch(post, reading, |it| it.len() < MOST_READ_BYTES && is_no_picture(it)).await, reading.len);
    Ok(if is_no_picture(&body) { spawn_blocking(move || Contents::of(&body, len)).await? } else { Contents::default() })
}

/// A full store keeps no reading from the rules, and no alert from the pagers.
pub async fn hear_glimpses(post: Post) -> Result<()> {
    loop {
        match post.node.call(Request::TakeGlimpses).await {
            Ok(Reply::Glimpses(all)) if !all.is_empty() => {
                post.clock.fix();
                post.with(|picture, now| all.iter().for_each(|message| picture.hear(message, false, now)));
                sleep(GLIMPSES_GATHER_FOR).await;
            }
            _ => sleep(RETRY_AFTER).await,
        }
    }
}

pub async fn judge_arrears(post: Post) -> Result<()> {
    loop {
        let first = post.with(|picture, _| picture.rules.arrears.iter().next().map(|(rule, &at)| (rule.clone(), at)));
        match first {
            Some((rule, added)) if judge_since(&post, &rule, added).await? => {
                post.with(|picture, _| picture.rules.arrears.remove(&rule));
            }
            _ => sleep(RETRY_AFTER).await,
        }
    }
}

/// Returns whether it got to the end of the inbox.
async fn judge_since(post: &Post, rule: &str, added: Moment) -> Result<bool> {
    let mut from = oldest();
    loop {
        let watch = Watch { from: Some(from), max_entries: PAGE_ITEMS, wait: Duration::ZERO };
        let Ok(Reply::InboxView(view)) = post.node.call(Request::WatchInbox(watch)).await else { return Ok(false) };
        let now = post.now();
        for (sighting, _) in &view.items {
            if let Entry::Message(reading) = &sighting.entry
                && reading.id.flow.class == Class::Reading
                && now.minus(reading.age).plus(reading.prior_age.unwrap_or_default()) >= added
            {
                let contents = &contents_of(post, reading).await?;
                let evidence = Evidence::Own { contents, in_doubt: sighting.in_doubt };
                post.with(|picture, _| picture.judge(&Heard::of(reading, now), evidence, Some(rule), now));
            }
        }
        if view.next == from {
            return Ok(true);
        }
        from = view.next;
    }
}
