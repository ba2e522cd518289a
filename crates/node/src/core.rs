//! The node's state above the link layer, and the dispatch of everything that happens to it.
//!
//! Handlers change state and mark flows dirty. [`Core::settle`] then plans each dirty flow afresh from that state,
//! so no handler needs to know what else its change makes possible.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use embermesh_bundle::{Class, Epoch, FlowId, Instant, NodeId, Ranges, Role};
use embermesh_link::Lane;
use embermesh_routing::{Router, Scheme};
use embermesh_store::{Committed, Failed};

use crate::api::{Reader, Refusal, Reply, Request, RequestId};
use crate::clock::{Clock, Stamp};
use crate::config::Tuning;
use crate::flow::{Flow, Proof};
use crate::inbox::Inbox;
use crate::keyring::Keyring;
use crate::neighbour::Neighbour;
use crate::notes::Note;
use crate::outbox::Outbox;
use crate::relay::Relay;
use crate::status::Counters;
use crate::tally::Tally;
use crate::vault::{Ticket, Twins, Vault};
use crate::wire::Record;

/// How soon to try again what a full store prevented.
pub const STALL: Duration = Duration::from_secs(1);
const CHORES_EVERY: Duration = Duration::from_secs(30);

pub enum LinkCall {
    Wake(NodeId, Lane),
    Watch(NodeId, bool),
    Abandon(NodeId),
    Ban(NodeId, u16),
}

/// What may happen only after a sync.
pub enum Effect {
    Reply(RequestId, Reply),
    LiftEmbargo(FlowId, Ranges),
    Publish(FlowId, Tally),
    Attest(FlowId, Ranges),
}

pub struct Core {
    pub me: NodeId,
    pub role: Role,
    pub epoch: Epoch,
    pub tuning: Tuning,
    pub memory_bytes: u64,
    pub clock: Clock,
    pub calendar_twins: Twins,
    pub keyring: Keyring,
    pub vault: Vault,
    pub router: Router,
    pub scheme: Box<dyn Scheme>,
    /// When the latest flight plan was published, and its note.
    pub flight_plan: Option<(Stamp, Twins)>,
    pub flows: BTreeMap<FlowId, Box<Flow>>,
    pub neighbours: BTreeMap<NodeId, Box<Neighbour>>,
    pub outbox: Outbox,
    pub relay: Relay,
    pub inbox: Inbox,
    pub counters: Counters,
    pub dirty: BTreeSet<FlowId>,
    pub alarms: BTreeSet<(Instant, FlowId)>,
    pub chores_at: Instant,
    pub effects: VecDeque<(Ticket, Effect)>,
    pub replies: VecDeque<(RequestId, Reply)>,
    pub link_calls: Vec<LinkCall>,
}

/// The ids of all flows to `destination`.
pub fn flows_to(destination: NodeId) -> RangeInclusive<FlowId> {
    let first = FlowId { destination, source: NodeId(0), class: Class::Task, epoch: Epoch::new(0) };
    first..=FlowId { source: NodeId(u32::MAX), class: Class::Control, epoch: Epoch::new(u64::MAX), ..first }
}

/// The ids of the flows that differ from `flow` only in their epoch.
pub fn every_epoch_of(flow: FlowId) -> RangeInclusive<FlowId> {
    FlowId { epoch: Epoch::new(0), ..flow }..=FlowId { epoch: Epoch::new(u64::MAX), ..flow }
}

impl Core {
    pub fn now(&self) -> Instant {
        self.clock.now()
    }

    pub fn handle_request(&mut self, id: RequestId, request: Request) {
        let at_once = |reply| Ok(Some(reply));
        let answer = match request {
            Request::Book(intents) => at_once(Reply::Booked(self.book(&intents))),
            Request::Submit(batch) => Ok(self.submit(id, batch)),
            Request::BeginUpload { envelope, len } => Ok(self.begin_upload(id, envelope, len)),
            Request::ContinueUpload { upload, bytes } => Ok(self.continue_upload(id, upload, &bytes)),
            Request::AbortUpload(upload) => {
                self.abort_upload(upload);
                at_once(Reply::Done)
            }
            Request::ReadInbox(read) => self.read_inbox(id, &Reader::default(), &read).map(|()| None),
            Request::ReadInboxAs(reader, read) => self.read_inbox(id, &reader, &read).map(|()| None),
            Request::WatchInbox(watch) => self.watch_inbox(id, &watch).map(|()| None),
            Request::ReadBody { id, offset, max_bytes } => {
                self.read_body(id, offset, max_bytes).map(Reply::Body).map(Some)
            }
            Request::ReadReports(read) => self.read_reports(id, &Reader::default(), &read).map(|()| None),
            Request::ReadReportsAs(reader, read) => self.read_reports(id, &reader, &read).map(|()| None),
            Request::WatchReports(watch) => self.watch_reports(id, &watch).map(|()| None),
            Request::Resign(name) => {
                self.inbox.log.ownership.resign(&name, &mut self.vault);
                self.outbox.reports.ownership.resign(&name, &mut self.vault);
                Ok(self.reply_when_synced(id, Reply::Done))
            }
            Request::HangUp(read) => {
                if self.inbox.log.hang_up(read) || self.outbox.reports.hang_up(read) {
                    self.inbox.served.settle(&mut self.vault);
                    self.replies.push_back((read, Reply::Done));
                }
                at_once(Reply::Done)
            }
            Request::Cancel(message) => self.cancel(message).map(|()| self.reply_when_synced(id, Reply::Done)),
            Request::Finish { task, result } => {
                self.finish_task(task, result).map(|()| self.reply_when_synced(id, Reply::Done))
            }
            Request::ListInDoubt { max_entries } => {
                at_once(Reply::InDoubt(self.in_doubt().take(max_entries).collect()))
            }
            Request::SettleDoubt { had, lacks } => {
                self.settle_doubt(&had, &lacks).map(|()| self.reply_when_synced(id, Reply::Done))
            }
            Request::PresentRecord(record) => {
                self.present_record(*record);
                at_once(Reply::Done)
            }
            Request::Publish(decree) => self.publish_decree(*decree).map(|()| self.reply_when_synced(id, Reply::Done)),
            Request::Plan { carrier, visits } => {
                self.publish_plan(carrier, visits).map(|()| self.reply_when_synced(id, Reply::Done))
            }
            Request::Trace(message) => at_once(Reply::Trace(self.trace(message))),
            Request::Status => at_once(Reply::Status(Box::new(self.status()))),
        };
        if let Some(reply) = answer.unwrap_or_else(|refusal: Refusal| Some(Reply::Refused(refusal))) {
            self.replies.push_back((id, reply));
        }
    }

    /// Returns `None`, which is to say that there is no reply yet.
    pub fn reply_when_synced(&mut self, id: RequestId, reply: Reply) -> Option<Reply> {
        self.after_sync(Effect::Reply(id, reply));
        None
    }

    pub fn after_sync(&mut self, effect: Effect) {
        self.effects.push_back((self.vault.sync(), effect));
    }

    pub fn handle_committed(&mut self, done: Committed) -> Result<(), Failed> {
        self.vault.handle_committed(done)?;
        while let Some((_, effect)) = self.effects.pop_front_if(|(ticket, _)| self.vault.is_synced(*ticket)) {
            match effect {
                Effect::Reply(id, reply) => self.replies.push_back((id, reply)),
                Effect::LiftEmbargo(id, pieces) => {
                    self.flow_mut(id).holdings.lift_embargo(&pieces);
                    self.note_stock(id);
                }
                Effect::Attest(id, pieces) => self.sign_for(id, pieces),
                Effect::Publish(id, tally) => self.publish(id, tally),
            }
        }
        self.send_custody_signals();
        self.show_inbox();
        self.show_reports();
        self.evict_spares(0);
        self.serve_inbox();
        self.serve_reports();
        Ok(())
    }

    pub fn deadline(&self) -> Option<Instant> {
        let deadlines = [
            (!self.replies.is_empty()).then(|| self.now()),
            Some(self.chores_at),
            self.alarms.first().map(|&(at, _)| at),
            self.vault.deadline(),
            self.router.deadline(),
            self.relay.deadline(),
            self.outbox.close_at,
            self.outbox.safekeeping.deadline(),
            self.outbox.reports.deadline(&self.vault),
            self.inbox.log.deadline(&self.vault),
        ];
        deadlines.into_iter().flatten().min()
    }

    pub fn handle_timeout(&mut self) {
        let now = self.now();
        let is_due = |deadline: Option<Instant>| deadline.is_some_and(|at| at <= now);
        while let Some(&(_, id)) = self.alarms.first().filter(|(at, _)| *at <= now) {
            self.alarms.pop_first();
            self.flow_mut(id).alarm = None;
        }
        if is_due(self.router.deadline()) {
            let is_wanted = |&sought: &NodeId| {
                self.outbox.refused_until.get(&sought).is_some_and(|&until| until > now)
                    || self.flows.range(flows_to(sought)).any(|(&id, flow)| {
                        let awaits_word = !(flow.in_doubt.is_empty() && flow.landed.is_empty());
                        !flow.active().is_empty() || awaits_word || self.doubts_route(id, flow)
                    })
            };
            let wanted: BTreeSet<NodeId> = self.router.sought(now).filter(is_wanted).collect();
            self.router.handle_timeout(now, |destination| wanted.contains(&destination));
        }
        if is_due(self.relay.deadline()) {
            self.handle_relay_timeout();
        }
        if is_due(self.outbox.close_at) {
            self.ask_for_outcomes();
        }
        if is_due(self.outbox.safekeeping.deadline()) {
            self.lodge_reports();
        }
        if is_due(self.outbox.reports.deadline(&self.vault)) {
            self.show_reports();
            self.serve_reports();
        }
        if is_due(self.inbox.log.deadline(&self.vault)) {
            self.show_inbox();
            self.serve_inbox();
        }
        if self.chores_at <= now {
            self.chores_at = now + CHORES_EVERY;
            self.save_calendar();
            self.outbox.keys.forget_old(&self.clock, &mut self.vault);
            self.retire_ledgers();
            self.do_watchers_chores();
            self.do_relay_chores();
        }
    }

    pub fn settle(&mut self) {
        self.follow_clock();
        loop {
            self.follow_routes();
            if self.dirty.is_empty() {
                return;
            }
            while let Some(id) = self.dirty.pop_first() {
                self.plan(id);
            }
        }
    }

    /// The flow, created if need be and marked for planning. Planning removes it again once it is empty.
    pub fn flow_mut(&mut self, id: FlowId) -> &mut Flow {
        self.dirty.insert(id);
        self.flows.entry(id).or_default()
    }

    /// Deletes pieces that are no use to anyone any more.
    pub fn release(&mut self, id: FlowId, pieces: &Ranges, proof: Proof) {
        if let Some(flow) = self.flows.get_mut(&id) {
            flow.release(pieces, proof, &mut self.vault);
            self.dirty.insert(id);
        }
    }

    pub fn tell(&mut self, peer: NodeId, lane: Lane, record: Record) {
        if let Some(neighbour) = self.neighbours.get_mut(&peer) {
            neighbour.queue(lane, record);
            self.link_calls.push(LinkCall::Wake(peer, lane));
        }
    }

    fn follow_clock(&mut self) {
        let (news, now) = (self.clock.take_news(), self.now());
        if news.ages {
            self.flows.values_mut().for_each(|flow| flow.sweep_by(now));
            self.dirty.extend(self.flows.keys());
            self.serve_inbox();
        }
        if news.testimony {
            self.save_calendar();
            for (&peer, neighbour) in &mut self.neighbours {
                neighbour.hello_due = true;
                self.link_calls.push(LinkCall::Wake(peer, Lane::Urgent));
            }
        }
    }

    pub fn save_calendar(&mut self) {
        if let Some(calendar) = self.clock.unsaved().filter(|_| self.vault.can_note(1024)) {
            self.vault.rewrite(&mut self.calendar_twins, &Note::Calendar(calendar));
            self.vault.sync();
            self.clock.mark_saved();
        }
    }
}
