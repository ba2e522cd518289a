//! A place in a pattern at which bodies have a number.

use embermesh_bundle::Malformed;

use crate::notation::{Found, Notation};
use crate::symbols::{Reader, Sink, Spread};

/// A body's `step` is how far its number in the flow is past its pattern's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Field {
    pub notation: Notation,
    /// The value that is expected at step 0.
    pub base: i64,
    /// What each step adds to that, for a counter or a time.
    pub slope: i64,
    /// How far values usually are from what is expected.
    pub spread: Spread,
}

impl Field {
    pub fn change(&self, value: i64, step: i64) -> i64 {
        self.notation.change(self.expected(step), value)
    }

    pub fn put(&self, found: Found, step: i64, sink: &mut impl Sink) {
        sink.signed(self.change(found.value, step), self.spread);
        self.notation.put_spelling(found, sink);
    }

    pub fn restore(&self, step: i64, input: &mut Reader, out: &mut Vec<u8>) -> Result<(), Malformed> {
        let value = self.expected(step).wrapping_add(input.signed(self.spread)?);
        self.notation.write(value, input, out)
    }

    fn expected(&self, step: i64) -> i64 {
        self.base.wrapping_add(self.slope.wrapping_mul(step))
    }
}
