//! From the mesh to the broker: the inbox and the reports.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use embermesh_bundle::{Class, MessageId, NodeId};
use embermesh_client::json::{self, Base64};
use embermesh_node::api::{Delivery, Entry, MAX_INLINE_BYTES, Position, Read, Reply, Request};
use futures_util::future::try_join_all;
use serde::Serialize;
use tokio::time::sleep;

use super::session::Broker;
use crate::Post;
use crate::clock::{date, rfc3339};
use crate::picture::Log;

/// Also the most that is published twice after a failure.
const PAGE_ITEMS: usize = 500;
const LONG_POLL: Duration = Duration::from_secs(60);
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Follows one log.
pub struct Reader {
    post: Post,
    log: Log,
    topic: String,
    /// Read, and not yet acknowledged by the broker. It may have some, so the page must not go back to expire.
    page: Option<Reply>,
}

/// A whole message, or 64 KiB of a larger one.
#[derive(Serialize)]
struct Part<'a> {
    id: MessageId,
    source: NodeId,
    class: Class,
    observed_at: String,
    hops: u8,
    bytes: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    offset: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    text: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    base64: Option<Base64>,
}

#[derive(Serialize)]
struct Outcome {
    id: MessageId,
    #[serde(flatten)]
    outcome: json::Outcome,
}

impl Reader {
    pub fn new(post: Post, log: Log, topic: &str) -> Self {
        Self { post, log, topic: topic.to_owned(), page: None }
    }

    /// Tells the node how far the broker has got, without taking more. Until then it delivers and expires nothing.
    pub async fn acknowledge(&self) {
        if self.page.is_none() {
            self.read(0).await;
        }
    }

    pub async fn publish_to(&mut self, broker: &Broker) -> Result<Infallible> {
        loop {
            if self.page.is_none() {
                self.page = self.read(PAGE_ITEMS).await;
            }
            let next = match &self.page {
                Some(Reply::Inbox(page)) => self.publish_entries(broker, &page.items).await?.then_some(page.next),
                Some(Reply::Reports(page)) => {
                    let sent = page.items.iter().map(|item| {
                        let json::Report { id, outcome, .. } = item.clone().into();
                        let topic = format!("{}/report/{}", self.topic, id.flow.destination);
                        broker.publish(&topic, &to_json(&Outcome { id, outcome }))
                    });
                    try_join_all(sent).await.map(|_| Some(page.next))?
                }
                _ => None,
            };
            self.page = None;
            let Some(next) = next else {
                sleep(RETRY_AFTER).await;
                continue;
            };
            self.post.with(|picture, _| picture.bookmarks.insert(self.log, next));
            // A lost bookmark costs repeats. Waiting for a full disk would stop the one thing that can empty it.
            let _ = self.post.save().await;
        }
    }

    async fn read(&self, max_entries: usize) -> Option<Reply> {
        let from = self.post.with(|picture, _| picture.bookmarks.get(&self.log).copied());
        let read = Read { from, max_entries, wait: LONG_POLL };
        let request = if self.log == Log::Inbox { Request::ReadInbox(read) } else { Request::ReadReports(read) };
        self.post.node.call(request).await.ok()
    }

    /// Returns false if the node no longer has a body to hand, so that the page must be read again.
    async fn publish_entries(&self, broker: &Broker, entries: &[(Entry, Position)]) -> Result<bool> {
        let mut sent = Vec::new();
        for (entry, _) in entries {
            let (Entry::Message(Delivery { id, .. }) | Entry::Skipped(id)) = entry;
            let topic = |kind: &str| format!("{}/{kind}/{}", self.topic, id.flow.source);
            let Entry::Message(message) = entry else {
                sent.push(broker.publish(&topic("skipped"), &to_json(&serde_json::json!({ "id": id }))));
                continue;
            };
            let topic = topic(id.flow.class.name());
            if let Some(body) = &message.body {
                sent.push(broker.publish(&topic, &part(message, None, body)));
                continue;
            }
            for offset in (0..message.len).step_by(MAX_INLINE_BYTES as usize) {
                let request = Request::ReadBody { id: *id, offset, max_bytes: MAX_INLINE_BYTES as usize };
                let Ok(Reply::Body(body)) = self.post.node.call(request).await else { return Ok(false) };
                broker.publish(&topic, &part(message, Some(offset), &body)).await?;
            }
        }
        try_join_all(sent).await.map(|_| true)
    }
}

fn part(message: &Delivery, offset: Option<u64>, body: &[u8]) -> Vec<u8> {
    let text = str::from_utf8(body).ok().filter(|_| offset.is_none());
    to_json(&Part {
        id: message.id,
        source: message.id.flow.source,
        class: message.id.flow.class,
        observed_at: rfc3339(date(message.age)),
        hops: message.hops,
        bytes: message.len,
        offset,
        text,
        base64: text.is_none().then(|| Base64(body.to_vec())),
    })
}

pub fn to_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("payloads have only keys that JSON can write")
}
