//! Publishing again what a broker has acknowledged and then lost, as mosquitto does when it is killed between saves.
//!
//! The node keeps what is acknowledged for its watchers, while it has room. A *sweep* goes through that to the end of
//! the log, and leaves what cannot go yet for the next sweep. Between two sweeps, newer things pass what was left.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::Result;
use embermesh_node::api::{Reply, Request, Vantage};
use tokio::time::{Instant, sleep};
use tracing::warn;

use super::{Ahead, Progress, ROUND, Reader};
use crate::mqtt::items::{Content, Item, Kind, Line};
use crate::mqtt::session::Broker;

/// A sweep reads all that is kept, so the rest after it is this many times as long as its reading took.
const REST_PER_READING: u32 = 10;

#[derive(Default)]
pub struct Replay {
    /// What the broker has had since it went back, or is not to have.
    pub done: Ahead,
    /// The lines in which the sweep has left something.
    pub held_up: HashSet<Line>,
    has_left_any: bool,
    /// `None` between sweeps.
    vantage: Option<Vantage>,
    /// What is left of the page that follows `vantage`, and where the next begins, if there is one.
    page: Option<(Vec<Item>, Option<Vantage>)>,
    reading_took: Duration,
    rests_until: Option<Instant>,
}

impl Replay {
    pub fn holds_up(&self, item: &Item) -> bool {
        item.line().is_some_and(|line| self.held_up.contains(&line))
    }

    fn leave(&mut self, item: &Item) {
        self.has_left_any = true;
        self.held_up.extend(item.line());
    }
}

impl Reader {
    pub(super) async fn check_the_broker(&mut self, broker: &Broker) -> Result<()> {
        if self.marks.have_parted(broker).await? {
            warn!("the MQTT broker has lost what it acknowledged, so the latest {} go again", self.log.items());
            self.replay = Replay::default();
            self.marks.rewind(broker).await?;
        }
        // Asking has used the mark up.
        self.marks.step(broker).await
    }

    /// For a round at most. It is `Stuck` only between sweeps, when all the lines that are held up are known.
    pub(super) async fn replay(&mut self, broker: &Broker) -> Result<Progress> {
        if self.replay.rests_until.is_some_and(|until| Instant::now() < until) {
            return Ok(Progress::Stuck);
        } else if self.replay.vantage.is_none() {
            let done = std::mem::take(&mut self.replay.done);
            self.replay = Replay { done, vantage: self.marks.replay(), ..Replay::default() };
        }
        if self.replay.page.is_none() {
            let began = Instant::now();
            self.replay.page = self.take_page_to_replay().await;
            self.replay.reading_took += began.elapsed();
        }
        let Some((items, _)) = &mut self.replay.page else {
            sleep(ROUND).await;
            return Ok(Progress::Partial);
        };
        let now = self.post.now();
        items.retain(|item| item.kind() != Kind::Task || item.is_alive(now));
        let mut may_go_on = false;
        if self.publisher.has_due(items) {
            let offered = self.publisher.offer(broker, items, Instant::now() + ROUND);
            (_, may_go_on) = tokio::try_join!(self.marks.step(broker), offered)?;
        }
        let Some((items, next)) = self.replay.page.take_if(|_| !may_go_on) else { return Ok(Progress::Partial) };
        for item in items {
            // The broker would have passed these on however late, but they wait for no new subscriber.
            if item.is_taken || !item.is_alive(now) || item.kind() == Kind::Skipped {
                self.replay.done.insert(&item);
            } else {
                self.replay.leave(&item);
            }
        }
        self.replay.vantage = next;
        if !self.replay.has_left_any {
            self.marks.replay_from(next);
            next.is_none().then(|| self.replay = Replay::default());
        } else if next.is_none() {
            self.replay.rests_until = Some(Instant::now() + ROUND + REST_PER_READING * self.replay.reading_took);
            return Ok(Progress::Stuck);
        }
        Ok(Progress::Partial)
    }

    async fn take_page_to_replay(&mut self) -> Option<(Vec<Item>, Option<Vantage>)> {
        let acknowledged = match self.read(0, Duration::ZERO).await? {
            Reply::Inbox(page) => page.next,
            Reply::Reports(page) => page.next,
            _ => return None,
        };
        let from = self.replay.vantage;
        let view = self.watch(from, super::PAGE_ITEMS).await?;
        if view.missed > 0 && !self.replay.has_left_any {
            warn!("the node no longer has {} {} that the MQTT broker may have lost", view.missed, self.log.items());
        }
        let (mut items, is_at_end) = (Vec::new(), view.items.is_empty() && from == Some(view.next));
        for (mut item, after) in view.items {
            let is_acknowledged = acknowledged.having_seen(after)? == acknowledged;
            if self.replay.done.has(&item) || !self.was_taken(&item, is_acknowledged).await {
                continue;
            }
            match self.check_with_the_node(&mut item).await? {
                Standing::Gone => {}
                Standing::Ready if !self.replay.holds_up(&item) => items.push(item),
                Standing::Ready | Standing::MayBeStale => self.replay.leave(&item),
            }
        }
        Some((items, (!is_at_end).then_some(view.next)))
    }

    async fn was_taken(&self, item: &Item, is_acknowledged: bool) -> bool {
        // Only the record knows what went before its turn in an earlier start.
        let is_recorded = match (&item.content, &self.recorder) {
            (Content::Message(..), Some(recorder)) => recorder.lock().await.has_had(item.id),
            _ => false,
        };
        // A watch shows a task in its first place, though it may have been put back to wait for its turn.
        is_recorded || (item.kind() != Kind::Task && (is_acknowledged || self.ahead.has(item)))
    }

    /// A watch gives the least age, which leaves out time off that is not proven. So this shortens a task's lifetime.
    async fn check_with_the_node(&self, item: &mut Item) -> Option<Standing> {
        let (id, is_task) = (item.id, item.kind() == Kind::Task);
        let Content::Message(message, _) = &mut item.content else { return Some(Standing::Ready) };
        let request = Request::ReadBody { id, offset: 0, max_bytes: 1 };
        if message.body.is_none() && !matches!(self.post.node.call(request).await.ok()?, Reply::Body(_)) {
            return Some(Standing::Gone);
        } else if !is_task {
            return Some(Standing::Ready);
        } else if message.age >= message.lifetime {
            return Some(Standing::Gone);
        }
        let Reply::TimeLeft(Some(left)) = self.post.node.call(Request::ReadTimeLeft(id)).await.ok()? else {
            return Some(Standing::MayBeStale);
        };
        message.lifetime = message.age + left;
        Some(if left.is_zero() { Standing::Gone } else { Standing::Ready })
    }
}

enum Standing {
    Ready,
    MayBeStale,
    Gone,
}
