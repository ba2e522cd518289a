//! Meetings begin and end, and records arrive.

use std::time::Duration;

use embermesh_bundle::{Malformed, NodeId, Reader, Role};
use embermesh_link::{Event, Lane};

use crate::core::{Core, LinkCall, flows_to};
use crate::neighbour::{Greeting, Neighbour};
use crate::wire::{Hello, Record, RunReader};

const HUBS_GREET_EVERY: Duration = Duration::from_secs(120);
const MOST_HOLDS: usize = 1024;

impl Core {
    pub fn handle_link_event(&mut self, event: Event) {
        match event {
            Event::Up { peer, certificate, cost, min_round_trip } => {
                tracing::debug!(%peer, cost, "a meeting begins");
                let neighbour = Neighbour::new(peer, certificate.role, cost, min_round_trip, self.now());
                self.neighbours.insert(peer, Box::new(neighbour));

                self.link_calls.push(LinkCall::Wake(peer, Lane::Urgent));
                self.router.meet(peer, certificate.role, cost);
            }
            Event::Cost { peer, cost } => {
                if let Some(neighbour) = self.neighbours.get_mut(&peer) {
                    neighbour.cost = cost;
                    self.price_link(peer);
                }
            }
            Event::Record { peer, bytes, .. } => {
                if self.hear_record(peer, &bytes).is_err() {
                    self.counters.rejected += 1;
                }
            }
            Event::Down { peer } => self.part(peer),
        }
    }

    /// Replans the flows whose routes have changed, and wakes the links that have gossip to carry.
    pub fn follow_routes(&mut self) {
        let now = self.now();

        self.router.settle(now);
        let wakes = self.router.take_talkative().into_iter().map(|peer| LinkCall::Wake(peer, Lane::Urgent));
        self.link_calls.extend(wakes);
        let changed = self.router.take_changed();
        if changed.is_empty() {
            return;
        }
        let hubs: Vec<_> = self.router.hubs().filter(|(hub, _)| changed.contains(hub)).collect();
        if !hubs.is_empty() && self.role != Role::Sensor {
            hubs.into_iter().for_each(|(hub, hop)| self.follow_hub(hub, hop.via));
            self.send_wish();
        }
        let uplink = self.router.uplink();
        if std::mem::replace(&mut self.relay.uplink, uplink) != uplink {
            self.dirty.extend(self.flows.keys());
        }
        for &destination in &changed {
            self.dirty.extend(self.flows.range(flows_to(destination)).map(|(&id, _)| id));
        }
        if changed.iter().any(|&destination| self.keyring.is_post(destination)) {
            // Anyone can advertise a post, so only those with a certificate count.
            let posts: Vec<NodeId> = self.router.reachable_posts().filter(|&post| self.keyring.is_post(post)).collect();
            self.scheme.reach(&posts, now);
            let since = |post| self.relay.reachable_since.get(&post).copied().unwrap_or(now);
            self.relay.reachable_since = posts.into_iter().map(|post| (post, since(post))).collect();
        }
    }

    /// Tells the router what a link costs. One to a suspect is used only if there is no other.
    pub fn price_link(&mut self, peer: NodeId) {
        if let Some(neighbour) = self.neighbours.get(&peer) {
            let penalty = if neighbour.suspect { 100_000_000 } else { 0 };
            self.router.meet(peer, neighbour.role, neighbour.cost.saturating_add(penalty));
        }
    }

    pub fn hello_for(&mut self, peer: NodeId) -> Option<Hello> {
        let now = self.now();
        let card = self.card_for(self.neighbours.get(&peer).filter(|neighbour| neighbour.hello_due)?.role);
        let neighbour = self.neighbours.get_mut(&peer)?;
        (neighbour.hello_due, neighbour.greeted) = (false, (now, card.profile.roaming));
        let (time, decrees) = (self.clock.testify(), self.keyring.decrees_digest());
        Some(Hello { time, monotonic_ms: now.as_millis(), card, decrees })
    }

    /// Keeps long meetings up to date with this node's prospects.
    pub fn refresh_hellos(&mut self) {
        let now = self.now();
        let roaming = self.scheme.profile(Role::Sensor, now).roaming;
        for (&peer, neighbour) in &mut self.neighbours {
            let both_hubs = self.role != Role::Sensor && neighbour.role != Role::Sensor;
            let (greeted_at, was_roaming) = neighbour.greeted;
            let has_news = neighbour.role == Role::Sensor && self.scheme.has_news_since(greeted_at);
            if has_news || roaming != was_roaming || (roaming && both_hubs && now - greeted_at >= HUBS_GREET_EVERY) {
                neighbour.hello_due = true;
                self.link_calls.push(LinkCall::Wake(peer, Lane::Urgent));
            }
        }
    }

    fn hear_record(&mut self, from: NodeId, bytes: &[u8]) -> Result<(), Malformed> {
        let now = self.now();
        let neighbour = self.neighbours.get_mut(&from).ok_or(Malformed("a record outside a meeting"))?;
        let mut input = Reader::new(bytes);
        let record: Record = input.get()?;
        tracing::trace!(%from, ?record);
        record.check_size(bytes.len())?;
        match record {
            Record::Run(header) => return self.hear_run(from, header, RunReader::new(input)),
            Record::Hello(hello) => self.hear_hello(from, hello),
            Record::Gossip(gossip) => self.router.hear(from, gossip, now),
            Record::Offer(offer) => self.hear_offer(from, &offer),
            Record::Answer(answer) => _ = self.hear_answer(from, answer),
            Record::Notice(notice) => self.hear_notice(from, notice, None),
            Record::Returned { flow, pieces } => _ = self.hear_returned(from, flow, &pieces),
            Record::Hold { destination, class, held } => {
                if held && neighbour.holds.len() < MOST_HOLDS {
                    neighbour.holds.insert((destination, class));
                } else {
                    neighbour.holds.remove(&(destination, class));
                }
                let lifting = self.router.route(destination).is_none();
                let affected = self.flows.range(flows_to(destination)).filter(|(id, _)| id.class == class || lifting);
                self.dirty.extend(affected.map(|(&id, _)| id));
            }
            Record::Question { flow, pieces } => self.hear_question(from, flow, &pieces),
            Record::GoAhead { flow, pieces } => _ = self.hear_go_ahead(flow, &pieces),
            Record::Wish(wish) => _ = self.hear_wish(from, wish),
            Record::Parcel(parcel) => return self.hear_parcel(from, parcel),
            Record::Arrived(word) => self.hear_arrival(from, &word),
            Record::Disowned { flow, pieces } => _ = self.hear_disowned(from, flow, &pieces),
            Record::Probe(probe) => self.hear_probe(from, probe),
            Record::Decree(decree) => return self.hear_decree(*decree),
        }
        Ok(())
    }

    fn hear_hello(&mut self, from: NodeId, hello: Hello) {
        let now = self.now();
        let Some(neighbour) = self.neighbours.get_mut(&from) else { return };
        let greeting =
            Greeting { profile: hello.card.profile.clone(), monotonic_ms: hello.monotonic_ms, heard_at: now };
        // Loss and pauses hold hellos up. The first is no older than the meeting, and a later one dates itself.
        let lateness = neighbour.greeting.as_ref().map_or(now - neighbour.met_at, |last| {
            let written_apart = Duration::from_millis(hello.monotonic_ms.saturating_sub(last.monotonic_ms));
            (now - last.heard_at).saturating_sub(written_apart)
        });
        let is_first = neighbour.greeting.replace(greeting).is_none();
        if let Some(encounter) = neighbour.encounter().filter(|_| is_first) {
            self.scheme.meet(encounter, now);
        }
        let may_want_copies = neighbour.encounter().is_some_and(|other| self.scheme.is_candidate(other));
        neighbour.may_want_copies = may_want_copies;
        self.clock.hear(hello.time, lateness + neighbour.round_trip);
        let role = neighbour.role;
        self.hear_card(vec![self.me, from], role, hello.card);
        if is_first && hello.decrees != self.keyring.decrees_digest() {
            for decree in self.keyring.decrees().cloned().collect::<Vec<_>>() {
                self.tell(from, Lane::Urgent, Record::Decree(Box::new(decree)));
            }
        }
        // A carrier meets sensors all the time and holds many flows, so it plans only those that one could matter to.
        let concerns_all = may_want_copies || !self.role.is_carrier();
        let concerned = self.flows.iter().filter(|(_, flow)| concerns_all || !flow.kept.is_empty());
        self.dirty.extend(concerned.map(|(&id, _)| id));
    }

    fn part(&mut self, peer: NodeId) {
        tracing::debug!(%peer, "a meeting ends");
        self.neighbours.remove(&peer);
        self.router.part(peer);
        self.forget_old_partners();
        self.relay.signals.retain(|&(_, to, _), _| to != peer);
        self.relay.holding.values_mut().for_each(|peers| _ = peers.remove(&peer));
        let mut ended = Vec::new();
        for (&id, flow) in &mut self.flows {
            if let Some(index) = flow.dealings.iter().position(|dealing| dealing.peer == peer) {
                ended.push((id, flow.dealings.swap_remove(index)));
            }
        }
        for (id, dealing) in ended {
            self.mend_chain(id, &dealing.succeeds, &dealing.shadows);
            self.miss_partner(id, peer, dealing.mirrors);
        }
    }
}
