//! Seeded random meshes in which no path is ever whole between the post's side and the far side.

use embermesh_bundle::Role;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::*;

const SEEDS: u64 = 100;
/// Many times what a file waits before it goes without a share.
const PLAYED_FOR_S: f64 = 4.0 * 3600.0;

struct World {
    dice: ChaCha8Rng,
    roles: Vec<Role>,
    lasting: Links,
    /// Each round brings these up, one set after another.
    turns: Vec<Links>,
}

impl World {
    fn add(&mut self, role: Role) -> u32 {
        self.roles.push(role);
        self.roles.len() as u32
    }

    /// A random tree of `first` and up to `most` more sensors.
    fn island(&mut self, first: u32, most: usize) -> Vec<u32> {
        let mut nodes = vec![first];
        for _ in 0..self.dice.random_range(0..=most) {
            let link = (self.pick(&nodes), self.add(Role::Sensor));
            self.lasting.push(link);
            nodes.push(link.1);
        }
        nodes
    }

    fn far_island(&mut self, most: usize) -> Vec<u32> {
        let first = self.add(Role::Sensor);
        self.island(first, most)
    }

    fn pick(&mut self, nodes: &[u32]) -> u32 {
        *nodes.choose(&mut self.dice).unwrap()
    }

    fn visit(&mut self, carrier: u32, place: &[u32]) {
        let stop = self.pick(place);
        self.turns.push(vec![(carrier, stop)]);
    }
}

/// Lays out a mesh, and returns the nodes that are to exchange messages with the post.
type Shape = fn(&mut World) -> Vec<u32>;

/// One drone calls at the post's island and at some others, on which a truck may be parked.
fn islands(world: &mut World) -> Vec<u32> {
    let (drone, home) = (world.add(Role::Drone), world.island(POST, 4));
    world.visit(drone, &home);
    let mut far = Vec::new();
    for _ in 0..world.dice.random_range(1..=3) {
        let mut island = world.far_island(7);
        world.visit(drone, &island);
        if world.dice.random_bool(0.3) {
            let link = (world.pick(&island), world.add(Role::Truck));
            world.lasting.push(link);
            island.push(link.1);
        }
        far.extend(island);
    }
    far
}

/// Carriers hand over to one another, from the post's island to a far one.
fn ferries(world: &mut World) -> Vec<u32> {
    let mut last = world.island(POST, 3);
    for _ in 0..world.dice.random_range(1..=3) {
        let role = *[Role::Drone, Role::Truck].choose(&mut world.dice).unwrap();
        let carrier = world.add(role);
        world.visit(carrier, &last);
        last = vec![carrier];
    }
    let far = world.far_island(5);
    world.visit(last[0], &far);
    [far, last].concat()
}

/// Every other link of a line is jammed, by turns.
fn chain_of(role: Role, world: &mut World) -> Vec<u32> {
    let nodes: Vec<_> = (0..world.dice.random_range(2..=7)).map(|_| world.add(role)).collect();
    let (even, odd) = line([POST].into_iter().chain(nodes.clone())).into_iter().partition(|(a, _)| a % 2 == 0);
    world.turns = vec![even, odd];
    nodes
}

/// The same, with an island in the place of each node.
fn chain_of_islands(world: &mut World) -> Vec<u32> {
    let (mut last, mut far) = (world.island(POST, 3), Vec::new());
    world.turns = vec![Vec::new(); 2];
    for index in 0..world.dice.random_range(2..=4) {
        let next = world.far_island(3);
        let link = (world.pick(&last), world.pick(&next));
        world.turns[index % 2].push(link);
        far.extend(&next);
        last = next;
    }
    far
}

/// The same, with trucks parked by some of the sensors.
fn chain_with_parked_trucks(world: &mut World) -> Vec<u32> {
    let mut far = chain_of_islands(world);
    for _ in 0..world.dice.random_range(1..=2) {
        let link = (world.pick(&far), world.add(Role::Truck));
        world.lasting.push(link);
        far.push(link.1);
    }
    far
}

/// The same, with a drone that keeps calling at one sensor and goes nowhere else.
fn chain_with_a_useless_drone(world: &mut World) -> Vec<u32> {
    let (far, drone) = (chain_of_islands(world), world.add(Role::Drone));
    world.visit(drone, &far);
    far
}

/// Two carriers never meet, but call at the same island.
fn relay_island(world: &mut World) -> Vec<u32> {
    let places = [world.island(POST, 3), world.far_island(4), world.far_island(4)];
    for ends in places.windows(2) {
        let drone = world.add(Role::Drone);
        ends.iter().for_each(|place| world.visit(drone, place));
    }
    places[2].clone()
}

fn play(shape: Shape, seed: u64) -> Vec<String> {
    let dice = ChaCha8Rng::seed_from_u64(seed);
    let mut world = World { dice, roles: vec![Role::Post], lasting: Vec::new(), turns: Vec::new() };
    let far = shape(&mut world);
    let mut mesh = Harness::unpacked(&world.roles);
    connect(&mut mesh, &world.lasting);
    let at_first = if world.dice.random() { world.turns.concat() } else { Vec::new() };
    contact(&mut mesh, &at_first, 20.0, 40.0);

    let mut ids = Vec::new();
    for (inward, outward) in [(Class::Alert, Class::Task), (Class::Reading, Class::Reading), (Class::Bulk, Class::Bulk)]
    {
        ids.push(send(&mut mesh, world.pick(&far), POST, inward));
        ids.push(send(&mut mesh, POST, world.pick(&far), outward));
    }
    mesh.run_for(world.dice.random_range(0.0..30.0));
    let (up_s, down_s) = (world.dice.random_range(4.0..40.0), world.dice.random_range(10.0..60.0));
    let rounds = PLAYED_FOR_S / ((up_s + down_s) * world.turns.len() as f64);
    after_rounds(&mut mesh, &ids, rounds as u32, |mesh| {
        world.turns.iter().for_each(|links| contact(mesh, links, up_s, down_s));
    })
}

fn check(shape: Shape) {
    let played = (0..SEEDS).into_par_iter().map(|seed| (seed, play(shape, seed)));
    let failed: Vec<_> = played.filter(|(_, left)| !left.is_empty()).map(|one| format!("{one:?}")).collect();
    assert!(failed.is_empty(), "{} seeds left something waiting:\n{}", failed.len(), failed.join("\n"));
}

#[test]
fn nothing_is_stranded_on_islands() {
    check(islands);
}

#[test]
fn nothing_is_stranded_between_ferries() {
    check(ferries);
}

#[test]
fn nothing_is_stranded_on_a_chain_of_sensors() {
    check(|world| chain_of(Role::Sensor, world));
}

#[test]
fn nothing_is_stranded_on_a_chain_of_trucks() {
    check(|world| chain_of(Role::Truck, world));
}

#[test]
fn nothing_is_stranded_on_a_chain_of_islands() {
    check(chain_of_islands);
}

#[test]
fn nothing_is_stranded_on_a_chain_with_parked_trucks() {
    check(chain_with_parked_trucks);
}

#[test]
fn nothing_is_stranded_on_a_chain_that_a_useless_drone_calls_at() {
    check(chain_with_a_useless_drone);
}

#[test]
fn nothing_is_stranded_between_carriers_that_only_share_an_island() {
    check(relay_island);
}
