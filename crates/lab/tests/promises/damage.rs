//! A damaged store starts, says so, gets what it lost from the second copy, and delivers nothing twice.

use embermesh_bundle::Role::{Drone, Post, Sensor};
use embermesh_lab::faults::Action::{Kill, Start, StartApplication, StopApplication};
use embermesh_lab::sim::Harness;
use embermesh_node::api::Outcome::{Delivered, Expired, Overdue};

use crate::*;

const PLACES: u64 = 40;

fn spoil(mesh: &Harness, node: u32, place: u64, length: usize) {
    mesh.disk(node).scramble_at(mesh.disk(node).data_bytes() * place / PLACES, length);
}

#[test]
fn damage_anywhere_on_a_source_is_reported_and_mended_from_its_mirror() {
    for (place, restarts) in (0..PLACES).flat_map(|place| [(place, false), (place, true)]) {
        let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
        mesh.connect(2, 3);
        let ids = mesh.readings(2, 1, 30);
        mesh.run_for(60.0);
        spoil(&mesh, 2, place, 64);
        if restarts {
            mesh.act(2, [Kill, Start]);
            assert!(place == PLACES - 1 || mesh.status(2).damaged_records > 0, "{place}");
        }
        mesh.meet(1, 2, 120.0);
        assert_eq!(mesh.received(1), ids, "{place} {restarts}");
    }
}

#[test]
fn a_damaged_entry_of_the_inbox_is_fetched_again() {
    for class in [Class::Reading, Class::Task] {
        let mut mesh = pair();
        mesh.connect(1, 2);
        mesh.run_for(20.0);
        mesh.act(2, [StopApplication]);
        let ids: Vec<_> = (0..3).map(|_| mesh.send(1, 2, class, &[1; 20_000], DAY_S).unwrap()).collect();
        mesh.run_for(5.0);
        spoil(&mesh, 2, PLACES / 2, 16);
        mesh.act(2, [StartApplication]);
        mesh.run_for(90.0);
        assert!(mesh.status(2).damaged_records > 0);
        assert_eq!(if class == Class::Task { mesh.delivered(2) } else { mesh.received(2) }, ids);
    }
}

#[test]
fn a_bad_sector_anywhere_on_a_destination_never_delivers_a_message_twice() {
    let mut doubts = 0;
    for place in 0..PLACES {
        let mut mesh = Harness::new(&[Post, Sensor, Drone, Sensor]);
        let ids = mesh.readings(2, 1, 3);
        mesh.meet(2, 3, 30.0);
        mesh.meet(1, 3, 30.0);
        let later = mesh.reading(4, 1, DAY_S);
        mesh.meet(1, 4, 30.0);
        mesh.act(1, [Kill]);
        spoil(&mesh, 1, place, 512);
        mesh.act(1, [Start]);
        mesh.meet(1, 2, 60.0);
        assert_eq!(mesh.received(1), sorted(ids.into_iter().chain([later])), "{place}");
        doubts += u64::from(!mesh.in_doubt(1).is_empty());
    }
    assert!((1..PLACES / 2).contains(&doubts), "only the loss of a ledger may cause doubt, and {doubts} places did");
}

/// Post 1 has restarted, and found its last task damaged. Node 3 has a copy if it `is_mirrored`.
fn with_a_damaged_task(bytes: usize, place: u64, is_mirrored: bool) -> (Harness, MessageId) {
    let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
    mesh.run_for(1.0);
    let before = mesh.disk(1).data_bytes();
    let task = mesh.send(1, 2, Class::Task, &vec![1; bytes], HOUR_S).unwrap();
    mesh.meet(1, 3, if is_mirrored { 40.0 } else { 0.0 });
    // Damage to the last commit would be an old disk.
    mesh.reading(1, 3, DAY_S);
    mesh.act(1, [Kill]);
    mesh.disk(1).scramble_at(before + place, 16);
    mesh.act(1, [Start]);
    assert!(mesh.status(1).damaged_records > 0);
    (mesh, task)
}

#[test]
fn a_task_that_is_damaged_on_its_issuers_disk_keeps_its_place_until_its_mirror_brings_it_back() {
    for (bytes, place) in [(1000, 700), (6000, 700), (6000, 3500), (6000, 6000)] {
        let (mut mesh, damaged) = with_a_damaged_task(bytes, place, true);
        mesh.run_for(60.0);
        mesh.act(1, POWER_CUT);
        let later = mesh.task(1, 2, DAY_S);
        mesh.meet(1, 2, 120.0);
        assert_eq!(mesh.inbox(2), [], "{bytes} {place}");
        mesh.connect(1, 3);
        mesh.meet(1, 2, 120.0);
        assert_eq!((mesh.delivered(2), mesh.holdings(1)), (vec![damaged, later], vec![]), "{bytes} {place}");
        assert_eq!(mesh.outcomes(damaged), [Delivered]);
    }
}

#[test]
fn a_damaged_task_with_no_second_copy_is_reported_and_can_be_cancelled() {
    for (cancels, outcomes) in [(true, vec![Expired]), (false, vec![Overdue, Expired])] {
        let (mut mesh, damaged) = with_a_damaged_task(1000, 700, false);
        let later = mesh.task(1, 2, DAY_S);
        if cancels {
            mesh.call(1, Request::Cancel(damaged));
        }
        mesh.meet(1, 2, if cancels { 30.0 } else { HOUR_S + 60.0 });
        assert!(mesh.inbox(2)[0] == Entry::Skipped(damaged) && mesh.delivered(2) == [later]);
        assert_eq!(mesh.outcomes(damaged), outcomes);
    }
}
