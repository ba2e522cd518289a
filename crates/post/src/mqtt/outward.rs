//! From the mesh to the broker: the inbox and the reports.
//!
//! What no consumer has acknowledged within a round goes back to the node, and is read again. So nothing is published after
//! its lifetime, and something urgent can pass it.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use embermesh_api::{Delivery, Entry, Position, Reply, Request, Vantage, View, Watch};
use embermesh_bundle::{Class, FlowId, MessageId, Ranges};
use embermesh_client::{Lookout, Owner, Recorder, Settled};
use tokio::time::{Instant, sleep, sleep_until};

use super::items::{Content, Item, Kind};
use super::owner::LogOwner;
use super::publisher::Publisher;
use super::session::Broker;
use crate::Post;
use crate::clock::Moment;
use crate::picture::{Log, Picture};

const PAGE_ITEMS: usize = 500;
const MOST_OFFERS: u64 = 256;
const LONG_POLL: Duration = Duration::from_secs(60);
/// How far the node's reckoning of a message's end may be from the bridge's.
const END_SLACK: Duration = Duration::from_secs(10);
/// The node goes through its whole inbox for the answer.
const ENDED_EVERY: Duration = Duration::from_secs(5);
/// In a long inbox, the bridge rests this many times as long as that took.
const REST_PER_SEARCH: u32 = 200;
const ROUND: Duration = Duration::from_secs(1);

/// Follows one log. It outlasts a connection.
pub struct Reader {
    post: Post,
    log: Log,
    publisher: Publisher,
    /// The messages that pages have brought and no consumer has taken, with the end of each.
    untaken: HashMap<MessageId, Moment>,
    /// When to ask the node next what has ended further on.
    ended_due: Instant,
    /// What is on offer: a page and the position after it, or messages from further on.
    in_hand: (Vec<Item>, Option<Position>),
    ahead: Ahead,
    /// When to look for alerts and tasks further on. `None` while the log is drained.
    urgent_due: Option<Instant>,
    /// One for each [`Passing`].
    lookouts: [Lookout; 3],
    /// How far the search for reports that can pass has come, and the messages of which one could not.
    passing_reports: (Option<Vantage>, HashSet<MessageId>),
    owner: LogOwner,
}

/// What is published before its turn.
#[derive(Clone, Copy, PartialEq)]
enum Passing {
    /// Alerts and tasks pass a backlog or a file.
    Urgent,
    /// Anything passes what nobody takes, as soon as it comes.
    New,
    /// What was not taken then is offered again in its turn. That goes slowly for as long as nobody takes any.
    Again,
}

fn new_lookouts() -> [Lookout; 3] {
    [Lookout::for_urgent(), Lookout::default(), Lookout::default()]
}

/// What has been taken before its turn, and is not to be published again.
#[derive(Default)]
struct Ahead {
    entries: BTreeMap<FlowId, Ranges>,
    reports: HashSet<Vec<u8>>,
    count: u64,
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
        self.count += 1;
        match content {
            Content::Report(payload) => _ = self.reports.insert(payload.clone()),
            _ => self.entries.entry(id.flow).or_default().insert_one(id.seq),
        }
    }
}

impl Reader {
    pub fn new(post: Post, log: Log, publisher: Publisher, recorder: Option<Recorder>) -> Self {
        let owner = LogOwner::new(post.clone(), log, recorder);
        let (in_hand, ahead, urgent_due, passing_reports) = Default::default();
        Self {
            post,
            log,
            publisher,
            untaken: HashMap::new(),
            ended_due: Instant::now(),
            in_hand,
            ahead,
            urgent_due,
            lookouts: new_lookouts(),
            passing_reports,
            owner,
        }
    }

    /// Tells the node how far consumers have got, without taking more. Until then it delivers and expires nothing.
    pub async fn acknowledge(&mut self) {
        self.settle().await;
        self.settle_late_acks().await;
        // With no position, the record could vouch for nothing after a lost disk.
        if let Some(position) = self.look().await
            && self.owner.bookmark().is_none()
        {
            let _ = self.owner.keep(position).await;
        }
    }

    pub async fn publish_to(&mut self, broker: &Broker) -> Result<Infallible> {
        let mut was_empty = false;
        loop {
            let is_sweeping = self.publish_leftovers(broker).await?;
            self.settle_late_acks().await;
            if self.urgent_due.is_some_and(|due| due <= Instant::now()) {
                self.skip_what_has_ended_ahead().await;
                self.publish_ahead(broker, Passing::Urgent).await?;
                self.publish_tasks_ahead(broker).await?;
                self.urgent_due = Some(Instant::now() + ROUND);
            }
            let from = self.owner.bookmark();
            let has_leftovers = self.publish_notices(broker).await? || !self.publisher.leftovers.is_finished();
            let wait = if has_leftovers { ROUND } else { LONG_POLL };
            let is_busy = self.urgent_due.is_some() || is_sweeping;
            self.disclaim_ending().await;
            let Some((items, next)) = self.read(if is_busy { Duration::ZERO } else { wait }).await else {
                sleep(ROUND).await;
                continue;
            };
            let now = self.post.now();
            self.disclaim(items.iter().filter(|item| item.kind() == Kind::Skipped).map(|item| item.id).collect()).await;
            self.untaken.extend(items.iter().filter_map(|item| Some((item.id, now.plus(item.time_left(now)?)))));
            if items.is_empty() && from == Some(next) {
                (self.ahead, self.urgent_due, self.passing_reports) = Default::default();
                self.lookouts = new_lookouts();
                (!has_leftovers).then(|| self.publisher.handle_drained());
            } else if items.is_empty() && was_empty {
                // While the node withholds a task that it has served, each read that does not wait gives another position.
                self.urgent_due = None;
            } else {
                self.urgent_due.get_or_insert_with(|| Instant::now() + ROUND);
            }
            was_empty = items.is_empty();
            if self.offer(broker, items, Some(next)).await? == Progress::Stuck {
                self.pass_what_is_stuck(broker).await?;
            }
        }
    }

    /// Has what waited here until it was too late, and never went to a subscriber, end as expired and not in doubt.
    async fn disclaim(&self, mut ids: Vec<MessageId>) {
        ids.retain(|&id| !self.ahead.has_entry(id) && !self.publisher.acks.may_have_published(id));
        // Should this fail, `in_doubt` is true as well.
        let _ = self.owner.disclaim(ids).await;
    }

    /// A read withdraws a message whose end the node cannot prove, with no notice. After that it cannot be disclaimed.
    async fn disclaim_ending(&mut self) {
        let now = self.post.now();
        self.disclaim(self.untaken.iter().filter(|(_, end)| end.since(now) < END_SLACK).map(|(&id, _)| id).collect())
            .await;
        self.untaken.retain(|_, end| now.since(*end) < END_SLACK);
    }

    /// No page reaches these while nobody answers the head of the inbox, and their sources must not wait for that.
    async fn skip_what_has_ended_ahead(&mut self) {
        if self.log != Log::Inbox || Instant::now() < self.ended_due {
            return;
        }
        // A bridge that is not the owner must skip nothing.
        let Some(_) = self.look().await else { return };
        let (request, asked) = (Request::ListEnded { max_entries: PAGE_ITEMS }, Instant::now());
        let Ok(Reply::Ended(mut ended)) = self.post.node.call(request).await else { return };
        if ended.len() < PAGE_ITEMS {
            self.ended_due = Instant::now() + (asked.elapsed() * REST_PER_SEARCH).clamp(ENDED_EVERY, LONG_POLL);
        }
        ended.retain(|&id| !self.ahead.has_entry(id));
        let moment = self.post.now();
        self.in_hand = (ended.iter().map(|&id| Item::of_entry(Entry::Skipped(id), None, moment)).collect(), None);
        self.disclaim(ended).await;
        self.in_hand.0.iter_mut().for_each(|notice| self.publisher.put_by(notice));
        self.settle().await;
    }

    async fn pass_what_is_stuck(&mut self, broker: &Broker) -> Result<()> {
        let until = Instant::now() + ROUND;
        match self.log {
            Log::Inbox => {
                if self.lookouts[Passing::New as usize].is_at_end() {
                    self.publish_ahead(broker, Passing::Again).await?;
                }
                self.publish_ahead(broker, Passing::New).await?;
            }
            Log::Reports => self.publish_reports_ahead(broker, until).await?,
        }
        sleep_until(until).await;
        Ok(())
    }

    async fn publish_tasks_ahead(&mut self, broker: &Broker) -> Result<()> {
        let request = Request::ListTasksInTurn { max_entries: PAGE_ITEMS };
        // A bridge that is not the owner has none in hand.
        if self.log == Log::Inbox
            && self.look().await.is_some()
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

    /// Offers a page of what release 0.4.0 has left. Returns whether the next is to follow at once.
    async fn publish_leftovers(&mut self, broker: &Broker) -> Result<bool> {
        if self.publisher.leftovers.is_finished() {
            return Ok(false);
        }
        self.look().await;
        let mut page = self.publisher.leftovers.page(PAGE_ITEMS).await;
        let may_go_on = self.publisher.offer(broker, &mut page, Instant::now() + ROUND).await?;
        if page.iter().any(|item| item.kind() == Kind::Skipped) {
            // They have been put by.
            let _ = self.post.save().await;
        }
        Ok(self.publisher.leftovers.settle(&page, !may_go_on).await)
    }

    /// Offers the notices that were put by. Returns whether any are left.
    async fn publish_notices(&mut self, broker: &Broker) -> Result<bool> {
        let mut items: Vec<_> = self.post.with(|picture, now| {
            let ids = picture.notices.keys().take(if self.log == Log::Inbox { PAGE_ITEMS } else { 0 });
            ids.map(|&id| Item::of_entry(Entry::Skipped(id), None, now)).collect()
        });
        let offered = self.publisher.offer(broker, &mut items, Instant::now() + ROUND).await;
        let taken = items.iter().filter(|item| item.is_taken);
        self.post.with(|picture, _| taken.for_each(|item| _ = picture.notices.remove(&item.id)));
        if items.iter().any(|item| item.is_taken) {
            self.urgent_due.get_or_insert_with(|| Instant::now() + ROUND);
        }
        offered.map(|_| !items.is_empty() && self.post.with(|picture, _| !picture.notices.is_empty()))
    }

    async fn offer(&mut self, broker: &Broker, mut items: Vec<Item>, next: Option<Position>) -> Result<Progress> {
        items.iter_mut().for_each(|item| item.is_taken = self.ahead.has(item));
        self.in_hand = (items, next);
        let has_due = self.publisher.has_due(&mut self.in_hand.0);
        let noted = if has_due { self.note_offer().await } else { None };
        let may_go_on = self.publisher.offer(broker, &mut self.in_hand.0, Instant::now() + ROUND).await?;
        let is_done = self.in_hand.0.iter().all(|item| item.is_taken);
        let mut unsure = self.messages_on_offer();
        unsure.retain(|&(id, _)| noted.is_some() && self.publisher.acks.may_have_published(id));
        if !unsure.is_empty() {
            let _ = self.owner.record(|recorder| recorder.save_unsure_of(unsure)).await;
        }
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

    fn messages_on_offer(&self) -> Vec<(MessageId, u64)> {
        let messages = self.in_hand.0.iter().filter(|item| !item.is_taken).filter_map(|item| match &item.content {
            Content::Message(message, _) => Some((item.id, message.len)),
            _ => None,
        });
        messages.collect()
    }

    /// The record learns of a message only after its round. A node that lost its disk in between would call it expired.
    async fn note_offer(&self) -> Option<u64> {
        let messages = Some(self.messages_on_offer()).filter(|messages| !messages.is_empty())?;
        let number = self.post.with(|Picture { offers, .. }, _| {
            let number = offers.last_key_value().map_or(0, |(last, _)| last + 1);
            offers.insert(number, messages);
            number.checked_sub(MOST_OFFERS).and_then(|oldest| offers.remove(&oldest));
            number
        });
        let _ = self.post.save().await;
        Some(number)
    }

    /// Settles what was acknowledged after its round. It may be far from the page, and end before it is read again.
    async fn settle_late_acks(&mut self) {
        let mut items = self.publisher.acks.acknowledged(Instant::now());
        items.iter_mut().for_each(|item| self.publisher.pass(item));
        if !items.is_empty() {
            self.in_hand = (items, None);
            self.settle().await;
        }
    }

    /// Notes what has been taken of the items in hand, and lets go of the rest. If it is cut short, call it again.
    async fn settle(&mut self) {
        let (items, next) = &self.in_hand;
        for item in items.iter().filter(|item| item.is_taken) {
            self.untaken.remove(&item.id);
        }
        let in_turn = items.iter().take_while(|item| item.is_taken && item.next.is_some()).count();
        let position = if in_turn == items.len() { *next } else { items[..in_turn].last().and_then(|item| item.next) };
        let early: Vec<_> = items[in_turn..].iter().filter(|item| item.is_taken && !self.ahead.has(item)).collect();
        let messages = early.iter().filter_map(|item| match &item.content {
            Content::Message(message, _) => Some(Delivery { body: None, ..message.clone() }),
            _ => None,
        });
        // The source of a message that was cancelled or ended unanswered must not wait for the head of the inbox to hear that.
        let skipped = early.iter().filter(|item| item.kind() == Kind::Skipped).map(|item| item.id).collect();
        let settled = Settled { position, ahead: messages.collect(), skipped };
        if !settled.skipped.is_empty() {
            // Their notices have been put by.
            let _ = self.post.save().await;
        }
        let names_any = settled.names_any();
        // Should this fail, their receipts only wait for their turn.
        let _ = self.owner.settle(settled).await;
        early.into_iter().for_each(|item| self.ahead.insert(item));
        self.in_hand = Default::default();
        if names_any {
            let _ = self.owner.renew().await;
        }
    }

    /// For a round at most. It only takes tasks in hand, since a watch does not show whose turn it is.
    async fn publish_ahead(&mut self, broker: &Broker, passing: Passing) -> Result<()> {
        let until = Instant::now() + ROUND;
        let is_wanted = |message: &Delivery| match passing {
            Passing::Urgent => matches!(message.id.flow.class, Class::Alert | Class::Task),
            Passing::New | Passing::Again => true,
        };
        while let Some(left) = until.checked_duration_since(Instant::now()).filter(|_| self.log == Log::Inbox) {
            let Some(position) = self.look().await else { break };
            let wait = if passing == Passing::New { left } else { Duration::ZERO };
            let lookout = &mut self.lookouts[passing as usize];
            // Until they are all taken, in case the connection ends first.
            let before = lookout.clone();
            let Ok(messages) = lookout.next(&self.owner, position, wait, is_wanted).await else { break };
            let after = std::mem::replace(lookout, before);
            self.disclaim(after.ended().to_vec()).await;
            let now = self.post.now();
            let items = messages
                .into_iter()
                .filter(|it| it.id.flow.class != Class::Task)
                .map(|it| Item::of_entry(Entry::Message(it), None, now))
                .collect();
            let taken_before = self.ahead.count;
            let progress = self.offer(broker, items, None).await?;
            let is_in_vain = self.ahead.count == taken_before;
            let lookout = &mut self.lookouts[passing as usize];
            if progress != Progress::Partial {
                *lookout = after;
            }
            if passing == Passing::Again || (passing == Passing::Urgent && progress == Progress::Stuck) {
                lookout.look_again();
            }
            if (passing != Passing::New && lookout.is_at_end()) || (passing == Passing::Again && is_in_vain) {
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

    /// The inbox's position after all that is acknowledged. `None` for the reports, and for a bridge that is not the owner.
    async fn look(&self) -> Option<Position> {
        match self.log {
            Log::Inbox => Some(self.owner.read(0, Duration::ZERO).await.ok()?.next),
            Log::Reports => self.owner.read_reports(0, Duration::ZERO).await.and(None),
        }
    }

    async fn read(&self, wait: Duration) -> Option<(Vec<Item>, Position)> {
        if self.log == Log::Reports {
            let page = self.owner.read_reports(PAGE_ITEMS, wait).await?;
            return Some((
                page.items.into_iter().map(|(it, next)| Item::of_report(it, Some(next))).collect(),
                page.next,
            ));
        }
        let (page, now) = (self.owner.read(PAGE_ITEMS, wait).await.ok()?, self.post.now());
        Some((page.items.into_iter().map(|(it, next)| Item::of_entry(it, Some(next), now)).collect(), page.next))
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Progress {
    Done,
    /// The round is over.
    Partial,
    /// Nobody takes any of the rest.
    Stuck,
}
