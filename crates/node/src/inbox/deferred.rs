//! Why the inbox has put a step off. Whoever asked for the step asks again later.

use embermesh_vault::NoRoom;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deferred {
    ForRoom,
    /// The inbox's owner has yet to read, to present its record, or to acknowledge what it was served.
    ForOwner,
}

impl From<NoRoom> for Deferred {
    fn from(_: NoRoom) -> Self {
        Self::ForRoom
    }
}
