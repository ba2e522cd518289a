//! What Linux can tell about processes and sockets. One that has just gone reads as nothing.

use std::fs;
use std::time::Duration;

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use procfs::process::{FDTarget, Process};
use rustc_hash::FxHashMap;

pub fn own_cpu() -> Duration {
    cpu_of(UsageWho::RUSAGE_SELF)
}

pub fn thread_cpu() -> Duration {
    cpu_of(UsageWho::RUSAGE_THREAD)
}

/// Of the child processes that have ended and been waited for.
pub fn reaped_cpu() -> Duration {
    cpu_of(UsageWho::RUSAGE_CHILDREN)
}

fn cpu_of(who: UsageWho) -> Duration {
    let micros = getrusage(who).map_or(0, |usage| (usage.user_time() + usage.system_time()).num_microseconds());
    Duration::from_micros(micros.unsigned_abs())
}

pub fn process_cpu(pid: i32) -> Duration {
    let clock = nix::time::clock_getcpuclockid(nix::unistd::Pid::from_raw(pid));
    clock.and_then(|clock| clock.now()).map_or(Duration::ZERO, Duration::from)
}

/// Proportional set size: a page that `n` processes share counts as one `n`th for each.
pub fn pss_bytes(pid: i32) -> Option<u64> {
    let rollup = Process::new(pid).ok()?.smaps_rollup().ok()?;
    rollup.memory_map_rollup.0.first()?.extension.map.get("Pss").copied()
}

pub fn socket_inodes(pid: i32) -> Vec<u64> {
    let files = Process::new(pid).and_then(|process| process.fd()).into_iter().flatten().flatten();
    files.filter_map(|file| if let FDTarget::Socket(inode) = file.target { Some(inode) } else { None }).collect()
}

/// By inode, each UDP socket that has dropped datagrams because its receive buffer was full, and how many.
pub fn udp_overflows() -> FxHashMap<u64, u64> {
    let row = |line: &str| {
        let columns: Vec<_> = line.split_whitespace().collect();
        Some((columns.get(9)?.parse().ok()?, columns.get(12)?.parse().ok().filter(|&drops| drops > 0)?))
    };
    let tables = ["/proc/net/udp", "/proc/net/udp6"].map(|path| fs::read_to_string(path).unwrap_or_default());
    tables.iter().flat_map(|table| table.lines()).filter_map(row).collect()
}

/// Whether the process has got as far as installing a handler for this signal.
pub fn catches(pid: i32, signal: nix::sys::signal::Signal) -> bool {
    let status = Process::new(pid).and_then(|process| process.status());
    status.is_ok_and(|status| status.sigcgt >> (signal as u32 - 1) & 1 == 1)
}
