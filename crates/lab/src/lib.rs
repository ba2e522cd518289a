//! Plays a workload against a mesh and judges what happened.
//!
//! A [`Script`] indexes the workload. One [`Application`] a node sends and reads as it says, and writes what it sees
//! in a [`Log`], which becomes the run's [`Record`]. None of these does I/O with nodes, so simulated and real runs
//! share them.

mod airspace;
mod application;
mod bottleneck;
pub mod check;
pub mod explore;
pub mod faults;
mod foreign;
mod islands;
mod log;
mod naps;
mod payload;
mod progress;
mod record;
mod script;
pub mod sim;
mod slowest;
mod strain;
mod summary;

pub use airspace::{Airspace, Landing, data_sheet};
pub use application::{Application, Failure, Manners};
pub use log::Log;
pub use naps::Naps;
pub use progress::Progress;
pub use record::{AirRow, Event, EventKind, Record};
pub use script::{Msg, Script, after};
pub use slowest::{Cause, Delay, SlowMessage, field_end, slowest};
pub use strain::Strain;
pub use summary::{
    AirFigures, FLOOR, Gate, Lateness, RealWaits, Shortfall, Spread, Summary, TargetVerdict, Verdict, Wait, Waits,
};
