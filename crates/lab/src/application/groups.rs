//! Submits one body for all the members of a group, in one call and under bookings.

use std::time::Duration;

use embermesh_api::{Fingerprint, Group, Refusal, Reply, Request};
use embermesh_bundle::Instant;

use crate::{EventKind, Log, Msg, Script};

pub struct GroupSending {
    /// The message of its first row.
    first: Msg,
    group: Group,
    /// How many members have earlier messages of its kind that are still to be accepted.
    pub members_behind: usize,
    /// The first try that the node may have accepted without our hearing of it.
    unanswered_try: Option<Instant>,
    pub refusal_noted: bool,
}

/// What to do about a group after a reply.
pub enum NextStep {
    Call,
    Rest,
    Done,
}

impl GroupSending {
    pub fn new(script: &Script, first: Msg) -> Self {
        let (sent, members) = (script.message(first), script.group_of(first).iter().map(|&msg| script.message(msg).to));
        let group = Group::new(members, sent.kind, Duration::from_secs_f64(sent.lifetime_s));
        Self { first, members_behind: group.members.len(), group, unanswered_try: None, refusal_noted: false }
    }

    pub fn request(&mut self, script: &Script) -> Request {
        self.group.set_first_try(self.unanswered_try.is_none());
        let (group, len) = (self.group.clone(), script.message(self.first).bytes);
        let body = script.payload(self.first).bytes(0, len as usize);
        if group.bookings.is_empty() {
            Request::BookGroup { group, len, body: Fingerprint::of(&body) }
        } else {
            Request::SubmitGroup { group, body }
        }
    }

    pub fn handle_reply(
        &mut self,
        script: &Script,
        sent_at: Instant,
        now: Instant,
        reply: Reply,
        log: &mut Log,
    ) -> NextStep {
        let (node, messages) = (script.message(self.first).from, script.group_of(self.first));
        match reply {
            Reply::Booked(bookings) => {
                self.group.bookings = bookings.into_iter().flatten().collect();
                NextStep::Call
            }
            Reply::Submitted(results) if self.unanswered_try.is_some() && results.iter().any(Result::is_err) => {
                NextStep::Rest
            }
            Reply::Submitted(results) => {
                let first_try = self.unanswered_try.unwrap_or(sent_at);
                let accepted = messages.iter().zip(results).filter_map(|(&msg, result)| Some((msg, result.ok()?.id)));
                accepted.for_each(|(msg, id)| log.note_accepted(now, node, msg, id, first_try));
                NextStep::Done
            }
            Reply::Refused(refusal) if *refusal.cause() == Refusal::BookingLapsed => {
                self.group.bookings.clear();
                NextStep::Call
            }
            Reply::Refused(refusal) => {
                if !std::mem::replace(&mut self.refusal_noted, true) {
                    messages.iter().for_each(|&msg| log.note(now, EventKind::Refused, node, msg));
                }
                if refusal.is_temporary() { NextStep::Rest } else { NextStep::Done }
            }
            _ => self.handle_silence(sent_at),
        }
    }

    pub fn handle_silence(&mut self, sent_at: Instant) -> NextStep {
        if !self.group.bookings.is_empty() {
            self.unanswered_try.get_or_insert(sent_at);
        }
        NextStep::Rest
    }
}
