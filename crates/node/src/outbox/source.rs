//! The outbox at work. Here are the calls that it only passes on to one of its parts.

use std::time::Duration;

use embermesh_bundle::{Class, Epoch, FlowId, Instant, Malformed, MessageId, NodeId, Ranges};
use embermesh_vault::{NoteSlot, Permit, Vault};
use embermesh_wire::Checkup;

use super::recover::OutboxNote;
use super::{Outbox, Reporter, posts};
use crate::handles::{InboxHandle, OutboxHandle};
use crate::io::Io;
use crate::keys::Digest;
use crate::log::LogNote;
use crate::room::{Clearing, Room};
use embermesh_api::{Gauges, HealthReport, Posts, Read, Reader, Refusal, RequestId, Watch};
use embermesh_wire::control::{Control, Holdup};

/// Time for a neighbour, or the post's own folder, to bring back a cancellation that a backup lacks.
const CATCHES_UP_FOR: Duration = Duration::from_secs(20);

/// The outbox with what it is lent for one call.
pub struct Source<'a> {
    pub(super) outbox: &'a mut Outbox,
    pub(super) io: Io<'a>,
    pub(super) inbox: &'a mut dyn InboxHandle,
}

impl<'a> Source<'a> {
    pub fn new(outbox: &'a mut Outbox, io: Io<'a>, inbox: &'a mut dyn InboxHandle) -> Self {
        Self { outbox, io, inbox }
    }

    pub fn reporter(&mut self) -> Reporter<'_> {
        let Outbox { fates, reports, inquiries, devices, numbers, holds, .. } = self.outbox;
        Reporter { fates, reports, inquiries, devices, numbers, holds, inbox: self.inbox, io: self.io.reborrow() }
    }

    pub(super) fn room(&self) -> Room<'_> {
        Room::new(&self.io, self.inbox, self.outbox)
    }

    pub(super) fn clearing(&mut self) -> Clearing<'_> {
        Clearing { io: self.io.reborrow(), inbox: self.inbox, outbox: self.outbox }
    }

    pub fn handle_timeout(&mut self) {
        let now = self.io.now();
        let is_due = |deadline: Option<Instant>| deadline.is_some_and(|at| at <= now);
        if is_due(self.outbox.reserving.deadline()) {
            self.give_up_reservation();
        }
        if is_due(self.outbox.inquiries.due) {
            self.ask_for_outcomes();
        }
        if is_due(self.outbox.reports.safekeeping.deadline()) {
            self.lodge_reports();
        }
        if is_due(self.outbox.reports.log.deadline(self.io.vault)) {
            self.show_reports();
            self.serve_reports();
        }
    }

    pub fn do_chores(&mut self) {
        let Self { outbox, io, .. } = self;
        outbox.checkups.do_checkups(&mut outbox.pulse, io);
        outbox.keys.forget_old(io.clock, io.vault);
        outbox.holds.forget_old(io.clock, io.vault);
        outbox.fates.unsent.forget_old(io.clock, io.vault);
        outbox.fates.ended.forget_old(io.clock, io.vault);
        outbox.forget_old_bookings(io);
        outbox.forget_ended_retries(io);
        outbox.fates.warnings.forget_ended(io);
        outbox.underway.forget_arrived(io);
        outbox.holdups.forget_holdups(&outbox.fates, io);
    }

    pub fn recover_note(&mut self, note: OutboxNote, slot: NoteSlot) {
        self.outbox.recover_note(note, slot, &mut self.io);
    }

    pub fn recover_log_note(&mut self, note: LogNote, slot: NoteSlot) {
        self.outbox.reports.log.recover_note(note, slot, self.io.vault);
    }

    pub fn finish_recovery(&mut self) {
        self.outbox.finish_recovery(&mut self.io);
        self.recover_uploaded();
        self.recover_untold_cancellations();
        super::secrecy::resume_seeking_keys(self);
    }

    pub fn note_empty_disk(&mut self, permit: &Permit) {
        self.outbox.reports.note_empty_disk(permit, &mut self.io);
    }

    pub fn read_reports(&mut self, request: RequestId, reader: &Reader, read: &Read) -> Result<(), Refusal> {
        let Outbox { reports, fates, lineage, .. } = self.outbox;
        let read = reports.acknowledge(reader, read, fates, lineage, &mut self.io)?;
        self.clearing().trim_retained();
        self.outbox.reports.wait(request, &read, &mut self.io);
        Ok(())
    }

    pub fn serve_reports(&mut self) {
        self.outbox.reports.serve(&mut self.io);
    }

    pub fn watch_reports(&mut self, request: RequestId, watch: &Watch) -> Result<(), Refusal> {
        self.outbox.reports.watch(request, watch, &mut self.io)
    }

    /// A commit finds damage as it compacts.
    pub fn note_damage(&mut self) {
        self.outbox.note_damage(&mut self.io);
    }

    pub fn show_reports(&mut self) {
        self.outbox.reports.show(&mut self.io);
    }

    pub fn forget_gone_watchers(&mut self) {
        self.outbox.reports.forget_gone_watchers(&mut self.io);
    }

    pub fn note_answered(&mut self, id: FlowId, settles_any: bool) {
        self.outbox.inquiries.note_answered(id, settles_any, self.io.now());
    }

    pub fn hear_holdup(&mut self, message: MessageId, holdup: Holdup) {
        self.outbox.holdups.hear_holdup(message, holdup, &mut self.io);
    }

    pub fn hear_called_off(&mut self, member: NodeId, hold: Digest, task: Option<MessageId>, is_sure: bool) {
        self.outbox.holds.hear_answer(hold, member, task, is_sure, self.io.vault);
    }

    pub fn unname(&mut self, flow: FlowId, pieces: &Ranges) {
        self.outbox.holdups.unname(flow, pieces, &self.outbox.fates, &self.io);
    }

    pub fn review_exposure(&mut self, id: FlowId) {
        self.outbox.exposures.review_exposure(id, &self.io);
        self.outbox.reserving.review(&self.outbox.exposures, &mut self.io);
    }

    pub fn posts(&self) -> Result<Posts, Refusal> {
        posts::posts(&self.io)
    }

    pub fn set_gauges(&mut self, gauges: Gauges) -> Result<(), Refusal> {
        self.outbox.pulse.set_gauges(gauges, &self.io)
    }

    pub fn hear_checkup(&mut self, checkup: Checkup) -> Result<(), Malformed> {
        self.outbox.checkups.hear_checkup(checkup, &mut self.io)
    }

    pub fn forward_checkups(&mut self) {
        self.outbox.checkups.forward_checkups(&mut self.io);
    }

    pub fn take_health_reports(&mut self) -> Vec<HealthReport> {
        self.outbox.checkups.take_health_reports(&self.io)
    }

    pub fn recover_from_backup(&mut self, permit: &Permit) {
        let Outbox { reports, fates, lineage, .. } = self.outbox;
        reports.handle_restore(permit, fates, lineage, &mut self.io);
        reports.catches_up_until = self.io.now() + CATCHES_UP_FOR;
    }

    /// Until when a flow must not be sent, since its tasks may have been cancelled after the backup.
    pub fn withholds_until(&self, id: FlowId) -> Option<Instant> {
        let may_be_cancelled = id.class == Class::Task && id.source == self.io.me && id.epoch != self.io.epoch;
        Some(self.outbox.reports.catches_up_until).filter(|&until| may_be_cancelled && self.io.now() < until)
    }
}

impl OutboxHandle for Outbox {
    fn send_control(
        &mut self,
        to: NodeId,
        control: &Control,
        io: &mut Io,
        inbox: &mut dyn InboxHandle,
    ) -> Result<MessageId, Refusal> {
        Source::new(self, io.reborrow(), inbox).send_control(to, control)
    }

    fn count_on_their_way(&mut self, to: NodeId, control: &Control, io: &mut Io) -> usize {
        self.underway.like(control, to, io).count()
    }

    fn learn_of_start(&mut self, start: Epoch, is_old_disk: bool, vault: &mut Vault) {
        self.lineage.learn(start);
        if is_old_disk {
            self.lineage.handle_old_disk(&[], vault);
        }
    }
}
