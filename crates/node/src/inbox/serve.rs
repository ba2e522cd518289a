//! The owner reads its inbox. The position that it presents is its acknowledgement.
//!
//! An entry that was served, and is asked for again after its lifetime or a cancellation, is shown as skipped so that it never starts
//! late. Acknowledging the first serving delivers it. Acknowledging the second leaves it in doubt, never expired.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, MessageId, Ranges, Seq};

use super::Destination;
use super::RECORDED;
use crate::api::{Delivery, Entry, Health, MAX_INLINE_BYTES, Page, Position, Read, Reader, Refusal, Reply, RequestId};
use crate::core::flows_to;
use crate::flow::{Held, Proof};
use crate::piece::pieces_in;
use crate::status::PIECE_BYTES;
use crate::vault::NoRoom;

pub(super) const MOST_PAGE_BYTES: u64 = 2 << 20;

/// What an entry is at this moment.
enum EntryState {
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

/// A message's length, its hops, any health that it carries, and its sealed date or zero.
type About = (u64, u8, Option<Box<Health>>, u32);

/// Deals with the open pieces of one flow.
type Settle<Part> = fn(&mut Part, FlowId, &Ranges) -> Result<(), NoRoom>;

pub(super) fn by_flow(entries: impl Iterator<Item = (FlowId, Range<Seq>)>) -> BTreeMap<FlowId, Ranges> {
    let mut by_flow: BTreeMap<FlowId, Ranges> = BTreeMap::new();
    entries.for_each(|(id, pieces)| by_flow.entry(id).or_default().insert(pieces));
    by_flow
}

impl Destination<'_> {
    pub fn read_inbox(&mut self, request: RequestId, reader: &Reader, read: &Read) -> Result<(), Refusal> {
        let now = self.io.now();
        self.inbox.log.admit(reader, read, now, self.io.vault)?;
        let permit = self.io.vault.permit_to_free(0)?;
        let was_open = self.inbox.log.is_open();
        if read.from.is_some_and(|position| self.inbox.log.is_foreign(position)) {
            self.acknowledge_named_before_loss()?;
            // The application is ahead of this disk, so it may have had any entry that is still here.
            self.note_loss(&permit);
            let start = read.from.map_or(self.io.epoch, |position| position.place.epoch);
            self.outbox.learn_of_start(start, self.inbox.log.last_served_in().is_some(), self.io.vault);
            self.drop_old_parts();
            self.unqueue_since_loss();
            self.note_served_ahead();
            self.pass_entries(self.inbox.log.end(), Self::cast_doubt)?;
        } else if let Some(position) = read.from.filter(|it| self.inbox.log.lost_position() != Some(it.reach())) {
            self.acknowledge_named(position.place.revision)?;
        }
        // A read that this one displaces is told of itself, and not of this one.
        let continuity = self.continuity();
        let read = &self.note_read(reader, read);
        let index = self.inbox.log.present(read, &permit, self.io.vault);
        let is_late = read.from.is_some_and(|position| position.is_late);
        self.inbox.served.is_disowned = is_late;
        let is_own = |position: &Position| !is_late && self.inbox.log.lost_position() != Some(position.reach());
        if let Some(position) = read.from.filter(is_own).filter(|position| position.page_end > index) {
            // The owner may act on what it has only watched as soon as it has the reply.
            if self.inbox.served.handle_page_in_hand(position.page_end, self.io.vault) {
                self.inbox.log.hold_until_synced(self.io.vault);
            }
        }
        self.note_inheritance(reader);
        self.pass_late_among_live(index)?;
        self.pass_entries(index, if is_late { Self::mark_late } else { Self::mark_delivered })?;
        read.from.into_iter().for_each(|position| self.confirm_acknowledged(position));
        if !was_open {
            for (&id, flow) in self.io.flows.range_mut(flows_to(self.io.me)) {
                if flow.destination.has_lapsed_entries {
                    flow.sweep_by(now);
                }
                self.io.out.replan(id);
            }
        }
        if let Some(displaced) = self.inbox.log.wait(request, read, now) {
            self.io
                .reply_when_synced(displaced.request, Reply::Inbox(Page { continuity, ..self.inbox.log.empty_page() }));
        }
        self.serve_inbox();
        Ok(())
    }

    /// The limits are for each issuer, so that one's backlog hides no other's tasks.
    pub fn tasks_in_turn(&mut self, most: usize) -> Vec<Delivery> {
        if !self.inbox.log.is_open() {
            // Only the owner's position can show that this disk is not an old one.
            return Vec::new();
        }
        let (end, mut held_up, mut tasks) = (self.inbox.served.end(), BTreeSet::new(), Vec::new());
        let mut listed: BTreeMap<_, (usize, u64)> = BTreeMap::new();
        let runs = self.inbox.log.unacknowledged().filter(|(stored, _)| stored.batch.flow.class == Class::Task);
        let entries = runs.flat_map(|(stored, items)| {
            items.map(|item| (stored.index + item, stored.batch.flow, stored.batch.pieces(item..item + 1)))
        });
        for (index, id, pieces) in entries.take_while(|&(index, ..)| index < end).collect::<Vec<_>>() {
            let (count, bytes) = listed.entry(id.source).or_default();
            let is_full = *count >= most || *bytes >= MOST_PAGE_BYTES;
            if is_full || held_up.contains(&id.source) || self.inbox.named.in_flow(id).contains(pieces.start) {
                continue;
            }
            match self.standing(index, id, pieces) {
                EntryState::Ready(task) => {
                    (*count, *bytes) = (*count + 1, *bytes + task.len);
                    tasks.push(task);
                }
                EntryState::Stale | EntryState::Damaged => _ = held_up.insert(id.source),
                EntryState::Skipped | EntryState::Late | EntryState::Passed => {}
            }
        }
        tasks
    }

    /// Has the disk say that the waiting owner's next page may have been served. If a stale entry holds that page up, the
    /// disk says that it was not, since a crash meanwhile would leave the whole page in doubt.
    pub(super) fn allow_next_page(&mut self) -> Option<()> {
        let most = self.inbox.log.waiter.as_ref()?.max_entries as u64;
        let (stored, items) = self.inbox.log.unacknowledged().next()?;
        let (first, id, seq) = (stored.index + items.start, stored.batch.flow, stored.batch.pieces(items).start);
        let is_open = self.inbox.ledgers.get(&id).is_some_and(|ledger| ledger.queued.contains(seq));
        if is_open && self.piece_here(id, seq).is_some_and(|held| !held.is_in_time(id.class, self.io.clock)) {
            self.inbox.settle_served(self.io.vault);
            return None;
        }
        let log = &mut self.inbox.log;
        let page_end = self.inbox.ahead.end_of_page(first, most);
        let is_needed = most > 0 && self.inbox.served.allowed() < log.end().min(page_end);
        if is_needed && self.inbox.served.allow(page_end, self.io.vault).is_ok() {
            log.hold_until_synced(self.io.vault);
        }
        Some(())
    }

    pub fn serve_inbox(&mut self) -> Option<()> {
        let most = self.inbox.log.waiter.as_ref()?.max_entries;
        self.allow_next_page();
        let allowed = self.inbox.served.allowed();
        let end = self.inbox.log.readable(self.io.vault).map(|_| self.inbox.log.synced_end(self.io.vault))?;
        if self.inbox.keeper.is_awaited {
            // Only a page can ask for the record, and it must not hold a task whose cancellation is waiting for that.
            return self.hand_over(self.inbox.log.empty_page(), 0);
        }
        let entries: Vec<_> = self.inbox.waiting().take_while(|&(index, ..)| index < end).take(most).collect();
        let (mut items, mut bytes, mut served_end, mut is_late) = (Vec::new(), 0, 0, false);
        let (first, mut late) = (self.inbox.log.acknowledged(), Ranges::default());
        let mut passed_end = Some(self.inbox.ahead.end_of_page(first, 1) - 1)
            .filter(|&passed| most > 0 && passed > first && passed <= end);
        for (index, id, pieces) in entries.iter().cloned() {
            let skipped = Entry::Skipped(MessageId { flow: id, seq: pieces.start });
            // A position says one thing of all the open entries before it, so late ones get a page of their own.
            let entry = match self.standing(index, id, pieces.clone()) {
                EntryState::Ready(delivery) if !is_late && index < allowed => {
                    (bytes, served_end) = (bytes + delivery.len.min(MAX_INLINE_BYTES), index + 1);
                    Entry::Message(delivery)
                }
                EntryState::Late if served_end == 0 => {
                    is_late = true;
                    late.insert_one(index);
                    skipped
                }
                EntryState::Late if self.show_late_among_live(&entries) => return None,
                EntryState::Skipped => skipped,
                EntryState::Passed => {
                    passed_end = Some(index + 1);
                    continue;
                }
                EntryState::Stale if self.is_about_to_be_late(index, id, pieces.start) => break,
                // This read may be a mere look, and the page that served the entry may yet be acknowledged.
                EntryState::Stale | EntryState::Damaged
                    if items.is_empty() && self.inbox.served.may_be_in_hand(index) =>
                {
                    let mut page = self.inbox.log.empty_page();
                    page.next.is_late = true;
                    return self.hand_over(page, 0);
                }
                EntryState::Damaged
                    if items.is_empty() && (self.withdraw(id, pieces.into()) || self.defer_tasks(id)) =>
                {
                    return None;
                }
                EntryState::Stale if items.is_empty() && self.withdraw_stale(id) => return None,
                EntryState::Ready(_) | EntryState::Late | EntryState::Stale | EntryState::Damaged => break,
            };
            items.push((entry, Position { is_late, ..self.inbox.log.position(index + 1) }));
            if bytes >= MOST_PAGE_BYTES {
                break;
            }
        }
        if self.inbox.ahead.note_shown(&late, self.io.vault) {
            self.inbox.log.hold_until_synced(self.io.vault);
            return None;
        }
        // Or a page's worth of them would hide all that follows.
        if let Some(end) = passed_end.filter(|_| items.is_empty()) {
            return self.hand_over(Page { next: self.inbox.log.position(end), ..self.inbox.log.empty_page() }, 0);
        }
        let page_end = items.last().map_or(0, |(_, last)| last.page_end);
        items.iter_mut().for_each(|(_, position)| position.page_end = page_end);
        self.hand_over(self.inbox.log.page(items, self.io.now())?, served_end)
    }

    fn hand_over(&mut self, page: Page<Entry>, served_end: u64) -> Option<()> {
        let page = Page { continuity: self.continuity(), ..page };
        self.inbox.served.handle_page(served_end);
        self.inbox.settle_served(self.io.vault);
        self.io.out.reply(self.inbox.log.waiter.take()?.request, Reply::Inbox(page));
        Some(())
    }

    /// The pieces of the flow's unacknowledged entries that the application may have had.
    pub(super) fn served_in(&self, id: FlowId) -> Ranges {
        self.entries_before(self.inbox.served.end()).filter(|(flow, _)| *flow == id).map(|(_, pieces)| pieces).collect()
    }

    /// The unacknowledged entries before `index`, a run at a time.
    pub(super) fn entries_before(&self, index: u64) -> impl Iterator<Item = (FlowId, Range<Seq>)> {
        self.inbox.log.unacknowledged().take_while(move |(stored, _)| stored.index < index).map(
            move |(stored, items)| {
                let items = items.start..items.end.min(index - stored.index).max(items.start);
                (stored.batch.flow, stored.batch.pieces(items))
            },
        )
    }

    pub fn read_body(&mut self, id: MessageId, offset: u64, max_bytes: usize) -> Result<Vec<u8>, Refusal> {
        let has_entry = self.inbox.ledgers.get(&id.flow).is_some_and(|ledger| ledger.queued.contains(id.seq));
        let flow = self.io.flows.get(&id.flow).filter(|_| id.flow.destination == self.io.me);
        let open = flow
            .filter(|flow| has_entry || flow.destination.in_doubt.contains(id.seq))
            .and_then(|flow| flow.get(id.seq));
        let first = open.or(self.inbox.retained.get(id.flow, id.seq)).filter(|held| held.is_first);
        let message = first.ok_or(Refusal::UnknownMessage)?.onward();
        self.piece_here(id.flow, message.end - 1).ok_or(Refusal::UnknownMessage)?;
        let (piece_bytes, max_bytes) = (PIECE_BYTES as u64, (max_bytes as u64).min(MOST_PAGE_BYTES));
        let within = |piece: u64| message.start.saturating_add(piece).min(message.end);
        let pieces = within(offset / piece_bytes)..within(offset.saturating_add(max_bytes).div_ceil(piece_bytes));
        let (mut body, _) = self.read_pieces(id.flow, pieces).ok_or(Refusal::UnknownMessage)?;
        body.drain(..body.len().min((offset % piece_bytes) as usize));
        body.truncate(max_bytes as usize);
        Ok(body)
    }

    fn piece_here(&self, id: FlowId, seq: Seq) -> Option<Held> {
        self.io.flows.get(&id).and_then(|flow| flow.get(seq)).or(self.inbox.retained.get(id, seq)).copied()
    }

    /// The bodies of `pieces` joined, and what they say of their message. `None` if one is missing or damaged.
    pub fn read_pieces(&mut self, id: FlowId, pieces: Range<Seq>) -> Option<(Vec<u8>, About)> {
        let (mut body, mut about) = (Vec::new(), (0, u8::MAX, None, 0));
        for seq in pieces {
            let Some(stored) = self.io.vault.get_piece(self.piece_here(id, seq)?.record) else {
                self.io.lose_to_damage(id, &(seq..seq + 1).into());
                return None;
            };
            body.extend_from_slice(stored.piece.body());
            let (head, hops) = (&stored.piece.head, about.1.min(stored.piece.travel.hops));
            about = (head.len, hops, Health::in_head(head), about.3.max(head.date_s()));
        }
        Some((body, about))
    }

    pub(super) fn delivery_of(&mut self, id: MessageId) -> Option<Delivery> {
        let first = self.piece_here(id.flow, id.seq)?;
        let is_inline = u64::from(first.to_end) <= pieces_in(MAX_INLINE_BYTES);
        let pieces = if is_inline { first.onward() } else { id.seq..id.seq + 1 };
        let (body, (len, hops, health, date_s)) = self.read_pieces(id.flow, pieces)?;
        let (later_start, age) = (self.inbox.issuers.later_place(id.flow, &first), self.io.clock.age(first.stamp));
        Some(Delivery {
            id,
            len,
            body: is_inline.then_some(body),
            hops,
            age: Duration::from_millis(age.most.min(first.lifetime_ms.into()).max(age.least)),
            lifetime: Duration::from_millis(first.lifetime_ms.into()),
            later_start,
            source_date_s: (date_s > 0).then_some(date_s),
            health,
        })
    }

    fn standing(&mut self, index: u64, id: FlowId, pieces: Range<Seq>) -> EntryState {
        let seq = pieces.start;
        let is_held = self.io.flows.get(&id).is_some_and(|flow| flow.held().contains(seq));
        match self.inbox.ledgers.get(&id).map(|ledger| &ledger.tally) {
            Some(tally) if tally.in_doubt.contains(seq) && !is_held => return EntryState::Skipped,
            Some(tally) if tally.delivered.contains(seq) || tally.in_doubt.contains(seq) => return EntryState::Passed,
            Some(tally) if !tally.is_closed(seq) => {}
            _ => return EntryState::Skipped,
        }
        if self.inbox.ahead.is_late(index) {
            return EntryState::Skipped;
        }
        let whole = self.io.flows.get(&id).filter(|flow| flow.held().covers(pieces));
        let Some(&first) = whole.and_then(|flow| flow.get(seq)) else { return EntryState::Damaged };
        if first.is_in_time(id.class, self.io.clock) {
            self.delivery_of(MessageId { flow: id, seq }).map_or(EntryState::Damaged, EntryState::Ready)
        } else if self.is_late_entry(index, id, seq) {
            EntryState::Late
        } else {
            EntryState::Stale
        }
    }

    /// Whether an entry has been served, and it is too late to serve it again.
    pub(super) fn is_late_entry(&mut self, index: u64, id: FlowId, seq: Seq) -> bool {
        let first = self.io.flows.get(&id).and_then(|flow| flow.get(seq)).copied();
        index < self.inbox.served.end() && first.is_some_and(|first| self.is_too_late(id, &first))
    }

    /// Whether the lifetime of a message that has been served is over for good.
    pub(super) fn is_too_late(&mut self, id: FlowId, first: &Held) -> bool {
        let is_over = self.io.clock.age(first.stamp).least >= first.lifetime_ms.into();
        // Its age may then be its source's word, by a cancellation.
        let is_called_off = self.inbox.ledgers.get(&id).is_some_and(|ledger| ledger.has_had_its_turn(first.seq));
        is_over && (is_called_off || self.io.is_surely_ending(id.class, first))
    }

    /// Entries that were made for watchers before the loss showed are no reason to doubt what is newer than it.
    fn unqueue_since_loss(&mut self) {
        for (id, flow) in self.io.flows.range(flows_to(self.io.me)) {
            let Some(ledger) = self.inbox.ledgers.get(id) else { continue };
            let newer = flow
                .whole_messages(&ledger.queued)
                .filter(|held| !self.may_predate_loss(held.stamp, held.retried.earlier_s()));
            let newer: Ranges = newer.map(Held::onward).collect();
            self.inbox.ledgers.get_mut(id).into_iter().for_each(|ledger| ledger.queued.subtract(&newer));
        }
    }

    /// Sets aside what was kept for watchers, before the rest of the inbox is recovered.
    pub(super) fn recover_readers(&mut self) {
        let log = &self.inbox.log;
        self.inbox.served.finish_recovery(log.end(), log.awaits_its_reader());
        self.inbox.served.settle(self.io.vault);
        self.inbox.ahead.finish_recovery(log.end(), self.io.vault);
        let entries = log.items_from(0).map(|(stored, items)| (stored.batch.flow, stored.batch.pieces(items)));
        for (id, pieces) in entries.collect::<Vec<_>>() {
            let closed = self.ledger_mut(id).tally.closed().intersection(&pieces.into());
            self.retain_for_watchers(id, &closed);
        }
        for (id, flow) in self.io.flows.range(flows_to(self.io.me)) {
            let doubted = self.inbox.ledgers.get(id).map(|ledger| ledger.tally.in_doubt.intersection(flow.held()));
            self.inbox.doubts.add(*id, &doubted.unwrap_or_default());
        }
    }

    /// Takes the entries before `index` out of the log, after `settle` has dealt with their pieces, flow by flow.
    fn pass_entries(&mut self, index: u64, settle: Settle<Self>) -> Result<(), NoRoom> {
        let by_flow = by_flow(self.entries_before(index));
        self.settle_entries(&by_flow, settle)?;
        let permit = self.io.vault.permit_to_free(0)?;
        if index > self.inbox.log.acknowledged() {
            self.inbox.log.acknowledge(index, &permit, self.io.vault);
            self.inbox.ahead.forget(0..index, self.io.vault);
            // The reply confirms it, so that a reader which keeps no position is not served these again after a crash.
            self.inbox.log.hold_until_synced(self.io.vault);
        }
        self.clearing().trim_retained();
        by_flow.iter().for_each(|(&id, pieces)| self.tell_acknowledged(id, pieces));
        Ok(())
    }

    pub(super) fn settle_entries(
        &mut self,
        by_flow: &BTreeMap<FlowId, Ranges>,
        settle: Settle<Self>,
    ) -> Result<(), NoRoom> {
        for (&id, pieces) in by_flow {
            let open = pieces.intersection(&self.ledger_mut(id).queued);
            settle(self, id, &open)?;
        }
        Ok(())
    }

    /// The application has passed `pieces` as skipped, and may have run them when they were first served.
    pub(super) fn mark_late(&mut self, id: FlowId, pieces: &Ranges) -> Result<(), NoRoom> {
        if pieces.is_empty() {
            return Ok(());
        }
        let step_bytes = 2 * self.ledger_bytes(id, pieces.iter().len()) + self.inbox.log.marks_bytes();
        let permit = self.io.vault.permit_to_free(step_bytes)?;
        self.note_may_have_run(&permit, id, pieces);
        self.io.flows.entry(id).or_default().discard(pieces, Proof::Recorded(RECORDED), self.io.vault);
        self.amend(&permit, id, |tally| tally.in_doubt.add(pieces));
        // A disk from before this would take any later position for an acknowledgement of the first serving.
        self.inbox.log.revise(&permit, self.io.vault);
        Ok(())
    }

    pub(super) fn mark_delivered(&mut self, id: FlowId, pieces: &Ranges) -> Result<(), NoRoom> {
        if pieces.is_empty() {
            return Ok(());
        }
        let messages = self.io.flows.get(&id).map_or(0, |flow| flow.whole_messages(pieces).count());
        let permit = self.io.vault.permit_to_free(self.ledger_bytes(id, pieces.iter().len()))?;
        self.retain_for_watchers(id, pieces);
        self.io.counters.delivered += messages as u64;
        self.amend(&permit, id, |tally| {
            tally.delivered.add(pieces);
            tally.raise_floor(tally.floor);
        });
        Ok(())
    }
}
