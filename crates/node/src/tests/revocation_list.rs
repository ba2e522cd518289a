//! Small nodes prove every revocation, though they keep few decrees.

use embermesh_api::Outcome::Delivered;
use embermesh_api::{Refusal, Reply, Request};
use embermesh_bundle::Class::{Alert, Reading};
use embermesh_bundle::NodeId;
use embermesh_bundle::Role::{Post, Sensor};
use embermesh_trust::{Authority, Generations, Revocations, Ruling};
use embermesh_wire::Record;

use super::keys::revocation;
use super::mesh::{Mesh, ROGUE};
use super::rogue::silent;

const SMALL_BYTES: u64 = 128_000;

fn first_keys(nodes: impl IntoIterator<Item = u32>) -> Generations {
    nodes.into_iter().map(|node| (NodeId(node), 0)).collect()
}

fn publish_list(mesh: &mut Mesh, at: u32, all: &Revocations) {
    let reply = mesh.call(at, Request::PublishList(mesh.authority.list(all.clone())));
    assert!(matches!(reply, Reply::Done), "{reply:?}");
}

fn revoked(mesh: &mut Mesh, node: u32) -> Vec<u32> {
    mesh.core(node).common().keyring.revocations().iter().map(|one| one.node.0).collect()
}

/// Post 1 comes back with an empty disk, to `sensors` that have restarted meanwhile.
fn replace_post(mesh: &mut Mesh, sensors: &[u32]) {
    for &sensor in sensors {
        mesh.cut(1, sensor);
        mesh.start(sensor);
    }
    mesh.burn(1);
    mesh.start(1);
    sensors.iter().for_each(|&sensor| mesh.connect(1, sensor));
    mesh.run_for(60);
}

#[test]
fn a_post_that_has_lost_its_disk_learns_from_small_nodes_that_an_absent_ones_key_is_revoked() {
    for is_rotation in [true, false] {
        let mut mesh = Mesh::with_caps(&[Post, Sensor, Sensor], &[(1, 2)], &[(2, SMALL_BYTES)]);
        let mut all = Revocations::default();
        for nodes in [100..120, 3..4, 120..140] {
            for node in nodes.map(NodeId) {
                mesh.publish(1, Ruling::Announce(mesh.authority.certify(node, Sensor, false, 1)));
                mesh.publish(1, revocation(node.0));
                if is_rotation { &mut all.rotated } else { &mut all.ended }.0.insert(node, 0);
                publish_list(&mut mesh, 1, &all);
            }
            mesh.run_for(30);
        }
        replace_post(&mut mesh, &[2]);
        mesh.start(1);
        mesh.connect(1, 3);
        mesh.send(3, 1, Alert, b"forged");
        mesh.run_for(60);
        assert!(mesh.bodies(1).is_empty(), "the revoked key was believed");
        assert_eq!(revoked(&mut mesh, 1).len(), 41);
    }
}

#[test]
fn a_few_small_nodes_keep_a_whole_fleets_list_between_them() {
    let sensors = [2, 3, 4, 5, 6, 7];
    let (links, caps) = (sensors.map(|sensor| (1, sensor)), sensors.map(|sensor| (sensor, SMALL_BYTES)));
    let mut mesh = Mesh::with_caps(&[Post, Sensor, Sensor, Sensor, Sensor, Sensor, Sensor], &links, &caps);
    publish_list(&mut mesh, 1, &Revocations { ended: first_keys(100..4262), ..Revocations::default() });
    mesh.run_for(90);
    replace_post(&mut mesh, &sensors);
    assert_eq!(revoked(&mut mesh, 1).len(), 4162);
    assert!(mesh.status(2).store_free_bytes > SMALL_BYTES / 2);
}

#[test]
fn one_more_revocation_takes_one_page_of_air_and_no_more_room() {
    let mut mesh = Mesh::new(&[Post, Sensor], &[(1, 2)]);
    let mut all = Revocations { rotated: first_keys(100..3000), ..Revocations::default() };
    let mut publish_with = |mesh: &mut Mesh, node| {
        all.rotated.0.insert(NodeId(node), 0);
        mesh.tape.clear();
        publish_list(mesh, 1, &all);
        mesh.run_for(5);
        let air_bytes: usize = mesh.tape.iter().map(|datagram| datagram.bytes.len()).sum();
        (air_bytes, mesh.status(2).store_use.other)
    };
    mesh.run_for(30);
    let (_, stored_bytes) = publish_with(&mut mesh, 3000);
    for node in 3001..3040 {
        let (air_bytes, now_stored_bytes) = publish_with(&mut mesh, node);
        assert!(air_bytes < 1500 && now_stored_bytes < stored_bytes + 1000, "{air_bytes}, {now_stored_bytes}");
    }
}

#[test]
fn a_list_does_not_end_the_keys_of_a_node_whose_rotation_is_unfinished() {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor], &[(1, 2), (2, 3)]);
    publish_list(&mut mesh, 1, &Revocations { ended: first_keys([100]), rotated: first_keys([3]) });
    mesh.run_for(60);
    replace_post(&mut mesh, &[2]);
    let id = mesh.send(3, 1, Reading, b"reading");
    mesh.run_for(60);
    assert_eq!((mesh.outcomes(id), revoked(&mut mesh, 1)), (vec![Delivered], vec![100]));
}

#[test]
fn a_captors_word_ends_only_a_rotated_key_and_only_at_a_post_that_has_lost_its_disk() {
    let mut mesh = Mesh::new(&[Post, Post, Sensor], &[]);
    for node in [1, 3] {
        mesh.burn(node);
        mesh.start(node);
    }
    mesh.capture(&[1, 2, 3], silent);
    mesh.run_for(30);
    let page = |authority: &Authority, nodes| {
        let page = authority.list(Revocations { rotated: first_keys(nodes), ..Revocations::default() }).remove(0);
        Record::Page { page: Box::new(page), revoked: first_keys([1, 100, 101]) }
    };
    for record in [page(&mesh.authority, [1, 100]), page(&Authority::from_seed([8; 32]), [100, 101])] {
        (1..=3).for_each(|node| mesh.rogue().voice.say(NodeId(node), &record));
        mesh.run_for(5);
    }
    assert_eq!([1, 2, 3].map(|node| revoked(&mut mesh, node)), [vec![100], vec![], vec![]]);
}

#[test]
fn another_fleets_list_is_refused() {
    let mut mesh = Mesh::new(&[Post], &[]);
    let list = Authority::from_seed([8; 32]).list(Revocations { ended: first_keys([ROGUE]), ..Revocations::default() });
    assert!(matches!(mesh.call(1, Request::PublishList(list)), Reply::Refused(Refusal::ForeignDecree)));
    assert!(revoked(&mut mesh, 1).is_empty());
}
