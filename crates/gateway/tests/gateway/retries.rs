//! Peers' tasks whose first try went unanswered by the node.

use embermesh_bundle::{Class, MessageId};
use embermesh_gateway::agent::{Batch, Sender, Taken};

use crate::rig::*;

fn id(seq: u64) -> MessageId {
    message_id(NODE.0, 41, Class::Task, seq)
}

fn offer(rig: &mut Rig, source: &str, name: &[u8], lifetime_s: u32) -> Taken {
    let mut task = bundle(source, "ipn:41.1", name[1].into(), name);
    task.primary.readdress(eid("ipn:41.1"), lifetime_s * SECOND);
    rig.agent.receive(Sender::Peer(0), &task.encode()).unwrap()
}

/// The next batch. What has no booking gets one from `seq` on.
fn book(rig: &mut Rig, seq: u64) -> Batch {
    rig.wait(SECOND);
    let batch = rig.agent.next_for_mesh();
    let batch = rig.agent.booked(batch, (seq..).map(|seq| Ok(booking_of(id(seq)))));
    rig.wait(SECOND);
    batch
}

#[test]
fn retries_go_in_the_order_of_their_bookings_and_before_new_tasks() {
    let mut rig = Rig::new("", r#"classes = ["task"]"#, "");
    for (source, name, lifetime_s) in [("ipn:101.1", b"a1", 15), ("ipn:101.1", b"a2", 3600), ("ipn:102.1", b"b1", 3600)]
    {
        offer(&mut rig, source, name, lifetime_s);
    }
    for (seq, names) in [(0, [b"a1", b"b1"]), (2, [b"b1", b"a2"]), (3, [b"b1", b"a2"])] {
        let batch = book(&mut rig, seq);
        assert_eq!(batch.iter().map(|(_, it)| &it.body[..]).collect::<Vec<_>>(), names);
        rig.agent.unanswered(batch.iter().map(|&(ticket, _)| ticket));
        rig.wait(20 * SECOND);
    }
}
