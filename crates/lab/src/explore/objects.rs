//! Cases in which a post sends files to groups, so that faults strike the objects as they spread.

use embermesh_bundle::Class;
use embermesh_node::Tuning;
use embermesh_workload::{Node, Traffic};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::case::Twist;
use super::{Case, FIRST_DAMAGE, FIRST_FULL, FIRST_JITTER, FIRST_MODEM, FIRST_PACKED};
use crate::check::sending_s;

/// The shortest file that is an object has two parts.
const LEAST_BYTES: u64 = 5000;
/// The longest that the slowest radio takes to send a file that is longer than that.
const FILE_S: f64 = 8.0;
const MOST_LOSS: f64 = 0.3;
/// A case is longer by so many times what its files need to cross every link in turn.
const SLACK: f64 = 8.0;

/// A case of one of the other kinds, with one or two such files. Each fits its members, but often not the relays.
pub(super) fn draw(seed: u64, tuning: Tuning) -> Case {
    let kinds = [0, 0, FIRST_FULL, FIRST_DAMAGE, FIRST_JITTER, FIRST_MODEM, FIRST_PACKED];
    let mut case = Case::from_seed(kinds[(seed % 7) as usize] + seed % 50_000_000, tuning);
    let (mut dice, workload) = (ChaCha8Rng::seed_from_u64(seed), &mut case.workload);
    let rates = workload.radios.iter().map(|radio| radio.rate_bps as f64 * radio.duty_cycle);
    let most_bytes = (rates.fold(f64::INFINITY, f64::min) * FILE_S / 8.0) as u64;
    let Some((post, others)) = workload.nodes.split_first() else { return case };
    // Seeds of a fleet that an old release founded have smaller files.
    let copies = if case.options.admits_old_releases { others.len() as u64 } else { 1 };
    let mut extra_s = 0.0;
    for _ in 0..dice.random_range(1..=2) {
        let bytes = *[LEAST_BYTES, 20_000, 70_000, 300_000].choose(&mut dice).expect("not empty");
        let bytes = bytes.min(most_bytes).min(post.storage_bytes / 8 / copies).max(LEAST_BYTES);
        let is_member = |node: &&Node| bytes <= node.storage_bytes / 4 && dice.random_ratio(3, 4);
        let members: Vec<_> = others.iter().filter(is_member).map(|node| node.id).collect();
        let at_s = f64::from(dice.random_range(0..case.heal_s as u32));
        let lifetime_s = *[20.0, 60.0, 3600.0, 86_400.0, 86_400.0].choose(&mut dice).expect("not empty");
        let group = Some(workload.traffic.len() as u32);
        let hops_s = workload.radios.iter().map(|radio| sending_s(radio, bytes, MOST_LOSS) / radio.duty_cycle);
        extra_s += (SLACK * others.len() as f64 * hops_s.fold(FILE_S, f64::max) / 10.0).ceil() * 10.0;
        for to in members {
            if dice.random_ratio(1, 12) {
                let cancel_s = (at_s + dice.random_range(0.0..10.0)).min(case.heal_s);
                case.twists.push((cancel_s, Twist::Cancel { row: workload.traffic.len() }));
            }
            let (from, kind) = (post.id, Class::Bulk);
            workload.traffic.push(Traffic { at_s, from, to, kind, bytes, lifetime_s, count: 1, every_s: 0.0, group });
        }
    }
    case.prolong(extra_s);
    case.twists.sort_by(|one, other| one.0.total_cmp(&other.0));
    case
}
