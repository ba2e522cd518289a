//! Whatever has filled a store, it drains once its peers and readers are there, and takes messages again.

use std::collections::BTreeSet;

use embermesh_api::Outcome;
use embermesh_bundle::Role::{Post, Sensor, Truck};
use embermesh_lab::faults::Action::{StartApplication, StopApplication};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

use super::batch;
use crate::*;

const ROLES: [Role; 4] = [Post, Post, Truck, Sensor];
const NODES: [u32; 4] = [1, 2, 3, 4];
const LEAST_CAP_BYTES: u64 = 128_000;
const STEPS: usize = 60;

struct History {
    dice: SmallRng,
    mesh: Harness,
    accepted: Vec<MessageId>,
    links: BTreeSet<(u32, u32)>,
}

impl History {
    /// Each node runs out of its cap, its disk or its memory.
    fn new(seed: u64) -> Self {
        let (mut dice, mut workload) = (SmallRng::seed_from_u64(seed), Harness::workload(&ROLES));
        let caps = NODES.map(|_| *[LEAST_CAP_BYTES, LEAST_CAP_BYTES, 400_000, 1 << 30].choose(&mut dice).unwrap());
        workload.nodes.iter_mut().zip(caps).for_each(|(node, cap)| node.storage_bytes = cap);
        let memory_bytes = if dice.random_ratio(1, 4) { 1_000_000 } else { u64::MAX };
        let mesh = Harness::of(workload, Options { memory_bytes, ..Options::default() });
        for (node, _) in NODES.into_iter().zip(caps).filter(|&(_, cap)| cap == 1 << 30) {
            mesh.disk(node).set_size_limit(Some(500_000));
        }
        Self { dice, mesh, accepted: Vec::new(), links: BTreeSet::new() }
    }

    fn pick<T: Copy>(&mut self, among: &[T]) -> T {
        *among.choose(&mut self.dice).unwrap()
    }

    fn step(&mut self) {
        let node = self.pick(&NODES);
        let other = (node + self.dice.random_range(0..3)) % 4 + 1;
        match self.dice.random_range(0..20) {
            0..7 => {
                let class = if node <= 2 { self.pick(&[Class::Reading, Class::Task]) } else { Class::Reading };
                let (bytes, lifetime_s) = (self.pick(&[0, 8, 300, 2000, 9000]), self.pick(&[5.0, 60.0, 600.0, DAY_S]));
                let count = self.pick(&[10, 200, 2000]);
                self.accepted.extend(batch(&mut self.mesh, node, other, class, bytes, lifetime_s, count));
            }
            7..10 => {
                let link = (node.min(other), node.max(other));
                if self.links.remove(&link) {
                    self.mesh.cut(node, other);
                } else {
                    self.links.insert(link);
                    self.mesh.connect(node, other);
                }
            }
            10..12 => self.mesh.act(node, [StopApplication]),
            12 => self.mesh.act(node, [StartApplication]),
            13 => self.mesh.act(node, POWER_CUT),
            14 => {
                for &id in self.accepted.iter().rev().filter(|id| id.flow.source.0 == node).take(300) {
                    self.mesh.call(node, Request::Cancel(id));
                }
            }
            15 if self.dice.random_ratio(1, 3) => {
                self.mesh.act(node, [Action::Kill]);
                self.mesh.mesh().set_cap(NodeId(node), LEAST_CAP_BYTES).unwrap();
                self.mesh.act(node, [Action::Start]);
            }
            _ => {
                let seconds = self.pick(&[1.0, 20.0, 100.0]);
                self.mesh.run_for(seconds);
            }
        }
    }

    /// The messages with no final report. One that was served just before its reader stopped may end in doubt.
    fn open(&self) -> Vec<MessageId> {
        let reports = NODES.iter().flat_map(|&node| self.mesh.reports(node));
        let ended: BTreeSet<_> = reports.filter(|one| one.outcome != Outcome::Overdue).map(|one| one.id).collect();
        self.accepted.iter().copied().filter(|id| !ended.contains(id)).collect()
    }

    fn drain(mut self) -> Result<(), String> {
        for node in NODES {
            self.mesh.act(node, [StartApplication]);
            let unlinked = (node + 1..=4).filter(|&other| !self.links.contains(&(node, other)));
            unlinked.for_each(|other| self.mesh.connect(node, other));
        }
        // Long enough for a question that was lost to be asked again.
        for _ in 0..30 {
            self.mesh.run_for(30.0);
            if self.open().is_empty() {
                break;
            }
        }
        if let open @ [first, ..] = &self.open()[..] {
            return Err(format!("{} messages are open, such as {first}", open.len()));
        }
        self.mesh.run_for(120.0);
        for node in NODES {
            (node + 1..=4).for_each(|other| self.mesh.cut(node, other));
            let taken = batch(&mut self.mesh, node, node % 4 + 1, Class::Reading, 300, DAY_S, 50).len();
            if taken < 50 {
                return Err(format!("node {node} takes only {taken} readings"));
            }
        }
        Ok(())
    }
}

#[test]
fn any_full_store_drains_and_takes_messages_again() {
    let play = |seed| {
        let mut history = History::new(seed);
        (0..STEPS).for_each(|_| history.step());
        history.drain().err().map(|fault| format!("seed {seed}: {fault}"))
    };
    let faults: Vec<String> = (0..48).into_par_iter().filter_map(play).collect();
    assert!(faults.is_empty(), "{faults:#?}");
}
