//! Keeps a slow channel from being busy for more than 90% of any 10 s.
//!
//! A modem sends whatever it has been given as soon as the air is quiet, so a crowd must stop its *ventures* well before the
//! limit. Those are the datagrams that nobody has asked for. Nobody can count the ones that collide, so a sensor in a crowd also keeps
//! its unanswered ventures to its own share of the time.

use std::collections::VecDeque;
use std::time::Duration;

use embermesh_bundle::Instant;
use rand::Rng;

use super::Modem;
use crate::Lane;
use crate::ip::FEW;

const SPAN: Duration = Duration::from_secs(10);
const LIMIT: Duration = Duration::from_secs(9);
/// Airtime is added up in steps of this length.
const STEP: Duration = Duration::from_millis(500);
/// Room is left for a frame from each other radio in earshot, up to about this.
const MOST_HEADROOM: Duration = Duration::from_secs(4);
/// A crowd's unanswered ventures take one part in this many of the time.
const STRETCH: u32 = 4;
/// A sensor may venture while it owes this much, or while the span holds so little airtime that a loss was no collision.
const CREDIT: Duration = Duration::from_secs(1);
const CALM: Duration = Duration::from_millis(500);
/// A span with less airtime holds back nobody.
const BUSY: Duration = Duration::from_secs(2);
/// A crowd that starts together drowns itself before it can count. So until its first meeting, and for so long at most, a
/// radio reckons with so many.
const COUNTED_WITHIN: Duration = Duration::from_secs(60);
const FEARED_CROWD: u32 = 16;

#[derive(Default)]
pub struct Saturation {
    started_at: Instant,
    /// When each step of the last span began, and the airtime that was sent or heard in it.
    steps: VecDeque<(Instant, Duration)>,
    /// Since when the air has been busy, and no venture of this radio's has been answered.
    passed_over_since: Instant,
    /// By [`Venture`], when the unanswered ones are paid for.
    paid_at: [Instant; 2],
}

/// Reveilles are paid for apart. One opens each waking, and would otherwise hold up the frames until it was over.
#[derive(Clone, Copy)]
pub enum Venture {
    FrameOrCall,
    Reveille,
}

impl Saturation {
    pub fn new(now: Instant) -> Self {
        Self { started_at: now, ..Self::default() }
    }

    pub fn count(&mut self, now: Instant, airtime: Duration) {
        self.steps.retain(|&(began, _)| now < began + SPAN);
        if self.steps.iter().map(|&(_, sum)| sum).sum::<Duration>() < BUSY {
            self.passed_over_since = now;
        }
        match self.steps.back_mut() {
            Some((began, sum)) if now < *began + STEP => *sum += airtime,
            _ => self.steps.push_back((now, airtime)),
        }
    }

    /// The last venture got through, so the others have counted it.
    pub fn answered(&mut self, now: Instant) {
        self.passed_over_since = now;
        self.paid_at[Venture::FrameOrCall as usize] = Instant::ZERO;
    }

    /// When the last span will hold no more than this airtime, if nothing more is heard. `lot` spreads those who wait for that.
    fn below_at(&self, most: Duration, lot: f32) -> Instant {
        let mut sum = Duration::ZERO;
        let excess = self.steps.iter().rev().find(|(_, airtime)| {
            sum += *airtime;
            sum > most
        });
        excess.map_or(Instant::ZERO, |&(began, _)| began + SPAN + STEP.mul_f32(lot))
    }
}

impl Modem {
    /// Counts a venture that has just been sent. The caller may know of more neighbours, as `heard`.
    pub(super) fn venture(&mut self, kind: Venture, bytes: usize, heard: u32) {
        if self.access.is_nimble() {
            return;
        }
        let is_uncounted = self.meetings.is_empty() && self.now < self.access.saturation.started_at + COUNTED_WITHIN;
        let others = self.widest_crowd().max(heard).saturating_sub(1).max(FEARED_CROWD * u32::from(is_uncounted));
        self.lot = self.dice.random();
        let price = (self.access.airtime(bytes) * others * STRETCH).min(SPAN).mul_f32(0.5 + self.lot);
        let paid_at = &mut self.access.saturation.paid_at[kind as usize];
        *paid_at = (*paid_at).clamp(self.now, self.now + CREDIT) + price;
    }

    /// When the next venture may go. On a nimble radio, a crowd's back-offs take hold well within the span.
    pub(super) fn venture_gate(&self, kind: Venture, lane: Lane, heard: u32) -> Instant {
        if self.access.is_nimble() {
            return Instant::ZERO;
        }
        let (saturation, others) = (&self.access.saturation, self.crowd.max(heard).saturating_sub(1));
        let part = if lane == Lane::Urgent { 0.5 } else { 0.5 + self.lot };
        let headroom = self.access.frames(others as f32).min(MOST_HEADROOM).mul_f32(part);
        // One that leaves less headroom can keep the air too full for this radio, for as long as it has a file to send.
        let turn_at = saturation.passed_over_since + SPAN.mul_f32(self.lot + 1.0);
        let room_at = saturation.below_at(LIMIT - headroom, self.lot).min(turn_at);
        // A few cannot fill the span with collisions, and a relay that paid for each would hold up all who are behind it.
        // Under a duty cycle the pause still saves airtime.
        if self.widest_crowd().max(heard) <= FEW && !self.meetings.is_empty() && self.access.share >= 1.0 {
            return room_at;
        }
        let paid_at = Instant::ZERO + (saturation.paid_at[kind as usize] - Instant::ZERO).saturating_sub(CREDIT);
        room_at.max(paid_at.min(saturation.below_at(CALM, self.lot)))
    }
}
