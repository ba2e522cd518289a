//! From the mesh to the broker: the inbox and the reports.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use embermesh_bundle::{Class, FlowId, MessageId, NodeId, Ranges};
use embermesh_client::Recorder;
use embermesh_client::json::{self, Base64};
use embermesh_node::api::{
    self, Claim, Delivery, Entry, MAX_INLINE_BYTES, Position, Read, Reply, Request, Sighting, Vantage, View, Watch,
};
use serde::Serialize;
use serde_json::json;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};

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
    may_drop: Vec<Class>,
    /// Messages that a subscriber has had, behind one that waits for a subscriber. They are not published again.
    ahead: BTreeMap<FlowId, Ranges>,
    /// How far the search for such messages has got.
    vantage: Option<Vantage>,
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
    /// Of an entry of the inbox.
    id: Option<MessageId>,
    /// What acknowledges it. An item that was only watched has none.
    next: Option<Position>,
    verdict: Option<Verdict>,
}

impl Item {
    fn is_taken(&self) -> bool {
        self.verdict == Some(Verdict::Taken)
    }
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
    pub fn new(post: Post, log: Log, topic: &str, may_drop: Vec<Class>, recorder: Option<Recorder>) -> Self {
        let recorder = recorder.map(|it| Arc::new(Mutex::new(it)));
        Self { post, log, topic: topic.to_owned(), may_drop, ahead: BTreeMap::new(), vantage: None, recorder }
    }

    /// Tells the node how far the broker has got, without taking more. Until then it delivers and expires nothing.
    pub async fn acknowledge(&self) {
        self.read(0).await;
    }

    pub async fn publish_to(&mut self, broker: &Broker, page: &mut Option<Page>) -> Result<Infallible> {
        loop {
            if page.is_none() {
                *page = self.read(PAGE_ITEMS).await.and_then(|reply| self.page_of(reply));
            }
            let Some(Page { items, next }) = page else {
                sleep(RETRY_AFTER).await;
                continue;
            };
            let has_bodies = self.publish(broker, items).await?;
            if items.iter().all(Item::is_taken) {
                self.post.troubles.end(Troubled::Publishing(self.log));
                (self.log == Log::Inbox).then(|| self.post.troubles.end(Troubled::Unheard));
                if items.is_empty() {
                    (self.ahead, self.vantage) = Default::default();
                }
                self.pass(items, *next).await;
                *page = None;
            } else if items.iter().any(|item| item.verdict == Some(Verdict::Unheard)) {
                // Nobody has had it, so it goes back to the node, which will not serve it once its lifetime is over.
                let (taken, rest) = items.split_at(items.iter().take_while(|item| item.is_taken()).count());
                self.note_ahead(rest);
                if let Some(next) = taken.last().and_then(|item| item.next) {
                    self.pass(taken, next).await;
                }
                *page = None;
                self.publish_ahead(broker).await?;
            } else {
                page.take_if(|_| !has_bodies);
                broker.forget_refusals();
                sleep(RETRY_AFTER).await;
            }
        }
    }

    /// The next read acknowledges these items.
    async fn pass(&mut self, items: &[Item], next: Position) {
        for id in items.iter().filter_map(|item| item.id) {
            self.ahead.entry(id.flow).and_modify(|had| had.remove(id.seq..id.seq + 1));
        }
        self.record(next).await;
        self.post.with(|picture, _| picture.bookmarks.insert(self.log, next));
        // A lost bookmark costs repeats. Waiting for a full disk would stop the one thing that can empty it.
        let _ = self.post.save().await;
    }

    /// For a while, offers the alerts and readings that are behind a message which nobody has subscribed to.
    ///
    /// A position acknowledges all before it, so their receipts have to wait, but their subscribers need not.
    async fn publish_ahead(&mut self, broker: &Broker) -> Result<()> {
        let until = Instant::now() + RETRY_AFTER;
        while let Some(wait) = until.checked_duration_since(Instant::now()) {
            let Some(view) = self.take_in_hand(wait).await else { break };
            let may_overtake = |entry: &Entry| matches!(entry, Entry::Message(it) if it.body.is_some() && it.id.flow.class != Class::Task);
            let entries = view.items.into_iter().filter(|(seen, _)| !seen.in_doubt && may_overtake(&seen.entry));
            let mut items: Vec<_> = entries.map(|(seen, _)| self.item_of(seen.entry, None)).collect();
            self.vantage = Some(view.next);
            self.publish(broker, &mut items).await?;
            self.note_ahead(&items);
        }
        sleep_until(until).await;
        Ok(())
    }

    /// The next entries to publish ahead. The node first learns that they are in hand, so it will never call them expired.
    async fn take_in_hand(&self, wait: Duration) -> Option<View<Sighting>> {
        let watch = async |max_entries, wait| {
            let reply = self.post.node.call(Request::WatchInbox(Watch { from: self.vantage, max_entries, wait })).await;
            if let Ok(Reply::InboxView(view)) = reply { Some(view) } else { None }
        };
        let view = watch(PAGE_ITEMS, wait).await?;
        if view.items.is_empty() {
            return Some(view);
        }
        let Reply::Inbox(page) = self.read(0).await? else { return None };
        let read = Read { from: Some(page.next.having_seen(view.next)?), max_entries: 0, wait: Duration::ZERO };
        let reader = api::Reader { name: READER.into(), claim: Claim::Own };
        let Ok(Reply::Inbox(_)) = self.post.node.call(Request::ReadInboxAs(reader, read)).await else { return None };
        // One of them may have expired meanwhile.
        watch(view.items.len(), Duration::ZERO).await
    }

    fn note_ahead(&mut self, items: &[Item]) {
        for id in items.iter().filter(|item| item.is_taken()).filter_map(|item| item.id) {
            self.ahead.entry(id.flow).or_default().insert_one(id.seq);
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
        match reply {
            Reply::Inbox(page) => {
                let items = page.items.into_iter().map(|(entry, next)| self.item_of(entry, Some(next)));
                Some(Page { items: items.collect(), next: page.next })
            }
            Reply::Reports(page) => {
                let items = page.items.into_iter().map(|report| {
                    let json::Report { id, outcome, .. } = report.into();
                    let content = Content::Notice(to_json(&Outcome { id, outcome }));
                    Item {
                        topic: self.topic_of("report", id.flow.destination),
                        content,
                        id: None,
                        next: None,
                        verdict: None,
                    }
                });
                Some(Page { items: items.collect(), next: page.next })
            }
            _ => None,
        }
    }

    fn item_of(&self, entry: Entry, next: Option<Position>) -> Item {
        let (id, kind, content) = match entry {
            Entry::Message(message) => {
                let (id, accepted) = (message.id, self.post.now().minus(message.age));
                (id, id.flow.class.name(), Content::Message(message, accepted))
            }
            Entry::Skipped(id) => (id, "skipped", Content::Notice(to_json(&json!({ "id": id, "skipped": true })))),
        };
        let verdict = self.ahead.get(&id.flow).is_some_and(|had| had.contains(id.seq)).then_some(Verdict::Taken);
        Item { topic: self.topic_of(kind, id.flow.source), content, id: Some(id), next, verdict }
    }

    fn topic_of(&self, kind: &str, node: NodeId) -> String {
        format!("{}/{kind}/{node}", self.topic)
    }

    /// Publishes what the broker has not taken yet. Returns false if the node no longer has a body to hand.
    async fn publish(&self, broker: &Broker, items: &mut [Item]) -> Result<bool> {
        // A payload larger than any before it goes alone, so that nothing passes it if it has to be split.
        let (mut under_way, mut largest_taken) = (Vec::new(), 0);
        for item in items.iter_mut().filter(|item| !item.is_taken()) {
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
                Verdict::Taken if offset + (max_bytes as u64) < message.len => offset += max_bytes as u64,
                verdict => return Ok(Some(verdict)),
            }
        }
    }

    fn note(&self, item: &mut Item, verdict: Verdict) {
        let (troubles, topic) = (&self.post.troubles, &item.topic);
        let class = if let Content::Message(message, _) = &item.content { Some(message.id.flow.class) } else { None };
        let may_drop = class.is_none_or(|class| self.may_drop.contains(&class));
        let verdict = if verdict == Verdict::Unheard && may_drop { Verdict::Taken } else { verdict };
        item.verdict = Some(verdict);
        match (verdict, class) {
            (Verdict::Taken, _) => {}
            (Verdict::Unheard, Some(class)) => {
                let trouble = format!(
                    "messages wait here, since nobody has subscribed to all of {}/{class}/#; do so, or add \"{class}\" to `may_drop`",
                    self.topic
                );
                troubles.begin(Troubled::Unheard, trouble);
            }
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
