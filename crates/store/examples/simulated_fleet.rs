//! What stores on simulated disks cost: 40,000 sensors, each committing two hours of readings that wait five minutes.

use std::collections::VecDeque;
use std::time::Instant;

use anyhow::{Context, Result};
use embermesh_store::{LogStore, SimDisk, Store};

const SENSORS: usize = 40_000;

fn main() -> Result<()> {
    let started = Instant::now();
    let mut commits = 0;
    let mut stores = Vec::new();
    for sensor in 0..SENSORS {
        let mut store = LogStore::open(SimDisk::new(), 64 << 20)?;
        let mut waiting = VecDeque::new();
        // Stopping at different points of the compaction cycle gives the average memory, not that of one moment.
        for _ in 0..200 + sensor % 80 {
            waiting.push_back(store.put(&[0x5A; 350])?);
            waiting.drain(..waiting.len().saturating_sub(10)).for_each(|id| store.remove(id));
            let commit = store.begin_commit();
            store.end_commit(commit.run())?;
            commits += 1;
        }
        stores.push(store);
    }
    let status = std::fs::read_to_string("/proc/self/status")?;
    let memory = status.lines().find(|line| line.starts_with("VmHWM")).context("no peak memory in /proc")?;
    println!("{} stores, {:?} a commit, {memory}", stores.len(), started.elapsed() / commits);
    Ok(())
}
