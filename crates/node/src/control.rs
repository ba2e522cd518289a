//! What nodes say to each other end to end. It travels as messages, so it is carried, retried and sealed like any.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Malformed, MessageId, NodeId, Reader, Seq, Variant, Wire, wire_enum};

use crate::api::{MAX_LIFETIME, MAX_PLAN_SPAN, MAX_RESULT_BYTES, Outcome, Refusal, Report, TaskResult, Visit};
use crate::clock::Stamp;
use crate::core::{Core, Effect};
use crate::inbox::{Query, Voucher};
use crate::outbox::{Draft, Lodged};
use crate::piece::{Marked, SealKind, Span};
use crate::relay::mirrors_for;
use crate::wire::{MOST_RANGES, SharedNotice};

/// A question that has had no answer by now is asked again.
const QUESTION_LIFETIME: Duration = Duration::from_secs(3600);
const RESULT_MIRRORS: u8 = 2;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Control {
    /// From a source: these messages are over. Deliver none that has not been, and say how they ended.
    Close { flow: FlowId, spans: Vec<Span> },
    /// The same, as 0.2.0 wrote it. One may have been on its way during an upgrade.
    CloseV1 { flow: FlowId, spans: Vec<Span>, marked: Vec<Marked> },
    /// From a source: it knows every outcome below this, so the gaps there need not be remembered.
    Floor { flow: FlowId, floor: Seq },
    /// From a destination: how some messages ended. The source passes it on to its mirrors.
    Outcomes(SharedNotice),
    /// From a device: its application has finished a task.
    Finished { task: MessageId, result: TaskResult },
    /// From a neighbour: these reports of mine are unread, so send them back to me.
    Lodge(Lodged),
    /// From that neighbour, who keeps them until this is obeyed.
    Returned(Lodged),
    /// From a post: when this carrier will be in reach of which post.
    Plan(Vec<Visit>),
    /// From a device that cannot tell whether some tasks may still run.
    Vouch(Query),
    /// Their issuer's answer.
    Vouched { query: Query, voucher: Voucher },
}
wire_enum!(Control {
    0 => CloseV1 { flow, spans, marked },
    1 => Outcomes(notice),
    2 => Finished { task, result },
    3 => Plan(visits),
    8 => Close { flow, spans },
    9 => Vouch(query),
    10 => Vouched { query, voucher },
    11 => Floor { flow, floor },
    20 => Lodge(lodged),
    21 => Returned(lodged),
});

impl Control {
    /// A later release may have added optional fields at the end.
    pub fn read(body: &[u8]) -> Result<Self, Malformed> {
        Reader::new(body).get()
    }

    /// With these, 0.2.0 settled the order of tasks. A device asks afresh in each start.
    pub fn is_retired(body: &[u8]) -> bool {
        matches!(body, [4..=7, ..])
    }

    /// Such an order is neither obeyed nor signed for. Its sender keeps it, and it waits here for an upgrade.
    pub fn is_of_a_later_release(body: &[u8]) -> bool {
        Self::unknown_tag(body).is_some() && !Self::is_retired(body)
    }

    /// The most that is left of the lifetimes that it ends.
    fn cancels_for(&self) -> Duration {
        let Self::Close { spans, .. } = self else { return Duration::ZERO };
        Duration::from_secs(spans.iter().map(|span| span.ends_in_s.into()).max().unwrap_or(0))
    }
}

impl Core {
    pub fn finish_task(&mut self, task: MessageId, result: TaskResult) -> Result<(), Refusal> {
        if task.flow.destination != self.me || task.flow.class != Class::Task || task.flow.source == self.me {
            return Err(Refusal::UnknownMessage);
        }
        if result.text.len() > MAX_RESULT_BYTES {
            return Err(Refusal::TooLarge { limit_bytes: MAX_RESULT_BYTES as u64 });
        }
        self.send_control(task.flow.source, &Control::Finished { task, result }).map(|_| ())
    }

    pub fn send_control(&mut self, to: NodeId, control: &Control) -> Result<MessageId, Refusal> {
        let cancels_for = control.cancels_for();
        let (lifetime, mirrors) = match control {
            // A cancellation must outlive its source's disk, and last as long as what it cancels.
            _ if !cancels_for.is_zero() => {
                (cancels_for.clamp(QUESTION_LIFETIME, MAX_LIFETIME), mirrors_for(Class::Task))
            }
            Control::Finished { .. } => (MAX_LIFETIME, RESULT_MIRRORS),
            Control::Returned(_) => (MAX_LIFETIME, 0),
            Control::Plan(_) => (MAX_PLAN_SPAN, 0),
            _ => (QUESTION_LIFETIME, 0),
        };
        let body = control.to_bytes();
        let mut draft: Draft = self.draft(to, Class::Control, lifetime, body.len() as u64)?;
        draft.mirrors = mirrors;
        if !cancels_for.is_zero() {
            // Relays act on it too, so it must have a seal that they can check.
            draft.head.seal = SealKind::Signature(self.keyring.introduction());
        }
        self.write_whole(&mut draft, &body)?;
        self.after_sync(Effect::LiftEmbargo(draft.id.flow, draft.pieces().into()));
        Ok(draft.id)
    }

    /// Whether a message of this node's has still to reach its destination.
    pub fn is_holding(&self, id: MessageId) -> bool {
        self.flows.get(&id.flow).is_some_and(|flow| flow.held().contains(id.seq))
    }

    /// Acts on a control message. Returns false if it must be tried again later.
    pub fn obey_control(&mut self, message: MessageId, body: &[u8], sent: Stamp) -> bool {
        let sender = message.flow.source;
        let between = |flow: &FlowId, source, destination| (flow.source, flow.destination) == (source, destination);
        match Control::read(body) {
            Ok(Control::Close { flow, spans } | Control::CloseV1 { flow, spans, .. })
                if between(&flow, sender, self.me) =>
            {
                self.close(flow, &spans, sent)
            }
            Ok(Control::Floor { flow, floor }) if between(&flow, sender, self.me) => self.hear_floor(flow, floor),
            Ok(Control::Vouch(query)) if between(&query.flow, self.me, sender) => self.vouch(query, sent),
            Ok(Control::Vouched { query, voucher }) if between(&query.flow, sender, self.me) => {
                self.hear_voucher(query, voucher);
                true
            }
            Err(_) if Control::is_retired(body) => true,
            // The notice goes on to the mirrors, so it must fit in a record.
            Ok(Control::Outcomes(notice))
                if between(&notice.0.flow, self.me, sender) && notice.0.tally.most_ranges() <= MOST_RANGES =>
            {
                self.hear_outcomes(notice)
            }
            Ok(Control::Finished { task, result }) if between(&task.flow, self.me, sender) => {
                self.report(vec![Report { id: task, outcome: Outcome::Finished(result) }])
            }
            Ok(Control::Lodge(lodged)) => {
                self.hear_lodged(sender, lodged);
                true
            }
            Ok(Control::Returned(lodged)) => self.hear_own_reports(message, lodged),
            Ok(Control::Plan(visits)) => {
                self.hear_plan(sender, visits, sent);
                true
            }
            _ => {
                self.counters.rejected += 1;
                true
            }
        }
    }
}
