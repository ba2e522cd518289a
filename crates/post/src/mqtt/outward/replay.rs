//! Publishing again, from its [copies](crate::mqtt::copies), what the broker [cannot show](crate::mqtt::checkpoints) that it has.
//!
//! A *sweep* goes through all that is owed, and leaves what cannot go yet for the next sweep. Once a sweep is past the
//! kinds that keep an order, it takes turns with newer things, which pass what was left unless they are in its line.

use std::time::Duration;

use anyhow::Result;
use embermesh_bundle::Ranges;
use embermesh_node::api::{Elapsed, Reply, Request, Timer};
use tokio::time::{Instant, sleep};
use tracing::warn;

use super::{PAGE_ITEMS, ROUND, Reader};
use crate::mqtt::copies::numbers_of;
use crate::mqtt::items::{Content, Item, Kind};
use crate::mqtt::session::Broker;

/// A sweep reads all that is owed, so the rest after it is this many times as long as its reading took.
const REST_PER_READING: u32 = 10;
/// The broker would have passed a message on however late, and may have lost its subscription too. So one whose lifetime
/// is over still waits this long for a subscriber.
const SUBSCRIBER_AWAITED: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Replay {
    /// The numbers of the copies that this sweep has yet to read, and of those that it has left.
    unread: Ranges,
    left: Ranges,
    page: Vec<Item>,
    reading_took: Duration,
    rests_until: Option<Instant>,
    /// When the first sweep of this connection ended.
    stuck_since: Option<Instant>,
}

impl Replay {
    pub fn is_on(&self) -> bool {
        self.is_sweeping() || !self.left.is_empty()
    }

    pub fn is_sweeping(&self) -> bool {
        !(self.unread.is_empty() && self.page.is_empty())
    }

    /// Until it has none, nobody knows which lines are held up.
    pub fn has_lines_to_sweep(&self) -> bool {
        let next = self.page.first().and_then(|item| item.copy).or(self.unread.first());
        next.is_some_and(|number| number < numbers_of(Kind::Reading).start)
    }
}

impl Reader {
    pub(super) async fn check_the_broker(&mut self, broker: &Broker) -> Result<()> {
        let owed = self.publisher.rewind(broker).await?;
        if !owed.is_empty() {
            warn!("the MQTT broker may have lost {} {} that it took, so they go again", owed.count(), self.log.items());
        }
        self.begin_sweep(owed, None);
        Ok(())
    }

    /// For a round at most.
    pub(super) async fn replay(&mut self, broker: &Broker) -> Result<()> {
        if self.replay.rests_until.is_some_and(|until| until <= Instant::now()) {
            self.begin_sweep(self.replay.left.clone(), self.replay.stuck_since);
        }
        let until = Instant::now() + ROUND;
        while self.replay.is_sweeping() && Instant::now() < until {
            self.sweep_a_page(broker, until).await?;
        }
        Ok(())
    }

    fn begin_sweep(&mut self, unread: Ranges, stuck_since: Option<Instant>) {
        self.replay = Replay { unread, stuck_since, ..Replay::default() };
        self.publisher.held_up.clear();
    }

    fn leave(&mut self, item: &Item) {
        item.copy.into_iter().for_each(|number| self.replay.left.insert_one(number));
        self.publisher.held_up.extend(item.line());
    }

    async fn sweep_a_page(&mut self, broker: &Broker, until: Instant) -> Result<()> {
        if self.replay.page.is_empty() {
            let began = Instant::now();
            if self.read_page_to_replay().await.is_none() {
                sleep(ROUND).await;
                return Ok(());
            }
            self.replay.reading_took += began.elapsed();
        }
        let now = self.post.now();
        for task in self.replay.page.iter_mut().filter(|item| item.kind() == Kind::Task && !item.is_alive(now)) {
            self.publisher.pass(task);
        }
        if self.publisher.offer(broker, &mut self.replay.page, until).await? {
            return Ok(());
        }
        for mut item in std::mem::take(&mut self.replay.page).into_iter().filter(|item| !item.is_taken) {
            let has_waited = self.replay.stuck_since.is_some_and(|since| since.elapsed() >= SUBSCRIBER_AWAITED);
            if (has_waited && !item.is_alive(now)) || item.kind() == Kind::Skipped {
                self.publisher.pass(&mut item);
            } else {
                self.leave(&item);
            }
        }
        if self.replay.unread.is_empty() && self.replay.is_on() {
            self.replay.rests_until = Some(Instant::now() + ROUND + REST_PER_READING * self.replay.reading_took);
            self.replay.stuck_since.get_or_insert_with(Instant::now);
        }
        Ok(())
    }

    /// `None` if the node cannot be asked now.
    async fn read_page_to_replay(&mut self) -> Option<()> {
        // After a start, only a read shows the node whether its disk is the one that set the timers.
        self.read(0, Duration::ZERO).await?;
        let read = self.publisher.copies.read(self.replay.unread.clone(), PAGE_ITEMS).await;
        // A folder that has failed must not stop the bridge.
        let (copies, end) = read.unwrap_or((Vec::new(), u64::MAX));
        let mut checked = Vec::new();
        for (mut item, timer) in copies {
            checked.push((self.count_time_off(&mut item, timer).await?, item));
        }
        let found = checked.iter().filter_map(|(_, item)| item.copy).collect();
        let gone = self.replay.unread.extract(&(0..end).into()).without(&found);
        if !gone.is_empty() {
            warn!("the post has no copies any more of {} of those {}", gone.count(), self.log.items());
            self.publisher.write_off(&gone);
        }
        for (is_sure, item) in checked {
            if is_sure && item.line().is_none_or(|line| !self.publisher.held_up.contains(&line)) {
                self.replay.page.push(item);
            } else {
                self.leave(&item);
            }
        }
        Some(())
    }

    /// Leaves a task only the time that it surely has. Returns whether the node knows that yet.
    async fn count_time_off(&self, item: &mut Item, timer: Option<Timer>) -> Option<bool> {
        let (Content::Message(task, accepted), Some(timer)) = (&mut item.content, timer) else { return Some(true) };
        let now = self.post.now();
        match self.post.node.call(Request::ReadTimer(timer)).await.ok()? {
            Reply::Elapsed(Elapsed::AtMost(elapsed)) => {
                let left = task.lifetime.saturating_sub(task.age.saturating_add(elapsed));
                task.lifetime = now.since(*accepted) + left;
                Some(true)
            }
            // Only the date is left to go by.
            Reply::Elapsed(Elapsed::Unknown) => Some(true),
            _ => Some(false),
        }
    }
}
