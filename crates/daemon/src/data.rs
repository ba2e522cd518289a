//! The data folder: opening the node that is in it, and only that one.

use std::path::Path;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use embermesh_api::Location;
use embermesh_bundle::Role;
use embermesh_bundle::{Instant, Now};
use embermesh_node::{Config, Node, OpenError};
use embermesh_store::{Away, BackupMark, FolderDisk, LogStore, PeekDisk, Site, Snapshot};
use embermesh_trust::Credentials;
use tracing::warn;

use crate::Clock;
use crate::fleet::read_members;
use crate::settings::Settings;

pub struct DataFolder {
    settings: Settings,
    config: Config,
    site: Site,
    /// Since when the store has been away, with nothing to run on.
    away_since: Option<Instant>,
}

/// A sensor's place, if the list of members has it. A list that cannot be read must not keep its alerts from going.
fn own_location(settings: &Settings, credentials: &Credentials) -> Option<Location> {
    let me = credentials.certificate();
    let members = (me.role == Role::Sensor && settings.members.exists()).then(|| read_members(&settings.members))?;
    let members = members.inspect_err(|cause| warn!("alerts will not say where this sensor stands: {cause}")).ok()?;
    let position = members.iter().find(|member| member.node == me.node)?.position?;
    Some(Location::new(position.latitude, position.longitude))
}

impl DataFolder {
    pub fn new(settings: &Settings, credentials: &Credentials) -> Result<Self> {
        let mut site = Site::new(&settings.data, &settings.credentials)?.exclusive().volatile(settings.volatile);
        if !matches!(site.look(), Err(Away::Unmounted { .. })) {
            ensure_exists(&settings.data)?;
        }
        let radios = settings.radios.iter().map(|(name, radio)| radio.spec_named(name)).collect();
        let written = std::fs::metadata(&settings.credentials).and_then(|file| file.modified());
        let written = written.with_context(|| format!("cannot read {}", settings.credentials.display()))?;
        let config = Config {
            credentials: credentials.clone(),
            enrolled_ms: written.duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as i64),
            has_battery_clock: settings.battery_clock.unwrap_or_else(Clock::has_battery),
            location: own_location(settings, credentials),
            radios,
            tuning: settings.tuning,
            memory_bytes: crate::memory::budget_bytes(),
            expiry_reports: settings.expiry_reports,
            wake_every: settings.power.wake_every,
        };
        Ok(Self { site, settings: settings.clone(), config, away_since: None })
    }

    pub fn leave_memory(&mut self, bytes: u64) {
        self.config.memory_bytes = self.config.memory_bytes.saturating_sub(bytes);
    }

    pub fn open_node(&mut self, now: Now) -> Result<Node> {
        let node = self.recover(now);
        let node = node.with_context(|| format!("cannot open the data folder {}", self.settings.data.display()))?;
        if let Err(error) = self.site.remember() {
            warn!("cannot record where the store is, so a disk that is away may be taken for lost: {error}");
        }
        Ok(node)
    }

    fn recover(&mut self, now: Now) -> Result<Node> {
        self.site.look().inspect_err(|_| _ = self.away_since.get_or_insert(now.mono))?;
        ensure_exists(&self.settings.data)?;
        let mut disk = FolderDisk::open(&self.settings.data)?;
        if let Some(journal) = &self.settings.faults.undo_journal {
            disk = disk.with_undo_journal(journal)?;
        }
        let store = LogStore::open(disk, self.settings.storage_bytes)?;
        let mark = BackupMark::find(&self.settings.data).map_err(embermesh_store::OpenError::Io)?;
        let open = if mark.is_some() { Node::open_backup } else { Node::open };
        let mut node = open(self.config.clone(), Box::new(store), now, rand::random())?;
        self.away_since.take().into_iter().for_each(|since| node.backdate_loss(now.mono - since));
        // A kill that stands for a loss of power must not leave the machine's clock running.
        if let (Some(boot), None) = (Clock::boot_name(), &self.settings.faults.undo_journal) {
            node.name_boot(&boot);
        }
        if let Some(mark) = mark
            && let Some(commit) = node.poll_commit(now)
        {
            node.handle_committed(now, commit.run()).map_err(OpenError::Store)?;
            mark.remove().map_err(embermesh_store::OpenError::Io)?;
        }
        Ok(node)
    }

    /// Reads every record, takes no lock and changes nothing.
    pub fn check(&mut self) -> Result<()> {
        let mut check = || {
            self.site.check()?;
            Snapshot::ensure_whole(&self.settings.data)?;
            let mut store = LogStore::open(PeekDisk::open(&self.settings.data)?, self.settings.storage_bytes)?;
            anyhow::Ok(embermesh_node::check_store(&mut store, self.config.credentials.certificate().node)?)
        };
        check().with_context(|| format!("cannot use the data folder {}", self.settings.data.display()))
    }
}

/// A mistyped path must not pass for a lost disk.
fn ensure_exists(folder: &Path) -> Result<()> {
    ensure!(
        folder.is_dir(),
        "{}: there is no such data folder; mount its disk, or move there the one that enrolment made, or if that is lost \
         for good, create it empty",
        folder.display()
    );
    Ok(())
}

/// Whether the disk is at fault, and so worth waiting for. Anything else is a mistake, and stops a starting node.
pub fn may_pass(failure: &anyhow::Error) -> bool {
    failure.downcast_ref().is_some_and(|away| !matches!(away, Away::InMemory(_)))
        || failure.downcast_ref().is_some_and(embermesh_store::OpenError::may_pass)
        || matches!(failure.downcast_ref(), Some(OpenError::NoRoom | OpenError::Store(_)))
}
