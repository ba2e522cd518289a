//! Readings, alerts and files for this node whose seals were good until a key was revoked.
//!
//! Nobody can tell a burnt sensor's backlog from its captor's forgeries, so such a message is refused, and no ledger or
//! floor hears of it. But a copy stays here until someone drops it, or the same message comes with a seal in force. What
//! finds no room stays with whoever brought it, and comes again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range};
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, MessageId, NodeId, Ranges, Seq, Wire, wire_struct};
use embermesh_store::RECORD_OVERHEAD;

use crate::api::{MAX_INLINE_BYTES, Quarantined, Refusal};
use crate::clock::{Age, Stamp};
use crate::core::Core;
use crate::flow::Held;
use crate::inbox::largest_of;
use crate::notes::{Note, Origin, StoredPiece};
use crate::piece::Piece;
use crate::room::Footprint;
use crate::status::PIECE_BYTES;
use crate::vault::{NoteSlot, Ticket, Vault};

/// About what storing a piece adds to its sealed body.
const HEAD_BYTES: u64 = 64;
/// The most bodies in one reply.
const MOST_REPLY_BYTES: u64 = 1 << 20;
const MOST_SOURCES_NAMED: usize = 256;
const STORE_BYTES_A_DROPPED_FLOW: u64 = 32 << 10;
const MOST_DROPPED_FLOWS: u64 = 4096;
const MOST_DROPPED_RANGES: usize = 64;

/// Whether a message of this class is worth keeping when nobody can vouch for it. A task must never run then.
pub fn may_be_quarantined(class: Class) -> bool {
    matches!(class, Class::Reading | Class::Alert | Class::Bulk)
}

/// What has been dropped of one flow on purpose, so that its keeper does not bring it back. Only the latest are kept.
#[derive(Clone, Debug)]
pub struct Dropped {
    flow: FlowId,
    pieces: Ranges,
    serial: u64,
}
wire_struct!(Dropped { flow, pieces, serial });

#[derive(Default)]
pub struct Quarantine {
    /// By message, and then by piece.
    pieces: BTreeMap<(MessageId, Seq), Held>,
    messages: u64,
    all: Footprint,
    by_source: BTreeMap<NodeId, Footprint>,
    written: Ticket,
    dropped: BTreeMap<FlowId, (Dropped, NoteSlot)>,
    /// The sources of the messages that it could not take, since anything was last dropped.
    turned_away: (BTreeSet<NodeId>, NoteSlot),
}

fn footprint_of(held: &Held) -> Footprint {
    Footprint { bytes: u64::from(held.bytes) + RECORD_OVERHEAD, pieces: 1 }
}

impl Quarantine {
    pub fn messages(&self) -> u64 {
        self.messages
    }

    pub fn bytes(&self) -> u64 {
        self.all.bytes
    }

    pub fn has(&self, id: MessageId) -> bool {
        self.pieces_of(id).next().is_some()
    }

    pub fn turned_away(&self) -> Vec<NodeId> {
        self.turned_away.0.iter().copied().collect()
    }

    pub fn awaits_a_sync(&self, vault: &Vault) -> bool {
        !vault.is_synced(self.written)
    }

    /// Damage can bring an older version back, and either is true.
    pub fn recover_dropped(&mut self, dropped: Dropped, slot: NoteSlot, vault: &mut Vault) {
        self.dropped.insert(dropped.flow, (dropped, slot)).into_iter().for_each(|(_, slot)| vault.erase(slot));
    }

    pub fn recover_turned_away(&mut self, sources: Vec<NodeId>, slot: NoteSlot, vault: &mut Vault) {
        self.turned_away.0.extend(sources);
        vault.erase(std::mem::replace(&mut self.turned_away.1, slot));
    }

    /// Takes a piece that is on the disk at a start.
    pub fn recover(&mut self, flow: FlowId, held: Held, vault: &mut Vault) {
        match vault.get_piece(held.record).map(|stored| stored.piece.head.message(held.seq).start) {
            Some(first) => self.insert(MessageId { flow, seq: first }, held, vault),
            None => vault.remove(held.record),
        }
    }

    fn pieces_of(&self, id: MessageId) -> impl Iterator<Item = &Held> {
        self.pieces.range((id, 0)..=(id, Seq::MAX)).map(|(_, held)| held)
    }

    /// The messages from `start` on, each with the numbers of all its pieces.
    fn messages_from(&self, start: Bound<(MessageId, Seq)>) -> impl Iterator<Item = (MessageId, Range<Seq>)> {
        let first_from = |start| self.pieces.range((start, Bound::Unbounded)).next();
        std::iter::successors(first_from(start), move |((id, _), _)| first_from(Bound::Excluded((*id, Seq::MAX))))
            .map(|(&(id, _), held)| (id, id.seq..held.onward().end))
    }

    fn insert(&mut self, id: MessageId, held: Held, vault: &mut Vault) {
        self.remove(id, held.seq, vault);
        self.messages += u64::from(!self.has(id));
        self.pieces.insert((id, held.seq), held);
        let its_own = self.by_source.entry(id.flow.source).or_default();
        (self.all, *its_own) = (self.all + footprint_of(&held), *its_own + footprint_of(&held));
    }

    fn remove(&mut self, id: MessageId, seq: Seq, vault: &mut Vault) {
        let Some(held) = self.pieces.remove(&(id, seq)) else { return };
        vault.remove(held.record);
        self.messages -= u64::from(!self.has(id));
        let its_own = self.by_source.entry(id.flow.source).or_default();
        (self.all, *its_own) = (self.all - footprint_of(&held), *its_own - footprint_of(&held));
    }

    fn remove_message(&mut self, id: MessageId, vault: &mut Vault) {
        let pieces: Vec<Seq> = self.pieces_of(id).map(|held| held.seq).collect();
        pieces.into_iter().for_each(|seq| self.remove(id, seq, vault));
    }

    fn turn_away(&mut self, source: NodeId, vault: &mut Vault) {
        let (sources, slot) = &mut self.turned_away;
        if sources.len() < MOST_SOURCES_NAMED && sources.insert(source) {
            tracing::warn!(%source, "the quarantine cannot take a message; its holder will offer it again");
            let note = Note::TurnedAway(sources.iter().copied().collect());
            if vault.can_note(note.to_bytes().len()) {
                vault.rewrite(slot, &note);
                self.written = vault.sync();
            }
        }
    }

    /// Dropping is what frees a full store, so it does not wait for room for this. They may then come back.
    fn note_dropped(&mut self, flow: FlowId, pieces: &Ranges, vault: &mut Vault) {
        let serial = self.dropped.values().map(|(one, _)| one.serial + 1).max().unwrap_or(0);
        let none = Dropped { flow, pieces: Ranges::default(), serial };
        let (dropped, slot) = self.dropped.entry(flow).or_insert((none, NoteSlot::default()));
        dropped.pieces.add(pieces);
        let excess = dropped.pieces.iter().len().saturating_sub(MOST_DROPPED_RANGES);
        dropped.pieces.split_lowest(excess);
        dropped.serial = serial;
        if vault.can_note(dropped.to_bytes().len()) {
            vault.rewrite(slot, &Note::Dropped(dropped.clone()));
        }
        let most = (vault.store().capacity_bytes() / STORE_BYTES_A_DROPPED_FLOW).clamp(1, MOST_DROPPED_FLOWS);
        let oldest = self.dropped.values().map(|(one, _)| (one.serial, one.flow)).min();
        if let Some((_, flow)) = oldest.filter(|_| self.dropped.len() as u64 > most) {
            self.dropped.remove(&flow).into_iter().for_each(|(_, slot)| vault.erase(slot));
        }
    }
}

impl Core {
    /// If a piece that has arrived belongs in the quarantine, returns whether its giver may let it go.
    pub fn quarantine_arrival(&mut self, flow: FlowId, piece: &Piece, age: Age) -> Option<bool> {
        if age.least >= piece.head.lifetime_ms.into() || !self.is_for_quarantine(flow, piece) {
            return None;
        }
        self.counters.rejected += 1;
        Some(self.quarantine(flow, piece.clone(), self.clock.stamp(age), None))
    }

    fn is_for_quarantine(&mut self, flow: FlowId, piece: &Piece) -> bool {
        flow.destination == self.me
            && may_be_quarantined(flow.class)
            && piece.head.len <= largest_of(flow.class)
            && piece.head.is_understood()
            && self.keyring.was_genuine_until_revoked(&flow, piece)
    }

    /// Keeps a copy of the piece, or returns false if it is turned away. One that is `in_inbox` takes no new room and
    /// may have no other holder, so no share limits it.
    fn quarantine(&mut self, flow: FlowId, piece: Piece, stamp: Stamp, in_inbox: Option<Held>) -> bool {
        let (message, quarantine) = (piece.head.message(piece.seq), &mut self.decrees.quarantine);
        let id = MessageId { flow, seq: message.start };
        if quarantine.dropped.get(&flow).is_some_and(|(dropped, _)| dropped.pieces.contains(id.seq)) {
            return true;
        }
        if let Some(known) = quarantine.pieces.get(&(id, piece.seq)).and_then(|held| self.vault.get_piece(held.record))
        {
            let is_same = known.piece.body() == piece.body();
            if !is_same {
                // One of the two is a forgery.
                quarantine.turn_away(flow.source, &mut self.vault);
            }
            return is_same;
        }
        // A message that cannot fit whole is not begun.
        let pieces = if quarantine.has(id) { 1 } else { message.end - message.start };
        let more = Footprint { bytes: pieces * (piece.sealed.len() as u64 + HEAD_BYTES), pieces };
        let (all, its_own) = (quarantine.all, quarantine.by_source.get(&flow.source).copied().unwrap_or_default());
        let fits = in_inbox.is_some()
            || (self.room().is_within_quarantine_share(all, its_own, more)
                && self.room().may_grow_quarantine(more.bytes));
        let stored = StoredPiece { flow, stamp, origin: Origin::Quarantined, piece };
        let quarantine = &mut self.decrees.quarantine;
        let copy = fits.then(|| self.vault.put_quarantined(&stored).ok()).flatten();
        // With no room for a copy, the inbox's record serves. The next start finds its seal revoked, and moves it again.
        let original = in_inbox.filter(|_| !self.vault.escape_buffer.pieces_of(flow).contains(stored.piece.seq));
        let Some(held) = copy.map(|(record, bytes)| Held::new(&stored, record, bytes)).or(original) else {
            quarantine.turn_away(flow.source, &mut self.vault);
            return false;
        };
        quarantine.insert(id, held, &mut self.vault);
        quarantine.written = self.vault.sync();
        true
    }

    /// Keeps pieces that a revocation is about to take out of the inbox. Returns those whose very records it has taken over.
    pub(super) fn quarantine_stored(&mut self, flow: FlowId, pieces: &Ranges) -> Ranges {
        let mut taken_over = Ranges::default();
        for held in self.flows[&flow].among(pieces).copied().collect::<Vec<_>>() {
            if let Some(StoredPiece { piece: Piece { seq, head, travel, sealed }, .. }) =
                self.vault.get_piece(held.record)
            {
                let (id, sealed) = (MessageId { flow, seq: head.message(seq).start }, &sealed.to_vec());
                self.quarantine(flow, Piece { seq, head, travel, sealed }, held.stamp, Some(held));
                if self.decrees.quarantine.pieces.get(&(id, seq)).is_some_and(|kept| kept.record == held.record) {
                    taken_over.insert_one(seq);
                }
            }
        }
        taken_over
    }

    /// Lets go of the messages that have come again with seals in force, or that the application has had.
    pub fn review_quarantine(&mut self, flow: FlowId) {
        let quarantine = &mut self.decrees.quarantine;
        if quarantine.by_source.get(&flow.source).is_none_or(|its_own| its_own.pieces == 0) {
            return;
        }
        let mut genuine = self.flows.get(&flow).map(|one| one.held().clone()).unwrap_or_default();
        self.inbox.ledgers().get(&flow).into_iter().for_each(|ledger| genuine.add(&ledger.tally.delivered));
        for range in genuine.iter() {
            let from_there = quarantine.messages_from(Bound::Included((MessageId { flow, seq: range.start }, 0)));
            let within = from_there.take_while(|(id, pieces)| id.flow == flow && pieces.end <= range.end);
            for (id, _) in within.collect::<Vec<_>>() {
                quarantine.remove_message(id, &mut self.vault);
            }
        }
    }

    /// The first so many whose ids come `after` that one.
    pub fn list_quarantine(&mut self, after: Option<MessageId>, max_entries: usize) -> Vec<Quarantined> {
        let mut start = after.map_or(Bound::Unbounded, |id| Bound::Excluded((id, Seq::MAX)));
        let (mut page, mut bytes) = (Vec::new(), 0);
        while page.len() < max_entries && bytes < MOST_REPLY_BYTES {
            let Some((id, pieces)) = self.decrees.quarantine.messages_from(start).next() else { break };
            start = Bound::Excluded((id, Seq::MAX));
            let Some((len, stamp)) = self.length_and_stamp(id) else { continue };
            let body = (len <= MAX_INLINE_BYTES).then(|| self.read_quarantined(id, 0, len as usize).ok()).flatten();
            bytes += body.as_ref().map_or(0, |body| body.len() as u64);
            let is_whole = pieces.into_iter().all(|seq| self.piece_of_quarantined(id, seq).is_some());
            page.push(Quarantined { id, len, is_whole, body, age: Duration::from_millis(self.clock.age(stamp).most) });
        }
        page
    }

    /// Refuses if a piece of that part has not come.
    pub fn read_quarantined(&mut self, id: MessageId, offset: u64, max_bytes: usize) -> Result<Vec<u8>, Refusal> {
        let (len, _) = self.length_and_stamp(id).ok_or(Refusal::UnknownMessage)?;
        let (offset, piece_bytes) = (offset.min(len), PIECE_BYTES as u64);
        let end = len.min(offset + (max_bytes as u64).min(MOST_REPLY_BYTES));
        let mut body = Vec::new();
        for seq in id.seq + offset / piece_bytes..id.seq + end.div_ceil(piece_bytes) {
            let held = self.piece_of_quarantined(id, seq).ok_or(Refusal::UnknownMessage)?;
            match self.vault.get_piece(held.record) {
                Some(stored) if stored.piece.head.len == len => body.extend_from_slice(stored.piece.body()),
                _ => {
                    // It is damaged, or from another message under this id. Its keeper can fill the place again.
                    self.decrees.quarantine.remove(id, seq, &mut self.vault);
                    return Err(Refusal::UnknownMessage);
                }
            }
        }
        body.drain(..body.len().min((offset % piece_bytes) as usize));
        body.truncate((end - offset) as usize);
        Ok(body)
    }

    /// Ids that are not there are passed over, so that the call can be repeated.
    pub fn drop_quarantined(&mut self, ids: &[MessageId]) {
        let (quarantine, mut by_flow) = (&mut self.decrees.quarantine, BTreeMap::<FlowId, Ranges>::new());
        for &id in ids {
            let Some(end) = quarantine.pieces_of(id).next().map(|held| held.onward().end) else { continue };
            quarantine.remove_message(id, &mut self.vault);
            by_flow.entry(id.flow).or_default().insert(id.seq..end);
        }
        by_flow.iter().for_each(|(&flow, pieces)| quarantine.note_dropped(flow, pieces, &mut self.vault));
        self.vault.erase(std::mem::take(&mut quarantine.turned_away).1);
    }

    /// From the first of its pieces that can be read. A damaged one makes way for its keeper's copy.
    fn length_and_stamp(&mut self, id: MessageId) -> Option<(u64, Stamp)> {
        loop {
            let held = *self.decrees.quarantine.pieces_of(id).next()?;
            match self.vault.get_piece(held.record) {
                Some(stored) => return Some((stored.piece.head.len, held.stamp)),
                None => self.decrees.quarantine.remove(id, held.seq, &mut self.vault),
            }
        }
    }

    /// Part of a large message may have come with seals in force, and is then not sent again.
    fn piece_of_quarantined(&self, id: MessageId, seq: Seq) -> Option<Held> {
        self.decrees.quarantine.pieces.get(&(id, seq)).or_else(|| self.flows.get(&id.flow)?.get(seq)).copied()
    }
}
