//! Task order across an issuer's starts. Once a task from one start has run, none from an earlier start may.
//!
//! A task belongs to the start that booked it, whichever accepts it. No clock says which start came first: a task names
//! those that its issuer knows to be earlier. One that does not name the last that ran needs its issuer's
//! [word](super::vouching).

use embermesh_bundle::wire_struct;
use embermesh_vault::{Note, NoteSlot, Permit, Vault};
pub use embermesh_wire::rules::{Descent, Precedence};

use std::collections::BTreeMap;

use embermesh_bundle::{Class, Epoch, FlowId, NodeId};

use crate::outbox::first_names;

/// The start from which a device last ran one issuer's tasks.
#[derive(Clone, Debug)]
pub struct Issuer {
    pub node: NodeId,
    pub epoch: Epoch,
    /// Starts that are known to be earlier. No other flow that has had a task in the inbox is later than the first.
    pub earlier: Vec<Epoch>,
}
wire_struct!(Issuer { node, epoch, earlier });

impl Note for Issuer {
    const TAG: u8 = 50;
    const IS_VITAL: bool = true;
}

/// Release 0.6.0 or an earlier one gave a retry of this flow the place of a later start, and it is still in the inbox.
#[derive(Clone, Debug)]
pub struct MovedNote(pub FlowId);
wire_struct!(MovedNote { 0 });

impl Note for MovedNote {
    const TAG: u8 = 127;
    const IS_VITAL: bool = true;
}

#[derive(Default)]
pub struct Issuers {
    last: BTreeMap<NodeId, (Issuer, NoteSlot)>,
    /// The flows that have a task in the inbox with the place of a later start.
    moved: BTreeMap<FlowId, NoteSlot>,
}

impl Issuers {
    pub fn recover(&mut self, issuer: Issuer, slot: NoteSlot) {
        self.last.insert(issuer.node, (issuer, slot));
    }

    pub fn last_start(&self, issuer: NodeId) -> Option<Epoch> {
        self.last.get(&issuer).map(|(last, _)| last.epoch)
    }

    /// For a flow that has a task in the inbox: the start that has overtaken it, if any.
    pub fn later_than(&self, id: FlowId) -> Option<Epoch> {
        self.last_start(id.source).filter(|&last| id.class == Class::Task && last != id.epoch)
    }

    /// The latest place that a task in the inbox can have, if an earlier release has moved it.
    pub fn later_place(&self, id: FlowId) -> Option<Epoch> {
        self.later_than(id).filter(|_| self.moved.contains_key(&id))
    }

    pub fn recover_move(&mut self, id: FlowId, slot: NoteSlot, vault: &mut Vault) {
        self.moved.insert(id, slot).into_iter().for_each(|other| vault.erase(other));
    }

    /// The flow has no task in the inbox any more.
    pub fn forget_move(&mut self, id: FlowId, vault: &mut Vault) {
        self.moved.remove(&id).into_iter().for_each(|slot| vault.erase(slot));
    }

    /// `ran_before_loss` counts only if no task of this issuer's has run since the loss.
    pub fn precedence(&self, task: &Descent, ran_before_loss: Option<Epoch>) -> Precedence {
        let before_last = self.last.get(&task.issuer).map_or(&[][..], |(last, _)| &last.earlier);
        task.precedence(self.last_start(task.issuer).or(ran_before_loss), before_last)
    }

    /// Whether `task` is later than all that has had an entry, apart from the last start's own tasks.
    pub fn follows_the_rest(&self, task: &Descent) -> bool {
        let before_last = self.last.get(&task.issuer).and_then(|(last, _)| last.earlier.first());
        before_last.is_none_or(|&start| start == task.start || task.names(start))
    }

    pub fn note_run(&mut self, task: &Descent, permit: &Permit, vault: &mut Vault) {
        let last = self.last_start(task.issuer);
        if last != Some(task.start) {
            self.save(task.issuer, task.start, last.iter().chain(&task.earlier), permit, vault);
        }
    }

    /// The last start keeps its place, though none of its tasks has run.
    pub fn note_run_behind(&mut self, task: &Descent, permit: &Permit, vault: &mut Vault) {
        self.put_first(task.issuer, task.start, permit, vault);
    }

    /// The entries of all later starts have been taken back unread. What came before `start` is no longer known, and it names
    /// itself so that no task passes for following the rest.
    pub fn go_back(&mut self, issuer: NodeId, start: Epoch, permit: &Permit, vault: &mut Vault) {
        self.save(issuer, start, [start].iter(), permit, vault);
    }

    fn put_first(&mut self, issuer: NodeId, start: Epoch, permit: &Permit, vault: &mut Vault) {
        if let Some((last, _)) = self.last.get(&issuer).filter(|(last, _)| last.earlier.first() != Some(&start)) {
            let Issuer { epoch, earlier, .. } = last.clone();
            self.save(issuer, epoch, [start].iter().chain(&earlier), permit, vault);
        }
    }

    fn save<'a>(
        &mut self,
        node: NodeId,
        epoch: Epoch,
        names: impl Iterator<Item = &'a Epoch>,
        permit: &Permit,
        vault: &mut Vault,
    ) {
        let issuer = Issuer { node, epoch, earlier: first_names(names.copied()) };
        let slot = vault.write_note(permit, &issuer);
        self.last.insert(node, (issuer, slot)).into_iter().for_each(|(_, replaced)| vault.erase(replaced));
    }

    /// What an old disk says is out of date. Nor is it needed: a task that is not in doubt is newer than all that ran.
    pub fn forget(&mut self, vault: &mut Vault) {
        std::mem::take(&mut self.last).into_values().for_each(|(_, slot)| vault.erase(slot));
    }
}
