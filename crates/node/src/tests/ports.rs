//! Ports beside other releases and captured keys. The promises of ports are tested in the simulator.

use std::time::Duration;

use embermesh_api::Outcome::Delivered;
use embermesh_api::{PortRequest, PortSubmission, Reply, Request};
use embermesh_bundle::Class::{Bulk, Control, Reading};
use embermesh_bundle::Role::{Post, Sensor};
use embermesh_bundle::{NodeId, Port};
use embermesh_trust::Ruling;
use embermesh_wire::piece::Extension;

use super::mesh::Mesh;
use crate::outbox::ports::draft_on_port;

const PORT: Port = Port::new(200).unwrap();
const LIFETIME: Duration = Duration::from_secs(86_400);

fn for_the_post() -> PortSubmission {
    PortSubmission { to: NodeId(1), class: Bulk, lifetime: LIFETIME, is_mirrored: true, body: vec![7; 1000] }
}

fn line() -> Mesh {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor], &[(1, 2), (2, 3)]);
    mesh.run_for(30);
    mesh
}

fn waiting_at_the_post(mesh: &mut Mesh) -> usize {
    match mesh.call(1, Request::Port(PORT, PortRequest::Receive { max_messages: 99, waits: false })) {
        Reply::PortMessages(messages) => messages.len(),
        other => panic!("{other:?}"),
    }
}

#[test]
fn what_a_destination_cannot_understand_waits_and_holds_up_none_of_the_applications_readings() {
    let mut mesh = line();
    assert_eq!(Extension::naming(PORT).kind % 2, 1);
    let stuck = [(); 12].map(|()| {
        let mut source = mesh.core(3).source();
        let mut draft = draft_on_port(&mut source, PORT, &for_the_post()).unwrap();
        draft.head.extensions.push(Extension { kind: 999, value: Vec::new() });
        source.send_unreported(draft, &for_the_post().body).unwrap()
    });
    for _ in 0..20 {
        let reading = mesh.send(3, 1, Reading, b"41 C");
        mesh.run_for(1);
        assert_eq!(mesh.hosts.get_mut(&1).unwrap().inbox.drain(..).count(), 1);
        mesh.run_for(29);
        assert_eq!(mesh.outcomes(reading), [Delivered]);
    }
    assert_eq!(waiting_at_the_post(&mut mesh), 0);
    assert!(stuck.iter().all(|&id| mesh.owes(3, id) && mesh.owes(2, id) && !mesh.owes(1, id)));
}

#[test]
fn a_port_on_a_class_that_has_none_or_with_no_number_reaches_nobody() {
    let mut mesh = line();
    for (class, value) in
        [(Control, vec![200]), (Reading, vec![200]), (Bulk, vec![0]), (Bulk, vec![]), (Bulk, vec![200, 1])]
    {
        let mut source = mesh.core(3).source();
        let mut draft = source.draft(NodeId(1), class, LIFETIME, 1).unwrap();
        draft.head.extensions.push(Extension { value, ..Extension::naming(PORT) });
        let id = source.send_unreported(draft, &[81]).unwrap();
        mesh.status(3);
        mesh.run_for(10);
        assert!(mesh.owes(3, id) && !mesh.owes(1, id));
    }
    assert!(mesh.status(1).counters.rejected >= 3);
    assert_eq!((waiting_at_the_post(&mut mesh), mesh.bodies(1).len()), (0, 0));
}

#[test]
fn a_revocation_takes_back_what_a_service_has_not_acknowledged_and_none_of_it_is_quarantined() {
    let mut mesh = line();
    mesh.call(3, Request::Port(PORT, PortRequest::Send(for_the_post())));
    mesh.run_for(10);
    mesh.cut(1, 2);
    mesh.call(3, Request::Port(PORT, PortRequest::Send(for_the_post())));
    mesh.run_for(60);
    assert_eq!(waiting_at_the_post(&mut mesh), 1);
    mesh.publish(1, Ruling::Revoke { node: NodeId(3), up_to_generation: 0 });
    mesh.connect(1, 2);
    mesh.run_for(120);
    assert_eq!((waiting_at_the_post(&mut mesh), mesh.status(1).quarantined), (0, 0));
    // The relay cannot tell which key made a tag, so it has brought the second message too.
    assert!(mesh.status(1).counters.under_revoked_keys > 0);
}
