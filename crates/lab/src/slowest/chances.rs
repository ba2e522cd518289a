//! The best that could still be done for a message from where it lay, by the floor's own rules.

use std::collections::BTreeSet;

use super::Followed;
use crate::Script;
use crate::check::Troubles;
use crate::check::topology::{Link, for_each_era, links};

/// Nodes are given by index.
#[derive(Clone, Copy)]
pub(super) struct Chance {
    pub holder: usize,
    /// Infinite if no chain of contacts leads there within the run.
    pub arrives_s: f64,
    /// To arrive then, the holder must get a copy to this node by `last_s`.
    pub via: usize,
    pub last_s: f64,
}

/// The chances of every node to reach one destination, as a sweep goes back in time.
pub(super) struct Chances(Vec<Chance>);

impl Chances {
    /// For each message, the best chance at each of its moments.
    pub fn find(script: &Script, troubles: &Troubles, followed: &[Followed]) -> Vec<Vec<Chance>> {
        let (nodes, seconds) = (script.workload.nodes.len(), script.workload.duration_s.ceil() as i64);
        let none = |node| Chance { holder: node, arrives_s: f64::INFINITY, via: node, last_s: f64::INFINITY };
        let mut tables: Vec<_> = followed.iter().map(|_| Self((0..nodes).map(none).collect())).collect();
        let mut found = vec![Vec::new(); followed.len()];
        let first_s = followed.iter().filter_map(|one| Some(one.moments.first()?.0 as i64)).min().unwrap_or(seconds);
        let mirrored = links(script, troubles, |contact| contact.loss < 1.0, 0.0).iter().map(Link::mirrored).collect();
        for_each_era(nodes, mirrored, -seconds..-first_s, |era, islands| {
            let (start_s, end_s) = (-era.end as f64, -era.start as f64);
            for ((one, table), found) in followed.iter().zip(&mut tables).zip(&mut found) {
                let destination = script.index_of(one.sent.to);
                let mut open = one.moments[..one.moments.len() - found.len()].iter().rev().peekable();
                if open.peek().is_some() {
                    table.flood(destination, start_s, end_s, islands);
                }
                found.extend(open.take_while(|(t_s, _)| *t_s >= start_s).map(|(t_s, holders)| {
                    let best = table.best(holders, script.index_of(one.sent.from));
                    Chance { arrives_s: best.arrives_s.max(*t_s), ..best }
                }));
            }
        });
        found.iter_mut().for_each(|chances| chances.reverse());
        found
    }

    /// Of holders that do as well, the one that can keep it longest is furthest along, and any is further than the source.
    /// Where none can deliver it, it is the source that waits.
    fn best(&self, holders: &BTreeSet<usize>, source: usize) -> Chance {
        let rank = |one: &Chance| (one.arrives_s, -one.last_s, (one.holder == source) == one.arrives_s.is_finite());
        let chances = holders.iter().map(|&holder| self.0[holder]);
        chances.reduce(|best, one| if rank(&one) < rank(&best) { one } else { best }).expect("a moment has a holder")
    }

    /// Gives every node the best chance of any in its island.
    fn flood(&mut self, destination: usize, start_s: f64, end_s: f64, islands: &[u32]) {
        self.0[destination].arrives_s = start_s;
        let mut best: Vec<usize> = (0..islands.len()).collect();
        for (node, &island) in islands.iter().enumerate() {
            if self.0[node].arrives_s < self.0[best[island as usize]].arrives_s {
                best[island as usize] = node;
            }
        }
        for (holder, &island) in islands.iter().enumerate() {
            let via = best[island as usize];
            if self.0[via].arrives_s < self.0[holder].arrives_s {
                self.0[holder] = Chance { holder, arrives_s: self.0[via].arrives_s, via, last_s: end_s };
            }
        }
    }
}
