use std::collections::BTreeSet;
use std::path::Path;

use embermesh_bundle::{Class, Role};
use embermesh_workload::{Error, Workload};

use crate::imports::GPX;
use crate::{Files, meetings};

/// Nine lines: what follows starts on line 10.
const HEAD: &str = r#"duration_s = 100
origin = [0, 0]
areas.west = { from = [-50, -50], to = [10, 50] }
[radios.field]
rate_bps = 1000000
delay_ms = 5
mtu = 1200
range_m = 100
[[nodes]]
"#;
const NEIGHBOURS: &str = "role = 'post'\nat = [0, 0]\n[[nodes]]\nrole = 'sensor'\nat = [80, 0]\n";

fn compile(rest: &str) -> Result<Workload, Error> {
    Workload::load(&Files::new(&[("plan.toml", &*format!("{HEAD}{rest}")), ("walk.gpx", GPX)]).path("plan.toml"))
}

fn passing(role: &str, moves: &str) -> String {
    format!("role = 'post'\nat = [0, 0]\n[[nodes]]\nrole = '{role}'\nmoves = [{moves}]\n")
}

pub fn shipped(name: &str) -> Workload {
    Workload::load(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").join(name)).unwrap()
}

#[test]
fn a_pass_lasts_exactly_as_long_as_the_carrier_is_in_range() {
    let workload = compile(&passing("drone", "{ waypoints = [[-500, 60], [500, 60]], speed_mps = 10 }")).unwrap();
    assert_eq!(meetings(&workload), [(1, 2, 42.0, 58.0)]);
}

#[test]
fn a_patrol_comes_round_again_until_the_next_move_takes_over() {
    let moves =
        "{ patrol = [[0, 0], [200, 0]], speed_mps = 10 }, { from_s = 60, waypoints = [[900, 0]], speed_mps = 10 }";
    assert_eq!(meetings(&compile(&passing("truck", moves)).unwrap()), [(1, 2, 0.0, 10.0), (1, 2, 30.0, 50.0)]);
}

#[test]
fn a_ridge_hides_a_truck_but_not_a_drone() {
    let pass = |role| {
        let nodes = passing(role, "{ waypoints = [[-500, 60], [500, 60]], speed_mps = 10 }");
        meetings(&compile(&format!("{nodes}[[ridges]]\nline = [[0, 30], [300, 30]]")).unwrap())
    };
    assert_eq!(pass("truck"), [(1, 2, 42.0, 50.0)]);
    assert_eq!(pass("drone"), [(1, 2, 42.0, 58.0)]);
}

#[test]
fn jamming_cuts_a_link_and_smoke_makes_it_lossy() {
    let jammer =
        "[[jammers]]\ncentre = [90, 0]\nradius_m = 20\nwhen = { from_s = 10, until_s = 20, on_s = 2.5, off_s = 3 }";
    let smoke = "[[jammers]]\ncentre = [0, 0]\nradius_m = 5\nloss = 0.3\nwhen = { from_s = 90 }";
    let workload = compile(&format!("{NEIGHBOURS}{jammer}\n{smoke}")).unwrap();
    assert_eq!(meetings(&workload), [(1, 2, 0.0, 10.0), (1, 2, 12.5, 15.5), (1, 2, 18.0, 90.0), (1, 2, 90.0, 100.0)]);
    assert_eq!(workload.contacts.iter().map(|contact| contact.loss).collect::<Vec<_>>(), [0.0, 0.0, 0.0, 0.3]);
    assert_eq!(workload.scene.unwrap().jammers[0].bursts, [[10.0, 12.5], [15.5, 18.0]]);
}

#[test]
fn a_partition_cuts_only_the_links_that_cross_it() {
    let rest = "[[nodes]]\nrole = 'sensor'\nat = [160, 0]\n[[partitions]]\nnodes = 'west'\nwhen = { until_s = 30 }";
    assert_eq!(meetings(&compile(&format!("{NEIGHBOURS}{rest}")).unwrap()), [(2, 3, 0.0, 100.0), (1, 2, 30.0, 100.0)]);
}

#[test]
fn nodes_without_places_meet_by_schedule() {
    let rest = "role = 'truck'\ncount = 3\nnumber = 70\n[[contacts]]\nchain = [70, 72, 71]\nradio = 'field'\nwhen = { on_s = 5, off_s = 95 }";
    let workload = compile(rest).unwrap();
    assert_eq!(meetings(&workload), [(70, 72, 0.0, 5.0), (71, 72, 0.0, 5.0)]);
    assert_eq!(workload.scene, None);
}

#[test]
fn a_group_follows_the_tracks_of_a_gpx_file() {
    let workload = compile("role = 'truck'\ncount = 2\nmoves = [{ gpx = 'walk.gpx', from_s = 10 }]").unwrap();
    assert_eq!(meetings(&workload), [(1, 2, 51.007, 68.993)]);
}

#[test]
fn readings_go_to_the_nearest_post_and_may_start_as_a_backlog() {
    let rest = "[[nodes]]\nrole = 'post'\nat = [100, 0]\n[[nodes]]\nrole = 'sensor'\nat = [1, 0]\n[[traffic]]\nkind = 'Reading'\n\
        from = 'sensor'\nto = 'post'\nbytes = 300\nlifetime_s = 60\nevery_s = 10\nfrom_s = -50";
    let workload = compile(&format!("{NEIGHBOURS}{rest}")).unwrap();
    let flows: BTreeSet<_> = workload.traffic.iter().map(|row| (row.from.0, row.to.0, row.count)).collect();
    assert_eq!(flows, [(2, 3, 15), (4, 1, 15)].into());
    assert_eq!(workload.messages().filter(|message| message.at_s < 0.0).count(), 10);
}

#[test]
fn the_seed_decides_the_ground_and_traffic_does_not() {
    let ground = "role = 'sensor'\ncount = 20\nscatter = 'west'\n";
    let traffic = "[[traffic]]\nkind = 'task'\nfrom = 1\nto = 'all'\nbytes = 9\nlifetime_s = 60\nper_hour = 900";
    assert_eq!(compile(ground).unwrap().scene, compile(&format!("{ground}{traffic}")).unwrap().scene);
    let files = Files::new(&[("plan.toml", format!("{HEAD}{ground}"))]);
    assert_ne!(Workload::compile(&files.path("plan.toml"), Some(2)).unwrap().scene, compile(ground).unwrap().scene);
}

#[test]
fn a_mistake_names_its_line_and_cause() {
    let mistakes = [
        ("role = 'blimp'", 10, "is not sensor, drone, truck, post or leaf"),
        ("role = 'post'\ncuont = 3", 11, "unknown field `cuont`"),
        ("role = 'post'\nat = [1, 2, 3]", 11, "a place is [east, north]"),
        ("role = 'post'\nscatter = 'east'", 11, "no area \"east\""),
        ("role = 'post'\nradios = ['trunk']", 11, "no radio \"trunk\""),
        ("role = 'post'\ncount = 4000000000", 9, "limit of 100000 nodes"),
        ("role = 'post'\n[[nodes]]\nrole = 'post'\nnumber = 1", 11, "already taken"),
        ("role = 'drone'\n[[nodes.moves]]\nroam = 'west'", 11, "needs `speed_mps`"),
        ("role = 'drone'\n[[nodes.moves]]\nroam = 'west'\nspeed_mps = 0", 13, "0 is not from"),
        ("role = 'drone'\n[[nodes.moves]]\ngpx = 'walk.gpx'", 11, "has 2 tracks, but `count` is 1"),
        ("role = 'post'\n[[partitions]]\nnodes = 'drones'", 12, "nothing is named \"drones\""),
        (
            "role = 'post'\n[[partitions]]\nnodes = 1\nwhen = { on_s = 1e-300, off_s = 0 }",
            11,
            "limit of 10000000 bursts",
        ),
        ("role = 'post'\n[[faults]]\nfault = 'clock'\nnodes = 1\nat_s = 5\nfor_s = 5", 11, "needs `value`"),
    ];
    for (rest, line, cause) in mistakes {
        let error = compile(rest).unwrap_err();
        assert!(error.line == Some(line) && error.cause.contains(cause), "{rest}: {error}");
    }
}

#[test]
fn every_shipped_scenario_compiles() {
    let files = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").read_dir().unwrap();
    let names = files.map(|file| file.unwrap().file_name().into_string().unwrap());
    for name in names.filter(|name| name != "weather.jsonl") {
        let workload = shipped(&name);
        assert!(!workload.contacts.is_empty() && workload.message_count() > 0);
    }
}

#[test]
fn the_fleet_is_emberlines_size_and_every_sensor_meets_someone() {
    let fleet = shipped("fleet.toml");
    let count = |roles: &[Role]| fleet.nodes.iter().filter(|node| roles.contains(&node.role)).count();
    assert_eq!([count(&[Role::Sensor]), count(&[Role::Drone, Role::Truck]), count(&[Role::Post])], [4000, 150, 12]);
    assert_eq!(fleet.messages().filter(|message| message.kind == Class::Task).count(), 3 * 2000);
    let met: BTreeSet<_> = fleet.contacts.iter().flat_map(|contact| [contact.a, contact.b]).collect();
    assert_eq!(met.len(), fleet.nodes.len());
}

#[test]
fn the_busybodies_never_meet_the_post() {
    let workload = shipped("misleading-busybodies.toml");
    let role = |id| workload.nodes.iter().find(|node| node.id == id).unwrap().role;
    let pairs: BTreeSet<_> = workload.contacts.iter().map(|contact| (role(contact.a), role(contact.b))).collect();
    assert_eq!(pairs.iter().filter(|(a, _)| *a == Role::Post).collect::<Vec<_>>(), [&(Role::Post, Role::Truck)]);
    assert!(pairs.contains(&(Role::Drone, Role::Truck)));
}

#[test]
fn a_plan_lists_the_true_visits_unless_it_is_asked_to_be_wrong() {
    let planned = |keys: &str| {
        let drone = passing("drone", "{ waypoints = [[-500, 60], [500, 60]], speed_mps = 10 }");
        let workload = compile(&format!("{drone}[[plans]]\nnodes = 'drone'\n{keys}")).unwrap();
        assert_eq!(crate::saved_and_loaded(&workload).plans, workload.plans);
        workload.plans.iter().map(|row| (row.carrier.0, row.post.0, row.from_s, row.until_s)).collect::<Vec<_>>()
    };
    assert_eq!(planned(""), [(2, 1, 42.0, 58.0)]);
    assert!([[(2, 1, 12.0, 28.0)], [(2, 1, 72.0, 88.0)]].iter().any(|moved| planned("error_s = 30") == moved));
}

const READINGS: &str = "[[traffic]]\nkind = 'reading'\nfrom = 2\nto = 1\nbytes = 9\nlifetime_s = 9\nat_s = 1\n";

#[test]
fn targets_and_areas_survive_a_workload_folder() {
    let targets = r#"
        [[targets]]
        kind = "reading"
        to = ["west", 2]
        percent = 99.5
        within_s = 600
        [[targets]]
        name = 'The chief said "all, at once"'
        kind = "reading"
        percent = 100
        within_s = 0.5
    "#;
    let workload = compile(&format!("{NEIGHBOURS}{READINGS}{targets}")).unwrap();
    let (first, west) = (&workload.targets[0], &workload.scene.as_ref().unwrap().areas[0]);
    assert_eq!((&*first.name, first.from.len(), first.to.len(), first.percent), ("to west, node 2", 0, 2, 99.5));
    assert_eq!((&*west.name, &west.nodes[..]), ("west", &[workload.nodes[0].id][..]));
    assert_eq!(crate::saved_and_loaded(&workload), workload);
}

#[test]
fn a_target_that_could_only_mislead_is_refused() {
    for (keys, cause) in [
        ("kind = 'reading'\npercent = 0.99", "like 99"),
        ("kind = 'task'\npercent = 99", "no task message"),
        ("kind = 'reading'\npercent = 99\nfrom = 'west'", "no reading message"),
    ] {
        let error = compile(&format!("{NEIGHBOURS}{READINGS}[[targets]]\nwithin_s = 5\n{keys}")).unwrap_err();
        assert!(error.to_string().contains(":22: ") && error.to_string().contains(cause), "{error}");
    }
}

#[test]
fn a_preset_gives_a_modem_its_figures_and_an_unlawful_one_is_refused() {
    let with = |keys: &str| compile(&format!("{NEIGHBOURS}[radios.lora]\ndriver = 'rnode'\nrange_m = 100\n{keys}"));
    let workload = with("preset = 'lora-sf7-125'\nregion = 'EU868'\nfrequency = 869.525").unwrap();
    let radio = &workload.radios[1];
    assert_eq!((radio.rate_bps, radio.mtu, radio.duty_cycle, radio.jitter_ms), (5468, 240, 0.1, 385.0));
    assert!(radio.collisions && radio.delay_ms == 54.0 && (20e3..25e3).contains(&radio.overhead_us), "{radio:?}");
    for (keys, words) in [
        ("preset = 'lora-sf7-125'\nregion = 'US915'\nfrequency = 915", "lora-sf9-500"),
        ("preset = 'lora-sf7-125'\nregion = 'EU868'\nfrequency = 868.1\nduty_cycle = 0.1", "at most 0.01"),
        ("preset = 'lora-sf7-125'\nregion = 'EU868'", "go together"),
        ("preset = 'lora-sf7-125'\nrate_bps = 9600", "leave those out"),
        ("preset = 'lora-sf7-125'\nmtu = 255", "at most 254"),
        ("preset = 'fsk-50'", "only LoRa"),
        ("preset = 'long-fast'", "the presets are"),
        ("", "go together"),
    ] {
        let refusal = with(keys).unwrap_err().to_string();
        assert!(refusal.contains(words), "{refusal}");
    }
}
