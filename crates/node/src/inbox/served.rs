//! How far the inbox has been served. What has been served may have run, so it is never reported `expired`.
//!
//! The disk must know before the application does. So the mark on disk is raised ahead of a page, in the commit that
//! the page's entries need anyway, and is brought back to the page's end once that has gone.

use std::ops::Range;

use embermesh_bundle::{FlowId, Seq};

use super::Run;
use crate::api::Position;
use crate::notes::Note;
use crate::vault::{Twins, Vault};

/// Room to raise the mark and to lower it again.
pub const SERVED_BYTES: usize = 64;

#[derive(Debug, Default)]
pub struct Served {
    /// No entry from this index on has been served.
    end: u64,
    /// The mark on disk, which is never below `end`.
    allowed: u64,
    twins: Twins,
    /// Entries that were served and then withdrawn, each with the position before it at that time. A page from
    /// before then can still be acknowledged.
    withdrawn: Vec<(Position, Run)>,
}

impl Served {
    /// Damage can bring an older mark back.
    pub fn recover(&mut self, allowed: u64, twins: Twins, vault: &mut Vault) {
        if self.twins.is_written() && allowed < self.allowed {
            return vault.erase(twins);
        }
        self.allowed = allowed;
        vault.erase(std::mem::replace(&mut self.twins, twins));
    }

    /// Release 0.2.0 kept no mark, and may have served any entry of a log that `was_read`.
    pub fn finish_recovery(&mut self, log_end: u64, was_read: bool) {
        self.allowed = if !self.twins.is_written() && was_read { log_end } else { self.allowed };
        self.end = self.allowed.min(log_end);
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn allowed(&self) -> u64 {
        self.allowed
    }

    /// Puts the mark on disk where the application's pages have left it, so that no later entry falls under it.
    pub fn settle(&mut self, vault: &mut Vault) {
        if self.allowed > self.end || !self.twins.is_written() {
            self.save(self.end, vault);
        }
    }

    /// Lets entries before `index` be served, once this has been synced. Returns whether there was room.
    pub fn allow(&mut self, index: u64, vault: &mut Vault) -> bool {
        self.save(index.max(self.allowed), vault);
        self.allowed >= index
    }

    pub fn handle_page(&mut self, end: u64, vault: &mut Vault) {
        assert!(end <= self.allowed, "an entry was served before the disk knew");
        self.end = self.end.max(end);
        self.settle(vault);
    }

    pub fn note_withdrawn(&mut self, at: Position, run: Run) {
        self.withdrawn.push((at, run));
    }

    /// The pieces of the withdrawn entries that the application has had, if it presents `from`.
    pub fn withdrawn_before(&self, from: Position) -> impl Iterator<Item = (FlowId, Range<Seq>)> {
        let on_its_page = move |(at, _): &&(Position, Run)| from.place.revision <= at.place.revision && !from.is_late;
        self.withdrawn.iter().filter(on_its_page).map(move |(at, run)| {
            (run.flow, run.pieces(0..from.place.index.saturating_sub(at.place.index).min(run.messages.into())))
        })
    }

    pub fn forget_withdrawn(&mut self, acknowledged: u64) {
        self.withdrawn.retain(|(at, run)| at.place.index + u64::from(run.messages) > acknowledged);
    }

    fn save(&mut self, allowed: u64, vault: &mut Vault) {
        if vault.has_room_for(SERVED_BYTES / 4) {
            self.allowed = allowed;
            vault.rewrite(&mut self.twins, &Note::Served(allowed));
        }
    }
}
