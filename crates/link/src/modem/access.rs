//! When one modem may begin an exchange.
//!
//! The modem itself waits for quiet, but it cannot hear all that its receiver hears. So a radio has one frame awaiting
//! a reply, backs off at random when none comes, and leaves room for the replies to the frames that it overhears.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};
use rand::Rng;

use super::wire::BARE_BYTES;
use crate::channel::Channel;

/// The widest back-off, in frames and in seconds. The second leaves a slow radio several tries within the 30 s.
const WIDEST_FRAMES: f32 = 32.0;
const WIDEST_S: f32 = 4.0;
/// The first back-off, in frames, and what each frame that is unanswered or answered multiplies it by.
const NARROWEST: f32 = 1.0;
const WIDENS: f32 = 2.0;
const NARROWS: f32 = 0.5;
/// A reply waits this long for the disk, so that a custody signal can ride on it.
const GATHER_S: f32 = 0.005;
/// Those who have waited for the same reply are spread over this many frames.
const SCATTER: f32 = 0.3;
/// What a round trip is taken to add to its airtime, until one has been timed.
const FIRST_LAG: Duration = Duration::from_millis(60);
/// The load is averaged over this many frames, within these bounds in seconds.
const LOAD_FRAMES: f32 = 64.0;
const LOAD_SPAN_S: [f32; 2] = [2.0, 8.0];
/// Above this load a radio begins nothing, which keeps it well under 90% of any 10 s.
const FULL: f32 = 0.65;

pub struct Access {
    pub channel: Channel,
    /// When this radio's last datagram should have left.
    pub free_at: Instant,
    /// Whose reply is awaited, and when the frame that asked for it should have left.
    asked: Option<(NodeId, Instant)>,
    overdue_at: Instant,
    /// How long to rest once the reply is overdue.
    back_off: Duration,
    /// The next back-off is drawn from so many frames.
    window: f32,
    /// Until then a neighbour is expected to be receiving.
    pub hushed_until: Instant,
    /// What the latest round trips took beyond their airtime. The least is the modems' own delay.
    lags: [Option<Duration>; 8],
    /// The share of the time taken by what it has sent or heard, as of `load_at`.
    load: f32,
    load_at: Instant,
}

impl Access {
    pub fn new(channel: Channel, now: Instant) -> Self {
        Self {
            channel,
            free_at: now,
            asked: None,
            overdue_at: now,
            back_off: Duration::ZERO,
            window: NARROWEST,
            hushed_until: now,
            lags: [None; 8],
            load: 0.0,
            load_at: now,
        }
    }

    pub fn airtime(&self, bytes: usize) -> Duration {
        Duration::from_nanos(self.channel.airtime(bytes))
    }

    /// The airtime of so many full frames.
    pub fn frames(&self, count: f32) -> Duration {
        Duration::from_nanos((self.channel.frame as f32 * count) as u64)
    }

    pub fn gather(&self) -> Duration {
        Duration::from_secs_f32(GATHER_S)
    }

    /// From the end of a frame to the arrival of its reply, less the reply's airtime.
    pub fn lag(&self) -> Duration {
        self.lags.into_iter().flatten().min().unwrap_or(FIRST_LAG) + self.gather()
    }

    /// How long a full frame and its bare reply take.
    pub fn round_trip(&self) -> Duration {
        self.frames(1.0) + self.lag() + self.airtime(BARE_BYTES)
    }

    pub fn load(&self, now: Instant) -> f32 {
        self.load * (-(now - self.load_at).as_secs_f32() / self.load_span_s()).exp()
    }

    pub fn is_full(&self, now: Instant) -> bool {
        self.load(now) > FULL
    }

    /// The share of its tries that the back-off leaves this radio.
    pub fn pace(&self) -> f32 {
        (NARROWEST * WIDENS * WIDENS / self.window).min(1.0)
    }

    /// When it may send what nobody has asked for.
    pub fn gate(&self) -> Instant {
        let easing_s = if self.load > FULL { (self.load / FULL).ln() * self.load_span_s() } else { 0.0 };
        let eased_at = self.load_at + Duration::from_secs_f32(easing_s);
        self.free_at.max(self.hushed_until).max(self.overdue_at + self.back_off).max(eased_at)
    }

    pub fn sent(&mut self, now: Instant, bytes: usize) {
        self.free_at = now + self.airtime(bytes);
        self.count(now, bytes);
    }

    pub fn heard(&mut self, now: Instant, bytes: usize) {
        self.count(now, bytes);
        if now < self.overdue_at {
            // This radio's frame, or the reply, may have had to wait for that one.
            let latest = self.free_at + self.round_trip() * 4;
            self.overdue_at = (self.overdue_at + self.airtime(bytes)).min(latest);
        }
    }

    /// Leaves room for a datagram that somebody is about to send in reply to one that was just heard.
    pub fn hush(&mut self, now: Instant, bytes: usize, dice: &mut impl Rng) {
        let wait = self.gather() + self.airtime(bytes) + self.lag() / 2 + self.frames(SCATTER * dice.random::<f32>());
        self.hushed_until = self.hushed_until.max(now + wait);
    }

    /// The datagram that has just been sent invites a full one.
    pub fn invited(&mut self) {
        self.hushed_until = self.hushed_until.max(self.free_at + self.lag() + self.frames(1.0));
    }

    /// The datagram that has just been sent asks for a reply. It counts as lost until that comes.
    pub fn ask(&mut self, peer: NodeId, reply_bytes: usize, dice: &mut impl Rng) {
        self.asked = Some((peer, self.free_at));
        self.overdue_at = self.free_at + self.lag() + self.airtime(reply_bytes.min(self.channel.frame_bytes));
        self.back_off = self.gather() + self.frames(self.window * dice.random::<f32>());
        let widest = WIDEST_FRAMES.min(WIDEST_S / self.frames(1.0).as_secs_f32()).max(4.0 * NARROWEST);
        self.window = (self.window * WIDENS).min(widest);
    }

    /// A reply of `bytes` has come. It is timed if it is known to answer the last try.
    pub fn answered(&mut self, now: Instant, peer: NodeId, bytes: usize, is_timed: bool) {
        let Some((_, asked_at)) = self.asked.take_if(|(asked, _)| *asked == peer) else { return };
        if is_timed {
            self.note_lag((now - asked_at).saturating_sub(self.airtime(bytes)));
        }
        self.window = (self.window / WIDENS * NARROWS).max(NARROWEST);
        (self.overdue_at, self.back_off) = (now, Duration::ZERO);
    }

    pub fn note_lag(&mut self, lag: Duration) {
        self.lags.rotate_right(1);
        self.lags[0] = Some(lag.min(crate::ip::LONGEST_ROUND_TRIP));
    }

    fn count(&mut self, now: Instant, bytes: usize) {
        let load = self.load(now) + self.airtime(bytes).as_secs_f32() / self.load_span_s();
        (self.load, self.load_at) = (load.min(1.0), now);
    }

    fn load_span_s(&self) -> f32 {
        self.frames(LOAD_FRAMES).as_secs_f32().clamp(LOAD_SPAN_S[0], LOAD_SPAN_S[1])
    }
}
