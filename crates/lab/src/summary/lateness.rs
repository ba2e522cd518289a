//! What the links have to do with messages that came later than promised.

use std::collections::BTreeMap;
use std::fmt;

use embermesh_bundle::NodeId;
use embermesh_radio::WINDOW;
use serde::Serialize;

use super::Shortfall;
use crate::check::{Life, WITHIN_S};
use crate::{Record, Script};

#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Lateness {
    Shortfall(Shortfall),
    /// The radio that was used most while they were owed. That may be waste, so it says nothing of capacity.
    Busiest {
        node: NodeId,
        radio: String,
        peak: f64,
        peak_with_overheard: f64,
    },
}

impl Lateness {
    pub(super) fn of(script: &Script, record: &Record, lives: &[Life]) -> Option<Self> {
        let window_s = WINDOW.as_secs_f64();
        let window = |t_s: f64| (t_s.min(script.workload.duration_s) / window_s) as usize;
        // For each window: the last window of the late messages whose 30 s began in it, or earlier.
        let mut owed_until = vec![None; window(f64::INFINITY) + 1];
        for life in lives.iter().filter(|life| life.delivered_s > life.promised_s) {
            let until = &mut owed_until[window(life.promised_s - WITHIN_S)];
            *until = Some(window(life.delivered_s)).max(*until);
        }
        (1..owed_until.len()).for_each(|at| owed_until[at] = owed_until[at].max(owed_until[at - 1]));
        owed_until.last()?.as_ref()?;
        if let Some(shortfall) = Shortfall::find(script, lives) {
            return Some(Self::Shortfall(shortfall));
        }

        let mut radios: BTreeMap<_, [f64; 3]> = BTreeMap::new();
        for (row, at) in record.air.iter().map(|row| (row, window(row.start_s.into()))) {
            if owed_until[at] >= Some(at) {
                let [total_s, peak_s, channel_s] = radios.entry((row.node, row.radio)).or_default();
                *total_s += row.busy_s;
                (*peak_s, *channel_s) = (peak_s.max(row.busy_s), channel_s.max(row.busy_s + row.overheard_s));
            }
        }
        let ((node, radio), use_s) = radios.into_iter().max_by(|one, other| one.1[0].total_cmp(&other.1[0]))?;
        let radio = script.workload.radios[radio as usize].name.clone();
        Some(Self::Busiest { node, radio, peak: use_s[1] / window_s, peak_with_overheard: use_s[2] / window_s })
    }
}

impl fmt::Display for Lateness {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Shortfall(shortfall) => shortfall.fmt(f),
            Self::Busiest { node, radio, peak, peak_with_overheard } => {
                writeln!(f, "Messages were late, though no link was found too small for their payload.")?;
                write!(f, "The busiest radio then was {radio} on node {node}, which reached {:.0}%", 100.0 * peak)?;
                if peak_with_overheard > peak {
                    write!(f, ", or {:.0}% with what it overheard", 100.0 * peak_with_overheard)?;
                }
                write!(f, ".")
            }
        }
    }
}
