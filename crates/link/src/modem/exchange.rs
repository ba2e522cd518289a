//! The lanes of one meeting, carried a *parcel* at a time.
//!
//! A parcel is the next bytes of both lanes. It lasts until all of it that has been on air is acknowledged, and it grows
//! meanwhile, so a repeat takes along what has come since. Most parcels fit one frame, which then needs no offsets. The
//! later frames of a burst have them, and its reply lists the frames that arrived, so that only the others go again.
//!
//! A parcel that rides on the first reply to new bytes is *covered*, and asks for no acknowledgement: if it is lost,
//! so is the reply, and the peer asks again.

use std::ops::Range;

use embermesh_bundle::{Instant, Malformed};
use smallvec::SmallVec;

use super::length::Length;
use super::outgoing::{Outgoing, WINDOW};
use super::wire::{Body, NUMBERS, Part, at_least, low_bits};
use crate::Lane;
use embermesh_hop::lane::{ReceiveLane, order, streak_after};

const SHORT_RECORD_BYTES: usize = 60;

/// What the next frame may hold.
#[derive(Clone, Copy)]
pub struct Space {
    /// The bytes that it has for the lanes up to and with each.
    pub rooms: [usize; 2],
    /// How many frames each lane should pull for.
    pub frames: u8,
    pub is_reply: bool,
    /// It goes on with a burst.
    pub is_sequel: bool,
}

#[derive(Default)]
pub struct Exchange {
    sending: [Outgoing; 2],
    pub length: Length,
    is_odd: bool,
    is_covered: bool,
    urgent_streak: u8,
    /// Frames are numbered from 1.
    pub last_sent: u64,
    pub last_acked: u64,
    /// The later frames that held data, with their loads.
    in_flight: Vec<(u64, [Range<u64>; 2])>,
    receiving: [ReceiveLane; 2],
    last_heard: u64,
    heard_odd: bool,
    /// Where the peer's parcel began, by lane.
    parcel_starts: [u64; 2],
    /// A bit for each frame of that parcel that brought data, from the last that was heard backward.
    heard: u32,
    /// The last one's number alone would not tell the peer what has arrived.
    owes_list: bool,
    /// No frame has yet acknowledged all of that.
    has_news: bool,
}

impl Exchange {
    pub fn wake(&mut self, lane: Lane, by: Instant) {
        by.bring_forward(&mut self.sending[lane as usize].due);
    }

    /// When a lane needs a frame of its own.
    pub fn due(&self, lane: Lane) -> Option<Instant> {
        let lane = &self.sending[lane as usize];
        let covered = if self.is_covered { lane.loaded_bytes() } else { 0 };
        if lane.unacked_bytes() > covered { Some(Instant::ZERO) } else { lane.due }
    }

    /// Whether bytes that have been pulled wait beside those of the latest frame.
    pub fn has_more(&self, lane: Lane) -> bool {
        self.sending[lane as usize].unacked_bytes() > self.sending[lane as usize].loaded_bytes()
    }

    /// How many frames with this much room would hold what a lane has pulled beyond the load.
    pub fn frames_behind(&self, lane: Lane, room: usize) -> u8 {
        self.sending[lane as usize].frames_behind(room).try_into().unwrap_or(u8::MAX)
    }

    /// The same, unless the caller has still more.
    pub fn frames_wanted(&self, lane: Lane, room: usize) -> u8 {
        let behind = self.frames_behind(lane, room);
        if behind > 0 && self.sending[lane as usize].due.is_some() { u8::MAX } else { behind }
    }

    /// About how many of the peer's frames were lost among those that came.
    pub fn frames_missing(&self, lane: Lane, room: usize) -> u8 {
        self.receiving[lane as usize].missing_bytes().div_ceil(room as u64).try_into().unwrap_or(u8::MAX)
    }

    pub fn has_urgent(&self) -> bool {
        self.sending[Lane::Urgent as usize].unacked_bytes() > 0
    }

    /// The room that the next frame needs for a lane's sake. A record that has yet to be pulled is taken to be short.
    pub fn wanted_bytes(&self, lane: Lane) -> usize {
        let lane = &self.sending[lane as usize];
        lane.unacked_bytes().max(lane.due.map_or(0, |_| SHORT_RECORD_BYTES)) + Body::MOST_EXTRA_BYTES
    }

    pub fn loaded_bytes(&self) -> usize {
        self.sending.iter().map(Outgoing::loaded_bytes).sum()
    }

    /// Whether the last frame that was written held any.
    pub fn bore_data(&self) -> bool {
        self.in_flight.last().is_some_and(|(number, _)| *number == self.last_sent)
    }

    pub fn is_covered(&self) -> bool {
        self.is_covered
    }

    pub fn awaits_ack(&self) -> bool {
        (self.loaded_bytes() > 0 || self.sending.iter().any(Outgoing::is_on_air)) && !self.is_covered
    }

    /// Whether one more frame could be mistaken for an earlier one.
    pub fn is_out_of_numbers(&self) -> bool {
        self.last_sent - self.last_acked >= NUMBERS - 1
    }

    /// Chooses the bytes of the next frame.
    pub fn load(&mut self, space: Space, mut pull: impl FnMut(Lane, &mut Vec<u8>)) {
        // An end that is asking must go on, or each could wait for the other.
        let will_be_asked = space.is_reply && self.has_news && !self.awaits_ack();
        let before = self.loaded_bytes();
        self.owes_list &= !space.is_sequel;
        self.sending.iter_mut().for_each(|lane| lane.unload(space.is_sequel));
        for lane in order(self.urgent_streak).into_iter().filter(|lane| space.rooms[*lane as usize] > 0) {
            let room = space.rooms[lane as usize];
            self.sending[lane as usize].pull(room * usize::from(space.frames), |record| pull(lane, record));
            self.sending[lane as usize].fill(room);
            let excess = (self.body(true, false).extra_bytes() + self.loaded_bytes()).saturating_sub(room);
            let sending = &mut self.sending[lane as usize];
            sending.fill(sending.loaded_bytes().saturating_sub(excess));
        }
        self.is_covered &= self.loaded_bytes() <= before;
        let has_more = Lane::ALL.into_iter().any(|lane| self.has_more(lane));
        self.is_covered = (self.is_covered || will_be_asked && self.loaded_bytes() > 0) && !has_more;
    }

    /// Appends the body of the frame that has been loaded, and returns its number.
    pub fn write(&mut self, with_load: bool, is_short: bool, out: &mut Vec<u8>) -> u64 {
        self.last_sent += 1;
        self.is_covered &= with_load;
        self.has_news = false;
        self.body(with_load, is_short).encode(out);
        if with_load && self.loaded_bytes() > 0 {
            self.in_flight.push((self.last_sent, self.sending.each_ref().map(|lane| lane.load.clone())));
            self.sending.iter_mut().for_each(Outgoing::sent);
            let is_passed_over = self.sending[Lane::Normal as usize].load.is_empty() && self.has_more(Lane::Normal);
            self.urgent_streak = if is_passed_over { streak_after(Lane::Urgent, self.urgent_streak) } else { 0 };
        }
        self.last_sent
    }

    fn body(&self, with_load: bool, is_short: bool) -> Body<'_> {
        let is_loaded = |part: &Part| with_load && !part.bytes.is_empty();
        let parts = self.sending.each_ref().map(|lane| Some(lane.part()).filter(is_loaded).unwrap_or_default());
        let earlier = if self.owes_list { self.heard >> 1 } else { 0 };
        Body { ack: low_bits(self.last_heard), earlier, is_odd: self.is_odd, is_short, parts }
    }

    /// The number of the peer's next frame, if it has these low bits. A replay is given a wrong one, and fails to open.
    pub fn next_number(&self, low: u8) -> u64 {
        at_least(self.last_heard + 1, low)
    }

    /// Returns how many frames with data it acknowledges. An error means that the peer has broken the protocol.
    pub fn read(&mut self, number: u64, body: &Body, mut deliver: impl FnMut(Lane, Vec<u8>)) -> Result<u8, Malformed> {
        let arrived = self.settle(body)?;
        if std::mem::replace(&mut self.heard_odd, body.is_odd) != body.is_odd {
            (self.parcel_starts, self.heard) = (self.receiving.each_ref().map(ReceiveLane::next_offset), 0);
        }
        let has_data = body.parts.iter().any(|part| !part.bytes.is_empty());
        self.heard = self.heard.unbounded_shl((number - self.last_heard) as u32) | u32::from(has_data);
        self.last_heard = number;
        self.owes_list = !has_data || body.parts.iter().any(|part| part.offset.is_some());
        for (lane, part) in Lane::ALL.into_iter().zip(body.parts) {
            let receiving = &mut self.receiving[lane as usize];
            let next = receiving.next_offset();
            let nearest = |low: u16| next.saturating_add_signed(low.wrapping_sub(next as u16).cast_signed().into());
            let offset = part.offset.map_or(self.parcel_starts[lane as usize], nearest);
            if !receiving.has_room(offset, 2 * WINDOW) {
                return Err(Malformed("runs too far ahead of a gap"));
            }
            receiving.receive(offset, part.bytes, &mut |record| deliver(lane, record))?;
            self.has_news |= receiving.next_offset() > next || offset > next;
            self.owes_list |=
                receiving.next_offset() > offset + part.bytes.len() as u64 || receiving.missing_bytes() > 0;
        }
        Ok(arrived)
    }

    fn settle(&mut self, body: &Body) -> Result<u8, Malformed> {
        let acked = at_least(self.last_acked, body.ack);
        if acked > self.last_sent {
            return Err(Malformed("acknowledges a frame that was never sent"));
        }
        self.last_acked = acked;
        let (heard, mut arrived) = (u64::from(body.earlier) << 1 | 1, 0);
        let bytes = |loads: &[Range<u64>; 2]| loads.iter().map(|load| (load.end - load.start) as usize).sum();
        let [mut arrived_loads, mut missing_loads] = <[SmallVec<[usize; 16]>; 2]>::default();
        for (number, loads) in self.in_flight.extract_if(.., |(number, _)| *number <= acked) {
            if heard >> (acked - number) & 1 == 1 {
                arrived_loads.push(bytes(&loads));
                self.sending.iter_mut().zip(loads).for_each(|(lane, load)| lane.acknowledge(load));
                arrived += 1;
            } else {
                missing_loads.push(bytes(&loads));
            }
        }
        missing_loads.extend(self.in_flight.iter().map(|(_, loads)| bytes(loads)));
        self.length.settle(&arrived_loads, &missing_loads);
        if arrived > 0 && !self.sending.iter().any(Outgoing::is_on_air) {
            self.sending.iter_mut().for_each(Outgoing::begin_parcel);
            (self.is_odd, self.is_covered, self.in_flight) = (!self.is_odd, false, Vec::new());
        }
        Ok(arrived)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const ROOM: usize = 227;

    #[derive(Default)]
    struct End {
        exchange: Exchange,
        sent: [Vec<Vec<u8>>; 2],
        received: [Vec<Vec<u8>>; 2],
    }

    /// Sends one frame, whose lanes pull new records with this chance.
    fn pass(from: &mut End, to: Option<&mut End>, space: Space, chance: f64, dice: &mut ChaCha8Rng) {
        Lane::ALL.into_iter().for_each(|lane| from.exchange.wake(lane, Instant::ZERO));
        from.exchange.load(space, |lane, record| {
            if dice.random_bool(if lane == Lane::Urgent { chance / 10.0 } else { chance }) {
                record.extend((0..dice.random_range(1..900)).map(|_| dice.random::<u8>()));
                from.sent[lane as usize].push(record.clone());
            }
        });
        let mut frame = Vec::new();
        let number = from.exchange.write(true, false, &mut frame);
        assert!(frame.len() <= 1 + ROOM);
        if let Some(End { exchange, received, .. }) = to {
            let deliver = |lane, record| received[lane as usize].push(record);
            exchange.read(number, &Body::parse(&frame).unwrap(), deliver).unwrap();
        }
    }

    /// The ends take turns at bursts, whose frames arrive if `arrives` says so of their place.
    fn play(seed: u64, arrives: impl Fn(u8, &mut ChaCha8Rng) -> bool) {
        let (mut ends, dice) = ([End::default(), End::default()], &mut ChaCha8Rng::seed_from_u64(seed));
        for round in 0..400 {
            let ([from, to], is_draining) = (&mut ends, round >= 300);
            let frames = dice.random_range(1..=12);
            for place in 0..frames {
                let rooms = [ROOM, if is_draining { ROOM } else { [ROOM, ROOM, 60, 0][dice.random_range(0..4)] }];
                let is_last_number = from.exchange.last_sent - to.exchange.last_heard > 8;
                let to = (is_draining || arrives(place, dice) || is_last_number).then_some(&mut *to);
                let space = Space { rooms, frames, is_reply: place == 0, is_sequel: place > 0 };
                if !from.exchange.is_out_of_numbers() {
                    pass(from, to, space, if is_draining { 0.0 } else { 0.9 }, dice);
                }
            }
            ends.swap(0, 1);
        }
        assert!(ends[0].sent == ends[1].received && ends[1].sent == ends[0].received, "seed {seed}");
    }

    #[test]
    fn both_lanes_arrive_whole_and_in_order_whichever_frames_are_lost() {
        (0..20).for_each(|seed| play(seed, |_, dice| dice.random_bool(0.7)));
    }

    /// The offsets would wrap if the lanes went on past the gap.
    #[test]
    fn a_gap_that_is_never_filled_stops_its_lane_and_garbles_nothing() {
        (0..5).for_each(|seed| play(seed, |place, _| place > 3));
    }
}
