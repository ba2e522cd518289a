//! The messages that expired with no copy gone. Their destination has never heard of them, so only their source can
//! keep a retry from being delivered after `expired`.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_api::MAX_LIFETIME;
use embermesh_bundle::{FlowId, MessageId, Ranges, Seq, wire_struct};
use embermesh_clock::{Age, Clock, Stamp};
use embermesh_store::Full;
use embermesh_vault::{NoRoom, Note, NoteSlot, Vault};

/// A day longer than a booking lasts.
pub const KEPT_FOR: Duration = MAX_LIFETIME.saturating_add(Duration::from_secs(86_400));
const MOST_RANGES: usize = 8;
const NOTE_BYTES: usize = 64 + 12 * MOST_RANGES;
const STORE_BYTES_A_FLOW: u64 = 8192;

/// What has expired unsent of one flow.
#[derive(Clone, Debug)]
pub struct Unsent {
    pub flow: FlowId,
    /// The latest of them.
    pub pieces: Ranges,
    /// Any piece below this may be one too.
    below: Seq,
    pub noted: Stamp,
}
wire_struct!(Unsent { flow, pieces, below, noted });

impl Note for Unsent {
    const TAG: u8 = 72;

    fn steady_ms(&self) -> Option<u64> {
        Some(self.noted.at)
    }
}

#[derive(Default)]
pub struct UnsentFlows(BTreeMap<FlowId, (Unsent, NoteSlot)>);

impl UnsentFlows {
    /// Damage can bring an older version back.
    pub fn recover(&mut self, mut unsent: Unsent, slot: NoteSlot, vault: &mut Vault) {
        if let Some((other, slot)) = self.0.remove(&unsent.flow) {
            unsent.pieces.add(&other.pieces);
            unsent.below = unsent.below.max(other.below);
            vault.erase(slot);
        }
        self.0.insert(unsent.flow, (unsent, slot));
    }

    /// With no room for this, the destination must be asked to make their expiry true.
    pub fn note(&mut self, flow: FlowId, pieces: &Ranges, clock: &Clock, vault: &mut Vault) -> Result<(), NoRoom> {
        let most = vault.store().capacity_bytes() / STORE_BYTES_A_FLOW;
        if !self.0.contains_key(&flow) && self.0.len() as u64 >= most {
            return Err(NoRoom(Full::Cap));
        }
        let permit = vault.permit_to_note(NOTE_BYTES)?;
        let noted = clock.stamp(Age::default());
        let none = || (Unsent { flow, pieces: Ranges::default(), below: 0, noted }, NoteSlot::default());
        let (unsent, slot) = self.0.entry(flow).or_insert_with(none);
        unsent.pieces.add(pieces);
        let excess = unsent.pieces.iter().len().saturating_sub(MOST_RANGES);
        let dropped = unsent.pieces.split_lowest(excess);
        (unsent.below, unsent.noted) = (unsent.below.max(dropped.last().map_or(0, |last| last + 1)), noted);
        vault.rewrite_note(&permit, slot, &*unsent);
        Ok(())
    }

    pub fn may_include(&self, id: MessageId) -> bool {
        self.0.get(&id.flow).is_some_and(|(unsent, _)| id.seq < unsent.below || unsent.pieces.contains(id.seq))
    }

    pub fn forget_old(&mut self, clock: &Clock, vault: &mut Vault) {
        let old = self.0.extract_if(.., |_, (unsent, _)| clock.least_age(unsent.noted) > KEPT_FOR);
        old.for_each(|(_, (_, slot))| vault.erase(slot));
    }
}
