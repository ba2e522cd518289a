//! The share of a run for which each sensor was awake.

use embermesh_bundle::Role;

use crate::Run;

/// The name of the map's view.
pub const VIEW: &str = "awake";
/// The five shares that part the map's six colours.
pub const SCALE: [f64; 5] = [0.05, 0.1, 0.2, 0.35, 0.6];

/// In the workload's order, with `None` for all but the sensors. Time switched off counts as awake.
pub fn shares(&Run { script, record, .. }: &Run) -> Vec<Option<f64>> {
    let (nodes, duration_s) = (&script.workload.nodes, script.workload.duration_s);
    let mut asleep_s = vec![0.0; nodes.len()];
    for row in &record.air {
        let index = script.index_of(row.node);
        // Each of a node's radios has the same figure.
        if nodes[index].radios.first() == Some(&(row.radio as usize)) {
            asleep_s[index] += row.asleep_s;
        }
    }
    nodes.iter().zip(asleep_s).map(|(node, s)| (node.role == Role::Sensor).then_some(1.0 - s / duration_s)).collect()
}
