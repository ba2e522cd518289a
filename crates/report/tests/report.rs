use std::fs;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::Command;

use base64::Engine;
use embermesh_bundle::NodeId;
use embermesh_lab::{AirRow, Event, EventKind, Record, Script, Summary};
use embermesh_report::{Played, Run};
use embermesh_workload::{Area, Workload};
use serde_json::{Value, json};
use tempfile::TempDir;

/// A sensor, a truck and a post in a line. The sensor is jammed from 10 s to 45 s, and sends at 20 s.
const SCENARIO: &str = r#"
duration_s = 90
radios.field = { rate_bps = 1000000, delay_ms = 5, mtu = 1200, range_m = 120 }
nodes = [{ role = "sensor", at = [0, 0] }, { role = "truck", at = [100, 0] }, { role = "post", at = [200, 0] }]
jammers = [{ centre = [0, 0], radius_m = 30, when = { from_s = 10, until_s = 45 } }]
traffic = [{ kind = "reading", from = 1, to = 3, bytes = 300, lifetime_s = 600, at_s = 20 }]
"#;

struct Written {
    page: String,
    path: PathBuf,
    folder: TempDir,
}

fn line_of_three() -> Workload {
    let folder = TempDir::new().unwrap();
    fs::write(folder.path().join("line.toml"), SCENARIO).unwrap();
    Workload::load(&folder.path().join("line.toml")).unwrap()
}

fn record(delivered_at_s: &[f64]) -> Record {
    let event = |t_s, kind, node, msg, value| Event { t_s, kind, node: NodeId(node), msg, value };
    let mut events = vec![event(20.0, EventKind::Accepted, 1, Some(0), 20.0)];
    events.extend(delivered_at_s.iter().map(|&at_s| event(at_s, EventKind::Delivered, 3, Some(0), 2.0)));
    events.extend((1..=3).map(|node| event(90.0, EventKind::Disk, node, None, 1e6)));
    let air = vec![AirRow {
        start_s: 40,
        node: NodeId(2),
        radio: 0,
        busy_s: 2.5,
        sent_bytes: 900,
        dropped: 0,
        overheard_s: 0.0,
        sending_s: 0.0,
        asleep_s: 0.0,
    }];
    Record { events, air }
}

fn write(source: &str, workload: Workload, record: &Record) -> Written {
    let (script, folder) = (&Script::new(workload), TempDir::new().unwrap());
    let summary = &Summary::new(script, record, None);
    let run = Run { source: Path::new(source), played: Played::OnRealProcesses, script, record, summary };
    let path = run.write_report(folder.path()).unwrap();
    Written { page: fs::read_to_string(&path).unwrap(), path, folder }
}

fn replay(page: &str) -> Value {
    let packed = page.split("application/octet-stream\">").nth(1).unwrap().split('<').next().unwrap();
    let gzip = base64::engine::general_purpose::STANDARD.decode(packed).unwrap();
    let mut json = String::new();
    flate2::read::GzDecoder::new(&gzip[..]).read_to_string(&mut json).unwrap();
    serde_json::from_str(&json).unwrap()
}

#[test]
fn a_good_run_shows_its_verdict_waits_airtime_and_storage() {
    let page = write("line", line_of_three(), &record(&[47.0])).page;
    for expected in [
        "Every promise was kept",
        "<td>27 s</td><td>25 s</td><td>2 s</td>",
        "<dd>25%</dd>",
        "<td>1 MB</td><td>25%",
        "Readings: p99 wait</dt><dd>27 s</dd>",
    ] {
        assert!(page.contains(expected), "{expected}");
    }
}

#[test]
fn waits_are_given_by_area_and_node() {
    let mut workload = line_of_three();
    let area = |name: &str, node| Area { name: name.to_owned(), outline: Vec::new(), nodes: vec![NodeId(node)] };
    workload.scene.as_mut().unwrap().areas = vec![area("<i>slope", 1), area("base", 3)];
    let page = write("line", workload, &record(&[47.0])).page;
    assert!(page.contains("<th>&lt;i&gt;slope</th><td>1 of 1</td><td>27 s</td>") && !page.contains("<th>base"));
    let of_the_sensor = json!([5, true, "1 of 1 delivered\np50 wait: 27 s\np99 wait: 27 s"]);
    assert_eq!(replay(&page)["waits"], json!({ "reading": [of_the_sensor, null, null] }));
}

#[test]
fn the_time_awake_is_mapped_if_the_sensors_sleep() {
    let mut record = record(&[47.0]);
    assert!(!write("line", line_of_three(), &record).page.contains("Time awake"));
    record.air.extend((0..9).map(|window| AirRow { asleep_s: 8.5, ..AirRow::unused(10 * window, NodeId(1), 0) }));
    let page = write("line", Workload { wake_every_s: Some(10.0), ..line_of_three() }, &record).page;
    assert!(page.contains("Time awake"));
    assert_eq!(replay(&page)["awake"], json!([[2, true, "awake for 15% of the time"], null, null]));
}

#[test]
fn a_message_that_never_arrives_is_not_left_out_of_the_headline() {
    let page = write("line", Workload { contacts: Vec::new(), ..line_of_three() }, &record(&[])).page;
    assert!(page.contains("Readings: p99 wait</dt><dd>≥ 70 s</dd>") && page.contains("No path."));
}

#[test]
fn a_shared_channel_gets_its_own_line() {
    let mut record = record(&[47.0]);
    assert!(!write("line", line_of_three(), &record).page.contains("with what it overheard"));
    record.air[0].overheard_s = 5.0;
    let page = write("line", line_of_three(), &record).page;
    assert!(page.contains("with what it overheard") && page.contains("Busiest channel</dt><dd>75%</dd>"));
}

#[test]
fn a_broken_promise_is_named_with_its_finding() {
    let page = write("line", line_of_three(), &record(&[47.0, 48.0])).page;
    assert!(page.contains("promises broken") && !page.contains("Every promise was kept"));
    assert!(page.contains("broken</b><div>Each message reaches its destination at most once<details>"));
}

#[test]
fn names_stay_text() {
    let page = write("<img src=x onerror=alert(1)>", line_of_three(), &record(&[47.0])).page;
    assert!(page.contains("&lt;img src=x") && !page.contains("<img"));
}

#[test]
fn the_replay_follows_links_jamming_and_backlog() {
    let replay = replay(&write("line", line_of_three(), &record(&[47.0])).page);
    assert_eq!(replay["stepS"], 0.1);
    assert_eq!(replay["links"], json!([[0, 1, false, [0, 100, 350, 450]], [1, 2, false, [0, 900]]]));
    assert_eq!(replay["jammers"][0]["spells"], json!([100, 350]));
    assert_eq!(replay["nodes"][0]["states"], ["0".repeat(200), "1".repeat(270), "0".repeat(430)].concat());
}

#[test]
fn without_places_a_chain_is_still_drawn_as_a_line() {
    let replay = replay(&write("line", Workload { scene: None, ..line_of_three() }, &record(&[47.0])).page);
    let [sensor, truck, post] = [0, 1, 2].map(|node| replay["nodes"][node]["path"][0].as_f64().unwrap());
    assert!((sensor - truck) * (truck - post) > 0.0 && (sensor - post).abs() > 150.0, "{sensor} {truck} {post}");
}

#[test]
fn a_run_in_which_nothing_happened_still_gets_a_page() {
    let idle = Workload { contacts: Vec::new(), scene: None, ..line_of_three() };
    let page = write("idle", idle, &Record::default()).page;
    assert!(page.contains("<dd>0</dd><dd class=\"note\">of 1<") && !page.contains("NaN"));
}

#[test]
fn the_whole_fleets_movement_fits_in_two_megabytes() {
    let fleet = Workload::load(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/fleet.toml")).unwrap();
    let page = write("fleet", Workload { traffic: Vec::new(), ..fleet }, &Record::default()).page;
    assert_eq!(replay(&page)["nodes"].as_array().unwrap().len(), 4162);
    assert!(page.len() < 2_000_000, "{} bytes", page.len());
}

#[test]
#[ignore = "needs chromium on the PATH"]
fn a_browser_plays_the_replay() {
    use std::os::unix::fs::MetadataExt;

    let Written { path, folder, .. } = write("line", line_of_three(), &record(&[47.0]));
    let is_root = path.metadata().unwrap().uid() == 0;
    for (at_s, moment) in [(30, "30.0 s · 1 waiting · 0 delivered"), (60, "60.0 s · 0 waiting · 1 delivered")] {
        let shown = Command::new("chromium")
            .args(["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync"])
            .args(["--disable-background-networking", "--disable-component-update", "--dump-dom"])
            // Chromium will not start as root with its sandbox.
            .args(is_root.then_some("--no-sandbox"))
            .arg(format!("--user-data-dir={}", folder.path().join("profile").display()))
            .arg(format!("file://{}#t={at_s}", path.display()))
            .arg("--virtual-time-budget=60000")
            .output()
            .unwrap();
        assert!(String::from_utf8_lossy(&shown.stdout).contains(moment), "{}", String::from_utf8_lossy(&shown.stderr));
    }
}
