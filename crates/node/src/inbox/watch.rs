//! The inbox as its watchers see it: every entry, acknowledged or not, and every message in doubt.
//!
//! A watch changes no message's fate. What the owner has acknowledged stays in the store for a while, and is the
//! first thing to go when room is short, so no watcher can fill the store or hold the owner up.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use embermesh_bundle::{FlowId, MessageId, Ranges, Seq};

use super::Destination;
use super::serve::MOST_PAGE_BYTES;
use super::{Inbox, RECORDED};
use crate::api::{Entry, MAX_INLINE_BYTES, Refusal, Reply, RequestId, Sighting, View, Watch};
use crate::core::flows_to;
use crate::flow::{Flow, Held, Proof};
use crate::log::Watcher;
use crate::vault::Vault;

/// The pieces of acknowledged entries. They keep the records that they arrived in.
#[derive(Debug, Default)]
pub struct Retained {
    pieces: BTreeMap<MessageId, Held>,
    bytes: u64,
}

impl Retained {
    pub fn get(&self, flow: FlowId, seq: Seq) -> Option<&Held> {
        self.pieces.get(&MessageId { flow, seq })
    }

    /// Takes `pieces` out of `flow`. Of a message that is over `largest_bytes`, only the first piece is kept.
    fn take(&mut self, id: FlowId, flow: &mut Flow, pieces: &Ranges, largest_bytes: u64, vault: &mut Vault) {
        let mut is_too_large = false;
        flow.discard_with(pieces, Proof::Recorded(RECORDED), vault, |held, vault| {
            if held.is_first {
                is_too_large = u64::from(held.to_end) * u64::from(held.bytes) > largest_bytes;
            }
            let key = MessageId { flow: id, seq: held.seq };
            let is_in_memory = vault.escape_buffer.records.contains_key(&held.record);
            if (is_too_large && !held.is_first) || is_in_memory || self.pieces.contains_key(&key) {
                return vault.remove(held.record);
            }
            self.bytes += u64::from(held.bytes);
            self.pieces.insert(key, held);
        });
    }

    pub(super) fn give_up(&mut self, flow: FlowId, pieces: Range<Seq>, vault: &mut Vault) {
        let keys = MessageId { flow, seq: pieces.start }..MessageId { flow, seq: pieces.end };
        for (_, held) in self.pieces.extract_if(keys, |_, _| true) {
            self.bytes -= u64::from(held.bytes);
            vault.remove(held.record);
        }
    }

    /// A half at a time, since finding the oldest takes a look at all.
    fn give_up_older_half(&mut self, vault: &mut Vault) {
        let mut by_age: Vec<_> = self.pieces.iter().map(|(&id, held)| (held.stamp.at, id)).collect();
        by_age.sort_unstable();
        by_age.truncate(by_age.len().div_ceil(2));
        by_age.into_iter().for_each(|(_, id)| self.give_up(id.flow, id.seq..id.seq + 1, vault));
    }
}

/// The indexes of tasks whose entries were moved, or taken back with an earlier one's. A watcher may have seen those entries,
/// so every watcher is shown them, and not the ones that take their places.
pub type Requeued = BTreeMap<MessageId, u64>;

/// What has been put in doubt since this start, with its pieces counted in that order. It has no entries to follow.
#[derive(Debug, Default)]
pub struct Doubts {
    runs: VecDeque<(u64, FlowId, Range<Seq>)>,
    count: u64,
}

impl Doubts {
    pub fn add(&mut self, id: FlowId, pieces: &Ranges) {
        for range in pieces.iter() {
            self.runs.push_back((self.count, id, range.clone()));
            self.count += range.end - range.start;
        }
    }

    fn forget_settled(&mut self, flows: &BTreeMap<FlowId, Box<Flow>>) {
        self.runs.retain(|(_, id, range)| {
            flows.get(id).is_some_and(|flow| !flow.destination.in_doubt.intersection(&range.clone().into()).is_empty())
        });
    }

    /// The pieces after the first `seen`, each with the count that passes it.
    fn after(&self, seen: u64) -> impl Iterator<Item = (u64, MessageId)> {
        let at = self.runs.partition_point(|(first, _, range)| first + (range.end - range.start) <= seen);
        self.runs.range(at..).flat_map(move |&(first, flow, ref range)| {
            let pieces = range.start + seen.saturating_sub(first)..range.end;
            pieces.map(move |seq| (first + (seq - range.start) + 1, MessageId { flow, seq }))
        })
    }
}

impl Inbox {
    pub fn retained_bytes(&self) -> u64 {
        self.retained.bytes + self.log.retained_bytes()
    }

    /// Gives up the oldest of what is kept for watchers, until the rest is within `most_bytes`.
    pub fn trim_retained(&mut self, most_bytes: u64, vault: &mut Vault) {
        let most_bytes = if self.log.watchers.are_expected() { most_bytes } else { 0 };
        while self.retained_bytes() > most_bytes
            && let Some((run, item)) = self.log.forget_oldest(vault)
        {
            self.retained.give_up(run.flow, run.pieces(item..item + 1), vault);
        }
        // What is left was acknowledged by id, and lies beyond an entry that waits.
        while self.retained.bytes > most_bytes {
            self.retained.give_up_older_half(vault);
        }
    }
}

impl Destination<'_> {
    pub fn watch_inbox(&mut self, request: RequestId, watch: &Watch) -> Result<(), Refusal> {
        if !self.inbox.log.watchers.are_expected() {
            self.io.out.replan_all(self.io.flows.range(flows_to(self.io.me)).map(|(&id, _)| id));
        }
        let is_open = |id: &MessageId| self.io.is_holding(*id);
        let oldest_open = self.inbox.requeued.iter().filter(|(id, _)| is_open(id)).map(|(_, &index)| index).min();
        self.inbox.log.watch(request, watch, oldest_open, self.io.clock.now(), self.io.vault)?;
        self.show_inbox();
        Ok(())
    }

    /// Answers the watchers that have something to see, or have waited long enough.
    pub fn show_inbox(&mut self) {
        for watcher in self.inbox.log.watchers.take(self.io.vault) {
            let view = self.view_of_inbox(&watcher);
            if let Some((request, view)) = self.inbox.log.watchers.answer(watcher, view, self.io.clock.now()) {
                self.io.out.reply(request, Reply::InboxView(view));
            }
        }
    }

    /// Sets aside the bodies of `pieces`, which the owner has acknowledged.
    pub(super) fn retain_for_watchers(&mut self, id: FlowId, pieces: &Ranges) {
        if self.inbox.log.watchers.are_expected() {
            let largest_bytes = self.room().room_for_watchers() / 2;
            if let Some(flow) = self.io.flows.get_mut(&id) {
                self.inbox.retained.take(id, flow, pieces, largest_bytes, self.io.vault);
            }
        }
    }

    pub(super) fn review_watchers(&mut self) {
        let end = self.inbox.log.end();
        self.inbox.log.watchers.forget_if_gone(end, self.io.clock.now(), self.io.vault);
        self.inbox.doubts.forget_settled(self.io.flows);
        let Inbox { requeued, retained, .. } = &mut *self.inbox;
        let is_held = |id: &MessageId| self.io.flows.get(&id.flow).is_some_and(|flow| flow.held().contains(id.seq));
        requeued.retain(|id, _| is_held(id) || retained.get(id.flow, id.seq).is_some());
    }

    fn view_of_inbox(&mut self, watcher: &Watcher) -> View<Sighting> {
        let (mut view, mut bytes) = (watcher.empty_view(self.inbox.log.retained_from()), 0);
        let first = view.next.index;
        let is_listed = |(_, id): &(u64, MessageId)| {
            let flow = self.io.flows.get(&id.flow).filter(|flow| flow.destination.in_doubt.contains(id.seq));
            flow.and_then(|flow| flow.get(id.seq)).is_some_and(|held| held.is_first)
        };
        let doubts: Vec<_> = self.inbox.doubts.after(view.next.doubts).filter(is_listed).take(watcher.most).collect();
        if doubts.is_empty() {
            view.next.doubts = self.inbox.doubts.count;
        }
        let entries = self.inbox.log.synced_from(view.next.index, self.io.vault).flat_map(|(stored, items)| {
            items.map(|item| (stored.index + item + 1, stored.batch.flow, stored.batch.pieces(item..item + 1).start))
        });
        let entries = entries.map(|(next, flow, seq)| (next, MessageId { flow, seq })).take(watcher.most);
        let requeued = self.inbox.requeued.iter().map(|(&id, &index)| (index + 1, id));
        let mut entries: Vec<_> = entries.collect();
        // One is shown only with a later entry, since all before that is synced.
        let shown = view.next.index + 1..entries.last().map_or(0, |&(next, _)| next);
        entries.extend(requeued.filter(|(next, _)| shown.contains(next)));
        entries.sort_unstable();
        let entries = entries.into_iter().map(|entry| (false, entry));
        let all: Vec<_> = doubts.into_iter().map(|doubt| (true, doubt)).chain(entries).take(watcher.most).collect();
        for (in_doubt, (next, id)) in all {
            *if in_doubt { &mut view.next.doubts } else { &mut view.next.index } = next;
            let is_doubted = self.io.flows.get(&id.flow).is_some_and(|flow| flow.destination.in_doubt.contains(id.seq));
            if is_doubted && !in_doubt {
                continue;
            }
            let tally = self.inbox.ledgers.get(&id.flow).map(|ledger| &ledger.tally);
            let is_skipped = tally.is_some_and(|one| one.expired.contains(id.seq) || one.in_doubt.contains(id.seq));
            let is_acknowledged = tally.is_some_and(|one| one.delivered.contains(id.seq));
            let is_first_entry = self.inbox.requeued.get(&id).filter(|_| !in_doubt).map(|index| index + 1 == next);
            let entry = match self.delivery_of(id) {
                Some(_) if is_first_entry == Some(false) => continue,
                None if is_first_entry == Some(true) => continue,
                Some(delivery) => {
                    bytes += delivery.len.min(MAX_INLINE_BYTES);
                    Entry::Message(delivery)
                }
                None if is_skipped => Entry::Skipped(id),
                None => {
                    view.missed += 1;
                    continue;
                }
            };
            view.items.push((Sighting { entry, in_doubt, is_acknowledged }, view.next));
            if bytes >= MOST_PAGE_BYTES {
                break;
            }
        }
        view.missed += self.inbox.ahead.erased_among(first..view.next.index);
        view
    }
}
