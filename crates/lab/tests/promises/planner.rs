//! What a planner is told: targets, the links' capacity, and why the slowest messages waited.
//!
//! Most records are written by hand, so that what is expected does not depend on how well the nodes do.

use std::fs;
use std::sync::Arc;

use embermesh_bundle::NodeId;
use embermesh_lab::sim::{Mesh, Options, Whereabouts};
use embermesh_lab::{
    AirRow, Cause, Event, EventKind, Lateness, Record, Script, Shortfall, SlowMessage, Strain, Summary, slowest,
};
use embermesh_workload::Workload;

const HEAD: &str = r#"
duration_s = 600
radios.fast = { rate_bps = 10000000, delay_ms = 5, mtu = 1200 }
radios.slow = { rate_bps = 80000, delay_ms = 5, mtu = 984, overhead_us = 25000, shared = true }
"#;

fn script(rest: &str) -> Script {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("plan.toml"), format!("{HEAD}{rest}")).unwrap();
    Script::new(Workload::load(&folder.path().join("plan.toml")).unwrap())
}

/// Every message is accepted when it is due, and delivered when `arrives_s` says, given its number and that time.
fn record(script: &Script, arrives_s: impl Fn(u32, f64) -> f64) -> Record {
    let mut events = Vec::new();
    for (sent, msg) in script.workload.messages().zip(0..) {
        let event = |t_s, kind, node, value| Event { t_s, kind, node, msg: Some(msg), value };
        events.push(event(sent.at_s, EventKind::Accepted, sent.from, sent.at_s));
        events.push(event(arrives_s(msg, sent.at_s), EventKind::Delivered, sent.to, 1.0));
    }
    events.retain(|event| event.t_s < script.workload.duration_s);
    events.sort_by(|one, other| one.t_s.total_cmp(&other.t_s));
    Record { events, air: Vec::new() }
}

fn busy(node: u32, radio: u32, busy_s: f64) -> impl Iterator<Item = AirRow> {
    let row = AirRow {
        start_s: 0,
        node: NodeId(node),
        radio,
        busy_s,
        sent_bytes: 0,
        dropped: 0,
        overheard_s: 0.0,
        sending_s: 0.0,
        asleep_s: 0.0,
    };
    (0..600).step_by(10).map(move |start_s| AirRow { start_s, ..row })
}

/// Sensor 1 has a backlog for post 4. The slow link in the middle opens at 100 s, and carries 984 B in 125 ms.
fn narrows(readings: u32, loss: f64) -> Script {
    script(&format!(
        r#"nodes = [{{ role = "sensor" }}, {{ role = "truck", count = 2 }}, {{ role = "post" }}]
        contacts = [
            {{ chain = [1, 2], radio = "fast" }},
            {{ chain = [2, 3], radio = "slow", loss = {loss}, when = {{ from_s = 100 }} }},
            {{ chain = [3, 4], radio = "fast" }},
        ]
        traffic = [{{ kind = "reading", from = 1, to = 4, bytes = 1000, lifetime_s = 9000, at_s = -1, count = {readings} }}]"#
    ))
}

fn shortfall(script: &Script, record: &Record) -> Shortfall {
    match Summary::new(script, record, None).lateness {
        Some(Lateness::Shortfall(shortfall)) => shortfall,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_link_that_is_too_small_is_named_with_the_arithmetic() {
    let script = narrows(1000, 0.2);
    let found = shortfall(&script, &record(&script, |msg, _| 100.0 + f64::from(msg) / 4.0));
    assert!(found.to_string().contains("the slow link between nodes 2 and 3"), "{found}");
    // 90 s are promised, of which nine tenths may be used, and a fifth of the datagrams is lost.
    assert_eq!((found.until_s, found.needed_bytes), (190.0, 1e6));
    assert!((found.capacity_bytes - 90.0 * 0.9 * 0.8 * 984.0 / 0.125).abs() < 1.0, "{found}");
}

#[test]
fn wasted_air_is_not_blamed_on_the_link() {
    let script = narrows(600, 0.0);
    let mut record = record(&script, |msg, _| 100.0 + f64::from(msg) / 2.0);
    record.air.extend(busy(2, 1, 9.0).chain(busy(1, 0, 1.0)));
    let said = Summary::new(&script, &record, None).to_string();
    assert!(
        said.contains("busiest radio then was slow on node 2, which reached 90%") && !said.contains("lack"),
        "{said}"
    );
}

#[test]
fn a_run_with_nothing_late_says_nothing_of_capacity() {
    let script = narrows(600, 0.0);
    let record = Record { air: busy(2, 1, 9.0).collect(), ..record(&script, |_, _| 189.0) };
    assert!(Summary::new(&script, &record, None).lateness.is_none());
}

#[test]
fn a_relay_with_one_radio_carries_half() {
    let script = script(
        r#"nodes = [{ role = "sensor", count = 3, radios = ["slow"] }, { role = "truck", radios = ["slow"] }, { role = "post" }]
        contacts = [{ a = "sensor", b = 4, radio = "slow" }, { a = 4, b = 5, radio = "slow" }]
        traffic = [{ kind = "reading", from = "sensor", to = 5, bytes = 2000, lifetime_s = 9000, every_s = 1 }]"#,
    );
    let found = shortfall(&script, &record(&script, |_, due_s| 2.0 * due_s));
    assert!(matches!(&found.gates[..], [gate] if gate.node == NodeId(4) && gate.relays), "{found}");
    let bytes_per_s = found.capacity_bytes / (found.until_s - found.from_s);
    assert!((bytes_per_s - 0.9 * 984.0 / 0.125 / 2.0).abs() < 1.0, "{found}");
}

const PAIR: &str = r#"nodes = [{ role = "sensor" }, { role = "post" }]
contacts = [{ chain = [1, 2], radio = "fast", when = { from_s = 50 } }]
"#;

#[test]
fn a_target_counts_every_message_whose_time_ran_out() {
    let script = script(&format!(
        r#"{PAIR}traffic = [{{ kind = "reading", from = 1, to = 2, bytes = 9, lifetime_s = 900, at_s = 0, count = 1 }},
            {{ kind = "reading", from = 1, to = 2, bytes = 9, lifetime_s = 900, at_s = 100, count = 3 }},
            {{ kind = "reading", from = 1, to = 2, bytes = 9, lifetime_s = 900, at_s = 590, count = 2 }}]
        targets = [{{ kind = "reading", percent = 50, within_s = 20 }}, {{ kind = "reading", percent = 51, within_s = 20 }},
            {{ kind = "reading", percent = 50, within_s = 700 }}]"#
    ));
    let record = record(&script, |msg, _| [51.0, 101.0, 120.0, f64::INFINITY, 591.0, f64::INFINITY][msg as usize]);
    let summary = Summary::new(&script, &record, None);
    let verdicts =
        summary.targets.iter().map(|one| (one.met, one.in_time, one.floor_in_time, one.judged, one.left_out));
    assert_eq!(verdicts.collect::<Vec<_>>(), [(true, 2, 3, 4, 2), (false, 2, 3, 4, 2), (false, 0, 0, 0, 6)]);
    assert!(summary.to_string().contains("2 of 3 targets MISSED") && !summary.passed());
}

/// The causes that cost two seconds or more, in whole seconds. All of them must add up to the wait.
fn causes(message: &SlowMessage) -> Vec<(Cause, f64)> {
    assert!((message.delays.iter().map(|delay| delay.seconds).sum::<f64>() - message.wait.seconds).abs() < 1e-6);
    message
        .delays
        .iter()
        .filter(|delay| delay.seconds >= 2.0)
        .map(|delay| (delay.cause, delay.seconds.round()))
        .collect()
}

fn from_outside(script: &Script, record: &Record) -> Vec<(Cause, f64)> {
    causes(&slowest(script, record, &Summary::new(script, record, None).lives, None)[0])
}

fn from_inside(script: Script) -> SlowMessage {
    let (script, mut whereabouts) = (Arc::new(script), Whereabouts::default());
    let [mut watched, mut plain] = [(); 2].map(|()| Mesh::new(Arc::clone(&script), Options::default()).unwrap());
    watched.run_watched(600.0, &mut whereabouts).unwrap();
    plain.run_until(600.0).unwrap();
    assert_eq!(watched.digest(), plain.digest());
    whereabouts.learn_numbers(watched.log());
    let record = watched.finish().unwrap().0;
    slowest(&script, &record, &Summary::new(&script, &record, None).lives, Some(&whereabouts)).remove(0)
}

const READING: &str = r#"traffic = [{ kind = "reading", from = 1, to = 2, bytes = 9000, lifetime_s = 900, at_s = 10 }]
"#;

#[test]
fn an_open_path_is_blamed_on_a_radio_only_if_that_was_full() {
    let script = script(&format!("{PAIR}{READING}"));
    let mut record = record(&script, |_, _| 150.0);
    assert_eq!(from_outside(&script, &record), [(Cause::NoPath, 40.0), (Cause::PathNotTaken, 99.0)]);
    record.air.extend(busy(2, 0, 9.0));
    let full = Cause::FullRadio { node: NodeId(2), radio: 0, load: 0.9 };
    assert_eq!(from_outside(&script, &record), [(Cause::NoPath, 40.0), (full, 100.0)]);
}

#[test]
fn a_task_waits_for_its_predecessor() {
    let script = script(&format!(
        r#"{PAIR}traffic = [{{ kind = "task", from = 2, to = 1, bytes = 9, lifetime_s = 900, at_s = 60 }},
            {{ kind = "task", from = 2, to = 1, bytes = 9, lifetime_s = 900, at_s = 61 }}]"#
    ));
    let record = record(&script, |msg, _| [200.0, 201.5][msg as usize]);
    assert_eq!(from_outside(&script, &record), [(Cause::Predecessor(0), 139.0)]);
}

#[test]
fn a_message_that_lies_at_its_destination_waits_for_the_application() {
    let faults = r#"faults = [{ fault = "app_down", nodes = 2, at_s = 5, for_s = 295 }]"#;
    let message = from_inside(script(&format!("{PAIR}{READING}{faults}")));
    let longest = message.delays.iter().max_by(|one, other| one.seconds.total_cmp(&other.seconds)).unwrap();
    assert_eq!((longest.cause, longest.node), (Cause::Application, Some(NodeId(2))));
    assert!(longest.seconds > 220.0 && causes(&message)[0] == (Cause::NoPath, 40.0), "{:?}", message.delays);
}

/// Drone 3, which has no room for the message, passes the sensor and then the post. Later those two meet.
fn a_full_carrier() -> Script {
    script(
        r#"nodes = [{ role = "sensor" }, { role = "post" }, { role = "drone", storage_bytes = 200000 }]
        contacts = [
            { chain = [1, 3], radio = "fast", when = { from_s = 50, until_s = 100 } },
            { chain = [3, 2], radio = "fast", when = { from_s = 200, until_s = 250 } },
            { chain = [1, 2], radio = "fast", when = { from_s = 500 } },
        ]
        traffic = [{ kind = "reading", from = 1, to = 2, bytes = 400000, lifetime_s = 900, at_s = 10 }]"#,
    )
}

#[test]
fn a_carrier_that_left_without_a_copy_is_named_but_only_from_inside() {
    let message = from_inside(a_full_carrier());
    assert_eq!(causes(&message)[..2], [(Cause::NoPath, 190.0), (Cause::NoCopy(NodeId(3)), 300.0)]);

    let script = a_full_carrier();
    assert_eq!(from_outside(&script, &record(&script, |_, _| 500.5)), [(Cause::NoPath, 190.0), (Cause::Unseen, 300.0)]);
}

#[test]
fn a_scenario_that_exceeds_its_channel_or_its_duty_cycle_says_which_and_where() {
    // The sensors reach post 1 through sensor 2. When these are played, 14 keep up at 10% and 16 do not. With no
    // limit the median wait is 3 s for 52, and 70 s for 70.
    let strains = |sensors: u32, duty_cycle: f64| {
        let script = script(&format!(
            r#"nodes = [{{ role = "post" }}, {{ role = "sensor" }}, {{ role = "sensor", name = "far", count = {sensors} }}]
            contacts = [{{ chain = [1, 2], radio = "lora" }}, {{ a = "far", b = 2, radio = "lora" }}]
            traffic = [{{ kind = "reading", from = "far", to = 1, bytes = 30, lifetime_s = 600, every_s = 30 }}]
            radios.lora = {{ rate_bps = 5470, delay_ms = 20, mtu = 240, overhead_us = 20000, shared = true, collisions = true, duty_cycle = {duty_cycle} }}"#
        ));
        Strain::find(&script.workload).iter().map(Strain::to_string).collect::<String>()
    };
    assert_eq!(strains(14, 0.1) + &strains(52, 1.0), "");
    assert!(
        strains(16, 0.1).ends_with("node 2 would send for about 9.6% of the time, and its duty cycle sustains 8.8%")
    );
    assert!(strains(70, 1.0).contains("the channel at node 2 would be about 84% busy"));
}

#[test]
fn a_crowd_is_warned_of_by_its_jitter_and_its_packed_bodies_however_rare_its_readings() {
    let weather = format!("samples = {:?}", concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/weather.jsonl"));
    let is_strained = |sensors: u32, jitter_ms: u32, bodies: &str, every_s: u32| {
        let script = script(&format!(
            r#"nodes = [{{ role = "post" }}, {{ role = "sensor", count = {sensors} }}]
            contacts = [{{ a = "sensor", b = 1, radio = "lora" }}]
            traffic = [{{ kind = "reading", from = "sensor", to = 1, {bodies}, lifetime_s = 600, every_s = {every_s} }}]
            radios.lora = {{ rate_bps = 5470, delay_ms = 20, mtu = 240, overhead_us = 20000, shared = true, collisions = true, jitter_ms = {jitter_ms} }}"#
        ));
        !Strain::find(&script.workload).is_empty()
    };
    assert!(is_strained(400, 0, "bytes = 17", 300));
    assert!(!is_strained(120, 0, "bytes = 17", 300));
    assert!(!is_strained(100, 5, &weather, 30));
    assert!(is_strained(100, 400, &weather, 30));
    assert!(is_strained(100, 5, "bytes = 300", 30));
}
