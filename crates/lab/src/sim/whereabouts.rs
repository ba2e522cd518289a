//! Which nodes held which messages, noted now and then so that the report can say where a slow one waited.

use std::collections::BTreeSet;
use std::ops::Range;

use embermesh_bundle::{FlowId, PIECE_BYTES, Ranges, Seq};
use rustc_hash::FxHashMap;

use super::host::{Host, look_into};
use crate::{Log, Msg, Script};

/// Reading one holding costs less than a tenth of an event, so this keeps the looks to a few percent of the run.
const EVENTS_PER_HOLDING: u64 = 3;
/// Long runs are looked at less often, so that about this many changes are kept: 100 MB.
const MOST_CHANGES: f64 = 2e6;

/// It only reads the nodes, and so changes no result.
#[derive(Default)]
pub struct Whereabouts {
    looks_s: Vec<f64>,
    /// In the order of the looks.
    changes: Vec<Change>,
    /// By host, as last seen. A stopped node is taken to keep what it had.
    held: Vec<FxHashMap<FlowId, Ranges>>,
    /// The next look waits for this time, and for this count of events.
    due: (f64, u64),
    first_pieces: FxHashMap<FlowId, Vec<(Seq, Msg)>>,
}

/// From this look on, the node of this index held exactly these pieces of the flow.
struct Change {
    look: u32,
    holder: u32,
    flow: FlowId,
    held: Ranges,
}

impl Whereabouts {
    pub(super) fn look_if_due(&mut self, t_s: f64, events: u64, duration_s: f64, hosts: &mut [Host]) {
        if t_s < self.due.0 || events < self.due.1 {
            return;
        }
        self.held.resize_with(hosts.len(), FxHashMap::default);
        let (look, earlier_changes, mut read) = (self.looks_s.len() as u32, self.changes.len(), hosts.len());
        let held: Vec<Option<FxHashMap<_, _>>> = look_into(hosts, |host| {
            Some(host.node()?.holdings().into_iter().map(|one| (one.flow, one.held)).collect())
        });
        for ((now, before), holder) in held.into_iter().zip(&mut self.held).zip(0..) {
            let Some(now) = now else { continue };
            let changed = now.iter().filter(|(flow, held)| before.remove(flow).as_ref() != Some(held));
            self.changes.extend(changed.map(|(&flow, held)| Change { look, holder, flow, held: held.clone() }));
            self.changes.extend(before.keys().map(|&flow| Change { look, holder, flow, held: Ranges::default() }));
            read += now.len();
            *before = now;
        }
        self.looks_s.push(t_s);
        let share = (self.changes.len() - earlier_changes) as f64 / MOST_CHANGES;
        self.due = (t_s + share * duration_s, events + EVENTS_PER_HOLDING * read as u64);
    }

    /// To be called once, after the run: nodes name messages by id, and the record by number.
    pub fn learn_numbers(&mut self, log: &Log) {
        log.ids().for_each(|(id, msg)| self.first_pieces.entry(id.flow).or_default().push((id.seq, msg)));
    }

    /// At each look within `during`, the indices of the nodes that held the whole message.
    pub(crate) fn of(&self, script: &Script, msg: Msg, during: Range<f64>) -> Vec<(f64, BTreeSet<usize>)> {
        let sent = script.message(msg);
        let mut flows = self.first_pieces.iter().filter(|(flow, _)| flow.source == sent.from);
        let found = flows.find_map(|(&flow, firsts)| Some((flow, firsts.iter().find(|&&(_, of)| of == msg)?.0)));
        let Some((flow, first)) = found else { return Vec::new() };
        let pieces = first..first + sent.bytes.div_ceil(PIECE_BYTES as u64).max(1);

        let mut changes = self.changes.iter().filter(|change| change.flow == flow).peekable();
        let (mut holders, mut seen) = (BTreeSet::new(), Vec::new());
        for (&t_s, look) in self.looks_s.iter().take_while(|&&t_s| t_s < during.end).zip(0..) {
            while let Some(Change { holder, held, .. }) = changes.next_if(|change| change.look == look) {
                if held.covers(pieces.clone()) {
                    holders.insert(*holder as usize);
                } else {
                    holders.remove(&(*holder as usize));
                }
            }
            seen.extend((t_s > during.start).then(|| (t_s, holders.clone())));
        }
        seen
    }
}
