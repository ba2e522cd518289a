//! A source that starts afresh for each message is never locked out, and no copy of an old one is delivered again.

use super::*;

fn used_bytes(mesh: &mut Harness, node: u32) -> u64 {
    let status = mesh.status(node);
    status.store_capacity_bytes - status.store_free_bytes
}

#[test]
fn a_sensor_that_boots_for_each_of_thousands_of_readings_delivers_each_once() {
    let mut mesh = pair();
    mesh.connect(1, 2);
    let mut sent = Vec::new();
    for start in 0..5000 {
        sent.push(mesh.reading(2, 1, 30.0 * DAY_S));
        if start % 1000 == 999 {
            // The post starts again too.
            mesh.act(1, POWER_CUT);
        }
        mesh.run_for(5.0);
        mesh.act(2, POWER_CUT);
    }
    mesh.run_for(120.0);
    assert!(mesh.received(1) == sorted(sent), "{} came", mesh.delivered(1).len());
    let bytes = [1, 2].map(|node| used_bytes(&mut mesh, node));
    assert!(bytes[0] < 5000 * 32 && bytes[1] < 10_000, "{bytes:?}");
}

#[test]
fn a_backlog_from_thousands_of_starts_arrives_and_an_old_disk_brings_none_of_it_again() {
    let mut mesh = pair();
    let mut sent = Vec::new();
    for _ in 0..2000 {
        sent.push(mesh.reading(2, 1, DAY_S));
        mesh.act(2, POWER_CUT);
    }
    mesh.act(2, [Action::Kill, Action::Snapshot(0), Action::Start]);
    mesh.connect(1, 2);
    mesh.run_for(90.0);
    assert!(mesh.received(1) == sorted(sent.clone()), "{} came", mesh.delivered(1).len());

    for _ in 0..2 {
        mesh.run_for(HOUR_S);
        mesh.act(1, POWER_CUT);
        mesh.act(2, [Action::Kill, Action::Restore(0), Action::Start]);
        sent.push(mesh.reading(2, 1, DAY_S));
        mesh.run_for(180.0);
        assert!(mesh.received(1) == sorted(sent.clone()), "{} came", mesh.delivered(1).len());
        assert_eq!(mesh.holdings(2), []);
        assert!(used_bytes(&mut mesh, 1) < 2000 * 40);
    }
}

#[test]
fn an_issuer_that_starts_afresh_for_each_task_has_them_run_in_order_on_a_small_device() {
    let mut mesh = with_small_stores(&[Role::Post, Role::Sensor], &[2]);
    mesh.connect(1, 2);
    let mut sent = Vec::new();
    for _ in 0..500 {
        sent.push(mesh.task(1, 2, DAY_S));
        mesh.run_for(5.0);
        mesh.act(1, POWER_CUT);
    }
    mesh.run_for(120.0);
    assert!(mesh.delivered(2) == sent, "{} ran", mesh.delivered(2).len());
}
