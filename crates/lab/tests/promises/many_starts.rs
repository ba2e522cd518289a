//! A source that starts afresh for each message is never locked out, and no copy of an old one is delivered again.

use embermesh_api::Outcome;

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

/// Sensor 2 boots for each of `count` readings.
fn boot_for_each(mesh: &mut Harness, count: usize) -> Vec<MessageId> {
    let boot = |_| {
        let id = mesh.reading(2, 1, 30.0 * DAY_S);
        mesh.run_for(5.0);
        mesh.act(2, POWER_CUT);
        id
    };
    (0..count).map(boot).collect()
}

#[test]
fn the_smallest_destination_takes_any_number_of_starts_and_doubts_a_copy_from_one_that_it_has_forgotten() {
    let mut mesh = with_small_stores(&[Role::Post, Role::Sensor], &[1]);
    let mut sent = boot_for_each(&mut mesh, 1);
    mesh.act(2, [Action::Kill, Action::Snapshot(0), Action::Start]);
    mesh.connect(1, 2);
    for _ in 0..4 {
        sent.extend(boot_for_each(&mut mesh, 1500));
        mesh.act(1, POWER_CUT);
        assert!(used_bytes(&mut mesh, 1) < 128_000 / 3 + 8_000);
    }
    mesh.run_for(60.0);
    mesh.act(2, [Action::Kill, Action::Restore(0), Action::Start]);
    sent.extend(boot_for_each(&mut mesh, 3));
    mesh.run_for(60.0);
    assert!(mesh.received(1) == sorted(sent.clone()), "{} came", mesh.delivered(1).len());
    assert_eq!(mesh.in_doubt(1), [sent[0]]);
}

#[test]
fn the_smallest_destination_takes_a_backlog_from_two_thousand_starts() {
    let mut mesh = with_small_stores(&[Role::Post, Role::Sensor], &[1]);
    let sent = boot_for_each(&mut mesh, 2000);
    mesh.meet(1, 2, 90.0);
    assert!(mesh.received(1) == sorted(sent), "{} came", mesh.delivered(1).len());
}

#[test]
fn readings_that_wait_through_hundreds_of_starts_are_overdue_on_time_and_delivered_until_then() {
    let mut mesh = pair();
    mesh.meet(1, 2, 20.0);
    let mut sent = Vec::new();
    for _ in 0..600 {
        sent.push(mesh.reading(2, 1, 4.0 * HOUR_S));
        mesh.act(2, [Action::Kill]);
        mesh.run_for(30.0);
        mesh.act(2, [Action::Start]);
    }
    // Four hours are 480 starts.
    mesh.run_for(26.0);
    let overdue = sent.iter().filter(|&&id| mesh.outcomes(id) == [Outcome::Overdue]).count();
    assert!((121..=123).contains(&overdue), "{overdue}");
    mesh.meet(1, 2, 60.0);
    let delivered = mesh.delivered(1);
    assert!(
        sent[124..].iter().all(|id| delivered.contains(id)) && !sent[..121].iter().any(|id| delivered.contains(id))
    );
}

#[test]
fn a_lone_sensor_that_is_never_up_for_long_still_raises_overdue() {
    let mut mesh = pair();
    let id = mesh.reading(2, 1, 600.0);
    for start in 1..=21 {
        mesh.act(2, [Action::Kill]);
        mesh.run_for(27.0);
        mesh.act(2, [Action::Start]);
        mesh.run_for(2.0);
        assert_eq!(mesh.outcomes(id).len(), usize::from(start * 29 > 600), "{start}");
    }
}

#[test]
fn what_expired_in_each_of_a_thousand_starts_is_asked_about_once_over_a_slow_link() {
    let mut workload = Harness::workload(&[Role::Post, Role::Sensor]);
    (workload.radios[0].rate_bps, workload.radios[0].delay_ms) = (20_000, 300.0);
    let mut mesh = Harness::of(workload, Options::default());
    let boot = |_| {
        let id = mesh.reading(2, 1, 60.0);
        mesh.act(2, POWER_CUT);
        id
    };
    let sent: Vec<_> = (0..1000).map(boot).collect();
    mesh.run_for(120.0);
    mesh.meet(1, 2, 600.0);
    assert!(sent.iter().all(|&id| mesh.outcomes(id) == [Outcome::Overdue, Outcome::Expired]));
    let pieces = [1, 2].map(|node| mesh.status(node).counters.pieces_sent);
    assert!(pieces.iter().all(|&sent| sent < 1200), "{pieces:?}");
}

const EXPIRED: usize = 400;

/// Sensor 4 has so many expired readings when a slow path of three hops appears. Returns whether all are reported in time.
fn are_reported_within(most_s: f64, after_each: &[Action]) -> (bool, Harness) {
    let mut workload = Harness::workload(&[Role::Post, Role::Sensor, Role::Sensor, Role::Sensor]);
    workload.radios[0] = embermesh_workload::Radio::ideal("field", 20_000, 300.0, 240);
    let mut mesh = Harness::of(workload, Options::default());
    for _ in 0..EXPIRED {
        mesh.reading(4, 1, 60.0);
        mesh.run_for(1.0);
        mesh.act(4, after_each.to_vec());
    }
    mesh.run_for(120.0);
    (1..4).for_each(|node| mesh.connect_with_loss(node, node + 1, 0.1));
    let is_settled = |mesh: &mut Harness| {
        mesh.reports(4).iter().filter(|report| report.outcome == Outcome::Expired).count() == EXPIRED
    };
    (mesh.run_until(most_s, is_settled), mesh)
}

#[test]
fn questions_are_not_repeated_while_their_answers_queue_on_a_slow_path() {
    let (are_reported, mut mesh) = are_reported_within(HOUR_S, &POWER_CUT);
    assert!(are_reported);
    let sent = mesh.status(4).counters.pieces_sent as usize;
    assert!(sent < EXPIRED * 7 / 6, "{sent}");
}

#[test]
#[should_panic(expected = "each start has its own question")]
fn the_reports_of_hundreds_of_starts_come_as_promptly_as_those_of_one() {
    assert!(are_reported_within(90.0, &[]).0);
    assert!(are_reported_within(90.0, &POWER_CUT).0, "each start has its own question");
}

#[test]
fn doubts_from_hundreds_of_starts_leave_room_for_the_readings_of_later_ones() {
    let mut workload = Harness::workload(&[Role::Post, Role::Sensor]);
    workload.nodes[0].storage_bytes = 400_000;
    let mut mesh = Harness::of(workload, Options::default());
    boot_for_each(&mut mesh, 400);
    mesh.act(1, WIPE);
    mesh.connect(1, 2);
    mesh.run_for(300.0);
    let later = boot_for_each(&mut mesh, 100);
    assert!(mesh.received(1) == sorted(later), "{} came", mesh.delivered(1).len());
}

#[test]
fn a_first_task_does_not_wait_for_the_expired_ones_of_many_later_starts() {
    let mut mesh = Harness::new(&[Role::Post, Role::Sensor, Role::Truck]);
    mesh.connect(1, 3);
    let mut live = Vec::new();
    for _ in 0..24 {
        mesh.act(1, POWER_CUT);
        mesh.task(1, 2, 25.0);
        live.push(mesh.task(1, 2, DAY_S));
        mesh.run_for(0.3);
    }
    mesh.run_for(90.0);
    mesh.act(1, [Action::Kill]);
    mesh.meet(2, 3, 120.0);
    assert_eq!(mesh.delivered(2), live);
}
