//! Counts and times that need not be exact.

use core::time::Duration;

use embermesh_bundle::wire_struct;

/// A count in seven bits: exact up to 16, then rounded up by an eighth at most, as far as [`Level::MAX`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Level(pub u8);
wire_struct!(Level { 0 });

impl Level {
    const MAX: u32 = 15 << 14;

    pub fn at_least(count: u32) -> Self {
        let count = count.min(Self::MAX);
        let shift = (count | 8).ilog2() - 3;
        Self((8 * shift + count.div_ceil(1 << shift)) as u8)
    }

    pub fn tenths(span: Duration) -> Self {
        Self::at_least(u32::try_from(span.as_millis().div_ceil(100)).unwrap_or(u32::MAX))
    }

    pub fn at_most(count: u32) -> Self {
        let level = Self::at_least(count);
        Self(level.0 - u8::from(level.get() > count))
    }

    /// Its byte, with a flag in the bit that it leaves free.
    pub fn with_flag(self, flag: bool) -> u8 {
        self.0 | u8::from(flag) << 7
    }

    pub fn and_flag(byte: u8) -> (Self, bool) {
        (Self(byte & 0x7f), byte >> 7 != 0)
    }

    pub fn get(self) -> u32 {
        match u32::from(self.0 & 0x7f) {
            exact @ ..8 => exact,
            code => (8 + code % 8) << (code / 8 - 1),
        }
    }
}
