//! Copies across gaps, as *logs* that takers pull.
//!
//! Readings for posts and whatever is urgent are *logged* once they have been at a node that had no route for them. A holder
//! tells each neighbour its *marks*, which say what it has and of which [rank] a copy would be. A taker requests a little at a
//! time of what it lacks, the best rank first, and each piece from one holder. Notices travel back in the same way, and
//! bulletins clear the copies away.
//!
//! What is pulled is a spare. Nothing here is a promise or ends one, so any of it may be lost.
//!
//! This part decides what to tell. [`super::pulling`] decides what to request, and stores what comes.

mod editions;
mod giving;
pub mod rank;
mod receipts;
mod stock;
mod taking;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Ranges, Role};
use embermesh_link::Lane;
use embermesh_routing::LATE;
use embermesh_wire::logs::{Entries, Log, LogMark, LogTalk, MOST_MARKS, MOST_RANGES_MARKED, Marks, Rank};

use super::copies::Bulletins;
use super::view::View;
use crate::flow::Flow;
use crate::neighbour::{Neighbour, lane_of};
use editions::{Editions, OF_INTEREST_FOR};
pub use editions::{covered, signed_s, worthwhile_step_s};
pub use giving::Debt;
use giving::Giving;
use rank::post_of;
use receipts::Receipts;
use stock::Stock;
pub use taking::{OpenRequest, Taking};

/// Marks wait this long for company on a modem.
const GATHER_FOR: Duration = Duration::from_millis(500);
/// Between sensors, those of copies that are only kept aside wait this long, or until they stand for so many bytes.
const ASIDE_GATHER_FOR: Duration = Duration::from_secs(60);
const WORTH_TELLING_BYTES: u64 = 4000;
/// At the start of a meeting, the neighbour's marks of first copies need this long to come.
const OPENING: Duration = Duration::from_millis(1500);
/// No request makes other ranks yield for longer.
const LONGEST_PRESS: Duration = Duration::from_secs(10);
/// A record of marks takes no longer than this, so that requests for the first of them can be served between.
const MARKS_AIRTIME: Duration = Duration::from_millis(100);
const MARK_BYTES: u64 = 12;
/// With its overhead in a store, which pieces' sizes include too.
const NOTICE_BYTES: u64 = 256;
/// So much is looked at for one record, however much of it turns out to be no news.
const MOST_LOOKS: usize = 512;

impl View<'_> {
    /// Whether the flow's copies go as logs, to the neighbours that speak of those.
    pub(super) fn is_log(&self, id: FlowId) -> bool {
        self.keeps_logs() && self.is_swapped(id)
    }

    /// Whether `peer` is a neighbour that pulls what it needs of the flow.
    pub(super) fn is_pulled_by(&self, id: FlowId, peer: NodeId) -> bool {
        self.is_log(id) && self.neighbours.get(&peer).is_some_and(|one| one.keeps_logs())
    }

    /// Whether copies of logs must be offered to `peer`, since one of the two keeps none.
    pub(super) fn offers_copies_to(&self, peer: NodeId) -> bool {
        !self.keeps_logs() || self.neighbours.get(&peer).is_some_and(|one| !one.keeps_logs())
    }
}

pub fn lane_for(log: Log) -> Lane {
    if log.entries == Entries::Pieces { lane_of(log.flow.class) } else { Lane::Normal }
}

/// All that two neighbours have to do with each other's logs on one lane.
#[derive(Default)]
pub struct Session {
    pub giving: Giving,
    pub taking: Taking,
    pub editions: Editions,
    /// When marks last crossed, in either direction.
    pub traded_at: Option<Instant>,
    /// The link has been woken for the marks that are due, and has yet to come for the last of them.
    is_awake: bool,
}

#[derive(Default)]
pub struct Logs {
    pub sessions: BTreeMap<(NodeId, Lane), Session>,
    pub stock: Stock,
    pub receipts: Receipts,
    /// By post, when this node last had to do with its logs.
    interests: BTreeMap<NodeId, Instant>,
    /// By post, until when its bulletin is waited for.
    pub bulletins_due: BTreeMap<NodeId, Instant>,
    /// Until then, first copies and routes need the shared air.
    pub pressed_until: Instant,
    /// The neighbours that led to hubs when the flows were last planned.
    ways_to_hubs: BTreeSet<NodeId>,
    pub refreshed_at: Instant,
    pub look_at: Option<Instant>,
}

/// What a neighbour could be told of a log now.
struct Telling {
    rank: Rank,
    pieces: Ranges,
    bytes_each: u64,
    /// When there will be more, just by growing older.
    more_at: Option<Instant>,
}

impl Logs {
    /// A neighbour that keeps logs has said its first hello.
    pub fn handle_meeting(&mut self, view: &View, peer: &Neighbour) {
        for lane in [Lane::Urgent, Lane::Normal] {
            self.sessions.insert((peer.node, lane), Session::default());
        }
        match (view.role, peer.role) {
            (Role::Sensor, _) | (_, Role::Post | Role::Truck | Role::Drone) => self.receipts.review_all(),
            _ => {
                self.receipts.review_those_for(peer.node);
                self.receipts.review_those_awaited_by(peer.node);
            }
        }
        if view.role != Role::Post || peer.role != Role::Sensor {
            self.session(peer.node, Lane::Normal).into_iter().for_each(|it| it.traded_at = Some(view.now));
        }
        self.look_by(view.now);
    }

    /// Returns whether this node had marked any pieces there.
    pub fn handle_parting(&mut self, peer: NodeId, now: Instant) -> bool {
        let has_marked = [Lane::Urgent, Lane::Normal]
            .into_iter()
            .any(|lane| self.sessions.get(&(peer, lane)).is_some_and(|session| session.giving.has_marked_pieces()));
        for lane in [Lane::Urgent, Lane::Normal] {
            let open = self.sessions.remove(&(peer, lane)).into_iter().flat_map(|session| session.taking.open);
            open.flat_map(|request| request.lots).for_each(|(log, ..)| self.ask_elsewhere(log, now));
        }
        has_marked
    }

    /// Returns whether the ranks of all flows may have changed.
    pub fn handle_routes(&mut self, view: &View, changed: &BTreeSet<NodeId>) -> bool {
        changed.iter().for_each(|&node| self.receipts.review_those_for(node));
        let through_sensors = view.router.hubs().filter(|&(hub, hop)| hop.via != hub).map(|(_, hop)| hop.via);
        let ways: BTreeSet<NodeId> = through_sensors.collect();
        let has_new_way = !ways.is_subset(&self.ways_to_hubs);
        self.ways_to_hubs = ways;
        if has_new_way {
            self.receipts.review_all();
        }
        if !self.receipts.changed.is_empty() {
            self.look_by(view.now);
        }
        has_new_way
    }

    /// A flow has been planned. Returns when it will have more to tell, just by growing older.
    pub fn handle_flow(&mut self, view: &View, bulletins: &Bulletins, id: FlowId) -> Option<Instant> {
        let flow = view.is_log(id).then(|| view.flows.get(&id))?.filter(|flow| !flow.relay.logged.is_empty())?;
        self.note_interest(view, id);
        let mut owed = flow.relay.logged.intersection(&flow.owed()).intersection(&flow.sendable());
        let late_at = hold_back_young(view, flow, &mut owed, if id.class.is_urgent() { LATE / 4 } else { LATE });
        if !owed.is_empty() {
            self.note_debts(id, owed, view.now);
        }
        self.review(view, bulletins, Log { flow: id, entries: Entries::Pieces }).into_iter().chain(late_at).min()
    }

    /// This node has a new notice of a flow. `is_logged` says that it holds logged pieces of it.
    pub fn handle_notice(&mut self, id: FlowId, is_logged: bool, now: Instant) {
        if is_logged || self.receipts.get(id).is_some() {
            self.receipts.open(id, now);
            self.look_by(now);
        }
    }

    /// This node or a neighbour has long owed these pieces, and needs their notice.
    pub fn note_debts(&mut self, id: FlowId, pieces: Ranges, now: Instant) {
        if self.receipts.get(id).is_none_or(|receipt| !pieces.without(&receipt.owed).is_empty()) {
            self.receipts.open(id, now).into_iter().for_each(|receipt| receipt.owe(pieces.clone()));
            self.look_by(now);
        }
    }

    pub fn note_interest(&mut self, view: &View, id: FlowId) {
        self.interests.extend(post_of(view, id).map(|post| (post, view.now)));
    }

    pub fn interests(&self, now: Instant) -> Vec<NodeId> {
        self.interests.iter().filter(|&(_, &at)| now - at < OF_INTEREST_FOR).map(|(&post, _)| post).collect()
    }

    pub fn session(&mut self, peer: NodeId, lane: Lane) -> Option<&mut Session> {
        self.sessions.get_mut(&(peer, lane))
    }

    pub fn look_by(&mut self, at: Instant) {
        at.bring_forward(&mut self.look_at);
    }

    /// A request for some of a log has failed.
    pub fn ask_elsewhere(&mut self, log: Log, now: Instant) {
        self.sessions.values_mut().for_each(|session| session.taking.reconsider(log));
        self.look_by(now);
    }

    /// So many bytes of a rank that others yield to are about to cross a link.
    pub fn press(&mut self, view: &View, link: &Neighbour, bytes: u64) {
        if is_narrow(view, link) {
            let airtime = Duration::from_micros(u64::from(link.cost) * bytes / 1000);
            let span = (2 * airtime).min(LONGEST_PRESS);
            self.pressed_until = self.pressed_until.max(view.now + span);
        }
    }

    /// When copies of this rank may next be spoken of on a link.
    pub fn free_at(&self, view: &View, link: &Neighbour, rank: Rank) -> Instant {
        match rank::yields(rank) && is_narrow(view, link) {
            true => self.pressed_until.max(link.met_at + OPENING),
            false => Instant::ZERO,
        }
    }

    /// Notes for each neighbour whether a log has news. Returns when it may have more.
    pub fn review(&mut self, view: &View, bulletins: &Bulletins, log: Log) -> Option<Instant> {
        let mut more_at = None;
        view.flows.count_work(view.neighbours.len());
        for taker in view.neighbours.values() {
            let Some(telling) = self.telling(view, bulletins, log, taker) else { continue };
            telling.more_at.into_iter().for_each(|at| at.bring_forward(&mut more_at));
            if let Some(session) = self.session(taker.node, lane_for(log)).filter(|_| !telling.pieces.is_empty()) {
                let entries = if log.entries == Entries::Pieces { telling.pieces.count() } else { 1 };
                let bytes = session.giving.note_news(telling.rank, log, entries * telling.bytes_each);
                let is_lazy = rank::is_aside(telling.rank) && view.role == Role::Sensor && bytes < WORTH_TELLING_BYTES;
                let pause = match telling.rank {
                    _ if is_lazy => ASIDE_GATHER_FOR,
                    Rank::Urgent => Duration::ZERO,
                    _ if is_narrow(view, taker) => GATHER_FOR,
                    _ => GATHER_FOR / 10,
                };
                let due_at = session.giving.marked_at + pause;
                due_at.bring_forward(&mut session.giving.due_at);
                if !session.is_awake {
                    self.look_by(due_at.max(view.now));
                }
            }
        }
        more_at
    }

    fn telling(&self, view: &View, bulletins: &Bulletins, log: Log, taker: &Neighbour) -> Option<Telling> {
        let (id, session) = (log.flow, self.sessions.get(&(taker.node, lane_for(log)))?);
        let of_notice = |pieces| Telling { rank: Rank::Receipt, pieces, bytes_each: NOTICE_BYTES, more_at: None };
        let mut telling = match log.entries {
            _ if !taker.bar().admits(id.class) => return None,
            Entries::Pieces => of_pieces(view, bulletins, id, view.flows.get(&id)?, taker)?,
            Entries::Outcomes => {
                let receipt = self.receipts.get(id).filter(|_| !view.keyring.ends_at(id, taker.node))?;
                let is_wanted = receipt.is_awaited_by(taker.node)
                    || rank::is_way_for_notice(view, id, taker)
                    // Where a bulletin is no cheaper, or none will come, it also clears copies.
                    || (!is_narrow(view, taker) || post_of(view, id).is_none()) && self.has_traded(taker.node, id);
                let mut arrived = is_wanted.then(|| receipt.arrived.clone())?;
                if id.class.is_urgent() && !receipt.is_awaited_by(taker.node) {
                    // Its source has it.
                    arrived.remove(0..bulletins.mark_by(id.source, &id));
                }
                of_notice(arrived)
            }
            Entries::Debts => {
                let receipt = self.receipts.get(id).filter(|_| rank::is_way_for_debts(view, id, taker))?;
                let mut unanswered = receipt.owed.without(&receipt.arrived);
                // A recent bulletin shows which of them can have a notice yet.
                if post_of(view, id).is_some_and(|post| u64::from(bulletins.age_s(post, view.now)) < LATE.as_secs()) {
                    unanswered.remove(covered(bulletins, id)..u64::MAX);
                }
                of_notice(unanswered)
            }
        };
        let theirs = session.taking.marked(log);
        theirs.into_iter().for_each(|theirs| telling.pieces.subtract(theirs));
        telling.pieces = session.giving.untold(log, telling.rank, telling.pieces);
        Some(telling)
    }

    fn has_traded(&self, peer: NodeId, flow: FlowId) -> bool {
        let log = Log { flow, entries: Entries::Pieces };
        let session = self.sessions.get(&(peer, lane_for(log)));
        session.is_some_and(|it| it.giving.has_marked(log) || it.taking.marked(log).is_some())
    }

    /// The lanes that have marks or editions to send now. Each is named once, until the link has come for them.
    pub fn poll_talkative(&mut self, view: &View, bulletins: &Bulletins) -> Vec<(NodeId, Lane, Option<LogTalk>)> {
        let mut talkative = Vec::new();
        for (peer, lane) in Vec::from_iter(self.sessions.keys().copied()) {
            let (link, session) = (&view.neighbours[&peer], &self.sessions[&(peer, lane)]);
            let session_has_yielded = session.giving.has_yielded;
            let due = session.giving.best_news().zip(session.giving.due_at).filter(|_| !session.is_awake);
            let due_at = due.map(|(rank, at)| at.max(self.free_at(view, link, rank)));
            due_at.filter(|&at| at > view.now).into_iter().for_each(|at| self.look_by(at));
            let resumes_at = session_has_yielded.then(|| self.free_at(view, link, Rank::Spare));
            resumes_at.filter(|&at| at > view.now).into_iter().for_each(|at| self.look_by(at));
            let Some(session) = self.session(peer, lane) else { continue };
            if resumes_at.is_some_and(|at| at <= view.now) {
                session.giving.has_yielded = false;
                talkative.push((peer, lane, None));
            }
            if lane == Lane::Normal
                && session.traded_at.is_some_and(|at| view.now - at < OF_INTEREST_FOR)
                && link.bar().admits(Class::Reading)
            {
                let untold = session.editions.poll_untold(view, bulletins, link);
                talkative.extend((!untold.is_empty()).then_some((peer, lane, Some(LogTalk::Editions(untold)))));
            }
            if due_at.is_some_and(|at| at <= view.now) {
                session.is_awake = true;
                talkative.push((peer, lane, None));
            }
        }
        talkative
    }

    /// The next record of marks for a neighbour, if they are due and of a rank that `suits`.
    pub fn poll_marks(
        &mut self,
        view: &View,
        bulletins: &Bulletins,
        (peer, lane): (NodeId, Lane),
        suits: impl Fn(Rank) -> bool,
    ) -> Option<Marks> {
        let taker = view.neighbours.get(&peer)?;
        let session = self.sessions.get(&(peer, lane)).filter(|session| session.is_awake)?;
        session.giving.best_news().is_none_or(&suits).then_some(())?;
        let most = (taker.bytes_in(MARKS_AIRTIME) / MARK_BYTES).clamp(16, MOST_MARKS as u64) as usize;
        let mut marks: Vec<LogMark> = Vec::new();
        for _ in 0..MOST_LOOKS {
            let rank = self.sessions[&(peer, lane)].giving.best_news();
            if marks.len() == most || rank.is_none_or(|rank| self.free_at(view, taker, rank) > view.now) {
                break;
            }
            let log = self.session(peer, lane)?.giving.pop_news()?;
            let telling = self.telling(view, bulletins, log, taker).filter(|it| !it.pieces.is_empty());
            let Some(Telling { rank, mut pieces, bytes_each, .. }) = telling else { continue };
            let giving = &mut self.session(peer, lane)?.giving;
            marks.push(giving.mark(taker.role, log, rank, pieces.split_lowest(MOST_RANGES_MARKED), bytes_each));
            if !pieces.is_empty() {
                giving.note_news(rank, log, 0);
            }
        }
        if !marks.is_empty() {
            self.session(peer, lane)?.giving.marked_at = view.now;
            self.session(peer, Lane::Normal)?.traded_at = Some(view.now);
        }
        let session = self.session(peer, lane)?;
        if session.giving.best_news().is_none() {
            (session.is_awake, session.giving.due_at) = (false, None);
        } else if marks.len() < most {
            session.is_awake = false;
            self.look_by(view.now);
        }
        (!marks.is_empty()).then_some(Marks(marks))
    }
}

/// Whether the link's air is so short that ranks must take turns on it.
pub fn is_narrow(view: &View, link: &Neighbour) -> bool {
    link.spare_air.is_narrow() || view.talk.is_on_a_modem(link.node)
}

fn of_pieces(view: &View, bulletins: &Bulletins, id: FlowId, flow: &Flow, taker: &Neighbour) -> Option<Telling> {
    let rank::Standing { rank, min_age } = rank::of_pieces(view, id, taker).filter(|_| id.source != taker.node)?;
    let mut pieces = flow.relay.logged.intersection(&flow.sendable());
    if view.router.route_of(id).is_some_and(|hop| hop.via == taker.node) {
        // The others are going by custody.
        pieces = pieces.intersection(&flow.relay.left_to_logs);
    }
    // A destination knows better than any bulletin what it still needs.
    if !view.keyring.ends_at(id, taker.node) {
        pieces.remove(0..covered(bulletins, id));
    }
    flow.exchange(taker.node).into_iter().for_each(|it| pieces.subtract(&it.has.union(&it.open(|_| true))));
    let more_at = (!min_age.is_zero()).then(|| hold_back_young(view, flow, &mut pieces, min_age)).flatten();
    Some(Telling { rank, pieces, bytes_each: flow.bytes_of(&(0..1).into()), more_at })
}

/// Takes out the pieces that are younger than `min_age`, and returns when the first of them will not be.
fn hold_back_young(view: &View, flow: &Flow, pieces: &mut Ranges, min_age: Duration) -> Option<Instant> {
    let wait_from = |seq| {
        let onward = pieces.intersection(&(seq..u64::MAX).into());
        flow.among(&onward).next().map_or(min_age, |held| min_age.saturating_sub(view.clock.least_age(held.stamp)))
    };
    let (mut old, mut young) = (pieces.first()?, pieces.last()? + 1);
    while old < young {
        let middle = old + (young - old) / 2;
        if wait_from(middle).is_zero() { old = middle + 1 } else { young = middle }
    }
    let more_at = (Some(young) <= pieces.last()).then(|| view.now + wait_from(young) + Duration::from_millis(1));
    pieces.remove(young..u64::MAX);
    more_at
}
