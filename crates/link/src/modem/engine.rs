//! Puts this engine behind [`Link`](crate::Link).

use std::net::SocketAddr;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

use super::Modem;
use crate::channel::Channel;
use crate::duty::Duty;
use crate::engine::{Elsewhere, ModemEngine};
use crate::rota::{Errand, Hearing, Hours};
use crate::strangers::Strangers;
use crate::{CastingTurns, Dialect, Event, Heard, Lane, LinkReport, Outbound, RadioReport};

/// Hands each call to the method of the same name.
macro_rules! forward {
    ($(fn $name:ident(self: $receiver:ty $(, $argument:ident: $type:ty)*) $(-> $result:ty)?;)*) => {$(
        fn $name(self: $receiver $(, $argument: $type)*) $(-> $result)? {
            Modem::$name(self $(, $argument)*)
        }
    )*};
}

impl ModemEngine for Modem {
    forward! {
        fn channel(self: &Self) -> &Channel;
        fn handle_datagram(self: &mut Self, now: Instant, from: SocketAddr, datagram: &mut [u8]);
        fn handle_timeout(self: &mut Self, now: Instant);
        fn poll_transmit(self: &mut Self, now: Instant, duty: &Duty, source: &mut dyn Outbound, out: &mut Vec<u8>) -> bool;
        fn poll_deadline(self: &Self, duty: &Duty) -> Option<Instant>;
        fn wake_by(self: &mut Self, peer: NodeId, lane: Lane, by: Instant);
        fn watch(self: &mut Self, peer: NodeId, watched: bool);
        fn check(self: &mut Self, peer: NodeId, silence: Duration);
        fn want(self: &mut Self, peer: NodeId, wanted: bool);
        fn close(self: &mut Self, peer: NodeId);
        fn ban(self: &mut Self, node: NodeId, up_to_generation: u16);
        fn opened_at(self: &Self, peer: NodeId) -> Option<Instant>;
        fn dialect(self: &Self, peer: NodeId) -> Option<Dialect>;
        fn link_report(self: &Self, peer: NodeId) -> Option<LinkReport>;
        fn contenders(self: &Self) -> u32;
        fn take_news(self: &mut Self) -> bool;
        fn heard_since(self: &Self, peer: NodeId) -> Option<Instant>;
        fn take_for_resident(self: &mut Self, peer: NodeId);
        fn last_beacon(self: &Self, peer: NodeId) -> Option<Instant>;
        fn report(self: &Self, now: Instant) -> RadioReport;
        fn rationed_to(self: &Self, now: Instant) -> Option<f32>;
        fn set_elsewhere(self: &mut Self, peer: NodeId, elsewhere: Option<Elsewhere>);
        fn challenge(self: &mut Self, peer: NodeId);
        fn has_made_way_in_vain(self: &Self, peer: NodeId) -> bool;
        fn cast_gate(self: &Self) -> Instant;
        fn sent_cast(self: &mut Self, bytes: usize);
        fn expect_casts(self: &mut Self, turns: CastingTurns);
        fn delay(self: &Self) -> Duration;
        fn set_hours(self: &mut Self, peer: NodeId, hours: Option<Hours>);
        fn set_own_hours(self: &mut Self, hours: Option<Hours>, now: Instant);
        fn hear_reveille(self: &mut Self, hearing: &Hearing);
        fn reveille_gate(self: &Self, fellows: u32) -> Instant;
        fn sent_reveille(self: &mut Self, bytes: usize, fellows: u32);
    }

    fn radio(&self) -> usize {
        self.radio
    }

    fn advance(&mut self, now: Instant) {
        self.now = now;
    }

    fn follow_only_copies(&mut self, now: Instant, duty: &mut Duty, source: &mut dyn Outbound) {
        duty.lends_reserve = false;
        let is_short = self.is_short(duty, now) || now < self.talk_gate();
        self.has_only_copy = Lane::ALL.map(|lane| is_short && source.has_only_copy(lane));
        duty.lends_reserve = self.has_only_copy[Lane::Normal as usize];
    }

    fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    fn abandon(&mut self, peer: NodeId) {
        self.end_meeting(peer);
    }

    fn earshot(&self) -> Box<dyn Iterator<Item = Heard<'_>> + '_> {
        Box::new(Modem::earshot(self))
    }

    fn hears_a_crowd(&self) -> bool {
        self.has_bystanders()
    }

    fn strangers(&self) -> &Strangers {
        &self.strangers
    }

    fn take_turned_away(&mut self) -> Option<NodeId> {
        self.turned_away.take()
    }

    fn unanswering(&self) -> Vec<NodeId> {
        Modem::unanswering(self).collect()
    }

    fn turn_within(&self, _: Instant) -> Duration {
        Duration::ZERO
    }

    fn plan_reveille(&mut self, _: bool) -> Option<u32> {
        None
    }

    fn is_engaged(&self, _: Instant, _: [bool; 2]) -> bool {
        false
    }

    fn take_speaker(&mut self) -> Option<NodeId> {
        self.speaker.take()
    }

    fn errands(&self, by: Instant, can_pay: [bool; 2]) -> Vec<Errand> {
        Modem::errands(self, by, can_pay).collect()
    }
}
