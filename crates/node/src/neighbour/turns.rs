//! What has the next turn on the link to a neighbour: deficit round robin over classes, then round robin over flows.
//!
//! Each lane serves its classes in order of rank. A class that is passed over earns a *deficit*, in proportion to its
//! weight, and goes ahead of its rank once that exceeds its grace. So the first in rank pass at once while they are
//! few, and no class starves when they are many.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::time::Duration;

use embermesh_bundle::{Class, FlowId};
use embermesh_link::Lane;
use smallvec::SmallVec;

/// A class of traffic, as the scheduler sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tier {
    /// Hellos, routes, notices and answers.
    Control,
    Urgent,
    /// Searches, and copies of urgent pieces that have no route.
    Spare,
    Fresh,
    /// This node's readings that no other disk has. They also wait as `Fresh` or `Backlog`, and only their deficit
    /// earns them turns here.
    OnlyCopy,
    Backlog,
    Bulk,
    /// On a narrow link, further copies of readings that have no route, and the lists and news that go with them.
    Further,
}

/// A tier's terms on one lane.
struct Share {
    tier: Tier,
    /// When two tiers are both busy, they get air in the ratio of their weights.
    weight: i64,
    /// How much airtime the tier may be owed before it goes ahead of its rank.
    grace_ms: u64,
}

const fn share(tier: Tier, weight: i64, grace_ms: u64) -> Share {
    Share { tier, weight, grace_ms }
}

const RANKS: usize = 6;
/// By lane, in order of rank. Large tasks or fresh readings can fill a slow link for minutes, and this node may burn
/// meanwhile, so only copies have a share of both lanes.
const SHARES: [&[Share]; 2] = [
    &[
        share(Tier::Control, 1, 0),
        share(Tier::Urgent, 1, 250),
        share(Tier::Spare, 0, 0),
        share(Tier::OnlyCopy, 1, 3000),
    ],
    &[
        share(Tier::Control, 128, 0),
        share(Tier::Fresh, 32, 250),
        share(Tier::OnlyCopy, 128, 12_000),
        share(Tier::Backlog, 8, 0),
        share(Tier::Bulk, 1, 0),
        share(Tier::Further, 0, 0),
    ],
];

impl Tier {
    pub fn of(class: Class) -> &'static [Self] {
        match class {
            Class::Task | Class::Alert | Class::Control => &[Self::Urgent],
            Class::Reading => &[Self::Fresh, Self::Backlog],
            Class::Bulk => &[Self::Bulk],
        }
    }

    /// The lane to wake for a flow in this tier.
    pub fn lane(self) -> Lane {
        if matches!(self, Self::Urgent | Self::Spare) { Lane::Urgent } else { Lane::Normal }
    }
}

pub fn lane_of(class: Class) -> Lane {
    Tier::of(class)[0].lane()
}

/// What a flow has for a neighbour.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Send,
    Offer,
}

/// What a link carries.
#[derive(Clone, Copy, Debug)]
pub struct Pipe {
    /// Microseconds of airtime for 1,000 bytes.
    pub cost: u32,
    pub round_trip: Duration,
}

impl Pipe {
    pub fn bytes_in(self, span: Duration) -> u64 {
        span.as_micros() as u64 * 1000 / u64::from(self.cost.max(1))
    }

    /// How far offers may run ahead of their answers, and of the data that they lead to. An answer can wait a
    /// round trip for credit, and another for a repeat.
    fn window(self) -> u64 {
        self.bytes_in(4 * self.round_trip + Duration::from_millis(100))
    }
}

/// Flows that take turns.
#[derive(Debug, Default)]
struct Circle {
    flows: BTreeSet<FlowId>,
    last: Option<FlowId>,
}

impl Circle {
    fn take_next(&mut self) -> Option<FlowId> {
        if self.flows.is_empty() {
            // An empty set keeps its root, and a fixed neighbour would come to have one for every tier.
            self.flows = BTreeSet::new();
        }
        let after = self.last.map_or(Bound::Unbounded, Bound::Excluded);
        self.last = self.flows.range((after, Bound::Unbounded)).next().or(self.flows.first()).copied();
        self.flows.take(&self.last?)
    }
}

/// The flows of one tier that have something for the neighbour.
#[derive(Debug, Default)]
struct Rota {
    sends: Circle,
    offers: Circle,
    /// Bytes offered beyond those sent. It stops offers from running far ahead of a busy link.
    lead: u64,
}

impl Rota {
    fn is_empty(&self) -> bool {
        self.sends.flows.is_empty() && self.offers.flows.is_empty()
    }
}

#[derive(Debug, Default)]
pub struct LinkTurns {
    /// For each tier after `Control`, which has no flows.
    rotas: [Rota; 7],
    /// Bytes, by lane and rank. One is negative after a turn that was longer than what the tier was owed.
    deficits: [[i32; RANKS]; 2],
    /// Bytes offered on each lane and not yet answered.
    unanswered: [u64; 2],
    /// The flow whose turn has yet to be charged.
    serving: Option<FlowId>,
}

impl LinkTurns {
    /// Returns whether the flow was not yet waiting for this turn.
    pub fn enlist(&mut self, tier: Tier, action: Action, flow: FlowId) -> bool {
        let rota = self.rota(tier);
        if action == Action::Send { rota.sends.flows.insert(flow) } else { rota.offers.flows.insert(flow) }
    }

    /// The flows that are waiting for a turn.
    pub fn enlisted(&self) -> impl Iterator<Item = FlowId> {
        self.rotas.iter().flat_map(|rota| rota.sends.flows.iter().chain(&rota.offers.flows)).copied()
    }

    /// The order in which to try the tiers for the lane's next record: those past their grace, then all by rank.
    pub fn order(&self, lane: Lane, pipe: Pipe) -> SmallVec<[Tier; 2 * RANKS]> {
        let shares = SHARES[lane as usize].iter().zip(self.deficits[lane as usize]);
        let owed = shares.clone().filter(|(share, deficit)| is_owed(share, *deficit, pipe));
        let by_rank = shares.filter(|(share, _)| share.tier != Tier::OnlyCopy);
        owed.chain(by_rank).map(|(share, _)| share.tier).collect()
    }

    /// Takes the tier's next flow off its rota. Planning enlists the flow again if it has more.
    pub fn next_flow(&mut self, tier: Tier, pipe: Pipe) -> Option<FlowId> {
        let may_offer = self.unanswered[tier.lane() as usize] <= pipe.window();
        let rota = self.rota(tier);
        let offers_now = may_offer && (rota.sends.flows.is_empty() || rota.lead <= pipe.window());
        self.serving = offers_now.then(|| rota.offers.take_next()).flatten().or_else(|| rota.sends.take_next());
        self.serving
    }

    /// `tier` has written a record of `bytes` to `lane`.
    pub fn charge(&mut self, lane: Lane, tier: Tier, bytes: usize, pipe: Pipe) {
        let shares = SHARES[lane as usize];
        let rank = shares.iter().position(|share| share.tier == tier).expect("a lane serves only its own tiers");
        let (bytes, deficits) = (bytes as i32, &mut self.deficits[lane as usize]);
        // A turn that came by rank took nothing from anyone, so it leaves no debt.
        let least = if is_owed(&shares[rank], deficits[rank], pipe) { i32::MIN } else { deficits[rank].min(0) };
        deficits[rank] = (deficits[rank] - bytes).max(least);
        for (passed_over, deficit) in shares.iter().zip(deficits).skip(rank + 1) {
            let earned = (i64::from(bytes) * passed_over.weight / shares[rank].weight.max(1)) as i32;
            if self.rotas[passed_over.tier as usize - 1].is_empty() {
                // Slowly, since a flow is also off its rota while it waits for an answer.
                *deficit -= (*deficit).clamp(-earned, earned / 8);
            } else if !is_owed(passed_over, *deficit, pipe) {
                *deficit = deficit.saturating_add(earned);
            }
        }
        // The turn may have sent the flow's only copies. If it has more, planning enlists it again.
        if let Some(flow) = self.serving.take() {
            let Rota { sends, offers, .. } = self.rota(Tier::OnlyCopy);
            sends.flows.remove(&flow);
            offers.flows.remove(&flow);
        }
    }

    pub fn note_offered(&mut self, tier: Tier, bytes: u64) {
        self.unanswered[tier.lane() as usize] += bytes;
        let rota = self.rota(tier);
        rota.lead = if rota.sends.flows.is_empty() { bytes } else { rota.lead + bytes };
    }

    pub fn note_answered(&mut self, lane: Lane, offered_bytes: u64) {
        self.unanswered[lane as usize] = self.unanswered[lane as usize].saturating_sub(offered_bytes);
    }

    pub fn note_sent(&mut self, tier: Tier, bytes: u64) {
        let rota = self.rota(tier);
        rota.lead = rota.lead.saturating_sub(bytes);
    }

    fn rota(&mut self, tier: Tier) -> &mut Rota {
        assert_ne!(tier, Tier::Control, "control has no flows");
        &mut self.rotas[tier as usize - 1]
    }
}

fn is_owed(share: &Share, deficit: i32, pipe: Pipe) -> bool {
    deficit > 0 && deficit as u64 > pipe.bytes_in(Duration::from_millis(share.grace_ms))
}
