//! The account that carries a duty cycle's savings from one process to the next.
//!
//! It is kept in the service's runtime folder, and counts only within one boot. On a disk it could be restored, and the
//! same savings spent twice.

use std::fmt::Debug;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use embermesh_bundle::{Instant, Reader, Wire};
use embermesh_link::Savings;
use embermesh_node::Node;
use tracing::warn;

use crate::Clock;
use crate::settings::Settings;

pub struct AirtimeAccount {
    /// The file, if there is a place for one. Every start withdraws it, whatever its radios, so that no time is earned twice.
    path: Option<PathBuf>,
    /// A digest of the radios' names, if any has a duty cycle. Savings are good only for the same radios.
    radios: Option<u64>,
}

impl AirtimeAccount {
    pub fn new(settings: &Settings) -> Self {
        let path = std::env::var_os("RUNTIME_DIRECTORY").zip(Clock::boot_name()).map(|(folder, boot)| {
            let owner = digest((boot, std::path::absolute(&settings.data).ok()));
            Path::new(&folder).join(format!("airtime-{owner:016x}"))
        });
        let has_duty_cycle = settings.radios.values().any(|radio| radio.spec().duty_cycle < 1.0);
        Self { path, radios: has_duty_cycle.then(|| digest(settings.radios.keys())) }
    }

    /// Gives a node that has just been opened what the one before it left.
    pub fn hand_over(&mut self, node: &mut Node, now: Instant) {
        // An account that cannot be changed would give every start the same savings.
        let withdraw = |path: &PathBuf| fs::read(path).ok().filter(|_| fs::remove_file(path).is_ok());
        let bytes = self.path.as_ref().and_then(withdraw).unwrap_or_default();
        if let Ok((radios, (written_us, savings))) = Reader::new(&bytes).get::<(u64, (u64, Vec<Savings>))>()
            && self.radios == Some(radios)
        {
            node.inherit_savings(&savings, now - Instant::from_micros(written_us), now);
        }
        self.record(node, now);
    }

    /// Call it before each datagram leaves, so that a crash forgets nothing that was spent.
    pub fn record(&mut self, node: &Node, now: Instant) {
        let Some((path, radios)) = self.path.as_ref().zip(self.radios) else { return };
        let account = (radios, (now.as_micros(), node.savings(now)));
        let file = File::options().write(true).create(true).truncate(false).open(path);
        if let Err(error) = file.and_then(|file| file.write_all_at(&account.to_bytes(), 0)) {
            warn!("cannot write {}, so the next start will have no airtime saved: {error}", path.display());
            _ = fs::remove_file(path);
            self.path = None;
        }
    }
}

fn digest(value: impl Debug) -> u64 {
    let hash = blake3::hash(format!("{value:?}").as_bytes());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}
