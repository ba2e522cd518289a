//! Faults, done to a shell script that stands in for a node and shows what it sees.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, Instant};

use embermesh_bundle::NodeId;
use embermesh_daemon::settings::{Faults, Settings};
use embermesh_lab::faults::Action::{self, *};
use embermesh_store::{Disk, FolderDisk};
use tempfile::TempDir;

use super::Host;
use crate::brood::Brood;

/// Is slow to install its handler. Then it keeps the file `b` at most one line behind the file `a`.
const STAND_IN: &str = r#"#!/bin/sh
cd "$(dirname "$3")"
clock() { read offset < clock; echo "clock $offset"; }
clock; sleep 0.3; trap clock USR1
while :; do echo >> data/a; echo >> data/b; done
"#;

struct Bench {
    host: Host,
    _brood: Brood,
    home: TempDir,
}

impl Bench {
    fn new() -> Self {
        let (home, brood) = (TempDir::new().unwrap(), Brood::new(Vec::new()).unwrap());
        let [program, data, clock, journal] = ["node", "data", "clock", "journal"].map(|name| home.path().join(name));
        fs::write(&program, STAND_IN).unwrap();
        fs::set_permissions(&program, fs::Permissions::from_mode(0o700)).unwrap();
        fs::write(&clock, "0").unwrap();
        fs::create_dir(&data).unwrap();
        let faults = Faults { clock_offset_file: Some(clock), undo_journal: Some(journal) };
        let settings = Settings { data, faults, ..Settings::default() };
        Self {
            host: Host::new(NodeId(1), home.path().into(), settings, program, brood.nest().clone(), 1),
            _brood: brood,
            home,
        }
    }

    fn apply(&mut self, actions: &[Action]) {
        actions.iter().for_each(|&action| self.host.apply(action).unwrap());
    }

    fn lengths(&self) -> [u64; 2] {
        ["data/a", "data/b"].map(|name| fs::metadata(self.home.path().join(name)).map_or(0, |file| file.len()))
    }

    fn until(&self, holds: impl Fn(&Self) -> bool) {
        let began = Instant::now();
        while !holds(self) {
            assert!(began.elapsed() < Duration::from_secs(60), "{}", self.host.log());
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}

/// One test, since a script cannot be run while another thread's new process may still hold it open for writing.
#[test]
fn faults_reach_the_process_and_its_disk() {
    a_wrong_clock_reaches_a_node_that_is_starting_paused_or_restarted();
    a_rollback_restores_the_disk_of_one_earlier_instant();
    a_power_cut_loses_only_unsynced_writes();
}

fn a_wrong_clock_reaches_a_node_that_is_starting_paused_or_restarted() {
    let mut bench = Bench::new();
    bench.apply(&[Start, SetClock { offset_s: 60.0 }]);
    bench.until(|bench| bench.lengths()[0] > 0 && bench.host.log().ends_with("clock 60\n"));
    bench.apply(&[Kill, Start, Pause, SetClock { offset_s: -5.0 }, Resume]);
    bench.until(|bench| bench.host.log().ends_with("clock -5\n"));
    bench.apply(&[Kill]);
    let before = bench.host.log();
    bench.apply(&[Start]);
    bench.until(|bench| bench.host.log() == format!("{before}clock -5\n"));
    assert!(bench.host.crashes.is_empty());
}

fn a_rollback_restores_the_disk_of_one_earlier_instant() {
    let mut bench = Bench::new();
    bench.apply(&[Start]);
    bench.until(|bench| bench.lengths()[1] > 100);
    bench.apply(&[Snapshot(0)]);
    let [soon_after, _] = bench.lengths();
    bench.until(|bench| bench.lengths()[1] > soon_after + 100);
    bench.apply(&[Kill, Restore(0)]);
    let [a, b] = bench.lengths();
    assert!((100..=soon_after).contains(&a) && (a - 1..=a).contains(&b), "{a} and {b}");
    assert!(bench.host.peak_disk_bytes > a + b);
    bench.apply(&[Erase]);
    assert_eq!(fs::read_dir(bench.home.path().join("data")).unwrap().count(), 0);
}

fn a_power_cut_loses_only_unsynced_writes() {
    let mut bench = Bench::new();
    let data = bench.home.path().join("data");
    let disk = FolderDisk::open(&data).unwrap().with_undo_journal(bench.home.path().join("journal")).unwrap();
    disk.create(0).unwrap();
    disk.write(0, 0, &[1; 4096]).unwrap();
    disk.sync(0).and_then(|()| disk.sync_folder()).unwrap();
    (1..=20).for_each(|block| disk.write(0, block * 4096, &[1; 4096]).unwrap());
    drop(disk);
    bench.apply(&[LoseUnsynced]);
    let mut bytes = vec![0; 21 * 4096];
    FolderDisk::open(&data).unwrap().read(0, 0, &mut bytes).unwrap();
    let (synced, unsynced) = bytes.split_at(4096);
    assert!(synced == [1; 4096] && unsynced != [1; 20 * 4096]);
    assert_eq!(bench.host.power_cuts.unsynced_writes, 20);
}
