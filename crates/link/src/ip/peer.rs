//! What is known of one neighbour: where it is heard, the session, and any greeting or meeting in progress.

use std::net::SocketAddr;
use std::time::Duration;

use embermesh_bundle::{Instant, Role};
use smallvec::SmallVec;

use crate::ip::choice::Faintness;
use crate::ip::earshot::{Earshot, THRONG};
use crate::ip::greeting::Greeting;
use crate::ip::meeting::{Meeting, PATIENCE};
use crate::ip::radio::{Radio, Turn};
use crate::rota::Hours;
use crate::session::Session;
use crate::strangers::Starts;
use crate::wire::{COUNTER_LIFE, Call, Incarnation};

/// The longest cut of a flapping link, and a little more.
const CUT: Duration = Duration::from_millis(2100);
/// A watched sensor is probed as soon as one beacon is missed.
const WATCHED_SILENCE: Duration = Duration::from_millis(5400);
/// A peer that is waited on is probed when it has been silent for this much longer than an answer takes.
const WAITED_SILENCE: Duration = Duration::from_millis(500);
const WAITED_ON_FOR: Duration = Duration::from_secs(10);
/// A node counts toward the crowd for this long after its second missed beacon, so that a jam makes no crowd look small.
const LINGERS_FOR: Duration = Duration::from_secs(20);
/// How many beacons may be missed on a full channel.
const MISSED_WHEN_FULL: u32 = 8;
/// A peer that has missed so many was away, and its link may be quite another by now.
const MISSED_WHEN_AWAY: u32 = 48;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Route {
    pub radio: usize,
    pub address: SocketAddr,
}

/// A peer as heard on one radio.
pub struct Path {
    pub route: Route,
    /// Another address that it was heard from. A machine can send beacons from one address and frames from another.
    pub alias: Option<Route>,
    pub heard: Instant,
    pub heard_since: Instant,
    beacon_interval: Duration,
    /// How many neighbours the peer has on this radio.
    pub crowd: u32,
    /// When the last beacon came.
    pub beaconed: Instant,
    last_call: Option<(Incarnation, u32)>,
    /// Whether it is in the radio's [`Earshot`].
    pub present: bool,
    /// What its last beacon said.
    pub banner: Vec<u8>,
    pub faintness: Faintness,
    /// When it may next be tried in place of a worse radio.
    trial_after: Instant,
    /// A bit for each [`Turn`] that the peer is queued for.
    queued: u8,
}

impl Path {
    pub fn new(route: Route, now: Instant) -> Self {
        let beacon_interval = Duration::from_secs(1);
        Self {
            route,
            alias: None,
            heard: now,
            heard_since: now,
            beacon_interval,
            crowd: 0,
            beaconed: now,
            last_call: None,
            present: false,
            banner: Vec::new(),
            faintness: Faintness::default(),
            trial_after: now,
            queued: 0,
        }
    }

    pub fn is_replay(&self, now: Instant, call: &Call, in_meeting: bool) -> bool {
        let stale = |(incarnation, counter)| incarnation == call.incarnation && counter >= call.counter;
        self.last_call.is_some_and(stale) && (in_meeting || now < self.heard + COUNTER_LIFE)
    }

    /// Returns how many beacons seem to have been lost before this call.
    pub fn called(&mut self, now: Instant, call: &Call) -> u32 {
        let mut lost = 0;
        if call.is_beacon() {
            let intervals = (now - self.beaconed).div_duration_f32(self.beacon_interval).round() as u32;
            lost = intervals.saturating_sub(1).min(4);
            self.beaconed = now;
            if intervals > MISSED_WHEN_AWAY {
                self.faintness = Faintness::default();
            }
        }
        self.heard = now;
        self.beacon_interval = call.interval();
        self.crowd = call.crowd();
        self.last_call = Some((call.incarnation, call.counter));
        lost
    }

    pub fn incarnation(&self) -> Option<Incarnation> {
        self.last_call.map(|(incarnation, _)| incarnation)
    }

    /// Sends to `route` from now on, and still listens where it sent before. Returns the alias that this displaces.
    pub fn move_to(&mut self, route: Route) -> Option<Route> {
        (route != self.route).then(|| self.alias.replace(std::mem::replace(&mut self.route, route)))?
    }

    /// Marks the peer as queued, and returns whether it was not.
    pub fn join(&mut self, turn: Turn) -> bool {
        let absent = self.queued & 1 << turn.index() == 0;
        self.queued |= 1 << turn.index();
        absent
    }

    pub fn leave(&mut self, turn: Turn) {
        self.queued &= !(1 << turn.index());
    }

    pub fn is_fresh(&self, now: Instant, earshot: &Earshot) -> bool {
        now < self.silent_since(now, earshot) + self.overdue_after(2)
    }

    pub fn has_left(&self, now: Instant) -> bool {
        now > self.heard + self.overdue_after(2) + LINGERS_FOR
    }

    fn silent_since(&self, now: Instant, earshot: &Earshot) -> Instant {
        self.heard.max(earshot.clear_since(now))
    }

    /// The silence in which so many beacons must have been missed, and not only for a cut.
    pub fn overdue_after(&self, beacons: u32) -> Duration {
        self.beacon_interval * beacons * 21 / 20 + CUT
    }
}

#[derive(Default)]
pub struct Peer {
    /// One for each radio at most.
    pub paths: SmallVec<[Path; 1]>,
    pub session: Option<Session>,
    /// Only with a session.
    pub meeting: Option<Box<Meeting>>,
    /// When that began to open.
    pub opened_at: Option<Instant>,
    /// It runs beside a meeting when the peer seems to have restarted. A replayed call thus ends nothing.
    pub greeting: Option<Box<Greeting>>,
    pub starts: Starts,
    /// As its beacons say.
    pub role: Option<Role>,
    /// The caller has asked for a meeting.
    pub wanted: bool,
    /// A meeting has ended here, and the peer may not know.
    pub is_untold: bool,
    /// How many meetings in a row have ended before they were up.
    pub failed_openings: u8,
    pub watched: bool,
    pub waited_on_until: Instant,
    /// When it listens, if it sleeps.
    pub hours: Option<Hours>,
    /// Its entry among the link's timers.
    pub timer: Option<Instant>,
    /// Its entry among the link's absent peers.
    pub absent_since: Option<Instant>,
}

impl Peer {
    pub fn path(&mut self, radio: usize) -> Option<&mut Path> {
        self.paths.iter_mut().find(|path| path.route.radio == radio)
    }

    pub fn uses(&self, route: Route) -> bool {
        let is_at = |path: &Path| path.route == route || path.alias == Some(route);
        self.paths.iter().any(is_at) || self.greeting.as_ref().is_some_and(|g| g.route == route)
    }

    pub fn session_with(&self, incarnation: Incarnation) -> Option<&Session> {
        self.session.as_ref().filter(|session| session.incarnation == incarnation)
    }

    /// Whether this node has a use for a meeting: its caller wants one, or there are too few to choose among.
    pub fn is_called(&self, earshots: &[Earshot]) -> bool {
        self.wanted || self.paths.iter().any(|path| earshots[path.route.radio].meets_unasked(path.crowd))
    }

    pub fn is_sensor(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.certificate.role == Role::Sensor)
    }

    /// Returns whether that is news.
    pub fn wait_on(&mut self, now: Instant) -> bool {
        self.meeting.is_some() && std::mem::replace(&mut self.waited_on_until, now + WAITED_ON_FOR) <= now
    }

    pub fn is_waited_on(&self, now: Instant) -> bool {
        now < self.waited_on_until
    }

    /// When the silence of a peer in a meeting calls for a probe, and how long to probe for.
    pub fn silence(&self, now: Instant, radios: &[Radio], earshots: &[Earshot]) -> Option<(Instant, Duration)> {
        let meeting = self.meeting.as_ref().filter(|meeting| meeting.liveness.is_calm() || self.is_waited_on(now))?;
        let path = self.paths.iter().find(|path| path.route.radio == meeting.send_radio)?;
        let earshot = &earshots[meeting.send_radio];
        let radio = &radios[meeting.send_radio];
        if self.is_waited_on(now) {
            // Beacons are too rare and too often missed to tell, and a sender that is held has no frames to go by.
            let silence = WAITED_SILENCE + meeting.timeout(radio) + radio.checks_apart();
            return (!meeting.liveness.is_probing()).then_some((path.heard + silence, PATIENCE));
        }
        let is_full = radio.is_held_back(now);
        let missed = match radio.role {
            // Among carriers, one that messages depend on has most likely moved out of range.
            _ if is_full && self.watched && radio.is_contested(now) => 2,
            // A radio misses broadcasts while others have the channel, and probes would only fill it further.
            _ if is_full => MISSED_WHEN_FULL,
            // Chance loss must not make a throng probe its hub, or the hub probe them. Traffic finds a break by itself.
            _ if path.crowd > THRONG && path.beacon_interval < PATIENCE => 5,
            _ if earshot.crowd().max(path.crowd) > THRONG => 2,
            // Two sensors don't drift apart, so as many lost beacons as chance explains are not worth a probe.
            Role::Sensor if self.is_sensor() => 2 << u8::from(meeting.is_lossy),
            _ => 1,
        };
        let silent_since = path.silent_since(now, earshot);
        let (overdue, watched) = (silent_since + path.overdue_after(missed), silent_since + WATCHED_SILENCE);
        let [overdue, watched] = [overdue, watched].map(|at| at.max(silent_since + radio.checks_apart()));
        Some(if self.hours.is_some() || radio.beacons.keeps_hours() {
            // The silence may be only sleep, so it shortens no patience.
            (overdue, PATIENCE)
        } else if self.watched && watched < overdue && !is_full && !radio.is_metered {
            (watched, CUT + Duration::from_millis(200))
        } else if meeting.is_lossy || self.paths.len() > 1 {
            (overdue, PATIENCE)
        } else {
            // The silence has outlasted a cut already.
            (overdue, (path.beacon_interval * 4 / 5).min(PATIENCE))
        })
    }

    /// Probes a radio on which a beacon was heard, if it is better than the meeting's or the meeting's is failing.
    pub fn consider(&mut self, now: Instant, radio: usize, radios: &[Radio]) {
        let (Some(meeting), Some(session)) = (&mut self.meeting, &self.session) else { return };
        let Some(path) = self.paths.iter_mut().find(|path| path.route.radio == radio) else { return };
        if radio == meeting.send_radio {
            meeting.review_loss(session.certificate.node, &radios[radio]);
        }
        let is_better = radio != meeting.send_radio
            && radios[radio].is_better_than(&radios[meeting.send_radio], now, session.certificate.node);
        if meeting.liveness.probes > 0 && (radio == meeting.send_radio || meeting.liveness.suspects_cut()) {
            meeting.liveness.stir();
            meeting.liveness.trial_radio = Some(radio);
        } else if meeting.liveness.probes == 0 && is_better && path.trial_after <= now {
            path.trial_after = now + PATIENCE;
            meeting.liveness.challenge(PATIENCE);
            meeting.liveness.trial_radio = Some(radio);
        }
    }

    /// The peer has probed on this radio, so it knows this node's address there, which it may not have before.
    pub fn follow(&mut self, now: Instant, radio: usize, radios: &[Radio]) {
        if self.meeting.as_ref().is_some_and(|meeting| meeting.send_radio != radio && meeting.liveness.probes == 0)
            && let Some(path) = self.path(radio)
        {
            path.trial_after = now;
            self.consider(now, radio, radios);
        }
    }

    /// Once a cut is suspected, probes go to each radio in turn on which the peer is still heard.
    pub fn spread_probes(&mut self, now: Instant) {
        let Some(meeting) = self.meeting.as_mut().filter(|_| self.paths.len() > 1) else { return };
        if meeting.liveness.probe_due && meeting.liveness.suspects_cut() {
            let path = &self.paths[meeting.liveness.probes as usize % self.paths.len()];
            meeting.liveness.trial_radio = (now < path.heard + path.overdue_after(2)).then_some(path.route.radio);
        }
    }
}
