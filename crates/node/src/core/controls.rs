//! Obeys control messages, by handing each to the part that it is for.

use std::time::Duration;

use embermesh_api::{Outcome, Refusal, Report, TaskResult};
use embermesh_bundle::{Class, FlowId, Instant, MessageId, NodeId, Role};
use embermesh_clock::Stamp;
use embermesh_wire::control::Control;
use embermesh_wire::{MOST_RANGES, SharedNotice};

use super::Core;
use crate::flow::every_epoch_of;
use crate::introductions::learn_sought_key;
use crate::io::STALL;
use crate::outbox::Awaited;

const CHASED_FOR: Duration = Duration::from_secs(1500);

impl Core {
    pub fn finish_task(&mut self, task: MessageId, result: TaskResult, says_served: bool) -> Result<(), Refusal> {
        if task.flow.destination != self.common.me
            || task.flow.class != Class::Task
            || task.flow.source == self.common.me
        {
            return Err(Refusal::UnknownMessage);
        }
        self.parts.inbox.check_served(task, says_served, &self.common.flows)?;
        self.source().send_result(task, result)
    }

    /// Obeys the control messages that have arrived in a flow, and returns when to try again.
    pub fn obey_controls(&mut self, id: FlowId) -> Option<Instant> {
        let mut done = true;
        for first in self.destination().poll_controls(id) {
            let message = MessageId { flow: id, seq: first.seq };
            if self.parts.outbox.leaves_unanswered(message) {
                continue;
            }
            let Some((body, _)) = self.destination().read_pieces(id, first.onward()) else { continue };
            if Control::is_of_a_later_release(&body) {
                continue;
            }
            // The room is checked on both sides, since obeying can use some.
            let sent = self.destination().dated(&first);
            let is_obeyed = self.destination().permit_to_amend(id, 32).is_ok()
                && self.obey_control(message, &body, sent)
                && self.destination().handle_obeyed(id, &first).is_ok();
            done &= is_obeyed || self.parts.outbox.leaves_unanswered(message);
        }
        (!done).then(|| self.common.now() + STALL)
    }

    /// Takes in the answer to a question. Returns whether there was room to report it.
    pub fn hear_outcomes(&mut self, from: NodeId, notice: SharedNotice) -> bool {
        let id = notice.0.flow;
        // Other hubs may have copies of a cancelled task, and no holder is left to pass them its notice.
        let left = |one: &Awaited| {
            Duration::from_millis(one.lifetime_ms.into()).checked_sub(self.common.clock.least_age(one.stamp))
        };
        let cancelled =
            self.parts.outbox.awaited_in(id).filter(|one| notice.0.tally.is_closed(one.id.seq)).filter_map(left);
        let chase_for = cancelled.max().filter(|_| id.class == Class::Task && self.common.role != Role::Sensor);
        let is_reported = self.source().conclude_from_answer(id, from, &notice.0.tally).is_ok();
        if is_reported {
            let settles_any = notice.0.tally.most_ranges() > 0;
            self.source().unname(id, &notice.0.tally.arrived());
            let me = self.common.me;
            self.relaying().herald().hear_notice(me, notice, chase_for.map(|left| left.min(CHASED_FOR)));
            self.source().note_answered(id, settles_any);
        }
        is_reported
    }

    /// Acts on a control message. Returns false if it must be tried again later.
    pub fn obey_control(&mut self, message: MessageId, body: &[u8], sent: Stamp) -> bool {
        let sender = message.flow.source;
        let between = |flow: &FlowId, source, destination| {
            flow.source == source && self.common.keyring.ends_at(*flow, destination)
        };
        let between_posts = |flow: &FlowId| {
            flow.is_for_any_post() && self.common.role == Role::Post && self.common.keyring.is_post(sender)
        };
        match Control::read(body) {
            Ok(Control::Close { flow, spans, errands }) if between(&flow, sender, self.common.me) => {
                self.destination().close(flow, &spans, &errands.0.unwrap_or_default(), sent).is_ok()
            }
            Ok(Control::CloseV1 { flow, spans, .. }) if between(&flow, sender, self.common.me) => {
                self.destination().close(flow, &spans, &[], sent).is_ok()
            }
            Ok(Control::Floor { flow, floor, known }) if between(&flow, sender, self.common.me) => {
                self.destination().hear_floor(flow, floor, &known.0.unwrap_or_default()).is_ok()
            }
            Ok(Control::Vouch { query, can_wait, runs }) if between(&query.flow, self.common.me, sender) => {
                let met_at = self.common.clock.heard_at(sender, &runs.0.unwrap_or_default());
                self.source().vouch(sender, query, can_wait.0 == Some(true), sent, met_at)
            }
            Ok(Control::HeldUp(holdup)) => {
                self.source().hear_holdup(message, holdup);
                // The witnesses may have been out of reach when they were last asked.
                let tasks = FlowId {
                    destination: sender,
                    source: self.common.me,
                    class: Class::Task,
                    epoch: self.common.epoch,
                };
                if self.common.flows.range(every_epoch_of(tasks)).any(|(_, flow)| !flow.too_old.is_empty()) {
                    self.ask_witnesses();
                }
                true
            }
            Ok(Control::CallOff(call)) => self.destination().call_off_errand(message, &call, sent),
            Ok(Control::CalledOff { errand, task, is_sure }) => {
                self.source().hear_called_off(sender, errand, task, is_sure);
                true
            }
            // Only the release before an upgrade can have asked.
            Ok(Control::HasFile { .. }) => true,
            Ok(Control::NameTasks { flow, pieces }) if between(&flow, sender, self.common.me) => {
                self.destination().name_tasks(flow, &pieces).is_ok()
            }
            Ok(Control::TasksNamed { flow, delivered, expired, in_doubt })
                if between(&flow, self.common.me, sender) =>
            {
                self.source().reporter().report_lost_tasks(flow, &delivered, &expired, &in_doubt).is_ok()
            }
            Ok(Control::AskTime) => {
                let runs = self.common.clock.all_runs();
                self.source().send_control(sender, &Control::Time(runs)).is_ok()
            }
            Ok(Control::AskKey) if !Control::is_retired(body) => {
                let me = self.common.me;
                self.source().tell_key(sender, me);
                true
            }
            Ok(Control::AskKeyOf(node)) => {
                self.source().tell_key(sender, node);
                true
            }
            Ok(Control::Key(certificate)) => {
                learn_sought_key(&mut self.common.io(), &certificate);
                true
            }
            Ok(Control::Time(runs)) => {
                self.common.clock.hear_witness(sender, &runs);
                true
            }
            Ok(Control::Outcomes(notice)) if between(&notice.0.flow, sender, self.common.me) => {
                self.destination().hear_former_self(&notice);
                true
            }
            Ok(Control::Leftovers { flow, pieces }) if between_posts(&flow) => {
                let notice = self.destination().own_notice(flow);
                if let Some(notice) = notice.filter(|it| !it.0.tally.closed().intersection(&pieces).is_empty()) {
                    // If this finds no room, that post asks again.
                    _ = self.source().send_control(sender, &Control::Outcomes(notice));
                }
                for part in self.destination().parts_for(sender, flow, &pieces) {
                    let run = self.relaying().write_copies(flow, &part);
                    if self.source().send_parts(sender, flow, run).is_err() {
                        break;
                    }
                }
                true
            }
            Ok(Control::Parts { flow, run }) if between_posts(&flow) || between(&flow, sender, self.common.me) => {
                let transit_ms = self.common.clock.age(sent).most;
                let is_malformed = self.relaying().taker().unpack(sender, flow, transit_ms, &run).is_err();
                self.common.counters.rejected += u64::from(is_malformed);
                true
            }
            Ok(Control::OutcomesAtPost { notice, posts })
                if between(&notice.0.flow, self.common.me, sender) && notice.0.most_ranges() <= MOST_RANGES =>
            {
                self.source().hear_of_posts(notice.0.flow, sender, posts);
                self.hear_outcomes(sender, notice)
            }
            Ok(Control::Outcomes(notice)) if between_posts(&notice.0.flow) && notice.0.most_ranges() <= MOST_RANGES => {
                let me = self.common.me;
                self.relaying().herald().hear_notice(me, notice, None);
                true
            }
            Ok(Control::Vouched { query, voucher, hindsight }) if between(&query.flow, sender, self.common.me) => {
                self.destination().hear_voucher(message.flow.epoch, query, voucher, hindsight.0.unwrap_or_default());
                true
            }
            _ if Control::is_retired(body) => true,
            // The notice goes on to the mirrors, so it must fit in a record.
            Ok(Control::Outcomes(notice))
                if between(&notice.0.flow, self.common.me, sender) && notice.0.most_ranges() <= MOST_RANGES =>
            {
                self.hear_outcomes(sender, notice)
            }
            Ok(Control::Finished { task, result }) if between(&task.flow, self.common.me, sender) => {
                self.source().reporter().report(vec![Report::new(task, Outcome::Finished(result))]).is_ok()
            }
            Ok(Control::Lodge(lodged)) => {
                self.source().hear_lodged(sender, lodged);
                true
            }
            Ok(Control::Returned(lodged)) => self.source().hear_own_reports(message, lodged),
            Ok(Control::Plan(visits)) => {
                self.itinerary.hear_plan(&mut self.common, sender, visits, sent);
                true
            }
            _ => {
                self.common.counters.rejected += 1;
                true
            }
        }
    }
}
