//! Who gets what in the next call and its round. It is a pure function of the claims and of the airtime.

use std::time::Duration;

use embermesh_bundle::Instant;
use embermesh_hop::timing::{Timing, steps_in};
use embermesh_hop::wire::{KNOCK_BYTES, RIDER_BYTES, Rank, Size};

/// An only copy goes ahead of what has waited up to this much longer. So a sensor's own backlog starves no relay.
const HEAD_START: Duration = Duration::from_secs(10);
/// What goes down a normal lane is mostly receipts, which can wait, and come in waves. It yields to newer readings.
const DATA_YIELDS: Duration = Duration::from_secs(40);
/// A record is not cut below this.
pub const LEAST_PART: usize = 48;
/// A task has a signature.
pub const LEAST_TASK_BYTES: usize = 100;
const ANSWERS_BEFORE_TASKS: usize = 6;
/// What the answer and turn of a backlog take in a call, and how many joins a round then takes a step further.
const BACKLOGS_BYTES: usize = 4;
const JOINS_BESIDE_BACKLOGS: usize = 4;
/// In a round with urgent turns, the others take no longer than this.
const BESIDE_URGENT: Duration = Duration::from_secs(1);
/// A turn that only acknowledges data has room for a custody signal.
pub const ACKNOWLEDGING_TURN: usize = KNOCK_BYTES + 8;
/// A round that is held in a turn has silences of its own.
const LONGEST_LENT: Duration = Duration::from_millis(2600);
const LEAST_LENT_FRAMES: usize = 3;
/// No radio is busy for more than this share of a round and its gap. Knocks may fill this share of the gap.
const MOST_BUSY: f64 = 0.87;
const GAP_BUSY: f64 = 0.5;
/// A turn that is lent has silences of its own, and frames that its lender does not hear.
const LENT_BUSY: f64 = 0.7;

/// All that one child has coming.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    /// The highest of all that, and since when that has waited.
    pub rank: Rank,
    pub due: Instant,
    /// The same for its turn alone, since a task that waits for a sensor makes none of its readings urgent.
    pub turn_rank: Rank,
    pub turn_due: Instant,
    /// Since when its data has waited.
    pub data_due: Instant,
    /// What any entry for it takes in the call, and what a turn adds to that.
    pub entry_bytes: usize,
    pub turn_entry_bytes: usize,
    /// It has spoken, and is owed an entry. It will ask again if that is lost, so data that rides there needs no turn
    /// for its acknowledgement.
    pub is_owed: bool,
    pub is_joining: bool,
    /// It may have nothing to say until it has its data, such as a hello.
    pub is_awaited: bool,
    /// The lane bytes that wait for it, and what carrying any adds to its entry.
    pub data_bytes: usize,
    pub data_entry_bytes: usize,
    /// The length of the frames that it has asked to send.
    pub turn_bytes: usize,
    /// It has missed its last turn, and must be told so.
    pub is_repeat: bool,
    /// That turn is for a round of its own, and so is given whole.
    pub is_lent: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Grant {
    pub data_bytes: usize,
    pub turn: Option<Size>,
}

/// What is yet to be given out.
#[derive(Clone, Copy, Debug)]
pub struct Room {
    pub call_bytes: usize,
    pub round: Duration,
    pub guard: Duration,
    /// The least turn in which a child acknowledges data.
    pub acknowledging_turn: usize,
    /// What each byte of the call takes from the round, if both have to fit in a lent turn.
    pub byte: Option<Duration>,
    /// The part of the round that backlogs leave to its tail.
    pub tail: Duration,
    /// The number of a short round. Calls are then cheap, so backlogs have a round each, in turn.
    pub short: Option<u8>,
}

/// Returns a grant for each claim that gets an entry.
///
/// What is urgent is served first. Then come the answers that are owed, and then data and one frame each for those who have
/// waited longest. Backlogs share what is left of the round.
pub fn schedule(claims: &[Claim], mut room: Room, timing: &Timing) -> Vec<Option<Grant>> {
    let mut order = Vec::from_iter(0..claims.len());
    order.sort_by_key(|&index| match claims[index] {
        // A lookup goes to many children at once, and would fill several calls.
        claim if claim.rank == Rank::Urgent => (false, !claim.has_task(), claim.due),
        claim => (true, true, claim.place()),
    });
    let longest_lent =
        Size::at_most(timing.bytes_of_turn(LONGEST_LENT.min(room.round.saturating_sub(room.guard)))).bytes();
    let mut grants = vec![None; claims.len()];
    // Joins would fill the call and leave the round empty, so the turns of backlogs have some of it to themselves.
    let backlogs = claims.iter().filter(|claim| claim.turn_bytes > timing.frame_bytes && !claim.is_lent).count();
    let joins_apart = backlogs > 0 && claims.iter().any(|claim| claim.is_joining);
    let kept = if joins_apart { (BACKLOGS_BYTES * backlogs).min(room.call_bytes / 7) } else { 0 };
    room.call_bytes -= kept;
    let has_tail = !room.tail.is_zero();
    let mut raise = |index: usize, most_data: usize, turn_bytes: usize| {
        room.raise(&claims[index], &mut grants[index], most_data, turn_bytes, timing)
    };
    let (urgent, others) = order.split_at(order.partition_point(|&index| claims[index].rank == Rank::Urgent));
    let first_frame = |index: usize| match claims[index].turn_bytes {
        // A few bytes that are left over would need a turn of their own.
        bytes if bytes <= timing.frame_bytes * 3 / 2 => bytes,
        bytes if claims[index].is_lent => bytes.min(longest_lent),
        _ => timing.frame_bytes,
    };
    let rider = |index: usize| if claims[index].data_bytes <= RIDER_BYTES { RIDER_BYTES } else { 0 };
    let owed = || order.iter().copied().filter(|&index| claims[index].is_owed);
    let mut turns = urgent.iter().filter(|&&index| claims[index].has_urgent_turn());
    let has_room = turns.all(|&index| raise(index, 0, first_frame(index)));
    // Those who hear no answer knock again, so a run of tasks leaves room for a few.
    owed().take(ANSWERS_BEFORE_TASKS).for_each(|index| _ = raise(index, 0, 0));
    // Data can go in the tail, and a join cannot.
    let joins = || others.iter().copied().filter(|&index| claims[index].is_joining);
    joins().take(usize::from(has_tail)).for_each(|index| _ = raise(index, 0, first_frame(index)));
    let has_room = has_room & urgent.iter().all(|&index| raise(index, usize::MAX, 0) || claims[index].data_bytes == 0);
    if !urgent.is_empty() {
        let backlogs = Vec::from_iter(urgent.iter().copied().filter(|&index| claims[index].has_urgent_turn()));
        room.lengthen(&backlogs, claims, &mut grants, timing);
        // The next step of what is urgent waits for this round to end. Even so, it leaves the others a frame.
        let calls_are_cheap = room.short.is_some() && timing.is_quick();
        let for_others = if has_room && !calls_are_cheap { BESIDE_URGENT } else { Duration::ZERO };
        let waiting =
            (0..claims.len()).filter(|&index| claims[index].turn_bytes > 0 && !claims[index].has_urgent_turn());
        let bytes = match waiting.min_by_key(|&index| claims[index].place()) {
            Some(first) if claims[first].is_lent => (LEAST_LENT_FRAMES + 1) * timing.frame_bytes,
            first => first.map_or(0, |first| Size::at_least(first_frame(first)).bytes()).max(timing.frame_bytes),
        };
        room.round = room.round.min(for_others.max(timing.turn(bytes) + room.guard));
    }
    let mut raise = |index: usize, most_data: usize, turn_bytes: usize| {
        room.raise(&claims[index], &mut grants[index], most_data, turn_bytes, timing)
    };
    owed().for_each(|index| _ = raise(index, rider(index), 0));
    joins().take(JOINS_BESIDE_BACKLOGS * usize::from(joins_apart)).all(|index| raise(index, 0, first_frame(index)));
    let in_line = || order.iter().copied().filter(|&index| !joins_apart || !claims[index].is_joining);
    room.call_bytes += kept;
    let mut raise = |index: usize, most_data: usize, turn_bytes: usize| {
        room.raise(&claims[index], &mut grants[index], most_data, turn_bytes, timing)
    };
    // Nobody passes one who has to wait, or short claims would starve a long one.
    let turns = in_line()
        .filter(|&index| !claims[index].has_urgent_turn())
        .map(|index| (claims[index].place(), index, rider(index), first_frame(index)));
    let data = others.iter().map(|&index| (claims[index].place_of_data(), index, claims[index].data_bytes, 0));
    let turns = turns.filter(|(.., turn_bytes)| *turn_bytes > 0);
    let mut queue = Vec::from_iter(turns.chain(data.filter(|(_, _, data_bytes, _)| *data_bytes > 0)));
    queue.sort_unstable();
    let [mut gives_turns, mut gives_data] = [true; 2];
    for (_, index, data_bytes, turn_bytes) in queue {
        let gives = if turn_bytes > 0 { &mut gives_turns } else { &mut gives_data };
        *gives = *gives && raise(index, data_bytes, turn_bytes);
    }
    // Those who found no room in the call are waiting for the next.
    let is_waiting =
        |index: usize| claims[index].turn_bytes > 0 && grants[index].is_none_or(|it: Grant| it.turn.is_none());
    if !in_line().any(is_waiting) {
        room.round = room.round.saturating_sub(room.tail);
        room.lengthen(&order, claims, &mut grants, timing);
    }
    grants
}

impl Room {
    /// Shares out the rest of the round among backlogs that have a turn. A longer turn costs the call nothing.
    fn lengthen(&mut self, order: &[usize], claims: &[Claim], grants: &mut [Option<Grant>], timing: &Timing) {
        let has_backlog = |index: &usize| {
            claims[*index].turn_bytes > timing.frame_bytes && grants[*index].is_some_and(|it| it.turn.is_some())
        };
        let mut order = Vec::from_iter(order.iter().copied().filter(has_backlog));
        if let Some(number) = self.short.filter(|_| !order.is_empty()) {
            order = vec![order[usize::from(number) % order.len()]];
        }
        for frames in 2..=timing.burst() as usize {
            for &index in order.iter().filter(|&&index| claims[index].turn_bytes > (frames - 1) * timing.frame_bytes) {
                if grants[index].is_some_and(|grant| grant.turn.is_some()) {
                    let bytes = claims[index].turn_bytes.min(frames * timing.frame_bytes);
                    self.raise(&claims[index], &mut grants[index], 0, bytes, timing);
                }
            }
        }
    }

    /// Raises a grant to so much, and returns whether there was room. Data may be cut short.
    fn raise(
        &mut self,
        claim: &Claim,
        grant: &mut Option<Grant>,
        most_data: usize,
        turn_bytes: usize,
        timing: &Timing,
    ) -> bool {
        let former = grant.unwrap_or_default();
        let call_bytes = self.call_bytes + grant.map_or(0, |grant| claim.bytes_for(grant));
        let byte = self.byte.unwrap_or_default();
        let round = self.round + self.time_for(former, timing) + byte * (call_bytes - self.call_bytes) as u32;
        let turn_bytes = if former.turn.is_none() { self.fit(claim, turn_bytes, timing) } else { turn_bytes };
        let all_data = claim.data_bytes.min(most_data).max(former.data_bytes);
        let with = |data_bytes| {
            let is_sure = claim.is_owed && !claim.is_awaited && data_bytes == claim.data_bytes;
            let bytes = if data_bytes == 0 || is_sure { turn_bytes } else { turn_bytes.max(self.acknowledging_turn) };
            let size = if bytes % timing.frame_bytes == 0 { Size::at_most(bytes) } else { Size::at_least(bytes) };
            Grant { data_bytes, turn: (bytes > 0).then_some(size).max(former.turn) }
        };
        let mut wanted = with(all_data);
        let spare = round.saturating_sub(self.time_for(with(all_data.min(1)), timing));
        let most = self.byte.map_or(call_bytes, |byte| call_bytes.min(steps_in(spare, byte) as usize));
        if claim.bytes_for(wanted) > most {
            let part = most.saturating_sub(claim.entry_bytes + claim.turn_entry_bytes + claim.data_entry_bytes);
            wanted = with(if part >= LEAST_PART { part.min(all_data) } else { former.data_bytes });
        }
        let is_of_use = claim.is_owed || wanted != Grant::default();
        let time = self.time_for(wanted, timing) + byte * claim.bytes_for(wanted) as u32;
        let left = call_bytes.checked_sub(claim.bytes_for(wanted)).zip(round.checked_sub(time));
        let Some(left) = left.filter(|_| is_of_use) else { return false };
        ((self.call_bytes, self.round), *grant) = (left, Some(wanted));
        wanted.data_bytes > 0 || all_data == 0 || turn_bytes > 0
    }

    /// Cuts a turn to what is left, if it is lent or is inside one that is. Otherwise a short claim that comes first in each round
    /// could starve it.
    fn fit(&self, claim: &Claim, turn_bytes: usize, timing: &Timing) -> usize {
        let left = Size::at_most(timing.bytes_of_turn(self.round.saturating_sub(self.guard))).bytes();
        match self.byte {
            None if claim.is_lent && left >= LEAST_LENT_FRAMES * timing.frame_bytes => turn_bytes.min(left),
            Some(_) if left >= 2 * LEAST_PART => {
                turn_bytes.min(left.saturating_sub(claim.entry_bytes + 2 * KNOCK_BYTES))
            }
            _ => turn_bytes,
        }
    }

    fn time_for(&self, grant: Grant, timing: &Timing) -> Duration {
        grant.turn.map_or(Duration::ZERO, |size| timing.turn(size.bytes()) + self.guard)
    }
}

impl Claim {
    /// What it would take in a call if it got all that it has coming.
    pub fn call_bytes(&self) -> usize {
        let has_turn = self.turn_bytes + self.data_bytes > 0;
        self.bytes_for(Grant { data_bytes: self.data_bytes, turn: has_turn.then_some(Size::at_least(0)) })
    }

    /// Leaves its urgent data for a later call.
    pub fn yield_data(&mut self) {
        if self.rank == Rank::Urgent {
            (self.rank, self.due, self.data_bytes) = (self.turn_rank, self.turn_due, 0);
        }
    }

    pub fn has_task(&self) -> bool {
        self.rank == Rank::Urgent && self.data_bytes >= LEAST_TASK_BYTES
    }

    pub fn has_urgent_turn(&self) -> bool {
        self.turn_rank == Rank::Urgent && self.turn_bytes > 0
    }

    fn place(&self) -> Instant {
        if self.turn_rank == Rank::Normal { self.turn_due + HEAD_START } else { self.turn_due }
    }

    fn place_of_data(&self) -> Instant {
        if self.is_awaited { self.data_due } else { self.data_due + DATA_YIELDS }
    }

    fn bytes_for(&self, grant: Grant) -> usize {
        let data = if grant.data_bytes > 0 { self.data_entry_bytes + grant.data_bytes } else { 0 };
        self.entry_bytes + data + grant.turn.map_or(0, |_| self.turn_entry_bytes)
    }
}

/// The silence that a call, its turns and their gap need in all, so that no radio is saturated.
pub fn rest(call: Duration, turns: &[(Size, bool)], gap: Duration, timing: &Timing) -> Duration {
    let airtime: Duration = turns
        .iter()
        .map(|&(size, is_lent)| timing.airtime_of_turn(size.bytes()).mul_f64(if is_lent { LENT_BUSY } else { 1.0 }))
        .sum();
    let pauses: Duration =
        turns.iter().map(|(size, _)| timing.turn(size.bytes()) - timing.airtime_of_turn(size.bytes())).sum();
    (call + airtime + gap.mul_f64(GAP_BUSY)).div_f64(MOST_BUSY).saturating_sub(call + airtime + pauses + gap)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    const LORA: Timing = Timing {
        empty: Duration::from_micros(43_400),
        byte: Duration::from_nanos(1_462_500),
        frame_bytes: 240,
        jitter: Duration::from_millis(5),
        lag: Duration::from_millis(50),
    };
    const ROOM: Room = Room {
        call_bytes: 220,
        round: Duration::from_secs(3),
        guard: Duration::from_millis(6),
        acknowledging_turn: ACKNOWLEDGING_TURN,
        byte: None,
        tail: Duration::ZERO,
        short: None,
    };

    fn claim(rank: Rank, due_s: u64, turn_bytes: usize) -> Claim {
        Claim {
            rank,
            due: Instant::ZERO + Duration::from_secs(due_s),
            turn_rank: rank,
            turn_due: Instant::ZERO + Duration::from_secs(due_s),
            data_due: Instant::ZERO,
            is_lent: false,
            entry_bytes: 2,
            turn_entry_bytes: 1,
            is_owed: false,
            is_awaited: false,
            is_joining: false,
            is_repeat: false,
            data_bytes: 0,
            data_entry_bytes: 12,
            turn_bytes,
        }
    }

    fn turns(claims: &[Claim]) -> Vec<usize> {
        schedule(claims, ROOM, &LORA)
            .into_iter()
            .map(|grant| grant.and_then(|it| it.turn).map_or(0, Size::bytes))
            .collect()
    }

    #[test]
    fn an_alert_and_an_only_copy_pass_older_backlogs() {
        let mut claims = vec![claim(Rank::Normal, 100, 2000); 20];
        claims.extend([claim(Rank::OnlyCopy, 105, 60), claim(Rank::Urgent, 900, 100)]);
        let turns = turns(&claims);
        assert_eq!((&turns[..3], &turns[20..]), (&[240, 240, 0][..], &[60, 100][..]));
    }

    /// Nobody passes the first in line, so a round that was too short for it would stay empty.
    #[test]
    fn urgent_data_that_cannot_go_leaves_room_for_the_first_turn() {
        let failing = Claim { rank: Rank::Urgent, ..claim(Rank::Normal, 200, KNOCK_BYTES) };
        let slow = Timing { byte: 2 * LORA.byte, ..LORA };
        let grants = schedule(&[claim(Rank::Normal, 100, 352), failing], ROOM, &slow);
        assert_eq!(grants[0].and_then(|grant| grant.turn).map(Size::bytes), Some(352));
    }

    /// A levelled turn has no byte in the call for its size, so one of another size would take a full call past the MTU.
    #[test]
    fn data_lengthens_no_levelled_turn() {
        let mut claims = [Claim { data_bytes: 30, ..claim(Rank::Normal, 1, KNOCK_BYTES) }; 4];
        let level = super::super::thrift::level_turns(&mut claims, Duration::ZERO, ROOM.guard, &LORA);
        let room = Room { acknowledging_turn: level.max(ACKNOWLEDGING_TURN), ..ROOM };
        let grants = schedule(&claims, room, &LORA).into_iter().flatten();
        assert_eq!(Vec::from_iter(grants.map(|it| (it.data_bytes, it.turn.map(Size::bytes)))), [(30, Some(level)); 4]);
    }

    #[test]
    fn the_readings_of_those_for_whom_an_order_waits_do_not_hold_it_up() {
        let task = Claim { rank: Rank::Urgent, data_bytes: 180, is_awaited: true, ..claim(Rank::OnlyCopy, 1, 56) };
        let grants = Vec::from_iter(schedule(&[task; 40], ROOM, &LORA).into_iter().flatten());
        assert_eq!((grants[0].data_bytes, grants.len()), (180, 3));
    }

    #[test]
    fn a_task_passes_the_lookups_that_would_fill_the_call() {
        let urgent = |due_s, data_bytes| Claim { data_bytes, ..claim(Rank::Urgent, due_s, 0) };
        let mut claims = vec![urgent(1, 50); 9];
        claims.push(urgent(2, 180));
        assert_eq!(schedule(&claims, ROOM, &LORA)[9].map(|grant| grant.data_bytes), Some(180));
    }

    #[test]
    fn a_short_round_on_a_quick_modem_leaves_readings_one_frame_beside_a_task() {
        let quick = Timing { empty: Duration::from_micros(4560), byte: Duration::from_micros(160), ..LORA };
        let claims = [claim(Rank::Urgent, 2, 200), claim(Rank::Normal, 1, 4000)];
        let grants = schedule(&claims, Room { short: Some(0), ..ROOM }, &quick);
        assert_eq!(grants[1].and_then(|grant| grant.turn).map(Size::bytes), Some(240));
    }

    #[test]
    fn backlogs_share_a_round_to_within_a_frame() {
        assert_eq!(
            turns(&[claim(Rank::Normal, 1, 4000), claim(Rank::Normal, 2, 4000), claim(Rank::Normal, 3, 56)]),
            [960, 704, 56]
        );
    }

    #[test]
    fn an_urgent_claim_in_each_round_does_not_starve_a_lent_turn() {
        let claims = [claim(Rank::Urgent, 9, 250), Claim { is_lent: true, ..claim(Rank::Normal, 1, 1500) }];
        assert!(turns(&claims)[1] >= LEAST_LENT_FRAMES * LORA.frame_bytes);
    }

    #[test]
    fn data_in_a_lent_call_leaves_time_for_its_acknowledgement() {
        let claims = [Rank::Urgent, Rank::Normal].map(|rank| Claim { data_bytes: 100, ..claim(rank, 1, 0) });
        let room = Room { round: Duration::from_millis(280), byte: Some(LORA.byte), ..ROOM };
        assert!(schedule(&claims, room, &LORA)[0].is_some_and(|it| it.data_bytes == 100 && it.turn.is_some()));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

        #[test]
        fn whoever_is_first_in_line_finds_room_beside_urgent_data(
            drawn in prop::collection::vec((any::<bool>(), 0..50u64, 1..400usize), 1..4),
        ) {
            let claims = Vec::from_iter(drawn.into_iter().map(|(is_urgent, due_s, turn_bytes)| Claim {
                rank: if is_urgent { Rank::Urgent } else { Rank::Normal },
                ..claim(Rank::Normal, due_s, turn_bytes)
            }));
            let slow = Timing { byte: 2 * LORA.byte, ..LORA };
            prop_assert!(schedule(&claims, ROOM, &slow).iter().flatten().any(|grant| grant.turn.is_some()));
        }

        #[test]
        fn nothing_is_given_out_twice_and_somebody_is_always_served(
            drawn in prop::collection::vec((0..3usize, 0..50u64, any::<bool>(), 0..500usize, 1..3000usize), 1..80),
        ) {
            let claims = Vec::from_iter(drawn.into_iter().map(|(rank, due_s, is_owed, data_bytes, turn_bytes)| Claim {
                is_owed,

                data_bytes,
                ..claim([Rank::Urgent, Rank::OnlyCopy, Rank::Normal][rank], due_s, turn_bytes)
            }));
            let grants = schedule(&claims, ROOM, &LORA);
            let granted = || claims.iter().zip(&grants).filter_map(|(claim, grant)| Some((claim, (*grant)?)));
            prop_assert!(granted().any(|(_, grant)| grant.turn.is_some()));
            prop_assert!(granted().map(|(claim, grant)| claim.bytes_for(grant)).sum::<usize>() <= ROOM.call_bytes);
            prop_assert!(granted().map(|(_, grant)| ROOM.time_for(grant, &LORA)).sum::<Duration>() <= ROOM.round);
        }
    }
}
