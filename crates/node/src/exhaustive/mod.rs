//! Every schedule of a few real nodes that departs from the plain one in at most a given number of places.
//!
//! A step is one record heard, one commit finished, one turn of an application or one timer. Before any step there
//! may be an [`Upset`]. A node's state cannot be copied, so each schedule is played from the start.

mod application;
mod invariants;
mod world;

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use embermesh_bundle::{Class, Role};

use application::Naming;
use world::{Cast, World};

pub struct Scenario {
    roles: &'static [Role],
    links: &'static [(usize, usize)],
    /// The first node sends these to the last: class, bytes and lifetime in seconds.
    messages: &'static [(Class, usize, u64)],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Upset {
    /// The next step waits until nothing else can happen.
    Delay,
    /// The link loses what is on it, and is down until nothing else can happen.
    Cut(usize),
    /// The node restarts, and the commit that it had begun is on its disk or not.
    Crash { node: usize, commit_lands: bool },
    /// A crash that leaves the disk empty. No schedule has two.
    Wipe(usize),
    /// Nothing moves for longer than a short lifetime, and than a source waits before it mirrors.
    Freeze,
}

/// Each upset with the number of the step that it comes before.
type Schedule = Vec<(usize, Upset)>;

const LONG_S: u64 = 86_400;
const SHORT_S: u64 = 10;

const TASKS_ALONG_A_LINE: Scenario = Scenario {
    roles: &[Role::Post, Role::Truck, Role::Sensor],
    links: &[(0, 1), (1, 2)],
    messages: &[(Class::Task, 8, SHORT_S), (Class::Task, 8, LONG_S)],
};
const TASKS_AROUND_A_DIAMOND: Scenario = Scenario {
    roles: &[Role::Post, Role::Truck, Role::Sensor, Role::Sensor],
    links: &[(0, 1), (0, 2), (1, 3), (2, 3)],
    messages: &[(Class::Task, 8, LONG_S), (Class::Task, 8, SHORT_S), (Class::Task, 8, LONG_S)],
};
const A_READING_OF_TWO_PIECES_IN_A_TRIANGLE_WITH_A_TAIL: Scenario = Scenario {
    roles: &[Role::Sensor, Role::Sensor, Role::Drone, Role::Post],
    links: &[(0, 1), (0, 2), (1, 2), (2, 3)],
    messages: &[(Class::Reading, 3000, LONG_S)],
};
const SCENARIOS: [&Scenario; 3] =
    [&TASKS_ALONG_A_LINE, &TASKS_AROUND_A_DIAMOND, &A_READING_OF_TWO_PIECES_IN_A_TRIANGLE_WITH_A_TAIL];

#[test]
fn every_schedule_with_one_upset_keeps_every_promise() {
    for cast in casts() {
        assert!(check_all(&cast, 1) > 100);
    }
}

#[test]
fn a_relay_that_takes_a_task_in_doubt_twice_signals_only_for_what_it_has_synced() {
    let (cast, wipe) = (Cast::new(&TASKS_AROUND_A_DIAMOND, Naming::Booking), (0, Upset::Wipe(3)));
    let freezes: Schedule = play(&cast, &vec![wipe]).into_iter().filter(|&(_, upset)| upset == Upset::Freeze).collect();
    assert!(freezes.len() > 50);
    freezes.into_iter().for_each(|freeze| _ = play(&cast, &vec![wipe, freeze]));
}

#[test]
#[ignore = "takes minutes"]
fn every_schedule_with_two_upsets_keeps_every_promise() {
    for cast in casts() {
        println!("{} schedules", check_all(&cast, 2));
    }
}

fn casts() -> impl Iterator<Item = Cast<'static>> {
    let of = |scenario| [Naming::Booking, Naming::Key].map(|naming| Cast::new(scenario, naming));
    // Only these have a task that can end while the device is off, which no prelude then excuses.
    let recorded = [&TASKS_ALONG_A_LINE, &TASKS_AROUND_A_DIAMOND].map(|scenario| Cast::new(scenario, Naming::Booking));
    SCENARIOS.into_iter().flat_map(of).chain(recorded.map(Cast::with_a_record))
}

/// Returns the number of schedules.
fn check_all(cast: &Cast, most_upsets: usize) -> u64 {
    let branches = Mutex::new(play(cast, &Vec::new()));
    let count = AtomicU64::new(1);
    let work = || {
        while let Some(first) = { branches.lock().unwrap().pop() } {
            let mut open = vec![vec![first]];
            while let Some(schedule) = open.pop() {
                count.fetch_add(1, Ordering::Relaxed);
                let next = play(cast, &schedule).into_iter().filter(|_| schedule.len() < most_upsets);
                open.extend(next.map(|upset| [&schedule[..], &[upset]].concat()));
            }
        }
    };
    let threads = thread::available_parallelism().map_or(1, usize::from);
    thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
    count.into_inner()
}

/// Plays a schedule to its end, and returns each upset that could have followed its last.
fn play(cast: &Cast, schedule: &Schedule) -> Schedule {
    let outcome = catch_unwind(AssertUnwindSafe(|| {
        let (mut world, mut followers) = (World::new(cast), Vec::new());
        let mut upsets = schedule.iter().peekable();
        for step in 0.. {
            while let Some(&(_, upset)) = upsets.next_if(|(before, _)| *before == step) {
                world.upset(upset);
            }
            if upsets.peek().is_none() {
                followers.extend(world.possible_upsets().into_iter().map(|upset| (step, upset)));
            }
            if !world.step() {
                break;
            }
            world.check_step();
        }
        world.check_end();
        followers
    }));
    outcome.unwrap_or_else(|panic| {
        let record = if cast.has_a_record { "a record" } else { "no record" };
        eprintln!("on the schedule {schedule:?}, with {:?}, {record} and a {:?}", cast.scenario.roles, cast.naming);
        resume_unwind(panic)
    })
}
