//! The notes that keep a restart from repeating a warning about a message that is still stored. They are written only
//! if there is room.

use std::collections::BTreeMap;

use embermesh_api::Warning;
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

/// Where each flow's [warnings](crate::outbox::part::SourcePart) are noted.
#[derive(Default)]
pub struct Warnings(BTreeMap<(FlowId, Warning), NoteSlot>);

impl Warnings {
    /// Writes a flow's warnings of one kind as they now stand. Such a message can stay through thousands of starts.
    pub fn save(&mut self, id: FlowId, warning: Warning, io: &mut Io) {
        let Some(flow) = io.flows.get(&id) else { return };
        let told =
            flow.among(flow.source.warned(warning)).filter(|held| held.is_first && held.origin != Origin::Received);
        let pieces: Ranges = told.map(Held::onward).collect();
        if pieces.is_empty() {
            self.0.remove(&(id, warning)).into_iter().for_each(|slot| io.vault.erase(slot));
        } else if let Ok(permit) = io.vault.permit_to_note(pieces.to_bytes().len()) {
            let slot = self.0.entry((id, warning)).or_default();
            match warning {
                Warning::Overdue => io.vault.rewrite_note(&permit, slot, &WarnedNote { flow: id, pieces }),
                Warning::InDoubt => io.vault.rewrite_note(&permit, slot, &DoubtedNote { flow: id, pieces }),
            }
        }
    }

    pub fn recover(&mut self, id: FlowId, warning: Warning, pieces: &Ranges, slot: NoteSlot, io: &mut Io) {
        if let Some(flow) = io.flows.get_mut(&id) {
            flow.source.warn(warning, pieces, flow.holdings.kept());
        }
        self.0.insert((id, warning), slot).into_iter().for_each(|replaced| io.vault.erase(replaced));
    }

    pub fn forget_ended(&mut self, io: &mut Io) {
        let is_over =
            |&(id, warning): &_, _: &mut _| io.flows.get(&id).is_none_or(|flow| flow.source.warned(warning).is_empty());
        self.0.extract_if(.., is_over).for_each(|(_, slot)| io.vault.erase(slot));
    }
}
