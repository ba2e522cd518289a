//! A task that is booked again runs once, whichever copy of its post sends it. The post is played as its MQTT bridge does.

use std::time::Duration;

use embermesh_api::{Booking, Envelope, Outcome, Refusal, Reply, Request, Submission};
use embermesh_bundle::Role::{Post, Sensor};
use embermesh_bundle::{Class, MessageId, NodeId};
use embermesh_trust::Ruling;

use super::keys::{revocation, rotate};
use super::mesh::Mesh;

const SMALLEST_STORE: u64 = 96 * 1024;

/// A request in the post's folder.
#[derive(Clone)]
struct Ahead {
    text: String,
    first: MessageId,
    booking: Booking,
}

fn small_mesh() -> Mesh {
    Mesh::with_caps(&[Post, Sensor, Sensor], &[(1, 2), (2, 3)], &[(3, SMALLEST_STORE)])
}

fn submission(text: &str, booking: Option<Booking>) -> Submission {
    let (to, lifetime, age) = (NodeId(3).into(), Duration::from_secs(86_400), Duration::ZERO);
    let envelope =
        Envelope { to, class: Class::Task, lifetime, key: None, booking, receipt: true, age, may_be_older: false };
    Submission { envelope, body: text.into() }
}

fn book(mesh: &mut Mesh, text: &str) -> Ahead {
    let Reply::Booked(mut results) = mesh.call(1, Request::Book(vec![submission(text, None).intent()])) else {
        panic!()
    };
    let booking = results.remove(0).unwrap();
    Ahead { text: text.into(), first: booking.id(), booking }
}

fn send(mesh: &mut Mesh, task: &mut Ahead) -> MessageId {
    let booking = task.booking.on_errand(task.first).replaceable(true);
    let Submission { envelope, body } = submission(&task.text, Some(booking));
    match mesh.submit(1, envelope, &body) {
        Err(Refusal::BookingLapsed) => {
            task.booking = book(mesh, &task.text).booking;
            send(mesh, task)
        }
        accepted => {
            task.booking.id = accepted.unwrap();
            task.booking.id
        }
    }
}

fn lose_the_disk(mesh: &mut Mesh, node: u32) {
    mesh.burn(node);
    mesh.start(node);
}

fn ran(mesh: &Mesh) -> Vec<&str> {
    mesh.bodies(3).into_iter().filter(|body| !["(skipped)", "local"].contains(body)).collect()
}

/// Batches are booked, perhaps overtaken, and sent. Before or after that, the post may crash or lose its node's disk. At the
/// end, it is restored from the middle of several of them.
fn play(seed: u64) {
    let mut rolls = blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
    let mut roll = |sides: u8| {
        let mut byte = [0];
        rolls.fill(&mut byte);
        usize::from(byte[0] % sides)
    };
    let (mut mesh, mut copies, mut texts) = (small_mesh(), Vec::new(), Vec::new());
    mesh.run_for(30);
    for round in 0..[4, 40][roll(2)] {
        let names = Vec::from_iter((0..if round < 3 { 64 } else { 1 + roll(4) }).map(|it| format!("{round}.{it}")));
        let mut batch = Vec::from_iter(names.iter().map(|text| book(&mut mesh, text)));
        texts.extend(names);
        let before = mesh.hosts[&1].disk.snapshot();
        if roll(3) > 0 {
            mesh.send(1, 3, Class::Task, b"local");
            mesh.run_for(20);
        }
        copies.push((if roll(2) == 0 { before } else { mesh.hosts[&1].disk.snapshot() }, batch.clone()));
        let sent_early = if roll(4) == 0 { batch.len() / 2 } else { 0 };
        for sent in [sent_early, batch.len()] {
            let is_busy = roll(3) == 0;
            for task in &mut batch[..sent] {
                // A booking that is passed at once leaves a gap in the numbers.
                is_busy.then(|| book(&mut mesh, "unused"));
                send(&mut mesh, task);
            }
            mesh.run_for(40);
            match roll(12) {
                0 | 1 => lose_the_disk(&mut mesh, 1),
                2 => mesh.start(3),
                3 | 4 => mesh.start(1),
                _ => {}
            }
        }
    }
    mesh.run_for(120);
    assert_eq!(ran(&mesh), texts, "seed {seed}");
    for _ in 0..3 {
        let (disk, mut batch) = copies.swap_remove(roll(copies.len() as u8));
        mesh.start_on(1, disk);
        if roll(2) == 0 {
            mesh.cut(2, 3);
        }
        let ids = Vec::from_iter(batch.iter_mut().map(|task| send(&mut mesh, task)));
        ids.iter().filter(|_| roll(3) == 0).for_each(|&id| _ = mesh.call(1, Request::Cancel(id)));
        mesh.run_for(20);
        mesh.connect(2, 3);
        mesh.run_for(200);
        assert_eq!(ran(&mesh), texts, "seed {seed}");
        assert!(ids.iter().all(|&id| !mesh.outcomes(id).contains(&Outcome::Expired)), "seed {seed}");
    }
    let mut last = book(&mut mesh, "last");
    send(&mut mesh, &mut last);
    mesh.run_for(120);
    assert_eq!(ran(&mesh).last(), Some(&"last"), "seed {seed}");
}

#[test]
fn each_task_runs_once_and_in_order_and_no_repeat_is_expired() {
    (0..24).for_each(play);
}

#[test]
fn errands_take_no_more_room_as_they_grow_in_number() {
    let mut mesh = small_mesh();
    for round in 0..300 {
        let mut batch = Vec::from_iter((0..5).map(|it| book(&mut mesh, &format!("{round}.{it}"))));
        mesh.send(1, 3, Class::Task, b"local");
        batch.iter_mut().for_each(|task| _ = send(&mut mesh, task));
        mesh.run_for(3);
    }
    mesh.run_for(60);
    assert_eq!(ran(&mesh).len(), 1500);
    assert!(mesh.try_send(3, 1, Class::Reading, &[0; 300]).is_ok());
}

#[test]
fn a_device_that_has_lost_its_disk_too_does_not_run_a_task_that_it_may_have_had() {
    let mut mesh = small_mesh();
    let mut task = book(&mut mesh, "drop");
    send(&mut mesh, &mut task);
    mesh.run_for(60);
    [1, 3].into_iter().for_each(|node| lose_the_disk(&mut mesh, node));
    mesh.run_for(60);
    let again = send(&mut mesh, &mut task);
    mesh.run_for(120);
    assert_eq!((mesh.bodies(3), mesh.outcomes(again)), (vec!["(skipped)"], vec![Outcome::InDoubt]));
}

#[test]
fn a_task_that_a_revocation_dropped_unread_does_not_bar_its_repeat() {
    let mut mesh = small_mesh();
    mesh.set_application_stuck(3, true);
    mesh.send(1, 3, Class::Reading, b"local");
    mesh.run_for(30);
    let mut task = book(&mut mesh, "drop");
    send(&mut mesh, &mut task);
    mesh.run_for(60);
    mesh.burn(1);
    let new = rotate(&mut mesh, 1);
    mesh.publish(2, Ruling::Announce(new));
    mesh.publish(2, revocation(1));
    mesh.run_for(90);
    mesh.set_application_stuck(3, false);
    send(&mut mesh, &mut task);
    mesh.run_for(60);
    assert_eq!(ran(&mesh), ["drop"]);
}

#[test]
fn a_device_that_has_had_too_many_starts_bars_an_old_ones_task_and_runs_a_new_ones() {
    let mut mesh = small_mesh();
    let mut old = book(&mut mesh, "old");
    mesh.send(1, 3, Class::Task, b"local");
    let copy = mesh.hosts[&1].disk.snapshot();
    send(&mut mesh, &mut old.clone());
    for start in 0..40 {
        mesh.run_for(20);
        mesh.start(1);
        let mut task = book(&mut mesh, &start.to_string());
        mesh.send(1, 3, Class::Task, b"local");
        mesh.start(1);
        send(&mut mesh, &mut task);
    }
    mesh.run_for(60);
    mesh.start(3);
    mesh.start_on(1, copy);
    let again = send(&mut mesh, &mut old);
    mesh.run_for(120);
    assert_eq!((ran(&mesh).len(), mesh.outcomes(again)), (41, vec![Outcome::InDoubt]));
}
