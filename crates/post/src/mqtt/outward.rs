//! From the mesh to the broker: the inbox and the reports.
//!
//! What the broker has not taken within a round goes back to the node, and is read again. So nothing is published after
//! its lifetime, and something urgent can pass it.

mod replay;

use std::collections::{BTreeMap, HashSet};
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use embermesh_bundle::{Class, FlowId, MessageId, Ranges};
use embermesh_client::{Lookout, Recorder};
use embermesh_node::api::{self, Claim, Delivery, Entry, Position, Read, Reply, Request, Vantage, View, Watch};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};

use self::replay::Replay;
use super::READER;
use super::items::{Content, Item, Kind};
use super::publisher::Publisher;
use super::session::Broker;
use crate::Post;
use crate::picture::{Log, Picture};
use crate::troubles::Part;

/// Also the most that is published twice after a failure.
const PAGE_ITEMS: usize = 500;
const MOST_OFFERS: u64 = 256;
const LONG_POLL: Duration = Duration::from_secs(60);
const ROUND: Duration = Duration::from_secs(1);

/// Follows one log. It outlasts a connection.
pub struct Reader {
    post: Post,
    log: Log,
    publisher: Publisher,
    /// What is with the broker: a page and the position after it, or messages from further on.
    in_hand: (Vec<Item>, Option<Position>),
    ahead: Ahead,
    /// When to look for alerts further on. `None` while the log is drained.
    alerts_due: Option<Instant>,
    /// One for each [`Passing`].
    lookouts: [Lookout; 2],
    /// How far the search for reports that can pass has come, and the messages of which one could not.
    passing_reports: (Option<Vantage>, HashSet<MessageId>),
    replay: Replay,
    /// What the broker has had of the inbox, from which the node settles its doubts after a lost disk.
    recorder: Option<Arc<Mutex<Recorder>>>,
}

/// What is published before its turn.
#[derive(Clone, Copy, PartialEq)]
enum Passing {
    /// They pass a backlog or a file.
    Alerts,
    /// They pass what the broker does not take.
    Any,
}

/// What the broker has taken before its turn, and is not to have again.
#[derive(Default)]
struct Ahead {
    entries: BTreeMap<FlowId, Ranges>,
    reports: HashSet<Vec<u8>>,
}

impl Ahead {
    fn has(&self, Item { id, content, .. }: &Item) -> bool {
        match content {
            Content::Report(payload) => self.reports.contains(payload),
            _ => self.has_entry(*id),
        }
    }

    fn has_entry(&self, id: MessageId) -> bool {
        self.entries.get(&id.flow).is_some_and(|had| had.contains(id.seq))
    }

    fn insert(&mut self, Item { id, content, .. }: &Item) {
        match content {
            Content::Report(payload) => _ = self.reports.insert(payload.clone()),
            _ => self.entries.entry(id.flow).or_default().insert_one(id.seq),
        }
    }
}

impl Reader {
    pub fn new(post: Post, log: Log, publisher: Publisher, recorder: Option<Recorder>) -> Self {
        let recorder = recorder.map(|it| Arc::new(Mutex::new(it)));
        let (in_hand, ahead, alerts_due, lookouts, passing_reports, replay) = Default::default();
        Self { post, log, publisher, in_hand, ahead, alerts_due, lookouts, passing_reports, replay, recorder }
    }

    /// Tells the node how far the broker has got, without taking more. Until then it delivers and expires nothing.
    pub async fn acknowledge(&mut self) {
        self.settle().await;
        self.read(0, Duration::ZERO).await;
    }

    pub async fn publish_to(&mut self, broker: &Broker) -> Result<Infallible> {
        self.check_the_broker(broker).await?;
        loop {
            if self.alerts_due.is_some_and(|due| due <= Instant::now()) {
                self.publish_ahead(broker, Passing::Alerts).await?;
                self.alerts_due = Some(Instant::now() + ROUND);
            }
            self.replay(broker).await?;
            if self.replay.has_lines_to_sweep() {
                self.alerts_due.get_or_insert_with(Instant::now);
                continue;
            }
            let from = self.bookmark();
            let has_leftovers = self.publish_notices(broker).await? || self.replay.is_on();
            let wait = if has_leftovers { ROUND } else { LONG_POLL };
            let is_busy = self.alerts_due.is_some() || self.replay.is_sweeping();
            let page = self.read(PAGE_ITEMS, if is_busy { Duration::ZERO } else { wait }).await;
            let now = self.post.now();
            let (items, next): (Vec<_>, _) = match page {
                Some(Reply::Inbox(page)) => {
                    (page.items.into_iter().map(|(it, next)| Item::of_entry(it, Some(next), now)).collect(), page.next)
                }
                Some(Reply::Reports(page)) => {
                    (page.items.into_iter().map(|(it, next)| Item::of_report(it, Some(next))).collect(), page.next)
                }
                _ => {
                    sleep(ROUND).await;
                    continue;
                }
            };
            self.disclaim(items.iter().filter(|item| item.kind() == Kind::Skipped).map(|item| item.id).collect()).await;
            if items.is_empty() && from == Some(next) {
                (self.ahead, self.alerts_due, self.lookouts, self.passing_reports) = Default::default();
                (!has_leftovers).then(|| self.publisher.handle_drained());
            } else {
                self.alerts_due.get_or_insert_with(|| Instant::now() + ROUND);
            }
            if self.offer(broker, items, Some(next)).await? == Progress::Stuck {
                self.pass_what_is_stuck(broker).await?;
            }
        }
    }

    /// Has what waited here until it was too late, and never went to a subscriber, end as expired and not in doubt.
    async fn disclaim(&self, mut ids: Vec<MessageId>) {
        ids.retain(|&id| !self.ahead.has_entry(id) && !self.publisher.may_have_published(id));
        if !ids.is_empty() {
            // Should this fail, `in_doubt` is true as well.
            let _ = self.post.node.call(Request::Disclaim(self.owner(), ids)).await;
        }
    }

    async fn pass_what_is_stuck(&mut self, broker: &Broker) -> Result<()> {
        let until = Instant::now() + ROUND;
        match self.log {
            Log::Inbox => {
                self.publish_tasks_ahead(broker).await?;
                self.publish_ahead(broker, Passing::Any).await?;
            }
            Log::Reports => self.publish_reports_ahead(broker, until).await?,
        }
        sleep_until(until).await;
        Ok(())
    }

    async fn publish_tasks_ahead(&mut self, broker: &Broker) -> Result<()> {
        let request = Request::ListTasksInTurn { max_entries: PAGE_ITEMS };
        // A bridge that is not the owner has none in hand.
        if matches!(self.read(0, Duration::ZERO).await, Some(Reply::Inbox(_)))
            && let Ok(Reply::Tasks(tasks)) = self.post.node.call(request).await
        {
            let now = self.post.now();
            let items = tasks.into_iter().map(|task| Item::of_entry(Entry::Message(task), None, now));
            self.offer(broker, items.collect(), None).await?;
        }
        Ok(())
    }

    async fn publish_reports_ahead(&mut self, broker: &Broker, until: Instant) -> Result<()> {
        while Instant::now() < until {
            let (from, held_up) = &self.passing_reports;
            let Some(view) = self.watch(*from, PAGE_ITEMS).await.filter(|view| !view.items.is_empty()) else {
                self.passing_reports = Default::default();
                break;
            };
            let items = view.items.into_iter().map(|(item, _)| item).filter(|item| !held_up.contains(&item.id));
            let items: Vec<_> = items.collect();
            let offered = items.clone();
            if self.offer(broker, items, None).await? != Progress::Partial {
                let left = offered.iter().filter(|item| !self.ahead.has(item));
                self.passing_reports.1.extend(left.map(|item| item.id));
                self.passing_reports.0 = Some(view.next);
            }
        }
        Ok(())
    }

    /// Offers the notices that were put by. Returns whether there were any.
    async fn publish_notices(&mut self, broker: &Broker) -> Result<bool> {
        let mut items: Vec<_> = self.post.with(|picture, now| {
            let ids = picture.notices.keys().take(if self.log == Log::Inbox { PAGE_ITEMS } else { 0 });
            ids.map(|&id| Item::of_entry(Entry::Skipped(id), None, now)).collect()
        });
        let offered = self.publisher.offer(broker, &mut items, Instant::now() + ROUND).await;
        self.publisher.keep_copies(&items).await;
        let taken = items.iter().filter(|item| item.is_taken);
        self.post.with(|picture, _| taken.for_each(|item| _ = picture.notices.remove(&item.id)));
        offered.map(|_| !items.is_empty())
    }

    async fn offer(&mut self, broker: &Broker, mut items: Vec<Item>, next: Option<Position>) -> Result<Progress> {
        items.iter_mut().for_each(|item| item.is_taken = self.ahead.has(item));
        self.in_hand = (items, next);
        let has_due = self.publisher.has_due(&mut self.in_hand.0);
        let noted = if has_due { self.note_offer().await } else { None };
        let may_go_on = self.publisher.offer(broker, &mut self.in_hand.0, Instant::now() + ROUND).await?;
        let is_done = self.in_hand.0.iter().all(|item| item.is_taken);
        self.settle().await;
        noted.map(|number| self.post.with(|picture, _| picture.offers.remove(&number)));
        Ok(if is_done {
            Progress::Done
        } else if may_go_on {
            Progress::Partial
        } else {
            Progress::Stuck
        })
    }

    /// The record learns of a message only after the broker has it. A node that lost its disk in between would call it
    /// expired.
    async fn note_offer(&self) -> Option<u64> {
        let messages = self.in_hand.0.iter().filter(|item| !item.is_taken).filter_map(|item| match &item.content {
            Content::Message(message, _) => Some((item.id, message.len)),
            _ => None,
        });
        let messages = Some(messages.collect::<Vec<_>>()).filter(|messages| !messages.is_empty())?;
        let number = self.post.with(|Picture { offers, .. }, _| {
            let number = offers.last_key_value().map_or(0, |(last, _)| last + 1);
            offers.insert(number, messages);
            number.checked_sub(MOST_OFFERS).and_then(|oldest| offers.remove(&oldest));
            number
        });
        let _ = self.post.save().await;
        Some(number)
    }

    /// Notes what the broker has taken of the items in hand, and lets go of the rest. If it is cut short, call it again.
    async fn settle(&mut self) {
        let (items, next) = &self.in_hand;
        self.publisher.keep_copies(items).await;
        let in_turn = items.iter().take_while(|item| item.is_taken && item.next.is_some()).count();
        let position = if in_turn == items.len() { *next } else { items[..in_turn].last().and_then(|item| item.next) };
        let early: Vec<_> = items[in_turn..].iter().filter(|item| item.is_taken && !self.ahead.has(item)).collect();
        let messages = early.iter().filter_map(|item| match &item.content {
            Content::Message(message, _) => Some(Delivery { body: None, ..message.clone() }),
            _ => None,
        });
        let messages: Vec<_> = messages.collect();
        let passes_any = !messages.is_empty();
        if passes_any {
            let ids = messages.iter().map(|message| message.id).collect();
            self.record(|recorder| recorder.save_ahead(messages)).await;
            // With the checkpoints on disk, a crash does not have these published again.
            let _ = self.post.save().await;
            // Should this fail, their receipts only wait for their turn.
            let _ = self.post.node.call(Request::AcknowledgeAhead(self.owner(), ids)).await;
        }
        early.into_iter().for_each(|item| self.ahead.insert(item));
        if let Some(position) = position {
            self.keep(position).await;
        }
        self.in_hand = Default::default();
        // Only a position from after an acknowledgement shows a disk from before it to be old.
        if passes_any && let Some(Reply::Inbox(page)) = self.read(0, Duration::ZERO).await {
            self.keep(page.next).await;
        }
    }

    async fn keep(&self, position: Position) {
        self.record(move |recorder| recorder.save(position)).await;
        if self.bookmark() != Some(position) {
            self.post.with(|picture, _| picture.bookmarks.insert(self.log, position));
            // A lost bookmark costs repeats. Waiting for a full disk would stop the one thing that can empty it.
            let _ = self.post.save().await;
        }
    }

    /// For a round at most. It only takes tasks in hand, since a watch does not show whose turn it is.
    async fn publish_ahead(&mut self, broker: &Broker, passing: Passing) -> Result<()> {
        let (until, node) = (Instant::now() + ROUND, self.post.node.clone());
        let call = |request| {
            let node = node.clone();
            async move { node.call(request).await.ok() }
        };
        let is_wanted = |message: &Delivery| match passing {
            Passing::Alerts => message.id.flow.class == Class::Alert,
            Passing::Any => true,
        };
        while let Some(left) = until.checked_duration_since(Instant::now()).filter(|_| self.log == Log::Inbox) {
            let Some(Reply::Inbox(page)) = self.read(0, Duration::ZERO).await else { break };
            let (owner, wait) = (self.owner(), if passing == Passing::Alerts { Duration::ZERO } else { left });
            let lookout = &mut self.lookouts[passing as usize];
            // Until they are all taken, in case the connection ends first.
            let before = lookout.clone();
            let Some(messages) = lookout.next(call, (owner, page.next), wait, is_wanted).await else { break };
            let after = std::mem::replace(lookout, before);
            self.disclaim(after.ended().to_vec()).await;
            let now = self.post.now();
            let items = messages
                .into_iter()
                .filter(|it| it.id.flow.class != Class::Task)
                .map(|it| Item::of_entry(Entry::Message(it), None, now))
                .collect();
            let progress = self.offer(broker, items, None).await?;
            let lookout = &mut self.lookouts[passing as usize];
            if progress != Progress::Partial {
                *lookout = after;
            }
            if progress == Progress::Stuck {
                lookout.look_again();
            }
            if passing == Passing::Alerts && lookout.is_at_end() {
                break;
            }
        }
        Ok(())
    }

    /// With no vantage, it begins at what is not acknowledged. It leaves out what is in doubt.
    async fn watch(&self, from: Option<Vantage>, max_entries: usize) -> Option<View<Item>> {
        let watch = Watch { from, max_entries, wait: Duration::ZERO };
        let request = if self.log == Log::Inbox { Request::WatchInbox(watch) } else { Request::WatchReports(watch) };
        match (self.post.node.call(request).await.ok()?, self.post.now()) {
            (Reply::InboxView(View { items, next, missed, has_lost_track }), now) => {
                let items = items.into_iter().filter(|(seen, _)| !seen.in_doubt);
                let items = items.map(|(seen, after)| (Item::of_entry(seen.entry, None, now), after)).collect();
                Some(View { items, next, missed, has_lost_track })
            }
            (Reply::ReportsView(View { items, next, missed, has_lost_track }), _) => {
                let items = items.into_iter().map(|(report, after)| (Item::of_report(report, None), after)).collect();
                Some(View { items, next, missed, has_lost_track })
            }
            _ => None,
        }
    }

    fn bookmark(&self) -> Option<Position> {
        self.post.with(|picture, _| picture.bookmarks.get(&self.log).copied())
    }

    /// To turn the bridge on is to hand it the logs. After that it does not take them back from anybody.
    fn owner(&self) -> api::Reader {
        api::Reader { name: READER.into(), claim: if self.bookmark().is_none() { Claim::TakeOver } else { Claim::Own } }
    }

    async fn read(&self, max_entries: usize, wait: Duration) -> Option<Reply> {
        let from = self.bookmark();
        let (owner, read) = (self.owner(), Read { from, max_entries, wait });
        let request = if self.log == Log::Inbox {
            Request::ReadInboxAs(owner, read)
        } else {
            Request::ReadReportsAs(owner, read)
        };
        let reply = self.post.node.call(request).await.ok()?;
        match &reply {
            Reply::Refused(refusal) => self.post.troubles.begin(Part::Reading(self.log), refusal),
            _ => self.post.troubles.end(Part::Reading(self.log)),
        }
        if let (Reply::Inbox(page), Some(recorder)) = (&reply, &self.recorder) {
            let wanted = recorder.lock().await.handle_page(from, page);
            if let Some(mut record) = wanted {
                self.post.with(|picture, _| {
                    picture.offers.values().flatten().for_each(|&(id, len)| record.note_unsure(id, len));
                });
                self.post.node.call(Request::PresentRecord(Box::new(record))).await.ok()?;
            }
        }
        Some(reply)
    }

    /// A record that missed a save notices, and then vouches for less.
    async fn record(&self, save: impl FnOnce(&mut Recorder) -> io::Result<()> + Send + 'static) {
        let Some(recorder) = self.recorder.clone() else { return };
        let mut recorder = recorder.lock_owned().await;
        match spawn_blocking(move || save(&mut recorder)).await {
            Ok(Err(failure)) => self.post.troubles.begin(Part::Record, failure),
            _ => self.post.troubles.end(Part::Record),
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Progress {
    Done,
    /// The round is over.
    Partial,
    /// The broker takes none of the rest.
    Stuck,
}
