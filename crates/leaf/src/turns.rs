//! Whether a task may run now. These are a node's rules of task order, for a device that stores no task.

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::time::Duration;

use embermesh_bundle::{Epoch, FlowId, MessageId, Ranges};
use embermesh_clock::{Clock, Stamp};
use embermesh_wire::Errand;
use embermesh_wire::control::{Hindsight, Query, Voucher};
use embermesh_wire::piece::{Order, SKIP_MARGIN_MS};
use embermesh_wire::rules::{Descent, Precedence, first_starts, may_predate};

use crate::errands::{SpentErrand, name_of};
use crate::issuer::Issuer;

const STARTS_REMEMBERED: usize = 4;

/// One that has come, and waits in memory. Its giver keeps it meanwhile.
pub struct Task {
    pub id: MessageId,
    pub stamp: Stamp,
    /// The same, allowing for its sealed date.
    pub dated: Stamp,
    pub lifetime_ms: u32,
    pub floor: u64,
    pub order: Box<Order>,
    /// How long before it a first try can have been accepted, if it is a retry.
    pub retried_s: Option<u32>,
    pub errand: Option<Errand>,
    /// One that is held back may lose its body to another task, and is fetched again when its turn comes.
    pub body: Option<Vec<u8>>,
    pub is_held: bool,
}

/// An issuer's answer to the leaf's question.
pub struct Word {
    pub query: Query,
    pub voucher: Voucher,
    pub hindsight: Hindsight,
}

pub enum Turn {
    Runs,
    /// These will never run. They are in doubt if they may have done so already.
    Skips {
        flow: FlowId,
        tasks: Ranges,
        is_in_doubt: bool,
    },
    /// Its issuer knows how it ended. That may have been on flash that is erased, so the application is told nothing.
    HasEnded,
    /// It waits for these, for no longer than that. Its issuer's word may end the wait sooner.
    Waits {
        flow: FlowId,
        tasks: Ranges,
        most: Duration,
        needs_word: bool,
    },
}

/// Whether something that was accepted up to `earlier_s` before `stamp` may be older than the `horizon`.
pub fn may_have_run(horizon: Option<Stamp>, clock: &Clock, stamp: Stamp, earlier_s: u32) -> bool {
    horizon.is_some_and(|horizon| may_predate(horizon, stamp, earlier_s, clock))
}

impl Task {
    fn descent(&self) -> Descent {
        Descent::of(self.id.flow, &self.order, self.retried_s.is_some())
    }

    /// Its errand is not looked at.
    pub fn turn(&self, issuer: &Issuer, clock: &Clock, word: Option<&Word>) -> Turn {
        let (MessageId { flow, seq }, horizon) = (self.id, issuer.horizon_of(self.id.flow.epoch));
        // A word says what is newer than the horizon that was asked about, and nothing of a later one.
        let is_current = |query: &Query| query.loss.map(|(at, _)| at) >= horizon.map(|it| it.at);
        let word = word.filter(|it| it.query.flow == flow && it.query.tasks.contains(seq) && is_current(&it.query));
        let of_start = |sets: &[(Epoch, Ranges)], start| -> Ranges {
            sets.iter().filter(|(epoch, _)| *epoch == start).flat_map(|(_, tasks)| tasks.iter()).collect()
        };
        let since_loss = |start| {
            let word = word.filter(|it| it.query.loss.map(|(at, _)| at) >= issuer.horizon_of(start).map(|it| it.at));
            word.map(|it| of_start(&it.voucher.since_loss, start)).unwrap_or_default()
        };
        let is_doubtful = may_have_run(horizon, clock, self.dated, self.retried_s.unwrap_or(0))
            && !since_loss(flow.epoch).contains(seq);
        let precedence = self.descent().precedence(issuer.last_run, &issuer.earlier);
        let last = issuer.last_run.filter(|_| precedence != Precedence::SameOrLater);
        let is_vouched =
            word.is_some_and(|it| it.voucher.may_run.contains(seq) && it.query.last_run == issuer.last_run);
        let is_over = word.is_some_and(|it| it.hindsight.over.contains(seq));
        let is_overtaken = issuer.ledger(flow.epoch).is_some_and(|it| seq < it.run_below)
            || last.is_some_and(|last| {
                precedence == Precedence::Earlier
                    || !is_vouched && word.is_some_and(|it| it.hindsight.later.contains(&last))
            });
        let itself = Ranges::from(seq..seq + 1);
        if is_over && is_doubtful {
            return Turn::HasEnded;
        } else if is_over || is_overtaken {
            return Turn::Skips { flow, tasks: itself, is_in_doubt: is_doubtful };
        } else if is_doubtful || last.is_some() && !is_vouched {
            return Turn::Waits { flow, tasks: itself, most: Duration::MAX, needs_word: true };
        }
        for span in &self.order.after {
            let earlier = span.flow(flow);
            let mut tasks = Ranges::from(span.pieces()).without(&issuer.passed(earlier.epoch));
            tasks.remove(0..if earlier == flow { self.floor } else { 0 });
            if let Some(word) = word.filter(|it| it.voucher.may_run.contains(seq)) {
                // Their issuer has learnt since how the others ended.
                tasks = tasks.intersection(&of_start(&word.voucher.open, earlier.epoch));
            }
            if tasks.is_empty() {
                continue;
            }
            let is_in_doubt = may_have_run(issuer.horizon_of(earlier.epoch), clock, self.dated, span.oldest_s)
                && !tasks.without(&since_loss(earlier.epoch)).is_empty();
            return match (u64::from(span.ends_in_s) * 1000 + SKIP_MARGIN_MS).saturating_sub(clock.age(self.stamp).least)
            {
                0 => Turn::Skips { flow: earlier, tasks, is_in_doubt },
                ms => Turn::Waits { flow: earlier, tasks, most: Duration::from_millis(ms), needs_word: is_in_doubt },
            };
        }
        Turn::Runs
    }

    /// Enters in the books that the application is about to be given it, with so much of its lifetime left.
    pub fn begin(&self, issuer: &mut Issuer, now: Stamp, left_ms: u64) {
        let MessageId { flow, seq } = self.id;
        let ledger = issuer.ledger_mut(flow.epoch, now);
        ledger.tally.raise_floor(self.floor);
        (ledger.run_below, issuer.running) = (seq, Some(self.id));
        if issuer.last_run != Some(flow.epoch) {
            let starts = issuer.last_run.replace(flow.epoch).into_iter().chain(self.descent().earlier);
            issuer.earlier = first_starts(starts, STARTS_REMEMBERED);
        }
        issuer.running_errand =
            self.errand.map(|errand| SpentErrand { name: name_of(flow.source, errand), at: now.at, left_ms });
    }
}
