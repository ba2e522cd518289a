//! Cases whose links stay awkward after the heal: delay that changes and varies, and links that work one way only.

use embermesh_node::Tuning;
use embermesh_workload::Contact;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::FIRST_FULL;
use super::case::{Case, Demand, Twist};

/// The most for which the 30 s are demanded, as in the ordinary cases.
const PROMPT_DELAY_MS: f64 = 300.0;
/// The most that a radio may have.
const MOST_DELAY_MS: f64 = 1000.0;

/// An ordinary case, whose last delay and whose one-way links last to its end.
pub(super) fn draw(seed: u64, tuning: Tuning) -> Case {
    let (mut case, mut dice) = (Case::from_seed(seed % FIRST_FULL, tuning), ChaCha8Rng::seed_from_u64(seed));
    let own_ms = case.workload.radios.iter().map(|radio| radio.delay_ms).fold(0.0, f64::max);
    let mut moments: Vec<u32> =
        (0..dice.random_range(1..=3)).map(|_| dice.random_range(0..case.heal_s as u32)).collect();
    moments.sort_unstable();
    let mut last_ms = own_ms;
    for at_s in moments {
        let most_ms = [0.0f64, 20.0, 100.0, 250.0, 250.0, 900.0].choose(&mut dice).expect("not empty");
        let most_ms = most_ms.min(MOST_DELAY_MS - own_ms);
        let least_ms = most_ms * [0.0, 0.5, 1.0].choose(&mut dice).expect("not empty");
        case.twists.push((at_s.into(), Twist::Delay { least_ms: least_ms as u64, most_ms: most_ms as u64 }));
        last_ms = own_ms + most_ms;
    }
    case.twists.sort_by(|one, other| one.0.total_cmp(&other.0));
    if last_ms > PROMPT_DELAY_MS {
        case.demand = Demand::Eventually;
    }

    for _ in 0..dice.random_range(0..=case.workload.nodes.len()) {
        let [a, b] = case.workload.nodes.choose_multiple_array(&mut dice).expect("a case has two nodes");
        let radio = dice.random_range(0..a.radios.len().min(b.radios.len()));
        let (start_s, end_s) = (dice.random_range(0..case.heal_s as u32).into(), case.workload.duration_s);
        case.one_way.push(Contact { start_s, end_s, a: a.id, b: b.id, radio, loss: 0.0 });
    }
    case
}
