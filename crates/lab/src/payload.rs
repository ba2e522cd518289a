//! Message bodies: those that the workload gives, or random bytes from its seed. Any part can be made or checked on its own.
//!
//! The first four random bytes hide the message's number, so a receiver can tell from the bytes alone what it was handed.

use crate::Msg;

pub const LABEL_BYTES: usize = size_of::<Msg>();

#[derive(Clone, Copy)]
pub enum Payload<'a> {
    Random { label: Msg, key: u64 },
    Given(&'a [u8]),
}

impl Payload<'_> {
    pub fn of(seed: u64, msg: Msg) -> Self {
        Self::Random { label: msg ^ mix(seed) as Msg, key: mix(mix(seed) ^ u64::from(msg)) }
    }

    /// The message that a body claims to be.
    pub fn label(seed: u64, body: &[u8]) -> Option<Msg> {
        Some(Msg::from_le_bytes(*body.first_chunk()?) ^ mix(seed) as Msg)
    }

    pub fn bytes(self, offset: u64, len: usize) -> Vec<u8> {
        let (label, key) = match self {
            Self::Random { label, key } => (label, key),
            Self::Given(body) => return body.iter().skip(offset as usize).take(len).copied().collect(),
        };
        let skip = (offset % 8) as usize;
        let mut bytes = vec![0; (skip + len).next_multiple_of(8)];
        for (word, index) in bytes.chunks_exact_mut(8).zip(offset / 8..) {
            word.copy_from_slice(&mix(key.wrapping_add(index)).to_le_bytes());
            if index == 0 {
                word[..LABEL_BYTES].copy_from_slice(&label.to_le_bytes());
            }
        }
        bytes.drain(..skip);
        bytes.truncate(len);
        bytes
    }

    pub fn matches(self, offset: u64, bytes: &[u8]) -> bool {
        self.bytes(offset, bytes.len()) == bytes
    }
}

/// SplitMix64's output for a counter, which needs no state and so can start anywhere.
fn mix(counter: u64) -> u64 {
    let bits = counter.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_part_of_a_body_matches_only_that_part_of_that_message() {
        let whole = Payload::of(7, 41).bytes(0, 100);
        assert_eq!(Payload::label(7, &whole), Some(41));
        for offset in 0..50 {
            assert!(Payload::of(7, 41).matches(offset as u64, &whole[offset..offset + 13]));
            assert!(!Payload::of(7, 41).matches(offset as u64 + 1, &whole[offset..offset + 13]));
            assert!(!Payload::of(7, 42).matches(offset as u64, &whole[offset..offset + 13]));
            assert!(!Payload::of(8, 41).matches(offset as u64, &whole[offset..offset + 13]));
        }
    }
}
