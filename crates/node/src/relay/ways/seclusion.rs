//! Where no carrier comes, the only ways out are fixed links that come and go. Nobody knows where those are, or when.
//!
//! What is for a post retraces that post's news. A device sends no news, so what is for one goes to every sensor of a
//! small island, and waits there for any link. Elsewhere it follows the device's [tracks](super::tracks).
//!
//! Carriers that come may be no use either. So what has long waited for them takes the same ways, as spare copies.

use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, NodeId, Role};
use embermesh_routing::company::link_cost;
use embermesh_routing::{Encounter, Hop, LATE};

use super::Ways;
use crate::common::Common;
use crate::neighbour::Neighbour;
use crate::relay::view::View;

/// News that is heard this soon after a carrier has gone probably came with it.
const NEWS_SPREADS_WITHIN: Duration = Duration::from_secs(120);
/// A neighbour that tells of a post may be about to offer a route there.
const ADVERT_WITHIN: Duration = Duration::from_secs(1);
/// On modems, neighbours can notice the end of one route so far apart.
const MISSED_WITHIN: Duration = Duration::from_secs(300);
const SECLUDED_AFTER: Duration = Duration::from_secs(1800);
/// Until then a route is likely to turn up, and would make the copies needless.
const FLOODED_AFTER: Duration = Duration::from_secs(60);
/// A flood takes some thirty times its size on air, so a file waits that long for each so many bytes.
const FLOODED_BYTES: u64 = 32 << 10;
/// Until then a carrier is likely to take it to its post.
const RETRACED_AFTER: Duration = Duration::from_secs(300);

/// A parcel goes little further than so many hops.
const FAR_HOPS: u32 = 16;

/// What a node has seen of the ways out of its island.
#[derive(Default)]
pub(super) struct Environs {
    carriers: Carriers,
    /// Those that are in reach, and when the last of them came.
    nearby: Vec<NodeId>,
    carrier_came_at: Instant,
    sensors: usize,
    is_large: bool,
    /// For a post, the next hop toward a carrier that may be too far off to swap copies with.
    pub way_to_far_carrier: Option<NodeId>,
    /// When more sensors last came in reach. Sensors do not move, so a fixed link had come up.
    joined_at: Option<Instant>,
}

/// The terms on which a neighbour gets spare copies, with or without a share.
pub struct LastResort {
    pub from: Instant,
    pub min_age: Duration,
}

#[derive(Clone, Copy, Default)]
enum Carriers {
    #[default]
    NeverSeen,
    InReach,
    LeftAt(Instant),
}

impl Environs {
    pub fn has_seen_a_carrier(&self) -> bool {
        !matches!(self.carriers, Carriers::NeverSeen)
    }
}

impl Carriers {
    /// When there will have been none for `span`.
    fn absent_by(self, span: Duration) -> Option<Instant> {
        match self {
            Self::NeverSeen => Some(Instant::ZERO),
            Self::InReach => None,
            Self::LeftAt(at) => Some(at + span),
        }
    }
}

impl Ways {
    pub fn review_environs(&mut self, common: &mut Common) {
        let (now, around) = (common.now(), &mut self.environs);
        let nearby: Vec<_> =
            common.router.hubs().map(|(hub, _)| hub).filter(|&hub| !common.keyring.is_post(hub)).collect();
        for &carrier in nearby.iter().filter(|carrier| !around.nearby.contains(carrier)) {
            self.rushes.note_newcomer(carrier, now);
            around.carrier_came_at = now;
        }
        around.nearby = nearby;
        if !around.nearby.is_empty() {
            around.carriers = Carriers::InReach;
        } else if matches!(around.carriers, Carriers::InReach) {
            around.carriers = Carriers::LeftAt(now);
        }
        let is_far = |&(hub, hop): &(NodeId, Hop)| {
            let link =
                common.neighbours.get(&hop.via).filter(|_| common.role == Role::Post && !common.keyring.is_post(hub));
            link.is_some_and(|link| hop.cost / FAR_HOPS > link_cost(link.cost))
        };
        let way = common.router.hubs().find(is_far).map(|(_, hop)| hop.via);
        if std::mem::replace(&mut around.way_to_far_carrier, way) != way && way.is_some() {
            common.replan_every_flow();
        }
        around.is_large = !common.router.knows_whole_island();
        if !around.is_large {
            let sensors = common.router.island().count();
            if std::mem::replace(&mut around.sensors, sensors) < sensors {
                around.joined_at = Some(now);
                if common.role == Role::Sensor {
                    common.replan_every_flow();
                }
            }
        }
    }
}

impl View<'_> {
    /// The sensor that is a step toward `post`, and from when it may be given custody.
    pub fn way_of_news(&self, post: NodeId) -> Option<(NodeId, Instant)> {
        let (informant, heard_at) = self.informant(post)?;
        let counts_from = self.ways.environs.carriers.absent_by(NEWS_SPREADS_WITHIN)?;
        (heard_at >= counts_from).then_some((informant, heard_at + ADVERT_WITHIN))
    }

    pub fn informant(&self, post: NodeId) -> Option<(NodeId, Instant)> {
        let (informant, heard_at) = self.scheme.informant(post)?;
        let neighbour = self.neighbours.get(&informant)?;
        // Since an earlier meeting it may have restarted, and have this node's own news for its best. That would be a loop.
        let is_misleading = self.was_slower_to_miss(post, neighbour) || self.came_by_carrier(post, neighbour, heard_at);
        (heard_at >= neighbour.opened_at && !is_misleading).then_some((informant, heard_at))
    }

    /// On modems a carrier's news goes on spreading long after it has left. It is then known by being older than the visit.
    fn came_by_carrier(&self, post: NodeId, neighbour: &Neighbour, heard_at: Instant) -> bool {
        let (around, Some(hello)) = (&self.ways.environs, &neighbour.last_hello) else { return false };
        let is_older = |&(of, age_s): &(NodeId, u16)| {
            of == post && hello.heard_at < around.carrier_came_at + Duration::from_secs(age_s.into())
        };
        around.has_seen_a_carrier()
            && heard_at >= around.carrier_came_at
            && self.talk.is_on_a_modem(neighbour.node)
            && hello.profile.news.iter().any(is_older)
    }

    /// Whether a neighbour's news may be fresher only because it noticed later that a route had ended for both.
    fn was_slower_to_miss(&self, post: NodeId, neighbour: &Neighbour) -> bool {
        let Some((hello, &lost_at)) = neighbour.last_hello.as_ref().zip(self.ways.lost_at.get(&post)) else {
            return false;
        };
        let is_as_old = |&(of, age_s): &(NodeId, u16)| {
            of == post && hello.heard_at < lost_at + MISSED_WITHIN + Duration::from_secs(age_s.into())
        };
        self.talk.is_on_a_modem(neighbour.node) && hello.profile.news.iter().any(is_as_old)
    }

    /// What `taker` gets of a flow that has no route, when the usual ways have failed.
    pub fn last_resort(&self, id: FlowId, taker: &Neighbour) -> Option<LastResort> {
        if !self.scheme.swaps_readings() || self.keeps_load_from(taker.role, taker.node, id.destination) {
            return None;
        }
        let by_island = || match self.role {
            Role::Sensor if self.outlives_shares(id) && self.ways.uplink == Some(taker.node) => Some(Instant::ZERO),
            _ if self.seeks_track_through(id, taker) => Some(Instant::ZERO),
            _ if taker.role != Role::Sensor => None,
            _ if self.ways.tracks.leads_to(id.destination) == Some(taker.node) => Some(Instant::ZERO),
            _ if self.posts_known_only_to(taker.node).contains(&id.destination) => Some(Instant::ZERO),
            _ => self.lone_from(),
        };
        match self.keyring.is_post(id.destination) {
            true => self.retracing(id.destination, taker),
            false => self.flooding(id, taker),
        }
        .or_else(|| by_island().map(|from| LastResort { from, min_age: LATE }))
    }

    /// A carrier that meets no other can reach one only by what it leaves on an island that both call at.
    pub fn lone_from(&self) -> Option<Instant> {
        self.secluded_from().filter(|_| self.role.is_carrier() && self.scheme.is_roaming(self.now()))
    }

    /// The posts that a sensor has news of, and this roaming carrier has not. Other carriers must call there, which no
    /// chain of meetings joins to this one.
    pub fn posts_known_only_to(&self, sensor: NodeId) -> Vec<NodeId> {
        let now = self.now();
        let is_passing =
            |one: &Encounter| one.role == Role::Sensor && self.role.is_carrier() && self.scheme.is_roaming(now);
        let passed = self.neighbours.get(&sensor).and_then(|one| one.encounter()).filter(is_passing);
        let posts = passed.into_iter().flat_map(|one| &one.profile.prospects).map(|&(post, _)| post);
        let any_post = posts.clone().next().map(|_| NodeId::ANY_POST);
        posts.chain(any_post).filter(|&post| self.scheme.expected_wait(post, now).is_none()).collect()
    }

    fn secluded_from(&self) -> Option<Instant> {
        self.ways.environs.carriers.absent_by(SECLUDED_AFTER)
    }

    /// News that came as a fixed link did has probably crossed it, whatever carriers are about. A large island does
    /// not notice such a link, so there it is enough that no carrier came with the news.
    pub fn retracing(&self, post: NodeId, taker: &Neighbour) -> Option<LastResort> {
        let around = &self.ways.environs;
        let (informant, heard_at) = self.informant(post)?;
        let (came_with_link, min_age) = match around.is_large {
            true => (heard_at >= around.carrier_came_at + NEWS_SPREADS_WITHIN, LATE),
            false => (heard_at < around.joined_at? + NEWS_SPREADS_WITHIN, RETRACED_AFTER),
        };
        (informant == taker.node && came_with_link).then_some(LastResort { from: heard_at + ADVERT_WITHIN, min_age })
    }

    fn flooding(&self, id: FlowId, taker: &Neighbour) -> Option<LastResort> {
        let around = &self.ways.environs;
        if around.is_large
            || taker.role != Role::Sensor
            || (self.role.is_carrier() && self.scheme.is_roaming(self.now()))
        {
            return None;
        }
        let secluded_from = self.secluded_from().filter(|_| !self.role.is_carrier());
        let has_changed = around.joined_at.is_some_and(|at| self.now() < at + NEWS_SPREADS_WITHIN);
        if has_changed && secluded_from.is_none_or(|from| from > self.now()) {
            return Some(LastResort { from: Instant::ZERO, min_age: LATE });
        }
        let flow = self.flows.get(&id)?;
        let waits = if id.class.is_urgent() { 1 } else { flow.bytes_of(flow.held()).div_ceil(FLOODED_BYTES) };
        Some(LastResort { from: secluded_from?, min_age: FLOODED_AFTER.saturating_mul(waits as u32).min(LATE) })
    }
}
