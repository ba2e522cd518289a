//! A hub sends a *summary* of the urgent pieces and notices that it has seen to each hub and [depot](super::depots)
//! nearby, which then [lists](super::pages) what seems to be missing. That node answers with its own summary, unless it
//! has just sent one, and a hub adds the notices that the first lacks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Role};
use embermesh_wire::parcel::{Bloom, Contents, Key, Summary};
use embermesh_wire::{Notice, SharedNotice};

use super::partners::{Partner, Partners, way_to};
use super::{Order, depots};
use crate::neighbour::Neighbour;
use crate::relay::view::View;

const RENEW_AFTER: Duration = Duration::from_secs(100);
/// Nor is one renewed before a modem's free air would carry so many frames, since a relay passes on those of every hub.
const RENEW_AFTER_FRAMES: u32 = 10;
const LEAST_FREE: f32 = 0.005;
/// Long enough for the next summary to come first.
pub const STANDS_FOR: Duration = Duration::from_secs(135);
/// A summary is sent again sooner if the way has changed, since parcels follow the way that it took.
const SOONEST_AGAIN: Duration = Duration::from_secs(25);
/// One summary at a time among hubs, so that the next does not ask for the notices that the last is bringing.
const APART: Duration = Duration::from_millis(1500);
/// A hub that joins a gathering has better things to send at first, and a post for longer. Nor does one in a gathering
/// send a summary to a neighbour that it has messages on the way to.
const GATHERING_SETTLES: Duration = Duration::from_secs(30);
/// On a slow radio it takes as long as this much of a backlog.
const GATHERING_BRINGS_KB: u64 = 500;
/// The airtime of the notices that one summary may bring, which matters on slow radios.
const ALLOWANCE: Duration = Duration::from_millis(1500);
const LATEST_PIECES: u64 = 3;
const NOTICE_BYTES: u64 = 200;
const MOST_SEEN: usize = 4096;

/// How long a notice chases the copies of a piece from hub to hub, and so also toward its source.
pub fn chase_limit(class: Class) -> Duration {
    // A file's keepers may be across the fleet from its post, and one that the notice misses keeps megabytes all day.
    Duration::from_secs(if class == Class::Bulk { 7200 } else { 1500 })
}

#[derive(Default)]
pub struct Summaries {
    /// The urgent pieces that have been here lately, even if they are gone, and likewise their notices.
    seen: BTreeMap<Key, Instant>,
    notices_seen: BTreeMap<Key, Instant>,
    /// The notices that are still chasing copies of urgent pieces, and until when.
    chasing: BTreeMap<FlowId, (SharedNotice, Instant)>,
    /// When each hub or depot was last sent a summary, and through which neighbour. Where air is short, the time is later.
    sent: BTreeMap<NodeId, (Instant, NodeId)>,
    next_hub_at: Instant,
    look_at: Option<Instant>,
}

impl Summaries {
    pub fn note_seen(&mut self, key: Key, until: Instant) {
        if self.has_room() {
            self.seen.insert(key, until);
        }
    }

    fn has_room(&self) -> bool {
        self.seen.len() + self.notices_seen.len() < MOST_SEEN
    }

    pub fn forget_seen(&mut self, key: Key) {
        self.seen.remove(&key);
    }

    pub fn stop_chasing(&mut self, destination: NodeId) {
        self.chasing.retain(|id, _| id.destination != destination);
    }

    pub fn chase(&mut self, notice: &SharedNotice, until: Instant) {
        if self.has_room() && self.notices_seen.insert(Key::of_notice(&notice.0), until).is_none() {
            self.chasing.insert(notice.0.flow, (notice.clone(), until));
        }
    }

    pub fn forget_old(&mut self, now: Instant) {
        self.seen.retain(|_, until| *until > now);
        self.notices_seen.retain(|_, until| *until > now);
        self.chasing.retain(|_, (_, until)| *until > now);
        self.sent.retain(|_, (at, _)| now - *at < RENEW_AFTER);
    }

    /// Somebody new may be in reach.
    pub fn look_within(&mut self, view: &View, span: Duration) {
        if view.role != Role::Sensor {
            (view.now + span).bring_forward(&mut self.look_at);
        }
    }

    pub fn poll_deadline(&self) -> Option<Instant> {
        self.look_at
    }

    /// Sends a summary to each depot in reach that has not had one lately, and toward the nearest such hub.
    pub fn handle_timeout(&mut self, view: &View, partners: &Partners, orders: &mut VecDeque<Order>) {
        let now = view.now;
        if self.look_at.take_if(|at| *at <= now).is_none() || !view.scheme.sends_summaries(now) {
            return;
        }
        for (depot, via) in depots::in_reach(view, partners) {
            if self.sent.get(&depot).is_none_or(|&(at, _)| now - at >= RENEW_AFTER) {
                self.sent.insert(depot, (now, via));
                // A depot should list what this hub has had and let go, since the want list tells it to do the same.
                orders.push_back(Order::Send(way_to(view, depot, via), Contents::Summary(summarise(view, []))));
            }
        }
        let due = view.router.hubs().filter(|&(hub, hop)| self.is_due(view, hub, hop.via));
        let Some((hub, hop)) = due.min_by_key(|(_, hop)| hop.cost) else { return };
        if self.next_hub_at <= now {
            self.next_hub_at = now + APART;
            self.introduce(view, way_to(view, hub, hop.via), orders);
        }
        self.look_at = Some(self.next_hub_at);
    }

    pub fn answer(&mut self, view: &View, asker: &Partner, seen: &Bloom, orders: &mut VecDeque<Order>) {
        if view.role == Role::Sensor {
            let own = summarise(view, self.seen.keys().copied());
            return orders.push_back(Order::Send(asker.way(), Contents::Summary(own)));
        }
        let Some(link) = asker.first_link(view).filter(|_| asker.role != Role::Sensor) else { return };
        // Sensors pass on routes to only two carriers, so the asker may know of this hub and not be known to it.
        let is_unknown = view.router.hubs().all(|(hub, _)| hub != asker.node());
        // A hub that stays put starts no exchange, but what it lacks can come only from those that pass.
        if (is_unknown || !view.scheme.sends_summaries(view.now)) && self.is_due(view, asker.node(), link.node) {
            self.introduce(view, asker.way(), orders);
        }
        // Those of a gathering would all carry a notice the same way, so it goes only to one that has had a piece.
        let has_had = |notice: &Notice| {
            let last = notice.tally.arrived().last().unwrap_or(0);
            (last.saturating_sub(LATEST_PIECES)..=last).any(|seq| seen.has(Key::new(&notice.flow, seq)))
        };
        // On a modem a notice costs nearly as much as the copy that it would stop, so only its issuer is worth it.
        let is_wanted = |notice: &Notice| {
            notice.flow.destination != asker.node()
                && (notice.flow.source == asker.node() || !view.talk.is_on_a_modem(link.node))
                && !seen.has(Key::of_notice(notice))
                && (!view.scheme.is_gathered() || notice.flow.class == Class::Bulk || has_had(notice))
        };
        let wanted = self.chasing.values().filter(|(notice, _)| is_wanted(&notice.0));
        for (notice, until) in wanted.take((link.bytes_in(ALLOWANCE) / NOTICE_BYTES) as usize) {
            let chase_s = (*until - view.now).as_secs() as u16;
            orders.push_back(Order::Send(asker.way(), Contents::Notice { notice: notice.clone(), chase_s }));
        }
    }

    fn introduce(&mut self, view: &View, way: Vec<NodeId>, orders: &mut VecDeque<Order>) {
        let modem = view.talk.air_to(way[1]).filter(|air| air.is_modem);
        let pause = modem.map(|air| (air.frame * RENEW_AFTER_FRAMES).div_f32(air.free.max(LEAST_FREE)));
        let counts_from = view.now + pause.unwrap_or_default().saturating_sub(RENEW_AFTER);
        self.sent.insert(way[way.len() - 1], (counts_from, way[1]));
        // Over a modem a hub is sent only the notices of its own messages, and a carrier has few of those.
        let may_get_notices = view.role == Role::Post || !view.talk.is_on_a_modem(way[1]);
        let seen = self.seen.keys().chain(self.notices_seen.keys().filter(|_| may_get_notices));
        orders.push_back(Order::Introduce(way, summarise(view, seen.copied())));
    }

    fn is_due(&self, view: &View, hub: NodeId, via: NodeId) -> bool {
        let (now, Some(link)) = (view.now, view.neighbours.get(&via)) else { return false };
        let pause = |old: NodeId| match (old == via, via == hub) {
            (true, _) => RENEW_AFTER,
            (false, true) => Duration::ZERO,
            (false, false) => SOONEST_AGAIN,
        };
        let is_new_post =
            || view.role == Role::Post && view.neighbours.values().all(|one| now - one.met_at < RENEW_AFTER);
        let is_settled = |one: &Neighbour| {
            let settles = Duration::from_micros(u64::from(one.cost) * GATHERING_BRINGS_KB);
            now - one.met_at >= settles.clamp(GATHERING_SETTLES, RENEW_AFTER) && one.watchers == 0
        };
        (via == hub || link.role == Role::Sensor)
            && (!view.scheme.is_gathered() || (!is_new_post() && is_settled(link)))
            && self.sent.get(&hub).is_none_or(|&(at, old)| now - at >= pause(old))
    }
}

fn summarise(view: &View, gone: impl IntoIterator<Item = Key>) -> Summary {
    let urgent = view.flows.iter().filter(|(id, _)| id.class.is_urgent());
    let held = urgent.flat_map(|(id, flow)| flow.all().map(move |held| Key::new(id, held.seq))).take(MOST_SEEN);
    let keys: BTreeSet<Key> = gone.into_iter().chain(held).collect();
    Summary { role: view.role, card: None, seen: Bloom::of(keys.into_iter(), view.now.as_millis() as u8) }
}
