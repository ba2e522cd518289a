//! Messages for any post, where the posts change or have different parts of them.

use std::time::Duration;

use embermesh_api::status::State;
use embermesh_api::{Entry, Outcome, Read, Report, Request, RequestId};
use embermesh_bundle::Class::{Alert, Bulk, Reading};
use embermesh_bundle::Role::{Post, Sensor};
use embermesh_bundle::{MessageId, NodeId};
use embermesh_clock::Age;
use embermesh_trust::Ruling;
use embermesh_wire::Purpose;
use embermesh_wire::piece::Piece;

use super::keys::revocation;
use super::mesh::Mesh;
use super::rogue::silent;

const ANY: u32 = NodeId::ANY_POST.0;

/// `post` delivers a reading of sensor 2, and is cut off before its receipt leaves. The sensor then cancels it at post 1.
fn cancel_what_was_delivered_at(post: u32, mesh: &mut Mesh) -> MessageId {
    mesh.set_application_stuck(post, true);
    mesh.connect(2, post);
    let id = mesh.send(2, ANY, Reading, b"41");
    mesh.run_for(20);
    mesh.cut(2, post);
    mesh.set_application_stuck(post, false);
    mesh.run_for(120);
    mesh.call(2, Request::Cancel(id));
    mesh.connect(1, 2);
    mesh.run_for(120);
    assert_eq!((mesh.bodies(post), mesh.outcomes(id)), (vec!["41"], Vec::new()));
    id
}

#[test]
fn it_does_not_expire_while_a_post_that_its_source_has_not_heard_of_may_have_had_it() {
    let mut mesh = Mesh::new(&[Post, Sensor], &[]);
    let post = mesh.authority.certify(NodeId(3), Post, true, 0);
    mesh.roster.insert(post.clone());
    [1, 3].into_iter().for_each(|node| mesh.start(node));
    let id = cancel_what_was_delivered_at(3, &mut mesh);
    mesh.connect(1, 3);
    mesh.publish(3, Ruling::Announce(post));
    mesh.run_for(120);
    assert_eq!(mesh.outcomes(id), [Outcome::Delivered]);
}

/// No source can wait for a post that nobody has heard of, so its report names those that it speaks for.
#[test]
fn its_expiry_names_the_posts_that_answered_and_not_one_that_nobody_has_announced() {
    let mut mesh = Mesh::new(&[Post, Sensor, Post, Sensor], &[]);
    mesh.roster.insert(mesh.authority.certify(NodeId(5), Post, true, 0));
    mesh.start(5);
    mesh.connect(2, 4);
    let id = mesh.send(2, ANY, Reading, b"41");
    mesh.run_for(60);
    mesh.cut(2, 4);
    mesh.connect(4, 5);
    mesh.run_for(60);
    mesh.cut(4, 5);
    assert_eq!(mesh.bodies(5), ["41"]);

    // The report is left unread, so that it must also come through a restart, and back from its second disk.
    mesh.set_reports_unread(2);
    mesh.call(2, Request::Cancel(id));
    [1, 3].into_iter().for_each(|post| mesh.connect(2, post));
    mesh.run_for(120);
    let disk = mesh.hosts[&2].disk.snapshot();
    for disk in [disk, Default::default()] {
        mesh.start_on(2, disk);
        mesh.run_for(if mesh.hosts[&2].reports.is_empty() { 120 } else { 0 });
        assert_eq!(
            mesh.hosts[&2].reports,
            [Report { id, outcome: Outcome::Expired, posts: vec![NodeId(1), NodeId(3)] }]
        );
    }
}

#[test]
fn it_is_in_doubt_as_soon_as_the_only_post_that_has_not_answered_is_revoked() {
    let mut mesh = Mesh::new(&[Post, Sensor, Post], &[]);
    let id = cancel_what_was_delivered_at(3, &mut mesh);
    mesh.publish(1, revocation(3));
    mesh.run_for(60);
    assert_eq!(mesh.outcomes(id), [Outcome::InDoubt]);
    mesh.start(2);
    mesh.run_for(600);
    let sent = mesh.status(2).counters.pieces_sent;
    mesh.run_for(3600);
    assert_eq!(mesh.outcomes(id), [Outcome::InDoubt]);
    assert!(mesh.status(2).counters.pieces_sent < sent + 10);
}

#[test]
fn a_post_that_never_had_it_does_not_trace_it_as_expired() {
    let mut mesh = Mesh::new(&[Post, Sensor, Post], &[]);
    let id = cancel_what_was_delivered_at(3, &mut mesh);
    assert_eq!([1, 3].map(|post| mesh.core(post).trace(id).state), [State::Unknown, State::Delivered]);
}

#[test]
fn a_copy_that_returns_to_its_restarted_source_does_not_expire_on_one_posts_word() {
    let mut mesh = Mesh::new(&[Post, Sensor, Post, Sensor], &[(2, 4)]);
    let id = mesh.send(2, ANY, Alert, b"flames");
    mesh.run_for(40);
    mesh.cut(2, 4);
    mesh.set_application_stuck(3, true);
    mesh.connect(2, 3);
    mesh.run_for(20);
    mesh.cut(2, 3);
    mesh.set_application_stuck(3, false);
    mesh.call(2, Request::Cancel(id));
    for post in [1, 3] {
        mesh.connect(2, post);
        mesh.run_for(60);
    }
    mesh.cut(2, 3);
    mesh.send(2, ANY, Alert, b"smoke");
    mesh.run_for(60);
    mesh.cut(1, 2);
    mesh.start(2);
    for neighbour in [4, 1] {
        mesh.connect(2, neighbour);
        mesh.run_for(60);
    }
    assert_eq!((mesh.bodies(3), mesh.outcomes(id)), (vec!["flames"], vec![Outcome::Delivered]));
    assert!(!mesh.owes(2, id) && !mesh.owes(4, id));
}

#[test]
fn three_posts_join_their_parts_of_a_file() {
    let mut mesh = Mesh::new(&[Post, Post, Post, Sensor, Sensor], &[(1, 5), (2, 5), (3, 5)]);
    mesh.capture(&[1, 2, 3], silent);
    let body: String = (0..9000).map(|line| format!("{line} ")).collect();
    let flow = mesh.send(4, ANY, Bulk, body.as_bytes()).flow;
    mesh.run_for(30);
    for held in mesh.core(4).common().flows[&flow].all().copied().collect::<Vec<_>>() {
        let Piece { seq, head, travel, coding, sealed } =
            mesh.core(4).common_mut().vault.get_piece(held.record).unwrap().piece;
        let sealed = sealed.to_vec();
        let piece = Piece { seq, head, travel, coding, sealed: &sealed };
        mesh.rogue().voice.pass(NodeId(3 - seq as u32 % 3), flow, Purpose::Forward, piece, Age::default());
    }
    mesh.run_for(600);
    assert_eq!([1, 2, 3].map(|post| mesh.bodies(post)).concat(), [body]);
    for post in 1..=3 {
        assert!(mesh.core(post).common().flows.iter().all(|(_, flow)| flow.held().is_empty()));
    }
}

/// A source's floor passes what is unread here only when another post has delivered it.
#[test]
fn a_post_does_not_call_skipped_what_another_has_delivered() {
    let mut mesh = Mesh::new(&[Post, Sensor, Post], &[(1, 2)]);
    mesh.set_application_stuck(1, true);
    let [.., last] = [b"1", b"2", b"3"].map(|body| {
        mesh.run_for(5);
        mesh.send(2, ANY, Reading, body)
    });
    mesh.run_for(5);
    mesh.core(1).destination().hear_floor(last.flow, last.seq, &Default::default()).unwrap();
    mesh.set_application_stuck(1, false);
    mesh.run_for(10);
    assert_eq!(mesh.bodies(1).last(), Some(&"3"));
    assert!(mesh.hosts[&1].inbox.iter().all(|entry| matches!(entry, Entry::Message(_))), "{:?}", mesh.bodies(1));
}

#[test]
fn what_is_in_doubt_at_one_post_goes_on_to_another() {
    for source_burns in [false, true] {
        let mut mesh = Mesh::new(&[Post, Sensor, Sensor, Sensor, Post], &[(1, 3), (3, 4), (4, 5)]);
        let file = "smoke ".repeat(1000);
        let ids = [mesh.send(2, ANY, Reading, b"41"), mesh.send(2, ANY, Bulk, file.as_bytes())];
        mesh.run_for(60);
        mesh.burn(1);
        mesh.start(1);
        mesh.connect(1, 2);
        mesh.run_for(30);
        assert_eq!(mesh.status(1).in_doubt, 2);
        if source_burns {
            mesh.cut(1, 2);
            mesh.burn(2);
        }
        mesh.run_for(300);
        assert_eq!((mesh.bodies(1).len(), mesh.bodies(5)), (0, vec!["41", &file]));
        assert_eq!(mesh.status(1).in_doubt, 0);
        assert!(source_burns || ids.iter().all(|&id| mesh.outcomes(id).last() == Some(&Outcome::Delivered)));

        mesh.send(3, ANY, Reading, b"42");
        mesh.run_for(30);
        assert_eq!(mesh.bodies(1), ["42"]);
    }
}

#[test]
fn what_is_in_doubt_at_every_post_lies_still() {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor, Post], &[(1, 3), (3, 4)]);
    mesh.send(2, ANY, Reading, b"41");
    mesh.run_for(60);
    for post in [1, 4] {
        mesh.burn(post);
        mesh.start(post);
    }
    mesh.connect(1, 2);
    mesh.run_for(400);
    assert_eq!([1, 4].map(|post| (mesh.status(post).in_doubt, mesh.bodies(post).len())), [(1, 0); 2]);
    let sent = [1, 3, 4].map(|node| mesh.status(node).counters.pieces_sent);
    mesh.run_for(1200);
    assert_eq!([1, 3, 4].map(|node| mesh.status(node).counters.pieces_sent), sent);
}

#[test]
fn a_backlog_in_doubt_is_offered_once_to_a_relay_that_already_mirrors_it() {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor, Post, Sensor], &[(1, 3), (3, 4)]);
    (0..100).for_each(|number| _ = mesh.send(2, ANY, Reading, number.to_string().as_bytes()));
    mesh.run_for(60);
    mesh.burn(1);
    [1, 4].into_iter().for_each(|post| mesh.start(post));
    mesh.connect(1, 2);
    mesh.count_sent(1, "Offer");
    mesh.run_for(130);
    assert_eq!((mesh.status(1).in_doubt, mesh.bodies(4).len()), (0, 100));
    let offers = mesh.count_sent(1, "Offer");
    assert!((1..20).contains(&offers), "{offers}");
}

/// Post 1 and sensors 2 and 3 found a fleet. Posts 4 and 5 are added, and only they have their announcements.
fn with_added_posts() -> Mesh {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor], &[]);
    for node in [4, 5] {
        let post = mesh.authority.certify(NodeId(node), Post, true, 0);
        mesh.roster.insert(post.clone());
        mesh.decrees.push(mesh.authority.decree(Ruling::Announce(post)));
    }
    [4, 5].into_iter().for_each(|node| mesh.start(node));
    mesh
}

fn carry_to_added_post(mesh: &mut Mesh) -> MessageId {
    mesh.connect(2, 3);
    let id = mesh.send(2, ANY, Reading, b"41");
    mesh.run_for(40);
    mesh.cut(2, 3);
    mesh.connect(3, 4);
    mesh.run_for(200);
    id
}

#[test]
fn an_expiry_does_not_speak_for_added_posts_that_were_not_asked() {
    let mut mesh = with_added_posts();
    mesh.connect(4, 5);
    let id = carry_to_added_post(&mut mesh);
    mesh.call(2, Request::Cancel(id));
    mesh.connect(1, 2);
    mesh.run_for(120);
    assert_eq!(mesh.hosts[&2].reports, [Report { id, outcome: Outcome::Expired, posts: vec![NodeId(1)] }]);
    assert_eq!([1, 4].map(|post| mesh.bodies(post)), [["(skipped)"], ["41"]]);
}

#[test]
fn an_added_post_delivers_though_neither_the_source_nor_another_post_is_in_reach() {
    let mut mesh = with_added_posts();
    carry_to_added_post(&mut mesh);
    assert_eq!(mesh.bodies(4), ["41"]);
}

#[test]
fn a_large_file_stays_for_a_slow_application_and_another_posts_receipt_passes_it() {
    for is_source_away in [false, true] {
        let mut mesh = Mesh::new(&[Post, Post, Sensor], &[(3, 1), (1, 2)]);
        mesh.run_for(10);
        mesh.set_application_stuck(1, true);
        let id = mesh.send(3, ANY, Bulk, &[b'7'; 100_000]);
        mesh.run_for(30);
        if is_source_away {
            mesh.cut(3, 1);
            mesh.run_for(120);
            mesh.connect(3, 1);
        }
        mesh.run_for(90);
        assert_eq!(mesh.outcomes(id), [Outcome::Delivered], "away: {is_source_away}");
        mesh.count_sent(1, "Offer");
        mesh.run_for(1000);
        assert!(mesh.count_sent(1, "Offer") < 5);
        assert_eq!(mesh.core(1).destination().read_body(id, 99_999, 1).unwrap(), b"7");
        mesh.set_application_stuck(1, false);
        mesh.run_for(30);
        assert!(!mesh.owes(1, id));
    }
}

#[test]
fn an_alert_leaves_a_post_whose_application_takes_only_readings() {
    let mut mesh = Mesh::new(&[Post, Post, Sensor], &[(3, 1), (1, 2)]);
    mesh.run_for(10);
    mesh.set_application_stuck(1, true);
    mesh.send(3, ANY, Alert, b"flames");
    for _ in 0..12 {
        let reading = mesh.send(3, 1, Reading, b"41");
        mesh.run_for(8);
        read_again(&mut mesh);
        mesh.core(1).destination().acknowledge_ahead(&Default::default(), &[reading], Some(false)).unwrap();
        mesh.run_for(1);
        read_again(&mut mesh);
    }
    assert_eq!((mesh.status(1).counters.delivered, mesh.bodies(2)), (12, vec!["flames"]));
}

/// Post 1's application takes a page, and confirms what it has acknowledged by id, but passes no entry.
fn read_again(mesh: &mut Mesh) {
    let read = Read { from: Some(mesh.core(1).inbox().log().position(0)), max_entries: 100, wait: Duration::ZERO };
    mesh.core(1).destination().read_inbox(RequestId(0), &Default::default(), &read).unwrap();
    mesh.run_for(1);
}

#[test]
fn second_copies_of_unread_reports_are_no_backlog() {
    let mut mesh = Mesh::new(&[Post, Sensor], &[(1, 2)]);
    mesh.set_reports_unread(2);
    mesh.send(2, ANY, Alert, b"flames");
    mesh.run_for(120);
    assert!(mesh.status(1).owed.iter().any(|backlog| backlog.messages > 0));
    assert_eq!([1, 2].map(|node| mesh.status(node).oldest_owed_s), [None; 2]);
}

#[test]
fn a_post_with_a_doubt_takes_what_waits_at_a_post_whose_application_is_down() {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor, Post, Sensor], &[(1, 3), (3, 4), (4, 5)]);
    mesh.send(2, ANY, Reading, b"old");
    mesh.run_for(60);
    mesh.set_application_stuck(4, true);
    mesh.burn(1);
    mesh.start(1);
    mesh.connect(1, 2);
    mesh.run_for(300);
    mesh.send(5, ANY, Alert, b"flames");
    mesh.run_for(30);
    assert_eq!((mesh.status(1).in_doubt, mesh.bodies(1)), (1, vec!["flames"]));
}

#[test]
fn a_reading_for_an_unannounced_posts_number_is_encrypted() {
    let mut mesh = with_added_posts();
    let id = mesh.send(2, 4, Reading, b"41");
    assert!(super::coding::is_encrypted(&mut mesh, id));
}

#[test]
fn what_is_in_doubt_at_one_post_goes_to_another_although_both_have_a_lasting_doubt() {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor, Post, Sensor], &[(1, 3), (3, 4)]);
    for (source, post) in [(2, 1), (5, 4)] {
        mesh.send(source, ANY, Reading, source.to_string().as_bytes());
        mesh.run_for(60);
        mesh.burn(post);
        mesh.start(post);
        mesh.run_for(60);
    }
    for (source, post) in [(2, 1), (5, 4)] {
        mesh.connect(source, post);
        mesh.run_for(400);
    }
    assert_eq!(mesh.bodies(1), ["5"]);
}
