//! Sets of sequence numbers. Offers, custody signals, notices and duplicate records are all one of these.

use alloc::vec::Vec;
use core::ops::Range;

use smallvec::SmallVec;

use crate::{Malformed, Reader, Seq, Wire};

/// Each single change shifts the ranges above it, so beyond this many it is quicker to build the set afresh.
const MOST_CHANGED_IN_PLACE: usize = 16;

/// Sorted ranges that neither overlap nor touch. The usual set is a single range, which needs no allocation.
#[derive(Debug, Default, PartialEq, Eq, Hash)]
pub struct Ranges(SmallVec<[(Seq, Seq); 1]>);

impl Ranges {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How many numbers the set holds.
    pub fn count(&self) -> u64 {
        self.iter().map(|range| range.end - range.start).sum()
    }

    pub fn first(&self) -> Option<Seq> {
        self.0.first().map(|&(start, _)| start)
    }

    pub fn last(&self) -> Option<Seq> {
        self.0.last().map(|&(_, end)| end - 1)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Range<Seq>> + ExactSizeIterator + '_ {
        self.0.iter().map(|&(start, end)| start..end)
    }

    pub fn contains(&self, seq: Seq) -> bool {
        self.0.get(self.index_after(seq)).is_some_and(|&(start, _)| start <= seq)
    }

    pub fn covers(&self, range: Range<Seq>) -> bool {
        let holds_it = |&(start, end): &(Seq, Seq)| start <= range.start && range.end <= end;
        range.is_empty() || self.0.get(self.index_after(range.start)).is_some_and(holds_it)
    }

    pub fn insert(&mut self, range: Range<Seq>) {
        if range.is_empty() {
            return;
        }
        let from = self.0.partition_point(|&(_, end)| end < range.start);
        let to = self.0.partition_point(|&(start, _)| start <= range.end);
        if from == to {
            self.0.insert(from, (range.start, range.end));
        } else {
            self.0[from] = (range.start.min(self.0[from].0), range.end.max(self.0[to - 1].1));
            if to > from + 1 {
                self.0.drain(from + 1..to);
            }
        }
    }

    pub fn insert_one(&mut self, seq: Seq) {
        self.insert(seq..seq + 1);
    }

    pub fn remove(&mut self, range: Range<Seq>) {
        let from = self.index_after(range.start);
        let to = self.0.partition_point(|&(start, _)| start < range.end);
        if range.is_empty() || from >= to {
            return;
        }
        let edges = [(self.0[from].0, range.start), (range.end, self.0[to - 1].1)];
        match (edges.map(|(start, end)| start < end), to - from) {
            ([true, false], 1) => self.0[from] = edges[0],
            ([false, true], 1) => self.0[from] = edges[1],
            _ => {
                self.0.drain(from..to);
                edges.into_iter().rev().filter(|(start, end)| start < end).for_each(|edge| self.0.insert(from, edge));
            }
        }
    }

    #[inline]
    pub fn add(&mut self, other: &Self) {
        if other.0.len() <= MOST_CHANGED_IN_PLACE {
            return other.iter().for_each(|range| self.insert(range));
        }
        // A stable sort merges two sorted runs in one pass, and then each insertion is at the end.
        let mut all = [&self.0[..], &other.0[..]].concat();
        all.sort();
        *self = all.into_iter().map(|(start, end)| start..end).collect();
    }

    #[inline]
    pub fn subtract(&mut self, other: &Self) {
        if other.0.len() > MOST_CHANGED_IN_PLACE {
            *self = self.gaps_in(other);
        } else if !self.is_empty() {
            other.iter().for_each(|range| self.remove(range));
        }
    }

    #[must_use]
    #[inline]
    pub fn union(&self, other: &Self) -> Self {
        let (larger, smaller) = if self.0.len() < other.0.len() { (other, self) } else { (self, other) };
        let mut either = larger.clone();
        either.add(smaller);
        either
    }

    #[must_use]
    #[inline]
    pub fn without(&self, other: &Self) -> Self {
        if self.is_empty() || other.is_empty() { self.clone() } else { self.gaps_in(other) }
    }

    #[must_use]
    pub fn intersection(&self, other: &Self) -> Self {
        let (larger, smaller) = if self.0.len() < other.0.len() { (other, self) } else { (self, other) };
        let (mut both, mut ahead) = (SmallVec::new(), &larger.0[..]);
        for range in smaller.iter() {
            for &(start, end) in overlapping(&mut ahead, &range) {
                both.push((start.max(range.start), end.min(range.end)));
            }
        }
        Self(both)
    }

    /// Removes whatever is also in `other`, and returns it.
    pub fn extract(&mut self, other: &Self) -> Self {
        let both = self.intersection(other);
        self.subtract(&both);
        both
    }

    /// Removes and returns the lowest `most` ranges, to bound an encoding's size.
    pub fn split_lowest(&mut self, most: usize) -> Self {
        Self(self.0.drain(..most.min(self.0.len())).collect())
    }

    /// What lies between the ranges of `other`, in one pass.
    fn gaps_in(&self, other: &Self) -> Self {
        let (mut left, mut ahead) = (SmallVec::new(), &other.0[..]);
        for range in self.iter() {
            let mut from = range.start;
            for &(start, end) in overlapping(&mut ahead, &range) {
                if from < start {
                    left.push((from, start));
                }
                from = end;
            }
            if from < range.end {
                left.push((from, range.end));
            }
        }
        Self(left)
    }

    /// The index of the first range that ends after `seq`.
    fn index_after(&self, seq: Seq) -> usize {
        self.0.partition_point(|&(_, end)| end <= seq)
    }
}

/// Those of the ranges `ahead` that overlap `range`. It moves past those below, so each call must be for a higher range.
fn overlapping<'a>(ahead: &mut &'a [(Seq, Seq)], range: &Range<Seq>) -> impl Iterator<Item = &'a (Seq, Seq)> + use<'a> {
    let is_below = |&(_, end): &(Seq, Seq)| end <= range.start;
    // Two sets of one flow mostly keep in step, and a search for each of 70,000 ranges would starve the link.
    let near = ahead.iter().take(3).position(|one| !is_below(one));
    *ahead = &ahead[near.unwrap_or_else(|| ahead.partition_point(is_below))..];
    let end = range.end;
    ahead.iter().take_while(move |&&(start, _)| start < end)
}

/// The derived clone goes item by item and `from_slice` calls `memcpy`. Both show in profiles.
impl Clone for Ranges {
    #[inline]
    fn clone(&self) -> Self {
        Self(match self.0[..] {
            [] => SmallVec::new(),
            [only] => SmallVec::from_buf([only]),
            _ => SmallVec::from_slice(&self.0),
        })
    }
}

impl From<Range<Seq>> for Ranges {
    fn from(range: Range<Seq>) -> Self {
        let mut set = Self::default();
        set.insert(range);
        set
    }
}

impl FromIterator<Range<Seq>> for Ranges {
    fn from_iter<I: IntoIterator<Item = Range<Seq>>>(ranges: I) -> Self {
        let mut set = Self::default();
        ranges.into_iter().for_each(|range| set.insert(range));
        set
    }
}

impl FromIterator<Seq> for Ranges {
    fn from_iter<I: IntoIterator<Item = Seq>>(numbers: I) -> Self {
        numbers.into_iter().map(|seq| seq..seq + 1).collect()
    }
}

/// A count, then for each range the gap before it and its length, as in CCSDS 734.6 custody signals.
impl Wire for Ranges {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.len().encode(out);
        let mut reached = 0;
        for range in self.iter() {
            (range.start - reached, range.end - range.start).encode(out);
            reached = range.end;
        }
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let mut set = Self::default();
        let mut reached: Seq = 0;
        for _ in 0..input.get::<usize>()? {
            let (gap, len): (u64, u64) = input.get()?;
            let start = reached.checked_add(gap).ok_or(Malformed("range too large"))?;
            reached = start.checked_add(len).ok_or(Malformed("range too large"))?;
            set.insert(start..reached);
        }
        Ok(set)
    }
}
