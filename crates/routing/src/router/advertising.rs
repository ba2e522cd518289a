//! Keeping the gradients: hearing adverts, selecting routes, and telling the neighbours what has changed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role};
use smallvec::SmallVec;

use super::{Neighbour, Router};
use crate::cost;
use crate::gossip::{Advert, Distance, Gossip, MAX_ENTRIES, Serial};
use crate::gradient::{Candidate, Gradient};
use crate::table::Kind;

/// Only earlier releases count these down. A request follows routes, which do not loop, so it needs no limit.
const REFRESH_HOPS: u8 = u8::MAX;
/// Long enough for every advert that relied on a lost route to have been retracted.
const FORGET_AFTER: Duration = Duration::from_secs(120);

impl Router {
    pub(super) fn hear_adverts(&mut self, from: NodeId, link_cost: u32, adverts: Vec<Advert>, now: Instant) {
        for Advert { destination, role, distance } in adverts {
            if !self.speaks_for(destination)
                && let Some(gradient) = self.gradients.entry(destination, role, destination == from, now)
            {
                gradient.forget(from);
                gradient.candidates.push(Candidate { via: from, advertised: distance, link_cost });
                self.unsettled.insert(destination);
            }
        }
    }

    pub(super) fn hear_retractions(&mut self, from: NodeId, destinations: Vec<NodeId>) {
        for destination in destinations {
            if self.gradients.get_mut(destination).is_some_and(|gradient| gradient.forget(from)) {
                self.unsettled.insert(destination);
            }
        }
    }

    pub(super) fn hear_refresh(&mut self, from: NodeId, destination: NodeId, serial: Serial) {
        if self.speaks_for(destination) {
            if serial.is_after(self.serial) {
                self.serial = serial;
            }
        } else if let Some(gradient) = self.gradients.get_mut(destination) {
            gradient.refresh_owed.retain(|&mut (peer, _)| peer != from);
            gradient.refresh_owed.push((from, serial));
            let behind = |selected: &Candidate| serial.is_after(selected.advertised.serial) && selected.via != from;
            if let Some(selected) = gradient.selected.filter(behind)
                && gradient.should_request(selected.via, serial, is_in_rounds(&self.neighbours, selected.via), self.now)
            {
                self.request_serial(selected.via, destination, serial);
            }
        } else {
            return;
        }
        let is_sensor = self.is_sensor(destination);
        let Some(neighbour) = self.neighbours.get_mut(&from) else { return };
        if is_sensor {
            neighbour.gathering.insert(destination);
            neighbour.gather(self.now, neighbour.pace.pressing).bring_forward(&mut self.tell_at);
        } else {
            neighbour.stale.insert(destination);
            self.talkative.insert(from);
        }
    }

    fn request_serial(&mut self, peer: NodeId, destination: NodeId, serial: Serial) {
        let is_sensor = self.is_sensor(destination);
        let Some(neighbour) = self.neighbours.get_mut(&peer) else { return };
        if is_sensor {
            neighbour.lesser_refreshes.insert(destination, serial);
            neighbour.gather(self.now, neighbour.pace.pressing).bring_forward(&mut self.tell_at);
        } else {
            neighbour.refreshes.insert(destination, serial);
            self.talkative.insert(peer);
        }
    }

    fn is_sensor(&self, destination: NodeId) -> bool {
        self.gradients.get(destination).map_or(self.role, |gradient| gradient.role) == Role::Sensor
    }

    /// Wakes the neighbours whose news or lookups have waited long enough.
    fn end_waits(&mut self, now: Instant) {
        if self.tell_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        for (&peer, neighbour) in &mut self.neighbours {
            for at in [neighbour.gathers_until, neighbour.lookups_at].into_iter().flatten() {
                if at > now { at.bring_forward(&mut self.tell_at) } else { _ = self.talkative.insert(peer) }
            }
            if neighbour.gathers_until.is_some_and(|at| at <= now) {
                neighbour.release_gathered(now);
            }
        }
    }

    /// Selects routes anew where something has changed.
    pub fn settle(&mut self, now: Instant) {
        self.now = now;
        while let Some((_, destination)) = self.reviews.first().copied().filter(|(at, _)| *at <= now) {
            self.reviews.pop_first();
            self.unsettled.insert(destination);
        }
        self.end_waits(now);
        if self.unsettled.is_empty() {
            return;
        }
        let unsettled = std::mem::take(&mut self.unsettled);
        let mut kinds = [false; Kind::ALL.len()];
        for &destination in &unsettled {
            if let Some(kind) = self.select(destination, now) {
                kinds[kind as usize] = true;
            }
        }
        if !self.done_without.is_empty() && !self.knows_many_sensors() {
            self.reviews.extend(std::mem::take(&mut self.done_without).into_iter().map(|sensor| (now, sensor)));
        }
        for kind in Kind::ALL {
            // Hubs pass on only posts, so that their movement does not churn the tables of the islands they touch.
            if kinds[kind as usize] && (self.role == Role::Sensor || kind == Kind::Post) {
                self.choose_exports(kind, &unsettled);
            }
        }
        for destination in unsettled {
            let Some(gradient) = self.gradients.get_mut(destination) else { continue };
            let downhill: SmallVec<_> = gradient.ways().map(|one| one.via).collect();
            if gradient.downhill != downhill {
                gradient.downhill = downhill;
                self.changed.insert(destination);
            }
        }
        self.choose_nearest_post();
        self.report_those_behind(now);
        if now - self.tidied_at > FORGET_AFTER / 4 {
            self.tidied_at = now;
            self.gradients.retain(|one| !one.candidates.is_empty() || now - one.changed_at < FORGET_AFTER);
            self.done_without.retain(|&sensor| self.gradients.get(sensor).is_some());
        }
        self.review_lookups(now);
        self.end_waits(now);
    }

    fn knows_many_sensors(&self) -> bool {
        self.island().nth(Kind::Sensor.places()).is_some()
    }

    fn select(&mut self, destination: NodeId, now: Instant) -> Option<Kind> {
        // Where another sensor can take its place, a route to one is not worth a new serial.
        let is_replaceable = self.gradients.get(destination)?.role == Role::Sensor && self.knows_many_sensors();
        let gradient = self.gradients.get_mut(destination)?;
        let bar = |gradient: &Gradient| gradient.selected.map(|selected| cost::bar(selected.distance().cost));
        let (had_route, old_bar) = (gradient.selected.is_some(), bar(gradient));
        gradient.is_in_rounds = gradient.role == Role::Post
            && gradient.selected.is_some_and(|next| is_in_rounds(&self.neighbours, next.via));
        gradient.select(now);
        let has_new_bar = old_bar.zip(bar(gradient)).is_some_and(|(old, new)| old != new);
        let (has_route, kind) = (gradient.selected.is_some(), Kind::of(gradient.role));
        if is_replaceable && gradient.starved().is_some() {
            self.done_without.insert(destination);
        }
        let request =
            gradient.starved().filter(|_| !is_replaceable).or(gradient.stranded_request()).filter(|&(via, serial)| {
                gradient.should_request(via, serial, is_in_rounds(&self.neighbours, via), now)
            });
        self.reviews.extend(gradient.review_at(now).map(|at| (at, destination)));
        if let Some((via, serial)) = request {
            self.request_serial(via, destination, serial);
        }
        if has_route {
            self.discoveries.end(destination);
            if !had_route && self.role == Role::Post && kind == Kind::Post {
                // Posts seldom meet, so a partition has probably healed.
                self.discoveries.restart(now);
            }
        }
        let is_reported = self.trails.get(destination).is_some_and(|trail| trail.is_reported);
        if has_new_bar || (had_route && !has_route && !is_reported) {
            // A lookup may have been answered from this gradient.
            self.drop_trail(destination);
        }
        Some(kind)
    }

    fn choose_exports(&mut self, kind: Kind, unsettled: &BTreeSet<NodeId>) {
        let nearest = self.gradients.nearest(kind);
        if kind == Kind::Carrier {
            self.nearest_carrier = nearest.first().copied();
        }
        let is_full = self.gradients.is_full(kind);
        for (destination, gradient) in self.gradients.of_mut(kind) {
            let exported = nearest.contains(&destination);
            if exported != gradient.exported || (exported && unsettled.contains(&destination)) {
                gradient.exported = exported;
                let is_one_of_many = is_full && self.nearest_carrier != Some(destination);
                for (&peer, neighbour) in &mut self.neighbours {
                    let told = neighbour.told.get(&destination);
                    if !neighbour.hears_of(gradient) || !is_news(told, peer, destination, gradient) {
                        continue;
                    }
                    let (soonest, rest) = if can_wait(told, peer, destination, gradient, is_one_of_many) {
                        (self.pause.begin(self.now), neighbour.pace.lesser)
                    } else if kind == Kind::Post {
                        neighbour.stale.insert(destination);
                        self.talkative.insert(peer);
                        continue;
                    } else if kind == Kind::Sensor
                        && told.is_some()
                        && gradient.selected.is_some()
                        && gradient.refresh_owed.is_empty()
                    {
                        // The neighbour has become the next hop, so it has a route of its own.
                        (self.now, neighbour.pace.lesser)
                    } else {
                        (self.now, neighbour.pace.pressing)
                    };
                    neighbour.gathering.insert(destination);
                    neighbour.gather(soonest, rest).bring_forward(&mut self.tell_at);
                }
            }
            if let Some(selected) = gradient.selected.filter(|_| exported) {
                gradient.note_advertised(selected.distance());
            }
        }
    }

    /// The gossip that keeps the gradients, which should go ahead of all else.
    pub fn next_advice(&mut self, peer: NodeId) -> Option<Gossip> {
        let neighbour = self.neighbours.get_mut(&peer)?;
        if neighbour.told_stalled != self.stalled {
            neighbour.told_stalled.clone_from(&self.stalled);
            return Some(Gossip::Stalled(self.stalled.clone()));
        }
        if !neighbour.stale.is_empty() {
            neighbour.release_gathered(self.now);
        }
        let (is_narrow, hears_stand_in) = (neighbour.is_narrow(), neighbour.pace.tells_of_stand_in());
        let (mut adverts, retractions) = (Vec::new(), &mut neighbour.retractions);
        // Retractions that are waiting go first, or one could cancel a later advert.
        let most = if retractions.is_empty() { MAX_ENTRIES } else { 0 };
        while adverts.len() + retractions.len() < most
            && let Some(destination) = neighbour.stale.pop_first()
        {
            let told = neighbour.told.get(&destination);
            let advert = match self.gradients.get_mut(destination) {
                _ if destination == self.me || (Some(destination) == self.stand_in && hears_stand_in) => {
                    Some(Advert { destination, role: self.role, distance: Distance { serial: self.serial, cost: 0 } })
                }
                Some(gradient) if is_narrow && gradient.role == Role::Sensor => None,
                Some(gradient) if !is_news(told, peer, destination, gradient) => continue,
                Some(gradient) => {
                    let distance = distance_for(peer, destination, gradient);
                    let falls_short = |asked: Serial| distance.is_none_or(|distance| asked.is_after(distance.serial));
                    gradient.refresh_owed.retain(|&mut (owed, asked)| owed != peer || falls_short(asked));
                    distance.map(|distance| Advert { destination, role: gradient.role, distance })
                }
                None => None,
            };
            match advert {
                Some(advert) if told == Some(&advert.distance) => {}
                Some(advert) => {
                    neighbour.told.insert(destination, advert.distance);
                    adverts.push(advert);
                }
                None => retractions.extend(neighbour.told.remove(&destination).map(|_| destination)),
            }
        }
        if !adverts.is_empty() {
            Some(Gossip::Adverts(adverts))
        } else if !retractions.is_empty() {
            Some(Gossip::Retractions(std::mem::take(retractions)))
        } else {
            let (destination, serial) = neighbour.refreshes.pop_first()?;
            Some(Gossip::Refresh { destination, serial, hops_left: REFRESH_HOPS })
        }
    }
}

fn is_in_rounds(neighbours: &BTreeMap<NodeId, Neighbour>, peer: NodeId) -> bool {
    neighbours.get(&peer).is_some_and(|one| one.pace.is_modem)
}

/// Whether news may wait for more to share its frame. What a message may be waiting for, or be misled by, may not.
fn can_wait(told: Option<&Distance>, peer: NodeId, destination: NodeId, gradient: &Gradient, knows_many: bool) -> bool {
    match (told, distance_for(peer, destination, gradient)) {
        _ if !gradient.refresh_owed.is_empty() => false,
        // It has only lost its place among the nearest.
        (_, None) => gradient.role != Role::Post && gradient.selected.is_some_and(|next| next.via != peer),
        // Lookups go by whether anybody, or too many, lie beyond a neighbour. One more among many changes neither.
        (told, _) if gradient.role != Role::Post => told.is_some() || knows_many,
        (Some(told), Some(now)) => cost::half(now.cost) < told.cost && cost::half(told.cost) < now.cost,
        (None, Some(_)) => false,
    }
}

/// Whether a neighbour that was last `told` this is worth telling again.
fn is_news(told: Option<&Distance>, peer: NodeId, destination: NodeId, gradient: &Gradient) -> bool {
    match (told, distance_for(peer, destination, gradient)) {
        (Some(told), Some(distance)) => {
            let answers = |&(owed, asked): &(NodeId, Serial)| owed == peer && !asked.is_after(distance.serial);
            let is_owed = told.serial != distance.serial && gradient.refresh_owed.iter().any(answers);
            is_owed || told.cost.abs_diff(distance.cost) > cost::price(told.cost) / 4
        }
        (Some(_), None) => !(gradient.exported && gradient.is_mending()),
        (None, distance) => distance.is_some(),
    }
}

/// Nothing is advertised to the neighbour that it was learnt from, or to the destination itself.
fn distance_for(peer: NodeId, destination: NodeId, gradient: &Gradient) -> Option<Distance> {
    let selected = gradient.selected.filter(|one| gradient.exported && one.via != peer && destination != peer)?;
    Some(selected.distance())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refresh_is_answered_though_an_older_serial_was_still_untold() {
        let (post, asker) = (NodeId(1), NodeId(3));
        let mut router = Router::new(NodeId(2), Role::Sensor, 0);
        router.meet(post, Role::Post, 8000);
        router.meet(asker, Role::Drone, 8000);
        let advert = |serial, cost| {
            Gossip::Adverts(vec![Advert { destination: post, role: Role::Post, distance: Distance { serial, cost } }])
        };
        let mut reply_to = |from, gossip| {
            router.hear(from, gossip, Instant::ZERO);
            router.settle(Instant::ZERO);
            router.next_advice(asker)
        };
        let first = Serial::default();
        let (second, third) = (first.next(), first.next().next());
        reply_to(post, advert(first, 0));
        reply_to(post, advert(second, 0));
        reply_to(asker, Gossip::Refresh { destination: post, serial: third, hops_left: 9 });
        assert_eq!(reply_to(post, advert(third, 0)), Some(advert(third, 88)));
    }
}
