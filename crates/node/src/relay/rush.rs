//! A *rush* begins when a route to a post comes to a place where many carriers have lately been.
//!
//! Each old reading has many holders there, which all have a route at once, and their copies would race. So they take turns.
//! Those that meet the post go first, then the sources, the nearest before the rest, and other holders only once the receipts have had time to come.
//! On a fast radio, the post's [inventory](super::inventory) tells them what to send.
//! Meanwhile hubs do not spread the post's tasks among themselves, since it can now reach most of their devices.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Ranges};

use crate::expiring::DatedRanges;

/// So many carriers within so long are a swarm. A patrol meets far fewer.
const SWARM: usize = 14;
const SWARM_WITHIN: Duration = Duration::from_secs(300);
/// Twice the time in which its backlog is promised to arrive.
const LASTS: Duration = Duration::from_secs(180);
/// A route that comes back sooner than this is the same route.
const OUTLASTS: Duration = Duration::from_secs(30);
/// A gap in the route starts no copies until it has lasted this long.
const MENDED_WITHIN: Duration = Duration::from_secs(10);
/// The first routes all lead through the few that the post has met. It meets the rest of its crowd in this time.
const ROUTES_SETTLE: Duration = Duration::from_secs(8);
/// A backlog starts this much later for each hop beyond the first.
const LATER_EACH_HOP: Duration = Duration::from_secs(5);
/// A source that knows what is missing begins by then, since a long way over fleeting links can take half a minute.
const FARTHEST_TURN: Duration = Duration::from_secs(35);
/// Every holder's turn has come by then, which is within the 60 s after which a path is promised to be used.
const LAST_TURN: Duration = Duration::from_secs(55);
/// A route that ends sooner may have left the last holders no time to send.
const SERVES_ALL_AFTER: Duration = Duration::from_secs(90);
/// A custodian that has flown out of earshot probably still has a route, and is given this long to use it.
const LEFT_TO_CUSTODIAN_FOR: Duration = Duration::from_secs(15);
/// With an inventory, little of what goes again has arrived, so to wait longer would cost more than to repeat it.
const LEFT_WITH_AN_INVENTORY_FOR: Duration = Duration::from_secs(3);
/// The answer to a query takes about so many times as long as usual.
pub const SLOWER_ANSWERS: u32 = 3;

#[derive(Clone, Copy)]
pub struct Rush {
    began_at: Instant,
    /// When the route was lost, while there is none.
    broken_at: Option<Instant>,
    is_in_a_swarm: bool,
}

#[derive(Default)]
pub struct Rushes {
    /// Each post that is in reach but for short gaps, whether or not its rush is on.
    by_post: BTreeMap<NodeId, Rush>,
    /// The last few carriers that came into reach, and when.
    newcomers: Vec<(NodeId, Instant)>,
    /// By post, when a rush began that was cut short, unless a route has served all holders since.
    unserved_since: BTreeMap<NodeId, Instant>,
}

/// What decides the turns of one flow's pieces.
#[derive(Debug, Default)]
pub struct RushPart {
    /// Their turn has come once, so they go on as soon as they can.
    under_way: Ranges,
    /// These are left to a custodian that is out of earshot, until that time.
    left: DatedRanges,
    /// What the post's [inventory](super::inventory) lists, if there is one at hand.
    pub listed: Option<Ranges>,
}

impl Rushes {
    pub fn note_newcomer(&mut self, carrier: NodeId, now: Instant) {
        self.newcomers.retain(|&(other, _)| other != carrier);
        self.newcomers.insert(0, (carrier, now));
        self.newcomers.truncate(SWARM);
    }

    pub fn is_in_a_swarm(&self, now: Instant) -> bool {
        self.newcomers.get(SWARM - 1).is_some_and(|&(_, at)| now - at < SWARM_WITHIN)
    }

    /// Returns whether a rush has begun.
    pub fn handle_routes(&mut self, reachable: &[NodeId], now: Instant) -> bool {
        self.by_post.retain(|post, rush| {
            let broken_at = rush.broken_at.unwrap_or(now);
            rush.broken_at = (!reachable.contains(post)).then_some(broken_at);
            let is_over = now - broken_at >= OUTLASTS;
            if is_over && broken_at - rush.began_at >= SERVES_ALL_AFTER {
                self.unserved_since.remove(post);
            } else if is_over && rush.is_in_a_swarm {
                self.unserved_since.entry(*post).or_insert(rush.began_at);
            }
            !is_over
        });
        let is_in_a_swarm = self.is_in_a_swarm(now);
        for &post in reachable {
            // Where routes are all brief, as on a carrier's rounds, a turn would never come.
            let is_in_a_swarm =
                is_in_a_swarm && self.unserved_since.get(&post).is_none_or(|&since| now - since < LASTS);
            self.by_post.entry(post).or_insert(Rush { began_at: now, broken_at: None, is_in_a_swarm });
        }
        self.by_post.values().any(|rush| rush.is_in_a_swarm && rush.began_at == now)
    }

    pub fn to(&self, post: NodeId, now: Instant) -> Option<Rush> {
        self.by_post.get(&post).copied().filter(|rush| rush.is_in_a_swarm && now < rush.began_at + LASTS)
    }

    /// Until when a post's task is not passed on from hub to hub, if that is still to come.
    pub fn left_to_issuer_until(&self, id: FlowId, now: Instant) -> Option<Instant> {
        Some(self.to(id.source, now)?.last_turn_at()).filter(|&until| id.class == Class::Task && now < until)
    }

    pub fn of(&self, id: FlowId, now: Instant) -> Option<Rush> {
        self.to(id.destination, now).filter(|_| id.class == Class::Reading)
    }
}

impl Rush {
    /// While there is no route, until when it is expected back.
    pub fn mended_by(self) -> Option<Instant> {
        Some(self.broken_at? + MENDED_WITHIN)
    }

    /// Until then only those that meet the post send it anything.
    pub fn first_turn_at(self) -> Instant {
        self.began_at + ROUTES_SETTLE
    }

    pub fn last_turn_at(self) -> Instant {
        self.began_at + LAST_TURN
    }
}

impl RushPart {
    pub fn under_way(&self) -> &Ranges {
        &self.under_way
    }

    pub fn note_under_way(&mut self, wanted: &Ranges, custody: &Ranges) {
        self.under_way = self.under_way.union(wanted).intersection(custody);
    }

    pub fn leave_to_custodian(&mut self, pieces: &Ranges, now: Instant) {
        if self.left.at <= now && !pieces.is_empty() {
            let span = if self.listed.is_some() { LEFT_WITH_AN_INVENTORY_FOR } else { LEFT_TO_CUSTODIAN_FOR };
            self.left = DatedRanges { pieces: Ranges::default(), at: now + span };
        }
        self.left.pieces.add(pieces);
    }

    /// Takes from `ready` what must wait at a node so many `hops` from the post, and returns when the first of that may go.
    /// No source counts on this node for the `spares`.
    pub fn hold_back(
        &self,
        rush: Rush,
        spares: Ranges,
        hops: u32,
        now: Instant,
        ready: &mut Ranges,
    ) -> Option<Instant> {
        let latest = if self.listed.is_some() { FARTHEST_TURN } else { LAST_TURN };
        let own_turn_at = rush.began_at + latest.min(LATER_EACH_HOP * hops.saturating_sub(1));
        let waits = [
            (spares.without(&self.under_way), rush.last_turn_at()),
            (self.left.pieces.clone(), self.left.at),
            (ready.without(&self.under_way), own_turn_at),
        ];
        let waiting = waits.into_iter().filter(|(pieces, until)| now < *until && !ready.extract(pieces).is_empty());
        waiting.map(|(_, until)| until).min()
    }
}
