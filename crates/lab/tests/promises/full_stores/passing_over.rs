//! One message that does not fit holds up no other.

use embermesh_bundle::Role::{Post, Sensor, Truck};
use embermesh_lab::explore::Case;
use embermesh_lab::faults::Action::{StartApplication, StopApplication};

use crate::*;

fn with_caps(roles: &[Role], caps: &[u64]) -> Harness {
    let mut workload = Harness::workload(roles);
    workload.nodes.iter_mut().zip(caps).for_each(|(node, &cap)| node.storage_bytes = cap);
    Harness::of(workload, Options::default())
}

fn upload(mesh: &mut Harness, to: u32, class: Class, bytes: usize) -> MessageId {
    answer(mesh, &Submission { envelope: envelope(to, class, None), body: vec![5; bytes] }).unwrap().id
}

#[test]
fn messages_pass_those_that_are_too_large_for_their_destination() {
    for (class, relay_bytes) in [Class::Reading, Class::Bulk]
        .into_iter()
        .flat_map(|class| [None, Some(4_000_000), Some(128_000)].map(|relay_bytes| (class, relay_bytes)))
    {
        let mut mesh = with_caps(&[Sensor, Post, Truck], &[4_000_000, 400_000, relay_bytes.unwrap_or(128_000)]);
        let mut small = Vec::new();
        for _ in 0..3 {
            upload(&mut mesh, 2, class, 400_000);
            small.extend([300, 20_000, 300].map(|bytes| upload(&mut mesh, 2, class, bytes)));
        }
        mesh.run_for(60.0);
        match relay_bytes {
            Some(_) => [1, 2].into_iter().for_each(|end| mesh.connect(end, 3)),
            None => mesh.connect(1, 2),
        }
        mesh.run_for(90.0);
        assert_eq!(mesh.received(2), small, "{class:?} through {relay_bytes:?}");
    }
}

#[test]
fn a_file_that_waits_behind_an_oversize_one_goes_once_there_is_room() {
    let mut mesh = with_caps(&[Sensor, Post], &[4_000_000, 400_000]);
    mesh.act(2, [StopApplication]);
    upload(&mut mesh, 2, Class::Bulk, 400_000);
    let files = [(); 4].map(|()| upload(&mut mesh, 2, Class::Bulk, 150_000));
    mesh.connect(1, 2);
    mesh.run_for(120.0);
    mesh.act(2, [StartApplication]);
    mesh.run_for(30.0);
    assert_eq!(mesh.received(2), files);
}

#[test]
fn an_upload_that_spans_a_restart_is_told_to_try_again() {
    let mut mesh = unpacked_pair();
    let begin = Request::BeginUpload { envelope: envelope(1, Class::Bulk, None), len: 100_000 };
    let Reply::Uploading(upload) = mesh.call(2, begin) else { panic!("it was refused") };
    mesh.act(2, POWER_CUT);
    let Reply::Submitted(results) = mesh.call(2, Request::ContinueUpload { upload, bytes: vec![0; 100_000] }) else {
        panic!("it went on")
    };
    assert!(results[0].as_ref().is_err_and(Refusal::is_temporary));
}

#[test]
fn room_that_is_kept_for_a_file_that_has_stopped_arriving_is_given_back() {
    let mut mesh = with_caps(&[Sensor, Post, Sensor], &[4_000_000, 400_000]);
    let first = upload(&mut mesh, 2, Class::Bulk, 240_000);
    mesh.connect(1, 2);
    assert!(mesh.run_until(60.0, |mesh| mesh.holds(2, first)));
    mesh.cut(1, 2);
    let second = mesh.send(3, 2, Class::Bulk, &[3; 60_000], DAY_S).unwrap();
    mesh.act(2, [StopApplication]);
    mesh.meet(2, 3, 60.0);
    mesh.act(2, [StartApplication]);
    mesh.meet(1, 2, 60.0);
    assert_eq!(mesh.delivered(2), [second, first]);
}

#[test]
fn a_full_device_keeps_no_room_for_a_task_that_has_expired() {
    let case = Case::from_script(include_str!("../cases/851009054.jsonl"), Default::default()).unwrap();
    assert_eq!(case.symptoms(), []);
}

/// The issuer burns when its mirror has only part of a large task, and the device has room for one such task and a half.
#[test]
fn a_task_that_finds_no_room_names_the_one_that_it_waits_for() {
    let mut mesh = with_caps(&[Post, Sensor, Sensor], &[4_000_000, 128_000, 128_000]);
    let large = |mesh: &mut Harness| mesh.send(1, 2, Class::Task, &[1; 60_000], DAY_S).unwrap();
    let part = large(&mut mesh);
    mesh.connect(1, 3);
    let pieces_on = |mesh: &mut Harness| mesh.holdings(3).iter().map(|one| one.held.count()).sum::<u64>();
    assert!(mesh.run_until(60.0, |mesh| pieces_on(mesh) >= 12));
    mesh.act(1, WIPE);
    assert!(mesh.run_until(120.0, |mesh| mesh.holds(1, part)));
    let next = large(&mut mesh);
    mesh.meet(1, 2, 90.0);
    holdups::release(&mut mesh, &[part]);
    mesh.meet(1, 2, 30.0);
    assert_eq!(mesh.delivered(2), [next]);
}

/// Each device goes out of reach as its task begins to cross the full relay.
#[test]
fn tasks_that_have_lost_their_route_in_a_relays_memory_hold_up_nothing_else() {
    let roles = [[Post, Truck, Post, Sensor].as_slice(), &[Sensor; 12]].concat();
    let mut mesh = with_caps(&roles, &[4_000_000, 128_000]);
    mesh.fill(2, 3);
    [1, 4].into_iter().for_each(|end| mesh.connect(2, end));
    let mut stuck = Vec::new();
    for device in 5..=roles.len() as u32 {
        mesh.connect(2, device);
        mesh.run_for(20.0);
        let task = mesh.send(1, device, Class::Task, &[1; 65_536], DAY_S).unwrap();
        mesh.run_until(20.0, |mesh| mesh.holds(device, task));
        mesh.cut(2, device);
        stuck.push(task);
    }
    mesh.run_for(60.0);
    let (readings, task) = (mesh.readings(4, 1, 100), mesh.send(1, 4, Class::Task, &[2; 65_536], DAY_S).unwrap());
    mesh.run_for(30.0);
    assert_eq!((mesh.received(1).len(), mesh.delivered(4)), (readings.len(), vec![task]));
    stuck.iter().for_each(|task| mesh.connect(2, task.flow.destination.0));
    mesh.run_for(90.0);
    assert!(stuck.iter().all(|&task| mesh.delivered(task.flow.destination.0) == [task]));
}

#[test]
fn a_carriers_spares_make_way_for_a_file_that_fits_without_them() {
    let mut mesh = with_caps(&[Sensor, Truck, Truck, Sensor, Post, Truck], &[4_000_000, 500_000]);
    [3, 6].into_iter().for_each(|mirror| mesh.connect(5, mirror));
    (0..60).for_each(|_| _ = mesh.send(5, 4, Class::Task, &[5; 2000], DAY_S).unwrap());
    mesh.run_for(30.0);
    mesh.meet(5, 2, 120.0);
    let carried = mesh.status(2).store_use.carried;
    assert!(carried > 100_000 && mesh.holdings(2).iter().all(|held| held.owed.is_empty()), "{:?}", mesh.holdings(2));
    upload(&mut mesh, 2, Class::Bulk, 500_000);
    mesh.connect(1, 2);
    mesh.run_for(60.0);
    assert!(mesh.status(2).store_use.carried >= carried, "they made way for a file that can never fit");
    let file = upload(&mut mesh, 2, Class::Bulk, 280_000);
    mesh.run_for(60.0);
    assert_eq!(mesh.received(2), [file]);
}
