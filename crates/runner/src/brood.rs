//! The processes and scratch folders of a run. None outlives the runner, however it ends.
//!
//! Every process joins one process group. The runner kills and reaps that group when it finishes, fails, panics or
//! is interrupted. For SIGKILL, the group's leader is a shell that waits for the runner's end of a pipe to close.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::thread;

use anyhow::{Context, Result};
use nix::errno::Errno;
use nix::sys::signal::{Signal, killpg};
use nix::sys::wait::waitpid;
use nix::unistd::Pid;
use parking_lot::RwLock;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

/// The kernel sends SIGHUP to an orphaned group that has a paused member. SIGKILL comes last, since it ends the shell.
const WATCHDOG: &str = r#"trap '' HUP TERM; read _; kill -s TERM 0; kill -s CONT 0; rm -rf -- "$@"; kill -s KILL 0"#;

/// Dropping it ends every process and removes the folders.
pub struct Brood(Nest);

/// Starts processes for as long as its [`Brood`] lives.
#[derive(Clone)]
pub struct Nest(Arc<RwLock<Option<Group>>>);

struct Group {
    watchdog: Child,
    folders: Vec<PathBuf>,
}

impl Brood {
    /// Takes over SIGINT and SIGTERM for the rest of this process's life. They still end it.
    pub fn new(folders: Vec<PathBuf>) -> Result<Self> {
        let mut signals = Signals::new([SIGINT, SIGTERM])?;
        let watchdog = Command::new("/bin/sh")
            .args(["-c", WATCHDOG, "embermesh-watchdog"])
            .args(&folders)
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .context("cannot start /bin/sh")?;
        let nest = Nest(Arc::new(RwLock::new(Some(Group { watchdog, folders }))));
        let Nest(group) = nest.clone();
        thread::spawn(move || {
            if let Some(signal) = signals.forever().next() {
                // Held to the end, so that the main thread cannot exit first, blaming the processes that vanished.
                let mut group = group.write();
                drop(group.take());
                signal_hook::low_level::emulate_default_handler(signal).ok();
            }
        });
        Ok(Self(nest))
    }

    pub fn nest(&self) -> &Nest {
        &self.0
    }
}

impl Drop for Brood {
    fn drop(&mut self) {
        let mut group = self.0.0.write();
        drop(group.take());
    }
}

impl Nest {
    pub fn spawn(&self, command: &mut Command) -> Result<Child> {
        let group = self.0.read();
        let leader = group.as_ref().context("the run is over")?.watchdog.id();
        let child = command.process_group(leader as i32).stdin(Stdio::null()).spawn();
        child.with_context(|| format!("cannot start {}", command.get_program().display()))
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        let leader = self.watchdog.id() as i32;
        killpg(Pid::from_raw(leader), Signal::SIGKILL).ok();
        while matches!(waitpid(Pid::from_raw(-leader), None), Ok(_) | Err(Errno::EINTR)) {}
        for folder in &self.folders {
            fs::remove_dir_all(folder).ok();
        }
    }
}
