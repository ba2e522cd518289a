//! When one radio sends a reveille, and how many it can afford.

use std::ops::Range;
use std::time::Duration;

use embermesh_bundle::Instant;
use rand::Rng;

use crate::channel::Channel;
use crate::ip::FEW;
use crate::{RadioSpec, sustained_share};

const USUAL_BYTES: usize = 28;
/// Reveilles take an eighth of a duty cycle at most, and those of a whole crowd a quarter of the air.
const DUTY_STRETCH: f64 = 8.0;
const CROWD_STRETCH: f64 = 4.0;
/// On a modem they collide, and open time carries little more than that quarter in all.
const CROWD_STRETCH_ON_MODEMS: f64 = 16.0;
/// Those that nobody waits for all fall in one window, so a crowd's take far less.
const ROUTINE_STRETCH: u32 = 60;
const STAGGER: Range<f32> = 1.0..5.0;
/// So many that somebody waits for may go before they are paid for.
const MOST_OWED: u32 = 8;
/// But only as many as a duty cycle earns in this time. The neighbour may be saving up for its answer.
const OWED_EARNED_IN: Duration = Duration::from_secs(60);
/// All rivals together may owe this much airtime, or a crowd that starts together would fill the channel.
const OWED_BY_ALL: Duration = Duration::from_secs(3);

pub struct Bugle {
    /// When the next goes that a neighbour waits for, and the next that nobody does.
    pressing: Option<Instant>,
    routine: Option<Instant>,
    /// All in earshot hear each of its frames.
    is_modem: bool,
    pub airtime: Duration,
    share: f64,
    is_metered: bool,
    /// How many fellows were last heard on this radio.
    pub crowd: u32,
    /// How many share the air with it, on a modem. Those that a hub hears may be hidden from each other.
    pub rivals: Option<u32>,
    /// Rivals would otherwise all choose the same window, so it pauses for this many times as long.
    stagger: f32,
    sent_at: Option<Instant>,
    paid_at: Instant,
}

impl Bugle {
    pub fn new(spec: &RadioSpec) -> Self {
        Self {
            pressing: None,
            routine: None,
            is_modem: spec.is_modem(),
            airtime: Duration::from_nanos(Channel::new(*spec).airtime(USUAL_BYTES)),
            share: sustained_share(spec.duty_cycle),
            is_metered: spec.is_metered,
            crowd: 0,
            rivals: None,
            stagger: 1.0,
            sent_at: None,
            paid_at: Instant::ZERO,
        }
    }

    pub fn due(&self) -> Option<Instant> {
        self.pressing.into_iter().chain(self.routine).min()
    }

    /// On a modem, a frame has shown that this node is there, so a routine reveille goes only after `pause`.
    pub fn spare_routine(&mut self, now: Instant, pause: Duration) {
        self.routine.take_if(|_| self.is_modem && self.sent_at.is_some_and(|at| now - at < pause));
    }

    /// Plans one that a neighbour may have a use for, if that is paid for and none has gone within `pause`.
    pub fn sound_unless_lately(&mut self, now: Instant, pause: Duration) {
        if self.paid_at <= now && self.sent_at.is_none_or(|at| now - at >= pause) {
            self.sound(now);
        }
    }

    /// Plans one that a neighbour waits for.
    pub fn sound(&mut self, at: Instant) {
        if !self.is_metered {
            (at + (self.paid_at - at).saturating_sub(self.price() * self.most_owed()))
                .bring_forward(&mut self.pressing);
        }
    }

    /// Plans one that nobody waits for, unless another has gone within `pause` or the air is dear.
    pub fn sound_if_idle(&mut self, at: Instant, pause: Duration) {
        let pause = pause.max((self.airtime * ROUTINE_STRETCH * self.sharing()).mul_f32(self.stagger));
        if !self.is_metered && self.paid_at <= at && self.sent_at.is_none_or(|sent_at| at - sent_at >= pause) {
            at.bring_forward(&mut self.routine);
        }
    }

    pub fn sent(&mut self, now: Instant, dice: &mut impl Rng) {
        let is_crowded = self.rivals.is_some_and(|rivals| rivals > FEW);
        self.stagger = if is_crowded { dice.random_range(STAGGER) } else { 1.0 };
        (self.pressing, self.routine) = (None, None);
        (self.sent_at, self.paid_at) = (Some(now), self.paid_at.max(now) + self.price());
    }

    fn most_owed(&self) -> u32 {
        let fair = self.rivals.map_or(Duration::MAX, |rivals| OWED_BY_ALL / (rivals + 1));
        (OWED_EARNED_IN.mul_f64(self.share).min(fair).div_duration_f64(self.airtime).ceil() as u32).min(MOST_OWED)
    }

    fn price(&self) -> Duration {
        let stretch = if self.is_modem { CROWD_STRETCH_ON_MODEMS } else { CROWD_STRETCH };
        self.airtime.mul_f64((DUTY_STRETCH / self.share).max(stretch * f64::from(self.sharing())))
    }

    fn sharing(&self) -> u32 {
        self.rivals.unwrap_or(self.crowd) + 1
    }
}
