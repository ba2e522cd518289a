//! A lane is a stream of bytes in which each record follows its length. Frames cut it anywhere.

use alloc::boxed::Box;
use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;
use core::ops::Range;

use embermesh_bundle::{Malformed, Ranges, Reader, Wire};

/// The longest record that a lane carries.
pub const MAX_RECORD_BYTES: usize = 16 * 1024;
/// How many turns in a row go to the urgent lane while the normal one waits.
const URGENT_STREAK: u8 = 7;
/// Beside this many unacknowledged bytes, one frame more costs nothing.
const LONG_STREAM: u64 = 1 << 20;

/// One of the two ordered streams of records in each direction of a meeting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    Urgent,
    Normal,
}

impl Lane {
    pub const ALL: [Self; 2] = [Self::Urgent, Self::Normal];
}

/// The order in which the lanes are served, after this many urgent turns in a row.
pub fn order(streak: u8) -> [Lane; 2] {
    if streak < URGENT_STREAK { Lane::ALL } else { [Lane::Normal, Lane::Urgent] }
}

pub fn streak_after(lane: Lane, streak: u8) -> u8 {
    if lane == Lane::Urgent { streak.saturating_add(1) } else { 0 }
}

/// Appends the caller's next record to a stream, and returns whether there was one. `record` is scratch space.
pub fn append_record(
    stream: &mut impl for<'a> Extend<&'a u8>,
    record: &mut Vec<u8>,
    pull: impl FnOnce(&mut Vec<u8>),
) -> bool {
    record.clear();
    pull(record);
    let len = record.len();
    if len > MAX_RECORD_BYTES {
        // The peer would end the meeting over it, and again each time that it was offered anew.
        tracing::error!(len, "a record is too long for a lane, and is left out");
    } else if len > 0 {
        len.encode(record);
        stream.extend(&record[len..]);
        stream.extend(&record[..len]);
    }
    len > 0
}

#[derive(Default)]
pub struct SendLane {
    /// Whether the caller may have another record.
    pub awake: bool,
    /// From the oldest unacknowledged byte, at `base`, to the end of the last record pulled.
    buffer: VecDeque<u8>,
    base: u64,
    unsent: u64,
    lost: Ranges,
    /// To be sent once more in case it was lost, when nothing else waits.
    echoes: Ranges,
    /// Echoes that are to be echoed in turn, since their bytes have been lost once and all behind them is waiting.
    again: Ranges,
    /// Acknowledged beyond `base`.
    acked: Ranges,
}

impl SendLane {
    pub fn has_work(&self, window: u64) -> bool {
        let has_more = self.awake || self.unsent < self.end() || !self.echoes.is_empty();
        self.has_lost() || has_more && self.unsent - self.base < window
    }

    /// Whether it has more to send than echoes.
    pub fn has_news(&self) -> bool {
        self.has_lost() || self.awake || self.unsent < self.end()
    }

    pub fn has_lost(&self) -> bool {
        !self.lost.is_empty()
    }

    /// The offset of the oldest byte that is not acknowledged.
    pub fn base(&self) -> u64 {
        self.base
    }

    /// Whether all that has been sent is acknowledged.
    pub fn is_settled(&self) -> bool {
        self.base == self.unsent
    }

    pub fn unsettled(&self) -> u64 {
        self.unsent - self.base
    }

    /// Whether bytes beyond the oldest that is missing are acknowledged.
    pub fn has_holes(&self) -> bool {
        !self.acked.is_empty()
    }

    /// The bytes that have been pulled, and are yet to be sent or to be sent again.
    pub fn waiting(&self) -> u64 {
        self.lost.count() + self.end() - self.unsent
    }

    /// Pulls records until more than so many bytes are unsent, or there are no more.
    pub fn fill(&mut self, bytes: u64, record: &mut Vec<u8>, mut pull: impl FnMut(&mut Vec<u8>)) {
        while self.awake && self.end() - self.unsent <= bytes {
            self.awake = append_record(&mut self.buffer, record, &mut pull);
        }
    }

    /// Where the next segment starts, at the latest.
    pub fn next_offset(&self) -> u64 {
        self.lost.first().unwrap_or(self.unsent)
    }

    /// Chooses at most `room` bytes to send. With `echo`, they go a second time unless they are acknowledged first.
    pub fn take(&mut self, room: u64, echo: bool, record: &mut Vec<u8>, pull: impl FnMut(&mut Vec<u8>)) -> Range<u64> {
        let repeat = take_first(&mut self.lost, room);
        repeat.iter().filter(|_| echo).for_each(|range| self.again.insert(range.clone()));
        // The oldest gap holds up the whole window, so behind a long stream its repair is echoed before anything new.
        let holds_up = |start: Option<u64>| start == Some(self.base) && self.unsent - self.base > LONG_STREAM;
        let (echo, is_echo_due) =
            (echo || holds_up(repeat.as_ref().map(|range| range.start)), holds_up(self.echoes.first()));
        let range = repeat.unwrap_or_else(|| if is_echo_due { 0..0 } else { self.take_unsent(room, record, pull) });
        if range.is_empty() {
            let range = take_first(&mut self.echoes, room).unwrap_or(range);
            self.echoes.add(&self.again.extract(&range.clone().into()));
            return range;
        }
        if echo {
            self.echoes.insert(range.clone());
        }
        range
    }

    /// The same with no echoes, of what has been pulled. A repeat takes along the new bytes that follow it.
    pub fn take_pulled(&mut self, room: u64) -> Range<u64> {
        let mut range = take_first(&mut self.lost, room).unwrap_or(self.unsent..self.unsent);
        if range.end == self.unsent {
            self.unsent = self.end().min(range.start + room);
            range.end = self.unsent;
        }
        range
    }

    /// It pulls one byte more than `room`, so as to know whether more waits.
    fn take_unsent(&mut self, room: u64, record: &mut Vec<u8>, pull: impl FnMut(&mut Vec<u8>)) -> Range<u64> {
        self.fill(room, record, pull);
        let start = self.unsent;
        self.unsent = self.end().min(start + room);
        start..self.unsent
    }

    pub fn copy(&self, range: Range<u64>, out: &mut Vec<u8>) {
        let (start, end) = ((range.start - self.base) as usize, (range.end - self.base) as usize);
        let (front, back) = self.buffer.as_slices();
        out.extend_from_slice(&front[start.min(front.len())..end.min(front.len())]);
        out.extend_from_slice(&back[start.saturating_sub(front.len())..end.saturating_sub(front.len())]);
    }

    pub fn lose(&mut self, range: Range<u64>) {
        self.lost.add(&Ranges::from(self.beyond_base(range)).without(&self.acked));
    }

    pub fn echo(&mut self, range: Range<u64>) {
        self.echoes.add(&Ranges::from(self.beyond_base(range)).without(&self.acked));
    }

    pub fn acknowledge(&mut self, range: Range<u64>) {
        let range = self.beyond_base(range);
        self.lost.remove(range.clone());
        self.echoes.remove(range.clone());
        self.again.remove(range.clone());
        self.acked.insert(range);
        let Some(end) = self.acked.iter().next().filter(|first| first.start == self.base).map(|first| first.end) else {
            return;
        };
        self.acked.remove(self.base..end);
        self.buffer.drain(..(end - self.base) as usize);
        self.base = end;
        if self.buffer.is_empty() {
            // Most lanes are idle most of the time.
            self.buffer = VecDeque::new();
        }
    }

    /// The rest of a frame's bytes have arrived in their echo.
    fn beyond_base(&self, range: Range<u64>) -> Range<u64> {
        range.start.max(self.base)..range.end.max(self.base)
    }

    /// The offset at which the next record will begin.
    pub fn end(&self) -> u64 {
        self.base + self.buffer.len() as u64
    }
}

fn take_first(set: &mut Ranges, room: u64) -> Option<Range<u64>> {
    let first = set.iter().next()?;
    let taken = first.start..first.end.min(first.start + room);
    set.remove(taken.clone());
    Some(taken)
}

/// The memory that a stored segment takes beyond its bytes.
const SEGMENT_OVERHEAD: u64 = 64;

#[derive(Default)]
pub struct ReceiveLane {
    /// The offset of the first byte that is missing.
    next: u64,
    /// The start of a record whose end has not come.
    partial: Vec<u8>,
    early: BTreeMap<u64, Box<[u8]>>,
    pub early_bytes: u64,
}

impl ReceiveLane {
    /// A sender that keeps to `window` is refused only if its segments are tiny. It will send them again.
    pub fn has_room(&self, offset: u64, window: u64) -> bool {
        offset <= self.next || self.early_bytes < 2 * window
    }

    pub fn receive(&mut self, offset: u64, bytes: &[u8], deliver: &mut impl FnMut(Vec<u8>)) -> Result<(), Malformed> {
        if offset > self.next {
            if self.early.get(&offset).is_none_or(|held| held.len() < bytes.len()) {
                self.early_bytes += weight(bytes);
                self.early_bytes -= self.early.insert(offset, bytes.into()).map_or(0, |held| weight(&held));
            }
            return Ok(());
        }
        self.append(offset, bytes, deliver)?;
        while let Some(entry) = self.early.first_entry().filter(|entry| *entry.key() <= self.next) {
            let (offset, bytes) = entry.remove_entry();
            self.early_bytes -= weight(&bytes);
            self.append(offset, &bytes, deliver)?;
        }
        Ok(())
    }

    pub fn next_offset(&self) -> u64 {
        self.next
    }

    fn append(&mut self, offset: u64, bytes: &[u8], deliver: &mut impl FnMut(Vec<u8>)) -> Result<(), Malformed> {
        let fresh = bytes.get((self.next - offset) as usize..).unwrap_or_default();
        self.next += fresh.len() as u64;
        if self.partial.is_empty() {
            self.partial = split_records(fresh, deliver)?.to_vec();
        } else {
            self.partial.extend_from_slice(fresh);
            let left = split_records(&self.partial, deliver)?.len();
            self.partial.drain(..self.partial.len() - left);
            if left == 0 {
                self.partial = Vec::new();
            }
        }
        Ok(())
    }
}

fn weight(segment: &[u8]) -> u64 {
    segment.len() as u64 + SEGMENT_OVERHEAD
}

/// Delivers the whole records at the front of `bytes`, and returns the rest.
fn split_records<'a>(mut bytes: &'a [u8], deliver: &mut impl FnMut(Vec<u8>)) -> Result<&'a [u8], Malformed> {
    const LONGEST_PREFIX: usize = 3;
    loop {
        let mut input = Reader::new(bytes);
        let len = match input.get() {
            Ok(len @ 1..=MAX_RECORD_BYTES) => len,
            Err(_) if bytes.len() < LONGEST_PREFIX => return Ok(bytes),
            _ => return Err(Malformed("impossible record length")),
        };
        let Ok(record) = input.take(len) else { return Ok(bytes) };
        deliver(record.to_vec());
        bytes = input.rest();
    }
}
