//! Tells overheard frames from the packets of other networks on the channel, most of which also parse as headers.
//!
//! Only its receiver can check a frame. But the frames between two nodes count upward, and other packets do not.

use std::collections::VecDeque;

use super::wire::{Header, NUMBERS};

const MOST_PAIRS: usize = 64;
/// The frames of an unknown sender are believed while their numbers rise by no more than this.
const LONGEST_STEP: u8 = 8;

/// The last header between each two handles, the latest first.
#[derive(Default)]
pub struct Overheard(VecDeque<Header>);

impl Overheard {
    /// Notes a header, and returns whether it seems to be of this mesh.
    pub fn believes(&mut self, header: Header, is_sender_known: bool) -> bool {
        let place = self.0.iter().position(|last| (last.from, last.to) == (header.from, header.to));
        let last = place.and_then(|place| self.0.remove(place));
        self.0.truncate(MOST_PAIRS - 1);
        self.0.push_front(header);
        match last.map(|last| header.number.wrapping_sub(last.number) % NUMBERS as u8) {
            Some(0) => false,
            Some(..=LONGEST_STEP) => true,
            _ => is_sender_known,
        }
    }
}
