//! Which frames have arrived, and when to say so. It is also the guard against replay.

use std::time::Duration;

use embermesh_bundle::Instant;

use super::OPENING_SPACING;
use crate::ip::radio::Radio;
use crate::wire::{Ack, Detail, Level, Pair, Reply, Runs, Truncated};

/// How long the acknowledgement of a frame that is in no hurry waits for a ride. Its loss shows that much later.
pub const LEISURE: Duration = Duration::from_millis(400);
/// Each frame is named in this many acknowledgements, so that losing a few repeats nothing.
const REPEATS: usize = 4;
/// Bare acknowledgements need no answer, but naming one now and then keeps their numbers short.
const MOST_UNNAMED: u64 = 32;
/// After this many frames a peer has either come up or given up.
const OPENING_FRAMES: u64 = 16;

#[derive(Default)]
pub struct Receipts {
    /// Frames are numbered from 1.
    pub largest: u64,
    largest_at: Instant,
    largest_radio: usize,
    /// How long the largest's number was on air.
    number_bytes: usize,
    seen: Runs,
    /// Frames have passed each other on one radio.
    reordering: bool,
    /// The largest number in each of the latest acknowledgements, oldest first.
    reported: [u64; REPEATS],
    reported_at: Option<Instant>,
    reported_crowd: Level,
    unreported: u64,
    /// The sender is timing the round trip.
    is_timed: bool,
    /// The latest pair, until the sender has been told of it.
    pub pair: Option<Pair>,
    pub ack_due: Option<Instant>,
}

impl Receipts {
    /// The full number of a frame, unless it has been seen or is too old to tell.
    pub fn fresh_number(&self, number: Truncated) -> Option<u64> {
        let number = number.nearest(self.largest);
        let back = self.largest.checked_sub(number);
        (number > 0 && back.is_none_or(|back| back < Runs::DEPTH && !self.seen.has(back))).then_some(number)
    }

    pub fn record(
        &mut self,
        now: Instant,
        number: u64,
        number_bytes: usize,
        reply: Reply,
        (index, radio): (usize, &Radio),
    ) {
        let channel = &radio.channel;
        let in_order = number == self.largest + 1;
        if number > self.largest {
            let ahead = u32::try_from(number - self.largest).unwrap_or(u32::MAX);
            self.seen.0 = self.seen.0.unbounded_shl(ahead) | 1;
            (self.largest, self.largest_at, self.largest_radio, self.number_bytes) = (number, now, index, number_bytes);
        } else {
            self.seen.0 |= 1 << (self.largest - number);
            self.reordering |= index == self.largest_radio;
        }
        self.unreported += u64::from(reply != Reply::Never);
        self.is_timed |= matches!(reply, Reply::AtGrant | Reply::Now);
        let due = match reply {
            Reply::Never => return,
            Reply::AtGrant if self.unreported < 2 * channel.batch => return,
            Reply::AtLeisure if in_order && self.unreported < Ack::BRIEF_DEPTH => now + LEISURE + radio.slack(now),
            Reply::Soon if (in_order || self.reordering) && self.unreported < channel.batch => {
                now + channel.ack_delay()
            }
            // Probes that were held up arrive in a bunch, and one answer does for them all.
            Reply::Now => self.reported_at.map_or(now, |at| at + self.answer_spacing(radio)),
            _ => now,
        };
        let due = self.reported_at.map_or(due, |at| due.max(at + radio.ack_spacing(now)));
        due.bring_forward(&mut self.ack_due);
    }

    fn answer_spacing(&self, radio: &Radio) -> Duration {
        let spacing = radio.channel.probe_spacing(radio.crowd);
        if self.largest <= OPENING_FRAMES { spacing.min(OPENING_SPACING) } else { spacing }
    }

    pub fn is_reordered_on(&self, radio: usize) -> bool {
        self.reordering && radio == self.largest_radio
    }

    pub fn has_unreported(&self) -> bool {
        self.unreported > 0
    }

    /// Whether an acknowledgement should ride on a frame that is going anyway.
    pub fn has_news(&self) -> bool {
        self.ack_due.is_some() || self.unnamed() >= MOST_UNNAMED
    }

    /// Adds what has arrived to `terms`, or leaves them out if they go without saying.
    pub fn report(&mut self, now: Instant, terms: Detail, lead: u64) -> Ack {
        let unbroken = u64::from(self.seen.0.trailing_ones()) >= Ack::BRIEF_DEPTH.min(self.largest);
        let is_usual = unbroken && terms.open && terms.crowd == self.reported_crowd && !self.reordering;
        let is_brief = is_usual && self.pair.is_none() && !self.is_timed && self.unnamed() <= Ack::BRIEF_DEPTH;
        // The sender waits a few round trips for a frame that may be late, and must hear of it meanwhile.
        let depth = self.largest - self.reported[0] + 1 + if self.reordering { 6 * lead } else { 0 };
        self.reported.rotate_left(1);
        self.reported[REPEATS - 1] = self.largest;
        (self.reported_at, self.reported_crowd) = (Some(now), terms.crowd);
        (self.unreported, self.is_timed, self.ack_due) = (0, false, None);
        let detail = (!is_brief).then(|| Detail {
            runs: Runs(self.seen.0 & ((1 << depth.min(Runs::DEPTH)) - 1)),
            delay_ms: milliseconds(now - self.largest_at),
            reordering: self.reordering,
            pair: self.pair.take(),
            ..terms
        });
        Ack { largest: Truncated::new(self.largest, self.number_bytes), detail }
    }

    fn unnamed(&self) -> u64 {
        self.largest - self.reported[REPEATS - 1]
    }
}

pub fn milliseconds(span: Duration) -> Level {
    Level::at_least(u32::try_from(span.as_millis()).unwrap_or(u32::MAX))
}
