//! The pieces that a node stores of one flow, and what it has promised about them.
//!
//! This file is the whole of "never dropped before it is delivered or expires". A piece is *owed* while this node is
//! its custodian or a keeper. [`Holdings::remove`] is the only way for a piece to leave, and it keeps every owed piece
//! that its [`Proof`] does not cover. Custody can also end with the piece left here, in the three `hand_over_` calls.
//!
//! | set | meaning | legal only within |
//! | --- | --- | --- |
//! | `held` | it has a record | |
//! | `custody` | this node must move it on | `held` |
//! | `kept` | this node is its source or a mirror | `held` |
//! | `embargoed` | it was accepted here, and is not yet synced | `kept` |
//! | `damaged` | its record is unreadable or disputed, and a neighbour may replace it | `kept`, or at the destination `held` |
//!
//! What is held and not owed is a *spare*.

use std::collections::VecDeque;
use std::ops::Range;

use embermesh_bundle::{Ranges, Seq};
use embermesh_clock::Clock;
use embermesh_keyring::Verified;
use embermesh_store::RecordId;
use embermesh_wire::Tally;

use super::Held;
use crate::inbox::part::Recorded;
use crate::invariants::{Broken, require, require_within};
use crate::outbox::part::Concluded;

/// Why some pieces may be deleted.
#[derive(Clone, Copy)]
pub enum Proof<'a> {
    /// Their destination has signed that they arrived. A keeper goes on keeping those in doubt until they are given up.
    Notice(&'a Verified),
    /// The lower bound on their age has passed their lifetime.
    Expiry(&'a Clock),
    /// This node is their destination, and this is its ledger. The ledger reaches the disk no later than the deletion.
    Ledger(&'a Tally),
    /// The same, where the inbox writes the ledger later in this step.
    Recorded(Recorded),
    /// This node is their source. It has written their final report, or the note that awaits their outcome.
    Concluded(Concluded),
    /// Their source has sealed its word that every outcome below this number is known.
    Floor(Seq),
    /// Their source has signed a cancellation of these.
    Cancellation(&'a Ranges),
    /// Their seals are of a revoked key, so their destination will never take them.
    Revoked,
    /// Their source's application has not been told that they are accepted, and no copy has left.
    NeverAccepted,
    /// This copy is no use: it is damaged, forged, or a part that cannot be completed. The caller tells whoever
    /// brought it, and the piece is sent again from its keepers. So a keeper can never say this.
    Unusable,
    /// Nothing was promised about them.
    Spare,
}

#[derive(Debug, Default)]
pub struct Holdings {
    /// In order of sequence number.
    pieces: VecDeque<Held>,
    bytes: u64,
    /// Of the pieces that are kept, and may make no mirror.
    last_kept_bytes: u64,
    held: Ranges,
    custody: Ranges,
    kept: Ranges,
    embargoed: Ranges,
    damaged: Ranges,
}

/// Ending a promise.
impl Holdings {
    /// Deletes those of `pieces` that are spare or that `proof` covers, and returns them. Each record goes to `dispose`.
    pub(super) fn remove(&mut self, pieces: &Ranges, proof: Proof, mut dispose: impl FnMut(Held)) -> Ranges {
        let mut removed = self.held.intersection(pieces);
        if removed.is_empty() {
            return removed;
        }
        let still_owed = self.still_owed(&removed, proof);
        debug_assert!(still_owed.is_empty(), "{still_owed:?} are owed, and the proof does not cover them");
        removed.subtract(&still_owed);
        self.last_kept_bytes -= self.last_kept_bytes_of(&removed);

        for range in removed.iter() {
            for held in self.pieces.range(self.indexes_of(range)) {
                self.bytes -= u64::from(held.bytes);
                dispose(*held);
            }
        }
        // Closing a gap shifts the pieces on its shorter side, so many gaps in the middle are closed in one pass.
        let shifted = |gap: Range<usize>| gap.start.min(self.pieces.len() - gap.end);
        if removed.iter().map(|range| shifted(self.indexes_of(range))).sum::<usize>() > 4 * self.pieces.len() {
            self.pieces.retain(|held| !removed.contains(held.seq));
        } else {
            removed.iter().for_each(|range| drop(self.pieces.drain(self.indexes_of(range))));
        }
        if self.pieces.len() < self.pieces.capacity() / 8 {
            self.pieces.shrink_to(2 * self.pieces.len());
        }
        for set in [&mut self.held, &mut self.custody, &mut self.kept, &mut self.embargoed, &mut self.damaged] {
            set.subtract(&removed);
        }
        removed
    }

    /// Those of `pieces` that are owed in spite of `proof`.
    pub fn still_owed(&self, pieces: &Ranges, proof: Proof) -> Ranges {
        let kept = pieces.intersection(&self.kept);
        let owed = pieces.intersection(&self.custody).union(&kept);
        match proof {
            Proof::Notice(notice) => owed.without(&notice.tally().in_doubt).union(&kept).without(&notice.needless()),
            Proof::Expiry(clock) => {
                let alive = self.among(&owed).filter(|held| clock.age(held.stamp).least < held.lifetime_ms.into());
                alive.map(|held| held.seq).collect()
            }
            Proof::Ledger(tally) => owed.without(&tally.arrived()),
            Proof::Recorded(_) | Proof::Concluded(_) | Proof::Revoked => Ranges::default(),
            Proof::Floor(floor) => owed.without(&(0..floor).into()),
            Proof::Cancellation(cancelled) => owed.without(cancelled),
            Proof::NeverAccepted => owed.without(&self.embargoed),
            Proof::Unusable => kept,
            Proof::Spare => owed,
        }
    }

    /// A neighbour has sent its custody signal for `taken`, which it does only once they are synced.
    pub fn hand_over_to_neighbour(&mut self, taken: &Ranges) {
        self.custody.subtract(taken);
    }

    /// The destination of a file has signed that `stored` are synced there.
    pub fn hand_over_to_destination(&mut self, stored: &Ranges) {
        self.custody.subtract(stored);
    }

    /// Ends custody of those of `pieces` that their destination has in doubt, if they are kept or among `spares`. Returns them.
    pub fn hand_over_in_doubt(&mut self, pieces: &Ranges, spares: &Ranges, notice: &Verified) -> Ranges {
        let staying = spares.intersection(self.held()).union(&self.kept);
        let doubted = pieces.intersection(&notice.tally().in_doubt).intersection(&staying);
        self.custody.subtract(&doubted);
        doubted
    }
}

/// Storing pieces and making promises.
impl Holdings {
    /// `pieces` are in order. Which were spares is not written down, so after a restart all are in custody.
    pub(super) fn recovered(pieces: Vec<Held>) -> Self {
        let held: Ranges = pieces.iter().map(|held| held.seq).collect();
        let bytes = pieces.iter().map(|held| u64::from(held.bytes)).sum();
        Self { pieces: pieces.into(), bytes, custody: held.clone(), held, ..Self::default() }
    }

    /// Adds a neighbour's piece, as a spare.
    pub fn insert(&mut self, held: Held) {
        self.pieces.insert(self.index_of(held.seq), held);
        self.held.insert_one(held.seq);
        self.bytes += u64::from(held.bytes);
    }

    /// Adds a piece of this node's own message.
    pub fn insert_own(&mut self, held: Held) {
        self.insert(held);
        for set in [&mut self.custody, &mut self.kept, &mut self.embargoed] {
            set.insert_one(held.seq);
        }
        self.last_kept_bytes += bytes_if_last(&held);
    }

    /// These are the start of an upload that a crash cut short.
    pub fn recover_embargo(&mut self, unfinished: &Ranges) {
        self.embargoed.add(unfinished);
    }

    pub fn lift_embargo(&mut self, synced: &Ranges) {
        self.embargoed.subtract(synced);
    }

    pub fn take_custody(&mut self, pieces: &Ranges) {
        self.custody.add(pieces);
    }

    pub fn keep(&mut self, pieces: &Ranges) {
        self.last_kept_bytes += self.among(&pieces.without(&self.kept)).map(bytes_if_last).sum::<u64>();
        self.kept.add(pieces);
    }

    pub fn mark_damaged(&mut self, pieces: &Ranges) {
        self.damaged.add(pieces);
    }

    /// Puts a new copy in the place of the one that is here, if one is, and returns the old record.
    pub fn replace(&mut self, new: Held) -> Option<RecordId> {
        let place = self.get_mut(new.seq)?;
        let new = Held { depth: place.depth, mirrors: place.mirrors, ..new };
        let old = std::mem::replace(place, new);
        if self.kept.contains(new.seq) {
            self.last_kept_bytes = self.last_kept_bytes + bytes_if_last(&new) - bytes_if_last(&old);
        }
        self.bytes = self.bytes + u64::from(new.bytes) - u64::from(old.bytes);
        self.damaged.remove(new.seq..new.seq + 1);
        Some(old.record)
    }

    pub fn set_depth(&mut self, seq: Seq, depth: u8) {
        self.get_mut(seq).expect("only a piece that is here is split").depth = depth;
    }

    /// The age of this piece is beyond any relay's lies, so its sealed date can add only needless doubt.
    pub fn disregard_date(&mut self, seq: Seq) {
        self.get_mut(seq).into_iter().for_each(|held| held.date_s = 0);
    }

    /// Changes how many more mirrors each of `pieces` may make, and returns those that may still make one.
    pub fn set_mirrors(&mut self, pieces: &Ranges, change: impl Fn(u8) -> u8) -> Ranges {
        let mut may_make_more = Ranges::default();
        self.last_kept_bytes -= self.last_kept_bytes_of(pieces);
        for range in pieces.iter() {
            for held in self.pieces.range_mut(self.indexes_of(range)) {
                held.mirrors = change(held.mirrors);
                if held.mirrors > 0 {
                    may_make_more.insert_one(held.seq);
                }
            }
        }
        self.last_kept_bytes += self.last_kept_bytes_of(pieces);
        may_make_more
    }
}

/// Reading.
impl Holdings {
    pub fn held(&self) -> &Ranges {
        &self.held
    }

    pub fn custody(&self) -> &Ranges {
        &self.custody
    }

    pub fn kept(&self) -> &Ranges {
        &self.kept
    }

    pub fn embargoed(&self) -> &Ranges {
        &self.embargoed
    }

    pub fn damaged(&self) -> &Ranges {
        &self.damaged
    }

    pub fn owed(&self) -> Ranges {
        self.custody.union(&self.kept)
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The bytes of the pieces that are kept, and may make no mirror.
    pub fn last_kept_bytes(&self) -> u64 {
        self.last_kept_bytes
    }

    /// An estimate that takes no scan, since the pieces of a flow are mostly alike.
    pub fn bytes_of(&self, set: &Ranges) -> u64 {
        set.count().saturating_mul(self.bytes) / self.pieces.len().max(1) as u64
    }

    pub fn piece_count(&self) -> usize {
        self.pieces.len()
    }

    pub fn get(&self, seq: Seq) -> Option<&Held> {
        self.pieces.get(self.index_of(seq)).filter(|held| held.seq == seq)
    }

    pub fn all(&self) -> impl DoubleEndedIterator<Item = &Held> {
        self.pieces.iter()
    }

    /// The pieces of `set` that are here, lowest first.
    pub fn among<'a>(&'a self, set: &'a Ranges) -> impl DoubleEndedIterator<Item = &'a Held> {
        set.iter().flat_map(|range| self.pieces.range(self.indexes_of(range)))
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

    /// Checks the table at the top of this file.
    pub(super) fn check(&self, is_destination: bool) -> Result<(), Broken> {
        require(self.all().map(|held| held.seq).eq(self.held.iter().flatten()), "`held` lists the pieces, in order")?;
        require(self.all().map(|held| u64::from(held.bytes)).sum::<u64>() == self.bytes, "`bytes` is their sum")?;
        require(self.last_kept_bytes_of(&self.held) == self.last_kept_bytes, "`last_kept_bytes` is a sum of theirs")?;
        require_within(("custody", &self.custody), ("held", &self.held))?;
        require_within(("kept", &self.kept), ("held", &self.held))?;
        require_within(("embargoed", &self.embargoed), ("kept", &self.kept))?;
        require(!is_destination || self.kept.is_empty(), "a destination is no keeper")?;
        let replaceable = if is_destination { ("held", &self.held) } else { ("kept", &self.kept) };
        require_within(("damaged", &self.damaged), replaceable)
    }

    fn last_kept_bytes_of(&self, pieces: &Ranges) -> u64 {
        self.among(&pieces.intersection(&self.kept)).map(bytes_if_last).sum()
    }

    fn get_mut(&mut self, seq: Seq) -> Option<&mut Held> {
        let index = self.index_of(seq);
        self.pieces.get_mut(index).filter(|held| held.seq == seq)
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

fn bytes_if_last(held: &Held) -> u64 {
    if held.mirrors == 0 { held.bytes.into() } else { 0 }
}
