//! The times that follow from a modem's data sheet, and from its delay.

use core::time::Duration;

use embermesh_bundle::Instant;

use crate::wire::{KNOCK_BYTES, PLAIN_CALL_BYTES};

pub const NEVER: Instant = Instant::from_micros(u64::MAX);
/// The longest that two modems together usually take to hand over a datagram each.
pub const LAG: Duration = Duration::from_millis(50);
/// A parent waits this long for its disk before it answers, so that its custody signal can ride on the answer.
pub const SYNC: Duration = Duration::from_millis(5);
/// A modem pauses for up to this long after each datagram of its own.
pub const PAUSE: Duration = Duration::from_millis(16);
/// For the drift of two clocks within a round, and for a timer that is late.
const SLACK: Duration = Duration::from_millis(1);
/// No burst is longer than either, so that its guard comes soon enough to keep the radios under 90% of any 10 s.
const LONGEST_BURST: Duration = Duration::from_millis(1600);
const MOST_FRAMES: u32 = 12;
/// About the length of a frame that holds one reading.
const USUAL_FRAME_BYTES: usize = 64;
/// What a radio adds to each datagram.
pub const FRAMING_BYTES: u64 = 16;
/// The smallest MTU that holds a handshake.
pub const MIN_MTU: usize = 240;
/// On a slow radio frames stay below the MTU, so that an urgent record does not wait long behind one.
const LONGEST_FRAME_PICOS: u64 = 150_000_000_000;
const LARGEST_FRAME_BYTES: u64 = 8192;

#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// The airtime of an empty datagram, and of each byte.
    pub empty: Duration,
    pub byte: Duration,
    /// The length of a full frame.
    pub frame_bytes: usize,
    /// Each datagram reaches the modem up to this much later than the earliest that one can.
    pub jitter: Duration,
    /// What is allowed in place of [`LAG`], which is more once answers have come late.
    pub lag: Duration,
}

impl Timing {
    pub fn of_modem(rate_bps: u64, mtu: usize, overhead: Duration, jitter: Duration) -> Self {
        let picos = picos_per_byte(rate_bps);
        let airtime = |bytes: u64| overhead + Duration::from_nanos((bytes + FRAMING_BYTES) * picos / 1000);
        let (empty, byte) = (airtime(0), (airtime(1000) - airtime(0)) / 1000);
        Self { empty, byte, frame_bytes: frame_bytes(picos, mtu), jitter, lag: LAG }
    }

    pub fn airtime(&self, bytes: usize) -> Duration {
        self.empty + self.byte * bytes as u32
    }

    pub fn frame(&self) -> Duration {
        self.airtime(self.frame_bytes)
    }

    /// How many full frames one sender may send in a row.
    pub fn burst(&self) -> u32 {
        steps_in(LONGEST_BURST, self.frame()).clamp(1, MOST_FRAMES)
    }

    /// From one call of a round's tail to the next. The modem's queue evens out its pauses.
    pub fn stride(&self) -> Duration {
        self.frame() + (PAUSE * 5 / 8).max(self.frame() / 7)
    }

    /// The least that keeps one turn from running into the next.
    pub fn guard(&self) -> Duration {
        self.jitter + SLACK
    }

    /// Whether a full frame takes no longer than the modems' delay, so that exchanges are dearer than the bytes in them.
    pub fn is_quick(&self) -> bool {
        self.frame() <= LAG
    }

    /// Whether a turn would be mostly guard, so that more are served by speaking unasked.
    pub fn is_erratic(&self) -> bool {
        2 * self.guard() > 5 * self.airtime(USUAL_FRAME_BYTES)
    }

    /// What is allowed for jitter where others are only asked to keep quiet. On an erratic modem that is little, since what
    /// they have already handed over would fill the silence anyway.
    pub fn margin(&self) -> Duration {
        if self.is_erratic() { self.guard() / 10 } else { self.guard() }
    }

    /// The airtime of a turn whose frames are this long in all. All but the last are full.
    pub fn airtime_of_turn(&self, bytes: usize) -> Duration {
        self.empty * self.frames_in(bytes) + self.byte * bytes as u32
    }

    /// The same with its pauses, but without its guard.
    pub fn turn(&self, bytes: usize) -> Duration {
        self.airtime_of_turn(bytes) + PAUSE * (self.frames_in(bytes) - 1)
    }

    /// The longest turn that takes no more than a span.
    pub fn bytes_of_turn(&self, span: Duration) -> usize {
        let (full, span) = (self.frame() + PAUSE, span + PAUSE);
        let frames = steps_in(span, full);
        let last = steps_in((span - full * frames).saturating_sub(self.empty + PAUSE), self.byte);
        frames as usize * self.frame_bytes + last as usize
    }

    /// Open time is counted in slots, each of which holds one knock.
    pub fn slot(&self) -> Duration {
        self.airtime(KNOCK_BYTES) + self.margin()
    }

    /// From the arrival of a frame to the end of a short call that answers it at once.
    pub fn answer(&self) -> Duration {
        SYNC + self.margin() + self.airtime(PLAIN_CALL_BYTES + KNOCK_BYTES)
    }

    /// The same for a call that may have data too, as far as that takes no longer than another exchange would.
    pub fn ample_answer(&self) -> Duration {
        self.answer() + self.frame().min(LAG) * 3 / 4
    }

    /// From the arrival of a knock for so many bytes to that of the first frame in its turn, if that is given at once.
    pub fn first_frame_within(&self, bytes: usize) -> Duration {
        self.ample_answer() + LAG + self.airtime(bytes.min(self.frame_bytes))
    }

    /// The longest from when a call is due until it has arrived.
    pub fn longest_call(&self) -> Duration {
        self.lag + PAUSE + self.guard() + self.frame()
    }

    /// The step in which a frame says how long its round goes on. All on a channel must agree on it, whatever their jitter.
    pub fn hold_step(&self) -> Duration {
        (self.frame() / 8).clamp(Duration::from_millis(2), Duration::from_millis(24))
    }

    fn frames_in(&self, bytes: usize) -> u32 {
        bytes.div_ceil(self.frame_bytes).max(1) as u32
    }
}

/// How many whole `steps` fit in a span.
pub fn steps_in(span: Duration, step: Duration) -> u32 {
    u32::try_from(span.as_nanos() / step.as_nanos().max(1)).unwrap_or(u32::MAX)
}

pub fn picos_per_byte(rate_bps: u64) -> u64 {
    (8_000_000_000_000 / rate_bps.max(100)).max(1)
}

/// The length of a full frame, on any kind of radio.
pub fn frame_bytes(picos_per_byte: u64, mtu: usize) -> usize {
    mtu.min((LONGEST_FRAME_PICOS / picos_per_byte).min(LARGEST_FRAME_BYTES) as usize).max(MIN_MTU)
}
