//! Cases whose sensors sleep.

use embermesh_bundle::Role;
use embermesh_node::{PROMPT_WAKE_EVERY, Tuning};

use super::case::Demand;
use super::{Case, FIRST_BEST_POST, FIRST_DRILL, FIRST_FULL, FIRST_GROUP, FIRST_JITTER, FIRST_MODEM, FIRST_OBJECT};

const KINDS: [u64; 11] = [
    0,
    0,
    0,
    FIRST_MODEM,
    FIRST_MODEM,
    FIRST_FULL,
    FIRST_BEST_POST,
    FIRST_DRILL,
    FIRST_JITTER,
    FIRST_GROUP,
    FIRST_OBJECT,
];
const PERIODS_S: [f64; 7] = [2.0, 5.0, 10.0, 10.0, 10.0, 12.0, 30.0];
/// The seeds from here on have long periods, and so many more of them to settle in.
const FIRST_LONG: u64 = super::FIRST_SLEEP + 400_000_000;
const LONG_PERIODS_S: [f64; 3] = [40.0, 50.0, 60.0];
const SETTLING_PERIODS: f64 = 20.0;
/// Each seed has so many of the other kind's to find one with a sensor in.
const TRIES: u64 = 16;

/// A case of one of the other kinds. A period that is too long for the 30 s is drawn only where no disk is lost.
pub(super) fn draw(seed: u64, tuning: Tuning) -> Case {
    let first = KINDS[(seed % 11) as usize] + seed % 3_000_000 * TRIES;
    let has_sensor = |case: &Case| case.workload.nodes.iter().any(|node| node.role == Role::Sensor);
    let mut cases = (first..first + TRIES).map(|seed| Case::from_seed(seed, tuning));
    let mut case = cases.find(has_sensor).unwrap_or_else(|| Case::from_seed(first, tuning));
    let (mut period_s, prompt_s) = (PERIODS_S[(seed % 7) as usize], PROMPT_WAKE_EVERY.as_secs_f64());
    if !case.workload.nodes.iter().all(|node| case.kept_its_disk(node.id)) {
        period_s = period_s.min(prompt_s);
    } else if seed >= FIRST_LONG {
        period_s = LONG_PERIODS_S[(seed % 3) as usize];
        case.prolong(SETTLING_PERIODS * period_s);
    }
    if period_s > prompt_s {
        case.demand = Demand::Eventually;
    }
    case.workload.wake_every_s = Some(period_s);
    case
}
