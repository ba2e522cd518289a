//! What the gateway has acknowledged stays until the next hop has it, and is remembered afterwards.

use std::ops::Range;

use embermesh_api::{Booking, Outcome, Refusal, Report};
use embermesh_bundle::Class;
use embermesh_gateway::agent::{Rejection, Sender, Transferred};
use embermesh_gateway::bp::{Bundle, Type};

use crate::rig::*;

const SMALL_SPOOL: &str = "max_bundle_bytes = 20000\nspool_bytes = 1000000";
const EVERY_CLASS: &str = r#"classes = ["task", "alert", "reading", "bulk"]"#;

fn reading(number: u64) -> Bundle {
    bundle("ipn:100.1", "ipn:41.3", number, b"x")
}

fn pass_on_readings(rig: &mut Rig, numbers: Range<u64>) {
    for first in numbers.step_by(100) {
        (first..first + 100).for_each(|number| rig.receive(0, &reading(number)).unwrap());
        assert_eq!(rig.sent_to_mesh().len(), 100);
    }
}

#[test]
fn what_no_message_can_hold_is_refused_on_arrival() {
    let mut rig = Rig::new("", EVERY_CLASS, "");
    for (to, most) in [("ipn:41.2", 2048), ("ipn:41.1", 65_536)] {
        let too_large = bundle("ipn:100.1", to, most as u64, &payload(most + 1));
        rig.receive(0, &too_large).unwrap_err();
        rig.agent.receive(Sender::Peer(0), &too_large.encode_fragments(1000).unwrap()[0]).unwrap_err();
        rig.receive(0, &bundle("ipn:100.1", to, most as u64, &payload(most))).unwrap();
    }
}

#[test]
fn what_the_node_refuses_waits_for_its_settings_to_be_mended() {
    let mut rig = Rig::new("", EVERY_CLASS, "");
    rig.receive(0, &bundle("ipn:100.1", "ipn:41.1", 1, b"first")).unwrap();
    rig.receive(0, &bundle("ipn:100.1", "ipn:41.1", 2, b"second")).unwrap();
    for refusal in
        [Refusal::UnknownNode, Refusal::RevokedNode, Refusal::NotAnIssuer, Refusal::TooLarge { limit_bytes: 1 }]
    {
        rig.wait(60 * SECOND);
        let batch = rig.agent.next_for_mesh();
        rig.agent.submitted(batch.into_iter().map(|(ticket, _)| (ticket, Err(refusal.clone()))));
        assert!(rig.sent_to_mesh().is_empty(), "no task passes the refused one");
    }
    rig.wait(60 * SECOND);
    assert_eq!(rig.bodies_sent_to_mesh(), [&b"first"[..], b"second"]);
}

#[test]
fn an_export_that_the_peer_refuses_holds_up_nothing_and_is_offered_at_the_next_session() {
    let mut rig = Rig::new("", "", "");
    rig.export(&delivery(Class::Alert, 0, 4), 0, b"fire".to_vec()).unwrap();
    rig.export(&delivery(Class::Reading, 0, 4), 0, b"wind".to_vec()).unwrap();
    let refused = rig.offer(0, usize::MAX, Transferred::NotAcceptable).unwrap();
    assert_eq!(rig.sent_to(0).len(), 1);
    rig.agent.handle_new_session(0);
    assert_eq!(rig.sent_to(0), [refused]);
}

#[test]
fn what_another_gateway_sends_waits_for_a_route_and_goes_on_once() {
    let mut rig = Rig::new("", "", "");
    let mut lost = bundle("ipn:300.1", "ipn:777.3", 1, b"x");
    lost.set(Type::PreviousNode, &eid("ipn:20.0"));
    for expected in [1, 0] {
        rig.carry(&lost.encode(), SECOND, HOUR);
        rig.wait(SECOND);
        rig.restart_with(load(&settings_text("", "", "reaches = ['ipn:777']"), &[]).unwrap());
        assert_eq!(rig.sent_to(1).len(), expected);
    }
}

#[test]
fn the_newest_bundles_and_every_live_task_are_remembered_whatever_their_lifetimes() {
    let mut rig = Rig::new("", EVERY_CLASS, "");
    let task = bundle("ipn:100.2", "ipn:41.1", 1, b"land");
    let mut brief = bundle("ipn:100.2", "ipn:41.3", 2, b"brief");
    brief.set_age(HOUR - 20 * SECOND);
    rig.receive(0, &task).unwrap();
    rig.sent_to_mesh();
    pass_on_readings(&mut rig, 0..100_100);
    rig.receive(0, &brief).unwrap();
    rig.sent_to_mesh();
    rig.wait(60 * SECOND);
    rig.lose_power();
    for repeat in [task, brief, reading(200)] {
        rig.receive(0, &repeat).unwrap();
    }
    assert!(rig.sent_to_mesh().is_empty());
}

#[test]
fn a_task_for_another_peer_is_remembered_through_any_number_of_readings() {
    let mut rig = Rig::new(SMALL_SPOOL, "", "");
    for expected in [1, 0] {
        rig.receive(0, &bundle("ipn:100.2", "ipn:200.1", 1, b"land")).unwrap();
        assert_eq!(rig.sent_to(1).len(), expected);
        pass_on_readings(&mut rig, 0..10_000);
    }
}

#[test]
fn memories_never_fill_a_small_spool() {
    let mut rig = Rig::new(SMALL_SPOOL, "", "");
    pass_on_readings(&mut rig, 0..40_000);
    rig.export(&delivery(Class::Reading, 0, 10_000), 0, payload(10_000)).unwrap();
    rig.receive(0, &reading(39_999)).unwrap();
    assert!(rig.sent_to_mesh().is_empty());
}

#[test]
fn a_task_that_could_not_be_remembered_is_refused() {
    let mut rig = Rig::new(SMALL_SPOOL, EVERY_CLASS, "");
    let task = |number| bundle("ipn:100.1", "ipn:41.1", number, b"x");
    let is_refused = |&number: &u64| rig.receive(0, &task(number)).is_err() || rig.sent_to_mesh().is_empty();
    let refused = (0..10_000).find(is_refused).unwrap();
    assert_eq!((rig.receive(0, &task(refused)), rig.receive(0, &task(0))), (Err(Rejection::Full), Ok(())));
    rig.receive(0, &reading(refused + 1)).unwrap();
    assert_eq!(rig.sent_to_mesh().len(), 1);
    rig.wait(HOUR);
    rig.receive(0, &task(refused)).unwrap();
}

#[test]
fn only_a_task_takes_a_key_and_it_waits_while_the_node_has_no_room_for_that() {
    for (to, has_a_key) in [("ipn:41.1", true), ("ipn:41.3", false)] {
        let mut rig = Rig::new("", EVERY_CLASS, "");
        rig.receive(0, &bundle("ipn:100.1", to, 1, b"land")).unwrap();
        rig.wait(SECOND);
        let batch = rig.agent.next_for_mesh();
        let booked = rig.agent.booked(batch, [Ok(BOOKING.parse().unwrap())]);
        assert_eq!(booked[0].1.envelope.key.is_some(), has_a_key);
        rig.agent.submitted([(booked[0].0, Err(Refusal::TooManyKeys))]);
        rig.wait(SECOND);
        let batch = rig.agent.next_for_mesh();
        assert_eq!(rig.agent.booked(batch, [])[0].1.envelope.key, booked[0].1.envelope.key);
    }
}

#[test]
fn a_spool_that_is_over_its_cap_drains_into_the_mesh() {
    let booking: Booking = BOOKING.parse().unwrap();
    let mut rig = Rig::new("", "", "");
    (0..200).for_each(|number| rig.receive(0, &bundle("ipn:100.1", "ipn:41.3", number, &payload(10_000))).unwrap());
    rig.wait(SECOND);
    rig.restart_with(load(&settings_text(SMALL_SPOOL, "", ""), &[]).unwrap());
    let mut submitted = 0;
    for _ in 0..200 {
        let batch = rig.agent.next_for_mesh();
        let booked = rig.agent.booked(batch, std::iter::repeat(Ok(booking)));
        submitted += booked.len();
        rig.agent.submitted(booked.into_iter().map(|(ticket, _)| (ticket, Ok(booking.id()))));
        rig.wait(SECOND);
    }
    assert_eq!(submitted, 200);
}

#[test]
fn nothing_that_has_left_is_forgotten_until_the_node_has_let_it_go() {
    let mut rig = Rig::new(SMALL_SPOOL, "", "");
    let mut sent = 0;
    for seq in 0..3000 {
        rig.export(&delivery(Class::Reading, seq, 1), 0, vec![0]).unwrap();
        sent += rig.sent_to(0).len();
    }
    rig.lose_power();
    assert_eq!((sent + rig.sent_to(0).len(), rig.acknowledged().len()), (3000, 3000));
}

#[test]
fn an_alert_gets_into_a_share_that_is_full() {
    let mut rig = Rig::new(SMALL_SPOOL, "", "");
    rig.export(&delivery(Class::Reading, 1, 300_000), 0, payload(300_000)).unwrap();
    assert_eq!(rig.export(&delivery(Class::Reading, 0, 1), 0, vec![0]), Err(Rejection::Full));
    let taken = (0..1000).take_while(|&seq| rig.export(&delivery(Class::Alert, seq, 1), 0, vec![0]).is_ok());
    assert!((1..20).contains(&taken.count()));
}

#[test]
fn half_joined_bundles_that_fill_a_share_still_finish() {
    let mut rig = Rig::new(SMALL_SPOOL, "", "");
    let cut = |number| bundle("ipn:100.1", "ipn:41.4", number, &payload(19_000)).encode_fragments(2000).unwrap();
    let files: Vec<_> = (0..40).map(cut).collect();
    let mut unsent: Vec<_> = (0..files[0].len()).flat_map(|index| files.iter().map(move |it| &it[index])).collect();
    let mut arrived = 0;
    for _ in 0..files.len() {
        unsent.retain(|fragment| rig.agent.receive(Sender::Peer(0), fragment).is_err());
        arrived += rig.sent_to_mesh().len();
    }
    assert_eq!(arrived, files.len());
}

#[test]
fn a_report_that_comes_before_the_nodes_answer_is_passed_on() {
    let booking: Booking = BOOKING.parse().unwrap();
    let mut rig = Rig::new("status_reports = true", "", "");
    let mut asking = reading(1);
    asking.primary.flags.delivery_report_requested = true;
    rig.receive(0, &asking).unwrap();
    rig.wait(SECOND);
    let batch = rig.agent.next_for_mesh();
    rig.agent.booked(batch, [Ok(booking)]);
    rig.wait(SECOND);
    rig.lose_power();
    rig.agent.handle_report(&Report::new(booking.id(), Outcome::Delivered));
    assert!(status_report(&rig.sent_to(0)[0]).delivered.is_some());
    assert!(rig.sent_to_mesh().is_empty());
}

#[test]
fn the_repeat_of_a_fragment_that_has_expired_or_is_damaged_is_kept() {
    for is_damaged in [false, true] {
        let mut rig = Rig::new("", "", "");
        let whole = bundle("ipn:100.1", "ipn:41.4", 1, &payload(90_000));
        let fragments = whole.encode_fragments(31_000).unwrap();
        let mut fragments: Vec<_> = fragments.iter().map(|it| Bundle::decode(it).unwrap()).collect();
        fragments[0].set_age(if is_damaged { SECOND } else { HOUR - 2 * SECOND });
        fragments[..2].iter().for_each(|fragment| rig.receive(0, fragment).unwrap());
        rig.wait(SECOND);
        is_damaged.then(|| rig.disk.scramble_at(15_000, 16));
        rig.wait(2 * SECOND);
        fragments[0].set_age(SECOND);
        fragments.iter().for_each(|fragment| rig.receive(0, fragment).unwrap());
        assert!(rig.bodies_sent_to_mesh() == [payload(90_000)]);
    }
}

#[test]
#[should_panic(expected = "it ended early")]
fn a_task_that_came_while_every_clock_was_ahead_lives_its_lifetime_once_they_are_mended_in_a_reboot() {
    let mut rig = Rig::new("", "", "");
    let right_ms = rig.now.wall_ms;
    rig.now.wall_ms += 2 * HOUR.as_millis() as i64;
    rig.wait(SECOND);
    rig.agent.hear_clocks([rig.now.wall_ms].into_iter());
    rig.receive(0, &bundle("ipn:100.1", "ipn:200.1", 1, b"land")).unwrap();
    rig.wait(SECOND);
    rig.now.wall_ms = right_ms;
    rig.stay_off(HOUR / 2);
    rig.agent.hear_clocks([rig.now.wall_ms].into_iter());
    assert_eq!(rig.sent_to(1).len(), 1, "it ended early");
}
