//! Whose acknowledgement counts. A log has one owner, and changes it only on purpose.

use std::time::Duration;

use embermesh_api::position::Kind;
use embermesh_api::{Claim, MAX_READER_NAME_BYTES, Read, Reader, Refusal};
use embermesh_bundle::{Instant, wire_struct};
use embermesh_vault::{Note, NoteSlot, Ticket, Vault};

/// A stand-in that follows the log counts as present this long after its wait, so that it keeps it between pages.
const BETWEEN_READS: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Owner {
    name: String,
    is_stand_in: bool,
}
wire_struct!(Owner { name, is_stand_in });

/// The reader that acknowledges a log.
#[derive(Clone, Debug)]
pub struct LogOwnerNote {
    pub log: Kind,
    pub owner: Owner,
}
wire_struct!(LogOwnerNote { log, owner });

impl Note for LogOwnerNote {
    const TAG: u8 = 30;
}

#[derive(Debug, Default)]
pub struct Ownership {
    owner: Option<Owner>,
    slot: NoteSlot,
    present_until: Instant,
}

impl Ownership {
    pub fn recover(&mut self, owner: Owner, slot: NoteSlot, vault: &mut Vault) {
        self.owner = Some(owner);
        vault.erase(std::mem::replace(&mut self.slot, slot));
    }

    pub fn name(&self) -> Option<&str> {
        self.owner.as_ref().map(|owner| owner.name.as_str())
    }

    /// Lets `reader` read as the owner, or says who is. A new owner is answered only once the ticket is synced.
    pub fn handle_read(
        &mut self,
        log: Kind,
        reader: &Reader,
        read: &Read,
        gets_entries: bool,
        now: Instant,
        vault: &mut Vault,
    ) -> Result<Option<Ticket>, Refusal> {
        if reader.name.len() > MAX_READER_NAME_BYTES {
            return Err(Refusal::TooLarge { limit_bytes: MAX_READER_NAME_BYTES as u64 });
        }
        let heir = Owner { name: reader.name.clone(), is_stand_in: reader.claim == Claim::StandIn };
        match &self.owner {
            Some(owner) if owner.name != heir.name && reader.claim != Claim::TakeOver => {
                if !owner.is_stand_in || heir.is_stand_in || now < self.present_until {
                    return Err(Refusal::NotOwner { owner: owner.name.clone() });
                }
                // With no name, no position and no wait it may be only a look, which matters only if it is given something.
                if heir.name.is_empty() && read.from.is_none() && read.wait.is_zero() && !gets_entries {
                    return Ok(None);
                }
            }
            _ => {}
        }
        self.present_until = if read.wait.is_zero() { now } else { now + read.wait + BETWEEN_READS };
        let is_new = self.owner.as_ref() != Some(&heir);
        // Reading is what frees a full store, so it cannot wait for this note. A later read writes it.
        if (is_new || !self.slot.is_written())
            && let Ok(permit) = vault.permit_to_note(heir.name.len())
        {
            vault.rewrite_note(&permit, &mut self.slot, &LogOwnerNote { log, owner: heir.clone() });
            vault.sync();
        } else if is_new {
            vault.erase(std::mem::take(&mut self.slot));
        }
        self.owner = Some(heir);
        Ok(is_new.then(|| vault.sync()))
    }

    pub fn handle_hang_up(&mut self) {
        self.present_until = Instant::ZERO;
    }

    pub fn resign(&mut self, name: &str, vault: &mut Vault) {
        if self.owner.take_if(|owner| owner.name == name).is_some() {
            vault.erase(std::mem::take(&mut self.slot));
        }
    }
}
