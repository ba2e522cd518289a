//! Sensors that sleep are still a mesh, on IP radios and on modems.

use std::sync::Arc;

use embermesh_bundle::Role::{Drone, Post, Sensor};
use embermesh_bundle::{Class, MessageId, NodeId, Role};
use embermesh_lab::Script;
use embermesh_lab::faults::Action::{Kill, Start};
use embermesh_lab::sim::{Harness, Mesh, Options};
use embermesh_workload::{Radio, Workload};

const DAY_S: f64 = 86_400.0;

fn radios() -> [Radio; 2] {
    let ideal = Radio::ideal("modem", 50_000, 20.0, 240);
    [Radio::ideal("ip", 1_000_000, 5.0, 1200), Radio { shared: true, collisions: true, overhead_us: 2000.0, ..ideal }]
}

fn workload(roles: &[Role], radio: &Radio, period_s: f64) -> Workload {
    Workload { wake_every_s: Some(period_s), radios: vec![radio.clone()], ..Harness::workload(roles) }
}

/// Plays a story on each of those radios, beginning at several places in the period. The nodes have started at different
/// moments, so their rota times differ unless `links` have joined them.
fn play(roles: &[Role], links: &[(u32, u32)], period_s: f64, story: impl Fn(&mut Harness)) {
    play_on(&radios(), roles, links, period_s, story);
}

fn play_on(radios: &[Radio], roles: &[Role], links: &[(u32, u32)], period_s: f64, story: impl Fn(&mut Harness)) {
    for radio in radios {
        for (place, seed) in [0.02, 0.15, 0.4, 0.65, 0.9].into_iter().zip(1..) {
            println!("on {}, at {place} of the period", radio.name);
            let options = Options { counts_kinds: true, ..Options::default() };
            let mut mesh = Harness::of(Workload { seed, ..workload(roles, radio, period_s) }, options);
            for node in 2..=roles.len() as u32 {
                mesh.run_for(0.27 * period_s);
                mesh.act(node, [Kill, Start]);
            }
            links.iter().for_each(|&(a, b)| mesh.connect_with_loss(a, b, 0.02));
            let now_s = mesh.mesh().now_s();
            mesh.run_for(300.0 + (place + seed as f64) * period_s - now_s);
            story(&mut mesh);
        }
    }
}

fn chain(nodes: u32) -> (Vec<Role>, Vec<(u32, u32)>) {
    let roles = (1..=nodes).map(|node| if node == 1 { Post } else { Sensor });
    (roles.collect(), (1..nodes).map(|node| (node, node + 1)).collect())
}

fn send(mesh: &mut Harness, from: u32, to: u32, class: Class) -> MessageId {
    mesh.send(from, to, class, b"41 C", DAY_S).unwrap()
}

fn arrives_within(mesh: &mut Harness, id: MessageId, most_s: f64) -> bool {
    mesh.run_until(most_s, |mesh| mesh.delivered(id.flow.destination.0).contains(&id))
}

fn awake_share(mesh: &mut Harness, node: u32) -> f64 {
    let status = mesh.status(node);
    1.0 - status.counters.asleep_ms as f64 / 1000.0 / status.uptime_s
}

#[test]
fn sleep_ends_no_meeting_and_starts_no_copy_though_the_clocks_drift() {
    let (roles, links) = chain(5);
    play(&roles, &links, 10.0, |mesh| {
        for _ in 0..30 {
            let id = send(mesh, 5, 1, Class::Reading);
            assert!(arrives_within(mesh, id, 20.0));
            mesh.run_for(363.0);
        }
        for node in 2..=5 {
            assert!(mesh.status(node).neighbours.iter().all(|neighbour| neighbour.met_s_ago > 30.0 * 363.0));
            assert!(awake_share(mesh, node) < 0.12, "{node}: {}", awake_share(mesh, node));
            assert_eq!(mesh.status(node).faults, []);
        }
        let kinds: Vec<_> = mesh.mesh().spending().bytes_by_kind().into_iter().map(|(kind, _)| kind).collect();
        assert!(kinds.iter().all(|kind| !kind.starts_with("Run") || kind.starts_with("Run Forward")), "{kinds:?}");
    });
}

#[test]
fn most_tasks_cross_twenty_hops_in_one_waking() {
    let (roles, links) = chain(21);
    play(&roles, &links, 10.0, |mesh| {
        let reading = send(mesh, 21, 1, Class::Reading);
        assert!(arrives_within(mesh, reading, 30.0));
        let in_one_waking = |_: &u32| {
            // The post has run longest, so its clock is the rota's, and a window opens 5 s after each task.
            let now_s = mesh.mesh().now_s();
            mesh.run_for(105.0 - now_s % 10.0);
            let task = send(mesh, 1, 21, Class::Task);
            let is_prompt = arrives_within(mesh, task, 10.0);
            assert!(arrives_within(mesh, task, 10.0));
            is_prompt
        };
        assert!((0..7).filter(in_one_waking).count() >= 4);
    });
}

#[test]
fn a_task_finds_a_far_device_that_has_never_spoken() {
    let (roles, links) = chain(21);
    play(&roles, &links, 10.0, |mesh| {
        let task = send(mesh, 1, 21, Class::Task);
        assert!(arrives_within(mesh, task, 30.0));
    });
}

#[test]
fn a_backlog_on_ip_radios_keeps_its_relays_awake_and_they_then_sleep_again() {
    backlog_crosses_in_one_waking(&radios()[..1]);
}

/// An open bug, which shows at some timings only: see docs/known-issues.md.
#[test]
#[should_panic(expected = "part of it waits")]
fn a_backlog_on_modems_keeps_its_relays_awake_and_they_then_sleep_again() {
    let [_, modem] = radios();
    backlog_crosses_in_one_waking(&[20.0, 5.0, 10.0, 15.0, 25.0].map(|delay_ms| Radio { delay_ms, ..modem.clone() }));
}

fn backlog_crosses_in_one_waking(radios: &[Radio]) {
    let (roles, links) = chain(5);
    play_on(radios, &roles, &links, 30.0, |mesh| {
        let ids: Vec<_> = (0..30).map(|_| mesh.send(5, 1, Class::Reading, &[7; 300], DAY_S).unwrap()).collect();
        assert!(mesh.run_until(40.0, |mesh| !mesh.delivered(1).is_empty()), "even the first part of it waits");
        let has_arrived = |mesh: &mut Harness| mesh.delivered(1).len() == ids.len();
        let is_prompt = mesh.run_until(25.0, has_arrived);
        assert!(mesh.run_until(300.0, has_arrived));
        assert!(is_prompt, "part of it waits");
        mesh.run_for(3000.0);
        assert!(awake_share(mesh, 3) < 0.12, "{}", awake_share(mesh, 3));
    });
}

#[test]
fn a_period_that_is_too_long_for_the_30_s_still_delivers_and_says_so() {
    play(&[Post, Sensor, Sensor, Sensor], &[(1, 2), (2, 3), (2, 4)], 30.0, |mesh| {
        for sensor in [3, 4] {
            let id = send(mesh, sensor, 1, Class::Reading);
            assert!(arrives_within(mesh, id, 32.0));
            assert!(mesh.status(sensor).faults.iter().any(|fault| fault.cause.contains("over 30 s")));
        }
    });
}

#[test]
fn an_island_that_joins_on_another_rota_time_is_found() {
    play(&[Post, Sensor, Sensor, Sensor, Sensor], &[(1, 2), (3, 4), (4, 5)], 10.0, |mesh| {
        mesh.connect(2, 3);
        mesh.run_for(60.0);
        let id = send(mesh, 5, 1, Class::Reading);
        assert!(arrives_within(mesh, id, 20.0));
        assert!(mesh.status(4).neighbours.iter().all(|neighbour| neighbour.met_s_ago > 200.0));
    });
}

#[test]
fn two_meshes_that_each_have_a_post_find_each_other_when_a_message_needs_it() {
    play(&[Post, Sensor, Sensor, Post], &[(1, 2), (3, 4)], 10.0, |mesh| {
        mesh.connect(2, 3);
        mesh.run_for(60.0);
        let id = send(mesh, 1, 3, Class::Task);
        assert!(arrives_within(mesh, id, 30.0));
    });
}

/// An open bug: see docs/known-issues.md.
#[test]
#[should_panic(expected = "a reading is late")]
fn the_readings_of_a_long_branch_on_modems_are_prompt() {
    let (roles, mut links) = (chain(51).0, chain(21).1);
    links.extend((22..=51).map(|leaf| (2 + leaf % 20, leaf)));
    play_on(&radios()[1..], &roles, &links, 10.0, |mesh| {
        let (mut ids, mut is_prompt) = (Vec::new(), true);
        for second in 0..900_usize {
            let body: [u8; 60] = std::array::from_fn(|place| (place * place * (2 * second + 1) / 7) as u8);
            ids.push(mesh.send(2 + second as u32 * 7 % 50, 1, Class::Reading, &body, DAY_S).unwrap());
            mesh.run_for(1.0);
            is_prompt &= second < 30 || mesh.delivered(1).contains(&ids[second - 30]);
        }
        assert!(mesh.run_until(600.0, |mesh| mesh.delivered(1).len() == ids.len()));
        assert!(is_prompt, "a reading is late");
    });
}

#[test]
fn a_carrier_that_stays_for_a_period_and_a_half_collects_from_a_sleeping_island() {
    play(&[Post, Drone, Sensor, Sensor, Sensor], &[(1, 2), (3, 4), (4, 5)], 10.0, |mesh| {
        let id = send(mesh, 5, 1, Class::Reading);
        mesh.cut(1, 2);
        mesh.run_for(60.0);
        mesh.connect(2, 3);
        mesh.run_for(15.0);
        mesh.cut(2, 3);
        mesh.run_for(60.0);
        mesh.connect(1, 2);
        assert!(arrives_within(mesh, id, 60.0));
    });
}

#[test]
fn a_relay_that_restarts_falls_in_again() {
    let (roles, links) = chain(4);
    play(&roles, &links, 10.0, |mesh| {
        mesh.act(3, [Kill, Start]);
        let id = send(mesh, 4, 1, Class::Reading);
        assert!(arrives_within(mesh, id, 30.0));
    });
}

#[test]
fn a_dead_relay_is_gone_round_within_30_s() {
    play(&[Post, Sensor, Sensor, Sensor], &[(1, 2), (1, 3), (2, 4), (3, 4)], 10.0, |mesh| {
        let relay = mesh.status(4).post_routes[0].via;
        mesh.act(relay.0, [Kill]);
        let id = send(mesh, 4, 1, Class::Reading);
        assert!(arrives_within(mesh, id, 30.0));
    });
}

#[test]
fn a_lone_sensor_gets_a_second_disk_within_30_s_of_coming_near_a_sleeper() {
    play(&[Post, Sensor, Sensor, Sensor], &[(3, 4)], 10.0, |mesh| {
        send(mesh, 2, 1, Class::Reading);
        mesh.connect(2, 3);
        assert!(mesh.run_until(30.0, |mesh| mesh.holdings(3).iter().any(|holding| !holding.owed.is_empty())));
    });
}

#[test]
fn a_sensor_stays_awake_for_a_neighbour_that_cannot_be_told_its_hours() {
    let radio = Radio { metered: true, ..radios()[0].clone() };
    let mut mesh = Harness::of(workload(&[Post, Sensor], &radio, 10.0), Options::default());
    mesh.connect(1, 2);
    mesh.run_for(600.0);
    assert_eq!(awake_share(&mut mesh, 2), 1.0);
    let id = send(&mut mesh, 1, 2, Class::Task);
    assert!(arrives_within(&mut mesh, id, 1.0));
}

#[test]
fn a_call_wakes_a_node_in_50_ms() {
    let mut mesh = Harness::of(workload(&[Post, Sensor], &radios()[0], 10.0), Options::default());
    mesh.connect(1, 2);
    mesh.run_for(105.0);
    mesh.status(2);
    assert!((mesh.mesh().now_s() - 105.05).abs() < 1e-5);
}

#[test]
fn the_record_counts_sleep_but_neither_wakings_nor_time_switched_off() {
    let script = Script::new(Workload { duration_s: 50.0, ..workload(&[Post, Sensor], &radios()[0], 10.0) });
    let mut mesh = Mesh::new(Arc::new(script), Options::default()).unwrap();
    mesh.run_until(44.0).unwrap();
    mesh.act(NodeId(2), Kill).unwrap();
    mesh.run_until(50.0).unwrap();
    let air = mesh.finish().unwrap().0.air;
    let asleep_s = |start_s| air.iter().find(|row| (row.start_s, row.node.0) == (start_s, 2)).unwrap().asleep_s;
    assert!((9.0..9.45).contains(&asleep_s(30)) && (3.0..3.51).contains(&asleep_s(40)), "{air:?}");
    assert!(air.iter().all(|row| row.node.0 == 2 || row.asleep_s == 0.0));
}

#[test]
fn a_sensor_sleeps_though_its_only_mirror_does_too() {
    let (roles, links) = chain(3);
    play(&roles, &links, 60.0, |mesh| {
        let asleep_ms = mesh.status(3).counters.asleep_ms;
        for _ in 0..20 {
            send(mesh, 3, 1, Class::Reading);
            mesh.run_for(30.0);
        }
        let share = (mesh.status(3).counters.asleep_ms - asleep_ms) as f64 / 600e3;
        assert!(share > 0.7, "it slept for {share} of the time");
    });
}

/// An open bug: see docs/known-issues.md.
#[test]
#[should_panic(expected = "kept awake")]
fn a_revoked_sensor_does_not_keep_its_neighbour_awake() {
    let (roles, links) = chain(4);
    play(&roles, &links, 10.0, |mesh| {
        let ruling = embermesh_trust::Ruling::Revoke { node: NodeId(4), up_to_generation: 0 };
        let decree = mesh.mesh().fleet().decree(ruling);
        mesh.call(1, embermesh_api::Request::Publish(Box::new(decree)));
        for _ in 0..200 {
            mesh.act(4, [Kill, Start]);
            mesh.run_for(6.0);
        }
        assert!(awake_share(mesh, 3) < 0.25, "kept awake");
    });
}
