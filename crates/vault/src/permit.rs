//! No note is written without a permit for its room.
//!
//! A *step* is a change whose notes must all be written, or none. It asks for one permit before it changes anything.

use embermesh_api::Refusal;
use embermesh_store::{Full, MAX_RECORD_BYTES, RECORD_OVERHEAD, Reserve, Store};

/// Enough for the few fixed-size notes that any one step writes.
pub(super) const STEP_BYTES: usize = 1536;

/// Shows that the store had room for one step's notes. It sets nothing aside, so it is good only until its step ends.
#[derive(Clone, Debug)]
#[must_use]
pub struct Permit(());

/// The store has no room for a step, which has therefore changed nothing. It names the limit that was reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NoRoom(pub Full);

impl From<NoRoom> for Full {
    fn from(NoRoom(limit): NoRoom) -> Self {
        limit
    }
}

impl From<NoRoom> for Refusal {
    fn from(NoRoom(limit): NoRoom) -> Self {
        limit.into()
    }
}

impl Permit {
    /// Both copies of `note_bytes` must fit in what `reserve` may use.
    pub(super) fn ask(store: &dyn Store, reserve: Reserve, note_bytes: usize) -> Result<Self, NoRoom> {
        let fits = note_bytes <= MAX_RECORD_BYTES
            && store.free_bytes_for(reserve) >= 2 * (note_bytes as u64 + RECORD_OVERHEAD);
        if fits { Ok(Self(())) } else { Err(NoRoom(store.limit())) }
    }

    pub(super) fn overdraft() -> Self {
        Self(())
    }
}
