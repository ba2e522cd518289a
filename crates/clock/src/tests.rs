use embermesh_bundle::Wire;
use proptest::prelude::*;

use super::starts::MOST_STARTS;
use super::*;

const DAY_MS: i64 = 86_400_000;
const EPOCH_MS: i64 = 1_800_000_000_000;

/// A node's clock, with true time beside it.
struct Bench {
    clock: Clock,
    true_ms: u64,
    wrong_by_ms: i64,
    latest_stamp: u64,
    precious: BTreeSet<u64>,
    stamps: BTreeSet<u64>,
    totals: Vec<Totals>,
    /// The calendar is saved at the end of each life, not only as of its start.
    saves_late: bool,
}

impl Bench {
    fn new(wrong_by_ms: i64) -> Self {
        let now = Now { mono: Instant::ZERO, wall_ms: EPOCH_MS + wrong_by_ms };
        Self {
            clock: Clock::start(Past::default(), Epoch::new(0), now).0,
            true_ms: 0,
            wrong_by_ms,
            latest_stamp: 0,
            precious: [].into(),
            stamps: [].into(),
            totals: Vec::new(),
            saves_late: false,
        }
    }

    fn now(&self) -> Now {
        let wall_ms = EPOCH_MS + self.true_ms as i64 + self.wrong_by_ms;
        Now { mono: Instant::from_micros(self.true_ms * 1000), wall_ms }
    }

    fn run(&mut self, ms: u64, wrong_by_ms: i64) {
        (self.true_ms, self.wrong_by_ms) = (self.true_ms + ms, wrong_by_ms);
        self.clock.tick(self.now());
    }

    fn restart(&mut self, off_ms: u64, wrong_by_ms: i64) {
        (self.true_ms, self.wrong_by_ms) = (self.true_ms + off_ms, wrong_by_ms);
        let saved_at = if self.saves_late { self.clock.steady_ms() } else { self.clock.steady_at_start };
        self.clock.needs_saving = true;
        let saved = Calendar { saved_at, ..self.clock.unsaved().unwrap() };
        let saved = Calendar::from_bytes(&saved.to_bytes()).unwrap();
        let (totals, stamps, precious) = (self.totals.clone(), self.stamps.clone(), self.precious.clone());
        let past = Past {
            calendar: Some(saved),
            dates: Dates::default(),
            enrolled_ms: EPOCH_MS,
            lacks_battery: false,
            totals,
            latest_stamp: self.latest_stamp,
            stamps,
            precious,
        };
        let totals;
        (self.clock, totals) = Clock::start(past, Epoch::new(self.true_ms), self.now());
        self.totals.extend(totals.map(|totals| Totals::from_bytes(&totals.to_bytes()).unwrap()));
    }

    /// Meets a neighbour for the first time.
    fn meet(&mut self, wrong_by_ms: i64, is_confirmed: bool) {
        let (unix_ms, run) = (EPOCH_MS + self.true_ms as i64 + wrong_by_ms, (self.true_ms as u32).to_le_bytes());
        let said = TimeReport { unix_ms, is_confirmed, wall_lead_ms: 0, run };
        self.clock.hear((NodeId(2), Role::Sensor), (said, Timekeeping::Battery), self.true_ms, Duration::ZERO);
    }

    /// Meets the one neighbour that is never off.
    fn meet_post(&mut self, says_ms: u64) {
        let said = TimeReport { unix_ms: EPOCH_MS + says_ms as i64, is_confirmed: true, wall_lead_ms: 0, run: [1; 4] };
        self.clock.hear((NodeId(1), Role::Post), (said, Timekeeping::Battery), says_ms, Duration::ZERO);
    }

    fn exchange_hellos(&mut self, other: &mut Self) {
        for _ in 0..3 {
            let (mine, theirs) = (self.clock.report_time(), other.clock.report_time());
            self.clock.hear((NodeId(3), Role::Sensor), (theirs, Timekeeping::Battery), other.true_ms, Duration::ZERO);
            other.clock.hear((NodeId(3), Role::Sensor), (mine, Timekeeping::Battery), self.true_ms, Duration::ZERO);
        }
    }

    fn stamp(&mut self) -> Stamp {
        self.latest_stamp = self.clock.steady_ms();
        self.stamps.insert(self.latest_stamp);
        self.clock.stamp(Age::default())
    }
}

#[test]
fn time_off_counts_toward_deletion_only_if_a_monotonic_clock_ran_through_it() {
    let mut bench = Bench::new(0);
    bench.meet_post(0);
    let stamp = bench.stamp();
    bench.restart(60_000, 0);
    let age = bench.clock.age(stamp);
    assert!(age.least == 0 && age.most == 60_000 && age.guessed && bench.clock.is_unsure_of(stamp));
    bench.meet(0, true);
    assert_eq!(bench.clock.age(stamp), Age { least: 0, most: 60_000, guessed: false });
    bench.meet_post(60_000);
    assert!((59_990..=60_000).contains(&bench.clock.age(stamp).least));
}

#[test]
fn a_neighbour_that_lies_about_its_monotonic_clock_cannot_age_anything_for_deletion() {
    let mut bench = Bench::new(0);
    bench.meet_post(0);
    let stamp = bench.stamp();
    bench.restart(60_000, 0);
    bench.meet_post(40 * DAY_MS as u64);
    assert!(bench.clock.age(stamp).least <= 60_000 && bench.clock.until_overdue_ms(stamp, 100_000) >= 40_000);
}

#[test]
fn a_lifetime_never_ends_a_fraction_of_a_millisecond_early() {
    let at = |micros: u64| Now { mono: Instant::from_micros(micros), wall_ms: EPOCH_MS + micros as i64 / 1000 };
    let mut clock = Clock::start(Past::default(), Epoch::new(0), at(0)).0;
    clock.tick(at(999));
    let stamp = clock.stamp(Age::default());
    clock.tick(at(1_000_998));
    assert!(clock.age(stamp).least < 1000 && clock.until_overdue_ms(stamp, 1000) > 0);
}

#[test]
fn a_restart_within_one_boot_needs_no_wall_clock() {
    for wrong_by_ms in [0, 600_000, -600_000, 40 * DAY_MS] {
        let mut bench = Bench::new(0);
        bench.clock.name_boot([7; 4]);
        let stamp = bench.stamp();
        bench.restart(3_600_000, wrong_by_ms);
        bench.clock.name_boot([7; 4]);
        let age = bench.clock.age(stamp);
        assert!(!age.guessed && (3_599_990..=3_600_000).contains(&age.least) && age.most < 3_600_010, "{age:?}");
    }
}

#[test]
fn a_sensor_that_boots_for_each_reading_keeps_its_ages_exact() {
    let mut bench = Bench::new(0);
    bench.meet(0, true);
    let mut stamps = Vec::new();
    for _ in 0..3000 {
        bench.restart(30_000, 0);
        stamps.push((bench.stamp(), bench.true_ms));
    }
    for (stamp, at_ms) in stamps {
        let (most, true_ms) = (bench.clock.age(stamp).most, bench.true_ms - at_ms);
        assert!((true_ms..true_ms + 100).contains(&most), "{most} for {true_ms}");
        assert!(bench.clock.until_overdue_ms(stamp, true_ms as u32) < 100);
    }
}

#[test]
fn a_newcomer_with_the_same_wrong_clock_cannot_move_an_attested_calendar() {
    let mut bench = Bench::new(0);
    bench.meet(0, true);
    bench.run(1000, -40 * DAY_MS);
    bench.meet(-40 * DAY_MS, false);
    assert!(bench.clock.report_time().is_confirmed && bench.clock.report_time().unix_ms == EPOCH_MS + 1000);
}

#[test]
fn a_jump_back_before_a_restart_is_not_taken_off_the_guess() {
    let mut bench = Bench::new(0);
    bench.meet(0, true);
    let stamp = bench.stamp();
    bench.run(1000, -30_000);
    bench.restart(59_000, -30_000);
    bench.meet(0, false);
    assert_eq!(bench.clock.age(stamp).most, 60_000);
}

#[test]
fn more_restarts_than_there_is_room_for_keep_the_bounds_true() {
    let mut bench = Bench::new(0);
    let stamp = bench.stamp();
    for _ in 0..3 * MOST_STARTS {
        bench.restart(10_000, 0);
        bench.meet(0, true);
    }
    let age = bench.clock.age(stamp);
    assert!(age.least <= bench.true_ms && bench.true_ms <= age.most && bench.clock.calendar.to_bytes().len() < 1000);
}

#[test]
fn the_time_between_two_stamps_allows_for_a_gap_that_was_only_confirmed_in_a_sum() {
    let mut bench = Bench::new(0);
    bench.meet(0, true);
    let first = bench.stamp();
    bench.restart(25_000, -DAY_MS);
    bench.run(5000, 0);
    let second = bench.stamp();
    bench.restart(20_000, 0);
    bench.meet(0, true);
    let (apart, _) = bench.clock.ages_together(first, second);
    assert!(apart.least <= 30_000 && 30_000 <= apart.most, "{apart:?}");
}

#[test]
fn two_wild_clocks_do_not_raise_overdue_after_a_short_restart() {
    let mut bench = Bench::new(0);
    bench.meet(0, true);
    let stamp = bench.stamp();
    bench.restart(3000, 0);
    bench.run(1000, 3_600_000);
    for _ in 0..2 {
        bench.meet(-40 * DAY_MS, false);
        assert!(bench.clock.until_overdue_ms(stamp, 3_000_000) > 2_900_000);
        assert!(bench.clock.age(stamp).most >= 3_600_000);
    }
}

#[test]
fn time_that_ran_before_the_calendar_was_saved_needs_no_neighbour_time() {
    let mut bench = Bench::new(0);
    let stamp = bench.stamp();
    bench.run(50_000, DAY_MS);
    let clock = Clock::start(
        Past { calendar: bench.clock.unsaved(), latest_stamp: bench.latest_stamp, ..Past::default() },
        Epoch::new(1),
        bench.now(),
    )
    .0;
    assert!(clock.age(stamp).least >= 50_000);
}

#[test]
fn clocks_that_are_set_alike_after_a_power_cut_are_believed_in_the_end_but_delete_nothing() {
    let mut benches = [Bench::new(0), Bench::new(0)];
    let stamp = benches[0].stamp();
    for bench in &mut benches {
        bench.meet(0, true);
        bench.restart(DAY_MS as u64, -DAY_MS);
        bench.run(1000, 0);
    }
    let [one, other] = &mut benches;
    one.exchange_hellos(other);
    let wait_ms = JUMP_BELIEVED_AFTER.as_millis() as u64;
    one.run(wait_ms - 1, 0);
    assert!(one.clock.is_guessing());
    one.run(1, 0);
    other.run(wait_ms, 0);
    one.exchange_hellos(other);
    let age = one.clock.age(stamp);
    assert!(!age.guessed && age.least <= wait_ms + 1001 && age.most >= one.true_ms, "{age:?}");
    assert!(one.clock.report_time().is_confirmed && one.clock.report_time().unix_ms == EPOCH_MS + one.true_ms as i64);
}

#[test]
fn two_clocks_that_jump_alike_vouch_for_no_wrong_date() {
    for (has_met_before, restarts) in [(false, false), (false, true), (true, true)] {
        let mut benches = [Bench::new(0), Bench::new(0)];
        for bench in &mut benches {
            has_met_before.then(|| bench.meet(0, true));
            bench.run(1000, 40 * DAY_MS);
            restarts.then(|| bench.restart(3000, 40 * DAY_MS));
        }
        let [one, other] = &mut benches;
        one.exchange_hellos(other);
        let said = one.clock.report_time();
        assert!(
            !said.is_confirmed || said.unix_ms.abs_diff(EPOCH_MS + one.true_ms as i64) < 10,
            "{has_met_before} {restarts}"
        );
    }
}

#[test]
fn a_neighbours_small_jump_does_not_move_an_earlier_gap_into_the_last() {
    let (mut bench, mut other) = (Bench::new(0), Bench::new(0));
    bench.meet(0, true);
    bench.restart(600_000, 0);
    let stamp = bench.stamp();
    bench.restart(5000, 0);
    other.restart(605_000, 30_000);
    other.run(0, 0);
    bench.exchange_hellos(&mut other);
    let age = bench.clock.age(stamp);
    assert!(!age.guessed && age.least <= 5001 && (5000..=35_001).contains(&age.most), "{age:?}");
}

#[test]
fn a_task_keeps_its_exact_age_through_thousands_of_starts() {
    let mut bench = Bench::new(0);
    bench.meet_post(0);
    (0..1000).for_each(|_| bench.restart(30_000, 0));
    let stamp = bench.stamp();
    bench.precious.insert(stamp.at);
    (0..1000).for_each(|_| bench.restart(30_000, 0));
    assert!(bench.clock.age(stamp).most.abs_diff(30_000_000) < 100, "{:?}", bench.clock.age(stamp));
}

proptest! {
    #[test]
    fn time_off_that_several_neighbours_ran_through_counts_once(
        lives in prop::collection::vec((0..20_000u64, prop::collection::vec(1..4u32, 0..3)), 1..3 * MOST_STARTS),
    ) {
        let (mut bench, mut stamps) = (Bench::new(0), Vec::new());
        for (off_ms, neighbours) in lives {
            for neighbour in neighbours {
                let unix_ms = EPOCH_MS + bench.true_ms as i64;
                let said = TimeReport { unix_ms, is_confirmed: true, wall_lead_ms: 0, run: [1; 4] };
                bench.clock.hear((NodeId(neighbour), Role::Post), (said, Timekeeping::Battery), bench.true_ms, Duration::ZERO);
            }
            stamps.push((bench.stamp(), bench.true_ms));
            for &(stamp, made_ms) in &stamps {
                // Each start moves steady time on by a millisecond.
                prop_assert!(bench.clock.age(stamp).least <= bench.true_ms - made_ms + stamps.len() as u64);
            }
            bench.restart(off_ms, 0);
        }
    }

    /// Whatever its neighbours say, even with the same error.
    #[test]
    fn no_wall_clock_is_ever_time_off_for_deletion(
        (wrong_before_ms, wrong_at_start_ms, wrong_after_ms) in (wrong_clock(), wrong_clock(), wrong_clock()),
        off_ms in 0..100_000_000u64,
        hellos in prop::collection::vec((prop::option::of(wrong_clock()), any::<bool>(), 0..2_000_000u64), 1..4),
        has_met_before: bool,
    ) {
        let mut bench = Bench::new(0);
        has_met_before.then(|| bench.meet_post(0));
        let stamp = bench.stamp();
        bench.run(1000, wrong_before_ms);
        bench.restart(off_ms, wrong_at_start_ms);
        bench.run(1000, wrong_after_ms);
        for (wrong_ms, attested, later_ms) in hellos {
            bench.meet(wrong_ms.unwrap_or(wrong_after_ms), attested);
            attested.then(|| bench.meet_post(bench.true_ms));
            bench.run(later_ms, wrong_after_ms);
            let age = bench.clock.age(stamp);
            prop_assert!(age.least <= bench.true_ms, "{age:?} for {}", bench.true_ms);
        }
    }

    /// The node once had the right time, and may be wrong at any moment after; its neighbours are right.
    #[test]
    fn ages_lie_within_their_bounds_whatever_the_wall_clock_does(
        lives in prop::collection::vec((0..100_000_000u64, wrong_clock(), 0..100_000u64, wrong_clock()), 1..2 * MOST_STARTS),
        unstamped_ms in prop_oneof![Just(0), 0..100_000u64],
        saves_late: bool,
    ) {
        let mut bench = Bench { saves_late, ..Bench::new(0) };
        bench.meet(0, true);
        let mut stamps = vec![(bench.stamp(), 0)];
        for (off_ms, wrong_at_start_ms, up_ms, wrong_later_ms) in lives {
            bench.restart(off_ms, wrong_at_start_ms);
            bench.run(up_ms, wrong_later_ms);
            stamps.push((bench.stamp(), bench.true_ms));
            for is_confirmed in [false, true] {
                if is_confirmed {
                    bench.meet(0, true);
                }
                for &(stamp, at_ms) in &stamps {
                    let (age, true_ms) = (bench.clock.age(stamp), bench.true_ms - at_ms);
                    prop_assert!(age.least <= true_ms + TOLERANCE_MS, "{age:?} for {true_ms}");
                    prop_assert!(!is_confirmed || true_ms <= age.most + TOLERANCE_MS, "{age:?} for {true_ms}");
                }
            }
            bench.run(unstamped_ms, wrong_later_ms);
        }
    }
}

fn wrong_clock() -> impl Strategy<Value = i64> {
    prop::sample::select(vec![0, 0, 30_000, -30_000, 40 * DAY_MS, -7000 * DAY_MS])
}

#[test]
fn the_bounds_on_an_age_never_narrow_when_it_is_stored_or_sent() {
    for days in [0, 1, 24, 25, 29, 60, 75, 4000] {
        let age = Age { least: 5, most: 6 + days * DAY_MS as u64, guessed: days % 2 == 1 };
        let read = Age::with_slack(age.least, age.slack());
        assert!(read.most >= age.most && (days > 60 || read.most < age.most + 5000), "{days}: {read:?}");
        assert_eq!((read.slack(), read.guessed), (age.slack(), age.guessed));
    }
}

#[test]
fn stamps_that_outlive_the_calendar_are_as_old_as_their_dates_say_or_of_any_age() {
    for is_dated in [true, false] {
        let mut bench = Bench::new(0);
        bench.run(5000, 0);
        let (stamp, mut dates) = (bench.clock.stamp(Age::default()), Dates::default());
        if is_dated {
            dates.note(stamp.at, bench.clock.dater().date_s(stamp));
        }
        bench.true_ms += DAY_MS as u64;
        bench.clock =
            Clock::start(Past { dates, latest_stamp: stamp.at, ..Past::default() }, Epoch::new(1), bench.now()).0;
        bench.meet(0, true);
        let (old, new) = (bench.clock.age(stamp), bench.clock.age(bench.clock.stamp(Age::default())));
        let expected = if is_dated { DAY_MS..DAY_MS + 2000 } else { 30 * DAY_MS..i64::MAX };
        assert!(old.least < 1000 && expected.contains(&(old.most as i64)), "{old:?}");
        assert_eq!((old.guessed, new), (!is_dated, Age::default()));
    }
}

#[test]
fn a_lost_calendar_ages_nothing_by_the_time_off_before_it_was_stamped() {
    let (mut bench, mut dates, mut stamps) = (Bench::new(0), Dates::default(), Vec::new());
    for _ in 0..3 {
        bench.restart(DAY_MS as u64, 0);
        bench.meet(0, true);
        for _ in 0..5 {
            bench.run(700, 0);
            let stamp = bench.stamp();
            dates.note(stamp.at, bench.clock.dater().date_s(stamp));
            stamps.push((stamp, bench.true_ms));
        }
    }
    let past = Past { dates, latest_stamp: bench.latest_stamp, ..Past::default() };
    bench.clock = Clock::start(past, Epoch::new(1), bench.now()).0;
    bench.meet(0, true);
    for (stamp, then_ms) in stamps {
        let (age, true_ms) = (bench.clock.age(stamp), bench.true_ms - then_ms);
        assert!((true_ms..true_ms + 3000).contains(&age.most) && age.least < 11_000, "{age:?} {true_ms}");
    }
}
