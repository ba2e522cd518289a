//! The inbox as its watchers see it: every entry, acknowledged or not, and every message in doubt.
//!
//! A watch changes no message's fate. What the owner has acknowledged stays in the store for a while, and is the
//! first thing to go when room is short, so no watcher can fill the store or hold the owner up.

use embermesh_api::{Entry, MAX_INLINE_BYTES, Refusal, Reply, RequestId, Sighting, View, Watch};
use embermesh_bundle::{FlowId, MessageId, Ranges};

use super::Desk;
use super::bodies::MOST_PAGE_BYTES;
use crate::inbox::books::entry::is_urgent;
use crate::inbox::clerk::Clerk;
use crate::log::{Shown, Watcher};

impl Desk {
    pub fn watch_inbox(
        &mut self,
        clerk: &mut Clerk,
        request: RequestId,
        watch: &Watch,
        shown: Shown,
    ) -> Result<(), Refusal> {
        if !clerk.books.log.watchers.are_expected() {
            clerk.io.out.replan_all(clerk.io.flows.ending_here().map(|(&id, _)| id));
        }
        let is_open = |id: &MessageId| clerk.io.is_holding(*id);
        let oldest_open = self.requeued.iter().filter(|(id, _)| is_open(id)).map(|(_, &index)| index).min();
        clerk.books.log.watch(request, (watch, shown), oldest_open, clerk.io.clock.now(), clerk.io.vault)?;
        self.show_inbox(clerk);
        Ok(())
    }

    /// Answers the watchers that have something to see, or have waited long enough.
    pub fn show_inbox(&mut self, clerk: &mut Clerk) {
        for watcher in clerk.books.log.watchers.take(clerk.io.vault) {
            let view = self.view_of_inbox(clerk, &watcher);
            if let Some((request, view)) = clerk.books.log.watchers.answer(watcher, view, clerk.io.clock.now()) {
                clerk.io.out.reply(request, Reply::InboxView(view));
            }
        }
    }

    /// Sets aside the bodies of `pieces`, which the owner has acknowledged.
    pub fn retain_for_watchers(&mut self, clerk: &mut Clerk, id: FlowId, pieces: &Ranges) {
        if clerk.books.log.watchers.are_expected() {
            let largest_bytes = clerk.room().room_for_watchers() / 2;
            if let Some(flow) = clerk.io.flows.get_mut(&id) {
                clerk.books.retained.take(id, flow, pieces, largest_bytes, clerk.io.vault);
            }
        }
    }

    pub fn review_watchers(&mut self, clerk: &mut Clerk) {
        let end = clerk.books.log.end();
        clerk.books.log.watchers.forget_if_gone(end, clerk.io.clock.now(), clerk.io.vault);
        clerk.books.doubts.forget_settled(clerk.io.flows);

        let is_held = |id: &MessageId| clerk.io.flows.get(&id.flow).is_some_and(|flow| flow.held().contains(id.seq));
        self.requeued.retain(|id, _| is_held(id) || clerk.books.retained.get(id.flow, id.seq).is_some());
    }

    fn view_of_inbox(&mut self, clerk: &mut Clerk, watcher: &Watcher) -> View<Sighting> {
        let (mut view, mut bytes) = (watcher.empty_view(clerk.books.log.retained_from()), 0);
        let (first, log) = (view.next.index, &clerk.books.log);
        let synced = Ranges::from(first..log.synced_end(clerk.io.vault).min(log.end()).max(first));
        let shows_all = watcher.shown == Shown::All;
        let indexes = if shows_all { synced.clone() } else { synced.intersection(log.urgent()) };
        let is_listed = |(_, id): &(u64, MessageId)| {
            let flow = clerk.io.flows.get(&id.flow).filter(|flow| flow.destination.in_doubt.contains(id.seq));
            (shows_all || is_urgent(id.flow.class))
                && flow.and_then(|flow| flow.get(id.seq)).is_some_and(|held| held.is_first)
        };
        let doubts: Vec<_> = clerk.books.doubts.after(view.next.doubts).filter(is_listed).take(watcher.most).collect();
        if doubts.is_empty() {
            view.next.doubts = clerk.books.doubts.count();
        }
        let entries = log.items_at(indexes).flat_map(|(stored, items)| {
            items.map(|item| (stored.index + item + 1, stored.batch.flow, stored.batch.pieces(item..item + 1).start))
        });
        let entries = entries.map(|(next, flow, seq)| (next, MessageId { flow, seq })).take(watcher.most);
        let requeued = self.requeued.iter().map(|(&id, &index)| (index + 1, id));
        let mut entries: Vec<_> = entries.collect();
        // One is shown only with a later entry, since all before that is synced.
        let shown = view.next.index + 1..entries.last().map_or(0, |&(next, _)| next);
        entries.extend(requeued.filter(|(next, _)| shown.contains(next)));
        entries.sort_unstable();
        let entries = entries.into_iter().map(|entry| (false, entry));
        let all: Vec<_> = doubts.into_iter().map(|doubt| (true, doubt)).chain(entries).take(watcher.most).collect();
        let mut has_seen_all = all.len() < watcher.most;
        for (in_doubt, (next, id)) in all {
            *if in_doubt { &mut view.next.doubts } else { &mut view.next.index } = next;
            let is_doubted =
                clerk.io.flows.get(&id.flow).is_some_and(|flow| flow.destination.in_doubt.contains(id.seq));
            if is_doubted && !in_doubt {
                continue;
            }
            let tally = clerk.books.ledgers.get(&id.flow).map(|ledger| &ledger.tally);
            let is_skipped = tally.is_some_and(|one| one.expired.contains(id.seq) || one.in_doubt.contains(id.seq));
            let is_acknowledged = tally.is_some_and(|one| one.delivered.contains(id.seq));
            let is_first_entry = self.requeued.get(&id).filter(|_| !in_doubt).map(|index| index + 1 == next);
            let entry = match self.delivery_of(clerk, id) {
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
                has_seen_all = false;
                break;
            }
        }
        if shows_all {
            view.missed += clerk.books.ahead.erased_among(first..view.next.index);
        } else if let Some(last) = synced.last().filter(|_| has_seen_all) {
            view.next.index = last + 1;
        }
        view
    }
}
