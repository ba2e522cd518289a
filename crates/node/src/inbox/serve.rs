//! The application reads its inbox. The position that it presents is its acknowledgement.

use std::collections::BTreeMap;
use std::ops::Range;

use embermesh_bundle::{FlowId, MessageId, Ranges, Seq};

use crate::api::{Delivery, Entry, MAX_INLINE_BYTES, Read, Refusal, Reply, RequestId};
use crate::core::{Core, flows_to};
use crate::piece::pieces_in;
use crate::status::PIECE_BYTES;

const MOST_PAGE_BYTES: u64 = 2 << 20;

/// What an entry is at this moment.
enum Standing {
    Ready(Entry),
    /// Already acknowledged, by a read that ran out of room half way.
    Passed,
    /// Its lifetime may be over.
    Stale,
    Damaged,
}

impl Core {
    pub fn read_inbox(&mut self, request: RequestId, read: &Read) -> Result<(), Refusal> {
        self.room_to_acknowledge(2 * self.inbox.log.marks_bytes())?;
        let was_open = self.inbox.log.is_open();
        if read.from.is_some_and(|position| self.inbox.log.is_foreign(position)) {
            // The application is ahead of this disk, so it may have had any entry that is still here.
            self.note_loss();
            self.drop_old_parts();
            self.pass_entries(self.inbox.log.end(), Self::cast_doubt)?;
        }
        let index = self.inbox.log.present(read, &mut self.vault);
        self.pass_entries(index, Self::mark_delivered)?;
        let now = self.now();
        let unread_again = std::mem::take(&mut self.inbox.handed_out).into_keys();
        let held_back = self.flows.range(flows_to(self.me)).map(|(&id, _)| id).take_while(|_| !was_open);
        for id in unread_again.chain(held_back).collect::<Vec<_>>() {
            if let Some(flow) = self.flows.get_mut(&id).filter(|flow| flow.has_lapsed_entries) {
                flow.sweep_by(now);
            }
            self.dirty.insert(id);
        }
        if let Some(displaced) = self.inbox.log.wait(request, read, now) {
            self.reply_when_synced(displaced.request, Reply::Inbox(self.inbox.log.empty_page()));
        }
        self.serve_inbox();
        Ok(())
    }

    pub fn serve_inbox(&mut self) -> Option<()> {
        let log = &self.inbox.log;
        let most = log.waiter.as_ref()?.max_entries;
        let entries = log.readable(&self.vault)?.flat_map(|(stored, items)| {
            items.map(|item| (stored.index + item, stored.batch.flow, stored.batch.pieces(item..item + 1)))
        });
        let (mut items, mut bytes) = (Vec::new(), 0);
        for (index, id, pieces) in entries.take(most).collect::<Vec<_>>() {
            match self.standing(id, pieces.clone()) {
                Standing::Ready(entry) => {
                    if let Entry::Message(delivery) = &entry {
                        self.inbox.handed_out.entry(id).or_default().insert(pieces);
                        bytes += delivery.len.min(MAX_INLINE_BYTES);
                    }
                    items.push((entry, self.inbox.log.position(index + 1)));
                }
                Standing::Passed => {}
                Standing::Damaged if items.is_empty() && self.withdraw(id, pieces.into()) => return None,
                Standing::Stale if items.is_empty() && self.withdraw_stale(id) => return None,
                Standing::Stale | Standing::Damaged => break,
            }
            if bytes >= MOST_PAGE_BYTES {
                break;
            }
        }
        let page = self.inbox.log.page(items, self.now())?;
        self.replies.push_back((self.inbox.log.waiter.take()?.request, Reply::Inbox(page)));
        Some(())
    }

    pub fn read_body(&mut self, id: MessageId, offset: u64, max_bytes: usize) -> Result<Vec<u8>, Refusal> {
        let flow = self.flows.get(&id.flow).filter(|_| id.flow.destination == self.me);
        let is_handed_out = self.inbox.handed_out.get(&id.flow).is_some_and(|out| out.contains(id.seq));
        let readable = flow.filter(|flow| is_handed_out || flow.in_doubt.contains(id.seq));
        let first = readable.and_then(|flow| flow.get(id.seq)).filter(|held| held.is_first);
        let message = first.ok_or(Refusal::UnknownMessage)?.onward();
        let (piece_bytes, max_bytes) = (PIECE_BYTES as u64, (max_bytes as u64).min(MOST_PAGE_BYTES));
        let within = |piece: u64| message.start.saturating_add(piece).min(message.end);
        let pieces = within(offset / piece_bytes)..within(offset.saturating_add(max_bytes).div_ceil(piece_bytes));
        let (mut body, _) = self.read_pieces(id.flow, pieces).ok_or(Refusal::UnknownMessage)?;
        body.drain(..body.len().min((offset % piece_bytes) as usize));
        body.truncate(max_bytes as usize);
        Ok(body)
    }

    /// The bodies of `pieces` joined, with their message's length and hops. `None` if one is missing or damaged.
    pub(super) fn read_pieces(&mut self, id: FlowId, pieces: Range<Seq>) -> Option<(Vec<u8>, (u64, u8))> {
        let (mut body, mut about) = (Vec::new(), (0, u8::MAX));
        for seq in pieces {
            let record = self.flows.get(&id)?.get(seq)?.record;
            let Some(stored) = self.vault.get_piece(record) else {
                self.lose_to_damage(id, &(seq..seq + 1).into());
                return None;
            };
            body.extend_from_slice(stored.piece.body());
            about = (stored.piece.head.len, about.1.min(stored.piece.travel.hops));
        }
        Some((body, about))
    }

    fn standing(&mut self, id: FlowId, pieces: Range<Seq>) -> Standing {
        let message = MessageId { flow: id, seq: pieces.start };
        let is_held = self.flows.get(&id).is_some_and(|flow| flow.held.contains(message.seq));
        match self.inbox.ledgers.get(&id).map(|ledger| &ledger.tally) {
            Some(tally) if tally.in_doubt.contains(message.seq) && !is_held => {
                return Standing::Ready(Entry::Skipped(message));
            }
            Some(tally) if tally.delivered.contains(message.seq) || tally.in_doubt.contains(message.seq) => {
                return Standing::Passed;
            }
            Some(tally) if !tally.is_closed(message.seq) => {}
            _ => return Standing::Ready(Entry::Skipped(message)),
        }
        let whole = self.flows.get(&id).filter(|flow| flow.held.covers(pieces.clone()));
        let Some(&first) = whole.and_then(|flow| flow.get(message.seq)) else { return Standing::Damaged };
        if !self.is_in_time(id.class, &first) {
            return Standing::Stale;
        }
        let is_inline = pieces.end - pieces.start <= pieces_in(MAX_INLINE_BYTES);
        let Some((body, (len, hops))) =
            self.read_pieces(id, if is_inline { pieces } else { message.seq..message.seq + 1 })
        else {
            return Standing::Damaged;
        };
        let age = self.clock.least_age(first.stamp);
        Standing::Ready(Entry::Message(Delivery { id: message, len, body: is_inline.then_some(body), hops, age }))
    }

    /// Takes the entries before `index` out of the log, after `settle` has dealt with their pieces, flow by flow.
    fn pass_entries(&mut self, index: u64, settle: fn(&mut Self, FlowId, &Ranges) -> bool) -> Result<(), Refusal> {
        let mut by_flow: BTreeMap<FlowId, Ranges> = BTreeMap::new();
        for (stored, items) in self.inbox.log.unacknowledged().take_while(|(stored, _)| stored.index < index) {
            let passed = items.start..items.end.min(index - stored.index).max(items.start);
            by_flow.entry(stored.batch.flow).or_default().insert(stored.batch.pieces(passed));
        }
        for (&id, pieces) in &by_flow {
            let open = pieces.intersection(&self.ledger_mut(id).queued);
            if !settle(self, id, &open) {
                return Err(self.vault.store().limit().into());
            }
        }
        self.room_to_acknowledge(2 * self.inbox.log.marks_bytes())?;
        self.inbox.log.acknowledge(index, &mut self.vault);
        by_flow.iter().for_each(|(&id, pieces)| self.tell_acknowledged(id, pieces));
        Ok(())
    }

    fn mark_delivered(&mut self, id: FlowId, pieces: &Ranges) -> bool {
        if pieces.is_empty() {
            return true;
        }
        let messages = self.flows.get(&id).map_or(0, |flow| flow.whole_messages(pieces).count());
        if !self.vault.has_room_for(self.ledger_bytes(id, pieces.iter().len())) {
            return false;
        }
        self.counters.delivered += messages as u64;
        self.amend(id, |tally| {
            tally.delivered.add(pieces);
            tally.raise_floor(tally.floor);
        });
        true
    }
}
