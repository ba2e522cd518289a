//! The bookings that a start had yet to use, for the starts after it.
//!
//! One that later messages have passed must hold the flow's floor down, or its destination would drop its message as long
//! over. And one that waited for room was sent no earlier than it was last seen unused, which narrows the doubt about its retry.

use std::collections::BTreeMap;

use embermesh_api::Booking;
use embermesh_bundle::{FlowId, Ranges, Wire, wire_struct};
use embermesh_clock::{Age, Moment, Stamp};
use embermesh_vault::{Note, NoteSlot, Vault};

use super::Outbox;
use super::fates::KEPT_FOR;
use super::numbering::LAPSES_AFTER;
use crate::io::Io;

/// A booking that goes on being refused is noted afresh this often.
const NOTED_AGAIN_AFTER_MS: u64 = 5000;
/// The stretches between so few cannot fill a ledger, so they may hold the floor down for good.
const HARMLESS_RANGES: usize = 4;
const STORE_BYTES_A_FLOW: u64 = 8192;

/// What was booked and unused in one flow, at one moment. So it stays true on a disk of any age.
#[derive(Clone, Debug)]
pub struct Unused {
    pub flow: FlowId,
    pub pieces: Ranges,
    pub noted: Stamp,
}
wire_struct!(Unused { flow, pieces, noted });

impl Note for Unused {
    const TAG: u8 = 91;

    fn steady_ms(&self) -> Option<u64> {
        Some(self.noted.at)
    }
}

#[derive(Default)]
pub struct UnusedBookings(BTreeMap<FlowId, (Unused, NoteSlot)>);

impl UnusedBookings {
    /// Damage can bring an older version back.
    pub fn recover(&mut self, unused: Unused, slot: NoteSlot, vault: &mut Vault) {
        if self.get(unused.flow).is_some_and(|other| other.noted.at > unused.noted.at) {
            return vault.erase(slot);
        }
        self.0.insert(unused.flow, (unused, slot)).into_iter().for_each(|(_, slot)| vault.erase(slot));
    }

    pub fn pieces(&self, flow: FlowId) -> Ranges {
        self.get(flow).map(|unused| unused.pieces.clone()).unwrap_or_default()
    }

    /// When the booking was last noted as unused.
    pub fn last_seen(&self, booking: Booking) -> Option<Moment> {
        self.get(booking.id.flow)
            .filter(|unused| unused.pieces.covers(booking.pieces()))
            .map(|unused| unused.noted.into())
    }

    fn get(&self, flow: FlowId) -> Option<&Unused> {
        self.0.get(&flow).map(|(unused, _)| unused)
    }

    fn forget(&mut self, flow: FlowId, vault: &mut Vault) {
        self.0.remove(&flow).into_iter().for_each(|(_, slot)| vault.erase(slot));
    }
}

impl Outbox {
    /// It goes into the commit of the messages that the flow has just accepted.
    pub(super) fn save_passed_bookings(&mut self, flow: FlowId, io: &mut Io) {
        let is_needed = || self.unused.get(flow).is_some() || self.yet_to_send(flow).iter().len() > 1;
        if flow.epoch == io.epoch && is_needed() && !self.save_unused(flow, io) {
            // A booking that has been used must not pass for one that cannot have expired here.
            self.unused.forget(flow, io.vault);
        }
    }

    pub(super) fn save_refused_booking(&mut self, booking: Booking, io: &mut Io) {
        let has_waited =
            self.unused_until(booking, io).is_some_and(|then| io.clock.steady_ms() >= then.at + NOTED_AGAIN_AFTER_MS);
        let flow = booking.id.flow;
        if has_waited && self.yet_to_send(flow).covers(booking.pieces()) && self.save_unused(flow, io) {
            io.vault.sync();
        }
    }

    /// Returns whether it has written anything.
    fn save_unused(&mut self, flow: FlowId, io: &mut Io) -> bool {
        let pieces = self.yet_to_send(flow).intersection(&(0..self.numbers.next_seq(flow)).into());
        let unused = Unused { flow, pieces, noted: io.clock.stamp(Age::default()) };
        let all = &mut self.unused;
        if unused.pieces.is_empty() {
            return false;
        }
        if all.get(flow).is_none() && all.0.len() as u64 >= io.vault.store().capacity_bytes() / STORE_BYTES_A_FLOW {
            let oldest = all.0.values().map(|(one, _)| (one.noted.at, one.flow)).min();
            oldest.into_iter().for_each(|(_, flow)| all.forget(flow, io.vault));
        }
        let Ok(permit) = io.vault.permit_to_note(unused.to_bytes().len()) else { return false };
        let slot = io.vault.write_note(&permit, &unused);
        all.recover(unused, slot, io.vault);
        true
    }

    /// An earlier start's bookings get as long as that start would have given them, and longer where they do no harm.
    pub(super) fn forget_old_bookings(&mut self, io: &mut Io) {
        let is_over = |&flow: &FlowId, (unused, _): &mut (Unused, NoteSlot)| {
            let kept_for = if unused.pieces.iter().len() <= HARMLESS_RANGES { KEPT_FOR } else { LAPSES_AFTER };
            flow.epoch != io.epoch && io.clock.least_age(unused.noted) > kept_for
        };
        self.unused.0.extract_if(.., is_over).for_each(|(_, (_, slot))| io.vault.erase(slot));
    }
}
