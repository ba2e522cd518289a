//! Readings, alerts and files for this node whose seals were good until a key was revoked.
//!
//! Nobody can tell a burnt sensor's backlog from its captor's forgeries, so such a message is refused, and no ledger or
//! floor hears of it. But a copy stays here until someone drops it, or the same message comes with a seal in force. What
//! finds no room stays with whoever brought it, and comes again.

mod dropped;
mod versions;

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use embermesh_api::{MAX_INLINE_BYTES, QuarantineName, Quarantined, Refusal};
use embermesh_bundle::{FlowId, MessageId, NodeId, PIECE_BYTES, Ranges, Seq, Wire, wire_struct};
use embermesh_clock::{Age, Stamp};
use embermesh_spread::Layout;
use embermesh_trust::FlowKey;
use embermesh_vault::{Note, NoteSlot, Origin, StoredPiece, Ticket, Vault};
use embermesh_wire::object::Content;
use embermesh_wire::piece::{Piece, messages_of};

use self::dropped::DroppedPieces;
use self::versions::{Alleged, PieceDigest, Rival, Versions};
use super::Warden;
use crate::flow::{Flows, Held};
use crate::inbox::largest_of;
use crate::objects::is_whole;
use crate::relay::seals::may_be_quarantined;
use crate::room::Footprint;

pub use self::dropped::Dropped;

/// About what storing a piece adds to its sealed body.
const HEAD_BYTES: u64 = 64;
/// The most bodies in one reply.
const MOST_REPLY_BYTES: u64 = 1 << 20;
const MOST_SOURCES_NAMED: usize = 256;
const MOST_VERSIONS: usize = 16;

/// The sources of messages that the quarantine could not take.
#[derive(Clone, Debug)]
pub struct TurnedAwayNote(pub Vec<NodeId>);
wire_struct!(TurnedAwayNote { 0 });

impl Note for TurnedAwayNote {
    const TAG: u8 = 132;
}

/// Where a dropped piece is remembered. A large message has one place for each of its pieces, so that only its latest
/// dropped version counts. Otherwise two forgeries could between them cover every piece of the real one.
fn place_of(message: Alleged, seq: Seq, digest: PieceDigest) -> PieceDigest {
    if message.is_one_piece() { digest } else { message.digest(seq, &[]) }
}

fn identify(flow: FlowId, held: Held, vault: &mut Vault) -> Option<(Alleged, PieceDigest)> {
    let stored = vault.get_piece(held.record)?;
    Alleged::by(flow, &stored.piece).map(|(message, body)| (message, message.digest(held.seq, &body)))
}

#[derive(Default)]
pub struct Quarantine {
    versions: Versions,
    written: Ticket,
    dropped: DroppedPieces,
    /// The sources of the messages that it could not take, since anything was last dropped.
    turned_away: (BTreeSet<NodeId>, NoteSlot),
}

impl Quarantine {
    pub fn messages(&self) -> u64 {
        self.versions.count()
    }

    pub fn bytes(&self) -> u64 {
        self.versions.footprint().bytes
    }

    pub fn has(&self, id: MessageId) -> bool {
        self.versions.of(id).next().is_some()
    }

    pub fn turned_away(&self) -> Vec<NodeId> {
        self.turned_away.0.iter().copied().collect()
    }

    pub fn awaits_a_sync(&self, vault: &Vault) -> bool {
        !vault.is_synced(self.written)
    }

    pub fn recover_dropped(&mut self, dropped: Dropped, slot: NoteSlot, vault: &mut Vault) {
        self.dropped.insert(dropped, slot, vault);
    }

    pub fn recover_turned_away(&mut self, sources: Vec<NodeId>, slot: NoteSlot, vault: &mut Vault) {
        self.turned_away.0.extend(sources);
        vault.erase(std::mem::replace(&mut self.turned_away.1, slot));
    }

    /// Takes a piece that is on the disk at a start.
    pub fn recover(&mut self, flow: FlowId, held: Held, vault: &mut Vault) {
        let found = identify(flow, held, vault);
        match found.filter(|&(message, digest)| !self.holds(message, held.seq, digest)) {
            Some((message, digest)) => self.versions.insert(message, Rival { digest, held }, vault),
            None => vault.remove(held.record),
        }
    }

    /// A start gives the flows the records that they shared with the quarantine. Call it before they can drop any.
    pub fn recover_shared(&mut self, flows: &Flows, vault: &mut Vault) {
        let large = vault.quarantined.keys().flat_map(|&id| self.versions.messages_of(id));
        for message in large.collect::<Vec<_>>() {
            let Some(flow) = flows.get(&message.id.flow) else { continue };
            flow.among(&message.pieces().into()).for_each(|&held| self.fill_gap(message, held, vault));
        }
    }

    /// Shares a flow's piece, so that the message stays whole if the rest of its new copy never comes.
    fn fill_gap(&mut self, message: Alleged, held: Held, vault: &mut Vault) {
        if self.versions.rivals(message, held.seq).is_empty()
            && let Some((alleged, digest)) = identify(message.id.flow, held, vault)
            && alleged == message
        {
            self.versions.insert(message, Rival { digest, held }, vault);
            vault.share(message.id, &held);
        }
    }

    fn holds(&self, message: Alleged, seq: Seq, digest: PieceDigest) -> bool {
        self.versions.rivals(message, seq).iter().any(|rival| rival.digest == digest)
    }

    fn named(&self, name: QuarantineName) -> Option<(Alleged, usize)> {
        self.versions.of(name.id).find(|&(message, rank)| self.versions.digest(message, rank) == name.digest)
    }

    fn turn_away(&mut self, source: NodeId, vault: &mut Vault) {
        let (sources, slot) = &mut self.turned_away;
        if sources.len() < MOST_SOURCES_NAMED && sources.insert(source) {
            tracing::warn!(%source, "the quarantine cannot take a message; its holder will offer it again");
            let note = TurnedAwayNote(sources.iter().copied().collect());
            if let Ok(permit) = vault.permit_to_note(note.to_bytes().len()) {
                vault.rewrite_note(&permit, slot, &note);
                self.written = vault.sync();
            }
        }
    }
}

impl Warden<'_> {
    /// If a piece that has arrived belongs in the quarantine, returns whether its giver may let it go.
    pub fn quarantine_arrival(&mut self, flow: FlowId, piece: &Piece, age: Age) -> Option<bool> {
        if age.least >= piece.head.lifetime_ms.into() || !self.is_for_quarantine(flow, piece) {
            return None;
        }
        self.common.counters.under_revoked_keys += 1;
        Some(self.quarantine(flow, piece.clone(), self.common.clock.stamp(age), None))
    }

    fn is_for_quarantine(&mut self, flow: FlowId, piece: &Piece) -> bool {
        self.common.keyring.is_for_me(flow)
            && may_be_quarantined(flow.class, piece.head.port())
            && piece.head.len <= largest_of(flow.class)
            && piece.head.is_understood()
            && self.common.keyring.was_genuine_until_revoked(&flow, piece)
    }

    /// Keeps a copy of the piece, or returns false if it is turned away. One that is `in_inbox` takes no new room and
    /// may have no other holder, so no share limits it.
    fn quarantine(&mut self, flow: FlowId, piece: Piece, stamp: Stamp, in_inbox: Option<Held>) -> bool {
        // What does not unpack is of no use to anybody.
        let Some((message, body)) = Alleged::by(flow, &piece) else { return true };
        let (seq, quarantine) = (piece.seq, &self.quarantine);
        let (digest, versions) = (message.digest(seq, &body), &quarantine.versions);
        if quarantine.holds(message, seq, digest) {
            return true;
        }
        let has_begun = versions.has_begun(message);
        if quarantine.dropped.has(place_of(message, seq, digest), digest) {
            if message.is_one_piece() {
                return true;
            }
            // The rest of its message may differ from what was dropped, so its holder keeps it until that shows.
            if !has_begun && in_inbox.is_none() {
                return false;
            }
        }
        // A message that cannot fit whole is not begun. A last or a packed piece says nothing of the others' sizes.
        let pieces = if has_begun { 1 } else { message.pieces().count() as u64 };
        let body_bytes = if pieces == 1 { piece.body().len() as u64 } else { message.len };
        let more = Footprint { bytes: body_bytes + pieces * (piece.seal().len() as u64 + HEAD_BYTES), pieces };
        let (all, mut its_own) = (versions.footprint(), versions.footprint_of(flow.source));
        // What comes again must leave half of its source's room to the rest of the backlog.
        if !has_begun && quarantine.dropped.may_have_forgotten(message.id) {
            its_own = its_own + its_own + its_own;
        }
        let its_version = (message, versions.rivals(message, seq).len());
        let other_versions = versions.of(message.id).filter(|&version| version != its_version).count();
        let fits = in_inbox.is_some()
            || (other_versions < MOST_VERSIONS
                && self.room().is_within_quarantine_share(all, its_own, more)
                && self.room().may_grow_quarantine(more.bytes));
        let stored = StoredPiece { flow, stamp, origin: Origin::Quarantined, piece };
        let quarantine = &mut *self.quarantine;
        let copy = fits.then(|| self.common.vault.put_quarantined(&stored).ok()).flatten();
        // With no room for a copy, the inbox's record serves. The next start finds its seal revoked, and moves it again.
        let original = in_inbox.filter(|_| !self.common.vault.escape_buffer.pieces_of(flow).contains(stored.piece.seq));
        let Some(held) = copy.map(|(record, bytes)| Held::new(&stored, record, bytes)).or(original) else {
            quarantine.turn_away(flow.source, &mut self.common.vault);
            return false;
        };
        quarantine.versions.insert(message, Rival { digest, held }, &mut self.common.vault);
        if copy.is_none() {
            self.common.vault.share(message.id, &held);
        }
        quarantine.written = self.common.vault.sync();
        true
    }

    /// Keeps pieces that a revocation is about to take out of the inbox.
    pub(super) fn quarantine_stored(&mut self, flow: FlowId, pieces: &Ranges) {
        for held in self.common.flows[&flow].among(pieces).copied().collect::<Vec<_>>() {
            if let Some(StoredPiece { piece: Piece { seq, head, travel, coding, sealed }, .. }) =
                self.common.vault.get_piece(held.record)
            {
                let copy = sealed.to_vec();
                let piece = Piece { seq, head, travel, coding, sealed: &copy };
                self.quarantine(flow, piece, held.stamp, Some(held));
            }
        }
    }

    /// Lets go of the messages that have come again with seals in force, or that the application has had.
    pub fn review_quarantine(&mut self, flow: FlowId) {
        let versions = &mut self.quarantine.versions;
        if versions.footprint_of(flow.source).pieces == 0 {
            return;
        }
        let mut genuine = self.common.flows.get(&flow).map(|one| one.held().clone()).unwrap_or_default();
        self.inbox.ledgers().get(&flow).into_iter().for_each(|ledger| genuine.add(&ledger.tally.delivered));
        for range in genuine.iter() {
            let begun = (versions.from(MessageId { flow, seq: range.start }).map(|(message, _)| message))
                .take_while(|message| message.id.flow == flow && message.id.seq < range.end);
            for message in begun.filter(|message| message.pieces().end <= range.end).collect::<Vec<_>>() {
                versions.remove_version(message, 0, &mut self.common.vault);
            }
        }
        if !self.room().may_grow_quarantine(0) {
            self.make_way_for_new_seals(flow);
        }
    }

    /// A large message may not fit twice, so it is replaced piece by piece.
    fn make_way_for_new_seals(&mut self, id: FlowId) {
        let (quarantine, vault) = (&mut *self.quarantine, &mut self.common.vault);
        let Some(flow) = self.common.flows.get(&id) else { return };
        let stored = flow.held().without(flow.damaged()).without(&vault.escape_buffer.pieces_of(id));
        let twice = vault.quarantined.range(messages_of(id)).map(|(&id, old)| (id, old.intersection(&stored)));
        for (id, pieces) in twice.filter(|(_, pieces)| !pieces.is_empty()).collect::<Vec<_>>() {
            for message in quarantine.versions.messages_of(id) {
                quarantine.versions.remove_among(message, &pieces, vault);
                flow.among(&pieces).for_each(|&held| quarantine.fill_gap(message, held, vault));
            }
            // Only a commit gives the room back.
            vault.sync();
        }
    }

    /// The first so many whose ids come `after` that one, and any other versions of the last.
    pub fn list_quarantine(&mut self, mut after: Option<MessageId>, max_entries: usize) -> Vec<Quarantined> {
        let (mut page, mut bytes) = (Vec::new(), 0);
        while page.len() < max_entries && bytes < MOST_REPLY_BYTES {
            let versions = &self.quarantine.versions;
            let Some(id) = versions.id_after(after) else { break };
            after = Some(id);
            let described: Vec<_> = versions.of(id).map(|version| self.describe_quarantined(version)).collect();
            for mut one in described {
                if one.len <= MAX_INLINE_BYTES {
                    one.body = self.read_quarantined(one.name, 0, one.len as usize).ok();
                    one.is_whole = one.body.is_some();
                    bytes += one.len;
                }
                page.push(one);
            }
        }
        page
    }

    fn describe_quarantined(&self, (message, rank): (Alleged, usize)) -> Quarantined {
        let versions = &self.quarantine.versions;
        let age_ms = versions.pieces(message, rank).map(|rival| self.common.clock.age(rival.held.stamp).most).max();
        let object = self.object_of(message, rank);
        Quarantined {
            name: QuarantineName { id: message.id, digest: versions.digest(message, rank) },
            len: object.map_or(message.len, |content| content.len),
            is_whole: message.pieces().all(|seq| self.piece_of_quarantined(message, rank, seq).is_some())
                && object.is_none_or(|content| is_whole(&self.common.vault.objects, content)),
            body: None,
            age: Duration::from_millis(age_ms.unwrap_or(0)),
        }
    }

    /// The group's file that a version stands for, if it is a stub.
    fn object_of(&self, message: Alleged, rank: usize) -> Option<Content> {
        let first = self.piece_of_quarantined(message, rank, message.id.seq)?;
        Some(self.common.vault.objects.stub_in(first.record)?.content)
    }

    /// Refuses if a piece of that part has not come.
    pub fn read_quarantined(
        &mut self,
        name: QuarantineName,
        offset: u64,
        max_bytes: usize,
    ) -> Result<Vec<u8>, Refusal> {
        let (message, rank) = self.quarantine.named(name).ok_or(Refusal::UnknownMessage)?;
        let wanted = offset..offset.saturating_add((max_bytes as u64).min(MOST_REPLY_BYTES));
        let Some(content) = self.object_of(message, rank) else { return self.read_version(message, rank, wanted) };
        let key = FlowKey::from_bytes(&self.read_version(message, rank, 0..PIECE_BYTES as u64)?).ok();
        let key = key.filter(|_| is_whole(&self.common.vault.objects, content));
        let read = |part| self.common.vault.get_part(content, part);
        key.and_then(|key| Layout::of(content).open(&key, wanted, read)).ok_or(Refusal::UnknownMessage)
    }

    fn read_version(&mut self, message: Alleged, rank: usize, wanted: Range<u64>) -> Result<Vec<u8>, Refusal> {
        let (Alleged { id, len }, piece_bytes) = (message, PIECE_BYTES as u64);
        let (offset, end) = (wanted.start.min(len), wanted.end.min(len));
        let mut body = Vec::new();
        for seq in id.seq + offset / piece_bytes..id.seq + end.div_ceil(piece_bytes) {
            let held = self.piece_of_quarantined(message, rank, seq).ok_or(Refusal::UnknownMessage)?;
            let stored = self.common.vault.get_piece(held.record);
            match stored.as_ref().and_then(|stored| Alleged::by(id.flow, &stored.piece)) {
                Some((alleged, plain)) if alleged == message => body.extend_from_slice(&plain),
                _ => {
                    // A damaged piece makes way for its keeper's copy.
                    self.quarantine.versions.remove(message, held, &mut self.common.vault);
                    return Err(Refusal::UnknownMessage);
                }
            }
        }
        body.drain(..body.len().min((offset % piece_bytes) as usize));
        body.truncate((end - offset) as usize);
        Ok(body)
    }

    /// Names that are not there are passed over, so that the call can be repeated.
    pub fn drop_quarantined(&mut self, names: &[QuarantineName]) {
        let mut dropped = Vec::new();
        for &name in names {
            let Some((message, rank)) = self.quarantine.named(name) else { continue };
            let is_whole = self.describe_quarantined((message, rank)).is_whole;
            let versions = &mut self.quarantine.versions;
            // A part may belong to another version too.
            if is_whole {
                let remembered = |one: &Rival| (name.id, (place_of(message, one.held.seq, one.digest), one.digest));
                dropped.extend(versions.pieces(message, rank).map(remembered));
            }
            versions.remove_version(message, rank, &mut self.common.vault);
        }
        let quarantine = &mut *self.quarantine;
        quarantine.dropped.add(&dropped, &mut self.common.vault);
        self.common.vault.erase(std::mem::take(&mut quarantine.turned_away).1);
    }

    /// Part of a large message may have come with seals in force. That part is real, and is not sent again.
    fn piece_of_quarantined(&self, message: Alleged, rank: usize, seq: Seq) -> Option<Held> {
        let genuine = self.common.flows.get(&message.id.flow).and_then(|flow| flow.get(seq));
        let quarantined = self.quarantine.versions.piece(message, rank, seq).map(|rival| &rival.held);
        genuine.filter(|held| held.onward().end == message.pieces().end).or(quarantined).copied()
    }
}
