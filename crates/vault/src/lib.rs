//! The store as a node uses it. A [`Vault`] holds the [pieces](StoredPiece) of messages, and [notes](Note) of everything
//! else. A note is written only with a [`Permit`] for its room, and a [`Ticket`] says when a write is synced.
//!
//! Each part of the node declares its own kinds of note. The vault knows only those that it needs itself: the
//! [`Outline`] and the [`Placeholder`] of a piece, a [`SharedNote`] that pieces share, a [`PartNote`] of an object, and
//! the [`Checksum`] of the vital notes.

mod escape_buffer;
mod held;
mod note;
mod objects;
mod outline;
mod permit;
mod shelf;
mod stored;
mod summary;
#[cfg(test)]
mod tests;
mod vault;

pub use escape_buffer::{EscapeBuffer, Placeholder};
pub use held::Held;
pub use note::{Checksum, Encoded, Note, NoteKinds, fingerprint};
pub use objects::{HeldStub, ObjectIndex, PartNote};
pub use outline::{DatedOutline, OUTLINE_BYTES, Outline};
pub use permit::{NoRoom, Permit};
pub use shelf::{Name as SharedName, SharedNote, Shelf};
pub use stored::{Origin, StoredPiece};
pub use summary::FormerSummary;
pub use vault::{NoteSlot, Ticket, Vault};
