//! Contacts that are too short to begin a meeting and use it too.

use embermesh_bundle::Role;
use embermesh_lab::sim::Options;

use crate::*;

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
