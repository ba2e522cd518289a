//! The operator's command that suspends the machine. The node never waits for it, so one that fails or hangs costs only power.

use std::path::Path;
use std::pin::pin;
use std::process::Stdio;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process_group};
use tokio::process::{Child, Command};

use crate::Fault;
use crate::settings::{MILLISECONDS, SECONDS};

/// More than lies between the start of a nap and of its command.
const START_SLACK: Duration = Duration::from_millis(200);

pub struct SleepCommand {
    /// The program, and then its arguments.
    words: Vec<String>,
    running: Option<Child>,
    /// The one that runs has been told to end, so it may well end badly.
    is_signalled: bool,
    /// When the last one began, by a clock that stands still during a suspend.
    began: Instant,
    pub fault: Fault,
}

impl SleepCommand {
    pub fn new(words: Vec<String>) -> Self {
        Self { words, running: None, is_signalled: false, began: Instant::now(), fault: Fault::new("sleep_command") }
    }

    /// Returns the time that it has been given, which is at most `span`, or `None` if it was not started.
    pub fn run(&mut self, mut span: Duration) -> Option<Duration> {
        if self.counts_seconds() {
            span = Some(Duration::from_secs(span.as_secs())).filter(|span| !span.is_zero())?;
        }
        let program = &self.words[0];
        let (seconds, milliseconds) = (span.as_secs().to_string(), span.as_millis().to_string());
        let fill_in = |word: &String| word.replace(SECONDS, &seconds).replace(MILLISECONDS, &milliseconds);
        let mut command = Command::new(program);
        command.args(self.words[1..].iter().map(fill_in)).stdin(Stdio::null()).stdout(Stdio::null()).process_group(0);
        self.began = Instant::now();
        let started = command.spawn().inspect_err(|cause| self.fault.fail(format!("cannot run {program}: {cause}")));
        (self.running, self.is_signalled) = (Some(started.ok()?), false);
        Some(span)
    }

    pub fn counts_seconds(&self) -> bool {
        self.words.iter().any(|word| word.contains(SECONDS))
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    /// Whether it has succeeded, if it has just ended.
    pub fn poll_exit(&mut self, cx: &mut Context) -> Option<bool> {
        let Poll::Ready(ended) = pin!(self.running.as_mut()?.wait()).poll(cx) else { return None };
        self.running = None;
        match &ended {
            Ok(status) if status.success() => self.fault.clear(),
            _ if self.is_signalled => {}
            Ok(status) => self.fault.fail(format!("{} ended with {status}", self.words[0])),
            Err(cause) => self.fault.fail(cause),
        }
        Some(ended.is_ok_and(|status| status.success()))
    }

    /// Asks it to end, so that it does not suspend a machine that has work. It is asked once and never killed, since it
    /// may be switching the radio on again.
    pub fn interrupt(&mut self) {
        if let Some(group) = self.running.as_ref().and_then(|child| Pid::from_raw(child.id()?.try_into().ok()?))
            && !std::mem::replace(&mut self.is_signalled, true)
        {
            _ = kill_process_group(group, Signal::TERM);
        }
    }

    /// `rtcwake` sets its alarm and then syncs the disks. If that takes the whole `span`, it would suspend with no alarm left.
    pub fn handle_time_up(&mut self, span: Duration) {
        let is_rtcwake = self.words.iter().any(|word| Path::new(word).ends_with("rtcwake"));
        if is_rtcwake && self.began.elapsed() + START_SLACK >= span {
            self.interrupt();
        }
    }

    /// It has outlasted its time by far.
    pub fn handle_overdue(&mut self) {
        self.fault.fail(format!("{} has not returned from the last sleep", self.words[0]));
        self.interrupt();
    }
}

impl Drop for SleepCommand {
    fn drop(&mut self) {
        self.interrupt();
    }
}
