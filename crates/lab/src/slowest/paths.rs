//! What stood in the way on a path that was open.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::ops::Range;

use embermesh_bundle::NodeId;
use embermesh_radio::WINDOW;
use embermesh_workload::Contact;
use rustc_hash::FxHashMap;

use super::Cause;
use crate::check::Troubles;
use crate::check::topology::HOPELESS_LOSS;
use crate::{Record, Script};

/// Nodes hold back to leave some of a channel free, so queues form well before it is busy all the time.
const FULL: f64 = 0.6;

pub(super) struct Paths<'a> {
    script: &'a Script,
    troubles: &'a Troubles,
    /// By the window's start, node and radio, where it was full.
    loads: FxHashMap<(u32, NodeId, usize), f64>,
}

/// The contacts of one message's life, by node index.
pub(super) struct Stretch<'a> {
    paths: &'a Paths<'a>,
    contacts: Vec<Vec<(usize, &'a Contact)>>,
}

impl<'a> Paths<'a> {
    pub fn new(script: &'a Script, record: &Record, troubles: &'a Troubles) -> Self {
        let loads = record.air.iter().map(|row| {
            ((row.start_s, row.node, row.radio as usize), (row.busy_s + row.overheard_s) / WINDOW.as_secs_f64())
        });
        Self { script, troubles, loads: loads.filter(|&(_, load)| load >= FULL).collect() }
    }

    pub fn during(&self, span: Range<f64>) -> Stretch<'_> {
        let workload = &self.script.workload;
        let mut contacts = vec![Vec::new(); workload.nodes.len()];
        for contact in
            workload.contacts.iter().filter(|one| one.start_s < span.end && span.start < one.end_s && one.loss < 1.0)
        {
            let [a, b] = [contact.a, contact.b].map(|node| self.script.index_of(node));
            contacts[a].push((b, contact));
            contacts[b].push((a, contact));
        }
        Stretch { paths: self, contacts }
    }
}

impl Stretch<'_> {
    /// The holder nearest to `to`, and the worst thing on its path. `None` if there was no path at the middle of the span or its start.
    pub fn obstacle(&self, holders: &BTreeSet<usize>, to: usize, span: Range<f64>) -> Option<(usize, Option<Cause>)> {
        let moments = [(span.start + span.end) / 2.0, span.start];
        let (t_s, (holder, path)) =
            moments.into_iter().find_map(|t_s| Some((t_s, self.best_path(holders, to, t_s)?)))?;
        let window_s = WINDOW.as_secs() as u32;
        let radios = path.iter().flat_map(|link| [(link.a, link.radio), (link.b, link.radio)]);
        let loads = radios.filter_map(|(node, radio)| {
            Some((*self.paths.loads.get(&(t_s as u32 / window_s * window_s, node, radio))?, node, radio))
        });
        let full = loads.max_by(|one, other| one.0.total_cmp(&other.0));
        let lossy =
            path.iter().filter(|link| link.loss >= HOPELESS_LOSS).min_by(|one, other| one.loss.total_cmp(&other.loss));
        let lossy = lossy.map(|link| Cause::LossyLink { ends: [link.a, link.b], loss: link.loss });
        Some((holder, lossy.or(full.map(|(load, node, radio)| Cause::FullRadio { node, radio, load }))))
    }

    /// The one with the fewest very lossy links, and then the fewest links.
    fn best_path(&self, holders: &BTreeSet<usize>, to: usize, t_s: f64) -> Option<(usize, Vec<&Contact>)> {
        let Paths { script, troubles, .. } = self.paths;
        let runs = |node: usize| !troubles.outages(script.workload.nodes[node].id).any(|outage| outage.contains(&t_s));
        // For each node reached, the next on its way to `to`, and the place of that link in the next one's list.
        let mut onward = FxHashMap::default();
        let mut frontier = BinaryHeap::from([Reverse(((0, 0), to, (to, 0)))]);
        while let Some(Reverse(((lossy, hops), node, step))) = frontier.pop() {
            if onward.contains_key(&node) || !runs(node) {
                continue;
            }
            onward.insert(node, step);
            if holders.contains(&node) {
                let steps =
                    std::iter::successors(Some(node), |node| Some(onward[node].0)).take_while(|&node| node != to);
                return Some((
                    node,
                    steps.map(|node| onward[&node]).map(|(next, at)| self.contacts[next][at].1).collect(),
                ));
            }
            for (at, &(other, link)) in self.contacts[node].iter().enumerate() {
                if (link.start_s..link.end_s).contains(&t_s) && !onward.contains_key(&other) {
                    frontier.push(Reverse((
                        (lossy + u32::from(link.loss >= HOPELESS_LOSS), hops + 1),
                        other,
                        (node, at),
                    )));
                }
            }
        }
        None
    }
}
