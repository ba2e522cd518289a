//! A full node refuses, goes on working, and recovers by itself.

mod controls;
mod draining;
mod histories;
mod holes;
mod passing_over;

use std::collections::BTreeMap;

use embermesh_api::{Outcome, Refusal, Request, TaskResult};
use embermesh_bundle::Class;
use embermesh_bundle::Role::{Post, Sensor, Truck};
use embermesh_lab::faults::Action::{StartApplication, StopApplication};

use crate::*;

/// Submits `count` messages at once, and returns those that are accepted.
fn batch(
    mesh: &mut Harness,
    from: u32,
    to: u32,
    class: Class,
    bytes: usize,
    lifetime_s: f64,
    count: usize,
) -> Vec<MessageId> {
    let envelope = Envelope { lifetime: Duration::from_secs_f64(lifetime_s), ..envelope(to, class, None) };
    match mesh.call(from, Request::Submit(vec![Submission { envelope, body: vec![7; bytes] }; count])) {
        Reply::Submitted(results) => results.into_iter().flatten().map(|accepted| accepted.id).collect(),
        other => panic!("{other:?}"),
    }
}

/// Whether `outcome` is the latest report of each of one source's messages.
fn all_end_as(mesh: &Harness, ids: &[MessageId], outcome: Outcome) -> bool {
    let latest: BTreeMap<_, _> = mesh.reports(ids[0].flow.source.0).iter().map(|one| (one.id, &one.outcome)).collect();
    ids.iter().all(|id| latest.get(id) == Some(&&outcome))
}

fn fill_with_tasks(mesh: &mut Harness, from: u32, to: u32) {
    let tasks = (0..1000).map_while(|_| mesh.send(from, to, Class::Task, &READING, DAY_S).ok()).count();
    assert!(tasks < 1000, "the node never filled");
}

#[test]
fn a_source_cut_off_long_past_full_refuses_and_later_delivers_all_that_it_accepted() {
    let mut mesh = with_small_stores(&[Post, Sensor], &[2]);
    let (ids, refusal) = mesh.fill(2, 1);
    assert_eq!(refusal, Refusal::StoreFull);
    mesh.run_for(2.0 * HOUR_S);
    mesh.act(2, POWER_CUT);
    mesh.meet(1, 2, 60.0);
    assert_eq!(mesh.received(1), ids);
    assert!(mesh.fill(2, 1).0.len() * 10 >= ids.len() * 9);
}

#[test]
fn a_node_that_fills_its_disk_refuses_forwards_and_recovers() {
    let mut mesh = unpacked_pair();
    mesh.disk(2).set_size_limit(Some(1_000_000));
    let (ids, refusal) = mesh.fill(2, 1);
    assert_eq!(refusal, Refusal::DiskFull);
    mesh.meet(1, 2, 120.0);
    assert_eq!(mesh.received(1), ids);
    assert_eq!(mesh.holdings(2), []);
    mesh.reading(2, 1, DAY_S);
}

#[test]
fn a_relay_that_is_full_for_an_unreachable_post_passes_on_readings_and_tasks() {
    let mut mesh = with_small_stores(&[Post, Post, Truck, Sensor], &[3]);
    let mut stranded = mesh.fill(3, 2).0;
    stranded.extend(mesh.readings(4, 2, 500));
    mesh.connect(3, 4);
    mesh.run_for(120.0);
    mesh.connect(1, 3);
    let (readings, task) = (mesh.readings(4, 1, 100), mesh.task(1, 4, DAY_S));
    mesh.run_for(90.0);
    assert_eq!((mesh.received(1), mesh.delivered(4)), (readings, vec![task]));
    mesh.meet(2, 3, 120.0);
    assert_eq!(mesh.received(2), sorted(stranded));
}

#[test]
fn two_full_nodes_take_each_others_messages() {
    let mut mesh = with_small_stores(&[Post, Post], &[1, 2]);
    let tasks: Vec<_> = [(1, 2), (2, 1)]
        .map(|(from, to)| (0..1000).map_while(|_| mesh.send(from, to, Class::Task, &READING, DAY_S).ok()).collect())
        .into_iter()
        .collect::<Vec<Vec<_>>>();
    assert!(tasks.iter().all(|sent| (1..1000).contains(&sent.len())), "a node never filled");
    mesh.meet(1, 2, 120.0);
    assert_eq!([mesh.delivered(2), mesh.delivered(1)], tasks[..]);
}

#[test]
fn two_small_nodes_that_each_owe_the_other_a_large_message_take_both() {
    for class in [Class::Task, Class::Bulk] {
        let mut mesh = with_small_stores(&[Post, Post], &[1, 2]);
        let ids = [(1, 2), (2, 1)].map(|(from, to)| mesh.send(from, to, class, &[3; 65_536], DAY_S).unwrap());
        mesh.meet(1, 2, 60.0);
        assert_eq!([mesh.delivered(2), mesh.delivered(1)], ids.map(|id| vec![id]));
    }
}

#[test]
fn a_power_cut_at_any_moment_loses_nothing_that_is_passing_through_memory() {
    for (class, step) in [Class::Task, Class::Bulk].into_iter().flat_map(|class| (0..40).map(move |step| (class, step)))
    {
        let mut mesh = with_small_stores(&[Post, Post, Post], &[2]);
        mesh.fill(2, 3);
        mesh.connect(1, 2);
        mesh.run_for(20.0);
        let ids = [0, 1].map(|_| mesh.send(1, 2, class, &[3; 30_000], DAY_S).unwrap());
        mesh.run_for(0.02 * f64::from(step));
        mesh.act(2, [StopApplication]);
        mesh.run_for(0.05);
        mesh.act(2, POWER_CUT);
        mesh.act(2, [StartApplication]);
        mesh.run_for(60.0);
        assert_eq!(if class == Class::Task { mesh.delivered(2) } else { mesh.received(2) }, ids, "{class} {step}");
    }
}

#[test]
fn a_file_passes_through_a_relay_that_is_far_smaller() {
    let mut mesh = with_small_stores(&[Post, Sensor, Sensor], &[2]);
    let id = mesh.send(3, 1, Class::Bulk, &vec![1; 1_000_000], DAY_S).unwrap();
    mesh.connect(2, 3);
    mesh.run_for(60.0);
    mesh.meet(1, 2, 600.0);
    assert_eq!(mesh.outcomes(id), [Outcome::Delivered]);
}

#[test]
fn a_file_that_its_destination_cannot_hold_is_not_sent_again_and_again() {
    let mut mesh = with_small_stores(&[Post, Sensor], &[2]);
    let id = mesh.send(1, 2, Class::Bulk, &vec![1; 300_000], 600.0).unwrap();
    mesh.meet(1, 2, 700.0);
    assert!(mesh.status(1).counters.pieces_sent < 2 * 147);
    assert_eq!(mesh.outcomes(id), [Outcome::Overdue, Outcome::Expired]);
}

#[test]
fn an_application_can_always_read_a_store_that_unread_reports_have_filled() {
    let mut mesh = with_small_stores(&[Post, Sensor], &[1]);
    mesh.connect(1, 2);
    let task = mesh.task(1, 2, DAY_S);
    mesh.run_for(30.0);
    mesh.act(1, [StopApplication]);
    for _ in 0..200 {
        let result = TaskResult { succeeded: true, text: "x".repeat(500) };
        mesh.call(2, Request::Finish { task, result });
    }
    mesh.run_for(300.0);
    assert_eq!(mesh.send(1, 2, Class::Task, b"", DAY_S), Err(Refusal::StoreFull));
    mesh.act(1, [StartApplication]);
    mesh.run_for(120.0);
    assert_eq!(mesh.outcomes(task).len(), 201);
}

#[test]
fn a_node_whose_disk_another_program_has_filled_records_releases_and_recovers() {
    let mut mesh = unpacked_pair();
    let mut ids = mesh.readings(2, 1, 2000);
    mesh.disk(2).set_size_limit(Some(0));
    let (more, refusal) = mesh.fill(2, 1);
    assert_eq!(refusal, Refusal::DiskFull);
    ids.extend(more);
    mesh.meet(1, 2, 120.0);
    assert_eq!(mesh.received(1), ids);
    assert_eq!(mesh.holdings(2), []);
    mesh.reading(2, 1, DAY_S);
}

#[test]
fn a_source_full_of_tasks_for_an_unreachable_device_still_sends_readings() {
    let mut mesh = with_small_stores(&[Post, Post, Sensor], &[1]);
    fill_with_tasks(&mut mesh, 1, 3);
    mesh.connect(1, 2);
    mesh.run_for(10.0);
    let reading = mesh.reading(1, 2, DAY_S);
    mesh.run_for(10.0);
    assert_eq!(mesh.received(2), [reading]);
}

#[test]
fn large_tasks_stream_through_a_small_relay_on_a_long_link() {
    for seed in 1..=10 {
        let mut workload = Harness::workload(&[Post, Sensor, Sensor]);
        workload.nodes[1].storage_bytes = 128_000;
        workload.nodes[2].storage_bytes = 256_000;
        workload.seed = seed;
        workload.radios[0].delay_ms = 300.0;
        let mut mesh = Harness::of(workload, Default::default());
        let tasks = [(); 6].map(|()| mesh.send(1, 3, Class::Task, &[7; 65_536], DAY_S).unwrap());
        mesh.meet(1, 2, 30.0);
        mesh.connect(1, 2);
        mesh.connect(2, 3);
        mesh.run_for(90.0);
        assert_eq!(mesh.delivered(3), tasks, "seed {seed}");
    }
}

/// A relay that is full of its own tasks, between a post and a device that is full too.
fn full_relay_before_a_full_device() -> Harness {
    let mut mesh = with_small_stores(&[Post, Post, Post, Post], &[2, 3]);
    fill_with_tasks(&mut mesh, 2, 4);
    mesh.fill(3, 4);
    mesh.connect(1, 2);
    mesh.connect(2, 3);
    mesh.run_for(60.0);
    mesh
}

#[test]
fn large_tasks_pass_a_full_relay_to_a_full_device() {
    let mut mesh = full_relay_before_a_full_device();
    let tasks = [(); 3].map(|()| mesh.send(1, 3, Class::Task, &[7; 65_536], DAY_S).unwrap());
    mesh.run_for(90.0);
    assert_eq!(mesh.delivered(3), tasks);
    assert!(tasks.iter().all(|&task| !mesh.holds(2, task)));
}

#[test]
fn a_power_cut_at_any_moment_loses_nothing_that_is_passing_through_a_relays_memory() {
    for step in 0..20 {
        let mut mesh = full_relay_before_a_full_device();
        let task = mesh.send(1, 3, Class::Task, &[7; 65_536], DAY_S).unwrap();
        mesh.run_for(0.05 * f64::from(step));
        mesh.act(2, POWER_CUT);
        mesh.run_for(120.0);
        assert_eq!(mesh.delivered(3), [task], "step {step}");
    }
}

#[test]
fn an_application_can_acknowledge_a_store_full_of_small_keyed_messages_at_once() {
    let mut mesh = with_small_stores(&[Post, Sensor], &[2]);
    mesh.act(2, [StopApplication]);
    for key in 0..600 {
        mesh.call(1, submit(envelope(2, Class::Task, Some(&key.to_string()))));
    }
    mesh.connect(1, 2);
    mesh.run_for(60.0);
    mesh.act(2, [StartApplication]);
    mesh.run_for(120.0);
    assert_eq!(mesh.received(2).len(), 600);
    assert_eq!(mesh.holdings(1), []);
}

#[test]
fn the_marks_of_what_passes_through_memory_never_leave_a_full_node_unable_to_deliver() {
    let mut mesh = with_small_stores(&[Post, Post, Post, Post], &[2]);
    fill_with_tasks(&mut mesh, 2, 3);
    mesh.connect(2, 4);
    mesh.act(4, [StopApplication]);
    mesh.run_for(10.0);
    mesh.fill(2, 4);
    mesh.connect(1, 2);
    let mut tasks = Vec::new();
    for key in 0..200 {
        tasks.push(accepted(mesh.call(1, submit(envelope(2, Class::Task, Some(&key.to_string()))))));
        mesh.run_for(1.0);
    }
    mesh.run_for(60.0);
    assert_eq!(mesh.delivered(2), tasks);
}

#[test]
fn a_file_passes_a_full_relay_to_a_full_device() {
    let mut mesh = full_relay_before_a_full_device();
    let file = mesh.send(1, 3, Class::Bulk, &[7; 65_536], DAY_S).unwrap();
    mesh.run_for(120.0);
    assert_eq!(mesh.outcomes(file), [Outcome::Delivered]);
}

#[test]
fn a_destination_that_refuses_makes_no_relay_suspect() {
    let mut mesh = with_small_stores(&[Post, Sensor, Sensor], &[1]);
    mesh.readings(3, 1, 400);
    mesh.act(1, WIPE);
    mesh.connect(1, 2);
    mesh.connect(2, 3);
    for _ in 0..30 {
        mesh.run_for(30.0);
        assert!(mesh.status(3).neighbours.iter().all(|relay| !relay.suspect));
    }
    assert!((1..400).contains(&mesh.in_doubt(1).len()), "the post never filled");
}

#[test]
fn keys_that_come_one_by_one_take_little_room_and_survive_a_power_cut() {
    let mut mesh = with_small_stores(&[Post, Sensor], &[2]);
    mesh.connect(1, 2);
    let send = |mesh: &mut Harness, key: u32| {
        let id = accepted(mesh.call(2, submit(envelope(1, Class::Reading, Some(&key.to_string())))));
        mesh.run_for(0.5);
        id
    };
    let ids: Vec<_> = (0..100).map(|key| send(&mut mesh, key)).collect();
    mesh.run_for(100.0);
    let status = mesh.status(2);
    assert!(status.store_capacity_bytes - status.store_free_bytes < 5000, "{status:?}");
    mesh.act(2, POWER_CUT);
    assert_eq!((0..100).map(|key| send(&mut mesh, key)).collect::<Vec<_>>(), ids);
}

#[test]
fn a_backlog_passes_the_older_readings_that_its_destination_has_no_room_to_doubt() {
    let mut mesh = with_small_stores(&[Post, Sensor], &[1]);
    mesh.readings(2, 1, 400);
    mesh.act(1, WIPE);
    mesh.run_for(60.0);
    let later = mesh.readings(2, 1, 20);
    mesh.run_for(60.0);
    mesh.meet(1, 2, 90.0);
    assert_eq!(mesh.received(1), later);
}

#[test]
fn a_backlog_passes_small_relays_that_are_full_of_what_its_destination_has_no_room_to_doubt() {
    let mut mesh = with_small_stores(&[Post, Sensor, Sensor, Sensor], &[1, 2, 3]);
    let older = mesh.readings(4, 1, 1000);
    mesh.act(1, WIPE);
    mesh.run_for(60.0);
    let later = mesh.readings(4, 1, 100);
    mesh.run_for(60.0);
    (1..4).for_each(|node| mesh.connect(node, node + 1));
    mesh.run_for(90.0);
    assert_eq!(mesh.received(1), later);

    for _ in 0..20 {
        let lacks = mesh.in_doubt(1);
        mesh.call(1, Request::SettleDoubt { had: Vec::new(), lacks });
        mesh.run_for(15.0);
    }
    assert_eq!(mesh.received(1), [older, later].concat());
}

#[test]
fn a_source_full_of_stranded_tasks_still_sends_readings_to_a_device_that_it_must_search_for() {
    for is_keyed in [false, true] {
        let mut mesh = with_small_stores(&[Post, Sensor, Sensor, Sensor], &[1]);
        fill_with_tasks(&mut mesh, 1, 4);
        mesh.connect(1, 2);
        mesh.connect(2, 3);
        let mut sent = 0;
        for _ in 0..200 {
            let key = is_keyed.then(|| sent.to_string());
            let mut message = Submission { envelope: envelope(3, Class::Reading, key.as_deref()), body: vec![7; 2000] };
            message.envelope.booking = if is_keyed { None } else { bookings::book(&mut mesh, &message).ok() };
            let may_try = is_keyed || message.envelope.booking.is_some();
            sent += usize::from(may_try && answer(&mut mesh, &message).is_ok());
            mesh.run_for(2.0);
        }
        mesh.run_for(10.0);
        assert!(sent > 170, "only {sent} were accepted");
        assert_eq!(mesh.received(3).len(), sent);
    }
}

#[test]
fn the_largest_task_has_a_second_disk_on_the_smallest_neighbour() {
    for bytes in [42_666, 65_536] {
        let mut mesh = with_small_stores(&[Post, Sensor, Sensor], &[2]);
        mesh.connect(1, 2);
        let task = mesh.send(1, 3, Class::Task, &vec![7; bytes], DAY_S).unwrap();
        mesh.run_for(31.0);
        mesh.cut(1, 2);
        mesh.meet(2, 3, 90.0);
        assert_eq!(mesh.delivered(3), [task], "{bytes} bytes");
    }
}
