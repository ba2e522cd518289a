//! Cases whose radios hear another network's packets throughout.

use embermesh_node::Tuning;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::case::Twist;
use super::{Case, FIRST_FOREIGN, FIRST_MODEM};
use crate::foreign::{ForeignPackets, Variety};

/// The other network sends for one part in this many of the time, and on a fast radio this often.
const PARTS: f64 = 100.0;
const LEAST_PAUSE_MS: u64 = 500;

/// The case that is as far into those on modems, or for one seed in four the ordinary ones.
pub(super) fn draw(seed: u64, tuning: Tuning) -> Case {
    let mut dice = ChaCha8Rng::seed_from_u64(seed);
    let mut case = Case::from_seed(seed - FIRST_FOREIGN + if seed.is_multiple_of(4) { 0 } else { FIRST_MODEM }, tuning);
    let (radio, bytes) = (&case.workload.radios[0], dice.random_range(4..=60));
    let airtime_ms = bytes as f64 * 8e3 / radio.rate_bps as f64 + radio.overhead_us / 1e3;
    let variety = [Variety::Fixed, Variety::Counting(dice.random_range(0..4)), Variety::Random][(seed % 3) as usize];
    let packets = ForeignPackets { every_ms: LEAST_PAUSE_MS.max((PARTS * airtime_ms) as u64), bytes, variety };
    case.twists.insert(0, (0.0, Twist::Foreign(packets)));
    case
}
