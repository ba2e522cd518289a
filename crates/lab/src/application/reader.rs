//! Follows the inbox and the reports by position, with a read always waiting on each.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use embermesh_api::{Delivery, Entry, Outcome, Position, Read, Reply, Request, RequestId, Warning};
use embermesh_bundle::{FlowId, Instant, NodeId, Ranges};

use super::CHUNK_BYTES;
use super::meddling::Meddling;
use crate::payload::{LABEL_BYTES, Payload};
use crate::{EventKind, Log, Msg, Script};

const PAGE_ENTRIES: usize = 1024;
const WAIT: Duration = Duration::from_secs(60);
const RETRY_AFTER: Duration = Duration::from_millis(250);

/// One reader's position, and its one call.
#[derive(Default)]
struct Cursor {
    position: Option<Position>,
    call: Option<RequestId>,
    retry_at: Option<Instant>,
}

impl Cursor {
    /// Takes `id` for the next call, if one may be made.
    fn begin_call(&mut self, now: Instant, id: RequestId) -> Option<Read> {
        if self.call.is_some() || self.retry_at.is_some_and(|at| now < at) {
            return None;
        }
        (self.call, self.retry_at) = (Some(id), None);
        Some(Read { from: self.position, max_entries: PAGE_ENTRIES, wait: WAIT })
    }

    fn retry_later(&mut self, now: Instant) {
        (self.call, self.retry_at) = (None, Some(now + RETRY_AFTER));
    }
}

pub struct Reports {
    node: NodeId,
    cursor: Cursor,
    /// The messages that have had a final report.
    ended: BTreeMap<FlowId, Ranges>,
}

impl Reports {
    pub fn new(node: NodeId) -> Self {
        Self { node, cursor: Cursor::default(), ended: BTreeMap::new() }
    }

    pub fn poll(&mut self, now: Instant, id: RequestId) -> Option<Request> {
        self.cursor.begin_call(now, id).map(Request::ReadReports)
    }

    pub fn awaits(&self, id: RequestId) -> bool {
        self.cursor.call == Some(id)
    }

    pub fn handle_reply(&mut self, now: Instant, reply: Reply, log: &mut Log) {
        let Reply::Reports(page) = reply else { return self.retry_later(now) };
        (self.cursor.call, self.cursor.position) = (None, Some(page.next));
        for (report, _) in page.items {
            let (ended, seq) = (self.ended.entry(report.id.flow).or_default(), report.id.seq);
            if matches!(report.outcome, Outcome::Delivered | Outcome::Expired) {
                ended.insert_one(seq);
            }
            let kind = match report.outcome {
                Outcome::MayBeOutdated(_) if ended.contains(seq) => continue,
                Outcome::Delivered => EventKind::ReportDelivered,
                Outcome::Overdue | Outcome::MayBeOutdated(Warning::Overdue) => EventKind::ReportOverdue,
                Outcome::Expired => EventKind::ReportExpired,
                Outcome::InDoubt | Outcome::MayBeOutdated(Warning::InDoubt) => EventKind::ReportInDoubt,
                Outcome::Finished(_) => continue,
            };
            log.note_by_id(now, kind, self.node, report.id);
        }
    }

    pub fn retry_later(&mut self, now: Instant) {
        self.cursor.retry_later(now);
    }

    /// Returns the call that will now go unheard.
    pub fn hang_up(&mut self) -> Option<RequestId> {
        self.cursor.call.take()
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.cursor.retry_at
    }
}

pub struct Inbox {
    script: Arc<Script>,
    node: NodeId,
    cursor: Cursor,
    /// What is left of a page. It is empty unless the first entry's body is being fetched.
    entries: VecDeque<(Entry, Position)>,
    after_page: Option<Position>,
    download: Download,
    pub meddling: Option<Meddling>,
    /// Those of the page, if the application meddles.
    positions: Vec<Position>,
}

#[derive(Default)]
struct Download {
    offset: u64,
    /// The message of random bytes that those so far belong to.
    msg: Option<Msg>,
    /// The bytes so far, if their label does not name a message.
    unlabelled: Vec<u8>,
}

impl Inbox {
    pub fn new(script: Arc<Script>, node: NodeId) -> Self {
        let (cursor, entries, download) = Default::default();
        Self { script, node, cursor, entries, after_page: None, download, meddling: None, positions: Vec::new() }
    }

    pub fn poll(&mut self, now: Instant, id: RequestId) -> Option<Request> {
        let read = self.cursor.begin_call(now, id)?;
        Some(match self.entries.front() {
            Some((Entry::Message(delivery), _)) => {
                Request::ReadBody { id: delivery.id, offset: self.download.offset, max_bytes: CHUNK_BYTES as usize }
            }
            _ => self.meddling.as_ref().and_then(Meddling::call).unwrap_or(Request::ReadInbox(read)),
        })
    }

    pub fn awaits(&self, id: RequestId) -> bool {
        self.cursor.call == Some(id)
    }

    pub fn handle_reply(&mut self, now: Instant, reply: Reply, log: &mut Log) {
        self.cursor.call = None;
        if let Some(meddling) = self.meddling.as_mut().filter(|_| self.entries.is_empty()) {
            if let Reply::InboxView(view) = &reply {
                meddling.seen = Some(view.next);
            }
            if meddling.handle_reply(matches!(reply, Reply::Refused(_))) {
                self.cursor.position.take_if(|_| meddling.restarts());
                self.cursor.retry_at = meddling.work().map(|work| now + work);
                return;
            }
        }
        match (reply, self.entries.front()) {
            (Reply::Inbox(page), None) => {
                self.positions = page.items.iter().map(|&(_, next)| next).filter(|_| self.meddling.is_some()).collect();
                (self.entries, self.after_page) = (page.items.into(), Some(page.next));
            }
            (Reply::Body(bytes), Some((Entry::Message(delivery), _))) if !bytes.is_empty() => {
                self.download.extend(&self.script, delivery, &bytes);
            }
            _ => return self.retry_later(now),
        }
        self.take_entries(now, log);
    }

    /// The rest of the page will be served again.
    pub fn retry_later(&mut self, now: Instant) {
        self.hang_up();
        self.cursor.retry_later(now);
    }

    /// Returns the call that will now go unheard.
    pub fn hang_up(&mut self) -> Option<RequestId> {
        (self.entries, self.download) = Default::default();
        self.cursor.call.take()
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.cursor.retry_at
    }

    fn take_entries(&mut self, now: Instant, log: &mut Log) {
        while let Some((entry, position)) = self.entries.front() {
            match entry {
                Entry::Skipped(id) => log.note_by_id(now, EventKind::Skipped, self.node, *id),
                Entry::Message(delivery) => {
                    match &delivery.body {
                        Some(body) => self.download.extend(&self.script, delivery, body),
                        None if self.download.offset < delivery.len => return,
                        None => {}
                    }
                    std::mem::take(&mut self.download).finish(now, self.node, &self.script, delivery, log);
                }
            }
            self.cursor.position = Some(*position);
            self.entries.pop_front();
        }
        self.cursor.position = self.after_page;
        if let Some(meddling) = &mut self.meddling {
            meddling.handle_page(&self.positions);
            self.cursor.retry_at = meddling.work().map(|work| now + work);
        }
    }
}

impl Download {
    fn extend(&mut self, script: &Script, delivery: &Delivery, bytes: &[u8]) {
        if self.offset == 0 {
            let (label, flow) = (Payload::label(script.workload.seed, bytes), delivery.id.flow);
            self.msg = label.and_then(|label| script.labelled(label, flow.destination)).filter(|&msg| {
                let sent = script.message(msg);
                (sent.bytes, sent.from, sent.kind) == (delivery.len, flow.source, flow.class)
                    && script.workload.bodies.get(msg as usize).is_none()
            });
        }
        self.msg = self.msg.filter(|&msg| script.payload(msg).matches(self.offset, bytes));
        self.offset += bytes.len() as u64;
        if self.msg.is_none() {
            self.unlabelled.extend_from_slice(bytes);
        }
    }

    fn finish(self, now: Instant, node: NodeId, script: &Script, delivery: &Delivery, log: &mut Log) {
        let &Delivery { id, hops, len, .. } = delivery;
        let given: Vec<Msg> = script.given(id.flow, &self.unlabelled).take(2).collect();
        match given[..] {
            _ if self.offset != len => log.note_delivered(now, node, None, id, hops),
            [] if len >= LABEL_BYTES as u64 => log.note_delivered(now, node, self.msg, id, hops),
            [only] if len >= LABEL_BYTES as u64 => log.note_delivered(now, node, Some(only), id, hops),
            _ => log.note_unlabelled(now, node, self.unlabelled, id, hops),
        }
    }
}
