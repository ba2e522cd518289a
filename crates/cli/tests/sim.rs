//! `embermesh sim` as a user meets it, with the allocators that only the binary has.

use std::fs;
use std::process::Command;

/// Enough nodes to be run as islands.
const SCENARIO: &str = r#"duration_s = 60
radios.field = { rate_bps = 1000000, delay_ms = 5, mtu = 1200, range_m = 300, loss = 0.02 }
areas.ground = { from = [0, 0], to = [3000, 3000] }
nodes = [{ role = "post", count = 4, grid = "ground" }, { role = "sensor", count = 120, scatter = "ground" }]
traffic = [{ kind = "reading", from = "sensor", to = "post", bytes = 1000, lifetime_s = 600, every_s = 5 }]
"#;

#[test]
fn a_footprint_shows_a_backlog_growing_and_changes_no_result() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("plan.toml"), SCENARIO).unwrap();
    for options in ["--out plain --jobs 1", "--out metered --jobs 2 --footprint"] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_embermesh"));
        let output = command.args(["sim", "plan.toml"]).args(options.split(' ')).current_dir(&folder).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    let read = |path: &str| fs::read_to_string(folder.path().join(path)).unwrap();
    for file in ["events.csv", "air.csv"] {
        assert!(read(&format!("plain/{file}")) == read(&format!("metered/{file}")), "{file} differs");
    }

    let footprint = read("metered/footprint.csv");
    let figure = |t_s: u32, column: &str| -> u64 {
        let index = footprint.lines().next().unwrap().split(',').position(|name| name == column).unwrap();
        let row = footprint.lines().find(|row| row.starts_with(&format!("{t_s},sensor,120,"))).unwrap();
        row.split(',').nth(index).unwrap().parse().unwrap()
    };
    // Some sensor has no path, and so still holds all of its twelve readings.
    assert!(figure(60, "disk_max") >= 12_000);
    for column in ["memory_mean", "disk_mean", "control_mean"] {
        assert!(0 < figure(10, column) && figure(10, column) < figure(60, column), "{column} in {footprint}");
    }
    assert!(figure(60, "control_mean") < figure(60, "sent_mean"));
}

#[test]
fn a_command_whose_reader_has_gone_does_its_work_and_keeps_its_exit_status() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("plan.toml"), SCENARIO.replace("count = 120", "count = 12")).unwrap();
    for line in ["sim --replay 1", "sim plan.toml --out record", "compile plan.toml", "init fleet", "openapi"] {
        let (_, closed) = std::io::pipe().unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_embermesh"));
        command.args(line.split(' ')).current_dir(&folder).stderr(closed.try_clone().unwrap()).stdout(closed);
        assert_eq!(command.status().unwrap().code(), Some(0), "{line}");
    }
}

#[test]
fn a_list_of_sites_and_a_tile_lead_to_a_judged_run_a_battery_and_a_fleet() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("N38W123.hgt"), 200_i16.to_be_bytes().repeat(1201 * 1201)).unwrap();
    let sites = "X,Y,node,role\n-122.5001,38.5,1,post\n-122.5051,38.5,2,sensor\n-122.5001,38.504,3,sensor";
    fs::write(folder.path().join("sites.csv"), sites).unwrap();
    for line in [
        "survey sites.csv --terrain N38W123.hgt --radio lora-sf7-500 --region US915 --out plan",
        "compile plan/scenario.toml --out workload",
        "sim workload --out record",
        "init fleet",
        "enrol fleet --list plan/nodes.csv",
    ] {
        let output = Command::new(env!("CARGO_BIN_EXE_embermesh")).args(line.split(' ')).current_dir(&folder).output();
        assert!(output.as_ref().unwrap().status.success(), "{line}: {output:?}");
    }
    // A board that never sleeps draws 130 mA at 5 V, and a little more to send.
    let power = fs::read_to_string(folder.path().join("record/power.csv")).unwrap();
    let figures = Vec::from_iter(power.lines().nth(2).unwrap().split(',').map(|cell| cell.parse::<f64>().unwrap()));
    let expected = [15.6, 15.6 * 5.0 / 0.8, 15.6 / (3.0 * 0.7)];
    assert!(figures[1..].iter().zip(expected).all(|(&it, least)| least < it && it < 1.01 * least), "{power}");
    assert!(fs::read_to_string(folder.path().join("fleet/members.csv")).unwrap().contains("38.504,-122.5001"));
}
