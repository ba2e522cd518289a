//! A metered radio costs little while it is idle, and is used only when no free one will do, for what its tariff allows.

use embermesh_bundle::{Bar, Class, Instant, NodeId, Role};
use embermesh_lab::faults::Action;
use embermesh_lab::sim::{Harness, Options};
use embermesh_node::Tariff;
use embermesh_workload::{Contact, Radio};

const SATELLITE: usize = 1;

/// Truck 3 has a satellite link to post 1, which is faster than the free radio that all three have.
fn fleet(metered: bool, loss: f64) -> Harness {
    fleet_of(&[Role::Post, Role::Sensor, Role::Truck], metered, loss, Options::default())
}

/// The same with drone 4, and with limits that only `payer` is told of.
fn limited(payer: u32, bar: Bar, bytes_a_day: Option<u64>) -> Harness {
    let options = Options { tariff: Some((NodeId(payer), Tariff { bar, bytes_a_day })), ..Options::default() };
    let mut mesh = fleet_of(&[Role::Post, Role::Sensor, Role::Truck, Role::Drone], true, 0.02, options);
    mesh.connect(2, 3);
    mesh
}

fn fleet_of(roles: &[Role], metered: bool, loss: f64, options: Options) -> Harness {
    let mut workload = Harness::workload(roles);
    // A carrier also charges for IP and UDP headers, which are 12 bytes longer than the model's framing.
    workload.radios.push(Radio { metered, overhead_us: 12.0, ..Radio::ideal("satellite", 8_000_000, 300.0, 1200) });
    [0, 2].into_iter().for_each(|node| workload.nodes[node].radios.push(SATELLITE));
    workload.contacts = vec![Contact { start_s: 0.0, end_s: 1e6, a: NodeId(1), b: NodeId(3), radio: SATELLITE, loss }];
    Harness::of(workload, options)
}

/// In both directions, since the last call. At 8 Mbit/s, a second of airtime is a megabyte.
fn megabytes_after(mesh: &mut Harness, seconds: f64) -> f64 {
    mesh.run_for(seconds);
    let now = Instant::from_micros((mesh.mesh().now_s() * 1e6) as u64);
    let rows = mesh.mesh().airspace().take_rows(now);
    rows.iter().filter(|row| row.radio as usize == SATELLITE).map(|row| row.sending_s).sum()
}

#[test]
fn an_idle_link_costs_under_5_mb_a_month_and_is_ready_for_a_task() {
    for (metered, loss, expected) in [(false, 0.02, 200.0..1000.0), (true, 0.0, 0.0..5.0), (true, 0.02, 0.0..5.0)] {
        let mut mesh = fleet(metered, loss);
        mesh.connect(2, 3);
        megabytes_after(&mut mesh, 600.0);
        let monthly = 30.0 * 4.0 * megabytes_after(&mut mesh, 6.0 * 3600.0);
        println!("metered {metered}, loss {loss}: {monthly:.1} MB a month");
        assert!(expected.contains(&monthly));
        let task = mesh.send(1, 2, Class::Task, b"report", 600.0).unwrap();
        mesh.run_for(10.0);
        assert_eq!(mesh.delivered(2), [task]);
    }
}

#[test]
fn a_photograph_takes_it_only_while_there_is_no_free_way() {
    for free_links in [&[(1, 3)][..], &[(1, 2), (2, 3)]] {
        let mut mesh = fleet(true, 0.02);
        for is_free in [false, true, false, true] {
            free_links.iter().for_each(|&(a, b)| if is_free { mesh.connect(a, b) } else { mesh.cut(a, b) });
            megabytes_after(&mut mesh, 60.0);
            let photograph = mesh.send(3, 1, Class::Bulk, &noise(60_000), 3600.0).unwrap();
            let megabytes = megabytes_after(&mut mesh, 30.0);
            assert_eq!(mesh.delivered(1).last(), Some(&photograph), "{free_links:?}, free {is_free}");
            assert!(
                if is_free { megabytes < 0.002 } else { megabytes > 0.06 },
                "{free_links:?}, free {is_free}: {megabytes} MB"
            );
        }
    }
}

#[test]
fn a_class_that_either_end_bars_goes_by_carrier_while_the_rest_cross() {
    for (payer, bar) in [(3, Bar::Files), (3, Bar::Readings), (1, Bar::Files), (1, Bar::Readings)] {
        let mut mesh = limited(payer, bar, None);
        megabytes_after(&mut mesh, 120.0);
        let task = mesh.send(1, 2, Class::Task, b"report", 600.0).unwrap();
        let sizes = [(Class::Alert, 100), (Class::Reading, 1500), (Class::Bulk, 60_000)];
        let mut sent = Vec::new();
        for (source, (class, len)) in [2, 3].into_iter().flat_map(|source| sizes.map(|size| (source, size))) {
            sent.push(mesh.send(source, 1, class, &noise(len), 7200.0).unwrap());
        }
        mesh.run_for(15.0);
        assert_eq!(mesh.delivered(2), [task], "{payer}, {bar:?}");
        for id in &sent {
            assert_eq!(mesh.delivered(1).contains(id), bar.admits(id.flow.class), "{payer}, {bar:?}: {id}");
        }
        mesh.run_for(300.0);
        for node in [2, 3] {
            let status = mesh.status(node);
            assert!(status.on_one_disk == 0 && !status.over_capacity, "{payer}, {bar:?}");
            assert!(status.neighbours.iter().all(|neighbour| !neighbour.suspect), "{payer}, {bar:?}");
        }
        for host in [1, 3, 1] {
            mesh.connect(4, host);
            mesh.run_for(30.0);
            mesh.cut(4, host);
            mesh.run_for(120.0);
        }
        assert_eq!(mesh.delivered(1).len(), sent.len(), "{payer}, {bar:?}");
        let megabytes = megabytes_after(&mut mesh, 10.0);
        assert!(megabytes < 0.015, "{payer}, {bar:?}: {megabytes} MB");
    }
}

#[test]
fn a_file_under_way_does_not_follow_its_meeting_onto_a_radio_that_bars_it() {
    let mut mesh = limited(3, Bar::Files, None);
    mesh.connect(1, 3);
    mesh.run_for(120.0);
    let file = mesh.send(3, 1, Class::Bulk, &noise(900_000), 7200.0).unwrap();
    megabytes_after(&mut mesh, 2.0);
    mesh.cut(1, 3);
    let task = mesh.send(1, 2, Class::Task, b"report", 600.0).unwrap();
    mesh.run_for(30.0);
    assert_eq!(mesh.delivered(2), [task]);
    let megabytes = megabytes_after(&mut mesh, 120.0);
    assert!(megabytes < 0.02 && mesh.delivered(1).is_empty(), "{megabytes} MB");
    mesh.connect(1, 3);
    mesh.run_for(60.0);
    assert_eq!(mesh.delivered(1), [file]);
}

#[test]
fn an_allowance_keeps_its_end_for_tasks_holds_through_restarts_and_is_renewed_after_a_day() {
    let mut mesh = limited(3, Bar::Nothing, Some(1_000_000));
    let left = |mesh: &mut Harness| mesh.status(3).radios[SATELLITE].allowance.as_ref().unwrap().left_bytes;
    mesh.run_for(120.0);
    (0..20).for_each(|_| _ = mesh.send(3, 1, Class::Bulk, &noise(60_000), 200_000.0).unwrap());
    assert!(mesh.run_until(120.0, |mesh| !mesh.status(3).radios[SATELLITE].barred.is_empty()));
    let task = mesh.send(1, 2, Class::Task, b"report", 600.0).unwrap();
    mesh.run_for(30.0);
    assert_eq!(mesh.delivered(2), [task]);
    assert_eq!(mesh.status(3).radios[SATELLITE].barred, [Class::Reading, Class::Bulk]);
    let (files, before) = (mesh.delivered(1).len(), left(&mut mesh));
    assert!((8..14).contains(&files) && (150_000..200_000).contains(&before), "{files} files, {before} bytes left");

    mesh.act(3, [Action::Kill, Action::LoseUnsynced, Action::Start]);
    mesh.run_for(120.0);
    assert!((before - 20_000..before).contains(&left(&mut mesh)));

    (0..8).for_each(|_| _ = mesh.send(1, 3, Class::Task, &noise(50_000), 200_000.0).unwrap());
    megabytes_after(&mut mesh, 600.0);
    let megabytes = megabytes_after(&mut mesh, 23.0 * 3600.0);
    // The post's beacons still go.
    assert!(left(&mut mesh) == 0 && megabytes < 0.05, "{megabytes} MB");
    assert!(mesh.status(2).reachable_posts.is_empty() && mesh.delivered(1).len() == files);
    mesh.run_for(2.0 * 3600.0);
    assert!(mesh.delivered(3).len() == 8 && mesh.delivered(1).len() > files);
}

fn noise(len: usize) -> Vec<u8> {
    use rand::{Rng, SeedableRng};
    rand_chacha::ChaCha8Rng::seed_from_u64(1).random_iter().take(len).collect()
}
