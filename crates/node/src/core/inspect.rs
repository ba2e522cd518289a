//! Answers to "how is this node?" and "where is this message?".

use std::collections::BTreeSet;
use std::time::Duration;

use embermesh_api::status::{Backlog, FaultStatus, Holding, NeighbourStatus, PostRoute, State, Status, Trace};
use embermesh_bundle::{Class, FlowId, MessageId, NodeId, Ranges};
use embermesh_routing::Hop;
use embermesh_spread::Layout;

use super::Core;
use crate::flow::{Flow, Held};
use crate::handles::OutboxRoom;
use crate::outbox::{Ending, Fate};
use crate::relay::METERED_PENALTY;
use crate::relay::exchange::Exchange;

const PROMISED: Duration = Duration::from_secs(30);
/// Longer than the pause before refused pieces are offered again.
const REFUSAL_STANDS_FOR: Duration = Duration::from_secs(120);
const BLOCKERS_SPELT_OUT: usize = 8;

impl Core {
    #[cfg(test)]
    pub fn limit_memory(&mut self, bytes: u64) {
        self.common.memory_bytes = bytes;
    }

    pub fn holdings(&self) -> Vec<Holding> {
        let holding = |id: FlowId, flow: &Flow| Holding {
            flow: id,
            held: flow.held().clone(),
            owed: flow.owed(),
            copies: flow.held().without(flow.relay.no_share()),
        };
        self.common
            .flows
            .iter()
            .filter(|(_, flow)| !flow.held().is_empty())
            .map(|(&id, flow)| holding(id, flow))
            .collect()
    }

    pub fn status(&self) -> Status {
        let (now, store) = (self.common.now(), self.common.vault.store());
        let mut owed: Vec<Backlog> = Class::ALL.iter().map(|&class| Backlog { class, messages: 0, bytes: 0 }).collect();
        let (mut oldest_ms, mut on_one_disk, mut tasks_behind_a_gap, mut over_capacity) =
            (None, self.parts.outbox.untold_cancellations(), 0, false);
        for (_, task) in self.parts.inbox.stalled(&self.common.flows, &self.common.clock).values().flatten() {
            tasks_behind_a_gap += u64::from(task.is_in_time(Class::Task, &self.common.clock));
        }
        let mut seals_refused_by = BTreeSet::new();
        for (&id, flow) in self.common.flows.iter() {
            let pieces = flow.owed();
            let age_of_first =
                |pieces: &Ranges| flow.among(pieces).next().map(|held| self.common.clock.age(held.stamp).least);
            owed[id.class as usize].messages += messages_in(flow, &pieces);
            owed[id.class as usize].bytes += flow.bytes_of(&pieces);
            // Control messages wait in a healthy mesh too, above all as second copies of unread reports.
            oldest_ms = oldest_ms.max(age_of_first(&pieces).filter(|_| id.class != Class::Control));
            if self.common.keyring.is_for_me(id) {
                let cleared = self.parts.inbox.ledgers().get(&id).map(|ledger| ledger.queued.union(&flow.in_doubt()));
                let waiting = flow.held().without(&cleared.unwrap_or_default());
                // One that may be stale is withheld for its own age, and not for another task.
                let is_behind = |task: &&Held| id.class == Class::Task && task.is_in_time(id.class, &self.common.clock);
                let behind =
                    flow.whole_messages(&waiting).filter(is_behind).skip(flow.destination.awaits_a_file().into());
                tasks_behind_a_gap += behind.count() as u64;
                continue;
            }
            if id.source == self.common.me && flow.port().is_none() {
                let alone = flow.on_one_disk().union(&self.objects.on_one_disk(flow, &self.common));
                on_one_disk += match id.class {
                    // Only cancellations and results have mirrors. Some are written after their call has been answered.
                    Class::Control => {
                        flow.among(&alone.union(flow.embargoed())).filter(|it| it.is_first && it.mirrors > 0).count()
                            as u64
                    }
                    _ => messages_in(flow, &alone),
                };
            }
            if !pieces.is_empty() && flow.relay.seals_refused_at().is_some_and(|at| now - at < REFUSAL_STANDS_FOR) {
                seals_refused_by.extend((id.source == self.common.me).then_some(id.destination));
                continue;
            }
            let is_long_live = self.relay.reachable_since(id.destination).is_some_and(|since| now - since > PROMISED);
            let has_waited = || age_of_first(&flow.active()).is_some_and(|ms| Duration::from_millis(ms) > PROMISED);
            over_capacity |= is_long_live && has_waited() && id.class != Class::Bulk;
        }
        let neighbours = self.common.neighbours.values().map(|neighbour| NeighbourStatus {
            link: Default::default(),
            node: neighbour.node,
            role: neighbour.role,
            met_s_ago: (now - neighbour.met_at).as_secs_f64(),
            last_progress_s_ago: neighbour.last_progress.map(|at| (now - at).as_secs_f64()),
            suspect: neighbour.suspicion.is_suspect(),
            saves_power: neighbour.saves_power(),
            clock_s: neighbour
                .last_hello
                .as_ref()
                .map(|it| it.wall_ms as f64 / 1000.0 + (now - it.heard_at).as_secs_f64()),
        });
        Status {
            node: self.common.me,
            role: self.common.role,
            fleet: self.common.keyring.fleet_name(),
            uptime_s: self.common.clock.uptime().as_secs_f64(),
            saves_power: self.common.saves_power,
            sleeps_for_s: None,
            store_capacity_bytes: store.capacity_bytes(),
            store_free_bytes: store.free_bytes(),
            store_use: self.room().store_use(self.parts.decrees.quarantine.bytes()),
            damaged_records: store.damaged_records(),
            owed,
            oldest_owed_s: oldest_ms.map(|ms| ms as f64 / 1000.0),
            on_one_disk,
            in_doubt: self.parts.inbox.in_doubt(&self.common.flows).count() as u64,
            quarantined: self.parts.decrees.quarantine.messages(),
            quarantine_turned_away: self.parts.decrees.quarantine.turned_away(),
            tasks_behind_a_gap,
            blocking_tasks: self.parts.outbox.blocking_tasks(self.common.me),
            inbox_unread: self.parts.inbox.unread(),
            inbox_before_a_task: (self.parts.inbox.log().unacknowledged())
                .take_while(|(stored, _)| stored.batch.flow.class != Class::Task)
                .map(|(_, items)| items.end - items.start)
                .sum(),
            reports_unread: self.parts.outbox.reports().unread(),
            inbox_owner: self.parts.inbox.log().ownership.name().map(Into::into),
            reports_owner: self.parts.outbox.reports().ownership.name().map(Into::into),
            over_capacity,
            unannounced: self.parts.inbox.unannounced.recent(now).collect(),
            seals_refused_by: seals_refused_by.into_iter().collect(),
            time_is_guessed: self.common.clock.is_guessing(),
            reachable_posts: self.common.router.reachable_posts().collect(),
            post_routes: (self.common.router.reachable_posts())
                .filter_map(|post| Some((post, self.common.router.route(post)?)))
                .map(post_route)
                .collect(),
            neighbours: neighbours.collect(),
            radios: Vec::new(),
            in_earshot: 0,
            strangers: Vec::new(),
            counters: self.common.counters.clone(),
            faults: self.common.vault.hung_for(now).map(hung_disk).into_iter().collect(),
        }
    }

    pub fn trace(&self, id: MessageId) -> Trace {
        let flow = self.common.flows.get(&id.flow);
        let held = flow.and_then(|flow| flow.get(id.seq));
        let fate = self.parts.outbox.fate(id, &self.common.flows);
        let awaited = if let Fate::Awaited(awaited) = &fate { Some(awaited) } else { None };
        let stamp = held.map(|held| held.stamp).or(awaited.map(|awaited| awaited.stamp));
        let pieces = held.map_or(id.seq..id.seq + 1, Held::onward);
        let exchanges = flow.iter().flat_map(|flow| flow.relay.exchanges());
        // A source speaks only of the copies that it can count on.
        let copies = |one: &Exchange| if id.flow.source == self.common.me { one.promised() } else { one.has.clone() };
        let present =
            exchanges.filter(|exchange| copies(exchange).covers(pieces.clone())).map(|exchange| exchange.peer);
        let absences = flow.iter().flat_map(|flow| flow.relay.absences());
        let absent = absences.filter(|absence| absence.pieces.covers(pieces.clone())).map(|absence| absence.peer);
        // Whoever has only the stub of a group's file has no copy of the message.
        let copies_on = match held.and_then(|held| self.common.vault.objects.stub_in(held.record)) {
            Some(stub) => self.objects.keepers_of(stub.content).collect(),
            None => present.chain(absent).collect(),
        };
        let (state, waiting_for) = match flow.filter(|_| matches!(fate, Fate::Stored(_))) {
            Some(flow) => self.state_of_held(id, flow, &fate),
            None if self.parts.decrees.quarantine.has(id) => {
                (State::Arrived, Some("someone to take it from the quarantine, since its key is revoked".into()))
            }
            None => {
                let ledger = self
                    .parts
                    .inbox
                    .ledgers()
                    .get(&id.flow)
                    .map(|ledger| Fate::Ended(Ending::of(id.seq, &ledger.tally)));
                match ledger.as_ref().unwrap_or(&fate).state().unwrap_or(State::Unknown) {
                    State::Expired if ledger.is_some() && id.flow.destination == NodeId::ANY_POST => {
                        (State::Unknown, Some("nothing here; only its source knows whether another post had it".into()))
                    }
                    State::Overdue => (State::Overdue, Some("its destination to say how it ended".into())),
                    state => (state, None),
                }
            }
        };
        let age_s = stamp.map(|stamp| self.common.clock.age(stamp).least as f64 / 1000.0);
        let is_own_task = id.flow.source == self.common.me && id.flow.class == Class::Task;
        let is_open = is_own_task && held.is_some() && state != State::InDoubt;
        let blocked_by = if is_open { self.parts.outbox.blocking(id) } else { Vec::new() };
        let is_blocker = is_own_task && self.parts.outbox.as_blocker(id).is_some();
        let waiting_for = match waiting_for {
            _ if !blocked_by.is_empty() && !is_blocker => Some(describe_blockers(&blocked_by)),
            reason if is_blocker => {
                let reason = reason.map_or("a cancellation".into(), |reason| format!("{reason}, or a cancellation"));
                Some(format!("{reason}; node {} runs no later task until then", id.flow.destination))
            }
            reason => reason,
        };
        Trace { id, state, age_s, copies_on, waiting_for, blocked_by: blocked_by.into() }
    }

    fn state_of_held(&self, id: MessageId, flow: &Flow, fate: &Fate) -> (State, Option<String>) {
        let (seq, ends_here) = (id.seq, self.common.keyring.is_for_me(id.flow));
        let destination = match id.flow.destination {
            _ if ends_here => format!("node {}", self.common.me),
            NodeId::ANY_POST => "a post".to_owned(),
            node => format!("node {node}"),
        };
        if flow.in_doubt().contains(seq) {
            let reason = match self.parts.inbox.ledgers().get(&id.flow) {
                // Only the destination knows whether its application has settled it.
                _ if !ends_here => format!("{destination}, where `trace` says why"),
                Some(ledger) if ledger.lacked.contains(seq) => {
                    format!("its turn and the word of node {}, or else a cancellation", id.flow.source)
                }
                _ => format!("the application on {destination} to settle it"),
            };
            return (State::InDoubt, Some(reason));
        }
        if let Some(held) = flow.get(seq).filter(|held| !held.is_in_time(id.flow.class, &self.common.clock)) {
            let reason = match self.common.clock.is_unsure_of(held.stamp) {
                true => "a clock that agrees on how long this node was off",
                false => "proof that its lifetime is over",
            };
            let state = fate.state().unwrap_or(if ends_here { State::Arrived } else { State::Accepted });
            return (state, Some(format!("{reason}; it is withheld, since it may be stale")));
        }
        let stub = flow.get(seq).and_then(|held| self.common.vault.objects.stub_in(held.record));
        if let Some(content) = stub.map(|stub| stub.content) {
            let percent = 100 * self.common.vault.objects.held(content).count() / Layout::of(content).parts();
            if ends_here && percent < 100 && self.objects.lacks_room_for(content) {
                let (len, cap) = (content.len, self.common.vault.store().capacity_bytes());
                return (
                    State::Arrived,
                    Some(format!("room for the group's file of {len} bytes, in a store of {cap}")),
                );
            } else if ends_here && percent < 100 {
                return (State::Arrived, Some(format!("the rest of the group's file, of which {percent}% is here")));
            } else if !ends_here && flow.relay.is_at_destination(seq) {
                let reason =
                    format!("{destination} to find room for the group's file, get it from its neighbours and read it");
                return (fate.state().unwrap_or(State::HandedOn), Some(reason));
            }
        }
        if ends_here {
            let is_whole = flow.get(seq).is_some_and(|held| flow.held().covers(held.onward()));
            let stalled = self.parts.inbox.stalled(&self.common.flows, &self.common.clock);
            let is_stalled = stalled.values().flatten().any(|(flow, task)| (*flow, task.seq) == (id.flow, seq));
            let reason = match self.parts.inbox.ledgers().get(&id.flow) {
                _ if is_stalled => "an earlier task from the same issuer, which may be stale",
                Some(ledger) if ledger.queued.contains(seq) => "the application to read it",
                _ if !is_whole => "the rest of its pieces",
                _ if !self.parts.inbox.log().is_open() => "the application's first read since this node started",
                _ if id.flow.class == Class::Task => "an earlier task from the same issuer, or that issuer's word",
                _ => "a neighbour to confirm the time",
            };
            return (State::Arrived, Some(reason.into()));
        }
        let pieces = flow.get(seq).map_or(seq..seq + 1, Held::onward);
        let successor = flow.relay.exchanges().iter().find(|exchange| exchange.succeeds.covers(pieces.clone()));
        let reason = match (successor, self.common.router.route_of(id.flow)) {
            (Some(exchange), _) if stub.is_some() => {
                format!("a receipt; node {} has the order, and perhaps not the file", exchange.peer)
            }
            (Some(exchange), _) => format!("a receipt; node {} has custody", exchange.peer),
            _ if id.flow.source == self.common.me && !flow.held().without(flow.damaged()).covers(pieces.clone()) => {
                "a retry or a neighbour's copy, since some of it is damaged or missing here".into()
            }
            (None, Some(hop)) => format!("its turn on the link to node {}, or for room there", hop.via),
            (None, None) => format!("a path to {destination}, or a carrier"),
        };
        // Only a neighbour's word counts: a piece that was sent may have gone into a dead link.
        let promised = flow.relay.exchanges().iter().flat_map(|one| [&one.succeeds, &one.answers_for, &one.mirrors]);
        let promised = promised.chain(flow.relay.absences().iter().map(|absence| &absence.pieces));
        let here = flow.custody().union(flow.embargoed()).intersection(&pieces.into());
        let has_gone_on = promised.fold(here, |only_here, set| only_here.without(set)).is_empty()
            && stub.is_none_or(|stub| self.objects.keepers_of(stub.content).next().is_some());
        let state = fate.state().unwrap_or(if has_gone_on { State::HandedOn } else { State::Accepted });
        (state, Some(reason))
    }
}

fn describe_blockers(tasks: &[MessageId]) -> String {
    let names: Vec<String> = tasks.iter().take(BLOCKERS_SPELT_OUT).map(MessageId::to_string).collect();
    let more = tasks.len() - names.len();
    let more = if more > 0 { format!(" and {more} more") } else { String::new() };
    format!("earlier tasks to run, end or be cancelled: {}{more}", names.join(", "))
}

/// How many messages have any of `pieces`.
fn messages_in(flow: &Flow, pieces: &Ranges) -> u64 {
    let mut end = None;
    flow.among(pieces).filter(|held| end.replace(held.onward().end) != end).count() as u64
}

fn hung_disk(waited: Duration) -> FaultStatus {
    FaultStatus { part: "disk".into(), cause: "a write has not returned".into(), for_s: waited.as_secs_f64() }
}

fn post_route((post, hop): (NodeId, Hop)) -> PostRoute {
    // Every penalty is a multiple of this one, and takes no time.
    let (cost_us, penalty_us) = (hop.airtime(1000).as_micros(), u128::from(METERED_PENALTY));
    let is_last_resort = hop.is_paid() || hop.terms().is_suspect;
    let airtime_us = if is_last_resort { cost_us % penalty_us } else { cost_us };
    PostRoute { post, via: hop.via, airtime_ms: airtime_us as f64 / 1e3, is_last_resort }
}
