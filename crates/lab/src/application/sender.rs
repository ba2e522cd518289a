//! Submits messages as they fall due, in order for each destination and kind. Each is booked first, or has a key.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use embermesh_api::{
    Accepted, Address, Booking, Envelope, Intent, MAX_INLINE_BYTES, Refusal, Reply, Request, RequestId, Submission,
};
use embermesh_bundle::{Class, Instant, MessageId, NodeId};
use embermesh_workload::Traffic;

use sha2::{Digest, Sha256};

use super::echoes::Echoes;
use super::groups::{GroupSending, NextStep};
use super::{CHUNK_BYTES, Failure};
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
    /// Each lane has messages waiting, and is in exactly one of `ready`, `resting` and `calls`, unless its first is of a group.
    lanes: BTreeMap<LaneKey, Lane>,
    /// By their first messages. A group takes its turn once it is at the front of every member's lane.
    groups: BTreeMap<Msg, GroupSending>,
    ready: VecDeque<Caller>,
    resting: VecDeque<(Instant, Caller)>,
    calls: Vec<Call>,
    /// Each with the time at which it was made.
    group_calls: BTreeMap<RequestId, (Msg, Instant)>,
    pub uses_keys: bool,
    echoes: Echoes,
}

type LaneKey = (NodeId, Class);

#[derive(Clone, Copy)]
enum Caller {
    Lane(LaneKey),
    Group(Msg),
}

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
    booking: Option<Booking>,
    has_key: bool,
    /// The first try that the node may have accepted without our hearing of it.
    unanswered_try: Option<Instant>,
    refusal_noted: bool,
}

struct Call {
    id: RequestId,
    lane: LaneKey,
    sent_at: Instant,
    /// How many of them the node may accept.
    messages: usize,
}

impl Sender {
    pub fn new(script: Arc<Script>, node: NodeId) -> Self {
        let upcoming = script.first_messages(node).map(|msg| due(&script, msg)).collect();
        let (lanes, groups, ready, resting, calls, group_calls, echoes) = Default::default();
        Self {
            script,
            node,
            zero: None,
            upcoming,
            lanes,
            groups,
            ready,
            resting,
            calls,
            group_calls,
            uses_keys: false,
            echoes,
        }
    }

    pub fn start_clock(&mut self, zero: Instant) {
        self.zero = Some(zero);
    }

    pub fn backlog_is_loaded(&self) -> bool {
        let all_due = self.upcoming.peek().is_none_or(|Reverse((micros, _))| *micros >= 0);
        let is_in_group = |lane: &Lane| self.script.first_of_group(lane.waiting[0].msg).is_some();
        all_due
            && self.lanes.values().all(|lane| lane.refused || is_in_group(lane))
            && self.groups.values().all(|group| group.refusal_noted || group.members_behind > 0)
    }

    pub fn deadline(&self) -> Option<Instant> {
        [self.next_due(), self.resting.front().map(|&(until, _)| until), self.echoes.deadline()]
            .into_iter()
            .flatten()
            .min()
    }

    pub fn poll(&mut self, now: Instant, id: RequestId) -> Option<Request> {
        if let Some(echo) = self.echoes.poll(now, id) {
            return Some(echo);
        }
        while self.next_due().is_some_and(|at| at <= now) {
            self.enqueue_next();
        }
        while let Some((_, key)) = self.resting.pop_front_if(|(until, _)| *until <= now) {
            self.ready.push_back(key);
        }
        let key = match self.ready.pop_front_if(|_| self.calls.len() + self.group_calls.len() < MOST_CALLS)? {
            Caller::Lane(key) => key,
            Caller::Group(first) => {
                self.group_calls.insert(id, (first, now));
                return Some(self.groups.get_mut(&first)?.request(&self.script));
            }
        };
        let request = self.lanes.get_mut(&key)?.request(&self.script);
        let messages = match &request {
            Request::Book(_) => 0,
            Request::Submit(batch) => batch.len(),
            _ => 1,
        };
        self.calls.push(Call { id, lane: key, sent_at: now, messages });
        Some(request)
    }

    pub fn handle_reply(&mut self, now: Instant, id: RequestId, reply: Reply, log: &mut Log) {
        if self.echoes.awaits(id) {
            return self.echoes.handle_reply(Some(reply));
        }
        if let Some((first, sent_at)) = self.group_calls.remove(&id)
            && let Some(group) = self.groups.get_mut(&first)
        {
            let next = group.handle_reply(&self.script, sent_at, now, reply, log);
            return self.requeue_group(now, first, next);
        }
        if let Reply::Submitted(results) = &reply {
            self.plan_echo(now, id, results);
        }
        let node = self.node;
        let Some((call, lane)) = self.end_call(id) else { return };
        let rest = match reply {
            Reply::Uploading(upload) => {
                lane.upload.get_or_insert((upload, 0));
                lane.waiting[0].unanswered_try.get_or_insert(call.sent_at);
                false
            }
            Reply::Booked(results) => lane.keep_bookings(now, node, results, log),
            Reply::Refused(refusal) if call.messages == 0 => lane.keep_bookings(now, node, vec![Err(refusal)], log),
            Reply::Submitted(results) => lane.settle(now, node, &call, results, log),
            Reply::Refused(refusal) => lane.settle(now, node, &call, vec![Err(refusal)], log),
            _ => lane.fail(&call, Failure::Unanswered),
        };
        self.requeue(now, call.lane, rest);
    }

    pub fn handle_failure(&mut self, now: Instant, id: RequestId, failure: Failure) {
        if self.echoes.awaits(id) {
            self.echoes.handle_reply(None);
        } else if let Some((first, sent_at)) = self.group_calls.remove(&id) {
            let unanswered = self.groups.get_mut(&first).filter(|_| failure == Failure::Unanswered);
            let next = unanswered.map_or(NextStep::Rest, |group| group.handle_silence(sent_at));
            self.requeue_group(now, first, next);
        } else if let Some((call, lane)) = self.end_call(id) {
            let rest = lane.fail(&call, failure);
            self.requeue(now, call.lane, rest);
        }
    }

    /// The first message of each call has its key used again.
    fn plan_echo(&mut self, now: Instant, id: RequestId, results: &[Result<Accepted, Refusal>]) -> Option<()> {
        let first = &self.lanes[&self.calls.iter().find(|call| call.id == id)?.lane].waiting[0];
        let accepted = results.first()?.as_ref().ok()?;
        (first.has_key && self.script.message(first.msg).bytes <= MAX_INLINE_BYTES)
            .then(|| self.echoes.handle_accepted(now, accepted.id, first.submission(&self.script)))
    }

    fn next_due(&self) -> Option<Instant> {
        let &Reverse((micros, _)) = self.upcoming.peek()?;
        if micros < 0 { Some(Instant::ZERO) } else { Some(after(self.zero?, micros as f64 / 1e6)) }
    }

    fn enqueue_next(&mut self) {
        let Some(Reverse((_, msg))) = self.upcoming.pop() else { return };
        self.upcoming.extend(self.script.next_in_row(msg).map(|next| due(&self.script, next)));
        match self.script.first_of_group(msg) {
            None => self.enqueue(msg),
            // All its messages join their lanes together, so that two groups never wait for each other.
            Some(first) if first == msg => {
                self.groups.insert(first, GroupSending::new(&self.script, first));
                Arc::clone(&self.script).group_of(first).iter().for_each(|&msg| self.enqueue(msg));
            }
            Some(_) => {}
        }
    }

    fn enqueue(&mut self, msg: Msg) {
        let message = self.script.message(msg);
        let lane = self.lanes.entry((message.to, message.kind)).or_default();
        lane.waiting.push_back(Waiting {
            msg,
            booking: None,
            has_key: self.uses_keys,
            unanswered_try: None,
            refusal_noted: false,
        });
        if lane.waiting.len() == 1 {
            self.advance((message.to, message.kind));
        }
    }

    fn end_call(&mut self, id: RequestId) -> Option<(Call, &mut Lane)> {
        let call = self.calls.swap_remove(self.calls.iter().position(|call| call.id == id)?);
        let lane = self.lanes.get_mut(&call.lane)?;
        Some((call, lane))
    }

    fn requeue(&mut self, now: Instant, key: LaneKey, rest: bool) {
        if rest {
            self.resting.push_back((now + RETRY_AFTER, Caller::Lane(key)));
        } else {
            self.advance(key);
        }
    }

    /// Gives the turn to what is now first in a lane.
    fn advance(&mut self, key: LaneKey) {
        let Some(front) = self.lanes[&key].waiting.front() else {
            self.lanes.remove(&key);
            return;
        };
        let Some(first) = self.script.first_of_group(front.msg) else { return self.ready.push_back(Caller::Lane(key)) };
        if let Some(group) = self.groups.get_mut(&first) {
            group.members_behind -= 1;
            self.ready.extend((group.members_behind == 0).then_some(Caller::Group(first)));
        }
    }

    fn requeue_group(&mut self, now: Instant, first: Msg, next: NextStep) {
        match next {
            NextStep::Call => self.ready.push_back(Caller::Group(first)),
            NextStep::Rest => self.resting.push_back((now + RETRY_AFTER, Caller::Group(first))),
            NextStep::Done => {
                self.groups.remove(&first);
                for &msg in Arc::clone(&self.script).group_of(first) {
                    let message = self.script.message(msg);
                    self.lanes.entry((message.to, message.kind)).or_default().waiting.pop_front();
                    self.advance((message.to, message.kind));
                }
            }
        }
    }
}

impl Lane {
    fn request(&mut self, script: &Script) -> Request {
        let first = self.waiting[0].msg;
        let len = script.message(first).bytes;
        if let Some((upload, sent)) = &mut self.upload {
            let bytes = script.payload(first).bytes(*sent, CHUNK_BYTES.min(len - *sent) as usize);
            *sent += bytes.len() as u64;
            return Request::ContinueUpload { upload: *upload, bytes };
        }
        let is_named = self.waiting[0].is_named();
        let (mut room, most) = (CHUNK_BYTES, if self.refused { 1 } else { BATCH_MESSAGES });
        let fits = |waiting: &&Waiting| {
            let len = script.message(waiting.msg).bytes;
            let fits = len <= room.min(MAX_INLINE_BYTES) && waiting.is_named() == is_named;
            room = room.saturating_sub(len);
            fits && script.first_of_group(waiting.msg).is_none()
        };
        let batch = self.waiting.iter().take(most).take_while(fits).map(|waiting| waiting.submission(script));
        match (is_named, len > MAX_INLINE_BYTES) {
            (false, false) => Request::Book(batch.map(|submission| submission.intent()).collect()),
            (false, true) => Request::Book(vec![self.waiting[0].intent_of_file(script)]),
            (true, false) => Request::Submit(batch.collect()),
            (true, true) => Request::BeginUpload { envelope: self.waiting[0].envelope(script), len },
        }
    }

    /// Returns whether to rest before the next try. A refusal further on is met again once it is at the front.
    fn keep_bookings(
        &mut self,
        now: Instant,
        node: NodeId,
        results: Vec<Result<Booking, Refusal>>,
        log: &mut Log,
    ) -> bool {
        if let Some(Err(refusal)) = results.first() {
            return self.note_refusal(now, node, refusal, log);
        }
        let bookings = results.into_iter().map_while(Result::ok);
        self.waiting.iter_mut().zip(bookings).for_each(|(waiting, booking)| waiting.booking = Some(booking));
        false
    }

    /// Returns whether to rest before the next try.
    fn note_refusal(&mut self, now: Instant, node: NodeId, refusal: &Refusal, log: &mut Log) -> bool {
        let first = &mut self.waiting[0];
        if !std::mem::replace(&mut first.refusal_noted, true) {
            log.note(now, EventKind::Refused, node, first.msg);
        }
        let awaits_a_decree = matches!(refusal, Refusal::UnknownNode | Refusal::RevokedNode | Refusal::NoPost);
        self.refused = refusal.is_temporary() || awaits_a_decree;
        if !self.refused {
            // No retry can help, and it would hold up its lane for ever.
            self.waiting.pop_front();
        }
        self.refused
    }

    /// Returns whether to rest before the next try.
    fn settle(
        &mut self,
        now: Instant,
        node: NodeId,
        call: &Call,
        results: Vec<Result<Accepted, Refusal>>,
        log: &mut Log,
    ) -> bool {
        let was_uploading = self.upload.take().is_some();
        self.refused = false;
        for result in results.into_iter().take(call.messages) {
            let first = &mut self.waiting[0];
            match result {
                Ok(Accepted { id, .. }) => {
                    if call.lane.0 != id.flow.destination {
                        log.note(now, EventKind::Chosen, id.flow.destination, first.msg);
                    }
                    log.note_accepted(now, node, first.msg, id, first.unanswered_try.unwrap_or(call.sent_at))
                }
                // The node gave up on the upload, so it starts again.
                Err(Refusal::UnknownMessage | Refusal::UploadInterrupted) if was_uploading => return true,
                Err(Refusal::BookingLapsed) => {
                    first.booking = None;
                    self.waiting
                        .iter_mut()
                        .filter(|one| one.unanswered_try.is_none())
                        .for_each(|one| one.booking = None);
                    return false;
                }
                Err(refusal) => return self.note_refusal(now, node, &refusal, log),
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

impl Waiting {
    /// Whether a retry would be known for one.
    fn is_named(&self) -> bool {
        self.has_key || self.booking.is_some()
    }

    fn submission(&self, script: &Script) -> Submission {
        let body = script.payload(self.msg).bytes(0, script.message(self.msg).bytes as usize);
        Submission { envelope: self.envelope(script), body }
    }

    fn envelope(&self, script: &Script) -> Envelope {
        let message = script.message(self.msg);
        Envelope {
            to: match message.to {
                Traffic::BEST_POST if !script.workload.is_for_any_post => Address::BestPost,
                to => to.into(),
            },
            class: message.kind,
            lifetime: Duration::from_secs_f64(message.lifetime_s),
            key: self.has_key.then(|| self.msg.to_string()),
            booking: self.booking.map(|booking| booking.for_first_try(self.unanswered_try.is_none())),
            receipt: matches!(message.kind, Class::Task | Class::Bulk),
            age: Duration::ZERO,
            may_be_older: false,
        }
    }

    fn intent_of_file(&self, script: &Script) -> Intent {
        let (payload, len) = (script.payload(self.msg), script.message(self.msg).bytes);
        let chunks =
            (0..len).step_by(CHUNK_BYTES as usize).map(|at| payload.bytes(at, CHUNK_BYTES.min(len - at) as usize));
        self.envelope(script).intent(len, chunks.fold(Sha256::new(), Sha256::chain_update).into())
    }
}
