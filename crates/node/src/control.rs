//! What nodes say to each other end to end. It travels as messages, so it is carried, retried and sealed like any.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, MessageId, NodeId, Ranges, Wire, wire_enum};

use crate::api::{MAX_LIFETIME, MAX_PLAN_SPAN, MAX_RESULT_BYTES, Outcome, Refusal, Report, TaskResult, Visit};
use crate::clock::Stamp;
use crate::core::{Core, Effect};
use crate::inbox::{Asker, Voucher};
use crate::outbox::Draft;
use crate::piece::{Marked, Span};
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
    /// From a destination: how some messages ended. The source passes it on to its mirrors.
    Outcomes(SharedNotice),
    /// From a device: its application has finished a task.
    Finished { task: MessageId, result: TaskResult },
    /// From a post: when this carrier will be in reach of which post.
    Plan(Vec<Visit>),
    /// From an issuer, to a device that has lost its disk: the outcomes of these tasks are known, so wait for none.
    Settled { flow: FlowId, pieces: Ranges },
    /// From a device that has tasks in doubt, or cannot tell their turn: does their issuer still have them?
    Vouch { flow: FlowId, asker: Asker },
    /// From that issuer, to that start of the device.
    Vouched { flow: FlowId, asker: Asker, voucher: Voucher },
    /// From a device that has lost its disk: this task waits for one that is not here.
    HeldUp(MessageId),
}
wire_enum!(Control {
    0 => CloseV1 { flow, spans, marked },
    1 => Outcomes(notice),
    2 => Finished { task, result },
    3 => Plan(visits),
    4 => Settled { flow, pieces },
    5 => Vouch { flow, asker },
    6 => Vouched { flow, asker, voucher },
    7 => HeldUp(task),
    8 => Close { flow, spans },
});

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
        let (lifetime, mirrors) = match control {
            Control::Finished { .. } => (MAX_LIFETIME, RESULT_MIRRORS),
            Control::Plan(_) => (MAX_PLAN_SPAN, 0),
            _ => (QUESTION_LIFETIME, 0),
        };
        let body = control.to_bytes();
        let mut draft: Draft = self.draft(to, Class::Control, lifetime, body.len() as u64)?;
        draft.mirrors = mirrors;
        self.write_whole(&mut draft, &body)?;
        self.after_sync(Effect::LiftEmbargo(draft.id.flow, draft.pieces().into()));
        Ok(draft.id)
    }

    /// Whether a message of this node's has still to reach its destination.
    pub fn is_holding(&self, id: MessageId) -> bool {
        self.flows.get(&id.flow).is_some_and(|flow| flow.held.contains(id.seq))
    }

    /// Acts on a control message from `sender`. Returns false if it must be tried again later.
    pub fn obey_control(&mut self, sender: NodeId, body: &[u8], sent: Stamp) -> bool {
        let between = |flow: &FlowId, source, destination| (flow.source, flow.destination) == (source, destination);
        match Control::from_bytes(body) {
            Ok(Control::Close { flow, spans } | Control::CloseV1 { flow, spans, .. })
                if between(&flow, sender, self.me) =>
            {
                self.close(flow, &spans, sent)
            }
            Ok(Control::Settled { flow, pieces }) if between(&flow, sender, self.me) => {
                self.stop_awaiting(flow, &pieces)
            }
            Ok(Control::Vouch { flow, asker }) if between(&flow, self.me, sender) => self.vouch(flow, asker),
            Ok(Control::Vouched { flow, asker, voucher }) if between(&flow, sender, self.me) => {
                self.hear_voucher(flow, asker, voucher);
                true
            }
            Ok(Control::HeldUp(task)) if between(&task.flow, self.me, sender) => {
                let held = self.flows.get(&task.flow).and_then(|flow| flow.get(task.seq)).copied();
                self.close_settled_predecessors(task.flow, held.as_slice());
                true
            }
            // The notice goes on to the mirrors, so it must fit in a record.
            Ok(Control::Outcomes(notice))
                if between(&notice.0.flow, self.me, sender) && notice.0.tally.most_ranges() <= MOST_RANGES =>
            {
                self.hear_outcomes(notice)
            }
            Ok(Control::Finished { task, result }) if between(&task.flow, self.me, sender) => {
                self.report(vec![Report { id: task, outcome: Outcome::Finished(result) }])
            }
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
