//! Whether a task may run now. These are a node's rules of task order, for a device that stores no task.

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::time::Duration;

use embermesh_bundle::{Epoch, FlowId, MAX_LIFETIME, MessageId, NodeId, Ranges, Wire};
use embermesh_clock::{Age, Clock, Stamp};
use embermesh_wire::Errand;
use embermesh_wire::control::{Hindsight, Query, Voucher};
use embermesh_wire::piece::{Order, SKIP_MARGIN_MS};

use crate::books::{Books, Issuer, SpentErrand};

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
    pub body: Vec<u8>,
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

/// Whether something that was accepted up to `earlier_s` before `stamp` may be older than what the books know of its flow.
pub fn may_have_run(books: &Books, clock: &Clock, flow: FlowId, stamp: Stamp, earlier_s: u32) -> bool {
    let Some((horizon, age)) = books.horizon_of(flow).map(|horizon| clock.ages_together(horizon, stamp)) else {
        return false;
    };
    // As on a node, a guess is good enough against a loss that is older than any lifetime.
    let age = Age { guessed: age.guessed && horizon.least <= MAX_LIFETIME.as_millis() as u64, ..age };
    !horizon.is_surely_older_than(age.plus(u64::from(earlier_s) * 1000))
}

/// Whether another task than `task` may have had its turn on the errand, as of `ago_ms` ago.
pub fn is_repeat(books: &Books, clock: &Clock, task: MessageId, errand: Errand, ago_ms: u64) -> bool {
    let spent =
        books.running_errand.iter().chain(&books.errands).find(|it| it.name == name_of(task.flow.source, errand));
    match errand {
        Errand::Key { is_order, .. } => {
            spent.is_some_and(|it| is_order || clock.steady_ms() < it.ends_at.saturating_add(ago_ms))
        }
        Errand::Booking { is_lost, .. } => {
            let first = errand.first_booking(task.flow).unwrap_or(task);
            let has_had_turn = |id: MessageId| {
                books.ledger(id.flow).is_some_and(|it| it.tally.arrived().without(&it.tally.expired).contains(id.seq))
            };
            spent.is_some() || first != task && (is_lost || has_had_turn(first))
        }
    }
}

fn name_of(issuer: NodeId, errand: Errand) -> [u8; 8] {
    let bytes = match errand {
        Errand::Key { digest, .. } => (issuer, digest).to_bytes(),
        Errand::Booking { epoch, seq, .. } => (issuer, (epoch, seq)).to_bytes(),
    };
    let hash = blake3::hash(&bytes);
    core::array::from_fn(|index| hash.as_bytes()[index])
}

impl Task {
    /// The starts that its issuer knew to be earlier. A retry lists tasks from later ones too.
    fn earlier_starts(&self) -> impl Iterator<Item = Epoch> {
        let listed = self.order.after.iter().filter_map(|span| span.epoch).filter(|_| self.retried_s.is_none());
        self.order.follows.iter().copied().chain(listed)
    }

    pub fn turn(&self, books: &Books, clock: &Clock, word: Option<&Word>) -> Turn {
        let (MessageId { flow, seq }, issuer) = (self.id, books.issuer(self.id.flow.source));
        let word = word.filter(|it| it.query.flow == flow && it.query.tasks.contains(seq));
        let of_start = |sets: &[(Epoch, Ranges)], start| -> Ranges {
            sets.iter().filter(|(epoch, _)| *epoch == start).flat_map(|(_, tasks)| tasks.iter()).collect()
        };
        let since_loss = |start| word.map(|it| of_start(&it.voucher.since_loss, start)).unwrap_or_default();
        let is_doubtful = may_have_run(books, clock, flow, self.dated, self.retried_s.unwrap_or(0))
            && !since_loss(flow.epoch).contains(seq);
        let last =
            issuer.map(|it| it.start).filter(|&last| last != flow.epoch && self.earlier_starts().all(|it| it != last));
        let is_vouched =
            word.is_some_and(|it| it.voucher.may_run.contains(seq) && it.query.last_run == issuer.map(|it| it.start));
        let is_over = word.is_some_and(|it| it.hindsight.over.contains(seq));
        let is_overtaken = books.ledger(flow).is_some_and(|it| seq < it.run_below)
            || last.is_some_and(|last| {
                issuer.is_some_and(|it| it.earlier.contains(&flow.epoch))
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
            let mut tasks = Ranges::from(span.pieces()).without(&books.passed(earlier));
            tasks.remove(0..if earlier == flow { self.floor } else { 0 });
            if let Some(word) = word.filter(|it| it.voucher.may_run.contains(seq)) {
                // Their issuer has learnt since how the others ended.
                tasks = tasks.intersection(&of_start(&word.voucher.open, earlier.epoch));
            }
            if tasks.is_empty() {
                continue;
            }
            let is_in_doubt = may_have_run(books, clock, earlier, self.dated, span.oldest_s)
                && !tasks.without(&since_loss(earlier.epoch)).is_empty();
            return match (u64::from(span.ends_in_s) * 1000 + SKIP_MARGIN_MS).saturating_sub(clock.age(self.stamp).least)
            {
                0 => Turn::Skips { flow: earlier, tasks, is_in_doubt },
                ms => Turn::Waits { flow: earlier, tasks, most: Duration::from_millis(ms), needs_word: is_in_doubt },
            };
        }
        match self.errand.is_some_and(|errand| is_repeat(books, clock, self.id, errand, 0)) {
            // `expired` would tell the operator that the errand has not run.
            true => Turn::Skips { flow, tasks: itself, is_in_doubt: true },
            false => Turn::Runs,
        }
    }

    /// Enters in the books that the application is about to be given it.
    pub fn begin(&self, books: &mut Books, now: Stamp) {
        let MessageId { flow, seq } = self.id;
        let ledger = books.ledger_mut(flow, now);
        ledger.tally.raise_floor(self.floor);
        (ledger.run_below, books.running) = (seq, Some(self.id));
        if books.issuer(flow.source).is_none_or(|it| it.start != flow.epoch) {
            let former =
                books.issuers.iter().position(|it| it.node == flow.source).map(|index| books.issuers.remove(index));
            let mut earlier = Vec::new();
            for start in former.iter().map(|it| it.start).chain(self.earlier_starts()) {
                earlier.extend((earlier.len() < STARTS_REMEMBERED && !earlier.contains(&start)).then_some(start));
            }
            books.issuers.push(Issuer { node: flow.source, start: flow.epoch, earlier });
        }
        let ends_at = now.at + u64::from(self.lifetime_ms);
        books.running_errand = self.errand.map(|errand| SpentErrand { name: name_of(flow.source, errand), ends_at });
    }
}
