//! A source takes readings no faster than the air carries them to a second disk.
//!
//! Only a shortage of air is a reason to refuse, since waiting would mend nothing else. So a source that is alone, or whose
//! neighbours are full or deaf, goes on accepting, and what it accepted while alone is never held against it.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, Ranges};

use super::{Draft, Outflow};
use crate::api::Refusal;
use crate::context::Source;
use crate::neighbour::Neighbour;
use crate::relay::MIRROR_AFTER_MS;

/// A reading that is on one disk at this age is about to miss the 30 s.
const LATE_AFTER: Duration = Duration::from_secs(20);
/// So much may wait however slow the air is, so that a sensor's usual readings ride out another's storm.
const LEAST_WAITING_BYTES: u64 = 4 << 10;
/// Beyond that, what waits should leave in this time. The rest of the 30 s is for the rate to fall.
const LEAVES_WITHIN: Duration = Duration::from_secs(6);
const MIRROR_AFTER: Duration = Duration::from_millis(MIRROR_AFTER_MS);
/// A refused application builds up a queue, which it would hand over all at once.
const METERED_FOR: Duration = Duration::from_secs(60);
/// Unless the channel is known to be full, a neighbour that has taken nothing for so long is not just slow.
const DEAF_AFTER: Duration = Duration::from_secs(60);

/// One flow's readings that were accepted beside a neighbour, and are still on one disk.
#[derive(Debug, Default)]
pub struct Exposure {
    waiting: Ranges,
    /// How many pieces have lately left, fading over [`LEAVES_WITHIN`].
    left: f64,
    counted_at: Instant,
    metered_until: Instant,
    /// When an older backlog, which shares the air with them, should have gone.
    clear_at: Instant,
}

impl Exposure {
    fn count_departures(&mut self, on_one_disk: &Ranges, now: Instant) {
        let waited = self.waiting.count();
        self.waiting = self.waiting.intersection(on_one_disk);
        let since = now - std::mem::replace(&mut self.counted_at, now);
        self.left /= 1.0 + since.div_duration_f64(LEAVES_WITHIN);
        self.left += (waited - self.waiting.count()) as f64;
    }
}

impl Source<'_> {
    /// A reading stops waiting for good once it has had a second disk, or has had nobody to go to.
    pub fn review_exposure(&mut self, id: FlowId) {
        if self.outbox.outflows.get(&id).is_none_or(|outflow| outflow.exposure.waiting.is_empty()) {
            return;
        }
        let (now, is_alone) = (self.now(), self.takers(id).next().is_none());
        let on_one_disk = self.flows.get(&id).map(|flow| flow.on_one_disk().union(flow.embargoed()));
        self.outbox.outflows.entry(id).and_modify(|Outflow { exposure, .. }| {
            exposure.count_departures(&on_one_disk.unwrap_or_default(), now);
            if is_alone {
                exposure.waiting = Ranges::default();
            }
        });
    }

    pub(super) fn check_air(&mut self, id: FlowId) -> Result<(), Refusal> {
        self.review_exposure(id);
        let now = self.now();
        let is_short_of_air = |one: &Neighbour| {
            let is_taking = one.last_progress.is_some_and(|at| now < at + DEAF_AFTER);
            one.contenders > 0 || (is_taking && one.spare_air.was_full_lately())
        };
        if !self.takers(id).any(is_short_of_air) {
            return Ok(());
        }
        // With no route, each reading waits for its mirror on purpose.
        let may_wait =
            LEAVES_WITHIN + if self.router.route(id.destination).is_some() { Duration::ZERO } else { MIRROR_AFTER };
        let Some((flow, outflow)) = self.flows.get(&id).zip(self.outbox.outflows.get_mut(&id)) else { return Ok(()) };
        let exposure = &mut outflow.exposure;
        let oldest = flow.among(&exposure.waiting).next();
        let is_late = oldest.is_some_and(|held| self.clock.least_age(held.stamp) >= LATE_AFTER)
            && now >= exposure.clear_at + LATE_AFTER;
        let has_enough = flow.bytes_of(&exposure.waiting) >= LEAST_WAITING_BYTES
            && exposure.waiting.count() as f64 >= exposure.left * may_wait.div_duration_f64(LEAVES_WITHIN);
        if has_enough && (is_late || now < exposure.metered_until) {
            exposure.metered_until = now + METERED_FOR;
            return Err(Refusal::RateLimited);
        }
        Ok(())
    }

    pub(super) fn note_exposed(&mut self, draft: &Draft) {
        let id = draft.id.flow;
        let cost = self.takers(id).map(|one| one.cost).min().filter(|_| id.class == Class::Reading);
        let Some((cost, outflow)) = cost.zip(self.outbox.outflows.get_mut(&id)) else { return };
        if let Some(flow) = self.flows.get(&id).filter(|_| outflow.exposure.waiting.is_empty()) {
            let airtime = Duration::from_micros(flow.bytes_of(&flow.on_one_disk()) * u64::from(cost) / 1000);
            outflow.exposure.clear_at = self.clock.now() + 2 * airtime;
        }
        outflow.exposure.waiting.insert(draft.pieces());
    }

    /// The neighbours that could be the flow's second disk, for all that this node knows.
    fn takers(&self, id: FlowId) -> impl Iterator<Item = &Neighbour> {
        let flow = self.flows.get(&id);
        self.neighbours().filter(move |one| {
            flow.and_then(|flow| flow.exchange(one.node)).is_none_or(|exchange| !exchange.refusals.any())
        })
    }
}
