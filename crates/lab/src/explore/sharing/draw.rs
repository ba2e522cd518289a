//! Draws a few posts and sensors, whose links come and go until the heal.

use std::time::Duration;

use embermesh_bundle::{Class, NodeId, Role};
use embermesh_node::Tuning;
use embermesh_radio::Mischief;
use embermesh_workload::{Contact, Fault, FaultKind, Radio, Traffic};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::super::case::{Case, Demand};
use crate::sim::{Harness, Options};

const FIELD: usize = 0;
const SETTLE_S: f64 = 150.0;

struct Dice(ChaCha8Rng);

impl Dice {
    fn pick<T: Copy>(&mut self, among: &[T]) -> T {
        *among.choose(&mut self.0).expect("not empty")
    }

    fn seconds(&mut self, below_s: f64) -> f64 {
        (self.0.random::<f64>() * below_s * 1000.0).floor() / 1000.0
    }
}

pub fn draw(seed: u64, tuning: Tuning) -> Case {
    let dice = &mut Dice(ChaCha8Rng::seed_from_u64(seed));
    let (has_trunk, heal_s) = (dice.0.random_bool(0.75), dice.pick(&[30.0, 90.0, 240.0]));
    let many = if has_trunk { dice.pick(&[2, 3, 3, 4, 5, 7]) } else { dice.pick(&[2, 3]) };
    let mut workload = Harness::workload(&[vec![Role::Post; many], vec![Role::Sensor; dice.pick(&[1, 2, 4])]].concat());
    let ids: Vec<_> = workload.nodes.iter().map(|node| node.id).collect();
    let ((posts, sensors), between_posts) = (ids.split_at(many), usize::from(has_trunk));
    if has_trunk {
        workload.radios.push(Radio::ideal("trunk", 20_000_000, 2.0, 1400));
        workload.nodes[..many].iter_mut().for_each(|post| post.radios.push(between_posts));
    }
    (workload.seed, workload.duration_s) = (seed, heal_s + SETTLE_S);
    workload.traffic.extend((0..dice.pick(&[3, 8, 20])).map(|_| traffic(dice, posts, sensors, heal_s)));
    workload.faults.extend((0..dice.pick(&[0, 1, 3, 6, 12])).map(|_| fault(dice, posts, heal_s)));
    let mut survivors = posts.to_vec();
    survivors.shuffle(&mut dice.0);
    if let Some(node) = survivors.pop_if(|_| many > 2 && dice.0.random_bool(0.3)) {
        workload.faults.push(Fault {
            at_s: dice.seconds(heal_s),
            node,
            kind: FaultKind::Destroy,
            for_s: 0.0,
            value: 0.0,
        });
    }
    for _ in 0..dice.pick(&[1, 2, 5]) * ids.len() {
        let (a, b, start_s) = (dice.pick(posts), dice.pick(&ids), dice.pick(&[0.0, 1.0, 1.0]) * dice.seconds(heal_s));
        let (end_s, loss) = (heal_s.min(start_s + dice.pick(&[2.0, 5.0, 20.0, 100.0])), dice.pick(&[0.0, 0.1, 0.3]));
        let radio = if posts.contains(&b) { between_posts } else { FIELD };
        workload.contacts.extend((a != b).then_some(Contact { start_s, end_s, a, b, radio, loss }));
    }
    let heal = |a, b, radio| Contact { start_s: heal_s, end_s: heal_s + SETTLE_S, a, b, radio, loss: 0.02 };
    for index in 1..survivors.len() {
        workload.contacts.push(heal(survivors[index], dice.pick(&survivors[..index]), between_posts));
    }
    workload.contacts.extend(sensors.iter().map(|&sensor| heal(sensor, dice.pick(&survivors), FIELD)));

    let (duplicate, reorder) = (dice.pick(&[0.0, 0.1]), dice.pick(&[0.0, 0.1]));
    let mischief = Mischief { duplicate, reorder, most_lateness: Duration::from_secs(1) };
    let commit_time = Duration::from_millis(dice.pick(&[1, 1, 30]));
    let empty = Case::empty(Options { tuning, commit_time, ..Options::default() });
    Case { workload, heal_s, settled_s: heal_s + SETTLE_S, mischief, demand: Demand::Agreement, ..empty }
}

fn traffic(dice: &mut Dice, posts: &[NodeId], sensors: &[NodeId], heal_s: f64) -> Traffic {
    let (post, sensor, at_s) = (dice.pick(posts), dice.pick(sensors), dice.seconds(heal_s));
    let (from, to, kind) = dice.pick(&[
        (sensor, post, Class::Reading),
        (sensor, post, Class::Reading),
        (sensor, post, Class::Alert),
        (sensor, Traffic::BEST_POST, Class::Alert),
        (post, sensor, Class::Task),
    ]);
    let (count, lifetime_s) =
        (dice.pick(&[1, 2, 6]), if kind == Class::Task { dice.pick(&[20.0, 3600.0]) } else { 3600.0 });
    Traffic {
        group: Default::default(),
        at_s,
        from,
        to,
        kind,
        bytes: 40,
        lifetime_s,
        count,
        every_s: dice.seconds((heal_s - at_s) / count as f64),
    }
}

fn fault(dice: &mut Dice, posts: &[NodeId], heal_s: f64) -> Fault {
    use FaultKind::{Clock, Kill, Pause, PowerLoss, Rollback, Wipe};
    let (kind, at_s) = (dice.pick(&[Kill, PowerLoss, Pause, Wipe, Wipe, Rollback, Clock]), dice.seconds(heal_s));
    let value = match kind {
        Rollback => dice.seconds(at_s),
        Clock => dice.pick(&super::CLOCK_ERRORS_S),
        _ => 0.0,
    };
    let longest_s = dice.pick(&[1.0f64, 20.0, 200.0]).min(heal_s - at_s);
    Fault { at_s, node: dice.pick(posts), kind, for_s: dice.seconds(longest_s), value }
}
