//! Exports that leave node 9 by way of the gateway on node 20.

use std::time::Duration;

use embermesh_api::{Booking, Delivery, Outcome, Refusal, Report, Submission};
use embermesh_bundle::{Class, MessageId, NodeId};
use embermesh_gateway::agent::Transferred;
use embermesh_gateway::bp::{Bundle, DTN_EPOCH_UNIX_MS};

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
    near.export(&delivery(class, 0, 4), 0, b"fire".to_vec()).unwrap();
    submit(near).unwrap()
}

fn carry(sent: &Submission, age: Duration, to: &mut Rig) -> MessageId {
    to.carry(&sent.body, age, sent.envelope.lifetime)
}

fn report(rig: &mut Rig, outcome: Outcome) {
    rig.agent.handle_report(&Report::new(booking().id(), outcome));
}

#[test]
fn an_export_outlasts_any_wait_within_its_lifetime_on_the_way_to_a_second_gateway_and_there() {
    for (on_the_way, there, off) in [(0, 100, 0), (100, 0, 0), (500, 219, 0), (1, 1, 100)] {
        let (sent, mut far) = (exported(&mut near(), Class::Alert), far("", ""));
        far.wait(on_the_way * HOUR);
        let message = carry(&sent, on_the_way * HOUR, &mut far);
        (0..there).for_each(|_| far.wait(HOUR));
        far.stay_off(off * HOUR);
        assert_eq!(far.acknowledged(), []);
        let [bundle] = &far.sent_to(0)[..] else { panic!("lost after {on_the_way} and {there} hours") };
        assert_eq!((&bundle.primary.destination, &bundle.payload.data[..]), (&eid("ipn:300.8"), &b"fire"[..]));
        assert!(bundle.added_age().is_some());
        assert!(bundle.unmeasured_age().is_some(), "the gateway has restarted");
        assert_eq!(bundle.extensions.len(), 5, "it has more than its ages, its hops and its previous node");
        assert!(bundle.primary.lifetime >= bundle.age().unwrap() + 12 * HOUR);
        let created_ms = bundle.primary.id.timestamp.creation_time().unwrap().millisecs() as i64 + DTN_EPOCH_UNIX_MS;
        assert!(created_ms + bundle.primary.lifetime.as_millis() as i64 > far.now.wall_ms, "it is over by its date");
        let repeat = carry(&sent, on_the_way * HOUR, &mut far);
        assert_eq!((far.sent_to(0), far.acknowledged()), (vec![], vec![message, repeat]));
    }
}

#[test]
fn an_export_stays_until_the_second_gateway_has_passed_it_on() {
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
        assert_eq!(near.acknowledged(), []);
        report(&mut near, Outcome::Delivered);
        assert_eq!(near.acknowledged(), [delivery(Class::Reading, 0, 4).id]);
        near.wait(100 * HOUR);
        assert!(submit(&mut near).is_none());
    }
}

#[test]
fn a_receipt_that_comes_before_the_node_shows_the_message_again_still_counts() {
    let mut near = near();
    exported(&mut near, Class::Task);
    near.lose_power_unseen();
    report(&mut near, Outcome::Delivered);
    near.wait(SECOND);
    near.lose_power();
    assert!(submit(&mut near).is_none());
    assert_eq!(near.acknowledged(), [delivery(Class::Task, 0, 4).id]);
}

#[test]
fn the_second_gateway_disclaims_a_task_that_ends_there_unless_its_peer_may_have_it() {
    for may_have_left in [false, true] {
        let (mut near, mut far) = (near(), far("", ""));
        let message = carry(&exported(&mut near, Class::Task), SECOND, &mut far);
        may_have_left.then(|| far.offer(0, usize::MAX, Transferred::Interrupted).unwrap());
        far.wait(HOUR);
        assert_eq!((far.sent_to(0), far.acknowledged(), far.disclaims(message)), (vec![], vec![], !may_have_left));
    }
}

#[test]
fn an_export_that_came_in_two_messages_is_acknowledged_in_neither_until_it_has_left() {
    let (sent, mut far) = (exported(&mut near(), Class::Alert), far("", ""));
    let messages = [(); 2].map(|()| carry(&sent, SECOND, &mut far));
    assert_eq!((far.acknowledged(), far.sent_to(0).len(), far.acknowledged()), (vec![], 1, messages.to_vec()));
}

/// Release 0.4.0 gave the message 30 days, whatever the bundle had left, and counted on the second gateway to renew it.
#[test]
fn an_export_waits_at_the_second_gateway_for_as_long_as_its_message_lives() {
    let (mut near, mut far) = (near(), far("", ""));
    near.export(&Delivery { lifetime: HOUR, ..delivery(Class::Reading, 0, 4) }, 0, b"fire".to_vec()).unwrap();
    far.carry(&submit(&mut near).unwrap().body, 100 * HOUR, 720 * HOUR);
    far.wait(600 * HOUR);
    let sent = &far.sent_to(0)[0];
    assert!(sent.primary.lifetime >= sent.age().unwrap() + 24 * HOUR);
}

#[test]
fn a_task_that_was_booked_long_before_its_node_took_it_does_not_run_late() {
    let (mut near, mut far) = (near(), far("", ""));
    near.export(&delivery(Class::Task, 0, 4), 0, b"land".to_vec()).unwrap();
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
fn a_full_node_is_offered_the_next_export_as_soon_as_a_receipt_has_made_room() {
    let mut near = near();
    exported(&mut near, Class::Reading);
    near.export(&delivery(Class::Reading, 1, 4), 0, b"wind".to_vec()).unwrap();
    near.wait(Duration::ZERO);
    let batch = near.agent.next_for_mesh();
    near.agent.booked(batch, [Err(Refusal::StoreFull)]);
    assert!(near.agent.next_for_mesh().is_empty());
    report(&mut near, Outcome::Delivered);
    near.wait(Duration::ZERO);
    assert_eq!(near.agent.next_for_mesh().len(), 1);
}

#[test]
fn a_peer_cannot_pass_its_bundle_off_as_an_export() {
    let (marked, mut near, mut far) = (exported(&mut near(), Class::Reading), near(), far("", ""));
    let mut forged = Bundle::decode(&marked.body).unwrap();
    forged.primary.readdress(eid("ipn:300.7"), forged.age().unwrap() + 24 * HOUR);
    near.receive(0, &forged).unwrap();
    far.carry(&near.sent_to_mesh()[0].1.body, SECOND, 720 * HOUR);
    far.wait(25 * HOUR);
    assert!(far.sent_to(0).is_empty());
}

#[test]
fn a_file_that_the_second_gateway_must_join_is_acknowledged_only_once_its_peer_has_custody() {
    let (mut near, mut far) = (near(), far("", "custody = true"));
    let messages = [(0, b"fire"), (4, b"line")].map(|(offset, part)| {
        near.export(&delivery(Class::Bulk, 0, 8), offset, part.to_vec()).unwrap();
        let message = carry(&submit(&mut near).unwrap(), SECOND, &mut far);
        far.stay_off(100 * HOUR);
        message
    });
    far.wait(500 * HOUR);
    let sent: Vec<Bundle> = far.sent_to(0);
    assert_eq!((&sent[0].payload.data[..], far.acknowledged()), (&b"fireline"[..], vec![]));
    far.receive(0, &crate::custody::answer(&sent[0], true)).unwrap();
    assert_eq!(far.acknowledged(), messages);
}

#[test]
fn a_gateway_whose_share_is_full_of_its_own_exports_takes_anothers() {
    let mut far = far("spool_bytes = 1048576\nmax_bundle_bytes = 65536", "");
    (0..).find(|&seq| far.export(&delivery(Class::Reading, seq, 1000), 0, payload(1000)).is_err());
    let mut near = near();
    near.export(&delivery(Class::Reading, 1_000_000, 4), 0, b"wind".to_vec()).unwrap();
    carry(&submit(&mut near).unwrap(), SECOND, &mut far);
    assert_eq!(far.sent_to(0).len(), 1);
}

#[test]
fn urgent_exports_cross_as_alerts_that_alarm_no_post() {
    for class in [Class::Alert, Class::Task] {
        let sent = exported(&mut behind_a_backlog(), class);
        assert_eq!(sent.envelope.class, Class::Alert, "it waits among the readings");
        let shown = |body: &[u8]| Delivery { body: Some(body.to_vec()), ..delivery(Class::Alert, 0, body.len()) };
        assert!(!shown(&sent.body).is_an_alarm());
        assert!(shown(b"\x9ffire").is_an_alarm() && shown(Delivery::IN_TRANSIT).is_an_alarm());
    }
}

#[test]
fn an_alert_that_a_backlog_has_caught_goes_again_as_an_alert() {
    let mut near = near();
    (1..30).for_each(|seq| near.receive(0, &bundle("ipn:100.1", "ipn:300.2", seq, b"fire")).unwrap());
    near.sent_to_mesh();
    near.export(&delivery(Class::Alert, 0, 4), 0, b"fire".to_vec()).unwrap();
    near.wait(Duration::ZERO);
    let batch = near.agent.next_for_mesh();
    let [(ticket, caught)] = &near.agent.booked(batch, [Ok(booking())])[..] else { panic!("one message") };
    assert_eq!(caught.envelope.class, Class::Reading);
    near.agent.submitted([(*ticket, Ok(booking().id()))]);
    near.wait(60 * SECOND);
    let again = near.agent.next_for_mesh();
    assert!(again.iter().any(|(_, it)| it.envelope.class == Class::Alert && it.envelope.booking.is_none()));
}

fn behind_a_backlog() -> Rig {
    let mut near = near();
    exported(&mut near, Class::Reading);
    near.wait(20 * SECOND);
    near
}

#[test]
fn a_task_crosses_as_an_alert_though_alerts_have_used_their_share() {
    let mut near = behind_a_backlog();
    (0..200).for_each(|seq| near.export(&delivery(Class::Alert, seq, 4), 0, b"fire".to_vec()).unwrap());
    near.export(&delivery(Class::Task, 0, 4), 0, b"land".to_vec()).unwrap();
    let (_, task) = near.sent_to_mesh().pop().unwrap();
    assert_eq!((task.envelope.class, Bundle::decode(&task.body).unwrap().payload.data), (Class::Alert, b"land".into()));
}

#[test]
fn alerts_beyond_the_nodes_limit_cross_as_readings() {
    let mut near = behind_a_backlog();
    (0..200).for_each(|seq| near.export(&delivery(Class::Alert, seq, 4), 0, b"fire".to_vec()).unwrap());
    let sent = near.sent_to_mesh();
    assert_eq!(sent.len(), 200);
    assert!((1..30).contains(&sent.iter().filter(|(id, _)| id.flow.class == Class::Alert).count()));
}

#[test]
fn an_alert_that_must_cross_as_a_reading_holds_up_no_other() {
    let mut near = behind_a_backlog();
    for (seq, len) in [(0, 1950), (1, 4)] {
        near.export(&delivery(Class::Alert, seq, len), 0, payload(len)).unwrap();
    }
    near.wait(SECOND);
    let batch = near.agent.next_for_mesh();
    assert_eq!(near.agent.booked(batch, [Err(Refusal::StoreFull), Ok(booking())]).len(), 1);
}

/// Whether the last of 40 urgent bundles from a peer crosses as an alert within 30 s. Only that passes a backlog.
fn last_of_a_burst_passes_a_backlog(to: &str) -> bool {
    let mut near = behind_a_backlog();
    (1..=40).for_each(|it| near.receive(0, &bundle(&format!("ipn:100.{it}"), to, 1, &[it])).unwrap());
    (0..30).any(|_| {
        near.wait(SECOND);
        let mut alerts = near.sent_to_mesh().into_iter().filter(|(id, _)| id.flow.class == Class::Alert);
        alerts.any(|(_, alert)| Bundle::decode(&alert.body).unwrap().payload.data == [40])
    })
}

#[test]
#[should_panic(expected = "it waits among the readings")]
fn a_peers_alert_beyond_a_burst_passes_a_backlog_once_the_limit_allows() {
    assert!(last_of_a_burst_passes_a_backlog("ipn:300.2"), "it waits among the readings");
}

#[test]
#[should_panic(expected = "it waits among the readings")]
fn a_task_beyond_a_burst_passes_a_backlog_once_the_limit_allows() {
    assert!(last_of_a_burst_passes_a_backlog("ipn:300.1"), "it waits among the readings");
}
