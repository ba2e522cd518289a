//! Many senders that cannot hear one another, and more to send than the channel carries.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const READING_BYTES: usize = 55;

/// A square of 25 with a post in its middle, in which each hears the eight around it.
struct Valley {
    mesh: Mesh,
    /// Each sensor's next hop, once it has met one that has a route, and how many hops that makes.
    routes: Vec<Option<(usize, u64)>>,
    dice: ChaCha8Rng,
    tasks_sent: usize,
}

impl Valley {
    fn new(profile: Profile, seed: u64) -> Self {
        let mut places: Vec<(i32, i32)> = (0..25).map(|place| (place / 5 - 2, place % 5 - 2)).collect();
        places.sort_by_key(|(x, y)| x * x + y * y);
        let mut mesh = Mesh::new(seed);
        for (node, (x, y)) in places.iter().enumerate() {
            mesh.add(if node == 0 { Role::Post } else { Role::Sensor }, &[profile]);
            for other in (0..node).filter(|other| (places[*other].0 - x).abs().max((places[*other].1 - y).abs()) == 1) {
                mesh.connect(node, other, 0.0..FOREVER, 0.05);
            }
        }
        let routes = (0..25).map(|node| (node == 0).then_some((0, 0))).collect();
        Self { mesh, routes, dice: ChaCha8Rng::seed_from_u64(seed), tasks_sent: 0 }
    }

    /// Gives each sensor the shortest route among its meetings. Returns when all had one.
    fn find_routes(&mut self, until: f64) -> f64 {
        let mut joined_at = f64::INFINITY;
        while self.mesh.seconds() < until {
            self.mesh.run_until(self.mesh.seconds() + until / 1000.0);
            for node in 1..25 {
                let ways = self.mesh.nodes[node].met.iter().filter_map(|met| Some((*met, self.routes[*met]?.1 + 1)));
                self.routes[node] = ways.min_by_key(|(_, hops)| *hops);
                self.routes[node].into_iter().for_each(|(_, hops)| self.mesh.set_hops(node, hops));
            }
            if self.routes.iter().all(Option::is_some) {
                joined_at = joined_at.min(self.mesh.seconds());
            }
        }
        for node in 1..25 {
            let (next, _) = self.routes[node].unwrap();
            if next > 0 {
                self.mesh.nodes[next].relays.insert(node, self.routes[next].unwrap().0);
                self.mesh.nodes[next].relays.insert(0, node);
            }
        }
        joined_at
    }

    /// Sends readings from random sensors, and a task across two hops every 20 s. Returns the readings delivered a second.
    fn play(&mut self, readings_per_s: f64, seconds: f64) -> f64 {
        let (start, mut task_at) = (self.mesh.seconds(), self.mesh.seconds());
        while self.mesh.seconds() < start + seconds {
            self.mesh.run_until(self.mesh.seconds() + self.dice.random_range(0.0..2.0) / readings_per_s);
            let node = self.dice.random_range(1..25);
            let (next, hops) = self.routes[node].unwrap();
            self.mesh.send(node, next, Lane::Normal, READING_BYTES, 1);
            if (task_at..start + seconds - 30.0).contains(&self.mesh.seconds()) && hops == 2 {
                (task_at, self.tasks_sent) = (task_at + 20.0, self.tasks_sent + 1);
                self.mesh.send(0, next, Lane::Urgent, 150, 1);
            }
        }
        self.mesh.nodes[0].received.iter().filter(|one| one.at > start).count() as f64 / seconds
    }

    fn task_waits(&self) -> Vec<f64> {
        let mut waits: Vec<_> = self.mesh.nodes[9..].iter().flat_map(|node| node.waits(Lane::Urgent)).collect();
        waits.sort_by(f64::total_cmp);
        waits.resize(self.tasks_sent, f64::INFINITY);
        waits
    }

    fn downs(&self) -> usize {
        self.mesh.nodes.iter().map(|node| node.downs.len()).sum()
    }
}

#[test]
fn a_valley_that_starts_together_is_soon_joined_and_then_falls_quiet() {
    for (profile, seed) in MODEMS.into_iter().zip(1..) {
        let mut valley = Valley::new(profile, seed);
        let span = frames(profile, 500.0).max(30.0);
        within("seconds to join", valley.find_routes(span), ..frames(profile, 200.0).max(10.0));
        valley.mesh.run_until(30.0 * span);
        valley.mesh.usage();
        valley.mesh.run_until(40.0 * span);
        let sending: f64 = valley.mesh.usage().iter().map(|usage| usage.sending.as_secs_f64()).sum();
        within("share of the time spent sending", sending / 25.0 / (10.0 * span), ..0.001);
        assert_eq!(valley.downs(), 0);
    }
}

#[test]
fn ten_times_the_load_that_a_valley_carries_loses_little_and_lets_tasks_pass() {
    for profile in [LORA, SUB_GHZ] {
        let run = |readings_a_frame: f64| {
            let mut valley = Valley::new(profile, 1);
            valley.find_routes(frames(profile, 2000.0));
            (valley.play(readings_a_frame / frames(profile, 1.0), frames(profile, 5000.0)), valley)
        };
        let peak = [0.6, 0.9, 1.2, 2.0].map(|load| run(load).0).into_iter().fold(0.0, f64::max);
        within("readings in the time of a frame, at the peak", peak * frames(profile, 1.0), 0.7..);
        let (delivered, mut valley) = run(10.0 * peak * frames(profile, 1.0));
        within("share of the peak", delivered / peak, 0.8..);
        within("longest wait of a task", quantile(&valley.task_waits(), 1.0), ..30.0);
        let busiest = valley.mesh.usage().iter().map(|usage| usage.busy).max().unwrap();
        within("busiest 10 s", busiest.as_secs_f64(), ..9.0);
    }
}

#[test]
fn a_crowd_of_200_meets_its_post_whether_or_not_they_hear_one_another() {
    for hear_all in [true, false] {
        let mut mesh = Mesh::star(SUB_GHZ, [Role::Post, Role::Sensor], 200, 0.05);
        for (a, b) in (1..=200).flat_map(|a| (1..a).map(move |b| (a, b))).filter(|_| hear_all) {
            mesh.connect(a, b, 0.0..FOREVER, 0.05);
        }
        while mesh.nodes[0].met.len() < 200 && mesh.seconds() < 600.0 {
            mesh.run_until(mesh.seconds() + 1.0);
            mesh.nodes[0].met.clone().into_iter().for_each(|node| mesh.set_hops(node, 1));
        }
        // Their handshakes alone take 40 s, back to back.
        within("seconds until all are met", mesh.seconds(), ..150.0);
    }
}

#[test]
fn a_backlog_keeps_a_lone_link_busy_and_an_urgent_record_passes_it() {
    for profile in MODEMS {
        let mut mesh = met_pair(profile, 0.0);
        mesh.flood(1, 0, Lane::Normal);
        for task in 0..20 {
            mesh.run_until(70.0 + 10.0 * task as f64);
            mesh.send(task % 2, 1 - task % 2, Lane::Urgent, 100, 1);
        }
        mesh.run_until(270.0);
        let exchange = (profile.airtime(240) + profile.airtime(12) + 2 * profile.delay).as_secs_f64();
        let bytes = mesh.nodes[0].bytes_from(1, 70.0..270.0) as f64;
        within("share of a full frame in every round trip", bytes / 228.0 * exchange / 200.0, 0.65..);
        for node in &mesh.nodes {
            within("round trips that a task waits", quantile(&node.waits(Lane::Urgent), 1.0) / exchange, ..6.0);
        }
        within("busiest 10 s", mesh.usage().iter().map(|usage| usage.busy).max().unwrap().as_secs_f64(), ..9.0);
    }
}

#[test]
fn an_urgent_flood_does_not_starve_the_normal_lane() {
    let mut mesh = met_pair(SUB_GHZ, 0.0);
    Lane::ALL.into_iter().for_each(|lane| mesh.flood(1, 0, lane));
    mesh.run_until(160.0);
    let [urgent, normal] = Lane::ALL.map(|lane| mesh.nodes[0].waits(lane).len() as f64);
    within("the normal lane's share", normal / (urgent + normal), 0.1..0.15);
}

#[test]
fn backlogs_both_ways_share_a_link_and_do_not_saturate_it() {
    for lane in Lane::ALL {
        let mut mesh = met_pair(Profile { delay: std::time::Duration::from_millis(2), ..LORA }, 0.0);
        mesh.flood(0, 1, lane);
        mesh.flood(1, 0, lane);
        mesh.run_until(360.0);
        for node in 0..2 {
            let bits = 8 * mesh.nodes[node].bytes_from(1 - node, 60.0..360.0);
            within("share of the rate", bits as f64 / 300.0 / LORA.rate_bps as f64, 0.25..);
        }
        within("busiest 10 s", mesh.usage().iter().map(|usage| usage.busy).max().unwrap().as_secs_f64(), ..9.0);
    }
}

/// Polls are lost, and other frames pass between a decline and its poll.
#[test]
fn a_backlog_that_was_declined_is_not_forgotten() {
    let mut mesh = Mesh::new(1);
    for node in 0..4_usize {
        mesh.add(Role::Truck, &[SUB_GHZ]);
        node.checked_sub(1).into_iter().for_each(|last| mesh.connect(last, node, 0.0..FOREVER, 0.1));
    }
    for relay in [1, 2] {
        mesh.nodes[relay].relays.extend([(relay - 1, relay + 1), (relay + 1, relay - 1)]);
    }
    for round in 1..40 {
        mesh.run_until(100.0 * f64::from(round));
        mesh.tape = Some(Vec::new());
        mesh.send(0, 1, Lane::Normal, 80, 40);
        mesh.send(3, 2, Lane::Normal, 80, 40);
        mesh.run_until(mesh.seconds() + 99.0);
        let done_at = [0, 3].map(|end| mesh.nodes[end].received.last().unwrap().at).into_iter().fold(0.0, f64::max);
        let frames: Vec<_> =
            mesh.tape.iter().flatten().filter(|one| one.is_of_a_meeting() && one.at < done_at).collect();
        within("longest lull", frames.windows(2).map(|pair| pair[1].at - pair[0].at).fold(0.0, f64::max), ..2.5);
    }
}
