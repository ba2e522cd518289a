//! A gateway between the mesh and nodes that speak the standard bundle protocol.
//!
//! It is an application of one mesh node, and uses only that node's client interface. Everything passes through a
//! durable spool, so that a peer that is down holds up nothing else.
//!
//! - [`bp`] and [`tcpcl`] are the formats: bundles, and the TCP sessions that carry them.
//! - [`agent`] makes every decision, and does no I/O beyond its store.
//! - [`Gateway`] runs the agent between the peers' sessions and the node.

pub mod agent;
pub mod bp;
mod connections;
mod gateway;
mod node;
pub mod routes;
pub mod settings;
mod spool;
pub mod tcpcl;

pub use gateway::{Error, Gateway, run};
pub use settings::Settings;
