//! Whom a post asks for facts and when, and how it answers. It does no I/O.
//!
//! Facts go only to a post that has asked, and it asks one post at a time. So each fact reaches it about once, and a path
//! that is slow or cut carries less, not more.
//!
//! The picture travels as files do. Where those are slow, barred or without room, alerts are asked for apart, and travel as alerts.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_api::status::Status;
use embermesh_api::{PortMessage, PortSubmission};
use embermesh_bundle::{Class, Malformed, NodeId, PIECE_BYTES, Role, Wire};

use super::fact::{Fact, Start, Topic, Writer};
use super::ledger::{Claims, Ledger};
use super::packet::{Answer, Ask, Packet, pack, unpack};
use super::pass::{Pass, Step, add_acknowledgements, lacking};
use super::ways::{Budget, LEAST_ROOM, MOST_ROOM, Survey, Way};
use crate::clock::Moment;
use crate::picture::Picture;

/// A post asks the others in turn, one in this time.
const TURN: Duration = Duration::from_secs(1);
const SAME_POST_AFTER: Duration = Duration::from_secs(2);
/// Over sensors' radios, asking just in case may take one part in so many of the post's share.
const IDLE_PART: u32 = 5;
/// How long an answer may take beyond its airtime, at first and at most.
const PATIENCE: Duration = Duration::from_secs(4);
const MOST_DOUBLINGS: u32 = 1;
/// A post that has never answered may run a release that shares nothing.
const MOST_DOUBLINGS_FOR_A_STRANGER: u32 = 7;
/// A busy post is asked later, by a millisecond for each byte a second, so that the posts share the work.
const MOST_SPARED: Duration = Duration::from_secs(12);
const LOAD_MEMORY_S: f64 = 20.0;
const AGAIN_AFTER: Duration = Duration::from_millis(200);
const LIFETIME: Duration = Duration::from_secs(30);
/// About what the mesh adds to a message, with its custody signals and its notice.
const CARRIAGE_BYTES: usize = 200;
/// An answer is first filled in the hope that its facts compress by this much.
const BEST_RATIO: usize = 8;
/// Claims that are left out only cost repeats, and these many fit in a message.
const MOST_CLAIMS: usize = 2000;
/// These leave room for the rest of a message of the class of alerts, which is one piece.
const MOST_CLAIMS_FOR_ALERTS: usize = 64;
const MOST_ROOM_FOR_ALERTS: usize = 1200;

#[derive(Default)]
pub struct Exchange {
    peers: BTreeMap<NodeId, Peer>,
    survey: Survey,
    serial: u64,
    /// The post that was asked last, and until when no other is asked unless it answers.
    awaited: Option<(NodeId, Moment)>,
    next_turn: Moment,
    budgets: Budgets,
    load: Load,
}

/// A moving average of bytes a second.
#[derive(Default)]
struct Load {
    rate: f64,
    at: Moment,
}

impl Load {
    fn add(&mut self, bytes: usize, now: Moment) -> u32 {
        let kept = (1.0 - now.seconds_since(self.at) / LOAD_MEMORY_S).max(0.0);
        (self.rate, self.at) = (kept * self.rate + bytes as f64 / LOAD_MEMORY_S, now);
        self.rate as u32
    }
}

#[derive(Default)]
struct Budgets {
    trunk: Budget,
    narrow: Budget,
    narrow_turns: Budget,
    /// Alerts do not wait while the rest of the picture is paid for.
    narrow_alerts: Budget,
    metered: Budget,
}

impl Budgets {
    fn of(&mut self, way: Way, is_for_alerts: bool) -> &mut Budget {
        match (way.is_narrow, is_for_alerts) {
            (false, _) => &mut self.trunk,
            (true, false) if way.is_last_resort => &mut self.metered,
            (true, false) => &mut self.narrow,
            (true, true) => &mut self.narrow_alerts,
        }
    }
}

#[derive(Default)]
struct Peer {
    /// Absent while it cannot be reached.
    way: Option<Way>,
    session: Session,
    /// What it has claimed in its asks, and in which start.
    claims: Option<(Start, Claims)>,
    distances: BTreeMap<NodeId, u32>,
    /// With when it came, and in which class.
    last_ask: Option<(Ask, Moment, Class)>,
    answer_again_at: Option<Moment>,
    spared: Duration,
    has_spoken: bool,
    has_news: bool,
    asked_at: Moment,
    pending: Option<Pending>,
    /// An ask for alerts alone, which waits for no other.
    pending_alerts: Option<Pending>,
    asked_for_alerts_at: Moment,
    /// The last ask for the whole picture was refused here, or had no answer in time.
    do_files_fail: bool,
    /// How many asks in a row have had no answer in time.
    misses: u32,
    /// The ledger's last turn that it has been nudged about.
    nudged: u64,
    nudged_at: Moment,
}

/// What holds for as long as neither post restarts.
struct Session {
    answerer: Option<Start>,
    /// This post's claims, as the other has them.
    told: Claims,
    passes: [Pass; Topic::ALL.len()],
}

impl Default for Session {
    fn default() -> Self {
        Self { answerer: None, told: Claims::new(), passes: Topic::ALL.map(Pass::new) }
    }
}

struct Pending {
    serial: u64,
    claims: Vec<(Writer, u64)>,
    until: Moment,
}

impl Exchange {
    /// Call it about every second.
    pub fn survey(&mut self, status: &Status, picture: &mut Picture) {
        let mut ways = self.survey.ways(status);
        ways.retain(|&post, _| is_trusted(post, picture));
        let posts =
            picture.nodes.all().filter(|known| known.role == Some(Role::Post) && known.has_keys).map(|it| it.node);
        picture.unreached_posts = posts.filter(|post| *post != status.node && !ways.contains_key(post)).collect();
        ways.keys().for_each(|&post| _ = self.peers.entry(post).or_default());
        for (post, peer) in &mut self.peers {
            let way = ways.get(post).copied();
            if way.is_some_and(|way| peer.way.is_none_or(|old| way.is_of_a_better_kind_than(old))) {
                peer.ask_afresh();
            }
            peer.way = way;
        }
    }

    /// What to send now. Call it several times a second, and after each message.
    pub fn poll(&mut self, picture: &mut Picture, now: Moment) -> Vec<PortSubmission> {
        for peer in self.peers.values_mut() {
            let [whole, alerts] =
                [&mut peer.pending, &mut peer.pending_alerts].map(|it| it.take_if(|it| it.until <= now).is_some());
            peer.misses += u32::from(whole || alerts);
            whole.then(|| peer.fall_back_on_alerts(now));
        }
        let sources = self.sources();
        if sources.is_empty() {
            return Vec::new();
        }
        let mut out: Vec<_> = sources.iter().filter_map(|&(post, way)| self.nudge(post, way, picture, now)).collect();
        let owed = self.peers.iter().filter(|(_, peer)| peer.answer_again_at.is_some_and(|at| at <= now));
        let owed: Vec<_> = owed.map(|(&post, _)| post).collect();
        out.extend(owed.into_iter().filter_map(|post| self.answer(post, picture, now)));
        out.extend(self.ask_next(sources, picture, now));
        out
    }

    /// The posts to ask. One is left out if a nearer post, which is answering, is nearer to it than this one is.
    ///
    /// So facts travel from neighbour to neighbour, and only the nearest two posts talk across a gap in the trunk.
    fn sources(&self) -> Vec<(NodeId, Way)> {
        let mut all: Vec<_> = self.peers.iter().filter_map(|(&post, peer)| Some((post, peer.way?))).collect();
        all.sort_by_key(|(_, way)| way.distance());
        let mut sources: Vec<(NodeId, Way)> = Vec::new();
        for (post, way) in all {
            let is_between = |(nearer, its_way): &(NodeId, Way)| {
                let Peer { misses, distances, .. } = &self.peers[nearer];
                let is_nearer_to_it = distances.get(&post).is_some_and(|&distance| distance < way.distance());
                *misses == 0 && is_nearer_to_it && its_way.is_clearly_nearer_than(way)
            };
            if !sources.iter().any(is_between) {
                sources.push((post, way));
            }
        }
        sources
    }

    /// On a trunk, the next turn comes soon enough for what other posts have written.
    fn nudge(&mut self, post: NodeId, way: Way, picture: &Picture, now: Moment) -> Option<PortSubmission> {
        let (peer, budget) = (self.peers.get_mut(&post)?, self.budgets.of(way, true));
        let news = if way.is_narrow { last_alert(&picture.ledger) } else { picture.ledger.last_pressing };
        if news <= peer.nudged || !peer.has_spoken || now.since(peer.nudged_at) < TURN || !budget.allows(now) {
            return None;
        }
        (peer.nudged, peer.nudged_at) = (news, now);
        budget.pay(way, CARRIAGE_BYTES, true, now);
        Some(submission(post, &Packet::Nudge, Class::Alert, Some(way)))
    }

    fn ask_next(&mut self, mut sources: Vec<(NodeId, Way)>, picture: &Picture, now: Moment) -> Option<PortSubmission> {
        let (me, _) = picture.ledger.me?;
        if self.awaited.is_some_and(|(_, until)| now < until) {
            return None;
        }
        // Each post begins with the next in number, so that no post is the first for all.
        let due = |peer: &Peer| peer.asked_at.plus(peer.spared);
        sources.sort_by_key(|(post, _)| (due(&self.peers[post]), post.0.wrapping_sub(me.0)));
        for &(post, way) in &sources {
            let (peer, mut topics) = (&self.peers[&post], self.topics_for(post, way, &sources));
            let is_under_way = |topic: &Topic| peer.session.passes[*topic as usize].is_under_way();
            let is_pressing = peer.has_news || is_under_way(&Topic::Alerts);
            let is_its_turn = now >= self.next_turn
                && now.since(peer.asked_at) >= SAME_POST_AFTER
                && (!way.is_narrow || self.budgets.narrow_turns.allows(now));
            let are_alerts_apart = way.is_narrow || peer.do_files_fail;
            if are_alerts_apart
                && is_pressing
                && peer.pending_alerts.is_none()
                && self.budgets.of(way, true).allows(now)
            {
                return self.ask(post, way, None, &picture.ledger, now);
            }
            // They would come twice.
            topics.retain(|&topic| topic != Topic::Alerts || peer.pending_alerts.is_none());
            let is_due =
                (peer.has_news && peer.pending_alerts.is_none()) || is_its_turn || topics.iter().any(is_under_way);
            if is_due && peer.pending.is_none() && self.budgets.of(way, false).allows(now) {
                if is_its_turn {
                    self.next_turn = now.plus(TURN);
                    let price = way.price_in_air(4 * CARRIAGE_BYTES) * IDLE_PART;
                    way.is_narrow.then(|| self.budgets.narrow_turns.spend(price, now));
                }
                return self.ask(post, way, Some(&topics), &picture.ledger, now);
            }
        }
        None
    }

    /// A topic that is coming from another post would come twice. Only alerts are worth that.
    fn topics_for(&self, post: NodeId, way: Way, sources: &[(NodeId, Way)]) -> Vec<Topic> {
        let comes_from = |post, topic| self.peers[&post].session.passes[topic as usize].is_under_way();
        let is_as_good =
            |&&(other, its_way): &&(NodeId, Way)| self.peers[&other].misses == 0 && its_way.is_narrow <= way.is_narrow;
        let is_free = |topic| !sources.iter().filter(is_as_good).any(|&(other, _)| comes_from(other, topic));
        let is_wanted = |&topic: &Topic| topic == Topic::Alerts || comes_from(post, topic) || is_free(topic);
        Topic::ALL.into_iter().filter(is_wanted).collect()
    }

    /// With no `topics`, it asks for alerts, out of their own budget.
    fn ask(
        &mut self,
        post: NodeId,
        way: Way,
        topics: Option<&[Topic]>,
        ledger: &Ledger,
        now: Moment,
    ) -> Option<PortSubmission> {
        let (peer, is_for_alerts) = (self.peers.get_mut(&post)?, topics.is_none());
        self.serial += 1;
        let cursor = |&topic: &Topic| peer.session.passes[topic as usize].cursor;
        let (class, most_claims, most_room) = match is_for_alerts {
            true => (Class::Alert, MOST_CLAIMS_FOR_ALERTS, MOST_ROOM_FOR_ALERTS),
            false => (Class::Bulk, MOST_CLAIMS, MOST_ROOM),
        };
        let claims = ledger.claims_beyond(&peer.session.told);
        let ask = Ask {
            asker: ledger.me?.1,
            answerer: peer.session.answerer,
            claims: claims.filter(|(it, _)| !is_for_alerts || it.topic == Topic::Alerts).take(most_claims).collect(),
            serial: self.serial,
            room: (way.room() >> peer.misses.min(8)).clamp(LEAST_ROOM, most_room),
            cursors: topics.unwrap_or(&[Topic::Alerts]).iter().map(cursor).collect(),
        };
        let doublings = peer.misses.min(if peer.has_spoken { MOST_DOUBLINGS } else { MOST_DOUBLINGS_FOR_A_STRANGER });
        let until = now.plus((PATIENCE + 4 * way.airtime(ask.room + 4 * CARRIAGE_BYTES)) * (1 << doublings));
        let pending = Some(Pending { serial: ask.serial, claims: ask.claims.clone(), until });
        match is_for_alerts {
            true => (peer.pending_alerts, peer.asked_for_alerts_at) = (pending, now),
            false => (peer.pending, peer.asked_at) = (pending, now),
        }
        peer.has_news &= ask.cursors.iter().all(|cursor| cursor.topic != Topic::Alerts);
        self.awaited = (peer.misses == 0).then_some((post, now.plus(TURN)));
        let message = submission(post, &Packet::Ask(ask), class, Some(way));
        self.budgets.of(way, is_for_alerts).pay(way, message.body.len() + CARRIAGE_BYTES, is_for_alerts, now);
        Some(message)
    }

    fn answer(&mut self, post: NodeId, picture: &Picture, now: Moment) -> Option<PortSubmission> {
        let distances = self.peers.iter().filter_map(|(&post, peer)| Some((post, peer.way?.distance()))).collect();
        let peer = self.peers.get_mut(&post)?;
        peer.answer_again_at = None;
        let (ask, _, class) = peer.last_ask.clone()?;
        let mut answer = peer.answer(ask, distances, picture.ledger.me?.1, &picture.ledger, now);
        if let Packet::Answer(answer) = &mut answer {
            answer.load = self.load.add(answer.facts.len(), now);
        }
        Some(submission(post, &answer, class, peer.way))
    }

    /// The node has refused this message, as it does until the notices of earlier ones have come. An answer is then made
    /// afresh, since the ages in this one would be out of date.
    pub fn handle_refusal(&mut self, message: &PortSubmission, now: Moment) {
        let (Some(peer), again_at) = (self.peers.get_mut(&message.to), now.plus(AGAIN_AFTER)) else { return };
        match Packet::from_bytes(&message.body) {
            Ok(Packet::Answer(_)) if peer.last_ask.as_ref().is_some_and(|(_, at, _)| now.since(*at) < PATIENCE) => {
                peer.answer_again_at = Some(again_at);
            }
            // The other post has not failed to answer.
            Ok(Packet::Ask(ask)) => {
                self.awaited = Some((message.to, again_at));
                peer.pending_alerts.take_if(|pending| pending.serial == ask.serial);
                if peer.pending.take_if(|pending| pending.serial == ask.serial).is_some() {
                    peer.fall_back_on_alerts(now);
                }
            }
            _ => {}
        }
    }

    /// Returns the reply, if there is one. `before_dating` is called before any fact is given a moment. It is told before
    /// which moment the sender is unsure of their ages.
    pub fn handle(
        &mut self,
        message: &PortMessage,
        picture: &mut Picture,
        now: Moment,
        before_dating: impl FnOnce(Option<Moment>),
    ) -> Result<Option<PortSubmission>, Malformed> {
        let post = message.id.flow.source;
        let Some((_, start)) = picture.ledger.me.filter(|_| is_trusted(post, picture)) else {
            return Err(Malformed("only posts share the picture"));
        };
        let (packet, peer) = (Packet::from_bytes(&message.body)?, self.peers.entry(post).or_default());
        if !std::mem::replace(&mut peer.has_spoken, true) && peer.misses > 0 {
            (peer.pending, peer.pending_alerts) = (None, None);
        }
        picture.publish(now);
        match packet {
            Packet::Nudge => peer.has_news = true,
            Packet::BeginAgain => {
                peer.session = Session::default();
                peer.ask_afresh();
            }
            // Its sender has given up on it, and asked again.
            Packet::Ask(ask) if message.age > lifetime(peer.way, ask.room.min(MOST_ROOM)) => {}
            Packet::Ask(ask) => {
                peer.last_ask = Some((ask, now, message.id.flow.class));
                return Ok(self.answer(post, picture, now));
            }
            Packet::Answer(answer) if answer.asker == start => {
                // A fact keeps the age that it is given here, so an answer whose age is a guess is asked for again.
                let is_for = |pending: &Option<Pending>| pending.as_ref().is_some_and(|it| it.serial == answer.serial);
                let asked_at = [(&peer.pending, peer.asked_at), (&peer.pending_alerts, peer.asked_for_alerts_at)];
                let asked_at = asked_at.into_iter().find_map(|(pending, at)| is_for(pending).then_some(at));
                if asked_at.is_none() && message.age > message.least_age + PATIENCE {
                    return Ok(None);
                }
                let packed_at = now.minus(message.age).max(asked_at.unwrap_or_default());
                let (mut facts, unsure_before) = unpack(&answer.facts, packed_at, now)?;
                let is_for_alerts = is_for(&peer.pending_alerts);
                if let Some(way) = peer.way {
                    self.budgets.of(way, is_for_alerts).pay(
                        way,
                        message.body.len() + CARRIAGE_BYTES,
                        is_for_alerts,
                        now,
                    );
                }
                self.awaited.take_if(|(awaited, _)| *awaited == post);
                let Some(claims) = peer.follow(answer, &mut facts) else { return Ok(None) };
                (!facts.is_empty()).then(|| before_dating(unsure_before));
                picture.ledger.unsure_before = picture.ledger.unsure_before.max(unsure_before);
                let was_told_all = peer.nudged >= last_alert(&picture.ledger);
                picture.merge_all(facts, now);
                claims.into_iter().for_each(|(writer, number)| picture.ledger.claim(writer, number));
                if was_told_all && peer.way.is_some_and(|way| way.is_narrow) {
                    peer.nudged = last_alert(&picture.ledger);
                }
            }
            Packet::Answer(_) => {}
        }
        Ok(None)
    }
}

impl Peer {
    fn ask_afresh(&mut self) {
        (self.has_news, self.pending, self.pending_alerts) = (true, None, None);
    }

    fn fall_back_on_alerts(&mut self, now: Moment) {
        self.do_files_fail = true;
        self.has_news |= now.since(self.asked_for_alerts_at) >= SAME_POST_AFTER;
    }

    /// Returns `None` for an answer that belongs to no session, and otherwise as [`Pass::follow`] does.
    fn follow(&mut self, answer: Answer, facts: &mut Vec<Fact>) -> Option<Vec<(Writer, u64)>> {
        let is_answered = |pending: &mut Pending| pending.serial == answer.serial;
        let whole = self.pending.take_if(is_answered).inspect(|_| self.do_files_fail = false);
        if let Some(pending) = whole.or_else(|| self.pending_alerts.take_if(is_answered)) {
            self.session.told.extend(pending.claims);
            self.misses = 0;
        }
        // An answer that is late is still of use. If it opens the session, the next ask repeats all the claims.
        if *self.session.answerer.get_or_insert(answer.answerer) != answer.answerer {
            return None;
        }
        self.spared = Duration::from_millis(answer.load.into()).min(MOST_SPARED);
        self.distances = answer.distances.into_iter().collect();
        let passes = &mut self.session.passes;
        Some(answer.steps.into_iter().flat_map(|step| passes[step.from.topic as usize].follow(step, facts)).collect())
    }

    fn answer(
        &mut self,
        ask: Ask,
        distances: Vec<(NodeId, u32)>,
        start: Start,
        ledger: &Ledger,
        now: Moment,
    ) -> Packet {
        if ask.answerer.is_none() && self.claims.as_ref().is_none_or(|(asker, _)| *asker != ask.asker) {
            self.claims = Some((ask.asker, Claims::new()));
        }
        let is_known =
            |(asker, _): &&mut (Start, Claims)| *asker == ask.asker && ask.answerer.is_none_or(|it| it == start);
        let Some((_, claims)) = self.claims.as_mut().filter(is_known) else { return Packet::BeginAgain };
        for &(writer, number) in &ask.claims {
            claims.entry(writer).and_modify(|claimed| *claimed = number.max(*claimed)).or_insert(number);
        }
        let wanted = ask.cursors.iter().take(Topic::ALL.len()).map(|&cursor| (cursor, lacking(ledger, cursor, claims)));
        let (wanted, room): (Vec<_>, _) = (wanted.collect(), ask.room.clamp(LEAST_ROOM, MOST_ROOM));
        let has_layers = wanted.iter().any(|(cursor, lacking)| cursor.topic == Topic::Layers && !lacking.is_empty());
        let mut unpacked_room = BEST_RATIO * room;
        loop {
            let (mut steps, mut facts, mut left) = (Vec::new(), Vec::new(), unpacked_room);
            for (cursor, lacking) in &wanted {
                let mut step = Step::new(*cursor, ledger, claims);
                // On a slow path the nodes' news never ends, and must leave something for layers.
                let share = if cursor.topic == Topic::Nodes && has_layers { left / 2 } else { left };
                left = left.saturating_sub(step.fill(lacking, share, &mut facts));
                let is_unchanged = ledger.since(cursor.topic, cursor.since).next().is_none();
                steps.extend((!(is_unchanged && step.is_idle())).then_some(step));
            }
            add_acknowledgements(&mut facts, ledger, claims);
            let facts = pack(facts, ledger, now);
            if facts.len() + steps.iter().map(Step::fragment_bytes).sum::<usize>() <= room || unpacked_room <= room {
                let (asker, answerer, serial) = (ask.asker, start, ask.serial);
                return Packet::Answer(Answer { asker, answerer, serial, steps, distances, load: 0, facts });
            }
            unpacked_room /= 2;
        }
    }
}

fn is_trusted(node: NodeId, picture: &Picture) -> bool {
    picture.nodes.get(node).is_some_and(|known| known.role == Some(Role::Post))
}

/// The turn of the last alert or acknowledgement.
fn last_alert(ledger: &Ledger) -> u64 {
    ledger.since(Topic::Alerts, 0).next_back().map_or(0, |(turn, _)| *turn)
}

fn lifetime(way: Option<Way>, bytes: usize) -> Duration {
    LIFETIME + way.map_or(Duration::ZERO, |way| 20 * way.airtime(bytes + CARRIAGE_BYTES)).min(100 * LIFETIME)
}

/// As a file, it yields the air to tasks, alerts and readings. It needs no second disk, since it can be asked for again.
fn submission(to: NodeId, packet: &Packet, class: Class, way: Option<Way>) -> PortSubmission {
    let body = packet.to_bytes();
    let class = if body.len() <= PIECE_BYTES { class } else { Class::Bulk };
    PortSubmission { to, class, lifetime: lifetime(way, body.len()), is_mirrored: false, body }
}
