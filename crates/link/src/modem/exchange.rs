//! The lanes of one meeting, carried a *parcel* at a time.
//!
//! A parcel is the next bytes of both lanes. It goes in every frame until a frame that held all of it is acknowledged,
//! and it grows meanwhile, so a repeat takes along what has come since. The receiver skips the part that it has.
//!
//! A parcel that rides on the first reply to new bytes is *covered*, and asks for no acknowledgement: if it is lost,
//! so is the reply, and the peer asks again.

use embermesh_bundle::{Instant, Malformed};

use super::wire::{Body, NUMBERS, at_least, low_bits};
use crate::Lane;
use crate::lane::{ReceiveLane, append_record, order, streak_after};

const SHORT_RECORD_BYTES: usize = 60;

#[derive(Default)]
struct Outgoing {
    /// When the caller's next record must go, if it may have one.
    due: Option<Instant>,
    /// What has been pulled and is not acknowledged, and how much of that is in the parcel.
    bytes: Vec<u8>,
    parcel: usize,
    /// How much of that has been on air. The rest can still make way for the other lane.
    sent: usize,
}

#[derive(Default)]
pub struct Exchange {
    sending: [Outgoing; 2],
    is_odd: bool,
    is_covered: bool,
    urgent_streak: u8,
    /// Frames are numbered from 1.
    pub last_sent: u64,
    pub last_acked: u64,
    /// A bit for each recent frame that held all that has been on air, at its number's low bits.
    bearers: u32,
    receiving: [ReceiveLane; 2],
    last_heard: u64,
    heard_odd: bool,
    /// How much of the peer's parcel has arrived, by lane.
    taken: [usize; 2],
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
        let covered = if self.is_covered { lane.parcel } else { 0 };
        if lane.bytes.len() > covered { Some(Instant::ZERO) } else { lane.due }
    }

    /// Whether bytes that have been pulled wait behind the parcel.
    pub fn has_more(&self, lane: Lane) -> bool {
        self.sending[lane as usize].bytes.len() > self.sending[lane as usize].parcel
    }

    pub fn has_urgent(&self) -> bool {
        !self.sending[Lane::Urgent as usize].bytes.is_empty()
    }

    /// The room that the next frame needs for the urgent lane's sake. A record that has yet to be pulled is taken to be short.
    pub fn urgent_bytes(&self) -> usize {
        let [urgent, normal] = &self.sending;
        urgent.bytes.len().max(urgent.due.map_or(0, |_| SHORT_RECORD_BYTES)) + Body::SPLIT_BYTES + normal.sent
    }

    pub fn parcel_bytes(&self) -> usize {
        self.sending.iter().map(|lane| lane.parcel).sum()
    }

    pub fn is_covered(&self) -> bool {
        self.is_covered
    }

    pub fn awaits_ack(&self) -> bool {
        self.parcel_bytes() > 0 && !self.is_covered
    }

    /// Whether one more frame could be mistaken for an earlier one.
    pub fn is_out_of_numbers(&self) -> bool {
        self.last_sent - self.last_acked >= NUMBERS - 1
    }

    /// Lets the parcel grow, to a length that is given for each lane.
    pub fn load(&mut self, rooms: [usize; 2], is_reply: bool, mut pull: impl FnMut(Lane, &mut Vec<u8>)) {
        self.sending.iter_mut().for_each(|lane| lane.parcel = lane.sent);
        // An end that is asking must go on, or each could wait for the other.
        let will_be_asked = is_reply && self.has_news && !self.awaits_ack();
        let (before, mut record) = (self.parcel_bytes(), Vec::new());
        for lane in order(self.urgent_streak) {
            let other = self.parcel_bytes() - self.sending[lane as usize].parcel;
            let room = rooms[lane as usize].saturating_sub(if other > 0 { other + Body::SPLIT_BYTES } else { 0 });
            let sending = &mut self.sending[lane as usize];
            // It pulls one byte more than there is room for, so as to know whether more waits.
            while sending.due.is_some() && sending.bytes.len() <= room && rooms[lane as usize] > 0 {
                if !append_record(&mut sending.bytes, &mut record, |record| pull(lane, record)) {
                    sending.due = None;
                }
            }
            sending.parcel = sending.bytes.len().min(room).max(sending.parcel);
        }
        if self.parcel_bytes() > before {
            self.is_covered = false;
        }
        let has_more = Lane::ALL.into_iter().any(|lane| self.has_more(lane));
        self.is_covered = (self.is_covered || will_be_asked && self.parcel_bytes() > 0) && !has_more;
    }

    /// Appends the body of the next frame, and returns its number.
    pub fn write(&mut self, with_parcel: bool, is_short: bool, out: &mut Vec<u8>) -> u64 {
        self.last_sent += 1;
        let place = low_bits(self.last_sent);
        if with_parcel && self.sending.iter().any(|lane| lane.parcel > lane.sent) {
            self.bearers = 0;
        }
        self.bearers = self.bearers & !(1 << place) | u32::from(with_parcel) << place;
        self.is_covered &= with_parcel;
        self.has_news = false;
        self.sending.iter_mut().filter(|_| with_parcel).for_each(|lane| lane.sent = lane.parcel);
        let parcel = self.sending.each_ref().map(|lane| &lane.bytes[..if with_parcel { lane.parcel } else { 0 }]);
        Body { ack: low_bits(self.last_heard), is_odd: self.is_odd, is_short, parcel }.encode(out);
        self.last_sent
    }

    /// The number of the peer's next frame, if it has these low bits. A replay is given a wrong one, and fails to open.
    pub fn next_number(&self, low: u8) -> u64 {
        at_least(self.last_heard + 1, low)
    }

    /// An error means that the peer has broken the protocol, and the meeting cannot go on.
    pub fn read(&mut self, number: u64, body: &Body, mut deliver: impl FnMut(Lane, Vec<u8>)) -> Result<(), Malformed> {
        let acked = at_least(self.last_acked, body.ack);
        if acked > self.last_sent {
            return Err(Malformed("acknowledges a frame that was never sent"));
        }
        (self.last_heard, self.last_acked) = (number, acked);
        if self.bearers >> body.ack & 1 == 1 && self.sending.iter().any(|lane| lane.sent > 0) {
            self.retire_parcel();
        }
        if std::mem::replace(&mut self.heard_odd, body.is_odd) != body.is_odd {
            self.taken = [0; 2];
        }
        for lane in Lane::ALL {
            let taken = &mut self.taken[lane as usize];
            let fresh = body.parcel[lane as usize].get(*taken..).unwrap_or_default();
            *taken += fresh.len();
            self.has_news |= !fresh.is_empty();
            self.receiving[lane as usize].extend(fresh, &mut |record| deliver(lane, record))?;
        }
        Ok(())
    }

    fn retire_parcel(&mut self) {
        let was_passed_over = self.sending[Lane::Normal as usize].parcel == 0 && self.has_more(Lane::Normal);
        self.urgent_streak = if was_passed_over { streak_after(Lane::Urgent, self.urgent_streak) } else { 0 };
        for lane in &mut self.sending {
            *lane = Outgoing { bytes: lane.bytes[lane.sent..].to_vec(), due: lane.due, parcel: 0, sent: 0 };
        }
        (self.is_odd, self.is_covered, self.bearers) = (!self.is_odd, false, 0);
    }
}
