//! The real waits of each node and named area. A message counts for its end that is out in the field.

use embermesh_bundle::{Class, NodeId};
use embermesh_lab::{RealWaits, Wait, field_end};
use embermesh_workload::Area;

use crate::Run;

/// One kind of message.
pub struct Places<'a> {
    pub kind: Class,
    /// In the workload's order. `due` is 0 for a node with no such message.
    pub nodes: Vec<(NodeId, RealWaits)>,
    /// Those that had any.
    pub areas: Vec<(&'a Area, RealWaits)>,
}

impl<'a> Places<'a> {
    pub fn of(&Run { script, summary, .. }: &Run<'a>, kind: Class) -> Self {
        let workload = &script.workload;
        let mut waits = vec![Vec::new(); workload.nodes.len()];
        for (sent, life) in workload.messages().zip(&summary.lives) {
            if sent.kind == kind && sent.at_s < workload.duration_s {
                waits[script.index_of(field_end(script, &sent))].push(Wait::of(&sent, life, workload.duration_s));
            }
        }
        let areas = workload.scene.iter().flat_map(|scene| &scene.areas).map(|area| {
            let known = area.nodes.iter().filter(|&&node| script.node(node).is_some());
            (area, RealWaits::of(known.flat_map(|&node| &waits[script.index_of(node)]).copied().collect()))
        });
        let areas = areas.filter(|(_, waits)| waits.due > 0).collect();
        let nodes = workload.nodes.iter().zip(waits).map(|(node, waits)| (node.id, RealWaits::of(waits)));
        Self { kind, nodes: nodes.collect(), areas }
    }

    /// By p99, the worst first.
    pub fn worst_nodes(&self) -> Vec<(NodeId, RealWaits)> {
        let mut nodes: Vec<_> = self.nodes.iter().filter(|(_, waits)| waits.due > 0).copied().collect();
        nodes.sort_by(|(_, one), (_, other)| other.p99.seconds.total_cmp(&one.p99.seconds));
        nodes
    }

    /// The five waits that part the map's six colours.
    pub fn scale_s(&self) -> Vec<f64> {
        let waits = self.nodes.iter().filter(|(_, waits)| waits.due > 0);
        scale_for(&Vec::from_iter(waits.map(|(_, waits)| waits.p99.seconds)))
    }
}

/// Round waits, the last just under the worst. If that leaves a crowd in the top colour, finer steps take the place of
/// the lowest, so that the worst area stands out.
fn scale_for(waits_s: &[f64]) -> Vec<f64> {
    const MARKS_S: [f64; 14] =
        [0.1, 0.3, 1.0, 3.0, 10.0, 30.0, 60.0, 120.0, 300.0, 600.0, 1800.0, 3600.0, 10_800.0, 21_600.0];
    let worst_s = waits_s.iter().copied().fold(0.0, f64::max);
    let end = MARKS_S.partition_point(|&mark| mark < worst_s).max(5);
    let (mut scale_s, mut mark_s) = (MARKS_S[end - 5..end].to_vec(), MARKS_S[end - 1]);
    let above = |mark_s: f64| waits_s.iter().filter(|&&wait_s| wait_s > mark_s).count();
    for _ in 0..4 {
        mark_s = mark_s.midpoint(worst_s);
        if above(scale_s[4]) > (waits_s.len() / 8).max(1) && above(mark_s) < above(scale_s[4]) {
            scale_s.remove(0);
            scale_s.push(mark_s);
        }
    }
    scale_s
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_top_colour_is_for_the_worst_few_unless_they_all_waited_alike() {
        let spread = Vec::from_iter((0..300).map(|node| f64::from(node) * 3.8));
        let top_s = scale_for(&spread)[4];
        assert!((1..=37).contains(&spread.iter().filter(|&&wait_s| wait_s > top_s).count()));
        assert_eq!(scale_for(&[0.2, 0.2, 45.0, 45.0]), [0.3, 1.0, 3.0, 10.0, 30.0]);
    }
}
