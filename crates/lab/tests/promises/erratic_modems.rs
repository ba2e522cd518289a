//! LoRa modems that wait for up to 400 ms before each datagram, as a stock RNode does.

use crate::rounds_in_trees::{mesh, waits_s};

#[test]
fn a_camp_of_44_is_not_long_in_starting() {
    let places = Vec::from_iter((0..45).map(|x| (x, 0)));
    let waits_s = [1, 2, 3].map(|seed| {
        let mut workload = mesh(&places, f64::INFINITY, 300.0);
        (workload.seed, workload.radios[0].jitter_ms) = (seed, 400.0);
        waits_s(workload, 0.0)
    });
    let waits_s = waits_s.concat();
    let mean_s = waits_s.iter().sum::<f64>() / waits_s.len() as f64;
    assert!(mean_s < 30.0, "its first readings take {mean_s:.0} s");
}
