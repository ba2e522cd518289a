//! The node's budget for its own talk on each radio.
//!
//! *Talk* is whatever can be put off without breaking a promise: lesser news of routes, lookups, repeated hellos and
//! questions, summaries and spare copies. All of it spends from one allowance of airtime, which is earned in proportion
//! to the air that is free. So load, loss and lateness can only lower what a node says.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};
use embermesh_link::Air;

/// If all on a channel talk as much as they may, they take this share of the air that is free.
const CROWDS_SHARE: f64 = 0.5;
/// Bounds on one node's share of the time. Some talk is what frees a full channel, so it never stops altogether.
const LEAST_SHARE: f64 = 0.002;
const MOST_SHARE: f64 = 0.1;
/// What can be saved up: this much airtime, or so many full frames if they take longer.
const SAVED: Duration = Duration::from_secs(1);
const SAVED_FRAMES: u32 = 4;

#[derive(Debug, Default)]
pub struct Talk {
    allowances: Vec<Allowance>,
    /// The radio on which each meeting sends.
    radios: BTreeMap<NodeId, usize>,
}

#[derive(Debug)]
struct Allowance {
    air: Air,
    /// Seconds of airtime earned in a second.
    share: f64,
    /// Seconds of airtime, as of `counted_at`. The last record may overdraw it.
    credit: f64,
    counted_at: Instant,
}

impl Allowance {
    fn most(air: Air) -> f64 {
        SAVED.max(air.frame * SAVED_FRAMES).as_secs_f64()
    }

    fn earn(&mut self, now: Instant) {
        let earned = (now - self.counted_at).as_secs_f64() * self.share;
        (self.credit, self.counted_at) = ((self.credit + earned).min(Self::most(self.air)), now);
    }
}

impl Talk {
    /// Takes a radio's present state. Radios are first sampled in their order. `contenders` may count some that are not met.
    pub fn sample(&mut self, air: Air, contenders: u32, now: Instant) {
        let met = self.radios.values().filter(|&&radio| radio == air.radio).count();
        let crowd = f64::from(contenders).max(met as f64) + 1.0;
        let share = (f64::from(air.free) * CROWDS_SHARE / crowd).clamp(LEAST_SHARE, MOST_SHARE);
        match self.allowances.get_mut(air.radio) {
            Some(allowance) => {
                allowance.earn(now);
                (allowance.air, allowance.share) = (air, share);
            }
            None => self.allowances.push(Allowance { air, share, credit: Allowance::most(air), counted_at: now }),
        }
    }

    /// A meeting has begun on `radio` or moved there, or has ended.
    pub fn place(&mut self, peer: NodeId, radio: Option<usize>) {
        self.radios.remove(&peer);
        self.radios.extend(radio.map(|radio| (peer, radio)));
    }

    pub fn radio_to(&self, peer: NodeId) -> Option<usize> {
        self.radios.get(&peer).copied()
    }

    pub fn air(&self, radio: usize) -> Air {
        self.allowances[radio].air
    }

    pub fn air_to(&self, peer: NodeId) -> Option<Air> {
        Some(self.air(self.radio_to(peer)?))
    }

    /// When `radio` may next talk, which may be past. That moves as the free air does, so ask again then.
    pub fn ready_at(&self, radio: usize) -> Instant {
        let Allowance { share, credit, counted_at, .. } = self.allowances[radio];
        // Rounding up, and forgiving a debt of under a microsecond, keep a caller from waking just too soon for ever.
        match credit < -1e-6 {
            true => counted_at + Duration::from_millis((-credit / share * 1000.0).ceil() as u64),
            false => Instant::ZERO,
        }
    }

    pub fn ready_for(&self, peer: NodeId) -> Instant {
        self.radio_to(peer).map_or(Instant::ZERO, |radio| self.ready_at(radio))
    }

    /// Pays for a record of `bytes`, and for the frame around it.
    pub fn spend(&mut self, radio: usize, bytes: usize, now: Instant) {
        let allowance = &mut self.allowances[radio];
        let Air { frame, frame_bytes, bare_frame, .. } = allowance.air;
        allowance.earn(now);
        allowance.credit -= bare_frame.as_secs_f64() + frame.as_secs_f64() * bytes as f64 / frame_bytes as f64;
    }

    pub fn spend_on(&mut self, peer: NodeId, bytes: usize, now: Instant) {
        self.radio_to(peer).into_iter().for_each(|radio| self.spend(radio, bytes, now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn air(radio: usize, free: f32) -> Air {
        let (frame, bare_frame) = (Duration::from_millis(40), Duration::from_millis(5));
        Air { radio, is_modem: true, frame, frame_bytes: 240, bare_frame, free }
    }

    /// How many records of 10 ms a node sends in 1,000 s if it always has one.
    fn records_sent(free: f32, contenders: u32) -> u32 {
        let (mut talk, mut now, mut sent) = (Talk::default(), Instant::ZERO, 0);
        while now < Instant::ZERO + Duration::from_secs(1000) {
            talk.sample(air(0, free), contenders, now);
            assert!(talk.ready_at(0) <= now, "it was woken too soon");
            talk.spend(0, 30, now);
            (now, sent) = (now.max(talk.ready_at(0)), sent + 1);
        }
        sent
    }

    #[test]
    fn less_free_air_or_a_larger_crowd_means_less_talk_but_never_none() {
        let sent = [(1.0, 0), (0.1, 0), (0.1, 9), (0.0, 200)].map(|(free, crowd)| records_sent(free, crowd) / 100);
        assert_eq!(sent, [101, 51, 6, 3]);
    }

    #[test]
    fn talk_on_one_radio_costs_another_nothing() {
        let (mut talk, peer) = (Talk::default(), NodeId(7));
        (0..2).for_each(|radio| talk.sample(air(radio, 1.0), 0, Instant::ZERO));
        talk.place(peer, Some(1));
        talk.spend_on(peer, 10_000, Instant::ZERO);
        assert!(talk.ready_at(0) == Instant::ZERO && talk.ready_for(peer) > Instant::ZERO);
    }
}
