//! An application that sends one message at a time, keeps both reads waiting, and writes down all that it is told.
//! From that record it settles whatever is in doubt.

use std::time::Duration;

use embermesh_api::{Entry, Envelope, Position, Read, Record, Refusal, Reply, Report, Request, RequestId, Submission};
use embermesh_bundle::{Class, Instant, MessageId, NodeId};

const SUBMIT: usize = 0;
const INBOX: usize = 1;
const REPORTS: usize = 2;
const SETTLE: usize = 3;
const RECORD: usize = 4;
const CALLS: usize = 5;

/// How the node is to know a retry for one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Naming {
    Booking,
    /// A key ends with the source's disk, so no schedule with keys wipes the source.
    Key,
}

pub struct Accepted {
    pub id: MessageId,
    pub pieces: u64,
    /// At the earliest, since it counts from the first try.
    pub ends_at: Instant,
}

#[derive(Default)]
pub struct Application {
    pub accepted: Vec<Accepted>,
    pub entries: Vec<(Entry, Instant)>,
    pub reports: Vec<(Report, Instant)>,
    /// As its node lists them now.
    pub in_doubt: Vec<MessageId>,
    /// The messages in the inbox replies that a crash of its node took. Only the check knows these.
    pub lost_in_replies: Vec<MessageId>,
    /// It presents this whenever a page asks for it.
    pub record: Option<Record>,
    is_asked_for_record: bool,
    /// Its node's last page was empty and had a newer revision than the read, and it has not read again.
    pub is_after_a_prelude: bool,
    to_send: Vec<Submission>,
    first_tried_at: Option<Instant>,
    positions: [Option<Position>; CALLS],
    is_calling: [bool; CALLS],
    /// Replies that the node has given, and that a crash would still lose.
    unread: Vec<(RequestId, Reply)>,
}

impl Application {
    pub fn send(&mut self, to: NodeId, messages: &[(Class, usize, u64)], naming: Naming) {
        for (index, &(class, bytes, lifetime_s)) in messages.iter().enumerate() {
            let (lifetime, key) = (Duration::from_secs(lifetime_s), (naming == Naming::Key).then(|| index.to_string()));
            let envelope = Envelope {
                to: to.into(),
                class,
                lifetime,
                key,
                booking: None,
                receipt: true,
                age: Duration::ZERO,
                may_be_older: false,
            };
            self.to_send.push(Submission { envelope, body: vec![index as u8; bytes] });
        }
    }

    pub fn is_sending(&self) -> bool {
        self.accepted.len() < self.to_send.len()
    }

    pub fn has_turn(&self) -> bool {
        !self.unread.is_empty() || (0..CALLS).any(|call| self.may_call(call))
    }

    pub fn hear(&mut self, replies: impl Iterator<Item = (RequestId, Reply)>) {
        for (id, reply) in replies {
            if let Reply::Inbox(page) = &reply {
                let presented = self.positions[INBOX].map_or(0, |position| position.place.revision);
                let is_news = page.items.is_empty() && page.next.place.revision > presented;
                self.is_after_a_prelude = is_news && self.record.is_none();
            }
            self.unread.push((id, reply));
        }
    }

    pub fn reconnect(&mut self) {
        (self.is_calling, self.is_after_a_prelude) = Default::default();
        for (_, reply) in self.unread.drain(..) {
            let Reply::Inbox(page) = reply else { continue };
            self.lost_in_replies.extend(page.items.iter().filter_map(|(entry, _)| match entry {
                Entry::Message(one) => Some(one.id),
                Entry::Skipped(_) => None,
            }));
        }
    }

    /// Takes in its replies, or if there are none makes its calls, so that a crash can fall between the two.
    pub fn take_turn(&mut self, now: Instant) -> Vec<(RequestId, Request)> {
        if !self.unread.is_empty() {
            std::mem::take(&mut self.unread).into_iter().for_each(|(id, reply)| self.read(id.0 as usize, reply, now));
            return Vec::new();
        }
        let calls: Vec<usize> = (0..CALLS).filter(|&call| self.may_call(call)).collect();
        calls.into_iter().map(|call| (RequestId(call as u64), self.call(call, now))).collect()
    }

    fn may_call(&self, call: usize) -> bool {
        let is_due = match call {
            SUBMIT => self.is_sending(),
            INBOX => !self.is_asked_for_record,
            SETTLE => !self.in_doubt.is_empty(),
            RECORD => self.is_asked_for_record,
            _ => true,
        };
        is_due && !self.is_calling[call]
    }

    fn call(&mut self, call: usize, now: Instant) -> Request {
        self.is_calling[call] = true;
        let read = Read { from: self.positions[call], max_entries: 16, wait: Duration::from_secs(3600) };
        match call {
            INBOX if self.record.is_some() && read.from.is_none() => {
                Request::ReadInbox(Read { max_entries: 0, ..read })
            }
            INBOX => {
                self.is_after_a_prelude = false;
                Request::ReadInbox(read)
            }
            RECORD => Request::PresentRecord(Box::new(self.record.clone().unwrap())),
            REPORTS => Request::ReadReports(read),
            SETTLE => {
                let was_had = |id: &MessageId| {
                    self.entries.iter().any(|(entry, _)| matches!(entry, Entry::Message(one) if one.id == *id))
                };
                let (had, lacks) = self.in_doubt.iter().copied().partition(was_had);
                Request::SettleDoubt { had, lacks }
            }
            _ => {
                let next = &mut self.to_send[self.accepted.len()];
                match &mut next.envelope.booking {
                    Some(booking) => *booking = booking.for_first_try(self.first_tried_at.is_none()),
                    None if next.envelope.key.is_none() => return Request::Book(vec![next.intent()]),
                    None => {}
                }
                self.first_tried_at.get_or_insert(now);
                Request::Submit(vec![next.clone()])
            }
        }
    }

    fn read(&mut self, call: usize, reply: Reply, now: Instant) {
        self.is_calling[call] = false;
        match reply {
            Reply::Booked(mut results) => {
                self.to_send[self.accepted.len()].envelope.booking = Some(results.remove(0).unwrap());
            }
            Reply::Submitted(results) if matches!(results[0], Err(Refusal::BookingLapsed)) => {
                (self.to_send[self.accepted.len()].envelope.booking, self.first_tried_at) = (None, None);
            }
            Reply::Submitted(mut results) => {
                let Submission { envelope, body } = &self.to_send[self.accepted.len()];
                let ends_at = self.first_tried_at.take().unwrap() + envelope.lifetime;
                let pieces = embermesh_bundle::pieces_in(body.len() as u64);
                let id = results.remove(0).unwrap().id;
                assert!(
                    envelope.booking.is_none_or(|booking| booking.id() == id),
                    "{id} is not the id that was booked"
                );
                self.accepted.push(Accepted { id, pieces, ends_at });
            }
            Reply::Inbox(page) => {
                self.positions[call] = Some(page.next);
                if let Some(record) = &mut self.record {
                    page.items.iter().for_each(|(entry, _)| record.note(entry));
                    self.is_asked_for_record = page.continuity.wants_record;
                }
                self.entries.extend(page.items.into_iter().map(|(entry, _)| (entry, now)));
            }
            Reply::Reports(page) => {
                self.positions[call] = Some(page.next);
                self.reports.extend(page.items.into_iter().map(|(report, _)| (report, now)));
            }
            Reply::Done => self.is_asked_for_record &= call != RECORD,
            other => panic!("{other:?}"),
        }
    }
}
