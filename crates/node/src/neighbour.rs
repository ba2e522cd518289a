//! One meeting with one neighbour, and what is queued for it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Role};
use embermesh_link::Lane;
use embermesh_routing::{Encounter, Profile};

use crate::wire::{Record, SharedNotice};

/// Far more than an honest neighbour's offers can cause.
const MOST_QUEUED_RECORDS: usize = 16_384;
const MOST_QUEUED_IF_EXPENDABLE: usize = 1024;
const USUALLY_QUEUED: usize = 4;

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
struct Rota {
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

/// What the neighbour said in its last hello, and when.
#[derive(Debug)]
pub struct Greeting {
    pub profile: Profile,
    pub monotonic_ms: u64,
    pub heard_at: Instant,
}

impl Greeting {
    /// The least that the neighbour's monotonic clock can read now.
    pub fn clock_ms(&self, now: Instant) -> u64 {
        self.monotonic_ms.saturating_add((now - self.heard_at).as_millis() as u64)
    }
}

#[derive(Debug)]
pub struct Neighbour {
    pub node: NodeId,
    pub role: Role,
    /// Microseconds of airtime for 1,000 bytes.
    pub cost: u32,
    pub round_trip: Duration,
    pub met_at: Instant,
    pub greeting: Option<Greeting>,
    pub may_want_copies: bool,
    /// It had no room for copies, so none of any flow are offered until then.
    pub full_until: Instant,
    pub hello_due: bool,
    /// When this node last said hello, and whether it was roaming then.
    pub greeted: (Instant, bool),
    pub last_progress: Option<Instant>,
    /// Since when it has had custody on a live route with no notice coming back through it.
    pub unanswered_since: Option<Instant>,
    pub suspect: bool,
    /// Until then, no notice clears it.
    pub on_probation_until: Instant,
    /// Destinations for which it wants no more backlog just now.
    pub holds: BTreeSet<(NodeId, Class)>,

    /// Bytes offered on each lane and not yet answered.
    pub offered_bytes: [u64; 2],
    /// How many flows depend on its still being there.
    pub watchers: usize,
    records: [VecDeque<Record>; 2],
    notices: [BTreeMap<FlowId, SharedNotice>; 2],
    rotas: [Rota; 4],
    /// The `spent` of the tier that was last served. One that was idle resumes from here.
    pace: u64,
}

impl Neighbour {
    pub fn new(node: NodeId, role: Role, cost: u32, round_trip: Duration, now: Instant) -> Self {
        Self {
            node,
            role,
            cost,
            round_trip,
            met_at: now,
            greeting: None,
            may_want_copies: false,
            full_until: now,
            hello_due: true,
            greeted: (now, false),
            last_progress: None,
            unanswered_since: None,
            suspect: false,
            on_probation_until: now,
            holds: BTreeSet::new(),

            offered_bytes: [0; 2],
            watchers: 0,
            records: Default::default(),
            notices: Default::default(),
            rotas: Default::default(),
            pace: 0,
        }
    }

    pub fn encounter(&self) -> Option<Encounter<'_>> {
        let greeting = self.greeting.as_ref()?;
        Some(Encounter { peer: self.node, role: self.role, profile: &greeting.profile })
    }

    /// It is likely to stay in earshot of a fixed node.
    pub fn stays_put(&self) -> bool {
        !self.role.is_carrier() || self.greeting.as_ref().is_some_and(|greeting| !greeting.profile.roaming)
    }

    /// How many bytes the link carries in `span`.
    pub fn bytes_in(&self, span: Duration) -> u64 {
        span.as_micros() as u64 * 1000 / u64::from(self.cost.max(1))
    }

    pub fn queue(&mut self, lane: Lane, record: Record) {
        let most = if record.is_expendable() { MOST_QUEUED_IF_EXPENDABLE } else { MOST_QUEUED_RECORDS };
        if self.records[lane as usize].len() < most {
            self.records[lane as usize].push_back(record);
        }
    }

    /// A later notice replaces one that has not gone yet.
    pub fn queue_notice(&mut self, notice: SharedNotice) {
        self.notices[lane_of(notice.0.flow.class) as usize].insert(notice.0.flow, notice);
    }

    /// Notices go first, so that an answer that rests on one finds it already applied.
    pub fn next_record(&mut self, lane: Lane) -> Option<Record> {
        let notice = self.notices[lane as usize].pop_first().map(|(_, notice)| Record::Notice(notice));
        let records = &mut self.records[lane as usize];
        // A fixed neighbour stays for days, and would keep the room of its worst burst.
        if records.is_empty() {
            records.shrink_to(USUALLY_QUEUED);
        }
        notice.or_else(|| records.pop_front())
    }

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
