//! Exports that leave node 9 by way of the gateway on node 20.

use std::time::Duration;

use embermesh_bundle::{Class, NodeId};
use embermesh_gateway::agent::{Sender, Transferred};
use embermesh_gateway::bp::{Bundle, DTN_EPOCH_UNIX_MS};
use embermesh_node::api::{Booking, Delivery, Outcome, Refusal, Report, Submission};

use crate::rig::*;

fn near() -> Rig {
    let text = settings_text("", "", "").replace("ipn:100.7", "ipn:300.7").replace("ipn:100.8", "ipn:300.8");
    Rig::with(load(&text, &[]).unwrap())
}

/// Its first peer is 300.
fn far(top: &str, peer: &str) -> Rig {
    let text = settings_text(top, peer, "").replace("node = 20, reaches = [\"ipn:300\"]", "node = 9");
    Rig::at(NodeId(20), load(&text.replace("ipn:100.0", "ipn:300.0").replace("ipn:100.", "ipn:200."), &[]).unwrap())
}

fn booking() -> Booking {
    BOOKING.parse().unwrap()
}

/// Plays a node that books and accepts the one message that is due.
fn submit(rig: &mut Rig) -> Option<Submission> {
    rig.wait(SECOND);
    let batch = rig.agent.next_for_mesh();
    let (ticket, submission) = rig.agent.booked(batch, std::iter::repeat(Ok(booking()))).pop()?;
    rig.agent.submitted([(ticket, Ok(booking().id()))]);
    rig.wait(Duration::ZERO);
    Some(submission)
}

fn exported(near: &mut Rig, class: Class) -> Submission {
    near.agent.export(&delivery(class, 0, 4), 0, b"fire".to_vec()).unwrap();
    submit(near).unwrap()
}

fn carry(sent: &Submission, age: Duration, to: &mut Rig) {
    assert!(age < sent.envelope.lifetime, "it has expired in the mesh");
    let message = Delivery { age, lifetime: sent.envelope.lifetime, ..delivery(sent.envelope.class, 0, 0) };
    assert_eq!(to.agent.receive_from_gateway(&message, &sent.body), Some(true));
    to.wait(Duration::ZERO);
}

fn report(rig: &mut Rig, outcome: Outcome) {
    rig.agent.handle_report(&Report { id: booking().id(), outcome });
}

#[test]
fn an_export_outlasts_any_wait_on_the_way_to_a_second_gateway_and_there() {
    for (on_the_way, there, off) in [(0, 100, 0), (100, 0, 0), (500, 1000, 0), (1, 1, 100)] {
        let (sent, mut far) = (exported(&mut near(), Class::Alert), far("", ""));
        far.wait(on_the_way * HOUR);
        carry(&sent, on_the_way * HOUR, &mut far);
        (0..there).for_each(|_| far.wait(HOUR));
        far.stay_off(off * HOUR);
        let [bundle] = &far.sent_to(0)[..] else { panic!("lost after {on_the_way} and {there} hours") };
        assert_eq!((&bundle.primary.destination, &bundle.payload.data[..]), (&eid("ipn:300.8"), &b"fire"[..]));
        assert_eq!(bundle.extensions.len(), 3, "it has more than its age, its hops and its previous node");
        assert!(bundle.primary.lifetime >= bundle.age().unwrap() + 12 * HOUR);
        let created_ms = bundle.primary.id.timestamp.creation_time().unwrap().millisecs() as i64 + DTN_EPOCH_UNIX_MS;
        assert!(created_ms + bundle.primary.lifetime.as_millis() as i64 > far.now.wall_ms, "it is over by its date");
        carry(&sent, on_the_way * HOUR, &mut far);
        assert!(far.sent_to(0).is_empty());
    }
}

#[test]
fn an_export_stays_until_the_second_gateway_has_it() {
    for outcome in [Outcome::Expired, Outcome::InDoubt] {
        let mut near = near();
        let first = exported(&mut near, Class::Reading);
        assert!(first.envelope.receipt);
        near.wait(100 * HOUR);
        near.lose_power();
        let again = submit(&mut near).expect("it was let go");
        assert!(again.body == first.body, "its booking no longer fits");
        report(&mut near, outcome);
        near.wait(SECOND);
        let [(ticket, afresh)] = &near.agent.next_for_mesh()[..] else { panic!("it was not sent afresh") };
        assert_eq!(afresh.envelope.booking, None);
        near.agent.unanswered([*ticket]);
        submit(&mut near).unwrap();
        report(&mut near, Outcome::Delivered);
        near.wait(100 * HOUR);
        assert!(submit(&mut near).is_none());
    }
}

#[test]
fn the_issuer_hears_of_a_task_that_ends_at_the_second_gateway_unless_its_peer_may_have_it() {
    for may_have_left in [false, true] {
        let (mut near, mut far) = (near(), far("", ""));
        carry(&exported(&mut near, Class::Task), SECOND, &mut far);
        report(&mut near, Outcome::Delivered);
        may_have_left.then(|| far.offer(0, usize::MAX, Transferred::Interrupted).unwrap());
        far.lose_power();
        far.wait(HOUR);
        assert!(far.sent_to(0).is_empty());
        far.sent_to_mesh().iter().for_each(|(_, notice)| carry(notice, 100 * HOUR, &mut near));
        let failed = if may_have_left { vec![] } else { vec![delivery(Class::Task, 0, 4).id] };
        assert_eq!((near.agent.abandoned_tasks(), far.agent.abandoned_tasks()), (failed, vec![]));
    }
}

#[test]
fn a_task_that_was_booked_long_before_its_node_took_it_does_not_run_late() {
    let (mut near, mut far) = (near(), far("", ""));
    near.agent.export(&delivery(Class::Task, 0, 4), 0, b"land".to_vec()).unwrap();
    near.wait(SECOND);
    let batch = near.agent.next_for_mesh();
    let batch = near.agent.booked(batch, [Ok(booking())]);
    near.agent.unanswered([batch[0].0]);
    near.wait(500 * SECOND);
    carry(&submit(&mut near).unwrap(), SECOND, &mut far);
    far.wait(100 * SECOND);
    assert!(far.sent_to(0).is_empty());
}

#[test]
fn a_booked_task_fails_if_its_node_never_had_it() {
    for (is_known, has_lost_its_disk) in [(false, false), (true, false), (false, true)] {
        let mut near = near();
        let task = delivery(Class::Task, 0, 4);
        near.agent.export(&task, 0, b"land".to_vec()).unwrap();
        near.wait(SECOND);
        let batch = near.agent.next_for_mesh();
        near.agent.booked(batch, [Ok(booking())]);
        has_lost_its_disk.then(|| near.agent.handle_nodes_lost_disk());
        near.wait(SECOND);
        near.lose_power();
        near.wait(HOUR);
        near.agent.unconfirmed_tasks().into_iter().for_each(|message| near.agent.handle_trace(message, is_known));
        assert_eq!(near.agent.abandoned_tasks().is_empty(), is_known || has_lost_its_disk);
        // The other gateway may be out of reach for long.
        near.wait(100 * HOUR);
        report(&mut near, Outcome::Expired);
        assert_eq!(near.agent.abandoned_tasks(), [task.id]);
    }
}

#[test]
fn a_peer_cannot_pass_its_bundle_off_as_an_export() {
    let (marked, mut near, mut far) = (exported(&mut near(), Class::Reading), near(), far("", ""));
    near.agent.receive(Sender::Peer(0), &marked.body).unwrap();
    carry(&near.sent_to_mesh()[0].1, SECOND, &mut far);
    far.wait(25 * HOUR);
    assert!(far.sent_to(0).is_empty());
}

#[test]
fn a_file_that_the_second_gateway_must_join_is_adopted_whole() {
    let (mut near, mut far) = (near(), far("", "custody = true"));
    for (offset, part) in [(0, b"fire"), (4, b"line")] {
        near.agent.export(&delivery(Class::Bulk, 0, 8), offset, part.to_vec()).unwrap();
        carry(&submit(&mut near).unwrap(), SECOND, &mut far);
        report(&mut near, Outcome::Delivered);
        far.wait(100 * HOUR);
    }
    far.wait(1000 * HOUR);
    let sent: Vec<Bundle> = far.sent_to(0);
    assert_eq!(sent[0].payload.data, b"fireline");
}

#[test]
fn a_gateway_whose_share_is_full_of_its_own_exports_takes_anothers() {
    let mut far = far("spool_bytes = 1048576\nmax_bundle_bytes = 65536", "");
    (0..).find(|&seq| far.agent.export(&delivery(Class::Reading, seq, 1000), 0, payload(1000)).is_err());
    let mut near = near();
    near.agent.export(&delivery(Class::Reading, 1_000_000, 4), 0, b"wind".to_vec()).unwrap();
    carry(&submit(&mut near).unwrap(), SECOND, &mut far);
    assert_eq!(far.sent_to(0).len(), 1);
}

#[test]
fn urgent_exports_cross_as_alerts_unless_that_would_alarm_a_post() {
    use Class::{Alert, Reading, Task};
    for (class, post, crosses_as) in [(Alert, 1, Alert), (Alert, 20, Reading), (Task, 1, Alert), (Task, 20, Reading)] {
        let mut near = near();
        near.agent.hear_posts(vec![NodeId(post)]);
        assert_eq!(exported(&mut near, class).envelope.class, crosses_as);
    }
}

#[test]
fn an_alert_that_a_backlog_has_caught_goes_again_as_an_alert() {
    let mut near = near();
    assert_eq!(exported(&mut near, Class::Alert).envelope.class, Class::Reading);
    near.agent.hear_posts(vec![]);
    exported(&mut near, Class::Reading);
    near.wait(60 * SECOND);
    let again = near.agent.next_for_mesh();
    assert!(again.iter().any(|(_, it)| it.envelope.class == Class::Alert && it.envelope.booking.is_none()));
}

fn behind_a_backlog() -> Rig {
    let mut near = near();
    near.agent.hear_posts(vec![]);
    exported(&mut near, Class::Reading);
    near.wait(20 * SECOND);
    near
}

#[test]
fn a_task_crosses_as_an_alert_though_alerts_have_used_their_share() {
    let mut near = behind_a_backlog();
    (0..200).for_each(|seq| near.agent.export(&delivery(Class::Alert, seq, 4), 0, b"fire".to_vec()).unwrap());
    near.agent.export(&delivery(Class::Task, 0, 4), 0, b"land".to_vec()).unwrap();
    let (_, task) = near.sent_to_mesh().pop().unwrap();
    assert_eq!((task.envelope.class, Bundle::decode(&task.body).unwrap().payload.data), (Class::Alert, b"land".into()));
}

#[test]
#[should_panic(expected = "it waits among the readings")]
fn an_alert_passes_a_backlog_for_a_gateway_on_a_post() {
    let mut near = behind_a_backlog();
    near.agent.hear_posts(vec![NodeId(20)]);
    assert_ne!(exported(&mut near, Class::Alert).envelope.class, Class::Reading, "it waits among the readings");
}

#[test]
fn alerts_beyond_the_nodes_limit_cross_as_readings() {
    let mut near = behind_a_backlog();
    (0..200).for_each(|seq| near.agent.export(&delivery(Class::Alert, seq, 4), 0, b"fire".to_vec()).unwrap());
    let sent = near.sent_to_mesh();
    assert_eq!(sent.len(), 200);
    assert!((1..30).contains(&sent.iter().filter(|(id, _)| id.flow.class == Class::Alert).count()));
}

#[test]
fn an_alert_that_must_cross_as_a_reading_holds_up_no_other() {
    let mut near = behind_a_backlog();
    for (seq, len) in [(0, 1950), (1, 4)] {
        near.agent.export(&delivery(Class::Alert, seq, len), 0, payload(len)).unwrap();
    }
    near.wait(SECOND);
    let batch = near.agent.next_for_mesh();
    assert_eq!(near.agent.booked(batch, [Err(Refusal::StoreFull), Ok(booking())]).len(), 1);
}
