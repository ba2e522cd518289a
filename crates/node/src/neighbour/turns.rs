//! Which flow has the next turn on the link to a neighbour.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant};
use embermesh_link::Lane;

use super::Neighbour;

/// Once urgent traffic has been waiting for this long with no break, readings that are on one disk get as much air.
const URGENT_ALONE_FOR: Duration = Duration::from_secs(10);
/// For this much airtime, fresh readings overtake those that are on one disk at the usual price.
const FREE_OVERTAKING: Duration = Duration::from_secs(3);
/// After that they get one byte at the usual price for this many of backlog, and one more at a high price.
/// So a trickle is never slowed, and a flood has a fifth of the air.
const BACKLOG_TO_OVERTAKING: u64 = 8;
const OVERTAKING_PRICE: u64 = BACKLOG_TO_OVERTAKING * Tier::Backlog.price();

/// The order in which traffic gets the air.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tier {
    Urgent,
    /// Copies of urgent pieces that have no route.
    Spare,
    Fresh,
    Backlog,
    Bulk,
}

impl Tier {
    /// The tiers that share the normal lane.
    pub const SHARED: [Self; 3] = [Self::Fresh, Self::Backlog, Self::Bulk];

    pub fn of(class: Class) -> &'static [Self] {
        match class {
            Class::Task | Class::Alert | Class::Control => &[Self::Urgent],
            Class::Reading => &[Self::Fresh, Self::Backlog],
            Class::Bulk => &[Self::Bulk],
        }
    }

    pub fn lane(self) -> Lane {
        if matches!(self, Self::Urgent | Self::Spare) { Lane::Urgent } else { Lane::Normal }
    }

    /// When all are busy, each gets air in inverse proportion to this, so that none starves.
    const fn price(self) -> u64 {
        match self {
            Self::Urgent | Self::Spare | Self::Fresh => 1,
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

/// A time in which the urgent lane always had something waiting.
#[derive(Debug)]
pub(super) struct Spell {
    began_at: Instant,
    /// A flow is off its rota from its turn until it is planned again, so a break of no length is none.
    ended_at: Option<Instant>,
    /// What readings may send to match the last urgent run.
    owed_bytes: u64,
}

impl Neighbour {
    /// Returns whether the flow was not yet waiting for this turn.
    pub fn enlist(&mut self, tier: Tier, errand: Errand, flow: FlowId, now: Instant) -> bool {
        if tier.lane() == Lane::Urgent {
            let going_on = self.spell.take().filter(|spell| spell.ended_at.is_none_or(|at| at == now));
            let (began_at, owed_bytes) = going_on.map_or((now, 0), |spell| (spell.began_at, spell.owed_bytes));
            self.spell = Some(Spell { began_at, ended_at: None, owed_bytes });
        }
        let rota = &mut self.rotas[tier as usize];
        if rota.is_empty() {
            rota.spent = rota.spent.max(self.pace);
        }
        rota.by_errand[errand as usize].flows.insert(flow)
    }

    /// The flows that are waiting for a turn.
    pub fn enlisted(&self) -> impl Iterator<Item = FlowId> {
        self.rotas.iter().flat_map(|rota| &rota.by_errand).flat_map(|circle| &circle.flows).copied()
    }

    /// Takes the flow whose turn it is among `tiers` off its rota. It is enlisted again if it has more.
    pub fn next_turn(&mut self, tiers: &[Tier], now: Instant) -> Option<(Tier, FlowId)> {
        let lane = tiers.first()?.lane();
        let is_drained = [Tier::Urgent, Tier::Spare].iter().all(|&tier| self.rotas[tier as usize].is_empty());
        if let Some(spell) = self.spell.as_mut().filter(|_| lane == Lane::Urgent && is_drained) {
            spell.ended_at.get_or_insert(now);
        }
        let (window, may_offer) = (self.window(), self.may_offer(lane));
        let errand_for = |rota: &Rota| {
            let [sends, offers] = rota.by_errand.each_ref().map(|circle| !circle.flows.is_empty());
            let offers_now = offers && may_offer && (!sends || rota.lead <= window);
            if offers_now { Some(Errand::Offer) } else { sends.then_some(Errand::Send) }
        };
        let ready = tiers.iter().filter_map(|&tier| Some((tier, errand_for(&self.rotas[tier as usize])?)));
        let (tier, errand) = ready.min_by_key(|&(tier, _)| self.rotas[tier as usize].spent)?;
        let circle = &mut self.rotas[tier as usize].by_errand[errand as usize];
        let after = circle.last.map_or(Bound::Unbounded, Bound::Excluded);
        circle.last = circle.flows.range((after, Bound::Unbounded)).next().or(circle.flows.first()).copied();
        circle.flows.take(&circle.last?).map(|flow| (tier, flow))
    }

    /// The flows of readings that could have the next turn on the urgent lane, because it has long been busy.
    pub fn kept_waiting(&self, now: Instant) -> impl Iterator<Item = (Tier, FlowId)> {
        let spell = self.spell.as_ref().filter(|spell| spell.ended_at.is_none() && spell.owed_bytes > 0);
        let is_due = spell.is_some_and(|spell| now - spell.began_at >= URGENT_ALONE_FOR);
        let tiers = if is_due { Tier::of(Class::Reading) } else { &[] };
        tiers.iter().flat_map(|&tier| self.waiting_in(tier).map(move |id| (tier, id)))
    }

    /// The flows that could use a turn in `tier` now.
    pub fn waiting_in(&self, tier: Tier) -> impl Iterator<Item = FlowId> {
        let [sends, offers] = &self.rotas[tier as usize].by_errand;
        let offers = offers.flows.iter().filter(move |_| self.may_offer(tier.lane()));
        sends.flows.iter().chain(offers).copied()
    }

    /// Follows [`Self::note_sent`] for fresh `bytes`. Those that overtake no only copy earn back free overtaking.
    pub fn note_fresh(&mut self, bytes: u64, overtakes: bool) {
        if !overtakes {
            self.overtaking_bytes = self.overtaking_bytes.saturating_sub(bytes);
        } else if self.overtaking_bytes < self.bytes_in(FREE_OVERTAKING) {
            self.overtaking_bytes += bytes;
        } else {
            self.rotas[Tier::Fresh as usize].spent += bytes * (OVERTAKING_PRICE - Tier::Fresh.price());
        }
    }

    pub fn note_lent(&mut self, bytes: u64) {
        self.spell.iter_mut().for_each(|spell| spell.owed_bytes = spell.owed_bytes.saturating_sub(bytes));
    }

    fn window(&self) -> u64 {
        self.bytes_in(2 * self.round_trip + Duration::from_millis(100))
    }

    fn may_offer(&self, lane: Lane) -> bool {
        self.offered_bytes[lane as usize] <= self.window()
    }

    pub fn note_offered(&mut self, tier: Tier, bytes: u64) {
        self.offered_bytes[tier.lane() as usize] += bytes;
        let rota = &mut self.rotas[tier as usize];
        let link_was_idle = rota.by_errand[Errand::Send as usize].flows.is_empty();
        rota.lead = if link_was_idle { bytes } else { rota.lead + bytes };
    }

    pub fn note_sent(&mut self, tier: Tier, bytes: u64) {
        if tier.lane() == Lane::Urgent {
            self.spell.iter_mut().for_each(|spell| spell.owed_bytes = bytes);
        } else {
            self.pace = self.rotas[tier as usize].spent;
        }
        if tier == Tier::Backlog {
            self.overtaking_bytes = self.overtaking_bytes.saturating_sub(bytes / BACKLOG_TO_OVERTAKING);
        }
        let rota = &mut self.rotas[tier as usize];
        rota.lead = rota.lead.saturating_sub(bytes);
        rota.spent += bytes * tier.price();
    }
}
