//! Brings the parts of an *object*, which is the body of a group's file, to all who need them. It does no I/O.
//!
//! Each node asks one neighbour, its *supplier*, for the parts that it lacks. A supplier casts what several have asked
//! for, and sends the rest over their lanes. See docs/internals/objects.md.
//!
//! | module | job |
//! | --- | --- |
//! | `layout` | from a file to parts that can each be checked, and back |
//! | `code` | from a part to symbols, and back |
//! | `way` | who supplies this node |
//! | `intake` | what it has asked for, and has gathered |
//! | `customers` | what it has been asked for, and how each part goes |
//! | `ferry` | which parts it carries, if it has no room for all |
//! | `guards` | which of the issuer's neighbours must keep the object |
//! | `pace`, `rounds` | how much of a radio that may take, and when |
//! | `transfer`, `spreader` | one object, and all of them |

mod code;
mod customers;
mod ferry;
mod guards;
mod intake;
mod layout;
mod pace;
mod rounds;
mod silence;
mod spreader;
#[cfg(test)]
mod tests;
mod transfer;
mod view;
mod way;

pub use layout::{Layout, PART_BYTES, Sealed, lineage_of};
pub use spreader::Spreader;
pub use view::{Contact, Interest, Output, PartStore, Stance};
