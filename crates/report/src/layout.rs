//! Draws a map from who meets whom, for workloads that give no places.
//!
//! Distances on the page are fitted to distances in the contact graph by stochastic gradient descent
//! (Zheng, Pawar and Goodman, 2019). Each node is fitted only to its neighbours and to a few landmarks,
//! so the cost is linear in the size of the mesh.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, HashMap};

use embermesh_lab::Script;
use embermesh_workload::Point;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const LANDMARKS: usize = 40;
const ROUNDS: i32 = 30;
/// The length of an edge, for a pair that is together most of the time and for one that only meets.
const STEADY: u32 = 1;
const PASSING: u32 = 10;
/// How close two nodes may be drawn, in steady edges.
const ELBOW_ROOM: f64 = 0.7;

/// For each node, its neighbours and the length of the edge to each.
type Graph = Vec<Vec<(usize, u32)>>;

/// Two nodes, and how far apart they should be.
type Term = (usize, usize, f64);

pub fn from_contacts(script: &Script) -> Vec<Point> {
    let graph = contact_graph(script);
    let mut terms = landmark_terms(&graph);
    for (a, edges) in graph.iter().enumerate() {
        terms.extend(
            edges.iter().filter(|&&(b, length)| a < b && length == STEADY).map(|&(b, _)| (a, b, STEADY.into())),
        );
    }

    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut places: Vec<Point> = graph.iter().map(|_| random.random()).collect();
    let first_step = terms.iter().map(|term| term.2).fold(1.0, f64::max).powi(2);
    terms.shuffle(&mut random);
    for round in 0..ROUNDS {
        let step = first_step * (0.1 / first_step).powf(f64::from(round) / f64::from(ROUNDS - 1));
        for &(a, b, length) in &terms {
            pull(&mut places, (a, b, length), (step / (length * length)).min(1.0));
        }
    }
    (0..ROUNDS).for_each(|_| make_elbow_room(&mut places));
    turn_to_landscape(&mut places);
    places
}

fn contact_graph(script: &Script) -> Graph {
    let workload = &script.workload;
    let mut together_s: BTreeMap<(usize, usize), f64> = BTreeMap::new();
    for contact in &workload.contacts {
        let (a, b) = (script.index_of(contact.a), script.index_of(contact.b));
        *together_s.entry((a.min(b), a.max(b))).or_default() += contact.end_s - contact.start_s;
    }
    let mut graph = vec![Vec::new(); workload.nodes.len()];
    for ((a, b), together_s) in together_s {
        let length = if together_s > workload.duration_s / 3.0 { STEADY } else { PASSING };
        graph[a].push((b, length));
        graph[b].push((a, length));
    }
    graph
}

/// Each landmark is the node farthest from those before it.
fn landmark_terms(graph: &Graph) -> Vec<Term> {
    let mut terms = Vec::new();
    let mut to_nearest = vec![u32::MAX; graph.len()];
    for _ in 0..LANDMARKS.min(graph.len()) {
        let landmark = (0..graph.len()).max_by_key(|&node| to_nearest[node]).unwrap_or(0);
        let distances = distances_from(graph, landmark);
        let unreachable = distances.iter().flatten().max().map_or(0, |farthest| farthest + PASSING);
        for (node, distance) in distances.into_iter().enumerate() {
            to_nearest[node] = to_nearest[node].min(distance.unwrap_or(unreachable));
            if node != landmark {
                terms.push((landmark, node, distance.unwrap_or(unreachable).into()));
            }
        }
    }
    terms
}

fn distances_from(graph: &Graph, start: usize) -> Vec<Option<u32>> {
    let mut distances = vec![None; graph.len()];
    let mut frontier = BinaryHeap::from([Reverse((0, start))]);
    while let Some(Reverse((distance, node))) = frontier.pop() {
        if distances[node].is_none() {
            distances[node] = Some(distance);
            let onward = graph[node].iter().filter(|&&(next, _)| distances[next].is_none());
            frontier.extend(onward.map(|&(next, length)| Reverse((distance + length, next))));
        }
    }
    distances
}

/// Moves both nodes a share of the way to being the right distance apart.
fn pull(places: &mut [Point], (a, b, length): Term, share: f64) {
    let apart = [places[a][0] - places[b][0], places[a][1] - places[b][1]];
    let distance = (apart[0] * apart[0] + apart[1] * apart[1]).sqrt().max(1e-9);
    for axis in 0..2 {
        let shift = share * (distance - length) / 2.0 * apart[axis] / distance;
        places[a][axis] -= shift;
        places[b][axis] += shift;
    }
}

/// Nodes that meet the same carriers are equally far from everything, and would be drawn on one spot.
fn make_elbow_room(places: &mut [Point]) {
    const MOST_COMPARED: usize = 16;
    let mut cells: HashMap<[i32; 2], Vec<usize>> = HashMap::new();
    for a in 0..places.len() {
        let [x, y] = places[a].map(|along| (along / ELBOW_ROOM).floor() as i32);
        let around = (-1..=1).flat_map(|dx| (-1..=1).map(move |dy| [x + dx, y + dy]));
        for &b in around.filter_map(|cell| cells.get(&cell)).flat_map(|cell| cell.iter().rev().take(MOST_COMPARED)) {
            if (places[a][0] - places[b][0]).hypot(places[a][1] - places[b][1]) < ELBOW_ROOM {
                pull(places, (a, b, ELBOW_ROOM), 1.0);
            }
        }
        cells.entry([x, y]).or_default().push(a);
    }
}

/// Lays the longest axis across the page.
fn turn_to_landscape(places: &mut [Point]) {
    let mean = |of: &dyn Fn(&Point) -> f64| places.iter().map(of).sum::<f64>() / places.len() as f64;
    let (x, y) = (mean(&|p| p[0]), mean(&|p| p[1]));
    let lean = mean(&|p| 2.0 * (p[0] - x) * (p[1] - y)).atan2(mean(&|p| (p[0] - x).powi(2) - (p[1] - y).powi(2)));
    let (sin, cos) = (lean / 2.0).sin_cos();
    places.iter_mut().for_each(|place| *place = [place[0] * cos + place[1] * sin, place[1] * cos - place[0] * sin]);
}
