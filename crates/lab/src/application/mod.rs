//! The application on one node, free of I/O: it makes requests of the node's client interface and logs the replies.
//!
//! It is as simple as a real one may be. It outlives its node's faults, retries a submit under the same booking,
//! remembers only its two positions, and never filters duplicates.

mod echoes;
mod groups;
mod meddling;
mod planner;
mod reader;
mod sender;

use std::sync::Arc;

use embermesh_api::{Reply, Request, RequestId};
use embermesh_bundle::{Instant, NodeId};
use serde::{Deserialize, Serialize};

use self::meddling::Meddling;
use self::planner::Planner;
use self::reader::{Inbox, Reports};
use self::sender::Sender;
use crate::{Log, Script};

/// Why a request got no reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// It cannot have reached the node.
    Unsent,
    /// The node may have acted on it.
    Unanswered,
}

/// How an impolite application behaves. Each one watches its inbox, and acknowledges a page in parts.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Manners {
    /// How long it works on each part.
    pub work_ms: u64,
    /// It looks at its inbox with no position.
    pub peeks: bool,
    /// It restarts with no position after each page.
    pub forgets: bool,
    /// It submits under keys in place of bookings, and [uses them again](echoes).
    pub reuses_keys: bool,
}

/// After any call, take requests from [`Self::poll_request`] until there are none, and then sleep until
/// [`Self::poll_deadline`]. Several requests may be out at once; each must get a reply or a failure.
pub struct Application {
    sender: Sender,
    planner: Planner,
    inbox: Inbox,
    reports: Reports,
    requests_made: u64,
    down: bool,
    /// Reads whose connections have closed, as the node has yet to notice.
    hung_up: Vec<RequestId>,
}

impl Application {
    /// It sends only the backlog until its clock is started.
    pub fn new(script: &Arc<Script>, node: NodeId) -> Self {
        Self {
            sender: Sender::new(Arc::clone(script), node),
            planner: Planner::new(script, node),
            inbox: Inbox::new(Arc::clone(script), node),
            reports: Reports::new(node),
            requests_made: 0,
            down: false,
            hung_up: Vec::new(),
        }
    }

    /// Whether the node has taken as much of the backlog as it will.
    pub fn backlog_is_loaded(&self) -> bool {
        self.sender.backlog_is_loaded()
    }

    /// `zero` is the workload's time 0.
    pub fn start_clock(&mut self, zero: Instant) {
        self.sender.start_clock(zero);
        self.planner.start_clock(zero);
    }

    pub fn meddle(&mut self, manners: Manners) {
        self.inbox.meddling = Some(Meddling::new(manners));
        self.sender.uses_keys = manners.reuses_keys;
    }

    /// While down it hangs up on its reads, and makes no other requests.
    pub fn set_down(&mut self, down: bool) {
        self.down = down;
        if down {
            self.hung_up.extend(self.inbox.hang_up().into_iter().chain(self.reports.hang_up()));
        }
    }

    pub fn poll_request(&mut self, now: Instant) -> Option<(RequestId, Request)> {
        let id = RequestId(self.requests_made);
        if let Some(read) = self.hung_up.pop() {
            self.requests_made += 1;
            return Some((id, Request::HangUp(read)));
        }
        if self.down {
            return None;
        }
        let read = self.inbox.poll(now, id).or_else(|| self.reports.poll(now, id));
        let request = read.or_else(|| self.sender.poll(now, id)).or_else(|| self.planner.poll(now, id))?;
        self.requests_made += 1;
        Some((id, request))
    }

    pub fn handle_reply(&mut self, now: Instant, id: RequestId, reply: Reply, log: &mut Log) {
        if self.inbox.awaits(id) {
            self.inbox.handle_reply(now, reply, log);
        } else if self.reports.awaits(id) {
            self.reports.handle_reply(now, reply, log);
        } else if self.planner.awaits(id) {
            self.planner.handle_reply(now, &reply);
        } else {
            self.sender.handle_reply(now, id, reply, log);
        }
    }

    pub fn handle_failure(&mut self, now: Instant, id: RequestId, failure: Failure) {
        if self.inbox.awaits(id) {
            self.inbox.retry_later(now);
        } else if self.reports.awaits(id) {
            self.reports.retry_later(now);
        } else if self.planner.awaits(id) {
            self.planner.retry_later(now);
        } else {
            self.sender.handle_failure(now, id, failure);
        }
    }

    pub fn poll_deadline(&self) -> Option<Instant> {
        let deadlines =
            [self.sender.deadline(), self.planner.deadline(), self.inbox.deadline(), self.reports.deadline()];
        deadlines.into_iter().flatten().min().filter(|_| !self.down)
    }
}

/// How much of a large body goes in one request.
const CHUNK_BYTES: u64 = 256 << 10;
