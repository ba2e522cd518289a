//! Joins the [rota](crate::rota) to the radios.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};
use embermesh_hop::timing::LAG;

use super::{Link, Place};
use crate::rota::{Errand, reach};
use crate::wire::REVEILLE;
use crate::{Event, Lane, Outbound, Transmit};

impl Link {
    /// Lets this node sleep, with a waking in each `period`. That is kept within [`WAKE_EVERY`](crate::WAKE_EVERY).
    pub fn allow_sleep(&mut self, period: Duration, now: Instant) {
        self.rota.allow_sleep(period, now);
    }

    /// The shortest waking that its radios allow. With a period that is no longer, it never sleeps.
    pub fn shortest_waking(&self) -> Duration {
        self.rota.window()
    }

    /// Until when the link needs neither its radios nor [`Self::handle_timeout`]. Drain [`Self::poll_transmit`] first.
    pub fn poll_sleep(&self, now: Instant) -> Option<Instant> {
        let by = now + self.rota.window() / 2;
        let is_engaged = || self.modems.iter().any(|modem| modem.is_engaged(by, self.can_pay(modem.radio, by)));
        (self.rota.is_off_duty(now) && !is_engaged()).then(|| self.rota.sleep_until(&self.errands(now), now))?
    }

    /// The longest period of this node and those that it has met. While it is `None`, the calls below do nothing.
    pub fn longest_sleep(&self) -> Option<Duration> {
        self.rota.is_kept().then_some(self.rota.longest_period)
    }

    /// When a peer that sleeps next listens.
    pub fn listens_at(&self, peer: NodeId, now: Instant) -> Instant {
        reach(self.rota.hours_of(peer).as_ref(), now, now, None)
    }

    /// Keeps awake for a few seconds the sleepers on the route to a node.
    pub fn summon_route(&mut self, destination: NodeId, now: Instant) {
        self.rota.summon_route(destination, now);
    }

    /// The same, until a backlog for that node has left.
    pub fn hold_route(&mut self, destination: NodeId, now: Instant) {
        self.rota.hold_route(destination, now);
    }

    /// Keeps awake for a few seconds all sleepers within a few hops.
    pub fn summon_near(&mut self, now: Instant) {
        self.rota.summon_near(now);
    }

    /// Has all sleepers listen for a whole period, in case a mesh with another rota time has come into earshot.
    pub fn summon_search(&mut self, now: Instant) {
        self.rota.summon_search(now);
    }

    /// Says that a message has come to be passed on. The next few wakings wait as long for others.
    pub fn relayed(&mut self, destination: NodeId, now: Instant) {
        self.rota.relayed(destination, now);
    }

    /// What is to be done now, or so soon that it is not worth a period's wait.
    fn errands(&self, now: Instant) -> Vec<Errand> {
        let by = now + self.rota.window() / 2;
        let mut errands: Vec<_> = self.ip.errands(by).collect();
        errands.sort_unstable();
        errands.extend(self.modems.iter().flat_map(|modem| modem.errands_by(by, self.can_pay(modem.radio, by))));
        errands
    }

    /// By lane.
    fn can_pay(&self, radio: usize, by: Instant) -> [bool; 2] {
        self.allowed(radio).map(|at| at <= by)
    }

    /// Follows any datagram that a radio has been given.
    pub(super) fn hear_for_rota(&mut self, radio: usize, datagram: &mut [u8]) {
        let (speaker, delay) = match self.places.get(radio) {
            Some(Place::Ip(_)) => (self.ip.speaker.take(), Duration::ZERO),
            Some(&Place::Modem(place)) => (self.modems[place].speaker.take(), LAG / 2),
            None => return,
        };
        self.last_speaker = speaker;
        if datagram.first() == Some(&REVEILLE)
            && let Some(hearing) = self.rota.hear(radio, datagram, delay, self.now)
        {
            match self.places[radio] {
                Place::Ip(place) if hearing.calls_for_beacon => self.ip.beacon_soon(place),
                Place::Ip(_) => {}
                Place::Modem(place) => self.modems[place].follow_reveille(&hearing),
            }
            self.post_hours(hearing.from);
            let round_trip = self.link_report(hearing.from).map(|link| link.round_trip).filter(|it| !it.is_zero());
            round_trip.into_iter().for_each(|round_trip| self.rota.time(hearing.from, round_trip));
        } else if let Some(peer) = speaker.filter(|&peer| self.rota.hours_of(peer).is_some()) {
            self.rota.heard(peer, self.now);
            self.post_hours(peer);
        } else if datagram.first() != Some(&REVEILLE) && speaker.is_none_or(|peer| self.rota.is_stranger(peer)) {
            self.rota.heard_stranger(radio, self.now);
        }
    }

    pub(super) fn tell_rota(&mut self, event: &Event) {
        match *event {
            Event::Up { peer, min_round_trip, .. } => self.rota.meet(peer, min_round_trip, self.now),
            Event::Down { peer } => self.rota.part(peer, self.now),
            _ => {}
        }
    }

    pub(super) fn compose_reveille(&mut self, source: &mut impl Outbound, out: &mut Vec<u8>) -> Option<Transmit> {
        let now = self.rota.is_kept().then_some(self.now)?;
        if self.rota.review_at().is_some_and(|at| at <= now) {
            self.rota.review(&self.errands(now), source, now);
        }
        self.ip.set_own_hours(self.rota.beacon_hours(), now);
        for place in 0..self.modems.len() {
            let radio = self.modems[place].radio;
            let is_due = self.reveille_due(radio).is_some_and(|at| at <= now);
            self.modems[place].set_own_hours(self.rota.beacon_hours(), now);
            self.modems[place].contend_for_reveille(is_due);
            self.rota.set_rivals(radio, self.modems[place].rival_sleepers());
        }
        let radio = (0..self.places.len()).find(|&radio| self.reveille_at(radio).is_some_and(|at| at <= now))?;
        *out = self.rota.write(radio, now);
        match self.places[radio] {
            Place::Ip(place) => self.ip.sent_cast(place, out.len()),
            Place::Modem(place) => self.modems[place].handle_reveille_sent(out.len()),
        }
        Some(Transmit { radio, to: None })
    }

    pub(super) fn rota_deadline(&self) -> Option<Instant> {
        let reveilles = (0..self.places.len()).filter_map(|radio| self.reveille_at(radio));
        self.rota.is_kept().then(|| reveilles.chain(self.rota.review_at()).min())?
    }

    fn reveille_due(&self, radio: usize) -> Option<Instant> {
        Some(self.rota.reveille_due(radio)?.max(self.allowed(radio)[Lane::Urgent as usize]))
    }

    fn reveille_at(&self, radio: usize) -> Option<Instant> {
        Some(self.reveille_due(radio)?.max(match self.places[radio] {
            Place::Ip(place) => self.ip.reveille_gate(place),
            Place::Modem(place) => self.modems[place].open_for_reveille(),
        }))
    }

    fn post_hours(&mut self, peer: NodeId) {
        let hours = self.rota.hours_of(peer);
        self.ip.set_hours(peer, hours);
        self.modems.iter_mut().for_each(|modem| modem.set_hours_of(peer, hours));
    }
}
