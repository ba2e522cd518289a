//! Adds changes of keys to a case of another kind.

use std::collections::BTreeSet;

use embermesh_bundle::{NodeId, Role};
use embermesh_node::Tuning;
use embermesh_workload::{Contact, Fault, FaultKind};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::KeyChange;
use crate::explore::case::{Demand, Twist, keeps_its_disk};
use crate::explore::{Case, FIRST_ALARM, FIRST_ANY_POST};

pub(in crate::explore) fn draw(seed: u64, tuning: Tuning) -> Case {
    let kinds = [0, 0, FIRST_ALARM, FIRST_ANY_POST, FIRST_ANY_POST];
    let mut case = Case::from_seed(kinds[(seed % 5) as usize] + seed % 50_000_000, tuning);
    let (mut dice, heal_s) = (ChaCha8Rng::seed_from_u64(seed), case.heal_s);
    // The checker does not know that a message waits for its announcement.
    if case.demand == Demand::Promptly {
        case.demand = Demand::Recovery;
    }
    let nodes: Vec<NodeId> = case.workload.nodes.iter().map(|node| node.id).collect();
    let ends: Vec<NodeId> = case.workload.traffic.iter().flat_map(|row| [row.from, row.to]).collect();
    // What a lost disk sealed goes to the quarantine, which the checker would take for a loss.
    let may_revoke = dice.random_bool(0.7) && nodes.iter().all(|&node| keeps_its_disk(&case.workload, node));
    for turn in 0..dice.random_range(1..=3) {
        let node = *ends.choose(&mut dice).expect("a case has traffic");
        let [at, retired_at] = [(); 2].map(|()| *nodes.choose(&mut dice).expect("a case has nodes"));
        let mut times = [(); 3].map(|()| f64::from(dice.random_range(0..heal_s as u32)));
        times.sort_by(f64::total_cmp);
        if dice.random_bool(0.3) {
            times.swap(1, 2);
        }
        let (is_post, mut changes) = (case.workload.posts().contains(&node), Vec::new());
        // A post with no keys in force cannot say that it lacks a message for any post, which is then rightly in doubt.
        let may_leak = may_revoke && !(is_post && case.workload.is_for_any_post);
        if turn == 0 && node != NodeId::ANY_POST && !is_post && dice.random_bool(0.6) {
            case.options.newcomer = Some(node);
        } else if may_leak && dice.random_bool(0.3) {
            changes.push((times[0], KeyChange::Leak(node)));
            leave_unread(&mut case, node, times[0]);
        } else {
            changes.push((times[0], KeyChange::Rotate(node)));
            changes.extend(
                (may_revoke && dice.random()).then_some((times[2], KeyChange::Retire { node, at: retired_at })),
            );
        }
        changes.extend(dice.random_bool(0.6).then_some((times[1], KeyChange::Announce { node, at })));
        case.twists.extend(changes.into_iter().map(|(at_s, change)| (at_s, Twist::Keys(change))));
        if turn == 0 && !may_revoke {
            leave_with_a_carrier(&mut case, node);
        }
    }
    case.twists.sort_by(|one, other| one.0.total_cmp(&other.0));
    case
}

/// The applications that get messages under the node's keys are down until just after `leak_s`.
fn leave_unread(case: &mut Case, node: NodeId, leak_s: f64) {
    let rows = case.workload.traffic.iter().filter(|row| [row.from, row.to].contains(&node));
    let readers = rows.flat_map(|row| if row.to == NodeId::ANY_POST { case.workload.posts() } else { vec![row.to] });
    let for_s = case.heal_s.min(leak_s + 2.0) - 1.0;
    let stop = |node| Fault { at_s: 1.0, node, kind: FaultKind::AppDown, for_s, value: 0.0 };
    let readers = BTreeSet::from_iter(readers);
    case.workload.faults.extend(readers.into_iter().map(stop));
}

/// A carrier collects from the source, which then loses its disk together with its mirror. The carrier goes on to a post.
fn leave_with_a_carrier(case: &mut Case, source: NodeId) -> Option<()> {
    let (workload, tenth_s) = (&mut case.workload, case.heal_s / 10.0);
    let others = || workload.nodes.iter().filter(|node| node.id != source && node.role != Role::Post);
    let carrier = others().find(|node| node.role.is_carrier())?.id;
    let mirror = others().find(|node| node.id != carrier)?.id;
    let post = workload.posts().into_iter().find(|&post| post != source && source != NodeId::ANY_POST)?;
    for (a, b, start, end) in [(source, mirror, 0.0, 5.0), (source, carrier, 4.0, 5.0), (carrier, post, 7.0, 9.0)] {
        workload.contacts.push(Contact { start_s: start * tenth_s, end_s: end * tenth_s, a, b, radio: 0, loss: 0.0 });
    }
    let wipe = |node| Fault { at_s: 6.0 * tenth_s, node, kind: FaultKind::Wipe, for_s: 0.0, value: 0.0 };
    workload.faults.extend([source, mirror].map(wipe));
    // Some habits need a disk that stays.
    case.twists.retain(|(_, twist)| !matches!(twist, Twist::Meddle(..)));
    Some(())
}
