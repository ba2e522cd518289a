//! Whether any node could have kept the 30 s promise on these links.
//!
//! A least cut suggests where the mesh is narrowest. Arithmetic then decides: the payload that had to cross between two
//! moments, against the most that the radios there could carry. Every assumption favours the links, and nothing that
//! the nodes put on air is counted, so air that they wasted is never blamed on a link.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use embermesh_bundle::{Class, NodeId};
use embermesh_workload::{Contact, Radio};
use serde::Serialize;

use super::min_cut::Network;
use crate::Script;
use crate::airspace::profile;
use crate::check::{Life, WITHIN_S};

/// The share of a radio's time that the promise on airtime allows.
const USABLE: f64 = 0.9;
/// How many of a cut's longest queues are examined.
const EPISODES: usize = 8;
const UNLIMITED: u64 = u64::MAX / 2;

/// Links that could not have carried their messages in time, whatever the nodes did.
#[derive(Clone, Debug, Serialize)]
pub struct Shortfall {
    /// The radios through which everything had to pass, those that can carry most first.
    pub gates: Vec<Gate>,
    pub from_s: f64,
    pub until_s: f64,
    pub needed_bytes: f64,
    pub capacity_bytes: f64,
    /// All the payload that was late, anywhere. What exceeds the shortfall is not explained by it.
    pub late_bytes: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Gate {
    pub node: NodeId,
    pub radio: String,
    /// The far ends of its links across the cut.
    pub peers: BTreeSet<NodeId>,
    /// It must send on, over the same radio, all that it receives.
    pub relays: bool,
}

/// A message with a deadline, between two nodes by index.
#[derive(Clone, Copy)]
struct Demand {
    from: usize,
    to: usize,
    kind: Class,
    bytes: f64,
    accepted_s: f64,
    floor_s: f64,
    deadline_s: f64,
    late_s: f64,
}

impl Shortfall {
    /// The largest that is found.
    pub(super) fn find(script: &Script, lives: &[Life]) -> Option<Self> {
        let demands = demands(script, lives);
        let mut cuts = BTreeSet::new();
        for kind in Class::ALL.iter() {
            let late: Vec<_> = demands.iter().filter(|one| one.kind == *kind && one.late_s > 0.0).collect();
            let Some(worst) = late.iter().max_by(|one, other| one.late_s.total_cmp(&other.late_s)) else { continue };
            let sinks = late.iter().map(|one| one.to).collect();
            let whole = late.iter().fold([f64::INFINITY, 0.0], |[start_s, end_s], one| {
                [start_s.min(one.floor_s), f64::max(end_s, one.deadline_s)]
            });
            let windows = [whole, [worst.floor_s, worst.deadline_s]];
            cuts.extend(windows.map(|window| narrowest_cut(script, &demands, &sinks, window)));
            cuts.insert((0..script.workload.nodes.len()).map(|node| node == worst.to).collect());
        }
        let late_bytes = demands.iter().filter(|one| one.late_s > 0.0).map(|one| one.bytes).sum();
        let found = cuts.iter().filter_map(|inside| Cut::around(script, inside, &demands).shortfall(late_bytes));
        found.max_by(|one, other| one.short_bytes().total_cmp(&other.short_bytes()))
    }

    pub fn short_bytes(&self) -> f64 {
        self.needed_bytes - self.capacity_bytes
    }
}

/// The checker sets no limit on what arrives within the promised time, so that time stands in for one.
fn demands(script: &Script, lives: &[Life]) -> Vec<Demand> {
    let demands = script.workload.messages().zip(lives).filter_map(|(sent, life)| {
        let accepted_s = life.accepted_s.max(0.0);
        let was_prompt = sent.kind != Class::Bulk && life.delivered_s <= accepted_s + WITHIN_S;
        let deadline_s = if was_prompt { accepted_s + WITHIN_S } else { life.promised_s };
        (deadline_s.is_finite() && accepted_s.is_finite()).then(|| Demand {
            from: script.index_of(sent.from),
            to: script.index_of(sent.to),
            kind: sent.kind,
            bytes: sent.bytes as f64,
            accepted_s,
            floor_s: life.floor_s.min(life.delivered_s).min(deadline_s).max(accepted_s),
            deadline_s,
            late_s: life.delivered_s.min(script.workload.duration_s + 1.0) - deadline_s,
        })
    });
    demands.collect()
}

/// Bytes a second in datagrams of the best length, with no header and no acknowledgement.
fn goodput(radio: &Radio, loss: f64) -> f64 {
    let profile = profile(radio);
    let rate = |len: usize| len as f64 * (1.0 - loss).powf(profile.exposure(len)) / profile.airtime(len).as_secs_f64();
    let lengths = (1..=radio.mtu).rev().step_by(if radio.loss_by_length && loss > 0.0 { 16 } else { radio.mtu });
    USABLE * lengths.map(rate).fold(0.0, f64::max)
}

/// Whether each node is on the sinks' side of what most limits the traffic to them in this window.
fn narrowest_cut(
    script: &Script,
    demands: &[Demand],
    sinks: &BTreeSet<usize>,
    [start_s, end_s]: [f64; 2],
) -> Vec<bool> {
    let (workload, nodes) = (&script.workload, script.workload.nodes.len());
    let mut network = Network::new(nodes);
    let [source, sink] = [network.add_vertex(), network.add_vertex()];
    let mut supply = vec![0; nodes];
    for one in demands.iter().filter(|one| sinks.contains(&one.to) && one.floor_s >= start_s && one.deadline_s <= end_s)
    {
        supply[one.from] += one.bytes as u64;
    }
    let rates: Vec<f64> = workload.radios.iter().map(|radio| goodput(radio, 0.0)).collect();
    let mut ports = BTreeMap::new();
    for (index, node) in workload.nodes.iter().enumerate() {
        let is_sink = sinks.contains(&index);
        if is_sink {
            network.add_arc(index, sink, UNLIMITED)
        } else {
            network.add_arc(source, index, supply[index])
        }
        for &radio in &node.radios {
            let [input, output] = [network.add_vertex(), network.add_vertex()];
            let bytes = (rates[radio] * (end_s - start_s)) as u64;
            network.add_arc(input, index, if node.radios.len() == 1 && !is_sink { bytes / 2 } else { bytes });
            network.add_arc(index, output, bytes);
            ports.insert((node.id, radio), (input, output));
        }
    }
    for &Contact { a, b, radio, loss, start_s: up_s, end_s: down_s } in &workload.contacts {
        let bytes = (rates[radio] * (1.0 - loss) * (down_s.min(end_s) - up_s.max(start_s))) as u64;
        for (from, to) in [(a, b), (b, a)].into_iter().filter(|_| bytes > 0) {
            network.add_arc(ports[&(from, radio)].1, ports[&(to, radio)].0, bytes);
        }
    }
    network.source_side(source, sink)[..nodes].iter().map(|outside| !outside).collect()
}

/// The way into a set of nodes, and the messages that must take it.
struct Cut {
    gates: Vec<(Gate, Vec<Opening>)>,
    /// With `accepted_s` raised to the soonest that each could cross, and in that order.
    demands: Vec<Demand>,
}

/// A spell in which a gate has a link across the cut.
#[derive(Clone, Copy)]
struct Opening {
    start_s: f64,
    end_s: f64,
    bytes_per_s: f64,
}

impl Cut {
    fn around(script: &Script, inside: &[bool], demands: &[Demand]) -> Self {
        let workload = &script.workload;
        let is_inside = |node: NodeId| inside[script.index_of(node)];
        let is_one_node = inside.iter().filter(|&&inside| inside).count() == 1;
        let crossing = demands.iter().filter(|one| inside[one.to] && !inside[one.from]);
        let mut demands: Vec<_> =
            crossing.map(|&one| if is_one_node { Demand { accepted_s: one.floor_s, ..one } } else { one }).collect();
        demands.sort_by(|one, other| one.accepted_s.total_cmp(&other.accepted_s));
        let destinations: BTreeSet<usize> = demands.iter().map(|one| one.to).collect();

        // A datagram occupies both ends of its link, so either can stand for it. The end that more links share says more.
        let links: Vec<_> =
            workload.contacts.iter().filter(|link| is_inside(link.a) != is_inside(link.b) && link.loss < 1.0).collect();
        let mut peers: BTreeMap<_, BTreeSet<NodeId>> = BTreeMap::new();
        for link in &links {
            peers.entry((link.a, link.radio)).or_default().insert(link.b);
            peers.entry((link.b, link.radio)).or_default().insert(link.a);
        }
        let mut by_gate: BTreeMap<_, Vec<&Contact>> = BTreeMap::new();
        for link in links {
            let weight = |node: NodeId| (peers[&(node, link.radio)].len(), is_inside(node));
            let node = if weight(link.a) > weight(link.b) { link.a } else { link.b };
            by_gate.entry((node, link.radio)).or_default().push(link);
        }
        let gates = by_gate.into_iter().map(|((node, radio), links)| {
            let mut openings = openings(&workload.radios[radio], &links);
            // If its links ever closed, it could send on while they were, at no cost to them.
            let relays = is_inside(node)
                && workload.nodes[script.index_of(node)].radios.len() == 1
                && !destinations.contains(&script.index_of(node))
                && matches!(openings[..], [only] if only.end_s >= workload.duration_s);
            if relays {
                let onward = goodput(&workload.radios[radio], 0.0);
                openings[0].bytes_per_s = 1.0 / (1.0 / openings[0].bytes_per_s + 1.0 / onward);
            }
            let peers = links.iter().map(|link| if link.a == node { link.b } else { link.a }).collect();
            (Gate { node, radio: workload.radios[radio].name.clone(), peers, relays }, openings)
        });
        Self { gates: gates.collect(), demands }
    }

    fn shortfall(self, late_bytes: f64) -> Option<Shortfall> {
        let capacity = Capacity::of(self.gates.iter().flat_map(|(_, openings)| openings));
        let mut by_deadline = self.demands.clone();
        by_deadline.sort_by(|one, other| one.deadline_s.total_cmp(&other.deadline_s));
        let (mut most_short, mut worst) = (0.0, None);
        for from_s in self.longest_queues(&capacity) {
            let (mut needed_bytes, before) = (0.0, capacity.until(from_s));
            for one in by_deadline.iter().filter(|one| one.accepted_s >= from_s) {
                needed_bytes += one.bytes;
                let capacity_bytes = capacity.until(one.deadline_s) - before;
                if needed_bytes - capacity_bytes > most_short {
                    most_short = needed_bytes - capacity_bytes;
                    worst = Some((from_s, one.deadline_s, needed_bytes, capacity_bytes));
                }
            }
        }
        let (from_s, until_s, needed_bytes, capacity_bytes) = worst?;
        let openings = self.gates.iter().flat_map(|(_, openings)| openings).filter(|one| one.end_s > from_s);
        let from_s = openings.map(|one| one.start_s).fold(until_s, f64::min).max(from_s);
        let share = |openings: &[Opening]| {
            let capacity = Capacity::of(openings.iter());
            capacity.until(until_s) - capacity.until(from_s)
        };
        let mut gates: Vec<_> = self.gates.into_iter().map(|(gate, openings)| (share(&openings), gate)).collect();
        gates.retain(|&(bytes, _)| bytes > 0.0);
        gates.sort_by(|one, other| other.0.total_cmp(&one.0));
        let gates: Vec<_> = gates.into_iter().map(|(_, gate)| gate).collect();
        (!gates.is_empty()).then_some(Shortfall { gates, from_s, until_s, needed_bytes, capacity_bytes, late_bytes })
    }

    /// When the longest queues would have begun, had the cut always carried all that it could.
    fn longest_queues(&self, capacity: &Capacity) -> Vec<f64> {
        let (mut queues, mut queued, mut carried) = (Vec::<(f64, f64)>::new(), 0.0, 0.0);
        for one in &self.demands {
            queued -= capacity.until(one.accepted_s) - std::mem::replace(&mut carried, capacity.until(one.accepted_s));
            if queued <= 0.0 {
                queues.push((0.0, one.accepted_s));
            }
            queued = f64::max(queued, 0.0) + one.bytes;
            queues.last_mut().into_iter().for_each(|(peak, _)| *peak = peak.max(queued));
        }
        queues.sort_unstable_by(|one, other| other.0.total_cmp(&one.0));
        queues.into_iter().take(EPISODES).map(|(_, from_s)| from_s).collect()
    }
}

/// Links that overlap share the radio, and are all taken to be as good as the best.
fn openings(radio: &Radio, links: &[&Contact]) -> Vec<Opening> {
    let mut links = links.to_vec();
    links.sort_by(|one, other| one.start_s.total_cmp(&other.start_s));
    let mut spells: Vec<Contact> = Vec::new();
    for link in links {
        match spells.last_mut().filter(|last| link.start_s <= last.end_s) {
            Some(last) => (last.end_s, last.loss) = (last.end_s.max(link.end_s), last.loss.min(link.loss)),
            None => spells.push(*link),
        }
    }
    let opening = |Contact { start_s, end_s, loss, .. }| Opening { start_s, end_s, bytes_per_s: goodput(radio, loss) };
    spells.into_iter().map(opening).collect()
}

/// Each moment at which the rate changes, the bytes that could have crossed by then, and the new rate.
struct Capacity(Vec<[f64; 3]>);

impl Capacity {
    fn of<'a>(openings: impl Iterator<Item = &'a Opening>) -> Self {
        let mut changes: Vec<_> =
            openings.flat_map(|one| [(one.start_s, one.bytes_per_s), (one.end_s, -one.bytes_per_s)]).collect();
        changes.sort_by(|one, other| one.0.total_cmp(&other.0));
        let steps = changes.into_iter().scan([0.0; 3], |last, (at_s, change)| {
            *last = [at_s, last[1] + last[2] * (at_s - last[0]), last[2] + change];
            Some(*last)
        });
        Self(steps.collect())
    }

    fn until(&self, t_s: f64) -> f64 {
        let before = self.0[..self.0.partition_point(|step| step[0] <= t_s)].last();
        before.map_or(0.0, |[at_s, bytes, rate]| bytes + rate * (t_s - at_s))
    }
}

impl fmt::Display for Shortfall {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        const MOST_NAMED: usize = 3;
        let named: Vec<String> = self.gates.iter().take(MOST_NAMED).map(Gate::to_string).collect();
        write!(f, "The links lack the capacity at {}", named.join(", and "))?;
        if self.gates.len() > MOST_NAMED {
            write!(f, ", and {} more radios", self.gates.len() - MOST_NAMED)?;
        }
        let [needed, capacity, short, late] =
            [self.needed_bytes, self.capacity_bytes, self.short_bytes(), self.late_bytes].map(|bytes| bytes / 1e6);
        let (from_s, until_s, times) = (self.from_s, self.until_s, needed / capacity);
        write!(
            f,
            ".\nFrom {from_s:.0} s to {until_s:.0} s, {needed:.2} MB had to pass there, and at most {capacity:.2} MB could: "
        )?;
        write!(
            f,
            "it needs {times:.2} times the rate.\nThat makes at least {short:.2} MB late; in this run {late:.2} MB were."
        )
    }
}

impl fmt::Display for Gate {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { node, radio, peers, relays } = self;
        match peers.first().filter(|_| peers.len() == 1) {
            Some(peer) => write!(f, "the {radio} link between nodes {peer} and {node}")?,
            None => write!(f, "the {radio} radio of node {node}")?,
        }
        if *relays { write!(f, " ({node} relays on the same radio)") } else { Ok(()) }
    }
}
