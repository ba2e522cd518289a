//! Rounds on LoRa meshes that have air to spare.

use embermesh_workload::{Contact, Workload};

use super::rounds_in_trees::{mesh, waits_s};

/// Two rings of sensors around a post. Each hears those within `reach`.
fn valley(reach: f64, sending_s: f64) -> Workload {
    let mut places = Vec::from_iter((-2..=2).flat_map(|x| (-2..=2).map(move |y| (x, y))));
    places.sort_by_key(|(x, y)| x * x + y * y);
    mesh(&places, reach, sending_s)
}

fn median_s(waits_s: &[f64]) -> f64 {
    waits_s[waits_s.len() / 2]
}

#[test]
fn a_post_with_eight_relays_answers_each_reading_at_once() {
    let usual_s = median_s(&waits_s(valley(1.5, 600.0), 300.0));
    assert!(usual_s < 1.2, "readings take {usual_s:.1} s");
}

#[test]
fn a_valley_keeps_its_meetings_through_a_jam_and_soon_catches_up() {
    let (mut workload, jam_s) = (valley(1.5, 600.0), 300.0..335.0);
    let around = |one: &Contact| [Contact { end_s: jam_s.start, ..*one }, Contact { start_s: jam_s.end, ..*one }];
    workload.contacts = workload.contacts.iter().flat_map(around).collect();
    let longest_s = waits_s(workload, jam_s.end).pop().unwrap();
    assert!(longest_s < 60.0, "a reading from after the jam takes {longest_s:.0} s");
}

#[test]
fn a_camp_on_erratic_modems_speaks_unasked() {
    let mut workload = valley(9.0, 600.0);
    workload.radios[0].jitter_ms = 400.0;
    let usual_s = median_s(&waits_s(workload, 300.0));
    assert!(usual_s < 1.2, "readings take {usual_s:.1} s");
}
