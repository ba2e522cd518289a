//! How many bytes stored pieces take in a run. The store keeps a shared pattern apart.

use embermesh_bundle::{Class, FlowId};
use embermesh_vault::{Held, SharedName, Vault};

use crate::common::Common;

/// Weighs the pieces of one run, and never too low.
pub(super) struct Scale<'a> {
    vault: &'a Vault,
    /// What a new seal can add to each piece. The link leaves out a run that outgrows a record.
    resealing_bytes: usize,
    last_pattern: Option<SharedName>,
}

impl<'a> Scale<'a> {
    pub fn new(common: &'a Common, id: FlowId) -> Self {
        let resealing_bytes = if reseals(common, id) { common.keyring.most_resealing_bytes(&id) } else { 0 };
        Self { vault: &common.vault, resealing_bytes, last_pattern: None }
    }

    pub fn weigh(&mut self, held: &Held) -> u64 {
        let (name, pattern_bytes) = self.vault.shelved_part(held.record).unzip();
        let is_repeated = std::mem::replace(&mut self.last_pattern, name) == name;
        let more = if is_repeated { 0 } else { pattern_bytes.unwrap_or(0) };
        u64::from(held.bytes) + (more + self.resealing_bytes) as u64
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
