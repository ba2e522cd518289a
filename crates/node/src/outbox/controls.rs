//! Sending this node's control messages.

use std::time::Duration;

use embermesh_api::{MAX_LIFETIME, MAX_PLAN_SPAN, MAX_RESULT_BYTES, Refusal, TaskResult};
use embermesh_bundle::{Class, FlowId, MessageId, NodeId, Wire};
use embermesh_clock::Stamp;
use embermesh_wire::Tally;
use embermesh_wire::control::{BRIEF_LIFETIME, Control, QUESTION_LIFETIME, Trailing};
use embermesh_wire::piece::SealKind;

use super::secrecy::require_key_of;
use super::{Draft, Source};
use crate::relay::mirrors_for;
use embermesh_wire::control::Query;

const RESULT_MIRRORS: u8 = 2;

impl Source<'_> {
    /// Tells its issuer how a task has ended.
    pub fn send_result(&mut self, task: MessageId, result: TaskResult) -> Result<(), Refusal> {
        if result.text.len() > MAX_RESULT_BYTES {
            return Err(Refusal::TooLarge { limit_bytes: MAX_RESULT_BYTES as u64 });
        }
        require_key_of(self, task.flow.source)?;
        self.admit_lasting_control(task.flow.source, result.text.len() as u64)?;
        self.send_control(task.flow.source, &Control::Finished { task, result }).map(|_| ())
    }

    /// Answers a question for the key of `node`, if this node has it. With no room for that, the question goes on to another.
    pub fn tell_key(&mut self, asker: NodeId, node: NodeId) {
        if let Some(certificate) = self.io.keyring.certificate_to_tell(node).cloned() {
            _ = self.send_lasting_control(asker, &Control::Key(Box::new(certificate)));
        }
    }

    /// Its destination may be a mistyped number, or never be met again.
    pub(super) fn send_lasting_control(&mut self, to: NodeId, control: &Control) -> Result<(), Refusal> {
        self.admit_lasting_control(to, control.to_bytes().len() as u64)?;
        self.send_control(to, control).map(drop)
    }

    /// Gives a destination a run of pieces, unless that would take the room of questions and answers.
    pub fn send_parts(&mut self, post: NodeId, flow: FlowId, run: Vec<u8>) -> Result<(), Refusal> {
        self.admit_lasting_control(post, run.len() as u64)?;
        self.send_control(post, &Control::Parts { flow, run }).map(|_| ())
    }

    pub fn send_control(&mut self, to: NodeId, control: &Control) -> Result<MessageId, Refusal> {
        tracing::trace!(%to, ?control, "sending");
        let cancels_for = control.cancels_for();
        let (lifetime, mirrors) = match control {
            // A cancellation must outlive its source's disk, and last as long as what it cancels.
            _ if !cancels_for.is_zero() => (cancels_for.clamp(BRIEF_LIFETIME, MAX_LIFETIME), mirrors_for(Class::Task)),
            Control::Finished { .. } => (MAX_LIFETIME, RESULT_MIRRORS),
            Control::CallOff(call) => {
                let left = Duration::from_secs(call.left_s.into());
                let least = if call.resumed.is_some() { QUESTION_LIFETIME } else { BRIEF_LIFETIME };
                (left.clamp(least, MAX_LIFETIME), mirrors_for(Class::Task))
            }
            Control::CalledOff { .. } => (QUESTION_LIFETIME, RESULT_MIRRORS),
            Control::Returned(_) => (MAX_LIFETIME, 0),
            Control::Plan(_) => (MAX_PLAN_SPAN, 0),
            Control::Lodge(_)
            | Control::AskTime
            | Control::AskKeyOf(_)
            | Control::Time(_)
            | Control::Leftovers { .. }
            | Control::Parts { .. } => (BRIEF_LIFETIME, 0),
            _ => (QUESTION_LIFETIME, 0),
        };
        let body = control.to_bytes();
        let mut draft: Draft = self.draft(to, Class::Control, lifetime, body.len() as u64)?;
        draft.mirrors = mirrors;
        // What these are answered depends on their ages, which a relay could falsify.
        let is_timed = matches!(control, Control::Close { .. } | Control::Vouch { .. } | Control::CallOff(_));
        draft.head.accepted_s = is_timed.then(|| self.io.clock.date_to_seal_s());
        if !cancels_for.is_zero() {
            // Relays act on it too, so it must have a seal that they can check.
            draft.head.seal = SealKind::Signature(self.io.keyring.introduction());
        }
        self.send_unreported(draft, &body)
    }

    /// Answers a device's question about its tasks. Returns false if it has to wait.
    pub fn vouch(&mut self, device: NodeId, query: Query, can_wait: bool, asked: Stamp, met_at: Option<u64>) -> bool {
        if !self.outbox.can_vouch_yet(&query, &self.io) {
            return false;
        }
        let answer = self.outbox.vouch(query, can_wait, asked, met_at, &mut self.io);
        answer.is_none_or(|answer| self.send_control(device, &answer).is_ok())
    }

    /// Tells a destination the [outcomes that it may forget](super::floors), if its `tally` shows that to be worthwhile.
    pub fn tell_floor(&mut self, id: FlowId, tally: &Tally) {
        let Some((floor, known)) = self.outbox.floor_to_tell(id, tally, &self.io) else { return };
        let to =
            if id.is_for_any_post() { self.posts().ok().and_then(|posts| posts.best) } else { Some(id.destination) };
        let Some(to) = to else { return };
        if self.send_control(to, &Control::Floor { flow: id, floor, known: Trailing(known.clone()) }).is_ok() {
            self.outbox.floor_told = Some((id, known.unwrap_or_default().union(&(0..floor).into())));
            if self.outbox.fates.lowest_awaited(id).is_some() {
                // Its last question may have found no room in the ledger.
                self.outbox.inquiries.inquire_afresh(id, self.io.now());
            }
        }
    }

    /// Asks a former neighbour what its clock shows. What earlier starts have asked may still be here, and must not pile up.
    pub fn ask_for_the_time(&mut self, witness: NodeId) {
        if self.outbox.underway.like(&Control::AskTime, witness, &mut self.io).all(|id| id.flow.epoch == self.io.epoch)
        {
            _ = self.send_control(witness, &Control::AskTime);
        }
    }
}
