//! The half of the outbox that ends messages and reports on them. It can neither accept a message nor send one.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_api::{Outcome, Report};
use embermesh_bundle::{Class, FlowId, MessageId, Wire};
use embermesh_vault::{NoRoom, Permit};
use embermesh_wire::Errand;

use super::devices::Devices;
use super::fate::{Awaited, Told};
use super::fates::Fates;
use super::holds::HeldTasks;
use super::inquiries::Inquiries;
use super::numbering::{BookingState, Numbering};
use super::numbers::Numbers;
use super::reports::{PER_BATCH, Reports, is_warning};
use crate::flow::Held;
use crate::handles::InboxHandle;
use crate::io::Io;

pub struct Reporter<'a> {
    pub(super) fates: &'a mut Fates,
    pub(super) reports: &'a mut Reports,
    pub(super) inquiries: &'a mut Inquiries,
    pub(super) devices: &'a mut Devices,
    pub(super) numbers: &'a Numbers,
    pub(super) holds: &'a mut HeldTasks,
    pub(super) inbox: &'a dyn InboxHandle,
    pub(super) io: Io<'a>,
}

impl Reporter<'_> {
    /// Appends at most [`PER_BATCH`] reports. It alone decides which may be made.
    pub fn report(&mut self, mut reports: Vec<Report>) -> Result<(), NoRoom> {
        reports.iter().for_each(|report| self.holds.follow_report(report, self.io.vault));
        reports.retain(|one| one.outcome == Outcome::Delivered || self.reports.tell_expiry_of(one.id.flow.class));
        reports.retain(|one| !(self.fates.ended.rules_out(one) || self.is_unused(one.id)));
        if !reports.is_empty() {
            self.reports.append(&reports, self.fates, &mut self.io)?;
            self.note_ended(&reports);
        }
        Ok(())
    }

    /// Reports again what a lost disk had lodged. The warnings are marked, unless they are `sure` to be up to date.
    pub(super) fn restore(&mut self, reports: &[Report], is_sure: bool) -> Result<(), NoRoom> {
        for warning in reports.iter().filter(|one| !is_sure && is_warning(one)) {
            self.reports.note_outdated_start(warning.id.flow.epoch, self.io.vault)?;
        }
        // A second try would repeat the batches that had fitted, so all must.
        _ = self.io.vault.permit_to_note(2 * reports.to_vec().to_bytes().len())?;
        reports.chunks(PER_BATCH).try_for_each(|batch| self.report(batch.to_vec()))
    }

    fn note_ended(&mut self, reports: &[Report]) {
        let mut by_flow: BTreeMap<FlowId, Vec<_>> = BTreeMap::new();
        // Only a task is reported when a copy comes back, and only what was booked can be retried.
        let may_return =
            |flow: FlowId| flow.class == Class::Task || self.numbers.get(flow).is_none_or(Numbering::has_booked);
        for report @ Report { id, .. } in reports.iter().filter(|one| may_return(one.id.flow)) {
            let pieces = self.fates.of(*id, self.io.flows).pieces().unwrap_or(id.seq..id.seq.saturating_add(1));
            by_flow.entry(id.flow).or_default().push((report, pieces));
        }
        by_flow
            .iter()
            .for_each(|(&flow, ends)| self.fates.ended.note_reported(flow, ends, self.io.clock, self.io.vault));
    }

    /// Whether this start knows that it has accepted no such message.
    fn is_unused(&self, id: MessageId) -> bool {
        let standing = self.numbers.standing(id.flow, id.seq..id.seq.saturating_add(1), self.fates);
        ![BookingState::Used, BookingState::Forgotten].contains(&standing)
    }

    /// Writes the short note that takes the place of a message. The caller drops its pieces.
    pub(super) fn note_awaited(
        &mut self,
        permit: &Permit,
        flow: FlowId,
        first: &Held,
        told: Told,
        ask_after: Duration,
    ) {
        let id = MessageId { flow, seq: first.seq };
        if !self.fates.is_given_up(id) {
            let Held { to_end: pieces, stamp, lifetime_ms, retried, .. } = *first;
            let errand = self.shared_errand(flow, first);
            self.save_awaited(permit, Awaited { id, pieces, stamp, lifetime_ms, retried, told, errand });
        }
        self.io.out.replan(flow);
        self.inquiries.inquire_by(flow, self.io.now() + ask_after);
    }

    /// The errand of a task, unless this is the first try under its first booking.
    pub(super) fn shared_errand(&mut self, flow: FlowId, first: &Held) -> Option<Errand> {
        (flow.class == Class::Task).then_some(())?;
        let id = MessageId { flow, seq: first.seq };
        let errand = Errand::of(id, &self.io.vault.get_piece(first.record)?.piece.head)?;
        (first.retried.is_one() || errand.first_booking(flow) != Some(id)).then_some(errand)
    }

    pub(super) fn save_awaited(&mut self, permit: &Permit, awaited: Awaited) {
        self.inquiries.note_more_to_ask(awaited.id.flow, self.io.now());
        self.fates.save_awaited(permit, awaited, &mut self.io);
    }
}
