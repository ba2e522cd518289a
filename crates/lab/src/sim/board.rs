//! A simulated microcontroller: a leaf on its flash, and the firmware that plays the workload's application.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use embermesh_api::status::Holding;
use embermesh_bundle::{Class, Instant, MessageId, NodeId, Outcome, Ranges};
use embermesh_heap::Account;
use embermesh_leaf::sim::SimFlash;
use embermesh_leaf::{Config, Event, HEAP_BYTES, Image, Leaf, Radio, Refusal, USUAL_PERIOD};
use embermesh_link::{RadioKind, RadioSpec};
use embermesh_trust::Credentials;
use embermesh_workload::{Node, Traffic};
use rand::Rng;

use super::digest::Digest;
use super::host::{Sent, World};
use super::sleep::Ears;
use super::{Spotlight, Stuck};
use crate::faults::Action;
use crate::payload::{LABEL_BYTES, Payload};
use crate::{EventKind, Msg, Script, after};

const RETRY_AFTER: Duration = Duration::from_secs(1);
const MOST_TURNS_A_SECOND: u32 = 10_000;
/// About what a message takes in flash beside its body.
const RECORD_BYTES: u64 = 32;

pub struct Board {
    id: NodeId,
    script: Arc<Script>,
    channel: usize,
    config: Config,
    state: State,
    snapshots: BTreeMap<usize, SimFlash>,
    ears: Ears,
    /// Since when its radio has been off, if it is.
    deaf_since: Option<Instant>,
    is_paused: bool,
    firmware: Firmware,
    deadline: Option<Instant>,
    turns: (u64, u32),
    pub digest: Digest,
    pub peak_bytes: u64,
}

enum State {
    Off(SimFlash),
    /// Its monotonic clock counts from that time.
    On(Box<Leaf<SimFlash>>, Instant),
}

/// Like a node's application, it outlives its board's faults.
#[derive(Default)]
struct Firmware {
    is_down: bool,
    /// What the leaf has allocated since its start.
    memory: Option<Account>,
    events: Vec<Event>,
    /// The next message of each row of traffic, by the microsecond at which it is due.
    upcoming: BinaryHeap<Reverse<(i64, Msg)>>,
    /// Alerts, and then readings.
    waiting: [VecDeque<Msg>; 2],
    refused: BTreeSet<Msg>,
    retry_at: Instant,
    /// The room that each of its messages takes, until it is reported.
    open: BTreeMap<MessageId, u64>,
    last_task: Option<MessageId>,
}

impl Board {
    pub fn enrol(script: &Arc<Script>, node: &Node, credentials: Credentials, spec: RadioSpec) -> Result<Self, Stuck> {
        let RadioKind::Modem { overhead, jitter, .. } = spec.kind else {
            return Err(Spotlight::stuck("a leaf needs a modem"));
        };
        let radio = Radio { rate_bps: spec.rate_bps, mtu: spec.mtu, overhead, jitter, duty_cycle: spec.duty_cycle };
        // What enrolment writes, which has no identity keys.
        let image = Image::read(&Image { credentials, location: None }.write()).map_err(Spotlight::stuck)?;
        let (config, flash) =
            (Config { image, radio, period: USUAL_PERIOD }, SimFlash::new(node.storage_bytes as usize));
        let upcoming = script.first_messages(node.id).map(|msg| due(script, msg)).collect();
        Ok(Self {
            id: node.id,
            script: Arc::clone(script),
            channel: node.radios[0],
            config,
            state: State::Off(flash),
            snapshots: BTreeMap::new(),
            ears: Ears::of(&script.workload, node),
            deaf_since: None,
            is_paused: false,
            firmware: Firmware { upcoming, ..Firmware::default() },
            deadline: None,
            turns: (0, 0),
            digest: Digest::default(),
            peak_bytes: 0,
        })
    }

    /// From its next start.
    pub fn set_credentials(&mut self, credentials: Credentials) {
        self.config.image.credentials = credentials;
    }

    pub fn leaf(&self) -> Option<&Leaf<SimFlash>> {
        if let State::On(leaf, _) = &self.state { Some(leaf) } else { None }
    }

    pub fn flash(&mut self) -> &mut SimFlash {
        match &mut self.state {
            State::Off(flash) => flash,
            State::On(leaf, _) => leaf.flash(),
        }
    }

    pub fn events(&self) -> &[Event] {
        &self.firmware.events
    }

    pub fn call(&mut self, world: &mut World, work: impl FnOnce(&mut Leaf<SimFlash>, Instant)) -> Result<(), Stuck> {
        if let State::On(leaf, started_at) = &mut self.state {
            work(leaf, Instant::ZERO + (world.now - *started_at));
        }
        self.run(world)
    }

    /// What a start would find in its flash now.
    pub fn holdings(&mut self) -> Result<Vec<Holding>, Stuck> {
        let flash = SimFlash { cut_at: None, failing_reads: 0..0, ..self.flash().clone() };
        let leaf = Leaf::open(self.config.clone(), flash, [0; 32], Instant::ZERO).map_err(Spotlight::stuck)?;
        let holding = |(flow, held): (_, &Ranges)| Holding {
            flow,
            owed: held.clone(),
            held: held.clone(),
            copies: Ranges::default(),
        };
        Ok(leaf.holdings().map(holding).collect())
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.deadline.filter(|_| !self.is_paused)
    }

    pub fn act(&mut self, world: &mut World, action: Action) -> Result<(), Stuck> {
        match action {
            Action::Kill => self.switch_off(world),
            Action::Erase => *self.flash() = SimFlash::erased(self.flash().bytes.len()),
            Action::Snapshot(number) => {
                let snapshot = self.flash().clone();
                self.snapshots.insert(number, snapshot);
            }
            Action::Restore(number) => {
                (self.flash().bytes, self.flash().torn) = (self.snapshots[&number].bytes.clone(), 0..0)
            }
            Action::Start => self.switch_on(world)?,
            Action::Pause | Action::Resume => self.is_paused = action == Action::Pause,
            Action::StopApplication | Action::StartApplication => {
                self.firmware.is_down = action == Action::StopApplication
            }
            // It has no wall clock, and each write is whole when it returns.
            Action::SetClock { .. } | Action::LoseUnsynced => {}
        }
        self.run(world)
    }

    pub fn receive(&mut self, world: &mut World, datagram: &mut [u8]) -> Result<(), Stuck> {
        let is_heard =
            self.deaf_since.is_none() && !self.is_paused && self.ears.have_heard(0, datagram.len(), world.now);
        let (State::On(leaf, started_at), true) = (&mut self.state, is_heard) else { return Ok(()) };
        tracing::trace!(len = datagram.len(), "received");
        self.firmware.charge(|| leaf.handle_datagram(Instant::ZERO + (world.now - *started_at), datagram));
        self.run(world)
    }

    /// The firmware's loop, up to its next sleep.
    pub fn run(&mut self, world: &mut World) -> Result<(), Stuck> {
        let (State::On(leaf, started_at), false) = (&mut self.state, self.is_paused) else { return Ok(()) };
        let (now, second) = (Instant::ZERO + (world.now - *started_at), world.now.as_millis() / 1000);
        self.turns = (second, if self.turns.0 == second { self.turns.1 + 1 } else { 1 });
        if self.turns.1 > MOST_TURNS_A_SECOND {
            return Err(Spotlight::stuck("its deadline never moves on"));
        }
        let unsure = self.firmware.work(leaf, now, (self.id, &self.script), world);
        self.peak_bytes = self.peak_bytes.max(self.firmware.open.values().sum());
        while let Some(datagram) = world.zero.and_then(|_| self.firmware.charge(|| leaf.poll_transmit(now))) {
            tracing::trace!(len = datagram.len(), "sent");
            let sent = Sent { at: world.elapsed(), channel: self.channel, from: self.id, to: None };
            world.sent.push(sent, &datagram);
            self.digest.add((sent.at.as_micros(), &datagram));
        }
        if let Some(bytes) = self.firmware.memory.and_then(Account::peak_bytes).filter(|it| *it > HEAP_BYTES as u64) {
            return Err(Spotlight::stuck(format!("it needs {bytes} bytes of heap")));
        } else if leaf.is_broken() {
            return self.recover_from_cut(world, unsure);
        }
        let own = world.zero.map(|_| *started_at + (leaf.poll_deadline() - Instant::ZERO));
        self.deadline = own.into_iter().chain(self.firmware.deadline(world)).min();
        match leaf.is_listening() {
            true => self.end_nap(world),
            false => _ = self.deaf_since.get_or_insert(world.now),
        }
        Ok(())
    }

    pub fn end_nap(&mut self, world: &mut World) {
        if let Some(since) = self.deaf_since.take() {
            let since_zero = |at| Instant::ZERO + (at - world.zero.unwrap_or(at));
            world.naps.push((self.id, since_zero(since)..since_zero(world.now)));
            self.ears.open_since = Some(world.now);
        }
    }

    /// The power has failed in a write, or the flash in its reads, and it starts again at once. A message that was being written may have been accepted.
    fn recover_from_cut(
        &mut self,
        world: &mut World,
        unsure: Option<(usize, BTreeSet<MessageId>)>,
    ) -> Result<(), Stuck> {
        world.reopenings.push(Spotlight::current());
        self.switch_off(world);
        (self.flash().cut_at, self.flash().failing_reads) = (None, 0..0);
        self.switch_on(world)?;
        if let (Some((lane, before)), State::On(leaf, _)) = (unsure, &self.state)
            && let Some(&id) = stored_in(leaf).difference(&before).next()
        {
            self.firmware.note_accepted(lane, id, (self.id, &self.script), world);
        }
        self.run(world)
    }

    fn switch_on(&mut self, world: &mut World) -> Result<(), Stuck> {
        let (flash, seed) = (self.flash().clone(), world.dice.random());
        // A cut that falls in the start's own writes comes at the next write after them.
        let cut_in = flash.cut_at.map(|at| at.saturating_sub(flash.changes));
        let mut open = |flash| {
            self.firmware.memory = Some(Account::open());
            self.firmware.charge(|| Leaf::open(self.config.clone(), flash, seed, Instant::ZERO))
        };
        // Firmware tries again after a flash that would not be read.
        let flash = SimFlash { cut_at: None, ..flash };
        let opened = open(flash.clone()).or_else(|_| open(SimFlash { failing_reads: 0..0, ..flash }));
        let mut leaf = Box::new(opened.map_err(Spotlight::stuck)?);
        leaf.flash().cut_at = cut_in.map(|changes| leaf.flash().changes + changes);
        (self.state, self.ears.open_since) = (State::On(leaf, world.now), Some(world.now));
        Ok(())
    }

    fn switch_off(&mut self, world: &mut World) {
        self.end_nap(world);
        (self.state, self.deadline, self.is_paused) = (State::Off(self.flash().clone()), None, false);
    }
}

fn stored_in(leaf: &Leaf<SimFlash>) -> BTreeSet<MessageId> {
    let own = leaf.holdings().filter(|(flow, _)| flow.class != Class::Control);
    own.flat_map(|(flow, held)| held.last().map(|seq| MessageId { flow, seq })).collect()
}

fn due(script: &Script, msg: Msg) -> Reverse<(i64, Msg)> {
    Reverse(((script.message(msg).at_s * 1e6).round() as i64, msg))
}

impl Firmware {
    fn charge<T>(&self, work: impl FnOnce() -> T) -> T {
        match self.memory {
            Some(memory) => memory.charge(work),
            None => work(),
        }
    }

    fn next_due(&self, world: &World) -> Option<Instant> {
        let &Reverse((micros, _)) = self.upcoming.peek()?;
        if micros < 0 { Some(Instant::ZERO) } else { Some(after(world.zero?, micros as f64 / 1e6)) }
    }

    fn deadline(&self, world: &World) -> Option<Instant> {
        let retry_at = world.zero.and(Some(self.retry_at)).filter(|_| self.waiting.iter().any(|lane| !lane.is_empty()));
        self.next_due(world).into_iter().chain(retry_at).min().filter(|_| !self.is_down)
    }

    /// If the power fails as it sends, returns the lane of that message, and the last of each flow before it.
    fn work(
        &mut self,
        leaf: &mut Leaf<SimFlash>,
        now: Instant,
        (id, script): (NodeId, &Script),
        world: &mut World,
    ) -> Option<(usize, BTreeSet<MessageId>)> {
        while let Some(event) = (!self.is_down).then(|| self.charge(|| leaf.poll_event(now)))? {
            self.events.push(event.clone());
            self.handle(event, leaf, now, (id, script), world);
        }
        while self.next_due(world).is_some_and(|at| at <= world.now) {
            let Reverse((_, msg)) = self.upcoming.pop()?;
            self.upcoming.extend(script.next_in_row(msg).map(|next| due(script, next)));
            self.waiting[usize::from(script.message(msg).kind != Class::Alert)].push_back(msg);
            self.retry_at = world.now;
        }
        let is_time = self.retry_at <= world.now;
        for lane in 0..2 {
            while let Some(&msg) = self.waiting[lane].front().filter(|_| is_time && !leaf.is_broken()) {
                let (message, before) = (script.message(msg), stored_in(leaf));
                let (post, lifetime) = (
                    Some(message.to).filter(|&to| to != Traffic::BEST_POST),
                    Duration::from_secs_f64(message.lifetime_s),
                );
                let send = if lane == 0 { Leaf::send_alert } else { Leaf::send_reading };
                let body = script.payload(msg).bytes(0, message.bytes as usize);
                match self.charge(|| send(leaf, now, post, lifetime, &body)) {
                    Ok(accepted) => self.note_accepted(lane, accepted, (id, script), world),
                    Err(Refusal::Flash) => return Some((lane, before)),
                    Err(refusal) => {
                        self.refused.insert(msg).then(|| world.log.note(world.now, EventKind::Refused, id, msg));
                        if matches!(refusal, Refusal::Full | Refusal::RateLimited | Refusal::NoSuchPost) {
                            self.retry_at = world.now + RETRY_AFTER;
                            break;
                        }
                        self.waiting[lane].pop_front();
                    }
                }
            }
        }
        None
    }

    fn note_accepted(&mut self, lane: usize, accepted: MessageId, (id, script): (NodeId, &Script), world: &mut World) {
        let Some(msg) = self.waiting[lane].pop_front() else { return };
        if script.message(msg).to != accepted.flow.destination {
            world.log.note(world.now, EventKind::Chosen, accepted.flow.destination, msg);
        }
        world.log.note_accepted(world.now, id, msg, accepted, world.now);
        self.open.insert(accepted, script.message(msg).bytes + RECORD_BYTES);
    }

    fn handle(
        &mut self,
        event: Event,
        leaf: &mut Leaf<SimFlash>,
        now: Instant,
        (id, script): (NodeId, &Script),
        world: &mut World,
    ) {
        let (first, count, kind) = match event {
            Event::Task { id: task, body } => {
                let labelled = Payload::label(script.workload.seed, &body).and_then(|label| script.labelled(label, id));
                let is_it = |&msg: &Msg| {
                    script.message(msg).bytes == body.len() as u64 && script.payload(msg).matches(0, &body)
                };
                match labelled.filter(is_it).filter(|_| body.len() >= LABEL_BYTES) {
                    Some(msg) => world.log.note_delivered(world.now, id, Some(msg), task, 0),
                    None => world.log.note_unlabelled(world.now, id, body, task, 0),
                }
                self.last_task = Some(task);
                return self.charge(|| leaf.finish(now, task, None)).unwrap_or_default();
            }
            Event::Interrupted { id: task } if self.last_task == Some(task) => {
                return self.charge(|| leaf.finish(now, task, None)).unwrap_or_default();
            }
            Event::Interrupted { id: task } => return self.charge(|| leaf.disclaim(now, task)).unwrap_or_default(),
            Event::Skipped { first, count } => (first, count, EventKind::Skipped),
            Event::Report { first, count, outcome: Outcome::Delivered } => (first, count, EventKind::ReportDelivered),
            Event::Report { first, count, outcome: Outcome::Expired } => (first, count, EventKind::ReportExpired),
            Event::Report { first, count, outcome: Outcome::Overdue } => (first, count, EventKind::ReportOverdue),
            Event::Report { first, count, .. } => (first, count, EventKind::ReportInDoubt),
        };
        for message in (first.seq..first.seq + count).map(|seq| MessageId { seq, ..first }) {
            world.log.note_by_id(world.now, kind, id, message);
            matches!(kind, EventKind::ReportDelivered | EventKind::ReportExpired).then(|| self.open.remove(&message));
        }
    }
}
