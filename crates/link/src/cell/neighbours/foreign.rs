//! Tells overheard frames from the packets of other networks on the channel, most of which also parse as headers.
//!
//! Only its receiver can check a frame. But the frames between two nodes count upward, and other packets do not.

use std::collections::VecDeque;

/// Numbers are compared modulo this.
const NUMBERS: u8 = 32;
const MOST_PAIRS: usize = 64;
/// A number that is up to this far ahead of the last has counted upward.
const LONGEST_STEP: u8 = 8;
/// Numbers wrap, and begin anew in each meeting, so one repeat can be chance.
const MOST_REPEATS: u8 = 1;
/// A node that has just come knows nobody, and must still keep out of the way. So it believes this many unknown senders in
/// a row that have yet to count upward.
const MOST_STRAYS: u8 = 8;

#[derive(Default)]
pub struct Overheard {
    /// The last number between each two handles, the latest first, and how often it has been repeated.
    pairs: VecDeque<([u8; 2], u8, u8)>,
    strays: u8,
}

impl Overheard {
    /// Notes a frame between two handles, and returns whether it seems to be of this mesh.
    pub fn believes(&mut self, ends: [u8; 2], number: u8, is_sender_known: bool) -> bool {
        let place = self.pairs.iter().position(|(theirs, ..)| *theirs == ends);
        let last = place.and_then(|place| self.pairs.remove(place));
        let step = last.map(|(_, last, _)| number.wrapping_sub(last) % NUMBERS);
        let repeats = last.filter(|_| step == Some(0)).map_or(0, |(.., repeats)| repeats.saturating_add(1));
        self.pairs.truncate(MOST_PAIRS - 1);
        self.pairs.push_front((ends, number, repeats));
        if !is_sender_known {
            self.strays = if matches!(step, Some(1..=LONGEST_STEP)) { 0 } else { self.strays.saturating_add(1) };
        }
        repeats <= MOST_REPEATS && (is_sender_known || self.strays <= MOST_STRAYS)
    }
}
