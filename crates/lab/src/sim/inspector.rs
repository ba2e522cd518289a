//! Reads the nodes' synced disks, and asks the running ones for their copies, to see what applications cannot.
//!
//! In a small run it looks after every commit, fault and acceptance. In a large one it makes a few dozen rounds.

use std::collections::BTreeMap;
use std::convert::identity;
use std::ops::Range;
use std::sync::Arc;

use embermesh_api::status::Holding;
use embermesh_api::{Reply, RequestId};
use embermesh_bundle::{Class, FlowId, MessageId, PIECE_BYTES, Ranges, Seq};
use embermesh_node::{Node, ObjectsOnDisk, OnDisk, Tuning};
use rustc_hash::FxHashMap;

use super::Stuck;
use super::cancellations::Cancellations;
use super::host::{Host, look_into};
use crate::check::{Inside, Promise, Sighting};
use crate::{EventKind, Log, Msg, Script};

/// Each look reads a whole disk, so looking at every step costs the square of the traffic.
const SMALL_RUN_PIECES: u64 = 400;
const SMALL_RUN_NODES: usize = 16;
/// Each check of a node's invariants reads all its pieces. Larger runs are checked only at each round.
const CLOSELY_CHECKED_PIECES: u64 = 5000;
/// A test that sends its own messages does not say how many, so there the size of each disk decides.
const CLOSELY_CHECKED_BYTES: u64 = 256 << 10;
const ROUNDS: f64 = 30.0;
const LEAST_ROUND_GAP_S: f64 = 10.0;
/// About how many messages are followed from holder to holder.
const SIGHTED_MESSAGES: usize = 100_000;

pub struct Inspector {
    script: Arc<Script>,
    tuning: Tuning,
    every_step: bool,
    /// The hosts have yet to be told to check their invariants after every step.
    has_checks_to_start: bool,
    round_gap_s: f64,
    next_round_s: f64,
    /// An old disk brings back copies that had been handed on, so no bound can hold after a rollback.
    counts_copies: bool,
    /// By host, as last read from its disk.
    synced: Vec<OnDisk>,
    /// By message: nobody owes it any more, or its loss has been noted already.
    closed: Vec<bool>,
    events_read: usize,
    pub cancellations: Cancellations,
    inside: Inside,
}

impl Inspector {
    pub fn new(script: &Arc<Script>, tuning: Tuning, demands_second_disks: bool) -> Self {
        let workload = &script.workload;
        let pieces: u64 = workload.messages().map(|sent| piece_count(sent.bytes)).sum();
        let is_small = (1..=SMALL_RUN_PIECES).contains(&pieces) && workload.nodes.len() <= SMALL_RUN_NODES;
        let every_step = is_small || demands_second_disks && (1..=CLOSELY_CHECKED_PIECES).contains(&pieces);
        let round_gap_s = LEAST_ROUND_GAP_S.max(workload.duration_s / ROUNDS);
        Self {
            script: Arc::clone(script),
            tuning,
            every_step,
            has_checks_to_start: pieces <= CLOSELY_CHECKED_PIECES && workload.nodes.len() <= SMALL_RUN_NODES,
            round_gap_s,
            next_round_s: if pieces > 0 { round_gap_s } else { f64::INFINITY },
            counts_copies: true,
            synced: vec![OnDisk::default(); workload.nodes.len()],
            closed: vec![false; script.message_count()],
            events_read: 0,
            cancellations: Cancellations::default(),
            inside: Inside { looks_apart_s: if every_step { 0.0 } else { round_gap_s }, ..Inside::default() },
        }
    }

    pub fn wants_a_look(&self, hosts: &[Host], log: &Log) -> bool {
        let has_changed = || log.events().len() > self.events_read || hosts.iter().any(|host| host.disk_changed);
        self.has_checks_to_start || (self.every_step && has_changed())
    }

    pub fn next_round_s(&self) -> f64 {
        self.next_round_s
    }

    pub fn note_rollback(&mut self) {
        self.counts_copies = false;
    }

    pub fn step(&mut self, t_s: f64, hosts: &mut [Host], log: &Log) -> Result<(), Stuck> {
        if std::mem::take(&mut self.has_checks_to_start) {
            let bytes = if self.script.message_count() == 0 { CLOSELY_CHECKED_BYTES } else { u64::MAX };
            hosts.iter_mut().for_each(|host| host.checked_below_bytes = bytes);
        }
        let read = look_into(hosts, |host| std::mem::take(&mut host.disk_changed).then(|| host.synced_holdings()));
        for ((host, holdings), read) in hosts.iter().zip(&mut self.synced).zip(read) {
            if let Some(read) = read {
                let before = std::mem::replace(holdings, read?);
                let is_at_an_end = |Holding { flow, .. }: &&Holding| {
                    flow.class == Class::Task && [flow.source, flow.destination].contains(&host.id)
                };
                for Holding { flow, held, .. } in holdings.flows.iter().filter(is_at_an_end) {
                    let new = before
                        .flows
                        .iter()
                        .filter(|old| old.flow == *flow)
                        .fold(held.clone(), |new, old| new.without(&old.held));
                    let tasks = new.iter().flat_map(|range| log.ids_in(*flow, range));
                    self.inside.known_tasks.extend(tasks.map(|(_, msg)| Sighting { t_s, holder: host.id, msg }));
                }
            }
        }
        for event in &log.events()[self.events_read..] {
            if let (EventKind::Delivered | EventKind::ReportDelivered, Some(msg)) = (event.kind, event.msg) {
                self.closed[msg as usize] = true;
            }
        }
        self.events_read = log.events().len();
        self.find_custodians(t_s, log);
        if self.every_step {
            self.find_second_disks(t_s, hosts, log);
        }
        if self.counts_copies {
            self.count_copies(t_s, hosts);
        }
        Ok(())
    }

    pub fn round(&mut self, t_s: f64, hosts: &mut [Host], log: &Log) -> Result<(), Stuck> {
        self.next_round_s += self.round_gap_s;
        look_into(hosts, |host| host.check_invariants()).into_iter().try_for_each(identity)?;
        self.step(t_s, hosts, log)?;
        let one_in = self.closed.len().div_ceil(SIGHTED_MESSAGES).max(1);
        for (holder, holdings) in
            look_into(hosts, |host| Some((host.id, host.node()?.holdings()))).into_iter().flatten()
        {
            for holding in
                holdings.iter().filter(|holding| ![holding.flow.source, holding.flow.destination].contains(&holder))
            {
                for range in holding.owed.union(&holding.copies).iter() {
                    let followed = log.ids_in(holding.flow, range.clone()).filter(|&(id, msg)| {
                        (msg as usize).is_multiple_of(one_in)
                            && !self.closed[msg as usize]
                            && pieces(&self.script, id, msg).end <= range.end
                    });
                    self.inside.sightings.extend(followed.map(|(_, msg)| Sighting { t_s, holder, msg }));
                }
            }
        }
        Ok(())
    }

    pub fn finish(self) -> Inside {
        Inside { lone_cancellations: self.cancellations.finish(), ..self.inside }
    }

    pub fn look_for_cancellations(&mut self, t_s: f64, hosts: &[Host], replies: &BTreeMap<RequestId, Option<Reply>>) {
        self.cancellations.look(t_s, replies, hosts.iter().map(|host| host.id).zip(&self.synced));
    }

    fn find_custodians(&mut self, t_s: f64, log: &Log) {
        let mut owed: FxHashMap<FlowId, Ranges> = FxHashMap::default();
        let mut objects = ObjectsOnDisk::default();
        self.synced.iter().for_each(|disk| objects.add(&disk.objects));
        for holding in self.synced.iter().flat_map(|disk| &disk.flows) {
            owed.entry(holding.flow).or_default().add(&holding.owed);
        }
        for (id, msg) in log.ids() {
            let closed = &mut self.closed[msg as usize];
            let is_owed = || match objects.has_stub(id) {
                true => !objects.lacks_file_of(id),
                false => owed.get(&id.flow).is_some_and(|owed| owed.covers(pieces(&self.script, id, msg))),
            };
            if !*closed && !is_owed() {
                *closed = true;
                self.inside.without_custodian.push((t_s, msg));
            }
        }
    }

    fn find_second_disks(&mut self, t_s: f64, hosts: &[Host], log: &Log) {
        for (id, msg) in log.ids() {
            if self.closed[msg as usize] || self.inside.copied_s.contains_key(&msg) {
                continue;
            }
            let others = hosts.iter().zip(&self.synced).filter(|(host, _)| host.id != id.flow.source);
            let mut lacking = Ranges::from(pieces(&self.script, id, msg));
            for holding in others.flat_map(|(_, disk)| &disk.flows).filter(|one| one.flow == id.flow) {
                lacking.subtract(&holding.held);
            }
            if lacking.is_empty() {
                self.inside.copied_s.insert(msg, t_s);
            }
        }
    }

    fn count_copies(&mut self, t_s: f64, hosts: &mut [Host]) {
        let mut edges: Vec<(FlowId, Seq, i64)> = Vec::new();
        let holdings = look_into(hosts, |host| host.node().map(Node::holdings));
        for Holding { flow, copies, .. } in holdings.into_iter().flatten().flatten() {
            edges.extend(copies.iter().flat_map(|range| [(flow, range.start, 1), (flow, range.end, -1)]));
        }
        edges.sort_unstable();
        let mut copies = 0;
        for (flow, seq, change) in edges {
            copies += change;
            if let Some(bound) =
                Node::copy_bound(flow.class, self.tuning).filter(|&bound| change > 0 && copies == i64::from(bound) + 1)
            {
                let example = || format!("at {t_s:.3} s, more than {bound} of {}", MessageId { flow, seq });
                self.inside.findings.add(Promise::BoundedCopies, "too many copies", example);
            }
        }
    }
}

fn piece_count(bytes: u64) -> u64 {
    bytes.div_ceil(PIECE_BYTES as u64).max(1)
}

fn pieces(script: &Script, id: MessageId, msg: Msg) -> Range<Seq> {
    id.seq..id.seq + piece_count(script.message(msg).bytes)
}
