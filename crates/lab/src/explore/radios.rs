//! Cases whose nodes have a second radio of another kind, which may stay bad after the heal.

use embermesh_bundle::Bar;
use embermesh_node::{Tariff, Tuning};
use embermesh_workload::{Contact, Radio};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Case, FIRST_MODEM};

/// Each seed has so many of the other kind's to find one with a single radio in.
const TRIES: u64 = 32;
/// From here on the second radio is metered, and one node limits it. The free radio must keep every promise alone.
const FIRST_TARIFF: u64 = super::FIRST_RADIOS + 400_000_000;

/// A case on IP radios or on modems. Beside each of its links runs one that is sound, faint, deaf at one end, or missing.
pub(super) fn draw(seed: u64, tuning: Tuning) -> Case {
    if seed >= super::FIRST_FOREIGN {
        return super::foreign::draw(seed, tuning);
    }
    let mut dice = ChaCha8Rng::seed_from_u64(seed);
    let first = [0, FIRST_MODEM, FIRST_MODEM][(seed % 3) as usize] + seed % 20_000_000 * TRIES;
    let mut cases = (first..first + TRIES).map(|seed| Case::from_seed(seed, tuning));
    let mut case = cases.find(|case| case.workload.radios.len() == 1).unwrap_or_else(|| Case::from_seed(first, tuning));

    let modem = Radio::ideal("sub-ghz", 250_000, 20.0, 240);
    let kinds = [
        Radio::ideal("wifi", 20_000_000, 2.0, 1400),
        Radio { metered: true, ..Radio::ideal("satellite", 1_000_000, 300.0, 1200) },
        Radio { shared: true, collisions: true, overhead_us: 500.0, ..modem },
    ];
    // The traffic was drawn for the first radio, so a slower one must not take its place.
    let kinds = &kinds[..if case.workload.radios[0].collisions { 3 } else { 2 }];
    let kinds = if seed < FIRST_TARIFF { kinds } else { &kinds[1..2] };
    let radio = case.workload.radios.len();
    case.workload.radios.push(kinds.choose(&mut dice).expect("not empty").clone());
    case.workload.nodes.iter_mut().for_each(|node| node.radios.push(radio));

    for contact in case.workload.contacts.clone() {
        let beside = Contact { radio, ..contact };
        match dice.random_range(0..6) {
            0 => case.workload.contacts.push(beside),
            1 | 2 => {
                case.workload.contacts.push(Contact { loss: f64::from(dice.random_range(6..=9)) / 10.0, ..beside })
            }
            3 => case.one_way.push(beside),
            4 => case.one_way.push(Contact { a: beside.b, b: beside.a, ..beside }),
            _ => {}
        }
    }
    if seed >= FIRST_TARIFF {
        let tariff = Tariff {
            bar: Bar::from_bits(dice.random_range(0..3)),
            bytes_a_day: dice.random_bool(0.5).then_some(200_000),
        };
        case.options.tariff = case.workload.nodes.choose(&mut dice).map(|node| (node.id, tariff));
    }
    case
}
