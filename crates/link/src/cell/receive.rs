//! One datagram in.

use std::net::SocketAddr;

use embermesh_bundle::{Instant, NodeId, Role, Wire};
use embermesh_hop::child::{self, Child};
use embermesh_hop::timing::NEVER;
use embermesh_hop::wire::{ANSWERS_SPREAD, CUT_OFF, Call, FrameHead, Handle, Hold, JOIN, Join};
use embermesh_trust::Certificate;

use super::Cell;
use super::parent::ROUND;
use crate::ip::FEW;
use crate::wire::CAST;
use crate::{Event, Lane, MAX_PEERS};

/// In thousandths of the time. Cells that cannot all hear each other lose most of what they send beyond this load.
const FULL: u32 = 600;
/// Of the joins and reveilles of a crowd that has yet to count itself, as few as one in three get through.
pub const COLLIDED_IN_A_RUSH: u32 = 2;
const IGNORED_KNOCKS: u8 = 2;
/// A hub that answers a beacon allows for so many others that it cannot hear.
const HIDDEN_HUBS: u32 = 3;
/// While a hub is being joined, the sensors around it leave it the air for so many frames after each step. Those who cannot hear
/// it would drown its calls, and with them the routes that they are waiting for.
const JOINS_STEP: u32 = 14;
/// Around a hub of few children, nobody who is out of its reach hears so many of them. Second disks then come first.
const MANY_JOINERS: usize = 4;

impl Cell {
    /// Takes any bytes at all.
    pub(super) fn receive(&mut self, from: SocketAddr, datagram: &mut [u8]) {
        let (now, bytes) = (self.station.now, datagram.len());
        let airtime = self.station.timing.airtime(bytes.min(self.spec.mtu));
        self.station.count_busy(now, airtime);
        if datagram.first() == Some(&CAST) && self.avoids_casts() {
            self.station.rush_heard_at = Some(now);
            return self.station.floor.hear_aside(now, airtime);
        }
        self.station.floor.hear(now, airtime);
        if self.station.timing.is_erratic() {
            // The neighbours' modems may hold more, which will fill any shorter rest.
            self.station.floor.rest(now, Instant::ZERO, airtime / 2);
        }
        self.end_silence();
        if let Some((left_at, delay)) = self.station.notice_delay(airtime) {
            self.parent.handle_delay(delay);
            self.children.values_mut().for_each(|child| child.handle_delay(left_at, delay));
        }
        if let Some(head) = FrameHead::parse(datagram) {
            // Another cell's frames would not slow down for this node's silence.
            let is_own =
                head.to == self.station.handle || self.children.values().any(|it| it.parents_handle() == head.to);
            (is_own && !head.is_in_turn).then(|| self.station.fear_collisions(1));
            self.hear_frame(head, datagram);
        } else if datagram.first() == Some(&JOIN) {
            let join = self.station.join_seal.open(datagram).and_then(|body| Join::from_bytes(body).ok());
            join.into_iter().for_each(|join| _ = self.hear_join(from, &join));
        } else if let Some(body) = self.neighbours.strangers.open_call(now, from, &self.station.call_seal, datagram) {
            Call::from_bytes(body).into_iter().for_each(|call| _ = self.hear_call(from, &call, bytes));
        }
    }

    fn hear_frame(&mut self, head: FrameHead, frame: &[u8]) {
        let is_for_me = head.to == self.station.handle;
        if is_for_me && self.follow_sides(head, frame).is_none() {
            return;
        }
        let Some(arrival) = is_for_me.then(|| self.parent.handle_frame(head, frame, &mut self.station)).flatten()
        else {
            if is_for_me && self.parent.has_child(head.from) {
                // It is late or repeated. Its hold is over, and it is no sign of another cell.
                return self.hear_sign_of_life(head.from);
            }
            let is_known = self.children.values().any(|child| child.parents_handle() == head.to)
                || self.neighbours.all.values().any(|it| it.handle == Some(head.from));
            if !self.neighbours.frames.believes([head.from, head.to], frame[0], is_known) {
                return;
            }
            self.speaker = self.sleepers.with_handle(head.from);
            self.hear_sign_of_life(head.from);
            self.greet(head.from);
            head.is_in_turn.then(|| self.neighbours.hear_turn(head.to, &self.station));
            return self.overhear(head.to, head.hold, head.is_in_turn);
        };
        let peer = arrival.from;
        self.neighbours.all.entry(peer).and_modify(|neighbour| neighbour.heard_at = self.station.now);
        self.speaker = Some(peer);
        if let Some((certificate, dialect, opened_at)) = arrival.begins {
            self.children.remove(&peer);
            self.begin_meeting(certificate, dialect, opened_at);
        }
        arrival.records.into_iter().for_each(|(lane, bytes)| self.deliver(peer, lane, bytes));
        arrival.ends.then(|| self.end_meeting(peer));
    }

    /// A relay that is too busy to answer is not dead, though only its frames to others show that.
    fn hear_sign_of_life(&mut self, from: Handle) {
        let parents = self.children.values_mut().filter(|child| child.parents_handle() == from);
        let failing = parents.map(|child| &mut child.vigil).filter(|vigil| vigil.failures > 0);
        failing.for_each(|vigil| vigil.hear(self.station.now));
        self.parent.hear_sign_of_life(from, self.station.now);
    }

    /// Keeps out of the round that a datagram for another parent is in, or leaves room for its answer. A round may end early.
    fn overhear(&mut self, to: Handle, hold: Hold, is_in_turn: bool) {
        let now = self.station.now;
        self.station.hear_round(self.station.end_of(hold) - now);
        if !self.children.values().any(|child| child.parents_handle() == to) {
            self.station.rival_heard_at = Some(now);
        }
        let (until, timing) = (self.station.end_of(hold), self.station.timing);
        let is_news = self.overheard.is_none_or(|(caller, until)| caller != to || until <= now);
        let is_early = until + 2 * timing.hold_step() + timing.guard() < self.station.floor.held_until(to);
        match is_in_turn && hold < Hold::MAX && (is_news || is_early) {
            _ if self.is_above(to) => {}
            true => {
                self.station.floor.amend(to, now, until);
                self.overheard.take_if(|(caller, _)| *caller == to);
            }
            false if is_news => self.station.floor.reserve(to, now, until),
            false => {}
        }
    }

    /// A hub does not wait for the rounds of its own relays while it lends them turns. Only its calls can drain them.
    fn is_above(&self, caller: Handle) -> bool {
        self.station.role != Role::Sensor
            && self.station.floor.was_contended(self.station.now)
            && self.parent.books_for(caller)
    }

    fn hear_join(&mut self, from: SocketAddr, join: &Join) -> Option<()> {
        let (now, me, node) = (self.station.now, self.station.own.party, join.from.node);
        self.speaker = Some(node);
        (!join.is_in_turn).then(|| self.station.fear_collisions(COLLIDED_IN_A_RUSH));
        if join.is_search() {
            // Four slots are drawn among for each of the crowd, and for this node.
            let crowd = if self.station.role == Role::Sensor { self.crowd().min(ANSWERS_SPREAD / 4 - 2) } else { 0 };
            self.beacons.answer(crowd, &mut self.station);
            return None;
        } else if join.to != me.node {
            let to = self.station.handle_of(join.to);
            if self.identity.credentials.known(join.to).is_some_and(|it| matches!(it.role, Role::Post | Role::Truck)) {
                self.neighbours.sought = Some((to, now));
            }
            join.is_in_turn.then(|| self.neighbours.hear_turn(to, &self.station));
            self.overhear(to, join.hold, join.is_in_turn);
            // A joiner sends no beacons, and may not know of another post than the one that does not hear it.
            if self.station.role == Role::Post && join.failures == IGNORED_KNOCKS && self.crowd() <= FEW {
                self.answer_with_beacon();
            }
            if self.neighbours.sought == Some((to, now)) {
                if self.neighbours.joiners.len() < MANY_JOINERS {
                    self.neighbours.joiners.insert(node);
                } else if now < self.neighbours.expects_route_until {
                    self.station.give_way(self.station.timing.frame() * JOINS_STEP);
                }
            }
            // A join takes several steps, each of which needs a gap.
            self.station.backlog_heard_at = Some(now);
            return None;
        }
        self.neighbours.admit(me, (join.from, join.role), from, self.assumed_interval(), now)?;
        if self.is_better_elsewhere(node) {
            self.turned_away = Some(node);
            return None;
        }
        if self.children.get(&node).is_some_and(|child| !child.is_met()) {
            self.outranks(node, join.role).then(|| self.children.remove(&node))?;
        }
        join.certificate.iter().for_each(|bytes| self.neighbours.hear_certificate(node, bytes, &self.identity));
        let certificate = self.neighbours.certificate(node, &self.identity).cloned();
        let earn = self.channel.time_to_earn(self.station.timing.frame());
        self.parent.handle_join(join, certificate, earn, &mut self.station);
        Some(())
    }

    fn hear_call(&mut self, from: SocketAddr, call: &Call, bytes: usize) -> Option<()> {
        let (now, me, node) = (self.station.now, self.station.own.party, call.from.node);
        let has_restarted = self.neighbours.all.get(&node).is_some_and(|it| it.party != call.from);
        self.neighbours.admit(me, (call.from, call.role), from, self.assumed_interval(), now)?;
        self.neighbours.hear_call(call, bytes, &self.station).then_some(())?;
        if call.depth != CUT_OFF && self.depth != CUT_OFF {
            // Those who have routes seldom beacon, so they can be long in hearing each other.
            self.neighbours.all.entry(node).and_modify(|it| it.arrived_at = Instant::ZERO);
            self.neighbours.residents.extend((self.neighbours.residents.len() < MAX_PEERS).then_some(node));
        }
        self.speaker = Some(node);
        call.certificate.iter().for_each(|bytes| self.neighbours.hear_certificate(node, bytes, &self.identity));
        if !self.is_above(self.station.handle_of(node)) {
            self.keep_out_of_round(call);
        }
        self.station.follow_plan(call.terms);
        self.station.hear_round(call.round(&self.station.timing));
        if matches!(call.role, Role::Post | Role::Truck) && call.welcomes.len() > 1 && call.terms.crowd.get() > FEW {
            self.station.give_way(self.station.timing.frame() * JOINS_STEP);
        }
        if !call.welcomes.is_empty() {
            self.station.backlog_heard_at = Some(now);
        }
        // Lent rounds cannot give way. Any other parent that takes bookings says when its next call will come.
        let is_lent = call.terms.books && call.terms.gap.get() == 0 && call.entries.iter().any(|it| it.turn.is_some());
        let is_full = self.neighbours.all.len() > FEW as usize && self.station.floor.load(now) > FULL;
        self.station.crowded_at = (is_lent || is_full).then_some(now).or(self.station.crowded_at);
        if !call.entries.is_empty() && !self.children.contains_key(&node) {
            self.station.rival_heard_at = Some(now);
        }
        self.parent.vigil_mut(node).into_iter().for_each(|vigil| vigil.hear(now));
        // A child that has restarted ignores its turns, and is not silent. The meeting stands meanwhile, in case of a replay.
        if has_restarted && self.parent.vigil(node).is_some() && !self.parent.is_joining(node) {
            let certificate = self.neighbours.certificate(node, &self.identity).map(Wire::to_bytes);
            self.parent.invite(node, certificate.as_deref(), &self.station);
        }
        call.beacon.is_some().then(|| self.hear_beacon(call));
        self.heed_carrier(call);
        let is_invited = call.welcomes.iter().any(|welcome| welcome.node == me.node && welcome.answer.is_empty());
        if is_invited && !self.children.contains_key(&node) {
            if self.is_better_elsewhere(node) {
                self.turned_away = Some(node);
            } else if !self.parent.is_joining(node) || !self.outranks(node, call.role) {
                self.parent.drop_join(node, now);
                self.children.insert(node, Child::new(&self.station, call.from, call.role, call.terms));
            }
        }
        let events = self.children.get_mut(&node).map(|child| child.handle_call(call, bytes, &mut self.station));
        self.follow_price(node);
        for event in events? {
            match event {
                child::Event::Up { certificate, dialect } => {
                    self.parent.unseat(node);
                    self.begin_meeting(Certificate::from_bytes(&certificate).ok()?, dialect, now);
                }
                child::Event::Record(lane, bytes) => {
                    self.children.entry(node).and_modify(|child| child.vigil.confirm_at = NEVER);
                    self.deliver(node, lane, bytes);
                }
                child::Event::Over => self.end_meeting(node),
            }
        }
        Some(())
    }

    fn keep_out_of_round(&mut self, call: &Call) {
        let (now, timing) = (self.station.now, self.station.timing);
        let ends_at = now + call.round(&timing);
        let (caller, gap) = (self.station.handle_of(call.from.node), call.terms.gap.get());
        let until = match call.is_exchange() {
            true => now + (ends_at - now).saturating_sub(call.terms.guard()) + timing.margin() + timing.answer(),
            false => ends_at,
        };
        let was_free_at = self.station.floor.free_at().max(now);
        self.station.floor.amend(caller, now, until);
        // A tail is no load, or one order would pass for a full mesh, whose bookings and rests would then hold it up.
        self.station.floor.leave_out(call.terms.tail(&timing).min(until - was_free_at));
        let is_expected =
            self.expected.is_none_or(|it| it == call.from.node) || self.station.floor.settled_at() <= ends_at;
        // The next call of a parent that takes no bookings contends like any other.
        if gap > 0 && call.terms.books && (is_expected || self.children.contains_key(&call.from.node)) {
            let from = ends_at + timing.slot() * gap;
            // If that call is missed, its round is too, and will be about as long as this one.
            let round = (ends_at - now).max(call.terms.pace().min(ROUND));
            self.station.floor.expect_call(now, from..from + timing.longest_call() + round);
            self.expected = Some(call.from.node);
        } else if self.expected.take_if(|it| *it == call.from.node).is_some() {
            self.station.floor.expect_call(now, now..now);
        }
        self.overheard = (now < ends_at).then_some((caller, ends_at)).or(self.overheard);
    }

    fn hear_beacon(&mut self, call: &Call) {
        let node = call.from.node;
        self.plan_probe(node);
        if self.station.role == Role::Sensor && call.depth <= self.depth {
            self.beacons.heard_rival();
        }
        let is_newcomer = self.neighbours.all[&node].heard_since == self.station.now;
        let is_looking = is_newcomer && (call.depth == CUT_OFF && self.depth == CUT_OFF || call.role.is_carrier());
        let is_met = self.meetings.contains_key(&node) || self.is_better_elsewhere(node);
        let will_join = self.joins_unasked(&self.neighbours.all[&node], self.depth);
        if !is_met && !will_join && (self.depth.saturating_add(1) < call.depth || is_looking && !self.is_joining()) {
            self.answer_with_beacon();
        }
    }

    pub(super) fn answer_with_beacon(&mut self) {
        let crowd = if self.station.role == Role::Sensor { self.crowd() } else { HIDDEN_HUBS };
        self.beacons.answer(crowd, &mut self.station);
    }

    fn follow_price(&mut self, peer: NodeId) {
        if let Some((child, neighbour)) = self.children.get_mut(&peer).zip(self.neighbours.all.get_mut(&peer)) {
            let load = self.station.crowding();
            let was_in_turn = !child.was_bold();
            child.take_trials().into_iter().for_each(|trial| neighbour.reception.count_trial(trial, was_in_turn, load));
        }
        let cost = self.cost_to(peer);
        if let Some(met) = self.meetings.get_mut(&peer).filter(|met| met.cost != cost) {
            tracing::debug!(%peer, cost, "price");
            met.cost = cost;
            self.events.push_back(Event::Cost { peer, cost });
            self.neighbours.has_changed = true;
        }
    }

    fn deliver(&mut self, peer: NodeId, lane: Lane, bytes: Vec<u8>) {
        if let Some(met) = self.meetings.get_mut(&peer) {
            met.is_challenged = false;
            self.events.push_back(Event::Record { peer, lane, bytes });
        }
    }
}
