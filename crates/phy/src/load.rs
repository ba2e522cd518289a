//! What a reading costs a cell that holds rounds, for estimates. The figures are fitted to the cells in docs/radios.md.

/// Its head and seal, its frame's, and its share of the repeats.
pub const BYTES_AROUND_A_READING: usize = 36;
/// What the parent sends for it: a turn, an acknowledgement and a share of the calls and receipts.
pub const PARENTS_BYTES_A_READING: usize = 27;
/// The share of the time that those and their guards can fill.
pub const USABLE_AIR: f64 = 0.7;
/// A sensor that reads less often still takes this much, to join and to be kept.
pub const RAREST_READINGS_S: f64 = 60.0;
