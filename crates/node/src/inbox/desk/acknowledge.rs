//! What the owner's position does to the entries that it has passed.

use std::collections::BTreeMap;

use embermesh_api::{MAX_INLINE_BYTES, Position};
use embermesh_bundle::{FlowId, PIECE_BYTES, Ranges};
use embermesh_vault::NoRoom;

use super::Desk;
use crate::flow::Proof;
use crate::inbox::books::ahead::{Listed, pieces_of};
use crate::inbox::books::entry::by_flow;
use crate::inbox::clerk::Clerk;
use crate::inbox::part::RECORDED;

/// About what an entry takes in the store, if it shares no note.
const ENTRY_BYTES: u64 = 32;

/// Deals with the open pieces of one flow.
type Settle = fn(&mut Desk, &mut Clerk, FlowId, &Ranges) -> Result<(), NoRoom>;

impl Desk {
    /// Has sources told of early ends that were acknowledged by id, once the owner's `position` rules out an older disk.
    pub fn confirm_acknowledged(&mut self, clerk: &mut Clerk, position: Position) {
        clerk.books.forget_before_erased(clerk.io.vault);
        let news = clerk.books.ahead.confirm(position.place.revision);
        if !news.is_empty() {
            by_flow(clerk.books.runs_at(news)).iter().for_each(|(&id, pieces)| clerk.tell_acknowledged(id, pieces));
            let most = clerk.room().room_for_watchers() / ENTRY_BYTES;
            clerk.books.trim_confirmed(most, clerk.io.vault);
        }
    }

    /// A late entry has cut a page short. If that has happened before at this position, the owner is letting an entry wait, and
    /// the late ones among `entries` would hide all that follows them. Returns whether they no longer do.
    pub fn show_late_among_live(&mut self, clerk: &mut Clerk, entries: &[Listed]) -> bool {
        let position = clerk.books.log.acknowledged();
        if !clerk.books.ahead.handle_cut_short(position) {
            return false;
        }
        let is_late = |(index, id, pieces): &&Listed| clerk.is_late_entry(*index, *id, pieces.start);
        let late: Ranges = entries.iter().filter(is_late).map(|&(index, ..)| index).collect();
        let noted = clerk.books.ahead.note_late(&late, clerk.io.vault);
        noted.map(|permit| clerk.books.log.revise(&permit, clerk.io.vault)).is_ok()
    }

    /// The owner's position has passed the entries before `index`.
    pub fn pass_late_among_live(&mut self, clerk: &mut Clerk, index: u64) -> Result<(), NoRoom> {
        if !clerk.books.ahead.has_late_before(index) {
            return Ok(());
        }
        let passed = clerk.books.waiting().take_while(|&(at, ..)| at < index);
        let late: Vec<_> = passed.filter(|&(at, ..)| clerk.books.ahead.is_late(at)).collect();
        self.settle_entries(clerk, &pieces_of(late), Self::mark_late)
    }

    /// Takes the entries before `index` out of the log, after `settle` has dealt with their pieces, flow by flow.
    pub fn pass_entries(&mut self, clerk: &mut Clerk, index: u64, settle: Settle) -> Result<(), NoRoom> {
        let by_flow = by_flow(clerk.entries_before(index));
        self.settle_entries(clerk, &by_flow, settle)?;
        let permit = clerk.io.vault.permit_to_free(0)?;
        if index > clerk.books.log.acknowledged() {
            clerk.books.log.acknowledge(index, &permit, clerk.io.vault);
            clerk.books.ahead.forget(0..index, clerk.io.vault);
            clerk.books.served.handle_acknowledged(index, clerk.io.vault);
            // The reply confirms it, so that a reader which keeps no position is not served these again after a crash.
            clerk.books.log.hold_until_synced(clerk.io.vault);
        }
        clerk.clearing().trim_retained();
        by_flow.iter().for_each(|(&id, pieces)| clerk.tell_acknowledged(id, pieces));
        Ok(())
    }

    pub fn settle_entries(
        &mut self,
        clerk: &mut Clerk,
        by_flow: &BTreeMap<FlowId, Ranges>,
        settle: Settle,
    ) -> Result<(), NoRoom> {
        for (&id, pieces) in by_flow {
            let open = pieces.intersection(&clerk.ledger_mut(id).queued);
            settle(self, clerk, id, &open)?;
        }
        Ok(())
    }

    /// The application has passed `pieces` as skipped, and may have run them when they were first served.
    pub fn mark_late(&mut self, clerk: &mut Clerk, id: FlowId, pieces: &Ranges) -> Result<(), NoRoom> {
        if pieces.is_empty() {
            return Ok(());
        }
        let step_bytes = 2 * clerk.ledger_bytes(id, pieces.iter().len()) + clerk.books.log.marks_bytes();
        let permit = clerk.io.vault.permit_to_free(step_bytes)?;
        clerk.note_may_have_run(&permit, id, pieces);
        clerk.io.flows.open(id).discard(pieces, Proof::Recorded(RECORDED), clerk.io.vault);
        clerk.amend(&permit, id, |tally| tally.in_doubt.add(pieces));
        // A disk from before this would take any later position for an acknowledgement of the first serving.
        clerk.books.log.revise(&permit, clerk.io.vault);
        Ok(())
    }

    pub fn mark_delivered(&mut self, clerk: &mut Clerk, id: FlowId, pieces: &Ranges) -> Result<(), NoRoom> {
        let messages = clerk.io.flows.get(&id).map_or(0, |flow| flow.whole_messages(pieces).count());
        self.record_delivery(clerk, id, pieces)?;
        clerk.io.counters.delivered += messages as u64;
        self.delivered[id.class as usize] += messages as u64;
        Ok(())
    }

    /// Another post has `delivered` these, so they need wait here no longer.
    pub fn mark_delivered_elsewhere(&mut self, clerk: &mut Clerk, id: FlowId, delivered: &Ranges) {
        let Some(flow) = clerk.io.flows.get(&id) else { return };
        let mut messages = clerk.messages_among(id, &flow.sendable().intersection(delivered));
        // The application fetches a large body after its page, and may take as long as it likes.
        messages.retain(|one| {
            (one.end - one.start) * PIECE_BYTES as u64 <= MAX_INLINE_BYTES || !clerk.served_in(id).contains(one.start)
        });
        let pieces: Ranges = messages.into_iter().collect();
        if !pieces.is_empty() && self.record_delivery(clerk, id, &pieces).is_ok() {
            clerk.tell_acknowledged(id, &pieces);
        }
    }

    fn record_delivery(&mut self, clerk: &mut Clerk, id: FlowId, pieces: &Ranges) -> Result<(), NoRoom> {
        if pieces.is_empty() {
            return Ok(());
        }
        let permit = clerk.io.vault.permit_to_free(clerk.ledger_bytes(id, pieces.iter().len()))?;
        self.retain_for_watchers(clerk, id, pieces);
        clerk.amend(&permit, id, |tally| {
            tally.delivered.add(pieces);
            tally.raise_floor(tally.floor);
        });
        Ok(())
    }
}
