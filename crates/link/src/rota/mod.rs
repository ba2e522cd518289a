//! The *rota*: when this node and its neighbours are awake. docs/internals/sleep.md describes it.
//!
//! | module | job |
//! | --- | --- |
//! | `hours` | when one sleeper listens |
//! | `sleeper` | how long this node stays awake of its own accord |
//! | `fellow` | one neighbour |
//! | `summons`, `summoning` | keeping neighbours awake |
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
mod summoning;
mod summons;

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::bugle::Bugle;
pub use self::exchange::Hearing;
use self::fellow::Fellow;
pub use self::hours::{Hours, reach};
use self::sleeper::Sleeper;
use self::summons::{Scope, Summons};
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
/// A frame stands in for the reveille of a sleeper that has a route, unless its last was this long ago.
const LONGEST_QUIET: Duration = Duration::from_secs(25);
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
    /// Where the last message that it passed on was bound.
    relays_to: Option<NodeId>,
    /// Who has last shown that more is coming, and until when.
    supplier: Option<(NodeId, Instant)>,
    /// From the first of the latest summonses for all who are near, to the end of the last.
    unrest: Range<Instant>,
    /// Where a backlog is bound, and since when it has been going.
    held_route: Option<(NodeId, Instant)>,
    /// A meeting or the route to a post has begun or ended since its last waking began.
    is_unsettled: bool,
    may_search_at: Instant,
    searches_apart: Duration,
    /// Its next hop toward a post or a carrier, if that sleeps.
    way_out: Option<NodeId>,
    /// How long a message takes to come here from the furthest node whose way out this is, and what was last told of that.
    height: Duration,
    told_height: Duration,
    has_route: bool,
    pub longest_period: Duration,
    review_at: Option<Instant>,
}

/// The shortest waking that these radios allow.
pub fn least_window(radios: &[RadioSpec]) -> Duration {
    let windows = radios.iter().map(|spec| Duration::from_nanos(Channel::new(*spec).frame) * WINDOW_FRAMES);
    windows.fold(SHORTEST_WINDOW, Duration::max)
}

impl Rota {
    pub fn new(identity: &Identity, radios: &[RadioSpec], now: Instant, seed: [u8; 32]) -> Self {
        Self {
            me: identity.party,
            seal: CallSeal::of_kind(&identity.credentials.fleet_key(), REVEILLE, MIN_MTU),
            reveilles_sent: 0,
            dice: ChaCha8Rng::from_seed(blake3::derive_key("embermesh rota seed", &seed)),
            lead_us: -now.as_micros().cast_signed(),
            least_window: least_window(radios),
            sleeper: None,
            fellows: BTreeMap::new(),
            met: BTreeMap::new(),
            bugles: radios.iter().map(Bugle::new).collect(),
            to_pass_on: Vec::new(),
            relays_to: None,
            supplier: None,
            unrest: now..now,
            held_route: None,
            is_unsettled: false,
            may_search_at: now,
            searches_apart: Duration::ZERO,
            way_out: None,
            height: Duration::ZERO,
            told_height: Duration::ZERO,
            has_route: false,
            longest_period: Duration::ZERO,
            review_at: None,
        }
    }

    pub fn allow_sleep(&mut self, period: Duration, now: Instant) {
        // Its neighbours are told it in milliseconds.
        let period = reveille::span(reveille::millis(period.clamp(*WAKE_EVERY.start(), *WAKE_EVERY.end())));
        if period <= self.least_window {
            return;
        }
        (self.sleeper, self.review_at) = (Some(Sleeper::new(period, self.least_window, self.lead_us, now)), Some(now));
    }

    /// Whether anybody is known to sleep.
    pub fn is_kept(&self) -> bool {
        self.sleeper.is_some() || !self.fellows.is_empty()
    }

    pub fn is_stranger(&self, peer: NodeId) -> bool {
        !self.fellows.contains_key(&peer)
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
        self.bugles[radio].due()
    }

    pub fn set_rivals(&mut self, radio: usize, rivals: u32) {
        self.bugles[radio].rivals = Some(rivals);
    }

    pub fn meet(&mut self, peer: NodeId, round_trip: Duration, now: Instant) {
        self.met.insert(peer, round_trip);
        if let Some(sleeper) = &mut self.sleeper {
            sleeper.hours.window = sleeper.hours.window.max(round_trip * WINDOW_ROUND_TRIPS).min(sleeper.hours.period);
            let fellow = self.fellows.entry(peer).or_default();
            (fellow.knows_me, fellow.introductions) = (false, 0);
            self.unsettle(now);
        }
    }

    pub fn part(&mut self, peer: NodeId, now: Instant) {
        self.met.remove(&peer);
        if self.sleeper.is_some() {
            self.unsettle(now);
        }
    }

    /// This node has sent a datagram that is no reveille.
    pub fn sent(&mut self, radio: usize, now: Instant) {
        if let Some(sleeper) = &mut self.sleeper {
            if self.has_route {
                self.bugles[radio].spare_routine(now, LONGEST_QUIET);
            }
            sleeper.stay_until(now + sleeper.hours.linger(now));
        }
        (now + self.window() / REVIEWS).bring_forward(&mut self.review_at);
    }

    /// A peer has, and so lingers.
    pub fn heard(&mut self, peer: NodeId, now: Instant) {
        if let Some(hours) = self.fellows.get_mut(&peer).and_then(|fellow| fellow.hours.as_mut()) {
            (hours.awake_until, hours.heard_at) =
                (hours.awake_until.max(now + (hours.linger(now) - hours.transit())), now);
        }
    }

    /// A datagram has come from a node that is no fellow. It may keep another rota time, and is listening now.
    pub fn heard_stranger(&mut self, radio: usize, now: Instant) {
        if self.sleeper.as_ref().is_some_and(|sleeper| sleeper.hours.phase(now) > sleeper.hours.window) {
            self.bugles[radio].sound_unless_lately(now, self.least_window);
        }
    }

    /// A meeting's first round trip can be far too long.
    pub fn time(&mut self, peer: NodeId, round_trip: Duration) {
        self.met.entry(peer).and_modify(|least| *least = round_trip.min(*least));
    }

    pub fn relayed(&mut self, destination: NodeId, now: Instant) {
        (self.relays_to, self.supplier) = (Some(destination), Some((self.me.node, now + self.window() / 2)));
        self.sleeper.iter_mut().for_each(|sleeper| sleeper.relayed(now));
    }

    /// Whether this node could sleep now if it had no errands.
    pub fn is_off_duty(&self, now: Instant) -> bool {
        let is_over = |sleeper: &Sleeper| sleeper.hours.sleeps_at(now) <= now && now < sleeper.next_waking;
        // A neighbour that does not know this node's hours would take it for dead.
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
        if std::mem::replace(&mut self.has_route, distance.is_some()) != self.has_route {
            self.unsettle(now);
        }
        self.take_roll(now);
        self.review_height(source, now);
        self.begin_waking(distance, source, now);
        self.cry_if_searching(now);
        errands.iter().for_each(|&errand| self.follow(errand, now));
        self.keep_way_open(errands, source, now);
        for (summons, from) in std::mem::take(&mut self.to_pass_on) {
            self.pass_on(summons, from, source, now);
        }
        let is_awaited = |(&peer, fellow): (&NodeId, &Fellow)| self.is_awaited(peer, fellow).then_some(peer);
        let awaited: Vec<_> = self.fellows.iter().filter_map(is_awaited).chain(self.laggards(now)).collect();
        let mut is_busy = errands.iter().any(|&errand| self.reach(errand, now) <= now);
        for peer in awaited {
            let errand = errands.iter().find(|errand| errand.peer == peer);
            if self.may_reach(errand.copied().unwrap_or(Errand { peer, asked_at: None }), now) {
                self.sound_again_for(peer, now);
                is_busy = true;
            }
        }
        self.plan_review(is_busy, now);
    }

    fn take_roll(&mut self, now: Instant) {
        self.fellows.retain(|peer, it| self.met.contains_key(peer) || !it.has_been_silent_for(FORGOTTEN_AFTER, now));
        let hours = self.met.keys().filter_map(|&peer| self.hours_of(peer)).chain(self.beacon_hours());
        self.longest_period = hours.map(|hours| hours.period).max().unwrap_or_default();
        self.bugles.iter_mut().for_each(|bugle| bugle.crowd = 0);
        for fellow in self.fellows.values_mut() {
            let is_safe = fellow.hours.is_some_and(|hours| !hours.is_about_to_sleep(now));
            fellow.summons.take_if(|summons| summons.until <= now || summons.scope == Scope::Neighbour && is_safe);
            if let Some((_, radio)) = fellow.heard.filter(|_| !fellow.has_been_silent_for(exchange::GONE_AFTER, now)) {
                self.bugles[radio].crowd += 1;
            }
        }
    }

    /// One that listens for a whole period also sends reveilles, in case it misses the only one of a neighbour's.
    fn cry_if_searching(&mut self, now: Instant) {
        if let Some(sleeper) = self.sleeper.as_ref().filter(|sleeper| sleeper.is_searching(now)) {
            self.bugles.iter_mut().for_each(|bugle| bugle.sound_if_idle(now, sleeper.hours.window / 2));
        }
    }

    fn begin_waking(&mut self, distance: Option<Duration>, source: &mut impl Outbound, now: Instant) {
        let Some(sleeper) = self.sleeper.as_mut().filter(|sleeper| sleeper.next_waking <= now) else { return };
        // Neighbours learn of a shorter window only by and by.
        let needed = self.met.values().map(|it| *it * WINDOW_ROUND_TRIPS).fold(self.least_window, Duration::max);
        sleeper.hours.window = needed.max(sleeper.hours.window * 15 / 16).min(sleeper.hours.period);
        sleeper.plan_waking(now, distance, self.height, source.lacks_second_disk());
        let (window, part) = (sleeper.hours.window, self.dice.random_range(0.3..0.7));
        for bugle in &mut self.bugles {
            // Rounds leave the start of a window to reveilles.
            let part = if bugle.rivals.is_some() { (part - 0.25) / 2.0 } else { part };
            bugle.sound_if_idle(now + window.mul_f32(part), Duration::ZERO);
        }
        if std::mem::take(&mut self.is_unsettled) {
            self.summon_near(now);
        }
    }

    /// Tells the next hop at once if it must stay much longer for what comes through this node.
    fn review_height(&mut self, source: &mut impl Outbound, now: Instant) {
        let behind = self.fellows.iter().filter(|(_, fellow)| fellow.way_out == Some(self.me.node));
        let heights = behind.filter_map(|(peer, fellow)| Some(fellow.height + *self.met.get(peer)?));
        let height = heights.max().unwrap_or_default().min(self.longest_period / 2);
        let way_out = source.next_hop(NodeId::ANY_POST).filter(|&hop| self.hours_of(hop).is_some());
        self.height = height;
        if way_out != self.way_out || height > self.told_height + self.window() / 4 {
            (self.way_out, self.told_height) = (way_out, height);
            way_out.into_iter().for_each(|hop| self.sound_for(hop, now));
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

    /// A peer is often awake for longer than is known here, and a reveille that finds it asleep does no harm.
    fn may_reach(&self, errand: Errand, now: Instant) -> bool {
        let lately = Instant::ZERO + (now - Instant::ZERO).saturating_sub(self.window());
        self.reach(errand, now) <= now || self.reach(errand, lately) <= lately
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
