//! Every parser, fed damaged copies of a good file: it gives an error or a sound workload, and never panics.

use embermesh_workload::{Error, Workload};
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::RngSeed;

use crate::folders::{CLEAN, load_with};
use crate::imports::{AS_GPX, AS_ION, AS_ONE, AS_SOCIOPATTERNS, GPX, ION, ONE, SOCIOPATTERNS, imported};
use crate::{Files, saved_and_loaded};

const SCENARIO: &str = r#"duration_s = 100
origin = [0, 0]
radios.field = { rate_bps = 1000000, delay_ms = 5, mtu = 1200, range_m = 150, loss = 0.1 }
areas = { box = { from = [0, 0], to = [400, 300] }, disc = { centre = [200, 100], radius_m = 150 } }
ridges = [{ line = [[100, 0], [150, 200]] }]
nodes = [
    { role = "post", count = 2, grid = "box", number = 5 },
    { role = "sensor", count = 6, scatter = "disc", clusters = { size = [1, 3], spacing_m = 40 } },
    { role = "sensor", count = 2, along = [[0, 0], [90, 0]], name = "line" },
    { role = "truck", count = 2, moves = [{ gpx = "walk.gpx" }] },
    { role = "drone", count = 3, moves = [
        { patrol = [[0, 0], [300, 0]], speed_mps = 9, pause_s = [0, 2] },
        { from_s = 30, roam = "disc", speed_mps = 20 },
        { from_s = 60, rounds = { home = "post", visit = "sensor", within_m = 30 }, speed_mps = 20 },
    ] },
]
contacts = [{ a = "post", b = "line", pairs = "all", radio = "field", when = { on_s = 9, off_s = [5, 9] } }]
jammers = [{ centre = [0, 0], radius_m = 90, loss = 0.5, when = { from_s = 5, on_s = [2, 5], off_s = 3 } }]
partitions = [{ nodes = ["disc", 5], when = { until_s = 20 } }]
traffic = [
    { kind = "reading", from = "sensor", to = "post", bytes = 300, lifetime_s = 60, every_s = 30, from_s = -60 },
    { kind = "task", from = "post", to = "all", bytes = [1, 9], lifetime_s = 60, per_hour = 200, pairs = "random" },
    { kind = "bulk", from = "drone", to = 5, bytes = 9000, lifetime_s = 60, at_s = 3, count = 2 },
]
faults = [{ fault = "rollback", nodes = "sensor", count = 2, at_s = [5, 50], for_s = 3, value = 4 }]
"#;

const ODD_NUMBERS: &[&str] =
    &["0", "1", "-1", "0.5", "nan", "inf", "1e300", "1e-300", "4294967295", "18446744073709551615", ""];

/// Swaps a few numbers for awkward ones, which reaches past the syntax, and sometimes damages a byte or cuts the end.
fn mangled(good: &'static str) -> impl Strategy<Value = Vec<u8>> {
    let swaps = prop::collection::vec((any::<Index>(), select(ODD_NUMBERS)), 0..3);
    let damage = prop::option::weighted(0.3, (any::<Index>(), any::<Option<u8>>()));
    (swaps, damage).prop_map(move |(swaps, damage)| {
        let mut runs: Vec<&[u8]> = good.as_bytes().chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit()).collect();
        let numbers: Vec<usize> = (0..runs.len()).filter(|&run| runs[run][0].is_ascii_digit()).collect();
        swaps.into_iter().for_each(|(number, odd)| runs[*number.get(&numbers)] = odd.as_bytes());
        let mut bytes = runs.concat();
        match damage {
            Some((at, Some(byte))) => *at.get_mut(&mut bytes) = byte,
            Some((at, None)) => bytes.truncate(at.index(bytes.len())),
            None => {}
        }
        bytes
    })
}

/// Whatever is accepted must pass the folder reader's own checks.
fn check(outcome: Result<Workload, Error>) {
    match outcome {
        Ok(workload) => assert_eq!(saved_and_loaded(&workload), workload),
        Err(error) => assert!(!error.cause.is_empty()),
    }
}

fn compile(text: &[u8]) -> Result<Workload, Error> {
    Workload::load(&Files::new(&[("plan.toml", text), ("walk.gpx", GPX.as_bytes())]).path("plan.toml"))
}

#[test]
fn the_scenario_is_good_before_it_is_mangled() {
    assert_eq!(compile(SCENARIO.as_bytes()).unwrap().nodes.len(), 15);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn workload_files((file, bytes) in select(&CLEAN[..]).prop_flat_map(|(file, text)| (Just(file), mangled(text)))) {
        check(load_with(file, bytes));
    }

    #[test]
    fn scenarios(bytes in mangled(SCENARIO)) {
        check(compile(&bytes));
    }

    #[test]
    fn ion_plans(bytes in mangled(ION)) {
        check(imported(AS_ION, bytes).map(|imported| imported.workload));
    }

    #[test]
    fn one_traces(bytes in mangled(ONE)) {
        check(imported(AS_ONE, bytes).map(|imported| imported.workload));
    }

    #[test]
    fn sociopatterns_lists(bytes in mangled(SOCIOPATTERNS)) {
        check(imported(AS_SOCIOPATTERNS, bytes).map(|imported| imported.workload));
    }

    #[test]
    fn gpx_files(bytes in mangled(GPX)) {
        check(imported(AS_GPX, bytes).map(|imported| imported.workload));
    }
}
