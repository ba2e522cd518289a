//! Hands what the link reports to the relay, the decrees or the outbox, and gives the link what they have to send.

use embermesh_bundle::{Class, FlowId, Malformed, NodeId, Reader, Wire};
use embermesh_link::{Event, Lane, Link, Outbound};
use embermesh_routing::{Gossip, Way};
use embermesh_wire::object::Cast;
use embermesh_wire::{Hello, Record, Traits};

use super::Core;
use crate::introductions::learn_key_of_neighbour;
use crate::io::LinkCall;
use crate::neighbour::{Neighbour, lane_of};

impl Core {
    pub fn handle_link_event(&mut self, event: Event) {
        match event {
            Event::Up { peer, certificate, cost, min_round_trip } => {
                let neighbour = Neighbour::new(certificate, cost, min_round_trip, self.common.now());
                self.relaying().meet(peer, neighbour);
                learn_key_of_neighbour(&mut self.common.io(), peer);
                self.follow_meter(peer, false);
            }
            Event::Cost { peer, cost } => {
                self.follow_meter(peer, false);
                self.objects.meet(peer, &mut self.common);
                self.relaying().handle_cost(peer, cost);
            }
            Event::Record { peer, lane, bytes } => {
                if self.hear_shorthand(peer, lane, &bytes).is_err() {
                    self.common.counters.rejected += 1;
                }
            }
            Event::Stalled { peer } => self.relaying().consider_abandoning(peer),
            Event::Down { peer } => {
                self.objects.part(peer);
                if let Some(neighbour) = self.common.neighbours.get(&peer) {
                    self.relay.fallback.part(neighbour, self.common.now());
                }
                self.relaying().part(peer);
            }
        }
    }

    /// Brings each meeting into line with what its radio may carry now.
    pub fn follow_meters(&mut self) {
        for peer in Vec::from_iter(self.common.neighbours.keys().copied()) {
            self.follow_meter(peer, true);
            self.objects.meet(peer, &mut self.common);
        }
    }

    fn follow_meter(&mut self, peer: NodeId, may_drain: bool) {
        let Some(radio) = self.common.talk.radio_to(peer) else { return };
        match self.common.meters.bar(radio) {
            Some(bar) => self.relaying().set_bar(peer, bar, may_drain),
            None => self.common.link_calls.push(LinkCall::Abandon(peer)),
        }
    }

    pub fn hear_cast(&mut self, radio: usize, cast: &[u8]) {
        match Cast::from_bytes(cast) {
            Ok(cast) => self.curator().hear_cast(radio, &cast),
            Err(_) => self.common.counters.rejected += 1,
        }
    }

    /// Asks for the meetings that have a use, and ends those that have none. Returns whether it called the link.
    pub fn follow_ties(&mut self, has_changed: bool, link: &mut Link) -> bool {
        self.relay.follow_ties(has_changed, link, &mut self.common)
    }

    fn hear_shorthand(&mut self, from: NodeId, lane: Lane, bytes: &[u8]) -> Result<(), Malformed> {
        tracing::trace!(%from, bytes = bytes.len(), "record");
        let neighbour = self.common.neighbours.get_mut(&from).ok_or(Malformed("a record outside a meeting"))?;
        let restored = neighbour.shorthand_heard[lane as usize].restore(self.common.role, bytes)?;
        self.hear_abridged(from, lane, restored.as_deref().unwrap_or(bytes))
    }

    fn hear_abridged(&mut self, from: NodeId, lane: Lane, bytes: &[u8]) -> Result<(), Malformed> {
        let neighbour = self.common.neighbours.get_mut(&from).ok_or(Malformed("a record outside a meeting"))?;
        let restored = neighbour.patterns_heard[lane as usize].restore(self.common.role, bytes)?;
        self.hear_record(from, lane, restored.as_deref().unwrap_or(bytes))
    }

    fn hear_record(&mut self, from: NodeId, lane: Lane, bytes: &[u8]) -> Result<(), Malformed> {
        let neighbour = self.common.neighbours.get_mut(&from).ok_or(Malformed("a record outside a meeting"))?;
        if Record::may_be_skipped(bytes) {
            return Ok(());
        }
        let mut input = Reader::new(bytes);
        let record: Record = input.get()?;
        let record = record.run_header().map_or(record, Record::Run);
        tracing::trace!(%from, ?record);
        record.check_size(bytes.len())?;
        if matches!(record, Record::Run(_) | Record::Answer(_) | Record::Notice(_) | Record::Decree(_))
            || matches!(record, Record::Parts { .. } | Record::Symbols(_))
            || matches!(&record, Record::Parcel(parcel) if !parcel.is_summary())
        {
            neighbour.used_at = self.common.clock.now();
        }
        if let Record::Run(run) = &record
            && self.common.longest_sleep.is_some()
            && lane == Lane::Normal
            && !self.common.keyring.is_for_me(run.terms.flow)
        {
            self.common.link_calls.push(LinkCall::Relayed(run.terms.flow.destination));
        }
        match record {
            Record::Needed(is_needed) => neighbour.needs_meeting = is_needed,
            Record::Abridged => {
                let record = neighbour.abridged_heard.restore(input.rest())?;
                return self.hear_abridged(from, lane, &record);
            }
            Record::Reserved { bytes, good_for_ms } => self.source().hear_reserved(from, bytes, good_for_ms),
            Record::Checkup(checkup) => return self.source().hear_checkup(*checkup),
            Record::Hello(hello) => match Traits::read(input.rest()) {
                Some(traits) => self.hear_hello(from, hello, traits),
                None => self.common.link_calls.push(LinkCall::RefuseAsTooOld(from)),
            },
            Record::Decree(decree) => return self.registrar().hear_decree(from, *decree),
            Record::PagesOffered(offers) => self.registrar().hear_pages_offered(from, &offers),
            Record::PagesWanted(names) => self.registrar().hear_pages_wanted(from, &names),
            Record::Page { page, revoked } => return self.registrar().hear_page(from, *page, &revoked),
            Record::DecreeSums(sums) => return self.registrar().hear_decree_sums(from, &sums),
            Record::Charter(talk) => return self.objects.hear_charter(from, talk, &mut self.common),
            Record::Parts { object, talk } => self.objects.hear_parts(from, object, talk, self.common.now()),
            Record::Keeping { object, talk } => self.objects.hear_keeping(from, object, talk),
            Record::Symbols(symbols) => self.curator().hear_symbols(from, &symbols),
            record => return self.relaying().hear_record(from, record, input),
        }
        Ok(())
    }

    fn pay_for_routing(&mut self, peer: NodeId, record: &[u8]) {
        let now = self.common.now();
        match Reader::new(record).get() {
            Ok(Record::Gossip(Gossip::Lookup(_))) => {
                self.common.talk.spend_pressing(peer, record.len(), now);
                self.common.link_calls.extend(self.common.longest_sleep.map(|_| LinkCall::SummonNear));
            }
            Ok(Record::Gossip(_) | Record::Hello(_)) => self.common.talk.spend_savings(peer, record.len(), now),
            _ => {}
        }
    }

    fn hear_hello(&mut self, from: NodeId, hello: Hello, traits: Traits) {
        let digest = hello.decrees;
        // The store may have had no room for it when they met.
        learn_key_of_neighbour(&mut self.common.io(), from);
        if self.relaying().hear_hello(from, hello, traits) {
            self.registrar().compare_decrees(from, digest);
        }
        self.relaying().follow_hello(from);
        self.objects.meet(from, &mut self.common);
    }

    pub fn pull_in_full(&mut self, peer: NodeId, lane: Lane, out: &mut Vec<u8>) {
        let start = out.len();
        if lane == Lane::Normal && self.objects.takes_a_turn(peer) {
            self.curator().pull(peer, out);
        }
        if out.len() == start {
            self.pull_unless_symbols(peer, lane, out);
        }
        if lane == Lane::Normal && out.len() == start {
            self.curator().pull(peer, out);
        }
    }

    fn pull_unless_symbols(&mut self, peer: NodeId, lane: Lane, out: &mut Vec<u8>) {
        let start = out.len();
        let is_decree_due = self.common.neighbours.get(&peer).is_some_and(|neighbour| neighbour.decrees.is_due());
        if lane == Lane::Normal
            && is_decree_due
            && let Some(decree) = self.registrar().next_decree_for(peer)
        {
            return decree.encode(out);
        }
        let pace = self.relay.pace(&self.common, peer);
        self.common.router.set_pace(peer, pace);
        self.relay.giver(&mut self.common, self.parts.decrees.digest()).serve_tiers(peer, lane, out);
        if lane == Lane::Urgent {
            self.pay_for_routing(peer, &out[start..]);
        }
        if lane == Lane::Normal && out.len() == start {
            self.registrar().next_decree_for(peer).into_iter().for_each(|decree| decree.encode(out));
        } else if let Some(neighbour) = self.common.neighbours.get_mut(&peer).filter(|_| lane == Lane::Normal) {
            neighbour.decrees.handle_other_record(out.len() - start);
        }
    }

    /// Rewrites the record that `out` has from `start` in shorthand, once the neighbour has said hello.
    pub fn shorten(&mut self, peer: NodeId, lane: Lane, out: &mut Vec<u8>, start: usize) {
        if let Some(neighbour) = self.common.neighbours.get_mut(&peer)
            && neighbour.last_hello.as_ref().is_some()
            && (lane == Lane::Normal || !neighbour.is_leaf())
        {
            neighbour.shorthand_sent[lane as usize].shorten(neighbour.role, out, start);
        }
    }
}

impl Outbound for Core {
    fn pull(&mut self, peer: NodeId, lane: Lane, out: &mut Vec<u8>) {
        let start = out.len();
        self.pull_in_full(peer, lane, out);
        self.shorten(peer, lane, out, start);
    }

    fn is_talk(&self, record: &[u8]) -> bool {
        // A trail that no lookup waits for is only left by the readings that follow it.
        let is_idle = |way: &Way| !self.common.router.was_sought(way.destination);
        Record::is_talk(record)
            || match Record::from_bytes(record) {
                Ok(Record::Gossip(Gossip::Trails(ways))) => ways.iter().all(is_idle),
                Ok(Record::Gossip(gossip)) => !matches!(gossip, Gossip::Lookup(_)),
                _ => false,
            }
    }

    fn is_awaited_by(&mut self, peer: NodeId) -> bool {
        self.common.neighbours.get(&peer).is_some_and(|neighbour| neighbour.awaits_answer())
    }

    fn pull_cast(&mut self, radio: usize, room: usize, out: &mut Vec<u8>) {
        self.curator().pull_cast(radio, room, out);
    }

    fn banner(&mut self) -> Vec<u8> {
        self.relay.banner(&mut self.common)
    }

    fn is_worth_a_meeting(&self, peer: NodeId, banner: &[u8]) -> bool {
        crate::relay::is_worth_a_meeting(&self.common, peer, banner)
    }

    fn offers_another_post(&self, banner: &[u8]) -> bool {
        crate::relay::offers_another_post(&self.common, banner)
    }

    fn lacks_second_disk(&mut self) -> bool {
        self.relay.lacks_second_disk(&self.common)
    }

    fn has_only_copy(&mut self, lane: Lane) -> bool {
        let is_own = |id: &&FlowId| {
            id.source == self.common.me && id.class != Class::Control && !self.common.keyring.is_for_me(**id)
        };
        let mut own = self.common.flows.keys().filter(is_own).filter(|id| lane_of(id.class) == lane);
        own.any(|id| !self.common.flows[id].on_one_disk().is_empty())
    }

    fn next_hop(&mut self, destination: NodeId) -> Option<NodeId> {
        let router = &self.common.router;
        let is_for_a_post = destination == NodeId::ANY_POST || self.common.keyring.is_post(destination);
        router.downhill(destination).first().copied().or_else(|| router.uplink().filter(|_| is_for_a_post))
    }

    fn distance(&mut self) -> Option<u64> {
        let router = &self.common.router;
        let routes = router.reachable_posts().filter_map(|post| router.route(post));
        routes.map(|hop| hop.airtime(1000).as_micros() as u64).min()
    }
}
