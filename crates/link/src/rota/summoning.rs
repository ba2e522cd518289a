//! Keeps awake the neighbours that this node needs.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

use super::summons::{Scope, Summons};
use super::{Errand, Rota, reach};
use crate::Outbound;

/// A summons that is passed on lasts for so many windows, and so many at most.
const SUMMONS_WINDOWS: u32 = 6;
const MOST_SUMMONS_WINDOWS: u32 = 16;
/// One for a neighbour lasts for half as long as the waking already has, from one window to so many.
const MOST_ERRAND_WINDOWS: u32 = 3;
/// The pause between searches of the whole mesh doubles, within these bounds, for as long as they go on being called for.
const SEARCHES_APART: [Duration; 2] = [Duration::from_secs(60), Duration::from_secs(960)];

impl Rota {
    /// Keeps awake the sleepers on the route to a node.
    pub fn summon_route(&mut self, destination: NodeId, now: Instant) {
        self.spread(Summons::new(Scope::Route(destination), now + self.window() * SUMMONS_WINDOWS), None, now);
    }

    /// The same, again and again for as long as the next hop is being sent to.
    pub fn hold_route(&mut self, destination: NodeId, now: Instant) {
        let since = self.held_route.filter(|(node, _)| *node == destination).map_or(now, |(_, since)| since);
        self.held_route = Some((destination, since));
        self.spread(Summons::new(Scope::Route(destination), now + self.lengthened(now - since)), None, now);
    }

    /// How long a summons lasts that is passed on. What has lasted will last, and each summons takes air from it.
    fn lengthened(&self, lasted: Duration) -> Duration {
        (lasted / 2).clamp(self.window() * SUMMONS_WINDOWS, self.window() * MOST_SUMMONS_WINDOWS)
    }

    /// Keeps awake all who are near, so that routes are found and mended as quickly as if nobody slept.
    pub fn summon_near(&mut self, now: Instant) {
        if self.is_kept() {
            let since = if now < self.unrest.end { self.unrest.start } else { now };
            let span = self.lengthened(now - since);
            self.unrest = since..now + span;
            self.obey(Summons::new(Scope::Near, now + span), None, now);
        }
    }

    /// The same, now and at the next waking, since news that comes late in a waking finds many asleep.
    pub(super) fn unsettle(&mut self, now: Instant) {
        self.is_unsettled = true;
        self.summon_near(now);
    }

    /// Stays awake for the next cast. The last has told the caster and its customers alike, so no summons need take the air.
    pub fn attend_casts(&mut self, now: Instant) {
        let until = now + self.window() * SUMMONS_WINDOWS;
        self.sleeper.iter_mut().for_each(|sleeper| sleeper.keep_company_until(until));
    }

    /// Has the mesh look for another, which has a post of its own and so does not look by itself.
    pub fn summon_search(&mut self, now: Instant) {
        if self.is_kept() && self.may_search_at <= now {
            let until = now + 2 * self.longest_period + self.window() * SUMMONS_WINDOWS;
            self.obey(Summons::new(Scope::Search, until), None, now);
        }
    }

    /// Keeps the peer of an errand awake. If it has stopped answering, others will be needed to find another way.
    pub(super) fn follow(&mut self, errand: Errand, now: Instant) {
        let (hours, window) = (self.hours_of(errand.peer), self.window());
        let is_missing = |asked_at| hours.map_or(now - asked_at > 4 * window, |it| it.is_missing(now, asked_at));
        if errand.asked_at.is_some_and(is_missing) {
            self.summon_near(now);
        }
        if let Some(hours) = hours.filter(|hours| hours.is_about_to_sleep(now))
            && self.may_reach(errand, now)
            && let Some(fellow) = self.fellows.get_mut(&errand.peer)
        {
            fellow.granted = fellow.granted.filter(|granted| granted.hops > 0);
            let span = (hours.phase(now) / 2).clamp(hours.window, hours.window * MOST_ERRAND_WINDOWS);
            fellow.summon(Summons::new(Scope::Neighbour, now + span), now);
        }
    }

    /// Keeps the next hop awake while more is coming. That keeps its own, and so on.
    pub(super) fn keep_way_open(&mut self, errands: &[Errand], source: &mut impl Outbound, now: Instant) {
        if let Some((node, _)) = self.held_route {
            let hop = source.next_hop(node);
            match errands.iter().find(|errand| Some(errand.peer) == hop) {
                Some(&errand) if self.reach(errand, now) <= now => self.hold_route(node, now),
                Some(&errand) => self.held_route = Some((node, self.reach(errand, now))),
                None => self.held_route = None,
            }
        }
        if let Some((supplier, _)) = self.supplier.filter(|(_, until)| now < *until)
            && let Some(peer) = self.relays_to.and_then(|node| source.next_hop(node)).filter(|hop| *hop != supplier)
        {
            self.follow(Errand { peer, asked_at: None }, now);
        }
    }

    pub(super) fn obey(&mut self, summons: Summons, from: Option<NodeId>, now: Instant) {
        self.sleeper.iter_mut().for_each(|sleeper| sleeper.keep_company_until(summons.until));
        if summons.scope == Scope::Search && self.may_search_at <= now {
            let is_in_vain = now - self.may_search_at < self.searches_apart;
            let [least, most] = SEARCHES_APART;
            self.searches_apart = if is_in_vain { most.min(2 * self.searches_apart) } else { least };
            self.may_search_at = now + self.searches_apart;
        }
        self.spread(summons, from, now);
    }

    fn spread(&mut self, summons: Summons, from: Option<NodeId>, now: Instant) {
        if let Some(hops) = summons.hops.checked_sub(1).filter(|_| self.is_kept()) {
            self.to_pass_on.push((Summons { hops, ..summons }, from));
            self.review_at = Some(now);
        }
    }

    pub(super) fn pass_on(&mut self, summons: Summons, from: Option<NodeId>, source: &mut impl Outbound, now: Instant) {
        let next_hop = if let Scope::Route(node) = summons.scope { source.next_hop(node) } else { None };
        for (&peer, fellow) in self.fellows.iter_mut().filter(|(peer, _)| self.met.contains_key(peer)) {
            match summons.scope {
                _ if Some(peer) == from => {}
                Scope::Route(_) if next_hop == Some(peer) && from.is_none() => {
                    // What set it off waits here for the next hop's window, and so does the summons.
                    let at = reach(fellow.hours.as_ref(), now, now, None);
                    fellow.summon(Summons { until: summons.until + (at - now), ..summons }, at);
                }
                Scope::Route(_) if next_hop == Some(peer) => fellow.summon(summons, now),
                Scope::Near if fellow.hours.is_some() => fellow.summon(summons, now),
                Scope::Search => fellow.summon(summons, now),
                _ => {}
            }
        }
    }
}
