//! A carrier brings receipts back, however long it takes and whether or not it is switched off on the way.

use embermesh_api::Outcome;
use embermesh_bundle::Role::{Post, Sensor, Truck};

use crate::*;

/// The two copies of a notice's signature.
const NOTICE_BYTES: u64 = 128;

fn notes_bytes(mesh: &mut Harness) -> u64 {
    mesh.status(2).store_use.other
}

fn with_receipt(mesh: &mut Harness, from: u32, to: u32, class: Class) -> MessageId {
    accepted(mesh.call(from, submit(envelope(to, class, None))))
}

/// Truck 2 takes a message between post 1 and sensor 3, and `leg` happens on its way back.
fn round_trip(leg: impl Fn(&mut Harness)) {
    for (from, to, class) in [(3, 1, Class::Reading), (3, 1, Class::Bulk), (1, 3, Class::Task)] {
        let mut mesh = Harness::unpacked(&[Post, Truck, Sensor]);
        mesh.run_for(1.0);
        let id = with_receipt(&mut mesh, from, to, class);
        for node in [from, to] {
            mesh.run_for(60.0);
            mesh.meet(2, node, 15.0);
        }
        assert_eq!(mesh.delivered(to), [id]);
        leg(&mut mesh);
        let carrying_bytes = notes_bytes(&mut mesh);
        mesh.meet(2, from, 15.0);
        assert_eq!(mesh.outcomes(id), [Outcome::Delivered], "{class:?}");
        mesh.run_for(60.0);
        assert!(notes_bytes(&mut mesh) + NOTICE_BYTES < carrying_bytes, "{class:?}: the notice is still stored");
    }
}

#[test]
fn a_receipt_outlives_its_carriers_power_cuts() {
    round_trip(|mesh| {
        for _ in 0..3 {
            mesh.act(2, POWER_CUT);
            mesh.run_for(60.0);
        }
    });
}

#[test]
fn a_receipt_that_was_sent_over_a_link_just_cut_outlives_a_power_cut() {
    let mut mesh = Harness::new(&[Post, Truck, Sensor]);
    let id = with_receipt(&mut mesh, 3, 1, Class::Reading);
    [3, 1].into_iter().for_each(|node| mesh.meet(2, node, 14.0));
    assert_eq!((mesh.delivered(1), mesh.outcomes(id)), (vec![id], vec![]));
    mesh.act(2, POWER_CUT);
    mesh.meet(2, 3, 14.0);
    assert_eq!(mesh.outcomes(id), [Outcome::Delivered]);
}

#[test]
fn a_receipt_outlasts_a_long_leg() {
    round_trip(|mesh| mesh.run_for(10.0 * HOUR_S));
}

#[test]
fn receipts_cross_two_carriers_that_are_switched_off_after_every_meeting() {
    let mut mesh = Harness::unpacked(&[Post, Truck, Truck, Sensor]);
    let ids = [with_receipt(&mut mesh, 4, 1, Class::Reading), with_receipt(&mut mesh, 1, 4, Class::Task)];
    for (a, b) in [(3, 4), (2, 3), (1, 2), (2, 3)].repeat(4) {
        mesh.meet(a, b, 30.0);
        mesh.run_for(600.0);
        [2, 3].into_iter().for_each(|node| mesh.act(node, POWER_CUT));
    }
    assert_eq!(ids.map(|id| mesh.outcomes(id)), [[Outcome::Delivered], [Outcome::Delivered]]);
}

#[test]
fn notices_for_sources_that_never_come_take_little_room_and_only_for_a_week() {
    let mut mesh = with_small_stores(&[vec![Post, Truck], vec![Sensor; 60]].concat(), &[2]);
    for sensor in 3..63 {
        mesh.reading(sensor, 1, DAY_S);
        mesh.meet(2, sensor, 15.0);
        mesh.act(sensor, [Action::Kill]);
    }
    mesh.meet(1, 2, 60.0);
    assert_eq!(mesh.delivered(1).len(), 60);
    let carrying_bytes = notes_bytes(&mut mesh);
    mesh.run_for(7.1 * DAY_S);
    let notices_bytes = carrying_bytes - notes_bytes(&mut mesh);
    assert!((3000..=mesh.status(2).store_capacity_bytes / 25).contains(&notices_bytes), "{notices_bytes}");
}

#[test]
fn a_relay_on_a_live_path_stores_no_notices() {
    let mut mesh = Harness::new(&[Post, Truck, Sensor, Sensor]);
    [(1, 2), (2, 3), (3, 4)].into_iter().for_each(|(a, b)| mesh.connect(a, b));
    mesh.run_for(30.0);
    let idle_bytes = notes_bytes(&mut mesh);
    for _ in 0..20 {
        mesh.readings(4, 1, 3);
        mesh.run_for(2.0);
        assert!(notes_bytes(&mut mesh) < idle_bytes + NOTICE_BYTES);
    }
}
