//! When one modem beacons. As in Trickle (RFC 6206), the pause grows while nothing changes.

use std::time::Duration;

use embermesh_bundle::{Instant, Role};
use rand::Rng;

use super::access::Access;
use super::wire::CALL_BYTES;
use crate::rota::Hours;

/// Routes grow from the posts, so a sensor that has just started listens for up to so many frames before it speaks.
const MUTE: f32 = 96.0;
/// News is told within so many frames, and the pause after it is so many.
const NEWS_WITHIN: f32 = 6.0;
const FIRST_PAUSE: f32 = 24.0;
/// What each beacon multiplies the pause by.
const GROWTH: f32 = 4.0;
/// The longest pauses, in frames: of a carrier in company, of a fixed node that is cut off, and of one that is not.
const CARRIER_PAUSE: f32 = 96.0;
const CUT_OFF_PAUSE: f32 = 64.0;
const SETTLED_PAUSE: f32 = 1000.0;
/// A sensor with a route pauses for so many frames, times the load. Whoever has missed its news will ask.
const BUSY_PAUSE: f32 = 1000.0;
/// A carrier whose company has not changed is parked, and pauses for this part of the time for which it has been.
const STILL_PART: u32 = 32;
/// Frames stand in for beacons for up to so many pauses.
const MOST_SKIPPED: f32 = 5.0;
/// However fast the radio, fixed nodes need no shorter pause to find a new link well within 60 s.
const TIMELY_PAUSE: Duration = Duration::from_secs(15);
/// One that has an only copy has three tries within the 30 s.
const SEEKING_PAUSE: Duration = Duration::from_secs(9);
/// All the beacons that a radio hears take a twentieth of its time at most.
const CROWD_STRETCH: u32 = 20;
/// Its own take an eighth of its duty cycle at most.
const DUTY_STRETCH: f32 = 8.0;
/// An answer is dropped once this many others have given theirs.
const ENOUGH_ANSWERS: u8 = 2;

pub struct Beacons {
    role: Role,
    regular: Instant,
    pause: Duration,
    news_at: Instant,
    sent_at: Option<Instant>,
    /// A beacon for the sake of a neighbour that is not met, and how many others have been heard since it was planned.
    answer: Option<(Instant, u8)>,
    /// A beacon for the sake of an only copy.
    seeking: Option<Instant>,
    /// Somebody has been heard since the last beacon who may not know this node.
    pub is_owed: bool,
    /// If this node sleeps: its period, and when the beacon that is due can first be heard.
    period: Duration,
    held_until: Instant,
}

impl Beacons {
    pub fn new(role: Role, now: Instant, access: &Access, dice: &mut impl Rng) -> Self {
        let frames = match role {
            Role::Post => dice.random_range(0.0..1.0),
            Role::Drone | Role::Truck => FIRST_PAUSE * dice.random_range(0.0..1.0),
            Role::Sensor => MUTE * dice.random_range(0.5..1.0),
        };
        let regular = now + access.frames(frames).min(TIMELY_PAUSE.mul_f32(dice.random_range(0.7..1.3)));
        Self {
            role,
            regular,
            pause: first_pause(access),
            news_at: now,
            sent_at: None,
            answer: None,
            seeking: None,
            is_owed: true,
            period: Duration::ZERO,
            held_until: now,
        }
    }

    pub fn due(&self) -> Instant {
        self.wanted_at().max(self.held_until)
    }

    pub fn keep_hours(&mut self, hours: &Hours, now: Instant, lot: f32) {
        (self.period, self.held_until) = (hours.period, hours.beacon_at(self.wanted_at(), now, lot));
    }

    fn wanted_at(&self) -> Instant {
        self.answer.map(|(at, _)| at).into_iter().chain(self.seeking).fold(self.regular, Instant::min)
    }

    /// A frame has gone. It shows the neighbours that this node is there, and makes any that is new beacon in its turn.
    pub fn sent_frame(&mut self, now: Instant, access: &Access) {
        let is_settled = self.pause >= access.frames(SETTLED_PAUSE) && !self.is_owed;
        if is_settled {
            self.skip(now, self.pause);
        }
    }

    /// A frame has taken the last of a duty cycle's savings, and a beacon would hold up the next.
    pub fn sent_last_frame(&mut self, now: Instant, access: &Access) {
        self.skip(now, access.airtime(CALL_BYTES).mul_f32(DUTY_STRETCH / access.share));
    }

    fn skip(&mut self, now: Instant, pause: Duration) {
        if let Some(sent_at) = self.sent_at {
            self.regular = self.regular.max((now + pause).min(sent_at + pause.mul_f32(MOST_SKIPPED)));
        }
    }

    /// Has it beacon every few seconds from that time on, whatever its duty cycle, or no longer.
    pub fn seek_from(&mut self, from: Option<Instant>, access: &Access, crowd: u32, lot: f32) {
        let pause = || (access.airtime(CALL_BYTES) * (CROWD_STRETCH * (1 + crowd))).max(SEEKING_PAUSE);
        self.seeking = from.zip(self.sent_at).map(|(from, sent_at)| from.max(sent_at + pause()) + access.frames(lot));
    }

    /// A neighbour that looks for company may have an only copy, so its answer does not wait while airtime is plentiful.
    pub fn answer_from_savings(&mut self, now: Instant, access: &Access, crowd: u32, lot: f32) {
        let pause = access.airtime(CALL_BYTES) * (CROWD_STRETCH * (1 + crowd));
        let rested_at = self.sent_at.map_or(now, |at| now.max(at + pause / 2));
        if let Some((at, _)) = &mut self.answer {
            *at = (*at).min(rested_at + access.frames(NEWS_WITHIN).max(pause / 4).mul_f32(lot));
        }
    }

    pub fn put_off(&mut self, until: Instant) {
        (self.regular, self.answer) = (until, None);
    }

    pub fn is_mute(&self) -> bool {
        self.sent_at.is_none()
    }

    /// Something has changed that the neighbours should hear of.
    pub fn hurry(&mut self, now: Instant, access: &Access, crowd: u32, dice: &mut impl Rng) {
        (self.pause, self.news_at) = (first_pause(access), now);
        self.regular = self.regular.min(self.soon(now, access, crowd, dice));
    }

    /// A neighbour that is not met may have a use for this node.
    pub fn answer(&mut self, now: Instant, access: &Access, crowd: u32, dice: &mut impl Rng) {
        if self.answer.is_none() {
            self.answer = Some((self.soon(now, access, crowd, dice), 0));
        }
    }

    /// Another node, with no less to offer, has beaconed.
    pub fn heard_rival(&mut self) {
        self.answer = self.answer.map(|(at, rivals)| (at, rivals + 1)).filter(|(_, rivals)| *rivals < ENOUGH_ANSWERS);
    }

    /// Sets the time of the next beacon, and returns the longest that it may be in coming.
    pub fn sent(
        &mut self,
        now: Instant,
        access: &Access,
        crowd: u32,
        is_cut_off: bool,
        dice: &mut impl Rng,
    ) -> Duration {
        let longest = match self.role.is_carrier() {
            true if crowd == 0 => first_pause(access),
            true => first_pause(access)
                .mul_f32(CARRIER_PAUSE / FIRST_PAUSE)
                .max((now - self.news_at) / STILL_PART)
                .min(TIMELY_PAUSE),
            false => access.frames(if is_cut_off { CUT_OFF_PAUSE } else { SETTLED_PAUSE }).max(TIMELY_PAUSE),
        };
        if !is_cut_off && self.role == Role::Sensor {
            self.pause = self.pause.max(access.frames(BUSY_PAUSE * access.load.peak(now)));
        }
        let pause = self.pause.min(longest).max(self.bearable(access, crowd));
        if self.regular <= now {
            self.pause = longest.min(self.pause.mul_f32(GROWTH));
        }
        (self.regular, self.sent_at, self.answer) =
            (now + pause.mul_f32(dice.random_range(0.75..1.0)), Some(now), None);
        self.seeking = None;
        self.is_owed = is_cut_off || self.role.is_carrier();
        pause + self.period
    }

    fn soon(&self, now: Instant, access: &Access, crowd: u32, dice: &mut impl Rng) -> Instant {
        let bearable = self.bearable(access, crowd);
        let rested_at = self.sent_at.map_or(now, |at| now.max(at + bearable / 2));
        rested_at + access.frames(NEWS_WITHIN).max(bearable / 4).mul_f32(dice.random())
    }

    /// Everybody waits for a post, so a crowd does not slow it.
    fn bearable(&self, access: &Access, crowd: u32) -> Duration {
        let stretch = CROWD_STRETCH * (1 + if self.role == Role::Post { crowd.min(4) } else { crowd });
        access.airtime(CALL_BYTES).mul_f32((DUTY_STRETCH / access.share).max(stretch as f32))
    }
}

pub fn first_pause(access: &Access) -> Duration {
    access.frames(FIRST_PAUSE).max(Duration::from_secs(1))
}
