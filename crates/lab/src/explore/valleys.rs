//! Draws a valley on modems, with steady readings that its channel can carry, and one kind of upset.

use embermesh_bundle::{Class, NodeId, Role};
use embermesh_node::Tuning;
use embermesh_workload::{Contact, Fault, FaultKind, Node, Radio, Traffic};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::FIRST_VALLEY;
use super::case::{Case, QUIET_S, once};
use crate::airspace::profile;
use crate::sim::Options;

/// Each has so many seeds. Add any new one at the end, so that no seed changes its meaning.
const KINDS: [fn(&mut Draw); 5] =
    [Draw::share_hubs, Draw::wake_with_the_sun, Draw::cut_a_line, Draw::send_files, Draw::slow_modems];
const SEEDS_A_KIND: u64 = 100_000_000;
const POST: NodeId = NodeId(1);
const TRUNK: usize = 1;
const HEAL_S: f64 = 600.0;
/// A case ends within the hour, at which questions are renewed.
const SETTLED_S: f64 = 3300.0;
/// A reading and its answer take about so many bytes on each hop. All of them take this share of what one radio may send.
const HOP_BYTES: usize = 120;
const LOAD: f64 = 0.12;
/// The longest that a group's file takes on one hop.
const FILE_S: f64 = 15.0;

struct Draw {
    dice: ChaCha8Rng,
    case: Case,
    /// The hops from each node to the first post, in the order of their numbers.
    hops: Vec<u32>,
    sensors: Vec<NodeId>,
    loss: f64,
}

pub(super) fn draw(seed: u64, tuning: Tuning) -> Case {
    let mut case = Case::empty(Options { tuning, ..Options::default() });
    (case.heal_s, case.settled_s) = (HEAL_S, SETTLED_S);
    (case.workload.seed, case.workload.duration_s) = (seed, SETTLED_S + QUIET_S);
    let mut draw = Draw { dice: ChaCha8Rng::seed_from_u64(seed), case, hops: vec![0], sensors: Vec::new(), loss: 0.0 };
    draw.ground();
    KINDS[((seed - FIRST_VALLEY) / SEEDS_A_KIND) as usize % KINDS.len()](&mut draw);
    draw.traffic();
    draw.faults();
    draw.case
}

impl Draw {
    /// A star, a camp, a tree or a road. Each sensor has a way to the post through those before it.
    fn ground(&mut self) {
        let (rate_bps, overhead_us) = self.pick(&[(5470, 20_000.0), (20_000, 5000.0), (50_000, 2000.0)]);
        let duty_cycle = self.pick(&[1.0, 1.0, 0.1]);
        let ideal = Radio::ideal("field", rate_bps, 20.0, 240);
        let modem = Radio { shared: true, collisions: true, loss_by_length: true, overhead_us, duty_cycle, ..ideal };
        self.case.workload.radios = vec![modem, Radio::ideal("trunk", 20_000_000, 2.0, 1400)];
        self.loss = self.pick(&[0.02, 0.05, 0.2]);
        self.add(Role::Post, vec![0, TRUNK]);
        let (count, in_reach, overheard) = self.pick(&[(20, 1.0, 0.0), (12, 1.0, 1.0), (16, 0.4, 0.15), (6, 0.0, 0.0)]);
        for _ in 0..self.dice.random_range(count / 2..=count) {
            let (node, earlier) = (self.add(Role::Sensor, vec![0]), self.sensors.clone());
            let behind = if in_reach == 0.0 { earlier.last() } else { earlier.choose(&mut self.dice) };
            let way = behind.copied().filter(|_| !self.dice.random_bool(in_reach)).unwrap_or(POST);
            self.link(way, node, 0);
            self.hops.push(self.hops[way.0 as usize - 1] + 1);
            for other in earlier.into_iter().filter(|other| *other != way) {
                self.dice.random_bool(overheard).then(|| self.link(other, node, 0));
            }
            self.sensors.push(node);
        }
    }

    /// Further hubs hear many of the sensors, and not each other. Each has a line to the post.
    fn share_hubs(&mut self) {
        for _ in 0..self.dice.random_range(1..=2) {
            let (role, share) = (self.pick(&[Role::Post, Role::Truck, Role::Truck]), self.pick(&[0.3, 0.6, 1.0]));
            let hub = self.add(role, vec![0, TRUNK]);
            for sensor in self.sensors.clone() {
                self.dice.random_bool(share).then(|| self.link(hub, sensor, 0));
            }
            self.link(POST, hub, TRUNK);
        }
    }

    /// The sensors come on within a few minutes of each other, and each may brown out a few times first.
    fn wake_with_the_sun(&mut self) {
        let (dusk_s, spread_s) = (self.pick(&[0.0, 120.0]), self.pick(&[1.0, 30.0, 200.0]));
        for node in self.sensors.clone() {
            let mut off = (dusk_s, 60.0 + self.moment(spread_s));
            for _ in 0..self.pick(&[1, 1, 4]) {
                self.strike(node, FaultKind::PowerLoss, off.0, off.1);
                off = (off.0 + off.1 + 1.0 + self.moment(20.0), 1.0 + self.moment(20.0));
            }
        }
        self.case.workload.wake_every_s = self.pick(&[None, Some(10.0)]);
    }

    /// A hub goes on calling its sensors while it has no way to the post.
    fn cut_a_line(&mut self) {
        self.share_hubs();
        let line = self.case.workload.contacts.pop().expect("the last link is a line");
        let mut start_s = 0.0;
        for _ in 0..self.pick(&[1, 1, 3]) {
            let end_s = start_s + 1.0 + self.moment(90.0);
            self.case.workload.contacts.push(Contact { start_s, end_s, ..line });
            start_s = end_s + self.pick(&[5.0, 30.0, 100.0]);
        }
        let start_s = self.pick(&[start_s, HEAL_S]);
        self.case.workload.contacts.push(Contact { start_s, ..line });
    }

    /// All sensors but the last get a file, and many of them reboot while it spreads.
    fn send_files(&mut self) {
        let radio = &self.case.workload.radios[0];
        let bytes = ((radio.rate_bps as f64 * radio.duty_cycle * FILE_S / 8.0) as u64).max(5000);
        let (at_s, share) = (self.moment(HEAL_S / 2.0), self.pick(&[0.0, 0.3, 1.0]));
        for to in self.survivors() {
            let file = Traffic { group: Some(0), ..once(at_s, POST, to, Class::Bulk, bytes) };
            self.case.workload.traffic.push(file);
            let reboot_s = at_s + self.moment(120.0);
            self.dice.random_bool(share).then(|| self.strike(to, FaultKind::Kill, reboot_s, 15.0));
        }
    }

    /// Long preambles, as for a receiver that samples the channel, and modems that take their time.
    fn slow_modems(&mut self) {
        let (preamble_us, jitter_ms) = (self.pick(&[0.0, 100_000.0, 250_000.0]), self.pick(&[5.0, 20.0, 100.0, 400.0]));
        let radio = &mut self.case.workload.radios[0];
        (radio.overhead_us, radio.jitter_ms) = (radio.overhead_us + preamble_us, jitter_ms);
    }

    fn traffic(&mut self) {
        let radio = &self.case.workload.radios[0];
        let hop_s = profile(radio).airtime(HOP_BYTES).as_secs_f64() + radio.overhead_us / 1e6 + radio.jitter_ms / 1e3;
        let busy_s = hop_s * f64::from(self.hops.iter().sum::<u32>());
        let every_s = (busy_s / LOAD / (4.0 * radio.duty_cycle).min(1.0)).max(30.0).ceil();
        let spread_s = self.pick(&[1.0, every_s, every_s]).min(HEAL_S);
        for from in self.sensors.clone() {
            let reading = once(self.moment(spread_s), from, POST, Class::Reading, 30);
            let count = ((HEAL_S - reading.at_s) / every_s) as u64 + 1;
            self.case.workload.traffic.push(Traffic { count, every_s, ..reading });
        }
        for _ in 0..self.dice.random_range(1..=4) {
            let (device, at_s) = (self.pick(&self.survivors()), self.moment(HEAL_S));
            let urgent = [once(at_s, POST, device, Class::Task, 60), once(at_s, device, POST, Class::Alert, 60)];
            let urgent = self.pick(&urgent);
            self.case.workload.traffic.push(urgent);
        }
    }

    /// The last sensor, on which no other depends, may burn. That is left out where the checker could not see why its
    /// neighbours were out of reach.
    fn faults(&mut self) {
        if !self.case.workload.faults.is_empty() {
            return;
        }
        for _ in 0..self.pick(&[0, 1, 3]) {
            let kind = self.pick(&[FaultKind::Kill, FaultKind::PowerLoss, FaultKind::Pause]);
            let (node, at_s) = (self.pick(&self.survivors()), self.moment(HEAL_S - 60.0));
            let (node, for_s) = (self.pick(&[node, POST]), self.pick(&[0.3, 15.0, 60.0]));
            self.strike(node, kind, at_s, for_s);
        }
        if let Some(&last) = self.sensors.last().filter(|_| self.dice.random_bool(0.3)) {
            let at_s = self.moment(HEAL_S);
            self.strike(last, FaultKind::Destroy, at_s, 0.0);
        }
    }

    fn survivors(&self) -> Vec<NodeId> {
        self.sensors[..self.sensors.len() - 1].to_vec()
    }

    fn add(&mut self, role: Role, radios: Vec<usize>) -> NodeId {
        let id = NodeId(self.case.workload.nodes.len() as u32 + 1);
        self.case.workload.nodes.push(Node { id, role, radios, storage_bytes: 4_000_000 });
        id
    }

    fn link(&mut self, a: NodeId, b: NodeId, radio: usize) {
        let (end_s, loss) = (self.case.workload.duration_s, if radio == TRUNK { 0.0 } else { self.loss });
        self.case.workload.contacts.push(Contact { start_s: 0.0, end_s, a, b, radio, loss });
    }

    fn strike(&mut self, node: NodeId, kind: FaultKind, at_s: f64, for_s: f64) {
        self.case.workload.faults.push(Fault { at_s, node, kind, for_s, value: 0.0 });
    }

    fn moment(&mut self, within_s: f64) -> f64 {
        (self.dice.random_range(0.0..within_s) * 1000.0).floor() / 1000.0
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.dice).expect("there is a choice")
    }
}
