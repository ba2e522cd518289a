//! The taker's side of [logs](super::logs): it hears marks, requests what it lacks, and stores what comes.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, Malformed, NodeId, Ranges, Role};
use embermesh_keyring::Verified;
use embermesh_link::Lane;
use embermesh_routing::{Haste, LATE};
use embermesh_wire::logs::{Entries, Log, LogTalk, MOST_MARKS, MOST_RANGES_MARKED, Marks, Rank, Wish};
use embermesh_wire::parcel::Bulletin;
use embermesh_wire::{Purpose, Record, RunHeader, RunReader, Terms};

use super::Relaying;
use super::ends::Unwelcome;
use super::logs::{Debt, OpenRequest, covered, is_narrow, lane_for, rank, signed_s, worthwhile_step_s};
use super::view::View;
use crate::io::LinkCall;
use crate::neighbour::Neighbour;

/// One request is for about this much airtime, by the pieces' sizes in a store.
const REQUEST_AIRTIME: Duration = Duration::from_millis(700);
const LEAST_REQUEST_BYTES: u64 = 1000;
const MOST_REQUEST_BYTES: u64 = 256 << 10;
/// How many requests are waited for on one lane of a modem, and of any other radio. Ranks that yield get half of that.
const MOST_AWAITED: [usize; 2] = [4, 8];
/// A request is overdue when nothing has come of it for this long, and for what the link itself needs.
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
/// A notice of readings costs as much as three of them, and the next will say more. So a modem carries one this often.
const NOTICES_APART: Duration = Duration::from_secs(600);
/// So many logs are looked at for one event.
const MOST_LOOKS: usize = 512;

/// Room is given as to custody for what is on its way out, and otherwise as to any spare.
fn purpose_for(rank: Rank) -> Purpose {
    if matches!(rank, Rank::Urgent | Rank::Route | Rank::Home) { Purpose::Lift } else { Purpose::Copy }
}

/// Whether a flow's notices go back to a neighbour just because it has had the pieces. On a narrow link most would only
/// clear spares, which a bulletin does for less.
fn is_retraced(view: &View, id: FlowId, peer: NodeId) -> bool {
    view.neighbours.get(&peer).is_some_and(|link| !is_narrow(view, link))
        || view.keyring.is_for_me(id) && id.class.is_urgent()
}

fn request_bytes(link: &Neighbour) -> u64 {
    link.bytes_in(REQUEST_AIRTIME.max(2 * link.round_trip)).clamp(LEAST_REQUEST_BYTES, MOST_REQUEST_BYTES)
}

fn answer_due_at(view: &View, peer: NodeId) -> Instant {
    let turn = view.talk.air_to(peer).map_or(Duration::ZERO, |air| air.turn_within);
    let round_trip = view.neighbours.get(&peer).map_or(Duration::ZERO, |link| link.round_trip);
    view.now + ANSWER_WITHIN * view.slowness(peer) + 2 * (turn + round_trip)
}

impl Relaying<'_> {
    pub fn hear_log_talk(&mut self, from: NodeId, lane: Lane, talk: LogTalk) -> Result<(), Malformed> {
        let now = self.common.now();
        // A hello goes ahead on the urgent lane, but its frames may be the later to arrive.
        self.open_sessions(from).ok_or(Malformed("this node keeps no logs"))?;
        self.copies.logs.look_by(now);
        match talk {
            LogTalk::Marks(marks) => return self.hear_marks(from, lane, marks),
            LogTalk::Request(wishes) => return self.hear_request(from, lane, wishes),
            LogTalk::Served => _ = self.end_request(from, lane),
            LogTalk::Editions(ages) => {
                let view = View::new(self.common, self.ways);
                self.copies.logs.session(from, Lane::Normal).into_iter().for_each(|it| it.editions.hear(&view, &ages));
            }
            LogTalk::AskForBulletin(post) => _ = self.give_bulletin(from, post),
            LogTalk::Bulletin { bulletin, age_s } => self.take_bulletin(bulletin, age_s),
        }
        Ok(())
    }

    pub(super) fn open_sessions(&mut self, peer: NodeId) -> Option<()> {
        let view = View::new(self.common, self.ways);
        let neighbour = view.neighbours.get(&peer).filter(|_| view.keeps_logs())?;
        if self.copies.logs.session(peer, Lane::Normal).is_none() {
            self.copies.logs.handle_meeting(&view, neighbour);
            self.common.replan_every_flow();
        }
        Some(())
    }

    fn hear_marks(&mut self, from: NodeId, lane: Lane, Marks(marks): Marks) -> Result<(), Malformed> {
        let (now, role) = (self.common.now(), self.common.role);
        for mark in marks {
            let pieces = mark.pieces.clone();
            let Some(session) = self.copies.logs.session(from, lane) else { break };
            let slot = session.taking.hear(role, mark)?;
            let (log, on_offer) = (session.taking.get(slot).log, session.taking.get(slot).on_offer());
            let view = View::new(self.common, self.ways);
            if lane_for(log) != lane || !view.is_log(log.flow) {
                continue;
            }
            let count = self.lacking(log, on_offer).count();
            self.copies.logs.session(from, lane).into_iter().for_each(|it| it.taking.enqueue(slot, count));
            if log.entries != Entries::Outcomes {
                self.copies.logs.note_interest(&view, log.flow);
                self.copies.logs.session(from, Lane::Normal).into_iter().for_each(|it| it.traded_at = Some(now));
                self.answer_with_outcomes(from, log, &pieces);
            }
        }
        Ok(())
    }

    /// Whoever marks what has arrived shows that its notice has yet to go round.
    fn answer_with_outcomes(&mut self, from: NodeId, Log { flow: id, entries }: Log, pieces: &Ranges) -> Option<()> {
        let is_for_me = self.common.keyring.is_for_me(id);
        let known = self.board.known_outcomes(self.common, self.ends, id);
        let is_settled = is_for_me || !known.intersection(pieces).is_empty();
        let (is_owed, view) = (entries == Entries::Debts, self.view());
        (is_settled || is_owed).then_some(())?;
        let is_asking = is_owed || is_retraced(&view, id, from);
        let receipt = self.copies.logs.receipts.open(id, self.common.now())?;
        is_asking.then(|| receipt.note_asker(from));
        is_owed.then(|| self.copies.logs.note_debts(id, pieces.clone(), self.common.now()));
        Some(())
    }

    fn hear_request(&mut self, from: NodeId, lane: Lane, wishes: Vec<Wish>) -> Result<(), Malformed> {
        let is_welcome = self.copies.logs.session(from, lane).is_some_and(|it| it.giving.has_room_for_a_request());
        is_welcome.then_some(()).ok_or(Malformed("a neighbour has too much on order"))?;
        let mut pressing_bytes = 0;
        for Wish { slot, pieces, pattern } in wishes {
            let Some(session) = self.copies.logs.session(from, lane) else { break };
            let (log @ Log { flow: id, .. }, rank) = session.giving.named(slot)?;
            if log.entries != Entries::Pieces {
                session.giving.note_given(log, &pieces);
                let notice = self.herald().notice_at_hand(id);
                notice.into_iter().for_each(|notice| self.herald().send_notice(from, notice));
                continue;
            }
            let flow = self.common.flows.get(&id).filter(|_| !rank::yields(rank));
            pressing_bytes += flow.map_or(0, |flow| flow.bytes_of(&pieces.intersection(flow.held())));
            session.giving.debts.push_back(Debt::Pieces(log, pieces, rank));
            if let Some((taker, name)) = self.common.neighbours.get_mut(&from).zip(pattern) {
                taker.patterns_sent[lane as usize].learn(taker.role, name);
            }
        }
        self.copies.logs.session(from, lane).into_iter().for_each(|it| it.giving.debts.push_back(Debt::EndOfRequest));
        let view = View::new(self.common, self.ways);
        self.copies.logs.press(&view, &view.neighbours[&from], pressing_bytes);
        self.common.link_calls.push(LinkCall::Wake(from, lane));
        Ok(())
    }

    /// Stores the pieces that were requested. No answer goes back, and they wait for a sync that something else demands.
    pub(super) fn hear_pulled(&mut self, from: NodeId, header: RunHeader, mut run: RunReader) -> Result<(), Malformed> {
        let (id, now) = (header.terms.flow, self.common.now());
        let log = Log { flow: id, entries: Entries::Pieces };
        let due_at = answer_due_at(&self.view(), from);
        let Some(session) = self.copies.logs.session(from, lane_for(log)) else { return Ok(()) };
        session.taking.open.iter_mut().filter_map(|request| request.due_at.as_mut()).for_each(|at| *at = due_at);
        let lots = session.taking.open.front().into_iter().flat_map(|request| &request.lots);
        let Some((_, asked, rank)) = lots.into_iter().find(|(other, ..)| *other == log).cloned() else { return Ok(()) };
        let is_for_me = self.common.keyring.is_for_me(id);
        let has_place = is_for_me || self.copies.logs.stock.contains(&id);
        let wanted = if has_place { self.lacking(log, asked) } else { Ranges::default() };
        let transit_ms = self.courier().bound_transit(from, header.takers_ms);
        let (terms, mut stored) = (Terms { purpose: purpose_for(rank), ..header.terms }, Ranges::default());
        while let Some((mut piece, mut age)) = run.next_piece()? {
            let seq = piece.seq;
            age.most = age.most.saturating_add(transit_ms);
            piece.travel.mirrors = 0;
            self.common.counters.pieces_received += 1;
            piece.coding.pattern.iter().for_each(|pattern| self.copies.logs.stock.note_pattern(&id, pattern));
            self.common.keyring.find_key(&id, &mut piece);
            if !wanted.contains(seq) {
                self.common.counters.duplicates_received += 1;
            } else if self.ends.quarantine_arrival(self.common, id, &piece, age).is_none() {
                match self.taker().store_received(terms, piece, age) {
                    Ok(()) => stored.insert_one(seq),
                    Err(Unwelcome::Refused(reason)) if !reason.is_full() => {}
                    Err(_) => {
                        self.copies.logs.session(from, lane_for(log)).into_iter().for_each(|it| it.taking.put_off(log))
                    }
                }
            }
        }
        if stored.is_empty() {
            return Ok(());
        }
        let is_asking = is_retraced(&self.view(), id, from);
        let receipt = (is_asking || is_for_me).then(|| self.copies.logs.receipts.open(id, now)).flatten();
        receipt.filter(|_| is_asking).into_iter().for_each(|receipt| receipt.note_asker(from));
        let flow = self.common.flow_mut(id);
        if is_for_me {
            let written = flow.written;
            self.common.vault.demand(written);
        } else {
            flow.relay.logged.add(&stored.intersection(flow.held()));
            flow.relay.idle_since = None;
        }
        Ok(())
    }

    fn end_request(&mut self, from: NodeId, lane: Lane) -> Option<()> {
        let request = self.copies.logs.session(from, lane)?.taking.open.pop_front()?;
        let mut has_brought_any = false;
        for (log, asked, _) in request.lots {
            let missing = self.lacking(log, asked.clone());
            has_brought_any |= missing != asked;
            if !missing.is_empty() {
                self.copies.logs.ask_elsewhere(log, self.common.now());
            }
        }
        self.copies.logs.session(from, lane)?.taking.note_answer(has_brought_any);
        Some(())
    }

    /// The part of `offered` that this node has a use for.
    fn lacking(&self, Log { flow: id, entries }: Log, mut offered: Ranges) -> Ranges {
        let (is_for_me, flow) = (self.common.keyring.is_for_me(id), self.common.flows.get(&id));
        match entries {
            Entries::Pieces if id.source != self.common.me => {
                offered.subtract(&self.board.known_outcomes(self.common, self.ends, id));
                offered.subtract(&self.ends.arrived(id));
                flow.into_iter().for_each(|flow| offered.subtract(&flow.sound().without(&flow.relay.outdated)));
                offered.remove(0..if is_for_me { 0 } else { covered(&self.copies.bulletins, id) });
                offered
            }
            Entries::Outcomes if !is_for_me => {
                let mut known = self.board.get(id).map(Verified::needless).unwrap_or_default();
                flow.into_iter().for_each(|flow| known.subtract(flow.held()));
                offered.without(&known)
            }
            _ => Ranges::default(),
        }
    }

    /// Does all that is due: gives up on requests, tells of new notices, makes requests, and wakes the links for marks.
    pub(super) fn follow_logs(&mut self) {
        let now = self.common.now();
        if self.copies.logs.look_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        let requests = self.copies.logs.sessions.values_mut().flat_map(|session| &mut session.taking.open);
        let overdue = requests.filter_map(|request| request.due_at.take_if(|at| *at <= now).map(|_| &request.lots));
        let failed: Vec<Log> = overdue.flatten().map(|&(log, ..)| log).collect();
        failed.into_iter().for_each(|log| self.copies.logs.ask_elsewhere(log, now));
        self.review_receipts();
        self.ask_for_bulletins();
        [Lane::Urgent, Lane::Normal].into_iter().for_each(|lane| self.make_requests(lane));
        let requests = self.copies.logs.sessions.values().flat_map(|session| &session.taking.open);
        requests.filter_map(|request| request.due_at).min().into_iter().for_each(|at| self.copies.logs.look_by(at));
        let view = View::new(self.common, self.ways);
        for (peer, lane, editions) in self.copies.logs.poll_talkative(&view, &self.copies.bulletins) {
            editions.into_iter().for_each(|editions| self.common.tell(peer, lane, Record::Logs(editions)));
            self.common.link_calls.push(LinkCall::Ride(peer, lane, Haste::Awaited));
        }
    }

    fn review_receipts(&mut self) {
        for _ in 0..self.common.flows_a_slice() {
            let Some(id) = self.copies.logs.receipts.changed.pop_first() else { return };
            let pinned = || self.board.get(id).map(|notice| notice.tally().arrived());
            let arrived = self.ends.published(id).or_else(pinned).unwrap_or_default();
            self.copies.logs.receipts.get_mut(id).into_iter().for_each(|receipt| receipt.arrived = arrived.clone());
            let view = View::new(self.common, self.ways);
            let is_owed = self.copies.logs.receipts.get(id).is_some_and(|it| !it.owed.without(&arrived).is_empty());
            for entries in [Some(Entries::Outcomes), is_owed.then_some(Entries::Debts)].into_iter().flatten() {
                self.copies.logs.review(&view, &self.copies.bulletins, Log { flow: id, entries });
            }
        }
        self.copies.logs.look_by(self.common.now() + Duration::from_millis(1));
    }

    /// Asks the neighbours with the best marks, until each radio has enough on order.
    fn make_requests(&mut self, lane: Lane) {
        let mut looks = 0;
        while let Some(peer) = self.next_to_ask(lane) {
            if looks >= MOST_LOOKS {
                return self.copies.logs.look_by(self.common.now() + Duration::from_millis(1));
            }
            self.request(peer, lane, &mut looks);
        }
    }

    fn next_to_ask(&mut self, lane: Lane) -> Option<NodeId> {
        let (view, logs) = (View::new(self.common, self.ways), &self.copies.logs);
        let sessions =
            || logs.sessions.iter().filter(|((_, other), _)| *other == lane).map(|(&(peer, _), it)| (peer, it));
        let busy: Vec<_> = sessions().flat_map(|(peer, it)| it.taking.awaited().map(move |_| peer)).collect();
        let (mut best, mut free_at) = (None, None);
        for (peer, place @ (_, (rank, ..))) in sessions().filter_map(|(peer, it)| Some((peer, it.taking.best()?))) {
            let link = &view.neighbours[&peer];
            let awaited = busy.iter().filter(|&&other| view.talk.radio_to(other) == view.talk.radio_to(peer)).count();
            let most = MOST_AWAITED[usize::from(!view.talk.is_on_a_modem(peer))];
            let at = logs.free_at(&view, link, rank);
            if at > view.now {
                at.bring_forward(&mut free_at);
            } else if awaited < if rank::yields(rank) { most / 2 } else { most } {
                best = best.into_iter().chain([(place.0, rank, link.cost.max(1).ilog2(), place.1, peer)]).min();
            }
        }
        free_at.into_iter().for_each(|at| self.copies.logs.look_by(at));
        best.map(|(.., peer)| peer)
    }

    /// Requests the front of what a neighbour has on offer, unless none of it turns out to be wanted.
    fn request(&mut self, peer: NodeId, lane: Lane, looks: &mut usize) -> Option<()> {
        let most_bytes = request_bytes(self.common.neighbours.get(&peer)?);
        let (_, (first_rank, ..)) = self.copies.logs.session(peer, lane)?.taking.best()?;
        let (mut wishes, mut lots, mut bytes) = (Vec::new(), Vec::new(), 0);
        while bytes < most_bytes && wishes.len() < MOST_MARKS && *looks < MOST_LOOKS {
            *looks += 1;
            let taking = &mut self.copies.logs.session(peer, lane)?.taking;
            // The rest are weighed against those of the other neighbours first.
            let best = taking.best().filter(|(_, (rank, ..))| *rank == first_rank);
            let Some((_, (rank, _, slot))) = best else { break };
            taking.enqueue(slot, 0);
            let (log, bytes_each, on_offer) =
                (taking.get(slot).log, taking.get(slot).bytes_each, taking.get(slot).on_offer());
            let mut rest = self.lacking(log, on_offer);
            for request in self.copies.logs.sessions.values().flat_map(|session| session.taking.awaited()) {
                request.lots.iter().filter(|lot| lot.0 == log).for_each(|(_, coming, _)| rest.subtract(coming));
            }
            let most =
                if log.entries == Entries::Pieces { (most_bytes - bytes).div_ceil(bytes_each) } else { u64::MAX };
            let Some(first) = rest.first() else { continue };
            let most = if log.entries == Entries::Pieces {
                self.affordable(log.flow, rank, first, most, bytes_each)
            } else {
                most
            };
            let pieces =
                rest.intersection(&(first..first.saturating_add(most)).into()).split_lowest(MOST_RANGES_MARKED);
            if most == 0 || !self.find_place(peer, log, rank) {
                self.copies.logs.session(peer, lane)?.taking.put_off(log);
                continue;
            }
            let pattern = self.copies.logs.stock.pattern(&log.flow).filter(|_| log.entries == Entries::Pieces);
            let heard = &mut self.common.neighbours.get_mut(&peer)?.patterns_heard[lane as usize];
            let pattern = pattern.and_then(|pattern| heard.promise(self.common.role, pattern));
            let taking = &mut self.copies.logs.session(peer, lane)?.taking;
            taking.note_requested(slot, &pieces);
            let is_last = rest == pieces;
            taking.enqueue(slot, rest.without(&pieces).count());
            bytes += bytes_each * if log.entries == Entries::Pieces { pieces.count() } else { 1 };
            lots.push((log, pieces.clone(), rank));
            wishes.push(Wish { slot, pieces, pattern });
            if !is_last {
                break;
            }
        }
        lots.first()?;
        let view = View::new(self.common, self.ways);
        if !rank::yields(first_rank) {
            self.copies.logs.press(&view, &view.neighbours[&peer], bytes);
        }
        let due_at = Some(answer_due_at(&view, peer));
        self.copies.logs.session(peer, lane)?.taking.open.push_back(OpenRequest { lots, due_at });
        self.common.tell(peer, lane, Record::Logs(LogTalk::Request(wishes)));
        self.common.link_calls.push(LinkCall::Wake(peer, lane));
        Some(())
    }

    /// How many of `count` pieces from `first` on there is room for.
    fn affordable(&mut self, id: FlowId, rank: Rank, first: u64, count: u64, bytes_each: u64) -> u64 {
        let purpose = purpose_for(rank);
        // A flow of spares leaves as much room free as it takes, so that no backlog shuts out the others.
        let is_spare = purpose == Purpose::Copy && !self.common.keyring.is_for_me(id);
        let held_bytes = self.common.flows.get(&id).filter(|_| is_spare).map_or(0, |flow| flow.bytes());
        let fits = |me: &Self, count: u64| {
            let bytes = count * bytes_each;
            me.ends
                .room(me.common)
                .admit(id, purpose, first, if is_spare { held_bytes + 2 * bytes } else { bytes })
                .is_ok()
        };
        if !is_spare && !fits(self, count) {
            self.ends.evict_spares_for(self.common, id);
        }
        std::iter::successors(Some(count), |count| Some(count / 2))
            .find(|&count| count == 0 || fits(self, count))
            .unwrap_or(0)
    }

    /// Whether a log may be requested now. It is then counted as taken.
    fn find_place(&mut self, peer: NodeId, Log { flow: id, entries }: Log, rank: Rank) -> bool {
        let now = self.common.now();
        if entries != Entries::Pieces {
            let is_dear = id.class == Class::Reading && self.common.talk.is_on_a_modem(peer);
            let last = self.copies.logs.receipts.get(id).and_then(|receipt| receipt.requested_at);
            let receipt = (!is_dear || last.is_none_or(|at| now - at >= NOTICES_APART))
                .then(|| self.copies.logs.receipts.open(id, now));
            return receipt.flatten().map(|receipt| receipt.requested_at = Some(now)).is_some();
        }
        if self.common.is_crowded() {
            return false;
        }
        if self.common.keyring.is_for_me(id) && self.common.role == Role::Sensor {
            return true;
        }
        let Some(displaced) = self.copies.logs.stock.admit(&View::new(self.common, self.ways), id, rank) else {
            return false;
        };
        displaced.into_iter().for_each(|other| self.courier().discard_spares(&(other, (0..u64::MAX).into())));
        true
    }

    fn ask_for_bulletins(&mut self) {
        let (now, logs) = (self.common.now(), &mut self.copies.logs);
        let interests = logs.interests(now);
        logs.bulletins_due.retain(|_, at| *at > now);
        let (mut asks, view) = (Vec::new(), View::new(self.common, self.ways));
        let held = view.flows.census().with_spares.len();
        let queued = logs.sessions.values().map(|session| session.taking.queued()).sum();
        for (&(peer, _), session) in &mut logs.sessions {
            let is_wanted = |post, offered_s| {
                let own_s = signed_s(self.copies.bulletins.age_s(post, now), now);
                post != self.common.me
                    && (interests.contains(&post) || interests.contains(&NodeId::ANY_POST))
                    && !logs.bulletins_due.contains_key(&post)
                    && offered_s >= own_s + worthwhile_step_s(&view, &view.neighbours[&peer], held, queued)
            };
            if let Some(post) = session.editions.take_offer(is_wanted) {
                logs.bulletins_due.insert(post, answer_due_at(&View::new(self.common, self.ways), peer));
                asks.push((peer, post));
            }
        }
        logs.bulletins_due.values().min().copied().into_iter().for_each(|at| logs.look_by(at));
        for (peer, post) in asks {
            self.common.tell(peer, Lane::Normal, Record::Logs(LogTalk::AskForBulletin(post)));
            self.common.link_calls.push(LinkCall::Wake(peer, Lane::Normal));
        }
    }

    fn give_bulletin(&mut self, peer: NodeId, post: NodeId) -> Option<()> {
        self.renew_bulletin(post);
        let (bulletin, age_s) = self.copies.bulletins.get(post, self.common.now())?;
        self.copies.logs.session(peer, Lane::Normal)?.editions.note_known(post, age_s, self.common.clock.now());
        self.common.tell(peer, Lane::Normal, Record::Logs(LogTalk::Bulletin { bulletin, age_s }));
        self.common.link_calls.push(LinkCall::Wake(peer, Lane::Normal));
        Some(())
    }

    fn take_bulletin(&mut self, bulletin: Box<Bulletin>, age_s: u16) {
        let post = bulletin.post;
        self.copies.logs.bulletins_due.remove(&post);
        self.hear_bulletin(bulletin, age_s);
        let is_urgent = |id: &&FlowId| id.class.is_urgent() && [id.source, id.destination].contains(&post);
        let urgent: Vec<FlowId> = self.common.flows.census().with_spares.iter().filter(is_urgent).copied().collect();
        for id in urgent {
            let stale = (0..covered(&self.copies.bulletins, id)).into();
            self.courier().discard_spares(&(id, stale));
        }
    }

    pub(super) fn do_chores_of_logs(&mut self) {
        let (view, logs) = (View::new(self.common, self.ways), &mut self.copies.logs);
        if !view.keeps_logs() {
            return;
        }
        logs.stock.forget_old(&view);
        logs.receipts.forget_old(view.now, |id| {
            self.board.is_carried(id) || view.flows.get(&id).is_some_and(|flow| !flow.held().is_empty())
        });
        logs.sessions.values_mut().for_each(|session| session.taking.retry());
        logs.look_by(view.now);
        // A neighbour may have evicted a spare, or lost one in damage, and fixed neighbours meet for days.
        if view.now - logs.refreshed_at >= LATE {
            logs.refreshed_at = view.now;
            for session in logs.sessions.values_mut() {
                session.giving.forget_marks();
                session.taking.forget_marks();
            }
            logs.receipts.review_all();
            self.common.replan_every_flow();
        }
    }
}
