//! What a later release adds passes through this one untouched, and nothing unknown is taken for understood.
//!
//! The scripted node stands for a sensor that has been upgraded.

use std::cell::RefCell;
use std::rc::Rc;

use embermesh_bundle::Role::{Post, Sensor};
use embermesh_bundle::{Class, Epoch, FlowId, MessageId, NodeId, Reader, Wire};
use embermesh_clock::Age;
use embermesh_keyring::notice_digest;
use embermesh_wire::piece::{Extension, Head, Piece, Travel};
use embermesh_wire::{Notice, Purpose, Record, SharedNotice, Tally};

use super::mesh::{Mesh, ROGUE};
use super::rogue::Voice;

/// The upgraded sensor, relay 2 and post 1 in a line, and all that the sensor hears.
fn line() -> (Mesh, Rc<RefCell<Vec<Record>>>) {
    let (mut mesh, heard) = (Mesh::new(&[Post, Sensor], &[(1, 2)]), Rc::<RefCell<Vec<Record>>>::default());
    let tape = heard.clone();
    mesh.capture(&[2], move |_: &mut Voice, _: NodeId, record: &Record, _: &[Piece]| {
        tape.borrow_mut().push(record.clone());
    });
    mesh.run_for(30);
    (mesh, heard)
}

fn send(mesh: &mut Mesh, class: Class, extensions: Vec<Extension>, body: &[u8]) -> MessageId {
    let flow = FlowId { destination: NodeId(1), source: NodeId(ROGUE), class, epoch: Epoch::new(1) };
    let (voice, mut sealed) = (&mut mesh.rogue().voice, Vec::new());
    let plain = Head::from_bytes(&((0u8, 3_600_000u32), (0u64, body.len())).to_bytes()).unwrap();
    let head = Head { extensions, ..plain };
    voice.keyring.seal(&flow, 0, &head, body, &mut sealed);
    let piece = Piece { seq: 0, head, travel: Travel::default(), coding: Default::default(), sealed: &sealed };
    voice.pass(NodeId(2), flow, Purpose::Forward, piece, Age::default());
    MessageId { flow, seq: 0 }
}

#[test]
fn an_optional_field_keeps_its_seal_through_a_relays_disk_and_a_critical_one_waits_there() {
    let (mut mesh, _) = line();
    mesh.cut(1, 2);
    let extension = |kind| vec![Extension { kind, value: b"new".to_vec() }];
    send(&mut mesh, Class::Reading, extension(2), b"optional");
    let critical = send(&mut mesh, Class::Alert, extension(3), b"critical");
    mesh.run_for(30);
    mesh.start(2);
    mesh.connect(1, 2);
    mesh.run_for(120);
    assert_eq!(mesh.bodies(1), ["optional"]);
    assert!(mesh.owes(2, critical));
}

#[test]
fn an_unknown_order_is_kept_and_never_signed_for_as_obeyed() {
    let (mut mesh, heard) = line();
    let order = send(&mut mesh, Class::Control, Vec::new(), &[99, 1, 2, 3]);
    mesh.run_for(60);
    mesh.start(1);
    mesh.run_for(60);
    assert!(mesh.owes(1, order));
    let is_settled = |record: &Record| matches!(record, Record::Notice(notice) if notice.0.tally.closed().contains(0));
    assert!(!heard.borrow().iter().any(is_settled));
}

#[test]
fn unknown_records_and_gossip_are_skipped_or_refused_as_their_tags_say() {
    let (mut mesh, _) = line();
    for (record, rejected) in [([200, 7, 7], 0), ([2, 200, 7], 0), ([100, 7, 7], 1), ([2, 100, 7], 2)] {
        mesh.rogue().voice.say_bytes(NodeId(2), record.to_vec());
        mesh.run_for(5);
        assert_eq!((mesh.status(2).counters.rejected, mesh.neighbours(2)), (rejected, vec![1, ROGUE]));
    }
}

#[test]
fn a_parcel_is_passed_on_with_whatever_it_holds() {
    let (mut mesh, heard) = line();
    // An unknown kind, and a request for a bulletin with more after it.
    for contents in [[77, 1, 2, 3], [5, 1, 2, 3]] {
        let bytes = ((12u8, [ROGUE, 2, ROGUE].map(NodeId).to_vec()), contents).to_bytes();
        mesh.rogue().voice.say_bytes(NodeId(2), bytes.clone());
        mesh.run_for(5);
        assert!(heard.borrow().iter().any(|record| record.to_bytes() == bytes));
    }
}

#[test]
fn a_notice_keeps_its_unknown_fields_under_its_signature() {
    let (mut mesh, _) = line();
    let flow = FlowId { destination: NodeId(ROGUE), source: NodeId(1), class: Class::Task, epoch: Epoch::new(1) };
    let (plain, extra) = (mesh.rogue().voice.keyring.sign_notice(flow, Tally::default(), 0), b"new".to_vec());
    let signature = mesh.credentials(ROGUE).sign(&notice_digest(&flow, &plain.tally, None, &extra));
    let relayed: Notice = Reader::new(&Notice { extra, signature, ..plain }.to_bytes()).get().unwrap();
    let mut is_genuine = |notice| mesh.core(1).common_mut().keyring.verify_notice(&SharedNotice(notice)).is_some();
    assert!(is_genuine(relayed.clone().into()));
    assert!(!is_genuine(Notice { extra: Vec::new(), ..relayed }.into()));
}
