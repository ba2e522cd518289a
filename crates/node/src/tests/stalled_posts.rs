//! Messages for any post, whose only way leads through a post that cannot take them.

use embermesh_api::Outcome;
use embermesh_bundle::Class::{Alert, Bulk, Reading};
use embermesh_bundle::NodeId;
use embermesh_bundle::Role::{Post, Sensor};
use embermesh_clock::Age;
use embermesh_trust::{Authority, Ruling};
use embermesh_wire::Purpose;
use embermesh_wire::piece::Piece;

use super::mesh::Mesh;
use super::rogue::silent;

const ANY: u32 = NodeId::ANY_POST.0;
/// From sensor 3 through post 1 to post 2, with and without relays.
const LAYOUTS: [&[(u32, u32)]; 2] = [&[(3, 1), (1, 2)], &[(3, 4), (4, 1), (1, 5), (5, 2)]];

fn fleet(links: &[(u32, u32)]) -> Mesh {
    Mesh::with_caps(&[Post, Post, Sensor, Sensor, Sensor], links, &[(1, 400_000)])
}

fn start_without_joint_key(mesh: &mut Mesh) {
    let usual = std::mem::replace(&mut mesh.authority, Authority::from_seed([7; 32]).admitting_old_releases());
    mesh.start(1);
    mesh.authority = usual;
}

fn with_keyless_post(links: &[(u32, u32)]) -> Mesh {
    let mut mesh = fleet(links);
    start_without_joint_key(&mut mesh);
    mesh.publish(1, Ruling::Announce(mesh.authority.certify_joint_key(0)));
    mesh.run_for(60);
    mesh
}

fn assert_all_classes_pass(mesh: &mut Mesh, within_s: u64) {
    let file = "smoke ".repeat(10_000);
    let sent = [(Alert, "flames"), (Reading, "41"), (Bulk, &file)];
    let ids = sent.map(|(class, body)| mesh.send(3, ANY, class, body.as_bytes()));
    mesh.run_for(within_s);
    assert_eq!(sent.map(|(_, body)| mesh.bodies(2).contains(&body)), [true; 3]);
    assert_eq!(ids.map(|id| mesh.outcomes(id) == [Outcome::Delivered]), [true; 3]);
    assert_eq!(ids.map(|id| (1..=5).find(|&node| mesh.owes(node, id))), [None; 3]);
}

#[test]
fn they_pass_through_a_post_that_lacks_the_joint_key() {
    for links in LAYOUTS {
        let mut mesh = with_keyless_post(links);
        assert_all_classes_pass(&mut mesh, 30);
        assert!(mesh.hosts[&1].inbox.is_empty());
    }
}

#[test]
fn they_pass_through_a_post_whose_unread_inbox_has_filled_it() {
    for (links, class) in LAYOUTS.into_iter().flat_map(|links| [(links, Reading), (links, Alert)]) {
        let mut mesh = fleet(links);
        mesh.set_application_stuck(1, true);
        for count in 0..600 {
            // The first message of each start may take the very last of the room.
            (count >= 560).then(|| mesh.start(2));
            mesh.send(2, 1, class, &[b'7'; 900]);
            mesh.run_for(if count < 560 { 1 } else { 10 });
        }
        assert!(mesh.status(1).counters.custody_refused > 0);
        assert_all_classes_pass(&mut mesh, 180);
        assert_all_classes_pass(&mut mesh, 30);
    }
}

/// Leaves post 1 with the only copy of sensor 3's reading, or with a forgery of it.
fn hand_over_reading(mesh: &mut Mesh, is_forged: bool) {
    mesh.capture(&[1], silent);
    let id = mesh.send(3, ANY, Reading, b"41");
    mesh.run_for(30);
    let common = mesh.core(3).common_mut();
    let record = common.flows[&id.flow].get(id.seq).unwrap().record;
    let Piece { seq, head, travel, coding, sealed } = common.vault.get_piece(record).unwrap().piece;
    let mut sealed = sealed.to_vec();
    sealed[0] ^= u8::from(is_forged);
    let piece = Piece { seq, head, travel, coding, sealed: &sealed };
    mesh.rogue().voice.pass(NodeId(1), id.flow, Purpose::Forward, piece, Age::default());
    mesh.cut(1, 2);
    mesh.run_for(5);
    assert!(mesh.owes(1, id));
}

#[test]
fn what_a_post_could_not_check_outlasts_its_restart_and_is_delivered_only_if_genuine() {
    for (gets_key, is_forged) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut mesh = with_keyless_post(&[(1, 2)]);
        hand_over_reading(&mut mesh, is_forged);
        if gets_key {
            mesh.start(1);
        } else {
            start_without_joint_key(&mut mesh);
            mesh.connect(1, 2);
        }
        mesh.run_for(60);
        if is_forged {
            assert!(mesh.hosts[&1].inbox.is_empty() && mesh.hosts[&2].inbox.is_empty());
            mesh.connect(3, 1);
            mesh.run_for(60);
        }
        assert_eq!(mesh.bodies(if gets_key { 1 } else { 2 }), ["41"], "key: {gets_key}, forged: {is_forged}");
    }
}

#[test]
fn what_a_post_could_not_check_is_kept_if_it_is_full_when_it_gets_the_key() {
    let mut mesh = with_keyless_post(&[(1, 2), (1, 3), (1, 4)]);
    mesh.cut(1, 2);
    (0..20).for_each(|_| _ = mesh.send(3, ANY, Reading, b"41"));
    mesh.run_for(30);
    mesh.cut(1, 3);
    mesh.set_application_stuck(1, true);
    for count in 0..700 {
        mesh.send(4, 1, if count < 500 { Reading } else { Alert }, &[b'7'; 900]);
        mesh.run_for(1);
    }
    mesh.start(1);
    mesh.set_application_stuck(1, true);
    mesh.run_for(60);
    mesh.set_application_stuck(1, false);
    mesh.run_for(120);
    assert_eq!(mesh.bodies(1).iter().filter(|&&body| body == "41").count(), 20);
}

#[test]
fn a_doubt_holds_up_no_alert_at_the_only_post_that_can_deliver() {
    let mut mesh = fleet(&[(3, 2), (2, 1)]);
    mesh.set_application_stuck(2, true);
    mesh.send(4, ANY, Reading, b"41");
    for count in 0..60 {
        if count == 6 {
            mesh.burn(1);
            mesh.start(1);
            mesh.connect(1, 4);
        }
        let body = format!("flames {count}");
        mesh.send(3, ANY, Alert, body.as_bytes());
        mesh.run_for(20);
        assert!(count < 9 || mesh.bodies(1).contains(&body.as_str()), "{body}");
    }
    assert!(mesh.status(1).in_doubt > 0);
}
