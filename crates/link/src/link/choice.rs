//! Which radio holds the one meeting with a neighbour.
//!
//! Sound, free IP radios rank first, then the modems by their rates, and last the IP radios that are metered or faint.
//! A node calls a neighbour that it has met only on a better radio, and a meeting there ends the other. A call on a worse
//! radio suggests that the present meeting has failed at the caller's end, so it *challenges* that meeting, which must then
//! answer or end. Ends that rank differently thus keep whichever meeting works.
//!
//! A modem that answers may still be too slow. Either end can then *fall back*: its calls on a metered radio put that radio
//! first for a while, at both ends. The modem's meeting lasts until the other is up.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

use super::Link;
use crate::Event;
use crate::cell::Elsewhere;

impl Link {
    /// Whether the node has both a modem and a metered radio.
    pub fn can_fall_back(&self) -> bool {
        !self.modems.is_empty() && self.specs.iter().any(|spec| spec.is_metered)
    }

    /// The metered radio that could take over a meeting on a modem.
    pub fn standby_radio(&self, peer: NodeId) -> Option<usize> {
        self.ip.standby_radio(peer).map(|place| self.ip_radios[place])
    }

    /// Moves the meeting to that radio, if the peer answers there, and leaves the modems alone for `span`.
    pub fn fall_back(&mut self, peer: NodeId, span: Duration, now: Instant) {
        self.advance(now);
        self.ip.fall_back(peer, span);
    }

    pub(super) fn end_fallbacks(&mut self) {
        self.ip.end_fallbacks().into_iter().for_each(|peer| self.rank_ip_meeting(peer));
    }

    /// Follows any datagram that a radio has been given. Its `speaker` on an IP radio may have become faint, or clear.
    pub(super) fn review_choice(&mut self, speaker: Option<NodeId>) {
        let on_modem = self.modems.iter_mut().find_map(|modem| modem.turned_away.take());
        if let Some(caller) = self.ip.turned_away.take().or(on_modem) {
            self.ip.challenge(caller);
            self.modems.iter_mut().for_each(|modem| modem.challenge(caller));
        }
        speaker.into_iter().for_each(|peer| self.rank_ip_meeting(peer));
    }

    /// Challenges the meetings on modems that are failing, where another radio hears the peer.
    pub(super) fn review_modems(&mut self) {
        for place in 0..self.modems.len() {
            let others = || self.modems.iter().enumerate().filter(|(other, _)| *other != place);
            // A sound IP radio takes over by its rank or by a fallback. A slower modem has no other way.
            let on_ip = || self.ip.earshot().filter(|heard| !self.modems[place].made_way_in_vain(heard.peer));
            let elsewhere = || on_ip().chain(others().flat_map(|(_, modem)| modem.earshot()));
            let is_heard = |peer: &NodeId| elsewhere().any(|heard| heard.peer == *peer && heard.is_fresh);
            for peer in self.modems[place].toiling().into_iter().filter(is_heard).collect::<Vec<_>>() {
                self.modems[place].challenge(peer);
            }
        }
    }

    pub(super) fn gather_events(&mut self) {
        while let Some(event) = self.ip.events.pop_front() {
            match event {
                Event::Up { peer, .. } => {
                    // A modem's call must go on, since a faint radio can meet many times before that is answered.
                    if self.is_met_on_a_modem(peer) {
                        self.set_elsewhere(0, peer, Some(Elsewhere::Better));
                    }
                    self.rank_ip_meeting(peer);
                }
                Event::Cost { peer, .. } => self.rank_ip_meeting(peer),
                Event::Down { peer } => self.set_elsewhere(0, peer, None),
                _ => {}
            }
            self.pass_on(event);
        }
        (0..self.modems.len()).for_each(|place| self.gather_from_modem(place));
    }

    /// Any other meeting with the peer ends before the caller hears of a new one.
    fn gather_from_modem(&mut self, place: usize) {
        while let Some(event) = self.modems[place].poll_event() {
            match event {
                Event::Up { peer, .. } => {
                    self.ip.make_way(peer);
                    while let Some(down) = self.ip.events.pop_front() {
                        self.pass_on(down);
                    }
                    self.modems[..place]
                        .iter_mut()
                        .for_each(|modem| modem.follow_elsewhere(peer, Some(Elsewhere::Slower)));
                    self.modems[place].follow_elsewhere(peer, None);
                    self.set_elsewhere(place + 1, peer, Some(Elsewhere::Better));
                }
                Event::Down { peer } if !self.is_met_on_a_modem(peer) => {
                    self.ip.resume(peer);
                    if self.ip.is_behind_modems(peer).is_none() {
                        self.modems.iter_mut().for_each(|modem| modem.follow_elsewhere(peer, None));
                    }
                }
                _ => {}
            }
            self.pass_on(event);
        }
    }

    fn is_met_on_a_modem(&self, peer: NodeId) -> bool {
        self.modems.iter().any(|modem| modem.opened_at(peer).is_some())
    }

    fn rank_ip_meeting(&mut self, peer: NodeId) {
        if !self.modems.is_empty()
            && let Some(is_behind) = self.ip.is_behind_modems(peer)
        {
            self.set_elsewhere(0, peer, Some(if is_behind { Elsewhere::Worse } else { Elsewhere::Better }));
        }
    }

    /// Tells the modems from `first` on.
    fn set_elsewhere(&mut self, first: usize, peer: NodeId, elsewhere: Option<Elsewhere>) {
        for place in first..self.modems.len() {
            self.modems[place].follow_elsewhere(peer, elsewhere);
            self.gather_from_modem(place);
        }
    }

    fn pass_on(&mut self, event: Event) {
        self.tell_rota(&event);
        self.events.push_back(event);
    }
}
