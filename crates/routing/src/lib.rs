//! Where to send, and how many copies.
//!
//! While a path exists, [`Router`] finds it and one copy follows it. Across gaps, a [`Scheme`] decides which
//! neighbours are worth a copy.

#![cfg_attr(not(feature = "std"), no_std)]
// A microcontroller reads what routers say, and routes nothing.
#![cfg_attr(not(feature = "std"), allow(dead_code))]

extern crate alloc;

#[cfg(feature = "std")]
pub mod company;
mod cost;
#[cfg(feature = "std")]
mod discoveries;
mod gossip;
#[cfg(feature = "std")]
mod gradient;
#[cfg(feature = "std")]
mod lookups;
#[cfg(feature = "std")]
mod names;
#[cfg(feature = "std")]
mod pause;
#[cfg(feature = "std")]
pub mod policy;
mod prospects;
#[cfg(feature = "std")]
mod router;
#[cfg(feature = "std")]
mod table;
#[cfg(feature = "std")]
mod trails;

pub use cost::{METERED_PENALTY, Terms};
#[cfg(feature = "std")]
pub use discoveries::Demand;
pub use gossip::{Gossip, Lookup, Way};
#[cfg(feature = "std")]
pub use pause::{Haste, Pace};
#[cfg(feature = "std")]
pub use policy::{CopyRule, Encounter, LATE, Policy, Reach, Scheme, Selection};
pub use prospects::{Profile, Visit};
#[cfg(feature = "std")]
pub use router::{Hop, Router};
