//! From a call to a meeting.
//!
//! ```text
//! strangers:       Beacon ->  <- Hello   Offer ->  <- Answer   probe ->  <- ack, probe   ack ->
//! with a session:  Beacon ->  <- Open    probe ->  <- ack, probe   ack ->
//! with no use:     Close ->   <- Closed
//! ```
//!
//! The node that beaconed makes the offer. A hub that many strangers hear at once thus sets the pace itself.

use std::time::Duration;

use embermesh_bundle::{NodeId, Role};

use super::IpLink;
use crate::handshake::Party;
use crate::ip::earshot::FEW;
use crate::ip::greeting::{Greeting, REOPENING_BYTES, Step};
use crate::ip::meeting::PATIENCE;
use crate::ip::peer::{Path, Route};
use crate::session::Session;
use crate::wire::{Call, Incarnation, Intent, Pair, Purpose};
use crate::{MAX_BANNER_BYTES, MAX_PEERS, Oddity};

impl IpLink {
    pub(super) fn handle_call(&mut self, route: Route, call: Call, tail: &[u8]) {
        let (id, now) = (call.node, self.now);
        let me = self.identity.party;
        if id == me.node && call.incarnation != me.incarnation {
            self.strangers.note(now, route.address, Oddity::Clone { node: id });
        }
        if self.too_old.get(&id) == Some(&call.incarnation) {
            return self.strangers.note(now, route.address, Oddity::TooOld { node: id });
        }
        if self.too_old.contains_key(&id) {
            self.strangers.forget(Oddity::TooOld { node: id });
        }
        if id == me.node || !self.admit(id, route) {
            return;
        }
        let peer = self.peers.entry(id).or_default();
        if peer.starts.runs_twice(call.incarnation, call.counter) {
            self.strangers.note(now, route.address, Oddity::Clone { node: id });
        }
        let in_meeting = peer.meeting.is_some();
        let restarted = in_meeting && peer.session_with(call.incarnation).is_none();
        if peer.path(route.radio).is_some_and(|path| path.is_replay(now, &call, in_meeting)) {
            return;
        }
        self.speaker = Some(id);
        // Beacons that fall in a sleep are not lost to the link.
        let sleeps = peer.hours.is_some() || self.radios[route.radio].beacons.keeps_hours();
        let proven = match (call.purpose, peer.session_with(call.incarnation)) {
            (Purpose::Next { meeting, proof, intent }, Some(session)) => {
                session.accepts(meeting, proof).then_some((meeting, intent))
            }
            _ => None,
        };
        if let Purpose::Beacon(role) = call.purpose {
            peer.role = Some(role);
            let earshot = &mut self.earshots[route.radio];
            self.has_heard_news |=
                earshot.is_jammed(now) || peer.path(route.radio).is_some_and(|path| !path.is_fresh(now, earshot));
            earshot.heard_beacon(now);
        }
        if !restarted {
            let radio = &mut self.radios[route.radio];
            radio.beacons.heard(now, &call, &radio.channel, radio.crowd, &mut self.dice);
            radio.airtime.heard_call(now);
            let hears_only_this_stranger = !in_meeting && radio.crowd <= 1;
            if hears_only_this_stranger {
                radio.beacons.defer(now, &call, &radio.channel, &mut self.dice);
            }
            let is_excused = sleeps || radio.explains_loss(now);
            let Some(path) = self.locate(id, route, Some(call.crowd())) else { return };
            let (lost_beacons, heard_for) = (path.called(now, &call), now - path.heard_since);
            if call.is_beacon() {
                path.faintness.hear_beacon(if is_excused { 0 } else { lost_beacons.into() });
                if tail.len() <= MAX_BANNER_BYTES && path.banner != tail {
                    tail.clone_into(&mut path.banner);
                    self.has_heard_news = true;
                }
                let radio = &mut self.radios[route.radio];
                radio.heard_beacon(now, &call, if sleeps { 0 } else { lost_beacons });
                if !in_meeting && call.crowd() <= FEW {
                    radio.beacons.beckon(now, heard_for, &radio.channel, radio.crowd, &mut self.dice);
                }
            }
        }
        if let (false, &[seconds, ..]) = (call.is_beacon(), tail) {
            self.hear_fallback_request(id, seconds);
        }
        if self.shuns(id, route.radio) {
            self.turned_away = (!call.is_beacon()).then_some(id);
            return self.plan(id);
        }
        // Before the greeting is prompted, so that it heeds the latest crowd, and again in case it is new.
        self.note_call(call);
        let is_beacon = call.is_beacon();
        match proven {
            Some((meeting, Intent::Open)) => self.handle_open(id, route, call.incarnation, meeting),
            Some((meeting, intent)) => self.handle_close(id, route, call.incarnation, meeting, intent),
            // A slow crowd recovers later if it spends its air on handshakes any sooner.
            None if !is_beacon
                && !restarted
                && self.is_unconfirmed(id)
                && !self.radios[route.radio].channel.is_slow() =>
            {
                // The peer dropped its answer before a frame reached it, so it can read no probe.
                self.end_meeting(id);
                self.handle_hello(id, route, call.incarnation)
            }
            None if in_meeting && !restarted => self.handle_call_in_meeting(id, route, is_beacon),
            None if is_beacon && restarted => self.greet(id, route, call.incarnation, Step::Replying),
            None if is_beacon => self.greet(id, route, call.incarnation, Step::Calling),
            None => self.handle_hello(id, route, call.incarnation),
        }
        self.note_call(call);
        self.plan(id);
    }

    fn note_call(&mut self, call: Call) {
        if let Some(greeting) = self.peers.get_mut(&call.node).and_then(|peer| peer.greeting.as_mut()) {
            greeting.last_call = Some(call);
        }
    }

    /// Whether there is room for this caller, and its address is not that of another meeting.
    fn admit(&mut self, id: NodeId, route: Route) -> bool {
        let Some(&owner) = self.routes.get(&route).filter(|owner| **owner != id) else {
            return self.peers.contains_key(&id) || self.make_room(route);
        };
        let (now, earshot) = (self.now, &self.earshots[route.radio]);
        let claim = self.peers.get_mut(&owner).and_then(|peer| {
            let path = peer.path(route.radio);
            let is_there = path.as_ref().is_some_and(|path| path.is_fresh(now, earshot));
            let has_moved = path.is_some_and(|path| path.alias == Some(route));
            // A meeting can go on for ever on another radio, or at another address.
            peer.meeting.as_mut().filter(|meeting| !has_moved && (is_there || meeting.send_radio == route.radio))
        });
        let Some(meeting) = claim else {
            self.routes.remove(&route);
            return self.admit(id, route);
        };
        if meeting.liveness.is_calm() {
            meeting.liveness.challenge(PATIENCE);
            self.plan(owner);
        }
        false
    }

    /// Returns whether there is room for one more peer. The session of one that has gone makes way.
    fn make_room(&mut self, route: Route) -> bool {
        match self.absent.first() {
            _ if self.peers.len() < MAX_PEERS => {}
            Some(&(_, longest_gone)) => self.forget(longest_gone),
            None => self.strangers.note(self.now, route.address, Oddity::TooMany),
        }
        self.peers.len() < MAX_PEERS
    }

    /// Whether a handshake ended too long ago for an earlier call to be on its way, and its meeting is still not up.
    fn is_unconfirmed(&self, id: NodeId) -> bool {
        self.peers.get(&id).is_some_and(|peer| {
            peer.meeting.as_ref().is_some_and(|meeting| meeting.follows_handshake && !meeting.is_up())
                && peer.opened_at.is_some_and(|at| self.now - at > PATIENCE)
        })
    }

    fn handle_call_in_meeting(&mut self, id: NodeId, route: Route, is_beacon: bool) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        if is_beacon {
            peer.consider(self.now, route.radio, &self.radios);
        } else if let Some(meeting) = peer.meeting.as_mut().filter(|meeting| meeting.liveness.is_calm()) {
            // Either the call was late, or the peer has lost the session.
            meeting.liveness.challenge(PATIENCE);
        }
    }

    /// Calls a peer that was heard, if there is anything to say and it is not being greeted already.
    pub(super) fn greet(&mut self, id: NodeId, route: Route, incarnation: Incarnation, step: Step) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let is_replying = matches!(step, Step::Replying);
        if !(is_replying || peer.is_called(&self.earshots) || peer.is_untold) {
            return;
        }
        if peer.greeting.as_ref().is_some_and(|greeting| greeting.is_in_vain(self.now)) {
            self.strangers.note(self.now, route.address, Oddity::Unanswering { node: id });
        }
        let has_session = peer.session_with(incarnation).is_some();
        match peer.greeting.as_mut().filter(|greeting| greeting.incarnation == incarnation) {
            // The peer may have asked by mistake, and still be in their last meeting. Once the offer lapses, `Open` tells it.
            Some(greeting) if matches!(greeting.step, Step::Offering(_)) && has_session => {}
            // Only a repeated offer keeps an answer alive. After offers have crossed, both ends may hold one.
            Some(greeting) if matches!(greeting.step, Step::Answering(_)) => {}
            Some(greeting) if greeting.route == route || !greeting.is_failing(self.now) => greeting.prompt(self.now),
            _ => self.set_greeting(id, route, incarnation, step),
        }
    }

    /// Greets a peer on the best radio that it is heard on, without waiting for its next beacon.
    pub(super) fn greet_where_heard(&mut self, id: NodeId) {
        self.greet_on_best(id, |_| true);
    }

    /// Moves a call that goes unanswered to the next worse radio. A beacon on the better one brings it back.
    pub(super) fn greet_on_next_radio(&mut self, id: NodeId) {
        let Some(peer) = self.peers.get(&id).filter(|peer| peer.paths.len() > 1 && peer.meeting.is_none()) else {
            return;
        };
        let Some(greeting) = peer.greeting.as_ref().filter(|it| it.step.is_calling() && it.is_failing(self.now)) else {
            return;
        };
        let rank = |radio: usize| (self.radios[radio].rank(self.now, id), radio);
        let fresh = peer.paths.iter().filter(|path| path.is_fresh(self.now, &self.earshots[path.route.radio]));
        let worse: Vec<_> =
            fresh.map(|path| path.route.radio).filter(|&it| rank(it) > rank(greeting.route.radio)).collect();
        self.greet_on_best(id, |path| worse.contains(&path.route.radio));
    }

    pub(super) fn greet_on_best(&mut self, id: NodeId, may_use: impl Fn(&Path) -> bool) {
        let paths = self.peers.get(&id).into_iter().flat_map(|peer| &peer.paths);
        let paths = paths.filter(|path| path.present && may_use(path) && !self.shuns(id, path.route.radio));
        let best = paths.min_by_key(|path| self.radios[path.route.radio].rank(self.now, id));
        if let Some((route, incarnation)) = best.and_then(|path| Some((path.route, path.incarnation()?))) {
            self.greet(id, route, incarnation, Step::Calling);
        }
    }

    /// A call that nobody asked for waits while the radio listens for a crowd, and lapses with the use for it.
    pub(super) fn review_greeting(&mut self, id: NodeId) {
        let greeting = self.peers.get(&id).and_then(|peer| peer.greeting.as_ref());
        if greeting.is_some_and(|greeting| self.shuns(id, greeting.route.radio)) {
            return self.end_greeting(id);
        }
        let Some(peer) = self.peers.get_mut(&id).filter(|peer| peer.greeting.is_some()) else { return };
        let (is_called, is_prompt) = (peer.is_called(&self.earshots), peer.wanted || peer.session.is_some());
        let among_sensors = self.role == Role::Sensor && peer.role == Some(Role::Sensor);
        let Some(greeting) = peer.greeting.as_mut().filter(|one| matches!(one.step, Step::Calling)) else { return };
        if is_called || peer.is_untold {
            let listens_until = self.earshots[greeting.route.radio].listens_until(among_sensors);
            greeting.hold_until(self.now, if is_prompt { self.now } else { listens_until });
        } else if greeting.lapse() {
            self.end_greeting(id);
        }
    }

    fn handle_close(&mut self, id: NodeId, route: Route, incarnation: Incarnation, meeting: u32, intent: Intent) {
        let Some(own) = self.peers.get(&id).and_then(|peer| peer.session.as_ref()).map(|one| one.meeting) else {
            return;
        };
        if meeting > own {
            self.end_meeting(id);
        }
        let Some(peer) = self.peers.get_mut(&id).filter(|peer| peer.meeting.is_none()) else { return };
        let Some(session) = &mut peer.session else { return };
        (session.meeting, peer.is_untold) = (session.meeting.max(meeting), false);
        if peer.is_called(&self.earshots) {
            self.set_greeting(id, route, incarnation, Step::Calling);
        } else if intent == Intent::Close {
            self.set_greeting(id, route, incarnation, Step::Confirming);
        } else if peer.greeting.as_ref().is_some_and(|greeting| greeting.step.is_calling()) {
            self.end_greeting(id);
        }
    }

    fn handle_open(&mut self, id: NodeId, route: Route, incarnation: Incarnation, meeting: u32) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let Some(own) = peer.session.as_ref().map(|session| session.meeting) else { return };
        match peer.meeting.as_mut() {
            Some(current) if meeting <= own => current.liveness.stir(),
            None if meeting < own => self.set_greeting(id, route, incarnation, Step::Replying),
            _ => {
                self.end_meeting(id);
                if let Some(session) = self.peers.get_mut(&id).and_then(|peer| peer.session.as_mut()) {
                    session.meeting = meeting;
                    self.begin_meeting(id, route);
                }
            }
        }
    }

    fn handle_hello(&mut self, id: NodeId, route: Route, incarnation: Incarnation) {
        let greeting = self.peers.get_mut(&id).and_then(|peer| peer.greeting.as_mut());
        match greeting.filter(|greeting| greeting.incarnation == incarnation) {
            Some(greeting) if matches!(greeting.step, Step::Offering(_)) && greeting.route == route => {
                greeting.request(self.now)
            }
            Some(greeting) if !greeting.step.is_calling() && !greeting.is_failing(self.now) => {}
            _ => {
                let offer = self.identity.offer(Party { node: id, incarnation });
                self.set_greeting(id, route, incarnation, Step::Offering(Box::new(offer)));
            }
        }
    }

    pub(super) fn handle_offer(&mut self, id: NodeId, route: Route, offer: &[u8], pair: Option<Pair>) {
        let Some(greeting) = self.peers.get_mut(&id).and_then(|peer| peer.greeting.as_mut()) else { return };
        let incarnation = greeting.incarnation;
        match &greeting.step {
            Step::Answering(answer) if answer.offer == blake3::hash(offer) => greeting.send_due = true,
            // Of two offers that cross, the lower node's stands.
            Step::Offering(_) if self.identity.party.node < id => greeting.request(self.now),
            _ => {
                let answer = self.identity.answer(Party { node: id, incarnation }, offer);
                if let Some(answer) = answer.filter(|answer| !self.identity.refuses(&answer.session)) {
                    pair.into_iter().for_each(|pair| self.radios[route.radio].measure(self.now, pair));
                    self.note_answer(id);
                    self.set_greeting(id, route, incarnation, Step::Answering(Box::new(answer)));
                }
            }
        }
    }

    pub(super) fn handle_answer(&mut self, id: NodeId, route: Route, answer: &[u8], pair: Option<Pair>) {
        if let Some(greeting) = self.peers.get_mut(&id).and_then(|peer| peer.greeting.as_mut())
            && let Step::Offering(offer) = &mut greeting.step
            && let Some(session) =
                self.identity.conclude(Party { node: id, incarnation: greeting.incarnation }, offer, answer)
        {
            pair.into_iter().for_each(|pair| self.radios[route.radio].measure(self.now, pair));
            self.adopt(id, route, session);
        }
    }

    /// Replaces the peer's session with one that it has shown to hold, and starts their first meeting.
    pub(super) fn adopt(&mut self, id: NodeId, route: Route, session: Session) {
        if self.identity.refuses(&session) {
            return;
        }
        self.end_meeting(id);
        let Some(peer) = self.peers.get_mut(&id) else { return };
        peer.session = Some(session);
        let last_call = peer.greeting.as_ref().and_then(|greeting| greeting.last_call);
        if let Some((path, call)) = peer.path(route.radio).zip(last_call) {
            path.called(self.now, &call);
        }
        self.begin_meeting(id, route);
    }

    pub(super) fn note_answer(&mut self, id: NodeId) {
        if let Some(greeting) = self.peers.get_mut(&id).and_then(|peer| peer.greeting.as_mut()) {
            greeting.answered(self.now, &mut self.earshots);
        }
    }

    fn set_greeting(&mut self, id: NodeId, route: Route, incarnation: Incarnation, step: Step) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let former = peer.greeting.take();
        let is_reopening = step.is_calling() && peer.session_with(incarnation).is_some();
        let radio = &self.radios[route.radio];
        let airtime = if is_reopening { radio.channel.airtime(REOPENING_BYTES) } else { radio.handshake_airtime() };
        let mut greeting = Box::new(Greeting::new(self.now, route, incarnation, step, Duration::from_nanos(airtime)));
        greeting.last_call = former.as_ref().and_then(|former| former.last_call);
        if matches!(greeting.step, Step::Answering(_)) {
            greeting.earning = radio.channel.time_to_earn(2 * greeting.airtime);
        }
        greeting.peer_crowd = peer.path(route.radio).map_or(0, |path| path.crowd);
        peer.greeting = Some(greeting);
        // A place in the radio's queue is kept on the path.
        if peer.path(route.radio).is_none() {
            peer.paths.push(Path::new(route, self.now));
        }
        self.routes.insert(route, id);
        if let Some(former) = former {
            self.release(id, former.route);
        }
    }
}
