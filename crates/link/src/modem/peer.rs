//! What a modem knows of one neighbour, met or not.

use std::net::SocketAddr;
use std::time::Duration;

use embermesh_bundle::{Instant, Role};

use super::reception::Reception;
use super::wire::{CUT_OFF, Call, Depth, Handle};
use crate::handshake::{Answer, Offer};
use crate::rota::Hours;
use crate::session::Session;
use crate::strangers::Starts;
use crate::wire::{COUNTER_LIFE, Incarnation};

/// A post that has only just started has not counted its crowd, which is taken to be at least this large.
pub const POST_CROWD: f32 = 8.0;

pub struct Peer {
    pub handle: Handle,
    pub address: SocketAddr,
    /// These five are as its last call had them.
    pub incarnation: Incarnation,
    pub role: Role,
    pub crowd: u32,
    pub depth: Depth,
    pub followers: u8,
    /// The depth that it will have once its own calls succeed, and since when it has said so.
    pub joining: Option<(Depth, Instant)>,
    /// It has said that it is, or soon will be, one hop from a post.
    pub hears_a_post: bool,
    pub called_at: Instant,
    pub starts: Starts,
    pub reception: Reception,
    /// When its last beacon came, what that said, and how soon it promised the next.
    pub beaconed_at: Option<Instant>,
    pub banner: Vec<u8>,
    pub interval: Duration,
    /// Frames for others count too, though anybody could forge their headers.
    pub heard_at: Instant,
    pub heard_since: Instant,
    /// It counts toward the crowd.
    pub is_present: bool,
    /// Its certificate as a call had it, unchecked, or nothing. And whether it has said that it has this node's.
    pub certificate: Box<[u8]>,
    pub knows_me: bool,
    pub session: Option<Session>,
    /// The handshake in progress, as the caller or as the one who was called. An answer has its date.
    pub offer: Option<Box<Offer>>,
    pub answer: Option<(Box<Answer>, Instant)>,
    /// When this node first said what lets the peer begin their next meeting.
    pub proposed_at: Option<Instant>,
    /// How often it has been called since they last met.
    pub calls: u8,
    /// It has been overheard to answer another caller since this node last called, so it is not drowned.
    pub is_serving: bool,
    pub is_wanted: bool,
    /// How many more of its frames are answered by saying that their meeting is over.
    pub closes_left: u8,
    /// When their last meeting failed beside another radio, and how many in a row had done so before it.
    pub failure: Option<(Instant, u32)>,
    /// Lies ahead after such a failure, unless another radio has met it since.
    pub unchallenged_until: Instant,
    /// When it listens, if it sleeps.
    pub hours: Option<Hours>,
}

impl Peer {
    pub fn new(handle: Handle, address: SocketAddr, call: &Call, interval: Duration, now: Instant) -> Self {
        Self {
            handle,
            address,
            incarnation: call.incarnation,
            role: call.role,
            crowd: 0,
            depth: CUT_OFF,
            followers: 0,
            joining: None,
            hears_a_post: false,
            called_at: now,
            starts: Starts::default(),
            reception: Reception::default(),
            beaconed_at: None,
            banner: Vec::new(),
            interval,
            heard_at: now,
            heard_since: now,
            is_present: false,
            certificate: Box::default(),
            knows_me: false,
            session: None,
            offer: None,
            answer: None,
            proposed_at: None,
            calls: 0,
            is_serving: false,
            is_wanted: false,
            closes_left: 0,
            failure: None,
            unchallenged_until: Instant::ZERO,
            hours: None,
        }
    }

    /// Whether a call is no replay. Outside a meeting, a high counter shuts out lower ones only for a while.
    pub fn heeds(&mut self, now: Instant, call: &Call, in_meeting: bool) -> bool {
        if !in_meeting && now >= self.called_at + COUNTER_LIFE && self.starts.has_seen(call.incarnation, call.counter) {
            self.starts = Starts::default();
        }
        !self.starts.has_seen(call.incarnation, call.counter)
    }

    /// Keeps a certificate that a call of the peer's has brought. An offer that was made to another is void.
    pub fn hear_certificate(&mut self, certificate: &[u8]) {
        if !certificate.is_empty() && *self.certificate != *certificate {
            (self.certificate, self.offer) = (certificate.into(), None);
        }
    }

    /// A certificate with which a handshake fails is dropped, and so is asked for again.
    pub fn try_certificate<T>(&mut self, handshake: impl FnOnce(&[u8]) -> Option<T>) -> Option<T> {
        let certificate = std::mem::take(&mut self.certificate);
        handshake(&certificate).inspect(|_| self.certificate = certificate)
    }

    /// Of two next hops, the lower is the better. A relay with many followers runs out of airtime first.
    pub fn standing(&self) -> (Depth, u8) {
        (self.depth, if self.role == Role::Sensor { self.followers.saturating_sub(1) } else { 0 })
    }

    /// This node's depth, if its route began with the peer.
    pub fn depth_offered(&self) -> Depth {
        self.depth.saturating_add(self.reception.hops())
    }

    /// How many may be calling it at once.
    pub fn rivals(&self) -> f32 {
        (self.crowd as f32).max(if self.role == Role::Post { POST_CROWD } else { 1.0 })
    }

    /// The session, unless the peer seems to have restarted since.
    pub fn live_session(&self) -> Option<&Session> {
        self.session.as_ref().filter(|session| session.incarnation == self.incarnation)
    }

    /// It has not missed its last two beacons.
    pub fn is_fresh(&self, now: Instant) -> bool {
        self.is_present && now < self.heard_at + self.interval * 7 / 2
    }

    /// Moves the session on to its next meeting.
    pub fn skip_meeting(&mut self) {
        self.proposed_at = None;
        self.session = self.session.take().and_then(Session::into_next);
    }
}
