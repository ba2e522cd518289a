//! The search's applications retry at once. This one retries any earlier task at any time, between lost disks.

use embermesh_api::Outcome::{Delivered, Expired};
use embermesh_bundle::Role::{Drone, Post, Sensor};
use embermesh_lab::faults::Action::{Kill, Restore, Snapshot, Start};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::bookings::booked;
use crate::*;

struct Task {
    message: Submission,
    id: MessageId,
    booked_in: usize,
    first_accepted_in: Option<usize>,
}

fn play(seed: u64) {
    let (mut dice, mut mesh) = (SmallRng::seed_from_u64(seed), Harness::new(&[Post, Sensor, Drone]));
    let (mut tasks, mut story): (Vec<Task>, Vec<String>) = Default::default();
    // A start between the copy and its return puts the application's position ahead of it.
    mesh.act(1, [Snapshot(0)].into_iter().chain(POWER_CUT));
    for step in 0..30 {
        let (choice, pick) = (dice.random_range(0..16), dice.random_range(0..1_000_000_usize));
        story.push(format!("{choice}/{}", pick % tasks.len().max(1)));
        match choice {
            0..4 => {
                let message = booked(&mut mesh, Class::Task, [300, 3000][pick % 2], DAY_S);
                let first_accepted_in = (choice > 0 && answer(&mut mesh, &message).is_ok()).then_some(step);
                let id = message.envelope.booking.unwrap().id();
                tasks.push(Task { message, id, booked_in: step, first_accepted_in });
            }
            4..7 if !tasks.is_empty() => {
                let count = tasks.len();
                let task = &mut tasks[pick % count];
                let is_accepted = answer(&mut mesh, &task.message).is_ok();
                task.first_accepted_in = task.first_accepted_in.or(is_accepted.then_some(step));
            }
            7 => mesh.act(1, POWER_CUT),
            8 => mesh.act(1, WIPE),
            9 => mesh.act(1, [Kill, Restore(0), Start]),
            10 => {
                mesh.act(1, [Snapshot(0)].into_iter().chain(POWER_CUT));
                mesh.run_for(1.0);
            }
            11 if seed % 2 == 1 => mesh.act(2, WIPE),
            12 | 13 => mesh.meet(1, 2, 20.0),
            14 => mesh.meet(1, 3, 20.0),
            _ => mesh.meet(2, 3, 20.0),
        }
        mesh.run_for(dice.random_range(0.1..2.0));
        if seed % 4 == 1 {
            crate::records::present(&mut mesh, 2, None);
        }
    }
    [(1, 2), (1, 3), (2, 3)].into_iter().for_each(|(a, b)| mesh.connect(a, b));
    mesh.run_for(60.0);
    let last = mesh.task(1, 2, DAY_S);
    mesh.run_for(60.0);
    let blockers = mesh.status(1).blocking_tasks;
    assert!(!blockers.contains(&last), "a new task is named among {blockers:?}; seed {seed}: {}", story.join(" "));
    blockers.into_iter().for_each(|task| _ = mesh.call(1, Request::Cancel(task)));
    mesh.run_for(30.0);

    let (mut ran, story) = (mesh.delivered(2), format!("seed {seed}: {}", story.join(" ")));
    assert_eq!(ran.pop(), Some(last), "a new task is held up; {story}");
    let ran: Vec<&Task> = ran.iter().map(|id| tasks.iter().find(|task| task.id == *id).unwrap()).collect();
    for (turn, task) in ran.iter().enumerate() {
        assert!(ran[..turn].iter().all(|one| one.id != task.id), "a task ran twice; {story}");
        // Either of the two orders may be the one that the node knows.
        let is_newer = |one: &&Task| one.booked_in > task.booked_in && one.first_accepted_in > task.first_accepted_in;
        assert!(!ran[..turn].iter().any(is_newer), "task of step {} ran after a newer one; {story}", task.booked_in);
    }
    for task in &tasks {
        let false_report = if ran.iter().any(|one| one.id == task.id) { Expired } else { Delivered };
        assert!(!mesh.outcomes(task.id).contains(&false_report), "step {} {false_report:?}; {story}", task.booked_in);
    }
}

/// An open bug. Several threads book and retry at random, and the issuer crashes but keeps its disk.
#[test]
#[should_panic(expected = "an accepted task never ran")]
fn with_no_lost_disk_every_task_that_is_accepted_runs() {
    for seed in 0..200 {
        let (mut dice, mut mesh) = (SmallRng::seed_from_u64(seed), Harness::new(&[Post, Sensor, Drone]));
        let (mut unsent, mut accepted) = (Vec::new(), Vec::new());
        for _ in 0..30 {
            match dice.random_range(0..10) {
                0..3 => unsent.push(booked(&mut mesh, Class::Task, 300, DAY_S)),
                3..6 if !unsent.is_empty() => {
                    let message = unsent.remove(dice.random_range(0..unsent.len()));
                    accepted.extend(answer(&mut mesh, &message).map(|it| it.id));
                }
                6 => mesh.act(1, POWER_CUT),
                7 => mesh.meet(1, 2, 20.0),
                8 => mesh.meet(1, 3, 20.0),
                _ => mesh.meet(2, 3, 20.0),
            }
        }
        mesh.meet(1, 2, 120.0);
        assert_eq!(sorted(mesh.delivered(2)), sorted(accepted), "an accepted task never ran at seed {seed}");
    }
}

/// An open bug.
#[test]
#[should_panic(expected = "an accepted task never ran")]
fn so_does_one_that_is_retried_after_a_later_one_and_a_lost_disk() {
    let mut mesh = pair();
    let tasks = [(); 2].map(|()| booked(&mut mesh, Class::Task, 300, DAY_S));
    mesh.act(1, WIPE);
    let mut accepted = Vec::new();
    for task in tasks.iter().rev() {
        accepted.extend(answer(&mut mesh, task).map(|it| it.id));
        mesh.meet(1, 2, 120.0);
    }
    assert_eq!(sorted(mesh.delivered(2)), sorted(accepted), "an accepted task never ran");
}

#[test]
fn no_order_of_retries_and_lost_disks_runs_a_task_out_of_turn_or_holds_up_a_new_one_unnamed() {
    (0..300).for_each(play);
}
