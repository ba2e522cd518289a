//! The inbox, the outbox and the decrees, and how the relay is let reach them.

use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, NodeId, Ranges, Seq};
use embermesh_clock::{Age, Clock, Stamp};
use embermesh_store::Full;
use embermesh_vault::{NoRoom, Vault};
use embermesh_wire::control::Control;
use embermesh_wire::piece::{Piece, Span};
use embermesh_wire::{SharedNotice, Tally};

use crate::common::Common;
use crate::decrees::{Decrees, Warden};
use crate::inbox::{Destination, Inbox};
use crate::outbox::{Outbox, Source};
use crate::relay::ends::{Ends, Unwelcome};
use crate::room::{Clearing, Room};

pub(super) struct Parts {
    pub inbox: Inbox,
    pub outbox: Outbox,
    pub decrees: Decrees,
}

impl Parts {
    pub fn source<'a>(&'a mut self, common: &'a mut Common) -> Source<'a> {
        Source::new(&mut self.outbox, common.io(), self.inbox.handle())
    }

    pub fn destination<'a>(&'a mut self, common: &'a mut Common) -> Destination<'a> {
        Destination::new(&mut self.inbox, common.io(), &mut self.outbox)
    }

    pub fn clearing<'a>(&'a mut self, common: &'a mut Common) -> Clearing<'a> {
        Clearing { io: common.io(), inbox: self.inbox.handle(), outbox: &mut self.outbox }
    }

    pub fn warden<'a>(&'a mut self, common: &'a mut Common) -> Warden<'a> {
        Warden::new(&mut self.decrees.quarantine, common, &mut self.inbox, &mut self.outbox)
    }
}

impl Ends for Parts {
    fn room<'a>(&'a self, common: &'a Common) -> Room<'a> {
        common.room(self.inbox.room(), &self.outbox)
    }

    fn evict_spares_for(&mut self, common: &mut Common, refused: FlowId) {
        let needed = self.inbox.bytes_shut_out_by_spares(refused, self.room(common));
        self.clearing(common).evict_spares(needed.unwrap_or(0));
    }

    fn published(&self, id: FlowId) -> Option<Ranges> {
        self.inbox.ledgers().get(&id).map(|ledger| ledger.published.arrived())
    }

    fn all_published(&self, clock: &Clock) -> Vec<(Duration, FlowId, Ranges)> {
        let ledgers = self.inbox.ledgers().iter();
        ledgers.map(|(&id, one)| (clock.least_age(one.touched), id, one.published.arrived())).collect()
    }

    fn arrived(&self, id: FlowId) -> Ranges {
        self.inbox.ledgers().get(&id).map(|ledger| ledger.tally.arrived()).unwrap_or_default()
    }

    fn queued(&self, id: FlowId) -> Ranges {
        self.inbox.ledgers().get(&id).map(|ledger| ledger.queued.clone()).unwrap_or_default()
    }

    fn quiet_until(&self, id: FlowId) -> Instant {
        self.inbox.ledgers().get(&id).map_or(Instant::ZERO, |ledger| ledger.quiet_until)
    }

    fn turned_away(&self, common: &Common, id: FlowId) -> Vec<(Full, Ranges)> {
        self.inbox.turned_away(id, self.room(common)).collect()
    }

    fn last_turned_away_in_doubt(&self, common: &Common, id: FlowId) -> Option<Seq> {
        self.inbox.last_turned_away_in_doubt(id, self.room(common))
    }

    fn check_arrival(&mut self, common: &mut Common, id: FlowId, piece: &Piece, age: Age) -> Result<(), Unwelcome> {
        self.destination(common).check_arrival(id, piece, age)
    }

    fn wanted_for_a_glimpse(&mut self, common: &mut Common, id: FlowId, refused: &Ranges) -> Ranges {
        self.destination(common).wanted_for_a_glimpse(id, refused)
    }

    fn glimpse(&mut self, common: &mut Common, id: FlowId, piece: &Piece, age: Age) {
        self.destination(common).glimpse(id, piece, age);
    }

    fn own_notice(&mut self, common: &mut Common, id: FlowId) -> Option<SharedNotice> {
        self.destination(common).own_notice(id)
    }

    fn hear_former_self(&mut self, common: &mut Common, notice: &SharedNotice) {
        self.destination(common).hear_former_self(notice);
        self.destination(common).hear_other_post(notice);
    }

    fn note_no_room_for_any_post(&mut self, now: Instant) {
        self.inbox.standstill.note_refusal(now);
    }

    fn conclude(&mut self, common: &mut Common, from: NodeId, notice: &SharedNotice) -> Result<(), NoRoom> {
        let (id, tally) = (notice.0.flow, &notice.0.tally);
        // It may be from a disk that the device has lost, and the device asks about its doubts ever more rarely.
        let frees_the_device = from != id.destination && self.outbox.awaits_a_blocker_among(id, &tally.delivered);
        self.source(common).conclude_from_tally(id, tally)?;
        if frees_the_device {
            _ = self.source(common).send_control(id.destination, &Control::Outcomes(notice.clone()));
        }
        Ok(())
    }

    fn handle_released(&mut self, common: &mut Common, id: FlowId, given_up: &Ranges, tally: &Tally) {
        self.source(common).reporter().let_go_of_skipped(id, given_up);
        self.source(common).tell_floor(id, tally);
    }

    fn resume_cancellation(&mut self, common: &mut Common, id: FlowId, spans: &[Span], stamp: Stamp) {
        self.source(common).resume_cancellation(id, spans, stamp);
    }

    fn review_exposure(&mut self, common: &mut Common, id: FlowId) {
        self.source(common).review_exposure(id);
    }

    fn send_enclosed(&mut self, common: &mut Common, id: FlowId, run: Vec<u8>) -> bool {
        let to = if id.is_for_any_post() { common.router.nearest_post() } else { Some(id.destination) };
        to.is_some_and(|to| self.source(common).send_parts(to, id, run).is_ok())
    }

    fn tell_key(&mut self, common: &mut Common, question: FlowId) {
        self.source(common).tell_key(question.source, question.destination);
    }

    fn quarantine_arrival(&mut self, common: &mut Common, id: FlowId, piece: &Piece, age: Age) -> Option<bool> {
        self.warden(common).quarantine_arrival(id, piece, age)
    }

    fn quarantine_awaits_a_sync(&self, vault: &Vault) -> bool {
        self.decrees.quarantine.awaits_a_sync(vault)
    }

    fn drop_revoked_pieces(&mut self, common: &mut Common, id: FlowId, among: &Ranges) -> Ranges {
        self.warden(common).drop_revoked_pieces(id, among)
    }
}
