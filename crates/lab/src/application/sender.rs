//! Submits messages as they fall due, in order for each destination and kind.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use embermesh_bundle::{Class, Instant, MessageId, NodeId};
use embermesh_node::api::{Envelope, MAX_INLINE_BYTES, Refusal, Reply, Request, RequestId, Submission};

use super::{CHUNK_BYTES, Failure};
use crate::payload::Payload;
use crate::{EventKind, Log, Msg, Script, after};

const RETRY_AFTER: Duration = Duration::from_secs(1);
const MOST_CALLS: usize = 32;
const BATCH_MESSAGES: usize = 256;

pub struct Sender {
    script: Arc<Script>,
    node: NodeId,
    zero: Option<Instant>,
    /// The next message of each row of traffic, by the microsecond at which it is due.
    upcoming: BinaryHeap<Reverse<(i64, Msg)>>,
    /// Each lane has messages waiting, and is in exactly one of `ready`, `resting` and `calls`.
    lanes: BTreeMap<LaneKey, Lane>,
    ready: VecDeque<LaneKey>,
    resting: VecDeque<(Instant, LaneKey)>,
    calls: Vec<Call>,
}

type LaneKey = (NodeId, Class);

#[derive(Default)]
struct Lane {
    waiting: VecDeque<Waiting>,
    /// The last reply was a refusal, so one message is enough to learn whether there is room.
    refused: bool,
    /// The first message's upload, and how many of its bytes have been sent.
    upload: Option<(MessageId, u64)>,
}

struct Waiting {
    msg: Msg,
    /// The first try that the node may have accepted without our hearing of it.
    unanswered_try: Option<Instant>,
    refusal_noted: bool,
}

struct Call {
    id: RequestId,
    lane: LaneKey,
    sent_at: Instant,
    messages: usize,
}

impl Sender {
    pub fn new(script: Arc<Script>, node: NodeId) -> Self {
        let upcoming = script.first_messages(node).map(|msg| due(&script, msg)).collect();
        let (lanes, ready, resting, calls) = Default::default();
        Self { script, node, zero: None, upcoming, lanes, ready, resting, calls }
    }

    pub fn start_clock(&mut self, zero: Instant) {
        self.zero = Some(zero);
    }

    pub fn backlog_is_loaded(&self) -> bool {
        let all_due = self.upcoming.peek().is_none_or(|Reverse((micros, _))| *micros >= 0);
        all_due && self.lanes.values().all(|lane| lane.refused)
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.next_due().into_iter().chain(self.resting.front().map(|&(until, _)| until)).min()
    }

    pub fn poll(&mut self, now: Instant, id: RequestId) -> Option<Request> {
        while self.next_due().is_some_and(|at| at <= now) {
            self.enqueue_next();
        }
        while let Some((_, key)) = self.resting.pop_front_if(|(until, _)| *until <= now) {
            self.ready.push_back(key);
        }
        let key = self.ready.pop_front_if(|_| self.calls.len() < MOST_CALLS)?;
        let request = self.lanes.get_mut(&key)?.request(&self.script);
        let messages = if let Request::Submit(batch) = &request { batch.len() } else { 1 };
        self.calls.push(Call { id, lane: key, sent_at: now, messages });
        Some(request)
    }

    pub fn handle_reply(&mut self, now: Instant, id: RequestId, reply: Reply, log: &mut Log) {
        let node = self.node;
        let Some((call, lane)) = self.end_call(id) else { return };
        let rest = match reply {
            Reply::Uploading(upload) => {
                lane.upload.get_or_insert((upload, 0));
                lane.waiting[0].unanswered_try.get_or_insert(call.sent_at);
                false
            }
            Reply::Submitted(results) => lane.settle(now, node, &call, results, log),
            Reply::Refused(refusal) => lane.settle(now, node, &call, vec![Err(refusal)], log),
            _ => lane.fail(&call, Failure::Unanswered),
        };
        self.requeue(now, call.lane, rest);
    }

    pub fn handle_failure(&mut self, now: Instant, id: RequestId, failure: Failure) {
        if let Some((call, lane)) = self.end_call(id) {
            let rest = lane.fail(&call, failure);
            self.requeue(now, call.lane, rest);
        }
    }

    fn next_due(&self) -> Option<Instant> {
        let &Reverse((micros, _)) = self.upcoming.peek()?;
        if micros < 0 { Some(Instant::ZERO) } else { Some(after(self.zero?, micros as f64 / 1e6)) }
    }

    fn enqueue_next(&mut self) {
        let Some(Reverse((_, msg))) = self.upcoming.pop() else { return };
        self.upcoming.extend(self.script.next_in_row(msg).map(|next| due(&self.script, next)));
        let message = self.script.message(msg);
        let lane = self.lanes.entry((message.to, message.kind)).or_default();
        if lane.waiting.is_empty() {
            self.ready.push_back((message.to, message.kind));
        }
        lane.waiting.push_back(Waiting { msg, unanswered_try: None, refusal_noted: false });
    }

    fn end_call(&mut self, id: RequestId) -> Option<(Call, &mut Lane)> {
        let call = self.calls.swap_remove(self.calls.iter().position(|call| call.id == id)?);
        let lane = self.lanes.get_mut(&call.lane)?;
        Some((call, lane))
    }

    fn requeue(&mut self, now: Instant, key: LaneKey, rest: bool) {
        if self.lanes[&key].waiting.is_empty() {
            self.lanes.remove(&key);
        } else if rest {
            self.resting.push_back((now + RETRY_AFTER, key));
        } else {
            self.ready.push_back(key);
        }
    }
}

impl Lane {
    fn request(&mut self, script: &Script) -> Request {
        let first = self.waiting[0].msg;
        let len = script.message(first).bytes;
        if let Some((upload, sent)) = &mut self.upload {
            let bytes = Payload::of(script.workload.seed, first).bytes(*sent, CHUNK_BYTES.min(len - *sent) as usize);
            *sent += bytes.len() as u64;
            return Request::ContinueUpload { upload: *upload, bytes };
        }
        if len > MAX_INLINE_BYTES {
            return Request::BeginUpload { envelope: envelope(script, first), len };
        }
        let mut room = CHUNK_BYTES;
        let submission = |&Waiting { msg, .. }: &Waiting| {
            let len = Some(script.message(msg).bytes).filter(|&len| len <= MAX_INLINE_BYTES)?;
            room = room.checked_sub(len)?;
            let body = Payload::of(script.workload.seed, msg).bytes(0, len as usize);
            Some(Submission { envelope: envelope(script, msg), body })
        };
        let most = if self.refused { 1 } else { BATCH_MESSAGES };
        Request::Submit(self.waiting.iter().take(most).map_while(submission).collect())
    }

    /// Returns whether to rest before the next try.
    fn settle(
        &mut self,
        now: Instant,
        node: NodeId,
        call: &Call,
        results: Vec<Result<MessageId, Refusal>>,
        log: &mut Log,
    ) -> bool {
        let was_uploading = self.upload.take().is_some();
        self.refused = false;
        for result in results.into_iter().take(call.messages) {
            let first = &mut self.waiting[0];
            match result {
                Ok(id) => log.note_accepted(now, node, first.msg, id, first.unanswered_try.unwrap_or(call.sent_at)),
                // The node gave up on the upload, so it starts again.
                Err(Refusal::UnknownMessage) if was_uploading => return true,
                Err(refusal) => {
                    if !std::mem::replace(&mut first.refusal_noted, true) {
                        log.note(now, EventKind::Refused, node, first.msg);
                    }
                    self.refused = refusal.is_temporary();
                    if !self.refused {
                        // No retry can help, and it would hold up its lane for ever.
                        self.waiting.pop_front();
                    }
                    return self.refused;
                }
            }
            self.waiting.pop_front();
        }
        false
    }

    /// Returns whether to rest before the next try.
    fn fail(&mut self, call: &Call, failure: Failure) -> bool {
        self.upload = None;
        if failure == Failure::Unanswered {
            for waiting in self.waiting.iter_mut().take(call.messages) {
                waiting.unanswered_try.get_or_insert(call.sent_at);
            }
        }
        true
    }
}

fn due(script: &Script, msg: Msg) -> Reverse<(i64, Msg)> {
    Reverse(((script.message(msg).at_s * 1e6).round() as i64, msg))
}

fn envelope(script: &Script, msg: Msg) -> Envelope {
    let message = script.message(msg);
    Envelope {
        to: message.to,
        class: message.kind,
        lifetime: Duration::from_secs_f64(message.lifetime_s),
        key: Some(msg.to_string()),
        receipt: matches!(message.kind, Class::Task | Class::Bulk),
    }
}
