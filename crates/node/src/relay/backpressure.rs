//! A relay whose way out is slower than its ways in asks its neighbours to hold what they have for it.
//!
//! The backlog then stays near its sources, where it can still take another path, and the relay's radio spends
//! its time sending. A radio shares its time evenly among senders, so a node that is taking in a backlog of readings
//! also has files held, down to the share that they would get on a single link.
//!
//! On a channel that a crowd shares, whatever moves further out silences the hops that are nearer to the post. There a
//! relay holds a neighbour as soon as it asks, and one that is held on every way asks nothing more.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId};
use embermesh_wire::{Offer, Purpose, Queue, Record};

use super::queries::Outgoing;
use super::runs::LEAST_RUN_BYTES;
use super::view::View;
use crate::common::Common;
use crate::flow::{Flow, flows_to};
use crate::neighbour::Neighbour;

const REVIEW_EVERY: Duration = Duration::from_millis(50);
const REVIEW_AFTER_BYTES: u64 = 8 << 10;
const LEAST_QUEUE_BYTES: u64 = 16 << 10;
const LEAST_FRESH_BYTES: u64 = 4 << 10;
/// Bytes of backlog for each byte of a file, and also how thinly a backlog may arrive and still count as a drain.
const BACKLOG_TO_FILES: u64 = 8;
/// A drain outlasts the pauses that holding it causes.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// Links whose costs differ by more are taken to be on different radios.
const SAME_RADIO_WITHIN: u32 = 3;
/// Holds begin when a queue is full, and end well below that so that they do not flap.
const RELEASE_BELOW_PERCENT: u64 = 60;
/// What a neighbour asks later did not merely cross its hold.
const HOLD_HEARD_WITHIN: Duration = Duration::from_secs(5);
/// A relay's own backlog takes turns with those behind it if it needs more airtime than this.
const OWN_GOES_FIRST_FOR: Duration = Duration::from_secs(10);
const MOST_HOLDS: usize = 1024;

/// How much to queue, as airtime on the next link. A file's queue must outlast the cuts of a flapping link.
fn queue_airtime(class: Class) -> Duration {
    if class == Class::Bulk { Duration::from_secs(12) } else { Duration::from_millis(600) }
}

/// Whether readings to or from this neighbour share their channel with a crowd.
fn is_contested(neighbour: &Neighbour, class: Class) -> bool {
    class == Class::Reading && neighbour.contenders > 0 && !neighbour.spare_air.is_uncontested()
}

/// What has lately come in that can be held.
#[derive(Default)]
struct Intake {
    bytes_since_review: u64,
    drains: Vec<Drain>,
}

/// A backlog that is arriving on one radio.
struct Drain {
    link_cost: u32,
    until: Instant,
    /// The bytes of backlog that must arrive before files have their next turn.
    owed_bytes: u64,
}

impl Drain {
    fn shares_radio(&self, link_cost: u32) -> bool {
        self.link_cost.max(link_cost) / SAME_RADIO_WITHIN <= self.link_cost.min(link_cost)
    }
}

impl Intake {
    fn note(&mut self, class: Class, bytes: u64, link_cost: u32, now: Instant) {
        self.drains.retain(|drain| drain.until > now);
        if class == Class::Reading && !self.drains.iter().any(|drain| drain.shares_radio(link_cost)) {
            self.drains.push(Drain { link_cost, until: now, owed_bytes: 0 });
        }
        let Some(drain) = self.drains.iter_mut().find(|drain| drain.shares_radio(link_cost)) else { return };
        if class == Class::Reading {
            let airtime = Duration::from_micros(bytes * u64::from(link_cost) / 1000);
            drain.until = (drain.until + airtime * BACKLOG_TO_FILES as u32).min(now + LONGEST_PAUSE);
            drain.owed_bytes = drain.owed_bytes.saturating_sub(bytes);
        } else {
            drain.owed_bytes += bytes * BACKLOG_TO_FILES;
        }
    }

    /// A review looks at every flow, so it waits for a little of the link's time to have been used.
    fn is_review_due(&mut self, bytes: u64, from: &Neighbour) -> bool {
        self.bytes_since_review += bytes;
        let is_due = self.bytes_since_review >= REVIEW_AFTER_BYTES.min(from.bytes_in(2 * REVIEW_EVERY));
        self.bytes_since_review *= u64::from(!is_due);
        is_due
    }

    fn files_must_yield(&self, link_cost: u32, now: Instant) -> bool {
        self.drains.iter().any(|drain| drain.shares_radio(link_cost) && drain.until > now && drain.owed_bytes > 0)
    }
}

/// The neighbours that this node has asked to hold back. It sees the node through a [`View`], and leaves records to send.
#[derive(Default)]
pub struct Holds {
    /// Who has been asked, and when.
    holding: BTreeMap<Queue, BTreeMap<NodeId, Instant>>,
    review_at: Option<Instant>,
    intake: Intake,
    orders: Outgoing,
}

impl Holds {
    pub fn poll_deadline(&self) -> Option<Instant> {
        self.review_at
    }

    pub fn handle_parting(&mut self, peer: NodeId) {
        self.holding.values_mut().for_each(|peers| _ = peers.remove(&peer));
    }

    pub fn take_orders(&mut self) -> Outgoing {
        std::mem::take(&mut self.orders)
    }

    pub(super) fn consider_holding(&mut self, view: &View, from: NodeId, queue: Queue, bytes: u64) {
        let now = view.now;
        let Some(neighbour) = view.neighbours.get(&from).filter(|_| !queue.class.is_urgent()) else { return };
        if !queue.is_fresh {
            self.intake.note(queue.class, bytes, neighbour.cost, now);
        }
        let review = self.intake.is_review_due(bytes, neighbour);
        let is_full = || self.holding.contains_key(&queue) || (review && view.queue_percent(queue) > 100);
        let must_hold = self.must_yield(view, from, queue.class) || (!view.is_never_held(from, queue) && is_full());
        if must_hold {
            self.hold(view, from, queue);
        }
    }

    /// Returns since when `peer` has been held.
    fn hold(&mut self, view: &View, peer: NodeId, queue: Queue) -> Instant {
        let (now, peers) = (view.now, self.holding.entry(queue).or_default());
        if let Some(&since) = peers.get(&peer) {
            return since;
        }
        peers.insert(peer, now);
        self.orders.push((peer, Record::Hold { queue, held: true }));
        self.review_at.get_or_insert(now + REVIEW_EVERY);
        now
    }

    /// Holds a neighbour that is about to add to a full queue, if both share the channel that it leaves by.
    /// Returns whether it has yet to hear that.
    pub(super) fn forestalls(&mut self, view: &View, from: NodeId, id: FlowId) -> bool {
        let queue = Queue::of(id, false);
        let must_hold = view.neighbours.get(&from).is_some_and(|one| is_contested(one, id.class))
            && view.onward(id.class, id.destination).is_some_and(|next| is_contested(next, id.class))
            && !view.is_never_held(from, queue)
            && (self.holding.contains_key(&queue) || view.queue_percent(queue) > 100);
        must_hold && view.now < self.hold(view, from, queue) + HOLD_HEARD_WITHIN
    }

    /// The same for an offer, unless it is so small that it may be of fresh readings.
    pub(super) fn forestalls_offer(&mut self, view: &View, from: NodeId, offer: &Offer) -> bool {
        offer.terms.purpose == Purpose::Forward
            && self.forestalls(view, from, offer.terms.flow)
            && u64::from(offer.bytes) > LEAST_RUN_BYTES
    }

    pub(super) fn handle_timeout(&mut self, view: &View) {
        if self.review_at.take_if(|at| *at <= view.now).is_none() {
            return;
        }
        let mut holding = std::mem::take(&mut self.holding);
        holding.retain(|&queue, peers| {
            if view.queue_percent(queue) < RELEASE_BELOW_PERCENT {
                for (peer, _) in
                    peers.extract_if(.., |&peer, _| !self.must_yield(view, peer, queue.class)).collect::<Vec<_>>()
                {
                    self.orders.push((peer, Record::Hold { queue, held: false }));
                }
            }
            !peers.is_empty()
        });
        self.review_at = (!holding.is_empty()).then(|| view.now + REVIEW_EVERY);
        self.holding = holding;
    }

    fn must_yield(&self, view: &View, peer: NodeId, class: Class) -> bool {
        let neighbour = view.neighbours.get(&peer).filter(|_| class == Class::Bulk);
        neighbour.is_some_and(|neighbour| self.intake.files_must_yield(neighbour.cost, view.now))
    }
}

pub(super) fn hear_hold(common: &mut Common, from: NodeId, queue: Queue, held: bool) {
    let Some(neighbour) = common.neighbours.get_mut(&from) else { return };
    if held && neighbour.holds.len() < MOST_HOLDS {
        neighbour.holds.insert(queue);
    } else {
        neighbour.holds.remove(&queue);
    }
    let lifting = common.router.route_for(queue.class, queue.destination).is_none();
    let flows = common.flows.range(flows_to(queue.destination));
    common.dirty.extend(flows.filter(|(id, _)| id.class == queue.class || lifting).map(|(&id, _)| id));
}

impl View<'_> {
    /// Whether every way onward holds a flow's backlog, on a shared channel.
    pub(super) fn is_held_on_a_shared_channel(&self, id: FlowId) -> bool {
        let holds = |next: &Neighbour| is_contested(next, id.class) && next.holds.contains(&Queue::of(id, false));
        self.onward(id.class, id.destination).is_some_and(holds)
            && self.router.downhill_of(id).iter().filter_map(|hop| self.neighbours.get(hop)).all(|one| holds(one))
    }

    /// Readings that come by a much slower radio than they leave by are not held, or they would be the last to drain, and
    /// then at the slow radio's pace. Nor are those that a [passing](super::passing) carrier would leave behind.
    fn is_never_held(&self, from: NodeId, Queue { destination, class, .. }: Queue) -> bool {
        let links = self.neighbours.get(&from).zip(self.onward(class, destination));
        let trickles_in = links.is_some_and(|(inward, onward)| inward.cost / SAME_RADIO_WITHIN > onward.cost);
        class == Class::Reading && (trickles_in || (self.is_passing() && self.talk.is_on_a_modem(from)))
    }

    fn onward(&self, class: Class, destination: NodeId) -> Option<&Neighbour> {
        let via = self.router.route_for(class, destination).map(|hop| hop.via).or(self.ways.uplink());
        let ends_here = self.flows.own_addresses().any(|own| own == destination);
        self.neighbours.get(&via.filter(|_| !ends_here)?).map(Box::as_ref)
    }

    /// How full the queue toward a destination is. With no way onward there is no queue, only storage.
    fn queue_percent(&self, Queue { destination, class, is_fresh }: Queue) -> u64 {
        let route = self.router.route_for(class, destination);
        let Some(next) = self.onward(class, destination) else { return 0 };
        // A service that takes nothing must not have the application's messages held.
        let is_stuck = |flow: &Flow| {
            flow.port().is_some()
                && flow.relay.exchanges.iter().any(|one| one.peer == next.node && !one.refusals.no_room().is_empty())
        };
        let flows = self.flows.range(flows_to(destination)).filter(|(id, flow)| id.class == class && !is_stuck(flow));
        let movable = |flow: &Flow| {
            let mut active = flow.active();
            if route.is_some_and(|hop| hop.via != destination) && flow.relay.rush.is_some() {
                // What waits for its turn is no queue.
                active = active.intersection(&flow.relay.still_wanted.union(&flow.relay.sole_copy));
            }
            active.without(&if route.is_some() { flow.blocked(self.now()) } else { flow.relay.spent.pieces.clone() })
        };
        // One of a crowd gets only a small part of its link's rate.
        let most =
            if is_contested(next, class) { 0 } else { next.bytes_in(queue_airtime(class) + 2 * next.round_trip) };
        if is_fresh {
            // Its own readings take turns with those of others, and must not shut them out.
            let others = flows.filter(|(id, _)| id.source != self.me);
            let queued: u64 =
                others.map(|(_, flow)| flow.bytes_of(&movable(flow).intersection(&flow.relay.fresh))).sum();
            return queued * 100 / most.max(LEAST_FRESH_BYTES);
        }
        let (mut own, mut others) = (0, 0);
        for (id, flow) in flows {
            let inflow = self.neighbours.get(&id.source).and_then(|source| source.inflow.as_ref());
            let awaited = inflow.map(|inflow| inflow.awaited(*id, self.now)).unwrap_or_default();
            *(if id.source == self.me { &mut own } else { &mut others }) +=
                flow.bytes_of(&movable(flow).without(&awaited));
        }
        let takes_turns = class == Class::Reading && own > next.bytes_in(OWN_GOES_FIRST_FOR);
        (others + if takes_turns { 0 } else { own }) * 100 / most.max(LEAST_QUEUE_BYTES)
    }
}
