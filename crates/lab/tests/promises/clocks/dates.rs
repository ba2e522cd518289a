//! A sealed date guards against a relay's lies. Where it is wrong, it must hold back as little as it can.

use embermesh_api::Outcome::Delivered;
use embermesh_lab::faults::Action::{Erase, Kill, SetClock, Start};

use crate::*;

const YEARS_S: f64 = 700.0 * DAY_S;

/// Post 1, sensor 2 and truck 3.
fn fleet(without_battery: &[u32]) -> Harness {
    let mut workload = Harness::workload(&[Role::Post, Role::Sensor, Role::Truck]);
    workload.without_battery = without_battery.iter().copied().map(NodeId).collect();
    Harness::of(workload, Options::default())
}

/// One node's clock has been wrong from its first start, and the post lost its disk a day ago.
fn a_day_after_a_loss(node: u32, offset_s: f64) -> Harness {
    let mut mesh = fleet(&[]);
    mesh.act(node, [Kill, Erase, SetClock { offset_s }, Start]);
    mesh.act(1, WIPE);
    mesh.run_for(DAY_S);
    mesh
}

/// The sensor raises an alert, gives it to the truck and burns, so it can clear no doubt.
fn a_carried_alert_is_delivered(mesh: &mut Harness) -> bool {
    let alert = mesh.send(2, 1, Class::Alert, b"fire", DAY_S).unwrap();
    mesh.meet(2, 3, 60.0);
    mesh.act(2, [Kill]);
    mesh.meet(1, 3, 60.0);
    assert!(mesh.delivered(1).contains(&alert) || mesh.in_doubt(1).contains(&alert));
    mesh.delivered(1).contains(&alert)
}

#[test]
fn no_date_puts_in_doubt_what_comes_straight_from_the_start_that_accepted_it() {
    for class in [Class::Task, Class::Alert, Class::Reading] {
        let mut mesh = a_day_after_a_loss(1, YEARS_S);
        mesh.act(2, [Kill, Erase, SetClock { offset_s: -YEARS_S }, Start]);
        mesh.run_for(DAY_S);
        let mut ids = vec![mesh.send(1, 2, class, b"climb", DAY_S).unwrap()];
        ids.extend((class != Class::Task).then(|| mesh.send(2, 1, class, b"fire", DAY_S).unwrap()));
        ids.push(mesh.reading(3, 1, DAY_S));
        [2, 3].into_iter().for_each(|node| mesh.meet(1, node, 60.0));
        ids.into_iter().for_each(|id| assert_eq!(mesh.outcomes(id), [Delivered], "{id}"));
    }
}

#[test]
fn a_source_whose_date_precedes_its_enrolment_seals_none() {
    assert!(a_carried_alert_is_delivered(&mut a_day_after_a_loss(2, -YEARS_S)));
}

#[test]
fn nor_does_one_whose_clock_has_stood_still_for_a_time_that_nobody_has_told_it() {
    let mut mesh = fleet(&[2, 3]);
    [(1, 3), (2, 3)].into_iter().for_each(|(a, b)| mesh.meet(a, b, 20.0));
    (1..=3).for_each(|node| mesh.act(node, [Kill]));
    mesh.run_for(HOUR_S);
    mesh.act(1, [Erase, Start]);
    (2..=3).for_each(|node| mesh.act(node, [SetClock { offset_s: -HOUR_S }, Start]));
    mesh.run_for(600.0);
    assert!(a_carried_alert_is_delivered(&mut mesh));
}

#[test]
fn a_post_whose_clock_is_ahead_lists_a_carried_alert_in_doubt_and_delivers_it_once_that_is_settled() {
    let mut mesh = a_day_after_a_loss(1, YEARS_S);
    assert!(!a_carried_alert_is_delivered(&mut mesh));
    let [alert] = mesh.in_doubt(1)[..] else { panic!("it is not listed") };
    mesh.call(1, Request::SettleDoubt { had: vec![], lacks: vec![alert] });
    mesh.run_for(5.0);
    assert_eq!(mesh.delivered(1).last(), Some(&alert));
}

#[test]
fn a_backlog_outlasts_a_blackout_with_no_battery_though_its_post_once_lost_a_disk() {
    let mut mesh = fleet(&[1, 2, 3]);
    mesh.act(1, WIPE);
    mesh.meet(1, 2, 20.0);
    mesh.run_for(DAY_S);
    let reading = mesh.reading(2, 1, DAY_S);
    (1..=3).for_each(|node| mesh.act(node, POWER_CUT));
    mesh.meet(1, 2, 900.0);
    assert!(mesh.in_doubt(1).is_empty(), "in doubt");
    assert_eq!(mesh.delivered(1), [reading]);
}

#[test]
fn but_none_comes_twice_from_before_its_source_met_the_latest_disk() {
    for (is_restored, meets_again) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut mesh = fleet(&[1, 2, 3]);
        mesh.act(1, WIPE);
        mesh.meet(1, 2, 20.0);
        mesh.act(1, [Action::Snapshot(0)]);
        let reading = mesh.reading(2, 1, DAY_S);
        mesh.meet(2, 3, 60.0);
        mesh.meet(1, 3, 60.0);
        assert_eq!(mesh.delivered(1), [reading]);
        mesh.act(1, [Kill, if is_restored { Action::Restore(0) } else { Erase }, Start]);
        if meets_again {
            mesh.meet(1, 2, 20.0);
        }
        (1..=3).for_each(|node| mesh.act(node, POWER_CUT));
        mesh.meet(1, 2, 900.0);
        assert_eq!((mesh.delivered(1), mesh.in_doubt(1)), (vec![reading], vec![reading]));
    }
}

#[test]
fn one_wrong_clock_does_not_make_a_fresh_alert_look_old_to_a_crew() {
    use embermesh_api::{Reply, Request};
    use embermesh_bundle::Class::Alert;
    use embermesh_bundle::Role::{Post, Sensor, Truck};
    use embermesh_lab::faults::Action::{Erase, Kill, SetClock, Start};
    for (node, offset_s) in [(2, -HOUR_S), (3, HOUR_S)] {
        for (is_wiped, has_met) in [(false, false), (false, true), (true, true)] {
            let mut mesh = Harness::new(&[Post, Sensor, Truck]);
            [2, 3].into_iter().filter(|_| has_met).for_each(|other| mesh.meet(1, other, 30.0));
            mesh.act(node, [Kill, SetClock { offset_s }].into_iter().chain(is_wiped.then_some(Erase)).chain([Start]));
            mesh.send(2, 1, Alert, b"smoke", DAY_S).unwrap();
            mesh.meet(2, 3, 30.0);
            mesh.send(2, 1, Alert, b"flames", DAY_S).unwrap();
            mesh.meet(2, 3, 30.0);
            let list = Request::ListHeardAlerts { within: std::time::Duration::MAX };
            let Reply::HeardAlerts(shown) = mesh.call(3, list) else { panic!("no list") };
            assert_eq!(Vec::from_iter(shown.iter().map(|one| one.alert.age.as_secs() < 100)), [true; 2]);
        }
    }
}

#[test]
fn it_does_if_its_source_has_had_a_receipt_since_the_last_loss() {
    for loses_another in [false, true] {
        let mut mesh = fleet(&[1, 2, 3]);
        mesh.act(1, WIPE);
        mesh.meet(1, 2, 20.0);
        let mut readings = mesh.readings(2, 1, 1);
        mesh.meet(1, 2, 60.0);
        readings.extend(mesh.readings(2, 1, 3));
        mesh.act(1, [Action::Snapshot(0)]);
        if loses_another {
            mesh.meet(2, 3, 60.0);
            mesh.meet(1, 3, 60.0);
            mesh.act(1, [Kill, Action::Restore(0), Start]);
        }
        (1..=3).for_each(|node| mesh.act(node, POWER_CUT));
        mesh.run_for(60.0);
        readings.extend(mesh.readings(2, 1, 1));
        mesh.meet(1, 2, 900.0);
        assert_eq!(mesh.received(1), sorted(readings), "{loses_another}");
    }
}
