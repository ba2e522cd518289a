//! The owner reads its inbox. The position that it presents is its acknowledgement.
//!
//! An entry that was served, and is asked for again after its lifetime or a cancellation, is shown as skipped so that it never starts
//! late. Acknowledging the first serving delivers it. Acknowledging the second leaves it in doubt, never expired.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use embermesh_api::{Delivery, Entry, MAX_INLINE_BYTES, Page, Position, Read, Reader, Refusal, Reply, RequestId};
use embermesh_bundle::{Class, FlowId, MessageId, Ranges, Seq};

use super::Desk;
use super::bodies::MOST_PAGE_BYTES;
use crate::flow::flows_to;
use crate::inbox::clerk::Clerk;

/// What an entry is at this moment.
pub(super) enum EntryState {
    Ready(Delivery),
    Skipped,
    /// It has been served, and it is too late to serve it again.
    Late,
    /// Already acknowledged: before its turn, or by a read that ran out of room half way.
    Passed,
    /// Its lifetime may be over.
    Stale,
    Damaged,
}

impl Desk {
    pub fn read_inbox(
        &mut self,
        clerk: &mut Clerk,
        request: RequestId,
        reader: &Reader,
        read: &Read,
    ) -> Result<(), Refusal> {
        let now = clerk.io.now();
        let is_new_owner = clerk.books.log.admit(reader, read, now, clerk.io.vault)?;
        let permit = clerk.io.vault.permit_to_free(0)?;
        let (was_open, mut has_missed_some) = (clerk.books.log.is_open(), false);
        if read.from.is_some_and(|position| clerk.books.log.is_foreign(position)) {
            clerk.learn_of_start(read.from.map_or(clerk.io.epoch, |position| position.place.epoch));
            self.doubt_every_entry(clerk, &permit)?;
        } else if let Some(position) = read.from.filter(|it| clerk.books.log.lost_position() != Some(it.reach())) {
            // What another owner has acknowledged out of turn has not moved the head.
            has_missed_some = is_new_owner && clerk.books.ahead.has_acknowledged_since(position.place.revision);
            self.acknowledge_named(clerk, position.place.revision)?;
            self.acknowledge_alerts(clerk, position.alerts)?;
        }
        // A read that this one displaces is told of itself, and not of this one.
        let continuity = clerk.continuity();
        let read = &clerk.note_read(reader, read);
        clerk.books.recall.reader_follows_on &= !has_missed_some;
        let index = clerk.books.log.present(read, &permit, clerk.io.vault);
        let is_late = read.from.is_some_and(|position| position.is_late);
        clerk.books.served.is_disowned = is_late;
        let is_own = |position: &Position| !is_late && clerk.books.log.lost_position() != Some(position.reach());
        if let Some(position) = read.from.filter(is_own).filter(|position| position.page_end > index) {
            // The owner may act on what it has only watched as soon as it has the reply, whose position is then its prelude.
            if clerk.books.served.handle_page_in_hand(position.page_end, clerk.io.vault) {
                clerk.books.log.revise(&permit, clerk.io.vault);
            }
        }
        self.note_inheritance(clerk, reader);
        self.pass_late_among_live(clerk, index)?;
        self.pass_entries(clerk, index, if is_late { Self::mark_late } else { Self::mark_delivered })?;
        read.from.into_iter().for_each(|position| self.confirm_acknowledged(clerk, position));
        if !was_open {
            for address in clerk.io.flows.own_addresses() {
                for (&id, flow) in clerk.io.flows.range_mut(flows_to(address)) {
                    if flow.destination.has_lapsed_entries {
                        flow.sweep_by(now);
                    }
                    clerk.io.out.replan(id);
                }
            }
        }
        if let Some(displaced) = clerk.books.log.wait(request, read, now) {
            clerk.io.reply_when_synced(
                displaced.request,
                Reply::Inbox(Page { continuity, ..clerk.books.log.empty_page() }),
            );
        }
        self.serve_inbox(clerk);
        Ok(())
    }

    /// The limits are for each issuer, so that one's backlog hides no other's tasks.
    pub fn tasks_in_turn(&mut self, clerk: &mut Clerk, most: usize) -> Vec<Delivery> {
        if !clerk.books.log.is_open() {
            // Only the owner's position can show that this disk is not an old one.
            return Vec::new();
        }
        let (end, mut held_up, mut tasks) = (clerk.books.served.end(), BTreeSet::new(), Vec::new());
        let mut listed: BTreeMap<_, (usize, u64)> = BTreeMap::new();
        let runs = clerk.books.log.unacknowledged().filter(|(stored, _)| stored.batch.flow.class == Class::Task);
        let entries = runs.flat_map(|(stored, items)| {
            items.map(|item| (stored.index + item, stored.batch.flow, stored.batch.pieces(item..item + 1)))
        });
        for (index, id, pieces) in entries.take_while(|&(index, ..)| index < end).collect::<Vec<_>>() {
            let (count, bytes) = listed.entry(id.source).or_default();
            let is_full = *count >= most || *bytes >= MOST_PAGE_BYTES;
            if is_full || held_up.contains(&id.source) || self.named.in_flow(id).contains(pieces.start) {
                continue;
            }
            match self.standing(clerk, index, id, pieces) {
                EntryState::Ready(task) => {
                    (*count, *bytes) = (*count + 1, *bytes + task.len);
                    self.shown_end = self.shown_end.max(index + 1);
                    tasks.push(task);
                }
                EntryState::Stale | EntryState::Damaged => _ = held_up.insert(id.source),
                EntryState::Skipped | EntryState::Late | EntryState::Passed => {}
            }
        }
        tasks
    }

    /// The entries that a page would show as skipped, and that the owner has not named.
    pub fn ended_entries(&mut self, clerk: &mut Clerk, most: usize) -> Vec<MessageId> {
        // Reading the bodies of a whole backlog would take long.
        let is_in_time = |id: &FlowId, seq| {
            let first = clerk.io.flows.get(id).and_then(|flow| flow.get(seq));
            first.is_some_and(|first| first.is_in_time(id.class, clerk.io.clock))
        };
        let entries = clerk.books.waiting().filter(|(_, id, pieces)| !is_in_time(id, pieces.start));
        let entries: Vec<_> = entries.take_while(|_| clerk.books.log.is_open()).collect();
        let ended = entries.into_iter().filter(|(index, id, pieces)| {
            !self.named.in_flow(*id).contains(pieces.start)
                && matches!(self.standing(clerk, *index, *id, pieces.clone()), EntryState::Skipped | EntryState::Late)
        });
        ended.map(|(_, flow, pieces)| MessageId { flow, seq: pieces.start }).take(most).collect()
    }

    pub fn serve_inbox(&mut self, clerk: &mut Clerk) -> Option<()> {
        let served = if clerk.books.keeper.holds_back_entries { None } else { self.serve_entries(clerk) };
        served.or_else(|| clerk.books.keeper.is_awaited.then(|| clerk.ask_for_the_record())?)
    }

    fn serve_entries(&mut self, clerk: &mut Clerk) -> Option<()> {
        let most = clerk.books.log.waiter.as_ref()?.max_entries;
        let (end, allowed) = (clerk.prepare_page()?, clerk.servable_end());
        let alerts = self.alerts_ahead(clerk, most, end)?;
        let ahead = alerts.last().map(|(_, next)| next.alerts).unwrap_or_default();
        let entries = clerk.books.waiting().take_while(|&(index, ..)| index < end);
        let entries = entries.filter(|(index, id, _)| id.class != Class::Alert || !ahead.indexes().contains(index));
        let entries: Vec<_> = entries.take(most - alerts.len()).collect();
        let (mut items, mut bytes, mut served_end, mut is_late) = (Vec::new(), 0, 0, false);
        let (first, mut late, mut is_at_the_front) = (clerk.books.log.acknowledged(), Ranges::default(), false);
        let mut passed_end = Some(clerk.books.ahead.end_of_page(first, 1) - 1)
            .filter(|&passed| most > 0 && passed > first && passed <= end);
        for (index, id, pieces) in entries.iter().cloned() {
            let skipped = Entry::Skipped(MessageId { flow: id, seq: pieces.start });
            // A position says one thing of all the open entries before it, so late ones get a page of their own.
            let entry = match self.standing(clerk, index, id, pieces.clone()) {
                EntryState::Ready(delivery) if !is_late && index < allowed => {
                    (bytes, served_end) = (bytes + delivery.len.min(MAX_INLINE_BYTES), index + 1);
                    Entry::Message(delivery)
                }
                EntryState::Late if served_end == 0 => {
                    is_late = true;
                    late.insert_one(index);
                    skipped
                }
                EntryState::Late if self.show_late_among_live(clerk, &entries) => return None,
                EntryState::Skipped => skipped,
                EntryState::Passed => {
                    passed_end = Some(index + 1);
                    continue;
                }
                EntryState::Stale if self.is_about_to_be_late(clerk, index, id, pieces.start) => break,
                // This read may be a mere look, and the page that served the entry may yet be acknowledged.
                EntryState::Stale | EntryState::Damaged
                    if items.is_empty() && clerk.books.served.may_be_in_hand(index, id.class) =>
                {
                    let mut page = clerk.books.log.empty_page();
                    page.next.is_late = true;
                    return clerk.hand_over(page, 0);
                }
                EntryState::Damaged
                    if items.is_empty() && (self.withdraw(clerk, id, pieces.into()) || self.defer_tasks(clerk, id)) =>
                {
                    return None;
                }
                EntryState::Stale if items.is_empty() && self.withdraw_stale(clerk, id) => return None,
                EntryState::Stale if id.class != Class::Task && !clerk.books.served.has(index, id.class) => {
                    if self.pass_the_front(clerk, index, most) {
                        return None;
                    }
                    is_at_the_front = true;
                    break;
                }
                EntryState::Ready(_) | EntryState::Late | EntryState::Stale | EntryState::Damaged => break,
            };
            items.push((entry, Position { is_late, alerts: ahead, ..clerk.books.log.position(index + 1) }));
            if bytes >= MOST_PAGE_BYTES {
                break;
            }
        }
        if clerk.books.ahead.note_shown(&late, clerk.io.vault) {
            clerk.books.log.hold_until_synced(clerk.io.vault);
            return None;
        }
        // The alerts go in first, since one of them may lie before `passed_end`.
        items.splice(..0, alerts);
        // Or a page's worth of passed entries would hide all that follows.
        if let Some(end) = passed_end.filter(|_| items.is_empty()) {
            return clerk.hand_over(Page { next: clerk.books.log.position(end), ..clerk.books.log.empty_page() }, 0);
        }
        if clerk.needs_a_prelude(&items) {
            return clerk.give_prelude();
        }
        let page_end = items.last().map_or(0, |(_, last)| last.page_end);
        items.iter_mut().for_each(|(_, position)| position.page_end = page_end);
        let page = clerk.books.log.page(items, clerk.io.now())?;
        if served_end > 0 && !is_at_the_front {
            clerk.books.ahead.front = None;
        }
        self.shown_end = self.shown_end.max(page_end);
        self.alerts_shown_end = self.alerts_shown_end.max(ahead.end);
        clerk.books.served.handle_alerts_ahead(ahead.end);
        clerk.hand_over(page, served_end)
    }

    pub(super) fn standing(&mut self, clerk: &mut Clerk, index: u64, id: FlowId, pieces: Range<Seq>) -> EntryState {
        let seq = pieces.start;
        let is_held = clerk.io.flows.get(&id).is_some_and(|flow| flow.held().contains(seq));
        match clerk.books.ledgers.get(&id).map(|ledger| &ledger.tally) {
            Some(tally) if tally.in_doubt.contains(seq) && !is_held => return EntryState::Skipped,
            Some(tally) if tally.delivered.contains(seq) || tally.in_doubt.contains(seq) => return EntryState::Passed,
            Some(tally) if !tally.is_closed(seq) => {}
            // Its source knows the outcome, and not from here. So another post has had it.
            Some(tally) if id.is_for_any_post() && !tally.expired.contains(seq) => return EntryState::Passed,
            _ => return EntryState::Skipped,
        }
        if clerk.books.ahead.is_late(index) {
            return EntryState::Skipped;
        }
        let whole = clerk.io.flows.get(&id).filter(|flow| flow.held().covers(pieces));
        let Some(&first) = whole.and_then(|flow| flow.get(seq)) else { return EntryState::Damaged };
        if first.is_in_time(id.class, clerk.io.clock) {
            self.delivery_of(clerk, MessageId { flow: id, seq }).map_or(EntryState::Damaged, EntryState::Ready)
        } else if clerk.is_late_entry(index, id, seq) {
            EntryState::Late
        } else {
            EntryState::Stale
        }
    }
}
