//! How long a holder can [wait for a receipt](super::patience).

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant};
use embermesh_wire::Patience;
use embermesh_wire::rules::{FRAMES_WAITED, LIFETIME_PARTS};

use super::patience::{IDLE_AFTER, is_receipt_asked_for};
use super::plan::Planner;
use crate::flow::Flow;
use crate::neighbour::Neighbour;

/// A shorter wait saves little, and costs the custody signals that a prompt receipt makes needless.
const WORTH_WAITING: Duration = Duration::from_secs(80);
const READINGS_COVERED: u32 = 20;

impl Planner<'_> {
    /// A source chooses its flow's patience, and any other holder can only end it. Returns when it runs out.
    pub(super) fn review_patience(&mut self, id: FlowId) -> Option<Instant> {
        let wished = match id.source == self.common.me {
            true => self.sources_patience(id).unwrap_or_default(),
            false => self.common.flows.get(&id)?.relay.receipt.patience(),
        };
        let patience = if wished > Patience::NONE && self.can_wait(id) { wished } else { Patience::NONE };
        let (now, flow) = (self.common.now(), self.common.flows.get_mut(&id)?);
        let (latest, receipt) = (flow.held().last(), &mut flow.relay.receipt);
        receipt.handle_review(patience, latest, now);
        receipt.held_back_until(now)
    }

    fn sources_patience(&self, id: FlowId) -> Option<Patience> {
        let flow = (id.class == Class::Reading).then(|| self.common.flows.get(&id))??;
        let frame = match self.common.router.route_of(id) {
            Some(hop) => self.common.talk.air_to(hop.via).filter(|air| air.is_modem)?.frame,
            // Relays will send what it hands them now when a route appears, and air is then at its scarcest.
            None => self.common.modem_frame?,
        };
        let by_air = frame * FRAMES_WAITED;
        // Each receipt is to cover some ten readings or more, however seldom they come.
        let by_period = self.period(flow).unwrap_or_default() * READINGS_COVERED;
        let by_lifetime = (flow.sweep_at? - self.common.now()) / LIFETIME_PARTS;
        (by_air >= WORTH_WAITING && flow.too_old.is_empty() && !is_receipt_asked_for(flow))
            .then(|| Patience::within(by_air.min(Patience::USUAL.span()).max(by_period).min(by_lifetime)))
    }

    /// About how far apart a source's readings are. A flow that has been emptied is forgotten, but its numbers go on from the start.
    fn period(&self, flow: &Flow) -> Option<Duration> {
        let (first, last) = (flow.get(flow.held().first()?)?, flow.get(flow.held().last()?)?);
        let (span, pieces) = match last.seq - first.seq {
            0 => (self.common.clock.uptime(), if last.seq == 0 { 0 } else { last.seq + 1 }),
            apart => (
                self.common.clock.least_age(first.stamp).saturating_sub(self.common.clock.least_age(last.stamp)),
                apart,
            ),
        };
        span.checked_div(u32::try_from(pieces).ok()?)
    }

    /// Whether there is room to go on keeping the flow, and its way back is likely to last.
    fn can_wait(&self, id: FlowId) -> bool {
        let flow = &self.common.flows[&id];
        let via = self.common.router.route_of(id).map(|hop| hop.via);
        let givers = flow.relay.exchanges.iter().filter(|one| !one.precedes.is_empty()).map(|one| one.peer);
        // A parked carrier can take itself to be roaming when others come and go.
        let has_lasted = |one: &Neighbour| self.common.now() - one.met_at > IDLE_AFTER;
        let has_told_roaming = |one: &Neighbour| self.common.role.is_carrier() && one.told_roaming;
        let lasts = |peer| {
            self.common
                .neighbours
                .get(&peer)
                .is_some_and(|one| has_lasted(one) || (one.stays_put() && !has_told_roaming(one)))
        };
        givers.chain(via).all(lasts) && (flow.kept().is_empty() || self.ends.room(self.common).is_half_empty_with(0))
    }
}
