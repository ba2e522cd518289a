//! Publications from between a post's subscription and its claim.
//!
//! They are an earlier post's to send, but a claim that was cleared leaves no sign of whether there is one. So this post
//! listens for the replies, and gives those that do not come.

use std::time::Duration;

use anyhow::Result;
use axum::http::StatusCode;
use embermesh_client::json::Problem;
use embermesh_daemon::http::Failure;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::session::Broker;
use super::to_json;
use crate::Post;

const REPLY_AWAITED: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(500);
const MOST_LEFT: usize = 100_000;
/// It keeps the rows small.
const MOST_KEY_BYTES: usize = 1024;

pub fn leave(post: &Post, payload: &[u8]) {
    post.with(|picture, now| {
        let key = key_in(payload).filter(|_| picture.intake.left.len() < MOST_LEFT);
        key.into_iter().for_each(|key| picture.intake.left.insert(key, now));
    });
}

pub fn hear_reply(post: &Post, payload: &[u8]) {
    key_in(payload).and_then(|key| post.with(|picture, _| picture.intake.left.remove(&key)));
}

/// Returns once the post has heard its claim on `root`, and all that it left has had a reply.
pub async fn answer_the_rest(post: &Post, broker: &Broker, root: &String) -> Result<()> {
    let topic = format!("{root}/reply");
    while post.with(|picture, _| picture.intake.unclaimed.contains_key(root) || !picture.intake.left.is_empty()) {
        sleep(LOOK_EVERY).await;
        let due: Vec<_> = post.with(|picture, now| {
            let due = picture.intake.left.iter().filter(|&(_, &at)| at > now || now.since(at) >= REPLY_AWAITED);
            due.map(|(key, _)| key.clone()).collect()
        });
        let why = "it was published before this post had claimed the topic, so an earlier post may have sent it";
        let sent: Vec<_> = due.iter().map(|key| broker.publish(&topic, to_json(&in_doubt(Some(key), why)))).collect();
        for (key, sent) in due.iter().zip(sent) {
            sent.await?;
            post.with(|picture, _| picture.intake.left.remove(key));
        }
    }
    broker.unsubscribe(&topic).await.map(drop)
}

pub fn in_doubt(key: Option<&String>, why: &str) -> Value {
    json!({ "key": key, "refused": Problem::from(Failure::new(StatusCode::CONFLICT, "in_doubt", why)) })
}

fn key_in(payload: &[u8]) -> Option<String> {
    #[derive(Deserialize)]
    struct Keyed {
        key: String,
    }
    let keyed = serde_json::from_slice(crate::without_byte_order_mark(payload));
    keyed.ok().map(|Keyed { key }| key).filter(|key| key.len() <= MOST_KEY_BYTES)
}
