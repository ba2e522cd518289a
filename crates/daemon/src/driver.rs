//! The loop around the state machine: inputs go in, outputs come out, and then it sleeps.

use std::collections::HashMap;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use embermesh_api::status::{FaultStatus, Status};
use embermesh_api::{Reply, Request, RequestId};
use embermesh_bundle::Now;
use embermesh_node::Node;
use embermesh_node::ServedSoFar;
use embermesh_store::{Committed, Failed};
use futures_util::future::{BoxFuture, join_all};
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::sync::{mpsc, oneshot};
use tokio::task::{self, JoinHandle};
use tokio::time::timeout;

use crate::Fault;
use crate::airtime::AirtimeAccount;
use crate::alarm::Alarm;
use crate::clock::Clock;
use crate::handle::{Call, Observer};
use crate::radio::{BUFFER_BYTES, Radio};
use crate::sleep::{Sleeper, Turn};

/// A busy node always has something to commit, so a stop waits for only this many commits.
const COMMITS_AT_STOP: usize = 3;
/// How long a commit waits for an observer. A service whose disk hangs must not stop the node.
const OBSERVER_PATIENCE: Duration = Duration::from_secs(2);

/// What outlives a node that has to be opened again.
pub struct Surroundings {
    pub clock: Clock,
    pub alarm: Alarm,
    pub radios: Vec<Radio>,
    pub radio_names: Vec<String>,
    pub airtime: AirtimeAccount,
    pub calls: mpsc::UnboundedReceiver<Call>,
    pub observers: Vec<Box<dyn Observer>>,
    pub requests_made: u64,
    /// It ends with a commit, since a disk that lets the store open may still take no write.
    pub disk: Fault,
    pub disk_space: Fault,
    pub served: Option<ServedSoFar>,
    pub saves_power: bool,
    pub sleeper: Sleeper,
}

impl Surroundings {
    pub fn faults(&self) -> Vec<FaultStatus> {
        let of_disks = [&self.disk, &self.disk_space].into_iter().filter_map(Fault::status);
        let of_services = self.observers.iter().flat_map(|observer| observer.faults());
        let of_radios = self.radios.iter().filter_map(Radio::fault);
        of_disks.chain(of_radios).chain(self.sleeper.fault()).chain(of_services).collect()
    }

    fn watch_disk_space(&mut self, node: &Node) {
        self.disk_space.note(if node.disk_is_full() {
            Err("the disk has no blocks or no inodes left")
        } else {
            Ok(())
        });
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Halt {
    #[error(transparent)]
    Store(#[from] Failed),
    #[error("a socket or timer failed: {0}")]
    System(#[from] io::Error),
}

/// Dropping it closes the node, and every request that still waits fails as unavailable.
pub struct Driver<'a> {
    node: Node,
    world: &'a mut Surroundings,
    waiting: HashMap<RequestId, oneshot::Sender<Reply>>,
    /// Those of them that are reads. What is served counts as handed over, so the node must know who has left.
    reads: Vec<RequestId>,
    held_back: FuturesUnordered<BoxFuture<'static, Call>>,
    commit: Option<JoinHandle<Committed>>,
    /// What the observers are saving ahead of the next commit.
    saves: Vec<oneshot::Receiver<()>>,
    incoming: Box<[u8; BUFFER_BYTES]>,
    outgoing: Vec<u8>,
}

impl<'a> Driver<'a> {
    pub fn new(mut node: Node, world: &'a mut Surroundings) -> Self {
        world.airtime.hand_over(&mut node, world.clock.now().mono);
        let (incoming, outgoing) = (Box::new([0; BUFFER_BYTES]), Vec::new());
        let mut driver = Self {
            node,
            world,
            waiting: HashMap::new(),
            reads: Vec::new(),
            held_back: FuturesUnordered::new(),
            commit: None,
            saves: Vec::new(),
            incoming,
            outgoing,
        };
        if driver.world.saves_power {
            driver.request(Request::SavePower(true));
        }
        driver
    }

    /// May be cancelled at any point, and followed by [`Self::finish`].
    pub async fn run(&mut self) -> Halt {
        let mut slept = true;
        loop {
            // An application hears 'accepted' before its message can be heard anywhere else, and a node that never
            // runs out of datagrams still serves its clients.
            if self.send_replies() || !slept {
                task::yield_now().await;
            }
            self.transmit();
            self.start_commit();
            slept = false;
            let inputs = poll_fn(|cx| {
                let polled = self.poll_inputs(cx);
                slept |= polled.is_pending();
                polled
            });
            if let Err(halt) = inputs.await {
                return halt;
            }
        }
    }

    /// Takes no more input, and answers the requests that were only waiting for the disk.
    pub async fn finish(mut self) -> Result<(), Failed> {
        for _ in 0..COMMITS_AT_STOP {
            self.start_commit();
            let Some(commit) = self.commit.take() else { break };
            self.end_commit(commit.await)?;
            self.send_replies();
            task::yield_now().await;
            self.transmit();
        }
        Ok(())
    }

    /// Closes a node whose commit has failed, and returns what it last knew.
    pub fn abandon(self, failure: Failed) -> Status {
        self.world.sleeper.wake(self.world.clock.now().mono);
        self.world.disk.fail(failure);
        self.world.served = Some(self.node.served_so_far());
        let status = self.node.status();
        self.world.saves_power = status.saves_power;
        status
    }

    /// Feeds the node all that is ready, so that one commit and one round of signals cover it.
    fn poll_inputs(&mut self, cx: &mut Context) -> Poll<Result<(), Halt>> {
        let mut fed = self.poll_hang_ups(cx);
        if let Some(Poll::Ready(done)) = self.commit.as_mut().map(|commit| Pin::new(commit).poll(cx)) {
            self.commit = None;
            self.end_commit(done)?;
            fed = true;
        }
        for (index, radio) in self.world.radios.iter_mut().enumerate() {
            fed |= radio.receive(cx, self.world.clock.now().mono, &mut self.incoming, |from, datagram| {
                let now = self.world.clock.now();
                if self.world.sleeper.is_deaf(now.mono) {
                    return None;
                }
                self.node.handle_datagram(now, index, from, datagram);
                self.node.last_speaker()
            })?;
        }
        while let Poll::Ready(Some(call)) = self.world.calls.poll_recv(cx) {
            let holds: Vec<_> = self.world.observers.iter_mut().filter_map(|it| it.hold_back(&call.request)).collect();
            if holds.is_empty() {
                self.take_call(call);
            } else {
                self.held_back.push(Box::pin(async {
                    join_all(holds).await;
                    call
                }));
            }
            fed = true;
        }
        while let Poll::Ready(Some(call)) = self.held_back.poll_next_unpin(cx) {
            // Nothing may be served to a reader that has left.
            if !call.reply.is_closed() {
                self.take_call(call);
            }
            fed = true;
        }
        let now = self.world.clock.now();
        match self.node.poll_deadline() {
            Some(deadline) if deadline <= now.mono => {
                self.node.handle_timeout(now);
                fed = true;
            }
            Some(deadline) if !fed => self.world.alarm.wake_by(deadline, cx)?,
            _ => {}
        }
        if fed || self.poll_sleep(cx, now)? { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    /// Call it when the node has nothing left to do. Returns whether a nap has begun or ended.
    fn poll_sleep(&mut self, cx: &mut Context, now: Now) -> io::Result<bool> {
        let ran_command = self.world.sleeper.runs_command();
        let turn = self.world.sleeper.poll(cx, now.mono, self.node.poll_sleep(now));
        if ran_command && !self.world.sleeper.runs_command() {
            self.world.radios.iter_mut().for_each(Radio::look_again);
            // A socket that has just been opened has yet to be polled.
            cx.waker().wake_by_ref();
        }
        if let Some(turn) = turn {
            self.follow(now, turn);
            return Ok(true);
        }
        self.world.sleeper.deadline(now.mono).map_or(Ok(()), |at| self.world.alarm.wake_by(at, cx)).map(|()| false)
    }

    fn wake(&mut self, now: Now) {
        if let Some(turn) = self.world.sleeper.wake(now.mono) {
            self.follow(now, turn);
        }
    }

    fn follow(&mut self, now: Now, turn: Turn) {
        let span = match turn {
            Turn::FallsAsleep { span } => span,
            Turn::Wakes { slept } => {
                self.node.handle_woken(now, slept);
                Duration::ZERO
            }
        };
        tracing::debug!("sleeps for {span:?}");
        self.world.radios.iter_mut().for_each(|radio| radio.sleep_for(span));
    }

    fn take_call(&mut self, Call { request, reply }: Call) {
        let (is_read, id) = (request.is_read(), self.request(request));
        self.reads.extend(is_read.then_some(id));
        self.waiting.insert(id, reply);
    }

    /// Returns whether any reader has left.
    fn poll_hang_ups(&mut self, cx: &mut Context) -> bool {
        self.reads.retain(|id| self.waiting.contains_key(id));
        let has_left = |id: &mut RequestId| self.waiting.get_mut(id).is_some_and(|to| to.poll_closed(cx).is_ready());
        let left: Vec<_> = self.reads.extract_if(.., has_left).collect();
        left.iter().for_each(|&id| _ = self.request(Request::HangUp(id)));
        !left.is_empty()
    }

    fn request(&mut self, request: Request) -> RequestId {
        self.world.requests_made += 1;
        let id = RequestId(self.world.requests_made);
        self.world.observers.iter_mut().for_each(|observer| observer.request(id, &request));
        if let Request::StayAwake(span) = request {
            self.world.sleeper.stay_awake(self.world.clock.now().mono, span);
        }
        let is_foreseen = matches!(request, Request::Submit(_)) && !self.world.observers.is_empty();
        self.node.handle_request(self.world.clock.now(), id, request);
        if let Some(reply) = is_foreseen.then(|| self.node.pending_reply(id)).flatten() {
            self.saves.extend(self.world.observers.iter_mut().filter_map(|observer| observer.foresee(id, reply)));
        }
        id
    }

    /// Returns whether there were any.
    fn send_replies(&mut self) -> bool {
        let mut any = false;
        while let Some((id, mut reply)) = self.node.poll_reply() {
            any = true;
            let now = self.world.clock.now().mono;
            if let Reply::Status(status) = &mut reply {
                status.sleeps_for_s = self.world.sleeper.sleeps_for(now).map(|span| span.as_secs_f64());
                self.world.watch_disk_space(&self.node);
                let around = self.world.faults();
                status.faults.retain(|own| around.iter().all(|other| other.part != own.part));
                status.faults.extend(around);
                status.radios.iter_mut().zip(&self.world.radio_names).for_each(|(it, name)| it.name.clone_from(name));
                self.world.radios.iter().enumerate().for_each(|(place, radio)| radio.describe(place, now, status));
            } else {
                self.world.sleeper.handle_reply(now);
            }
            for observer in &mut self.world.observers {
                observer.read_clock(&self.node);
                observer.reply(id, &reply);
            }
            if let Some(Reply::Uploading(upload)) = self.waiting.remove(&id).and_then(|caller| caller.send(reply).err())
            {
                // The caller left without learning the upload's name, so nobody else can free its space.
                self.request(Request::AbortUpload(upload));
            }
        }
        any
    }

    fn transmit(&mut self) {
        loop {
            self.outgoing.clear();
            let now = self.world.clock.now();
            let Some(transmit) = self.node.poll_transmit(now, &mut self.outgoing) else { return };
            self.world.airtime.record(&self.node, now.mono);
            self.wake(now);
            if let Some(copies) = self.world.radios[transmit.radio].send(now.mono, transmit.to, &self.outgoing) {
                self.node.handle_copies(transmit.radio, self.outgoing.len(), copies);
            }
        }
    }

    fn start_commit(&mut self) {
        if self.commit.is_some() {
            return;
        }
        let Some(commit) = self.node.poll_commit(self.world.clock.now()) else { return };
        let (saves, run) = (std::mem::take(&mut self.saves), || task::spawn_blocking(|| commit.run()));
        if saves.is_empty() {
            return self.commit = Some(run());
        }
        self.commit = Some(task::spawn(async {
            let _ = timeout(OBSERVER_PATIENCE, join_all(saves)).await;
            run().await.expect("a commit does not panic")
        }));
    }

    fn end_commit(&mut self, done: Result<Committed, task::JoinError>) -> Result<(), Failed> {
        self.node.handle_committed(self.world.clock.now(), done.map_err(io::Error::other)?)?;
        self.world.disk.clear();
        self.world.watch_disk_space(&self.node);
        Ok(())
    }
}
