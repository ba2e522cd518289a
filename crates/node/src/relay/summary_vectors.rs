//! Hubs swap the tasks and notices that the other lacks, even when they can reach each other only through sensors.
//!
//! A hub sends a *summary vector* of what it has seen toward each hub and [depot](super::depots) nearby. That makes it
//! a [partner](super::partners) of that node, which [lists](super::pages) what seems to be missing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Role, wire_struct};
use embermesh_link::Lane;

use super::manifests::Cargo;
use super::parcels::{Contents, MOST_HOPS};
use super::partners::Card;
use super::summary::{Bloom, Key};
use crate::core::Core;
use crate::neighbour::Neighbour;
use crate::wire::{Notice, Record, SharedNotice};

const RENEW_AFTER: Duration = Duration::from_secs(100);
/// Long enough for the next summary vector to come first.
pub(super) const STANDS_FOR: Duration = Duration::from_secs(135);
/// A summary vector is sent again sooner if the way has changed, since parcels follow the way that it took.
const SOONEST_AGAIN: Duration = Duration::from_secs(25);
/// One summary vector at a time among hubs, so that the next does not ask for the notices that the last is bringing.
const APART: Duration = Duration::from_millis(1500);
/// A hub that joins a gathering has better things to send at first, and a post for longer. Nor does one in a gathering
/// make a summary vector of a neighbour that it has messages on the way to.
const GATHERING_SETTLES: Duration = Duration::from_secs(30);
/// The airtime of the notices that one summary vector may bring, which matters on slow radios.
const ALLOWANCE: Duration = Duration::from_millis(1500);
const LATEST_PIECES: u64 = 3;
const NOTICE_BYTES: u64 = 200;
const MOST_SEEN: usize = 4096;

/// How long a notice chases the copies of a piece from hub to hub, and so also toward its source.
pub(super) fn chase_limit(class: Class) -> Duration {
    // A file's keepers may be across the fleet from its post, and one that the notice misses keeps megabytes all day.
    Duration::from_secs(if class == Class::Bulk { 7200 } else { 1500 })
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SummaryVector {
    to: NodeId,
    /// The nodes that it has passed, starting with the hub that made it.
    way: Vec<NodeId>,
    role: Role,
    /// A depot has no use for one.
    card: Option<Card>,
    seen: Bloom,
}
wire_struct!(SummaryVector { to, way, role, card, seen });

/// A summary vector that has arrived. It stands for a while, so that a task which turns up later follows at once.
pub(super) struct Standing {
    pub seen: Bloom,
    pub until: Instant,
}

#[derive(Default)]
pub struct Summaries {
    /// The urgent pieces and notices that have been here lately, even if they are gone.
    seen: BTreeMap<Key, Instant>,
    /// The notices that are still chasing copies of urgent pieces, and until when.
    chasing: BTreeMap<FlowId, (SharedNotice, Instant)>,
    /// When each hub or depot was last sent a summary vector, and through which neighbour.
    sent: BTreeMap<NodeId, (Instant, NodeId)>,
    last_sent: Option<Instant>,
    pub(super) next_at: Option<Instant>,
}

impl Summaries {
    /// Returns whether it is new.
    pub fn note_seen(&mut self, key: Key, until: Instant) -> bool {
        self.seen.len() < MOST_SEEN && self.seen.insert(key, until).is_none()
    }

    pub fn chase(&mut self, notice: &SharedNotice, until: Instant) {
        if self.note_seen(Key::of_notice(&notice.0), until) {
            self.chasing.insert(notice.0.flow, (notice.clone(), until));
        }
    }

    pub fn forget_old(&mut self, now: Instant) {
        self.seen.retain(|_, until| *until > now);
        self.chasing.retain(|_, (_, until)| *until > now);
        self.sent.retain(|_, (at, _)| now - *at < RENEW_AFTER);
    }
}

impl Core {
    /// Sends a summary vector to each depot in reach that has not had one lately, and toward the nearest such hub.
    pub fn send_summary(&mut self) {
        let now = self.now();
        if self.role == Role::Sensor || !self.scheme.sends_summaries(now) {
            return;
        }
        for (depot, via) in self.depots_in_reach().collect::<Vec<_>>() {
            if self.relay.summaries.sent.get(&depot).is_none_or(|&(at, _)| now - at >= RENEW_AFTER) {
                self.summary_toward(depot, via, None);
            }
        }
        let is_new_post = self.role == Role::Post && self.neighbours.values().all(|one| now - one.met_at < RENEW_AFTER);
        let summaries = &mut self.relay.summaries;
        let is_due = |hub: NodeId, via: NodeId| {
            let is_first_hub = via == hub || self.neighbours.get(&via).is_some_and(|one| one.role == Role::Sensor);
            let pause = |old: NodeId| match (old == via, via == hub) {
                (true, _) => RENEW_AFTER,
                (false, true) => Duration::ZERO,
                (false, false) => SOONEST_AGAIN,
            };
            let is_settled = |one: &Neighbour| now - one.met_at >= GATHERING_SETTLES && one.watchers == 0;
            let may_ask = !self.scheme.is_gathered()
                || (!is_new_post && self.neighbours.get(&via).is_some_and(|one| is_settled(one)));
            is_first_hub && may_ask && summaries.sent.get(&hub).is_none_or(|&(at, old)| now - at >= pause(old))
        };
        let due = self.router.hubs().filter(|&(hub, hop)| is_due(hub, hop.via));
        let Some((to, hop)) = due.min_by_key(|(_, hop)| hop.cost) else { return };
        let allowed_at = summaries.last_sent.map_or(now, |last| last + APART);
        if allowed_at > now {
            summaries.next_at = Some(allowed_at);
            return;
        }
        (summaries.last_sent, summaries.next_at) = (Some(now), Some(now + APART));
        let card = self.card_for(Role::Post);
        self.summary_toward(to, hop.via, Some(card));
    }

    pub(super) fn summary_within(&mut self, span: Duration) {
        (self.now() + span).bring_forward(&mut self.relay.summaries.next_at);
    }

    /// The first hub that a summary vector reaches takes it, since that hub has its own exchanges with the rest.
    pub(super) fn hear_summary(&mut self, from: NodeId, mut summary: SummaryVector) -> Option<()> {
        summary.way.push(from);
        if summary.way.len() > MOST_HOPS || summary.way.contains(&self.me) || summary.role == Role::Sensor {
            return None;
        }
        if self.role == Role::Sensor && summary.to != self.me {
            self.tell(self.router.route(summary.to)?.via, Lane::Normal, Record::SummaryVector(summary));
            return Some(());
        }
        let (sender, way_back) = (summary.way[0], summary.way.into_iter().chain([self.me]).rev().collect::<Vec<_>>());
        if let Some(card) = summary.card {
            self.hear_card(way_back.clone(), summary.role, card);
        }
        self.let_stand(way_back, summary.role, summary.seen)?;
        match self.role {
            Role::Sensor => self.send_parcel(sender, Contents::Stock(self.summarise(true))),
            _ => self.grant_notices(sender, self.neighbours.get(&from)?.bytes_in(ALLOWANCE)),
        }
    }

    /// The node at the end of `way` wants whatever is urgent and not in `seen`.
    pub(super) fn let_stand(&mut self, way: Vec<NodeId>, role: Role, seen: Bloom) -> Option<()> {
        let (sender, until) = (*way.last()?, self.now() + STANDS_FOR);
        self.partner_at(way, role)?.summary = Some(Standing { seen, until });
        self.relay.swaps[Cargo::Urgent as usize].forget_offers(sender);
        self.review_swaps(Cargo::Urgent);
        Some(())
    }

    fn summary_toward(&mut self, to: NodeId, via: NodeId, card: Option<Card>) {
        self.relay.summaries.sent.insert(to, (self.clock.now(), via));
        // A depot should list what this hub has had and let go, since the want list tells it to do the same.
        let seen = self.summarise(card.is_some());
        let summary = SummaryVector { to, way: Vec::new(), role: self.role, card, seen };
        self.tell(via, Lane::Normal, Record::SummaryVector(summary));
    }

    fn summarise(&self, with_gone: bool) -> Bloom {
        let urgent = self.flows.iter().filter(|(id, _)| id.class.is_urgent());
        let held = urgent.flat_map(|(id, flow)| flow.all().map(move |held| Key::new(id, held.seq))).take(MOST_SEEN);
        let keys: BTreeSet<Key> = self.relay.summaries.seen.keys().copied().filter(|_| with_gone).chain(held).collect();
        Bloom::of(keys.into_iter(), self.now().as_millis() as u8)
    }

    fn grant_notices(&mut self, sender: NodeId, most_bytes: u64) -> Option<()> {
        let (now, standing) = (self.now(), self.relay.partners.get(&sender)?.summary.as_ref()?);
        let chasing = self.relay.summaries.chasing.values();
        let lacked = chasing
            .filter(|(notice, _)| notice.0.flow.destination != sender && !standing.seen.has(Key::of_notice(&notice.0)));
        // Those of a gathering would all carry a notice the same way, so it goes only to one that has had a piece.
        let has_had = |notice: &Notice| {
            let last = notice.tally.arrived().last().unwrap_or(0);
            (last.saturating_sub(LATEST_PIECES)..=last).any(|seq| standing.seen.has(Key::new(&notice.flow, seq)))
        };
        let parcels: Vec<Contents> = lacked
            .filter(|(notice, _)| {
                !self.scheme.is_gathered() || notice.0.flow.class == Class::Bulk || has_had(&notice.0)
            })
            .take((most_bytes / NOTICE_BYTES) as usize)
            .map(|(notice, until)| Contents::Notice {
                notice: notice.clone(),
                chase_s: (*until - now).as_secs() as u16,
            })
            .collect();
        parcels.into_iter().try_for_each(|contents| self.send_parcel(sender, contents))
    }
}
