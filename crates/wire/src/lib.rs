//! What nodes say to each other, and how it is encoded. It is data only: what a node does about it is in `embermesh-node`.
//!
//! Neighbours exchange [`Record`]s. Messages travel in them as [pieces](piece), and copies in [parcels](parcel).

#![cfg_attr(not(feature = "std"), no_std)]

extern crate alloc;

#[cfg(feature = "std")]
mod abridge;
mod after_file;
mod coding;
pub mod control;
mod custody;
mod decrees;
mod errand;
mod health;
mod hello;
mod inventory;
mod kind;
mod leaf;
#[cfg(feature = "std")]
mod name;
mod notice;
pub mod object;
pub mod parcel;
mod patience;
mod patterns;
pub mod piece;
mod prior_age;
mod record;
pub mod rules;
mod run;
mod shorthand;
mod tally;
#[cfg(test)]
mod tests;

#[cfg(feature = "std")]
pub use abridge::RecentRecords;
pub use after_file::AfterFile;
pub use coding::{Coding, Pattern};
pub use custody::{Answer, Offer, Purpose, Query, Queue, Reason, Reservation, RunHeader, Terms};
pub use decrees::{DecreeSums, PageName, PageOffer};
pub use errand::Errand;
#[cfg(feature = "std")]
pub use health::health_in;
pub use health::{Checkup, Figures, HEALTH_KIND};
pub use hello::{Card, Hello, Traits};
pub use inventory::Inventory;
pub use kind::RecordKind;
pub use leaf::{LEAFS_SPANS, leaf_takes};
#[cfg(feature = "std")]
pub use name::{name_extension, name_in};
pub use notice::{Notice, Pending, SharedNotice};
pub use patience::Patience;
pub use patterns::{PatternName, PatternsHeard, PatternsSent, name_patterns, restore_named};
pub use prior_age::{may_be_older, prior_age_extensions, prior_age_in};
pub use record::{FIRST_OPTIONAL_TAG, MOST_RANGES, Record};
pub use run::{RunReader, RunWriter};
pub use shorthand::{ShorthandHeard, ShorthandSent};
pub use tally::Tally;
