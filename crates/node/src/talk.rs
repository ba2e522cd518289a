//! The node's budget for its own talk on each radio.
//!
//! *Talk* is whatever can be put off without breaking a promise: lesser news of routes, lookups, repeated hellos and
//! questions, summaries and spare copies. All of it spends from one allowance of airtime, which is earned in proportion
//! to the air that is free. So load, loss and lateness can only lower what a node says.
//!
//! Talk that a task may be waiting for is *pressing*. It uses up what the rest has saved, and waits only for its own kind.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role};
use embermesh_link::{Air, Lane};
use embermesh_routing::{Haste, Pace};
use embermesh_wire::Record;

/// If all on a channel talk as much as they may, they take this share of the air that is free.
const CROWDS_SHARE: f64 = 0.5;
/// Bounds on one node's share of the time. Some talk is what frees a full channel, so it never stops altogether.
const LEAST_SHARE: f64 = 0.002;
const MOST_SHARE: f64 = 0.1;
/// No more is saved up than an idle radio earns in this time, or a crowd's savings would fill its channel for minutes.
const SAVED_FOR_S: f64 = 10.0;
/// A usual record of news, with its acknowledgement.
const NEWS_BYTES: usize = 100;
/// A modem on which that takes longer, as one under about 10 kbit/s does, is *narrow*.
const NARROW_FROM_S: f64 = 0.1;
/// So is one that hears more than a table of sensors holds. Their places in it would never settle.
const NARROW_AMONG: u32 = 32;
/// The free air is averaged over so many seconds as it falls, and so many as it rises.
const EASE_SPANS_S: [f32; 2] = [20.0, 120.0];
/// Lookups in a slow crowd keep at least this part of their share.
const LEAST_EASE: f32 = 0.05;
const MOST_CROWDING: f32 = 8.0;
/// The usual waits allow for a turn in rounds that comes so late.
const USUAL_TURN: Duration = Duration::from_secs(4);
/// Among no more than this many, an IP radio that seems short of air is more likely on a path with uneven delay.
const FEW: usize = 8;
/// An IP radio whose frames take longer than this is *slow*. A crowd's lookups and repeats are enough to keep it full.
const SLOW_FRAME: Duration = Duration::from_millis(15);

pub fn haste_of(record: &Record, lane: Lane) -> Haste {
    match (record, lane) {
        (Record::Answer(answer), _) if answer.wanted.is_empty() => Haste::Routine,
        (Record::Query(_) | Record::GoAhead { .. } | Record::Parcel(_), _) | (Record::Answer(_), Lane::Normal) => {
            Haste::Awaited
        }
        (Record::AskForInventory(_) | Record::Inventory(_), _) => Haste::Awaited,
        _ => usual_haste(lane),
    }
}

pub fn usual_haste(lane: Lane) -> Haste {
    if lane == Lane::Urgent { Haste::AtOnce } else { Haste::Routine }
}

#[derive(Debug, Default)]
pub struct Talk {
    allowances: Vec<Allowance>,
    /// The radio on which each meeting sends.
    radios: BTreeMap<NodeId, usize>,
    pub is_in_a_crowd: bool,
}

#[derive(Debug)]
struct Allowance {
    air: Air,
    met: usize,
    heard: u32,
    /// The share of the air that has lately been free, as of `sampled_at`.
    ease: f32,
    sampled_at: Instant,
    usual: Purse,
    pressing: Purse,
}

#[derive(Clone, Copy, Debug)]
struct Purse {
    /// Seconds of airtime earned in a second, and the most that can be saved.
    share: f64,
    most: f64,
    /// Seconds of airtime, as of `counted_at`. The last record may overdraw it.
    credit: f64,
    counted_at: Instant,
}

impl Allowance {
    /// Seconds of airtime for a record, and for the frame around it.
    fn price(&self, bytes: usize) -> f64 {
        let Air { frame, frame_bytes, bare_frame, .. } = self.air;
        bare_frame.as_secs_f64() + frame.as_secs_f64() * bytes as f64 / frame_bytes as f64
    }
}

impl Purse {
    fn earn(&mut self, now: Instant) {
        let earned = (now - self.counted_at).as_secs_f64() * self.share;
        (self.credit, self.counted_at) = ((self.credit + earned).min(self.most), now);
    }

    fn ready_at(self) -> Instant {
        // Rounding up, and forgiving a debt of under a microsecond, keep a caller from waking just too soon for ever.
        match self.credit < -1e-6 {
            true => self.counted_at + Duration::from_millis((-self.credit / self.share * 1000.0).ceil() as u64),
            false => Instant::ZERO,
        }
    }
}

impl Talk {
    /// Takes a radio's present state. Radios are first sampled in their order. `heard` may count some that are not met.
    pub fn sample(&mut self, air: Air, role: Role, heard: u32, now: Instant) {
        let met = self.radios.values().filter(|&&radio| radio == air.radio).count();
        let idle_share = CROWDS_SHARE / (f64::from(heard).max(met as f64) + 1.0);
        let purse = |idle_share: f64, free: f32| {
            let [share, idle_share] =
                [idle_share * f64::from(free), idle_share].map(|share| share.clamp(LEAST_SHARE, MOST_SHARE));
            let most = idle_share * SAVED_FOR_S;
            Purse { share, most, credit: most, counted_at: now }
        };
        // Hubs are few, and most lookups end among them.
        let pressing_share = if role == Role::Sensor { idle_share } else { MOST_SHARE };
        // Lookups go in the urgent lane, and would keep the other from ever saving up for a frame.
        let last = self.allowances.get(air.radio).filter(|_| self.is_in_a_slow_crowd(air));
        let ease = last.map_or(1.0, |last| last.ease.max(LEAST_EASE));
        let mut pressing = purse(pressing_share, if air.rationed_to.is_some() { 1.0 } else { ease.min(1.0) });
        // The least share would be a quarter of what a duty cycle of 1% earns, and the answers take as much from each relay.
        pressing.share = pressing.share.min(air.rationed_to.map_or(MOST_SHARE, |share| f64::from(share) / 8.0));
        let mut sampled =
            Allowance { air, met, heard, ease: 1.0, sampled_at: now, usual: purse(idle_share, air.free), pressing };
        let Some(last) = self.allowances.get_mut(air.radio) else { return self.allowances.push(sampled) };
        for (last, sampled) in [(&mut last.usual, &mut sampled.usual), (&mut last.pressing, &mut sampled.pressing)] {
            last.earn(now);
            sampled.credit = sampled.credit.min(last.credit);
        }
        let kept = (-(now - last.sampled_at).as_secs_f32() / EASE_SPANS_S[usize::from(air.free >= last.ease)]).exp();
        sampled.ease = last.ease * kept + air.free * (1.0 - kept);
        *last = sampled;
    }

    /// A meeting has begun on `radio` or moved there, or has ended.
    pub fn place(&mut self, peer: NodeId, radio: Option<usize>) {
        self.radios.remove(&peer);
        self.radios.extend(radio.map(|radio| (peer, radio)));
    }

    /// How many times longer to wait for an answer, for the lack of free air. To ask again, or to suspect
    /// a neighbour, would only take more.
    pub fn crowding(&self, radio: usize) -> u32 {
        let shared =
            self.allowances.get(radio).filter(|it| it.air.is_modem || it.met > FEW || self.is_in_a_slow_crowd(it.air));
        let for_turns = |air: Air| air.turn_within.div_duration_f32(USUAL_TURN);
        shared.map_or(1, |it| it.ease.powi(-2).max(for_turns(it.air)).clamp(1.0, MOST_CROWDING) as u32)
    }

    fn is_in_a_slow_crowd(&self, air: Air) -> bool {
        self.is_in_a_crowd && !air.is_modem && air.frame > SLOW_FRAME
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

    pub fn is_on_a_fast_radio(&self, peer: NodeId) -> bool {
        self.air_to(peer).is_some_and(|air| !air.is_modem && air.frame <= SLOW_FRAME)
    }

    pub fn is_on_a_modem(&self, peer: NodeId) -> bool {
        self.air_to(peer).is_some_and(|air| air.is_modem)
    }

    /// When `radio` may next talk, which may be past. That moves as the free air does, so ask again then.
    pub fn ready_at(&self, radio: usize) -> Instant {
        self.allowances[radio].usual.ready_at()
    }

    pub fn ready_for(&self, peer: NodeId) -> Instant {
        self.radio_to(peer).map_or(Instant::ZERO, |radio| self.ready_at(radio))
    }

    /// Pays for a record of `bytes`, and for the frame around it.
    pub fn spend(&mut self, radio: usize, bytes: usize, now: Instant) {
        let allowance = &mut self.allowances[radio];
        allowance.usual.earn(now);
        allowance.usual.credit -= allowance.price(bytes);
    }

    /// Pays for a record that does not wait for the usual allowance. It takes what that has saved, and leaves no debt there.
    pub fn spend_savings(&mut self, peer: NodeId, bytes: usize, now: Instant) {
        let Some(allowance) = self.radio_to(peer).map(|radio| &mut self.allowances[radio]) else { return };
        allowance.usual.earn(now);
        allowance.usual.credit -= allowance.price(bytes).min(allowance.usual.credit.max(0.0));
    }

    pub fn spend_pressing(&mut self, peer: NodeId, bytes: usize, now: Instant) {
        self.spend_savings(peer, bytes, now);
        let Some(allowance) = self.radio_to(peer).map(|radio| &mut self.allowances[radio]) else { return };
        allowance.pressing.earn(now);
        allowance.pressing.credit -= allowance.price(bytes);
    }

    /// News goes to a neighbour no more often than the allowance could pay for a record to each.
    pub fn pace(&self, peer: NodeId, now: Instant) -> Pace {
        let Some(allowance) = self.radio_to(peer).map(|radio| &self.allowances[radio]) else { return Pace::default() };
        let round = |purse: Purse| {
            Duration::from_secs_f64(allowance.price(NEWS_BYTES) * allowance.met.max(1) as f64 / purse.share)
        };
        let is_slow = allowance.price(NEWS_BYTES) > NARROW_FROM_S;
        Pace {
            lesser: round(allowance.usual) + (allowance.usual.ready_at() - now),
            pressing: round(allowance.pressing),
            lookups_at: allowance.pressing.ready_at(),
            is_modem: allowance.air.is_modem,
            is_narrow: allowance.air.is_modem && (is_slow || allowance.heard >= NARROW_AMONG),
            may_seem_wide: !is_slow,
        }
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
        Air {
            radio,
            is_modem: true,
            frame,
            frame_bytes: 240,
            bare_frame,
            free,
            rationed_to: None,
            turn_within: Duration::ZERO,
        }
    }

    /// How many records of 10 ms a node sends in 1,000 s if it always has one.
    fn records_sent(free: f32, contenders: u32) -> u32 {
        let (mut talk, mut now, mut sent) = (Talk::default(), Instant::ZERO, 0);
        while now < Instant::ZERO + Duration::from_secs(1000) {
            talk.sample(air(0, free), Role::Sensor, contenders, now);
            assert!(talk.ready_at(0) <= now, "it was woken too soon");
            talk.spend(0, 30, now);
            (now, sent) = (now.max(talk.ready_at(0)), sent + 1);
        }
        sent
    }

    #[test]
    fn less_free_air_or_a_larger_crowd_means_less_talk_but_never_none() {
        let sent = [(1.0, 0), (0.1, 0), (0.1, 9), (0.0, 200)].map(|(free, crowd)| records_sent(free, crowd) / 100);
        assert_eq!(sent, [101, 51, 5, 2]);
    }

    #[test]
    fn a_lookup_waits_only_for_other_lookups() {
        let (mut talk, peer, now) = (Talk::default(), NodeId(7), Instant::ZERO);
        talk.sample(air(0, 1.0), Role::Sensor, 0, now);
        talk.place(peer, Some(0));
        talk.spend_on(peer, 10_000, now);
        assert_eq!(talk.pace(peer, now).lookups_at, now);
        talk.spend_pressing(peer, 10_000, now);
        assert!(talk.pace(peer, now).lookups_at > now);
    }

    #[test]
    fn a_slow_crowd_on_an_ip_radio_looks_up_less_and_waits_longer_once_its_channel_is_full() {
        let [among_few, in_a_crowd] = [false, true].map(|is_in_a_crowd| {
            let (mut talk, peer) = (Talk { is_in_a_crowd, ..Talk::default() }, NodeId(7));
            let times = [0, 100, 101].map(|seconds| Instant::ZERO + Duration::from_secs(seconds));
            times.into_iter().for_each(|now| talk.sample(Air { is_modem: false, ..air(0, 0.1) }, Role::Sensor, 9, now));
            talk.place(peer, Some(0));
            (talk.pace(peer, times[2]).pressing, talk.crowding(0))
        });
        assert!(in_a_crowd.0 > 5 * among_few.0);
        assert_eq!((among_few.1, in_a_crowd.1), (1, 8));
    }

    #[test]
    fn talk_on_one_radio_costs_another_nothing() {
        let (mut talk, peer) = (Talk::default(), NodeId(7));
        (0..2).for_each(|radio| talk.sample(air(radio, 1.0), Role::Sensor, 0, Instant::ZERO));
        talk.place(peer, Some(1));
        talk.spend_on(peer, 10_000, Instant::ZERO);
        assert!(talk.ready_at(0) == Instant::ZERO && talk.ready_for(peer) > Instant::ZERO);
    }
}
