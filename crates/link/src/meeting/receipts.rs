//! Which frames have arrived, and when to say so. It is also the guard against replay.

use std::time::Duration;

use embermesh_bundle::Instant;

use crate::radio::Radio;
use crate::wire::{Ack, Level, Reply, Runs, expand};

/// Each frame is named in this many acknowledgements, so that losing a few repeats nothing.
const REPEATS: usize = 4;

#[derive(Default)]
pub struct Receipts {
    /// Frames are numbered from 1.
    pub largest: u64,
    largest_at: Instant,
    seen: Runs,
    reordering: bool,
    /// The largest number in each of the latest acknowledgements, oldest first.
    reported: [u64; REPEATS],
    reported_at: Option<Instant>,
    unreported: u64,
    pub ack_due: Option<Instant>,
}

impl Receipts {
    /// The full number of a frame, unless it has been seen or is too old to tell.
    pub fn fresh_number(&self, low: u16) -> Option<u64> {
        let number = expand(low, self.largest);
        let back = self.largest.checked_sub(number);
        (number > 0 && back.is_none_or(|back| back < Runs::DEPTH && !self.seen.has(back))).then_some(number)
    }

    pub fn record(&mut self, now: Instant, number: u64, reply: Reply, radio: &Radio) {
        let channel = &radio.channel;
        if number > self.largest {
            let ahead = u32::try_from(number - self.largest).unwrap_or(u32::MAX);
            self.seen.0 = self.seen.0.unbounded_shl(ahead) | 1;
            (self.largest, self.largest_at) = (number, now);
        } else {
            self.seen.0 |= 1 << (self.largest - number);
            self.reordering = true;
        }
        self.unreported += u64::from(reply != Reply::Never);
        let due = match reply {
            Reply::Never => return,
            Reply::AtGrant if self.unreported < 2 * channel.batch => return,
            Reply::Soon if self.unreported < channel.batch => now + channel.ack_delay(),
            // Probes that were held up arrive in a bunch, and one answer does for them all.
            Reply::Now => self.reported_at.map_or(now, |at| at + channel.probe_spacing(radio.crowd)),
            _ => now,
        };
        self.ack_due = Some(self.ack_due.map_or(due, |earlier| earlier.min(due)));
    }

    /// An acknowledgement that offers no terms yet.
    pub fn report(&mut self, now: Instant) -> Ack {
        let depth = if self.reordering { Runs::DEPTH } else { self.largest - self.reported[0] + 1 };
        self.reported.rotate_left(1);
        self.reported[REPEATS - 1] = self.largest;
        (self.reported_at, self.unreported, self.ack_due) = (Some(now), 0, None);
        Ack {
            largest: (self.largest as u16).to_le_bytes(),
            runs: Runs(self.seen.0 & ((1 << depth.min(Runs::DEPTH)) - 1)),
            delay_ms: milliseconds(now - self.largest_at),
            reordering: self.reordering,
            ..Ack::default()
        }
    }
}

pub fn milliseconds(span: Duration) -> Level {
    Level::at_least(u32::try_from(span.as_millis()).unwrap_or(u32::MAX))
}
