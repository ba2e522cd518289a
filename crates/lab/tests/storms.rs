//! A mesh's own talk does not fill the air that its messages need.

use std::path::Path;
use std::sync::Arc;

use embermesh_bundle::{Class, Role};
use embermesh_lab::sim::{Harness, Mesh, Options};
use embermesh_lab::{Script, Summary};
use embermesh_workload::{Radio, Workload};

#[test]
fn the_heal_storm_keeps_every_promise() {
    let scenario = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/heal-storm.toml");
    let script = Arc::new(Script::new(Workload::load(&scenario).unwrap()));
    let mut mesh = Mesh::new(Arc::clone(&script), Options::default()).unwrap();
    mesh.run_until(script.workload.duration_s).unwrap();
    let (record, inside) = mesh.finish().unwrap();
    let summary = Summary::new(&script, &record, Some(&inside));
    assert!(summary.kept(), "{summary}");
}

#[test]
fn readings_keep_to_the_clean_links_of_a_grid_whose_longer_ones_lose_most_frames() {
    const SIDE: u32 = 5;
    let nodes = 1..=SIDE * SIDE;
    let mut workload = Harness::workload(&[vec![Role::Post], vec![Role::Sensor; 24]].concat());
    workload.radios[0] = Radio::ideal("field", 50_000, 20.0, 240);
    let mut mesh = Harness::of(workload, Options::default());
    for (a, b) in nodes.clone().flat_map(|a| (1..a).map(move |b| (a, b))) {
        let (across, down) = (((a - 1) % SIDE).abs_diff((b - 1) % SIDE), (a - 1) / SIDE - (b - 1) / SIDE);
        match across.pow(2) + down.pow(2) {
            1 => mesh.connect_with_loss(a, b, 0.02),
            2..=5 => mesh.connect_with_loss(a, b, 0.6),
            _ => {}
        }
    }
    mesh.run_for(60.0);
    let mut sent = 0;
    for sensor in nodes.skip(1).cycle().take(24 * 6) {
        mesh.send(sensor, 1, Class::Reading, &[7; 300], 86_400.0).unwrap();
        sent += 1;
        mesh.run_for(1.25);
    }
    mesh.run_for(30.0);
    assert_eq!(mesh.delivered(1).len(), sent);
}
