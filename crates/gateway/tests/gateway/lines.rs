//! A gateway on a truck, which meets a site's gateway and its next peer in turn.

use std::time::Duration;

use embermesh_bundle::NodeId;
use embermesh_gateway::agent::{Rejection, Sender, Transferred};

use crate::rig::*;

/// The site is node 100, and has a task for node 200 with each of the `lifetimes`.
fn site_and_truck(lifetimes: &[Duration]) -> (Rig, Rig) {
    let text = settings_text("", "one_disk = true", "").replace("ipn:100", "ipn:101");
    let mut site = Rig::at(NodeId(100), load(&text, &[]).unwrap());
    for (number, &lifetime) in (1..).zip(lifetimes) {
        let mut task = bundle("ipn:101.1", "ipn:200.1", number, &payload(20_000));
        task.primary.readdress(eid("ipn:200.1"), lifetime);
        site.receive(0, &task).unwrap();
    }
    (site, Rig::new("", "", ""))
}

/// Returns the truck's answers.
fn visit(site: &mut Rig, truck: &mut Rig) -> Vec<Transferred> {
    site.wait(SECOND);
    site.agent.handle_new_session(1);
    let transfer = || {
        let outgoing = site.agent.next_for_peer(1, usize::MAX)?;
        let taken = truck.agent.receive(Sender::Peer(0), &outgoing.bytes);
        truck.wait(Duration::ZERO);
        let how = match taken {
            Ok(taken) if truck.agent.may_acknowledge(taken).unwrap() => Transferred::Acknowledged,
            Ok(taken) if truck.agent.keeps_in_line(taken) => Transferred::KeptInLine,
            Ok(_) | Err(Rejection::Full) => Transferred::RefusedForNow,
            Err(Rejection::Unacceptable(_)) => Transferred::NotAcceptable,
        };
        site.agent.transferred(1, outgoing.ticket, how);
        Some(how)
    };
    std::iter::from_fn(transfer).collect()
}

fn unload(truck: &mut Rig) -> Vec<u64> {
    truck.sent_to(1).iter().map(|task| task.primary.id.timestamp.sequence_number()).collect()
}

#[test]
fn one_trip_carries_all_tasks_in_order_and_the_next_acknowledges_them() {
    let (mut site, mut truck) = site_and_truck(&[HOUR; 5]);
    assert_eq!(visit(&mut site, &mut truck), [Transferred::KeptInLine; 5]);
    truck.lose_power();
    assert_eq!(unload(&mut truck), [1, 2, 3, 4, 5]);
    assert_eq!(visit(&mut site, &mut truck), [Transferred::Acknowledged; 5]);
    assert_eq!((unload(&mut truck), visit(&mut site, &mut truck)), (vec![], vec![]));
}

#[test]
fn a_lost_spool_loses_no_task() {
    let (mut site, mut truck) = site_and_truck(&[HOUR; 3]);
    visit(&mut site, &mut truck);
    truck = Rig::new("", "", "");
    visit(&mut site, &mut truck);
    assert_eq!(unload(&mut truck), [1, 2, 3]);
}

#[test]
fn no_task_passes_one_that_is_damaged_on_the_truck() {
    for (restarts, returns_first) in [(false, false), (true, false), (true, true)] {
        let (mut site, mut truck) = site_and_truck(&[HOUR; 4]);
        visit(&mut site, &mut truck);
        truck.disk.scramble_at(32_000, 16);
        restarts.then(|| truck.lose_power());
        returns_first.then(|| visit(&mut site, &mut truck));
        let mut carried = unload(&mut truck);
        assert!(carried.len() < 4, "nothing was damaged");
        visit(&mut site, &mut truck);
        carried.extend(unload(&mut truck));
        assert_eq!(carried, [1, 2, 3, 4], "{restarts} {returns_first}");
    }
}

#[test]
fn a_task_that_ends_on_the_truck_holds_up_no_other_and_cannot_follow_them() {
    let (mut site, mut truck) = site_and_truck(&[HOUR, 60 * SECOND, HOUR]);
    visit(&mut site, &mut truck);
    truck.wait(61 * SECOND);
    truck.lose_power();
    assert_eq!(unload(&mut truck), [1, 3]);
    assert_eq!(visit(&mut site, &mut truck), [Transferred::Acknowledged, Transferred::NotAcceptable]);
    assert_eq!(unload(&mut truck), [0; 0]);
}

#[test]
fn a_peer_that_only_passes_a_gateways_block_on_gets_a_plain_refusal() {
    let (mut site, mut truck) = site_and_truck(&[HOUR; 2]);
    truck.restart_with(load(&settings_text("", "", "").replace("ipn:100", "ipn:102"), &[]).unwrap());
    assert_eq!(visit(&mut site, &mut truck), [Transferred::RefusedForNow]);
}
