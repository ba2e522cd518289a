//! The sending half of one lane on a modem. Its offsets count from the start of the meeting.

use std::ops::Range;

use embermesh_bundle::{Instant, Ranges};

use super::wire::Part;
use embermesh_hop::lane::append_record;

/// How far a lane may run ahead of its oldest unacknowledged byte. Offsets go on air in 16 bits.
pub const WINDOW: u64 = 32 << 10;

#[derive(Default)]
pub struct Outgoing {
    /// When the caller's next record must go, if it may have one.
    pub due: Option<Instant>,
    /// What has been pulled, from the oldest unacknowledged byte on, and where that is.
    bytes: Vec<u8>,
    base: u64,
    unacked: Ranges,
    /// From where the parcel began to the end of what has been on air.
    parcel: Range<u64>,
    /// What the latest frame holds, or would hold but for want of an invitation.
    pub load: Range<u64>,
}

impl Outgoing {
    pub fn unacked_bytes(&self) -> usize {
        self.unacked.count() as usize
    }

    pub fn loaded_bytes(&self) -> usize {
        self.bytes_from(self.load.start) - self.bytes_from(self.load.end)
    }

    pub fn is_on_air(&self) -> bool {
        self.base < self.parcel.end
    }

    /// Empties the load. The next follows it if it `is_sequel`, and otherwise starts at the oldest byte.
    pub fn unload(&mut self, is_sequel: bool) {
        let from = if is_sequel { self.load.end } else { 0 };
        let start = self.ranges_from(from).next().map_or(self.end(), |range| range.start);
        self.load = start..start;
    }

    /// Pulls until more than `bytes` follow the start of the load, so as to know whether more waits.
    pub fn pull(&mut self, bytes: usize, mut pull: impl FnMut(&mut Vec<u8>)) {
        let mut record = Vec::new();
        while self.due.is_some() && self.bytes_from(self.load.start) <= bytes {
            let end = self.end();
            if append_record(&mut self.bytes, &mut record, &mut pull) {
                self.unacked.insert(end..self.end());
            } else {
                self.due = None;
            }
        }
    }

    pub fn fill(&mut self, room: usize) {
        let start = self.load.start;
        let first = self.sendable_from(start).next();
        self.load.end = first.map_or(start, |range| range.end.min(start + room as u64));
    }

    /// How many frames with this much room would hold what follows the load.
    pub fn frames_behind(&self, room: usize) -> usize {
        self.sendable_from(self.load.end).map(|range| ((range.end - range.start) as usize).div_ceil(room)).sum()
    }

    pub fn part(&self) -> Part<'_> {
        let bytes = &self.bytes[(self.load.start - self.base) as usize..(self.load.end - self.base) as usize];
        Part { offset: (self.load.start > self.parcel.start).then_some(self.load.start as u16), bytes }
    }

    pub fn sent(&mut self) {
        self.parcel.end = self.parcel.end.max(self.load.end);
    }

    pub fn acknowledge(&mut self, range: Range<u64>) {
        self.unacked.remove(range);
        let base = self.unacked.first().unwrap_or(self.end());
        // Most lanes are idle most of the time, so the room is given back too.
        (self.bytes, self.base) = (self.bytes[(base - self.base) as usize..].to_vec(), base);
    }

    pub fn begin_parcel(&mut self) {
        self.parcel.start = self.parcel.end;
    }

    fn ranges_from(&self, from: u64) -> impl Iterator<Item = Range<u64>> {
        self.unacked.iter().filter(move |range| range.end > from).map(move |range| range.start.max(from)..range.end)
    }

    fn sendable_from(&self, from: u64) -> impl Iterator<Item = Range<u64>> {
        self.ranges_from(from)
            .map(|range| range.start..range.end.min(self.base + WINDOW))
            .filter(|range| !range.is_empty())
    }

    fn bytes_from(&self, from: u64) -> usize {
        self.ranges_from(from).map(|range| (range.end - range.start) as usize).sum()
    }

    fn end(&self) -> u64 {
        self.base + self.bytes.len() as u64
    }
}
