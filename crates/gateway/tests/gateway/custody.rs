use std::time::Duration;

use embermesh_bundle::Class;
use embermesh_gateway::agent::Rejection;
use embermesh_gateway::bp::Bundle;
use embermesh_gateway::bp::custody::{CUSTODY_BLOCK, Claim, Counter, Signal};

use crate::rig::*;

const RETRY: Duration = Duration::from_secs(60);

pub fn claimed(to: &str, number: u64, len: usize) -> Bundle {
    let mut bundle = bundle("ipn:100.1", to, number, &payload(len));
    bundle.set(CUSTODY_BLOCK, &Claim { number, sequence_id: 1, custodian: eid("ipn:100.0") });
    bundle
}

pub fn answer(sent: &Bundle, accepted: bool) -> Bundle {
    let claim = Claim::of(sent).unwrap().unwrap();
    let mut signal = Signal::default();
    signal.add(Counter::Id(claim.sequence_id), claim.number, accepted);
    let mut bundle = bundle("ipn:100.0", &claim.custodian.to_string(), claim.number, &signal.encode());
    bundle.primary.flags.is_admin_record = true;
    bundle
}

#[test]
fn one_signal_answers_many_claims_in_the_layout_of_the_standard() {
    let mut rig = Rig::new("", "one_disk = true", "");
    for number in [5, 6, 7, 10] {
        rig.receive(0, &claimed("ipn:200.1", number, 1)).unwrap();
    }
    rig.receive(0, &claimed("ipn:999.1", 8, 1)).unwrap_err();
    rig.agent.handle_timeout();
    assert!(rig.agent.next_for_peer(0, usize::MAX).is_none(), "custody is not accepted before the sync");
    let [signal] = &rig.sent_to(0)[..] else { panic!("one signal") };
    assert!(signal.primary.flags.is_admin_record && signal.primary.destination == eid("ipn:100.0"));
    // [13, {1: [[1, 5, [3, 2, 1]]], -1: [[1, 8, 1]]}]
    assert_eq!(signal.payload.data, [0x82, 13, 0xa2, 1, 0x81, 0x83, 1, 5, 0x83, 3, 2, 1, 0x20, 0x81, 0x83, 1, 8, 1]);
    assert!(rig.sent_to(1).iter().all(|sent| sent.block(CUSTODY_BLOCK).is_none()), "the next peer has no custody");
}

#[test]
fn a_task_keeps_its_place_in_line_until_the_peer_has_custody() {
    let mut rig = Rig::new("", "custody = true", "");
    for (seq, body) in [(0, b"open"), (1, b"shut")] {
        rig.export(&delivery(Class::Task, seq, 4), 0, body.to_vec()).unwrap();
    }
    for (body, is_accepted) in [(b"open", false), (b"open", true), (b"shut", true)] {
        let [sent] = &rig.sent_to(0)[..] else { panic!("one task at a time") };
        assert_eq!(sent.payload.data, body);
        rig.receive(0, &answer(sent, is_accepted)).unwrap();
        rig.wait(if is_accepted { Duration::ZERO } else { RETRY });
    }
}

#[test]
fn a_copy_is_accepted_again_and_then_discarded() {
    let mut rig = Rig::new("", "", "");
    for expected in [1, 0] {
        rig.receive(0, &claimed("ipn:41.3", 5, 1)).unwrap();
        assert_eq!(rig.sent_to_mesh().len(), expected);
        let signal = Signal::decode(&rig.sent_to(0)[0].payload.data).unwrap().unwrap();
        assert!(signal.accepted[&Counter::Id(1)].contains(5));
    }
}

#[test]
fn a_full_spool_refuses_custody_explicitly() {
    let mut rig = Rig::new("max_bundle_bytes = 20000\nspool_bytes = 1000000", "one_disk = true", "");
    let refused =
        (0..).find(|&number| rig.receive(0, &claimed("ipn:200.1", number, 10_000)) == Err(Rejection::Full)).unwrap();
    let signal = Signal::decode(&rig.sent_to(0)[0].payload.data).unwrap().unwrap();
    assert_eq!(signal.accepted[&Counter::Id(1)], (0..refused).into());
    assert_eq!(signal.refused[&Counter::Id(1)], (refused..refused + 1).into());
}

#[test]
fn only_the_peers_own_acceptance_of_this_starts_claim_releases_custody() {
    let mut rig = Rig::new("", "custody = true", "");
    rig.export(&delivery(Class::Reading, 0, 1), 0, vec![1]).unwrap();
    let before_the_crash = rig.sent_to(0).remove(0);
    assert!(before_the_crash.primary.flags.do_not_fragment);
    assert_eq!(rig.sent_to(0), [], "it waits for the signal");
    rig.lose_power();
    let offered = rig.sent_to(0).remove(0);
    for (peer, signal) in
        [(0, answer(&before_the_crash, true)), (0, answer(&offered, false)), (1, answer(&offered, true))]
    {
        rig.receive(peer, &signal).unwrap();
        rig.wait(RETRY);
        assert_eq!(Claim::of(&rig.sent_to(0)[0]), Claim::of(&offered));
    }
    rig.receive(0, &answer(&offered, true)).unwrap();
    rig.wait(RETRY);
    rig.lose_power();
    assert_eq!(rig.sent_to(0), []);
}

#[test]
fn a_bundle_that_forbids_fragments_waits_for_a_peer_that_can_take_it_whole() {
    let mut rig = Rig::new("", "", "custody = true");
    let mut whole = claimed("ipn:200.1", 1, 5000);
    whole.primary.flags.do_not_fragment = true;
    rig.receive(0, &whole).unwrap();
    assert_eq!(rig.sent_within(1, 2000), []);
    rig.wait(10 * RETRY);
    assert_eq!(Claim::of(&rig.sent_within(1, 6000)[0]).unwrap().unwrap().custodian, eid("ipn:9.0"));
}
