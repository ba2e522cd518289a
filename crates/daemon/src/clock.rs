//! The two clocks that a node is given.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use anyhow::{Context, Result};
use embermesh_bundle::{Instant, Now};
use rustix::time::{ClockId, clock_gettime};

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

    /// Makes the wall clock wrong by the number of seconds in a file, or right if there is no such file.
    pub fn read_offset(&self, path: &Path) -> Result<()> {
        let read = || anyhow::Ok(if path.exists() { fs::read_to_string(path)?.trim().parse()? } else { 0.0 });
        let seconds: f64 = read().with_context(|| path.display().to_string())?;
        self.wall_offset_ms.store((seconds * 1000.0) as i64, Ordering::Relaxed);
        Ok(())
    }
}
