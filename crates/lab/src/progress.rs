//! The progress line.

use std::io::{IsTerminal, stderr};
use std::time::{Duration, Instant};

/// One line on standard error, redrawn on a terminal and repeated rarely anywhere else. Dropping it clears it.
pub struct Progress {
    terminal: bool,
    shown_at: Instant,
}

impl Default for Progress {
    fn default() -> Self {
        Self { terminal: stderr().is_terminal(), shown_at: Instant::now() }
    }
}

impl Progress {
    /// Calls `line` only when it is time to show it.
    pub fn show(&mut self, line: impl FnOnce() -> String) {
        let every = if self.terminal { Duration::from_millis(200) } else { Duration::from_secs(10) };
        if self.shown_at.elapsed() >= every {
            self.shown_at = Instant::now();
            if self.terminal { eprint!("\r\x1b[K{}", line()) } else { eprintln!("{}", line()) }
        }
    }

    /// The line for a run that has reached `t_s`, which is negative while it loads the backlog.
    pub fn show_run(&mut self, t_s: f64, duration_s: f64, accepted: u64, delivered: u64) {
        self.show(|| {
            if t_s < 0.0 {
                format!("loading the backlog: {accepted} accepted")
            } else {
                format!("{t_s:.0} of {duration_s:.0} s: {accepted} accepted, {delivered} delivered")
            }
        });
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        if self.terminal {
            eprint!("\r\x1b[K");
        }
    }
}
