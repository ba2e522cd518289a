//! What a node holds of one flow, and where each piece stands with each neighbour.
//!
//! A piece is *active* when it is up to this node to move it. It stops being so while a neighbour in earshot
//! answers for it, and becomes so again when that neighbour is lost. So each connected chain of holders has
//! exactly one that acts, and a break is mended by the node next to it.

mod dealing;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Ranges, Seq};
use embermesh_store::RecordId;

use crate::clock::Stamp;
use crate::fleeting::Fleeting;
use crate::notes::{Origin, StoredPiece};
use crate::piece::{NO_SHARE, Retried};
use crate::relay::{Enquiry, Stall, Vigil};
use crate::vault::{Ticket, Twins, Vault};
use crate::wire::Purpose;

pub use dealing::Dealing;

/// The index entry of one stored piece.
#[derive(Clone, Copy, Debug)]
pub struct Held {
    pub seq: Seq,
    pub stamp: Stamp,
    pub record: RecordId,
    pub lifetime_ms: u32,
    /// Pieces from this one to the end of its message.
    pub to_end: u32,
    pub bytes: u16,
    pub is_first: bool,
    pub retried: Retried,
    pub origin: Origin,
    pub depth: u8,
    pub mirrors: u8,
}

impl Held {
    pub fn new(stored: &StoredPiece, record: RecordId, bytes: usize) -> Self {
        let piece = &stored.piece;
        let message = piece.head.message(piece.seq);
        Self {
            seq: piece.seq,
            stamp: stored.stamp,
            record,
            lifetime_ms: piece.head.lifetime_ms,
            to_end: (message.end - piece.seq) as u32,
            bytes: bytes as u16,
            is_first: piece.seq == message.start,
            retried: Retried::of(piece.head.retry),
            origin: stored.origin,
            depth: piece.travel.depth,
            mirrors: piece.travel.mirrors,
        }
    }

    /// This piece and the rest of its message.
    pub fn onward(&self) -> Range<Seq> {
        self.seq..self.seq + u64::from(self.to_end)
    }
}

/// Pieces of which something was found to be true, and when.
#[derive(Debug, Default)]
pub struct Finding {
    pub pieces: Ranges,
    pub at: Instant,
}

/// A mirror partner that is out of earshot.
#[derive(Debug)]
pub struct Absence {
    pub peer: NodeId,
    pub pieces: Ranges,
    /// When to stop waiting for it and find another.
    pub until: Instant,
}

#[derive(Debug, Default)]
pub struct Flow {
    /// In order of sequence number.
    pieces: VecDeque<Held>,
    pub held: Ranges,
    pub bytes: u64,
    /// This node is their custodian.
    pub custody: Ranges,
    /// This node is their source or a mirror, and keeps them until they are settled.
    pub kept: Ranges,
    /// The part of `kept` that may still be given a new mirror.
    pub repairable: Ranges,
    /// Accepted here and not yet synced.
    pub embargoed: Ranges,
    /// Their destination has them in doubt.
    pub in_doubt: Ranges,
    /// Their records are unreadable or disputed, and a neighbour may yet replace them.
    pub damaged: Ranges,
    /// Their source has raised `overdue`.
    pub overdue: Ranges,
    /// Too old by the wall clocks, which may yet be put right. They are kept, but their chain is not checked.
    pub withheld: Ranges,
    /// They came by the only copy in motion, and have gone nowhere since.
    pub unshared: Ranges,
    /// Young readings, which go ahead of any backlog.
    pub fresh: Ranges,
    /// A hub left these on this sensor, for another to collect.
    pub stowed: Ranges,
    /// Known to be still wanted since the present route appeared.
    pub vetted: Ranges,
    /// A go-ahead for these has just passed, so nobody else is sending them.
    pub cleared: Fleeting,
    pub asked: Option<Enquiry>,
    /// At the depth limit, which rises with age.
    pub spent: Finding,
    /// The part of `spent` that has no share of the copies at all.
    pub shareless: Ranges,
    /// The destination signed for these, unread or refused.
    pub attested: Finding,
    /// The part of a file that is attested, and so is sent nowhere until that is due to be checked again.
    pub landed: Ranges,
    pub stall: Option<Stall>,
    pub vigil: Option<Box<Vigil>>,
    /// Since when offers have been put off for another neighbour's, with nothing arriving.
    pub put_off_since: Option<Instant>,
    /// This node's seals have been refused, so it seals each piece afresh with the keys that it has now.
    pub reseals: bool,
    pub dealings: Vec<Dealing>,
    pub absences: Vec<Absence>,
    pub keeping: Twins,
    /// Covers everything stored for this flow so far.
    pub written: Ticket,
    pub sweep_at: Option<Instant>,
    /// The last sweep had to leave expired entries, because the inbox had not been read.
    pub has_lapsed_entries: bool,
    pub lingers_until: Option<Instant>,
    pub alarm: Option<Instant>,
}

impl Flow {
    /// A flow of `pieces`, which are in order, all owed, and all at their depth limit.
    pub fn recovered(pieces: Vec<Held>, now: Instant) -> Self {
        let held: Ranges = pieces.iter().map(|held| held.seq).collect();
        Self {
            bytes: pieces.iter().map(|held| u64::from(held.bytes)).sum(),
            shareless: pieces.iter().filter(|held| held.depth == NO_SHARE).map(|held| held.seq).collect(),
            pieces: pieces.into(),
            custody: held.clone(),
            spent: Finding { pieces: held.clone(), at: Instant::ZERO },
            held,
            sweep_at: Some(now),
            ..Self::default()
        }
    }

    /// Becomes a keeper of everything here, with at least one repair in hand.
    pub fn keep_all(&mut self) {
        (self.kept, self.repairable) = (self.held.clone(), self.held.clone());
    }

    pub fn get(&self, seq: Seq) -> Option<&Held> {
        self.pieces.get(self.index_of(seq)).filter(|held| held.seq == seq)
    }

    pub fn get_mut(&mut self, seq: Seq) -> Option<&mut Held> {
        let index = self.index_of(seq);
        self.pieces.get_mut(index).filter(|held| held.seq == seq)
    }

    pub fn piece_count(&self) -> usize {
        self.pieces.len()
    }

    pub fn all(&self) -> impl DoubleEndedIterator<Item = &Held> {
        self.pieces.iter()
    }

    /// The pieces of `set` that are here, lowest first.
    pub fn among<'a>(&'a self, set: &'a Ranges) -> impl DoubleEndedIterator<Item = &'a Held> {
        set.iter().flat_map(|range| self.pieces.range(self.indexes_of(range)))
    }

    pub fn for_each_among(&mut self, set: &Ranges, mut change: impl FnMut(&mut Held)) {
        for range in set.iter() {
            self.pieces.range_mut(self.indexes_of(range)).for_each(&mut change);
        }
    }

    /// An estimate that takes no scan, since the pieces of a flow are mostly alike.
    pub fn bytes_of(&self, set: &Ranges) -> u64 {
        set.count().saturating_mul(self.bytes) / self.pieces.len().max(1) as u64
    }

    pub fn insert(&mut self, held: Held) {
        self.pieces.insert(self.index_of(held.seq), held);
        self.held.insert_one(held.seq);
        self.bytes += u64::from(held.bytes);
    }

    /// Puts a new copy in the place of a damaged one, and returns the old record.
    pub fn mend(&mut self, new: Held) -> Option<RecordId> {
        let place = self.get_mut(new.seq)?;
        let old = std::mem::replace(place, Held { depth: place.depth, mirrors: place.mirrors, ..new });
        self.bytes = self.bytes + u64::from(new.bytes) - u64::from(old.bytes);
        self.damaged.remove(new.seq..new.seq + 1);
        Some(old.record)
    }

    /// Records how much of a share of the copies piece `seq` now has.
    pub fn note_share(&mut self, seq: Seq, depth: u8, may_split: bool) {
        if !may_split {
            self.spent.pieces.insert_one(seq);
        }
        if depth == NO_SHARE {
            self.shareless.insert_one(seq);
        }
    }

    /// Deletes pieces, but remembers what neighbours have to do with them.
    pub fn discard(&mut self, pieces: &Ranges, vault: &mut Vault) {
        self.discard_with(pieces, vault, |held, vault| vault.remove(held.record));
    }

    /// The same, but each piece's record is left to `dispose`.
    pub fn discard_with(&mut self, pieces: &Ranges, vault: &mut Vault, mut dispose: impl FnMut(Held, &mut Vault)) {
        let present = self.held.extract(pieces);
        for range in present.iter() {
            for held in self.pieces.range(self.indexes_of(range)) {
                self.bytes -= u64::from(held.bytes);
                dispose(*held, vault);
            }
        }
        // Closing a gap shifts the pieces on its shorter side, so many gaps in the middle are closed in one pass.
        let shifted = |gap: Range<usize>| gap.start.min(self.pieces.len() - gap.end);
        if present.iter().map(|range| shifted(self.indexes_of(range))).sum::<usize>() > 4 * self.pieces.len() {
            self.pieces.retain(|held| !present.contains(held.seq));
        } else {
            present.iter().for_each(|range| drop(self.pieces.drain(self.indexes_of(range))));
        }
        if self.pieces.len() < self.pieces.capacity() / 8 {
            self.pieces.shrink_to(2 * self.pieces.len());
        }
        let promises = [&mut self.custody, &mut self.kept, &mut self.repairable, &mut self.overdue];
        let holds = [&mut self.embargoed, &mut self.in_doubt, &mut self.damaged, &mut self.withheld];
        let hints = [
            &mut self.unshared,
            &mut self.fresh,
            &mut self.stowed,
            &mut self.vetted,
            &mut self.spent.pieces,
            &mut self.shareless,
        ];
        promises.into_iter().chain(holds).chain(hints).for_each(|set| set.subtract(&present));
        for dealing in &mut self.dealings {
            // What was on its way may have arrived, and then the neighbour needs the notice.
            dealing.has.add(&dealing.open(|_| true).intersection(&present));
            dealing.withdraw(&present);
        }
        self.absences.retain_mut(|absence| {
            absence.pieces.subtract(&present);
            !absence.pieces.is_empty()
        });
        if self.kept.is_empty() {
            vault.erase(std::mem::take(&mut self.keeping));
        }
    }

    /// Deletes pieces that nobody needs any more, and all memory of them.
    pub fn release(&mut self, pieces: &Ranges, vault: &mut Vault) {
        self.discard(pieces, vault);
        self.dealings.iter_mut().for_each(|dealing| dealing.forget(pieces));
    }

    pub fn sendable(&self) -> Ranges {
        self.held.without(&self.embargoed).without(&self.in_doubt).without(&self.damaged)
    }

    /// The pieces that no neighbour in earshot is known to have.
    pub fn on_one_disk(&self) -> Ranges {
        self.dealings.iter().fold(self.sendable(), |alone, dealing| alone.without(&dealing.has))
    }

    pub fn active(&self) -> Ranges {
        let mut active = self.sendable().without(&self.landed);
        for dealing in &self.dealings {
            active.subtract(&dealing.succeeds);
            active.subtract(&dealing.shadows);
            for transfer in dealing.transfers.iter().filter(|one| one.purpose.moves_custody()) {
                active.subtract(&transfer.open);
            }
        }
        active
    }

    /// The stowed pieces that nobody has since asked this node to answer for.
    pub fn idle(&self) -> Ranges {
        self.stowed.without(&self.custody).without(&self.kept)
    }

    pub fn owed(&self) -> Ranges {
        self.custody.union(&self.kept)
    }

    /// Makes this node the custodian of `pieces`, whatever it had arranged for them before.
    ///
    /// A hand-off that is under way is void too. Otherwise two nodes that gave each other the same piece could
    /// both be released by the other's answer.
    pub fn take_custody(&mut self, pieces: &Ranges, mut new_round: impl FnMut() -> u32) {
        self.custody.add(pieces);
        for dealing in &mut self.dealings {
            dealing.succeeds.subtract(pieces);
            dealing.shadows.subtract(pieces);
            if !dealing.open(Purpose::moves_custody).intersection(pieces).is_empty() {
                dealing.transfers.retain(|transfer| !transfer.purpose.moves_custody());
                dealing.round = new_round();
            }
        }
    }

    pub fn dealing(&self, peer: NodeId) -> Option<&Dealing> {
        self.dealings.iter().find(|dealing| dealing.peer == peer)
    }

    pub fn dealing_mut(&mut self, peer: NodeId) -> Option<&mut Dealing> {
        self.dealings.iter_mut().find(|dealing| dealing.peer == peer)
    }

    /// The dealing with `peer`, begun in `round` if there is none.
    pub fn deal(&mut self, peer: NodeId, round: u32) -> &mut Dealing {
        let index = self.dealings.iter().position(|dealing| dealing.peer == peer).unwrap_or_else(|| {
            self.dealings.reserve_exact(1);
            self.dealings.push(Dealing::new(peer, round));
            self.dealings.len() - 1
        });
        &mut self.dealings[index]
    }

    pub fn sweep_by(&mut self, at: Instant) {
        // The lower bound on an age leaves out a millisecond.
        (at + Duration::from_millis(1)).bring_forward(&mut self.sweep_at);
    }

    /// The whole messages within `set`, each as its first piece.
    pub fn whole_messages<'a>(&'a self, set: &'a Ranges) -> impl Iterator<Item = &'a Held> {
        set.iter().flat_map(move |range| {
            let end = range.end;
            let next =
                move |held: &&Held| Some(held.onward().end).filter(|&seq| seq < end).and_then(|seq| self.get(seq));
            std::iter::successors(self.get(range.start), next)
                .filter(move |held| held.is_first && held.onward().end <= end)
        })
    }

    fn index_of(&self, seq: Seq) -> usize {
        // Most flows have no holes, and then no search is needed.
        let offset = self.pieces.front().map_or(0, |front| seq.saturating_sub(front.seq));
        match self.pieces.get(offset as usize) {
            Some(held) if held.seq == seq => offset as usize,
            _ if self.pieces.back().is_none_or(|back| back.seq < seq) => self.pieces.len(),
            _ => self.pieces.partition_point(|held| held.seq < seq),
        }
    }

    fn indexes_of(&self, range: Range<Seq>) -> Range<usize> {
        self.index_of(range.start)..self.index_of(range.end)
    }
}
