//! When the channel is *open*: no round is going on, and no call or answer is expected.
//!
//! Whatever goes without a turn first draws a [`Ticket`], which is a random amount of open time. That clock stands still
//! while the floor is taken, so a busy channel slows all who wait for it, and does not bunch them.

use core::ops::Range;
use core::time::Duration;

use embermesh_bundle::Instant;

use crate::timing::steps_in;
use crate::wire::Handle;

/// The load is averaged over about this long.
const LOAD_SPAN: Duration = Duration::from_secs(16);
/// In thousandths.
const LEAST_OPEN: u32 = 40;
const CONTENTION_REMEMBERED: Duration = Duration::from_secs(60);
const BURST: Duration = Duration::from_millis(200);
const LONGEST_REST: Duration = Duration::from_secs(2);
const CONTENDED: Duration = Duration::from_secs(4);
/// The reservations of so many cells are told apart.
const CELLS: usize = 4;

/// A reading of the clock of open time.
#[derive(Clone, Copy, Debug)]
pub struct Ticket(Duration);

pub struct Floor {
    slot: Duration,
    /// The open time that had gone by at `open_from`.
    clock: Duration,
    open_from: Instant,
    /// When a call is expected. A datagram that was handed over then would follow it, and spoil its first turn.
    shut: Range<Instant>,
    /// When all that has been sent and heard will have had its rest.
    eased_at: Instant,
    /// When the radio will have been idle for long enough to begin something.
    room_at: Instant,
    /// Until when the cells of these parents have it. After that it is only resting.
    held: [(Handle, Instant); CELLS],
    /// The time for which it has lately been taken, as of `counted_at`.
    taken: Duration,
    counted_at: Instant,
    contended_until: Instant,
    /// The same for the datagrams that have been sent and heard, with their rests.
    aired: Duration,
    aired_at: Instant,
}

impl Floor {
    pub fn new(slot: Duration, now: Instant) -> Self {
        Self {
            slot,
            clock: Duration::ZERO,
            open_from: now,
            shut: now..now,
            eased_at: now,
            room_at: now,
            held: [(0, now); CELLS],
            taken: Duration::ZERO,
            counted_at: now,
            contended_until: now,
            aired: Duration::ZERO,
            aired_at: now,
        }
    }

    /// When whatever has the floor will have ended.
    pub fn free_at(&self) -> Instant {
        self.open_from
    }

    /// The same, or when the expected call will have come, if that is later.
    pub fn settled_at(&self) -> Instant {
        self.open_from.max(self.shut.end)
    }

    /// Takes the floor for the cell of a `parent`. Slots are then counted from `until`, so that all who heard of it agree on them.
    pub fn reserve(&mut self, parent: Handle, now: Instant, until: Instant) {
        let held = self.held.iter_mut().min_by_key(|(holder, until)| (*holder != parent, *until));
        held.into_iter().for_each(|held| *held = (parent, held.1.max(until)));
        self.close(now, until);
    }

    /// Until when the cell of a `parent` has it.
    pub fn held_until(&self, parent: Handle) -> Instant {
        self.held.iter().find(|(holder, _)| *holder == parent).map_or(Instant::ZERO, |(_, until)| *until)
    }

    /// Until when any cell has it.
    pub fn last_held(&self) -> Instant {
        self.held.iter().map(|(_, until)| *until).fold(Instant::ZERO, Instant::max)
    }

    /// Keeps it closed until the radio has room, however soon a round ends.
    pub fn await_room(&mut self, now: Instant, room_at: Instant) {
        self.room_at = room_at;
        self.close(now, room_at);
    }

    /// Whether somebody has it or is about to, or it needs a long rest. Otherwise an answer may go, though it is not open.
    pub fn is_held(&self, now: Instant) -> bool {
        now < self.last_held() || self.shut.contains(&now) || now + BURST / 2 < self.open_from
    }

    /// Lets nothing but an answer begin before `until`.
    pub fn close(&mut self, now: Instant, until: Instant) {
        if until > now.max(self.open_from) {
            self.count(now, until - now.max(self.open_from));
            (self.clock, self.open_from) = (self.slot * self.next_slot(now), until);
        }
    }

    /// The round of a `parent` turns out to end at another time. Other cells keep what they have reserved.
    pub fn amend(&mut self, parent: Handle, now: Instant, until: Instant) {
        if self.held_until(parent) <= until.max(now) {
            return self.reserve(parent, now, until);
        }
        self.held.iter_mut().filter(|(holder, _)| *holder == parent).for_each(|held| held.1 = until);
        let open_from = self.last_held().max(self.rested_at(now)).max(self.room_at);
        self.leave_out(self.open_from - open_from);
        self.open_from = self.open_from.min(open_from);
    }

    pub fn expect_call(&mut self, now: Instant, during: Range<Instant>) {
        (self.clock, self.open_from) = (self.reading(now), self.open_from.max(now));
        self.shut = during;
    }

    /// Draws one of the next `window` slots. With none, it is for the first open moment.
    pub fn draw(&self, now: Instant, window: u32, dice: &mut impl rand::Rng) -> Ticket {
        Ticket(match window {
            0 => self.reading(now),
            _ => self.slot * self.next_slot(now).saturating_add(dice.random_range(0..window)),
        })
    }

    /// When a ticket's time comes, unless the floor is taken first.
    pub fn time_of(&self, ticket: Ticket, now: Instant) -> Instant {
        let from = now.max(self.open_from);
        let at = from + ticket.0.saturating_sub(self.reading(from));
        if at < self.shut.start { at } else { at + (self.shut.end - from.max(self.shut.start)) }
    }

    /// Takes back from the load what has just been counted.
    pub fn leave_out(&mut self, airtime: Duration) {
        self.taken = self.taken.saturating_sub(airtime);
    }

    /// Counts a datagram that has just been heard toward the load, as far as no reservation has.
    pub fn hear(&mut self, now: Instant, airtime: Duration) {
        let unreserved = airtime.min(now - self.open_from);
        self.count(now, unreserved);
        let began = Instant::ZERO + (now - Instant::ZERO).saturating_sub(airtime);
        // What comes in open time stands for more that has collided, and has not been heard.
        self.rest(now, began, airtime * 8 / 7 + unreserved / 2);
    }

    /// The same, for a datagram that yields to all others. It is no load, and only needs its rest.
    pub fn hear_aside(&mut self, now: Instant, airtime: Duration) {
        self.rest(now, Instant::ZERO + (now - Instant::ZERO).saturating_sub(airtime), airtime * 8 / 7);
    }

    /// Modems that hear each other would fill every moment, so each datagram is to have a `span` to itself in the long run.
    pub fn rest(&mut self, now: Instant, began: Instant, span: Duration) {
        (self.aired, self.aired_at) = (faded(self.aired, now - self.aired_at) + span, now);
        // Datagrams that were held up arrive in a bunch, and must not run up a long rest.
        self.eased_at = self.eased_at.clamp(began, now + LONGEST_REST) + span;
        self.close(now, self.rested_at(now));
    }

    /// The thousandths of the time for which it has lately been taken.
    pub fn load(&self, now: Instant) -> u32 {
        steps_in(self.taken_at(now), LOAD_SPAN / 1000).min(1000)
    }

    /// The same for datagrams alone. On a quick radio that is far less, since the floor is mostly kept for the modems' delay.
    pub fn use_of_air(&self, now: Instant) -> u32 {
        steps_in(faded(self.aired, now - self.aired_at), LOAD_SPAN / 1000).min(1000)
    }

    /// About how many slots will be open within a span.
    pub fn slots_within(&self, span: Duration, now: Instant) -> u32 {
        steps_in(span * (1000 - self.load(now)).max(LEAST_OPEN) / 1000, self.slot)
    }

    pub fn is_contended(&self, now: Instant) -> bool {
        self.taken_at(now) > CONTENDED
    }

    /// The same, or it has been of late. A channel that is full has lulls, in which many have backed off.
    pub fn was_contended(&self, now: Instant) -> bool {
        now < self.contended_until
    }

    fn rested_at(&self, now: Instant) -> Instant {
        now + (self.eased_at - now).saturating_sub(BURST)
    }

    fn reading(&self, now: Instant) -> Duration {
        let shut = now.min(self.shut.end) - self.open_from.max(self.shut.start);
        self.clock + (now - self.open_from).saturating_sub(shut)
    }

    fn next_slot(&self, now: Instant) -> u32 {
        steps_in(self.reading(now) + self.slot - Duration::from_micros(1), self.slot)
    }

    fn count(&mut self, now: Instant, span: Duration) {
        (self.taken, self.counted_at) = (self.taken_at(now) + span, now.max(self.counted_at));
        self.contended_until = if self.is_contended(now) { now + CONTENTION_REMEMBERED } else { self.contended_until };
    }

    fn taken_at(&self, now: Instant) -> Duration {
        faded(self.taken, now - self.counted_at)
    }
}

/// A sum fades about as an exponential does.
fn faded(sum: Duration, age: Duration) -> Duration {
    let gone = steps_in(age, LOAD_SPAN / 2000).min(100_000);
    (0..2).fold(sum, |sum, _| sum * 4000 / (4000 + gone))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_that_ends_early_leaves_another_cells_its_time() {
        let mut floor = Floor::new(Duration::from_millis(10), at(0));
        floor.reserve(1, at(0), at(900));
        floor.reserve(2, at(50), at(600));
        floor.amend(1, at(100), at(100));
        assert_eq!(floor.free_at(), at(600));
        floor.amend(2, at(200), at(250));
        assert_eq!((floor.free_at(), floor.load(at(250))), (at(250), 15));
    }

    fn at(ms: u64) -> Instant {
        Instant::from_micros(1000 * ms)
    }

    #[test]
    fn a_ticket_waits_out_rounds_and_expected_calls() {
        let (mut floor, ticket) = (Floor::new(Duration::from_millis(10), at(0)), Ticket(Duration::from_millis(100)));
        assert_eq!(floor.time_of(ticket, at(0)), at(100));
        floor.reserve(1, at(35), at(1000));
        assert_eq!(floor.time_of(ticket, at(35)), at(1060));
        floor.expect_call(at(35), at(1020)..at(1500));
        assert_eq!([500, 1200, 1510].map(|now| floor.time_of(ticket, at(now))), [at(1540); 3]);
        // The call comes early, and gives no turns.
        floor.expect_call(at(1100), at(1100)..at(1100));
        assert_eq!(floor.time_of(ticket, at(1100)), at(1140));
    }
}
