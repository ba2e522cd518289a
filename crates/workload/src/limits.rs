//! Bounds on what a file may ask for, set above a day of ten times the fleet.

pub const FILE_BYTES: u64 = 2 << 30;
pub const MESSAGES: u64 = 500_000_000;
pub const MESSAGE_BYTES: u64 = 1 << 30;
/// About three years, either side of the start of the run.
pub const SECONDS: f64 = 1e8;
