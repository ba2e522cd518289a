//! An outline lies in the same log as its message, so damage that is long enough takes both. A source therefore also lists
//! its open messages in the store's [summary](embermesh_store::Summary), which lies in another file.
//!
//! Each line there lists a *series*: consecutive messages that differ only in their numbers and their ages.

use std::collections::BTreeMap;
use std::ops::Range;

use embermesh_bundle::{FlowId, MessageId, Ranges, Reader, Seq, Wire, wire_struct};
use embermesh_clock::{Dater, Dates, Stamp};
use embermesh_store::{SUMMARY_LINE_BYTES, Store};
use embermesh_wire::piece::{Retried, Retry};

use crate::{Held, OUTLINE_BYTES, Origin, Outline};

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
    /// The pieces of whole messages. Only release 0.6.0 wrote several ranges.
    open: Ranges,
    earliest: Dated,
    latest: Dated,
}
wire_struct!(Series { shape, open, earliest, latest });

/// What was listed when the store was opened.
#[derive(Debug, Default)]
pub struct FormerSummary(Vec<Series>);

/// The number of each series' line, by its flow and its first piece.
#[derive(Debug, Default)]
pub(super) struct Summary(BTreeMap<(FlowId, Seq), u32>);

impl Summary {
    /// Lists a message, given its `last` piece, if it needs outlines.
    pub fn add(&mut self, flow: FlowId, message: Range<Seq>, last: &Held, dater: Dater, store: &mut dyn Store) {
        let Held { stamp, lifetime_ms, origin, retried, .. } = *last;
        if Outline::of(flow, *last).is_none() || !stamp.is_first_hand() {
            return;
        }
        let shape = Shape { flow, pieces: (message.end - message.start) as u32, lifetime_ms, origin, retried };
        let before = self.last_below(flow, message.end, store);
        match &before {
            Some((_, one)) if one.shape == shape && one.open.covers(message.clone()) => return,
            Some((_, one)) if one.open.last() >= Some(message.start) => {
                self.remove(flow, message.clone(), store);
                return self.add(flow, message, last, dater, store);
            }
            _ => {}
        }
        let dated = (stamp.at, dater.date_s(stamp));
        // Retries come in any start, and steady times leave out the time off between two.
        let goes_on = |(_, one): &(usize, Series)| {
            (one.shape == shape && !retried.is_one() && one.latest.0 <= stamp.at)
                && one.open.last().map(|seq| seq + 1) == Some(message.start)
        };
        let longer = before.filter(goes_on).and_then(|(number, mut series)| {
            series.open.insert(message.clone());
            Some((number, Series { latest: dated, ..series }.line()?))
        });
        match longer {
            Some((number, line)) => store.summary_mut().set(number, &line),
            None => self.push(&Series { shape, open: message.into(), earliest: dated, latest: dated }, store),
        }
    }

    /// The same at a start, when nothing has made room for it. What is listed already keeps its dates.
    pub fn add_again(&mut self, flow: FlowId, message: Range<Seq>, last: &Held, store: &mut dyn Store) {
        let is_listed =
            self.last_below(flow, message.end, store).is_some_and(|(_, one)| one.open.covers(message.clone()));
        if !is_listed && has_room(store) {
            self.add(flow, message, last, Dater::default(), store);
        }
    }

    /// Lists again those messages that were listed before the start, and are still `held` whole.
    pub fn resume<'a>(&mut self, former: FormerSummary, held: impl Fn(FlowId) -> &'a [Held], store: &mut dyn Store) {
        for mut series in former.0 {
            let here: Ranges = series.among(held(series.shape.flow)).iter().map(|held| held.seq).collect();
            series.open.without(&here).iter().for_each(|gone| series.remove(gone));
            for range in series.open.iter() {
                if has_room(store) {
                    self.push(&Series { open: range.into(), ..series }, store);
                }
            }
        }
    }

    /// Takes out every message that has one of `pieces`. That can split a series, and their records have left room for it.
    pub fn remove(&mut self, flow: FlowId, pieces: Range<Seq>, store: &mut dyn Store) {
        while let Some((number, mut series)) = self.last_below(flow, pieces.end, store)
            && series.open.last() >= Some(pieces.start)
        {
            self.0.remove(&series.key());
            store.summary_mut().swap_remove(number);
            if number < store.summary().lines() {
                self.0.insert(Series::at(number, store).key(), number as u32);
            }
            series.remove(pieces.clone());
            series.open.iter().for_each(|range| self.push(&Series { open: range.into(), ..series }, store));
        }
    }

    /// The last piece of each message that is listed.
    pub fn listed(&self, store: &dyn Store) -> impl Iterator<Item = MessageId> {
        self.0.values().map(|&number| Series::at(number as usize, store)).flat_map(|Series { shape, open, .. }| {
            let (step, pieces) = (shape.pieces as usize, open.iter().next().unwrap_or_default());
            pieces.skip(step - 1).step_by(step).map(move |seq| MessageId { flow: shape.flow, seq })
        })
    }

    fn last_below(&self, flow: FlowId, end: Seq, store: &dyn Store) -> Option<(usize, Series)> {
        let (_, &number) = self.0.range((flow, 0)..(flow, end)).next_back()?;
        Some((number as usize, Series::at(number as usize, store)))
    }

    fn push(&mut self, series: &Series, store: &mut dyn Store) {
        let (number, summary) = (store.summary().lines(), store.summary_mut());
        // Only numbers that no source reaches are too long even without their dates.
        let undated =
            || Series { earliest: (series.earliest.0, 0), latest: (series.latest.0, 0), ..series.clone() }.line();
        if let Some(line) = series.line().or_else(undated) {
            summary.set(number, &line);
            self.0.insert(series.key(), number as u32);
        }
    }
}

fn has_room(store: &dyn Store) -> bool {
    !store.summary().is_annexed() || store.free_bytes() >= SUMMARY_LINE_BYTES
}

impl FormerSummary {
    pub fn take_from(store: &mut dyn Store) -> Self {
        let bytes = store.take_former_summary();
        let mut reader = Reader::new(&bytes);
        Self(std::iter::from_fn(|| reader.get().ok()).filter(|one: &Series| one.shape.pieces > 0).collect())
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
    fn at(number: usize, store: &dyn Store) -> Self {
        Self::from_bytes(store.summary().line(number)).expect("each line is a series")
    }

    fn line(&self) -> Option<Vec<u8>> {
        Some(self.to_bytes()).filter(|line| line.len() <= embermesh_store::Summary::MOST_TEXT_BYTES)
    }

    fn key(&self) -> (FlowId, Seq) {
        (self.shape.flow, self.open.first().unwrap_or(0))
    }

    /// The stretch of a flow's `pieces`, which are in order, that this spans.
    fn among<'a>(&self, pieces: &'a [Held]) -> &'a [Held] {
        let end = pieces.partition_point(|held| Some(held.seq) <= self.open.last());
        &pieces[pieces[..end].partition_point(|held| Some(held.seq) < self.open.first())..end]
    }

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
        let (Shape { flow, pieces, lifetime_ms, origin, retried }, left) = (self.shape, self.among(left));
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
