//! SocioPatterns contact lists: `t i j` says that two people faced each other in the 20 s up to `t`.

use embermesh_bundle::NodeId;

use super::{Trace, each_line, number_from_zero, quantity};
use crate::Error;
use crate::source::Source;

const WINDOW_S: f64 = 20.0;

pub fn read(source: &Source) -> Result<Trace, Error> {
    let (mut windows, mut lines) = (Vec::new(), 0);
    each_line(
        source,
        |c| c.is_whitespace() || ",;\"".contains(c),
        |words| {
            lines += 1;
            match words {
                [heading, ..] if lines == 1 && heading.starts_with(char::is_alphabetic) => {}
                [time, i, j, ..] => {
                    windows.push((quantity(time, "a time in seconds")?, [number_from_zero(i)?, number_from_zero(j)?]))
                }
                _ => return Err("expected `t i j`, split by spaces, tabs or commas".to_owned()),
            }
            Ok(())
        },
    )?;

    let mut trace = Trace::default();
    let counts_from_zero = windows.iter().any(|(_, pair)| pair.contains(&0));
    if counts_from_zero {
        trace.notes.push("node numbers are the list's plus 1, since it has a node 0".to_owned());
    }
    trace.note(windows.iter().filter(|(_, [i, j])| i == j).count(), "contacts of a node with itself, left out");
    for (end_s, pair) in windows.into_iter().filter(|(_, [i, j])| i != j) {
        trace.add(pair.map(|number| NodeId(number + u32::from(counts_from_zero))), None, [end_s - WINDOW_S, end_s]);
    }
    Ok(trace)
}
