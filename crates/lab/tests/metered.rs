//! A metered radio costs little while it is idle, and is used only when no free one will do.

use embermesh_bundle::{Class, Instant, NodeId, Role};
use embermesh_lab::sim::{Harness, Options};
use embermesh_workload::{Contact, Radio};

const SATELLITE: usize = 1;

/// Truck 3 has a satellite link to post 1, which is faster than the free radio that all three have.
fn fleet(metered: bool, loss: f64) -> Harness {
    let mut workload = Harness::workload(&[Role::Post, Role::Sensor, Role::Truck]);
    // A carrier also charges for IP and UDP headers, which are 12 bytes longer than the model's framing.
    workload.radios.push(Radio { metered, overhead_us: 12.0, ..Radio::ideal("satellite", 8_000_000, 300.0, 1200) });
    [0, 2].into_iter().for_each(|node| workload.nodes[node].radios.push(SATELLITE));
    workload.contacts = vec![Contact { start_s: 0.0, end_s: 1e6, a: NodeId(1), b: NodeId(3), radio: SATELLITE, loss }];
    Harness::of(workload, Options::default())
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

fn noise(len: usize) -> Vec<u8> {
    use rand::{Rng, SeedableRng};
    rand_chacha::ChaCha8Rng::seed_from_u64(1).random_iter().take(len).collect()
}
