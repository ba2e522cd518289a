//! Tests that must speak the node's own records. The other promises are tested from outside, in the simulator.

mod ages;
mod any_post;
mod bad_input;
mod black_holes;
mod chains;
mod coding;
mod decoding;
mod decrees;
mod errands;
mod forgery;
mod formats;
mod heard_alerts;
mod keys;
mod late_announcements;
mod later_releases;
pub(crate) mod mesh;
mod objects;
mod patience;
mod ports;
mod prior_age;
mod proofs;
mod quarantine;
mod revocation_list;
mod revocations;
mod rogue;
mod upgrade;
mod work;
