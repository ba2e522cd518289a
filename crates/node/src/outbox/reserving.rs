//! In a crowd, a large batch of readings waits a round trip before it is accepted, while its source reserves the air for it.
//!
//! The neighbour that is to be its second disk knows what the other sources have accepted, and says how much more would
//! arrive in time. With no answer, [the source's own measures](super::exposure) decide alone.

use std::ops::RangeInclusive;
use std::time::Duration;

use embermesh_api::{Refusal, RequestId, Submission};
use embermesh_bundle::{Class, FlowId, Instant, NodeId};
use embermesh_link::Lane;
use embermesh_wire::{Record, Reservation};

use super::exposure::{Exposures, LEAST_WAITING_BYTES, takers};
use super::posts;
use crate::io::Io;
use crate::neighbour::Neighbour;

/// A source with no more neighbours than this makes no reservations.
const FEW: usize = 4;
/// So much of its radio may wait at a source that has not been told of a shortage.
const UNRESERVED_AIRTIME: Duration = Duration::from_millis(100);
/// A crowd's first batches fill the channel while the answer is on its way.
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// A neighbour that has never answered may be of an earlier release.
const SILENT_ONE_SPARED_FOR: Duration = Duration::from_secs(60);
/// What is given must be used in this time, and a source that was given too little asks no sooner.
const GOOD_FOR: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(8);
/// After that, all of its readings need a reservation for this long, but for a trickle.
const SHORT_FOR: Duration = Duration::from_secs(10);
/// The trickle is [`LEAST_WAITING_BYTES`] in this time.
const TRICKLE_SPAN: Duration = Duration::from_secs(60);
/// A source whose waiting readings have all come within this time asks for so many times as much again.
const BURST: Duration = Duration::from_secs(1);
const BURST_GROWTH: u64 = 8;
/// About what a reading's head and seal add on air.
const HEAD_BYTES: u64 = 30;

#[derive(Default)]
pub struct Reserving {
    /// In the order in which they came.
    batches: Vec<(RequestId, Vec<Submission>)>,
    /// The bytes that the first batch needs, and until when the answer is awaited.
    asked: Option<(u64, Instant)>,
    /// The neighbour that was last asked.
    arbiter: Option<NodeId>,
    /// The last neighbour that has answered.
    answerer: Option<NodeId>,
    spared_until: Instant,
    /// Whether the arbiter has yet to hear that nothing waits.
    is_open: bool,
    left_bytes: u64,
    /// Whether the last answer gave less than its batch needed, or never came.
    was_cut: bool,
    good_until: Instant,
    short_until: Instant,
    trickle_paid_at: Instant,
    /// The bodies of the latest readings with their heads, and what those take on air once they are packed.
    packing: (u64, u64),
}

impl Reserving {
    pub fn deadline(&self) -> Option<Instant> {
        self.asked.map(|(_, until)| until)
    }

    /// Whether a reading of `len` bytes may join those that wait.
    pub fn check(&self, len: u64, waiting_bytes: impl Fn() -> u64, now: Instant) -> Result<(), Refusal> {
        let is_trickle = || waiting_bytes() < LEAST_WAITING_BYTES && self.trickle_paid_at < now + TRICKLE_SPAN;
        let may = now >= self.short_until || self.covers(self.air_bytes(len), now) || is_trickle();
        may.then_some(()).ok_or(Refusal::RateLimited)
    }

    /// A reading of `len` bytes has been accepted, and takes `air_bytes`.
    pub fn charge(&mut self, len: u64, air_bytes: u64, now: Instant) {
        if now < self.short_until && !self.covers(self.air_bytes(len), now) {
            let price = TRICKLE_SPAN.mul_f64(air_bytes as f64 / LEAST_WAITING_BYTES as f64);
            self.trickle_paid_at = self.trickle_paid_at.max(now) + price;
        }
        self.left_bytes = self.left_bytes.saturating_sub(air_bytes);
        let (plain, packed) = self.packing;
        self.packing = (plain - plain / 8 + len + HEAD_BYTES, packed - packed / 8 + air_bytes);
    }

    fn covers(&self, bytes: u64, now: Instant) -> bool {
        now < self.good_until && bytes <= self.left_bytes
    }

    fn air_bytes(&self, len: u64) -> u64 {
        let (plain, packed) = self.packing;
        ((len + HEAD_BYTES) * packed.max(1)).div_ceil(plain.max(1))
    }

    /// Keeps a batch that must wait for an answer, and returns any other.
    pub fn hold(
        &mut self,
        request: RequestId,
        batch: Vec<Submission>,
        exposures: &mut Exposures,
        io: &mut Io,
    ) -> Option<Vec<Submission>> {
        let is_of_readings = batch.iter().all(|one| one.envelope.class == Class::Reading);
        if is_of_readings && (self.asked.is_some() || self.reserve_for(&batch, exposures, io).is_some()) {
            self.batches.push((request, batch));
            return None;
        }
        Some(batch)
    }

    /// Ends the wait for an answer, and returns the batches that were held, in order.
    pub fn release(&mut self) -> Vec<(RequestId, Vec<Submission>)> {
        self.asked = None;
        std::mem::take(&mut self.batches)
    }

    /// Asks for the air that a batch needs, unless it needs no reservation or would be refused anyway.
    fn reserve_for(&mut self, batch: &[Submission], exposures: &mut Exposures, io: &mut Io) -> Option<()> {
        let now = io.now();
        let bytes: u64 = batch.iter().map(|one| self.air_bytes(one.body.len() as u64)).sum();
        let (is_short, waiting) = (now < self.short_until, exposures.waiting(io));
        let needed = bytes + u64::from(waiting.waiting_bytes);
        let is_answered = now < self.good_until && self.was_cut;
        if is_answered || self.covers(bytes, now) || !is_short && needed <= LEAST_WAITING_BYTES {
            return None;
        }
        let destination = posts::resolve(batch.first()?.envelope.to, Class::Reading, io).ok()?;
        let id = FlowId { destination, source: io.me, class: Class::Reading, epoch: io.epoch };
        let arbiter = Self::arbiter_for(id, io).filter(|one| is_short || needed > one.bytes_in(UNRESERVED_AIRTIME))?;
        let arbiter = arbiter.node;
        let is_same = self.arbiter == Some(arbiter);
        if is_same && now < self.spared_until || exposures.check_air(id, io).is_err() {
            return None;
        }
        if !is_same {
            self.cancel(io);
            self.spared_until = now;
        }
        // A batch that comes one by one then waits only once or twice.
        let growth = if Duration::from_millis(waiting.oldest_ms.into()) < BURST { BURST_GROWTH } else { 1 };
        let more_bytes = if is_short { bytes } else { bytes.max(growth * u64::from(waiting.waiting_bytes)) };
        let more_bytes = u32::try_from(more_bytes).unwrap_or(u32::MAX);
        io.mesh.tell(arbiter, Lane::Urgent, Record::Reserve(Reservation { more_bytes, ..waiting }));
        (self.arbiter, self.asked, self.is_open) = (Some(arbiter), Some((bytes, now + ANSWER_WITHIN)), true);
        Some(())
    }

    /// On a modem an answer takes seconds, and under a duty cycle the source's own allowance is the limit. Among few, its own
    /// measures do nearly as well, and a lost answer would only keep readings waiting.
    fn arbiter_for<'a>(id: FlowId, io: &'a Io) -> Option<&'a Neighbour> {
        let via = io.mesh.router().route_of(id).map(|hop| hop.via);
        let taker = takers(id, io).min_by_key(|one| one.cost.max(1).ilog2())?;
        // Only the next hop knows of the other sources, even if it has just refused something.
        let best = io.mesh.neighbours().find(|one| Some(one.node) == via).unwrap_or(taker);
        let is_among_many = best.crowd > 0 || io.mesh.neighbours().nth(FEW).is_some();
        (is_among_many && !io.mesh.talk.is_on_a_modem(best.node) && best.ration.is_none()).then_some(best)
    }

    /// Returns whether a batch was waiting for this answer.
    pub fn hear_answer(&mut self, from: NodeId, bytes: u32, good_for_ms: u16, now: Instant) -> bool {
        if self.arbiter != Some(from) {
            return false;
        }
        (self.answerer, self.spared_until) = (Some(from), now);
        if let Some((needed, _)) = self.asked {
            let good_for = Duration::from_millis(good_for_ms.into()).clamp(*GOOD_FOR.start(), *GOOD_FOR.end());
            (self.left_bytes, self.good_until) = (bytes.into(), now + good_for);
            self.was_cut = u64::from(bytes) < needed;
            if self.was_cut {
                self.short_until = now + good_for + SHORT_FOR;
            }
        }
        self.asked.is_some()
    }

    /// No answer has come in time.
    pub fn give_up(&mut self, io: &Io) {
        let now = io.now();
        (self.good_until, self.was_cut) = (now + *GOOD_FOR.start(), true);
        if self.answerer != self.arbiter {
            self.spared_until = now + SILENT_ONE_SPARED_FOR;
        } else if now < self.short_until
            || io.mesh.neighbours().any(|one| Some(one.node) == self.arbiter && one.contenders > 0)
        {
            // On a full channel, silence is a denial.
            self.short_until = now + SHORT_FOR;
        }
    }

    /// What was reserved and not needed, or has gone another way, is free for others again.
    pub fn review(&mut self, exposures: &Exposures, io: &mut Io) {
        if self.is_open && self.asked.is_none() && exposures.waiting(io).waiting_bytes == 0 {
            self.cancel(io);
        }
    }

    fn cancel(&mut self, io: &mut Io) {
        self.left_bytes = 0;
        if let Some(arbiter) = self.arbiter.filter(|_| std::mem::take(&mut self.is_open)) {
            io.mesh.tell(arbiter, Lane::Urgent, Record::Reserve(Reservation::default()));
        }
    }
}
