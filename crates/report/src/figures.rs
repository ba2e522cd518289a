//! The series behind the charts and the storage table.

use std::collections::BTreeMap;

use embermesh_bundle::{Class, Role};
use embermesh_lab::EventKind;
use embermesh_radio::WINDOW;

use crate::chart::{Axis, Chart, Line};
use crate::frames::{Frames, Tally};
use crate::replay::waits_during;
use crate::{Run, units};

const POINTS: usize = 300;
const BUSY_LIMIT: f64 = 0.9;

/// The share of the messages due that had arrived after each wait, and that could have.
pub fn waits(run: &Run, kind: Class) -> Chart {
    let messages = run.script.workload.messages().zip(&run.summary.lives);
    let due = messages.filter(|(sent, _)| sent.kind == kind && sent.at_s < run.summary.duration_s);
    let (actual, floor): (Vec<f64>, Vec<f64>) = due
        .map(|(sent, life)| {
            let in_time_s = if life.floor_s < life.accepted_s + sent.lifetime_s { life.floor_s } else { f64::INFINITY };
            (life.delivered_s - sent.at_s.max(0.0), in_time_s - sent.at_s.max(0.0))
        })
        .unzip();
    let longest_s = actual.iter().chain(&floor).copied().filter(|wait| wait.is_finite()).fold(0.0, f64::max);
    Chart {
        title: format!("{} delivered within a wait", plural(kind)),
        x: Axis::waits(longest_s),
        y: Axis::from_zero(1.0, units::percent),
        lines: against_floor(shares_within(actual), shares_within(floor)),
        follows_replay: false,
    }
}

/// Those that never arrive count in the whole, so the curve then stops short of the top.
fn shares_within(mut waits: Vec<f64>) -> Vec<[f64; 2]> {
    waits.sort_unstable_by(f64::total_cmp);
    let arrived = waits.partition_point(|wait| wait.is_finite());
    let ranks = (0..arrived).step_by(arrived / POINTS + 1).chain(arrived.checked_sub(1));
    let share = |count: usize| count as f64 / waits.len() as f64;
    let rises = ranks.flat_map(|rank| [[waits[rank], share(rank)], [waits[rank], share(rank + 1)]]);
    rises.chain((arrived > 0).then(|| [f64::INFINITY, share(arrived)])).collect()
}

pub fn backlog(run: &Run) -> Chart {
    let workload = &run.script.workload;
    let frames = Frames::new(workload.duration_s, POINTS);
    let (mut actual, mut floor) = (Tally::new(frames), Tally::new(frames));
    for (sent, life) in workload.messages().zip(&run.summary.lives) {
        actual.add(waits_during(frames, &sent, life, life.delivered_s));
        floor.add(waits_during(frames, &sent, life, life.floor_s));
    }
    let most = actual.counts().chain(floor.counts()).fold(6, u32::max);
    let points = |tally: Tally| frames.times().zip(tally.counts()).map(|(at_s, count)| [at_s, count.into()]).collect();
    Chart {
        title: "Messages waiting".to_owned(),
        x: Axis::clock(workload.duration_s),
        y: Axis::from_zero(most.into(), |count| units::count(count as u64)),
        lines: against_floor(points(actual), points(floor)),
        follows_replay: true,
    }
}

fn against_floor(actual: Vec<[f64; 2]>, floor: Vec<[f64; 2]>) -> Vec<Line> {
    vec![
        Line { name: "this run", style: "actual", points: actual },
        Line { name: "floor", style: "floor", points: floor },
    ]
}

/// The busiest radio and channel, and the bytes that all of them sent.
pub fn airtime(run: &Run) -> [Chart; 2] {
    let (duration_s, window_s) = (run.script.workload.duration_s, WINDOW.as_secs_f64());
    let step_s = window_s * (duration_s / window_s / POINTS as f64).ceil();
    let steps = (duration_s / step_s).ceil() as usize;
    let (mut busiest, mut channel, mut sent) = (vec![0f64; steps], vec![0f64; steps], vec![0.0; steps]);
    for row in run.record.air.iter().filter(|row| f64::from(row.start_s) < duration_s) {
        let step = (f64::from(row.start_s) / step_s) as usize;
        busiest[step] = busiest[step].max(row.busy_s / window_s);
        channel[step] = channel[step].max((row.busy_s + row.overheard_s) / window_s);
        sent[step] += row.sent_bytes as f64 / step_s.min(duration_s - step as f64 * step_s);
    }
    let stairs = |name, values: &[f64]| {
        let treads =
            (0..).zip(values).flat_map(|(step, &value)| [step, step + 1].map(|edge| [f64::from(edge) * step_s, value]));
        Line { name, style: "actual", points: treads.collect() }
    };
    let limit = Line { name: "limit", style: "limit", points: vec![[0.0, BUSY_LIMIT], [duration_s, BUSY_LIMIT]] };
    let chart = |title: &str, y, lines| Chart {
        title: title.to_owned(),
        x: Axis::clock(duration_s),
        y,
        lines,
        follows_replay: true,
    };
    let most_sent = sent.iter().copied().fold(6.0, f64::max);
    let shared = (channel != busiest).then(|| Line { style: "poor", ..stairs("with what it overheard", &channel) });
    let loads = [stairs("busy in 10 s", &busiest)].into_iter().chain(shared).chain([limit]).collect();
    [
        chart("The busiest radio", Axis::from_zero(1.0, units::percent), loads),
        chart("Sent each second", Axis::from_zero(most_sent, units::bytes), vec![stairs("all radios", &sent)]),
    ]
}

/// The peaks of the data folders of one role's nodes.
pub struct Stores {
    pub role: Role,
    pub nodes: usize,
    pub median_bytes: f64,
    pub largest_bytes: f64,
    /// The largest share of its cap that any one reached.
    pub fullest: f64,
}

pub fn stores(run: &Run) -> Vec<Stores> {
    let mut by_role: BTreeMap<Role, Vec<(f64, f64)>> = BTreeMap::new();
    for event in run.record.events.iter().filter(|event| event.kind == EventKind::Disk) {
        if let Some(node) = run.script.node(event.node) {
            by_role.entry(node.role).or_default().push((event.value, event.value / node.storage_bytes.max(1) as f64));
        }
    }
    let stores = by_role.into_iter().map(|(role, mut peaks)| {
        peaks.sort_by(|a, b| a.0.total_cmp(&b.0));
        let (nodes, fullest) = (peaks.len(), peaks.iter().map(|&(_, share)| share).fold(0.0, f64::max));
        Stores { role, nodes, median_bytes: peaks[nodes / 2].0, largest_bytes: peaks[nodes - 1].0, fullest }
    });
    stores.collect()
}

pub fn plural(kind: Class) -> &'static str {
    match kind {
        Class::Task => "Tasks",
        Class::Alert => "Alerts",
        Class::Reading => "Readings",
        Class::Bulk => "Files",
        Class::Control => "Control messages",
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_that_never_arrive_keep_the_curve_from_the_top() {
        let curve = shares_within(vec![2.0, f64::INFINITY, 1.0, f64::INFINITY]);
        assert_eq!((curve[0], curve[curve.len() - 1]), ([1.0, 0.0], [f64::INFINITY, 0.5]));
    }
}
