//! Turns a workload's faults, which may overlap, into plain steps that a run carries out in order.

use embermesh_bundle::NodeId;
use embermesh_workload::{Fault, FaultKind};
use rustc_hash::FxHashMap;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Step {
    pub at_s: f64,
    pub node: NodeId,
    pub action: Action,
}

/// `Kill`, `Pause` and `Resume` come only to a node that runs; `Start` and harm to the disk, only to one that does not.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Kill,
    /// Writes that were not synced are lost or torn. It follows the `Kill` at the same time.
    LoseUnsynced,
    /// The disk becomes empty.
    Erase,
    /// Keep a copy of the disk under this number.
    Snapshot(usize),
    Restore(usize),
    Start,
    Pause,
    Resume,
    /// From now on the wall clock is wrong by this much.
    SetClock {
        offset_s: f64,
    },
    StopApplication,
    StartApplication,
}

/// In order of time. A rollback to before the clock started goes back to the disk at time 0.
pub fn steps(faults: &[Fault]) -> Vec<Step> {
    let mut edges = Vec::new();
    for (number, fault) in faults.iter().enumerate() {
        if fault.kind == FaultKind::Rollback {
            edges.push(((fault.at_s - fault.value).max(0.0), Edge::Before, number));
        }
        edges.push((fault.at_s, Edge::Begin, number));
        if fault.kind != FaultKind::Destroy {
            edges.push((fault.at_s + fault.for_s, Edge::End, number));
        }
    }
    edges.sort_by(|one, other| one.0.total_cmp(&other.0));

    let mut conditions: FxHashMap<NodeId, Condition> = FxHashMap::default();
    let mut steps = Vec::new();
    for (at_s, edge, number) in edges {
        let fault = &faults[number];
        let mut act = |action| steps.push(Step { at_s, node: fault.node, action });
        let condition = conditions.entry(fault.node).or_default();
        let before = *condition;
        match edge {
            Edge::Before => act(Action::Snapshot(number)),
            Edge::Begin => condition.count(fault, 1),
            Edge::End => condition.count(fault, -1),
        }
        condition.change_from(before, &mut act);
        match (edge, fault.kind) {
            (Edge::Begin, FaultKind::PowerLoss) => act(Action::LoseUnsynced),
            (Edge::Begin, FaultKind::Wipe | FaultKind::Destroy) => act(Action::Erase),
            // An older disk must not bring a destroyed node's messages back.
            (Edge::Begin, FaultKind::Rollback) if !condition.destroyed => act(Action::Restore(number)),
            _ => {}
        }
    }
    steps
}

#[derive(Clone, Copy)]
enum Edge {
    Before,
    Begin,
    End,
}

/// How many faults of each sort are upon a node.
#[derive(Clone, Copy, Default)]
struct Condition {
    stops: i32,
    pauses: i32,
    application_stops: i32,
    clock_faults: i32,
    clock_offset_s: f64,
    destroyed: bool,
}

impl Condition {
    fn count(&mut self, fault: &Fault, change: i32) {
        match fault.kind {
            FaultKind::Kill | FaultKind::PowerLoss | FaultKind::Wipe | FaultKind::Rollback => self.stops += change,
            FaultKind::Destroy => {
                self.stops += change;
                self.application_stops += change;
                self.destroyed = true;
            }
            FaultKind::Pause => self.pauses += change,
            FaultKind::AppDown => self.application_stops += change,
            FaultKind::Clock => {
                self.clock_faults += change;
                let moved = self.clock_offset_s + f64::from(change) * fault.value;
                self.clock_offset_s = if self.clock_faults > 0 { moved } else { 0.0 };
            }
        }
    }

    fn change_from(&self, before: Self, act: &mut impl FnMut(Action)) {
        if self.clock_offset_s != before.clock_offset_s {
            act(Action::SetClock { offset_s: self.clock_offset_s });
        }
        match (before.stops > 0, self.stops > 0) {
            (false, true) => act(Action::Kill),
            (true, false) => act(Action::Start),
            _ => {}
        }
        match (before.stops == 0 && before.pauses > 0, self.pauses > 0) {
            _ if self.stops > 0 => {}
            (false, true) => act(Action::Pause),
            (true, false) => act(Action::Resume),
            _ => {}
        }
        match (before.application_stops > 0, self.application_stops > 0) {
            (false, true) => act(Action::StopApplication),
            (true, false) => act(Action::StartApplication),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Action::*;
    use super::*;

    fn actions(faults: &[(f64, FaultKind, f64)]) -> Vec<(f64, Action)> {
        let fault = |&(at_s, kind, for_s)| Fault { at_s, node: NodeId(1), kind, for_s, value: 4.0 };
        steps(&faults.iter().map(fault).collect::<Vec<_>>()).iter().map(|step| (step.at_s, step.action)).collect()
    }

    #[test]
    fn a_node_starts_only_when_its_last_overlapping_fault_ends() {
        let faults = [(5.0, FaultKind::Kill, 10.0), (7.0, FaultKind::Rollback, 2.0), (8.0, FaultKind::Pause, 12.0)];
        let expected =
            [(3.0, Snapshot(1)), (5.0, Kill), (7.0, Restore(1)), (15.0, Start), (15.0, Pause), (20.0, Resume)];
        assert_eq!(actions(&faults), expected);
    }

    #[test]
    fn a_destroyed_node_never_returns() {
        let faults = [(1.0, FaultKind::PowerLoss, 5.0), (2.0, FaultKind::Destroy, 0.0)];
        assert_eq!(actions(&faults), [(1.0, Kill), (1.0, LoseUnsynced), (2.0, StopApplication), (2.0, Erase)]);
    }
}
