//! What the demo has to tell: the messages that wait, the totals, and a line for each thing worth seeing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use embermesh_bundle::{Class, NodeId};
use embermesh_lab::{Event, EventKind, Msg, Script};
use embermesh_workload::{FaultKind, Message};

/// Readings are many, so only some of those that waited this long make the news.
const LONG_WAIT_S: f64 = 5.0;

pub struct Story {
    script: Arc<Script>,
    pub news: Vec<String>,
    /// When each undelivered message was accepted.
    waiting: BTreeMap<Msg, f64>,
    delivered: BTreeSet<Msg>,
    totals: BTreeMap<Class, Totals>,
    /// How many members of each group have its message.
    reached: BTreeMap<Msg, usize>,
    told_until_s: f64,
    reading_told_s: f64,
}

#[derive(Default)]
struct Totals {
    accepted: u64,
    delivered: u64,
}

impl Story {
    pub fn new(script: &Arc<Script>) -> Self {
        let (news, waiting, delivered, totals, reached, told_until_s, reading_told_s) = Default::default();
        Self { script: Arc::clone(script), news, waiting, delivered, totals, reached, told_until_s, reading_told_s }
    }

    pub fn advance(&mut self, t_s: f64, fresh: &[Event]) {
        self.tell_of_troubles(t_s);
        for event in fresh {
            let Some(msg) = event.msg else { continue };
            let sent = self.script.message(msg);
            let totals = self.totals.entry(sent.kind).or_default();
            match event.kind {
                EventKind::Accepted => {
                    totals.accepted += 1;
                    self.waiting.insert(msg, event.t_s);
                }
                // A message for any post can reach two of them.
                EventKind::Delivered if self.delivered.insert(msg) => {
                    totals.delivered += 1;
                    let wait_s = event.t_s - self.waiting.remove(&msg).unwrap_or(event.t_s);
                    match self.script.group_of(msg) {
                        [] => self.tell_of_delivery(event, sent, wait_s),
                        _ => self.tell_of_group(event, msg, wait_s),
                    }
                }
                _ => {}
            }
        }
    }

    /// The undelivered messages that were accepted by `t_s`.
    pub fn waiting_since(&self, t_s: f64) -> impl Iterator<Item = Message> {
        self.waiting.iter().filter(move |(_, at_s)| **at_s <= t_s).map(|(&msg, _)| self.script.message(msg))
    }

    pub fn totals(&self, t_s: f64) -> String {
        let total = |(&kind, Totals { accepted, delivered }): (&Class, &Totals)| {
            format!("{}s {delivered}/{accepted}", noun(kind))
        };
        let totals: Vec<_> = self.totals.iter().map(total).collect();
        format!("{t_s:3.0} s of {}, delivered/accepted: {}", self.script.workload.duration_s, totals.join(", "))
    }

    fn tell_of_delivery(&mut self, event: &Event, sent: Message, wait_s: f64) {
        if sent.kind == Class::Reading {
            if wait_s < LONG_WAIT_S || event.t_s < self.reading_told_s + LONG_WAIT_S {
                return;
            }
            self.reading_told_s = event.t_s;
        }
        let (what, from, to, hops) = (noun(sent.kind), self.name(sent.from), self.name(event.node), event.value);
        let plural = if hops == 1.0 { "" } else { "s" };
        self.tell(event.t_s, format!("a {what} from {from} reached {to} after {wait_s:.2} s and {hops} hop{plural}"));
    }

    /// A group's members are many, so only the first, the middle one and the last make the news.
    fn tell_of_group(&mut self, event: &Event, msg: Msg, wait_s: f64) {
        let (sent, group) = (self.script.message(msg), self.script.group_of(msg));
        let (reached, members) = (*self.reached.entry(group[0]).and_modify(|n| *n += 1).or_insert(1), group.len());
        if [1, members / 2, members].contains(&reached) {
            let (what, from) = (noun(sent.kind), self.name(sent.from));
            let line = format!("one {what} from {from} has reached {reached} of {members} nodes after {wait_s:.2} s");
            self.tell(event.t_s, line);
        }
    }

    fn tell_of_troubles(&mut self, t_s: f64) {
        let script = Arc::clone(&self.script);
        let span = std::mem::replace(&mut self.told_until_s, t_s)..t_s;
        let jammers = script.workload.scene.iter().flat_map(|scene| &scene.jammers);
        for &[from_s, until_s] in jammers.flat_map(|jammer| &jammer.bursts).filter(|burst| span.contains(&burst[0])) {
            self.tell(from_s, format!("jamming, for {:.0} s", until_s - from_s));
        }
        for fault in script.workload.faults.iter().filter(|fault| span.contains(&fault.at_s)) {
            let line = match (fault.kind, self.name(fault.node)) {
                (FaultKind::Destroy, node) => format!("{node} burns, with its disk"),
                (kind, node) => format!("{} at {node}, for {} s", kind.name().replace('_', " "), fault.for_s),
            };
            self.tell(fault.at_s, line);
        }
    }

    fn tell(&mut self, t_s: f64, what: String) {
        self.news.push(format!("{t_s:3.0} s  {what}"));
    }

    fn name(&self, node: NodeId) -> String {
        format!("{} {node}", self.script.node(node).map_or("node", |node| node.role.name()))
    }
}

fn noun(kind: Class) -> &'static str {
    if kind == Class::Bulk { "file" } else { kind.name() }
}
