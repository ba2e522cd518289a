//! The topmost role of the relay. It has every part, and lends each of the other roles those that it needs.

use std::collections::BTreeSet;

use embermesh_bundle::{FlowId, Instant, NodeId, Ranges, Role};
use embermesh_wire::piece::Piece;
use embermesh_wire::{Purpose, Reason, Terms};

use super::backpressure::Holds;
use super::board::NoticeBoard;
use super::cancellations::Cancellations;
use super::chain::{Holder, Rounds};
use super::copies::Copies;
use super::ends::{Ends, Unwelcome};
use super::inventory::Inventories;
use super::notices::Herald;
use super::parcels::Courier;
use super::partings::Partings;
use super::plan::Planner;
use super::receive::Taker;
use super::signals::Signals;
use super::suspicion::Departed;
use super::tidings::Tidings;
use super::view::View;
use super::ways::Ways;
use crate::common::Common;
use crate::flow::{Held, Proof, flows_to};
use crate::heard_alerts;

/// The relay at work, for one call.
pub struct Relaying<'a> {
    pub(super) common: &'a mut Common,
    pub(super) ends: &'a mut dyn Ends,
    pub(super) ways: &'a mut Ways,
    pub(super) copies: &'a mut Copies,
    pub(super) rounds: &'a mut Rounds,
    pub(super) board: &'a mut NoticeBoard,
    pub(super) signals: &'a mut Signals,
    pub(super) holds: &'a mut Holds,
    pub(super) inventories: &'a mut Inventories,
    pub(super) cancellations: &'a mut Cancellations,
    pub(super) partings: &'a mut Partings,
    pub(super) departed: &'a mut Departed,
    pub(super) tidings: &'a mut Tidings,
    pub(super) alarms: &'a mut BTreeSet<(Instant, FlowId)>,
}

impl Relaying<'_> {
    pub(super) fn courier(&mut self) -> Courier<'_> {
        Courier { common: self.common, ways: self.ways, copies: self.copies }
    }

    pub fn herald(&mut self) -> Herald<'_> {
        Herald {
            common: self.common,
            ends: self.ends,
            copies: self.copies,
            rounds: self.rounds,
            board: self.board,
            signals: self.signals,
        }
    }

    pub fn holder(&mut self) -> Holder<'_> {
        Holder { common: self.common, ends: self.ends, copies: self.copies, rounds: self.rounds }
    }

    pub fn planner(&mut self) -> Planner<'_> {
        Planner {
            common: self.common,
            ends: self.ends,
            ways: self.ways,
            copies: self.copies,
            rounds: self.rounds,
            inventories: self.inventories,
            cancellations: self.cancellations,
            alarms: self.alarms,
        }
    }

    pub fn taker(&mut self) -> Taker<'_> {
        Taker {
            common: self.common,
            ends: self.ends,
            ways: self.ways,
            copies: self.copies,
            rounds: self.rounds,
            board: self.board,
            signals: self.signals,
            holds: self.holds,
        }
    }

    pub(super) fn view(&self) -> View<'_> {
        View::new(self.common, self.ways)
    }

    pub fn handle_timeout(&mut self) {
        let now = self.common.now();
        if self.signals.poll_deadline().is_some_and(|at| at <= now) {
            self.signals.handle_timeout(now, &self.common.flows, &mut self.common.vault);
            self.taker().send_custody_signals();
        }
        self.herald().send_held_notices();
        self.taker().holding(Holds::handle_timeout);
        self.courier().copying(Copies::handle_timeout);
    }

    /// These pieces of this node's own are synced, and so may leave.
    pub fn lift_embargo(&mut self, id: FlowId, pieces: &Ranges) {
        self.common.flow_mut(id).holdings.lift_embargo(pieces);
        heard_alerts::note_stored(self.common, id, pieces);
        self.courier().copying(|copies, view| copies.handle_stock(view, id));
    }

    /// A run of copies of `pieces`.
    pub fn write_copies(&mut self, id: FlowId, pieces: &Ranges) -> Vec<u8> {
        let mut run = Vec::new();
        self.courier().pack(id, Purpose::Copy, pieces, &mut run);
        run
    }

    pub fn do_chores(&mut self) {
        self.board.forget_old(self.common.now());
        self.inventories.forget_old(self.common.now());
        self.ways.review_tracks(self.common);
        self.courier().copying(Copies::handle_chores);
        self.taker().tell_of_unread();
        self.check_what_was_relayed();
    }

    /// A post that now has the joint key takes the pieces that it could not check as if they had just arrived.
    fn check_what_was_relayed(&mut self) {
        let flows = self.common.flows.range(flows_to(NodeId::ANY_POST)).take_while(|_| self.common.role == Role::Post);
        let unchecked = flows.map(|(&id, flow)| (id, flow.destination.unchecked().clone()));
        let due = unchecked.filter(|(id, pieces)| !(pieces.is_empty() || self.common.keyring.lacks_keys_for_tags(id)));
        for (id, pieces) in Vec::from_iter(due) {
            for seq in pieces.iter().flatten() {
                // An earlier piece's floor may have ended it.
                if let Some(&held) = self.common.flows[&id].get(seq) {
                    self.check_relayed(id, held);
                }
            }
            self.common.dirty.insert(id);
        }
    }

    /// This may be the last copy, so it stays unchecked for as long as the post has no room to deliver it.
    fn check_relayed(&mut self, id: FlowId, held: Held) {
        let (one, age) = (Ranges::from(held.seq..held.seq + 1), self.common.clock.age(held.stamp));
        let mut verdict = Err(Reason::Invalid.into());
        if let Some(stored) = self.common.vault.get_piece(held.record) {
            let Piece { seq, head, travel, coding, sealed } = stored.piece;
            let sealed = sealed.to_vec();
            let mut piece = Piece { seq, head, travel, coding, sealed: &sealed };
            if self.common.keyring.names_unannounced_keys(&id, &piece.head) {
                return;
            }
            self.common.keyring.find_key(&id, &mut piece);
            verdict = match self.ends.quarantine_arrival(self.common, id, &piece, age) {
                Some(true) => verdict,
                Some(false) => return,
                None if self.board.known_outcomes(self.common, self.ends, id).contains(seq) => verdict,
                None => self.taker().store_received(Terms { flow: id, purpose: Purpose::Copy, round: 0 }, piece, age),
            };
        }
        let flow = self.common.flows.open(id);
        match verdict {
            Ok(()) => flow.destination.handle_checked(&one),
            Err(Unwelcome::Refused(reason)) if reason.is_full() => {}
            Err(_) => flow.discard(&one, Proof::Unusable, &mut self.common.vault),
        }
    }
}
