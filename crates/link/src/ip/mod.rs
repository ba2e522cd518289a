//! Neighbours and meetings on a node's IP radios, which keep their datagrams from colliding.
//!
//! | module | job |
//! | --- | --- |
//! | `choice` | making way for a modem |
//! | `earshot` | who is heard on one radio, met or not |
//! | `greeting`, `greet`, `call` | an attempt to reach a meeting, and its steps |
//! | `meeting` | acknowledgements and credit between two nodes |
//! | `peer` | what is known of one neighbour, in a meeting or not |
//! | `radio` | one radio's airtime, beacons and queues |
//! | `sleep` | holding back what is for a peer that sleeps |
//! | `receive`, `transmit` | one datagram in, and one out |
//!
//! Radios are numbered here among the IP radios alone. [`Link`](crate::Link) documents the calls.

mod call;
mod choice;
mod earshot;
mod flapping;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
mod greet;
mod greeting;
mod meeting;
mod peer;
mod radio;
mod receive;
mod sleep;
mod transmit;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role};
use embermesh_trust::Credentials;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use rustc_hash::{FxHashMap, FxHashSet};

pub use self::choice::LONGEST_FALLBACK;
pub use self::earshot::FEW;
use self::flapping::{EXCHANGES_TO_BE_OF_USE, Flapping};
use crate::channel::Channel;
use crate::handshake::{HANDSHAKE_BYTES, Identity};
use crate::ip::earshot::{Earshot, THRONG};
use crate::ip::meeting::Meeting;
use crate::ip::peer::{Path, Peer, Route};
use crate::ip::radio::beacons::beacon_airtime;
use crate::ip::radio::{Radio, Turn};
use crate::session::Session;
use crate::strangers::Strangers;
use crate::wire::{CALL_BYTES, CallSeal, Incarnation, VERSION};
use crate::{Dialect, Event, Heard, Lane, LinkReport, RadioReport, RadioSpec, Transmit};

/// Sessions kept with peers that have gone. The longest gone is forgotten first.
pub const MAX_ABSENT_PEERS: usize = 1024;
/// How long a new meeting waits for its first answer. Each that has waited in vain doubles it, so many times at most.
const OPENING_PATIENCE: Duration = Duration::from_secs(4);
const MOST_FAILED_OPENINGS: u8 = 3;
/// A neighbour that is back this soon had never left.
const BRIEF_ABSENCE: Duration = Duration::from_secs(10);
/// At the share of a radio that a crowd's beacons take, several of them come in the time of this many.
const LISTENS_FOR_BEACONS: u32 = 80;

pub struct IpLink {
    pub identity: Identity,
    role: Role,
    seal: CallSeal,
    calls_made: u32,
    dice: ChaCha20Rng,
    /// The latest time that the caller has given.
    now: Instant,
    /// When any radio last received anything.
    heard_at: Instant,
    radios: Vec<Radio>,
    /// By radio.
    earshots: Vec<Earshot>,
    has_heard_news: bool,
    // The order of the hash maps must never show.
    peers: FxHashMap<NodeId, Box<Peer>>,
    routes: FxHashMap<Route, NodeId>,
    timers: BTreeSet<(Instant, NodeId)>,
    absent: BTreeSet<(Instant, NodeId)>,
    /// Who sent the last datagram, until the caller takes that.
    pub speaker: Option<NodeId>,
    /// The same, if it was a call that a better meeting stands in the way of.
    pub turned_away: Option<NodeId>,
    met_on_modems: FxHashSet<NodeId>,
    /// Until when a metered radio ranks ahead of the modems, for the peers that those have served too slowly.
    fallbacks: BTreeMap<NodeId, Instant>,
    pub strangers: Strangers,
    /// The start in which each of these nodes has shown a release that is too old. An upgrade brings another.
    too_old: BTreeMap<NodeId, Incarnation>,
    flapping: Flapping,
    pub events: VecDeque<Event>,
    scratch: Vec<u8>,
    /// The datagram whose mark has just gone.
    marked: Option<(Transmit, Vec<u8>)>,
}

impl IpLink {
    pub fn new(credentials: Credentials, specs: &[(usize, RadioSpec)], now: Instant, seed: [u8; 32]) -> Self {
        let role = credentials.certificate().role;
        let mut dice = ChaCha20Rng::from_seed(blake3::derive_key("embermesh link seed", &seed));
        let spread = f32::from(blake3::derive_key("embermesh link first beacon", &seed)[0]) / 255.0;
        let mut radios: Vec<_> = specs.iter().map(|(_, spec)| Radio::new(*spec, role, now)).collect();
        radios.iter_mut().for_each(|radio| radio.beacons.stagger(&radio.channel, spread));
        Self {
            seal: CallSeal::new(&credentials.fleet_key(), VERSION),
            identity: Identity::new(credentials, ChaCha20Rng::from_rng(&mut dice)),
            role,
            calls_made: 0,
            dice,
            now,
            heard_at: now,
            earshots: radios.iter().map(|_| Earshot::default()).collect(),
            has_heard_news: false,
            radios,
            peers: FxHashMap::default(),
            routes: FxHashMap::default(),
            timers: BTreeSet::new(),
            absent: BTreeSet::new(),
            speaker: None,
            turned_away: None,
            met_on_modems: FxHashSet::default(),
            fallbacks: BTreeMap::new(),
            strangers: Strangers::default(),
            too_old: BTreeMap::new(),
            flapping: Flapping::default(),
            events: VecDeque::new(),
            scratch: Vec::new(),
            marked: None,
        }
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        self.advance(now);
        // A node runs for months, and would keep the room of its worst burst.
        self.events.shrink_to(16);
        self.scratch.clear();
        self.scratch.shrink_to(1024);
        while let Some(&(at, id)) = self.timers.first()
            && at <= self.now
        {
            self.expire(id);
        }
    }

    pub fn wake(&mut self, peer: NodeId, lane: Lane) {
        if self.peers.get_mut(&peer).and_then(|peer| peer.meeting.as_mut()).is_some_and(|meeting| meeting.wake(lane)) {
            self.plan(peer);
        }
    }

    pub fn wake_by(&mut self, peer: NodeId, lane: Lane, by: Instant) {
        if let Some(meeting) = self.peers.get_mut(&peer).and_then(|peer| peer.meeting.as_mut()) {
            meeting.wake_by(lane, by);
            self.plan(peer);
        }
    }

    pub fn is_contested(&self, peer: NodeId, now: Instant) -> bool {
        let meeting = self.peers.get(&peer).and_then(|peer| peer.meeting.as_ref());
        meeting.is_some_and(|meeting| meeting.is_up() && self.radios[meeting.send_radio].is_contested(now))
    }

    pub fn expect_queues(&mut self, now: Instant) {
        self.radios.iter_mut().for_each(|radio| radio.expect_queues(now));
    }

    pub fn wait_on(&mut self, peer: NodeId, now: Instant) {
        if self.peers.get_mut(&peer).is_some_and(|known| known.wait_on(now)) {
            self.plan(peer);
        }
    }

    pub fn watch(&mut self, peer: NodeId, watched: bool) {
        if let Some(known) = self.peers.get_mut(&peer).filter(|known| known.meeting.is_some()) {
            known.watched = watched;
            self.plan(peer);
        }
    }

    pub fn earshot(&self) -> impl Iterator<Item = Heard<'_>> {
        self.earshots.iter().zip(&self.radios).enumerate().flat_map(move |(index, (earshot, radio))| {
            // A handshake, two hellos, and the small frames around them.
            let meeting = 3 * radio.channel.airtime(HANDSHAKE_BYTES)
                + 8 * beacon_airtime(&radio.channel, CALL_BYTES).as_nanos() as u64;
            earshot.nodes().filter_map(move |id| {
                let peer = self.peers.get(&id)?;
                let path = peer.paths.iter().find(|path| path.route.radio == index)?;
                Some(Heard {
                    peer: id,
                    role: peer
                        .session
                        .as_ref()
                        .map(|session| session.certificate.role)
                        .or(peer.role)
                        .unwrap_or(Role::Sensor),
                    banner: &path.banner,
                    cost: radio.prospect(id),
                    is_met_unasked: earshot.meets_unasked(path.crowd),
                    is_fresh: path.is_fresh(self.now, earshot) && !earshot.is_jammed(self.now),
                    round: (Duration::from_nanos(meeting) * earshot.crowd()).max(4 * earshot.answer_time()),
                })
            })
        })
    }

    pub fn heard_since(&self, peer: NodeId) -> Option<Instant> {
        self.peers.get(&peer)?.paths.iter().filter(|path| path.present).map(|path| path.heard_since).min()
    }

    pub fn opened_at(&self, peer: NodeId) -> Option<Instant> {
        self.peers.get(&peer)?.opened_at
    }

    pub fn channel(&self, radio: usize) -> &Channel {
        &self.radios[radio].channel
    }

    pub fn is_measured(&self, radio: usize) -> bool {
        self.radios[radio].knows_rate()
    }

    /// Says, by lane, when a radio's duty cycle next lets it send.
    pub fn allow(&mut self, radio: usize, allowed: [Instant; 2]) {
        self.radios[radio].allowed = allowed;
    }

    pub fn report(&self, radio: usize, now: Instant) -> RadioReport {
        self.radios[radio].report(now)
    }

    pub fn link_report(&self, peer: NodeId) -> Option<LinkReport> {
        let known = self.peers.get(&peer)?;
        let heard_at = known.paths.iter().map(|path| path.heard).max().unwrap_or_default();
        Some(known.meeting.as_ref()?.report(peer, &self.radios, heard_at))
    }

    pub fn limit_credit(&mut self, radio: usize, bytes: u64) {
        self.radios[radio].most_credit_bytes = bytes;
    }

    pub fn take_for_resident(&mut self, peer: NodeId) {
        let paths = self.peers.get_mut(&peer).into_iter().flat_map(|peer| &mut peer.paths);
        paths.for_each(|path| path.heard_since = Instant::ZERO);
    }

    pub fn last_beacon(&self, peer: NodeId) -> Option<Instant> {
        self.peers.get(&peer)?.paths.iter().map(|path| path.beaconed).max()
    }

    pub fn hears_a_crowd(&self) -> bool {
        self.earshots.iter().any(Earshot::is_crowded)
    }

    pub fn contenders(&self) -> u32 {
        self.radios.iter().map(|radio| radio.contenders(self.now)).max().unwrap_or(0)
    }

    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_heard_news)
    }

    pub fn want(&mut self, id: NodeId, wanted: bool) {
        let Some(peer) = self.peers.get_mut(&id).filter(|peer| peer.wanted != wanted) else { return };
        peer.wanted = wanted;
        if wanted && peer.meeting.is_none() {
            self.greet_where_heard(id);
        }
        self.plan(id);
    }

    pub fn abandon(&mut self, peer: NodeId) {
        self.end_meeting(peer);
        self.plan(peer);
    }

    pub fn close(&mut self, peer: NodeId) {
        let radio = self.link_report(peer).map(|link| link.radio);
        self.end_meeting(peer);
        // A better radio may be the one that the meeting has just had to leave.
        self.greet_on_best(peer, |path| radio.is_none_or(|radio| radio == path.route.radio));
        self.plan(peer);
    }

    pub fn refuse_as_too_old(&mut self, node: NodeId) {
        if let Some(session) = self.peers.get(&node).and_then(|peer| peer.session.as_ref()) {
            self.too_old.insert(node, session.incarnation);
            self.end_meeting(node);
            self.forget(node);
        }
    }

    pub fn ban(&mut self, node: NodeId, up_to_generation: u16) {
        self.identity.ban(node, up_to_generation);
        let session = self.peers.get(&node).and_then(|peer| peer.session.as_ref());
        if session.is_some_and(|session| session.certificate.generation <= up_to_generation) {
            self.end_meeting(node);
            self.forget(node);
        }
    }

    pub fn dialect(&self, peer: NodeId) -> Option<Dialect> {
        Some(self.peers.get(&peer)?.session.as_ref()?.dialect)
    }

    pub fn poll_deadline(&self) -> Option<Instant> {
        let radios = self.radios.iter().map(|radio| radio.deadline(self.now));
        radios.chain(self.timers.first().map(|(at, _)| *at)).chain(self.fallback_deadline()).min()
    }

    /// A timer that is so late that peers will have given up shows that this node has been paused.
    pub fn advance(&mut self, now: Instant) {
        if self.timers.first().is_some_and(|&(due, _)| now > due.max(self.now) + meeting::PATIENCE) {
            self.radios.iter_mut().for_each(|radio| radio.woke_at = now);
        }
        self.now = self.now.max(now);
    }

    fn expire(&mut self, id: NodeId) {
        let now = self.now;
        let peer = self.peers.get_mut(&id).expect("a peer's timer is removed with it");
        if peer.asleep_until(now).is_some() {
            return self.plan(id);
        }
        let greeting_is_over = peer.greeting.as_mut().is_some_and(|greeting| greeting.tick(now));
        let meeting_is_over = peer.meeting.as_mut().is_some_and(|meeting| meeting.liveness.tick(now));
        peer.spread_probes(now);
        let stall =
            peer.meeting.as_mut().and_then(|meeting| meeting.liveness.take_stall(now).filter(|_| meeting.is_up()));
        // A node that hears nobody is jammed, and a peer with another radio is being tried there.
        if stall.is_some_and(|since| since < self.heard_at) && peer.paths.len() == 1 {
            self.events.push_back(Event::Stalled { peer: id });
        }
        let is_jammed = peer.paths.iter().all(|path| self.earshots[path.route.radio].excuses_silence(now));
        // In a jam there is no other way to take, and a crowd would need seconds of air to meet again.
        let is_excused = |meeting: &Meeting| {
            is_jammed || self.flapping.excuses(id, meeting.liveness.silence(now), self.heard_at, now)
        };
        if let Some(meeting) = peer.meeting.as_mut().filter(|meeting| meeting_is_over && is_excused(meeting)) {
            meeting.liveness.hold_on(now);
        } else if meeting_is_over {
            let is_sensor = peer.is_sensor();
            for path in &mut peer.paths {
                let radio = &mut self.radios[path.route.radio];
                if is_sensor {
                    radio.beacons.hurry(now, &radio.channel, radio.crowd);
                }
                leave(id, path, &mut self.earshots, &mut self.radios);
            }
            self.end_meeting(id);
        }
        if greeting_is_over {
            self.end_greeting(id);
        }
        self.greet_on_next_radio(id);
        self.plan(id);
    }

    /// Brings the radios' queues and the timers up to date with a peer. It follows every change to one.
    fn plan(&mut self, id: NodeId) {
        self.review_greeting(id);
        let Some(peer) = self.peers.get_mut(&id) else { return };
        if let Some(until) = peer.asleep_until(self.now).filter(|_| peer.meeting.is_some() || peer.greeting.is_some()) {
            peer.meeting.iter_mut().for_each(|meeting| meeting.liveness.suspend());
            return refile(&mut self.timers, id, &mut peer.timer, Some(until));
        }
        let silence = peer.silence(self.now, &self.radios, &self.earshots);
        if let Some((_, patience)) = silence.filter(|(overdue, _)| *overdue <= self.now)
            && let Some(meeting) = &mut peer.meeting
        {
            meeting.liveness.challenge(patience);
        }
        let rides_until = peer.meeting.as_mut().and_then(|meeting| meeting.wake_riders(self.now));
        let mut needs = smallvec::SmallVec::<[(usize, Turn); 6]>::new();
        let meeting_deadline = peer
            .meeting
            .as_mut()
            .and_then(|meeting| meeting.plan(self.now, &self.radios, |radio, turn| needs.push((radio, turn))));
        if let Some(greeting) = peer.greeting.as_ref().filter(|greeting| greeting.send_due) {
            needs.push((greeting.route.radio, Turn::Greeting));
        }
        for (radio, turn) in needs {
            if peer.path(radio).is_some_and(|path| path.join(turn)) {
                let goes_first = match turn {
                    // A hub that a whole crowd calls first meets those that it has something for.
                    Turn::Greeting => peer.wanted,
                    Turn::Grant(Lane::Normal) => {
                        peer.meeting.as_ref().is_some_and(|it| it.keeps_its_turn(&self.radios[radio]))
                    }
                    _ => false,
                };
                self.radios[radio].enqueue(turn, id, goes_first);
            }
        }

        let greeting_deadline = peer.greeting.as_ref().and_then(|greeting| greeting.deadline());
        let is_calm = peer.meeting.as_ref().is_some_and(|meeting| meeting.liveness.is_calm());
        let overdue =
            silence.map(|(overdue, _)| overdue).filter(|&at| is_calm || peer.is_waited_on(self.now) && at > self.now);
        let timer = [meeting_deadline, greeting_deadline, overdue, rides_until].into_iter().flatten().min();
        refile(&mut self.timers, id, &mut peer.timer, timer);

        let present = peer.meeting.is_some() || peer.greeting.is_some() || peer.paths.iter().any(|path| path.present);
        if present == peer.absent_since.is_some() {
            refile(&mut self.absent, id, &mut peer.absent_since, (!present).then_some(self.now));
        }
        if !present {
            self.note_absence(id);
        }
    }

    fn note_absence(&mut self, id: NodeId) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        if peer.session.is_none() {
            self.forget(id);
        } else if let Some(&(_, oldest)) = self.absent.first().filter(|_| self.absent.len() > MAX_ABSENT_PEERS) {
            self.forget(oldest);
        }
    }

    fn forget(&mut self, id: NodeId) {
        let Some(mut peer) = self.peers.remove(&id) else { return };
        self.flapping.forget(id);
        refile(&mut self.timers, id, &mut peer.timer, None);
        refile(&mut self.absent, id, &mut peer.absent_since, None);
        for path in &mut peer.paths {
            leave(id, path, &mut self.earshots, &mut self.radios);
            [path.route].into_iter().chain(path.alias).for_each(|route| self.release(id, route));
        }
        if let Some(greeting) = peer.greeting {
            self.release(id, greeting.route);
        }
    }

    /// Forgets those who have left a radio's earshot. Returns whether any who remain are neither met nor being called.
    fn take_roll(&mut self, index: usize) -> bool {
        let (mut has_bystanders, mut hubs) = (false, [0; 2]);
        for id in self.earshots[index].nodes().collect::<Vec<_>>() {
            let peer = self.peers.get_mut(&id).expect("a peer leaves earshot before it is forgotten");
            let is_engaged = peer.meeting.is_some() || peer.greeting.is_some();
            // A sleeper misses nearly all of a metered radio's beacons, and must still call there if its modem fails.
            let radio = &self.radios[index];
            let is_standby = radio.is_metered && radio.beacons.keeps_hours() && self.met_on_modems.contains(&id);
            if let Some(path) = peer.path(index).filter(|path| !is_standby && path.has_left(self.now)) {
                leave(id, path, &mut self.earshots, &mut self.radios);
                self.plan(id);
            } else {
                has_bystanders |= !is_engaged;
                hubs[0] += u32::from(peer.role == Some(Role::Post));
                hubs[1] += u32::from(peer.role.is_some_and(Role::is_carrier));
            }
        }
        self.radios[index].beacons.hubs = hubs;
        has_bystanders
    }

    /// Notes that the peer is in earshot at this address, and that its call says that it hears so many.
    fn locate(&mut self, id: NodeId, route: Route, their_crowd: Option<u32>) -> Option<&mut Path> {
        let peer = self.peers.get_mut(&id)?;
        // A call does not show that its address can be answered, so it moves no meeting that works.
        let stays = their_crowd.is_some() && peer.meeting.as_ref().is_some_and(|it| !it.liveness.suspects_cut());
        if peer.path(route.radio).is_none() {
            peer.paths.push(Path::new(route, self.now));
        }
        let is_hub = peer.role.is_some_and(|role| role != Role::Sensor);
        let path = peer.path(route.radio)?;
        let (earshot, radio) = (&mut self.earshots[route.radio], &mut self.radios[route.radio]);
        let span = beacon_airtime(&radio.channel, CALL_BYTES) * LISTENS_FOR_BEACONS;
        earshot.add(self.now, id, is_hub, their_crowd.unwrap_or(path.crowd), span);
        radio.crowd = earshot.crowd();
        if !std::mem::replace(&mut path.present, true) {
            self.has_heard_news = true;
            if self.now - path.heard > BRIEF_ABSENCE.max(path.overdue_after(2)) {
                path.heard_since = self.now;
            }
        }
        let former = if stays && route != path.route { path.alias.replace(route) } else { path.move_to(route) };
        if let Some(former) = former {
            self.release(id, former);
        }
        self.routes.insert(route, id);
        self.peers.get_mut(&id)?.path(route.radio)
    }

    fn release(&mut self, id: NodeId, route: Route) {
        if self.routes.get(&route) == Some(&id) && !self.peers.get(&id).is_some_and(|peer| peer.uses(route)) {
            self.routes.remove(&route);
        }
    }

    /// Starts the meeting that the peer's session names.
    fn begin_meeting(&mut self, id: NodeId, route: Route) {
        let now = self.now;
        let Some(path) = self.locate(id, route, None) else { return };
        path.heard = now;
        let mut meeting = Box::new(Meeting::new(route.radio, path.crowd));
        if self.earshots[route.radio].crowd() > THRONG {
            // A padded frame each way for each of so many would take the channel for a minute.
            self.radios[route.radio].links.to(now, id).take_on_trust();
        }
        let greeted_for = self.peers.get(&id).and_then(|peer| Some(peer.greeting.as_ref()?.age(now)));
        self.note_answer(id);
        self.end_greeting(id);
        self.strangers.forget(crate::Oddity::Unanswering { node: id });
        if let Some(peer) = self.peers.get_mut(&id) {
            // If the ends gave up just before late answers came, each new meeting would end the other's for ever.
            let patience = (3 * greeted_for.unwrap_or_default()).max(OPENING_PATIENCE * (1 << peer.failed_openings));
            meeting.liveness.challenge(patience.min(OPENING_PATIENCE * (1 << MOST_FAILED_OPENINGS)));
            meeting.follows_handshake = peer.session.as_ref().is_some_and(|session| session.meeting == 0);
            (peer.meeting, peer.opened_at, peer.is_untold) = (Some(meeting), Some(now), false);
        }
    }

    fn end_meeting(&mut self, id: NodeId) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let Some(meeting) = peer.meeting.take() else { return };
        peer.failed_openings = if meeting.is_up() { 0 } else { MOST_FAILED_OPENINGS.min(peer.failed_openings + 1) };
        let exchange = meeting.quickest_exchange(&self.radios);
        let opened_at = peer.opened_at.unwrap_or_default();
        let heard_for = peer.paths.iter().map(|path| path.heard - opened_at).max().unwrap_or_default();
        let answered_for = (self.now - opened_at).saturating_sub(meeting.liveness.silence(self.now));
        if meeting.is_up() && heard_for.min(answered_for) < exchange * EXCHANGES_TO_BE_OF_USE {
            self.flapping.note_brief_meeting(id, self.now);
        }
        peer.paths.iter_mut().for_each(|path| path.faintness.judge());
        meeting.end(id, &mut self.radios, &mut self.events);
        (peer.watched, peer.is_untold) = (false, true);
        peer.session = peer.session.take().and_then(Session::into_next);
    }

    fn end_greeting(&mut self, id: NodeId) {
        if let Some(greeting) = self.peers.get_mut(&id).and_then(|peer| peer.greeting.take()) {
            self.release(id, greeting.route);
        }
    }
}

fn leave(id: NodeId, path: &mut Path, earshots: &mut [Earshot], radios: &mut [Radio]) {
    let earshot = &mut earshots[path.route.radio];
    earshot.remove(id);
    (radios[path.route.radio].crowd, path.present) = (earshot.crowd(), false);
}

/// Moves a peer's entry in a set that is ordered by time.
fn refile(set: &mut BTreeSet<(Instant, NodeId)>, id: NodeId, filed: &mut Option<Instant>, wanted: Option<Instant>) {
    if *filed != wanted {
        if let Some(at) = std::mem::replace(filed, wanted) {
            set.remove(&(at, id));
        }
        set.extend(wanted.map(|at| (at, id)));
    }
}
