//! Where to send, and how many copies.
//!
//! While a path exists, [`Router`] finds it and one copy follows it. Across gaps, a [`Scheme`] decides which
//! neighbours are worth a copy.

pub mod company;
mod cost;
mod discoveries;
mod gossip;
mod gradient;
mod lookups;
mod names;
mod pause;
pub mod policy;
mod router;
mod table;
mod trails;

pub use cost::{METERED_PENALTY, Terms};
pub use discoveries::Demand;
pub use gossip::{Gossip, Lookup, Way};
pub use pause::{Haste, Pace};
pub use policy::{CopyRule, Encounter, LATE, Policy, Profile, Reach, Scheme, Selection, Visit};
pub use router::{Hop, Router};
