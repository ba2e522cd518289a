//! Draws a case from a seed. Each case switches only some kinds of trouble on, so that the rest cannot mask them.

mod any_post;

use std::time::Duration;

use embermesh_bundle::{Class, NodeId, Role};
use embermesh_node::Tuning;
use embermesh_radio::Mischief;
use embermesh_workload::{Contact, Fault, FaultKind, Node, Radio, Traffic, Workload};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::case::{Case, DAY_S, Demand, QUIET_S, Twist, keeps_its_disk, once};
use super::drill::{File, Order};
use super::{
    FIRST_ALARM, FIRST_ANY_POST, FIRST_BEST_POST, FIRST_DAMAGE, FIRST_DRILL, FIRST_FULL, FIRST_GROUP, FIRST_JITTER,
    FIRST_MODEM, FIRST_OBJECT, FIRST_OVERLOAD, FIRST_PACKED, damage, groups, jitter, objects, overload, packing,
};
use crate::Manners;
use crate::check::sending_s;
use crate::sim::Options;

const HOUR_S: f64 = 3600.0;
/// For routes to form, silent holders to be noticed, and short lifetimes to end and be reported.
const SETTLE_S: f64 = 300.0;
/// A message for a node that has burnt earns more copies as it ages, and reaches its bound within this.
const SPREADING_S: f64 = 1800.0;
/// A full disk that lasted longer would keep a source waiting for longer than the checker allows.
const MOST_FULL_S: f64 = 15.0;
/// How often one node starts, over and above its faults, and in how many cases of a thousand.
const STARTS: [(u64, u32); 3] = [(0, 969), (50, 30), (2000, 1)];
const BOOT_EVERY_S: f64 = 1.2;
/// The longest that a modem takes to send a row of traffic.
const ROW_S: f64 = 120.0;
const AFTER_ANY_POST: u64 = FIRST_ANY_POST + 1_000_000_000;

impl Case {
    pub fn from_seed(seed: u64, tuning: Tuning) -> Self {
        match seed {
            super::FIRST_LEAF.. => super::leaves::draw(seed, tuning),
            super::FIRST_VALLEY.. => super::valleys::draw(seed, tuning),
            super::FIRST_SECOND_DISK.. => super::second_disks::draw(seed, tuning),
            super::FIRST_KEYS.. => super::keys::draw(seed, tuning),
            super::FIRST_RADIOS.. => super::radios::draw(seed, tuning),
            super::FIRST_SLEEP.. => super::sleep::draw(seed, tuning),
            super::FIRST_SHARED.. => super::sharing::draw(seed, tuning),
            FIRST_OVERLOAD..FIRST_DAMAGE => overload::draw(seed, Options { tuning, ..Options::default() }),
            super::FIRST_LONE_SOURCE..FIRST_JITTER => super::lone_source::draw(seed, tuning),
            FIRST_DAMAGE..super::FIRST_LONE_SOURCE => damage::draw(seed, tuning),
            FIRST_JITTER..FIRST_MODEM => jitter::draw(seed, tuning),
            FIRST_GROUP..FIRST_OBJECT => groups::draw(seed, tuning),
            FIRST_OBJECT..FIRST_ANY_POST => objects::draw(seed, tuning),
            FIRST_ANY_POST..AFTER_ANY_POST => Self::small(seed, tuning),
            FIRST_PACKED.. => packing::draw(seed, tuning),
            _ => Self::small(seed, tuning),
        }
    }

    fn small(seed: u64, tuning: Tuning) -> Self {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let starts =
            *STARTS.choose_weighted(&mut dice, |(_, weight)| *weight).map(|(starts, _)| starts).expect("not empty");
        let heal_s =
            [20.0f64, 60.0, 120.0, 300.0].choose(&mut dice).expect("not empty").max(starts as f64 * BOOT_EVERY_S);
        let has_stalls = (super::FIRST_STALLED..AFTER_ANY_POST).contains(&seed);
        let heal_s = if has_stalls { heal_s.max(any_post::STALLS_S) } else { heal_s };
        let mut draw = Draw { dice, heal_s, settled_s: 0.0, workload: Workload { seed, ..Workload::default() } };
        draw.mesh();
        let orders = if (FIRST_DRILL..FIRST_OVERLOAD).contains(&seed) { draw.orders() } else { Vec::new() };
        if orders.is_empty() {
            draw.traffic(false);
        }
        let is_for_any_post = (FIRST_ANY_POST..AFTER_ANY_POST).contains(&seed);
        if is_for_any_post {
            draw.messages_for_any_post();
        }
        if seed >= FIRST_MODEM && (!is_for_any_post || seed.is_multiple_of(8)) {
            draw.modems();
        }
        if (FIRST_FULL..FIRST_ALARM).contains(&seed) {
            draw.fill_stores();
        }
        if (FIRST_ALARM..FIRST_DRILL).contains(&seed) {
            draw.alarms();
        }
        if (FIRST_BEST_POST..FIRST_DRILL).contains(&seed) {
            draw.readings_for_the_best_post();
        }
        draw.faults();
        if has_stalls {
            draw.stall_posts();
        }
        if is_for_any_post {
            draw.burn_ends();
        }
        draw.boots(starts, orders.is_empty());
        draw.workload.contacts = draw.contacts(2 * draw.workload.nodes.len());
        let one_way = if draw.chance(0.3) { draw.contacts(3) } else { Vec::new() };
        let mut twists = draw.twists();
        let mischief = Mischief {
            duplicate: draw.pick(&[0.0, 0.0, 0.05, 0.3]),
            reorder: draw.pick(&[0.0, 0.0, 0.05, 0.3]),
            most_lateness: Duration::from_millis(draw.pick(&[20, 1000, 20_000])),
        };
        // Slow commits and calls widen the windows that a fault must hit.
        let commit_time = Duration::from_millis(draw.pick(&[1, 1, 30, 400]));
        let call_time = Duration::from_micros(draw.pick(&[100, 100, 20_000, 300_000]));
        let manners = if orders.is_empty() { draw.manners() } else { Vec::new() };
        let is_slow = |(_, manners): &(NodeId, Manners)| manners.work_ms >= 100;
        let timely = draw.heal(&manners)
            && commit_time.max(call_time).as_millis() < 100
            && mischief.most_lateness.as_secs() < 5
            && !manners.iter().any(is_slow);
        twists.splice(0..0, manners.into_iter().map(|(node, manners)| (0.0, Twist::Meddle(node, manners))));
        let options = Options { tuning, commit_time, call_time, ..Options::default() };
        if !orders.is_empty() {
            twists.retain(|(_, twist)| matches!(twist, Twist::FailWrite(_) | Twist::FailSync(_)));
            draw.workload.traffic.iter_mut().for_each(|row| row.count = 0);
        }
        Self {
            workload: draw.workload,
            options,
            heal_s,
            settled_s: draw.settled_s,
            mischief,
            one_way,
            twists,
            demand: if timely { Demand::Promptly } else { Demand::Eventually },
            orders,
            is_packable: false,
        }
    }
}

struct Draw {
    dice: ChaCha8Rng,
    heal_s: f64,
    settled_s: f64,
    workload: Workload,
}

impl Draw {
    fn mesh(&mut self) {
        let is_real = self.chance(0.4);
        for index in 0..self.pick(&[1, 1, 2]) {
            let radio = Radio::ideal(
                &format!("radio{index}"),
                self.pick(&[20_000, 50_000, 250_000, 1_000_000, 1_000_000, 20_000_000, 100_000_000]),
                self.pick(&[0.0, 2.0, 5.0, 5.0, 50.0, 300.0, 1000.0]),
                self.pick(&[240, 576, 1200, 1400]),
            );
            let radio = if is_real { self.real(radio) } else { radio };
            self.workload.radios.push(radio);
        }
        let (count, sparse) = (self.pick(&[2, 3, 3, 4, 4, 5, 6, 8]), self.chance(0.2));
        for index in 0..count {
            let roles = [Role::Sensor, Role::Sensor, Role::Sensor, Role::Drone, Role::Truck, Role::Post];
            let node = Node {
                id: NodeId(1 + index + if sparse { 8 * self.dice.random_range(0..u32::MAX / 8) } else { 0 }),
                role: if index == 0 { Role::Post } else { self.pick(&roles) },
                radios: (0..self.workload.radios.len()).filter(|&radio| radio == 0 || self.chance(0.6)).collect(),
                storage_bytes: self.pick(&[128_000, 256_000, 4_000_000, 4_000_000, 8_000_000_000]),
            };
            self.workload.nodes.push(node);
        }
    }

    fn real(&mut self, ideal: Radio) -> Radio {
        Radio {
            shared: self.chance(0.7),
            overhead_us: self.pick(&[0.0, 100.0, 1000.0, 1000.0, 5000.0]),
            loss_by_length: self.chance(0.7),
            queue_ms: self.pick(&[20.0, 200.0, 200.0, 2000.0, 10_000.0]),
            told_bps: self.pick(&[None, None, Some(2), Some(20)]).map(|times| times * ideal.rate_bps),
            ..ideal
        }
    }

    /// Makes the first radio a modem, and perhaps the second, and cuts the traffic down to what they can carry in minutes.
    fn modems(&mut self) {
        for index in 0..self.workload.radios.len() {
            let drawn = self.workload.radios[index].clone();
            let kinds = [(3000, 40_000.0), (5470, 20_000.0), (20_000, 5000.0), (50_000, 2000.0), (250_000, 500.0)];
            let (rate_bps, overhead_us) = self.pick(&kinds);
            let ideal =
                Radio::ideal(&drawn.name, rate_bps, self.pick(&[2.0, 20.0, 20.0, 100.0]), self.pick(&[240, 240, 576]));
            let modem =
                Radio { shared: true, collisions: true, overhead_us, loss_by_length: self.chance(0.7), ..ideal };
            let radio = if index == 0 || self.chance(0.3) { modem } else { Radio { told_bps: None, ..drawn } };
            self.workload.radios[index] = Radio { duty_cycle: self.pick(&[1.0, 1.0, 0.1, 0.1, 0.01]), ..radio };
        }
        let row_bytes = (1e6 * ROW_S / self.one_hop_s(1_000_000, 0.0)) as u64;
        for row in &mut self.workload.traffic {
            row.bytes = row.bytes.min(row_bytes);
            row.count = row.count.min(row_bytes / row.bytes);
        }
    }

    /// How long the slowest radio takes over so many bytes, with the pauses that its duty cycle needs.
    fn one_hop_s(&self, bytes: u64, loss: f64) -> f64 {
        self.workload.radios.iter().map(|radio| sending_s(radio, bytes, loss) / radio.duty_cycle).fold(0.0, f64::max)
    }

    /// One node starts over and over, as a solar sensor does, and may send a reading each time.
    fn boots(&mut self, starts: u64, sends: bool) {
        let ([node, to], kind) = (self.pair(), self.pick(&[FaultKind::Kill, FaultKind::PowerLoss]));
        for start in 0..starts {
            let at_s = milliseconds(start as f64 * BOOT_EVERY_S + self.dice.random_range(0.0..0.6));
            self.workload.faults.push(Fault { at_s, node, kind, for_s: 0.2, value: 0.0 });
        }
        if sends && starts > 0 {
            let (kind, lifetime_s, every_s) = (Class::Reading, self.pick(&[60.0, 30.0 * DAY_S]), BOOT_EVERY_S);
            self.workload.traffic.push(Traffic { lifetime_s, count: starts, every_s, ..once(0.9, node, to, kind, 40) });
        }
    }

    /// Keys go with a disk, and only a position shows a node its old one. So those habits need a disk that stays.
    fn manners(&mut self) -> Vec<(NodeId, Manners)> {
        let (share, mut all) = (self.pick(&[0.0, 0.5, 1.0]), Vec::new());
        let work_ms = self.pick(&[0, 20, 3000]);
        for node in self.workload.nodes.clone() {
            let keeps = keeps_its_disk(&self.workload, node.id);
            let [peeks, forgets, reuses_keys] = [(); 3].map(|()| self.chance(0.5) && keeps);
            all.extend(self.chance(share).then_some((node.id, Manners { work_ms, peeks, forgets, reuses_keys })));
        }
        all
    }

    /// Gives most nodes the least store and more than it holds, and often puts a destination's messages in doubt.
    fn fill_stores(&mut self) {
        for index in 0..self.workload.nodes.len() {
            self.workload.nodes[index].storage_bytes = self.pick(&[128_000, 128_000, 128_000, 256_000]);
        }
        self.workload.traffic.clear();
        self.traffic(true);
        for index in 0..self.workload.traffic.len() {
            self.workload.traffic[index].lifetime_s = self.pick(&[60.0, 30.0 * DAY_S, 30.0 * DAY_S, 30.0 * DAY_S]);
        }
        if self.chance(0.4) {
            let (at_s, node) = (self.moment(), self.workload.traffic[0].to);
            self.workload.faults.push(Fault { at_s, node, kind: FaultKind::Wipe, for_s: 0.0, value: 0.0 });
        }
    }

    fn traffic(&mut self, is_heavy: bool) {
        let heavy = is_heavy || self.chance(0.15);
        for _ in 0..self.dice.random_range(1..=6) {
            let kind =
                self.pick(&[Class::Task, Class::Task, Class::Reading, Class::Reading, Class::Alert, Class::Bulk]);
            let (post, [mut from, mut to]) = (self.workload.nodes[0].id, self.pair());
            if ![from, to].contains(&post) && self.chance(0.7) {
                *(if kind == Class::Task { &mut from } else { &mut to }) = post;
            }
            let (bytes, count) = match kind {
                Class::Bulk if heavy => (self.pick(&[70_000, 300_000]), 1),
                Class::Bulk => (self.pick(&[2048, 5000, 20_000]), self.pick(&[1, 2])),
                Class::Task if heavy => (self.pick(&[100, 5000, 65_536]), self.pick(&[1, 2])),
                Class::Reading if heavy => (self.pick(&[300, 2000]), 100),
                _ => (self.pick(&[4, 40, 300, 300, 2049]), self.pick(&[1, 2, 3, 8])),
            };
            // A destination must hold a message whole, so a larger one could never settle.
            let destination = self.workload.nodes.iter().find(|node| node.id == to).expect("it was drawn from them");
            let bytes = (destination.storage_bytes / 3).min(bytes);
            // Several rows between one pair give one flow mixed lifetimes, which is what order is about.
            for _ in 0..if kind == Class::Task { self.pick(&[1, 2, 3]) } else { 1 } {
                let at_s = if self.chance(0.1) { -100.0 } else { self.moment() };
                let every_s = milliseconds((self.heal_s - at_s.max(0.0)) / count as f64 * self.pick(&[0.0, 0.1, 1.0]));
                let lifetime_s = self.pick(&[5.0, 20.0, 60.0, HOUR_S, 30.0 * DAY_S]);
                self.workload.traffic.push(Traffic { lifetime_s, count, every_s, ..once(at_s, from, to, kind, bytes) });
            }
        }
    }

    /// Makes more of the nodes posts, and has some nodes alert them all.
    fn alarms(&mut self) {
        self.workload.nodes.iter_mut().step_by(2).for_each(|node| node.role = Role::Post);
        let posts = self.workload.nodes.iter().filter(|node| node.role == Role::Post);
        let posts: Vec<NodeId> = posts.map(|node| node.id).collect();
        for _ in 0..self.dice.random_range(1..=3) {
            let (from, at_s, kind) = (self.pair()[0], self.moment(), Class::Alert);
            let (bytes, count) = (self.pick(&[40, 300, 2048]), self.pick(&[1, 1, 3]));
            let lifetime_s = self.pick(&[5.0, 60.0, HOUR_S, 30.0 * DAY_S]);
            let row = |&to| Traffic { at_s, from, to, kind, bytes, lifetime_s, count, every_s: 0.0, group: None };
            self.workload.traffic.extend(posts.iter().filter(|&&post| post != from).map(row));
        }
    }

    fn readings_for_the_best_post(&mut self) {
        for _ in 0..self.dice.random_range(1..=3) {
            let (from, to, kind, at_s) = (self.pair()[0], Traffic::BEST_POST, Class::Reading, self.moment());
            let (bytes, count) = (self.pick(&[4, 300, 2049]), self.pick(&[1, 3, 8, 20]));
            let every_s = milliseconds((self.heal_s - at_s) / count as f64 * self.pick(&[0.0, 1.0, 1.0]));
            let lifetime_s = self.pick(&[5.0, 60.0, HOUR_S, 30.0 * DAY_S]);
            if self.workload.posts() != [from] {
                self.workload.traffic.push(Traffic { lifetime_s, count, every_s, ..once(at_s, from, to, kind, bytes) });
            }
        }
    }

    /// Each also gets a row of traffic, by which the faults are aimed and the case is given its length.
    fn orders(&mut self) -> Vec<Order> {
        let nodes: Vec<NodeId> = self.workload.nodes.iter().map(|node| node.id).collect();
        let mut orders = Vec::new();
        for _ in 0..self.dice.random_range(1..=6) {
            let size = self.dice.random_range(1..nodes.len());
            let members: Vec<NodeId> = nodes[1..].choose_multiple(&mut self.dice, size).copied().collect();
            let (at_s, bytes) = (self.moment(), self.pick(&[4, 300, 300, 5000]));
            let lifetime_s = self.pick(&[5.0, 20.0, 60.0, DAY_S, 30.0 * DAY_S]);
            let cancel_s = self.chance(0.2).then(|| self.heal_s.min(at_s + self.pick(&[0.01, 1.0, 10.0])));
            let (from, to, kind, count) = (nodes[0], members[0], Class::Task, size as u64);
            self.workload.traffic.push(Traffic { lifetime_s, count, ..once(at_s, from, to, kind, bytes) });
            let mut order =
                Order { at_s, members, bytes: bytes as usize, lifetime_s, cancel_s, repeat_s: None, file: None };
            if self.workload.seed >= super::FIRST_ROLLOUT {
                self.widen(&mut order);
            }
            orders.push(order);
        }
        orders.sort_by(|one, other| one.at_s.total_cmp(&other.at_s));
        orders
    }

    fn widen(&mut self, order: &mut Order) {
        let mut later =
            |chance| self.chance(chance).then(|| self.heal_s.min(order.at_s + self.pick(&[0.01, 1.0, 10.0, 100.0])));
        let cancel_s = later(0.2);
        order.repeat_s = later(0.4);
        let (bytes, lifetime_s) = (self.pick(&[4, 3000, 9000]), self.pick(&[20.0, 60.0, DAY_S, DAY_S]));
        if self.chance(0.6) {
            let task = self.workload.traffic[self.workload.traffic.len() - 1];
            self.workload.traffic.push(Traffic { kind: Class::Bulk, bytes, lifetime_s, ..task });
            order.file = Some(File { bytes: bytes as usize, lifetime_s, cancel_s });
        }
    }

    fn faults(&mut self) {
        let kinds: Vec<FaultKind> = FaultKind::ALL.into_iter().filter(|_| self.dice.random_bool(0.4)).collect();
        let mut may_destroy = self.workload.nodes.len() > 2;
        for _ in 0..self.pick(&[0, 1, 2, 4, 8]) {
            let Some(&kind) = kinds.choose(&mut self.dice) else { return };
            if kind == FaultKind::Destroy && !std::mem::take(&mut may_destroy) {
                continue;
            }
            let at_s = self.busy_moment();
            let for_s = milliseconds(self.pick(&[0.0f64, 0.3, 3.0, 15.0, 100.0]).min(self.heal_s - at_s));
            let value = match kind {
                FaultKind::Rollback => milliseconds(at_s * self.dice.random::<f64>()),
                FaultKind::Clock => self.pick(&[30.0, 3600.0, 40.0 * DAY_S, 7000.0 * DAY_S]) * self.pick(&[-1.0, 1.0]),
                _ => 0.0,
            };
            let node = self.pair()[0];
            self.workload.faults.push(Fault { at_s, node, kind, for_s, value });
        }
    }

    fn contacts(&mut self, most: usize) -> Vec<Contact> {
        let mut contacts = Vec::new();
        for _ in 0..self.dice.random_range(0..=most) {
            let [a, b] = self.pair();
            let (radio, loss) = (self.shared_radio(a, b), self.pick(&[0.0, 0.02, 0.1, 0.3, 0.6]));
            let mut start_s = if self.chance(0.3) { 0.0 } else { self.moment() };
            let length_s = self.pick(&[0.5, 3.0, 3.0, 10.0, 40.0, 300.0]);
            let flaps = if length_s < 5.0 { self.pick(&[1, 1, 6]) } else { 1 };
            for _ in 0..flaps {
                let end_s = milliseconds(self.heal_s.min(start_s + length_s * self.dice.random_range(0.5..1.5)));
                contacts.extend((start_s < end_s).then_some(Contact { start_s, end_s, a, b, radio, loss }));
                start_s = milliseconds(end_s + self.dice.random_range(0.5..4.0));
            }
        }
        contacts
    }

    fn twists(&mut self) -> Vec<(f64, Twist)> {
        let mut twists = Vec::new();
        for row in 0..self.workload.traffic.len() {
            if self.chance(0.1) {
                let at_s = self.workload.traffic[row].at_s.max(0.0) + self.pick(&[0.01, 1.0, 10.0]);
                twists.push((milliseconds(at_s.min(self.heal_s)), Twist::Cancel { row }));
            }
        }
        // The checker cannot see a full disk, and would expect second copies on it.
        let may_fill = self.workload.faults.is_empty();
        for _ in 0..self.pick(&[0, 0, 0, 1, 2]) {
            let (at_s, node) = (self.busy_moment(), self.pair()[0]);
            let fill = Twist::FillDisk { node, for_s: milliseconds(MOST_FULL_S.min(self.heal_s - at_s)) };
            let choices = [Twist::FailWrite(node), Twist::FailSync(node), fill];
            twists.push((at_s, self.pick(&choices[..2 + usize::from(may_fill)])));
        }
        twists
    }

    /// A source that is full of doubt sends a message only when the last is acknowledged, so each is a page of work for `reader`.
    fn trickle_s(&self, reader: NodeId, manners: &Manners) -> f64 {
        let messages = self.workload.nodes.iter().map(|source| {
            let rows = || self.workload.traffic.iter().filter(|row| (row.from, row.to) == (source.id, reader));
            let is_full = rows().map(|row| row.count * row.bytes).sum::<u64>() > source.storage_bytes;
            rows().filter(|_| is_full).map(|row| row.count).sum::<u64>()
        });
        (messages.max().unwrap_or(0) * manners.work_ms) as f64 / 1000.0
    }

    /// Joins the survivors by a random tree and a few more links. Returns whether it can keep the 30 s promise.
    fn heal(&mut self, manners: &[(NodeId, Manners)]) -> bool {
        let destroyed =
            |node: &NodeId| self.workload.faults.iter().any(|f| f.node == *node && f.kind == FaultKind::Destroy);
        let mut nodes: Vec<NodeId> =
            self.workload.nodes.iter().map(|node| node.id).filter(|node| !destroyed(node)).collect();
        nodes.shuffle(&mut self.dice);
        let loss = self.pick(&[0.0, 0.02, 0.02, 0.1, 0.29]);

        let bytes: u64 = self.workload.traffic.iter().map(|row| row.count * (row.bytes + 200)).sum();
        let one_hop_s = self.one_hop_s(bytes, loss);
        let round_trips_s =
            self.workload.radios.iter().map(|radio| radio.delay_ms).fold(0.0, f64::max) * bytes as f64 / 4e6;
        // On a shared channel the hops take turns.
        let turns = if self.workload.radios.iter().any(|radio| radio.shared) { nodes.len().min(4) / 2 } else { 1 };
        let settle_s = if nodes.len() < self.workload.nodes.len() { SETTLE_S + SPREADING_S } else { SETTLE_S };
        let in_doubt = manners.iter().filter(|(node, _)| !keeps_its_disk(&self.workload, *node));
        let reading_s = in_doubt.map(|(node, manners)| self.trickle_s(*node, manners)).fold(0.0, f64::max);
        let quiet_s = self.heal_s + (settle_s + 8.0 * (turns as f64 * one_hop_s + round_trips_s)).max(reading_s);
        // Lifetimes of an hour end, and questions are renewed, on the hour. Only silence waits for that.
        let hour_s = ((quiet_s + QUIET_S) / HOUR_S).floor() * HOUR_S;
        let round_up = |s: f64| (s / 10.0).ceil() * 10.0;
        let end_s = round_up(quiet_s.max(hour_s + self.heal_s + settle_s) + QUIET_S);
        self.settled_s = round_up(quiet_s + QUIET_S);
        self.workload.duration_s = end_s;

        for index in 1..nodes.len() {
            for _ in 0..self.pick(&[1, 1, 1, 2]) {
                let (a, b) = (self.pick(&nodes[..index]), nodes[index]);
                let radio = self.shared_radio(a, b);
                self.workload.contacts.push(Contact { start_s: self.heal_s, end_s, a, b, radio, loss });
            }
        }
        one_hop_s * nodes.len() as f64 <= 10.0 && self.workload.radios.iter().all(|radio| radio.delay_ms <= 300.0)
    }

    fn shared_radio(&mut self, a: NodeId, b: NodeId) -> usize {
        let ends = self.workload.nodes.iter().filter(|node| [a, b].contains(&node.id));
        let shared = ends.map(|node| node.radios.len()).fold(usize::MAX, usize::min);
        self.dice.random_range(0..shared)
    }

    fn pair(&mut self) -> [NodeId; 2] {
        let mut nodes: Vec<NodeId> = self.workload.nodes.iter().map(|node| node.id).collect();
        nodes.shuffle(&mut self.dice);
        [nodes[0], nodes[1]]
    }

    fn moment(&mut self) -> f64 {
        milliseconds(self.dice.random_range(0.0..self.heal_s))
    }

    /// Often just after a message is sent or expires, while commits and signals are under way.
    fn busy_moment(&mut self) -> f64 {
        let row = *self.workload.traffic.choose(&mut self.dice).expect("traffic is drawn first");
        let event_s = row.at_s.max(0.0) + self.pick(&[0.0, 0.0, row.lifetime_s]);
        let at_s = milliseconds(event_s + self.pick(&[0.003, 0.1, 1.0, 5.0]) * self.dice.random::<f64>());
        if at_s < self.heal_s && self.chance(0.6) { at_s } else { self.moment() }
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.dice).expect("there is a choice")
    }

    fn chance(&mut self, probability: f64) -> bool {
        self.dice.random_bool(probability)
    }
}

fn milliseconds(seconds: f64) -> f64 {
    (seconds * 1000.0).floor() / 1000.0
}
