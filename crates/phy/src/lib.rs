//! Radio presets, their airtime on each modem, and the rules of the bands.
//!
//! Nodes and scenarios both take their figures from here. It needs no standard library.

#![cfg_attr(not(test), no_std)]

extern crate alloc;

mod driver;
pub mod load;
mod preset;
mod region;

pub use driver::{Driver, FSK_PREAMBLE_BYTES, FSK_SYNC_WORD, Waveform};
pub use preset::{Modulation, Preset};
pub use region::{Allowance, Frequency, Region};
