//! Which flow has the next turn on the link to a neighbour.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::time::Duration;

use embermesh_bundle::{Class, FlowId};
use embermesh_link::Lane;

use super::Neighbour;

/// The order in which traffic gets the air.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tier {
    Urgent,
    Fresh,
    Backlog,
    Bulk,
}

impl Tier {
    /// The tiers that share the normal lane.
    const SHARED: [Self; 3] = [Self::Fresh, Self::Backlog, Self::Bulk];

    pub fn of(class: Class) -> &'static [Self] {
        match class {
            Class::Task | Class::Alert | Class::Control => &[Self::Urgent],
            Class::Reading => &[Self::Fresh, Self::Backlog],
            Class::Bulk => &[Self::Bulk],
        }
    }

    pub fn lane(self) -> Lane {
        if self == Self::Urgent { Lane::Urgent } else { Lane::Normal }
    }

    /// When all are busy, each gets air in inverse proportion to this, so that none starves.
    fn price(self) -> u64 {
        match self {
            Self::Urgent | Self::Fresh => 1,
            Self::Backlog => 4,
            Self::Bulk => 32,
        }
    }
}

pub fn lane_of(class: Class) -> Lane {
    Tier::of(class)[0].lane()
}

/// What a flow has for a neighbour.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Errand {
    Send,
    Offer,
}

/// Flows that take turns.
#[derive(Debug, Default)]
struct Circle {
    flows: BTreeSet<FlowId>,
    last: Option<FlowId>,
}

/// The flows of one tier that have something for the neighbour.
#[derive(Debug, Default)]
pub(super) struct Rota {
    by_errand: [Circle; 2],
    /// Bytes offered beyond those sent. It stops offers from running far ahead of a busy link.
    lead: u64,
    spent: u64,
}

impl Rota {
    fn is_empty(&self) -> bool {
        self.by_errand.iter().all(|circle| circle.flows.is_empty())
    }
}

impl Neighbour {
    /// Returns whether the flow was not yet waiting for this turn.
    pub fn enlist(&mut self, tier: Tier, errand: Errand, flow: FlowId) -> bool {
        let rota = &mut self.rotas[tier as usize];
        if rota.is_empty() {
            rota.spent = rota.spent.max(self.pace);
        }
        rota.by_errand[errand as usize].flows.insert(flow)
    }

    /// Takes the flow whose turn it is off its rota. It is enlisted again if it has more.
    pub fn next_turn(&mut self, lane: Lane) -> Option<(Tier, FlowId)> {
        let window = self.bytes_in(2 * self.round_trip + Duration::from_millis(100));
        let may_offer = self.offered_bytes[lane as usize] <= window;
        let errand_for = |rota: &Rota| {
            let [sends, offers] = rota.by_errand.each_ref().map(|circle| !circle.flows.is_empty());
            let offers_now = offers && may_offer && (!sends || rota.lead <= window);
            if offers_now { Some(Errand::Offer) } else { sends.then_some(Errand::Send) }
        };
        let tiers: &[Tier] = if lane == Lane::Urgent { &[Tier::Urgent] } else { &Tier::SHARED };
        let ready = tiers.iter().filter_map(|&tier| Some((tier, errand_for(&self.rotas[tier as usize])?)));
        let (tier, errand) = ready.min_by_key(|&(tier, _)| self.rotas[tier as usize].spent)?;
        let circle = &mut self.rotas[tier as usize].by_errand[errand as usize];
        let after = circle.last.map_or(Bound::Unbounded, Bound::Excluded);
        circle.last = circle.flows.range((after, Bound::Unbounded)).next().or(circle.flows.first()).copied();
        circle.flows.take(&circle.last?).map(|flow| (tier, flow))
    }

    pub fn note_offered(&mut self, tier: Tier, bytes: u64) {
        self.offered_bytes[tier.lane() as usize] += bytes;
        let rota = &mut self.rotas[tier as usize];
        let link_was_idle = rota.by_errand[Errand::Send as usize].flows.is_empty();
        rota.lead = if link_was_idle { bytes } else { rota.lead + bytes };
    }

    pub fn note_sent(&mut self, tier: Tier, bytes: u64) {
        let rota = &mut self.rotas[tier as usize];
        if tier != Tier::Urgent {
            self.pace = rota.spent;
        }
        rota.lead = rota.lead.saturating_sub(bytes);
        rota.spent += bytes * tier.price();
    }
}
