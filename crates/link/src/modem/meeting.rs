//! One meeting on a modem: whose move it is, and when to give the peer up.
//!
//! A dead peer and a full channel both leave frames unanswered. Only the first is silent to everybody, so a peer that is
//! overheard is given far longer.

use std::time::Duration;

use embermesh_bundle::Instant;

use super::access::Access;
use super::exchange::Exchange;
use super::price::Price;
use super::turns::Turns;
use super::wire::{BARE_BYTES, Cue};
use crate::Lane;

/// A silent peer is suspected once the usual loss gives its silence less than the first chance, and given up at the second.
const SUSPECT_CHANCE: f32 = 0.05;
const DEAD_CHANCE: f32 = 0.0003;
/// It has at least this many tries, over so many frames and so many seconds.
const SILENT_TRIES: u8 = 7;
const SILENT_FRAMES: f32 = 30.0;
const SILENT_FOR: Duration = Duration::from_secs(4);
/// A post also has the time to earn a frame for each of its crowd, up to this. To give it up sets all of them seeking other ways.
const LONGEST_ROUND: Duration = Duration::from_secs(20);
/// Where one end can move, leaving is likelier than any run of losses, and so many tries are enough whatever the loss.
/// Routes lead into the gap until then, and a meeting that was ended wrongly resumes with one short call.
const MOVING_TRIES: u8 = 4;
/// The same for one that is heard, and may be deaf.
const DEAF_TRIES: u8 = 28;
const DEAF_FOR: Duration = Duration::from_secs(15);
/// The tries of one that is calling on another radio.
const CHALLENGED_TRIES: u8 = 4;
/// An exchange takes two tries at the 30% loss that is supported, unless the load is so high that frames collide.
const FAIR_TRIES: u8 = 3;
const CALM: f32 = 0.4;
/// Under a duty cycle, so many tries of a silent peer may come from the savings. Each later one is earned so many times over.
const BRISK_TRIES: u8 = 3;
const LATER_TRIES_STRETCH: f32 = 1.5;

pub struct Meeting {
    pub exchange: Exchange,
    pub opened_at: Instant,
    pub turns: Turns,
    pub price: Price,
    pub owed: Option<Owed>,
    pub unanswered: Option<Unanswered>,
    /// When the peer's silence calls for a probe.
    pub probe_at: Instant,
    /// When a frame or call last came that is known to be the peer's.
    pub proven_at: Instant,
    pub is_watched: bool,
    /// A message waits for the peer, or is on its way there. Only a sensor in a crowd keeps track of that.
    pub has_message: bool,
    /// If the peer is a post, how many more than a few it hears.
    pub dependants: u32,
    /// Its normal lane has just been given something to send.
    pub is_woken: bool,
    /// The peer has sent something in the normal lane, so receipts may have to go back this way.
    pub has_fed: bool,
    /// One of its ends is a carrier.
    pub can_move: bool,
    /// The peer's beacon has suggested that the meeting is over. Handles are shared, so only a probe can tell.
    pub is_doubted: bool,
    /// The peer has called on another radio since its last frame here, and when that next calls for a probe.
    pub is_challenged: bool,
    pub next_challenge_at: Instant,
    /// Its tries on a calm channel, less a few for each that has succeeded. It grows where most frames are lost.
    pub toil: u8,
    /// When the first try since the last success went.
    pub toils_since: Option<Instant>,
}

/// A reply that the peer waits for.
#[derive(Clone, Copy)]
pub struct Owed {
    /// What the peer asked.
    pub cue: Cue,
    /// The lane whose airtime pays for it.
    pub lane: Lane,
    /// It may cost another's burst a frame.
    pub is_pressing: bool,
    /// When the peer first asked for it.
    pub since: Instant,
    pub at: Instant,
}

/// The frames that have asked for a reply since the last one came.
#[derive(Clone, Copy)]
pub struct Unanswered {
    pub first_number: u64,
    pub since: Instant,
    pub tries: u8,
    pub last_number: u64,
    /// When the last had left.
    pub last_at: Instant,
    pub last_cue: Cue,
    /// How many have gone since the peer was last overheard, and when the first of those did.
    pub silent_tries: u8,
    pub silent_since: Instant,
}

impl Meeting {
    pub fn new(opened_at: Instant, now: Instant) -> Self {
        Self {
            exchange: Exchange::default(),
            opened_at,
            owed: None,
            turns: Turns::default(),
            price: Price::default(),
            unanswered: None,
            probe_at: now,
            proven_at: now,
            is_watched: false,
            has_message: false,
            dependants: 0,
            is_woken: false,
            has_fed: false,
            can_move: false,
            is_doubted: false,
            is_challenged: false,
            next_challenge_at: now,
            toil: 0,
            toils_since: None,
        }
    }

    /// When it next wants to ask for a reply on behalf of a lane. Probes count as urgent.
    pub fn ask_at(&self, lane: Lane) -> Option<Instant> {
        let due = self.exchange.due(lane);
        match lane {
            Lane::Normal => due.map(|due| due.max(self.turns.yields_until)),
            Lane::Urgent if self.is_probing() => Some(Instant::ZERO),
            Lane::Urgent => Some(due.map_or(self.probe_at, |due| due.min(self.probe_at))),
        }
    }

    /// Whether it needs a reply, though no data does. The peer learns of a meeting from its first frame.
    pub fn is_probing(&self) -> bool {
        self.exchange.last_sent == 0 || self.is_doubted || self.unanswered.is_some() && !self.exchange.awaits_ack()
    }

    /// A frame that asks for a reply goes at this load. Late tries are far apart, and count double.
    pub fn tried(&mut self, now: Instant, load: f32) {
        let is_slow = now - *self.toils_since.get_or_insert(now) > DEAF_FOR / 2;
        self.toil = self.toil.saturating_add(u8::from(load < CALM) << u8::from(is_slow));
    }

    pub fn succeeded(&mut self) {
        (self.toil, self.toils_since) = (self.toil.saturating_sub(FAIR_TRIES), None);
    }

    pub fn tries(&self) -> u8 {
        self.unanswered.map_or(0, |asks| asks.tries)
    }

    /// The last frame asks for a reply, and will have left `at` that time. A whole burst is one try.
    pub fn asked(&mut self, at: Instant, cue: Cue, is_sequel: bool) {
        let tries = u8::from(!is_sequel || self.unanswered.is_none());
        let asks = self.unanswered.get_or_insert(Unanswered {
            first_number: self.exchange.last_sent,
            since: at,
            tries: 0,
            last_number: 0,
            last_at: at,
            last_cue: cue,
            silent_tries: 0,
            silent_since: at,
        });
        if asks.silent_tries == 0 {
            asks.silent_since = at;
        }
        (asks.last_number, asks.last_at, asks.last_cue) = (self.exchange.last_sent, at, cue);
        asks.tries += tries;
        asks.silent_tries += tries;
    }

    /// Whether the peer's silence is too long for the usual loss to explain. It is then tried briskly, with short frames.
    pub fn is_suspect(&self, access: &Access) -> bool {
        self.unanswered.is_some_and(|asks| asks.silent_tries >= 3) && self.chance_of_silence(access) < SUSPECT_CHANCE
    }

    /// A silent peer may be dead, or be saving up for its reply. Either way, tries must not use up what a duty cycle has saved.
    pub fn next_try_at(&self, access: &Access) -> Instant {
        let silent = self.unanswered.filter(|asks| access.share < 1.0 && asks.silent_tries >= BRISK_TRIES);
        silent.map_or(Instant::ZERO, |asks| {
            asks.last_at + access.airtime(BARE_BYTES).mul_f32(LATER_TRIES_STRETCH / access.share)
        })
    }

    fn chance_of_silence(&self, access: &Access) -> f32 {
        access.strain.max(self.price.loss).powi(self.unanswered.map_or(0, |asks| asks.silent_tries.into()))
    }

    /// Whether its last frame has gone, unless that is answered.
    pub fn is_spent(&self, access: &Access) -> bool {
        let is_in_vain = |asks: Unanswered| {
            // A peer that has spent its duty cycle needs time to earn a reply.
            let patience = || (access.frames(SILENT_FRAMES.max(2.0 / access.share)) + 4 * access.lag()).max(SILENT_FOR);
            let round = || access.frames(self.dependants as f32 / access.share).min(LONGEST_ROUND);
            let is_dead = asks.silent_tries >= SILENT_TRIES
                && self.chance_of_silence(access) < DEAD_CHANCE
                && asks.last_at - asks.silent_since >= patience().mul_f32(access.stretch()).max(round());
            let missed_since = self.unpolled_since(asks).unwrap_or(asks.silent_since);
            let has_left =
                self.can_move && asks.silent_tries >= MOVING_TRIES && asks.last_at - missed_since >= patience();
            let has_moved = self.is_challenged && asks.tries.max(self.toil / 2) >= CHALLENGED_TRIES;
            has_moved || has_left || is_dead || asks.tries >= DEAF_TRIES && asks.last_at - asks.since >= DEAF_FOR
        };
        self.exchange.is_out_of_numbers() || self.unanswered.is_some_and(is_in_vain)
    }

    pub fn give_up_at(&self, access: &Access) -> Option<Instant> {
        self.is_spent(access).then(|| {
            self.unanswered.map_or(Instant::ZERO, |asks| {
                (asks.last_at + access.round_trip()).max(self.unpolled_since(asks).unwrap_or(asks.since) + SILENT_FOR)
            })
        })
    }

    /// Where one end can move, the wait for a poll that never came counts as silence too, once many tries have failed.
    fn unpolled_since(&self, asks: Unanswered) -> Option<Instant> {
        let was_declined = self.turns.yields_until > self.proven_at;
        let is_silent = asks.silent_tries >= SILENT_TRIES.max(asks.tries);
        (self.can_move && was_declined && is_silent).then_some(self.proven_at)
    }
}
