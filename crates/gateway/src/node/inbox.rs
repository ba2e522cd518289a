//! The node's inbox is the queue of what is to leave the mesh. A message stays in it until it has been passed on.
//!
//! Messages leave in any order. Those at the head are acknowledged by the position, and the others by their ids.

use std::io;
use std::time::Duration;

use embermesh_api::{Claim, Delivery, Entry, Page, Position, Read, Reader, Record, Reply, Request};
use embermesh_bundle::{Class, Instant, MessageId};
use embermesh_client::{Client, Error, Owner, Recorder, Settled};
use embermesh_daemon::Fault;
use tokio::sync::Mutex;

use super::finding::Search;
use super::{PAGE_ENTRIES, RETRY, learn_the_time, next_read, owner};
use crate::Gateway;
use crate::agent::Log;

/// In one call.
const MOST_IDS: usize = 4096;

pub struct Inbox<'a> {
    pub(super) gateway: &'a Gateway,
    pub(super) client: &'a Client,
    /// What has left or may have, from which a node that loses its disk settles its doubts. It is never held across a wait.
    pub(super) recorder: &'a Mutex<Recorder>,
    pub(super) search: Search,
    /// Messages that the record shows to have left, and that the node has shown again.
    pub(super) repeats: Vec<Delivery>,
    pub(super) spooling: Fault,
    /// The node had no room for the last acknowledgement by id.
    pub(super) is_refused: bool,
    clocks_heard: Option<Instant>,
    has_taken_over: bool,
}

impl Owner for Inbox<'_> {
    fn reader(&self) -> Reader {
        owner()
    }

    async fn call(&self, request: Request) -> Result<Reply, Error> {
        self.client.call(request).await
    }

    async fn position(&self) -> Option<Position> {
        next_read(self.gateway, Log::Inbox).await.from
    }

    async fn store(&self, position: Position) {
        self.gateway.with(|agent| agent.set_position(Log::Inbox, position));
    }

    async fn record(&self, work: impl FnOnce(&mut Recorder) -> io::Result<()>) -> Result<(), Error> {
        work(&mut *self.recorder.lock().await).map_err(Error::Local)
    }

    async fn show_page(&self, from: Option<Position>, page: &Page<Entry>) -> Option<Record> {
        self.recorder.lock().await.handle_page(from, page)
    }
}

impl<'a> Inbox<'a> {
    pub fn new(gateway: &'a Gateway, client: &'a Client, recorder: &'a Mutex<Recorder>) -> Self {
        let (search, spooling) = (Search::default(), Fault::new("spooling the node's messages"));
        Self {
            gateway,
            client,
            recorder,
            search,
            repeats: Vec::new(),
            spooling,
            is_refused: false,
            clocks_heard: None,
            has_taken_over: false,
        }
    }

    /// Acknowledges what has left, spools what there is room for, and waits a little for more of either.
    pub async fn go_round(&mut self) -> Result<(), Error> {
        self.take_over().await?;
        // A task that has just ended would be shown as skipped, and could then only end in doubt.
        let mut is_busy = self.acknowledge(|message| message.id.flow.class == Class::Task).await?;
        let is_full_page = self.pass_head().await?;
        is_busy |= is_full_page || self.acknowledge(|_| true).await?;
        let position = self.renew().await?;
        is_busy |= self.search(position).await?;
        if !is_busy {
            self.wait_for_news(position).await;
        }
        Ok(())
    }

    /// The spool may be an old copy, which cannot say what a later one passed on. So the gateway takes the inbox over
    /// from its former self, and the node then lets it disclaim nothing that was served before.
    async fn take_over(&mut self) -> Result<(), Error> {
        if !self.has_taken_over {
            // This read is refused if the inbox is another application's.
            self.renew().await?;
            let read = Read { from: self.position().await, max_entries: 0, wait: Duration::ZERO };
            self.client.reading_as(Reader { claim: Claim::TakeOver, ..owner() }).inbox(read).await?;
            self.has_taken_over = true;
        }
        Ok(())
    }

    /// Moves the position past what has left or ended. Returns whether that was a whole page, so that more may follow.
    async fn pass_head(&mut self) -> Result<bool, Error> {
        // A page's ages count from here, so the wait for the position's commit comes first.
        self.position().await;
        let (asked, page) = (self.gateway.now(), self.read(PAGE_ENTRIES, Duration::ZERO).await?);
        let (mut passed, mut ended, mut waiting) = (Vec::new(), Vec::new(), Vec::new());
        let recorder = self.recorder.lock().await;
        let (count, mut is_at_head) = (page.items.len(), true);
        for (entry, next) in page.items {
            let (id, is_over) = match entry {
                Entry::Message(message) => {
                    let id = message.id;
                    let has_left = recorder.has_had(id) || self.gateway.with(|agent| agent.has_passed_on(id));
                    waiting.extend((!has_left).then_some(message));
                    (id, has_left)
                }
                Entry::Skipped(id) => {
                    let is_over = self.gateway.with(|agent| agent.handle_end(id));
                    ended.extend(is_over.then_some(id));
                    (id, is_over)
                }
            };
            is_at_head &= is_over;
            passed.extend(is_at_head.then_some((id, next)));
        }
        drop(recorder);
        self.give_up(ended.clone()).await?;
        let next = if is_at_head { Some(page.next) } else { passed.last().map(|&(_, next)| next) };
        ended.retain(|id| !passed.iter().any(|(passed, _)| passed == id));
        // The record has them before the agent forgets them.
        self.settle(Settled { position: next, skipped: ended, ..Settled::default() }).await?;
        self.gateway.with(|agent| passed.iter().for_each(|&(id, _)| agent.handle_acknowledged(id)));
        self.take_found(waiting, asked).await?;
        Ok(is_at_head && count > 0)
    }

    /// Acknowledges by their ids those that have left and are `meant`. Returns whether there were any.
    async fn acknowledge(&mut self, is_meant: impl Fn(&Delivery) -> bool) -> Result<bool, Error> {
        let mut left: Vec<_> = self.repeats.extract_if(.., |message| is_meant(message)).take(MOST_IDS).collect();
        self.gateway.with(|agent| left.extend(agent.passed_on().filter(|it| is_meant(it)).take(MOST_IDS).cloned()));
        let ids: Vec<_> = left.iter().map(|message| message.id).collect();
        if ids.is_empty() {
            return Ok(false);
        }
        // The node may have restarted, and must first be shown the position and the record.
        self.renew().await?;
        let refusal = self.settle(Settled { ahead: left, ..Settled::default() }).await?;
        self.is_refused = refusal.is_some();
        if let Some(refusal) = refusal {
            // Reading on is what frees a full node, and the position passes these in their turn.
            tracing::debug!("the node takes no acknowledgement by id: {refusal}");
            return Ok(false);
        }
        self.gateway.with(|agent| ids.iter().for_each(|&id| agent.handle_acknowledged(id)));
        // The acknowledgement counts once a later position is presented.
        self.renew().await?;
        Ok(true)
    }

    /// These were served, so the node would leave them in doubt. Those that never left are to expire instead.
    pub(super) async fn give_up(&self, mut ended: Vec<MessageId>) -> Result<(), Error> {
        let recorder = self.recorder.lock().await;
        ended.retain(|&id| !recorder.has_had(id) && self.gateway.with(|agent| agent.withdraw(id)));
        drop(recorder);
        self.pass_cancellations_on().await?;
        self.disclaim(ended).await
    }

    async fn pass_cancellations_on(&self) -> Result<(), Error> {
        for carrier in self.gateway.with(|agent| agent.carriers_to_cancel()) {
            // The node refuses one whose submission is still on its way, and is then asked again.
            if !matches!(self.client.call(Request::Cancel(carrier)).await?, Reply::Refused(_)) {
                self.gateway.with(|agent| agent.handle_cancelled(carrier));
            }
        }
        Ok(())
    }

    /// Learns the neighbours' clocks, and tells the posts of exports that have ended here. The neighbour that has just
    /// brought a message is most likely still there.
    pub(super) async fn exchange_news(&mut self) -> Result<(), Error> {
        if self.clocks_heard.is_none_or(|at| self.gateway.now() - at > RETRY) {
            let status = self.client.status().await?;
            learn_the_time(self.gateway, self.client, &status).await;
            if let expired @ 1.. = self.gateway.with(|agent| agent.expired_exports()) {
                self.client.set_health(&[("exports_expired".into(), expired as f32)].into()).await?;
            }
            self.clocks_heard = status.neighbours.first().map(|_| self.gateway.now());
        }
        Ok(())
    }
}
