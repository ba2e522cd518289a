//! How many bytes stored pieces take in a run. The store keeps a shared pattern apart, and old releases need a longer form.

use embermesh_bundle::{Class, FlowId, PIECE_BYTES};
use embermesh_vault::{Held, SharedName, Vault};
use embermesh_wire::piece::DateForm;

use crate::common::Common;

/// Weighs the pieces of one run, and never too low.
pub(super) struct Scale<'a> {
    vault: &'a Vault,
    is_long_form: bool,
    /// Their source is about to seal them again for a destination that reads only plain pieces.
    may_be_unpacked: bool,
    /// What a new seal can add to each piece. The link leaves out a run that outgrows a record.
    resealing_bytes: usize,
    last_pattern: Option<SharedName>,
}

impl<'a> Scale<'a> {
    pub fn new(common: &'a Common, id: FlowId, form: DateForm) -> Self {
        let reseals = reseals(common, id);
        let resealing_bytes = if reseals { common.keyring.most_resealing_bytes(&id) } else { 0 };
        let may_be_unpacked = reseals && common.keyring.may_meet_old_releases() && !common.keyring.may_code(&id);
        Self {
            vault: &common.vault,
            is_long_form: form != DateForm::Short,
            may_be_unpacked,
            resealing_bytes,
            last_pattern: None,
        }
    }

    pub fn weigh(&mut self, held: &Held) -> u64 {
        let (name, pattern_bytes) = self.vault.shelved_part(held.record).unzip();
        let is_repeated = std::mem::replace(&mut self.last_pattern, name) == name;
        let is_lone = held.is_first && held.to_end == 1;
        let more = match self.is_long_form {
            _ if self.may_be_unpacked => PIECE_BYTES,
            true if !is_lone => PIECE_BYTES,
            false if is_repeated => 0,
            _ => pattern_bytes.unwrap_or(0),
        };
        u64::from(held.bytes) + (more + self.resealing_bytes) as u64
    }

    /// About the room that its taker needs for a piece.
    pub fn room_for(&self, held: &Held) -> u64 {
        u64::from(held.bytes) + if self.is_long_form { self.vault.long_form_adds(held) } else { 0 }
    }

    /// Weighs a piece that opens another run.
    pub fn weigh_first(&mut self, held: &Held) -> u64 {
        self.last_pattern = None;
        self.weigh(held)
    }
}

/// Whether this node seals the flow's pieces again as it sends them.
pub(super) fn reseals(common: &Common, id: FlowId) -> bool {
    common.flows.get(&id).is_some_and(|flow| flow.relay.reseals)
        || (id.source == common.me && common.keyring.may_have_outdated_seals(&id))
        || (id.source == common.me
            && id.class == Class::Task
            && id.epoch != common.epoch
            && common.keyring.me().generation > 0)
}
