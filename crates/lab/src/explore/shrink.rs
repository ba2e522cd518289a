//! Takes away whatever a failing case does not need in order to fail.

use embermesh_radio::Mischief;
use embermesh_workload::FaultKind;

use super::Case;
use crate::sim::Options;

/// Simplifies the item at an index, or returns `None` if there is no such item.
type Cut = fn(&mut Case, usize) -> Option<()>;

const CUTS: [Cut; 12] = [
    // Thousands of restarts would take too long one at a time.
    |case, index| {
        let faults = &mut case.workload.faults;
        let eighth = faults.len() / 8;
        (index < 8 && eighth > 1).then(|| _ = faults.drain(index * eighth..(index + 1) * eighth))
    },
    |case, index| remove(&mut case.orders, index),
    |case, index| case.orders.get_mut(index).map(|order| order.cancel_s = None),
    |case, index| remove(&mut case.twists, index),
    |case, index| remove(&mut case.workload.faults, index).filter(|()| case.workload.faults.len() < 100),
    |case, index| remove(&mut case.one_way, index),
    // Rows stay, since they number the cancels and make their senders issuers.
    |case, index| case.workload.traffic.get_mut(index).map(|row| row.count = 0),
    |case, index| case.workload.traffic.get_mut(index).map(|row| row.count = row.count.div_ceil(2)),
    |case, index| case.workload.contacts.get_mut(index).map(|contact| contact.loss = 0.0),
    |case, index| {
        let in_storm = case.workload.contacts.get(index)?.start_s < case.heal_s;
        remove(&mut case.workload.contacts, index).filter(|()| in_storm)
    },
    |case, index| (index == 0).then(|| case.mischief = Mischief::default()),
    |case, index| (index == 0).then(|| case.options = Options { tuning: case.options.tuning, ..Options::default() }),
];

impl Case {
    /// The smallest case within easy reach that still shows the symptom of this name.
    pub fn shrink(mut self, symptom: &str) -> Self {
        let mut shrinking = true;
        while std::mem::take(&mut shrinking) {
            for cut in CUTS {
                for index in 0.. {
                    let mut smaller = self.clone();
                    if cut(&mut smaller, index).is_none() {
                        break;
                    }
                    // A destroyed node is left out of the heal, so it cannot come back.
                    if smaller.to_string() != self.to_string()
                        && smaller.heals_everyone()
                        && smaller.symptoms().iter().any(|found| found.name == symptom)
                    {
                        (self, shrinking) = (smaller, true);
                    }
                }
            }
        }
        self
    }

    fn heals_everyone(&self) -> bool {
        let healing = || self.workload.contacts.iter().filter(|contact| contact.start_s >= self.heal_s);
        let destroyed =
            |node| self.workload.faults.iter().any(|fault| fault.node == node && fault.kind == FaultKind::Destroy);
        self.workload
            .nodes
            .iter()
            .all(|node| destroyed(node.id) || healing().any(|contact| [contact.a, contact.b].contains(&node.id)))
    }
}

fn remove<T>(items: &mut Vec<T>, index: usize) -> Option<()> {
    (index < items.len()).then(|| _ = items.remove(index))
}
