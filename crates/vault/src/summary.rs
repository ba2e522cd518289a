//! An outline lies in the same log as its message, so damage that is long enough takes both. A source therefore also lists
//! its open messages in the store's [summary](embermesh_store::Store::set_summary), which lies in another file.
//!
//! That has little room, so it lists *series* of messages that differ only in their numbers and their ages.

use std::collections::BTreeMap;
use std::ops::Range;

use embermesh_bundle::{FlowId, Ranges, Reader, Seq, Wire, wire_struct};
use embermesh_clock::{Dater, Dates, Stamp};
use embermesh_store::MAX_SUMMARY_BYTES;
use embermesh_wire::piece::{Retried, Retry};

use crate::{Held, OUTLINE_BYTES, Origin, Outline};

/// About as many as fit.
const MOST_SERIES: usize = 12;
/// Few enough to leave room for other series.
const MOST_RANGES: usize = 32;

/// What the messages of a series have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Shape {
    flow: FlowId,
    pieces: u32,
    lifetime_ms: u32,
    origin: Origin,
    retried: Retried,
}
wire_struct!(Shape { flow, pieces, lifetime_ms, origin, retried });

/// A steady time and its date, which is zero if it is not known.
type Dated = (u64, u32);

/// Messages that were accepted in the order of their numbers.
#[derive(Clone, Debug)]
struct Series {
    shape: Shape,
    /// The pieces of whole messages.
    open: Ranges,
    earliest: Dated,
    latest: Dated,
}
wire_struct!(Series { shape, open, earliest, latest });

#[derive(Debug, Default)]
pub struct Summary(Vec<Series>);

impl Summary {
    pub fn recover(bytes: &[u8]) -> Self {
        let mut reader = Reader::new(bytes);
        Self(std::iter::from_fn(|| reader.get().ok()).filter(|one: &Series| one.shape.pieces > 0).collect())
    }

    /// Lists a message, given its `last` piece, if it needs outlines. The shortest series makes way for a new one.
    pub fn add(&mut self, flow: FlowId, message: Range<Seq>, last: &Held, dater: Dater) {
        let Held { stamp, lifetime_ms, origin, retried, .. } = *last;
        if Outline::of(flow, *last).is_none() || !stamp.is_first_hand() {
            return;
        }
        let shape = Shape { flow, pieces: (message.end - message.start) as u32, lifetime_ms, origin, retried };
        if self.0.iter().any(|one| one.shape == shape && one.open.covers(message.clone())) {
            return;
        }
        // A message that was abandoned gives its numbers back.
        self.0.iter_mut().filter(|one| one.shape.flow == flow).for_each(|one| one.remove(message.clone()));
        let dated = (stamp.at, dater.date_s(stamp));
        // Retries come in any start, and steady times leave out the time off between two.
        let goes_on = |one: &&mut Series| {
            (one.shape == shape && !retried.is_one() && one.latest.0 <= stamp.at)
                && one.open.last() < Some(message.start)
                && one.open.iter().len() < MOST_RANGES
        };
        if let Some(series) = self.0.iter_mut().find(goes_on) {
            series.open.insert(message);
            series.latest = dated;
            return;
        }
        self.0.push(Series { shape, open: message.into(), earliest: dated, latest: dated });
        self.0.sort_by_key(|one| std::cmp::Reverse(one.open.count() / u64::from(one.shape.pieces)));
        self.0.truncate(MOST_SERIES);
    }

    /// Forgets the messages that are no longer `held` whole.
    pub(super) fn keep_only<'a>(&mut self, held: impl Fn(FlowId) -> Option<&'a Ranges>) {
        self.0.retain_mut(|series| {
            let Some(held) = held(series.shape.flow) else { return false };
            let gone = series.open.without(held);
            gone.iter().for_each(|pieces| series.remove(pieces));
            !series.open.is_empty()
        });
    }

    /// As many series as fit.
    pub(super) fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        for series in self.0.iter().map(Wire::to_bytes) {
            if bytes.len() + series.len() <= MAX_SUMMARY_BYTES {
                bytes.extend(series);
            }
        }
        bytes
    }

    /// The outlines of what is listed and is not among `pieces`, which are in order. It adds the dates that they need.
    pub fn missing_from(&self, pieces: &BTreeMap<FlowId, Vec<Held>>, dates: &mut Dates) -> Vec<Outline> {
        let mut missing = Vec::new();
        for series in &self.0 {
            let dated = [series.earliest, series.latest].into_iter().filter(|&(_, unix_s)| unix_s > 0);
            dated.for_each(|(at, unix_s)| dates.note(at, unix_s));
            missing.extend(series.missing_from(pieces.get(&series.shape.flow).map_or(&[], Vec::as_slice)));
        }
        missing
    }
}

impl Series {
    /// Takes out every message that has one of `pieces`.
    fn remove(&mut self, pieces: Range<Seq>) {
        let step = u64::from(self.shape.pieces);
        let touched = self.open.iter().filter(|one| one.start < pieces.end && pieces.start < one.end);
        let whole = touched.map(|one| {
            let (from, to) = (pieces.start.max(one.start) - one.start, pieces.end.min(one.end) - one.start);
            one.start + from / step * step..one.start + to.next_multiple_of(step)
        });
        self.open.subtract(&whole.collect());
    }

    /// A lost message is no older than the one before it, and no newer than the one after. Its lifetime is counted from
    /// the later of those, so that it never ends early. It passes for a retry, so that no lost disk is taken to predate it.
    fn missing_from(&self, left: &[Held]) -> Vec<Outline> {
        let Shape { flow, pieces, lifetime_ms, origin, retried } = self.shape;
        let is_dated = |held: &&Held| held.to_end == 1 && held.origin == origin && self.open.contains(held.seq);
        let ends: Vec<&Held> = left.iter().filter(is_dated).filter(|held| held.stamp.is_first_hand()).collect();
        let outlines_of = |first: Seq| {
            let end = first + u64::from(pieces);
            let latest =
                ends.get(ends.partition_point(|held| held.seq < first)).map_or(self.latest.0, |it| it.stamp.at);
            let earliest = ends[..ends.partition_point(|held| held.seq < end)].last();
            let width_ms = latest.saturating_sub(earliest.map_or(self.earliest.0, |held| held.stamp.at));
            let booked_s_ago = u32::try_from(width_ms.div_ceil(1000)).unwrap_or(u32::MAX);
            let retried =
                if width_ms == 0 { retried } else { Retried::of(Some(Retry { start: flow.epoch, booked_s_ago })) };
            (first..end).map(move |seq| Outline {
                flow,
                seq,
                stamp: Stamp::first_hand(latest),
                lifetime_ms,
                to_end: (end - seq) as u32,
                bytes: OUTLINE_BYTES as u16,
                is_first: seq == first,
                retried,
                origin,
            })
        };
        let all = self.open.iter().flat_map(|range| range.step_by(pieces as usize)).flat_map(outlines_of);
        all.filter(|one| one.is_needed() && left.binary_search_by_key(&one.seq, |held| held.seq).is_err()).collect()
    }
}
