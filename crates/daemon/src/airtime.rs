//! The account that carries a duty cycle's savings from one process to the next.
//!
//! It is kept in the service's runtime folder, and counts only within one boot. On a disk it could be restored, and the
//! same savings spent twice.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use embermesh_bundle::{Instant, Reader, Wire};
use embermesh_link::Savings;
use embermesh_node::Node;
use tracing::warn;

use crate::Clock;
use crate::settings::Settings;

/// The file, if there is a use and a place for one.
pub struct AirtimeAccount(Option<PathBuf>);

impl AirtimeAccount {
    pub fn new(settings: &Settings) -> Self {
        let has_duty_cycle = settings.radios.values().any(|radio| radio.spec().duty_cycle < 1.0);
        let folder = std::env::var_os("RUNTIME_DIRECTORY").filter(|_| has_duty_cycle);
        Self(folder.zip(Clock::boot_name()).map(|(folder, boot)| {
            let owner = (boot, std::path::absolute(&settings.data).ok(), Vec::from_iter(settings.radios.keys()));
            Path::new(&folder).join(format!("airtime-{:.16}", blake3::hash(format!("{owner:?}").as_bytes()).to_hex()))
        }))
    }

    /// Gives a node that has just been opened what the one before it left.
    pub fn hand_over(&mut self, node: &mut Node, now: Instant) {
        // An account that cannot be changed would give every start the same savings.
        let withdraw = |path: &PathBuf| fs::read(path).ok().filter(|_| fs::remove_file(path).is_ok());
        let bytes = self.0.as_ref().and_then(withdraw).unwrap_or_default();
        if let Ok((written_us, savings)) = Reader::new(&bytes).get::<(u64, Vec<Savings>)>() {
            node.inherit_savings(&savings, now - Instant::from_micros(written_us), now);
        }
        self.record(node, now);
    }

    /// Call it before each datagram leaves, so that a crash forgets nothing that was spent.
    pub fn record(&mut self, node: &Node, now: Instant) {
        let Some(path) = &self.0 else { return };
        let file = File::options().write(true).create(true).truncate(false).open(path);
        if let Err(error) = file.and_then(|file| file.write_all_at(&(now.as_micros(), node.savings(now)).to_bytes(), 0))
        {
            warn!("cannot write {}, so the next start will have no airtime saved: {error}", path.display());
            _ = fs::remove_file(path);
            self.0 = None;
        }
    }
}
