//! Draws a large mesh that is overloaded for a while. It must recover unaided, and then fall quiet.

use embermesh_bundle::{Class, NodeId, Role};
use embermesh_workload::{Contact, Fault, FaultKind, Node, Radio, Traffic};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::case::{Case, Demand, QUIET_S, RECOVERY_S, Twist, once};
use crate::airspace::profile;
use crate::sim::Options;

const READING_BYTES: u64 = 300;
const HOUR_S: f64 = 3600.0;
/// A flood's messages end this soon, so that what is left of it at the heal is little enough to carry.
const FLOOD_LIFETIME_S: f64 = 10.0;
/// The steady traffic is one part in this many of what a single link could carry.
const LIGHTNESS: f64 = 40.0;
const MOST_MESSAGES_A_SECOND: f64 = 10.0;
/// Each message that expires takes a report, which the mesh must carry before it can be quiet.
const MOST_FLOODED: f64 = 3000.0;

struct Draw {
    dice: ChaCha8Rng,
    case: Case,
    from_s: f64,
}

pub fn draw(seed: u64, options: Options) -> Case {
    let mut draw = Draw { dice: ChaCha8Rng::seed_from_u64(seed), case: Case::empty(options), from_s: 0.0 };
    draw.from_s = draw.pick(&[0.0, 60.0, 60.0]);
    let heal_s = draw.from_s + draw.pick(&[10.0, 30.0, 90.0]);
    let case = &mut draw.case;
    (case.heal_s, case.settled_s, case.demand) = (heal_s, heal_s + 5.0 * RECOVERY_S, Demand::Recovery);
    (case.workload.seed, case.workload.duration_s) = (seed, case.settled_s + QUIET_S);
    draw.mesh();
    draw.traffic(
        0.0..heal_s + 2.0 * RECOVERY_S,
        (draw.link_capacity() / LIGHTNESS).min(MOST_MESSAGES_A_SECOND),
        HOUR_S,
    );
    draw.pick::<fn(&mut Draw)>(&[Draw::slow_machines, Draw::jam, Draw::restart, Draw::flood])(&mut draw);
    draw.case
}

impl Draw {
    /// Nodes scattered over a square, each in reach of its nearest so many, and of one that was placed before it.
    fn mesh(&mut self) {
        let (rate_bps, delay_ms) =
            (self.pick(&[50_000, 250_000, 1_000_000, 1_000_000]), self.pick(&[2.0, 10.0, 50.0, 200.0]));
        let ideal = Radio::ideal("field", rate_bps, delay_ms, self.pick(&[240, 1200, 1200]));
        let real = Radio { shared: true, overhead_us: 1000.0, loss_by_length: true, ..ideal.clone() };
        self.case.workload.radios.push(if self.dice.random_bool(0.7) { real } else { ideal });

        let (count, posts, trucks) =
            (self.pick(&[30, 30, 60, 60, 120, 300]), self.pick(&[1, 1, 3]), self.pick(&[0.0, 0.1, 0.4]));
        let (in_reach, loss): (f64, _) = (self.pick(&[5.0, 8.0, 20.0, 60.0]), self.pick(&[0.0, 0.02, 0.1, 0.2]));
        let reach = (in_reach / f64::from(count) / std::f64::consts::PI).sqrt();
        let (mut places, end_s) = (Vec::<[f64; 2]>::new(), self.case.workload.duration_s);
        for index in 0..count {
            let role = if index < posts {
                Role::Post
            } else if self.dice.random_bool(trucks) {
                Role::Truck
            } else {
                Role::Sensor
            };
            let (a, [x, y]): (_, [f64; 2]) = (NodeId(index + 1), self.dice.random());
            self.case.workload.nodes.push(Node { id: a, role, radios: vec![0], storage_bytes: 64_000_000 });
            let distances = places.iter().map(|other| (other[0] - x).hypot(other[1] - y));
            let reach = reach.max(distances.clone().fold(f64::INFINITY, f64::min));
            let heard = (1..).map(NodeId).zip(distances).filter(|&(_, distance)| distance <= reach);
            self.case.workload.contacts.extend(heard.map(|(b, _)| Contact {
                start_s: 0.0,
                end_s,
                a,
                b,
                radio: 0,
                loss,
            }));
            places.push([x, y]);
        }
    }

    /// Readings a second.
    fn link_capacity(&self) -> f64 {
        1.0 / profile(&self.case.workload.radios[0]).airtime(READING_BYTES as usize).as_secs_f64()
    }

    /// Readings to the posts, and a tenth as many tasks from them.
    fn traffic(&mut self, span_s: std::ops::Range<f64>, a_second: f64, lifetime_s: f64) {
        let (posts, others): (Vec<&Node>, Vec<&Node>) =
            self.case.workload.nodes.iter().partition(|node| node.role == Role::Post);
        for _ in 0..(a_second * (span_s.end - span_s.start)) as usize {
            let [post, other] = [&posts, &others].map(|nodes| nodes.choose(&mut self.dice).expect("there are some").id);
            let (from, to, kind, bytes) = if self.dice.random_bool(0.1) {
                (post, other, Class::Task, 120)
            } else {
                (other, post, Class::Reading, READING_BYTES)
            };
            let at_s = (self.dice.random_range(span_s.clone()) * 1000.0).floor() / 1000.0;
            self.case.workload.traffic.push(Traffic { lifetime_s, ..once(at_s, from, to, kind, bytes) });
        }
    }

    fn slow_machines(&mut self) {
        let datagrams_per_s = self.case.workload.nodes.len() as f64 * self.pick(&[0.3, 1.0, 3.0]);
        self.case
            .twists
            .push((self.from_s, Twist::Bottleneck { datagrams_per_s, for_s: self.case.heal_s - self.from_s }));
    }

    /// Every link loses nearly all, or all.
    fn jam(&mut self) {
        let (loss, from_s, heal_s) = (self.pick(&[0.7, 0.95, 1.0]), self.from_s, self.case.heal_s);
        let split = |contact: &Contact| {
            [
                Contact { end_s: from_s, ..*contact },
                Contact { start_s: from_s, end_s: heal_s, loss, ..*contact },
                Contact { start_s: heal_s, ..*contact },
            ]
        };
        let contacts = &mut self.case.workload.contacts;
        *contacts = contacts.iter().flat_map(split).filter(|contact| contact.start_s < contact.end_s).collect();
    }

    fn restart(&mut self) {
        let (share, at_s) = (self.pick(&[0.5, 1.0]), self.from_s);
        let fault = |node| Fault { at_s, node, kind: FaultKind::PowerLoss, for_s: self.case.heal_s - at_s, value: 0.0 };
        let struck = self.case.workload.nodes.iter().filter(|_| self.dice.random_bool(share));
        self.case.workload.faults = struck.map(|node| fault(node.id)).collect();
    }

    /// Far more than the mesh can carry, of messages that soon expire.
    fn flood(&mut self) {
        let span_s = self.pick(&[1.0, FLOOD_LIFETIME_S]);
        let count = (self.link_capacity() * FLOOD_LIFETIME_S).min(MOST_FLOODED);
        self.traffic(self.case.heal_s - span_s..self.case.heal_s, count / span_s, FLOOD_LIFETIME_S);
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.dice).expect("there is a choice")
    }
}
