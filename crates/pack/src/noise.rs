//! Some applications encrypt or compress their own bodies. Trying to pack one takes longer than all else that a node does
//! with it, so a flow that has long sent only such noise is tried just now and then.

/// Enough for a pattern to be learnt and to finish its trial.
const TRIED_IN_A_ROW: usize = 160;
const TRIED_ONCE_IN: usize = 8192;
/// A shorter body looks like noise whatever it is.
const SHORTEST_BYTES: usize = 64;

#[derive(Default)]
pub struct Noise {
    /// How many bodies in a row have stayed as they were.
    unpacked: usize,
    /// The last of them, once there have been many.
    last: Vec<u8>,
}

impl Noise {
    /// Whether `body` is not worth a try. It counts as unpacked either way.
    pub fn passes_over(&mut self, body: &[u8]) -> bool {
        self.unpacked += 1;
        if self.unpacked % TRIED_ONCE_IN < TRIED_IN_A_ROW || body.len() < SHORTEST_BYTES {
            return false;
        }
        let alike = body.iter().zip(&self.last).filter(|(one, other)| one == other).count();
        body.clone_into(&mut self.last);
        alike < 8 + body.len() / 128 && has_even_bytes(body)
    }
}

/// Whether two of its bytes are hardly more often equal than chance would have it.
fn has_even_bytes(body: &[u8]) -> bool {
    let (mut counts, mut pairs) = ([0_u16; 256], 0);
    for &byte in body {
        pairs += usize::from(counts[usize::from(byte)]);
        counts[usize::from(byte)] += 1;
    }
    pairs <= 8 + body.len().pow(2) / 512 * 5 / 4
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::Packer;

    #[test]
    fn most_noise_is_passed_over() {
        let (mut random, mut noise) = (ChaCha8Rng::seed_from_u64(1), Noise::default());
        let tried = (0..20_000).filter(|_| !noise.passes_over(&random.random::<[u8; 300]>())).count();
        assert!((2 * TRIED_IN_A_ROW..600).contains(&tried), "{tried}");
    }

    #[test]
    fn after_noise_text_packs_at_once_and_a_repeated_body_as_soon_as_a_pattern_is_learnt() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let text = b"wind 14 km/h from the north-west, ".repeat(4);
        for (body, within) in [(text, 1), (random.random::<[u8; 300]>().to_vec(), TRIED_IN_A_ROW as u64)] {
            let mut packer = Packer::for_series();
            (0..1000).for_each(|number| assert_eq!(packer.pack(&random.random::<[u8; 300]>(), number), None));
            assert!((1000..1000 + within).any(|number| packer.pack(&body, number).is_some()));
        }
    }
}
