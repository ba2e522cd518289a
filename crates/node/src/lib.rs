//! One mesh node as a state machine: datagrams, requests, finished commits and time go in; datagrams, replies,
//! commits and the next deadline come out. [`Node`] shows the order of calls.
//!
//! | folder | job |
//! | --- | --- |
//! | `outbox` | the source's promises: accept, keep, report |
//! | `relay` | custody between neighbours: offers, runs, mirrors, notices |
//! | `inbox` | the destination's promises: once, in order, in time |
//! | `objects` | groups' files, which travel once for all the members |
//! | `flow` | what is held of one flow, and when it may be deleted |
//! | `room` | who may use how much of the store |

mod common;
mod config;
mod core;
mod decrees;
#[cfg(test)]
mod exhaustive;
mod expiring;
mod expiry;
mod flight_plan;
mod flow;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
mod handles;
mod heard_alerts;
mod inbox;
mod introductions;
mod invariants;
mod io;
mod keys;
mod link_status;
mod log;
mod meters;
mod neighbour;
mod node;
mod notes;
mod objects;
mod outbox;
mod passing_order;
mod relay;
mod room;
mod survey;
mod talk;
mod tap;
#[cfg(test)]
mod tests;

pub use config::{Config, Custody, Tuning};
pub use core::recover::{OnDisk, OpenError, holdings_on, served_on};
pub use embermesh_link::{Copies, RadioSpec, Tariff, Transmit, WAKE_EVERY};
pub use embermesh_routing::Policy;
pub use embermesh_wire::RecordKind;
pub use inbox::ServedSoFar;
pub use invariants::Broken;
pub use node::{Node, PROMPT_WAKE_EVERY};
pub use notes::version::check_store;
pub use objects::ObjectsOnDisk;
