//! A device that has lost its disk cannot tell whether it had run a task from a later start of the issuer than one in
//! doubt. That is possible only if the issuer has lost the task too, since otherwise its later tasks list it. So a task
//! in doubt runs only once its issuer *vouches* that it still has it.

use std::time::Duration;

use embermesh_bundle::{Epoch, FlowId, Instant, MessageId, Ranges, Seq};

use crate::control::Control;
use crate::core::Core;
use crate::notes::Origin;

const ASK_AGAIN_AFTER: Duration = Duration::from_secs(10);
const MOST_DOUBLINGS: u32 = 6;

/// The issuer's word on one of its flows. Only a word given to this start counts.
#[derive(Clone, Copy, Debug, Default)]
pub enum Voucher {
    #[default]
    Unasked,
    Asked {
        question: MessageId,
        times: u32,
        repeat_at: Instant,
    },
    /// It has lost no task below this.
    Below(Seq),
}

impl Core {
    /// The issuer's answer to the start `asker` of its device.
    pub fn vouch(&mut self, id: FlowId, asker: Epoch) -> bool {
        let flow = self.flows.get(&id);
        let last_own = flow.and_then(|flow| flow.all().rfind(|held| held.origin != Origin::Received));
        let below = if id.epoch == self.epoch { Seq::MAX } else { last_own.map_or(0, |held| held.seq + 1) };
        self.send_control(id.destination, &Control::Vouched { flow: id, asker, below }).is_ok()
    }

    pub fn hear_voucher(&mut self, id: FlowId, asker: Epoch, below: Seq) {
        if let Some(ledger) = self.inbox.ledgers.get_mut(&id).filter(|_| asker == self.epoch) {
            ledger.voucher = Voucher::Below(below);
            self.dirty.insert(id);
            self.wake_other_epochs(id);
            self.reconsider(id);
        }
    }

    /// Asks as soon as a task is in doubt, while the way by which it came is likely still open. Returns when to ask again.
    pub(super) fn seek_voucher(&mut self, id: FlowId) -> Option<Instant> {
        let now = self.now();
        self.flows.get(&id).filter(|flow| !flow.in_doubt.is_empty() && self.vouched_below(id).is_none())?;
        let ledger = self.inbox.ledgers.get(&id)?;
        let times = match ledger.voucher {
            Voucher::Asked { .. } if ledger.lacked.is_empty() => return None,
            Voucher::Asked { repeat_at, .. } if now < repeat_at => return Some(repeat_at),
            Voucher::Asked { question, .. } if self.is_holding(question) => return Some(now + ASK_AGAIN_AFTER),
            Voucher::Asked { times, .. } => times,
            _ => 0,
        };
        let repeat_at = now + ASK_AGAIN_AFTER * (1 << times.min(MOST_DOUBLINGS));
        if let Ok(question) = self.send_control(id.source, &Control::Vouch { flow: id, asker: self.epoch }) {
            self.ledger_mut(id).voucher = Voucher::Asked { question, times: times + 1, repeat_at };
        }
        Some(repeat_at)
    }

    pub(super) fn is_vouched_for(&self, id: FlowId, seq: Seq) -> bool {
        self.vouched_below(id).is_some_and(|below| seq < below)
    }

    /// The tasks that the application lacks and that their issuer has lost. They never run, so nothing waits for them.
    pub(super) fn forsaken(&self, id: FlowId) -> Ranges {
        let lacked = self.inbox.ledgers.get(&id).map(|ledger| &ledger.lacked).filter(|lacked| !lacked.is_empty());
        let forsaken = |lacked: &Ranges| Some(lacked.without(&(0..self.vouched_below(id)?).into()));
        lacked.and_then(forsaken).unwrap_or_default()
    }

    fn vouched_below(&self, id: FlowId) -> Option<Seq> {
        // A start that outlived this node's loss had no successor before it.
        let latest = self.flows.get(&id)?.all().next_back();
        if latest.is_some_and(|held| !self.may_predate_loss(held.stamp, 0)) {
            return Some(Seq::MAX);
        }
        if let Voucher::Below(below) = self.inbox.ledgers.get(&id)?.voucher { Some(below) } else { None }
    }
}
