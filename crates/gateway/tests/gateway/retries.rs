//! Peers' tasks whose first try went unanswered by the node.

use embermesh_api::{Outcome, Refusal, Report};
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

#[test]
fn an_overtaken_task_is_acknowledged_only_once_it_has_run_or_is_accepted_anew() {
    for (outcome, restarts) in [(Outcome::Delivered, false), (Outcome::Expired, false), (Outcome::Expired, true)] {
        let mut rig = Rig::new("", r#"classes = ["task"]"#, "");
        let taken = offer(&mut rig, "ipn:101.1", b"a1", 3600);
        let ticket = book(&mut rig, 0)[0].0;
        rig.agent.submitted([(ticket, Err(Refusal::Overtaken { id: id(0) }))]);
        assert_eq!(rig.agent.may_acknowledge(taken), Some(false));
        restarts.then(|| rig.lose_power());
        rig.agent.handle_report(&Report::new(id(0), outcome.clone()));
        if outcome == Outcome::Expired {
            assert_ne!(rig.agent.may_acknowledge(taken), Some(true));
            assert_eq!(book(&mut rig, 1)[0].1.envelope.booking, Some(booking_of(id(1))));
            rig.agent.submitted([(ticket, Ok(id(1)))]);
        }
        assert_eq!((rig.agent.may_acknowledge(taken), book(&mut rig, 2).len()), (Some(true), 0));
    }
}

#[test]
fn a_task_that_the_node_accepted_unheard_and_then_cancelled_is_not_sent_again() {
    let mut rig = Rig::new("", r#"classes = ["task"]"#, "");
    let taken = offer(&mut rig, "ipn:101.1", b"a1", 3600);
    book(&mut rig, 0);
    rig.lose_power();
    rig.agent.handle_report(&Report::new(id(0), Outcome::Expired));
    assert_eq!(book(&mut rig, 0).len(), 0, "its key gives the same id");
    assert_eq!((rig.agent.may_acknowledge(taken), book(&mut rig, 1).len()), (Some(true), 0));
}
