//! The two clocks that a node is given.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use anyhow::{Context, Result};
use embermesh_bundle::{Instant, Now};
use rustix::time::{ClockId, clock_gettime};

/// A hardware clock that the system's was set from is within this of it.
const SET_FROM_WITHIN_S: u64 = 5;

/// Clones share the offset.
#[derive(Clone, Default)]
pub struct Clock {
    wall_offset_ms: Arc<AtomicI64>,
}

impl Clock {
    pub fn now(&self) -> Now {
        // Unlike the monotonic clock, the time since boot goes on while the machine is suspended, as lifetimes do.
        let since_boot = clock_gettime(ClockId::Boottime);
        let wall = clock_gettime(ClockId::Realtime);
        let wall_ms = wall.tv_sec * 1000 + wall.tv_nsec / 1_000_000;
        Now {
            mono: Instant::from_micros((since_boot.tv_sec * 1_000_000 + since_boot.tv_nsec / 1000) as u64),
            wall_ms: wall_ms.saturating_add(self.wall_offset_ms.load(Ordering::Relaxed)),
        }
    }

    /// Names the boot from which the monotonic clock counts.
    pub fn boot_name() -> Option<Vec<u8>> {
        fs::read("/proc/sys/kernel/random/boot_id").ok()
    }

    /// Whether the wall clock has run while the machine was off.
    pub fn has_battery() -> bool {
        is_set_by_a_host(Path::new("/sys/devices/system/clocksource/clocksource0/available_clocksource"))
            || has_kept_time(Path::new("/sys/class/rtc"), clock_gettime(ClockId::Realtime).tv_sec)
    }

    /// Makes the wall clock wrong by the number of seconds in a file, or right if there is no such file.
    pub fn read_offset(&self, path: &Path) -> Result<()> {
        let read = || anyhow::Ok(if path.exists() { fs::read_to_string(path)?.trim().parse()? } else { 0.0 });
        let seconds: f64 = read().with_context(|| path.display().to_string())?;
        self.wall_offset_ms.store((seconds * 1000.0) as i64, Ordering::Relaxed);
        Ok(())
    }
}

/// Many boards have a hardware clock and no battery for it, so to find one is not enough. Such a clock starts again from
/// some fixed date, while the system resumes from the time at which it stopped.
fn has_kept_time(clocks: &Path, wall_s: i64) -> bool {
    let read = |clock: fs::DirEntry| fs::read_to_string(clock.path().join("since_epoch")).ok()?.trim().parse().ok();
    let mut readings = fs::read_dir(clocks).into_iter().flatten().flatten().filter_map(read);
    readings.any(|shown_s: i64| shown_s.abs_diff(wall_s) <= SET_FROM_WITHIN_S)
}

/// A virtual machine may have no hardware clock. With this clock source, it takes its host's time as it boots.
fn is_set_by_a_host(sources: &Path) -> bool {
    fs::read_to_string(sources).is_ok_and(|names| names.split_whitespace().any(|name| name == "kvm-clock"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_virtual_machine_that_takes_its_hosts_time_counts_as_having_a_battery() {
        let folder = tempfile::tempdir().unwrap();
        let sources = folder.path().join("available_clocksource");
        assert!(!is_set_by_a_host(&sources));
        for (names, is_set) in [("arch_sys_counter \n", false), ("tsc kvm-clock \n", true)] {
            fs::write(&sources, names).unwrap();
            assert_eq!(is_set_by_a_host(&sources), is_set, "{names}");
        }
    }

    #[test]
    fn only_a_hardware_clock_that_shows_the_systems_time_counts_as_having_a_battery() {
        let clocks = tempfile::tempdir().unwrap();
        assert!(!has_kept_time(&clocks.path().join("absent"), 1_800_000_000));
        for (name, shown, has_battery) in [("rtc0", "", false), ("rtc1", "31\n", false), ("rtc2", "1800000001\n", true)]
        {
            fs::create_dir(clocks.path().join(name)).unwrap();
            fs::write(clocks.path().join(name).join("since_epoch"), shown).unwrap();
            assert_eq!(has_kept_time(clocks.path(), 1_800_000_000), has_battery, "{name}");
        }
    }
}
