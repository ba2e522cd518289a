//! What each kind of record costs on a few small workloads, against a snapshot, so that a regression shows in a diff.
//!
//! To accept a change: `UPDATE_AIRTIME=1 cargo test -p embermesh-lab --test promises airtime::`

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::sync::Arc;

use embermesh_lab::Script;
use embermesh_lab::sim::{Mesh, Options};
use embermesh_workload::Workload;

/// Any change to the node shifts the timing of a run. The sum over this many varies far less than the tolerance.
const SEEDS: u64 = 6;
/// It holds both ways, since a snapshot that is too high would hide later growth.
const MOST_RATIO: f64 = 1.35;
/// A kind that takes under this share of the airtime may come and go.
const NEGLIGIBLE: f64 = 0.002;

/// Milliseconds, by kind.
type Airtime = BTreeMap<String, f64>;

fn measure(scenario: &Path) -> Airtime {
    let mut airtime = Airtime::new();
    for seed in 1..=SEEDS {
        let script = Arc::new(Script::new(Workload::compile(scenario, Some(seed)).unwrap()));
        let mut mesh = Mesh::new(Arc::clone(&script), Options { counts_kinds: true, ..Options::default() }).unwrap();
        mesh.run_until(script.workload.duration_s).unwrap();
        let mut table = Vec::new();
        mesh.spending().write(&script.workload.radios, &mut table).unwrap();
        for row in String::from_utf8(table).unwrap().lines().skip(1) {
            let [_, kind, _, _, airtime_s] = row.split(',').collect::<Vec<_>>()[..] else { panic!("{row}") };
            *airtime.entry(kind.to_owned()).or_default() += 1e3 * airtime_s.parse::<f64>().unwrap();
        }
    }
    airtime
}

fn changes(old: &Airtime, new: &Airtime) -> Vec<String> {
    let negligible_ms = NEGLIGIBLE * old.values().sum::<f64>();
    let change = |kind: &String| {
        let [old_ms, new_ms] = [old, new].map(|airtime| airtime.get(kind).copied().unwrap_or(0.0));
        let is_notable = old_ms.max(new_ms) > MOST_RATIO * old_ms.min(new_ms).max(negligible_ms);
        is_notable.then(|| format!("{kind}: {old_ms:.0} ms became {new_ms:.0}"))
    };
    old.keys().chain(new.keys()).collect::<BTreeSet<_>>().into_iter().filter_map(change).collect()
}

fn compare_with_snapshot(name: &str) {
    let scenario = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/promises/airtime/{name}.toml"));
    let (new, snapshot) = (measure(&scenario), scenario.with_extension("txt"));
    if std::env::var_os("UPDATE_AIRTIME").is_some() {
        fs::write(&snapshot, new.iter().map(|(kind, ms)| format!("{ms:9.0} ms  {kind}\n")).collect::<String>())
            .unwrap();
    }
    let read = |line: &str| line.split_once(" ms  ").map(|(ms, kind)| (kind.to_owned(), ms.trim().parse().unwrap()));
    let changes = changes(&fs::read_to_string(snapshot).unwrap().lines().filter_map(read).collect(), &new);
    assert!(changes.is_empty(), "{changes:#?}\nIf that is meant, run again with UPDATE_AIRTIME=1.");
}

#[test]
fn a_chain_spends_its_airtime_as_before() {
    compare_with_snapshot("chain");
}

#[test]
fn a_crowd_spends_its_airtime_as_before() {
    compare_with_snapshot("crowd");
}

#[test]
fn islands_spend_their_airtime_as_before() {
    compare_with_snapshot("islands");
}

#[test]
fn a_kind_that_grows_by_half_or_appears_is_caught_and_a_small_drift_is_not() {
    let with = |offers_ms: f64| Airtime::from([("Run".to_owned(), 1000.0), ("Offer".to_owned(), offers_ms)]);
    let caught =
        [(10.0, 15.0), (0.0, 10.0), (10.0, 12.0), (0.0, 1.0)].map(|(old, new)| changes(&with(old), &with(new)).len());
    assert_eq!(caught, [1, 1, 0, 0]);
}
