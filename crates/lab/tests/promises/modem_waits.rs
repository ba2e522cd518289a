//! Open bugs: loads that fit their modems, and are late all the same. docs/known-issues.md describes each.

use embermesh_api::Group;
use embermesh_workload::{Radio, Workload};

use crate::*;

const POST: u32 = 1;

fn lora() -> Radio {
    modem(5470, 20_000.0, 0.1)
}

fn modem(rate_bps: u64, overhead_us: f64, duty_cycle: f64) -> Radio {
    let ideal = Radio::ideal("field", rate_bps, 20.0, 240);
    Radio { shared: true, collisions: true, loss_by_length: true, overhead_us, duty_cycle, ..ideal }
}

/// One node at each of the `places`, of which the first is the post. Each hears those within `range`, at a loss that
/// depends on their distance.
fn field(radio: Radio, places: &[(f64, f64)], range: f64, loss: impl Fn(f64) -> f64) -> Harness {
    let roles = [vec![Role::Post], vec![Role::Sensor; places.len() - 1]].concat();
    let mut mesh = Harness::of(Workload { radios: vec![radio], ..Harness::workload(&roles) }, Options::default());
    for (a, here) in (1..).zip(places) {
        for (b, there) in (1..a).zip(places) {
            let distance = f64::hypot(here.0 - there.0, here.1 - there.1);
            (distance <= range).then(|| mesh.connect_with_loss(a, b, loss(distance)));
        }
    }
    mesh
}

/// The places of a grid, beginning with the one nearest to `post`.
fn grid(columns: u32, rows: u32, post: (u32, u32)) -> Vec<(f64, f64)> {
    let others = (0..columns).flat_map(|x| (0..rows).map(move |y| (x, y))).filter(|&place| place != post);
    [post].into_iter().chain(others).map(|(x, y)| (x.into(), y.into())).collect()
}

/// The 24 sensors that docs/radios.md plans for LoRa.
fn valley() -> Harness {
    field(lora(), &grid(5, 5, (2, 2)), 1.5, |_| 0.05)
}

/// Has each sensor send a reading that asks for no receipt, evenly over `seconds`.
fn round_of_readings(mesh: &mut Harness, sensors: u32, seconds: f64) -> Vec<MessageId> {
    let send = |sensor| {
        let envelope = Envelope { receipt: false, ..envelope(POST, Class::Reading, None) };
        let id = accepted(mesh.call(sensor, Request::Submit(vec![Submission { envelope, body: vec![7; 30] }])));
        mesh.run_for(seconds / f64::from(sensors));
        id
    };
    (2..2 + sensors).map(send).collect()
}

fn started_valley() -> Harness {
    let mut mesh = valley();
    (0..30).for_each(|_| _ = round_of_readings(&mut mesh, 24, 30.0));
    mesh
}

fn order(mesh: &mut Harness, sensors: u32, class: Class, bytes: usize) -> Vec<MessageId> {
    let group = Group::new((2..2 + sensors).map(NodeId), class, Duration::from_secs_f64(DAY_S));
    let Reply::Submitted(results) = mesh.call(POST, Request::SubmitGroup { group, body: vec![7; bytes] }) else {
        panic!("the order was refused")
    };
    results.into_iter().map(|result| result.unwrap().id).collect()
}

fn missing(mesh: &Harness, ids: &[MessageId]) -> usize {
    ids.iter().filter(|id| !mesh.delivered(id.flow.destination.0).contains(id)).count()
}

/// How long it takes until all have arrived, to the next 10 s. They must do so within `most_s`.
fn wait_s(mesh: &mut Harness, ids: &[MessageId], most_s: u32) -> u32 {
    let have_arrived = |_: &u32| {
        mesh.run_for(10.0);
        missing(mesh, ids) == 0
    };
    (10..=most_s).step_by(10).find(have_arrived).expect("some never arrive")
}

#[test]
#[should_panic(expected = "readings are late")]
fn the_first_readings_of_a_lora_valley_are_prompt() {
    let mut mesh = valley();
    let first = round_of_readings(&mut mesh, 24, 30.0);
    round_of_readings(&mut mesh, 24, 30.0);
    let late = missing(&mesh, &first);
    wait_s(&mut mesh, &first, 300);
    assert!(late == 0, "{late} readings are late");
}

/// Any one of them alone is prompt.
#[test]
#[should_panic(expected = "the last order took")]
fn orders_that_follow_each_other_on_lora_are_prompt() {
    let mut mesh = started_valley();
    let mut ids = Vec::new();
    for _ in 0..15 {
        mesh.run_for(10.0);
        ids.extend(order(&mut mesh, 8, Class::Task, 60));
    }
    let wait_s = wait_s(&mut mesh, &ids, 900);
    assert!(wait_s <= 30, "the last order took {wait_s} s");
}

/// One cast of the file takes about eight minutes at a duty cycle of 10%, and the valley is two hops deep.
#[test]
#[should_panic(expected = "the file took")]
fn a_groups_file_of_30_kb_crosses_a_lora_valley_in_half_an_hour() {
    let mut mesh = started_valley();
    let ids = order(&mut mesh, 24, Class::Bulk, 30_000);
    let has_arrived = |_: &u32| {
        (0..2).for_each(|_| _ = round_of_readings(&mut mesh, 24, 30.0));
        missing(&mesh, &ids) == 0
    };
    let minutes = (1..=240).find(has_arrived).expect("the file never arrives");
    assert!(minutes <= 30, "the file took {minutes} minutes");
}

#[test]
#[should_panic(expected = "the order took")]
fn an_order_along_a_dozen_faint_hops_takes_under_two_minutes() {
    let faint = |distance| if distance > 2.0 { 0.6 } else { 0.05 };
    let mut mesh = field(modem(20_000, 5000.0, 0.1), &grid(35, 3, (0, 1)), 3.0, faint);
    mesh.run_for(900.0);
    round_of_readings(&mut mesh, 104, 0.0);
    let ids = order(&mut mesh, 104, Class::Task, 60);
    let wait_s = wait_s(&mut mesh, &ids, 3600);
    assert!(wait_s <= 120, "the order took {wait_s} s");
}

/// The readings are three times what the channel carries, so one from each sensor will do.
#[test]
#[should_panic(expected = "sensors have yet to be heard")]
fn a_dense_mesh_finishes_starting_in_ten_minutes() {
    let mut mesh = field(lora(), &grid(11, 11, (5, 5)), 4.2, |_| 0.05);
    (0..20).for_each(|_| _ = round_of_readings(&mut mesh, 120, 30.0));
    let heard = mesh.delivered(POST);
    let unheard = (2..=121).filter(|&sensor| heard.iter().all(|id| id.flow.source != NodeId(sensor))).count();
    assert!(unheard == 0, "{unheard} sensors have yet to be heard");
}

/// Post 1 cancels a task for an absent device, just after a `fault`. Its neighbour has had a copy for an hour.
fn assert_a_cancellation_is_copied_in_time(radio: &Radio, fault: &[Action]) {
    for seed in 1..=20 {
        let workload = Harness::workload(&[Role::Post, Role::Sensor, Role::Sensor]);
        let mut mesh = Harness::of(Workload { seed, radios: vec![radio.clone()], ..workload }, Options::default());
        mesh.connect_with_loss(POST, 3, 0.05);
        let task = mesh.task(POST, 2, DAY_S);
        mesh.run_for(HOUR_S);
        assert_eq!(mesh.status(POST).on_one_disk, 0);
        mesh.act(POST, fault.iter().copied());
        assert!(matches!(mesh.call(POST, Request::Cancel(task)), Reply::Done));
        // The neighbour's word takes a while to come back.
        mesh.run_for(35.0);
        assert!(mesh.status(POST).on_one_disk == 0, "the cancellation is on one disk at seed {seed}");
    }
}

#[test]
#[should_panic(expected = "the cancellation is on one disk")]
fn a_cancellation_gets_its_second_copy_in_time_at_one_percent_after_a_power_cut() {
    assert_a_cancellation_is_copied_in_time(&modem(5470, 20_000.0, 0.01), &POWER_CUT);
}

#[test]
#[should_panic(expected = "the cancellation is on one disk")]
fn a_cancellation_gets_its_second_copy_in_time_on_a_modem_whose_frames_come_late() {
    assert_a_cancellation_is_copied_in_time(&Radio { jitter_ms: 20_000.0, ..modem(5470, 20_000.0, 1.0) }, &[]);
}
