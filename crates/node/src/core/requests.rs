//! Hands each of the application's requests to the part that answers it.

use embermesh_api::{PortRequest, Reader, Refusal, Reply, Request, RequestId, Visit};
use embermesh_bundle::{NodeId, Port, Role};
use embermesh_wire::control::Control;

use super::Core;
use crate::flight_plan;
use crate::log::Shown;
use crate::outbox::{groups, holding, ports};

impl Core {
    pub fn handle_request(&mut self, id: RequestId, request: Request) {
        let at_once = |reply| Ok(Some(reply));
        let answer = match request {
            Request::Book(intents) => Ok(self.source().book(id, &intents)),
            Request::Submit(batch) => Ok(self.source().submit(id, batch)),
            Request::BookGroup { group, len, body } => groups::book(&mut self.source(), id, &group, len, body),
            Request::SubmitGroup { group, body } => groups::submit(&mut self.source(), id, &group, &body),
            Request::Hold(hold) => holding::take(&mut self.source(), id, *hold),
            Request::ListHolds => at_once(holding::list(&self.source())),
            Request::ReleaseHeld => Ok(holding::release(&mut self.source(), id)),
            Request::RecallKeys(keys) => at_once(Reply::Keyed(self.source().accepted_under(&keys))),
            Request::BeginUpload { envelope, len } => Ok(self.source().begin_upload(id, envelope, len)),
            Request::ContinueUpload { upload, bytes } => Ok(self.source().continue_upload(id, upload, &bytes)),
            Request::AbortUpload(upload) => {
                self.source().abort_upload(upload);
                at_once(Reply::Done)
            }
            Request::StartLifetime(upload) => {
                self.source().start_lifetime(upload);
                at_once(Reply::Done)
            }
            Request::ReadInbox(read) => self.destination().read_inbox(id, &Reader::default(), &read).map(|()| None),
            Request::ReadInboxAs(reader, read) => self.destination().read_inbox(id, &reader, &read).map(|()| None),
            Request::WatchInbox(watch) => self.destination().watch_inbox(id, &watch, Shown::All).map(|()| None),
            Request::WatchUrgent(watch) => self.destination().watch_inbox(id, &watch, Shown::Urgent).map(|()| None),
            Request::ReadBody { id, offset, max_bytes } => {
                self.destination().read_body(id, offset, max_bytes).map(Reply::Body).map(Some)
            }
            Request::ReadReports(read) => self.source().read_reports(id, &Reader::default(), &read).map(|()| None),
            Request::ReadReportsAs(reader, read) => self.source().read_reports(id, &reader, &read).map(|()| None),
            Request::WatchReports(watch) => self.source().watch_reports(id, &watch).map(|()| None),
            Request::Resign(name) => {
                self.parts.inbox.handle_resignation(&name, &mut self.common.vault);
                self.parts.outbox.handle_resignation(&name, &mut self.common.vault);
                Ok(self.common.io().reply_when_synced(id, Reply::Done))
            }
            Request::HangUp(read) => {
                if self.parts.inbox.handle_hang_up(read) || self.parts.outbox.handle_hang_up(read) {
                    self.parts.inbox.settle_served(&mut self.common.vault);
                    self.common.replies.push_back((read, Reply::Done));
                }
                at_once(Reply::Done)
            }
            Request::Cancel(message) => {
                self.source().cancel(message).map(|()| self.common.io().reply_when_synced(id, Reply::Done))
            }
            Request::CancelIfLost(task) => self.source().cancel_if_lost(task).and_then(|()| at_once(Reply::Done)),
            Request::Finish { task, result } => {
                self.finish_task(task, result, false).map(|()| self.common.io().reply_when_synced(id, Reply::Done))
            }
            Request::FinishServed { task, result } => {
                self.finish_task(task, result, true).map(|()| self.common.io().reply_when_synced(id, Reply::Done))
            }
            Request::ListInDoubt { max_entries } => {
                at_once(Reply::InDoubt(self.parts.inbox.in_doubt(&self.common.flows).take(max_entries).collect()))
            }
            Request::AcknowledgeAhead(reader, messages) => {
                let acknowledged = self.destination().acknowledge_ahead(&reader, &messages, Some(false));
                acknowledged.map(|()| self.common.io().reply_when_synced(id, Reply::Done))
            }
            Request::AcknowledgeSkipped(reader, messages) => {
                let acknowledged = self.destination().acknowledge_ahead(&reader, &messages, Some(true));
                acknowledged.map(|()| self.common.io().reply_when_synced(id, Reply::Done))
            }
            Request::AcknowledgeAsShown(reader, messages) => {
                let acknowledged = self.destination().acknowledge_ahead(&reader, &messages, None);
                acknowledged.map(|()| self.common.io().reply_when_synced(id, Reply::Done))
            }
            Request::Disclaim(reader, messages) => self
                .destination()
                .disclaim(&reader, &messages)
                .map(|()| self.common.io().reply_when_synced(id, Reply::Done)),
            Request::ListTasksInTurn { max_entries } => {
                at_once(Reply::Tasks(self.destination().tasks_in_turn(max_entries)))
            }
            Request::ListEnded { max_entries } => at_once(Reply::Ended(self.destination().ended_entries(max_entries))),
            Request::SetTimer => at_once(Reply::Timer(self.destination().set_timer())),
            Request::ReadTimer(timer) => at_once(Reply::Elapsed(self.destination().read_timer(timer))),
            Request::SettleDoubt { had, lacks } => self
                .destination()
                .settle_doubt(&had, &lacks)
                .map(|()| self.common.io().reply_when_synced(id, Reply::Done)),
            Request::PresentRecord(record) => {
                self.destination().present_record(*record);
                at_once(Reply::Done)
            }
            Request::Publish(decree) => {
                self.registrar().publish_decree(*decree).map(|()| self.common.io().reply_when_synced(id, Reply::Done))
            }
            Request::PublishList(pages) => {
                self.registrar().publish_list(pages).map(|()| self.common.io().reply_when_synced(id, Reply::Done))
            }
            Request::ListQuarantine { after, max_entries } => {
                at_once(Reply::Quarantine(self.warden().list_quarantine(after, max_entries)))
            }
            Request::ReadQuarantined { name, offset, max_bytes } => {
                self.warden().read_quarantined(name, offset, max_bytes).map(Reply::Body).map(Some)
            }
            Request::DropQuarantined(messages) => {
                self.warden().drop_quarantined(&messages);
                Ok(self.common.io().reply_when_synced(id, Reply::Done))
            }
            Request::Plan { carrier, visits } => {
                self.publish_plan(carrier, visits).map(|()| self.common.io().reply_when_synced(id, Reply::Done))
            }
            Request::Trace(message) => at_once(Reply::Trace(self.trace(message))),
            Request::ListLegacy => at_once(Reply::Legacy(self.legacy())),
            Request::Recall(message) => at_once(Reply::Recalled(self.recall(message))),
            Request::SetGauges(gauges) => self.source().set_gauges(gauges).map(|()| Some(Reply::Done)),
            Request::SavePower(true) if self.common.role != Role::Sensor => Err(Refusal::NotASensor),
            Request::SavePower(saves_power) => {
                self.relaying().save_power(saves_power);
                at_once(Reply::Done)
            }
            Request::StayAwake(_) | Request::Probe(_) => at_once(Reply::Done),
            Request::TakeHealth => at_once(Reply::Health(self.source().take_health_reports())),
            Request::TakeGlimpses => at_once(Reply::Glimpses(self.destination().take_glimpses())),
            Request::ListRevoked => at_once(Reply::Revoked(self.common.keyring.revocations())),
            Request::ListHeardAlerts { within } => at_once(Reply::HeardAlerts(self.common.heard_alerts.list(
                within,
                &self.common.keyring,
                &self.common.clock,
            ))),
            Request::ListAnnounced => at_once(Reply::Announced(self.common.keyring.announced_nodes())),
            Request::Posts => self.source().posts().map(|posts| Some(Reply::Posts(posts))),
            Request::Port(port, request) => self.handle_port_request(id, port, request),
            Request::Status => at_once(Reply::Status(Box::new(self.status()))),
        };
        if let Some(reply) = answer.unwrap_or_else(|refusal: Refusal| Some(Reply::Refused(refusal))) {
            self.common.replies.push_back((id, reply));
        }
    }

    fn handle_port_request(
        &mut self,
        id: RequestId,
        port: Port,
        request: PortRequest,
    ) -> Result<Option<Reply>, Refusal> {
        match request {
            PortRequest::Send(message) => ports::send_on_port(&mut self.source(), port, &message)?,
            PortRequest::Acknowledge(messages) => self.destination().acknowledge_on_port(port, &messages)?,
            PortRequest::Backlog => return Ok(Some(Reply::PortBacklog(ports::backlog_on_port(&self.source(), port)))),
            PortRequest::Receive { max_messages, waits } => {
                self.destination().receive_on_port(port, id, max_messages, waits);
                return Ok(None);
            }
        }
        Ok(self.common.io().reply_when_synced(id, Reply::Done))
    }

    fn publish_plan(&mut self, carrier: NodeId, visits: Vec<Visit>) -> Result<(), Refusal> {
        flight_plan::check_publishable(&self.common, carrier, &visits)?;
        self.source().send_control(carrier, &Control::Plan(visits)).map(|_| ())
    }
}
