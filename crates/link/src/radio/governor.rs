//! Lowers a radio's pace when answers come late.
//!
//! A node cannot hear what else fills its channel, or a host or router on the way. It sees the queue that builds there,
//! as round trips longer than the shortest. While they are, the governor cuts the share of the time for which the node
//! may send, once each round trip. Otherwise the share grows, a small one by a larger part of itself, so that senders
//! who share a bottleneck converge.

use std::time::Duration;

use embermesh_bundle::Instant;

use super::channel::{Channel, Nanos};

/// A queue must show in this many round trips in a row. One that is late alone was held up by chance.
const WITNESSES: usize = 3;
/// Each cut leaves this much of what the node was sending.
const CUT: f32 = 0.75;
/// The square root of the share grows by this much each second: from a hundredth to a quarter takes 5 s.
const GROWTH: f32 = 0.08;
/// However late the answers, a frame may go this often.
const SLOWEST: Duration = Duration::from_secs(8);
/// However late the answers, all in earshot may send for this much of the time together.
const LEAST_TOGETHER: f32 = 0.1;
/// Lateness that no newer answer confirms is forgotten after this.
const MEMORY: Duration = Duration::from_secs(3);
/// A channel stays shared when its queue has gone, and a crowd that forgets this soon fills it again.
const SHARING_MEMORY: Duration = Duration::from_secs(600);
/// The span over which the node's own sending is averaged.
const USAGE_SPAN_S: f32 = 0.5;

pub struct Governor {
    /// The share of the time for which the node may send, as of `grows_from`.
    share: f32,
    grows_from: Instant,
    growth: f32,
    cut_at: Instant,
    shared_until: Instant,
    /// When what has been sent is paid for.
    paid_at: Instant,
    /// The share of the time for which the node has lately sent, as of `sent_at`.
    usage: f32,
    sent_at: Instant,
    /// By how much the latest round trips exceeded the shortest.
    delays: [Duration; WITNESSES],
    delays_at: Instant,
}

impl Governor {
    pub fn new(now: Instant) -> Self {
        let delays = Default::default();
        Self {
            share: 1.0,
            grows_from: now,
            growth: GROWTH,
            cut_at: now,
            shared_until: now,
            paid_at: now,
            usage: 0.0,
            sent_at: now,
            delays,
            delays_at: now,
        }
    }

    pub fn gate(&self) -> Instant {
        self.paid_at
    }

    pub fn share(&self, now: Instant) -> f32 {
        (self.share.sqrt() + self.growth * (now - self.grows_from).as_secs_f32()).powi(2).min(1.0)
    }

    /// How long the radio's frames have lately been queueing.
    pub fn queueing(&self, now: Instant) -> Duration {
        self.delays.into_iter().min().filter(|_| now < self.delays_at + MEMORY).unwrap_or_default()
    }

    /// Charges for a datagram that nobody asked for. A short one costs a host as much as a long one, so none is free.
    pub fn sent(&mut self, now: Instant, airtime: Nanos, channel: &Channel) {
        let (share, seconds) = (self.share(now), airtime.max(channel.frame / 8) as f32 / 1e9);
        (self.usage, self.sent_at) = (self.usage(now) + seconds / USAGE_SPAN_S, now);
        if share < 1.0 {
            // One frame can be saved up, so that a lone record does not wait.
            let saved = Duration::from_secs_f32(channel.frame as f32 / 1e9 / share);
            let from = self.paid_at.max(Instant::ZERO + (now - Instant::ZERO).saturating_sub(saved));
            self.paid_at = (from + Duration::from_secs_f32(seconds / share)).min(now + SLOWEST);
        }
    }

    /// A frame that was sent at `sent_at` has been answered, `delay` later than it could have been.
    pub fn answered(&mut self, now: Instant, sent_at: Instant, delay: Duration, channel: &Channel, crowd: u32) {
        self.delays.rotate_left(1);
        (self.delays[WITNESSES - 1], self.delays_at) = (delay, now);
        if self.queueing(now) <= channel.tolerance() {
            (self.share, self.grows_from) = (self.share(now), now);
        } else {
            self.cut(now, sent_at, channel, crowd);
        }
    }

    /// What was sent at `sent_at` has been answered late, or not at all.
    pub fn cut(&mut self, now: Instant, sent_at: Instant, channel: &Channel, crowd: u32) {
        self.share = self.share(now);
        // A slow radio takes longer to show a queue, and a crowd grows together.
        self.growth = GROWTH / (channel.frame as f32 / 15e6 * crowd as f32 / 8.0).max(1.0).sqrt();
        // Frames that left before the last cut say nothing about it.
        if sent_at > self.cut_at {
            let least = (channel.frame as f32 / 1e9).min(LEAST_TOGETHER / crowd.max(1) as f32);
            (self.share, self.cut_at) = ((self.share.min(self.usage(now)) * CUT).max(least), now);
            self.shared_until = now + SHARING_MEMORY;
        }
        self.grows_from = now + (now - sent_at).min(MEMORY);
    }

    pub fn has_cut_lately(&self, now: Instant) -> bool {
        self.share < 1.0 && now < self.cut_at + 4 * MEMORY
    }

    /// Whether frames have queued behind traffic that neither end of their link could see.
    pub fn suspects_sharing(&self, now: Instant) -> bool {
        now < self.shared_until
    }

    pub fn usage(&self, now: Instant) -> f32 {
        // Not `exp`, which differs between platforms.
        self.usage / (1.0 + (now - self.sent_at).as_secs_f32() / USAGE_SPAN_S)
    }
}
