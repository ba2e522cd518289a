//! Posts share one picture over the mesh, with no leader. docs/internals/picture.md explains the design.
//!
//! What is shared is a set of [facts](fact), of which each post's [ledger](Ledger) keeps the newest for each key. The
//! [mirror] keeps the ledger and the picture alike, and an [`Exchange`] asks other posts for the facts that it lacks.
//! Only the [service] does I/O.

mod columns;
mod exchange;
mod fact;
mod ledger;
mod mirror;
mod packet;
mod pass;
pub(crate) mod service;
mod ways;

pub use exchange::Exchange;
pub use fact::Drawing;
pub use ledger::Ledger;
