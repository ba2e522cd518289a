//! The second meeting that a sensor keeps in hand.
//!
//! When a parent dies, all its children need a second disk at once, and their joins would take longer than the 30 s. So they
//! join beforehand, one at a time.

use std::time::Duration;

use embermesh_bundle::{Instant, Role};
use embermesh_hop::wire::CUT_OFF;

use super::Neighbour;
use crate::cell::Cell;

/// A radio that takes longer to earn a frame cannot pay for a meeting that it does not use.
const EARNED_WITHIN: Duration = Duration::from_secs(15);
/// The children of one parent have their chances so many frames apart. Each lasts for a frame.
const FRAMES_APART: u32 = 16;
/// In thousandths.
const MOST_LOAD: u32 = 450;

impl Cell {
    /// Joins a standby, if it has none and its chance has come.
    pub(super) fn review_standby(&mut self) {
        let (now, Some(at)) = (self.station.now, self.standby_at()) else { return };
        let is_fit = |it: &&Neighbour| {
            let node = it.party.node;
            let is_met = self.meetings.contains_key(&node) || self.neighbours.choice.is_met(node);
            let is_sound = it.is_fresh(now) && it.shunned_until <= now && it.hops() == 1;
            is_sound && !it.role.is_carrier() && !is_met && !self.parent.is_joining(node)
        };
        let rank = |it: &&Neighbour| (it.setbacks, it.depth_offered(), it.terms.crowd.get());
        let Some(node) = self.neighbours.all.values().filter(is_fit).min_by_key(rank).map(|it| it.party.node) else {
            return;
        };
        if at <= now && self.station.floor.load(now) < MOST_LOAD && self.is_lull() {
            self.join(node);
        }
        let review_at = if now < at { at } else { now + self.station.timing.frame() };
        self.joins_reviewed_at = self.joins_reviewed_at.min(review_at);
    }

    /// When the next chance begins, or the present one began, if it has only one meeting.
    pub(super) fn standby_at(&self) -> Option<Instant> {
        let (parent, met) = self.meetings.iter().next().filter(|_| self.meetings.len() == 1)?;
        let frame = self.station.timing.frame();
        let period = frame * FRAMES_APART * self.children.get(parent)?.terms().crowd.get().max(1);
        let place = self.station.own.party.node.0.wrapping_mul(0x9E37_79B9) as f32 / u32::MAX as f32;
        let first = met.opened_at + period.mul_f32(1.0 + place);
        let missed = (self.station.now + period - (first + frame)).div_duration_f64(period) as u32;
        let is_affordable = self.channel.time_to_earn(frame) < EARNED_WITHIN;
        (self.station.role == Role::Sensor && self.depth != CUT_OFF && is_affordable).then(|| first + period * missed)
    }
}
