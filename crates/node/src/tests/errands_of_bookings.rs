//! A task that is booked again runs once, whichever copy of its post sends it. The post is played as its MQTT bridge does.

use std::time::Duration;

use embermesh_api::{Booking, Envelope, Outcome, Refusal, Reply, Request, Submission, Warning};
use embermesh_bundle::Role::{Post, Sensor, Truck};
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

/// Its device sees only that a later task has passed it, and its issuer has forgotten its errand.
#[test]
fn a_repeat_that_outlives_its_issuers_disk_is_not_expired() {
    let mut mesh = Mesh::new(&[Post, Truck, Sensor], &[(1, 2), (2, 3)]);
    let mut task = book(&mut mesh, "drop");
    send(&mut mesh, &mut task);
    mesh.run_for(60);
    mesh.cut(2, 3);
    let Submission { envelope, body } = submission("drop", Some(book(&mut mesh, "drop").booking.on_errand(task.first)));
    let again = mesh.submit(1, Envelope { lifetime: Duration::from_secs(20), ..envelope }, &body).unwrap();
    mesh.send(1, 3, Class::Task, b"turn");
    mesh.run_for(10);
    mesh.cut(1, 2);
    lose_the_disk(&mut mesh, 1);
    mesh.run_for(30);
    mesh.connect(2, 3);
    mesh.run_for(60);
    mesh.connect(1, 2);
    mesh.run_for(120);
    mesh.start(1);
    mesh.send(1, 3, Class::Task, b"land");
    mesh.run_for(120);
    let outcomes = Vec::from_iter(mesh.outcomes(again).into_iter().filter(|it| *it != Outcome::Overdue));
    assert_eq!((ran(&mesh), outcomes), (vec!["drop", "turn", "land"], vec![Outcome::MayBeOutdated(Warning::InDoubt)]));
}

/// The device cannot know that the lost disk has reported it, and nor can the new one.
#[test]
fn no_plain_warning_follows_an_expiry_that_a_lost_disk_reported() {
    let mut mesh = Mesh::new(&[Post, Truck, Sensor], &[(1, 2), (2, 3)]);
    let mut task = book(&mut mesh, "drop");
    send(&mut mesh, &mut task);
    mesh.run_for(60);
    mesh.cut(2, 3);
    let Submission { envelope, body } = submission("wait", None);
    let brief = mesh.submit(1, Envelope { lifetime: Duration::from_secs(20), ..envelope }, &body).unwrap();
    mesh.run_for(60);
    mesh.cut(1, 2);
    mesh.send(1, 3, Class::Task, b"turn");
    mesh.connect(2, 3);
    mesh.run_for(60);
    mesh.cut(2, 3);
    mesh.connect(1, 2);
    mesh.run_for(60);
    assert_eq!(mesh.outcomes(brief).last(), Some(&Outcome::Expired));
    mesh.cut(1, 2);
    lose_the_disk(&mut mesh, 1);
    mesh.connect(2, 3);
    mesh.run_for(60);
    mesh.connect(1, 2);
    mesh.run_for(120);
    assert_eq!(mesh.outcomes(brief).last(), Some(&Outcome::MayBeOutdated(Warning::InDoubt)));
}

#[test]
fn a_task_that_was_overtaken_since_a_copy_of_the_nodes_disk_is_truly_expired() {
    let mut mesh = small_mesh();
    mesh.run_for(30);
    let mut task = book(&mut mesh, "drop");
    let copy = mesh.hosts[&1].disk.snapshot();
    mesh.send(1, 3, Class::Task, b"turn");
    mesh.run_for(60);
    mesh.start_on(1, copy);
    let id = send(&mut mesh, &mut task);
    mesh.send(1, 3, Class::Task, b"land");
    mesh.run_for(120);
    assert_eq!((ran(&mesh), mesh.outcomes(id)), (vec!["turn", "land"], vec![Outcome::Expired]));
}

#[test]
fn a_small_device_runs_thousands_of_tasks_from_posts_that_restart() {
    let links = [(1, 3), (2, 3), (4, 3)];
    let mut mesh = Mesh::with_caps(&[Post, Post, Sensor, Post], &links, &[(3, 128 * 1024)]);
    for round in 0..40 {
        for post in [1, 2, 4] {
            let tasks = Vec::from_iter((0..20).map(|it| submission(&format!("{post}.{round}.{it}"), None)));
            let Reply::Booked(bookings) = mesh.call(post, Request::Book(tasks.iter().map(|it| it.intent()).collect()))
            else {
                panic!()
            };
            for (Submission { envelope, body }, booking) in tasks.into_iter().zip(bookings.into_iter().flatten()) {
                let booking = Some(booking.on_errand(booking.id()));
                mesh.submit(post, Envelope { booking, ..envelope }, &body).unwrap();
            }
        }
        mesh.run_for(15);
        [1, 2, 4].into_iter().chain((round % 8 == 7).then_some(3)).for_each(|node| mesh.start(node));
    }
    mesh.run_for(120);
    for post in [1, 2, 4] {
        let its = Vec::from_iter(ran(&mesh).into_iter().filter(|it| it.starts_with(&format!("{post}."))));
        assert_eq!(its, Vec::from_iter((0..800).map(|at| format!("{post}.{}.{}", at / 20, at % 20))));
    }
    assert!(mesh.try_send(3, 1, Class::Reading, &[0; 300]).is_ok());
}
