//! The notes that only a start writes.

use embermesh_bundle::{NodeId, wire_struct};
use embermesh_clock::Totals;
use embermesh_vault::Note;

/// The node whose folder this is.
#[derive(Clone, Debug)]
pub struct OwnerNote(pub NodeId);
wire_struct!(OwnerNote { 0 });

impl Note for OwnerNote {
    const TAG: u8 = 2;
}

/// The date of the credentials that this disk first ran with, if its clock then showed an earlier one.
#[derive(Clone, Debug)]
pub struct EnrolledNote(pub i64);
wire_struct!(EnrolledNote { 0 });

impl Note for EnrolledNote {
    const TAG: u8 = 64;
}

/// The totals of the starts that the calendar has merged.
#[derive(Clone, Debug)]
pub struct MergedStartsNote(pub Totals);
wire_struct!(MergedStartsNote { 0 });

impl Note for MergedStartsNote {
    const TAG: u8 = 61;
}
