//! Receipts that are held back. On a modem a signed receipt costs more air than the reading that it is for.
//!
//! So each run says how long its giver will wait for one. The destination lets outcomes gather for that long, and
//! meanwhile no holder asks about them or suspects a neighbour. A holder whose patience ends early simply asks.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, Seq};
use embermesh_vault::Origin;
use embermesh_wire::Patience;

use super::plan::Planner;
use crate::flow::Flow;
use crate::neighbour::Neighbour;

/// The receipts of 100 flows, over three hops each, then take about 1% of a channel.
const FRAMES_WAITED: u32 = 20_000;
/// A shorter wait saves little, and costs the custody signals that a prompt receipt makes needless.
const WORTH_WAITING: Duration = Duration::from_secs(80);
/// The wait takes at most one part in this many of a lifetime, so a receipt that is lost can be fetched again in time.
const LIFETIME_PARTS: u32 = 16;
/// A flow that brings nothing for this long may have stopped, and then waiting gathers nothing more.
const IDLE_AFTER: Duration = Duration::from_secs(130);

/// When a holder expects the next receipt of a flow, or its destination owes one.
#[derive(Clone, Copy, Debug, Default)]
pub struct NextReceipt {
    patience: Patience,
    /// The least of the runs that no receipt has covered. A destination goes by this.
    least: Patience,
    /// When the first piece came that no receipt has covered, or the last signed word if that was later.
    since: Option<Instant>,
    /// When the latest piece came, and its number.
    active_at: Instant,
    latest: Option<Seq>,
}

impl NextReceipt {
    pub fn patience(self) -> Patience {
        self.patience
    }

    /// Until when silence says nothing of the path.
    pub fn held_back_until(self, now: Instant) -> Option<Instant> {
        Some((self.since? + self.patience.span()).min(self.active_at + IDLE_AFTER)).filter(|&until| now < until)
    }

    pub fn is_held_back(self, now: Instant) -> bool {
        self.held_back_until(now).is_some()
    }

    /// When the destination sends it. Each flow has its own turn, or those that began together would stay in step.
    pub fn turn(self, id: FlowId) -> Option<Instant> {
        let (since, period_ms) = (self.since?, self.least.span().as_millis() as u64);
        let past_ms = (since.as_millis() + id.epoch.bits()).checked_rem(period_ms)?;
        Some((since + Duration::from_millis(period_ms - past_ms)).min(self.active_at + IDLE_AFTER))
    }

    pub(super) fn handle_pieces(&mut self, patience: Patience, now: Instant) {
        self.active_at = now;
        self.set_patience(patience, now);
    }

    fn set_patience(&mut self, patience: Patience, now: Instant) {
        self.patience = patience;
        self.least = self.since.map_or(patience, |_| patience.min(self.least));
        self.since.get_or_insert(now);
    }

    pub(super) fn handle_signed_word(&mut self) {
        self.since = None;
    }
}

impl Flow {
    /// It reads every piece.
    pub(super) fn has_asked_for_a_receipt(&self) -> bool {
        self.all().any(|held| held.origin == Origin::AcceptedWithReceipt)
    }

    /// This destination has sent the receipt that was due.
    pub fn handle_announced(&mut self) {
        self.relay.receipt.handle_signed_word();
    }
}

impl Planner<'_> {
    /// A source chooses its flow's patience, and any other holder can only end it. Returns when it runs out.
    pub(super) fn review_patience(&mut self, id: FlowId) -> Option<Instant> {
        let wished = match id.source == self.common.me {
            true => self.sources_patience(id).unwrap_or_default(),
            false => self.common.flows.get(&id)?.relay.receipt.patience,
        };
        let patience = if wished > Patience::NONE && self.can_wait(id) { wished } else { Patience::NONE };
        let (now, flow) = (self.common.now(), self.common.flows.get_mut(&id)?);
        let (latest, receipt) = (flow.held().last(), &mut flow.relay.receipt);
        if latest > receipt.latest {
            (receipt.latest, receipt.active_at) = (latest, now);
        }
        receipt.set_patience(patience, now);
        receipt.held_back_until(now)
    }

    fn sources_patience(&self, id: FlowId) -> Option<Patience> {
        let flow = self.common.flows.get(&id).filter(|_| id.class == Class::Reading)?;
        let frame = match self.common.router.route(id.destination) {
            Some(hop) => self.common.talk.air_to(hop.via).filter(|air| air.is_modem)?.frame,
            // Relays will send what it hands them now when a route appears, and air is then at its scarcest.
            None => self.common.modem_frame?,
        };
        let by_air = frame * FRAMES_WAITED;
        let by_lifetime = (flow.sweep_at? - self.common.now()) / LIFETIME_PARTS;
        (by_air >= WORTH_WAITING && flow.too_old.is_empty() && !flow.has_asked_for_a_receipt())
            .then(|| Patience::within(by_air.min(by_lifetime)))
    }

    /// Whether there is room to go on keeping the flow, and its way back is likely to last.
    fn can_wait(&self, id: FlowId) -> bool {
        let flow = &self.common.flows[&id];
        let via = self.common.router.route(id.destination).map(|hop| hop.via);
        let givers = flow.relay.exchanges.iter().filter(|one| !one.precedes.is_empty()).map(|one| one.peer);
        // A parked carrier can take itself to be roaming when others come and go.
        let has_lasted = |one: &Neighbour| self.common.now() - one.met_at > IDLE_AFTER;
        let lasts = |peer| {
            self.common
                .neighbours
                .get(&peer)
                .is_some_and(|one| has_lasted(one) || (one.stays_put() && !one.told_roaming))
        };
        givers.chain(via).all(lasts) && (flow.kept().is_empty() || self.ends.room(self.common).is_half_empty_with(0))
    }
}
