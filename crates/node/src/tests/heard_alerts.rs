//! The alerts that a truck shows its crew.

use std::time::Duration;

use embermesh_api::Envelope;
use embermesh_bundle::Class::Alert;
use embermesh_bundle::Role::{Post, Sensor, Truck};
use embermesh_bundle::{FlowId, MessageId, NodeId};
use embermesh_clock::Age;
use embermesh_wire::piece::Piece;
use embermesh_wire::{Purpose, prior_age_extensions};

use super::mesh::Mesh;
use super::rogue::silent;

const TRUCK: u32 = 2;

fn heard(mesh: &mut Mesh) -> Vec<(u32, String)> {
    let common = mesh.core(TRUCK).common();
    let all = common.heard_alerts.list(Duration::MAX, &common.keyring, &common.clock).into_iter();
    all.map(|one| (one.alert.id.flow.source.0, String::from_utf8(one.alert.body.unwrap()).unwrap())).collect()
}

#[test]
fn one_that_it_has_passed_on_is_shown_until_its_source_is_revoked_or_its_lifetime_ends() {
    let mut mesh = Mesh::new(&[Post, Truck, Sensor], &[(1, TRUCK), (TRUCK, 3)]);
    mesh.send(3, 1, Alert, b"flames");
    mesh.run_for(30);
    mesh.send(TRUCK, 1, Alert, b"trapped");
    mesh.run_for(30);
    assert_eq!(mesh.bodies(1), ["flames", "trapped"]);
    assert_eq!(heard(&mut mesh), [(TRUCK, "trapped".into()), (3, "flames".into())]);
    mesh.core(TRUCK).common_mut().keyring.revoke(NodeId(3), 0);
    assert_eq!(heard(&mut mesh), [(TRUCK, "trapped".into())]);
    mesh.run_for(86_400);
    assert_eq!(heard(&mut mesh), []);
}

#[test]
fn a_captor_can_neither_forge_one_nor_change_its_words_or_its_source() {
    let mut mesh = Mesh::new(&[Post, Truck, Sensor, Sensor], &[]);
    mesh.capture(&[TRUCK], silent);
    let real @ MessageId { flow, .. } = mesh.send(3, 1, Alert, b"flames");
    mesh.run_for(30);
    let source = mesh.core(3).common_mut();
    let piece = source.vault.get_piece(source.flows[&flow].get(real.seq).unwrap().record).unwrap().piece;
    let (sealed, altered) = (piece.sealed.to_vec(), [b"safely", piece.seal()].concat());
    let (Piece { head, travel, coding, .. }, of_another) = (piece, FlowId { source: NodeId(4), ..flow });
    for (flow, seq, sealed) in [(flow, 7, &altered), (of_another, 0, &sealed), (flow, 0, &sealed)] {
        let piece = Piece { seq, head: head.clone(), travel, coding: coding.clone(), sealed };
        mesh.rogue().voice.pass(NodeId(TRUCK), flow, Purpose::Forward, piece, Age::default());
    }
    mesh.rogue().voice.forge(TRUCK, MessageId { seq: 9, ..real }, Purpose::Forward, b"forged");
    mesh.run_for(30);
    assert!(mesh.status(TRUCK).counters.pieces_received >= 4);
    assert_eq!(heard(&mut mesh), [(3, "flames".into())]);
}

#[test]
fn a_captor_cannot_show_one_as_younger_than_it_is() {
    const HOUR: Duration = Duration::from_secs(3600);
    let mut mesh = Mesh::new(&[Post, Truck, Sensor], &[(1, TRUCK), (1, 3)]);
    mesh.capture(&[TRUCK], silent);
    mesh.run_for(30);
    mesh.cut(1, 3);
    let (to, lifetime) = (NodeId(1).into(), HOUR / 2);
    let saved = Envelope {
        to,
        class: Alert,
        lifetime,
        key: None,
        booking: None,
        receipt: false,
        age: HOUR,
        may_be_older: false,
    };
    let MessageId { flow, seq } = mesh.submit(3, saved, b"flames").unwrap();
    let source = mesh.core(3).common_mut();
    let piece = source.vault.get_piece(source.flows[&flow].get(seq).unwrap().record).unwrap().piece;
    let (sealed, Piece { head, travel, coding, .. }) = (piece.sealed.to_vec(), piece);
    let mut without_prior_age = head.clone();
    without_prior_age.extensions.retain(|one| Some(one) != prior_age_extensions(HOUR, false).next().as_ref());
    mesh.run_for(HOUR.as_secs());
    for (seq, head) in [(7, without_prior_age), (8, head)] {
        let piece = Piece { seq, head, travel, coding: coding.clone(), sealed: &sealed };
        mesh.rogue().voice.pass(NodeId(TRUCK), flow, Purpose::Forward, piece, Age::default());
    }
    mesh.run_for(10);
    let common = mesh.core(TRUCK).common();
    let shown = common.heard_alerts.list(Duration::MAX, &common.keyring, &common.clock);
    assert_eq!(Vec::from_iter(shown.iter().map(|one| one.alert.age.as_secs() / 60)), [120]);
}

#[test]
fn a_flood_from_one_source_pushes_out_only_its_own() {
    let mut mesh = Mesh::new(&[Post, Truck, Sensor, Sensor], &[(1, TRUCK), (TRUCK, 3), (TRUCK, 4)]);
    mesh.send(3, 1, Alert, b"flames");
    for _ in 0..1100 {
        mesh.run_for(1);
        mesh.send(4, 1, Alert, b"noise");
    }
    let heard = heard(&mut mesh);
    assert_eq!((heard.len(), heard.last()), (1000, Some(&(3, "flames".into()))));
}
