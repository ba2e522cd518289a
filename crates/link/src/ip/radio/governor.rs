//! Lowers a radio's pace when answers come late.
//!
//! A node cannot hear what else fills its channel, or a host or router on the way. It sees the queue that builds there,
//! as round trips longer than the shortest. While they are, the governor cuts the share of the time for which the node
//! may send, once each round trip. Timely answers let the share grow, a small one by a larger part of itself, so that
//! senders who share a bottleneck converge.
//!
//! Every datagram that calls for an answer is paid for from the share, and gets one answer at most. So whatever has
//! gone wrong, a channel carries no more than its senders' shares, the answers to them, and what its hubs
//! [poll](super::polling) for.

use std::time::Duration;

use embermesh_bundle::Instant;

use crate::channel::{Channel, Nanos};

/// A queue must show in this many round trips in a row. One that is late alone was held up by chance.
const WITNESSES: usize = 3;
/// Below this share answers are too rare to wait for so many, and only those of the last second count.
const SPARSE_BELOW: f32 = 0.1;
/// Each cut leaves this much of what the node was sending.
const CUT: f32 = 0.7;
/// The square root of the share grows by this much in the second after a timely answer: from a hundredth to a quarter
/// takes 5 s.
const GROWTH: f32 = 0.08;
/// With no answers it grows by this part of that.
const IDLE_GROWTH: f32 = 0.1;
/// However small the share, each neighbour that waits for a turn earns this part of a frame in a round trip. So an
/// empty channel is never left idle, and a hub is not held to the pace of one of its leaves.
const LEAST_FRAMES: f32 = 0.06;
/// However late the answers, a frame may go this often.
const SLOWEST: Duration = Duration::from_secs(8);
/// Urgent datagrams may run this many frames ahead of what is paid for.
const OVERDRAFT_FRAMES: f32 = 1.5;
/// Lateness that no newer answer confirms is forgotten after this.
const MEMORY: Duration = Duration::from_secs(3);
/// A channel stays shared when its queue has gone, and a crowd that forgets this soon fills it again.
const SHARING_MEMORY: Duration = Duration::from_secs(600);
/// The node's own sending is averaged over this span, and for a cut over so many frames if those take longer.
const USAGE_SPAN_S: f32 = 0.5;
const DEMAND_FRAMES: f32 = 6.0;

/// What the governor must know of its radio.
pub struct Conditions {
    pub channel: Channel,
    /// The shortest round trip on any of its links.
    pub promptest: Duration,
    pub crowd: u32,
    /// How many neighbours wait for a turn to be sent to.
    pub waiting: usize,
}

/// The share of the time that has lately been spent on something.
#[derive(Clone, Copy)]
struct Usage {
    share: f32,
    at: Instant,
    span_s: f32,
}

impl Usage {
    fn get(self, now: Instant) -> f32 {
        // Not `exp`, which differs between platforms.
        self.share / (1.0 + (now - self.at).as_secs_f32() / self.span_s)
    }

    fn add(&mut self, now: Instant, seconds: f32, span_s: f32) {
        *self = Self { share: self.get(now) + seconds / span_s, at: now, span_s };
    }
}

pub struct Governor {
    /// The share of the time for which the node may send while answers are timely, as of `grows_from`.
    share: f32,
    grows_from: Instant,
    growth: f32,
    /// Seconds of airtime in each round trip that are allowed whatever the share.
    least_s: f32,
    /// No cut takes the share below this.
    least_share: f32,
    /// A full frame's round trip when nothing is queued, and the longest that counts as timely.
    prompt_s: f32,
    timely_s: f32,
    cut_at: Instant,
    shared_until: Instant,
    /// When what has been sent is paid for, and how much sooner urgent datagrams may go.
    paid_at: Instant,
    overdraft: Duration,
    /// How many frames a hub has polled for. They go at once, and are not paid for.
    pub polled: u64,
    usage: Usage,
    demand: Usage,
    /// By how much the latest round trips exceeded the shortest, and when each ended.
    delays: [(Duration, Instant); WITNESSES],
}

impl Governor {
    pub fn new(now: Instant) -> Self {
        let usage = Usage { share: 0.0, at: now, span_s: USAGE_SPAN_S };
        Self {
            share: 1.0,
            grows_from: now,
            growth: GROWTH,
            least_s: 0.0,
            least_share: 0.0,
            prompt_s: 0.0,
            timely_s: 0.0,
            cut_at: now,
            shared_until: now,
            paid_at: now,
            overdraft: Duration::ZERO,
            polled: 0,
            usage,
            demand: usage,
            delays: [(Duration::ZERO, now); WITNESSES],
        }
    }

    pub fn gate(&self) -> Instant {
        if self.polled > 0 { Instant::ZERO } else { self.paid_at }
    }

    pub fn urgent_gate(&self) -> Instant {
        earlier(self.gate(), self.overdraft)
    }

    /// A long queue slows the node at once, in proportion, and so drains before the cuts could have caught up with it.
    pub fn share(&self, now: Instant) -> f32 {
        if !self.suspects_sharing(now) {
            return 1.0;
        }
        let round_trip_s = self.prompt_s + self.queueing_within(now, SLOWEST).as_secs_f32();
        let braked = self.grown(now) * (self.timely_s / round_trip_s).min(1.0);
        braked.max(self.least_s / round_trip_s).max(self.least_share).min(1.0)
    }

    /// A debt that was run up at a smaller share is forgiven.
    pub fn keep_at_least(&mut self, now: Instant, share: f32, channel: &Channel) {
        if share > std::mem::replace(&mut self.least_share, share) {
            self.paid_at = self.paid_at.min(now + Duration::from_secs_f32(seconds(channel.frame) / share));
        }
    }

    /// How long the radio's frames have lately been queueing.
    pub fn queueing(&self, now: Instant) -> Duration {
        self.queueing_within(now, MEMORY)
    }

    /// Charges for a datagram that calls for an answer. A short one costs a host as much as a long one, so none is free.
    pub fn sent(&mut self, now: Instant, airtime: Nanos, channel: &Channel) {
        let (share, frame_s) = (self.share(now), seconds(channel.frame));
        let airtime_s = seconds(airtime).max(frame_s / 8.0);
        self.usage.add(now, airtime_s, USAGE_SPAN_S);
        self.demand.add(now, airtime_s, (DEMAND_FRAMES * frame_s / share).max(USAGE_SPAN_S));
        if self.polled > 0 {
            self.polled -= 1;
        } else if share < 1.0 {
            let pause = Duration::from_secs_f32(frame_s / share).min(SLOWEST);
            self.overdraft = pause.mul_f32(OVERDRAFT_FRAMES);
            // One frame can be saved up, so that a lone record does not wait.
            let paid_at = self.paid_at.max(earlier(now, pause)) + pause.mul_f32(airtime_s / frame_s);
            self.paid_at = paid_at.min(now + SLOWEST + self.overdraft);
        }
    }

    /// A frame that was sent at `sent_at` has been answered, `delay` later than it could have been.
    pub fn answered(&mut self, now: Instant, sent_at: Instant, delay: Duration, conditions: &Conditions) {
        let former_share = self.share(now);
        self.delays.rotate_left(1);
        self.delays[WITNESSES - 1] = (delay, now);
        if self.queueing(now) <= conditions.channel.tolerance() {
            self.observe(now, conditions);
            self.grows_from = now;
        } else {
            self.cut(now, sent_at, conditions);
        }
        // A debt that was run up behind a queue is paid at the pace that has now become possible.
        let relief = (former_share / self.share(now)).min(1.0);
        self.paid_at = self.paid_at.min(now + (self.paid_at - now).mul_f32(relief));
        self.overdraft = self.overdraft.mul_f32(relief);
    }

    /// What was sent at `sent_at` has been answered late, or not at all.
    pub fn cut(&mut self, now: Instant, sent_at: Instant, conditions: &Conditions) {
        self.observe(now, conditions);
        self.least_s = seconds(conditions.channel.frame) * LEAST_FRAMES * conditions.waiting.max(1) as f32;
        // Frames that left before the last cut say nothing about it.
        if sent_at > self.cut_at {
            self.share = self.share.min(self.demand.get(now)) * CUT;
            (self.cut_at, self.shared_until) = (now, now + SHARING_MEMORY);
        }
        self.grows_from = now + (now - sent_at).min(MEMORY);
    }

    pub fn has_cut_within(&self, now: Instant, span: Duration) -> bool {
        self.suspects_sharing(now) && now < self.cut_at + span
    }

    pub fn has_cut_lately(&self, now: Instant) -> bool {
        self.share < 1.0 && now < self.cut_at + 4 * MEMORY
    }

    /// Whether frames have queued behind traffic that neither end of their link could see.
    pub fn suspects_sharing(&self, now: Instant) -> bool {
        now < self.shared_until
    }

    /// The share of the time for which the node has lately sent.
    pub fn usage(&self, now: Instant) -> f32 {
        self.usage.get(now)
    }

    fn observe(&mut self, now: Instant, &Conditions { channel, promptest, crowd, .. }: &Conditions) {
        self.share = self.grown(now);
        self.prompt_s = promptest.as_secs_f32() + seconds(channel.frame);
        self.timely_s = self.prompt_s + channel.tolerance().as_secs_f32();
        // A slow radio takes longer to show a queue, and a crowd grows together.
        self.growth = GROWTH / (channel.frame as f32 / 15e6 * crowd as f32 / 8.0).max(1.0).sqrt();
    }

    fn grown(&self, now: Instant) -> f32 {
        let since_s = (now - self.grows_from).as_secs_f32();
        (self.share.sqrt() + self.growth * (since_s.min(1.0) + since_s * IDLE_GROWTH)).powi(2).min(1.0)
    }

    fn queueing_within(&self, now: Instant, memory: Duration) -> Duration {
        let latest_at = self.delays[WITNESSES - 1].1;
        let counts = |at: Instant| self.share >= SPARSE_BELOW || latest_at - at < Duration::from_secs(1);
        let delays = self.delays.into_iter().filter(|&(_, at)| counts(at)).map(|(delay, _)| delay);
        delays.min().filter(|_| now < latest_at + memory).unwrap_or_default()
    }
}

fn seconds(airtime: Nanos) -> f32 {
    airtime as f32 / 1e9
}

fn earlier(at: Instant, by: Duration) -> Instant {
    Instant::ZERO + (at - Instant::ZERO).saturating_sub(by)
}
