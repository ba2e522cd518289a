//! Task order across an issuer's starts. Once a task from one start has run, none from an earlier start may.
//!
//! No clock says which start came first. A task names starts that its issuer knows to be earlier, and if neither of two
//! starts names the other, the device [asks](super::vouching).

use std::collections::BTreeMap;

use embermesh_bundle::{Epoch, FlowId, NodeId, wire_struct};

use crate::notes::Note;
use crate::outbox::STARTS_NAMED;
use crate::piece::Order;
use crate::vault::{Twins, Vault};

/// The start from which a device last ran one issuer's tasks.
#[derive(Clone, Debug)]
pub struct Issuer {
    pub node: NodeId,
    pub epoch: Epoch,
    /// The starts that its first task named.
    pub earlier: Vec<Epoch>,
}
wire_struct!(Issuer { node, epoch, earlier });

/// Where a task's start stands beside the one that last ran.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Precedence {
    SameOrLater,
    Earlier,
    Unknown,
}

#[derive(Default)]
pub struct Issuers(BTreeMap<NodeId, (Issuer, Twins)>);

impl Issuers {
    pub fn recover(&mut self, issuer: Issuer, twins: Twins) {
        self.0.insert(issuer.node, (issuer, twins));
    }

    pub fn last_start(&self, issuer: NodeId) -> Option<Epoch> {
        self.0.get(&issuer).map(|(last, _)| last.epoch)
    }

    /// `ran_before_loss` counts only if no task of this issuer's has run since the loss.
    pub fn precedence(&self, id: FlowId, order: &Order, ran_before_loss: Option<Epoch>) -> Precedence {
        let Some(last) = self.last_start(id.source).or(ran_before_loss) else { return Precedence::SameOrLater };
        if last == id.epoch || starts_named(order).any(|epoch| epoch == last) {
            Precedence::SameOrLater
        } else if self.0.get(&id.source).is_some_and(|(last, _)| last.earlier.contains(&id.epoch)) {
            Precedence::Earlier
        } else {
            Precedence::Unknown
        }
    }

    pub fn note_run(&mut self, id: FlowId, order: &Order, vault: &mut Vault) {
        let last = self.last_start(id.source);
        if last != Some(id.epoch) {
            let mut earlier: Vec<Epoch> = last.into_iter().collect();
            for epoch in starts_named(order) {
                if earlier.len() < STARTS_NAMED && !earlier.contains(&epoch) {
                    earlier.push(epoch);
                }
            }
            let issuer = Issuer { node: id.source, epoch: id.epoch, earlier };
            let twins = vault.write(&Note::Issuer(issuer.clone()));
            if let Some((_, replaced)) = self.0.insert(id.source, (issuer, twins)) {
                vault.erase(replaced);
            }
        }
    }

    /// What an old disk says is out of date. Nor is it needed: a task that is not in doubt is newer than all that ran.
    pub fn forget(&mut self, vault: &mut Vault) {
        std::mem::take(&mut self.0).into_values().for_each(|(_, twins)| vault.erase(twins));
    }
}

fn starts_named(order: &Order) -> impl Iterator<Item = Epoch> {
    order.follows.iter().copied().chain(order.after.iter().filter_map(|span| span.epoch))
}
