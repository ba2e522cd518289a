//! A destination that has lost its disk can be left with part of a message, or none, and nobody sending the rest.

use embermesh_api::Outcome::{Delivered, InDoubt};
use embermesh_bundle::Role::{Post, Sensor, Truck};
use embermesh_lab::faults::Action::{Erase, Kill, Restore, Snapshot, Start, StartApplication, StopApplication};

use crate::*;

/// Truck 3 has the start of a file from sensor 2 to post 1, whose disk has been copied.
fn with_part_on_a_truck() -> (Harness, MessageId) {
    let mut mesh = Harness::unpacked(&[Post, Sensor, Truck]);
    mesh.run_for(5.0);
    mesh.act(1, [Snapshot(0)]);
    let id = mesh.send(2, 1, Class::Bulk, &[7; 1_000_000], DAY_S).unwrap();
    mesh.connect(2, 3);
    assert!(mesh.run_until(120.0, |mesh| !mesh.holdings(3).is_empty()));
    mesh.run_for(1.0);
    mesh.cut(2, 3);
    (mesh, id)
}

#[test]
fn part_of_a_file_that_a_lost_disk_had_delivered_is_in_doubt_and_goes_everywhere_once_settled() {
    for (loss, restarts) in [(Erase, false), (Restore(0), false), (Erase, true)] {
        let (mut mesh, id) = with_part_on_a_truck();
        mesh.meet(1, 2, 60.0);
        assert_eq!((mesh.outcomes(id), mesh.holdings(2)), (vec![Delivered], vec![]));
        mesh.act(1, [Kill, loss, Start]);
        mesh.connect(1, 3);
        mesh.run_for(70.0);
        if restarts {
            mesh.act(1, POWER_CUT);
            mesh.run_for(60.0);
        }
        assert_eq!((mesh.in_doubt(1), mesh.status(1).in_doubt), (vec![id], 1));

        mesh.call(1, Request::SettleDoubt { had: vec![id], lacks: Vec::new() });
        mesh.run_for(30.0);
        assert_eq!((mesh.in_doubt(1), mesh.holdings(1), mesh.holdings(3)), (vec![], vec![], vec![]));
        assert_eq!(mesh.delivered(1), [id]);
    }
}

#[test]
fn part_of_a_file_that_the_application_lacks_waits_for_the_rest() {
    let (mut mesh, id) = with_part_on_a_truck();
    mesh.act(1, WIPE);
    mesh.meet(1, 3, 70.0);
    assert_eq!(mesh.in_doubt(1), [id]);
    let part = mesh.holdings(1);
    mesh.call(1, Request::SettleDoubt { had: Vec::new(), lacks: vec![id] });
    mesh.run_for(120.0);
    assert_eq!((mesh.in_doubt(1), mesh.holdings(1)), (vec![], part));

    mesh.connect(1, 2);
    mesh.run_for(60.0);
    assert_eq!(mesh.in_doubt(1), [id]);
    mesh.call(1, Request::SettleDoubt { had: Vec::new(), lacks: vec![id] });
    mesh.run_for(30.0);
    assert_eq!((mesh.delivered(1), mesh.outcomes(id)), (vec![id], vec![InDoubt, Delivered]));
}

#[test]
fn part_of_a_file_from_after_the_loss_is_not_in_doubt() {
    let mut mesh = unpacked_pair();
    mesh.act(1, WIPE);
    mesh.run_for(60.0);
    let id = mesh.send(2, 1, Class::Bulk, &[7; 1_000_000], DAY_S).unwrap();
    mesh.connect(1, 2);
    assert!(mesh.run_until(60.0, |mesh| mesh.holds(1, id)));
    mesh.cut(1, 2);
    mesh.run_for(120.0);
    assert_eq!((mesh.holds(1, id), mesh.in_doubt(1)), (true, vec![]));
}

#[test]
fn a_file_that_a_lost_disk_signed_for_comes_again_through_a_relay_that_has_evicted_it() {
    let (post, near, small, source, mirror) = (1, 2, 3, 4, 5);
    let mut mesh = with_small_stores(&[Post, Truck, Truck, Sensor, Sensor], &[small]);
    [(post, near), (near, small), (source, mirror)].into_iter().for_each(|(a, b)| mesh.connect(a, b));
    mesh.act(post, [StopApplication]);
    let id = mesh.send(source, post, Class::Bulk, &[7; 40_000], DAY_S).unwrap();
    mesh.run_for(20.0);
    mesh.connect(small, source);
    mesh.run_for(10.0);
    // The small relay takes the file up again, and lets it rest when the post signs for it.
    mesh.act(near, WIPE);
    mesh.run_for(15.0);
    mesh.cut(source, mirror);
    mesh.act(post, [Kill, Erase]);
    mesh.fill(small, post);
    assert!(!mesh.holds(small, id));
    mesh.act(post, [Start, StartApplication]);
    mesh.run_for(60.0);
    assert_eq!(mesh.outcomes(id), [InDoubt]);
}
