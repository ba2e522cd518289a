//! The notes that keep a restart from repeating a warning about a message that is still stored. They are written only
//! if there is room.

use std::collections::BTreeMap;

use embermesh_bundle::{FlowId, Ranges, Wire, wire_struct};
use embermesh_vault::{Note, NoteSlot, Origin};

use crate::flow::Held;
use crate::io::Io;

/// The application has been told that these pieces are overdue, and they are still kept.
#[derive(Clone, Debug)]
pub struct WarnedNote {
    pub flow: FlowId,
    pub pieces: Ranges,
}
wire_struct!(WarnedNote { flow, pieces });

impl Note for WarnedNote {
    const TAG: u8 = 62;
}

/// The application has been told that these pieces are in doubt.
#[derive(Clone, Debug)]
pub struct DoubtedNote {
    pub flow: FlowId,
    pub pieces: Ranges,
}
wire_struct!(DoubtedNote { flow, pieces });

impl Note for DoubtedNote {
    const TAG: u8 = 19;
}

#[derive(Default)]
pub struct Warnings {
    /// Where the flows' `overdue` pieces are noted.
    overdue: BTreeMap<FlowId, NoteSlot>,
    /// The pieces still held whose messages have been reported `in_doubt`.
    in_doubt: BTreeMap<FlowId, (Ranges, NoteSlot)>,
}

impl Warnings {
    /// What only wall clocks call stale can stay through thousands of starts.
    pub fn note_overdue(&mut self, id: FlowId, pieces: &Ranges, io: &mut Io) {
        let flow = io.flow_mut(id);
        // Part of a message may have come back after a lost disk.
        flow.source.overdue.add(&pieces.intersection(flow.kept()));
        let told = flow.among(&flow.source.overdue).filter(|held| held.is_first && held.origin != Origin::Received);
        let pieces: Ranges = told.map(Held::onward).collect();
        if !pieces.is_empty()
            && let Ok(permit) = io.vault.permit_to_note(pieces.to_bytes().len())
        {
            io.vault.rewrite_note(&permit, self.overdue.entry(id).or_default(), &WarnedNote { flow: id, pieces });
        }
    }

    pub fn recover_overdue(&mut self, id: FlowId, pieces: &Ranges, slot: NoteSlot, io: &mut Io) {
        if let Some(flow) = io.flows.get_mut(&id) {
            flow.source.overdue.add(&pieces.intersection(flow.kept()));
        }
        self.overdue.insert(id, slot).into_iter().for_each(|replaced| io.vault.erase(replaced));
    }

    pub fn forget_ended(&mut self, io: &mut Io) {
        let is_over =
            |id: &FlowId, _: &mut NoteSlot| io.flows.get(id).is_none_or(|flow| flow.source.overdue.is_empty());
        self.overdue.extract_if(.., is_over).for_each(|(_, slot)| io.vault.erase(slot));
    }

    pub fn in_doubt(&self, id: FlowId) -> Option<&Ranges> {
        self.in_doubt.get(&id).map(|(pieces, _)| pieces)
    }

    pub fn add_in_doubt(&mut self, id: FlowId, pieces: &Ranges) {
        self.in_doubt.entry(id).or_default().0.add(pieces);
    }

    /// Writes what has changed since the set was as `before`.
    pub fn save_in_doubt(&mut self, id: FlowId, before: &Ranges, io: &mut Io) {
        let Some((pieces, slot)) = self.in_doubt.get_mut(&id) else { return };
        *pieces = io.flows.get(&id).map(|flow| flow.held().intersection(pieces)).unwrap_or_default();
        if pieces.is_empty() {
            io.vault.erase(std::mem::take(slot));
            self.in_doubt.remove(&id);
        } else if pieces != before
            && let Ok(permit) = io.vault.permit_to_note(pieces.to_bytes().len())
        {
            io.vault.rewrite_note(&permit, slot, &DoubtedNote { flow: id, pieces: pieces.clone() });
        }
    }

    pub fn recover_in_doubt(&mut self, id: FlowId, pieces: &Ranges, slot: NoteSlot, io: &mut Io) {
        let (known, kept) = self.in_doubt.entry(id).or_default();
        known.add(pieces);
        io.vault.erase(std::mem::replace(kept, slot));
    }
}
