//! Wakes the node at its deadline. Tokio's timers round up to whole milliseconds, which is too coarse for pacing.

use std::io;
use std::os::fd::OwnedFd;
use std::task::{Context, Poll};

use embermesh_bundle::Instant;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub struct Alarm {
    timer: AsyncFd<OwnedFd>,
    set_for: Option<Instant>,
}

impl Alarm {
    pub fn new() -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        // SAFETY: an `OwnedFd` keeps one descriptor open for as long as it lives.
        #[expect(unsafe_code)]
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Self { timer, set_for: None })
    }

    /// Wakes the task no later than `deadline`, which is in the future.
    ///
    /// It may wake it sooner: most datagrams put the deadline back, and one idle wake costs less than a system call
    /// for each of them.
    pub fn wake_by(&mut self, deadline: Instant, cx: &mut Context) -> io::Result<()> {
        while let Poll::Ready(rung) = self.timer.poll_read_ready(cx) {
            rung?.clear_ready();
            self.set_for = None;
        }
        if self.set_for.is_none_or(|set_for| deadline < set_for) {
            let micros = deadline.as_micros();
            let it_value =
                Timespec { tv_sec: (micros / 1_000_000) as i64, tv_nsec: (micros % 1_000_000 * 1000) as i64 };
            let once = Itimerspec { it_value, it_interval: Timespec::default() };
            timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &once)?;
            self.set_for = Some(deadline);
        }
        Ok(())
    }
}
