//! Neighbours and meetings on one modem: a radio whose frames collide, and which repeats none.
//!
//! | module | job |
//! | --- | --- |
//! | `wire` | the layout of frames and calls |
//! | `access`, `load` | when the radio may send, and how busy it is |
//! | `budget` | its share of a crowded channel |
//! | `saturation` | keeping a slow channel under 90% of any 10 s |
//! | `beacons` | when it beacons |
//! | `peer`, `earshot` | who is heard, met or not |
//! | `calling`, `greet` | whom to call, and the steps from a call to a meeting |
//! | `meeting`, `exchange`, `outgoing` | whose move it is in a meeting, and its lanes |
//! | `turns`, `price` | the turns that backlogs take, and what a link costs |
//! | `reception` | which neighbours are faint |
//! | `choice` | making way for another radio |
//! | `length` | modems that drop long frames |
//! | `sleep` | holding back what is for a peer that sleeps |
//! | `casts` | how casts and frames keep out of each other's way |
//! | `receive`, `transmit`, `compose` | one datagram in, the choice of the next out, and its content |

mod access;
mod beacons;
mod budget;
mod calling;
mod casts;
mod choice;
mod compose;
mod earshot;
mod engine;
mod exchange;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
mod greet;
mod length;
mod load;
mod meeting;
mod outgoing;
mod peer;
mod price;
mod receive;
mod reception;
mod saturation;
mod sleep;
mod transmit;
mod turns;
mod wire;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role, Wire};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use self::access::Access;
use self::beacons::Beacons;
use self::budget::Budget;
use self::calling::Attempt;
use self::greet::Response;
use self::meeting::Meeting;
use self::peer::Peer;
use self::price::clean_cost;
use self::turns::Host;
use self::wire::{BARE_BYTES, CUT_OFF, Depth, Handle};
use crate::channel::Channel;
use crate::engine::Elsewhere;
use crate::foreign::Overheard;
use crate::handshake::Identity;
use crate::rota::Hours;
use crate::strangers::Strangers;
use crate::wire::{CallSeal, MODEM_VERSION};
use crate::{CastingTurns, Dialect, Event, Lane, LinkReport, RadioReport, RadioSpec};

/// A peer that goes on in a meeting that has ended is told so this often. The frames may be another's, with its handle.
const MOST_CLOSES: u8 = 4;
/// The checks on one peer take one part in this many of a duty cycle, at most.
const CHECKS_PART: f32 = 16.0;

pub struct Modem {
    /// Its place among the node's radios.
    pub radio: usize,
    spec: RadioSpec,
    identity: Identity,
    role: Role,
    seal: CallSeal,
    handle: Handle,
    calls_made: u32,
    dice: ChaCha20Rng,
    /// The latest time that the caller has given.
    pub now: Instant,
    overheard: Overheard,
    access: Access,
    beacons: Beacons,
    /// From 0 to 1, and drawn anew after each datagram. It spreads what neighbours would otherwise send together.
    lot: f32,
    /// When it last had the airtime for a full frame of the normal lane.
    afforded_at: Instant,
    budget: Budget,
    /// The next hop toward a post.
    uplink: Option<NodeId>,
    /// See [`Outbound::has_only_copy`](crate::Outbound::has_only_copy).
    pub has_only_copy: [bool; 2],
    casting_turns: Option<CastingTurns>,
    depth: Depth,
    peers: BTreeMap<NodeId, Box<Peer>>,
    handles: BTreeSet<(Handle, NodeId)>,
    /// How many peers are present, and the most that any of them hears.
    crowd: u32,
    largest_crowd: u32,
    has_heard_news: bool,
    /// It has an only copy, has met nobody, and either is among few or hears nobody who has a route or is about to.
    is_exposed: bool,
    /// Each is with a peer that has a session.
    meetings: BTreeMap<NodeId, Box<Meeting>>,
    /// The peer that was last asked, so that the others come first.
    last_asked: NodeId,
    host: Host,
    attempts: BTreeMap<NodeId, Attempt>,
    /// What the greetings that were heard call for.
    responses: VecDeque<(NodeId, Response)>,
    shook_hands_at: Instant,
    /// When it may next call a neighbour that nobody has asked for.
    leisure_at: Instant,
    /// Those that are met on another radio.
    elsewhere: BTreeMap<NodeId, Elsewhere>,
    /// One that is met on a better radio and has just called, until the caller takes that.
    pub turned_away: Option<NodeId>,
    /// Who sent the last datagram, until the caller takes that.
    pub speaker: Option<NodeId>,
    /// Its own, if it sleeps.
    hours: Option<Hours>,
    pub strangers: Strangers,
    pub events: VecDeque<Event>,
}

impl Modem {
    pub fn new(identity: &Identity, radio: usize, spec: RadioSpec, now: Instant, seed: [u8; 32]) -> Self {
        let seed = blake3::derive_key("embermesh modem seed", &(seed, radio).to_bytes());
        let mut dice = ChaCha20Rng::from_seed(seed);
        let identity = identity.twin(ChaCha20Rng::from_rng(&mut dice));
        let (role, access) = (identity.credentials.certificate().role, Access::new(spec, now));
        Self {
            radio,
            spec,
            role,
            seal: CallSeal::new(&identity.credentials.fleet_key(), MODEM_VERSION),
            handle: handle_of(&identity, identity.party.node),
            calls_made: 0,
            now,
            beacons: Beacons::new(role, now, &access, &mut dice),
            lot: dice.random(),
            afforded_at: now,
            budget: Budget::default(),
            uplink: None,
            has_only_copy: [false; 2],
            casting_turns: None,
            depth: if role == Role::Post { 0 } else { CUT_OFF },
            peers: BTreeMap::new(),
            handles: BTreeSet::new(),
            crowd: 0,
            largest_crowd: 0,
            has_heard_news: false,
            is_exposed: false,
            meetings: BTreeMap::new(),
            last_asked: identity.party.node,
            host: Host::default(),
            attempts: BTreeMap::new(),
            responses: VecDeque::new(),
            shook_hands_at: now,
            leisure_at: now + calling::leisure(&access, &mut dice),
            elsewhere: BTreeMap::new(),
            turned_away: None,
            overheard: Overheard::default(),
            speaker: None,
            hours: None,
            strangers: Strangers::default(),
            events: VecDeque::new(),
            identity,
            access,
            dice,
        }
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        self.now = self.now.max(now);
        let is_over = |meeting: &Meeting| meeting.give_up_at(&self.access).is_some_and(|at| at <= self.now);
        let over: Vec<_> = self.meetings.iter().filter(|(_, meeting)| is_over(meeting)).map(|(id, _)| *id).collect();
        for id in over {
            tracing::debug!(peer = %id, tries = self.meetings[&id].tries(), "giving up");
            self.note_failure(id);
            self.end_meeting(id);
            self.lose(id);
            // If the link was only cut, a settled node's next beacon would be too long in coming.
            self.beacons.hurry(self.now, &self.access, self.widest_crowd(), &mut self.dice);
        }
    }

    pub fn wake_by(&mut self, peer: NodeId, lane: Lane, by: Instant) {
        if let Some(meeting) = self.meetings.get_mut(&peer) {
            meeting.is_woken |=
                lane == Lane::Normal && meeting.exchange.due(lane).is_none_or(|due| self.now < due) && by <= self.now;
            meeting.exchange.wake(lane, by);
        }
    }

    pub fn watch(&mut self, peer: NodeId, watched: bool) {
        if let Some(meeting) = self.meetings.get_mut(&peer) {
            meeting.is_watched = watched;
            self.plan_probe(peer);
        }
    }

    pub fn check(&mut self, id: NodeId, silence: Duration) {
        let affordable = self.checks_apart();
        if let Some((meeting, peer)) = self.meetings.get_mut(&id).zip(self.peers.get(&id)) {
            meeting.probe_at = meeting.probe_at.min(peer.heard_at + silence.max(affordable));
        }
    }

    fn checks_apart(&self) -> Duration {
        self.access.airtime(BARE_BYTES).mul_f32(CHECKS_PART / self.access.share)
    }

    /// Ends a meeting, and tells the peer.
    pub fn close(&mut self, peer: NodeId) {
        if self.meetings.contains_key(&peer) {
            self.end_meeting(peer);
            self.attempts.insert(peer, Attempt::farewell(self.now));
        }
    }

    pub fn ban(&mut self, node: NodeId, up_to_generation: u16) {
        self.identity.ban(node, up_to_generation);
        let Some(peer) = self.peers.get_mut(&node) else { return };
        peer.answer.take_if(|(answer, _)| self.identity.refuses(&answer.session));
        if peer.session.as_ref().is_some_and(|session| self.identity.refuses(session)) {
            self.end_meeting(node);
            self.forget(node);
        }
    }

    pub fn opened_at(&self, peer: NodeId) -> Option<Instant> {
        Some(self.meetings.get(&peer)?.opened_at)
    }

    pub fn dialect(&self, peer: NodeId) -> Option<Dialect> {
        Some(self.peers.get(&peer).filter(|_| self.meetings.contains_key(&peer))?.session.as_ref()?.dialect)
    }

    pub fn channel(&self) -> &Channel {
        &self.access.channel
    }

    pub fn report(&self, now: Instant) -> RadioReport {
        RadioReport {
            rounds: None,
            crowd: 0,
            configured_bps: self.spec.rate_bps,
            measured_bps: None,
            frame_price: Duration::from_nanos(self.access.channel.price),
            clean_cost: clean_cost(&self.access),
            load: self.access.load.with_casts(now),
            pace: self.access.pace(now),
            contenders: self.contenders(),
        }
    }

    pub fn link_report(&self, peer: NodeId) -> Option<LinkReport> {
        let meeting = self.meetings.get(&peer)?;
        Some(LinkReport {
            handed_until: None,
            call_due_by: None,
            radio: self.radio,
            loss: meeting.price.loss,
            frame_limit: meeting.exchange.length.limit(),
            heard_at: meeting.proven_at,
            round_trip: self.access.round_trip(),
            is_poor: meeting.price.is_poor(),
        })
    }

    fn is_cut_off(&self) -> bool {
        self.depth == CUT_OFF
    }

    fn cost_to(&self, peer: NodeId) -> u32 {
        let tried = self.meetings.get(&peer).map_or(0, |meeting| meeting.price.cost(&self.access));
        tried.max(clean_cost(&self.access).saturating_mul(self.peers[&peer].reception.hops().into()))
    }

    /// Starts the meeting that the peer's session names.
    fn begin_meeting(&mut self, id: NodeId) -> Option<&mut Meeting> {
        let peer = self.peers.get_mut(&id)?;
        let certificate = peer.session.as_ref()?.certificate.clone();
        let can_move = peer.role.is_carrier() || self.role.is_carrier();
        let meeting = Meeting { can_move, ..Meeting::new(peer.proposed_at.take().unwrap_or(self.now), self.now) };
        (peer.calls, peer.closes_left, peer.offer, peer.answer) = (0, 0, None, None);
        self.attempts.remove(&id);
        self.strangers.forget(crate::Oddity::Unanswering { node: id });
        let (cost, min_round_trip) = (self.cost_to(id), self.access.round_trip());
        self.events.push_back(Event::Up { peer: id, certificate, cost, min_round_trip });
        Some(self.meetings.entry(id).or_insert(Box::new(meeting)))
    }

    pub fn end_meeting(&mut self, id: NodeId) {
        if let Some((_, peer)) = self.meetings.remove(&id).zip(self.peers.get_mut(&id)) {
            peer.skip_meeting();
            peer.closes_left = MOST_CLOSES;
            self.events.push_back(Event::Down { peer: id });
        }
    }
}

fn handle_of(identity: &Identity, node: NodeId) -> Handle {
    blake3::derive_key("embermesh modem handle", &(identity.credentials.fleet_key(), node).to_bytes())[0]
}
