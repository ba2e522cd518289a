//! A captured sensor cannot speak for anyone else, and an outsider cannot speak at all.

use std::sync::Arc;

use embermesh_api::Outcome::Delivered;
use embermesh_bundle::Class::{Reading, Task};
use embermesh_bundle::Role::{Post, Sensor};
use embermesh_bundle::{Class, Epoch, FlowId, MessageId, NodeId, Ranges};
use embermesh_clock::Age;
use embermesh_trust::{Authority, Ruling};
use embermesh_wire::parcel::{Bulletin, Watermarks};
use embermesh_wire::piece::Piece;
use embermesh_wire::{Answer, Notice, Offer, Purpose, Reason, Record, SharedNotice, Tally, Terms};

use super::mesh::{Mesh, ROGUE};
use super::rogue::{Voice, black_hole, numbers, silent};

/// A post, two relays and sensor 4, in a line.
fn line() -> Mesh {
    Mesh::new(&[Post, Sensor, Sensor, Sensor], &[(1, 2), (2, 3), (3, 4)])
}

fn first_of(source: u32, destination: u32, class: Class) -> MessageId {
    let flow = FlowId { source: NodeId(source), destination: NodeId(destination), class, epoch: Epoch::new(1) };
    MessageId { flow, seq: 0 }
}

/// Has sensor 4 deliver a reading, and returns the id that its next will have.
fn next_reading(mesh: &mut Mesh) -> MessageId {
    let first = mesh.send(4, 1, Reading, b"first");
    mesh.run_for(30);
    MessageId { seq: first.seq + 1, ..first }
}

#[test]
fn a_captured_sensor_sends_its_own_readings_and_nobody_elses() {
    let mut mesh = line();
    mesh.capture(&[1], silent);
    mesh.run_for(30);
    mesh.rogue().voice.forge(1, first_of(ROGUE, 1, Reading), Purpose::Forward, b"its own");
    mesh.rogue().voice.forge(1, first_of(4, 1, Reading), Purpose::Forward, b"forged");
    mesh.rogue().voice.forge(2, first_of(4, 2, Reading), Purpose::Forward, b"forged");
    mesh.connect(ROGUE, 2);
    mesh.run_for(30);
    assert_eq!((mesh.bodies(1), mesh.bodies(2)), (vec!["its own"], vec![]));
    assert_eq!([1, 2].map(|node| mesh.status(node).counters.rejected), [1, 1]);
}

#[test]
fn a_captured_sensor_cannot_issue_tasks_in_any_name() {
    let mut mesh = line();
    mesh.capture(&[1, 4], silent);
    mesh.run_for(30);
    for (source, device) in [(ROGUE, 4), (1, 4), (ROGUE, 1)] {
        mesh.rogue().voice.forge(device, first_of(source, device, Task), Purpose::Forward, b"forged");
    }
    mesh.send(1, 4, Task, b"real");
    mesh.run_for(30);
    assert_eq!((mesh.bodies(1), mesh.bodies(4)), (vec![], vec!["real"]));
    assert_eq!([1, 4].map(|node| mesh.status(node).counters.rejected), [1, 2]);
}

#[test]
fn an_altered_reading_is_refused_and_the_real_one_still_arrives() {
    let mut mesh = line();
    mesh.capture(&[1, 4], |voice: &mut Voice, from, record: &Record, pieces: &[Piece]| {
        black_hole(voice, from, record, pieces);
        let (Record::Run(run), [piece]) = (record, pieces) else { return };
        let sealed = [b"cool", piece.seal()].concat();
        voice.pass(
            NodeId(1),
            run.terms.flow,
            Purpose::Forward,
            Piece { sealed: &sealed, ..piece.clone() },
            Age::default(),
        );
    });
    mesh.run_for(30);
    mesh.send(4, 1, Reading, b"fire");
    mesh.run_for(300);
    assert_eq!(mesh.bodies(1), ["fire"]);
    assert!(mesh.status(1).counters.rejected > 0);
}

#[test]
fn nothing_that_a_neighbour_says_makes_a_source_forget() {
    let mut mesh = Mesh::new(&[Post, Sensor], &[]);
    let post = mesh.roster.get(NodeId(1)).unwrap().clone();
    mesh.capture(&[2], move |voice: &mut Voice, from, record: &Record, pieces: &[Piece]| {
        black_hole(voice, from, record, pieces);
        let Record::Run(run) = record else { return };
        let (flow, all) = (run.terms.flow, numbers(pieces));
        let signed = voice.keyring.sign_notice(flow, Tally { floor: 9, delivered: all.clone(), ..Tally::default() }, 0);
        for certificate in [signed.certificate.clone(), Some(Box::new(post.clone())), None] {
            voice.say(from, &Record::Notice(SharedNotice(Arc::new(Notice { certificate, ..signed.clone() }))));
        }
        for reason in [Reason::Needless, Reason::Invalid] {
            voice.say(from, &Record::Answer(Answer { refused: Some((reason, all.clone())), ..Answer::new(run.terms) }));
        }
        voice.say(from, &Record::Disowned { flow, pieces: all });
        for piece in pieces {
            voice.pass(from, flow, Purpose::Move, piece.clone(), Age::default().plus(86_399_000));
        }
    });
    mesh.run_for(30);
    let id = mesh.send(2, 1, Reading, b"fire");
    mesh.run_for(300);
    assert!(mesh.status(2).counters.rejected >= 3);
    assert!(mesh.owes(2, id) && mesh.outcomes(id).is_empty());

    mesh.connect(1, 2);
    mesh.run_for(300);
    assert_eq!((mesh.bodies(1), mesh.outcomes(id)), (vec!["fire"], vec![Delivered]));
}

#[test]
fn a_source_does_not_take_a_forgery_for_a_message_of_its_own() {
    let mut mesh = line();
    mesh.capture(&[4], silent);
    let next = next_reading(&mut mesh);
    mesh.cut(3, 4);
    mesh.rogue().voice.forge(4, next, Purpose::Mirror, b"forged");
    mesh.run_for(10);
    assert!(!mesh.owes(4, next));

    assert_eq!(mesh.send(4, 1, Reading, b"second"), next);
    mesh.connect(3, 4);
    mesh.run_for(90);
    assert_eq!(mesh.bodies(1), ["first", "second"]);
}

#[test]
fn a_forgery_planted_on_the_only_path_does_not_block_the_real_message() {
    for (relay, purpose) in
        [(2, Purpose::Forward), (3, Purpose::Forward), (3, Purpose::Copy), (2, Purpose::Mirror), (3, Purpose::Mirror)]
    {
        let mut mesh = line();
        mesh.capture(&[relay], silent);
        let next = next_reading(&mut mesh);
        mesh.rogue().voice.forge(relay, next, purpose, b"forged");
        mesh.run_for(5);
        assert_eq!(mesh.send(4, 1, Reading, b"second"), next);
        mesh.run_for(300);
        assert_eq!(mesh.bodies(1), ["first", "second"], "{purpose:?} at {relay}");
        assert!((2..=4).all(|node| !mesh.owes(node, next)), "{purpose:?} at {relay}");
    }
}

#[test]
fn offers_that_are_never_kept_do_not_turn_the_real_sender_away() {
    let mut mesh = line();
    mesh.capture(&[1], silent);
    let next = next_reading(&mut mesh);
    // After a restart a source offers before it sends.
    mesh.cut(3, 4);
    mesh.send(4, 1, Reading, b"second");
    mesh.start(4);
    mesh.connect(3, 4);
    let terms = Terms { flow: next.flow, purpose: Purpose::Forward, round: 0 };
    for _ in 0..90 {
        let offer = Offer { terms, pieces: Ranges::from(1..1000), bytes: 1000, mirrors: 0 };
        mesh.rogue().voice.say(NodeId(1), &Record::Offer(offer));
        mesh.run_for(1);
    }
    assert_eq!(mesh.bodies(1), ["first", "second"]);
}

#[test]
fn a_decree_from_another_authority_revokes_nobody() {
    let mut mesh = line();
    mesh.capture(&[2], silent);
    let decree = Authority::from_seed([8; 32]).decree(Ruling::Revoke { node: NodeId(1), up_to_generation: 0 });
    mesh.rogue().voice.say(NodeId(2), &Record::Decree(Box::new(decree)));
    mesh.run_for(30);
    assert_eq!((mesh.neighbours(2), mesh.status(2).counters.rejected), (vec![1, 3, ROGUE], 1));
}

#[test]
fn a_task_that_a_relay_sends_again_runs_once_even_across_a_restart() {
    let mut mesh = Mesh::new(&[Post, Sensor], &[]);
    let mut task = None;
    mesh.capture(&[1, 2], move |voice: &mut Voice, from, record: &Record, pieces: &[Piece]| {
        if let (Record::Run(run), [piece]) = (record, pieces) {
            task = Some((run.terms.flow, piece.seq, piece.head.clone(), piece.coding.clone(), piece.sealed.to_vec()));
        }
        voice.swallow(from, record, pieces);
        if let (Record::Run(_) | Record::Hello(_), Some((flow, seq, head, coding, sealed))) = (record, &task) {
            let piece =
                Piece { seq: *seq, head: head.clone(), travel: Default::default(), coding: coding.clone(), sealed };
            voice.pass(NodeId(2), *flow, Purpose::Forward, piece, Age::default());
        }
    });
    mesh.send(1, 2, Task, b"land");
    mesh.run_for(60);
    mesh.start(2);
    mesh.run_for(60);
    assert_eq!(mesh.bodies(2), ["land"]);
    assert!(mesh.status(2).counters.duplicates_received > 0);
}

#[test]
fn an_outsider_reads_nothing_and_its_replays_change_nothing() {
    let mut mesh = line();
    mesh.send(4, 1, Reading, b"smoke over the ridge");
    mesh.send(1, 4, Task, b"photograph the ridge");
    mesh.run_for(60);
    let tape = mesh.tape.clone();
    assert!(!tape.iter().any(|datagram| datagram.bytes.windows(9).any(|window| window == b"the ridge")));

    mesh.start(4);
    mesh.run_for(60);
    let counters = |mesh: &mut Mesh| [1, 2, 3, 4].map(|node| (mesh.status(node).counters, mesh.neighbours(node)));
    let before = counters(&mut mesh);
    tape.into_iter().for_each(|datagram| mesh.inject(datagram));
    mesh.run_for(60);
    assert_eq!(counters(&mut mesh), before);
    assert_eq!((mesh.bodies(1).len(), mesh.bodies(4).len()), (1, 1));
}

#[test]
fn only_a_post_can_sign_its_bulletin() {
    let mut mesh = line();
    mesh.capture(&[4], silent);
    let marks = || Watermarks::new([(first_of(4, 1, Reading).flow, 1000)].into_iter(), 0);
    let (real, rogues) =
        (mesh.core(1).common_mut().keyring.sign_bulletin(marks()), mesh.rogue().voice.keyring.sign_bulletin(marks()));
    let renamed = Bulletin { post: NodeId(1), ..rogues.clone() };
    let altered = Bulletin { marks: Default::default(), ..real.clone() };
    let is_genuine =
        [real, rogues, renamed, altered].map(|one| mesh.core(4).common_mut().keyring.is_genuine_bulletin(&one));
    assert_eq!(is_genuine, [true, false, false, false]);
}
