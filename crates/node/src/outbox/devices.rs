//! What an issuer remembers of each device: the starts that last tasked it. However often the issuer restarts, a new task
//! can then name the start from which the device last ran one.

use std::collections::BTreeMap;

use embermesh_bundle::{Class, Epoch, FlowId, NodeId, Ranges, Seq, wire_struct};
use embermesh_vault::{Note, NoteSlot, Vault};

const STARTS_KEPT: usize = 3;
/// So the notes take a fortieth of the store at most. A device that gets none may have to ask its issuer.
const STORE_BYTES_PER_DEVICE: u64 = 8 << 10;

#[derive(Clone, Debug)]
pub struct Tasked {
    device: NodeId,
    /// Latest first, each with the end of the tasks that it has accepted.
    starts: Vec<(Epoch, Seq)>,
    /// The latest of those that has had a receipt. It stays, since the tasks of the others may never arrive.
    ran: Option<Epoch>,
}
wire_struct!(Tasked { device, starts, ran });

impl Note for Tasked {
    const TAG: u8 = 81;
}

#[derive(Default)]
pub struct Devices(BTreeMap<NodeId, (Tasked, NoteSlot)>);

impl Devices {
    pub fn recover(&mut self, tasked: Tasked, slot: NoteSlot, vault: &mut Vault) {
        self.0.insert(tasked.device, (tasked, slot)).into_iter().for_each(|(_, other)| vault.erase(other));
    }

    pub fn starts_that_tasked(&self, device: NodeId) -> impl Iterator<Item = Epoch> {
        self.ends_of(device).map(|(start, _)| start)
    }

    /// The same, each with its [`Self::end_of`].
    pub fn ends_of(&self, device: NodeId) -> impl Iterator<Item = (Epoch, Seq)> {
        self.0.get(&device).into_iter().flat_map(|(tasked, _)| &tasked.starts).copied()
    }

    /// This disk has seen the flow accept tasks up to here.
    pub fn end_of(&self, flow: FlowId) -> Seq {
        let mut starts = self.0.get(&flow.destination).into_iter().flat_map(|(tasked, _)| &tasked.starts);
        starts.find(|(start, _)| *start == flow.epoch).map_or(0, |&(_, end)| end)
    }

    /// This start has accepted a task, or a retry of an earlier start's, which then leaves `end` at zero.
    pub fn handle_task(&mut self, flow: FlowId, end: Seq, vault: &mut Vault) {
        let device = flow.destination;
        if self.0.len() as u64 >= vault.store().capacity_bytes() / STORE_BYTES_PER_DEVICE
            && !self.0.contains_key(&device)
        {
            return;
        }
        let end = end.max(self.end_of(flow));
        let new = || (Tasked { device, starts: Vec::new(), ran: None }, NoteSlot::default());
        let (tasked, slot) = self.0.entry(device).or_insert_with(new);
        tasked.starts.retain(|&(start, _)| start != flow.epoch);
        tasked.starts.insert(0, (flow.epoch, end));
        if tasked.starts.len() > STARTS_KEPT {
            tasked.starts.remove(STARTS_KEPT - usize::from(tasked.ran == Some(tasked.starts[STARTS_KEPT].0)));
        }
        save(tasked, slot, vault);
    }

    pub fn handle_receipts(&mut self, flow: FlowId, delivered: &Ranges, vault: &mut Vault) {
        let has_run = flow.class == Class::Task && !delivered.is_empty();
        let Some((tasked, slot)) = self.0.get_mut(&flow.destination).filter(|_| has_run) else { return };
        let mut since_it_ran = tasked.starts.iter().take_while(|&&(start, _)| Some(start) != tasked.ran);
        if since_it_ran.any(|&(start, _)| start == flow.epoch) {
            tasked.ran = Some(flow.epoch);
            save(tasked, slot, vault);
        }
    }
}

/// An older version costs only a question.
fn save(tasked: &Tasked, slot: &mut NoteSlot, vault: &mut Vault) {
    if let Ok(permit) = vault.permit_to_note(0) {
        vault.rewrite_note(&permit, slot, tasked);
    }
}
