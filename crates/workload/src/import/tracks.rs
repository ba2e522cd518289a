//! GPX recordings: each track is a node, in contact with the others while they are within range.

use std::path::PathBuf;

use embermesh_bundle::NodeId;

use super::Trace;
use crate::geometry::{Bounds, in_range, near_pairs};
use crate::source::Source;
use crate::{Error, Scene, Track, gpx, limits};

pub fn read(files: &[PathBuf], range_m: f64) -> Result<Trace, Error> {
    let (mut trace, mut recordings, mut owners) = (Trace::default(), Vec::new(), Vec::new());
    for file in files {
        let gpx::Recording { tracks, points_left_out } = gpx::read(&Source::read_lossy(file)?)?;
        let (first, last) = (recordings.len() + 1, recordings.len() + tracks.len());
        let numbers = if first == last { format!("node {first}") } else { format!("nodes {first} to {last}") };
        trace.notes.push(format!("{}: {numbers}", file.display()));
        trace.note(points_left_out, &format!("{}: points with no time or no fix, left out", file.display()));
        let gaps = tracks.iter().flat_map(|track| track.windows(2)).filter(|it| it[1].unix_s - it[0].unix_s > 86_400.0);
        trace.note(gaps.count(), &format!("{}: gaps of over a day, which may be wrong dates", file.display()));
        recordings.extend(tracks);
        owners.resize(last, file);
    }
    let Some(origin) = recordings.iter().flatten().next().map(|reading| reading.degrees) else { return Ok(trace) };
    let tracks: Vec<Track> = (1..)
        .zip(gpx::flatten(&recordings, origin))
        .map(|(number, fixes)| Track { node: NodeId(number), fixes })
        .collect();
    let last_s = tracks.iter().flat_map(|track| track.fixes.last()).map(|fix| fix.at_s).fold(0.0, f64::max);

    let boxes: Vec<Bounds> = tracks.iter().map(|track| Bounds::of_track(&track.fixes)).collect();
    let mut allowance = limits::CONTACTS;
    for (a, b) in near_pairs(&boxes, range_m) {
        for span in in_range(&tracks[a].fixes, &tracks[b].fixes, range_m, last_s) {
            allowance.spend(1).map_err(|cause| Error::in_file(owners[a], cause))?;
            trace.add([tracks[a].node, tracks[b].node], None, span);
        }
    }
    trace.nodes.extend(tracks.iter().map(|track| track.node));
    Ok(Trace { extent: Some([0.0, last_s]), scene: Some(Scene { tracks, ..Scene::default() }), ..trace })
}
