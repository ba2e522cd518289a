//! Every kind of note, as a start finds them on the disk.

use embermesh_bundle::{Malformed, Reader, Wire, wire_struct};
use embermesh_vault::{
    Checksum, DatedOutline, Note, NoteKinds, Outline, PartNote, Placeholder, SharedNote, note_kinds,
};

use super::start::{EnrolledNote, MergedStartsNote, OwnerNote};
use crate::common::CalendarNote;
use crate::decrees::{
    DecreeNote, Dropped, FirstKeysNote, GenerationNote, PublishedNote, RevocationPageNote, RevokedKeys, TurnedAwayNote,
};
use crate::flight_plan::FlightPlan;
use crate::inbox::InboxNote;
use crate::introductions::IntroducedNote;
use crate::log::LogNote;
use crate::meters::MeterNote;
use crate::objects::{CharterNote, DemandNote};
use crate::outbox::OutboxNote;
use crate::relay::{CarriedNote, KeepingNote};

note_kinds! {
    pub enum AnyNote {
        Inbox(InboxNote),
        Outbox(OutboxNote),
        Log(LogNote),
        Owner(OwnerNote),
        Enrolled(EnrolledNote),
        MergedStarts(MergedStartsNote),
        Calendar(CalendarNote),
        Keeping(KeepingNote),
        Carried(CarriedNote),
        FlightPlan(FlightPlan),
        Decree(DecreeNote),
        Published(PublishedNote),
        Generation(GenerationNote),
        FirstKeys(FirstKeysNote),
        Introduced(IntroducedNote),
        RevokedKeys(RevokedKeys),
        RevocationPage(RevocationPageNote),
        Dropped(Dropped),
        TurnedAway(TurnedAwayNote),
        Meter(MeterNote),
        Charter(CharterNote),
        Demand(DemandNote),
        Part(PartNote),
        Shared(SharedNote),
        Checksum(Checksum),
        Outline(Outline),
        DatedOutline(DatedOutline),
        Placeholder(Placeholder),
        Grace(GraceNote),
    }
}

impl Wire for AnyNote {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self.encoded().record());
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        Self::decode_tagged(input.get()?, input).unwrap_or(Err(Malformed("unknown Note")))
    }
}

/// Release 0.3.0 timed doubts from these reads. It is erased when it is found.
#[derive(Clone, Debug)]
pub struct GraceNote(pub Vec<u64>);
wire_struct!(GraceNote { 0 });

impl Note for GraceNote {
    const TAG: u8 = 51;

    fn steady_ms(&self) -> Option<u64> {
        self.0.last().copied()
    }
}
