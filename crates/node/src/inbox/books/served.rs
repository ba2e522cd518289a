//! How far the inbox has been served. What has been served may have run, so it is never reported `expired`.
//!
//! The disk must know before the application does. So the mark on disk is raised ahead of a page, in the commit that
//! the page's entries need anyway, and is brought back to the page's end once that has gone.

use embermesh_bundle::{Class, wire_struct};
use embermesh_vault::{NoRoom, Note, NoteSlot, Permit, Ticket, Vault};

/// Room to raise the mark and to lower it again.
pub const SERVED_BYTES: usize = 64;

/// No inbox entry from this index on has been served.
#[derive(Clone, Debug)]
pub struct ServedNote(pub u64);
wire_struct!(ServedNote { 0 });

impl Note for ServedNote {
    const TAG: u8 = 32;
    const IS_VITAL: bool = true;
}

/// The alerts before this index may have been served too, ahead of a backlog.
#[derive(Clone, Debug)]
pub struct AlertsServedNote(pub u64);
wire_struct!(AlertsServedNote { 0 });

impl Note for AlertsServedNote {
    const TAG: u8 = 150;
    const IS_VITAL: bool = true;
}

/// The entries that the owner's position stands for, if it has this revision. See [`crate::inbox::clerk`]'s `prelude`.
#[derive(Debug, Default)]
pub struct Prelude {
    pub end: u64,
    pub revision: u64,
    /// The commit that has the revision. Entries that join it are on every disk that has the revision.
    pub written: Ticket,
    /// The owner may hold that position, and has yet to get the entries.
    pub is_given: bool,
}

impl Prelude {
    pub fn begin(&mut self, end: u64, revision: u64, written: Ticket) {
        *self = Self { end, revision, written, is_given: false };
    }
}

#[derive(Debug, Default)]
pub struct Served {
    /// No entry from this index on has been served.
    end: u64,
    /// The mark on disk, which is never below `end`.
    allowed: u64,
    slot: NoteSlot,
    /// The mark for alerts. It is never lowered, and goes once the owner's position has passed it.
    alerts: (u64, NoteSlot),
    /// How far alerts have been served ahead of their turn. The mark runs ahead of this, and after a start it is all that tells.
    alerts_end: u64,
    /// The owner's last position was from a page that passed over what had been served, so it has none of that in hand.
    pub is_disowned: bool,
    pub prelude: Prelude,
}

impl Served {
    /// Damage can bring an older mark back.
    pub fn recover(&mut self, allowed: u64, slot: NoteSlot, vault: &mut Vault) {
        if self.slot.is_written() && allowed < self.allowed {
            return vault.erase(slot);
        }
        self.allowed = allowed;
        vault.erase(std::mem::replace(&mut self.slot, slot));
    }

    pub fn recover_alerts(&mut self, end: u64, slot: NoteSlot, vault: &mut Vault) {
        let end = end.max(self.alerts.0);
        self.alerts_end = end;
        vault.erase(std::mem::replace(&mut self.alerts, (end, slot)).1);
    }

    /// Lets the alerts before `end` be served, once this has been synced.
    pub fn allow_alerts(&mut self, end: u64, permit: &Permit, vault: &mut Vault) {
        self.alerts.0 = end;
        vault.rewrite_note(permit, &mut self.alerts.1, &AlertsServedNote(end));
    }

    pub fn alerts_allowed(&self) -> u64 {
        self.alerts.0
    }

    pub fn alerts_end(&self) -> u64 {
        self.alerts_end
    }

    pub fn handle_alerts_ahead(&mut self, end: u64) {
        self.alerts_end = self.alerts_end.max(end);
    }

    pub fn handle_acknowledged(&mut self, end: u64, vault: &mut Vault) {
        if self.alerts.1.is_written() && end >= self.alerts.0 {
            vault.erase(std::mem::take(&mut self.alerts).1);
            self.alerts_end = 0;
        }
    }

    /// Whether the entry at `index`, which is of this class, may have been served.
    pub fn has(&self, index: u64, class: Class) -> bool {
        index < self.end || (class == Class::Alert && index < self.alerts_end)
    }

    /// Release 0.2.0 kept no mark, and may have served any entry of a log that `was_read`.
    pub fn finish_recovery(&mut self, log_end: u64, revision: u64, was_read: bool) {
        self.prelude.revision = revision;
        self.allowed = if !self.slot.is_written() && was_read { log_end } else { self.allowed };
        self.end = self.allowed.min(log_end);
    }

    /// The node that last had this disk knows that it served nothing from `end` on.
    pub fn recall(&mut self, end: u64) {
        self.end = self.end.min(end);
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn allowed(&self) -> u64 {
        self.allowed
    }

    /// Where the application's pages, and a prelude that it has been given, have left the mark.
    pub fn settled_end(&self) -> u64 {
        if self.prelude.is_given { self.end.max(self.prelude.end) } else { self.end }
    }

    /// Puts the mark on disk there, so that no later entry falls under it.
    pub fn settle(&mut self, vault: &mut Vault) {
        self.prelude.end = self.settled_end();
        if self.allowed > self.prelude.end || !self.slot.is_written() {
            // With no room the disk says that more was served, which can only leave more in doubt.
            _ = self.save(self.prelude.end, vault);
        }
    }

    /// Lets entries before `index` be served, once this has been synced.
    pub fn allow(&mut self, index: u64, vault: &mut Vault) -> Result<(), NoRoom> {
        if index <= self.allowed {
            _ = self.save(self.allowed, vault);
            return Ok(());
        }
        self.save(index, vault)
    }

    pub fn handle_page(&mut self, end: u64) {
        assert!(end <= self.allowed, "an entry was served before the disk knew");
        self.end = self.end.max(end);
    }

    /// The owner is part of the way through a page that ends here. A disk from just before that page would not know.
    /// Returns whether the mark has moved.
    pub fn handle_page_in_hand(&mut self, end: u64, vault: &mut Vault) -> bool {
        let moves = end > self.end && self.allow(end, vault).is_ok();
        if moves {
            self.handle_page(end);
            self.settle(vault);
        }
        moves
    }

    pub fn may_be_in_hand(&self, index: u64, class: Class) -> bool {
        self.has(index, class) && !self.is_disowned
    }

    fn save(&mut self, allowed: u64, vault: &mut Vault) -> Result<(), NoRoom> {
        let permit = vault.permit_to_free(SERVED_BYTES / 4)?;
        self.allowed = allowed;
        vault.rewrite_note(&permit, &mut self.slot, &ServedNote(allowed));
        Ok(())
    }
}
