//! Where to send, and how many copies.
//!
//! While a path exists, [`Router`] finds it and one copy follows it. Across gaps, a [`Scheme`] decides which
//! neighbours are worth a copy.

mod gossip;
mod gradient;
pub mod policy;
mod router;
mod search;
mod trails;

pub use gossip::Gossip;
pub use policy::{Appetite, Encounter, Policy, Profile, Scheme, Visit};
pub use router::{Hop, Router};
pub use search::Zeal;
