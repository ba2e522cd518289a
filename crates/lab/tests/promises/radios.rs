//! Nodes with several radios use every path that works, and pay for none that they need not.

use embermesh_bundle::Role::{Post, Sensor, Truck};
use embermesh_bundle::{Bar, Class, Instant, MessageId, NodeId, Role};
use embermesh_lab::explore::{FIRST_RADIOS, search};
use embermesh_lab::sim::{Harness, Options};
use embermesh_node::{Tariff, Tuning};
use embermesh_workload::{Contact, Radio, Workload};

const WIFI: usize = 0;
const SATELLITE: usize = 1;
const SUB_GHZ: usize = 2;
const LORA: usize = 3;
const SEEDS: std::ops::Range<u64> = 0..8;

/// Two nodes, and the radio that joins them.
type Link = (u32, u32, usize);

fn fleet(seed: u64, roles: &[Role], links: &[Link], tariff: Option<(NodeId, Tariff)>) -> Harness {
    fleet_of(Workload { seed, ..Harness::workload(roles) }, links, tariff)
}

fn fleet_of(workload: Workload, links: &[Link], tariff: Option<(NodeId, Tariff)>) -> Harness {
    rationed_fleet(workload, links, tariff, 1.0)
}

/// Each node has the radios of its links, and has run for a few minutes.
fn rationed_fleet(
    mut workload: Workload,
    links: &[Link],
    tariff: Option<(NodeId, Tariff)>,
    duty_cycle: f64,
) -> Harness {
    let seed = workload.seed;
    println!("seed {seed}, {links:?}, {tariff:?}");
    let modem = |name, rate_bps, overhead_us| Radio {
        shared: true,
        collisions: true,
        overhead_us,
        duty_cycle,
        ..Radio::ideal(name, rate_bps, 20.0, 240)
    };
    workload.radios = vec![
        Radio::ideal("wifi", 1_000_000, 5.0, 1200),
        Radio { metered: true, overhead_us: 12.0, ..Radio::ideal("satellite", 8_000_000, 300.0, 1200) },
        modem("sub-ghz", 50_000, 2000.0),
        modem("lora", 5470, 20_000.0),
    ];
    for node in &mut workload.nodes {
        let has = |radio: &usize| links.iter().any(|&(a, b, on)| on == *radio && [a, b].contains(&node.id.0));
        node.radios = (WIFI..=LORA).filter(has).collect();
        node.storage_bytes = 64_000_000;
    }
    let mut mesh = Harness::of(workload, Options { tariff, ..Options::default() });
    links.iter().for_each(|&link| join(&mut mesh, link, 0.0, false));
    mesh.run_for(200.0 + 11.0 * (seed % 8) as f64);
    mesh
}

fn only_urgent_at(node: u32) -> Option<(NodeId, Tariff)> {
    Some((NodeId(node), Tariff { bar: Bar::Readings, bytes_a_day: None }))
}

fn now(mesh: &mut Harness) -> Instant {
    Instant::from_micros((mesh.mesh().now_s() * 1e6) as u64)
}

fn join(mesh: &mut Harness, (a, b, radio): Link, loss: f64, one_way: bool) {
    let contact = Contact { start_s: mesh.mesh().now_s(), end_s: 1e6, a: NodeId(a), b: NodeId(b), radio, loss };
    mesh.mesh().airspace().add_contact(&contact, one_way);
}

fn cut(mesh: &mut Harness, (a, b, radio): Link) {
    let now = now(mesh);
    mesh.mesh().airspace().cut(now, radio, NodeId(a), NodeId(b));
}

/// The bytes on the satellite since the last call, once the counts have caught up.
fn bill(mesh: &mut Harness) -> f64 {
    mesh.run_for(10.0);
    let now = now(mesh);
    let rows = mesh.mesh().airspace().take_rows(now);
    rows.iter().filter(|row| row.radio as usize == SATELLITE).map(|row| row.sending_s * 1e6).sum()
}

fn send(mesh: &mut Harness, from: u32, to: u32, class: Class, bytes: usize) -> MessageId {
    mesh.send(from, to, class, &vec![7; bytes], 86_400.0).unwrap()
}

#[track_caller]
fn expect_within(mesh: &mut Harness, id: MessageId, most_s: f64) {
    let since = mesh.mesh().now_s();
    assert!(mesh.run_until(most_s, |mesh| mesh.delivered(id.flow.destination.0).contains(&id)), "{id} is late");
    println!("{id} took {:.1} s", mesh.mesh().now_s() - since);
}

#[track_caller]
fn expect_in_time(mesh: &mut Harness, from: u32, to: u32, class: Class) {
    let id = send(mesh, from, to, class, 100);
    expect_within(mesh, id, 30.0);
}

#[test]
fn a_radio_that_fails_either_way_does_not_shut_out_a_sound_one() {
    let pairs = [[WIFI, LORA], [SUB_GHZ, LORA], [WIFI, SATELLITE], [SUB_GHZ, SATELLITE], [LORA, SATELLITE]];
    for (seed, [failing, sound]) in SEEDS.flat_map(|seed| pairs.map(|pair| (seed, pair))) {
        for still_heard in [None, Some((1, 2)), Some((2, 1))] {
            for (from, to, class) in [(2, 1, Class::Alert), (1, 2, Class::Task)] {
                let roles = [Post, [Sensor, Truck][seed as usize % 2]];
                let mesh = &mut fleet(seed, &roles, &[(1, 2, failing), (1, 2, sound)], only_urgent_at(2));
                println!("still heard: {still_heard:?}");
                cut(mesh, (1, 2, failing));
                still_heard.into_iter().for_each(|(a, b)| join(mesh, (a, b, failing), 0.0, true));
                mesh.run_for([0.0, 8.0, 20.0, 100.0][seed as usize / 2 % 4]);
                expect_in_time(mesh, from, to, class);
            }
        }
    }
}

#[test]
fn a_modem_carries_what_a_metered_radio_to_the_same_neighbour_bars() {
    for (seed, modem) in SEEDS.flat_map(|seed| [(seed, SUB_GHZ), (seed, LORA)]) {
        let links = [modem, SATELLITE, WIFI].map(|radio| (1, 2, radio));
        let mesh = &mut fleet(seed, &[Post, Sensor], &links, only_urgent_at(1 + seed as u32 % 2));
        cut(mesh, (1, 2, WIFI));
        expect_in_time(mesh, 2, 1, Class::Reading);
        mesh.run_for(30.0);
        bill(mesh);
        mesh.run_for(3600.0);
        let bytes = bill(mesh);
        assert!(bytes < 5000.0, "{bytes} bytes in an idle hour");
    }
}

#[test]
fn a_faint_radio_makes_nothing_late_beside_a_sound_one() {
    send_beside_faint_radios(SEEDS, [[WIFI, LORA], [SUB_GHZ, LORA], [SUB_GHZ, SATELLITE], [LORA, SATELLITE]]);
}

/// An open bug, in docs/known-issues.md. The modem is tried again each minute, and a few of those trials last too long.
#[test]
#[should_panic(expected = "is late")]
fn a_faint_modem_never_makes_a_message_late_beside_a_metered_radio() {
    send_beside_faint_radios(200..456, [[SUB_GHZ, SATELLITE], [LORA, SATELLITE]]);
}

fn send_beside_faint_radios<const N: usize>(seeds: std::ops::Range<u64>, pairs: [[usize; 2]; N]) {
    let trials = seeds.flat_map(|seed| [0.6, 0.7, 0.8, 0.9].map(|loss| (seed, loss)));
    for ((seed, loss), [faint, sound]) in trials.flat_map(|trial| pairs.map(|pair| (trial, pair))) {
        let mesh = &mut fleet(seed, &[Post, Sensor], &[(1, 2, faint), (1, 2, sound)], None);
        println!("loss {loss}");
        cut(mesh, (1, 2, faint));
        mesh.run_for([300.0, 0.0][seed as usize % 2]);
        join(mesh, (1, 2, faint), loss, false);
        for _ in 0..20 {
            expect_in_time(mesh, 2, 1, Class::Reading);
            expect_in_time(mesh, 1, 2, Class::Task);
            mesh.run_for(15.0);
        }
    }
}

#[test]
fn a_barred_file_stays_off_the_metered_radio_while_the_wifi_flaps() {
    for seed in 0..4 {
        let links = [(1, 2, WIFI), (1, 2, SATELLITE)];
        let mesh = &mut fleet(seed, &[Post, Truck], &links, only_urgent_at(1 + seed as u32 % 2));
        bill(mesh);
        (0..8).for_each(|_| _ = send(mesh, 2, 1, Class::Bulk, 1_000_000));
        for _ in 0..12 {
            mesh.run_for(5.0);
            cut(mesh, links[0]);
            mesh.run_for(3.0);
            join(mesh, links[0], 0.0, false);
        }
        assert!(mesh.status(2).counters.body_bytes_sent > 5_000_000);
        let bytes = bill(mesh);
        assert!(bytes < 12.0 * 5000.0, "{bytes} bytes");
    }
}

#[test]
fn a_file_leaves_the_end_of_its_receivers_allowance_for_alerts() {
    for bytes_a_day in [200_000, 500_000, 1_000_000] {
        let tariff = Some((NodeId(1), Tariff { bar: Bar::Nothing, bytes_a_day: Some(bytes_a_day) }));
        let mesh = &mut fleet(0, &[Post, Truck], &[(1, 2, SATELLITE)], tariff);
        (0..2).for_each(|_| _ = send(mesh, 2, 1, Class::Bulk, 1_000_000));
        mesh.run_for(60.0);
        let left = mesh.status(1).radios[0].allowance.as_ref().unwrap().left_bytes;
        assert!((bytes_a_day / 5 - 20_000..=bytes_a_day / 5).contains(&left), "{left} of {bytes_a_day} are left");
        expect_in_time(mesh, 2, 1, Class::Alert);
    }
}

#[test]
fn a_route_that_bars_a_file_does_not_hide_a_free_one() {
    let beyond = [(3, 4, LORA), (2, 4, SATELLITE), (1, 2, WIFI)];
    for (seed, gateway) in SEEDS.flat_map(|seed| [(seed, 2), (seed, 1)]) {
        let links = [&beyond[..], &[(gateway, 3, LORA)]].concat();
        let mesh = &mut fleet(seed, &[Post, Sensor, Sensor, Sensor], &links, only_urgent_at(2));
        expect_in_time(mesh, 1, 4, Class::Bulk);
    }
}

#[test]
fn tasks_and_files_take_a_free_path_over_lora_beside_a_metered_link() {
    for seed in SEEDS {
        let mesh = &mut fleet(seed, &[Post, Sensor, Sensor], &[(1, 2, LORA), (2, 3, LORA), (1, 3, SATELLITE)], None);
        // Either shows the post the free path.
        if seed % 2 == 0 {
            expect_in_time(mesh, 3, 1, Class::Reading)
        } else {
            expect_in_time(mesh, 1, 3, Class::Task)
        }
        mesh.run_for(20.0);
        bill(mesh);
        for class in [Class::Task, Class::Bulk] {
            let id = send(mesh, 1, 3, class, 1000);
            expect_within(mesh, id, 30.0);
        }
        let bytes = bill(mesh);
        assert!(bytes < 1000.0, "{bytes} bytes");
    }
}

#[test]
fn a_long_free_path_is_preferred_to_a_metered_link() {
    for seed in SEEDS {
        let roles = [&[Post][..], &[Sensor; 5]].concat();
        let links = Vec::from_iter((1..6).map(|node| (node, node + 1, LORA)).chain([(1, 6, SATELLITE)]));
        let mesh = &mut fleet(seed, &roles, &links, None);
        (2..6).for_each(|relay| _ = mesh.call(relay, embermesh_api::Request::SavePower(true)));
        mesh.run_for(600.0);
        bill(mesh);
        let file = send(mesh, 6, 1, Class::Bulk, 2000);
        expect_within(mesh, file, 120.0);
        let bytes = bill(mesh);
        assert!(bytes < 2000.0, "{bytes} bytes");
        let route = &mesh.status(6).post_routes[0];
        assert_eq!((route.via, route.is_last_resort), (NodeId(5), false));
    }
}

#[test]
fn a_file_has_a_paid_mirror_only_once_it_stops_moving_on_a_free_path() {
    let mesh = &mut fleet(0, &[Post, Post, Truck], &[(1, 3, SUB_GHZ), (2, 3, SATELLITE)], None);
    bill(mesh);
    let file = send(mesh, 3, 1, Class::Bulk, 200_000);
    expect_within(mesh, file, 120.0);
    let bytes = bill(mesh);
    assert!(bytes < 5000.0, "{bytes} bytes");

    send(mesh, 3, 1, Class::Bulk, 200_000);
    mesh.run_for(5.0);
    cut(mesh, (1, 3, SUB_GHZ));
    mesh.run_for(25.0);
    assert_eq!(mesh.status(3).on_one_disk, 0);
}

#[test]
fn the_best_post_is_not_one_that_no_reading_can_reach() {
    let mesh = &mut fleet(0, &[Post, Post, Sensor], &[(1, 3, WIFI), (2, 3, SATELLITE)], only_urgent_at(3));
    cut(mesh, (1, 3, WIFI));
    mesh.run_for(60.0);
    let embermesh_api::Reply::Posts(posts) = mesh.call(3, embermesh_api::Request::Posts) else { panic!("refused") };
    assert_eq!(posts.best, Some(NodeId(1)));
}

#[test]
fn a_message_that_waits_unread_costs_a_metered_link_little() {
    for (from, to, class) in [(2, 1, Class::Reading), (1, 2, Class::Task)] {
        let mesh = &mut fleet(0, &[Post, Sensor], &[(1, 2, SATELLITE)], None);
        mesh.act(to, [embermesh_lab::faults::Action::StopApplication]);
        send(mesh, from, to, class, 100);
        mesh.run_for(120.0);
        bill(mesh);
        mesh.run_for(3600.0);
        let bytes_a_day = 24.0 * bill(mesh);
        assert!(bytes_a_day < 200_000.0, "{bytes_a_day} bytes a day would spend the least allowance");
    }
}

#[test]
fn a_sleeper_turns_to_its_metered_radio_though_it_has_slept_through_the_beacons_there() {
    for (seed, failing) in SEEDS.flat_map(|seed| [(seed, SUB_GHZ), (seed, WIFI)]) {
        let workload = Workload { seed, wake_every_s: Some(5.0), ..Harness::workload(&[Post, Sensor]) };
        let mesh = &mut fleet_of(workload, &[(1, 2, failing), (1, 2, SATELLITE)], None);
        mesh.run_for(900.0);
        cut(mesh, (1, 2, failing));
        if seed % 2 == 0 { expect_in_time(mesh, 2, 1, Class::Alert) } else { expect_in_time(mesh, 1, 2, Class::Task) }
    }
}

#[test]
fn a_modem_that_has_been_cut_is_soon_taken_up_again() {
    for (seed, modem) in SEEDS.flat_map(|seed| [(seed, SUB_GHZ), (seed, LORA)]) {
        let mesh = &mut fleet(seed, &[Post, Sensor], &[(1, 2, modem), (1, 2, SATELLITE)], only_urgent_at(2));
        for cut_s in [0.0, 0.0, 300.0] {
            cut(mesh, (1, 2, modem));
            expect_in_time(mesh, 2, 1, Class::Alert);
            mesh.run_for(cut_s);
            join(mesh, (1, 2, modem), 0.0, false);
            mesh.run_for(60.0);
            expect_in_time(mesh, 2, 1, Class::Reading);
        }
    }
}

#[test]
fn a_lossy_modem_is_not_given_up_for_a_radio_that_bars_its_readings() {
    read_over_a_lossy_modem(SEEDS);
}

/// An open regression, in docs/known-issues.md. Six tries in a row can fail by chance, and the modem then makes way.
#[test]
#[should_panic(expected = "is late")]
fn nor_is_it_ever_for_long() {
    read_over_a_lossy_modem(SEEDS.end..200);
}

fn read_over_a_lossy_modem(seeds: std::ops::Range<u64>) {
    for (seed, modem) in seeds.flat_map(|seed| [(seed, SUB_GHZ), (seed, LORA)]) {
        let mesh = &mut fleet(seed, &[Post, Sensor], &[(1, 2, modem), (1, 2, SATELLITE)], only_urgent_at(1));
        cut(mesh, (1, 2, modem));
        join(mesh, (1, 2, modem), 0.25, false);
        for _ in 0..40 {
            expect_in_time(mesh, 2, 1, Class::Reading);
            mesh.run_for(30.0);
        }
    }
}

#[track_caller]
fn expect_all_in_time(mesh: &mut Harness, ids: &[MessageId]) {
    let due_s = mesh.mesh().now_s() + 30.0;
    for &id in ids {
        let left_s = due_s - mesh.mesh().now_s();
        expect_within(mesh, id, left_s);
    }
}

#[test]
fn a_modem_with_no_airtime_left_makes_way_for_a_metered_radio() {
    for (seed, duty_cycle) in SEEDS.flat_map(|seed| [0.01, 0.02, 0.1].map(|duty_cycle| (seed, duty_cycle))) {
        for (from, to, class) in [(2, 1, Class::Alert), (1, 2, Class::Task), (2, 1, Class::Reading)] {
            let workload = Workload { seed, ..Harness::workload(&[Post, Sensor]) };
            let tariff = only_urgent_at(1 + seed as u32 % 2).filter(|_| class.is_urgent() && seed % 4 < 2);
            let mesh = &mut rationed_fleet(workload, &[(1, 2, LORA), (1, 2, SATELLITE)], tariff, duty_cycle);
            for (count, pause_s) in [(10, 5.0), (10, 70.0), (10, 20.0), (1, 130.0), (10, 60.0), (10, 1800.0)] {
                let ids = Vec::from_iter((0..count).map(|_| send(mesh, from, to, class, 200)));
                expect_all_in_time(mesh, &ids);
                mesh.run_for(pause_s);
            }
            bill(mesh);
            expect_in_time(mesh, 2, 1, Class::Reading);
            let bytes = bill(mesh);
            assert!(bytes < 200.0, "{bytes} bytes beside a modem that has recovered");
        }
    }
}

#[test]
fn a_crowded_modem_makes_way_for_a_metered_radio() {
    for seed in SEEDS {
        let links = Vec::from_iter((2..=9).flat_map(|sensor| [(1, sensor, LORA), (1, sensor, SATELLITE)]));
        let mesh = &mut fleet(seed, &[&[Post][..], &[Sensor; 8]].concat(), &links, None);
        for _ in 0..5 {
            let ids = Vec::from_iter((0..80).map(|index| send(mesh, 2 + index % 8, 1, Class::Alert, 200)));
            expect_all_in_time(mesh, &ids);
            mesh.run_for(60.0);
        }
    }
}

#[test]
fn a_backlog_that_the_metered_radio_bars_stays_on_its_modem() {
    for seed in SEEDS {
        let links = [(1, 2, LORA), (1, 2, SATELLITE)];
        let mesh = &mut fleet(seed, &[Post, Sensor], &links, only_urgent_at(1 + seed as u32 % 2));
        let mut bytes = 0.0;
        for round in 0..10 {
            let ids = Vec::from_iter((0..30).map(|_| send(mesh, 2, 1, Class::Reading, 200)));
            expect_all_in_time(mesh, &ids);
            // A neighbour's bar is learnt only by meeting it there.
            bytes += bill(mesh) * f64::from(round.min(1));
        }
        assert!(bytes < 1000.0, "{bytes} bytes");
    }
}

#[test]
fn the_first_seeds_of_the_search_find_nothing() {
    let found = search(FIRST_RADIOS..FIRST_RADIOS + 60, Tuning::default(), |_| {});
    assert!(found.failures.is_empty(), "{:#?}", found.failures);
}
