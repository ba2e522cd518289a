//! When one modem may send.
//!
//! The modem itself waits for quiet, but it cannot hear all that its receiver hears. So a radio has one frame awaiting
//! a reply, backs off at random when none comes, and leaves room for the replies to the frames that it overhears.
//! Every random wait grows with the load, so an idle channel is taken at once.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};
use rand::Rng;

use super::load::Load;
use super::saturation::Saturation;
use super::wire::{BARE_BYTES, Body, Cue, Handle, Header};
use crate::channel::Channel;
use crate::ip::{FEW, LONGEST_ROUND_TRIP};
use crate::{Lane, RadioSpec, sustained_share};

/// The widest that loss makes the back-off, in frames and in seconds. The second leaves a slow radio several tries
/// within the 30 s.
const WIDEST_FRAMES: f32 = 32.0;
const WIDEST_S: f32 = 5.0;
/// In a crowd it may grow to so many frames for each rival, and nothing narrows it below that. If all of them are failing,
/// they then take about half of their receiver's time, however many they are.
const WINDOW_FOR_EACH: f32 = 4.0;
/// Under a duty cycle it may grow to the time that earns so much of a frame for each, or they would ask faster than their
/// receiver could afford to reply.
const REPLY_FRAMES: f32 = 0.5;
/// Hidden rivals show only in failures, so among them each widens the back-off so many times. One that gets through narrows
/// it at once, and so has finished before the rest come back.
const GROWTH_AMONG_HIDDEN: f32 = 8.0;
/// Only so many frames of it hold for other peers, since the one that does not answer may be beyond a poor link.
const SHARED_WINDOW: f32 = 2.0;
/// The back-off is no narrower than this many frames, times the pressure.
const LOADED_WINDOW: f32 = 24.0;
/// Those who have waited for the same reply are spread over so many frames, and so many more times the pressure.
const SCATTER: f32 = 0.5;
const LOADED_SCATTER: f32 = 10.0;
/// In a dense crowd the second is so many for each in earshot, up to so many of them.
const SCATTER_FOR_EACH: f32 = 0.8;
const LARGEST_CROWD: u32 = 60;
/// Those who have waited for a burst are spread over their back-off, within these bounds.
const SCATTER_AFTER_BURST: [f32; 2] = [3.0, 24.0];
/// The urgent lane waits out only this part of that.
const URGENT_PART: f32 = 0.25;
/// A neighbour that is nearer to a post and is sending is left this many frames, times the pressure. It hears more than this
/// node does, and would otherwise be given more than it could pass on.
const RIGHT_OF_WAY: f32 = 7.0;
/// The pressure is the load times this, and times the load again up to this.
const STEEPNESS: f32 = 3.6;
const HEAVY: f32 = 0.36;
/// Amid carriers or in a crowd, failed tries stand for load that is not heard: so many times the strain, for each part
/// that is, up to a limit.
const UNHEARD_FOR_STRAIN: f32 = 2.0;
const MOST_INFERRED: f32 = 0.5;
/// About 20 kbit/s, with no duty cycle.
const QUICK_FRAME: Duration = Duration::from_millis(100);
/// The back-off halves in this many frames while the radio has nothing to ask.
const HALF_LIFE: f32 = 64.0;
/// A datagram of this length is worth holding up a reply for.
const LENT_BYTES: usize = 120;
/// A reply waits this long for the disk, so that a custody signal can ride on it.
pub const GATHER: Duration = Duration::from_millis(5);
/// A modem pauses at random between its own frames. Those of a burst are handed to it about this far apart.
const BURST_GAP: Duration = Duration::from_millis(8);
/// On a slow radio the gap is this part of a frame, so that a burst saturates nobody who hears it.
const BURST_GAP_FRAMES: f32 = 0.19;
/// A burst may run this far ahead of the pauses that keep its sender from saturation.
const BURST_DEBT_FRAMES: f32 = 0.3;
/// Its modem's pauses may make a burst this much later.
const BURST_SLACK: Duration = Duration::from_millis(30);
/// See [`Access::stretch`].
const STRETCH_AMID_BURSTS: f32 = 2.5;
/// Nobody can check an overheard invitation, so only so many are kept.
const MOST_RESERVATIONS: usize = 8;
/// What a round trip is taken to add to its airtime, until one has been timed.
const FIRST_LAG: Duration = Duration::from_millis(60);
/// See [`Access::may_hurry`].
const HURRIED_LOAD: f32 = 0.3;
/// About how many tries the strain is averaged over.
const STRAIN_MEMORY: f32 = 12.0;
/// A start is when everybody may be talking at once.
const FIRST_STRAIN: f32 = 0.4;

pub struct Access {
    pub channel: Channel,
    /// The share of the time for which its duty cycle lets it send.
    pub share: f32,
    pub load: Load,
    pub saturation: Saturation,
    /// How many it hears.
    pub crowd: u32,
    /// How many more than a few this radio or a neighbour's hears.
    pub rivals: u32,
    /// A neighbour hears a crowd that this radio does not.
    pub has_hidden_rivals: bool,
    /// It is quick, and one end of one of its meetings is a carrier. Hubs hear the same sensors but not one another, so much collides there unheard.
    pub is_amid_carriers: bool,
    /// When this radio's last datagram should have left.
    pub free_at: Instant,
    /// Whose reply is awaited, and when the frame that asked for it should have left.
    asked: Option<(NodeId, Instant)>,
    overdue_at: Instant,
    /// How long to rest once the reply is overdue.
    back_off: Duration,
    /// When each peer that has yet to answer may be tried again.
    rests: Vec<(NodeId, Instant)>,
    /// The next back-off is drawn from so many frames.
    window: f32,
    /// The share of its recent tries that failed, among those that were answered in the end.
    pub strain: f32,
    /// The same among all its tries, calls included.
    pub failing: f32,
    /// Until then a neighbour is expected to be receiving.
    hushed_until: Instant,
    /// How much quiet it lets pass after that. It is counted down across hushes, or a node among busy ones would starve.
    scatter: Option<Duration>,
    /// Until then a neighbour is expected to be receiving a long datagram.
    lent_until: Instant,
    /// The bursts that neighbours have invited: the two ends of each, and when it should be over.
    reservations: Vec<([Handle; 2], Instant)>,
    /// Whom this radio has invited, and by when that frame should have come.
    guest: Option<(NodeId, Instant)>,
    /// When the last datagram that it heard began.
    heard_from: Instant,
    /// What the latest round trips took beyond their airtime. The least is the modems' own delay.
    lags: [Option<Duration>; 8],
}

impl Access {
    pub fn new(spec: RadioSpec, now: Instant) -> Self {
        let channel = Channel::new(spec);
        Self {
            channel,
            share: sustained_share(spec.duty_cycle) as f32,
            load: Load::new(Duration::from_nanos(channel.frame), now),
            saturation: Saturation::new(now),
            crowd: 0,
            rivals: 0,
            has_hidden_rivals: false,
            is_amid_carriers: false,
            free_at: now,
            asked: None,
            overdue_at: now,
            back_off: Duration::ZERO,
            rests: Vec::new(),
            window: 1.0,
            strain: FIRST_STRAIN,
            failing: 0.0,
            hushed_until: now,
            scatter: None,
            lent_until: now,
            reservations: Vec::new(),
            guest: None,
            heard_from: now,
            lags: [None; 8],
        }
    }

    pub fn airtime(&self, bytes: usize) -> Duration {
        Duration::from_nanos(self.channel.airtime(bytes))
    }

    /// The airtime of so many full frames.
    pub fn frames(&self, count: f32) -> Duration {
        Duration::from_nanos((self.channel.frame as f32 * count) as u64)
    }

    /// Whether much can cross it during a carrier's pass. The rules for passes would only add to a slower one's long waits.
    pub fn is_quick(&self) -> bool {
        self.frames(1.0 / self.share) < QUICK_FRAME
    }

    /// How long a burst of so many frames takes.
    pub fn burst(&self, frames: u8) -> Duration {
        (self.frames(1.0) + self.burst_gap()) * frames.into()
    }

    fn burst_gap(&self) -> Duration {
        self.frames(BURST_GAP_FRAMES).max(BURST_GAP)
    }

    /// The bytes of a lane that a frame holds in a burst.
    pub fn burst_room(&self) -> usize {
        self.channel.frame_bytes - BARE_BYTES - Header::COUNTS_BYTES - Body::BURST_EXTRA_BYTES
    }

    /// From the end of a frame to the arrival of its reply, less the reply's airtime.
    pub fn lag(&self) -> Duration {
        self.lags.into_iter().flatten().min().unwrap_or(FIRST_LAG) + GATHER
    }

    /// The modems' own delay one way, or nothing until that has been timed.
    pub fn delay(&self) -> Duration {
        self.lags.into_iter().flatten().min().unwrap_or_default().saturating_sub(GATHER) / 2
    }

    /// How long a neighbour may take to begin its reply. A lag that was timed too long must not keep this radio hushed for good.
    fn turnaround(&self) -> Duration {
        (self.lag() / 2).min(FIRST_LAG)
    }

    /// Whether a frame takes no longer than about the modems' delay, so that a round trip is dearer than a collision.
    pub fn is_nimble(&self) -> bool {
        self.frames(1.0) <= FIRST_LAG
    }

    /// Whether it is nimble, and its channel is idle enough for frames to go in the quickest order and not the safest.
    pub fn may_hurry(&self, now: Instant) -> bool {
        self.is_nimble() && self.load.at(now) < HURRIED_LOAD
    }

    /// The datagram that has just been sent or heard was a cast. A slower radio's frames do not wait for turns, and so contend with casts.
    pub fn count_as_cast(&mut self, bytes: usize) {
        if self.is_nimble() {
            self.load.leave_out(self.airtime(bytes));
        }
    }

    /// How long a full frame and its bare reply take.
    pub fn round_trip(&self) -> Duration {
        self.frames(1.0) + self.lag() + self.airtime(BARE_BYTES)
    }

    /// The share of its tries that the back-off leaves this radio. Two losses in a row are only chance.
    pub fn pace(&self, now: Instant) -> f32 {
        (4.0 / self.window(now)).min(1.0)
    }

    /// When it may send what nobody has asked for.
    pub fn gate(&self, lane: Lane) -> Instant {
        let scatter = self.scatter.unwrap_or_default().mul_f32(if lane == Lane::Urgent { URGENT_PART } else { 1.0 });
        // An urgent frame costs a burst one of its own, which is soon repeated.
        let quiet_at =
            if lane == Lane::Urgent { self.hushed_until } else { self.hushed_until.max(self.reserved_until()) };
        self.reply_gate(true).max(quiet_at + scatter).max(self.overdue_at + self.back_off)
    }

    /// Until then a neighbour is expected to be receiving a burst.
    pub fn reserved_until(&self) -> Instant {
        self.reservations.iter().map(|(_, until)| *until).max().unwrap_or(Instant::ZERO)
    }

    /// Until then this neighbour is, and would hear nobody else. `lot` spreads those who wait for it.
    pub fn receiving_until(&self, handle: Handle, lot: f32) -> Instant {
        let own = self.reservations.iter().filter(|([host, _], _)| *host == handle);
        own.map(|(_, until)| *until + self.frames(lot)).max().unwrap_or(Instant::ZERO)
    }

    /// What the wait for a silent peer is multiplied by. Bursts that this radio cannot hear may be drowning it.
    pub fn stretch(&self) -> f32 {
        if self.load.has_bursts() { STRETCH_AMID_BURSTS } else { 1.0 }
    }

    /// Notes what a frame for another node reserves. Any later one between the same two ends the reservation.
    pub fn overheard(&mut self, now: Instant, header: Header, bytes: usize, dice: &mut impl Rng) {
        let ends = [header.from, header.to];
        self.reservations
            .iter_mut()
            .filter(|(other, _)| *other == ends)
            .for_each(|(_, until)| *until = now.min(*until));
        if header.is_in_burst() {
            self.load.count_as_reserved(self.airtime(bytes));
            // Nothing can be received beside it.
            self.lent_until = now + self.burst(header.follows) + self.turnaround() + self.airtime(BARE_BYTES);
            self.hushed_until = self.hushed_until.max(self.lent_until);
        } else if header.cue == Cue::More && header.wants > 1 && bytes >= LENT_BYTES {
            // If the next burst is invited, its first frame is the first that this radio will hear of that.
            let known_at = now + 2 * self.turnaround() + self.airtime(BARE_BYTES) + self.burst(1);
            self.hushed_until = self.hushed_until.max(known_at);
        } else if header.follows > 1 {
            // Those who cannot hear the burst find the air idle, and their back-offs would all end while it lasts.
            let [least, most] = SCATTER_AFTER_BURST;
            let frames = self.window(now).clamp(least, most).max(LOADED_SCATTER * self.pressure(now));
            self.scatter = Some(self.frames(frames * dice.random::<f32>()));
            self.reservations.retain(|(_, until)| now < *until);
            self.reservations.truncate(MOST_RESERVATIONS - 1);
            self.reservations.push((ends, now + self.burst(header.follows) + 2 * self.turnaround() + BURST_SLACK));
        }
    }

    /// Another frame is to follow the one that has just been sent.
    pub fn sent_in_burst(&mut self, bytes: usize) {
        self.free_at += self.burst_gap();
        self.load.count_as_reserved(self.airtime(bytes));
    }

    /// When the next frame of a burst may go. A relay that was busy before it began has to slow down.
    pub fn sequel_gate(&self) -> Instant {
        Instant::ZERO + (self.load.eased_at - Instant::ZERO).saturating_sub(self.frames(BURST_DEBT_FRAMES))
    }

    /// So many frames are to follow the one that has just come. Returns when they should have.
    pub fn await_burst(&mut self, now: Instant, peer: NodeId, follows: u8, bytes: usize) -> Instant {
        self.load.count_as_reserved(self.airtime(bytes));
        self.guest.insert((peer, now + self.burst(follows) + BURST_SLACK)).1
    }

    pub fn rested_at(&self, peer: NodeId) -> Instant {
        self.rests.iter().find(|(other, _)| *other == peer).map_or(Instant::ZERO, |(_, until)| *until)
    }

    /// Casts are spread out by their caller, so they need no random wait.
    pub fn cast_gate(&self) -> Instant {
        self.reply_gate(true).max(self.hushed_until).max(self.reserved_until()).max(self.overdue_at + self.back_off)
    }

    /// A reveille is short, and what it would wait for may last until its hearer sleeps.
    pub fn reveille_gate(&self) -> Instant {
        self.reply_gate(true).max(self.hushed_until).max(self.overdue_at)
    }

    /// When it may reply. One that may invite a frame waits for the last that was invited.
    pub fn reply_gate(&self, may_invite: bool) -> Instant {
        let gate = self.free_at.max(self.lent_until);
        if may_invite { self.guest.map_or(gate, |(_, until)| gate.max(until)).max(self.load.eased_at) } else { gate }
    }

    pub fn sent(&mut self, now: Instant, bytes: usize) {
        self.free_at = now + self.airtime(bytes);
        self.load.count(now, now, self.airtime(bytes));
        self.saturation.count(now, self.airtime(bytes));
    }

    pub fn heard(&mut self, now: Instant, bytes: usize) {
        let airtime = self.airtime(bytes);
        self.heard_from = Instant::ZERO + (now - Instant::ZERO).saturating_sub(airtime);
        self.load.count(now, self.heard_from, airtime);
        self.saturation.count(now, airtime);
        // This radio's last frame, or what is to follow it, may have had to wait for that one.
        let latest = self.free_at + self.round_trip() * 3;
        let guest_until = self.guest.as_mut().map(|(_, until)| until);
        for until in guest_until.into_iter().chain([&mut self.overdue_at]).filter(|until| now < **until) {
            *until = latest.clamp(*until, *until + airtime);
        }
        // In a crowd a back-off runs only in quiet. The reply may be queued behind all that is heard.
        if self.crowd > FEW {
            self.rests
                .iter_mut()
                .filter(|(_, until)| self.heard_from < *until)
                .for_each(|(_, until)| *until += airtime);
        }
    }

    /// A datagram for this node has come from `peer`.
    pub fn addressed_by(&mut self, peer: NodeId) {
        self.guest.take_if(|(guest, _)| *guest == peer);
    }

    /// Leaves room for a datagram that somebody is about to send in reply to one that was just heard.
    pub fn hush(&mut self, now: Instant, bytes: usize, dice: &mut impl Rng) {
        let over_at = now + GATHER + self.airtime(bytes) + self.turnaround();
        if bytes >= LENT_BYTES {
            self.lent_until = over_at;
        }
        let left = self.scatter.and_then(|left| left.checked_sub(self.heard_from - self.hushed_until));
        let mut draw = || {
            self.frames(
                (SCATTER
                    + LOADED_SCATTER.max(SCATTER_FOR_EACH * self.crowd.min(LARGEST_CROWD) as f32) * self.pressure(now))
                    * dice.random::<f32>(),
            )
        };
        (self.hushed_until, self.scatter) = (self.hushed_until.max(over_at), Some(left.unwrap_or_else(&mut draw)));
    }

    /// Its next datagram need not wait for quiet.
    pub fn take_floor(&mut self) {
        self.scatter = None;
    }

    pub fn give_way(&mut self, now: Instant, dice: &mut impl Rng) {
        let way = self.frames(RIGHT_OF_WAY * self.pressure(now) * dice.random_range(0.5..1.5));
        self.scatter = self.scatter.max(Some(way));
    }

    /// The datagram that has just been sent invites full ones. If the first two do not come, it was not heard.
    pub fn invited(&mut self, peer: NodeId, frames: u8) {
        self.guest = Some((peer, self.free_at + self.lag() + self.frames(1.25) + self.burst((frames > 1).into())));
    }

    /// The datagram that has just been sent asks for a reply. It counts as lost until that comes.
    pub fn ask(&mut self, peer: NodeId, reply_bytes: usize, dice: &mut impl Rng) {
        let (window, load) = (self.window(self.free_at), self.pressure(self.free_at));
        self.failing += (f32::from(self.asked.is_some()) - self.failing) / STRAIN_MEMORY;
        (self.asked, self.scatter) = (Some((peer, self.free_at)), None);
        // Short frames are less likely to collide again, and do less harm if they do.
        let lot = dice.random::<f32>() * (reply_bytes as f32 / self.channel.frame_bytes as f32).min(1.0).sqrt();
        let [shared, own] = [window.min(SHARED_WINDOW), window].map(|window| {
            // Until a round trip has been timed, a reply that has not come may only be far away.
            let lag = if self.lags[0].is_some() {
                self.lag()
            } else {
                self.lag().mul_f32(window * window).min(LONGEST_ROUND_TRIP)
            };
            let overdue_at = self.free_at + lag + self.airtime(reply_bytes.min(self.channel.frame_bytes));
            (overdue_at, GATHER + self.frames(window.max(LOADED_WINDOW * load) * lot))
        });
        (self.overdue_at, self.back_off) = shared;
        self.rests.retain(|(other, until)| *other != peer && self.free_at < *until);
        self.rests.push((peer, own.0 + own.1));
        let growth = if self.has_hidden_rivals { GROWTH_AMONG_HIDDEN } else { 2.0 };
        self.window = (growth * window).min(self.widest());
    }

    /// A reply of `bytes` has come. It is timed if it is known to answer the last try.
    pub fn answered(&mut self, now: Instant, peer: NodeId, bytes: usize, is_timed: bool) {
        self.rests.retain(|(other, _)| *other != peer);
        let Some((_, asked_at)) = self.asked.take_if(|(asked, _)| *asked == peer) else { return };
        self.saturation.answered(now);
        if is_timed {
            self.time(now - asked_at, bytes);
        }
        // The window was doubled when the frame went.
        let window = if self.has_hidden_rivals { 1.0 } else { (self.window / 4.0).max(1.0) };
        (self.window, self.overdue_at, self.back_off) = (window, now, Duration::ZERO);
    }

    /// A reply of `bytes` has come so long after the end of the frame that asked for it.
    pub fn time(&mut self, after: Duration, bytes: usize) {
        self.lags.rotate_right(1);
        self.lags[0] = Some(after.saturating_sub(self.airtime(bytes)).min(LONGEST_ROUND_TRIP));
    }

    /// Holds the next back-off to so many frames, except in a crowd. A peer that is drowned is as silent as a dead one.
    pub fn narrow(&mut self, frames: f32) {
        self.window = self.window.min(frames.max(self.stable_window()));
    }

    pub fn widen(&mut self, frames: f32) {
        self.window = self.window.max(frames.min(self.widest()));
    }

    pub fn note_tries(&mut self, tries: u8) {
        self.strain = average_loss(self.strain, tries, STRAIN_MEMORY);
    }

    /// What the random waits grow with: the square of a light load, and a little more than a heavy one.
    fn pressure(&self, now: Instant) -> f32 {
        let load = self.load.at(now);
        let has_hidden_senders = self.is_amid_carriers || self.is_quick() && self.crowd > FEW;
        let unheard = if has_hidden_senders { UNHEARD_FOR_STRAIN * self.strain * load } else { 0.0 };
        let load = (load + unheard).min(load.max(MOST_INFERRED));
        load * load.min(HEAVY) * STEEPNESS
    }

    fn widest(&self) -> f32 {
        let timely = (WIDEST_S / self.frames(1.0).as_secs_f32()).clamp(4.0, WIDEST_FRAMES);
        timely.max(REPLY_FRAMES / self.share).max(self.stable_window())
    }

    fn stable_window(&self) -> f32 {
        WINDOW_FOR_EACH.max(REPLY_FRAMES / self.share) * self.rivals as f32
    }

    fn window(&self, now: Instant) -> f32 {
        let idle_from = self.rests.iter().map(|(_, until)| *until).fold(self.overdue_at + self.back_off, Instant::max);
        let halvings = (now - idle_from).div_duration_f32(self.frames(HALF_LIFE));
        (self.window / halvings.min(16.0).exp2()).max(1.0)
    }
}

/// Brings a share of tries that fail up to date with a run of them, of which only the last succeeded.
pub fn average_loss(loss: f32, tries: u8, memory: f32) -> f32 {
    let kept = 1.0 - 1.0 / memory;
    // A longer run of losses was a cut, which says nothing of the link.
    (1.0 - (1.0 - loss) * kept.powi(i32::from(tries.min(8)) - 1)) * kept
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn casts_use_up_the_free_air_but_lengthen_no_wait_on_a_nimble_modem() {
        let mut access = Access::new(RadioSpec::modem(50_000, 240, Duration::from_millis(2)), Instant::ZERO);
        let mut now = Instant::ZERO;
        for _ in 0..200 {
            now += access.frames(1.5);
            access.heard(now, 240);
            access.count_as_cast(240);
        }
        assert!(access.pressure(now) < 0.01 && access.load.with_casts(now) > 0.2);
    }

    #[test]
    fn a_lag_that_was_timed_far_too_long_leaves_room_to_reply_between_overheard_invitations() {
        let mut access = Access::new(RadioSpec::modem(50_000, 240, Duration::from_millis(2)), Instant::ZERO);
        access.time(LONGEST_ROUND_TRIP, BARE_BYTES);
        access.hush(Instant::ZERO, 240, &mut rand_chacha::ChaCha8Rng::seed_from_u64(1));
        assert!(access.reply_gate(false) < Instant::ZERO + access.frames(3.0));
    }
}
