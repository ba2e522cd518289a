//! The age and the lifetime with which a peer's bundle enters the mesh.

use std::time::Duration;

use embermesh_api::{Delivery, Envelope, MAX_LIFETIME};
use embermesh_bundle::Class;
use embermesh_gateway::bp::{Bundle, DTN_EPOCH_UNIX_MS};
use hardy_bpv7::dtn_time::DtnTime;

use crate::rig::*;

fn imported_after(held: Duration, rig: &mut Rig, bundle: &Bundle) -> Envelope {
    rig.receive(0, bundle).unwrap();
    rig.wait(held);
    rig.sent_to_mesh().remove(0).1.envelope
}

fn reading(made_at_ms: i64, age: Option<Duration>) -> Bundle {
    let mut reading = bundle("ipn:100.1", "ipn:41.3", 1, b"wind");
    reading.primary.readdress(eid("ipn:41.3"), 2 * MAX_LIFETIME);
    reading.primary.set_creation_time(Some(DtnTime::new((made_at_ms - DTN_EPOCH_UNIX_MS) as u64)));
    reading.extensions.clear();
    age.into_iter().for_each(|age| reading.set_age(age));
    reading
}

#[test]
fn a_bundle_is_as_old_as_its_age_block_says_whatever_its_date() {
    for (by_date_h, by_block_h, expected_h) in
        [(2, Some(2), 2), (72, Some(0), 0), (-72, Some(2), 2), (-72, None, 0), (230_000, Some(2), 2)]
    {
        let mut rig = Rig::new("", "", "");
        let reading = reading(rig.now.wall_ms - by_date_h * 3_600_000, by_block_h.map(|hours| hours * HOUR));
        assert_eq!(imported_after(SECOND, &mut rig, &reading).age, expected_h * HOUR + SECOND, "{by_date_h}");
    }
}

#[test]
fn a_gateway_whose_clock_is_ahead_of_its_neighbours_makes_nothing_old() {
    let mut rig = Rig::new("", "", "");
    let right_ms = rig.now.wall_ms - 7_200_000;
    rig.agent.hear_clocks([right_ms].into_iter());
    assert_eq!(imported_after(SECOND, &mut rig, &reading(right_ms, None)).age, SECOND);
}

#[test]
fn no_age_is_more_than_the_node_takes() {
    let mut rig = Rig::new("", "", "");
    let reading = reading(rig.now.wall_ms, Some(MAX_LIFETIME + HOUR));
    assert_eq!(imported_after(SECOND, &mut rig, &reading).age, MAX_LIFETIME);
}

#[test]
fn what_crosses_to_a_second_gateway_has_its_age_only_in_its_block() {
    let mut old = bundle("ipn:100.1", "ipn:300.3", 1, b"wind");
    old.set_age(HOUR / 2);
    assert_eq!(imported_after(SECOND, &mut Rig::new("", "", ""), &old).age, Duration::ZERO);
}

/// The age in this mesh of an alert that another mesh has exported.
fn age_of_export(age: Duration, source_is_behind: Option<Duration>, is_clock_confirmed: bool) -> Duration {
    let mut other = Rig::new("", "", "");
    other.agent.hear_clocks(is_clock_confirmed.then_some(other.now.wall_ms).into_iter());
    let source_date_s = source_is_behind.map(|by| (other.now.wall_ms / 1000) as u32 - (age + by).as_secs() as u32);
    other.export(&Delivery { age, source_date_s, ..delivery(Class::Alert, 0, 4) }, 0, b"fire".to_vec()).unwrap();
    let mut export = other.sent_to(0).remove(0);
    export.primary.readdress(eid("ipn:1.2"), export.primary.lifetime);
    imported_after(Duration::ZERO, &mut Rig::new("", r#"classes = ["alert"]"#, ""), &export).age
}

#[test]
fn neither_a_century_nor_january_2000_makes_another_gateways_export_old() {
    assert_eq!(age_of_export(2 * HOUR, None, false), 2 * HOUR);
    assert_eq!(age_of_export(2 * HOUR, Some(Duration::ZERO), false), 2 * HOUR);
    assert_eq!(age_of_export(Duration::ZERO, None, true), Duration::ZERO);
}

#[test]
fn every_class_ages_while_the_node_is_slow_to_book_it() {
    for to in ["ipn:41.2", "ipn:41.3", "ipn:41.4"] {
        for (waited, expected) in [(HOUR / 4, Some((HOUR / 4, 3 * HOUR / 4))), (HOUR, None)] {
            let mut rig = Rig::new("", r#"classes = ["alert", "reading", "bulk"]"#, "");
            rig.receive(0, &bundle("ipn:100.1", to, 1, b"fire")).unwrap();
            rig.wait(Duration::ZERO);
            let batch = rig.agent.next_for_mesh();
            rig.wait(waited);
            let mut batch = rig.agent.booked(batch, [Ok(BOOKING.parse().unwrap())]);
            rig.agent.age_batch(&mut batch);
            assert_eq!(batch.first().map(|(_, it)| (it.envelope.age, it.envelope.lifetime)), expected);
        }
    }
}

#[test]
fn an_undated_export_keeps_its_age_in_another_mesh() {
    assert_eq!(age_of_export(2 * HOUR, None, true), 2 * HOUR, "its age is wrong");
}

#[test]
fn an_export_whose_sources_clock_is_behind_keeps_its_age_in_another_mesh() {
    assert!(age_of_export(Duration::ZERO, Some(72 * HOUR), true) < 60 * SECOND, "its age is wrong");
}

#[test]
fn a_dated_export_keeps_its_age_in_another_mesh() {
    assert!(age_of_export(2 * HOUR, Some(Duration::ZERO), true) >= 2 * HOUR, "its age is wrong");
}

#[test]
fn an_export_keeps_its_age_though_its_gateways_date_leaps_while_it_waits() {
    let mut other = Rig::new("", "", "");
    other.agent.hear_clocks([other.now.wall_ms].into_iter());
    other.export(&Delivery { age: SECOND, ..delivery(Class::Alert, 0, 4) }, 0, b"fire".to_vec()).unwrap();
    other.now.wall_ms += 40 * 86_400_000;
    other.wait(Duration::ZERO);
    other.agent.hear_clocks([other.now.wall_ms].into_iter());
    let mut export = other.sent_to(0).remove(0);
    export.primary.readdress(eid("ipn:1.2"), export.primary.lifetime);
    let mut rig = Rig::new("", r#"classes = ["alert"]"#, "");
    assert_eq!(imported_after(Duration::ZERO, &mut rig, &export).age, SECOND);
}

fn shown(Envelope { age, may_be_older, .. }: Envelope) -> (Duration, bool) {
    (age, may_be_older)
}

#[test]
fn a_bundle_with_no_age_block_is_at_least_as_old_as_the_gateway_has_timed() {
    for (by_block, expected) in [(None, (SECOND, true)), (Some(2 * HOUR), (2 * HOUR + SECOND, false))] {
        let mut rig = Rig::new("", "", "");
        let reading = reading(rig.now.wall_ms - 7_200_000, by_block);
        assert_eq!(shown(imported_after(SECOND, &mut rig, &reading)), expected);
    }
}

#[test]
fn an_age_block_that_a_gateway_has_made_up_from_a_date_is_not_believed() {
    for to in ["ipn:200.3", "ipn:300.3"] {
        let mut first = Rig::new("", "", "");
        let mut wind = reading(first.now.wall_ms - 7_200_000, None);
        wind.primary.readdress(eid(to), 24 * HOUR);
        first.receive(0, &wind).unwrap();
        first.wait(5 * SECOND);
        let crossing = first.bodies_sent_to_mesh().pop().map(|body| Bundle::decode(&body).unwrap());
        let mut onward = crossing.or_else(|| first.sent_to(1).pop()).unwrap();
        assert_eq!(onward.age(), Some(2 * HOUR + 5 * SECOND), "its lifetime goes by the date");
        onward.primary.readdress(eid("ipn:41.3"), 24 * HOUR);
        assert_eq!(shown(imported_after(SECOND, &mut Rig::new("", "", ""), &onward)), (6 * SECOND, true));
    }
}

#[test]
fn an_export_says_whether_its_message_may_be_older() {
    for may_be_older in [false, true] {
        let mut other = Rig::new("", "", "");
        other.export(&Delivery { may_be_older, ..delivery(Class::Reading, 0, 4) }, 0, b"wind".to_vec()).unwrap();
        let mut export = other.sent_to(0).remove(0);
        export.primary.readdress(eid("ipn:41.3"), export.primary.lifetime);
        assert_eq!(shown(imported_after(SECOND, &mut Rig::new("", "", ""), &export)), (6 * SECOND, may_be_older));
    }
}

#[test]
fn a_reading_that_waited_while_the_gateway_was_off_may_be_older() {
    let mut rig = Rig::new("", "", "");
    for (to, number) in [("ipn:41.3", 1), ("ipn:200.3", 2)] {
        rig.receive(0, &bundle("ipn:100.1", to, number, b"wind")).unwrap();
    }
    rig.wait(Duration::ZERO);
    rig.stay_off(HOUR / 2);
    assert_eq!(shown(rig.sent_to_mesh().remove(0).1.envelope), (Duration::ZERO, true));
    assert_eq!(rig.sent_to(1)[0].unmeasured_age(), Some(Duration::ZERO));
}

#[test]
fn a_task_lives_by_its_date_but_is_not_shown_as_that_old() {
    let mut rig = Rig::new("", r#"classes = ["task"]"#, "");
    rig.agent.hear_clocks([rig.now.wall_ms].into_iter());
    let mut task = reading(rig.now.wall_ms - 7_200_000, Some(SECOND));
    task.primary.readdress(eid("ipn:41.1"), 3 * HOUR);
    let envelope = imported_after(Duration::ZERO, &mut rig, &task);
    assert_eq!((envelope.lifetime, shown(envelope)), (HOUR, (SECOND, true)));
}
