//! Large bundles on links that are slow, or keep being cut.

use embermesh_bundle::Class;
use embermesh_gateway::Settings;
use embermesh_gateway::agent::Transferred;
use embermesh_gateway::bp::Bundle;
use embermesh_gateway::tcpcl::message::Message;

use crate::bpsec::{A256GCM, HS256, OTHER_HS256};
use crate::rig::*;
use crate::sessions::{Peer, start_plain};

const SEALED: &str = "confidentiality_key = 'key.jwk'";
const SIGNED: &str = "integrity_key = 'key.jwk'";

fn keyed(first_peer: &str, second_peer: &str, key: &str) -> Settings {
    load(&settings_text("", first_peer, second_peer), &[("key.jwk", key)]).unwrap()
}

fn export_file(rig: &mut Rig, len: usize) {
    rig.export(&delivery(Class::Bulk, 0, len), 0, payload(len)).unwrap();
}

#[test]
fn an_encrypted_file_goes_on_from_what_was_acknowledged_through_cuts_and_crashes() {
    let (mut near, mut far) = (Rig::with(keyed(SEALED, "", A256GCM)), Rig::with(keyed("", SEALED, A256GCM)));
    export_file(&mut near, 50_000);
    let mut count = 0;
    while let Some(unanswered) = near.offer(0, 5000, Transferred::Interrupted) {
        far.receive(1, &unanswered).unwrap();
        near.wait(100 * SECOND);
        near.lose_power();
        let again = near.offer(0, 5000, Transferred::Acknowledged).unwrap();
        assert_eq!((again.primary, again.payload), (unanswered.primary, unanswered.payload));
        count += 1;
        assert!(count <= 11);
    }
    assert_eq!(far.sent_to(0)[0].payload.data, payload(50_000));
}

#[test]
fn the_offsets_of_fragments_do_not_move_with_the_age() {
    let spans = |age| {
        let mut file = bundle("ipn:100.1", "ipn:200.4", 1, &payload(9000));
        file.set_age(age);
        let fragments = file.encode_fragments(2000).unwrap();
        fragments.iter().map(|it| Bundle::decode(it).unwrap().span().unwrap()).collect::<Vec<_>>()
    };
    assert_eq!(spans(std::time::Duration::ZERO), spans(HOUR / 2));
}

#[test]
fn a_file_under_a_wrong_key_arrives_once_either_end_is_mended() {
    let other_seal = A256GCM.replace("cXdl", "AAAA");
    for (setting, right, wrong) in [(SEALED, A256GCM, other_seal.as_str()), (SIGNED, HS256, OTHER_HS256)] {
        for mends_near in [true, false] {
            let (near_key, far_key) = if mends_near { (wrong, right) } else { (right, wrong) };
            let (mut near, mut far) = (Rig::with(keyed(setting, "", near_key)), Rig::with(keyed("", setting, far_key)));
            export_file(&mut near, 9000);
            assert_eq!(carry(&mut near, &mut far), 1);
            near.restart_with(keyed(setting, "", right));
            far.restart_with(keyed("", setting, right));
            assert_eq!(carry(&mut near, &mut far), 0);
            assert_eq!(far.sent_to(0)[0].payload.data, payload(9000));
        }
    }
}

/// Returns how many transfers were refused.
fn carry(near: &mut Rig, far: &mut Rig) -> usize {
    let mut refused = 0;
    while let Some(next) = near.offer(0, 2000, Transferred::Interrupted) {
        let is_taken = far.receive(1, &next).is_ok();
        near.offer(0, 2000, if is_taken { Transferred::Acknowledged } else { Transferred::NotAcceptable });
        refused += usize::from(!is_taken);
    }
    far.wait(SECOND);
    refused
}

#[test]
fn a_bundle_that_fits_into_no_contact_is_cut_until_it_does() {
    const CONTACT_BYTES: usize = 10_000;
    for custody in ["", "custody = true"] {
        let mut rig = Rig::new("", custody, "");
        export_file(&mut rig, 300_000);
        let mut arrived = Vec::new();
        for _ in 0..200 {
            rig.wait(SECOND / 10);
            let Some(next) = rig.agent.next_for_peer(0, usize::MAX) else { continue };
            let len = next.bytes.len();
            arrived.extend((len <= CONTACT_BYTES).then(|| Bundle::decode(&next.bytes).unwrap()));
            let how = if len <= CONTACT_BYTES { Transferred::Acknowledged } else { Transferred::CutShort { len } };
            rig.agent.transferred(0, next.ticket, how);
        }
        assert!(joined(arrived) == payload(300_000));
    }
}

#[test]
fn cuts_never_split_a_bundle_that_a_peer_which_joins_no_fragments_could_take() {
    let mut rig = Rig::new("", "", "");
    export_file(&mut rig, 40_000);
    for _ in 0..10 {
        rig.offer(0, 64_000, Transferred::CutShort { len: 40_100 }).unwrap();
    }
    rig.export(&delivery(Class::Reading, 0, 20_000), 0, payload(20_000)).unwrap();
    let lens: Vec<_> = rig.sent_within(0, 64_000).iter().map(|it| it.payload.data.len()).collect();
    assert_eq!(lens, [20_000, 40_000]);
}

#[test]
fn a_transfer_that_is_never_cut_does_not_give_way() {
    let mut rig = Rig::new("", "", "");
    export_file(&mut rig, 63_990);
    rig.wait(SECOND);
    let whole = rig.agent.next_for_peer(0, usize::MAX).unwrap();
    assert!(whole.bytes.len() > 64_000 && !whole.may_be_cut);
}

#[test]
fn a_transfer_does_not_give_way_again_if_the_spool_has_no_room_to_cut_it() {
    let mut rig = Rig::new("max_bundle_bytes = 20000\nspool_bytes = 1000000", "custody = true", "");
    export_file(&mut rig, 600_000);
    rig.offer(0, usize::MAX, Transferred::InTheWay { len: 600_000 }).unwrap();
    let again = rig.agent.next_for_peer(0, usize::MAX).unwrap();
    assert!(again.bytes.len() > 600_000 && !again.may_be_cut);
}

#[test]
fn custody_of_a_bundle_in_fragments_moves_once_all_of_them_have_come() {
    let mut near = Rig::new("", "custody = true", "");
    let text = settings_text("", "", "one_disk = true").replace("ipn:200.0", "ipn:9.0");
    let mut far = Rig::at(embermesh_bundle::NodeId(8), load(&text, &[]).unwrap());
    export_file(&mut near, 9000);
    let fragments = near.sent_within(0, 2000);
    fragments[1..].iter().for_each(|fragment| far.receive(1, fragment).unwrap());
    assert_eq!(far.sent_to(1), []);
    near.wait(60 * SECOND);
    carry(&mut near, &mut far);
    far.sent_to(1).iter().for_each(|signal| near.receive(0, signal).unwrap());
    near.wait(60 * SECOND);
    assert_eq!(near.sent_to(0), []);
    assert_eq!(far.sent_to(0)[0].payload.data, payload(9000));
}

#[test]
fn by_default_fragments_under_custody_are_sent_once_and_signalled_for_when_the_next_peer_has_them() {
    let mut near = Rig::new("", "custody = true", "");
    let text = settings_text("", "", "").replace("ipn:200.0", "ipn:9.0");
    let mut far = Rig::at(embermesh_bundle::NodeId(8), load(&text, &[]).unwrap());
    export_file(&mut near, 9000);
    for fragment in near.sent_within(0, 2000) {
        let taken = far.agent.receive(embermesh_gateway::agent::Sender::Peer(1), &fragment.encode()).unwrap();
        far.wait(std::time::Duration::ZERO);
        assert_eq!(far.agent.may_acknowledge(taken), Some(true));
    }
    assert_eq!(far.sent_to(1), []);
    assert_eq!(far.sent_to(0)[0].payload.data, payload(9000));
    far.sent_to(1).iter().for_each(|signal| near.receive(0, signal).unwrap());
    near.wait(60 * SECOND);
    assert_eq!(near.sent_to(0), []);
}

#[test]
fn an_alert_passes_between_the_fragments_of_a_file() {
    let mut rig = Rig::new("", "", "");
    export_file(&mut rig, 9000);
    rig.offer(0, 2000, Transferred::Acknowledged);
    rig.export(&delivery(Class::Alert, 0, 4), 0, b"fire".to_vec()).unwrap();
    let sent = rig.sent_within(0, 2000);
    assert_eq!((&sent[0].payload.data[..], sent.len()), (&b"fire"[..], 6));
}

#[tokio::test]
async fn a_transfer_that_holds_up_an_alert_is_ended_and_goes_on_in_fragments() {
    let address = start_plain("").await;
    let mut sender = Peer::join(address, "ipn:100.0").await;
    sender.hand_over(&bundle("ipn:100.1", "ipn:200.4", 1, &payload(300_000))).await;
    // As if the link were slow, nothing is acknowledged.
    let mut slow = Peer::join(address, "ipn:200.0").await;
    slow.next().await;
    sender.hand_over(&bundle("ipn:100.1", "ipn:200.2", 2, b"fire")).await;
    while let Some(Message::Segment(_)) = slow.next().await {}

    let mut receiver = Peer::join(address, "ipn:200.0").await;
    assert_eq!(receiver.collect().await.payload.data, b"fire");
    assert!(receiver.collect().await.primary.flags.is_fragment);
}

#[tokio::test]
async fn no_file_goes_between_tasks_that_wait_for_one_another() {
    let address = start_plain("").await;
    let mut sender = Peer::join(address, "ipn:100.0").await;
    for (number, to, len) in [(1, "ipn:200.4", 100_000), (2, "ipn:200.1", 1), (3, "ipn:200.1", 1), (4, "ipn:200.1", 1)]
    {
        sender.hand_over(&bundle("ipn:100.1", to, number, &payload(len))).await;
    }
    let mut receiver = Peer::join(address, "ipn:200.0").await;
    for number in [2, 3, 4, 1] {
        assert_eq!(receiver.collect().await.primary.id.timestamp.sequence_number(), number);
    }
}
