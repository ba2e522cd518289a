//! The books of one of the leaf's own flows. Each of its messages is one piece.
//!
//! The end of a lifetime leaves no gap in what is written, so the books stay small however lifetimes are mixed. Each set has
//! a limit on its ranges, and word that would break it is asked for again later.

use alloc::vec::Vec;
use core::ops::Range;

use embermesh_bundle::{Class, FlowId, Malformed, Outcome, Ranges, Reader, Seq, Wire};
use embermesh_wire::Tally;

/// The reports that a leaf gives, in the order in which one message can have them.
pub const OUTCOMES: [Outcome; 4] = [Outcome::Overdue, Outcome::InDoubt, Outcome::Expired, Outcome::Delivered];
pub const OVERDUE: usize = 0;
const IN_DOUBT: usize = 1;
const EXPIRED: usize = 2;
const DELIVERED: usize = 3;

#[derive(Clone, Debug)]
pub struct OwnFlow {
    pub id: FlowId,
    /// The steady time at which it was begun.
    pub begun_at: u64,
    /// Messages that were written after these books have this number or a later one.
    pub next: Seq,
    /// They have no last outcome yet.
    pub open: Ranges,
    /// Every lifetime that had ended by this steady time has been reported, and its body may go.
    pub swept_at: u64,
    /// No open message whose lifetime is over was accepted before this steady time.
    pub awaited_since: Option<u64>,
    /// The open messages that have been reported in doubt.
    pub doubted: Ranges,
    /// For each of [`OUTCOMES`], what the application has yet to be told.
    pub unread: [Ranges; 4],
    /// In how many meetings stored messages have been handed on again.
    pub resends: u8,

    // The rest is not written.
    /// Which of the notes for flows is this one's.
    pub slot: u8,
    /// The open messages that are alive and in flash. Unless it `is_exact`, its last range takes in others too.
    pub stored: Ranges,
    pub is_exact: bool,
    /// A sweep would now tell more of `stored`.
    pub needs_sweep: bool,
    /// The last receipt said more than there was room for.
    pub is_behind: bool,
    /// It has accepted messages since its note was written.
    pub is_ahead: bool,
    /// It has changes that a power cut may take.
    pub is_unsaved: bool,
}

impl Wire for OwnFlow {
    fn encode(&self, out: &mut Vec<u8>) {
        (((self.id, self.begun_at), (self.next, self.swept_at)), (self.awaited_since, self.resends)).encode(out);
        [&self.open, &self.doubted].into_iter().chain(&self.unread).for_each(|set| set.encode(out));
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let (((id, begun_at), (next, swept_at)), (awaited_since, resends)) = input.get()?;
        let (open, doubted) = input.get()?;
        let unread = [input.get()?, input.get()?, input.get()?, input.get()?];
        Ok(Self { next, open, swept_at, awaited_since, doubted, unread, resends, ..Self::new(id, begun_at, 0) })
    }
}

/// Changes `set`, unless that would take it beyond `most` ranges.
fn change_within(set: &mut Ranges, most: usize, change: impl FnOnce(&mut Ranges)) -> bool {
    let mut changed = set.clone();
    change(&mut changed);
    let fits = changed.iter().len() <= most.max(set.iter().len());
    fits.then(|| *set = changed);
    fits
}

impl OwnFlow {
    pub fn new(id: FlowId, begun_at: u64, slot: u8) -> Self {
        let (next, open, swept_at, awaited_since, doubted, unread, resends) = Default::default();
        let (stored, is_exact, needs_sweep, is_behind, is_ahead, is_unsaved) = Default::default();
        Self {
            id,
            begun_at,
            next,
            open,
            swept_at,
            awaited_since,
            doubted,
            unread,
            resends,
            slot,
            stored,
            is_exact,
            needs_sweep,
            is_behind,
            is_ahead,
            is_unsaved,
        }
    }

    /// Their bodies are of no more use or are damaged, and their destination has yet to say how they ended.
    pub fn awaited(&self) -> Ranges {
        self.open.without(&self.stored)
    }

    pub fn is_over(&self) -> bool {
        self.open.is_empty() && self.unread.iter().all(Ranges::is_empty)
    }

    /// A message with this number has been accepted, and so have all before it.
    pub fn enter(&mut self, seq: Seq) {
        self.open.insert(self.next..seq + 1);
        self.stored.insert(self.next..seq + 1);
        self.is_ahead |= seq >= self.next;
        self.next = self.next.max(seq + 1);
    }

    /// Takes as much of its destination's word as leaves each set within `most` ranges.
    pub fn conclude(&mut self, tally: &Tally, is_an_answer: bool, most: usize) {
        let mut fits = true;
        for range in tally.in_doubt.intersection(&self.open).without(&self.doubted).iter() {
            let mut doubted = self.doubted.clone();
            fits &= change_within(&mut doubted, most, |it| it.insert(range.clone()))
                && self.report(IN_DOUBT, range, most).then(|| self.doubted = doubted).is_some();
        }
        // What is in doubt can still be delivered, until its destination has been asked to close it.
        let mut unreported = tally.known_to_source();
        is_an_answer.then(|| unreported.add(&tally.in_doubt.intersection(&self.doubted).intersection(&self.awaited())));
        let unreported = unreported.without(&tally.delivered).without(&tally.expired);
        let mut ended = [(Some(DELIVERED), &tally.delivered), (Some(EXPIRED), &tally.expired), (None, &unreported)]
            .map(|(kind, set)| (kind, set.intersection(&self.open)));
        // From the lowest, since neighbours then close each other's gaps.
        while let Some((kind, set)) = ended.iter_mut().filter(|it| !it.1.is_empty()).min_by_key(|it| it.1.first()) {
            let kind = *kind;
            set.split_lowest(1).iter().for_each(|range| fits &= self.close(range, kind, most));
        }
        self.is_behind = !fits || is_an_answer && self.is_behind;
    }

    /// Ends the awaited messages of a flow whose destination will never answer.
    pub fn abandon(&mut self, most: usize) {
        self.conclude(&Tally { in_doubt: self.awaited(), ..Tally::default() }, true, most);
    }

    fn report(&mut self, kind: usize, pieces: Range<Seq>, most: usize) -> bool {
        self.id.class == Class::Control || change_within(&mut self.unread[kind], most, |it| it.insert(pieces))
    }

    fn close(&mut self, pieces: Range<Seq>, kind: Option<usize>, most: usize) -> bool {
        let mut open = self.open.clone();
        if !change_within(&mut open, most, |it| it.remove(pieces.clone()))
            || kind.is_some_and(|kind| !self.report(kind, pieces.clone(), most))
        {
            return false;
        }
        // No warning may follow a final report, even if a reset has them both read again.
        self.unread[..EXPIRED].iter_mut().filter(|_| kind.is_some()).for_each(|set| set.remove(pieces.clone()));
        [&mut self.stored, &mut self.doubted].into_iter().for_each(|set| set.remove(pieces.clone()));
        self.open = open;
        self.resends *= u8::from(!self.stored.is_empty());
        self.needs_sweep |= !self.is_exact;
        if self.open.is_empty() || self.is_exact && self.open == self.stored {
            self.awaited_since = None;
        }
        true
    }
}
