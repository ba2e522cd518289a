//! Taking back entries that cannot be served, so that they hold up nothing else. Their messages are not over: a
//! sound copy gets a new entry.

use std::collections::BTreeSet;
use std::ops::Range;

use embermesh_bundle::{Class, FlowId, MessageId, Ranges, Seq};
use embermesh_vault::{NoRoom, Permit};

use super::Desk;
use crate::flow::Held;
use crate::inbox::books::ahead::pieces_of;
use crate::inbox::books::entry::EntryRange;
use crate::inbox::clerk::Clerk;
use crate::log::Batch;

/// The bounds on an age are closer than this, unless a clock is in doubt.
const ENDS_SOON_MS: u64 = 10_000;

impl Desk {
    /// Whether an entry has been served, and will be late in a moment. It then keeps its place: once moved, it could not be
    /// disclaimed, since its owner may forget what it did with an entry that it has read past.
    pub fn is_about_to_be_late(&self, clerk: &Clerk, index: u64, id: FlowId, seq: Seq) -> bool {
        let ends_soon = |first: &Held| {
            let left_ms = u64::from(first.lifetime_ms).saturating_sub(clerk.io.clock.age(first.stamp).least);
            (1..=ENDS_SOON_MS).contains(&left_ms) && !clerk.io.clock.is_unsure_of(first.stamp)
        };
        clerk.books.served.has(index, id.class)
            && clerk.io.flows.get(&id).and_then(|flow| flow.get(seq)).is_some_and(ends_soon)
    }

    /// The first entry, which is of flow `first`, may be stale. This gets it out of the way, and withdraws all others that
    /// only a relay's word or a wall clock makes too old. Returns whether the log has changed.
    pub fn withdraw_stale(&mut self, clerk: &mut Clerk, first: FlowId) -> bool {
        let flows: BTreeSet<FlowId> = clerk.books.log.unacknowledged().map(|(stored, _)| stored.batch.flow).collect();
        // Every task from before a start is withheld until a neighbour has confirmed the time.
        let flows = flows.into_iter().filter(|id| id.class != Class::Task || !clerk.io.clock.is_guessing());
        flows.collect::<Vec<_>>().into_iter().filter(|&id| self.withdraw_stale_of(clerk, id)).count() > 0
            || self.defer_tasks(clerk, first)
    }

    fn withdraw_stale_of(&mut self, clerk: &mut Clerk, id: FlowId) -> bool {
        let (Some(flow), Some(ledger)) = (clerk.io.flows.get(&id), clerk.books.ledgers.get(&id)) else { return false };
        // What the application may have in hand keeps its entry, so that it can still be acknowledged.
        let in_hand = if clerk.books.served.is_disowned { Ranges::default() } else { clerk.served_in(id) };
        if id.class == Class::Task && !in_hand.is_empty() {
            return false;
        }
        let open = ledger.queued.without(&in_hand);
        let late = flow.whole_messages(&open).filter(|held| !held.is_in_time(id.class, clerk.io.clock));
        let late: Vec<Held> = late.copied().collect();
        let stale = late.iter().filter(|held| !clerk.io.is_surely_ending(id.class, held)).map(Held::onward).collect();
        self.withdraw(clerk, id, stale)
    }

    /// The entry at `index`, which is no task and was never served, has lapsed. A page ends there until its end is synced, and
    /// by then the next may have lapsed, so a reader could follow that *front* for ever and get nothing in time. This then
    /// withdraws those that would lapse before a page of `most` is ready. Returns whether the log has changed.
    pub fn pass_the_front(&mut self, clerk: &mut Clerk, index: u64, most: usize) -> bool {
        let Some(chased_for) = clerk.books.ahead.handle_front(index, clerk.io.now()) else { return false };
        // The lead grows for as long as it is too short for this disk and this reader.
        let lead_ms = (2 * chased_for.as_millis() as u64).min(ENDS_SOON_MS);
        let (mut lapsing, mut lasting) = (Vec::new(), 0);
        for (at, id, pieces) in clerk.books.waiting().skip_while(|&(at, ..)| at < index) {
            let Some(first) = clerk.io.flows.get(&id).and_then(|flow| flow.get(pieces.start)) else { continue };
            let lapses = clerk.io.clock.age(first.stamp).most.saturating_add(lead_ms) >= first.lifetime_ms.into();
            if lapses && id.class != Class::Task && !clerk.books.served.has(at, id.class) {
                lapsing.push((at, id, pieces));
            } else {
                lasting += 1;
            }
            if lasting >= most {
                break;
            }
        }
        pieces_of(lapsing).into_iter().filter(|(id, pieces)| self.withdraw(clerk, *id, pieces.clone())).count() > 0
    }

    /// The first entry is a task of this flow that cannot be served yet. If anything else can, this moves all of its
    /// issuer's entries to the end of the log, in their order. Returns whether it did.
    pub fn defer_tasks(&mut self, clerk: &mut Clerk, id: FlowId) -> bool {
        let is_theirs = |run: &EntryRange| (run.flow.source, run.flow.class) == (id.source, Class::Task);
        let runs = clerk.books.log.unacknowledged().filter(|(stored, _)| is_theirs(&stored.batch));
        let runs: Vec<_> =
            runs.map(|(stored, items)| (stored.index + items.start, stored.batch.slice(items))).collect();
        if id.class != Class::Task || !self.has_an_entry_to_serve(clerk) {
            return false;
        }
        let Ok(permit) = clerk.permit_to_amend(id, 16 * runs.len()) else { return false };
        for (index, run) in runs {
            let (indexes, pieces) = (index..index + run.len(), run.pieces(0..run.len()));
            self.take_out(clerk, &permit, run.flow, indexes.clone(), pieces, true);
            clerk.books.ahead.handle_move(indexes, clerk.books.log.end(), clerk.io.vault);
            clerk.books.log.append(run, &permit, clerk.io.vault);
        }
        true
    }

    /// Whether any entry is held up by nothing but its place in the log.
    fn has_an_entry_to_serve(&self, clerk: &Clerk) -> bool {
        let mut issuers = BTreeSet::new();
        // With no room, an acknowledgement by id shows only in the ledger.
        let is_delivered = |id, seq| clerk.books.ledgers.get(&id).is_some_and(|one| one.tally.delivered.contains(seq));
        let mut entries = clerk.books.waiting().filter(|(_, id, pieces)| !is_delivered(*id, pieces.start));
        entries.any(|(_, id, pieces)| {
            (id.class != Class::Task || issuers.insert(id.source)) && !self.is_withheld(clerk, id, pieces)
        })
    }

    /// Whether an entry is open, and its message is damaged or may be stale.
    fn is_withheld(&self, clerk: &Clerk, id: FlowId, pieces: Range<Seq>) -> bool {
        let whole = clerk.io.flows.get(&id).filter(|flow| flow.held().covers(pieces.clone()));
        let first = whole.and_then(|flow| flow.get(pieces.start));
        clerk.books.ledgers.get(&id).is_some_and(|ledger| ledger.queued.contains(pieces.start))
            && !first.is_some_and(|first| first.is_in_time(id.class, clerk.io.clock))
    }

    /// Withdraws those of `lapsed` that were entered for watchers, so that an inbox with no owner does not fill for good.
    pub fn withdraw_unowned(&mut self, clerk: &mut Clerk, id: FlowId, lapsed: &Ranges) {
        if !lapsed.is_empty() {
            let earlier = clerk.entries_before(clerk.books.log.beyond_earlier_starts()).filter(|(flow, _)| *flow == id);
            self.withdraw(clerk, id, lapsed.without(&earlier.map(|(_, pieces)| pieces).collect()));
        }
    }

    /// Returns whether any entry was withdrawn.
    pub fn withdraw(&mut self, clerk: &mut Clerk, id: FlowId, mut pieces: Ranges) -> bool {
        if let Some(first) = pieces.first().filter(|_| id.class == Class::Task) {
            // Once a later start of its issuer has a task in the inbox, a task that lost its place would be skipped.
            if clerk.books.issuers.later_than(id).is_some() && !self.withdraw_later_starts(clerk, id, first, &pieces) {
                return false;
            }
            pieces.insert(first..Seq::MAX);
        }
        self.void_entries(clerk, id, &pieces)
    }

    /// The `task` at the head of the inbox has lost some of its `pieces`, which may never come again. This takes back the
    /// entries of its issuer's later starts too, so that all can take their turns afresh. Returns whether it did.
    fn withdraw_later_starts(&mut self, clerk: &mut Clerk, id: FlowId, task: Seq, pieces: &Ranges) -> bool {
        if clerk.io.flows.get(&id).is_some_and(|flow| pieces.without(flow.held()).is_empty()) {
            return false;
        }
        let behind = clerk.entries_before(u64::MAX).skip_while(|(flow, run)| !(*flow == id && run.contains(&task)));
        let later: Vec<_> =
            behind.filter(|(flow, _)| *flow != id && FlowId { epoch: id.epoch, ..*flow } == id).collect();
        let mut has_one_run = false;
        for (flow, run) in later.into_iter().rev() {
            let run = Ranges::from(run);
            self.void_entries(clerk, flow, &run);
            let ledger = clerk.ledger_mut(flow);
            if !ledger.queued.intersection(&run).is_empty() {
                return false;
            }
            has_one_run |= !ledger.tally.delivered.intersection(&run).is_empty();
        }
        let Ok(permit) = clerk.permit_to_amend(id, 64) else { return false };
        if !has_one_run {
            clerk.books.issuers.go_back(id.source, id.epoch, &permit, clerk.io.vault);
        }
        true
    }

    fn void_entries(&mut self, clerk: &mut Clerk, id: FlowId, pieces: &Ranges) -> bool {
        let (pieces, mut entries) = (pieces.intersection(&clerk.ledger_mut(id).queued), Vec::new());
        for (stored, items) in clerk.books.log.unacknowledged().filter(|(stored, _)| stored.batch.flow == id) {
            let item_of = |seq| stored.index + stored.batch.item_of(seq);
            let parts = pieces.intersection(&stored.batch.pieces(items).into());
            entries.extend(parts.iter().map(|part| (item_of(part.start)..item_of(part.end), part)));
        }
        // The last goes first, so that no task is left ahead of an earlier one if the room runs out.
        entries.into_iter().rev().map_while(|(indexes, part)| self.void(clerk, id, indexes, part).ok()).count() > 0
    }

    fn void(&mut self, clerk: &mut Clerk, id: FlowId, indexes: Range<u64>, pieces: Range<Seq>) -> Result<(), NoRoom> {
        let permit = clerk.permit_to_amend(id, 32)?;
        self.take_out(clerk, &permit, id, indexes, pieces.clone(), false);
        let (now, ledger) = (clerk.io.now(), clerk.ledger_mut(id));
        ledger.queued.remove(pieces.clone());
        ledger.withdrawn.insert(pieces);
        clerk.io.flow_mut(id).sweep_by(now);
        Ok(())
    }

    /// An entry that `is_moved` gets a new place at once, even if its task may be stale.
    fn take_out(
        &mut self,
        clerk: &mut Clerk,
        permit: &Permit,
        id: FlowId,
        indexes: Range<u64>,
        pieces: Range<Seq>,
        is_moved: bool,
    ) {
        let open = clerk.ledger_mut(id).queued.intersection(&pieces.clone().into());
        clerk.note_may_have_run(permit, id, &clerk.served_in(id).intersection(&open));
        if id.class == Class::Task && clerk.books.log.watchers.are_expected() {
            let each = (pieces.end - pieces.start) / (indexes.end - indexes.start).max(1);
            for (index, seq) in indexes.clone().zip(pieces.step_by(each as usize)) {
                let (task, first) =
                    (MessageId { flow: id, seq }, clerk.io.flows.get(&id).and_then(|flow| flow.get(seq)));
                match is_moved || first.is_some_and(|first| first.is_in_time(id.class, clerk.io.clock)) {
                    true => _ = self.requeued.entry(task).or_insert(index),
                    false => _ = self.requeued.remove(&task),
                }
            }
        }
        clerk.books.log.void(indexes, permit, clerk.io.vault, EntryRange::slice);
    }
}
