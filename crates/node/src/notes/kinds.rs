//! Kinds of note that have yet to move to the parts that write them.
#![allow(dead_code)]

use embermesh_bundle::{Epoch, FlowId, NodeId, Ranges, wire_struct};
use embermesh_clock::{Calendar, Totals};
use embermesh_trust::{Decree, RevocationPage};
use embermesh_wire::SharedNotice;
use embermesh_wire::control::Holdup;

use crate::decrees::{Dropped, RevokedKeys};
use crate::flight_plan::FlightPlan;
use crate::keys::KeyBatch;

use crate::outbox::{Awaited, Ended, Fold, Guessed, Tasked, Unsent, Unused};
use crate::vault::Note;

/// The node whose folder this is.
#[derive(Clone, Debug)]
pub struct OwnerNote(pub NodeId);
wire_struct!(OwnerNote { 0 });

impl Note for OwnerNote {
    const TAG: u8 = 2;
}

/// The clock's calendar.
#[derive(Clone, Debug)]
pub struct CalendarNote(pub Calendar);
wire_struct!(CalendarNote { 0 });

impl Note for CalendarNote {
    const TAG: u8 = 60;
    const IS_VITAL: bool = true;
}

/// The totals of the starts that the calendar has merged.
#[derive(Clone, Debug)]
pub struct MergedStartsNote(pub Totals);
wire_struct!(MergedStartsNote { 0 });

impl Note for MergedStartsNote {
    const TAG: u8 = 61;
}

/// The date of the credentials that this disk first ran with, if its clock then showed an earlier one.
#[derive(Clone, Debug)]
pub struct EnrolledNote(pub i64);
wire_struct!(EnrolledNote { 0 });

impl Note for EnrolledNote {
    const TAG: u8 = 64;
}

/// This node is a mirror of what it holds of this flow.
#[derive(Clone, Debug)]
pub struct KeepingNote(pub FlowId);
wire_struct!(KeepingNote { 0 });

impl Note for KeepingNote {
    const TAG: u8 = 4;
}

/// Another's notice, on its way to its source.
#[derive(Clone, Debug)]
pub struct CarriedNote {
    pub serial: u64,
    pub notice: SharedNotice,
}
wire_struct!(CarriedNote { serial, notice });

impl Note for CarriedNote {
    const TAG: u8 = 106;
}

impl Note for FlightPlan {
    const TAG: u8 = 15;

    fn steady_ms(&self) -> Option<u64> {
        Some(self.published.at)
    }
}

/// A decree that this node has heard.
#[derive(Clone, Debug)]
pub struct DecreeNote(pub Box<Decree>);
wire_struct!(DecreeNote { 0 });

impl Note for DecreeNote {
    const TAG: u8 = 13;
}

/// A decree that was published at this node, which may have the only copy.
#[derive(Clone, Debug)]
pub struct PublishedNote(pub Box<Decree>);
wire_struct!(PublishedNote { 0 });

impl Note for PublishedNote {
    const TAG: u8 = 115;
}

impl Note for RevokedKeys {
    const TAG: u8 = 110;
}

/// One page of the list of revoked keys.
#[derive(Clone, Debug)]
pub struct RevocationPageNote(pub Box<RevocationPage>);
wire_struct!(RevocationPageNote { 0 });

impl Note for RevocationPageNote {
    const TAG: u8 = 130;
}

impl Note for Dropped {
    const TAG: u8 = 131;
}

/// The sources of messages that the quarantine could not take.
#[derive(Clone, Debug)]
pub struct TurnedAwayNote(pub Vec<NodeId>);
wire_struct!(TurnedAwayNote { 0 });

impl Note for TurnedAwayNote {
    const TAG: u8 = 132;
}

/// The generation of the keys that the node last ran with. There is none for the first.
#[derive(Clone, Debug)]
pub struct GenerationNote(pub u16);
wire_struct!(GenerationNote { 0 });

impl Note for GenerationNote {
    const TAG: u8 = 111;
}

impl Note for KeyBatch {
    const TAG: u8 = 41;

    fn steady_ms(&self) -> Option<u64> {
        Some(self.steady_ms)
    }
}

impl Note for Awaited {
    const TAG: u8 = 40;

    fn steady_ms(&self) -> Option<u64> {
        Some(self.stamp.at)
    }
}

impl Note for Fold {
    const TAG: u8 = 100;

    fn steady_ms(&self) -> Option<u64> {
        Some(self.newest_at)
    }
}

impl Note for Unsent {
    const TAG: u8 = 72;

    fn steady_ms(&self) -> Option<u64> {
        Some(self.noted.at)
    }
}

impl Note for Unused {
    const TAG: u8 = 91;

    fn steady_ms(&self) -> Option<u64> {
        Some(self.noted.at)
    }
}

impl Note for Guessed {
    const TAG: u8 = 92;

    fn steady_ms(&self) -> Option<u64> {
        Some(self.unused.at)
    }
}

impl Note for Ended {
    const TAG: u8 = 90;

    fn steady_ms(&self) -> Option<u64> {
        Some(self.noted.at)
    }
}

impl Note for Tasked {
    const TAG: u8 = 81;
}

/// The application has read reports that this disk has lost, perhaps of messages from these starts.
#[derive(Clone, Debug)]
pub struct OutdatedNote(pub Vec<Epoch>);
wire_struct!(OutdatedNote { 0 });

impl Note for OutdatedNote {
    const TAG: u8 = 18;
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

/// The steady time of the first start since reports were last served.
#[derive(Clone, Debug)]
pub struct UnreadSinceNote(pub u64);
wire_struct!(UnreadSinceNote { 0 });

impl Note for UnreadSinceNote {
    const TAG: u8 = 63;

    fn steady_ms(&self) -> Option<u64> {
        Some(self.0)
    }
}

/// The starts for new tasks to name.
#[derive(Clone, Debug)]
pub struct LineageNote(pub Vec<Epoch>);
wire_struct!(LineageNote { 0 });

impl Note for LineageNote {
    const TAG: u8 = 24;
}

/// The starts since which this disk has lost nothing that it knows of.
#[derive(Clone, Debug)]
pub struct UnbrokenNote(pub Vec<Epoch>);
wire_struct!(UnbrokenNote { 0 });

impl Note for UnbrokenNote {
    const TAG: u8 = 71;
}

/// What a device has last said holds up its tasks.
#[derive(Clone, Debug)]
pub struct HeldUpNote {
    pub device: NodeId,
    pub holdup: Holdup,
}
wire_struct!(HeldUpNote { device, holdup });

impl Note for HeldUpNote {
    const TAG: u8 = 82;
}
