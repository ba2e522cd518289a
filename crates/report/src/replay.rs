//! The data that `assets/replay.js` plays.
//!
//! A run is sampled in a bounded number of frames, so the page's size depends little on its length.

use std::collections::BTreeMap;
use std::io::Write;
use std::ops::Range;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use embermesh_bundle::{Class, NodeId, Role};
use embermesh_lab::check::Life;
use embermesh_lab::{RealWaits, Script};
use embermesh_workload::{FaultKind, Jammer, Message, Point, Workload};
use flate2::Compression;
use flate2::write::GzEncoder;
use serde::Serialize;

use crate::frames::{Frames, Tally};
use crate::places::Places;
use crate::units::{count, percent, wait};
use crate::{Run, awake, stage};

const MOST_FRAMES: usize = 900;
const FEWEST_FRAMES: usize = 30;
const MOST_NODE_FRAMES: usize = 2_500_000;
const MOST_LINK_SPELLS: usize = 400_000;
/// From this loss on, a link is drawn as poor.
const POOR_LOSS: f64 = 0.2;
/// Backlogs are shown in steps of a factor of four: 0, 1 to 3, 4 to 15, and so on up to this.
const TOP_LEVEL: u32 = 5;
const TASK_WAITS: u32 = 8;

/// Nodes are named by their index in `nodes`.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Replay<'a> {
    frames: usize,
    step_s: f64,
    /// Whether places are real, in metres.
    to_scale: bool,
    nodes: Vec<Actor>,
    links: Vec<Link>,
    faults: Vec<Outage>,
    ridges: &'a [Vec<Point>],
    jammers: Vec<Jamming>,
    areas: Vec<(&'a str, &'a [Point])>,
    /// For each kind, by node.
    waits: BTreeMap<Class, Vec<Option<Waited>>>,
    /// By node. It is empty unless the sensors sleep.
    awake: Vec<Option<Waited>>,
    /// By frame, over the whole mesh.
    waiting: Vec<u32>,
    delivered: Vec<u32>,
}

#[derive(Serialize)]
struct Actor {
    id: NodeId,
    role: Role,
    /// x, y, x, y and so on, each as a step from the last.
    path: Vec<i32>,
    /// A character for each frame: `0` plus the backlog's level, plus [`TASK_WAITS`] if a task waits for this node.
    states: String,
}

/// Two nodes, whether the link is poor, and the lengths in frames of its spells down, up, down and so on.
#[derive(Serialize)]
struct Link(usize, usize, bool, Vec<usize>);

/// The level of its colour, whether any message arrived, and the figures in words.
#[derive(Serialize)]
struct Waited(usize, bool, String);

#[derive(Serialize)]
struct Outage {
    node: usize,
    frames: Range<usize>,
    name: &'static str,
    /// The node neither sends nor hears.
    silent: bool,
}

#[derive(Serialize)]
struct Jamming {
    centre: Point,
    radius: f64,
    spells: Vec<usize>,
}

/// JSON, compressed with gzip, in base 64.
pub fn packed(run: &Run, places: &[Places]) -> String {
    let json = serde_json::to_vec(&Replay::of(run, places)).expect("the replay is plain data");
    let mut gzip = GzEncoder::new(Vec::new(), Compression::new(4));
    BASE64.encode(gzip.write_all(&json).and_then(|()| gzip.finish()).expect("writing to memory cannot fail"))
}

/// The frames in which a message has been accepted and is neither done nor expired.
pub fn waits_during(frames: Frames, sent: &Message, life: &Life, done_s: f64) -> Range<usize> {
    frames.during(life.accepted_s, done_s.min(life.accepted_s + sent.lifetime_s))
}

impl<'a> Replay<'a> {
    fn of(run @ &Run { script, summary, .. }: &Run<'a>, places: &[Places]) -> Self {
        let workload = &script.workload;
        let frames = affordable_frames(workload);
        let (mut waiting, mut delivered) = (Tally::new(frames), Tally::new(frames));
        let mut backlogs = vec![Tally::new(frames); workload.nodes.len()];
        let mut tasks = backlogs.clone();
        for (sent, life) in workload.messages().zip(&summary.lives) {
            let during = waits_during(frames, &sent, life, life.delivered_s);
            waiting.add(during.clone());
            delivered.add(frames.during(life.delivered_s, f64::INFINITY));
            match sent.kind {
                Class::Task => tasks[script.index_of(sent.to)].add(during),
                _ => backlogs[script.index_of(sent.from)].add(during),
            }
        }

        let paths = stage::paths(script, frames);
        let actor = |index: usize| Actor {
            id: workload.nodes[index].id,
            role: workload.nodes[index].role,
            path: steps(&paths[index]),
            states: backlogs[index].counts().zip(tasks[index].counts()).map(state).collect(),
        };
        let jamming = |Jammer { centre, radius_m, bursts }: &Jammer| Jamming {
            centre: *centre,
            radius: *radius_m,
            spells: spells(bursts.iter().map(|&[start_s, end_s]| frames.during(start_s, end_s)).collect()),
        };
        Self {
            frames: frames.count,
            step_s: frames.step_s,
            to_scale: workload.scene.is_some(),
            nodes: (0..workload.nodes.len()).map(actor).collect(),
            links: links(script, frames),
            faults: outages(script, frames),
            ridges: workload.scene.as_ref().map_or(&[], |scene| &scene.ridges),
            jammers: workload.scene.iter().flat_map(|scene| &scene.jammers).map(jamming).collect(),
            areas: workload
                .scene
                .iter()
                .flat_map(|scene| &scene.areas)
                .map(|area| (&*area.name, &*area.outline))
                .collect(),
            waits: places.iter().map(|places| (places.kind, waits(places))).collect(),
            awake: workload.wake_every_s.map_or_else(Vec::new, |_| time_awake(run)),
            waiting: waiting.counts().collect(),
            delivered: delivered.counts().collect(),
        }
    }
}

fn waits(places: &Places) -> Vec<Option<Waited>> {
    let scale_s = places.scale_s();
    let shown = |&(_, RealWaits { due, delivered, p50, p99, .. })| {
        let [arrived, of] = [delivered, due].map(|number| count(number as u64));
        let words = format!("{arrived} of {of} delivered\np50 wait: {}\np99 wait: {}", wait(p50), wait(p99));
        (due > 0).then(|| Waited(scale_s.partition_point(|&mark| mark < p99.seconds), delivered > 0, words))
    };
    places.nodes.iter().map(shown).collect()
}

fn time_awake(run: &Run) -> Vec<Option<Waited>> {
    let shown = |share| {
        let level = awake::SCALE.partition_point(|&mark| mark < share);
        Waited(level, true, format!("awake for {} of the time", percent(share)))
    };
    awake::shares(run).into_iter().map(|share| share.map(shown)).collect()
}

/// With fewer frames, more of the brief contacts fall between two of them and cost nothing.
fn affordable_frames(workload: &Workload) -> Frames {
    let mut count = (MOST_NODE_FRAMES / workload.nodes.len().max(1)).clamp(FEWEST_FRAMES, MOST_FRAMES);
    loop {
        let frames = Frames::new(workload.duration_s, count);
        let seen = workload.contacts.iter().filter(|contact| !frames.during(contact.start_s, contact.end_s).is_empty());
        if count <= FEWEST_FRAMES || seen.count() <= MOST_LINK_SPELLS {
            return frames;
        }
        count = count * 3 / 4;
    }
}

fn state((backlog, tasks): (u32, u32)) -> char {
    let level = backlog.checked_ilog(4).map_or(0, |power| TOP_LEVEL.min(power + 1));
    char::from(b'0' + (level + TASK_WAITS * u32::from(tasks > 0)) as u8)
}

fn steps(path: &[Point]) -> Vec<i32> {
    let mut last = [0, 0];
    let step = |place: &Point| {
        let before = std::mem::replace(&mut last, place.map(|along| along.round() as i32));
        [last[0].wrapping_sub(before[0]), last[1].wrapping_sub(before[1])]
    };
    path.iter().flat_map(step).collect()
}

fn links(script: &Script, frames: Frames) -> Vec<Link> {
    let mut up: BTreeMap<_, Vec<Range<usize>>> = BTreeMap::new();
    for contact in &script.workload.contacts {
        let during = frames.during(contact.start_s, contact.end_s);
        if !during.is_empty() && contact.loss < 1.0 {
            let (a, b) = (script.index_of(contact.a), script.index_of(contact.b));
            up.entry((a.min(b), a.max(b), contact.loss >= POOR_LOSS)).or_default().push(during);
        }
    }
    up.into_iter().map(|((a, b, poor), ranges)| Link(a, b, poor, spells(ranges))).collect()
}

/// The lengths of the spells outside, inside, outside… some ranges, which may overlap.
fn spells(mut ranges: Vec<Range<usize>>) -> Vec<usize> {
    ranges.sort_by_key(|range| range.start);
    let (mut lengths, mut reached) = (Vec::new(), 0);
    for range in ranges.into_iter().filter(|range| !range.is_empty()) {
        match lengths.last_mut() {
            Some(inside) if range.start <= reached => *inside += range.end.saturating_sub(reached),
            _ => lengths.extend([range.start - reached, range.len()]),
        }
        reached = reached.max(range.end);
    }
    lengths
}

fn outages(script: &Script, frames: Frames) -> Vec<Outage> {
    let outages = script.workload.faults.iter().map(|fault| Outage {
        node: script.index_of(fault.node),
        frames: frames.during(fault.at_s, if fault.kind.ends() { fault.at_s + fault.for_s } else { f64::INFINITY }),
        name: fault.kind.name(),
        silent: !matches!(fault.kind, FaultKind::Clock | FaultKind::AppDown),
    });
    outages.filter(|outage| !outage.frames.is_empty()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overlapping_contacts_become_one_spell() {
        assert_eq!(spells(vec![9..12, 2..6, 3..4, 6..7, 8..8]), [2, 5, 2, 3]);
    }
}
