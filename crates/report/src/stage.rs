//! Where the replay draws each node in each frame.

use std::collections::BTreeSet;
use std::ops::Range;

use embermesh_lab::Script;
use embermesh_workload::{Point, Scene};

use crate::frames::Frames;
use crate::layout;

/// Layouts are scaled up to survive being rounded to whole numbers, as metres do.
const UNITS_PER_EDGE: f64 = 100.0;
/// A carrier with no more fixed neighbours than this, over the whole run, may as well stand still.
const FEW_NEIGHBOURS: usize = 3;

/// A node's place in every frame, or its one place if it never moves.
pub type Path = Vec<Point>;

pub fn paths(script: &Script, frames: Frames) -> Vec<Path> {
    match &script.workload.scene {
        Some(scene) => from_scene(script, scene, frames),
        None => from_contacts(script, frames),
    }
}

/// Nodes that the scene leaves out stand in a row below it.
fn from_scene(script: &Script, scene: &Scene, frames: Frames) -> Vec<Path> {
    let mut paths = vec![Path::new(); script.workload.nodes.len()];
    for track in scene.tracks.iter().filter(|track| script.node(track.node).is_some()) {
        let shown = if track.fixes.len() > 1 { frames.count } else { 1 };
        paths[script.index_of(track.node)] =
            frames.times().take(shown).filter_map(|at_s| track.place_at(at_s)).collect();
    }
    let extreme = |axis: usize, pick: fn(f64, f64) -> f64| {
        paths.iter().flatten().map(|place| place[axis]).reduce(pick).unwrap_or(0.0)
    };
    let (west, south) = (extreme(0, f64::min), extreme(1, f64::min));
    let width = (extreme(0, f64::max) - west).max(UNITS_PER_EDGE);
    let unplaced = paths.iter().filter(|path| path.is_empty()).count() as f64;
    for (rank, path) in paths.iter_mut().filter(|path| path.is_empty()).enumerate() {
        path.push([west + width * (rank as f64 + 0.5) / unplaced, south - width / 10.0]);
    }
    paths
}

/// Fixed nodes stay where the layout puts them, and carriers travel to the fixed nodes that they hear.
fn from_contacts(script: &Script, frames: Frames) -> Vec<Path> {
    let nodes = &script.workload.nodes;
    let homes: Vec<Point> =
        layout::from_contacts(script).into_iter().map(|home| home.map(|x| x * UNITS_PER_EDGE)).collect();
    let mut visits = vec![Vec::new(); nodes.len()];
    for contact in &script.workload.contacts {
        let (a, b) = (script.index_of(contact.a), script.index_of(contact.b));
        for (carrier, fixed) in [(a, b), (b, a)] {
            if nodes[carrier].role.is_carrier() && !nodes[fixed].role.is_carrier() {
                visits[carrier].push((fixed, frames.during(contact.start_s, contact.end_s)));
            }
        }
    }
    let path = |(visits, &home): (Vec<(usize, Range<usize>)>, &Point)| {
        if visits.iter().map(|(fixed, _)| fixed).collect::<BTreeSet<_>>().len() <= FEW_NEIGHBOURS {
            return vec![home];
        }
        let mut heard = vec![Vec::new(); frames.count];
        for (fixed, during) in visits {
            during.for_each(|frame| heard[frame].push(homes[fixed]));
        }
        glide(&heard, home)
    };
    visits.into_iter().zip(&homes).map(path).collect()
}

/// Stands amid what is heard in each frame, moves straight across the silences, and rounds off the corners.
fn glide(heard: &[Vec<Point>], home: Point) -> Path {
    const SMOOTHING_FRAMES: usize = 2;
    let known: Vec<(usize, Point)> = heard
        .iter()
        .enumerate()
        .filter(|(_, places)| !places.is_empty())
        .map(|(frame, places)| (frame, centre(places)))
        .collect();
    let place = |frame: usize| {
        let next = known.partition_point(|&(at, _)| at < frame);
        match (next.checked_sub(1).map(|last| known[last]), known.get(next).copied()) {
            (Some((left, from)), Some((arrives, to))) => {
                let share = (frame - left) as f64 / (arrives - left) as f64;
                [0, 1].map(|axis| from[axis] + (to[axis] - from[axis]) * share)
            }
            (before, after) => before.or(after).map_or(home, |(_, place)| place),
        }
    };
    let rough: Path = (0..heard.len()).map(place).collect();
    let window = |frame: usize| frame.saturating_sub(SMOOTHING_FRAMES)..rough.len().min(frame + SMOOTHING_FRAMES + 1);
    (0..rough.len()).map(|frame| centre(&rough[window(frame)])).collect()
}

fn centre(places: &[Point]) -> Point {
    [0, 1].map(|axis| places.iter().map(|place| place[axis]).sum::<f64>() / places.len() as f64)
}
