//! Plays a workload on real processes, in real time: one process a node, with its own sockets and disk.
//!
//! The [`Emulator`] stands in for the radios. [`run`] starts the nodes, plays their applications through the public
//! HTTP interface, carries out the faults, and judges the record. Several machines may each run a [`Share`] of the
//! nodes against one emulator; a run on one machine is the case of a single share.

mod application;
mod brood;
mod clock;
mod control;
pub mod demo;
mod emulator;
mod figures;
mod fleet;
mod gauges;
mod play;
mod run;
mod seat;
mod share;
mod uploads;

pub use emulator::Emulator;
pub use figures::{Crash, EmulatorFigures, Figures, Lateness, PowerCuts, ShareFigures};
pub use play::Watcher;
pub use run::{Options, Outcome, run};
pub use share::Share;
