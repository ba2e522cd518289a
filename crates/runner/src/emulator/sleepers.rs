//! The nodes that say that they sleep: what they do not hear, and the time that counts as `asleep_s`.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};
use embermesh_lab::sim::{Ears, Nap};
use embermesh_lab::{AirRow, Airspace, Landing};
use embermesh_workload::Workload;
use rustc_hash::FxHashMap;

struct Machine {
    channels: Vec<usize>,
    ears: Ears,
    nap: Option<Nap>,
}

pub struct Sleepers {
    machines: FxHashMap<NodeId, Machine>,
    /// Only its nodes.
    workload: Workload,
}

impl Sleepers {
    pub fn new(workload: &Workload) -> Self {
        let nodes = if workload.wake_every_s.is_some() { workload.nodes.clone() } else { Vec::new() };
        let machines = nodes.iter().map(|node| {
            (node.id, Machine { channels: node.radios.clone(), ears: Ears::of(workload, node), nap: None })
        });
        Self { machines: machines.collect(), workload: Workload { nodes, ..Workload::default() } }
    }

    /// A node has said on one of its radios that it sleeps for `span` from `now`.
    pub fn hear(&mut self, node: NodeId, channel: usize, now: Instant, span: Duration, airspace: &mut Airspace) {
        let Some(machine) = self.machines.get_mut(&node).filter(|one| one.channels[0] == channel) else { return };
        if let Some(mut nap) = std::mem::replace(&mut machine.nap, Nap::new(now, now + span)) {
            // A process wakes at once, so the time that a machine would take is counted off the nap's end.
            nap.running_at = nap.running_at.min(now);
            airspace.count_nap(node, nap.asleep(now));
            machine.ears.open_since = Some(nap.running_at);
        }
    }

    pub fn is_heard(&self, Landing { at, channel, to, .. }: Landing, bytes: usize) -> bool {
        self.machines.get(&to).is_none_or(|Machine { channels, ears, nap }| {
            let radio = channels.iter().position(|&own| own == channel);
            nap.is_none_or(|nap| nap.running_at <= at) && radio.is_some_and(|radio| ears.have_heard(radio, bytes, at))
        })
    }

    /// Ends the run at `now`.
    pub fn finish(self, now: Instant, mut airspace: Airspace) -> Vec<AirRow> {
        for (node, machine) in self.machines {
            machine.nap.into_iter().for_each(|nap| airspace.count_nap(node, nap.asleep(now)));
        }
        let naps = airspace.take_naps();
        let mut air = airspace.finish(now);
        naps.enter(&self.workload, &mut air);
        air
    }
}
