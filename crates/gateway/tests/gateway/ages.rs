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

#[test]
#[should_panic(expected = "its age is wrong")]
fn a_bundle_with_no_age_block_keeps_its_age() {
    let mut rig = Rig::new("", "", "");
    let reading = reading(rig.now.wall_ms - 7_200_000, None);
    assert_eq!(imported_after(SECOND, &mut rig, &reading).age, 2 * HOUR + SECOND, "its age is wrong");
}
