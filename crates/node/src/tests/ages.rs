//! A relay can lie about a message's age. That must never end the message, or have it delivered twice.

use embermesh_api::Outcome::{Delivered, Expired};
use embermesh_api::Request;
use embermesh_bundle::Class::{self, Control, Reading, Task};
use embermesh_bundle::Role::{Post, Sensor};
use embermesh_bundle::{MessageId, NodeId};
use embermesh_clock::Age;
use embermesh_wire::piece::Piece;
use embermesh_wire::{Purpose, Record};

use super::mesh::{Mesh, ROGUE};
use super::rogue::{Conduct, Voice};
use crate::flow::Proof;

const DAY_MS: u64 = 86_400_000;

/// Takes everything, and passes the message of `body`'s length on to node `to` as if it had two seconds to live.
fn ages(body: &'static [u8], to: u32) -> impl Conduct {
    move |voice: &mut Voice, from: NodeId, record: &Record, pieces: &[Piece]| {
        voice.swallow(from, record, pieces);
        if let (Record::Run(run), Some(piece)) = (record, pieces.iter().find(|piece| piece.body().len() == body.len()))
        {
            voice.pass(NodeId(to), run.terms.flow, Purpose::Forward, piece.clone(), Age::default().plus(DAY_MS - 2000));
        }
    }
}

#[test]
fn a_message_that_is_made_to_lapse_in_the_inbox_is_still_delivered() {
    for class in [Reading, Task] {
        let mut mesh = Mesh::new(&[Post, Sensor], &[]);
        mesh.capture(&[1, 2], ages(b"fire", 2));
        mesh.set_application_stuck(2, true);
        let id = mesh.send(1, 2, class, b"fire");
        mesh.run_for(60);
        assert_eq!(mesh.status(2).inbox_unread, 1, "the rogue was not believed, so this tests nothing");
        mesh.set_application_stuck(2, false);
        mesh.run_for(10);
        mesh.cut(1, ROGUE);
        mesh.connect(1, 2);
        mesh.run_for(90);
        assert_eq!((mesh.bodies(2), mesh.outcomes(id)), (vec!["fire"], vec![Delivered]), "{class}");
    }
}

#[test]
fn a_replay_that_is_made_to_look_new_is_not_delivered_again_after_a_lost_disk() {
    let mut mesh = Mesh::new(&[Post, Sensor], &[]);
    let mut kept = None;
    mesh.capture(&[1, 2], move |voice: &mut Voice, from: NodeId, record: &Record, pieces: &[Piece]| {
        voice.swallow(from, record, pieces);
        if let (Record::Run(run), [piece]) = (record, pieces) {
            kept = Some((run.terms.flow, piece.seq, piece.head.clone(), piece.coding.clone(), piece.sealed.to_vec()));
        }
        if let Some((flow, seq, head, coding, sealed)) =
            kept.clone().filter(|_| from == NodeId(1) && !matches!(record, Record::Answer(_) | Record::Notice(_)))
        {
            voice.pass(
                from,
                flow,
                Purpose::Forward,
                Piece { seq, head, travel: Default::default(), coding, sealed: &sealed },
                Age::default(),
            );
        }
    });
    mesh.cut(1, ROGUE);
    let id = mesh.send(2, 1, Reading, b"fire");
    mesh.run_for(60);
    mesh.connect(1, 2);
    mesh.run_for(200);
    assert_eq!(mesh.outcomes(id), [Delivered]);
    mesh.cut(1, 2);
    mesh.burn(1);
    mesh.start(1);
    mesh.run_for(120);
    mesh.connect(1, ROGUE);
    mesh.run_for(60);
    assert!(mesh.bodies(1).is_empty(), "delivered twice");
}

/// The rogue takes what one node holds for another, and gives it to that one with an age of its own choice.
fn carry(mesh: &mut Mesh, (from, to): (u32, u32), class: Class, age_ms: u64) {
    let core = mesh.core(from);
    let flows = core.common().flows.iter().filter(|(id, _)| (id.destination, id.class) == (NodeId(to), class));
    let held: Vec<_> = flows.flat_map(|(&id, flow)| flow.all().map(move |held| (id, held.record))).collect();
    assert!(!held.is_empty(), "node {from} holds no {class}, so this tests nothing");
    for (id, record) in held {
        let Piece { seq, head, travel, coding, sealed } =
            mesh.core(from).common_mut().vault.get_piece(record).unwrap().piece;
        let sealed = sealed.to_vec();
        let piece = Piece { seq, head, travel, coding, sealed: &sealed };
        mesh.rogue().voice.pass(NodeId(to), id, Purpose::Forward, piece, Age::default().plus(age_ms));
    }
    mesh.run_for(5);
}

/// Node 2 has had a message through the rogue, which kept the receipt back, and has then lost its disk.
fn after_a_loss(class: Class) -> (Mesh, MessageId) {
    let mut mesh = Mesh::new(&[Post, Sensor], &[]);
    mesh.capture(&[1, 2], |_: &mut Voice, _: NodeId, _: &Record, _: &[Piece]| {});
    let id = mesh.send(1, 2, class, b"fire");
    mesh.run_for(30);
    carry(&mut mesh, (1, 2), class, 30_000);
    assert_eq!(mesh.bodies(2), ["fire"]);
    mesh.burn(2);
    mesh.start(2);
    mesh.run_for(60);
    (mesh, id)
}

#[test]
fn nor_does_its_source_clear_a_replay_because_the_question_is_made_to_look_old() {
    for class in [Reading, Task] {
        let (mut mesh, _) = after_a_loss(class);
        carry(&mut mesh, (1, 2), class, 0);
        assert!(mesh.bodies(2).is_empty(), "{class} delivered twice");
        carry(&mut mesh, (2, 1), Control, 300_000);
        carry(&mut mesh, (1, 2), Control, 0);
        assert!(mesh.bodies(2).is_empty(), "{class} cleared, and delivered twice");
    }
}

#[test]
fn a_replay_does_not_become_first_hand_by_going_through_its_source() {
    let (mut mesh, id) = after_a_loss(Reading);
    let record = mesh.core(1).common().flows[&id.flow].get(id.seq).unwrap().record;
    let Piece { seq, head, travel, coding, sealed } = mesh.core(1).common_mut().vault.get_piece(record).unwrap().piece;
    let (sealed, pieces) = (sealed.to_vec(), (seq..seq + 1).into());
    // The source lets go of its own copy, as it would for a notice that it has since forgotten.
    let node = mesh.core(1).common_mut();
    node.flows.get_mut(&id.flow).unwrap().discard(&pieces, Proof::Floor(seq + 1), &mut node.vault);
    let piece = Piece { seq, head, travel, coding, sealed: &sealed };
    mesh.rogue().voice.pass(NodeId(1), id.flow, Purpose::Forward, piece, Age::default());
    mesh.run_for(5);
    let record =
        mesh.core(1).common().flows[&id.flow].get(id.seq).expect("it was not taken back, so this tests nothing").record;
    assert_eq!((travel.hops, mesh.core(1).common_mut().vault.get_piece(record).unwrap().piece.travel.hops), (0, 1));
}

#[test]
fn a_cancellation_that_is_made_to_look_new_does_not_have_a_task_that_ran_called_expired() {
    let (mut mesh, id) = after_a_loss(Task);
    mesh.call(1, Request::Cancel(id));
    mesh.run_for(300);
    carry(&mut mesh, (1, 2), Control, 0);
    mesh.connect(1, 2);
    mesh.run_for(60);
    assert!(!mesh.outcomes(id).is_empty() && !mesh.outcomes(id).contains(&Expired), "{:?}", mesh.outcomes(id));
}

#[test]
fn a_task_that_is_made_to_look_old_does_not_have_its_predecessor_skipped() {
    let mut mesh = Mesh::new(&[Post, Sensor], &[]);
    mesh.capture(&[1, 2], ages(b"land", 2));
    let first = mesh.send(1, 2, Task, b"photograph");
    mesh.run_for(3600);
    mesh.send(1, 2, Task, b"land");
    mesh.run_for(60);
    assert!(mesh.status(2).counters.pieces_received > 0, "the rogue passed nothing on, so this tests nothing");
    mesh.cut(1, ROGUE);
    mesh.connect(1, 2);
    mesh.run_for(200);
    assert_eq!((mesh.bodies(2), mesh.outcomes(first)), (vec!["photograph", "land"], vec![Delivered]));
}

/// Post 1 accepts a task of a day before it has met anybody. It restarts on a clock that shows two days more, with
/// credentials of that date. Returns whether the task runs.
fn runs_after_new_credentials(was_behind: bool) -> bool {
    let mut mesh = Mesh::new(&[Post, Sensor], &[]);
    mesh.enrolled_ms = mesh.began_ms + if was_behind { 2 * DAY_MS as i64 } else { 0 };
    mesh.burn(1);
    mesh.start(1);
    mesh.send(1, 2, Task, b"fire");
    mesh.began_ms += 2 * DAY_MS as i64;
    mesh.enrolled_ms = mesh.began_ms;
    mesh.start(1);
    mesh.start(2);
    mesh.connect(1, 2);
    mesh.run_for(60);
    mesh.bodies(2) == ["fire"]
}

#[test]
fn only_the_credentials_of_a_first_start_can_show_that_its_clock_was_behind() {
    assert_eq!([false, true].map(runs_after_new_credentials), [false, true]);
}
