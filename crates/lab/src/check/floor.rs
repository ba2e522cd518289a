//! The floor: when flooding with foresight and endless bandwidth would deliver each message.
//!
//! A link counts in the whole seconds that it fills. Nearly every message has a post at one end, so one sweep
//! backwards in time serves all that go to such hubs, and one sweep forwards all that come from them.

use std::cmp::Reverse;

use super::Life;
use super::topology::{Link, for_each_era, links};
use super::troubles::Troubles;
use crate::{Msg, Script};

/// A message, by node indices, with the second in which it was accepted.
#[derive(Clone, Copy)]
struct Journey {
    msg: Msg,
    hub: u32,
    leaf: u32,
    second: i32,
}

pub(super) fn fill_in(script: &Script, troubles: &Troubles, lives: &mut [Life]) {
    let nodes = script.workload.nodes.len();
    let seconds = script.workload.duration_s.ceil() as i64;
    let (mut inbound, mut outbound) = journeys(script, lives, seconds);
    let links = links(script, troubles, |contact| contact.loss < 1.0, 0.0);
    let mut arrive = |journey: Journey, second: i64| {
        let life = &mut lives[journey.msg as usize];
        life.floor_s = life.accepted_s.max(second as f64);
    };

    // For each node and hub: the soonest second in which what sets out now can get there.
    let mut soonest = Table::new(nodes, &inbound);
    inbound.sort_unstable_by_key(|journey| journey.second);
    for_each_era(nodes, links.iter().map(Link::mirrored).collect(), -seconds..0, |mirrored, islands| {
        let start = -mirrored.end as i32;
        soonest.flood(start, islands);
        while let Some(journey) = inbound.pop_if(|journey| journey.second >= start) {
            soonest.get(journey).into_iter().for_each(|second| arrive(journey, second.into()));
        }
    });

    // For each node and hub: minus the latest second in which what has got here can have set out.
    let mut latest = Table::new(nodes, &outbound);
    let mut under_way = Vec::new();
    outbound.sort_unstable_by_key(|journey| Reverse(journey.second));
    for_each_era(nodes, links, 0..seconds, |era, islands| {
        let last = era.end as i32 - 1;
        latest.flood(-last, islands);
        under_way.extend(std::iter::from_fn(|| outbound.pop_if(|journey| journey.second <= last)));
        let arrived = |journey: &mut Journey| latest.get(*journey).is_some_and(|minus| -minus >= journey.second);
        under_way.extract_if(.., arrived).for_each(|journey| arrive(journey, era.start));
    });
}

/// Those whose busier end is the destination, and those whose busier end is the source.
fn journeys(script: &Script, lives: &[Life], seconds: i64) -> (Vec<Journey>, Vec<Journey>) {
    let mut uses = vec![0; script.workload.nodes.len()];
    for row in &script.workload.traffic {
        [row.from, row.to].into_iter().for_each(|node| uses[script.index_of(node)] += row.count);
    }
    let (mut inbound, mut outbound) = (Vec::new(), Vec::new());
    for (life, msg) in lives.iter().zip(0..).filter(|(life, _)| life.accepted_s.is_finite()) {
        let message = script.message(msg);
        let [from, to] = [message.from, message.to].map(|node| script.index_of(node) as u32);
        let second = (life.accepted_s as i64).min(seconds - 1).max(0) as i32;
        if uses[to as usize] >= uses[from as usize] {
            inbound.push(Journey { msg, hub: to, leaf: from, second });
        } else {
            outbound.push(Journey { msg, hub: from, leaf: to, second });
        }
    }
    (inbound, outbound)
}

/// A number for each node and hub, of which every island keeps the least.
struct Table {
    hubs: Vec<u32>,
    cells: Vec<i32>,
}

impl Table {
    fn new(nodes: usize, journeys: &[Journey]) -> Self {
        let mut hubs: Vec<u32> = journeys.iter().map(|journey| journey.hub).collect();
        hubs.sort_unstable();
        hubs.dedup();
        Self { cells: vec![i32::MAX; nodes * hubs.len()], hubs }
    }

    /// Gives each hub `value` for itself, and spreads the least values through each island.
    fn flood(&mut self, value: i32, islands: &[u32]) {
        let width = self.hubs.len();
        for (column, &hub) in self.hubs.iter().enumerate() {
            self.cells[hub as usize * width + column] = value;
        }
        let members = islands.iter().enumerate().filter(|&(node, &root)| node != root as usize);
        let rows = members.map(|(node, &root)| (root as usize * width, node * width));
        for (root, member) in rows.clone() {
            let (before, from_member) = self.cells.split_at_mut(member);
            before[root..root + width]
                .iter_mut()
                .zip(from_member)
                .for_each(|(least, cell)| *least = (*least).min(*cell));
        }
        rows.for_each(|(root, member)| self.cells.copy_within(root..root + width, member));
    }

    fn get(&self, journey: Journey) -> Option<i32> {
        let column = self.hubs.binary_search(&journey.hub).ok()?;
        Some(self.cells[journey.leaf as usize * self.hubs.len() + column]).filter(|&cell| cell != i32::MAX)
    }
}
