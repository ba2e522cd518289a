//! A device that has lost its disk cannot tell whether it had called a task in doubt expired, or had run one from a
//! later start of its issuer. The second is possible only if the issuer has lost the task too, since otherwise its later
//! tasks list it. So a task in doubt runs only once its issuer *vouches* that it still has it. An issuer on an old disk
//! cannot: it may have lost the task, issued others, and got it back with that disk.
//!
//! The same word puts a task after the last one that ran, when wrong clocks leave the order of their starts unclear.

use std::time::Duration;

use embermesh_bundle::{Epoch, FlowId, Instant, MessageId, Ranges, Seq, wire_struct};

use crate::control::Control;
use crate::core::Core;
use crate::notes::Origin;
use crate::wire::MOST_RANGES;

const ASK_AGAIN_AFTER: Duration = Duration::from_secs(10);
const MOST_DOUBLINGS: u32 = 6;

/// An issuer's word on one of its flows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Voucher {
    /// It may have lost the tasks from here on.
    lost_from: Seq,
    /// It knows the outcomes of these.
    settled: Ranges,
    /// These are cancelled or overdue. A lost disk's answer may be on its way to it.
    given_up: Ranges,
}
wire_struct!(Voucher { lost_from, settled, given_up });

/// Who asked for a voucher, and when.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Asker {
    start: Epoch,
    /// The issuer's start from which it had last run a task.
    last_run: Option<Epoch>,
}
wire_struct!(Asker { start, last_run });

/// Where a task in doubt stands with its issuer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Word {
    Open,
    Settled,
    GivenUp,
    /// The issuer has not answered, or has lost the task.
    None,
}

/// Only a word given to this start counts, so none is kept on disk.
#[derive(Debug, Default)]
pub enum Vouching {
    #[default]
    Unasked,
    Asked {
        question: MessageId,
        times: u32,
        repeat_at: Instant,
    },
    Answered(Voucher, Asker),
}

impl Core {
    /// The issuer's answer to its device. Returns false if it has to wait.
    pub fn vouch(&mut self, id: FlowId, asker: Asker) -> bool {
        if id.epoch != self.epoch && self.outbox.reports.awaits_its_reader() {
            // Only the reader's position can show that this disk is old.
            return false;
        }
        let flow = self.flows.get(&id);
        let last_own = flow.and_then(|flow| flow.all().rfind(|held| held.origin != Origin::Received));
        let known =
            if id.epoch == self.epoch { self.outbox.next_seq(id) } else { last_own.map_or(0, |held| held.seq + 1) };
        let mut settled = self.settled_among(id, (0..known).into());
        let mut given_up: Ranges =
            self.outbox.awaited_in(id).filter(|one| self.is_given_up(one.id)).map(|one| one.pieces()).collect();
        let never_lost = if self.outbox.outdated.0.contains(&id.epoch) { 0 } else { known };
        let voucher = Voucher {
            lost_from: if id.epoch == self.epoch { Seq::MAX } else { never_lost },
            settled: settled.split_lowest(MOST_RANGES),
            given_up: given_up.split_lowest(MOST_RANGES),
        };
        self.send_control(id.destination, &Control::Vouched { flow: id, asker, voucher }).is_ok()
    }

    pub fn hear_voucher(&mut self, id: FlowId, asker: Asker, voucher: Voucher) {
        let counts =
            asker.start == self.epoch && voucher.settled.iter().len().max(voucher.given_up.iter().len()) <= MOST_RANGES;
        if let Some(ledger) = self.inbox.ledgers.get_mut(&id).filter(|_| counts) {
            ledger.vouching = Vouching::Answered(voucher, asker);
            self.dirty.insert(id);
            self.wake_other_epochs(id);
            self.reconsider(id);
        }
    }

    /// Asks as soon as a task is in doubt, while the way by which it came is likely still open. Returns when to ask again.
    pub(super) fn seek_voucher(&mut self, id: FlowId) -> Option<Instant> {
        self.flows.get(&id).filter(|flow| !flow.in_doubt.is_empty())?;
        let ledger = self.inbox.ledgers.get(&id)?;
        match ledger.vouching {
            Vouching::Answered(..) => None,
            Vouching::Asked { .. } if ledger.lacked.is_empty() => None,
            _ => self.ask_for_voucher(id),
        }
    }

    /// Whether the issuer has vouched for this task since a task from another of its starts last ran. Asks if need be.
    pub(super) fn is_vouched_newest(&mut self, id: FlowId, seq: Seq) -> bool {
        let current = self.asker(id);
        let is_fresh = matches!(self.ledger_mut(id).vouching, Vouching::Answered(_, asker) if asker == current);
        if !is_fresh {
            self.ask_for_voucher(id);
        }
        is_fresh && self.issuers_word(id, seq) == Word::Open
    }

    fn asker(&self, id: FlowId) -> Asker {
        Asker { start: self.epoch, last_run: self.inbox.issuers.get(&id.source).map(|(issuer, _)| issuer.epoch) }
    }

    fn ask_for_voucher(&mut self, id: FlowId) -> Option<Instant> {
        let (now, asker) = (self.now(), self.asker(id));
        let times = match self.inbox.ledgers.get(&id)?.vouching {
            Vouching::Asked { repeat_at, .. } if now < repeat_at => return Some(repeat_at),
            Vouching::Asked { question, .. } if self.is_holding(question) => return Some(now + ASK_AGAIN_AFTER),
            Vouching::Asked { times, .. } => times,
            Vouching::Unasked | Vouching::Answered(..) => 0,
        };
        let repeat_at = now + ASK_AGAIN_AFTER * (1 << times.min(MOST_DOUBLINGS));
        if let Ok(question) = self.send_control(id.source, &Control::Vouch { flow: id, asker }) {
            self.ledger_mut(id).vouching = Vouching::Asked { question, times: times + 1, repeat_at };
        }
        Some(repeat_at)
    }

    pub(super) fn issuers_word(&self, id: FlowId, seq: Seq) -> Word {
        match self.voucher(id) {
            Some(voucher) if voucher.settled.contains(seq) => Word::Settled,
            Some(voucher) if voucher.given_up.contains(seq) => Word::GivenUp,
            Some(voucher) if seq < voucher.lost_from => Word::Open,
            _ => Word::None,
        }
    }

    /// The tasks that the application lacks and that their issuer has lost. They never run, so nothing waits for them.
    pub(super) fn forsaken(&self, id: FlowId) -> Ranges {
        let lost = |voucher: &Voucher| self.inbox.ledgers[&id].lacked.without(&(0..voucher.lost_from).into());
        self.voucher(id).map(lost).unwrap_or_default()
    }

    fn voucher(&self, id: FlowId) -> Option<&Voucher> {
        if let Vouching::Answered(voucher, _) = &self.inbox.ledgers.get(&id)?.vouching { Some(voucher) } else { None }
    }
}
