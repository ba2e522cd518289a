//! Task order across an issuer's starts. Once a task from one start has run, none from an earlier start may.

use embermesh_bundle::{Epoch, FlowId, NodeId, wire_struct};

use crate::clock::{Age, Stamp};
use crate::core::Core;
use crate::flow::Held;
use crate::notes::Note;
use crate::piece::Order;

/// The epoch from which a device last ran one issuer's tasks.
#[derive(Clone, Debug)]
pub struct Issuer {
    pub node: NodeId,
    pub(super) epoch: Epoch,
    /// The first of that epoch's tasks to run here.
    pub task: Stamp,
    /// How long the epoch had lasted by then.
    uptime_s: u32,
}
wire_struct!(Issuer { node, epoch, task, uptime_s });

impl Core {
    pub(super) fn is_issuers_latest(&self, id: FlowId) -> bool {
        self.inbox.issuers.get(&id.source).is_none_or(|(issuer, _)| issuer.epoch == id.epoch)
    }

    /// The application had `task` from a disk that is lost, so no task from an earlier start may run now.
    pub(super) fn note_run_before_loss(&mut self, id: FlowId, task: &Held) {
        if let Some(order) =
            self.order_of(task).filter(|order| self.epoch_is_newest(id, order, task.stamp) == Some(true))
        {
            self.note_issuer(id, task, &order);
        }
    }

    pub(super) fn note_issuer(&mut self, id: FlowId, task: &Held, order: &Order) {
        if self.inbox.issuers.get(&id.source).is_none_or(|(issuer, _)| issuer.epoch != id.epoch) {
            let issuer = Issuer { node: id.source, epoch: id.epoch, task: task.stamp, uptime_s: order.uptime_s };
            let twins = self.vault.write(&Note::Issuer(issuer.clone()));
            if let Some((_, replaced)) = self.inbox.issuers.insert(id.source, (issuer, twins)) {
                self.vault.erase(replaced);
            }
        }
    }

    /// Whether no task has run here from a later start of the issuer than this task's. `None` if that is unclear.
    ///
    /// Starts do not overlap, so one came first if it began before any moment of the other. Only bounds that rest
    /// on monotonic clocks or confirmed gaps are used, so a wrong clock can delay the answer but not change it.
    pub(super) fn epoch_is_newest(&self, id: FlowId, order: &Order, task: Stamp) -> Option<bool> {
        let Some((last, _)) = self.inbox.issuers.get(&id.source) else { return Some(true) };
        let mut earlier = order.after.iter().filter_map(|span| span.epoch).chain(order.follows.iter().copied());
        if last.epoch == id.epoch || earlier.any(|epoch| epoch == last.epoch) {
            return Some(true);
        }
        let (last_age, age) = self.clock.ages_together(last.task, task);
        let start_of = |age: Age, uptime_s: u32| age.plus(u64::from(uptime_s) * 1000);
        if start_of(last_age, last.uptime_s).is_surely_older_than(age) {
            Some(true)
        } else {
            start_of(age, order.uptime_s).is_surely_older_than(last_age).then_some(false)
        }
    }
}
