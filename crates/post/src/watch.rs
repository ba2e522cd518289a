//! How the picture learns of tasks: from the requests and replies that pass by, and from questions that change nothing.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::Result;
use embermesh_api::status::FaultStatus;
use embermesh_api::{Entry, Envelope, Position, Reply, Request, RequestId};
use embermesh_bundle::{Class, MessageId};
use embermesh_daemon::{Observer, Unavailable};
use embermesh_node::Node;
use futures_util::future::{BoxFuture, try_join_all};
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::clock::Moment;
use crate::orders::Desk;
use crate::picture::history::SAMPLE_EVERY;
use crate::picture::{Excerpt, Picture};
use crate::{Post, archive};

/// Tasks are traced this many at a time, so that the radios get their turn.
const TRACES_AT_ONCE: usize = 64;
const SAMPLES_PER_TRACE: usize = 5;

/// Sees every request and reply, and changes none.
pub struct Watcher {
    post: Post,
    calls: Calls,
    /// The end of the last page that had entries. The owner may acknowledge any of them before its turn.
    page_end: Option<Position>,
}

/// The requests that have had no reply yet.
#[derive(Default)]
pub struct Calls(HashMap<RequestId, Awaited>);

/// What a reply will not repeat from its request.
enum Awaited {
    /// Each task of a batch, by its index there.
    Tasks(HashMap<usize, (Excerpt, Duration)>),
    Cancel(MessageId),
}

impl Watcher {
    pub fn new(post: Post) -> Self {
        Self { post, calls: Calls::default(), page_end: None }
    }

    /// The post's folder may know a task that the node's disk has lost.
    fn vouch_for(&self, task: MessageId) -> Option<BoxFuture<'static, ()>> {
        let is_open = self.post.with(|picture, _| picture.tasks.get(&task).is_some_and(|it| it.is_open_here()));
        let node = is_open.then(|| self.post.node.clone())?;
        Some(Box::pin(async move { _ = node.call(Request::CancelIfLost(task)).await }))
    }
}

impl Observer for Watcher {
    fn request(&mut self, id: RequestId, request: &Request) {
        self.calls.begin(id, request);
    }

    fn hold_back(&mut self, request: &Request) -> Option<BoxFuture<'static, ()>> {
        let position = match request {
            Request::ReadInbox(read) | Request::ReadInboxAs(_, read) => read.from,
            &Request::Cancel(task) => return self.vouch_for(task),
            Request::AcknowledgeAhead(..) | Request::AcknowledgeSkipped(..) | Request::AcknowledgeAsShown(..) => {
                self.page_end
            }
            _ => None,
        };
        archive::until_written(&self.post, position?)
    }

    /// Nothing in the node's logs would bring back a task's words after a crash, so they reach the disk before it does.
    fn foresee(&mut self, id: RequestId, reply: &Reply) -> Option<oneshot::Receiver<()>> {
        let (Some(Awaited::Tasks(tasks)), Reply::Submitted(results)) = (self.calls.0.get(&id), reply) else {
            return None;
        };
        let drafts =
            tasks.iter().filter_map(|(&index, about)| Some((results.get(index)?.as_ref().ok()?.id, about.clone())));
        self.post.with(|picture, now| picture.tasks.draft(drafts, now)).then(|| self.post.save_soon())
    }

    fn read_clock(&mut self, node: &Node) {
        self.post.clock.follow(node);
    }

    fn reply(&mut self, id: RequestId, reply: &Reply) {
        let has_news = match reply {
            Reply::Inbox(page) => !page.items.is_empty(),
            Reply::InboxView(view) => !view.items.is_empty(),
            Reply::Health(all) => !all.is_empty(),
            _ => matches!(reply, Reply::Booked(_) | Reply::Submitted(_)),
        };
        has_news.then(|| self.post.clock.fix());
        if let Reply::Inbox(page) = reply {
            self.page_end = page.items.last().map(|&(_, next)| next).or(self.page_end);
        }
        self.post.with(|picture, now| self.calls.end(id, reply, picture, now));
    }

    fn faults(&self) -> Vec<FaultStatus> {
        self.post.troubles.all().into_iter().chain(self.post.memory.fault()).collect()
    }
}

impl Calls {
    pub fn begin(&mut self, id: RequestId, request: &Request) {
        let awaited = match request {
            Request::Submit(batch) => {
                let tasks = batch.iter().enumerate().filter(|(_, one)| one.envelope.class == Class::Task);
                let about = |body: &[u8], envelope: &Envelope| (Excerpt::of(body), envelope.lifetime);
                Awaited::Tasks(tasks.map(|(index, one)| (index, about(&one.body, &one.envelope))).collect())
            }
            Request::SubmitGroup { group, body } if matches!(group.class, Class::Task | Class::Bulk) => {
                let about = (Excerpt::of_class(group.class, body), group.lifetime);
                Awaited::Tasks((0..group.members.len()).map(|index| (index, about.clone())).collect())
            }
            &Request::Cancel(message) => Awaited::Cancel(message),
            // A node that is reopened numbers its requests afresh.
            _ => return drop(self.0.remove(&id)),
        };
        self.0.insert(id, awaited);
    }

    pub fn end(&mut self, id: RequestId, reply: &Reply, picture: &mut Picture, now: Moment) {
        learn(picture, now, self.0.remove(&id), reply);
    }
}

fn learn(picture: &mut Picture, now: Moment, mut awaited: Option<Awaited>, reply: &Reply) {
    match reply {
        Reply::Submitted(results) => {
            for (index, result) in results.iter().enumerate() {
                let about = if let Some(Awaited::Tasks(tasks)) = &mut awaited { tasks.remove(&index) } else { None };
                if let Some(id) = result
                    .as_ref()
                    .ok()
                    .map(|accepted| accepted.id)
                    .filter(|id| id.flow.class == Class::Task || about.is_some())
                {
                    picture.tasks.accept(id, about, now);
                }
            }
        }
        // A node that is short of room keeps nothing for watchers, and these two must not be missed even then.
        Reply::Inbox(page) => {
            for (entry, _) in &page.items {
                match entry {
                    Entry::Message(alert) if alert.id.flow.class == Class::Alert => picture.hear(alert, false, now),
                    _ => {}
                }
            }
        }
        Reply::Reports(page) => page.items.iter().for_each(|(report, _)| picture.learn(report)),
        Reply::Trace(trace) => picture.tasks.trace(trace),
        Reply::Done => {
            if let Some(Awaited::Cancel(id)) = awaited {
                picture.tasks.cancel(id);
            }
        }
        _ => {}
    }
}

/// Asks the node about these tasks. The [`Watcher`] sees the answers. Returns why each waits, if it does.
pub async fn trace(post: &impl Desk, tasks: &[MessageId]) -> Result<HashMap<MessageId, String>, Unavailable> {
    let mut reasons = HashMap::new();
    for some in tasks.chunks(TRACES_AT_ONCE) {
        for reply in try_join_all(some.iter().map(|&id| post.call(Request::Trace(id)))).await? {
            if let Reply::Trace(trace) = reply {
                reasons.extend(trace.waiting_for.map(|reason| (trace.id, reason)));
            }
        }
    }
    Ok(reasons)
}

/// Samples the node's status, and follows open tasks even while nobody looks or reads the reports.
pub async fn poll_node(post: Post) -> Result<()> {
    // The node knows which of these it had accepted when the post last stopped.
    let drafted: Vec<_> = post.with(|picture, _| picture.tasks.drafted().collect());
    while trace(&post, &drafted).await.is_err() {
        sleep(SAMPLE_EVERY).await;
    }
    let began = std::time::Instant::now();
    loop {
        for _ in 0..SAMPLES_PER_TRACE {
            if let Ok(Reply::Status(status)) = post.node.call(Request::Status).await {
                post.with(|picture, now| {
                    picture.nodes.note_alive(status.node, now);
                    for neighbour in &status.neighbours {
                        let silence = Duration::from_secs_f64(neighbour.link.heard_s_ago);
                        picture.nodes.note_alive(neighbour.node, now.minus(silence));
                    }
                    picture.history.record(*status, now);
                });
            }
            if let Ok(Reply::Health(all)) = post.node.call(Request::TakeHealth).await {
                post.with(|picture, now| {
                    all.iter().for_each(|one| picture.nodes.hear_health(one.id, now.minus(one.age), &one.health))
                });
            }
            learn_keys(&post).await;
            sleep(SAMPLE_EVERY).await;
        }
        post.with(|picture, now| picture.judge_silences(post.me, now.minus(began.elapsed()), now));
        // A node that is unavailable is asked again next time.
        let _ = trace(&post, &post.with(|picture, _| picture.tasks.open().collect::<Vec<_>>())).await;
    }
}

/// Asks the node whose keys are revoked, and whose are new.
pub async fn learn_keys(post: &Post) {
    if let Ok(Reply::Revoked(all)) = post.node.call(Request::ListRevoked).await {
        post.with(|picture, now| all.into_iter().for_each(|one| picture.nodes.note_revoked(one, now)));
    }
    // After the revocations, so that a successor announced with one does not make it look like a rotation.
    if let Ok(Reply::Announced(all)) = post.node.call(Request::ListAnnounced).await {
        post.with(|picture, _| {
            all.into_iter().for_each(|(node, role, generation)| picture.nodes.note_announced(node, role, generation))
        });
    }
}
