//! Cases in which some tasks and files are for groups.

use embermesh_bundle::Class;
use embermesh_node::Tuning;
use embermesh_workload::Traffic;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::case::Twist;
use super::{Case, FIRST_DAMAGE, FIRST_FULL, FIRST_MODEM, FIRST_PACKED};

/// An ordinary case, or one with full stores, damage, modems or packed bodies. In most rows of tasks and files, one message
/// gives way to one for a group, whose members share its bytes between them so that the load stays the same.
pub(super) fn draw(seed: u64, tuning: Tuning) -> Case {
    let kinds = [0, 0, 0, FIRST_FULL, FIRST_DAMAGE, FIRST_MODEM, FIRST_PACKED];
    let mut case = Case::from_seed(kinds[(seed % 7) as usize] + seed % 50_000_000, tuning);
    let (mut dice, workload) = (ChaCha8Rng::seed_from_u64(seed), &mut case.workload);
    for index in 0..workload.traffic.len() {
        let row = workload.traffic[index];
        let fits = matches!(row.kind, Class::Task | Class::Bulk) && workload.nodes.iter().any(|node| node.id == row.to);
        if !fits || row.count == 0 || dice.random_ratio(1, 5) {
            continue;
        }
        let others = workload.nodes.iter().map(|node| node.id).filter(|&node| node != row.from);
        let members: Vec<_> = others.filter(|&node| node == row.to || dice.random_ratio(2, 3)).collect();
        let (at_s, bytes) = (row.message(dice.random_range(0..row.count)).at_s, row.bytes / members.len() as u64);
        let (group, cancels_all) = (Some(workload.traffic.len() as u32), dice.random_ratio(1, 12));
        workload.traffic[index].count -= 1;
        for to in members {
            if cancels_all || dice.random_ratio(1, 12) {
                let after_s = [0.01, 1.0, 10.0][dice.random_range(0..3)];
                let cancel = Twist::Cancel { row: workload.traffic.len() };
                case.twists.push(((at_s.max(0.0) + after_s).min(case.heal_s), cancel));
            }
            workload.traffic.push(Traffic { at_s, to, bytes, count: 1, group, ..row });
        }
    }
    case.twists.sort_by(|one, other| one.0.total_cmp(&other.0));
    case
}
