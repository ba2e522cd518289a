//! A source takes readings no faster than the air carries them to a second disk.
//!
//! At first only a radio's rate says how fast that is, so what waits may need no more than 20 s of the best radio. A link can
//! carry far less than that, so once some have had time to leave, the rate at which they did counts too. Under a duty cycle, what
//! waits may need no more than the radio has saved and will earn in those 20 s, unless the readings come so slowly that they are
//! not what uses it up.
//!
//! A crowd may all begin at once, and its channel shows that only seconds later. So there a source never takes the air for idle.
//!
//! Only a shortage of air is a reason to refuse, since waiting would mend nothing else. So a source that is alone, or whose
//! neighbours are full or deaf, goes on accepting, and what it accepted while alone is never held against it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use embermesh_api::Refusal;
use embermesh_bundle::{Class, FlowId, Instant, Ranges, Seq};
use embermesh_wire::Reservation;

use crate::flow::Held;
use crate::io::Io;
use crate::neighbour::Neighbour;
use crate::relay::MIRROR_AFTER_MS;

/// A reading that is on one disk at this age is about to miss the 30 s.
const LATE_AFTER: Duration = Duration::from_secs(20);
/// After this long on its way, the oldest has shown how fast the others will follow.
const MEASURED_AFTER: Duration = Duration::from_secs(2);
/// In a crowd, each moment before that adds the readings of all.
const MEASURED_IN_A_CROWD_AFTER: Duration = Duration::from_millis(900);
/// Unless its channel is known to be full, that takes so many that have yet to be sent. Others may only await their receipt.
const UNSENT_IN_A_CROWD: u64 = 4;
/// The rate is also known after this many round trips, since on a far link a few repeats hold it up though the air is idle.
const MEASURED_AFTER_TRIPS: u32 = 10;
/// A link is near if its round trip is no longer than this.
const NEAR_ROUND_TRIP: Duration = Duration::from_millis(400);
/// The airtime of so much does not count toward a link's being far.
const QUEUED_KB: u64 = 4;
/// So much may wait however slow the air is, so that a sensor's usual readings ride out another's storm.
pub(super) const LEAST_WAITING_BYTES: u64 = 4 << 10;
/// Under a duty cycle only so much may, which shares one frame with its heads and a seal.
const LEAST_RATIONED_BYTES: u64 = 120;
/// Readings fit a duty cycle if their bytes need no more than this part of what it earns. Heads and talk take the rest.
const FITTING_PART: f32 = 0.4;
/// They may run ahead of that by the first of these, as a batch does. What they run ahead beyond the second is forgiven.
const FITTING_LEAD: Duration = MINUTE;
const LONGEST_LEAD: Duration = Duration::from_secs(300);
/// One reading is no rate, so it holds up the next only while what waits may yet have its second disk in time.
const LONE_HOLDS_UP_FOR: Duration = Duration::from_secs(27);
const MINUTE: Duration = Duration::from_secs(60);
/// About so much of a reading's record is shared with others on air, or is never sent.
const DISK_ONLY_BYTES: u64 = 44;
/// However short a reading is, it takes about so much on air.
const LEAST_AIR_BYTES: u64 = 35;
/// What waits is slight if it needs less than this of a node's share of its radio.
const SLIGHT_AIRTIME: Duration = Duration::from_millis(500);
/// Beyond that, what waits should leave in this time. The rest of the 30 s is for the rate to fall.
const LEAVES_WITHIN: Duration = Duration::from_secs(6);
/// The sources of a crowd wait for their turns, and some for three times as long as most. So each lets only this part wait.
const PART_IN_A_FULL_CROWD: f64 = 0.5;
const MIRROR_AFTER: Duration = Duration::from_millis(MIRROR_AFTER_MS);
/// A refused application builds up a queue, which it would hand over all at once.
const METERED_FOR: Duration = Duration::from_secs(60);
/// A shorter wait than this may be only a cut, so the metering that follows it soon ends.
const BRIEF_CUT: Duration = Duration::from_secs(4);
const BRIEFLY_METERED_FOR: Duration = Duration::from_secs(10);
/// Unless the channel is known to be full, a neighbour that has taken nothing for so long is not just slow.
const DEAF_AFTER: Duration = Duration::from_secs(60);
/// What a flow sends beyond this rate is backlog, however new it is.
const FRESH_BYTES: u64 = 6 << 10;
const FRESH_WINDOW: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub struct Exposures {
    flows: BTreeMap<FlowId, Exposure>,
    /// When [`FITTING_PART`] of a duty cycle will have earned the airtime for all the readings so far.
    earned_at: Instant,
    /// Whether all but the last of those had been earned when it came.
    is_last_lone: bool,
    /// Since when readings have waited. A pause in which no neighbour was heard does not begin that anew.
    waiting_since: Instant,
}

/// One flow's readings that were accepted beside a neighbour, and are still on one disk.
#[derive(Debug, Default)]
struct Exposure {
    waiting: Ranges,
    /// How many pieces have lately left, fading over [`LEAVES_WITHIN`].
    left: f64,
    /// For how many seconds any have lately been waiting, fading alike.
    waited_s: f64,
    counted_at: Instant,
    metered_until: Instant,
    /// When an older backlog, which shares the air with them, should have gone.
    clear_at: Instant,
    /// When the present allowance of fresh bytes began, and how much of it is used.
    fresh: (Instant, u64),
}

impl Exposure {
    /// Whether readings have lately been refused for leaving too slowly.
    fn is_metered(&self, now: Instant) -> bool {
        now < self.metered_until
    }

    fn count_departures(&mut self, on_one_disk: &Ranges, now: Instant) {
        let waited = self.waiting.count();
        self.waiting = self.waiting.intersection(on_one_disk);
        self.waited_s += (now - self.counted_at).as_secs_f64();
        self.fade(now);
        self.left += (waited - self.waiting.count()) as f64;
    }

    fn fade(&mut self, now: Instant) {
        let fading = 1.0 + (now - std::mem::replace(&mut self.counted_at, now)).div_duration_f64(LEAVES_WITHIN);
        (self.left, self.waited_s) = (self.left / fading, self.waited_s / fading);
    }

    /// Whether more are waiting than would leave in `span`, at the rate at which they lately have.
    fn outlasts(&self, span: Duration) -> bool {
        self.waiting.count() as f64 * self.waited_s >= self.left * span.as_secs_f64()
    }
}

impl Exposures {
    /// A reading stops waiting for good once it has had a second disk, or has had nobody to go to.
    pub fn review_exposure(&mut self, id: FlowId, io: &Io) {
        if self.flows.get(&id).is_none_or(|exposure| exposure.waiting.is_empty()) {
            return;
        }
        let now = io.now();
        // Rounds take a minute or more to give up a neighbour that has gone.
        let has_gone = |one: &Neighbour| {
            let silent_since = one.heard_at.max(self.waiting_since);
            let is_silent = now > one.call_due_by.unwrap_or_default().max(silent_since + MIRROR_AFTER);
            // One that lacks the airtime to speak gets no answers either.
            let has_tried = one.ration.is_none_or(|ration| ration.has_plenty);
            one.is_in_rounds && has_tried && is_silent
        };
        let is_alone = takers(id, io).all(has_gone);
        // What has gone in turns takes no more air, though a frugal parent may be long in signalling custody.
        let on_one_disk = io.flows.get(&id).map(|flow| {
            let gone = takers(id, io).filter_map(|one| Some(flow.exchange(one.node)?.gone_by(one.handed_until?)));
            gone.fold(flow.on_one_disk(), |left, gone| left.without(&gone)).union(flow.embargoed())
        });
        self.flows.entry(id).and_modify(|exposure| {
            exposure.count_departures(&on_one_disk.unwrap_or_default(), now);
            if is_alone {
                exposure.waiting = Ranges::default();
            }
        });
    }

    pub(super) fn check_air(&mut self, id: FlowId, io: &Io) -> Result<(), Refusal> {
        self.review_exposure(id, io);
        let Some((flow, exposure)) = io.flows.get(&id).zip(self.flows.get(&id)) else { return Ok(()) };
        let (now, Exposure { waiting, clear_at, .. }) = (io.now(), exposure);
        let Some(oldest) = flow.among(waiting).next() else { return Ok(()) };
        if air_bytes(flow.bytes_of(waiting), waiting.count()) >= LEAST_RATIONED_BYTES
            && self.exceeds_every_ration(id, oldest, io)
        {
            return Err(Refusal::RateLimited);
        }
        // A parent serves its children in turn, so one that reads seldom is not what keeps the others waiting.
        let is_seldom = takers(id, io).any(|one| one.handed_until.is_some())
            && flow.among(waiting).next_back().is_some_and(|newest| io.clock.least_age(newest.stamp) >= LATE_AFTER);
        if is_seldom || flow.bytes_of(waiting) < LEAST_WAITING_BYTES {
            return Ok(());
        }
        let waited = io.clock.least_age(oldest.stamp).min(now - *clear_at);
        let window = LATE_AFTER + (*clear_at - now);
        // A neighbour that lets the oldest wait longer on idle air is deaf, so its radio's rate means nothing.
        let is_full = waited < LATE_AFTER && self.fills_every_radio(id, 0, |_| Some(window), io);
        // A link that is slow to carry so little is lossy or far, and its air is idle.
        let is_slight = takers(id, io).any(|one| is_slight_for(one, flow.bytes_of(waiting)));
        if (!is_slight && self.is_falling_behind(id, waited, io)) || is_full {
            Err(Refusal::RateLimited)
        } else {
            Ok(())
        }
    }

    /// Whether duty cycles would make one more reading late. How long that will be once it is packed is not yet known, so the
    /// `oldest` that waits stands for it.
    fn exceeds_every_ration(&self, id: FlowId, oldest: &Held, io: &Io) -> bool {
        let is_late = || io.clock.least_age(oldest.stamp) >= LATE_AFTER;
        // A neighbour that lets a reading be late beside full savings is deaf.
        let airtime =
            |one: &Neighbour| Some(one.ration.filter(|it| !(it.is_unspent && is_late()))?.airtime_in(LATE_AFTER));
        self.outruns_the_ration(io.now())
            && !(self.is_last_lone && io.clock.least_age(oldest.stamp) >= LONE_HOLDS_UP_FOR)
            && takers(id, io).all(|one| one.ration.is_some())
            && self.fills_every_radio(id, oldest.bytes.into(), airtime, io)
    }

    /// Whether readings have lately come faster than a duty cycle carries them. If not, something else has taken the airtime,
    /// such as a file or a restart. That can last for an hour, and to refuse so long would only stop the sensor.
    fn outruns_the_ration(&self, now: Instant) -> bool {
        self.earned_at > now + FITTING_LEAD
    }

    fn charge_ration(&mut self, id: FlowId, bytes: u64, io: &Io) {
        let earning = |one: &Neighbour| {
            let bytes_a_minute = most_bytes_in(one, one.ration?.earned_in(MINUTE).mul_f32(FITTING_PART));
            Some(MINUTE.mul_f64(bytes as f64 / bytes_a_minute.max(1) as f64))
        };
        if let Some(span) = takers(id, io).map(earning).min().flatten() {
            self.is_last_lone = self.earned_at <= io.now();
            self.earned_at = (self.earned_at.max(io.now()) + span).min(io.now() + LONGEST_LEAD);
        }
    }

    /// Whether what waits, with so many more `bytes`, would need all the `airtime` that there is for each of the flow's takers.
    /// The flows to all destinations share the radios.
    fn fills_every_radio(
        &self,
        id: FlowId,
        mut bytes: u64,
        airtime: impl Fn(&Neighbour) -> Option<Duration>,
        io: &Io,
    ) -> bool {
        for (id, exposure) in self.flows.iter().filter(|(_, exposure)| !exposure.waiting.is_empty()) {
            bytes += io.flows.get(id).map_or(0, |flow| flow.bytes_of(&exposure.waiting));
        }
        let is_filled = |one: &Neighbour| airtime(one).is_some_and(|span| bytes >= most_bytes_in(one, span));
        takers(id, io).next().is_some() && takers(id, io).all(is_filled)
    }

    /// Whether the air is taking the flow's readings away too slowly. The oldest has `waited` so long.
    fn is_falling_behind(&mut self, id: FlowId, waited: Duration, io: &Io) -> bool {
        let now = io.now();
        // A source that is starved of the channel finds its radio idle, so it also goes by its own refusals.
        let is_metered = self.flows.get(&id).is_some_and(|exposure| exposure.is_metered(now));
        let is_short_of_air = |one: &Neighbour| {
            let is_taking = one.last_progress.is_some_and(|at| now < at + DEAF_AFTER);
            one.contenders.max(one.crowd) > 0 || (is_taking && (is_metered || one.spare_air.was_full_lately()))
        };
        let is_air_full = takers(id, io).any(is_short_of_air);
        let repeats = takers(id, io).map(|one| one.round_trip).min().unwrap_or_default() * MEASURED_AFTER_TRIPS;
        // On a slow radio, a round trip that only waited behind a few frames is long too.
        let distance =
            |one: &Neighbour| one.round_trip.saturating_sub(Duration::from_micros(QUEUED_KB * u64::from(one.cost)));
        let is_near = takers(id, io).map(distance).min().unwrap_or_default() <= NEAR_ROUND_TRIP;
        // With no route, each reading waits for its mirror on purpose.
        let pause = if io.mesh.router().route(id.destination).is_some() { Duration::ZERO } else { MIRROR_AFTER };
        let unsent = || Some(io.flows.get(&id)?.active().intersection(&self.flows.get(&id)?.waiting).count());
        let is_held_up_by_a_crowd = takers(id, io).any(|one| one.crowd > 0)
            && (takers(id, io).all(|one| one.contenders > 0) || unsent() >= Some(UNSENT_IN_A_CROWD));
        let part =
            if takers(id, io).all(|one| one.crowd > 0 && one.contenders > 0) { PART_IN_A_FULL_CROWD } else { 1.0 };
        let Some(exposure) = self.flows.get_mut(&id) else { return false };
        // While none has left, it may be waiting for its turn among its neighbours, until they must be taken for deaf.
        let awaits_turn = waited < LATE_AFTER && io.mesh.neighbours().nth(1).is_some();
        // One of several on a full channel is itself seldom busy. So on a near link it is enough that they leave too slowly.
        let is_slow = (is_near || exposure.is_metered(now)) && (exposure.left >= 1.0 || awaits_turn);
        if !(is_air_full || is_slow) {
            return false;
        }
        let measured_after = if is_held_up_by_a_crowd {
            MEASURED_IN_A_CROWD_AFTER
        } else if is_air_full || is_near {
            MEASURED_AFTER
        } else {
            MEASURED_AFTER.max(repeats)
        };
        let is_measured = waited >= LATE_AFTER.min(pause + measured_after);
        let will_be_late = is_measured && exposure.outlasts(LATE_AFTER.saturating_sub(waited));
        let has_enough = exposure.waiting.count() as f64
            >= part * exposure.left * (pause + LEAVES_WITHIN).div_duration_f64(LEAVES_WITHIN);
        let is_behind = has_enough && (will_be_late || exposure.is_metered(now));
        if is_behind {
            let span = if waited < pause + BRIEF_CUT { BRIEFLY_METERED_FOR } else { METERED_FOR };
            exposure.metered_until = exposure.metered_until.max(now + span);
        }
        is_behind
    }

    /// All the readings that wait for a second disk.
    pub(super) fn waiting(&self, io: &Io) -> Reservation {
        let (mut bytes, mut age) = (0, Duration::ZERO);
        for (id, Exposure { waiting, .. }) in &self.flows {
            if let Some((flow, oldest)) = io.flows.get(id).and_then(|flow| Some((flow, flow.among(waiting).next()?))) {
                bytes += air_bytes(flow.bytes_of(waiting), waiting.count());
                age = age.max(io.clock.least_age(oldest.stamp));
            }
        }
        let [waiting_bytes, oldest_ms] = [bytes, age.as_millis() as u64].map(|it| it.try_into().unwrap_or(u32::MAX));
        Reservation { waiting_bytes, oldest_ms, more_bytes: 0 }
    }

    /// Returns what the pieces take on air, if they are of a reading that now waits for a second disk.
    pub(super) fn note_exposed(&mut self, id: FlowId, pieces: Range<Seq>, io: &Io) -> Option<u64> {
        let is_first = self.flows.values().all(|exposure| exposure.waiting.is_empty());
        if is_first && id.class == Class::Reading && takers(id, io).any(|one| one.heard_at >= self.waiting_since) {
            self.waiting_since = io.now();
        }
        let cost = takers(id, io).map(|one| one.cost).min();
        let (cost, exposure) = cost.zip(self.of_new_readings(id, io))?;
        if let Some(flow) = io.flows.get(&id).filter(|_| exposure.waiting.is_empty()) {
            exposure.fade(io.clock.now());
            let airtime = Duration::from_micros(flow.bytes_of(&flow.on_one_disk()) * u64::from(cost) / 1000);
            exposure.clear_at = io.clock.now() + 2 * airtime;
        }
        let held = pieces.clone().filter_map(|seq| io.flows.get(&id)?.get(seq));
        let bytes = held.map(|held| air_bytes(held.bytes.into(), 1)).sum();
        exposure.waiting.insert(pieces);
        self.charge_ration(id, bytes, io);
        Some(bytes)
    }

    /// Counts a piece against its flow's allowance of fresh bytes. Returns whether it may go ahead of any backlog.
    pub(super) fn take_fresh(&mut self, id: FlowId, bytes: u64, io: &Io) -> bool {
        let (now, Some(exposure)) = (io.now(), self.of_new_readings(id, io)) else { return false };
        let (began, used) = if now - exposure.fresh.0 < FRESH_WINDOW { exposure.fresh } else { (now, 0) };
        exposure.fresh = (began, used + bytes);
        // In an overload, the newest going first would leave the oldest on one disk.
        used < FRESH_BYTES && !exposure.is_metered(now)
    }

    /// A retry of an earlier start's reading is not new.
    fn of_new_readings(&mut self, id: FlowId, io: &Io) -> Option<&mut Exposure> {
        ((id.class, id.epoch) == (Class::Reading, io.epoch)).then(|| self.flows.entry(id).or_default())
    }
}

fn air_bytes(stored_bytes: u64, pieces: u64) -> u64 {
    stored_bytes.saturating_sub(pieces * DISK_ONLY_BYTES).max(pieces * LEAST_AIR_BYTES)
}

/// A link's price is no such bound, since an untried one's is raised.
fn most_bytes_in(neighbour: &Neighbour, airtime: Duration) -> u64 {
    neighbour.spare_air.most_bytes_in(airtime).unwrap_or_else(|| neighbour.bytes_in(airtime))
}

fn is_slight_for(neighbour: &Neighbour, bytes: u64) -> bool {
    let sharers = neighbour.contenders.max(neighbour.crowd).max(1);
    neighbour.spare_air.most_bytes_in(SLIGHT_AIRTIME / sharers).is_some_and(|most| bytes < most)
}

/// The neighbours that could be the flow's second disk, for all that this node knows.
pub(super) fn takers<'a>(id: FlowId, io: &'a Io) -> impl Iterator<Item = &'a Neighbour> {
    let flow = io.flows.get(&id);
    io.mesh.neighbours().filter(move |one| one.bar().admits(id.class) && !one.is_leaf()).filter(move |one| {
        flow.and_then(|flow| flow.exchange(one.node)).is_none_or(|exchange| !exchange.refusals.any())
    })
}
