//! A node as a process: the thin shell that gives the state machine real sockets, a real disk and real time.
//!
//! One thread runs the node, its radios and its HTTP interface. A second exists only while commits are being made.
//! Everything else in the process talks to the node through a [`Handle`].

mod airtime;
mod alarm;
mod clock;
mod daemon;
mod data;
mod driver;
pub mod emulated;
pub mod enrol;
mod fault;
pub mod fleet;
mod handle;
pub mod http;
mod memory;
mod port;
mod radio;
pub mod settings;
mod sleep;

pub use clock::Clock;
pub use daemon::Daemon;
pub use fault::Fault;
pub use handle::{Handle, Observer, Unavailable};
pub use memory::budget_bytes as memory_budget_bytes;
pub use port::{PortError, PortHandle};
pub use radio::addresses_by_interface;
