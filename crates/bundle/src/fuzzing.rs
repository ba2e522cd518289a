//! Turns a fuzzer's bytes into choices. Small changes to the bytes make small changes to what is chosen.

use crate::{Reader, Wire};

/// Gives zeros once the bytes have run out.
pub struct Dice<'a>(pub &'a [u8]);

impl<'a> Dice<'a> {
    pub fn byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or(0)
    }

    /// A number below `bound`, which is at most 256.
    pub fn below(&mut self, bound: usize) -> usize {
        usize::from(self.byte()) % bound.max(1)
    }

    /// Mostly small, and otherwise next to a power of two, where arithmetic overflows.
    pub fn number(&mut self) -> u64 {
        match self.byte() {
            small @ ..128 => u64::from(small % 16),
            large => 1u64.unbounded_shl(u32::from(large) % 65).wrapping_add(self.below(4) as u64).wrapping_sub(2),
        }
    }

    pub fn bytes(&mut self) -> &'a [u8] {
        let len = self.below(48).min(self.0.len());
        self.0.split_off(..len).unwrap_or_default()
    }

    /// Changes an encoding in one place, usually so that it still decodes.
    pub fn spoil(&mut self, bytes: &mut Vec<u8>) {
        let (kind, offset) = (self.byte(), self.below(bytes.len().min(128)));
        let at = if kind & 0x80 == 0 { offset } else { bytes.len().saturating_sub(offset + 1) };
        let mut rest = Reader::new(&bytes[at..]);
        _ = rest.get::<u64>();
        let integer = at..bytes.len() - rest.rest().len();
        match kind % 8 {
            0 => bytes.truncate(at),
            1 => _ = bytes.splice(at..at, self.bytes().iter().copied()),
            2 => bytes.iter_mut().skip(at).take(1).for_each(|byte| *byte = self.byte()),
            _ => _ = bytes.splice(integer, self.number().to_bytes()),
        }
    }
}
