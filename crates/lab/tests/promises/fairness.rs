//! One noisy source or slow application cannot take another's airtime or storage.

use std::time::Duration;

use embermesh_api::{Envelope, Refusal, Reply, Request, Submission};
use embermesh_bundle::Class::{self, Alert, Bulk, Reading, Task};
use embermesh_bundle::NodeId;
use embermesh_bundle::Role::{Post, Sensor};
use embermesh_lab::faults::Action;
use embermesh_lab::sim::{Harness, Options};

const POST: u32 = 1;
const RELAY: u32 = 2;
const NOISY: u32 = 3;
const QUIET: u32 = 4;
const OTHER_POST: u32 = 5;
const DAY_S: f64 = 86_400.0;

/// Both sensors reach both posts through one relay, which has a small store. The radio is slow.
fn star() -> Harness {
    let mut workload = Harness::workload(&[Post, Sensor, Sensor, Sensor, Post]);
    workload.radios[0].rate_bps = 50_000;
    workload.nodes[0].storage_bytes = 400_000;
    workload.nodes[1].storage_bytes = 400_000;
    let mut mesh = Harness::of(workload, Options::default());
    [POST, NOISY, QUIET, OTHER_POST].into_iter().for_each(|node| mesh.connect(node, RELAY));
    mesh.run_for(60.0);
    mesh
}

/// About 2 MB: five times the relay's store, and a quarter of an hour of its airtime. A source takes so many
/// readings at once only while it is alone.
fn flood(mesh: &mut Harness, to: u32, class: Class) {
    let envelope = Envelope {
        to: NodeId(to).into(),
        class,
        lifetime: Duration::from_secs_f64(DAY_S),
        key: None,
        booking: None,
        receipt: false,
        age: Duration::ZERO,
        may_be_older: false,
    };
    mesh.cut(NOISY, RELAY);
    assert!(mesh.run_until(120.0, |mesh| mesh.status(NOISY).neighbours.is_empty()));
    let reply = mesh.call(NOISY, Request::Submit(vec![Submission { envelope, body: vec![0; 1000] }; 2000]));
    assert!(matches!(reply, Reply::Submitted(results) if results.iter().all(Result::is_ok)));
    mesh.connect(NOISY, RELAY);
    assert!(mesh.run_until(60.0, |mesh| !mesh.status(NOISY).neighbours.is_empty()));
}

#[track_caller]
fn arrives_within(mesh: &mut Harness, seconds: f64, from: u32, to: u32, class: Class) {
    let id = mesh.send(from, to, class, &[1; 300], DAY_S).unwrap();
    assert!(mesh.run_until(seconds, |mesh| mesh.delivered(to).contains(&id)), "{id}");
}

#[test]
fn a_flood_leaves_airtime_for_another_sensors_readings_and_for_tasks() {
    for class in [Reading, Bulk] {
        let mut mesh = star();
        flood(&mut mesh, POST, class);
        for _ in 0..10 {
            mesh.run_for(20.0);
            arrives_within(&mut mesh, 10.0, QUIET, POST, Reading);
            arrives_within(&mut mesh, 10.0, POST, QUIET, Task);
        }
        assert!((100..2000).contains(&mesh.delivered(POST).len()), "the flood must have been flowing all along");
    }
}

#[test]
fn a_flood_leaves_airtime_for_another_sensors_backlog() {
    let mut mesh = star();
    flood(&mut mesh, POST, Reading);
    mesh.run_for(30.0);
    let backlog: Vec<_> = (0..50).map(|_| mesh.send(QUIET, POST, Reading, &[1; 1000], DAY_S).unwrap()).collect();
    // Alone it would need about 20 s, and behind the flood about 900 s.
    mesh.run_for(120.0);
    let delivered = mesh.delivered(POST);
    assert!(backlog.iter().all(|id| delivered.contains(id)));
}

#[test]
fn a_flood_with_no_way_out_leaves_room_for_another_sensors_second_disk() {
    for class in [Reading, Bulk] {
        let mut mesh = star();
        [POST, OTHER_POST].into_iter().for_each(|post| mesh.cut(post, RELAY));
        mesh.run_for(30.0);
        flood(&mut mesh, POST, class);
        mesh.run_for(600.0);
        assert!(mesh.status(RELAY).counters.custody_refused > 0);
        (0..20).for_each(|_| _ = mesh.send(QUIET, POST, Reading, &[1; 300], DAY_S).unwrap());
        mesh.run_for(60.0);
        assert_eq!(mesh.status(QUIET).on_one_disk, 0, "{class}");
        mesh.send(RELAY, POST, Reading, &[1; 300], DAY_S).unwrap();
    }
}

#[test]
fn a_post_whose_application_has_stopped_holds_up_no_other_post() {
    let mut mesh = star();
    mesh.act(POST, [Action::StopApplication]);
    flood(&mut mesh, POST, Reading);
    mesh.run_for(900.0);
    assert!(mesh.status(POST).counters.custody_refused > 0);
    arrives_within(&mut mesh, 10.0, QUIET, OTHER_POST, Reading);
    arrives_within(&mut mesh, 10.0, NOISY, OTHER_POST, Reading);
    arrives_within(&mut mesh, 10.0, OTHER_POST, QUIET, Task);
}

#[test]
fn a_source_cannot_pass_its_flood_off_as_alerts() {
    let mut mesh = star();
    let results: Vec<_> = (0..100).map(|_| mesh.send(NOISY, POST, Alert, b"fire", DAY_S).err()).collect();
    assert!(results[..30].iter().all(Option::is_none));
    assert_eq!(results[99], Some(Refusal::RateLimited));
}
