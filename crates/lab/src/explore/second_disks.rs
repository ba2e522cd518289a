//! Cases that judge each message as if its source had burnt just before the second copy was made.

use embermesh_node::Tuning;

use super::{Case, FIRST_ANY_POST, FIRST_MODEM, FIRST_SECOND_DISK, FIRST_SLEEP};

const KINDS: [u64; 4] = [0, FIRST_MODEM, FIRST_ANY_POST, FIRST_SLEEP];
const SEEDS_A_KIND: u64 = 100_000_000;

pub(super) fn draw(seed: u64, tuning: Tuning) -> Case {
    let kind = KINDS[((seed - FIRST_SECOND_DISK) / SEEDS_A_KIND) as usize % KINDS.len()];
    let mut case = Case::from_seed(kind + seed % SEEDS_A_KIND, tuning);
    case.options.demands_second_disks = true;
    case
}
