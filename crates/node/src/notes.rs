//! The format of the store as a whole. Each kind of [note](embermesh_vault::Note) is declared by the part that writes it.

mod any;
pub mod start;
pub mod v1;
pub mod version;

pub use any::AnyNote;

/// Raised in each release that adds a tag, so that the one before refuses the store by name. [`v1`] says how to change
/// a note.
pub const FORMAT_VERSION: u16 = 6;
