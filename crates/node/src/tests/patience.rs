//! On modems, a receipt that nobody needs soon waits for others, and one that somebody does need is prompt.

use std::time::Duration;

use embermesh_api::Envelope;
use embermesh_api::Outcome::{Delivered, InDoubt};
use embermesh_bundle::Class::Reading;
use embermesh_bundle::Role::{Post, Sensor};
use embermesh_bundle::{MessageId, NodeId};

use super::mesh::Mesh;
use super::rogue::black_hole;
use crate::RadioSpec;

const DAY_S: u64 = 86_400;

/// A post, a relay and sensor 3 in a line.
fn line(rate_bps: u64, caps: &[(u32, u64)]) -> Mesh {
    let mut mesh = Mesh::with_caps(&[Post, Sensor, Sensor], &[(1, 2), (2, 3)], caps);
    mesh.refit(RadioSpec::modem(rate_bps, 240, Duration::from_millis(2)));
    mesh.run_for(300);
    mesh
}

fn send_unasked(mesh: &mut Mesh, lifetime_s: u64, bytes: usize) -> MessageId {
    let (lifetime, mut body) = (Duration::from_secs(lifetime_s), vec![0; bytes]);
    blake3::Hasher::new().update(&mesh.tape.len().to_le_bytes()).finalize_xof().fill(&mut body);
    let envelope = Envelope {
        to: NodeId(1).into(),
        class: Reading,
        lifetime,
        key: None,
        booking: None,
        receipt: false,
        age: Duration::ZERO,
        may_be_older: false,
    };
    mesh.submit(3, envelope, &body).unwrap()
}

#[test]
fn an_hour_of_readings_draws_a_few_receipts_and_no_query_or_suspicion() {
    for rate_bps in [5470, 50_000] {
        let mut mesh = line(rate_bps, &[]);
        _ = [mesh.count_sent(1, "Notice"), mesh.count_sent(3, "Query")];
        let ids = [(); 120].map(|()| {
            mesh.run_for(30);
            assert!(mesh.suspects(3).is_empty());
            send_unasked(&mut mesh, DAY_S, 30)
        });
        mesh.run_for(150);
        assert!(mesh.hosts[&1].inbox.len() == 120 && ids.iter().all(|&id| !mesh.owes(3, id)));
        let (notices, queries) = (mesh.count_sent(1, "Notice"), mesh.count_sent(3, "Query"));
        assert!(notices <= 8 && queries == 0, "{notices} notices and {queries} queries at {rate_bps} bit/s");
    }
}

#[test]
fn a_receipt_that_was_asked_for_does_not_wait_with_those_around_it() {
    let mut mesh = line(5470, &[]);
    let first = send_unasked(&mut mesh, DAY_S, 30);
    mesh.run_for(20);
    assert!(mesh.hosts[&1].inbox.len() == 1 && mesh.owes(3, first), "no receipt is held back, so this tests nothing");
    let asked = mesh.send(3, 1, Reading, b"fire");
    send_unasked(&mut mesh, DAY_S, 30);
    mesh.run_for(15);
    assert_eq!(mesh.outcomes(asked), [Delivered]);
}

#[test]
fn a_short_life_does_not_end_overdue_for_want_of_a_receipt() {
    let mut mesh = line(50_000, &[]);
    for lifetime_s in [5, 60, 200, 600] {
        send_unasked(&mut mesh, DAY_S, 30);
        mesh.run_for(10);
        let id = send_unasked(&mut mesh, lifetime_s, 30);
        mesh.run_for(lifetime_s + 30);
        assert!(!mesh.owes(3, id) && mesh.outcomes(id).is_empty(), "{lifetime_s} s: {:?}", mesh.outcomes(id));
    }
}

#[test]
fn a_small_store_is_released_before_it_fills() {
    let mut mesh = line(50_000, &[(3, 128 << 10)]);
    for _ in 0..200 {
        send_unasked(&mut mesh, DAY_S, 2000);
        mesh.run_for(4);
    }
    assert_eq!(mesh.hosts[&1].inbox.len(), 200);
}

#[test]
fn an_application_that_is_down_makes_no_relay_a_suspect() {
    let mut mesh = line(5470, &[]);
    mesh.set_application_stuck(1, true);
    for _ in 0..120 {
        send_unasked(&mut mesh, DAY_S, 30);
        mesh.run_for(30);
        assert!(mesh.suspects(3).is_empty());
    }
}

#[test]
fn a_black_hole_is_noticed_once_patience_has_run_out() {
    let mut mesh = line(50_000, &[]);
    mesh.capture(&[3], black_hole);
    mesh.run_for(300);
    send_unasked(&mut mesh, DAY_S, 30);
    mesh.run_for(60);
    assert!(mesh.hosts[&1].inbox.is_empty(), "the rogue was not believed, so this tests nothing");
    for _ in 0..25 {
        send_unasked(&mut mesh, DAY_S, 30);
        mesh.run_for(30);
    }
    assert_eq!(mesh.hosts[&1].inbox.len(), 26);
}

#[test]
fn a_relay_that_a_flow_has_left_waits_for_its_receipt_without_suspicion() {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor, Sensor], &[(1, 2), (2, 4), (4, 3)]);
    mesh.refit(RadioSpec::modem(50_000, 240, Duration::from_millis(2)));
    mesh.run_for(10);
    send_unasked(&mut mesh, DAY_S, 30);
    mesh.run_for(2);
    assert_eq!(mesh.hosts[&1].inbox.len(), 1);
    mesh.connect(1, 3);
    for _ in 0..30 {
        mesh.run_for(30);
        send_unasked(&mut mesh, DAY_S, 30);
        assert!(mesh.suspects(4).is_empty());
    }
}

#[test]
fn sensors_on_modems_learn_their_island_only_once_they_have_lost_the_post_and_met_a_carrier() {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor, Sensor, embermesh_bundle::Role::Drone], &[(1, 2), (2, 3), (3, 4)]);
    mesh.refit(RadioSpec::modem(50_000, 240, Duration::from_millis(2)));
    // A relay is told of those behind it anyway, so the far end is asked for its way to the relay.
    let knows_it = |mesh: &mut Mesh| {
        let has_route = mesh.core(4).common().router.route(NodeId(2)).is_some();
        (has_route, mesh.core(2).common().router.knows_whole_island())
    };
    mesh.run_for(60);
    assert_eq!(knows_it(&mut mesh), (false, false));
    mesh.cut(1, 2);
    mesh.run_for(400);
    assert_eq!(knows_it(&mut mesh), (false, false));
    mesh.connect(4, 5);
    mesh.run_for(400);
    assert_eq!(knows_it(&mut mesh), (true, true));
}

/// A known failure: journal/receipts-held-back.md.
#[test]
#[should_panic(expected = "readings are in doubt")]
fn a_post_that_loses_its_disk_doubts_no_reading_that_it_delivered_minutes_before() {
    let mut mesh = line(5470, &[]);
    let ids = [(); 10].map(|()| {
        mesh.run_for(30);
        send_unasked(&mut mesh, DAY_S, 30)
    });
    mesh.run_for(120);
    assert_eq!(mesh.hosts[&1].inbox.len(), ids.len());
    mesh.burn(1);
    mesh.start(1);
    mesh.run_for(1800);
    assert!(mesh.hosts[&1].inbox.is_empty());
    let doubts = ids.iter().filter(|&&id| mesh.outcomes(id).contains(&InDoubt)).count();
    assert!(doubts == 0, "{doubts} readings are in doubt");
}
