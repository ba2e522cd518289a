//! One node's machine: its process and its disk, and what faults do to them.

use std::fs::{self, File};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use embermesh_bundle::NodeId;
use embermesh_daemon::enrol::create_empty_folder;
use embermesh_daemon::settings::Settings;
use embermesh_lab::faults::Action;
use embermesh_node::OnDisk;
use embermesh_store::{FolderDisk, LogStore};
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::Pid;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::folder;
use crate::brood::Nest;
use crate::figures::{Crash, PowerCuts};
use crate::gauges;

pub const SETTINGS_FILE: &str = "node.toml";
const LOG_FILE: &str = "log";
/// It stands for the service's folder in `/run`, which a reboot empties.
const RUNTIME_FOLDER: &str = "run";

pub struct Host {
    pub node: NodeId,
    pub peak_disk_bytes: u64,
    pub crashes: Vec<Crash>,
    pub power_cuts: PowerCuts,
    /// Holds the settings, credentials and log, beside the data folder.
    home: PathBuf,
    settings: Settings,
    program: PathBuf,
    nest: Nest,
    process: Option<Process>,
    /// Decides which unsynced writes a power cut spares.
    dice: SmallRng,
}

struct Process {
    child: Child,
    paused: bool,
    /// The clock's file has changed since this process may have read it.
    clock_is_stale: bool,
}

impl Host {
    /// The paths in `settings` must be absolute.
    pub fn new(node: NodeId, home: PathBuf, settings: Settings, program: PathBuf, nest: Nest, seed: u64) -> Self {
        let (peak_disk_bytes, crashes, power_cuts, process) = Default::default();
        let dice = SmallRng::seed_from_u64(seed.rotate_left(32) ^ u64::from(node.0));
        Self { node, peak_disk_bytes, crashes, power_cuts, home, settings, program, nest, process, dice }
    }

    pub fn socket(&self) -> &Path {
        &self.settings.api.socket
    }

    pub fn is_listening(&self) -> bool {
        UnixStream::connect(self.socket()).is_ok()
    }

    pub fn pid(&self) -> Option<i32> {
        self.process.as_ref().map(|process| process.pid().as_raw())
    }

    pub fn log(&self) -> String {
        String::from_utf8_lossy(&fs::read(self.home.join(LOG_FILE)).unwrap_or_default()).into_owned()
    }

    /// A node that has crashed stays down until a fault restarts it, so a step may find no process.
    pub fn apply(&mut self, action: Action) -> Result<()> {
        self.look_for_crash();
        if matches!(action, Action::LoseUnsynced | Action::Erase | Action::Restore(_)) {
            _ = fs::remove_dir_all(self.home.join(RUNTIME_FOLDER));
        }
        let done = match action {
            Action::Start => self.start(),
            Action::Kill => self.kill(),
            Action::Pause => self.process.as_mut().map_or(Ok(()), Process::pause),
            Action::Resume => self.process.as_mut().map_or(Ok(()), Process::resume),
            Action::LoseUnsynced => self.lose_unsynced(),
            Action::Erase => self.remove_disk().and_then(|()| create_empty_folder(&self.settings.data)),
            Action::Snapshot(number) => self.snapshot(number),
            Action::Restore(number) => self.restore(number),
            Action::SetClock { offset_s } => self.set_clock(offset_s),
            Action::StopApplication | Action::StartApplication => Ok(()),
        };
        done.with_context(|| format!("node {}: {action:?} failed", self.node))
    }

    pub fn look_for_crash(&mut self) {
        let Some(Ok(Some(status))) = self.process.as_mut().map(|process| process.child.try_wait()) else { return };
        self.process = None;
        let log = self.log();
        let lines: Vec<_> = log.lines().filter(|line| !line.trim().is_empty()).collect();
        let last_words = lines[lines.len().saturating_sub(3)..].join(" / ");
        self.crashes.push(Crash { node: self.node, status: status.to_string(), last_words });
    }

    pub fn measure_disk(&mut self) {
        let mut bytes = folder::size_bytes(&self.settings.data);
        // Files are measured one after another, so a sum may count one that was deleted and one that then grew. That
        // must not pass for a store over its cap.
        if bytes > self.settings.storage_bytes.max(self.peak_disk_bytes) {
            bytes = self.while_still(|data| Ok(folder::size_bytes(data))).unwrap_or(bytes);
        }
        self.peak_disk_bytes = self.peak_disk_bytes.max(bytes);
    }

    /// What the stopped node would find on its disk.
    pub fn holdings(&self) -> Result<OnDisk> {
        let open = || LogStore::open(FolderDisk::open(&self.settings.data)?, self.settings.storage_bytes);
        let mut store = open().with_context(|| format!("cannot read the disk of node {}", self.node))?;
        Ok(embermesh_node::holdings_on(&mut store))
    }

    fn start(&mut self) -> Result<()> {
        let log = File::options().create(true).append(true).open(self.home.join(LOG_FILE))?;
        let mut command = Command::new(&self.program);
        command.args(["node", "--settings"]).arg(self.home.join(SETTINGS_FILE)).stdout(log.try_clone()?).stderr(log);
        // A run's nodes need not outlive the machine's next reboot.
        command.env(embermesh_store::VOLATILE_VARIABLE, "1");
        fs::create_dir_all(self.home.join(RUNTIME_FOLDER))?;
        command.env("RUNTIME_DIRECTORY", self.home.join(RUNTIME_FOLDER));
        self.process = Some(Process { child: self.nest.spawn(&mut command)?, paused: false, clock_is_stale: false });
        Ok(())
    }

    fn kill(&mut self) -> Result<()> {
        if let Some(Process { mut child, .. }) = self.process.take() {
            child.kill()?;
            child.wait()?;
        }
        self.measure_disk();
        Ok(())
    }

    fn lose_unsynced(&mut self) -> Result<()> {
        let journal = self.settings.faults.undo_journal.as_ref().context("it keeps no undo journal")?;
        let loss = FolderDisk::power_loss(&self.settings.data, journal, self.dice.random())?;
        self.power_cuts += PowerCuts { count: 1, unsynced_writes: loss.unsynced, lost_writes: loss.lost };
        Ok(())
    }

    fn remove_disk(&self) -> Result<()> {
        self.settings.faults.undo_journal.iter().try_for_each(|journal| folder::remove_file_if_any(journal))?;
        Ok(fs::remove_dir_all(&self.settings.data)?)
    }

    fn snapshot(&mut self, number: usize) -> Result<()> {
        let copy = self.snapshot_folder(number);
        self.while_still(|data| Ok(folder::copy(data, &copy)?))
    }

    fn restore(&self, number: usize) -> Result<()> {
        self.remove_disk()?;
        Ok(fs::rename(self.snapshot_folder(number), &self.settings.data)?)
    }

    fn snapshot_folder(&self, number: usize) -> PathBuf {
        self.home.join(format!("snapshot-{number}"))
    }

    /// Looks at the data folder as it is at one instant, by pausing the node meanwhile.
    fn while_still<T>(&mut self, look: impl FnOnce(&Path) -> Result<T>) -> Result<T> {
        let Some(process) = &mut self.process else { return look(&self.settings.data) };
        let was_paused = process.paused;
        process.pause()?;
        // A thread in the middle of a write stops only when that is over.
        waitid(Id::Pid(process.pid()), WaitPidFlag::WSTOPPED | WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT)?;
        let seen = look(&self.settings.data);
        if !was_paused {
            process.resume()?;
        }
        seen
    }

    /// The offset lives in a file, so that it holds across restarts.
    fn set_clock(&mut self, offset_s: f64) -> Result<()> {
        let file = self.settings.faults.clock_offset_file.as_ref().context("it has no clock offset file")?;
        let draft = file.with_extension("new");
        fs::write(&draft, offset_s.to_string())?;
        fs::rename(draft, file)?;
        let Some(process) = &mut self.process else { return Ok(()) };
        process.clock_is_stale = true;
        process.refresh_clock()
    }
}

impl Process {
    fn pid(&self) -> Pid {
        Pid::from_raw(self.child.id() as i32)
    }

    fn pause(&mut self) -> Result<()> {
        self.paused = true;
        Ok(kill(self.pid(), Signal::SIGSTOP)?)
    }

    fn resume(&mut self) -> Result<()> {
        self.paused = false;
        kill(self.pid(), Signal::SIGCONT)?;
        self.refresh_clock()
    }

    /// SIGUSR1 would kill a process that has only just started, so it waits for the handler.
    fn refresh_clock(&mut self) -> Result<()> {
        while self.clock_is_stale {
            if gauges::catches(self.pid().as_raw(), Signal::SIGUSR1) {
                self.clock_is_stale = false;
                kill(self.pid(), Signal::SIGUSR1)?;
            } else if self.paused || self.has_ended()? {
                break;
            } else {
                thread::sleep(Duration::from_millis(2));
            }
        }
        Ok(())
    }

    /// Leaves it unreaped, so that its pid stays its own.
    fn has_ended(&self) -> Result<bool> {
        let flags = WaitPidFlag::WEXITED | WaitPidFlag::WNOHANG | WaitPidFlag::WNOWAIT;
        Ok(waitid(Id::Pid(self.pid()), flags)?.pid().is_some())
    }
}
