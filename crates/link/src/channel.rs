//! The sizes and times that follow from a radio's rate, its price for a frame, and its MTU.

use std::time::Duration;

use embermesh_bundle::Instant;
use embermesh_hop::timing;

use crate::duty::{Duty, can_save, sustained_share};
use crate::wire::FRAME_OVERHEAD;
use crate::{RadioKind, RadioSpec};

pub type Nanos = u64;
pub const MILLISECOND: Nanos = 1_000_000;
pub const SECOND: Nanos = 1000 * MILLISECOND;

/// Past this the hosts are the limit, not the radio, and a larger window only overflows socket buffers.
const SHORTEST_FRAME: Nanos = 10_000;
/// Keeps the frames in flight well within what 21 bits can number.
const LONGEST_LEAD: u64 = 1 << 18;
const FEARED_OVERHEAD: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug)]
pub struct Channel {
    picos_per_byte: u64,
    /// What each datagram takes beyond its bytes: preamble, back-off, headers and the radio's own acknowledgement.
    pub price: Nanos,
    /// The length of a full frame.
    pub frame_bytes: usize,
    /// The airtime of a full frame.
    pub frame: Nanos,
    /// The frames in one grant of credit, and so for each acknowledgement in a backlog.
    pub batch: u64,
    /// The share of the time for which its duty cycle lets it send, if it has one.
    earned_share: Option<f32>,
}

impl Channel {
    /// What the radio adds to each datagram.
    pub const FRAMING_BYTES: u64 = timing::FRAMING_BYTES;

    pub fn new(spec: RadioSpec) -> Self {
        let price = match spec.kind {
            RadioKind::Ip => 0,
            RadioKind::Modem { overhead, .. } => overhead.as_nanos() as Nanos,
        };
        let earned_share = (spec.duty_cycle < 1.0).then(|| sustained_share(spec.duty_cycle) as f32);
        Self { earned_share, ..Self::with(price, timing::picos_per_byte(spec.rate_bps), spec.mtu) }
    }

    /// How long a radio with nothing saved needs to earn so much airtime.
    pub fn time_to_earn(&self, airtime: Duration) -> Duration {
        self.earned_share.map_or(Duration::ZERO, |share| airtime.div_f32(share))
    }

    /// The same radio, with a price on each datagram and more time for each byte.
    pub fn slowed(&self, price: Nanos, picos_per_byte: u64) -> Self {
        Self {
            earned_share: self.earned_share,
            ..Self::with(price, self.picos_per_byte + picos_per_byte, self.frame_bytes)
        }
    }

    fn with(price: Nanos, picos_per_byte: u64, mtu: usize) -> Self {
        let frame_bytes = timing::frame_bytes(picos_per_byte, mtu);
        let mut channel = Self { earned_share: None, picos_per_byte, price, frame_bytes, frame: 0, batch: 0 };
        channel.frame = channel.airtime(frame_bytes).max(1);
        // A whole batch and a few short frames must fit in the radio's queue, which holds 200 ms or four datagrams.
        channel.batch = (170 * MILLISECOND / channel.frame).clamp(3, 4).max((5 * MILLISECOND / channel.frame).min(16));
        channel
    }

    pub fn airtime(&self, datagram_bytes: usize) -> Nanos {
        self.price + (datagram_bytes as u64 + Self::FRAMING_BYTES) * self.picos_per_byte / 1000
    }

    pub fn rate_bps(&self) -> u64 {
        8_000_000_000_000 / self.picos_per_byte
    }

    /// The airtime of frames that are this long in all, if they were full.
    pub fn airtime_of_frames(&self, bytes: usize) -> Nanos {
        bytes as u64 * self.frame / self.frame_bytes as u64
    }

    pub fn bytes_in(&self, airtime: Nanos) -> u64 {
        airtime * 1000 / self.picos_per_byte
    }

    /// Whether a few frames too many would overflow the radio's queue.
    pub fn is_slow(&self) -> bool {
        self.frame > 15 * MILLISECOND
    }

    pub fn batch_airtime(&self) -> Nanos {
        self.batch * self.frame
    }

    /// The frames that a sender needs in hand to keep sending until the next grant reaches it, queues included.
    /// With a batch in hand, it brings on the next grant even if one is lost.
    pub fn lead(&self, min_round_trip: Duration) -> u64 {
        let frame = self.frame.max(SHORTEST_FRAME);
        let timer_slack = (2 * MILLISECOND / frame).min(32);
        (min_round_trip.as_nanos() as Nanos / frame + timer_slack + if self.is_slow() { 2 } else { 3 })
            .clamp(self.batch, LONGEST_LEAD)
    }

    /// The bytes that each of `crowd` neighbours may send without credit. On a slow radio a reading must still fit.
    pub fn allowance(&self, crowd: u32) -> usize {
        let together = if self.is_slow() { SECOND } else { SECOND / 2 };
        self.bytes_in(together / Nanos::from(crowd.max(1))).min(self.batch * self.frame_bytes as u64) as usize
    }

    /// How far a lane may run ahead of its oldest missing byte. It bounds the memory at both ends.
    pub fn lane_window(&self, min_round_trip: Duration) -> u64 {
        let most = self.bytes_in(8 * min_round_trip.as_nanos() as Nanos).clamp(16 << 20, 80 << 20);
        self.bytes_in(16 * SECOND).clamp(64 << 10, most)
    }

    /// How long an acknowledgement waits for a frame to ride on, unless a batch is complete or a probe asks.
    pub fn ack_delay(&self) -> Duration {
        Duration::from_nanos((self.batch_airtime()).clamp(MILLISECOND, 400 * MILLISECOND))
    }

    /// Frames that wait for one busy receiver, and the timers of a loaded host, delay an answer by less than this.
    pub fn tolerance(&self) -> Duration {
        Duration::from_nanos((6 * self.frame).max(40 * MILLISECOND))
    }

    /// A round trip from which a sender spends nearly all its time waiting.
    pub fn long_round_trip(&self) -> Duration {
        Duration::from_nanos((64 * self.frame).max(200 * MILLISECOND))
    }

    /// The least time between probes, such that a whole crowd of them leaves most of the air free.
    pub fn probe_spacing(&self, crowd: u32) -> Duration {
        Duration::from_nanos(self.airtime(FRAME_OVERHEAD) * 4 * Nanos::from(crowd.max(3)))
    }

    /// Microseconds of airtime to get 1,000 bytes across.
    pub fn cost(&self, loss: f32) -> u32 {
        let frames = 1000.0 / (self.frame_bytes - FRAME_OVERHEAD) as f32 / (1.0 - loss.min(0.9));
        ((frames * self.frame as f32 / 1000.0) as u32).max(1)
    }
}

impl RadioSpec {
    /// Whether its longest burst fits in the usual savings of its duty cycle. If not, it could hardly ever send.
    pub fn can_send(&self) -> bool {
        let channel = Channel::new(*self);
        let burst = if self.is_modem() { Duration::from_nanos(channel.frame) } else { ip_burst(&channel, false) };
        can_save(self.duty_cycle, burst)
    }

    pub(crate) fn duty(self, now: Instant) -> Duty {
        Duty::new(self.duty_cycle, self.is_modem().then(|| Duration::from_nanos(Channel::new(self).frame)), now)
    }
}

/// The most that a datagram is likely to take on an IP radio, whose overhead a node can only measure.
pub fn ip_airtime(channel: &Channel, is_measured: bool, bytes: usize) -> Duration {
    Duration::from_nanos(channel.airtime(bytes) * 17 / 16) + if is_measured { Duration::ZERO } else { FEARED_OVERHEAD }
}

/// An IP radio is timed with two frames that go together, behind a mark.
pub fn ip_burst(channel: &Channel, is_measured: bool) -> Duration {
    3 * ip_airtime(channel, is_measured, channel.frame_bytes)
}
