//! The *rota*: when this node and its neighbours are awake. docs/internals/sleep.md describes it.
//!
//! | module | job |
//! | --- | --- |
//! | `hours` | when one sleeper listens |
//! | `sleeper` | how long this node stays awake of its own accord |
//! | `fellow` | one neighbour, and the summons that keeps it awake |
//! | `reveille`, `bugle` | the rota's datagram, and when a radio sends one |
//! | `exchange` | hearing and writing reveilles |
//!
//! It sends nothing and sets no timer until this node may sleep, or has heard a reveille.

mod bugle;
mod exchange;
mod fellow;
mod hours;
mod reveille;
mod sleeper;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::bugle::Bugle;
pub use self::exchange::Hearing;
use self::fellow::{Fellow, Summons};
pub use self::hours::{Hours, reach};
use self::sleeper::Sleeper;
use crate::channel::Channel;
use crate::handshake::{Identity, Party};
use crate::wire::{CallSeal, REVEILLE};
use crate::{MIN_MTU, Outbound, RadioSpec};

/// The periods with which a node can sleep.
pub const WAKE_EVERY: RangeInclusive<Duration> = Duration::from_secs(2)..=Duration::from_secs(60);

/// A window has room for a few tries: it lasts this long, so many frames and so many round trips.
const SHORTEST_WINDOW: Duration = Duration::from_millis(500);
const WINDOW_FRAMES: u32 = 12;
const WINDOW_ROUND_TRIPS: u32 = 4;
/// A shorter sleep is not worth its waking.
const SHORTEST_SLEEP: Duration = Duration::from_millis(200);
/// What is under way is looked at so many times in a window.
const REVIEWS: u32 = 6;
/// A summons that is passed on lasts for so many windows.
const SUMMONS_WINDOWS: u32 = 5;
/// How far one goes along a route, and how far in all directions.
const ROUTE_HOPS: u8 = 64;
const FLOOD_HOPS: u8 = 8;
/// A fellow that is not met is forgotten after this much silence.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(600);

/// Something that the link has to do with one peer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Errand {
    pub peer: NodeId,
    /// Since when the peer has owed an answer.
    pub asked_at: Option<Instant>,
}

pub struct Rota {
    me: Party,
    seal: CallSeal,
    reveilles_sent: u32,
    dice: ChaCha8Rng,
    /// How far the rota time is ahead of the monotonic clock. It starts at zero, and follows any neighbour's that is later.
    lead_us: i64,
    /// The window that its radios call for.
    least_window: Duration,
    /// `None` if this node never sleeps.
    sleeper: Option<Sleeper>,
    fellows: BTreeMap<NodeId, Fellow>,
    /// Those that are met, each with its least round trip.
    met: BTreeMap<NodeId, Duration>,
    /// By radio.
    bugles: Vec<Bugle>,
    /// The summonses to be passed on at the next review, each with the neighbour that it came from.
    to_pass_on: Vec<(Summons, Option<NodeId>)>,
    had_route: bool,
    review_at: Option<Instant>,
}

impl Rota {
    pub fn new(identity: &Identity, radios: &[RadioSpec], now: Instant, seed: [u8; 32]) -> Self {
        let windows = radios.iter().map(|spec| Duration::from_nanos(Channel::new(*spec).frame) * WINDOW_FRAMES);
        Self {
            me: identity.party,
            seal: CallSeal::of_kind(&identity.credentials.fleet_key(), REVEILLE, MIN_MTU),
            reveilles_sent: 0,
            dice: ChaCha8Rng::from_seed(blake3::derive_key("embermesh rota seed", &seed)),
            lead_us: -now.as_micros().cast_signed(),
            least_window: windows.fold(SHORTEST_WINDOW, Duration::max),
            sleeper: None,
            fellows: BTreeMap::new(),
            met: BTreeMap::new(),
            bugles: radios.iter().map(Bugle::new).collect(),
            to_pass_on: Vec::new(),
            had_route: false,
            review_at: None,
        }
    }

    pub fn allow_sleep(&mut self, period: Duration, now: Instant) {
        // Its neighbours are told it in milliseconds.
        let period = reveille::span(reveille::millis(period.clamp(*WAKE_EVERY.start(), *WAKE_EVERY.end())));
        (self.sleeper, self.review_at) = (Some(Sleeper::new(period, self.least_window, self.lead_us, now)), Some(now));
    }

    /// Whether anybody is known to sleep.
    pub fn is_kept(&self) -> bool {
        self.sleeper.is_some() || !self.fellows.is_empty()
    }

    pub fn hours_of(&self, peer: NodeId) -> Option<Hours> {
        self.fellows.get(&peer)?.hours
    }

    pub fn beacon_hours(&self) -> Option<Hours> {
        self.sleeper.as_ref().map(Sleeper::beacon_hours)
    }

    pub fn window(&self) -> Duration {
        self.sleeper.as_ref().map_or(self.least_window, |sleeper| sleeper.hours.window)
    }

    pub fn review_at(&self) -> Option<Instant> {
        self.review_at
    }

    pub fn reveille_due(&self, radio: usize) -> Option<Instant> {
        self.bugles[radio].due
    }

    pub fn meet(&mut self, peer: NodeId, round_trip: Duration, now: Instant) {
        self.met.insert(peer, round_trip);
        if let Some(sleeper) = &mut self.sleeper {
            sleeper.hours.window = sleeper.hours.window.max(round_trip * WINDOW_ROUND_TRIPS);
            let fellow = self.fellows.entry(peer).or_default();
            (fellow.knows_me, fellow.introductions) = (false, 0);
            self.summon(None, now);
        }
    }

    pub fn part(&mut self, peer: NodeId, now: Instant) {
        self.met.remove(&peer);
        if self.sleeper.is_some() {
            self.summon(None, now);
        }
    }

    /// Keeps awake the sleepers on the way to a node, or else all who are near.
    pub fn summon(&mut self, toward: Option<NodeId>, now: Instant) {
        let hops = if toward.is_some() { ROUTE_HOPS } else { FLOOD_HOPS };
        if self.is_kept() {
            self.obey(Summons { until: now + self.window() * SUMMONS_WINDOWS, hops, toward }, None, now);
        }
    }

    /// This node has sent a datagram that is no reveille.
    pub fn sent(&mut self, now: Instant) {
        if let Some(sleeper) = &mut self.sleeper {
            sleeper.stay_until(now + sleeper.hours.linger());
        }
        (now + self.window() / REVIEWS).bring_forward(&mut self.review_at);
    }

    /// A peer has, and so lingers.
    pub fn heard(&mut self, peer: NodeId, now: Instant) {
        if let Some(hours) = self.fellows.get_mut(&peer).and_then(|fellow| fellow.hours.as_mut()) {
            (hours.awake_until, hours.heard_at) =
                (hours.awake_until.max(now + (hours.linger() - hours.transit())), now);
        }
    }

    pub fn relayed(&mut self, now: Instant) {
        self.sleeper.iter_mut().for_each(|sleeper| sleeper.relayed(now));
    }

    /// Whether this node could sleep now if it had no errands.
    pub fn is_off_duty(&self, now: Instant) -> bool {
        let is_over = |sleeper: &Sleeper| sleeper.hours.sleeps_at(now) <= now && now < sleeper.next_waking;
        // A neighbour that does not know this node's hours, as one of release 0.4.0 never will, would take it for dead.
        self.sleeper.as_ref().is_some_and(is_over)
            && self.met.keys().all(|peer| self.fellows.get(peer).is_some_and(|fellow| fellow.knows_me))
    }

    /// Until when this node can sleep, if it is off duty.
    pub fn sleep_until(&self, errands: &[Errand], now: Instant) -> Option<Instant> {
        let laggards = self.laggards(now).map(|peer| Errand { peer, asked_at: None });
        let visits = errands.iter().copied().chain(laggards).map(|errand| self.reach(errand, now));
        let until = Sleeper::alarm_for(visits.fold(self.sleeper.as_ref()?.next_waking, Instant::min), now);
        (until - now >= SHORTEST_SLEEP).then_some(until)
    }

    /// Plans this node's waking, and the reveilles that keep awake those whom it needs.
    pub fn review(&mut self, errands: &[Errand], source: &mut impl Outbound, now: Instant) {
        let distance = source.distance().map(Duration::from_micros);
        if std::mem::replace(&mut self.had_route, distance.is_some()) != self.had_route {
            self.summon(None, now);
        }
        self.take_roll(now);
        self.begin_waking(distance, now);
        errands.iter().for_each(|&errand| self.follow(errand, now));
        for (summons, from) in std::mem::take(&mut self.to_pass_on) {
            self.pass_on(summons, from, source, now);
        }
        let is_awaited = |(&peer, fellow): (&NodeId, &Fellow)| self.is_awaited(peer, fellow).then_some(peer);
        let awaited: Vec<_> = self.fellows.iter().filter_map(is_awaited).chain(self.laggards(now)).collect();
        let mut is_busy = errands.iter().any(|&errand| self.reach(errand, now) <= now);
        for peer in awaited {
            let errand = errands.iter().find(|errand| errand.peer == peer);
            if self.reach(errand.copied().unwrap_or(Errand { peer, asked_at: None }), now) <= now {
                self.sound_for(peer, now);
                is_busy = true;
            }
        }
        self.plan_review(is_busy, now);
    }

    fn take_roll(&mut self, now: Instant) {
        self.fellows.retain(|peer, it| self.met.contains_key(peer) || !it.has_been_silent_for(FORGOTTEN_AFTER, now));
        self.bugles.iter_mut().for_each(|bugle| bugle.crowd = 0);
        for fellow in self.fellows.values_mut() {
            fellow.summons.take_if(|summons| summons.until <= now);
            if let Some((_, radio)) = fellow.heard.filter(|_| !fellow.has_been_silent_for(exchange::GONE_AFTER, now)) {
                self.bugles[radio].crowd += 1;
            }
        }
    }

    fn begin_waking(&mut self, distance: Option<Duration>, now: Instant) {
        let Some(sleeper) = self.sleeper.as_mut().filter(|sleeper| sleeper.next_waking <= now) else { return };
        // Neighbours learn of a shorter window only by and by.
        let needed = self.met.values().map(|it| *it * WINDOW_ROUND_TRIPS).fold(self.least_window, Duration::max);
        sleeper.hours.window = needed.max(sleeper.hours.window * 15 / 16);
        sleeper.plan_waking(now, distance);
        let at = now + (sleeper.hours.window / 2).mul_f32(self.dice.random());
        self.bugles.iter_mut().for_each(|bugle| bugle.sound_if_idle(at, Duration::ZERO));
    }

    /// Keeps the peer of an errand awake. If it has stopped answering, others will be needed to find another way.
    fn follow(&mut self, errand: Errand, now: Instant) {
        let (hours, window) = (self.hours_of(errand.peer), self.window());
        let is_missing = |asked_at| hours.map_or(now - asked_at > 2 * window, |it| it.is_missing(now, asked_at));
        if errand.asked_at.is_some_and(is_missing) {
            self.summon(None, now);
        }
        if let Some(hours) = hours.filter(|hours| hours.sleeps_at(now) < now + hours.transit() * 5 / 2)
            && self.reach(errand, now) <= now
            && let Some(fellow) = self.fellows.get_mut(&errand.peer)
        {
            fellow.granted = fellow.granted.filter(|granted| granted.hops > 0);
            fellow.summon(Summons { until: now + hours.window, hops: 0, toward: None }, now);
        }
    }

    fn obey(&mut self, summons: Summons, from: Option<NodeId>, now: Instant) {
        self.sleeper.iter_mut().for_each(|sleeper| sleeper.keep_company_until(summons.until));
        if let Some(hops) = summons.hops.checked_sub(1) {
            self.to_pass_on.push((Summons { hops, ..summons }, from));
            self.review_at = Some(now);
        }
    }

    fn pass_on(&mut self, summons: Summons, from: Option<NodeId>, source: &mut impl Outbound, now: Instant) {
        let next_hop = summons.toward.map(|node| source.next_hop(node));
        for (&peer, fellow) in &mut self.fellows {
            let is_on_the_way = next_hop.map_or(fellow.hours.is_some(), |hop| hop == Some(peer));
            if is_on_the_way && Some(peer) != from && self.met.contains_key(&peer) {
                fellow.summon(summons, now);
            }
        }
    }

    /// The sleepers that are met, and whose windows do not yet fall with this node's.
    fn laggards(&self, now: Instant) -> impl Iterator<Item = NodeId> {
        let lags = move |hours: Hours| {
            self.lead_us - hours.lead_us > (hours.window / 2).as_micros() as i64
                && now - hours.heard_at < FORGOTTEN_AFTER
        };
        self.met.keys().copied().filter(move |&peer| self.hours_of(peer).is_some_and(lags))
    }

    fn reach(&self, errand: Errand, now: Instant) -> Instant {
        reach(self.hours_of(errand.peer).as_ref(), now, now, errand.asked_at)
    }

    /// Reviews follow one another while anybody is awake who may soon not be, and otherwise wait for the next window.
    fn plan_review(&mut self, is_busy: bool, now: Instant) {
        let soon = now + self.window() / REVIEWS;
        let of_fellow = |hours: Hours| if hours.sleeps_at(now) > now { soon } else { hours.next_window(now) };
        let own = self.sleeper.as_ref().map(|sleeper| match sleeper.hours.sleeps_at(now) {
            at if at > now => at.min(soon).min(sleeper.next_waking),
            _ => sleeper.next_waking,
        });
        let fellows = self.fellows.values().filter_map(|fellow| fellow.hours).map(of_fellow);
        self.review_at = fellows.chain(own).chain(is_busy.then_some(soon)).min();
    }
}
