//! From the mesh to the broker: the inbox and the reports.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use embermesh_bundle::{Class, MessageId, NodeId};
use embermesh_client::Recorder;
use embermesh_client::json::{self, Base64};
use embermesh_node::api::{self, Claim, Delivery, Entry, MAX_INLINE_BYTES, Position, Read, Reply, Request};
use serde::Serialize;
use serde_json::json;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::packets::Verdict;
use super::session::Broker;
use super::{READER, to_json};
use crate::Post;
use crate::clock::{Moment, date, rfc3339};
use crate::picture::Log;
use crate::troubles::Part as Troubled;

/// Also the most that is published twice after a failure.
const PAGE_ITEMS: usize = 500;
const LONG_POLL: Duration = Duration::from_secs(60);
const RETRY_AFTER: Duration = Duration::from_secs(1);
const LEAST_PART_BYTES: usize = 256;

/// Follows one log.
pub struct Reader {
    post: Post,
    log: Log,
    topic: String,
    /// What the broker has had of the inbox, from which the node settles its doubts after a lost disk.
    recorder: Option<Arc<Mutex<Recorder>>>,
}

/// What was read, and is not yet acknowledged. It outlasts a connection.
pub struct Page {
    items: Vec<Item>,
    next: Position,
}

struct Item {
    topic: String,
    content: Content,
    is_taken: bool,
}

enum Content {
    /// With the moment at which its source accepted it.
    Message(Delivery, Moment),
    Notice(Vec<u8>),
}

/// A whole message, or a part of one that is too large for that.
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
    pub fn new(post: Post, log: Log, topic: &str, recorder: Option<Recorder>) -> Self {
        Self { post, log, topic: topic.to_owned(), recorder: recorder.map(|it| Arc::new(Mutex::new(it))) }
    }

    /// Tells the node how far the broker has got, without taking more. Until then it delivers and expires nothing.
    pub async fn acknowledge(&self) {
        self.read(0).await;
    }

    pub async fn publish_to(&self, broker: &Broker, page: &mut Option<Page>) -> Result<Infallible> {
        loop {
            if page.is_none() {
                *page = self.read(PAGE_ITEMS).await.and_then(|reply| self.page_of(reply));
            }
            let Some(Page { items, next }) = page else {
                sleep(RETRY_AFTER).await;
                continue;
            };
            let has_bodies = self.publish(broker, items).await?;
            if items.iter().all(|item| item.is_taken) {
                self.post.troubles.end(Troubled::Publishing(self.log));
                self.record(*next).await;
                self.post.with(|picture, _| picture.bookmarks.insert(self.log, *next));
                *page = None;
                // A lost bookmark costs repeats. Waiting for a full disk would stop the one thing that can empty it.
                let _ = self.post.save().await;
            } else {
                page.take_if(|_| !has_bodies);
                broker.forget_refusals();
                sleep(RETRY_AFTER).await;
            }
        }
    }

    async fn read(&self, max_entries: usize) -> Option<Reply> {
        let from = self.post.with(|picture, _| picture.bookmarks.get(&self.log).copied());
        let read = Read { from, max_entries, wait: LONG_POLL };
        // To turn the bridge on is to hand it the logs. After that it does not take them back from anybody.
        let reader =
            api::Reader { name: READER.into(), claim: if from.is_none() { Claim::TakeOver } else { Claim::Own } };
        let request = if self.log == Log::Inbox {
            Request::ReadInboxAs(reader, read)
        } else {
            Request::ReadReportsAs(reader, read)
        };
        let reply = self.post.node.call(request).await.ok()?;
        match &reply {
            Reply::Refused(refusal) => self.post.troubles.begin(Troubled::Reading(self.log), refusal),
            _ => self.post.troubles.end(Troubled::Reading(self.log)),
        }
        if let (Reply::Inbox(page), Some(recorder)) = (&reply, &self.recorder) {
            let wanted = recorder.lock().await.handle_page(from, page);
            if let Some(record) = wanted {
                self.post.node.call(Request::PresentRecord(Box::new(record))).await.ok()?;
            }
        }
        Some(reply)
    }

    /// A record that missed a save notices, and then vouches for less.
    async fn record(&self, position: Position) {
        let Some(recorder) = self.recorder.clone() else { return };
        let mut recorder = recorder.lock_owned().await;
        match spawn_blocking(move || recorder.save(position)).await {
            Ok(Err(failure)) => self.post.troubles.begin(Troubled::Record, failure),
            _ => self.post.troubles.end(Troubled::Record),
        }
    }

    fn page_of(&self, reply: Reply) -> Option<Page> {
        let item = |kind: &str, node: NodeId, content| Item {
            topic: format!("{}/{kind}/{node}", self.topic),
            content,
            is_taken: false,
        };
        match reply {
            Reply::Inbox(page) => {
                let now = self.post.now();
                let items = page.items.into_iter().map(|(entry, _)| match entry {
                    Entry::Message(message) => {
                        let (flow, accepted) = (message.id.flow, now.minus(message.age));
                        item(flow.class.name(), flow.source, Content::Message(message, accepted))
                    }
                    Entry::Skipped(id) => {
                        item("skipped", id.flow.source, Content::Notice(to_json(&json!({ "id": id, "skipped": true }))))
                    }
                });
                Some(Page { items: items.collect(), next: page.next })
            }
            Reply::Reports(page) => {
                let items = page.items.into_iter().map(|report| {
                    let json::Report { id, outcome, .. } = report.into();
                    item("report", id.flow.destination, Content::Notice(to_json(&Outcome { id, outcome })))
                });
                Some(Page { items: items.collect(), next: page.next })
            }
            _ => None,
        }
    }

    /// Publishes what the broker has not taken yet. Returns false if the node no longer has a body to hand.
    async fn publish(&self, broker: &Broker, items: &mut [Item]) -> Result<bool> {
        // A payload larger than any before it goes alone, so that nothing passes it if it has to be split.
        let (mut under_way, mut largest_taken) = (Vec::new(), 0);
        for item in items.iter_mut().filter(|item| !item.is_taken) {
            let whole = match &item.content {
                Content::Message(message, at) => message.body.as_ref().map(|body| self.part(message, *at, None, body)),
                Content::Notice(payload) => Some(payload.clone()),
            };
            let whole = whole.filter(|payload| broker.may_fit(&item.topic, payload));
            let sent = whole.map(|payload| (payload.len(), broker.publish(&item.topic, payload)));
            let sent = match sent {
                Some((bytes, sent)) if bytes <= largest_taken => {
                    under_way.push((item, sent));
                    continue;
                }
                alone => alone,
            };
            for (item, sent) in under_way.drain(..) {
                self.note(item, sent.await?);
            }
            let mut verdict = Verdict::TooLarge;
            if let Some((bytes, sent)) = sent {
                verdict = sent.await?;
                largest_taken = if verdict.is_taken() { bytes } else { largest_taken };
            }
            if let (Content::Message(message, at), Verdict::TooLarge) = (&item.content, verdict) {
                let Some(on_parts) = self.publish_parts(broker, &item.topic, message, *at).await? else {
                    return Ok(false);
                };
                verdict = on_parts;
            }
            self.note(item, verdict);
        }
        for (item, sent) in under_way {
            self.note(item, sent.await?);
        }
        Ok(true)
    }

    /// Halves the parts until the broker takes them.
    async fn publish_parts(
        &self,
        broker: &Broker,
        topic: &str,
        message: &Delivery,
        at: Moment,
    ) -> Result<Option<Verdict>> {
        let (mut offset, mut max_bytes) = (0, MAX_INLINE_BYTES as usize);
        loop {
            let request = Request::ReadBody { id: message.id, offset, max_bytes };
            let Ok(Reply::Body(body)) = self.post.node.call(request).await else { return Ok(None) };
            match broker.publish(topic, self.part(message, at, Some(offset), &body)).await? {
                Verdict::TooLarge if max_bytes > LEAST_PART_BYTES => max_bytes /= 2,
                verdict if verdict.is_taken() && offset + (max_bytes as u64) < message.len => {
                    offset += max_bytes as u64
                }
                verdict => return Ok(Some(verdict)),
            }
        }
    }

    fn note(&self, item: &mut Item, verdict: Verdict) {
        let (troubles, topic) = (&self.post.troubles, &item.topic);
        item.is_taken = verdict.is_taken();
        match (verdict, &item.content) {
            (Verdict::Taken, Content::Message(message, _)) => troubles.end(Troubled::Unheard(message.id.flow.class)),
            (Verdict::Unheard, Content::Message(message, _)) => {
                troubles
                    .begin(Troubled::Unheard(message.id.flow.class), format!("the broker drops {topic}: {verdict}"));
            }
            (Verdict::Taken | Verdict::Unheard, Content::Notice(_)) => {}
            _ => troubles.begin(Troubled::Publishing(self.log), format!("the broker refuses {topic}: {verdict}")),
        }
    }

    fn part(&self, message: &Delivery, accepted: Moment, offset: Option<u64>, body: &[u8]) -> Vec<u8> {
        let text = str::from_utf8(body).ok().filter(|_| offset.is_none());
        to_json(&Part {
            id: message.id,
            source: message.id.flow.source,
            class: message.id.flow.class,
            observed_at: rfc3339(date(self.post.now().since(accepted))),
            hops: message.hops,
            bytes: message.len,
            offset,
            text,
            base64: text.is_none().then(|| Base64(body.to_vec())),
        })
    }
}
