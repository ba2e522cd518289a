//! Which nodes read packed and encrypted pieces, in a fleet that release 0.4.0 or an earlier one founded.
//!
//! Such a fleet is upgraded node by node, and an old destination would let those pieces wait until they expire. So a source
//! sends plain ones until it has the destination's own word: in a hello, in a receipt, or by a coded piece from it.
//! Only a hello or a new receipt takes that back, so no relay can have a source stop encrypting.

use std::collections::BTreeMap;

use embermesh_bundle::{NodeId, wire_struct};
use embermesh_keyring::Keyring;
use embermesh_vault::{Note, NoteSlot, Vault};

/// The notes take under a fiftieth of the store. What has none is learnt again after a restart.
const STORE_BYTES_A_NODE: u64 = 4096;

/// That node has been upgraded.
#[derive(Clone, Debug)]
pub struct UpgradedNote(NodeId);
wire_struct!(UpgradedNote { 0 });

impl Note for UpgradedNote {
    const TAG: u8 = 135;
}

#[derive(Default)]
pub struct Releases(BTreeMap<NodeId, NoteSlot>);

impl Releases {
    pub fn hear(&mut self, node: NodeId, is_upgraded: bool, keyring: &mut Keyring, vault: &mut Vault) {
        if !keyring.note_release(node, is_upgraded) {
            return;
        }
        self.0.remove(&node).into_iter().for_each(|slot| vault.erase(slot));
        let has_share =
            keyring.is_post(node) || (self.0.len() as u64) < vault.store().capacity_bytes() / STORE_BYTES_A_NODE;
        if is_upgraded
            && has_share
            && let Ok(permit) = vault.permit_to_note(0)
        {
            self.0.insert(node, vault.write_note(&permit, &UpgradedNote(node)));
        }
    }

    pub fn recover(
        &mut self,
        UpgradedNote(node): UpgradedNote,
        slot: NoteSlot,
        keyring: &mut Keyring,
        vault: &mut Vault,
    ) {
        match keyring.note_release(node, true) {
            true => _ = self.0.insert(node, slot),
            false => vault.erase(slot),
        }
    }
}
