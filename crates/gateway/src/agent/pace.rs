//! How large a transfer the link to a peer can bear. TCPCL can neither resume a transfer nor interrupt one.

use crate::spool::Ticket;

/// The largest that dtn7 takes. Up to here a bundle is cut only for a peer's limit, since not every node can join fragments.
pub const SHORT_TRANSFER_BYTES: usize = 64_000;
const LEAST_TRANSFER_BYTES: usize = 2_000;
const REMEMBERED_MS: u64 = 600_000;

#[derive(Clone, Default)]
pub struct Pace {
    /// The transfer that was first in line when the last sessions ended, and how many they were.
    cut_short: Option<(Ticket, u32)>,
    limit_bytes: usize,
    limited_until_ms: u64,
}

impl Pace {
    pub fn limit_bytes(&self, clock_ms: u64) -> usize {
        if clock_ms < self.limited_until_ms { self.limit_bytes } else { usize::MAX }
    }

    /// Any transfer can be under way at one cut. One that is still first at the next has had a whole session.
    pub fn handle_cut(&mut self, ticket: Ticket, len: usize, clock_ms: u64) {
        let cuts = 1 + self.cut_short.filter(|&(last, _)| last == ticket).map_or(0, |(_, cuts)| cuts);
        self.cut_short = Some((ticket, cuts));
        if cuts >= if len > SHORT_TRANSFER_BYTES { 2 } else { 4 } {
            self.shorten(len, clock_ms);
        }
    }

    /// A transfer of `len` bytes has proved too long.
    pub fn shorten(&mut self, len: usize, clock_ms: u64) {
        self.limit_bytes = (len / 4).clamp(LEAST_TRANSFER_BYTES, SHORT_TRANSFER_BYTES);
        self.limited_until_ms = clock_ms + REMEMBERED_MS;
    }
}
