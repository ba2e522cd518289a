//! A device runs one task on each errand, whatever its issuer has forgotten.

use std::time::Duration;

use embermesh_api::{Group, HeldFor, Hold, Outcome, Reply, Request, Stage};
use embermesh_bundle::Role::{Post, Sensor};
use embermesh_bundle::{Class, MessageId, NodeId};
use embermesh_trust::Ruling;

use super::keys::{revocation, rotate};
use super::mesh::Mesh;

fn send(mesh: &mut Mesh, members: &[u32], key: &str) -> Vec<MessageId> {
    send_for(mesh, members, key, 3600)
}

fn send_for(mesh: &mut Mesh, members: &[u32], key: &str, lifetime_s: u64) -> Vec<MessageId> {
    let group = Group::new(members.iter().copied().map(NodeId), Class::Task, Duration::from_secs(lifetime_s));
    let group = Group { key: Some(key.into()), is_errand: true, ..group };
    let Reply::Submitted(results) = mesh.call(1, Request::SubmitGroup { group, body: key.into() }) else { panic!() };
    mesh.run_for(60);
    results.into_iter().map(|result| result.unwrap().id).collect()
}

fn wipe_the_issuer(mesh: &mut Mesh) {
    mesh.burn(1);
    mesh.start(1);
    mesh.run_for(30);
}

#[test]
fn a_second_task_on_an_errand_is_skipped_in_doubt_while_the_first_would_be_alive() {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor], &[(1, 2), (2, 3)]);
    send(&mut mesh, &[3], "install");
    wipe_the_issuer(&mut mesh);
    mesh.start(3);
    let again = send(&mut mesh, &[2, 3], "install");
    send(&mut mesh, &[2, 3], "reboot");
    assert_eq!(mesh.bodies(2), ["install", "reboot"]);
    assert_eq!(mesh.bodies(3), ["install", "(skipped)", "reboot"]);
    assert_eq!(mesh.outcomes(again[0]), [Outcome::Delivered]);
    assert_eq!(mesh.outcomes(again[1]).last(), Some(&Outcome::InDoubt));
    assert!(mesh.status(1).blocking_tasks.is_empty());

    mesh.run_for(4000);
    assert!(!mesh.outcomes(again[1]).contains(&Outcome::Expired));
    assert!((1..=3).all(|node| !mesh.owes(node, again[1])));
    wipe_the_issuer(&mut mesh);
    send(&mut mesh, &[3], "install");
    assert_eq!(mesh.bodies(3), ["install", "(skipped)", "reboot", "install"]);
}

#[test]
fn so_it_is_if_both_were_sent_before_either_arrived() {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor], &[(1, 2)]);
    send(&mut mesh, &[3], "install");
    wipe_the_issuer(&mut mesh);
    send(&mut mesh, &[3], "install");
    send(&mut mesh, &[3], "reboot");
    mesh.connect(2, 3);
    mesh.run_for(120);
    assert_eq!(mesh.bodies(3), ["install", "(skipped)", "reboot"]);
}

#[test]
fn a_first_task_that_is_still_unread_runs_although_its_issuer_has_forgotten_it() {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor], &[(1, 2), (2, 3)]);
    mesh.set_application_stuck(3, true);
    mesh.send(1, 3, Class::Reading, b"first");
    mesh.run_for(30);
    send(&mut mesh, &[3], "install");
    wipe_the_issuer(&mut mesh);
    send(&mut mesh, &[3], "install");
    send(&mut mesh, &[3], "reboot");
    mesh.set_application_stuck(3, false);
    mesh.run_for(60);
    assert_eq!(mesh.bodies(3), ["first", "install", "(skipped)", "reboot"]);
}

#[test]
fn a_task_that_a_revocation_dropped_unread_does_not_bar_its_repeat() {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor], &[(1, 2), (2, 3)]);
    mesh.set_application_stuck(3, true);
    mesh.send(1, 3, Class::Reading, b"first");
    mesh.run_for(30);
    send(&mut mesh, &[3], "install");
    mesh.burn(1);
    let new = rotate(&mut mesh, 1);
    mesh.publish(2, Ruling::Announce(new));
    mesh.publish(2, revocation(1));
    mesh.run_for(90);
    mesh.set_application_stuck(3, false);
    let again = send(&mut mesh, &[3], "install")[0];
    assert_eq!(mesh.bodies(3).iter().filter(|&&body| body == "install").count(), 1);
    assert_eq!(mesh.outcomes(again), [Outcome::Delivered]);
}

/// Cancels the second task on an errand, and returns what its issuer is told.
fn cancel_the_second(has_arrived: bool) -> Vec<Outcome> {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor], &[(1, 2), (2, 3)]);
    send(&mut mesh, &[3], "install");
    wipe_the_issuer(&mut mesh);
    if !has_arrived {
        mesh.cut(2, 3);
    }
    let again = send(&mut mesh, &[3], "install")[0];
    mesh.call(1, Request::Cancel(again));
    mesh.run_for(30);
    mesh.connect(2, 3);
    mesh.start(3);
    send(&mut mesh, &[3], "reboot");
    mesh.run_for(600);
    assert_eq!(mesh.bodies(3), ["install", "(skipped)", "reboot"]);
    mesh.outcomes(again)
}

#[test]
fn a_second_task_that_is_cancelled_after_its_turn_stays_in_doubt() {
    assert_eq!(cancel_the_second(true).last(), Some(&Outcome::InDoubt));
}

#[test]
fn so_does_one_that_is_cancelled_before_it_arrives() {
    assert_eq!(cancel_the_second(false).last(), Some(&Outcome::InDoubt));
}

#[test]
fn so_does_one_whose_shorter_lifetime_ends_on_its_way_or_before_it_has_left() {
    for (a, b) in [(2, 3), (1, 2)] {
        let mut mesh = Mesh::new(&[Post, Sensor, Sensor], &[(1, 2), (2, 3)]);
        send(&mut mesh, &[3], "install");
        wipe_the_issuer(&mut mesh);
        mesh.cut(a, b);
        mesh.run_for(60);
        let again = send_for(&mut mesh, &[3], "install", 20)[0];
        let other = send_for(&mut mesh, &[3], "other", 20)[0];
        send(&mut mesh, &[3], "reboot");
        mesh.start(1);
        mesh.connect(a, b);
        mesh.run_for(600);
        assert_eq!(mesh.bodies(3), ["install", "(skipped)", "(skipped)", "reboot"]);
        assert!(!mesh.outcomes(again).contains(&Outcome::Expired));
        assert_eq!([again, other].map(|id| mesh.outcomes(id).pop()), [Outcome::InDoubt, Outcome::Expired].map(Some));
    }
}

/// Tells node 1 of a task for node 2, and lets it act on that unless the task is to stay held.
fn hold(mesh: &mut Mesh, file: MessageId, stage: Stage) -> Stage {
    let (members, lifetime) = ([(NodeId(2), HeldFor { file: Some(file), stage })].into(), Duration::from_secs(3600));
    let hold = Hold { key: "go".into(), body: b"install".into(), lifetime, age: None, ends_ms: None, members };
    let Reply::Held { members, .. } = mesh.call(1, Request::Hold(Box::new(hold))) else { panic!() };
    (stage != Stage::Waits).then(|| mesh.call(1, Request::ReleaseHeld));
    mesh.run_for(60);
    members[&NodeId(2)]
}

fn pair_with_a_file() -> (Mesh, MessageId) {
    let mut mesh = Mesh::new(&[Post, Sensor], &[(1, 2)]);
    let file = mesh.send(1, 2, Class::Bulk, b"image");
    mesh.run_for(60);
    (mesh, file)
}

#[test]
fn a_held_task_that_falls_due_between_the_decrees_of_a_rotation_is_sent_after_them() {
    let (mut mesh, file) = pair_with_a_file();
    let new = rotate(&mut mesh, 2);
    mesh.publish(1, revocation(2));
    hold(&mut mesh, file, Stage::Due);
    mesh.publish(1, Ruling::Announce(new));
    mesh.run_for(60);
    mesh.call(1, Request::ReleaseHeld);
    mesh.run_for(60);
    assert_eq!(mesh.bodies(2), ["image", "install"]);
}

#[test]
fn after_its_issuers_rotation_a_call_off_bars_only_an_order_that_was_given_before() {
    for (is_in_the_backup, handed) in [(true, "(skipped)"), (false, "install")] {
        let (mut mesh, file) = pair_with_a_file();
        let before = mesh.hosts[&1].disk.snapshot();
        hold(&mut mesh, file, Stage::Waits);
        let backup = if is_in_the_backup { mesh.hosts[&1].disk.snapshot() } else { before };
        hold(&mut mesh, file, Stage::Stopped);
        let new = rotate(&mut mesh, 1);
        mesh.publish(2, Ruling::Announce(new));
        mesh.publish(2, revocation(1));
        mesh.run_for(90);
        mesh.start_on(1, backup);
        mesh.run_for(90);
        hold(&mut mesh, file, Stage::Waits);
        mesh.start(1);
        mesh.run_for(60);
        hold(&mut mesh, file, Stage::Due);
        assert_eq!(mesh.bodies(2), ["image", handed]);
    }
}

#[test]
fn a_cancelled_task_of_a_revoked_member_ends_in_doubt_unless_new_keys_let_it_answer() {
    for (gets_new_keys, end) in [(false, Stage::InDoubt), (true, Stage::Expired)] {
        let (mut mesh, file) = pair_with_a_file();
        mesh.start(1);
        mesh.run_for(60);
        let new = gets_new_keys.then(|| rotate(&mut mesh, 2));
        mesh.publish(1, revocation(2));
        assert_eq!(hold(&mut mesh, file, Stage::Stopped), Stage::Stopped);
        new.into_iter().for_each(|new| mesh.publish(1, Ruling::Announce(new)));
        assert_eq!((0..64).map(|_| hold(&mut mesh, file, Stage::Stopped)).last(), Some(end));
    }
}
