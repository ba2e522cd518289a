//! The time for which nodes have slept, as `air.csv` gives it.

use std::collections::BTreeMap;
use std::ops::Range;

use embermesh_bundle::{Instant, NodeId};
use embermesh_radio::WINDOW;
use embermesh_workload::Workload;

use crate::AirRow;

/// Seconds asleep, by the start of the window and the node.
#[derive(Default)]
pub struct Naps(BTreeMap<(u32, NodeId), f64>);

impl Naps {
    /// The times count from the start of the run's clock.
    pub fn add(&mut self, node: NodeId, Range { mut start, end }: Range<Instant>) {
        while start < end {
            let start_s = start.as_millis() / 1000 / WINDOW.as_secs() * WINDOW.as_secs();
            let edge = end.min(Instant::from_micros(start_s * 1_000_000) + WINDOW);
            *self.0.entry((start_s as u32, node)).or_default() += (edge - start).as_secs_f64();
            start = edge;
        }
    }

    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(place, asleep_s)| *self.0.entry(place).or_default() += asleep_s);
    }

    /// Fills in `asleep_s`, and adds a row for each radio that did nothing but sleep in a window.
    pub fn enter(self, workload: &Workload, air: &mut Vec<AirRow>) {
        if self.0.is_empty() {
            return;
        }
        let place = |row: &AirRow| (row.start_s, row.node, row.radio);
        let radios: BTreeMap<_, _> = workload.nodes.iter().map(|node| (node.id, &node.radios)).collect();
        air.sort_by_key(place);
        let used = air.len();
        for ((start_s, node), asleep_s) in self.0 {
            for radio in radios[&node].iter().map(|&radio| radio as u32) {
                match air[..used].binary_search_by_key(&(start_s, node, radio), place) {
                    Ok(index) => air[index].asleep_s = asleep_s,
                    Err(_) => air.push(AirRow { asleep_s, ..AirRow::unused(start_s, node, radio) }),
                }
            }
        }
        air.sort_by_key(place);
    }
}
