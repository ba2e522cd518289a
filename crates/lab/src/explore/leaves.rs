//! Draws a few nodes on a modem's channel, with leaves that hang from them, and a storm that strikes both.

use std::time::Duration;

use embermesh_bundle::{Class, NodeId, Role};
use embermesh_node::Tuning;
use embermesh_radio::Mischief;
use embermesh_workload::{Contact, Fault, FaultKind, Node, Radio, Traffic};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::case::{Case, DAY_S, Demand, QUIET_S, Twist, once};
use super::keys::KeyChange;
use crate::sim::Options;

const POST: NodeId = NodeId(1);
const TRUNK: usize = 1;
const SETTLE_S: f64 = 900.0;
/// The 30 s are demanded from this rate up, with no duty cycle and little loss.
const PROMPT_FROM_BPS: u64 = 50_000;

struct Draw {
    dice: ChaCha8Rng,
    case: Case,
    /// The nodes that are no leaves.
    relays: Vec<NodeId>,
    /// Posts that have only the trunk.
    distant: Vec<NodeId>,
    leaves: Vec<NodeId>,
}

pub(super) fn draw(seed: u64, tuning: Tuning) -> Case {
    let case = Case::empty(Options { tuning, ..Options::default() });
    let mut draw = Draw {
        dice: ChaCha8Rng::seed_from_u64(seed),
        case,
        relays: Vec::new(),
        distant: Vec::new(),
        leaves: Vec::new(),
    };
    draw.case.heal_s = draw.pick(&[60.0, 120.0, 300.0]);
    draw.case.workload.seed = seed;
    let is_tried = seed >= super::FIRST_TRIED_LEAF;
    draw.nodes();
    is_tried.then(|| draw.distant_posts());
    draw.traffic();
    draw.faults();
    is_tried.then(|| draw.trials());
    draw.contacts();
    let (duplicate, reorder) = (draw.pick(&[0.0, 0.0, 0.1]), draw.pick(&[0.0, 0.0, 0.1]));
    draw.case.mischief = Mischief { duplicate, reorder, most_lateness: Duration::from_millis(draw.pick(&[20, 1000])) };
    draw.case.twists.sort_by(|one, other| one.0.total_cmp(&other.0));
    draw.case
}

impl Draw {
    fn nodes(&mut self) {
        let (rate_bps, overhead_us) =
            self.pick(&[(5470, 20_000.0), (20_000, 5000.0), (50_000, 2000.0), (50_000, 2000.0)]);
        let (duty_cycle, jitter_ms) = (self.pick(&[1.0, 1.0, 1.0, 0.1]), self.pick(&[0.0, 5.0]));
        let ideal = Radio::ideal("field", rate_bps, self.pick(&[2.0, 20.0]), 240);
        let modem =
            Radio { shared: true, collisions: true, loss_by_length: true, overhead_us, duty_cycle, jitter_ms, ..ideal };
        // A lost frame can cost a slow channel under a duty cycle many seconds.
        self.case.settled_s =
            self.case.heal_s + SETTLE_S * if rate_bps < 20_000 && duty_cycle < 1.0 { 3.0 } else { 1.0 };
        self.case.workload.duration_s = self.case.settled_s + QUIET_S;
        self.case.workload.radios = vec![modem, Radio::ideal("trunk", 1_000_000, 2.0, 1200)];
        for index in 0..self.pick(&[1, 2, 2, 3, 4]) {
            let role =
                if index == 0 { Role::Post } else { self.pick(&[Role::Sensor, Role::Sensor, Role::Drone, Role::Post]) };
            let node = self.add(role, if role == Role::Post { vec![0, TRUNK] } else { vec![0] }, 4_000_000);
            self.relays.push(node);
        }
        for _ in 0..self.pick(&[1, 1, 2, 3]) {
            let flash_bytes = self.pick(&[32 << 10, 64 << 10]);
            let leaf = self.add(Role::Sensor, vec![0], flash_bytes);
            self.leaves.push(leaf);
            self.case.workload.leaves.insert(leaf);
        }
    }

    /// Up to the brief's twelve, each of which tasks one leaf.
    fn distant_posts(&mut self) {
        let (leaf, end_s, at_s) = (self.pick(&self.leaves.clone()), self.case.workload.duration_s, self.moment());
        let (are_together, bytes) = (self.dice.random_bool(0.5), self.pick(&[40, 40, 512]));
        for _ in self.case.workload.posts().len()..self.pick(&[0, 0, 7, 12]) {
            let (b, at_s) =
                (self.add(Role::Post, vec![TRUNK], 4_000_000), if are_together { at_s } else { self.moment() });
            self.distant.push(b);
            self.case.workload.contacts.push(Contact { start_s: 0.0, end_s, a: POST, b, radio: TRUNK, loss: 0.0 });
            self.case.workload.traffic.push(once(at_s, b, leaf, Class::Task, bytes));
            self.case
                .workload
                .traffic
                .extend(self.dice.random_bool(0.5).then(|| once(at_s, leaf, b, Class::Reading, 40)));
        }
    }

    /// What a leaf meets over a season.
    fn trials(&mut self) {
        let (leaf, heal_s, posts) = (self.pick(&self.leaves.clone()), self.case.heal_s, self.case.workload.posts());
        let modem = &self.case.workload.radios[0];
        if modem.rate_bps >= PROMPT_FROM_BPS && modem.duty_cycle == 1.0 && self.dice.random_bool(0.5) {
            let (count, post) = (self.pick(&[30, 150]), self.pick(&posts));
            for (index, lifetime_s) in (0..).zip([DAY_S, self.pick(&[5.0, 20.0])]) {
                let every_s = (heal_s / 2.0 / count as f64 * 1000.0).floor() / 1000.0;
                let row = once(1.0 + f64::from(index) / 20.0, leaf, post, Class::Reading, 20);
                self.case.workload.traffic.push(Traffic { lifetime_s, count, every_s, ..row });
            }
        }
        for _ in 0..self.pick(&[0, 1, 4]) {
            let (at_s, after, count) = (self.busy_moment(), self.pick(&[0, 1, 2, 9, 60]), self.pick(&[1, 1, 3, 1000]));
            self.case.twists.push((at_s, Twist::FailReads { leaf, after, count }));
        }
        // A night off, and a reset soon after it.
        if self.dice.random_bool(0.3) {
            let (at_s, for_s) = (heal_s * 0.1, heal_s * 0.6);
            let off = |at_s, for_s| Fault { at_s, node: leaf, kind: FaultKind::PowerLoss, for_s, value: 0.0 };
            self.case.workload.faults.extend([off(at_s, for_s), off(at_s + for_s + 2.0, 0.2)]);
            self.case
                .workload
                .traffic
                .push(Traffic { lifetime_s: heal_s / 2.0, ..once(at_s + for_s + 1.0, leaf, POST, Class::Alert, 40) });
        }
        // What a lost disk sealed goes to the quarantine, which the checker would take for a loss.
        let may_retire = self.case.workload.nodes.iter().all(|node| self.case.kept_its_disk(node.id));
        let share = self.pick(&[0.0, 0.0, 0.3, 1.0]);
        for node in posts.into_iter().chain([leaf]) {
            if self.dice.random_bool(share) {
                let mut times = [self.moment(), self.moment()];
                times.sort_by(f64::total_cmp);
                let at = POST;
                let then = if may_retire { KeyChange::Retire { node, at } } else { KeyChange::Announce { node, at } };
                self.case.twists.extend(times.into_iter().zip([KeyChange::Rotate(node), then].map(Twist::Keys)));
            }
        }
    }

    fn traffic(&mut self) {
        let posts = self.case.workload.posts();
        let is_quick = self.case.workload.radios[0].rate_bps >= PROMPT_FROM_BPS;
        for _ in 0..self.dice.random_range(1..=5) {
            let (leaf, post) = (self.pick(&self.leaves.clone()), self.pick(&posts));
            let kind = self.pick(&[Class::Task, Class::Task, Class::Reading, Class::Reading, Class::Alert]);
            let to_post = if kind == Class::Reading { self.pick(&[post, Traffic::BEST_POST]) } else { post };
            let (from, to) = if kind == Class::Task { (post, leaf) } else { (leaf, to_post) };
            let many = if kind == Class::Reading && is_quick { 60 } else { 8 };
            let (bytes, count) = self.pick(&[(4, 2), (40, 1), (40, 3), (40, many), (300, 2), (512, 1)]);
            // Several rows between one pair give one flow mixed lifetimes, which is what order is about.
            for _ in 0..if kind == Class::Task { self.pick(&[1, 2, 3]) } else { 1 } {
                let at_s = if self.dice.random_bool(0.1) { -100.0 } else { self.moment() };
                let every_s = ((self.case.heal_s - at_s.max(0.0)) / count as f64 * self.pick(&[0.0, 0.1, 1.0])).floor();
                let lifetime_s = self.pick(&[5.0, 20.0, 60.0, DAY_S, 30.0 * DAY_S]);
                let row = self.case.workload.traffic.len();
                self.case.workload.traffic.push(Traffic {
                    lifetime_s,
                    count,
                    every_s,
                    ..once(at_s, from, to, kind, bytes)
                });
                if kind == Class::Task && self.dice.random_bool(0.1) {
                    let cancel_s = at_s.max(0.0) + self.pick(&[0.01, 1.0, 10.0]);
                    self.case.twists.push((cancel_s.min(self.case.heal_s), Twist::Cancel { row }));
                }
            }
        }
    }

    /// A leaf's flash can be erased, but nothing restores an older state of it. Only a leaf burns.
    fn faults(&mut self) {
        let kinds: Vec<FaultKind> = FaultKind::ALL.into_iter().filter(|_| self.dice.random_bool(0.4)).collect();
        let all = [self.relays.clone(), self.leaves.clone(), self.distant.clone()].concat();
        for _ in 0..self.pick(&[0, 1, 2, 4, 8]) {
            let (Some(&kind), node, at_s) = (kinds.choose(&mut self.dice), self.pick(&all), self.busy_moment()) else {
                break;
            };
            let for_s = self.pick(&[0.0f64, 0.3, 3.0, 15.0, 100.0]).min(self.case.heal_s - at_s);
            let value = match (kind, self.leaves.contains(&node)) {
                (FaultKind::Rollback | FaultKind::Clock, true) | (FaultKind::Destroy, false) => continue,
                (FaultKind::Rollback, _) => (at_s * self.dice.random::<f64>()).floor(),
                (FaultKind::Clock, _) => self.pick(&[30.0, 3600.0, 40.0 * DAY_S]) * self.pick(&[-1.0, 1.0]),
                _ => 0.0,
            };
            self.case.workload.faults.push(Fault { at_s, node, kind, for_s, value });
        }
        let leaf = self.pick(&self.leaves.clone());
        for _ in 0..self.pick(&[0, 0, 1, 4]) {
            let (at_s, writes) = (self.busy_moment(), self.pick(&[0, 0, 1, 2]));
            self.case.twists.push((at_s, Twist::CutPower { leaf, writes }));
        }
        // A solar cell at dawn.
        for start in 0..self.pick(&[0, 0, 0, 0, 0, 0, 0, 0, 0, 45]) {
            let at_s = f64::from(start) * self.case.heal_s / 50.0;
            self.case.workload.faults.push(Fault {
                at_s,
                node: leaf,
                kind: FaultKind::PowerLoss,
                for_s: 0.2,
                value: 0.0,
            });
        }
    }

    /// Contacts come and go until the heal. Then a tree joins the nodes, and each leaf hears one or two of them.
    fn contacts(&mut self) {
        let (heal_s, end_s, relays) = (self.case.heal_s, self.case.workload.duration_s, self.relays.clone());
        let all = [relays.clone(), self.leaves.clone()].concat();
        for _ in 0..self.dice.random_range(0..=3 * all.len()) {
            let (a, b, loss) = (self.pick(&relays), self.pick(&all), self.pick(&[0.0, 0.02, 0.1, 0.3, 0.6]));
            let start_s = if self.dice.random_bool(0.3) { 0.0 } else { self.moment() };
            let end_s = heal_s.min(start_s + self.pick(&[3.0, 10.0, 40.0, 300.0]));
            self.case.workload.contacts.extend((a != b).then_some(Contact { start_s, end_s, a, b, radio: 0, loss }));
        }
        let (loss, posts) = (self.pick(&[0.0, 0.02, 0.02, 0.1, 0.29]), self.case.workload.posts());
        for (index, &b) in all.iter().enumerate().skip(1) {
            for _ in 0..self.pick(&[1, 1, 2]) {
                let a = self.pick(&relays[..index.min(relays.len())]);
                self.case.workload.contacts.push(Contact { start_s: heal_s, end_s, a, b, radio: 0, loss });
            }
            if posts.contains(&b) {
                self.case.workload.contacts.push(Contact { start_s: 0.0, end_s, a: POST, b, radio: TRUNK, loss: 0.0 });
            }
        }
        let (modem, traffic) = (&self.case.workload.radios[0], &self.case.workload.traffic);
        let is_light =
            traffic.iter().map(|row| row.count * (row.bytes + 200)).sum::<u64>() * relays.len() as u64 <= 30_000;
        let is_clean = self.case.workload.contacts.iter().all(|it| it.loss <= 0.1 || it.end_s - it.start_s < 60.0);
        let is_timely = modem.rate_bps >= PROMPT_FROM_BPS && modem.duty_cycle == 1.0 && is_light && is_clean;
        // The checker does not know that a message waits for its announcement.
        let changes_keys = self.case.twists.iter().any(|(_, twist)| matches!(twist, Twist::Keys(_)));
        self.case.demand = if is_timely && !changes_keys { Demand::Promptly } else { Demand::Eventually };
    }

    fn add(&mut self, role: Role, radios: Vec<usize>, storage_bytes: u64) -> NodeId {
        let id = NodeId(self.case.workload.nodes.len() as u32 + 1);
        self.case.workload.nodes.push(Node { id, role, radios, storage_bytes });
        id
    }

    fn moment(&mut self) -> f64 {
        (self.dice.random_range(0.0..self.case.heal_s) * 1000.0).floor() / 1000.0
    }

    /// Often just after a message is sent or expires.
    fn busy_moment(&mut self) -> f64 {
        let row = self.pick(&self.case.workload.traffic.clone());
        let at_s =
            row.at_s.max(0.0) + self.pick(&[0.0, 0.0, row.lifetime_s]) + self.pick(&[-0.001, 0.1, 1.0, 8.0, 15.0]);
        let at_s = (at_s * 1000.0).round() / 1000.0;
        if (0.0..self.case.heal_s).contains(&at_s) && self.dice.random_bool(0.6) { at_s } else { self.moment() }
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.dice).expect("there is a choice")
    }
}

#[cfg(test)]
mod tests {
    use super::super::case::Trial;
    use super::*;

    #[test]
    fn every_promise_holds_whichever_write_or_erase_the_power_cuts() {
        let (mut case, leaf) = (Case::empty(draw(0, Tuning::default()).options), NodeId(2));
        let row = |from, to, kind, bytes, (at_s, count, every_s), lifetime_s| Traffic {
            at_s,
            from,
            to,
            kind,
            bytes,
            lifetime_s,
            count,
            every_s,
            group: None,
        };
        (case.heal_s, case.settled_s, case.workload.duration_s) = (130.0, 400.0, 400.0 + QUIET_S);
        let node = |id, role, storage_bytes| Node { id, role, radios: vec![0], storage_bytes };
        case.workload.nodes = vec![node(POST, Role::Post, 4_000_000), node(leaf, Role::Sensor, 32 << 10)];
        case.workload.leaves.insert(leaf);
        case.workload.radios =
            vec![Radio { shared: true, collisions: true, ..Radio::ideal("field", 50_000, 2.0, 240) }];
        case.workload.contacts = vec![Contact { start_s: 50.0, end_s: DAY_S, a: POST, b: leaf, radio: 0, loss: 0.02 }];
        case.workload.traffic = vec![
            row(leaf, POST, Class::Reading, 400, (1.0, 30, 4.0), DAY_S),
            row(leaf, POST, Class::Alert, 40, (5.0, 2, 70.0), 20.0),
            row(POST, leaf, Class::Task, 40, (10.0, 6, 20.0), DAY_S),
            row(POST, leaf, Class::Task, 40, (12.0, 1, 0.0), 10.0),
        ];
        let has_cut = |&writes: &u64| {
            let case = Case { twists: vec![(0.0, Twist::CutPower { leaf, writes })], ..case.clone() };
            let Trial { script, summary, .. } = case.play().unwrap();
            assert!(summary.failings().next().is_none(), "with a cut after {writes} writes: {summary}");
            !script.workload.faults.is_empty()
        };
        let cuts = (0..).take_while(has_cut).count();
        assert!(cuts > 100, "the leaf wrote only {cuts} times");
    }
}
