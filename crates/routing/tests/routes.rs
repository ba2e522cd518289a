//! Routers joined by links that deliver in order but at any pace, while the links change.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role};
use embermesh_routing::{Demand, Gossip, Lookup, Pace, Router};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const POST: u32 = 0;

struct Mesh {
    routers: Vec<Router>,
    roles: Vec<Role>,
    in_flight: BTreeMap<(u32, u32), VecDeque<Gossip>>,
    now: Instant,
    /// Records delivered so far.
    heard: usize,
}

impl Mesh {
    fn new(roles: Vec<Role>) -> Self {
        let routers = (0..).zip(&roles).map(|(node, &role)| Router::new(NodeId(node), role, 0)).collect();
        Self { routers, roles, in_flight: BTreeMap::new(), now: Instant::ZERO, heard: 0 }
    }

    fn toggle(&mut self, a: u32, b: u32, airtime_us: u32) {
        for (from, to) in [(a, b), (b, a)] {
            if self.in_flight.remove(&(from, to)).is_some() {
                self.routers[from as usize].part(NodeId(to), self.now);
            } else {
                self.in_flight.insert((from, to), VecDeque::new());
                self.routers[from as usize].meet(NodeId(to), self.roles[to as usize], airtime_us);
            }
        }
    }

    /// Ten milliseconds, in which each link delivers one record if `delivers` says so.
    fn tick(&mut self, mut delivers: impl FnMut() -> bool) {
        self.now += Duration::from_millis(10);
        for router in &mut self.routers {
            router.handle_timeout(self.now, |_| true);
            router.settle(self.now);
        }
        for (&(from, to), queue) in &mut self.in_flight {
            queue.extend(self.routers[from as usize].next_gossip(NodeId(to), self.now));
            if let Some(gossip) = queue.pop_front_if(|_| delivers()) {
                self.heard += 1;
                self.routers[to as usize].hear(NodeId(from), gossip, self.now);
                self.routers[to as usize].settle(self.now);
            }
        }
    }

    fn deliver_all(&mut self) {
        for (&(from, to), queue) in &mut self.in_flight {
            queue.drain(..).for_each(|gossip| self.routers[to as usize].hear(NodeId(from), gossip, self.now));
        }
    }

    /// Seeks for a new urgent message, or else to repair a route.
    fn look_up(&mut self, seeker: u32, destination: u32, is_urgent: bool) {
        let router = &mut self.routers[seeker as usize];
        if is_urgent {
            router.expedite_lookup(NodeId(destination));
        }
        router.seek(NodeId(destination), false, Demand::Owed, self.now);
    }

    fn run_for(&mut self, seconds: u32) {
        (0..seconds * 100).for_each(|_| self.tick(|| true));
    }

    /// Whether the routes from `node` end at `destination`. Panics if they loop.
    fn leads(&self, mut node: u32, destination: u32) -> bool {
        let mut passed = BTreeSet::new();
        while node != destination {
            assert!(passed.insert(node), "a loop through {passed:?}");
            let Some(hop) = self.routers[node as usize].route(NodeId(destination)) else { return false };
            node = hop.via.0;
        }
        true
    }

    fn connected_to(&self, node: u32) -> BTreeSet<u32> {
        let mut reached = BTreeSet::from([node]);
        while let Some(&(_, to)) =
            self.in_flight.keys().find(|(from, to)| reached.contains(from) && !reached.contains(to))
        {
            reached.insert(to);
        }
        reached
    }
}

/// A mesh after 200 random changes, each made before the last had been heard of.
fn churned(seed: u64) -> Mesh {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut mesh = Mesh::new([vec![Role::Post], vec![Role::Drone; 4], vec![Role::Sensor; 15]].concat());
    for _ in 0..200 {
        let a = random.random_range(0..20);
        mesh.toggle(a, (a + random.random_range(1..4)) % 20, random.random_range(400..9000));
        for _ in 0..3 {
            mesh.tick(|| random.random_bool(0.4));
            (0..20).for_each(|node| _ = mesh.leads(node, POST));
        }
    }
    mesh
}

#[test]
fn routes_to_a_post_never_loop_and_end_up_wherever_there_is_a_path() {
    for seed in 0..40 {
        let mut mesh = churned(seed);
        mesh.run_for(10);
        let routed: BTreeSet<u32> = (0..20).filter(|&node| mesh.leads(node, POST)).collect();
        assert_eq!(routed, mesh.connected_to(POST), "seed {seed}");
    }
}

#[test]
fn a_lookup_finds_every_connected_node() {
    for (seed, is_urgent) in (0..40).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut mesh = churned(seed);
        mesh.run_for(10);
        (1..20).for_each(|node| mesh.look_up(0, node, is_urgent));
        mesh.run_for(3);
        let found: BTreeSet<u32> = (0..20).filter(|&node| mesh.leads(POST, node)).collect();
        assert_eq!(found, mesh.connected_to(POST), "seed {seed}");
    }
}

#[test]
fn a_lookup_reaches_the_far_end_of_an_island_too_large_to_know() {
    for is_urgent in [false, true] {
        let mut mesh = Mesh::new([vec![Role::Post], vec![Role::Sensor; 80]].concat());
        (0..80).for_each(|node| mesh.toggle(node, node + 1, 8000));
        mesh.run_for(5);
        assert!(!mesh.leads(POST, 80));
        mesh.look_up(0, 80, is_urgent);
        mesh.run_for(5);
        assert!(mesh.leads(POST, 80));

        mesh.toggle(60, 61, 8000);
        mesh.run_for(5);
        assert_eq!(mesh.routers[0].route(NodeId(80)), None, "the trail is withdrawn all the way back");
    }
}

/// Trucks in a line, each with a sensor of its own, which is numbered `trucks` higher.
fn convoy(trucks: u32) -> Mesh {
    let mut mesh = Mesh::new([vec![Role::Truck; trucks as usize], vec![Role::Sensor; trucks as usize + 1]].concat());
    (1..trucks).for_each(|truck| mesh.toggle(truck - 1, truck, 400));
    (0..trucks).for_each(|truck| mesh.toggle(truck, trucks + truck, 8000));
    mesh.run_for(1);
    mesh
}

#[test]
fn a_lookup_on_a_beat_finds_every_connected_node_for_every_caller() {
    for seed in 0..40 {
        let mut mesh = churned(seed);
        mesh.run_for(10);
        for (caller, node) in (0..20).step_by(3).flat_map(|caller| (1..20).map(move |node| (caller, node))) {
            if !mesh.leads(caller, node) {
                mesh.routers[caller as usize].seek(NodeId(node), false, Demand::Spare, mesh.now);
            }
        }
        mesh.run_for(50);
        for caller in (0..20).step_by(3) {
            let found: BTreeSet<u32> = (0..20).filter(|&node| mesh.leads(caller, node)).collect();
            assert_eq!(found, mesh.connected_to(caller), "seed {seed}, caller {caller}");
        }
    }
}

#[test]
fn a_copy_is_looked_up_with_half_of_its_thirty_seconds_left() {
    for offset_s in 0..60 {
        let mut mesh = convoy(6);
        mesh.run_for(offset_s);
        mesh.routers[0].seek(NodeId(11), false, Demand::Spare, mesh.now);
        mesh.run_for(16);
        assert!(mesh.leads(0, 11), "from {offset_s} s");
    }
}

#[test]
fn a_lookup_on_a_beat_costs_no_more_for_being_made_by_many() {
    let mut mesh = convoy(100);
    let (absent, before) = (NodeId(200), mesh.heard);
    mesh.routers[..100].iter_mut().for_each(|router| router.seek(absent, false, Demand::Spare, mesh.now));
    mesh.run_for(100);
    assert_eq!(mesh.heard - before, 2 * 2 * 99, "for each of two beats, a record each way on each link between trucks");
}

#[test]
fn the_answer_to_a_lookup_on_a_beat_stops_it_near_its_caller() {
    let mut mesh = convoy(100);
    let before = mesh.heard;
    mesh.routers[50].seek(NodeId(153), false, Demand::Spare, mesh.now);
    mesh.run_for(100);
    assert!(mesh.leads(50, 153));
    assert!(mesh.heard - before < 20, "{} records", mesh.heard - before);
}

#[test]
fn the_answer_to_a_lookup_on_a_beat_comes_back_from_as_far_as_it_goes() {
    for trucks in [150, 200, 250, 300] {
        let mut mesh = convoy(trucks);
        let furthest = 2 * trucks - 1;
        mesh.routers[0].seek(NodeId(furthest), false, Demand::Spare, mesh.now);
        mesh.run_for(50);
        assert!(mesh.leads(0, furthest), "{trucks} hops");
    }
}

#[test]
fn a_lookup_finds_a_device_well_over_300_hops_away() {
    let trucks = 400;
    let (mut mesh, furthest) = (convoy(trucks), 2 * trucks - 1);
    mesh.look_up(0, furthest, true);
    mesh.run_for(180);
    assert!(mesh.leads(0, furthest), "it is never found");
}

/// The answer is on its way for longer than a beat, and must meet a standing lookup at every hop.
#[test]
fn a_lookup_finds_a_device_thousands_of_hops_away_with_or_without_a_tree() {
    for first in [Role::Truck, Role::Post] {
        let nodes = 2000;
        let mut mesh = Mesh::new([vec![first], vec![Role::Truck; nodes as usize - 1]].concat());
        (1..nodes).for_each(|node| mesh.toggle(node - 1, node, 400));
        mesh.run_for(60);
        mesh.look_up(0, nodes - 1, true);
        mesh.run_for(240);
        assert!(mesh.leads(0, nodes - 1), "from a {first:?}");
    }
}

#[test]
fn a_lookup_crosses_a_link_that_comes_just_after_it() {
    let mut mesh = convoy(6);
    mesh.toggle(2, 3, 400);
    mesh.look_up(0, 11, true);
    mesh.run_for(5);
    mesh.toggle(8, 9, 8000);
    mesh.run_for(1);
    assert!(mesh.leads(0, 11));
}

#[test]
fn a_lookup_on_a_beat_enters_an_island_by_another_sensor_if_the_first_has_silently_gone() {
    let mut mesh = Mesh::new([vec![Role::Truck; 2], vec![Role::Sensor; 3]].concat());
    [(0, 2), (0, 3), (2, 3), (3, 1), (2, 1), (1, 4)].into_iter().for_each(|(a, b)| mesh.toggle(a, b, 8000));
    mesh.run_for(59);
    mesh.routers[0].seek(NodeId(4), false, Demand::Spare, mesh.now);
    for _ in 0..400 {
        mesh.tick(|| false);
    }
    assert!(mesh.in_flight[&(0, 2)].len() == 1 && mesh.in_flight[&(0, 3)].is_empty(), "it should try sensor 2 only");
    mesh.toggle(0, 2, 8000);
    mesh.run_for(1);
    assert!(mesh.leads(0, 4));
}

#[test]
fn a_refresh_for_an_unknown_destination_leaves_nothing_to_remember() {
    let (peer, mut router) = (NodeId(2), Router::new(NodeId(1), Role::Sensor, 0));
    router.meet(peer, Role::Sensor, 8000);
    router.take_talkative();
    let refresh = Gossip::Refresh { destination: NodeId(3), serial: Default::default(), hops_left: 1 };
    router.hear(peer, refresh, Instant::ZERO);
    assert!(router.take_talkative().is_empty());
}

/// A square of sensors, each linked to the eight around it, under a line of trucks that is numbered first.
///
/// Each truck touches every third sensor of one row in three, so some truck knows each sensor.
fn field(side: u32) -> Mesh {
    let trucks = side / 3;
    let mut mesh = Mesh::new([vec![Role::Truck; trucks as usize], vec![Role::Sensor; (side * side) as usize]].concat());
    let at = |row: u32, column: u32| trucks + row * side + column;
    for (row, column) in (0..side).flat_map(|row| (0..side).map(move |column| (row, column))) {
        let onward = [(row, column + 1), (row + 1, column.wrapping_sub(1)), (row + 1, column), (row + 1, column + 1)];
        for (other_row, other_column) in onward.into_iter().filter(|&(row, column)| row < side && column < side) {
            mesh.toggle(at(row, column), at(other_row, other_column), 8000);
        }
        if row % 3 == 1 && column % 3 == 1 {
            mesh.toggle(row / 3, at(row, column), 8000);
        }
    }
    (1..trucks).for_each(|truck| mesh.toggle(truck - 1, truck, 400));
    mesh.run_for(3);
    mesh
}

#[test]
fn many_lookups_at_once_do_not_each_cross_the_mesh() {
    let mut mesh = field(18);
    let (before, links) = (mesh.heard, mesh.in_flight.len() / 2);
    let pairs = || (6..106).map(|seeker| (seeker, seeker + 220));
    pairs().for_each(|(seeker, destination)| mesh.look_up(seeker, destination, false));
    mesh.run_for(5);
    assert!(pairs().all(|(seeker, destination)| mesh.leads(seeker, destination)));
    assert!(mesh.heard - before < 40 * links, "{} records on {links} links", mesh.heard - before);
}

#[test]
fn a_lookup_on_a_beat_that_the_hubs_can_answer_stays_among_them() {
    let mut mesh = field(18);
    let before = mesh.heard;
    mesh.routers[6].seek(NodeId(320), false, Demand::Spare, mesh.now);
    mesh.run_for(60);
    assert!(mesh.leads(6, 320));
    assert!(mesh.heard - before < 30, "{} records", mesh.heard - before);
}

#[test]
fn the_answers_to_many_lookups_travel_together() {
    let mut mesh = Mesh::new([vec![Role::Truck; 20], vec![Role::Sensor; 200]].concat());
    (1..20).for_each(|truck| mesh.toggle(truck - 1, truck, 400));
    (20..220).for_each(|sensor| mesh.routers[0].seek(NodeId(sensor), false, Demand::Spare, Instant::ZERO));
    mesh.run_for(15);
    (20..220).for_each(|sensor| mesh.toggle(19, sensor, 8000));
    mesh.run_for(1);
    let before = mesh.heard;
    mesh.run_for(5);
    assert!((20..220).all(|sensor| mesh.leads(0, sensor)));
    assert!(mesh.heard - before < 100, "{} records for 200 answers over 19 hops", mesh.heard - before);
}

#[test]
fn a_lookup_grows_old_while_it_waits_for_a_link() {
    let sent_after = |seconds| {
        let (peer, mut router) = (NodeId(2), Router::new(NodeId(1), Role::Truck, 0));
        router.meet(peer, Role::Truck, 400);
        router.next_advice(peer);
        router.seek(NodeId(3), false, Demand::Spare, Instant::ZERO);
        let mut now = Instant::ZERO;
        for _ in 0..2 {
            now = router.deadline().unwrap();
            router.handle_timeout(now, |_| true);
        }
        router.next_gossip(peer, now + Duration::from_secs(seconds))
    };
    assert!(matches!(sent_after(10), Some(Gossip::Lookup(Lookup { life_ms: ..15_000, .. }))));
    assert_eq!(sent_after(30), None);
}

#[test]
fn a_neighbour_that_once_asked_for_a_destination_is_asked_for_it_later() {
    let mut mesh = Mesh::new(vec![Role::Truck, Role::Truck, Role::Sensor]);
    mesh.toggle(0, 1, 8000);
    mesh.look_up(1, 2, false);
    mesh.run_for(10);
    mesh.toggle(1, 2, 8000);
    mesh.run_for(1);
    mesh.look_up(0, 2, false);
    mesh.run_for(3);
    assert!(mesh.leads(0, 2));
}

#[test]
fn an_answer_finds_its_way_back_though_the_link_that_its_lookup_took_has_gone() {
    for gone_before_the_answer in [true, false] {
        let mut mesh = Mesh::new([vec![Role::Post], vec![Role::Truck; 5]].concat());
        [(0, 1), (0, 2), (1, 3), (3, 4), (4, 5)].into_iter().for_each(|(a, b)| mesh.toggle(a, b, 8000));
        mesh.run_for(1);
        mesh.look_up(0, 5, true);
        // The lookup is held up on its way to 4, or its answer on the way from 3, until it no longer stands anywhere.
        let slow = if gone_before_the_answer { (3, 4) } else { (3, 1) };
        let mut held = VecDeque::new();
        for _ in 0..900 {
            mesh.tick(|| false);
            held.append(mesh.in_flight.get_mut(&slow).unwrap());
            mesh.deliver_all();
        }
        mesh.toggle(1, 3, 8000);
        mesh.toggle(2, 3, 8000);
        mesh.in_flight.get_mut(&slow).into_iter().for_each(|queue| queue.append(&mut held));
        mesh.run_for(2);
        assert!(mesh.leads(0, 5), "{gone_before_the_answer}");
    }
}

#[test]
fn a_cost_that_keeps_changing_is_told_less_and_less_often_and_then_at_once_again() {
    let mut mesh = Mesh::new([vec![Role::Post], vec![Role::Truck; 2]].concat());
    (0..2).for_each(|node| mesh.toggle(node, node + 1, 8000));
    mesh.run_for(1);
    let before = mesh.heard;
    for step in 0..600 {
        mesh.routers[1].meet(NodeId(POST), Role::Post, [8000, 12_000, 12_000][step % 3]);
        (0..10).for_each(|_| mesh.tick(|| true));
    }
    assert!(mesh.heard - before < 25, "{} adverts for 400 changes in a minute", mesh.heard - before);

    mesh.run_for(60);
    mesh.routers[1].meet(NodeId(POST), Role::Post, 18_000);
    (0..20).for_each(|_| mesh.tick(|| true));
    assert_eq!(mesh.routers[2].route(NodeId(POST)).map(|hop| hop.cost), Some(188 + 88));
}

#[test]
fn an_owed_destination_is_looked_up_again_in_time_if_the_first_lookups_are_lost_together() {
    let mut mesh = convoy(6);
    mesh.toggle(2, 3, 400);
    mesh.run_for(12);
    mesh.look_up(0, 11, true);
    mesh.run_for(14);
    mesh.toggle(2, 3, 400);
    mesh.run_for(8);
    assert!(mesh.leads(0, 11));
}

#[test]
fn every_absent_device_is_looked_up_however_many_there_are() {
    for (absent, within_s) in [(4200, 5), (17_000, 400)] {
        let (truck, mut post) = (NodeId(1), Router::new(NodeId(POST), Role::Post, 0));
        post.meet(truck, Role::Truck, 400);
        let mut unasked: BTreeSet<_> = (2..2 + absent).map(NodeId).collect();
        unasked.iter().for_each(|&device| post.seek(device, false, Demand::Owed, Instant::ZERO));
        for now in (0..within_s * 4).map(|quarter| Instant::ZERO + Duration::from_millis(250 * quarter)) {
            post.handle_timeout(now, |_| true);
            while let Some(gossip) = post.next_gossip(truck, now) {
                let Gossip::Lookup(lookup) = gossip else { continue };
                lookup.wanted.iter().flat_map(|(_, nodes)| &nodes.0).for_each(|device| _ = unasked.remove(device));
            }
        }
        assert_eq!(unasked.len(), 0, "of {absent}");
    }
}

/// A post, then sensors in a line. The links from `first_narrow` on are narrow.
fn line_into_narrows(sensors: u32, first_narrow: u32) -> Mesh {
    let mut mesh = Mesh::new([vec![Role::Post], vec![Role::Sensor; sensors as usize]].concat());
    (0..sensors).for_each(|node| mesh.toggle(node, node + 1, 8000));
    for (from, to) in (first_narrow..sensors).flat_map(|node| [(node, node + 1), (node + 1, node)]) {
        mesh.routers[from as usize].set_pace(NodeId(to), Pace { is_narrow: true, ..Pace::default() });
    }
    mesh.run_for(60);
    mesh
}

#[test]
fn a_narrow_link_carries_the_way_to_the_post_and_no_news_of_other_sensors() {
    let mesh = line_into_narrows(20, 0);
    assert!(mesh.leads(20, POST));
    assert!(mesh.heard <= 3 * 20, "{} records", mesh.heard);
}

#[test]
fn a_device_beyond_a_narrow_link_is_found_however_far_off_that_link_is() {
    for first_narrow in 0..4 {
        let mut mesh = line_into_narrows(6, first_narrow);
        assert!(!mesh.leads(POST, 6) && mesh.routers.iter().all(|router| !router.knows_whole_island()));
        mesh.look_up(POST, 6, true);
        mesh.run_for(3);
        assert!(mesh.leads(POST, 6), "from link {first_narrow}");
    }
}

#[test]
fn and_so_is_one_beyond_a_link_that_only_its_far_end_takes_for_narrow() {
    let mut mesh = line_into_narrows(3, 1);
    mesh.routers[1].set_pace(NodeId(POST), Pace { is_narrow: true, may_seem_wide: true, ..Pace::default() });
    mesh.run_for(60);
    mesh.look_up(POST, 3, true);
    mesh.run_for(3);
    assert!(mesh.leads(POST, 3));
}

#[test]
fn a_sensor_that_comes_and_goes_costs_no_more_than_the_budget_allows_but_a_post_is_told_of_at_once() {
    let mut mesh = Mesh::new(vec![Role::Post, Role::Sensor, Role::Sensor]);
    let (listener, rest) = (NodeId(9), Duration::from_secs(10));
    mesh.routers[1].meet(listener, Role::Sensor, 8000);
    mesh.routers[1].set_pace(listener, Pace { lesser: rest, pressing: rest, ..Pace::default() });
    let mut told_after_toggling = |node| {
        mesh.toggle(1, node, 8000);
        mesh.run_for(1);
        std::iter::from_fn(|| mesh.routers[1].next_advice(listener)).count()
    };
    let records: usize = (0..63).map(|_| told_after_toggling(2)).sum();
    assert!(records <= 7, "{records} records");
    assert!(told_after_toggling(POST) > 0);
}

#[test]
fn a_lookup_waits_for_the_budget_and_then_has_its_turn_whatever_was_spent_since() {
    let mut mesh = line_into_narrows(6, 0);
    let pace = |lookups_at| Pace { is_narrow: true, lookups_at, ..Pace::default() };
    mesh.routers[0].set_pace(NodeId(1), pace(mesh.now + Duration::from_secs(5)));
    mesh.look_up(POST, 6, true);
    mesh.run_for(4);
    assert!(!mesh.leads(POST, 6));
    mesh.routers[0].set_pace(NodeId(1), pace(mesh.now + Duration::from_secs(60)));
    mesh.run_for(3);
    assert!(mesh.leads(POST, 6));
}

#[test]
fn a_copy_whose_issuer_was_heard_to_look_waits_for_the_whole_minute() {
    let records_by_half_a_minute = |has_looked: bool| {
        let mut mesh = line_into_narrows(6, 0);
        mesh.run_for(50);
        if has_looked {
            mesh.routers[0].seek(NodeId(99), false, Demand::Spare, mesh.now);
        }
        mesh.run_for(15);
        mesh.heard = 0;
        mesh.routers[3].seek(NodeId(99), false, Demand::Backup, mesh.now);
        mesh.run_for(25);
        mesh.heard
    };
    assert_eq!(records_by_half_a_minute(true), 0);
    assert!(records_by_half_a_minute(false) > 0);
}

#[test]
fn a_post_that_was_alone_looks_for_its_devices_as_soon_as_it_has_company() {
    let mut mesh = Mesh::new(vec![Role::Post, Role::Truck, Role::Truck, Role::Sensor]);
    mesh.toggle(1, 2, 400);
    mesh.toggle(2, 3, 400);
    mesh.look_up(0, 3, true);
    mesh.run_for(90);
    mesh.toggle(0, 1, 400);
    mesh.run_for(2);
    assert!(mesh.leads(0, 3));
}

#[test]
fn a_hub_that_knows_thousands_of_sensors_still_learns_a_post_and_a_new_neighbour() {
    let (mut hub, now) = (Router::new(NodeId(1), Role::Truck, 0), Instant::ZERO);
    let newcomers = (10..8300).map(|node| (node, Role::Sensor)).chain([(POST, Role::Post)]);
    for (node, role) in newcomers {
        let mut newcomer = Router::new(NodeId(node), role, 0);
        newcomer.meet(NodeId(1), Role::Truck, 1000);
        hub.meet(NodeId(node), role, 1000);
        std::iter::from_fn(|| newcomer.next_gossip(NodeId(1), now)).for_each(|it| hub.hear(NodeId(node), it, now));
    }
    hub.settle(now);
    assert_eq!([POST, 8299].map(|node| hub.route(NodeId(node)).map(|hop| hop.via.0)), [Some(POST), Some(8299)]);
}
