//! The airtime that a duty cycle leaves a radio.
//!
//! A radio earns airtime as it runs, saves a little, and never spends what it has yet to earn. A start begins with
//! nothing, unless it is handed the [`Savings`] of the one before. So the limit needs no disk and no wall clock, and holds
//! however often a node restarts or forgets.

use core::time::Duration;

use embermesh_bundle::{Instant, wire_struct};

use crate::lane::Lane;

const HOUR_S: f64 = 3600.0;
/// The parts of an hour's allowance that a radio earns in an hour, and that it can save.
const EARNED: f64 = 0.88;
const SAVED: f64 = 0.08;
/// Savings beyond this part may go to finding a neighbour.
const PLENTY: f64 = 0.07;
/// The part that a node is given once, at its first start. What is left over covers datagrams that wait in the radio.
const GIFT: f64 = 0.035;
/// A first meeting and the copies of a few messages take this much airtime. A radio for which that is more than [`GIFT`]
/// is given more, up to [`SAVED`], and earns that much less in each hour.
const LEAST_GIFT_S: f64 = 3.0;
/// With repeats they take this much. A radio saves that, up to this part, and likewise earns less.
const LEAST_SAVED_S: f64 = 6.0;
const MOST_SAVED: f64 = 0.16;
/// A meeting and an urgent message take this many full frames, with the one that must stay in hand.
const FIRST_FRAMES: f64 = 4.0;
/// Until half of the savings are set aside for the urgent lane, this part of the earnings goes to that.
const SET_ASIDE: f64 = 1.0 / 8.0;
/// The same on a modem, once it has [`FIRST_FRAMES`] set aside. Its first readings are long and late, and a busy relay has
/// little more than an eighth of its earnings to catch up with.
const LATER_SET_ASIDE: f64 = 1.0 / 32.0;
/// That is two frames on the slowest modem, and a tenth of a full reserve at 10%.
const LENT_S: f64 = 1.5;

/// How an hour's allowance is shared out. The three always add up to the same.
#[derive(Clone, Copy)]
struct Parts {
    earned: f64,
    saved: f64,
    gift: f64,
}

impl Parts {
    fn of(duty_cycle: f64) -> Self {
        let hourly = duty_cycle * HOUR_S;
        let (saved, gift) =
            ((LEAST_SAVED_S / hourly).clamp(SAVED, MOST_SAVED), (LEAST_GIFT_S / hourly).clamp(GIFT, SAVED));
        Self { earned: EARNED - (saved - SAVED) - (gift - GIFT), saved, gift }
    }
}

/// The airtime that one radio has in hand, and how much of that is kept for the urgent lane.
#[derive(Clone, Copy, Debug)]
pub struct Savings {
    credit_us: u64,
    reserve_us: u64,
}
wire_struct!(Savings { credit_us, reserve_us });

/// What a duty cycle leaves for the only copies in the normal lane.
#[derive(Clone, Copy, Debug)]
pub struct Ration {
    saved_s: f32,
    share: f32,
    /// The savings are so nearly full that nothing can be waiting for them.
    pub is_unspent: bool,
    /// They are at least half full, or would pay for a meeting and a few copies.
    pub has_plenty: bool,
}

impl Ration {
    pub fn airtime_in(self, span: Duration) -> Duration {
        Duration::from_secs_f32(self.saved_s) + self.earned_in(span)
    }

    pub fn earned_in(self, span: Duration) -> Duration {
        span.mul_f32(self.share)
    }
}

#[derive(Clone)]
pub struct Duty {
    /// In seconds of airtime, as are the rest. It is `None` for a radio with no limit.
    hourly: Option<f64>,
    parts: Parts,
    credit: f64,
    reserve: f64,
    /// The reserve grows at its full pace until it holds this much.
    first_reserve: f64,
    counted_at: Instant,
    /// The normal lane has an only copy, and may spend [`LENT_S`] of the reserve.
    pub lends_reserve: bool,
}

impl Duty {
    /// A modem gives the airtime of its full frame.
    pub fn new(duty_cycle: f64, modems_frame: Option<Duration>, now: Instant) -> Self {
        let (hourly, parts) = ((duty_cycle < 1.0).then_some(duty_cycle * HOUR_S), Parts::of(duty_cycle));
        let first_reserve = modems_frame.map_or(f64::INFINITY, |frame| FIRST_FRAMES * frame.as_secs_f64());
        Self { hourly, parts, credit: 0.0, reserve: 0.0, first_reserve, counted_at: now, lends_reserve: false }
    }

    pub fn take_gift(&mut self) {
        let hourly = self.hourly.unwrap_or(0.0);
        self.earn(hourly, hourly * self.parts.gift);
    }

    pub fn savings(&self, now: Instant) -> Savings {
        let mut current = self.clone();
        current.spend(now, Duration::ZERO);
        Savings { credit_us: (current.credit * 1e6) as u64, reserve_us: (current.reserve * 1e6) as u64 }
    }

    /// Goes on from the savings of an earlier start. The radio has been `silent` since, and earns for that time too.
    pub fn inherit(&mut self, savings: Savings, silent: Duration, now: Instant) {
        let Some(hourly) = self.hourly else { return };
        (self.credit, self.reserve) = (savings.credit_us as f64 / 1e6, savings.reserve_us as f64 / 1e6);
        self.counted_at = now;
        self.earn(hourly, silent.as_secs_f64() * self.rate(hourly));
    }

    /// By lane, when the radio will have earned a `burst`: the most that it sends before it asks again.
    pub fn allowed(&self, burst: Duration) -> [Instant; 2] {
        let Some(hourly) = self.hourly else { return [Instant::ZERO; 2] };
        let burst = burst.as_secs_f64();
        Lane::ALL.map(|lane| {
            let kept = if lane == Lane::Urgent { 0.0 } else { self.kept().min(hourly * self.parts.saved - burst) };
            match burst + kept - self.credit {
                _ if burst > hourly * self.parts.saved => Instant::from_micros(u64::MAX),
                ..=0.0 => Instant::ZERO,
                lacking => self.counted_at + Duration::from_micros(rounded_up(1e6 * lacking / self.rate(hourly))),
            }
        })
    }

    /// When it will have saved enough for a meeting and what follows, if it has a limit.
    pub fn plentiful_at(&self) -> Option<Instant> {
        Some(self.allowed(Duration::from_secs_f64((self.hourly? * PLENTY).min(LEAST_SAVED_S)))[Lane::Urgent as usize])
    }

    pub fn spend(&mut self, now: Instant, airtime: Duration) {
        let Some(hourly) = self.hourly else { return };
        self.earn(hourly, self.earned_by(hourly, now));
        self.credit -= airtime.as_secs_f64();
        self.counted_at = self.counted_at.max(now);
    }

    /// The airtime in hand, reserve included.
    pub fn left(&self, now: Instant) -> Option<Duration> {
        let hourly = self.hourly?;
        Some(Duration::from_secs_f64((self.credit + self.earned_by(hourly, now)).clamp(0.0, hourly * self.parts.saved)))
    }

    pub fn ration(&self, now: Instant) -> Option<Ration> {
        let (hourly, left) = (self.hourly?, self.left(now)?.as_secs_f64());
        let saved_s = (left - self.never_lent()).max(0.0) as f32;
        Some(Ration {
            saved_s,
            share: self.rate(hourly) as f32,
            has_plenty: left >= (hourly * self.parts.saved / 2.0).min(LEAST_GIFT_S),
            is_unspent: left >= hourly * (self.parts.saved - (SAVED - PLENTY)),
        })
    }

    /// By lane, the airtime that could go at once.
    pub fn in_hand(&self, now: Instant) -> [Duration; 2] {
        self.seconds_in_hand(now).map(|airtime| Duration::from_secs_f64(airtime.clamp(0.0, HOUR_S)))
    }

    /// How much of what the normal lane can save is gone, from 0 to 1.
    pub fn spent_share(&self, now: Instant) -> f32 {
        let Some(hourly) = self.hourly else { return 0.0 };
        let most = hourly * self.parts.saved - self.kept();
        (1.0 - self.seconds_in_hand(now)[Lane::Normal as usize] / most).clamp(0.0, 1.0) as f32
    }

    /// How long it takes to earn so much airtime, if there is a limit.
    pub fn time_to_earn(&self, airtime: Duration) -> Duration {
        self.hourly.map_or(Duration::ZERO, |hourly| airtime.div_f64(self.rate(hourly)))
    }

    fn seconds_in_hand(&self, now: Instant) -> [f64; 2] {
        let left = self.left(now).map_or(f64::INFINITY, |left| left.as_secs_f64());
        [left, left - self.kept()]
    }

    /// The share of the time for which the radio could send more, and keep it up. It falls as the savings do.
    pub fn free(&self, now: Instant) -> f32 {
        let Some((hourly, left)) = self.hourly.zip(self.left(now)) else { return 1.0 };
        (self.rate(hourly) * ((left.as_secs_f64() - self.reserve) / (hourly * self.parts.saved / 2.0)).clamp(0.0, 1.0))
            as f32
    }

    /// What the normal lane must leave.
    fn kept(&self) -> f64 {
        if self.lends_reserve { self.never_lent() } else { self.reserve }
    }

    fn never_lent(&self) -> f64 {
        (self.reserve - LENT_S).max(0.0)
    }

    fn rate(&self, hourly: f64) -> f64 {
        hourly * self.parts.earned / HOUR_S
    }

    fn earned_by(&self, hourly: f64, now: Instant) -> f64 {
        (now.max(self.counted_at) - self.counted_at).as_secs_f64() * self.rate(hourly)
    }

    fn earn(&mut self, hourly: f64, airtime: f64) {
        self.credit = (self.credit + airtime).min(hourly * self.parts.saved);
        let at_full_pace = (self.reserve + airtime * SET_ASIDE).min(self.first_reserve);
        self.reserve = at_full_pace.max(self.reserve + airtime * LATER_SET_ASIDE).min(hourly * self.parts.saved / 2.0);
    }
}

/// The share of the time for which a radio with this duty cycle can send for ever.
pub fn sustained_share(duty_cycle: f64) -> f64 {
    if duty_cycle < 1.0 { duty_cycle * Parts::of(duty_cycle).earned } else { 1.0 }
}

/// Whether so much airtime fits in the usual savings of a duty cycle.
pub fn can_save(duty_cycle: f64, airtime: Duration) -> bool {
    duty_cycle >= 1.0 || airtime.as_secs_f64() <= duty_cycle * HOUR_S * SAVED
}

/// `core` has no `ceil`.
fn rounded_up(number: f64) -> u64 {
    (number as u64).saturating_add(((number as u64 as f64) < number).into())
}
