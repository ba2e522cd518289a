//! Logs among neighbours that lie about them, or do not keep them.

use embermesh_api::Outcome::Delivered;
use embermesh_bundle::Class::{Reading, Task};
use embermesh_bundle::Role::{Drone, Post, Sensor};
use embermesh_bundle::{MessageId, NodeId, Role};
use embermesh_wire::Record;
use embermesh_wire::logs::{Entries, Log, LogMark, LogName, LogTalk, Marks, Rank};
use embermesh_wire::piece::Piece;

use super::mesh::{Mesh, ROGUE};
use super::rogue::Voice;
use crate::Copying;

fn mesh_with_logs_on(roles: &[Role], nodes: impl IntoIterator<Item = u32>) -> Mesh {
    let mut mesh = Mesh::new(roles, &[]);
    mesh.tuning.copying = Copying::Logs;
    nodes.into_iter().for_each(|node| mesh.start(node));
    mesh
}

fn visit(mesh: &mut Mesh, carrier: u32, host: u32) {
    mesh.connect(carrier, host);
    mesh.run_for(30);
    mesh.cut(carrier, host);
    mesh.run_for(60);
}

fn claim(voice: &mut Voice, to: NodeId, id: MessageId, entries: Entries) {
    let name = LogName::New { log: Log { flow: id.flow, entries }, size_bits: 0 };
    let mark = LogMark { name, rank: Rank::Urgent, pieces: (0..1 << 40).into() };
    voice.say(to, &Record::Logs(LogTalk::Marks(Marks(vec![mark]))));
}

#[test]
fn a_neighbour_that_marks_what_it_never_serves_blocks_no_other_holder() {
    for answers in [false, true] {
        let mut mesh = mesh_with_logs_on(&[Post, Drone, Sensor], 1..=3);
        let id = mesh.send(1, 3, Task, b"raise the rate");
        visit(&mut mesh, 2, 1);
        mesh.capture(&[3], move |voice: &mut Voice, from, record: &Record, _: &[Piece]| {
            if answers && matches!(record, Record::Logs(LogTalk::Request(_))) {
                voice.say(from, &Record::Logs(LogTalk::Served));
                claim(voice, from, id, Entries::Pieces);
            }
        });
        mesh.rogue().voice.traits.as_mut().unwrap().keeps_logs = true;
        mesh.run_for(10);
        claim(&mut mesh.rogue().voice, NodeId(3), id, Entries::Pieces);
        mesh.connect(2, 3);
        mesh.run_for(15);
        assert_eq!(mesh.bodies(3), ["raise the rate"], "answers: {answers}");
    }
}

#[test]
fn marks_of_everything_take_nothing_from_a_holder_and_keep_it_from_nobody_else() {
    let mut mesh = mesh_with_logs_on(&[Post, Drone, Sensor], 1..=3);
    let id = mesh.send(1, 3, Task, b"raise the rate");
    visit(&mut mesh, 2, 1);
    mesh.capture(&[1, 2], super::rogue::silent);
    mesh.rogue().voice.traits.as_mut().unwrap().keeps_logs = true;
    mesh.run_for(10);
    for (to, entries) in [1, 2].into_iter().flat_map(|to| [(to, Entries::Pieces), (to, Entries::Outcomes)]) {
        claim(&mut mesh.rogue().voice, NodeId(to), id, entries);
    }
    mesh.run_for(60);
    assert!(mesh.owes(1, id) && mesh.neighbours(2) == [ROGUE]);
    visit(&mut mesh, 2, 3);
    assert_eq!(mesh.bodies(3), ["raise the rate"]);
}

/// A ferry touches an island at the sensor that neither sends nor receives.
#[test]
fn every_stage_of_an_upgrade_to_logs_carries_readings_tasks_and_their_receipts() {
    for upgraded in 0..16 {
        let nodes = (1..=4).filter(|node| upgraded >> (node - 1) & 1 != 0);
        let mut mesh = mesh_with_logs_on(&[Post, Drone, Sensor, Sensor], nodes);
        mesh.connect(3, 4);
        mesh.run_for(20);
        let ids = [mesh.send(4, 1, Reading, b"smoke"), mesh.send(1, 4, Task, b"raise the rate")];
        for _ in 0..30 {
            if ids.iter().any(|&id| mesh.outcomes(id).is_empty()) {
                [1, 3].into_iter().for_each(|host| visit(&mut mesh, 2, host));
            }
        }
        assert_eq!(ids.map(|id| mesh.outcomes(id)), [[Delivered], [Delivered]], "upgraded: {upgraded:04b}");
    }
}
