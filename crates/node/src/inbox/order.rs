//! Task order. Each task lists the earlier ones whose outcome its issuer did not know, and runs when each of those
//! has its place in the inbox, as a message or as skipped.

use std::time::Duration;

use embermesh_bundle::{Epoch, FlowId, Instant, NodeId, wire_struct};

use crate::clock::{Age, Stamp};
use crate::core::{Core, STALL, every_epoch_of};
use crate::flow::Held;
use crate::notes::Note;
use crate::piece::{Order, Span};

/// By this long after a deadline, the issuer has raised `overdue`.
const SKIP_MARGIN_MS: u64 = 1500;
const UNCLEAR_RETRY: Duration = Duration::from_secs(10);

/// The epoch from which a device last ran one issuer's tasks.
#[derive(Clone, Debug)]
pub struct Issuer {
    pub node: NodeId,
    epoch: Epoch,
    /// The first of that epoch's tasks to run here.
    pub task: Stamp,
    /// How long the epoch had lasted by then.
    uptime_s: u32,
}
wire_struct!(Issuer { node, epoch, task, uptime_s });

enum Turn {
    Taken,
    /// Try again at this time, or when something arrives.
    Waits(Option<Instant>),
}

impl Core {
    pub(super) fn admit_tasks(&mut self, id: FlowId) -> Option<Instant> {
        while let Some(task) = self.waiting(id, 1).pop() {
            if let Turn::Waits(until) = self.try_task(id, &task) {
                return until;
            }
            // The same issuer's tasks from other epochs may have been waiting for this one.
            self.dirty
                .extend(self.flows.range(every_epoch_of(id)).map(|(&other, _)| other).filter(|&other| other != id));
        }
        None
    }

    /// Tells the application that the missing tasks of `span` will never run, and promises their issuer the same.
    pub(super) fn skip(&mut self, id: FlowId, span: &Span) -> bool {
        let cleared = self.ledger_mut(id).cleared();
        let missing: Vec<_> = span.each_message().filter(|message| !cleared.contains(message.start)).collect();
        missing.chunks(16).all(|batch| {
            let fits = self.can_amend(id, 20 * batch.len()) && self.enter(id, batch.iter().cloned());
            if fits {
                self.counters.expired += batch.len() as u64;
                self.amend(id, |tally| batch.iter().for_each(|message| tally.expired.insert(message.clone())));
            }
            fits
        })
    }

    pub(super) fn has_cleared(&self, id: FlowId, span: &Span) -> bool {
        self.inbox.ledgers.get(&id).is_some_and(|ledger| ledger.cleared().covers(span.pieces()))
    }

    fn try_task(&mut self, id: FlowId, task: &Held) -> Turn {
        let (age, now) = (self.clock.age(task.stamp), self.now());
        let taken_if = |done| if done { Turn::Taken } else { Turn::Waits(Some(now + STALL)) };
        if self.may_predate_loss(task.stamp, 0) {
            return taken_if(self.cast_doubt(id, &task.onward().into()));
        }
        let Some(order) = self.vault.get_piece(task.record).and_then(|stored| stored.piece.head.order) else {
            self.lose_to_damage(id, &(task.seq..task.seq + 1).into());
            return Turn::Taken;
        };
        if self.epoch_is_newest(id, &order, task.stamp) == Some(false) {
            // It is from before its issuer lost a disk, and a task from after that has run.
            let itself =
                Span { epoch: None, first: task.seq, messages: 1, pieces_each: task.to_end, ends_in_s: 0, oldest_s: 0 };
            return taken_if(self.skip(id, &itself));
        }
        for span in &order.after {
            let flow = span.flow(id);
            if self.has_cleared(flow, span) {
                continue;
            }
            // A former self may have run it. Only its issuer's question says exactly how old it is.
            if self.may_predate_loss(task.stamp, span.oldest_s) {
                return Turn::Waits(None);
            }
            let wait_ms = (u64::from(span.ends_in_s) * 1000 + SKIP_MARGIN_MS).saturating_sub(age.least);
            if wait_ms > 0 {
                return Turn::Waits(Some(now + Duration::from_millis(wait_ms)));
            }
            if !self.skip(flow, span) {
                return taken_if(false);
            }
        }
        if self.epoch_is_newest(id, &order, task.stamp).is_none() {
            return Turn::Waits(Some(now + UNCLEAR_RETRY));
        }
        if !self.can_amend(id, 32) {
            return taken_if(false);
        }
        self.note_issuer(id, task, &order);
        taken_if(self.enter(id, [task.onward()]))
    }

    /// A task that was in doubt takes its place in the order, unless a later one may have overtaken it.
    pub(super) fn take_turn_late(&mut self, id: FlowId, task: &Held) -> bool {
        let ledger = self.ledger_mut(id);
        let is_overtaken = ledger.tally.delivered.union(&ledger.queued).last() > Some(task.seq);
        let order = self.vault.get_piece(task.record).and_then(|stored| stored.piece.head.order);
        let order = order.filter(|order| !is_overtaken && self.epoch_is_newest(id, order, task.stamp) == Some(true));
        order.inspect(|order| self.note_issuer(id, task, order)).is_some()
    }

    fn note_issuer(&mut self, id: FlowId, task: &Held, order: &Order) {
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
    fn epoch_is_newest(&self, id: FlowId, order: &Order, task: Stamp) -> Option<bool> {
        let Some((last, _)) = self.inbox.issuers.get(&id.source) else { return Some(true) };
        if last.epoch == id.epoch || order.after.iter().any(|span| span.epoch == Some(last.epoch)) {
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
