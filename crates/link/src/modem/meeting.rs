//! One meeting on a modem: whose move it is, and when to give the peer up.
//!
//! A dead peer and a full channel both leave frames unanswered. Only the first is silent to everybody, so a peer that is
//! overheard is given far longer.

use std::time::Duration;

use embermesh_bundle::Instant;

use super::access::{Access, average_loss};
use super::exchange::Exchange;
use super::wire::{BARE_BYTES, Cue};
use crate::Lane;

/// A silent peer is given up after this many tries, once they have taken so many frames and so many seconds.
const SILENT_TRIES: f32 = 7.0;
const CHANCE: f32 = 0.0001;
const SILENT_FRAMES: f32 = 36.0;
const SILENT_S: f32 = 4.0;
/// The same for one that is heard, and may be deaf.
const DEAF_TRIES: f32 = 28.0;
const DEAF_S: f32 = 15.0;
/// Above this load, losses are put down to collisions and do not raise a link's price.
const CLEAR: f32 = 0.15;
/// About how many tries the loss is averaged over.
const LOSS_MEMORY: f32 = 32.0;
/// The price of a link doubles as its loss passes each of the first, and halves as it falls below each of the second.
const DEARER_FROM: [f32; 2] = [0.55, 0.75];
const CHEAPER_BELOW: [f32; 2] = [0.3, 0.55];

pub struct Meeting {
    pub exchange: Exchange,
    pub opened_at: Instant,
    /// The cue that awaits this node's reply, the lane whose airtime pays for that, and when it is to go.
    pub owed: Option<(Cue, Lane, Instant)>,
    /// Until then the peer's neighbours leave room for a frame of this node's.
    pub invited_until: Instant,
    /// The peer has declined to invite a backlog this often in a row, and so the backlog waits until then.
    pub declines: u8,
    pub yields_until: Instant,
    /// Since when the peer has had a backlog that this node has declined.
    pub waits_since: Option<Instant>,
    pub unanswered: Option<Unanswered>,
    /// When the peer's silence calls for a probe.
    pub probe_at: Instant,
    /// When a frame or call last came that is known to be the peer's.
    pub proven_at: Instant,
    pub is_watched: bool,
    /// How many frames have borne the parcel, if the channel was clear when the first went.
    bearers: Option<u8>,
    is_bearing: bool,
    pub loss: f32,
    /// How often the link's price has doubled.
    pub doublings: usize,
}

/// The frames that have asked for a reply since the last one came.
#[derive(Clone, Copy)]
pub struct Unanswered {
    pub first_number: u64,
    pub since: Instant,
    pub tries: u8,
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
            invited_until: Instant::ZERO,
            declines: 0,
            yields_until: Instant::ZERO,
            waits_since: None,
            unanswered: None,
            probe_at: now,
            proven_at: now,
            is_watched: false,
            bearers: None,
            is_bearing: false,
            loss: 0.0,
            doublings: 0,
        }
    }

    /// When it next wants to ask for a reply on behalf of a lane. Probes count as urgent.
    pub fn ask_at(&self, lane: Lane) -> Option<Instant> {
        let due = self.exchange.due(lane);
        match lane {
            Lane::Normal => due.map(|due| due.max(self.yields_until)),
            Lane::Urgent if self.is_probing() => Some(Instant::ZERO),
            Lane::Urgent => Some(due.map_or(self.probe_at, |due| due.min(self.probe_at))),
        }
    }

    /// Whether it needs a reply, though no data does. The peer learns of a meeting from its first frame.
    pub fn is_probing(&self) -> bool {
        self.exchange.last_sent == 0 || self.unanswered.is_some() && !self.exchange.awaits_ack()
    }

    pub fn tries(&self) -> u8 {
        self.unanswered.map_or(0, |asks| asks.tries)
    }

    /// The last frame asks for a reply, and will have left `at` that time.
    pub fn asked(&mut self, at: Instant, cue: Cue) {
        let asks = self.unanswered.get_or_insert(Unanswered {
            first_number: self.exchange.last_sent,
            since: at,
            tries: 0,
            last_at: at,
            last_cue: cue,
            silent_tries: 0,
            silent_since: at,
        });
        if asks.silent_tries == 0 {
            asks.silent_since = at;
        }
        (asks.last_at, asks.last_cue) = (at, cue);
        asks.tries += 1;
        asks.silent_tries += 1;
    }

    /// Whether its last frame has gone, unless that is answered.
    pub fn is_spent(&self, access: &Access) -> bool {
        let is_in_vain = |asks: Unanswered| {
            let is_deaf = f32::from(asks.tries) >= DEAF_TRIES && (asks.last_at - asks.since).as_secs_f32() >= DEAF_S;
            let patience = || {
                (access.frames(SILENT_FRAMES.max(2.0 / access.share)) + 4 * access.lag())
                    .max(Duration::from_secs_f32(SILENT_S))
            };
            is_deaf
                || f32::from(asks.silent_tries) >= SILENT_TRIES
                    && access.strain.max(self.loss).powi(asks.silent_tries.into()) < CHANCE
                    && asks.last_at - asks.silent_since >= patience()
        };
        self.exchange.is_out_of_numbers() || self.unanswered.is_some_and(is_in_vain)
    }

    pub fn give_up_at(&self, access: &Access) -> Option<Instant> {
        self.is_spent(access).then(|| self.unanswered.map_or(Instant::ZERO, |asks| asks.last_at + access.round_trip()))
    }

    /// A frame that bears the parcel and asks for a reply goes at this load.
    pub fn note_bearer(&mut self, load: f32) {
        if !std::mem::replace(&mut self.is_bearing, true) {
            self.bearers = (load < CLEAR).then_some(0);
        }
        self.bearers = self.bearers.map(|count| count.saturating_add(1));
    }

    /// Counts the tries that the parcel took, if it has arrived. Returns whether that changes the link's price.
    pub fn review_price(&mut self) -> bool {
        self.is_bearing &= self.exchange.awaits_ack();
        let Some(tries) = self.bearers.take_if(|_| !self.is_bearing) else { return false };
        self.loss = average_loss(self.loss, tries, LOSS_MEMORY);
        let least = DEARER_FROM.iter().filter(|from| self.loss > **from).count();
        let most = CHEAPER_BELOW.iter().filter(|below| self.loss >= **below).count();
        let doublings = self.doublings.clamp(least, most);
        std::mem::replace(&mut self.doublings, doublings) != doublings
    }
}

/// Microseconds of airtime to get 1,000 bytes across, if no frame is lost.
pub fn clean_cost(access: &Access) -> u32 {
    let exchange = access.frames(1.0) + access.airtime(BARE_BYTES);
    u32::try_from(exchange.as_micros() * 1000 / (access.channel.frame_bytes - BARE_BYTES) as u128).unwrap_or(u32::MAX)
}
