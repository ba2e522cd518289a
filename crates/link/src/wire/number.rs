//! Frame numbers go on air as their low bits, as in RFC 9000, appendix A.

use embermesh_bundle::{Malformed, Reader, Wire};

/// The low 7, 14 or 21 bits of a number, in as many bytes. A set top bit means that another follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Truncated {
    low: u32,
    pub bytes: usize,
}

impl Truncated {
    pub const MOST_BYTES: usize = 3;

    pub fn new(number: u64, bytes: usize) -> Self {
        Self { low: (number % span(bytes)) as u32, bytes }
    }

    /// As short as will do for a reader that has seen `known`, or a later number.
    pub fn after(known: u64, number: u64) -> Self {
        let bytes = (1..Self::MOST_BYTES).find(|bytes| number - known < span(*bytes) / 2);
        Self::new(number, bytes.unwrap_or(Self::MOST_BYTES))
    }

    /// The first number from `floor` on that has these low bits.
    pub fn at_least(self, floor: u64) -> u64 {
        floor + u64::from(self.low).wrapping_sub(floor) % span(self.bytes)
    }

    pub fn nearest(self, near: u64) -> u64 {
        self.at_least(near.saturating_sub(span(self.bytes) / 2))
    }
}

fn span(bytes: usize) -> u64 {
    1 << (7 * bytes)
}

impl Wire for Truncated {
    fn encode(&self, out: &mut Vec<u8>) {
        let byte = |index| (self.low >> (7 * index)) as u8 & 0x7f | u8::from(index + 1 < self.bytes) << 7;
        out.extend((0..self.bytes).map(byte));
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let mut low = 0;
        for index in 0..Self::MOST_BYTES {
            let byte: u8 = input.get()?;
            low |= u32::from(byte & 0x7f) << (7 * index);
            if byte < 0x80 {
                return Ok(Self { low, bytes: index + 1 });
            }
        }
        Err(Malformed("frame number too long"))
    }
}
