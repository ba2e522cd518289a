//! A file that is arriving from its source over a modem.
//!
//! It may be on no second disk until it is whole here, and to pass its pieces on meanwhile would take half of the source's air.

use std::ops::Range;

use embermesh_bundle::{FlowId, Instant, PIECE_BYTES, Ranges, Seq};
use embermesh_link::Air;

/// A source that pauses for the airtime of so many pieces has no use for all of the air.
const PAUSE_PIECES: usize = 3;

#[derive(Debug)]
pub struct Inflow {
    flow: FlowId,
    file: Range<Seq>,
    lapses_at: Instant,
}

impl Inflow {
    /// A piece of `file` has just come, and more are to follow.
    pub fn new(flow: FlowId, file: Range<Seq>, air: Air, now: Instant) -> Self {
        let pause = air.frame * (PAUSE_PIECES * PIECE_BYTES).div_ceil(air.frame_bytes) as u32;
        Self { flow, file, lapses_at: now + pause }
    }

    /// The pieces of `flow` that are not to be passed on yet, and so are no queue.
    pub fn awaited(&self, flow: FlowId, now: Instant) -> Ranges {
        if self.flow == flow && now < self.lapses_at { self.file.clone().into() } else { Ranges::default() }
    }

    /// Until when the rest of this piece's file is waited for.
    pub fn lapses_at(&self, flow: FlowId, seq: Seq) -> Option<Instant> {
        (self.flow == flow && self.file.contains(&seq)).then_some(self.lapses_at)
    }
}
