//! Whatever bug breaks a chain of holders, a query finds the break.

use std::sync::Arc;

use embermesh_bundle::Class::{Reading, Task};
use embermesh_bundle::NodeId;
use embermesh_bundle::Role::{Post, Sensor, Truck};
use embermesh_vault::Vault;
use embermesh_wire::{SharedNotice, Tally};

use super::mesh::Mesh;
use crate::flow::{Flow, Proof};
use crate::io::LinkCall;

/// A reading goes from sensor 4 through sensor 3 to truck 2, where `damage` is done before the post appears.
#[track_caller]
fn is_mended(damage: impl FnOnce(&mut Flow, &mut Vault)) {
    let mut mesh = Mesh::new(&[Post, Truck, Sensor, Sensor], &[(2, 3), (3, 4)]);
    mesh.run_for(30);
    let id = mesh.send(4, 1, Reading, b"fire");
    mesh.run_for(30);
    let truck = mesh.core(2).common_mut();
    damage(truck.flows.get_mut(&id.flow).unwrap(), &mut truck.vault);
    mesh.connect(1, 2);
    mesh.run_for(5);
    assert!(mesh.bodies(1).is_empty(), "the chain was not broken, so this tests nothing");
    mesh.run_for(15);
    assert_eq!(mesh.bodies(1), ["fire"]);
}

#[test]
fn one_whose_last_holder_has_lost_the_piece() {
    is_mended(|flow, vault| flow.discard(&flow.held().clone(), Proof::Unusable, vault));
}

#[test]
fn one_whose_last_two_holders_wait_for_each_other() {
    is_mended(|flow, _| flow.open_exchange(NodeId(3), 0).answers_for = flow.held().clone());
}

/// An answer to a source speaks only of the pieces that were asked about.
#[test]
fn a_mirror_hears_each_of_two_answers_that_its_source_takes_in_at_once() {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor], &[(2, 3)]);
    let ids = [b"one", b"two"].map(|body| mesh.send(2, 1, Reading, body));
    mesh.run_for(30);
    assert!(ids.iter().all(|&id| mesh.owes(3, id)));
    for id in ids {
        let tally = Tally { delivered: (id.seq..id.seq + 1).into(), ..Tally::default() };
        let notice = mesh.core(1).common_mut().keyring.sign_notice(id.flow, tally, 0);
        mesh.core(2).hear_outcomes(NodeId(1), SharedNotice(Arc::new(notice)));
    }
    mesh.run_for(30);
    assert_eq!((mesh.core(2).holdings(), mesh.core(3).holdings()), (vec![], vec![]));
}

/// Sensor 3's only way to the post is through sensor 2, the source, which also asks for itself.
#[test]
fn a_holder_behind_the_source_hears_that_a_reading_is_unread() {
    for delay_s in [3, 25] {
        let mut mesh = Mesh::new(&[Post, Sensor, Sensor], &[(2, 3)]);
        mesh.set_application_stuck(1, true);
        let id = mesh.send(2, 1, Reading, b"fire");
        mesh.run_for(30);
        mesh.cut(2, 3);
        mesh.connect(1, 2);
        mesh.run_for(60 + delay_s);
        mesh.connect(2, 3);
        for _ in 0..20 {
            mesh.run_for(30);
            assert!(mesh.owes(3, id) && mesh.suspects(3).is_empty(), "after a delay of {delay_s} s");
        }
    }
}

/// A notice for any post does not say which of them signed it.
#[test]
fn a_receipt_that_comes_by_another_way_is_not_sent_back_to_the_post() {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor], &[(1, 2), (2, 3)]);
    mesh.run_for(10);
    mesh.set_application_stuck(1, true);
    let id = mesh.send(3, NodeId::ANY_POST.0, Reading, b"41");
    mesh.run_for(5);
    let tally = Tally { delivered: (id.seq..id.seq + 1).into(), ..Tally::default() };
    let notice = SharedNotice(Arc::new(mesh.core(1).common_mut().keyring.sign_notice(id.flow, tally, 0)));
    let relay = mesh.core(2);
    assert!(relay.common().flows[&id.flow].exchange(NodeId(1)).unwrap().succeeds.contains(id.seq));
    relay.relaying().herald().hear_notice(NodeId(3), notice, None);
    assert!(relay.common().flows[&id.flow].held().is_empty());
    assert!(!relay.common().link_calls.iter().any(|call| matches!(call, LinkCall::Wake(NodeId(1), _))));
}

#[test]
fn a_relay_keeps_nothing_for_a_link_that_passes_only_short_frames() {
    for (from, to, class, failing) in [(1, 3, Task, (2, 3)), (1, 3, Task, (1, 2)), (3, 1, Reading, (2, 1))] {
        let mut mesh = Mesh::new(&[Post, Sensor, Sensor, Sensor, Sensor], &[(1, 2), (2, 3), (1, 4), (4, 5), (5, 3)]);
        mesh.run_for(15);
        mesh.send(from, to, class, b"first");
        mesh.run_for(5);
        mesh.longest_bytes.extend([(failing, 80), ((failing.1, failing.0), 80)]);
        let body = |second: u8| blake3::hash(&[second]).to_hex();
        for second in 0..60 {
            mesh.send(from, to, class, body(second).as_bytes());
            mesh.run_for(1);
            let is_in_time = second < 29 || mesh.bodies(to).contains(&body(second - 29).as_str());
            assert!(is_in_time, "a {class:?} is late after {second} s beside {failing:?}");
        }
    }
}
