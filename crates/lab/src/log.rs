//! What the applications saw, as they saw it.
//!
//! Nodes name messages by id, and the record by number. The link between the two may be learnt later than it is
//! needed, or on another machine, so it is made when the log becomes a record.

use std::collections::BTreeMap;
use std::ops::Range;

use embermesh_api::status::Holding;
use embermesh_bundle::{FlowId, Instant, MessageId, NodeId, Seq, Wire};
use embermesh_node::{ObjectsOnDisk, OnDisk};
use serde::{Deserialize, Serialize};

use crate::{AirRow, Event, EventKind, Msg, Record, Script};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Log {
    zero_micros: u64,
    events: Vec<Event>,
    numbers: BTreeMap<MessageId, Msg>,
    unnumbered: Vec<Unnumbered>,
    held: Vec<Held>,
    /// Each disk's [`ObjectsOnDisk`], encoded.
    objects: Vec<Vec<u8>>,
    accepted: u64,
    delivered: u64,
}

/// An event that knows its message only by id.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Unnumbered {
    event: usize,
    id: MessageId,
    /// Of a delivery that does not show its number: it is too short, or another message has the same body.
    body: Vec<u8>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Held {
    t_s: f64,
    node: NodeId,
    first: MessageId,
    pieces: u64,
}

impl Log {
    /// Makes `zero` the record's time 0, so that what has been noted so far has negative times.
    pub fn start_clock(&mut self, zero: Instant) {
        let shift_s = self.seconds(zero);
        for event in &mut self.events {
            event.t_s -= shift_s;
            if event.kind == EventKind::Accepted {
                event.value -= shift_s;
            }
        }
        self.zero_micros = zero.as_micros();
    }

    /// In the order in which they were noted. Some may not know their message's number yet.
    pub fn events(&self) -> &[Event] {
        &self.events
    }

    pub fn accepted_count(&self) -> u64 {
        self.accepted
    }

    pub fn delivered_count(&self) -> u64 {
        self.delivered
    }

    /// What is on a stopped node's disk after the run.
    pub fn note_holdings(&mut self, now: Instant, node: NodeId, disk: &OnDisk) {
        self.objects.push(disk.objects.to_bytes());
        let t_s = self.seconds(now);
        for Holding { flow, held, .. } in &disk.flows {
            self.held.extend(held.iter().map(|range| Held {
                t_s,
                node,
                first: MessageId { flow: *flow, seq: range.start },
                pieces: range.end - range.start,
            }));
        }
    }

    /// The largest size that a node's data folder reached.
    pub fn note_disk(&mut self, now: Instant, node: NodeId, peak_bytes: u64) {
        self.push(now, EventKind::Disk, node, None, peak_bytes as f64);
    }

    /// Adds the log of another machine. Both must have had their clocks started.
    pub fn merge(&mut self, other: Self) {
        let shifted =
            other.unnumbered.into_iter().map(|one| Unnumbered { event: one.event + self.events.len(), ..one });
        self.unnumbered.extend(shifted);
        self.events.extend(other.events);
        self.numbers.extend(other.numbers);
        self.held.extend(other.held);
        self.objects.extend(other.objects);
        self.accepted += other.accepted;
        self.delivered += other.delivered;
    }

    /// Leaves out skips and reports of messages whose id no application ever learnt.
    pub fn into_record(self, script: &Script, air: Vec<AirRow>) -> Record {
        let Self { mut events, mut numbers, .. } = self;
        let mut has_id = vec![false; script.message_count()];
        numbers.values().for_each(|&msg| has_id[msg as usize] = true);
        for Unnumbered { event, id, body } in self.unnumbered {
            // A message can be delivered though its source's application never heard its id.
            if !numbers.contains_key(&id)
                && let Some(msg) = script.given(id.flow, &body).find(|&msg| !has_id[msg as usize])
            {
                has_id[msg as usize] = true;
                numbers.insert(id, msg);
            }
            let was_sent =
                |&msg: &Msg| script.message(msg).bytes == body.len() as u64 && script.payload(msg).matches(0, &body);
            let needs_no_proof = events[event].kind != EventKind::Delivered;
            events[event].msg = numbers.get(&id).copied().filter(|msg| needs_no_proof || was_sent(msg));
        }
        events.retain(|event| event.msg.is_some() || matches!(event.kind, EventKind::Delivered | EventKind::Disk));

        let mut accounted = vec![false; script.message_count()];
        let deliveries = events.iter().filter(|event| event.kind == EventKind::Delivered);
        deliveries.filter_map(|event| event.msg).for_each(|msg| accounted[msg as usize] = true);
        let mut objects = ObjectsOnDisk::default();
        self.objects.iter().flat_map(|bytes| ObjectsOnDisk::from_bytes(bytes)).for_each(|disk| objects.add(&disk));
        for Held { t_s, node, first, pieces } in self.held {
            for (&id, &msg) in numbers.range(first..MessageId { seq: first.seq + pieces, ..first }) {
                if !objects.lacks_file_of(id) && !std::mem::replace(&mut accounted[msg as usize], true) {
                    events.push(Event { t_s, kind: EventKind::Held, node, msg: Some(msg), value: 0.0 });
                }
            }
        }
        events.sort_by(|one, other| one.t_s.total_cmp(&other.t_s));
        Record { events, air }
    }

    /// An empty log on the same clock, to be merged later.
    pub(crate) fn fork(&self) -> Self {
        Self { zero_micros: self.zero_micros, ..Self::default() }
    }

    /// Every id that has been learnt, with its message.
    pub(crate) fn ids(&self) -> impl Iterator<Item = (MessageId, Msg)> {
        self.numbers.iter().map(|(&id, &msg)| (id, msg))
    }

    pub(crate) fn ids_in(&self, flow: FlowId, pieces: Range<Seq>) -> impl Iterator<Item = (MessageId, Msg)> {
        let [first, end] = [pieces.start, pieces.end].map(|seq| MessageId { flow, seq });
        self.numbers.range(first..end).map(|(&id, &msg)| (id, msg))
    }

    pub(crate) fn note_accepted(&mut self, now: Instant, node: NodeId, msg: Msg, id: MessageId, first_try: Instant) {
        self.accepted += 1;
        self.numbers.insert(id, msg);
        self.push(now, EventKind::Accepted, node, Some(msg), self.seconds(first_try));
    }

    /// `msg` is `None` if nobody sent those bytes.
    pub(crate) fn note_delivered(&mut self, now: Instant, node: NodeId, msg: Option<Msg>, id: MessageId, hops: u8) {
        self.delivered += 1;
        if let Some(msg) = msg {
            self.numbers.entry(id).or_insert(msg);
        }
        self.push(now, EventKind::Delivered, node, msg, hops.into());
    }

    pub(crate) fn note_unlabelled(&mut self, now: Instant, node: NodeId, body: Vec<u8>, id: MessageId, hops: u8) {
        self.unnumbered.push(Unnumbered { event: self.events.len(), id, body });
        self.note_delivered(now, node, None, id, hops);
    }

    pub(crate) fn note_by_id(&mut self, now: Instant, kind: EventKind, node: NodeId, id: MessageId) {
        let msg = self.numbers.get(&id).copied();
        if msg.is_none() {
            self.unnumbered.push(Unnumbered { event: self.events.len(), id, body: Vec::new() });
        }
        self.push(now, kind, node, msg, 0.0);
    }

    pub(crate) fn note(&mut self, now: Instant, kind: EventKind, node: NodeId, msg: Msg) {
        self.push(now, kind, node, Some(msg), 0.0);
    }

    fn push(&mut self, now: Instant, kind: EventKind, node: NodeId, msg: Option<Msg>, value: f64) {
        tracing::debug!(?kind, msg, "the application saw");
        self.events.push(Event { t_s: self.seconds(now), kind, node, msg, value });
    }

    fn seconds(&self, at: Instant) -> f64 {
        (at.as_micros() as f64 - self.zero_micros as f64) / 1e6
    }
}
