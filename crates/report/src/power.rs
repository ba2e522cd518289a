//! What each sensor would draw in a day like this run, and the battery and panel that it needs.

use std::fmt::Write;

use embermesh_bundle::NodeId;
use embermesh_workload::Supply;

use crate::{Run, awake};

/// The hungriest first. It is empty unless the workload gives a board.
pub fn supplies(run: &Run) -> Vec<(NodeId, Supply)> {
    let workload = &run.script.workload;
    let Some(power) = workload.power else { return Vec::new() };
    let mut sending_s = vec![0.0; workload.nodes.len()];
    run.record.air.iter().for_each(|row| sending_s[run.script.index_of(row.node)] += row.sending_s.min(row.busy_s));
    let sensors = workload.nodes.iter().zip(awake::shares(run)).zip(sending_s);
    let mut supplies = Vec::from_iter(
        sensors.filter_map(|((node, awake), s)| Some((node.id, power.supply(awake?, s / workload.duration_s)))),
    );
    supplies.sort_by(|one, other| other.1.wh_a_day.total_cmp(&one.1.wh_a_day));
    supplies
}

pub fn table(supplies: &[(NodeId, Supply)]) -> String {
    let mut table = String::from("node,wh_a_day,battery_wh,panel_w\n");
    for (node, Supply { wh_a_day, battery_wh, panel_w }) in supplies {
        _ = writeln!(table, "{node},{wh_a_day:.4},{battery_wh:.3},{panel_w:.4}");
    }
    table
}
