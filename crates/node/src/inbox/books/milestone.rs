//! Proof with no clock that a message is newer than a lost disk.
//!
//! A flow's *milestone* is its first message to arrive that was surely accepted after the loss. A message whose floor is
//! above that was numbered once the milestone had ended. So it is newer too, however little is known of its age.

use embermesh_bundle::{FlowId, Ranges, Seq, wire_struct};
use embermesh_vault::{Note, NoteSlot};

#[derive(Clone, Debug)]
pub struct MilestoneNote {
    pub flow: FlowId,
    pub seq: Seq,
    /// The steady time of that loss. It says nothing of a later one.
    pub lost_at: u64,
}
wire_struct!(MilestoneNote { flow, seq, lost_at });

impl Note for MilestoneNote {
    const TAG: u8 = 170;
}

#[derive(Debug)]
pub struct Milestone {
    pub note: MilestoneNote,
    pub slot: NoteSlot,
    /// The messages that it has shown to be newer, in this start.
    pub newer: Ranges,
}
