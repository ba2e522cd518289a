//! Contacts that are too short to begin a meeting and use it too.

use embermesh_bundle::Role;
use embermesh_lab::sim::Options;

use super::*;

#[test]
fn a_file_crosses_a_slow_link_in_contacts_of_two_seconds() {
    for (rate_bps, delay_ms, apart_s) in [(1_000_000, 300.0, 5.0), (20_000, 100.0, 5.0), (1_000_000, 300.0, 20.0)] {
        let mut workload = Harness::workload(&[Role::Post, Role::Sensor]);
        (workload.radios[0].rate_bps, workload.radios[0].delay_ms) = (rate_bps, delay_ms);
        let mut mesh = Harness::of(workload, Options::default());
        contact(&mut mesh, &[(POST, 2)], 15.0, 8.0);
        let file = send(&mut mesh, 2, POST, Class::Bulk);
        let mut extra_s = [0.0, 1.3, 0.4, 1.9, 0.9].into_iter().cycle();
        let round = |mesh: &mut Harness| contact(mesh, &[(POST, 2)], 2.0, apart_s + extra_s.next().unwrap());
        assert_eq!(after_rounds(&mut mesh, &[file], 33, round), NOTHING, "{rate_bps} bit/s, {apart_s} s apart");
    }
}

#[test]
fn brief_passes_do_not_hold_up_a_steady_path() {
    for (rate_bps, delay_ms) in [(1_000_000, 300.0), (20_000, 100.0)] {
        let mut workload = Harness::workload(&[Role::Post, Role::Sensor, Role::Drone]);
        (workload.radios[0].rate_bps, workload.radios[0].delay_ms) = (rate_bps, delay_ms);
        let mut mesh = Harness::of(workload, Options::default());
        connect(&mut mesh, &[(POST, 2), (2, 3)]);
        mesh.run_for(70.0);
        for pass in 0..8 {
            contact(&mut mesh, &[(POST, 3)], 3.0, 0.5);
            let ids = [send(&mut mesh, 3, POST, Class::Reading), send(&mut mesh, POST, 3, Class::Task)];
            mesh.run_for(30.0);
            assert!(ids.iter().all(|&id| has_arrived(&mesh, id)), "{rate_bps} bit/s, pass {pass}");
            mesh.run_for(22.0);
        }
    }
}
