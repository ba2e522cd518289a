//! Leave to use the receiver's airtime.
//!
//! A backlog moves on *credit*: frame numbers that the receiver has granted, a batch at a time, and booked on its
//! radio. So that a lone record need not ask first, each sender also has a small *allowance*. Acknowledgements refill
//! it while the receiver has airtime to spare; otherwise only time does, and it is kept for urgent records.

use std::collections::VecDeque;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

use crate::ip::earshot::FEW;
use crate::ip::radio::{Channel, HEAVY_LOSS, LONG_ROUND_TRIP, Radio};
use crate::wire::{Ack, Detail, FRAME_OVERHEAD, Level};
use crate::{Lane, MAX_PEERS};

const ALLOWANCE_REFILL: Duration = Duration::from_secs(3);
/// The airtime of credit that may be named at once. The sender's radio must be able to queue it.
const LARGEST_LUMP: Duration = Duration::from_millis(16);
/// Less than this is not worth a frame.
const SMALLEST_ROOM: usize = FRAME_OVERHEAD + 45;
/// A record or two may span this many frames without being a backlog.
const SHORT_RUN: u64 = 2;
/// The hub of a crowd holds the backlogs of many, and is granted so many batches in each turn.
const HUB_BATCHES: u32 = 16;
/// With so many senders, the others fill the time for which one waits for its next grant.
const TURNS_FROM_SENDERS: u32 = 3;
/// A receiver that is right about the radio's rate gives each sender a turn well within so many rounds of its crowd.
const SLOW_TURNS: u32 = 8;
/// With this much in each round trip, the longest task is in time across the longest delay.
const LEAST_URGENT_BYTES: u64 = 8 << 10;
/// About how many frames an estimate of loss spans.
const LOSS_MEMORY: f32 = 48.0;

/// The sender's side.
#[derive(Default)]
pub struct Credit {
    /// The last frame number granted.
    limit: u64,
    /// The frames without data that have gone free since the last that was acknowledged.
    free: VecDeque<u64>,
    /// The frame that last gave up credit. Grants made before it arrived are void.
    given_up_by: u64,
    /// What the last frame asked for.
    pub asked: Option<Lane>,
    /// When the next grant can be expected.
    pub wait: Duration,
    /// How many neighbours share the receiver's radio.
    pub crowd: u32,
    /// Whether credit has been granted since it was last given up.
    pub was_granted: bool,
    open: bool,
    allowance: usize,
    spare: usize,
    spare_at: Instant,
    /// Frames sent on the allowance since the lanes were last empty.
    run: u64,
}

impl Credit {
    pub fn new(crowd: u32) -> Self {
        Self { crowd, ..Self::default() }
    }

    pub fn covers(&self, number: u64) -> bool {
        number <= self.limit
    }

    /// How long frame `number` may be if it carries `lane`.
    pub fn room(
        &self,
        now: Instant,
        number: u64,
        lane: Lane,
        channel: &Channel,
        round_trip: Duration,
    ) -> Option<usize> {
        if self.covers(number) {
            return Some(channel.frame_bytes);
        }
        let spare = self.spare(now);
        let allowed = match lane {
            Lane::Urgent => true,
            Lane::Normal if self.open => self.run < SHORT_RUN || self.run < SHORT_RUN + channel.lead(round_trip),
            Lane::Normal => self.asked.is_none() && 2 * spare > self.allowance,
        };
        // Where asking for credit takes long, part of the allowance is kept for urgent records.
        let (worthwhile, kept) = match lane {
            _ if round_trip <= LONG_ROUND_TRIP || self.asked == Some(Lane::Urgent) => (self.allowance / 2, 0),
            Lane::Urgent => (0, 0),
            Lane::Normal => (self.allowance / 4, self.allowance / 4),
        };
        let spare = spare.saturating_sub(kept).min(channel.frame_bytes);
        (allowed && spare >= worthwhile.clamp(SMALLEST_ROOM, channel.frame_bytes)).then_some(spare)
    }

    /// Whether so much of the allowance is left that there is no hurry to have it refilled.
    pub fn is_ample(&self, now: Instant) -> bool {
        self.open && 2 * self.spare(now) > self.allowance
    }

    pub fn spend(&mut self, now: Instant, number: u64, bytes: usize) {
        if !self.covers(number) {
            (self.spare, self.spare_at) = (self.spare(now).saturating_sub(bytes), now);
            self.run += 1;
        }
    }

    /// Frame `number` has no data. In a long round trip so many such go that they would use up a grant before it came.
    pub fn excuse(&mut self, number: u64, round_trip: Duration) {
        if round_trip > LONG_ROUND_TRIP && self.asked.is_some() {
            self.free.push_back(number);
            self.limit += u64::from(self.covers(number));
        }
    }

    /// Decides what frame `number` asks for. `waiting` is the most urgent lane with more to send.
    pub fn ask(&mut self, number: u64, waiting: Option<Lane>, blocked: bool) -> Option<Lane> {
        let wants = waiting.filter(|_| blocked || self.asked.is_some() || self.run >= SHORT_RUN);
        if waiting.is_none() {
            self.run = 0;
        }
        if wants.is_none() && self.asked.is_some() {
            (self.limit, self.given_up_by, self.was_granted) = (0, number, false);
        }
        self.asked = wants;
        wants
    }

    pub fn accept(&mut self, now: Instant, largest: u64, ack: &Ack, bytes_in_flight: usize, channel: &Channel) {
        let usual = Detail { open: true, crowd: Level::at_least(self.crowd), ..Detail::default() };
        let ack = ack.detail.as_ref().unwrap_or(&usual);
        self.free.drain(..self.free.partition_point(|number| *number <= largest));
        if largest >= self.given_up_by {
            self.limit = largest + u64::from(ack.credit) + if ack.credit > 0 { self.free.len() as u64 } else { 0 };
            self.was_granted |= ack.credit > 0 && self.asked.is_some();
        }
        let first = self.allowance == 0;
        (self.spare, self.spare_at) = (self.spare(now), now);
        self.wait = Duration::from_millis(ack.wait_ms.get().into()).min(Duration::from_secs(30));
        self.crowd = ack.crowd.get().clamp(1, MAX_PEERS as u32);
        self.allowance = channel.allowance(self.crowd);
        self.open = ack.open;
        if ack.open || first {
            self.spare = self.allowance.saturating_sub(bytes_in_flight);
        }
    }

    /// Whether the wait for a grant is far longer than a batch for each of the receiver's crowd would take.
    pub fn comes_slowly(&self, channel: &Channel) -> bool {
        self.wait > Duration::from_nanos(channel.batch_airtime()) * self.crowd * SLOW_TURNS
    }

    /// Credit is good for one radio only.
    pub fn forget(&mut self) {
        *self = Self { asked: self.asked, given_up_by: self.given_up_by, ..Self::default() };
    }

    fn spare(&self, now: Instant) -> usize {
        let elapsed_us = (now - self.spare_at).min(ALLOWANCE_REFILL).as_micros() as u64;
        let refill = self.allowance as u64 * elapsed_us / ALLOWANCE_REFILL.as_micros() as u64;
        (self.spare + refill as usize).min(self.allowance)
    }
}

/// The receiver's side.
#[derive(Default)]
pub struct Grant {
    /// Frames granted past the largest received.
    outstanding: u64,
    /// The part of them that no acknowledgement has named yet.
    untold: u64,
    pub wanted: Option<Lane>,
    /// The sender, if its release can be polled.
    pub pollable: Option<NodeId>,
    /// How many batches it has been granted.
    batches: u32,
    /// Whether the last batch was a poll.
    pub is_polled: bool,
    /// The bytes that the sender has sent on credit since it asked.
    used: u64,
    /// A refund would come too late to be of use, so credit that went on a bare frame is renewed instead.
    is_far: bool,
    /// Other senders keep this slow radio busy, so credit in hand would gain nothing. On a shared channel its frames would
    /// wait behind theirs, and overflow the sender's queue.
    takes_turns: bool,
    /// The link is slow and lossy, and its radio can do without a margin: it has been timed, and hears only a few.
    needs_all_the_air: bool,
    /// The radio's count of grants, as of its last.
    last_grant: u32,
    /// The length of the last frame with data. Lost frames are taken to be as long.
    data_bytes: usize,
    /// The recent share of frames lost, cuts aside.
    loss: f32,
}

impl Grant {
    pub fn is_due(&self, channel: &Channel, round_trip: Duration, is_contested: bool) -> Option<Lane> {
        if self.takes_turns && self.wanted == Some(Lane::Normal) {
            // The last frame may have been lost. One more beside a batch still fits the sender's queue.
            return self.wanted.filter(|_| self.outstanding <= 1);
        }
        // Credit for a long round trip that goes unused would idle this node's own backlog, so then it must be earned.
        let earned = if is_contested && round_trip > LONG_ROUND_TRIP {
            2 * self.used / channel.frame_bytes as u64
        } else {
            u64::MAX
        };
        // Grants add up, so with several under way the loss of one stalls nothing, and no turn is missed.
        let cover = match self.loss > HEAVY_LOSS {
            // There the probes that follow a lost grant can use up a batch themselves.
            true if self.needs_all_the_air => 2 * channel.batch,
            is_lossy if is_lossy || self.wanted == Some(Lane::Urgent) => channel.batch,
            _ => 0,
        };
        self.wanted.filter(|_| self.outstanding <= channel.lead(round_trip).min(earned) + cover)
    }

    /// Credit cannot be taken back, so a metered radio grants no more than it can pay for. A batch at a time always goes.
    pub fn is_affordable(&self, lane: Lane, radio: &Radio) -> bool {
        // Headers and acknowledgements are paid for too.
        let share = radio.most_credit_bytes / 2 / (radio.meetings as u64).max(1);
        let least = if lane == Lane::Urgent { LEAST_URGENT_BYTES } else { 0 };
        self.outstanding * radio.channel.frame_bytes as u64 <= share.max(least)
    }

    pub fn extend(&mut self, now: Instant, round_trip: Duration, radio: &mut Radio) {
        radio.airtime.allow_for(now, round_trip);
        self.is_far = round_trip > LONG_ROUND_TRIP;
        self.needs_all_the_air =
            radio.channel.is_slow() && self.loss > HEAVY_LOSS && radio.is_sure_of_rate() && radio.crowd <= FEW;
        radio.grants = radio.grants.wrapping_add(1);
        let round = radio.grants.wrapping_sub(std::mem::replace(&mut self.last_grant, radio.grants));
        self.takes_turns = radio.channel.is_slow() && !self.is_far && round >= TURNS_FROM_SENDERS;
        self.batches = self.batches.wrapping_add(1);
        self.is_polled = self.pollable.is_some_and(|peer| radio.poll(now, peer));
        self.outstanding += radio.channel.batch;
        self.untold += radio.channel.batch;
        radio.airtime.granted(now, radio.channel.batch_airtime());
    }

    /// A fast radio with a long delay grants thousands of batches before the first frame can come.
    pub fn is_worth_a_frame(&self, channel: &Channel) -> bool {
        8 * self.untold >= self.outstanding || self.untold * channel.frame >= LARGEST_LUMP.as_nanos() as u64
    }

    /// Whether a sender that is the hub of a crowd has more of its turn to come.
    pub fn is_in_mid_turn(&self) -> bool {
        !self.batches.is_multiple_of(HUB_BATCHES)
    }

    /// Tells a hub that polls how much it still awaits.
    pub fn report_use(&self, now: Instant, radio: &mut Radio) {
        self.pollable.into_iter().for_each(|peer| radio.polling.redeemed(now, peer, self.outstanding));
    }

    /// The credit to name in an acknowledgement.
    pub fn tell(&mut self) -> u32 {
        self.untold = 0;
        u32::try_from(self.outstanding).unwrap_or(u32::MAX)
    }

    /// Accounts for the newest frame, and for the `missing` ones before it, which were on air too.
    pub fn redeem(&mut self, now: Instant, missing: u64, bytes: usize, has_data: bool, radio: &mut Radio) {
        if has_data {
            (self.data_bytes, self.used) = (bytes, self.used + if self.outstanding > 0 { bytes as u64 } else { 0 });
            radio.airtime.relay_phase.took_in(radio.channel.airtime_of_frames(bytes));
        }
        let credited = missing.min(self.outstanding);
        // Past its credit, a sender that wants more can only probe.
        let other_bytes = if self.wanted.is_some() || missing > 3 { bytes } else { bytes.max(self.data_bytes) };
        // A long gap was a cut, during which little reached this radio.
        let was_cut = missing > credited + 4;
        let others = (missing - credited).min(if was_cut { 2 } else { 4 }) * radio.channel.airtime(other_bytes);
        let lost = others + if was_cut { 0 } else { credited.min(16) * radio.channel.frame };
        radio.airtime.spend(now, lost);
        radio.airtime.backdate(if self.needs_all_the_air { lost } else { 0 });
        radio.airtime.book(now, others);
        if !was_cut {
            self.loss += (missing.min(4) as f32 * (1.0 - self.loss) - self.loss) / LOSS_MEMORY;
        }
        let is_redeemed = has_data || !self.is_far;
        if missing < self.outstanding && is_redeemed {
            radio.airtime.refund(radio.channel.frame);
        }
        self.outstanding = self.outstanding.saturating_sub(missing + u64::from(is_redeemed));
    }

    pub fn cancel(&mut self, radio: &mut Radio) {
        radio.airtime.refund(self.outstanding.min(2 * radio.channel.batch) * radio.channel.frame);
        (self.outstanding, self.wanted, self.used) = (0, None, 0);
    }
}
