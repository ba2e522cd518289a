//! A peer may let go of a bundle only once the node or the next peer has it, unless it is content with one disk.

use embermesh_api::Refusal;
use embermesh_gateway::agent::{Sender, Taken, Transferred};
use embermesh_gateway::bp::Bundle;
use embermesh_gateway::bp::custody::{Counter, Signal};

use crate::custody::claimed;
use crate::rig::*;

fn offer(rig: &mut Rig, bundle: &Bundle) -> Taken {
    let taken = rig.agent.receive(Sender::Peer(0), &bundle.encode()).unwrap();
    rig.wait(SECOND);
    taken
}

#[test]
fn a_bundle_for_the_mesh_is_acknowledged_once_the_node_has_it_even_with_one_disk() {
    for (to, at_once) in [("ipn:41.3", None), ("ipn:300.3", None), ("ipn:300.1", None), ("ipn:200.3", Some(true))] {
        let mut rig = Rig::new("", "one_disk = true", "");
        let taken = offer(&mut rig, &bundle("ipn:100.1", to, 1, b"x"));
        assert_eq!(rig.agent.may_acknowledge(taken), at_once, "{to}");
        rig.sent_to_mesh();
        assert_eq!(rig.agent.may_acknowledge(taken), Some(true), "{to}");
    }
}

#[test]
fn what_the_node_does_not_take_is_refused_for_now_and_still_goes_once_and_in_order() {
    for refusal in [None, Some(Refusal::StoreFull), Some(Refusal::UnknownNode)] {
        let mut rig = Rig::new("", r#"classes = ["task"]"#, "");
        let tasks = [1, 2].map(|number| bundle("ipn:100.1", "ipn:41.1", number, &[number as u8]));
        let taken = tasks.each_ref().map(|task| offer(&mut rig, task));
        let [(ticket, _)] = rig.agent.next_for_mesh()[..] else { panic!("one task at a time") };
        match refusal {
            Some(refusal) => rig.agent.submitted([(ticket, Err(refusal))]),
            None => rig.agent.unanswered([ticket]),
        }
        assert_eq!(taken.map(|it| rig.agent.may_acknowledge(it)), [Some(false); 2]);
        rig.lose_power();
        let repeat = offer(&mut rig, &tasks[1]);
        assert_eq!(rig.agent.may_acknowledge(repeat), None, "only the spool has it");
        assert_eq!(rig.bodies_sent_to_mesh(), [[1], [2]]);
        let repeat = offer(&mut rig, &tasks[0]);
        assert_eq!((rig.agent.may_acknowledge(repeat), rig.sent_to_mesh().len()), (Some(true), 0));
    }
}

#[test]
fn a_node_that_hangs_holds_up_the_peers_answers_for_20_seconds() {
    let mut rig = Rig::new("", "", "");
    let taken = offer(&mut rig, &bundle("ipn:100.1", "ipn:41.3", 1, b"x"));
    assert_eq!(rig.agent.next_for_mesh().len(), 1);
    rig.wait(20 * SECOND);
    assert_eq!(rig.agent.may_acknowledge(taken), Some(false));
}

#[test]
fn the_last_fragment_of_a_bundle_for_the_mesh_waits_for_the_node() {
    let mut rig = Rig::new("", "one_disk = true", "");
    let fragments = bundle("ipn:100.1", "ipn:41.4", 1, &payload(3000)).encode_fragments(2000).unwrap();
    let taken: Vec<_> = fragments.iter().map(|it| offer(&mut rig, &Bundle::decode(it).unwrap())).collect();
    assert_eq!(taken.iter().map(|&it| rig.agent.may_acknowledge(it)).collect::<Vec<_>>(), [Some(true), None]);
}

#[test]
fn a_bundle_that_is_damaged_before_the_node_has_it_is_not_acknowledged() {
    let mut rig = Rig::new("", "", "");
    let file = bundle("ipn:100.1", "ipn:41.4", 1, &payload(30_000));
    let taken = offer(&mut rig, &file);
    rig.disk.scramble_at(15_000, 16);
    assert_eq!((rig.sent_to_mesh().len(), rig.agent.may_acknowledge(taken)), (0, Some(false)));
    let repeat = offer(&mut rig, &file);
    assert_eq!((rig.sent_to_mesh().len(), rig.agent.may_acknowledge(repeat)), (1, Some(true)));
}

#[test]
fn custody_of_a_bundle_for_the_mesh_is_taken_only_once_the_node_has_it() {
    let mut rig = Rig::new("", "", "");
    for _ in 0..2 {
        offer(&mut rig, &claimed("ipn:41.3", 5, 1));
        assert_eq!(rig.sent_to(0), []);
    }
    rig.sent_to_mesh();
    let signal = Signal::decode(&rig.sent_to(0)[0].payload.data).unwrap().unwrap();
    assert!(signal.accepted[&Counter::Id(1)].contains(5));
}

#[test]
fn a_task_that_ends_before_the_node_has_it_is_not_acknowledged() {
    let mut rig = Rig::new("", r#"classes = ["task"]"#, "");
    let taken = offer(&mut rig, &bundle("ipn:100.1", "ipn:41.1", 1, b"land"));
    rig.wait(HOUR);
    assert_eq!((rig.sent_to_mesh().len(), rig.agent.may_acknowledge(taken)), (0, Some(false)));
}

#[test]
fn a_bundle_for_another_peer_is_kept_and_is_acknowledged_once_that_has_it() {
    let (mut rig, wind) = (Rig::new("", "", ""), bundle("ipn:100.1", "ipn:200.3", 1, b"wind"));
    let taken = offer(&mut rig, &wind);
    assert_eq!(rig.agent.may_acknowledge(taken), Some(false), "the other peer is away");
    rig.lose_power();
    rig.agent.handle_new_session(1);
    let taken = offer(&mut rig, &wind);
    assert_eq!(rig.agent.may_acknowledge(taken), None);
    rig.wait(SECOND);
    assert_eq!(rig.agent.may_acknowledge(taken), Some(false), "the other peer is slow");
    assert_eq!(rig.sent_to(1).len(), 1);
    let repeat = offer(&mut rig, &wind);
    assert_eq!((rig.agent.may_acknowledge(repeat), rig.sent_to(1).len()), (Some(true), 0));
}

#[test]
fn custody_of_a_bundle_for_another_peer_is_taken_only_once_that_has_it() {
    let mut rig = Rig::new("", "", "");
    let taken = offer(&mut rig, &claimed("ipn:200.3", 5, 1));
    assert_eq!((rig.agent.may_acknowledge(taken), rig.sent_to(0)), (Some(true), vec![]));
    assert_eq!(rig.sent_to(1).len(), 1);
    let signal = Signal::decode(&rig.sent_to(0)[0].payload.data).unwrap().unwrap();
    assert!(signal.accepted[&Counter::Id(1)].contains(5));
}

/// However many fragments there are, those that were refused must not keep the rest back.
#[test]
fn a_file_passes_between_two_gateways_in_fragments_though_the_second_loses_its_spool() {
    for lost_after in [0, 1, 15, 29] {
        let (mut first, mut second) = (Rig::new("", "one_disk = true", ""), Rig::new("", "", ""));
        let text = settings_text("", "one_disk = true", r#"reaches = ["ipn:41"]"#);
        first.restart_with(load(&text, &[]).unwrap());
        first.receive(0, &bundle("ipn:100.1", "ipn:41.4", 1, &payload(55_000))).unwrap();
        let (mut transfers, mut bodies) = (0, Vec::new());
        for _ in 0..600 {
            first.wait(SECOND);
            let Some(outgoing) = first.agent.next_for_peer(1, 2000) else { continue };
            let taken = offer(&mut second, &Bundle::decode(&outgoing.bytes).unwrap());
            bodies.extend(second.bodies_sent_to_mesh());
            let is_taken = second.agent.may_acknowledge(taken).unwrap();
            let how = if is_taken { Transferred::Acknowledged } else { Transferred::RefusedForNow };
            first.agent.transferred(1, outgoing.ticket, how);
            transfers += 1;
            if transfers == lost_after && bodies.is_empty() {
                second = Rig::new("", "", "");
            }
        }
        assert!(bodies == [payload(55_000)] && transfers < 120, "{lost_after}: {transfers}");
    }
}

/// A gateway of 0.6.0 is such a peer, once a file has more fragments than it sends at a time.
#[test]
#[should_panic(expected = "the bundle is never whole")]
fn a_peer_that_sends_no_fragment_past_a_refused_one_gets_its_bundle_through() {
    let mut rig = Rig::new("", "", "");
    let mut fragments = bundle("ipn:100.1", "ipn:41.4", 1, &payload(3000)).encode_fragments(2000).unwrap();
    let mut bodies = Vec::new();
    for _ in 0..600 {
        let Some(next) = fragments.first() else { break };
        let taken = offer(&mut rig, &Bundle::decode(next).unwrap());
        bodies.extend(rig.bodies_sent_to_mesh());
        if rig.agent.may_acknowledge(taken) == Some(true) {
            fragments.remove(0);
        }
        rig.wait(5 * SECOND);
    }
    assert!(bodies == [payload(3000)], "the bundle is never whole");
}

/// A peer that is not content with one disk refuses every fragment but the last once, however much room it has.
#[test]
fn a_peer_is_given_a_rest_only_when_it_refuses_a_fragment_again() {
    let mut rig = Rig::new("", "one_disk = true", "");
    rig.receive(0, &bundle("ipn:100.1", "ipn:200.4", 1, &payload(55_000))).unwrap();
    let refuse_all = |rig: &mut Rig| {
        let refused = std::iter::from_fn(|| rig.offer(1, 2000, Transferred::RefusedForNow));
        refused.map(|fragment| fragment.payload.data.len()).collect::<Vec<_>>()
    };
    assert_eq!(refuse_all(&mut rig).iter().sum::<usize>(), 55_000);
    rig.wait(10 * SECOND);
    assert_eq!(refuse_all(&mut rig).len(), 1);
}
