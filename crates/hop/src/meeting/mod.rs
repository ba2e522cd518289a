//! Either end of a meeting in rounds: its keys, its two lanes in each direction, and the parcels that are in flight.
//!
//! A *parcel* is the sealed part of a child's frame, or of a long entry in a call:
//!
//! ```text
//! number and marks | acknowledgement and flags | address | sealed: flags, missed, note, segments | tag
//! ```
//!
//! Numbers are cut to six bits, and a parcel omits its offsets while nothing is in flight. The tag covers all of those in
//! full, so two ends that disagree about one reject the parcel, and never misplace a byte.

mod length;
#[cfg(test)]
pub(crate) mod tests;

use alloc::vec::Vec;
use core::ops::Range;

use embermesh_bundle::{Instant, Malformed, Reader, Wire};

use self::length::Length;
use crate::cipher::{Key, TAG_BYTES};
use crate::ditto::Signals;
use crate::lane::{Lane, ReceiveLane, SendLane, order, streak_after};
use crate::timing::NEVER;
use crate::wire::{Brief, Note, ShortTag};

/// What a parcel takes beyond its address, note and segments.
pub const PARCEL_OVERHEAD: usize = 3 + TAG_BYTES;
/// The most that a parcel spends on saying which parcels it has missed, and where its bytes belong.
pub const PLACING_BYTES: usize = 2 + 2 * OFFSET_BYTES + 2;
const OFFSET_BYTES: usize = 2;
/// A lane runs no further ahead of its oldest missing byte, which is well within what an offset can say.
const WINDOW: u64 = 8192;
const TASK_BYTES: u64 = 128;
const MOST_TRIALS: usize = 4;
const NUMBERS: u64 = 64;
const MOST_GIVEN_UP: usize = 4;
/// In the second byte.
const IS_SETTLED: u8 = 0x40;
const HAS_MISSED: u8 = 0x80;
/// The note has the other bits of the first sealed byte.
const HAS_SEGMENT: [u8; 2] = [0x40, 0x80];
const URGENT: usize = Lane::Urgent as usize;
const NORMAL: usize = Lane::Normal as usize;

type Ranges = [Range<u64>; 2];

pub struct Meeting {
    keys: [Key; 2],
    /// Under which this end makes and checks short tags.
    short_keys: [[u8; 32]; 2],
    sending: [SendLane; 2],
    /// By lane, when the caller's records may wait no longer.
    due: [Instant; 2],
    /// The offset beyond which the urgent lane has only *talk*, which is no message and which none waits for.
    talk_from: u64,
    /// The normal lane sends nothing.
    is_shut: bool,
    streak: u8,
    /// The number of the last parcel. The first is 1.
    sent: u64,
    flights: Vec<(u64, Ranges)>,
    /// The last that were taken to be lost with no word from the peer. Their acknowledgement may only be late.
    given_up: Vec<(u64, Ranges)>,
    receiving: [ReceiveLane; 2],
    /// The highest number that has come, and a bit for each of those before it that has not.
    heard: u64,
    missed: u16,
    /// The highest number that the peer is known to have heard.
    acknowledged: u64,
    signals: Signals,
    length: Length,
    trials: Vec<Trial>,
}

/// What has become of a parcel with so many lane bytes.
#[derive(Clone, Copy, Debug)]
pub struct Trial {
    pub bytes: usize,
    pub has_arrived: bool,
}

/// The bytes that the next parcel will hold. It must be sealed next.
pub struct Cut {
    ranges: Ranges,
    is_settled: bool,
}

impl Cut {
    pub fn bytes(&self, lane: Lane) -> usize {
        let range = &self.ranges[lane as usize];
        (range.end - range.start) as usize
    }

    pub fn is_empty(&self) -> bool {
        self.ranges.iter().all(Range::is_empty)
    }
}

pub struct Opened {
    pub note: Note,
    /// It held bytes of a lane.
    pub has_data: bool,
    /// How many just before it were lost.
    pub skipped: u32,
    pub records: Vec<(Lane, Vec<u8>)>,
}

impl Meeting {
    /// Takes the secrets under which this end sends and receives.
    pub fn new(secrets: [[u8; 32]; 2]) -> Self {
        Self {
            keys: secrets.each_ref().map(Key::new),
            short_keys: secrets.map(|secret| blake3::derive_key("embermesh rounds short tag", &secret)),
            sending: Default::default(),
            due: [NEVER; 2],
            talk_from: 0,
            is_shut: false,
            streak: 0,
            sent: 0,
            flights: Vec::new(),
            given_up: Vec::new(),
            receiving: Default::default(),
            heard: 0,
            missed: 0,
            acknowledged: 0,
            signals: Signals::default(),
            length: Length::default(),
            trials: Vec::new(),
        }
    }

    pub fn wake(&mut self, lane: Lane, by: Instant) {
        self.sending[lane as usize].awake = true;
        self.due[lane as usize] = self.due[lane as usize].min(by);
    }

    /// From when something that ranks with a lane should have gone. Talk ranks with the normal one.
    pub fn due(&self, lane: Lane) -> Instant {
        match (lane, self.is_pressing()) {
            (Lane::Normal, _) if self.is_shut => NEVER,
            (_, true) => self.due[lane as usize],
            (Lane::Urgent, false) => NEVER,
            (Lane::Normal, false) => self.due[URGENT].min(self.due[NORMAL]),
        }
    }

    /// While the normal lane is shut, it pulls nothing, and what it has pulled does not count as waiting. Talk waits too.
    pub fn shut(&mut self, is_shut: bool) {
        self.is_shut = is_shut;
    }

    pub fn is_shut(&self) -> bool {
        self.is_shut
    }

    fn is_open(&self, lane: Lane) -> bool {
        lane == Lane::Urgent || !self.is_shut
    }

    /// Whether the urgent lane may have more than talk to send.
    pub fn is_pressing(&self) -> bool {
        self.sending[URGENT].awake || self.sending[URGENT].next_offset() < self.talk_from
    }

    /// Whether it has more than talk in flight.
    pub fn is_pressing_in_flight(&self) -> bool {
        self.in_flight(Lane::Urgent) > 0 && self.sending[URGENT].base() < self.talk_from
    }

    /// Whether an urgent message has been pulled, and is not yet acknowledged.
    pub fn is_pressed(&self) -> bool {
        self.pressing_bytes() > 0
    }

    /// The bytes up to the end of the last such message.
    pub fn pressing_bytes(&self) -> usize {
        self.talk_from.saturating_sub(self.sending[URGENT].base()) as usize
    }

    /// Pulls records until more than `bytes` wait in the lane, or there are no more. `pull` says whether each is talk.
    pub fn fill(&mut self, lane: Lane, bytes: usize, now: Instant, mut pull: impl FnMut(&mut Vec<u8>) -> bool) {
        if !self.is_open(lane) {
            return;
        }
        let (sending, mut has_message) = (&mut self.sending[lane as usize], false);
        let base = sending.base();
        sending.fill(bytes as u64, &mut Vec::new(), |record| {
            has_message |= !pull(record) && !record.is_empty();
            if lane == Lane::Normal {
                self.signals.handle_pulled(record, base);
            }
        });
        if lane == Lane::Urgent && has_message {
            self.talk_from = sending.end();
        }
        self.review_due(lane, now);
    }

    /// The bytes that have been pulled, and are yet to be sent or to be sent again.
    pub fn waiting(&self, lane: Lane) -> usize {
        if self.is_open(lane) { self.sending[lane as usize].waiting() as usize } else { 0 }
    }

    /// The bytes that have been sent, from the oldest that is not acknowledged.
    pub fn unsettled(&self, lane: Lane) -> usize {
        self.sending[lane as usize].unsettled() as usize
    }

    /// How many of those in the normal lane, from its end, dittos can stand for.
    pub fn repeats_waiting(&self) -> usize {
        self.signals.trailing_bytes().min(self.waiting(Lane::Normal))
    }

    /// Whether all that has been sent is acknowledged.
    pub fn is_settled(&self) -> bool {
        self.sending.iter().all(SendLane::is_settled)
    }

    /// How many parcels have gone since the last that the peer is known to have had.
    pub fn unacknowledged(&self) -> u64 {
        self.sent - self.acknowledged
    }

    /// The number of its last parcel.
    pub fn sent(&self) -> u64 {
        self.sent
    }

    pub fn has_flights(&self) -> bool {
        !self.flights.is_empty()
    }

    /// The bytes of a lane that are in flight.
    pub fn in_flight(&self, lane: Lane) -> usize {
        self.flights.iter().map(|(_, ranges)| ranges[lane as usize].clone().count()).sum()
    }

    /// How many of the peer's parcels it knows that it has missed, since the last that left nothing in flight.
    pub fn missed(&self) -> u32 {
        self.missed.count_ones()
    }

    /// The longest datagram that may hold its parcels, while longer ones are being lost.
    pub fn frame_limit(&self) -> Option<usize> {
        self.length.limit()
    }

    /// The first few since this was last called.
    pub fn take_trials(&mut self) -> Vec<Trial> {
        core::mem::take(&mut self.trials)
    }

    /// The peer is known to have given up on the parcels that were missed.
    pub fn forget_missed(&mut self) {
        self.missed = 0;
    }

    /// Whether the peer has acknowledged every parcel and byte.
    pub fn is_in_step(&self) -> bool {
        self.acknowledged == self.sent && self.is_settled()
    }

    /// Takes whatever is still in flight to be lost.
    pub fn give_up_flights(&mut self, now: Instant) {
        for (number, ranges) in core::mem::take(&mut self.flights) {
            self.given_up.push((number, ranges.clone()));
            self.settle(ranges, false, now);
        }
        self.given_up.drain(..self.given_up.len().saturating_sub(MOST_GIVEN_UP));
    }

    /// The same, for its last parcel alone.
    pub fn give_up_last(&mut self, now: Instant) {
        let last = self.flights.pop_if(|(number, _)| *number == self.sent);
        let earlier = core::mem::replace(&mut self.flights, Vec::from_iter(last));
        self.give_up_flights(now);
        self.flights = earlier;
    }

    /// What a parcel would spend on placing its bytes, if it took from each of these lanes that has any.
    pub fn placing_bytes(&self, lanes: &[Lane]) -> usize {
        let segments = lanes.iter().filter(|lane| self.waiting(**lane) > 0).count();
        let offsets = if self.is_settled() { 0 } else { OFFSET_BYTES * segments };
        offsets + 2 * usize::from(self.missed != 0) + 2 * usize::from(segments > 1)
    }

    /// Chooses bytes that have been pulled, for a parcel with so much `room` beyond its overhead, address and note.
    pub fn cut(&mut self, room: usize, lanes: &[Lane], now: Instant) -> Cut {
        let mut cut = Cut { ranges: [0..0, 0..0], is_settled: self.is_settled() };
        let mut room = room.saturating_sub(self.placing_bytes(lanes)) as u64;
        for lane in order(self.streak).into_iter().filter(|lane| lanes.contains(lane)) {
            let (is_waiting, sending) = (self.waiting(lane) > 0, &mut self.sending[lane as usize]);
            if room > 0 && is_waiting && sending.has_work(WINDOW) {
                let range = sending.take_pulled(room);
                (room, self.streak) = (room - (range.end - range.start), streak_after(lane, self.streak));
                cut.ranges[lane as usize] = range;
                // What is left goes to the back of the queue, unless it is only the end of something urgent.
                if lane == Lane::Normal || sending.waiting() > cut.bytes(lane) as u64 + TASK_BYTES {
                    self.due[lane as usize] = now;
                }
                self.review_due(lane, now);
            }
        }
        cut
    }

    /// Returns the parcel. `marks` are the top two bits of its first byte.
    pub fn seal(&mut self, cut: Cut, marks: u8, address: &[u8], note: Note) -> Vec<u8> {
        self.sent += 1;
        let flags = if cut.is_settled { IS_SETTLED } else { 0 } | if self.missed != 0 { HAS_MISSED } else { 0 };
        let mut parcel = Vec::from([marks | (self.sent % NUMBERS) as u8, flags | (self.heard % NUMBERS) as u8]);
        parcel.extend_from_slice(address);
        let header_bytes = parcel.len();
        let segments = || Lane::ALL.into_iter().filter(|lane| cut.bytes(*lane) > 0);
        parcel.push(segments().fold(note.flags(), |flags, lane| flags | HAS_SEGMENT[lane as usize]));
        parcel.extend(self.missed.to_le_bytes().into_iter().filter(|_| self.missed != 0));
        note.encode(&mut parcel);
        for lane in segments() {
            let range = cut.ranges[lane as usize].clone();
            parcel.extend((range.start as u16).to_le_bytes().into_iter().filter(|_| !cut.is_settled));
            if lane == Lane::Urgent && cut.bytes(Lane::Normal) > 0 {
                cut.bytes(lane).encode(&mut parcel);
            }
            self.sending[lane as usize].copy(range, &mut parcel);
        }
        let offsets = cut.is_settled.then(|| self.sending.each_ref().map(SendLane::base));
        let (header, body) = parcel.split_at_mut(header_bytes);
        let tag = self.keys[0].seal(0, self.sent, &covered(header, self.heard, offsets), body);
        parcel.extend(tag);
        self.flights.extend((!cut.is_empty()).then_some((self.sent, cut.ranges)));
        parcel
    }

    /// Whether [`Self::open`] would take it.
    pub fn can_open(&self, parcel: &[u8], address_bytes: usize) -> bool {
        self.unseal(parcel, address_bytes).is_some()
    }

    /// Its number, the one that it acknowledges, and its body.
    fn unseal(&self, parcel: &[u8], address_bytes: usize) -> Option<(u64, u64, Vec<u8>)> {
        let (header, sealed) = parcel.split_at_checked(2 + address_bytes)?;
        let (body, tag) = sealed.split_last_chunk()?;
        let number = self.heard + 1 + u64::from(header[0]).wrapping_sub(self.heard + 1) % NUMBERS;
        let acknowledged = self.sent.checked_sub(self.sent.wrapping_sub(header[1].into()) % NUMBERS)?;
        let is_settled = header[1] & IS_SETTLED != 0;
        let offsets = is_settled.then(|| self.receiving.each_ref().map(ReceiveLane::next_offset));
        let mut body = body.to_vec();
        let is_genuine = self.keys[1].open(0, number, &covered(header, acknowledged, offsets), &mut body, *tag);
        is_genuine.then_some((number, acknowledged, body))
    }

    /// `None` unless the parcel is genuine and fresh. After an error the meeting must end.
    pub fn open(&mut self, parcel: &[u8], address_bytes: usize, now: Instant) -> Option<Result<Opened, Malformed>> {
        self.unseal(parcel, address_bytes).map(|(number, acknowledged, body)| {
            let is_settled = parcel[1] & IS_SETTLED != 0;
            let skipped = (number - self.heard - 1) as u32;
            self.note_heard(number, is_settled);
            let mut input = Reader::new(&body);
            let flags: u8 = input.get()?;
            let missed = if parcel[1] & HAS_MISSED != 0 { u16::from_le_bytes(input.get()?) } else { 0 };
            self.acknowledge(acknowledged, missed, now);
            let has = HAS_SEGMENT.map(|bit| flags & bit != 0);
            let note = Note::decode(flags, &mut input)?;
            let mut opened = Opened { note, has_data: has.contains(&true), skipped, records: Vec::new() };
            for lane in Lane::ALL.into_iter().filter(|lane| has[*lane as usize]) {
                let next = self.receiving[lane as usize].next_offset();
                let ahead = if is_settled { 0 } else { u16::from_le_bytes(input.get()?).wrapping_sub(next as u16) };
                let offset = next.checked_add_signed((ahead as i16).into()).ok_or(Malformed("impossible offset"))?;
                let len = if lane == Lane::Urgent && has[NORMAL] { input.get()? } else { input.rest().len() };
                self.receive(lane, offset, input.take(len)?, &mut opened.records)?;
            }
            Ok(opened)
        })
    }

    /// What a short entry would say, if one could say all that a long one would. Its tag covers what the peer has heard.
    /// So unless they are in step, the caller must be sure that the peer `has_told_all`, and has heard nothing since.
    pub fn fits_short_entry(&self, has_told_all: bool) -> Option<Brief> {
        let skipped = u8::try_from(self.sent - self.acknowledged).ok().filter(|it| *it <= Brief::MOST_SKIPPED)?;
        let is_known = self.is_in_step() || has_told_all && !self.has_flights() && !self.sending[NORMAL].has_holes();
        (self.missed == 0 && is_known).then(|| Brief {
            ditto: self.signals.repeat_at(self.sending[NORMAL].base()).filter(|_| !self.is_shut),
            skipped,
        })
    }

    /// Says that all of the peer's parcels have come. Ask [`Self::fits_short_entry`] first.
    pub fn seal_short(&mut self, brief: Brief, now: Instant) -> ShortTag {
        self.sent += 1;
        if let Some(ditto) = brief.ditto {
            let range = self.sending[NORMAL].take_pulled(ditto.lane_bytes() as u64);
            self.flights.push((self.sent, [0..0, range]));
            self.review_due(Lane::Normal, now);
        }
        short_tag(&self.short_keys[0], self.sent, self.heard, self.sending[NORMAL].base(), brief)
    }

    /// The same as [`Self::open`], for a short entry.
    pub fn open_short(&mut self, tag: ShortTag, brief: Brief, now: Instant) -> Option<Result<Opened, Malformed>> {
        let (number, acknowledged) = (self.heard + 1 + u64::from(brief.skipped), self.flights.last()?.0);
        let offset = self.receiving[NORMAL].next_offset();
        let again = if let Some(ditto) = brief.ditto { Some(self.signals.again(ditto)?) } else { None };
        (tag == short_tag(&self.short_keys[1], number, acknowledged, offset, brief)).then(|| {
            self.note_heard(number, true);
            self.acknowledge(acknowledged, 0, now);
            let mut opened =
                Opened { note: Note::default(), has_data: again.is_some(), skipped: 0, records: Vec::new() };
            again.map(|bytes| self.receive(Lane::Normal, offset, &bytes, &mut opened.records)).transpose()?;
            Ok(opened)
        })
    }

    fn note_heard(&mut self, number: u64, is_settled: bool) {
        let step = (number - self.heard).min(u64::from(u16::BITS) + 1);
        let missed = u64::from(self.missed) << step | ((1 << (step - 1)) - 1);
        (self.heard, self.missed) = (number, if is_settled { 0 } else { missed as u16 });
    }

    fn acknowledge(&mut self, highest: u64, missed: u16, now: Instant) {
        self.acknowledged = highest;
        // The peer may have been told to forget what it had missed, so only the highest is certain.
        let late = self.given_up.iter().find(|(number, _)| *number == highest).map(|(_, ranges)| ranges.clone());
        self.given_up.retain(|(number, _)| *number > highest);
        for (lane, range) in late.into_iter().flat_map(|ranges| Lane::ALL.into_iter().zip(ranges)) {
            self.sending[lane as usize].acknowledge(range);
            self.review_due(lane, now);
        }
        let judged = self.flights.partition_point(|(number, _)| *number <= highest);
        for (number, ranges) in Vec::from_iter(self.flights.drain(..judged)) {
            let age = highest - number;
            self.settle(ranges, age == 0 || age <= u16::BITS.into() && missed >> (age - 1) & 1 == 0, now);
        }
    }

    fn settle(&mut self, ranges: Ranges, has_arrived: bool, now: Instant) {
        let bytes = ranges.iter().map(|range| range.clone().count()).sum();
        self.length.settle(bytes, has_arrived);
        self.trials.extend((self.trials.len() < MOST_TRIALS).then_some(Trial { bytes, has_arrived }));
        for (lane, range) in Lane::ALL.into_iter().zip(ranges).filter(|(_, range)| !range.is_empty()) {
            if has_arrived {
                self.sending[lane as usize].acknowledge(range);
            } else {
                self.sending[lane as usize].lose(range);
                self.due[lane as usize] = self.due[lane as usize].min(now);
                self.review_due(lane, now);
            }
        }
    }

    fn receive(
        &mut self,
        lane: Lane,
        offset: u64,
        bytes: &[u8],
        out: &mut Vec<(Lane, Vec<u8>)>,
    ) -> Result<(), Malformed> {
        let receiving = &mut self.receiving[lane as usize];
        if !receiving.has_room(offset, 4 * WINDOW) {
            return Err(Malformed("a lane has run past its window"));
        }
        receiving.receive(offset, bytes, &mut |record| {
            if lane == Lane::Normal {
                self.signals.handle_received(&record);
            }
            out.push((lane, record));
        })
    }

    /// Bytes that were pulled for a ride keep their time if they miss it.
    fn review_due(&mut self, lane: Lane, now: Instant) {
        let (sending, due) = (&self.sending[lane as usize], &mut self.due[lane as usize]);
        *due = match sending.waiting() {
            0 if sending.awake => *due,
            0 => NEVER,
            _ if *due == NEVER => now,
            _ => *due,
        };
    }
}

/// What a parcel's tag covers beside its body.
fn covered(header: &[u8], acknowledged: u64, offsets: Option<[u64; 2]>) -> Vec<u8> {
    let mut covered = header.to_vec();
    (acknowledged, offsets.map(|[urgent, normal]| (urgent, normal))).encode(&mut covered);
    covered
}

fn short_tag(key: &[u8; 32], number: u64, acknowledged: u64, offset: u64, brief: Brief) -> ShortTag {
    let hash = blake3::keyed_hash(key, &((number, acknowledged), (offset, brief)).to_bytes());
    core::array::from_fn(|index| hash.as_bytes()[index])
}
