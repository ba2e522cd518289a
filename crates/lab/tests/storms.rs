//! A mesh's own talk does not fill the air that its messages need.

use std::path::Path;
use std::sync::Arc;

use embermesh_bundle::{Class, Role};
use embermesh_lab::sim::{Harness, Mesh, Options};
use embermesh_lab::{EventKind, Record, Script, Summary};
use embermesh_workload::{Radio, Workload};

fn play(scenario: &Path) -> (Record, Summary) {
    let script = Arc::new(Script::new(Workload::load(scenario).unwrap()));
    let mut mesh = Mesh::new(Arc::clone(&script), Options::default()).unwrap();
    mesh.run_until(script.workload.duration_s).unwrap();
    let (record, inside) = mesh.finish().unwrap();
    let summary = Summary::new(&script, &record, Some(&inside));
    (record, summary)
}

#[test]
fn the_heal_storm_keeps_every_promise() {
    let (_, summary) = play(Path::new("../../scenarios/heal-storm.toml"));
    assert!(summary.kept(), "{summary}");
}

/// The post is away for half as long as in the scenario, and the run ends 90 s after it is back.
#[test]
fn copies_that_race_for_a_post_on_a_shared_channel_leave_air_to_drain_the_backlog() {
    let scenario = std::fs::read_to_string("../../scenarios/copy-pressure.toml").unwrap();
    let shorter = [("= 390", "= 210"), ("until_s = 600", "until_s = 300"), ("= 720", "= 300")];
    let file = tempfile::NamedTempFile::with_suffix(".toml").unwrap();
    std::fs::write(&file, shorter.iter().fold(scenario, |text, (from, to)| text.replace(from, to))).unwrap();
    let (record, _) = play(file.path());
    let count = |kind| record.events.iter().filter(|event| event.kind == kind && event.t_s >= 210.0).count();
    let (accepted, delivered) = (count(EventKind::Accepted), count(EventKind::Delivered));
    assert!(accepted > 3600 && delivered > accepted * 3 / 2, "{delivered} delivered, {accepted} accepted");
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
