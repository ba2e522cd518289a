//! Cases whose messages can be packed, so that faults strike patterns too.

use embermesh_node::Tuning;
use embermesh_workload::{Bodies, Traffic, Workload};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Case, FIRST_BEST_POST, FIRST_DAMAGE, FIRST_FULL};

/// An ordinary case, or one with full stores, several posts or damage. Some are of a fleet that an old release founded.
pub(super) fn draw(seed: u64, tuning: Tuning) -> Case {
    let kinds = [0, 0, FIRST_FULL, FIRST_BEST_POST, FIRST_DAMAGE];
    let mut case = Case::from_seed(kinds[(seed % 5) as usize] + seed % 50_000_000, tuning);
    (case.is_packable, case.options.admits_old_releases) = (true, seed.is_multiple_of(3));
    case
}

/// Each message keeps its length.
pub(super) fn bodies(workload: &Workload) -> Bodies {
    workload.traffic.iter().flat_map(|row| bodies_of(row, workload.seed)).collect()
}

/// Readings that wander, now and then change their layout, and are sometimes noise. An alert's rows get the same.
pub(super) fn bodies_of(row: &Traffic, seed: u64) -> impl Iterator<Item = Vec<u8>> {
    let (mut dice, len) = (ChaCha8Rng::seed_from_u64(seed ^ row.at_s.to_bits()), row.bytes as usize);
    let (mut layout, mut tenths) = (dice.random_range(0..3), 400i32);
    (0..row.count).map(move |count| {
        if dice.random_ratio(1, if layout == 3 { 2 } else { 15 }) {
            layout = dice.random_range(0..4);
        }
        let mut body = Vec::new();
        while body.len() < len {
            tenths += dice.random_range(-9..=9);
            let degrees = f64::from(tenths) / 10.0;
            body.extend(match layout {
                0 => format!(r#"{{"count":{count},"station":"north ridge","air_temp_c":{degrees:.1}}}"#).into_bytes(),
                1 => format!("{count},fuel moisture of the ten-hour stick,{degrees:.2}\n").into_bytes(),
                2 => [&count.to_le_bytes()[..], &tenths.to_le_bytes(), b"\x01\xfe\x07\xc3"].concat(),
                _ => dice.random::<[u8; 32]>().to_vec(),
            });
        }
        body.truncate(len);
        body
    })
}
