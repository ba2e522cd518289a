//! Connection traces of the ONE simulator: `seconds CONN a b up|down`.

use std::collections::BTreeMap;

use embermesh_bundle::NodeId;

use super::{Trace, each_line, number_from_zero, quantity};
use crate::Error;
use crate::model::within;
use crate::source::Source;

/// The events that are about messages, not links.
const OTHER_EVENTS: [&str; 6] = ["c", "s", "de", "a", "dr", "r"];

struct Change {
    at_s: f64,
    pair: [NodeId; 2],
    up: bool,
}

pub fn read(source: &Source, sighting_s: f64) -> Result<Trace, Error> {
    within("sighting_s", sighting_s, 0.0, 86_400.0).map_err(|cause| Error::in_file(&source.path, cause))?;
    let (mut changes, mut other_events) = (Vec::new(), 0);
    each_line(source, char::is_whitespace, |words| {
        match words {
            [time, event, a, b, state, ..] if event.eq_ignore_ascii_case("conn") => {
                changes.push(change(time, a, b, state)?)
            }
            [_, event, ..] if OTHER_EVENTS.contains(&event.to_lowercase().as_str()) => other_events += 1,
            _ => return Err("expected `seconds CONN a b up` or `down`".to_owned()),
        }
        Ok(())
    })?;
    changes.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));

    let mut trace = Trace::default();
    let (mut up_since, mut repeats, mut sightings) = (BTreeMap::new(), 0, 0);
    let mut close = |pair, start_s: f64, end_s: f64| {
        sightings += usize::from(start_s == end_s);
        trace.add(pair, None, [start_s, if start_s == end_s { start_s + sighting_s } else { end_s }]);
    };
    for &Change { at_s, pair, up } in &changes {
        match (up, up_since.get(&pair)) {
            _ if pair[0] == pair[1] => repeats += 1,
            (true, None) => drop(up_since.insert(pair, at_s)),
            (false, Some(&start_s)) => {
                up_since.remove(&pair);
                close(pair, start_s, at_s);
            }
            _ => repeats += 1,
        }
    }
    let last_s = changes.last().map_or(0.0, |change| change.at_s);
    up_since.iter().for_each(|(&pair, &start_s)| close(pair, start_s, last_s));

    trace.notes.push("node numbers are the trace's plus 1".to_owned());
    trace.note(sightings, &format!("contacts of no length, given {sighting_s} s each"));
    trace.note(up_since.len(), "contacts that never go down, ended with the trace");
    trace.note(repeats, "events that change nothing, left out");
    trace.note(other_events, "message events, left out");
    Ok(trace)
}

fn change(time: &str, a: &str, b: &str, state: &str) -> Result<Change, String> {
    // ONE names a host by its group's letters and then its address.
    let node =
        |word: &str| number_from_zero(word.trim_start_matches(char::is_alphabetic)).map(|number| NodeId(number + 1));
    let (a, b) = (node(a)?, node(b)?);
    let up = match state.to_lowercase().as_str() {
        "up" => true,
        "down" => false,
        _ => return Err(format!("{state:?} is not up or down")),
    };
    Ok(Change { at_s: quantity(time, "a time in seconds")?, pair: [a.min(b), a.max(b)], up })
}
