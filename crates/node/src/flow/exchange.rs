//! Where one flow stands with one neighbour.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Ranges, Seq};
use smallvec::SmallVec;

use crate::expiring::ExpiringRanges;
use crate::wire::Purpose;

/// The count of refusals must outlast each wait and the offer after it, or the waits would never grow.
const REFUSALS_OUTLAST: Duration = Duration::from_secs(10);

/// Pieces on their way to a neighbour for one purpose.
#[derive(Debug)]
pub struct Transfer {
    pub purpose: Purpose,
    /// Offered or sent, and not yet taken or refused.
    pub open: Ranges,
    /// The part of `open` that has been asked for and not yet sent.
    pub wanted: Ranges,
}

/// It lasts no longer than the meeting.
#[derive(Debug)]
pub struct Exchange {
    pub peer: NodeId,
    pub round: u32,
    pub transfers: SmallVec<[Transfer; 1]>,
    /// It holds these or has held them, so it needs no copy and does need their notice.
    pub has: Ranges,
    /// It took custody of these from this node, which takes them up again if it goes.
    pub succeeds: Ranges,
    /// It answers for these, of which this node has only a copy.
    pub answers_for: Ranges,
    /// It and this node are each other's second disk for these.
    pub mirrors: Ranges,
    /// It gave this node custody of these.
    pub precedes: Ranges,
    /// It has been asked for these, so nobody else is.
    pub expected: ExpiringRanges,
    /// It has asked whether these are still wanted, and waits for their notice.
    pub awaits_notice: ExpiringRanges,
    /// The part of `awaits_notice` that it asked for first, and so gets the go-ahead for.
    pub awaits_go_ahead: ExpiringRanges,
    /// It will not carry anything below this, which it believes delivered.
    pub stale_below: Seq,
    /// It had no room to take custody of these, and has not asked for them since.
    pub refused: Ranges,
    /// What it last said of the pieces that are [blocked](crate::relay), and how long that is believed.
    pub blocked_below: Seq,
    pub blocked_until: Instant,
    pub retry_at: [Instant; Purpose::COUNT],
    /// For the pieces that are set aside, so that their refusal delays no others.
    pub retry_aside_at: Instant,
    pub refusals: u8,
    pub watched: bool,
}

impl Exchange {
    pub(super) fn new(peer: NodeId, round: u32) -> Self {
        Self {
            peer,
            round,
            transfers: SmallVec::new(),
            has: Ranges::default(),
            succeeds: Ranges::default(),
            answers_for: Ranges::default(),
            mirrors: Ranges::default(),
            precedes: Ranges::default(),
            expected: ExpiringRanges::default(),
            awaits_notice: ExpiringRanges::default(),
            awaits_go_ahead: ExpiringRanges::default(),
            stale_below: 0,
            refused: Ranges::default(),
            blocked_below: 0,
            blocked_until: Instant::ZERO,
            retry_at: Default::default(),
            retry_aside_at: Instant::ZERO,
            refusals: 0,
            watched: false,
        }
    }

    pub fn transfer(&mut self, purpose: Purpose) -> &mut Transfer {
        let index = self.transfers.iter().position(|one| one.purpose == purpose).unwrap_or_else(|| {
            self.transfers.push(Transfer { purpose, open: Ranges::default(), wanted: Ranges::default() });
            self.transfers.len() - 1
        });
        &mut self.transfers[index]
    }

    pub fn open(&self, matters: impl Fn(Purpose) -> bool) -> Ranges {
        let open = self.transfers.iter().filter(|one| matters(one.purpose));
        open.fold(Ranges::default(), |all, one| all.union(&one.open))
    }

    /// The pieces whose custody it has taken from this node, or has been asked to take.
    pub fn handed_on(&self) -> Ranges {
        self.open(Purpose::moves_custody).union(&self.succeeds)
    }

    /// Whether it has refused something for this purpose, and taken nothing since.
    pub fn has_refused(&self, purpose: Purpose) -> bool {
        self.refusals > 0 && self.retry_at[purpose as usize] > Instant::ZERO
    }

    /// Ends whatever transfers `pieces` are in.
    pub(super) fn withdraw(&mut self, pieces: &Ranges) {
        self.transfers.retain(|transfer| {
            transfer.open.subtract(pieces);
            transfer.wanted.subtract(pieces);
            !transfer.open.is_empty()
        });
    }

    pub fn forget(&mut self, pieces: &Ranges) {
        self.withdraw(pieces);
        if pieces.contains(self.stale_below.wrapping_sub(1)) {
            self.stale_below = 0;
        }
        let sets = [&mut self.has, &mut self.succeeds, &mut self.answers_for, &mut self.mirrors, &mut self.precedes];
        sets.into_iter().for_each(|set| set.subtract(pieces));
        [&mut self.expected, &mut self.awaits_notice, &mut self.awaits_go_ahead]
            .into_iter()
            .for_each(|set| set.subtract(pieces));
    }

    pub fn is_idle(&self, now: Instant) -> bool {
        self.has.is_empty()
            && self.stale_below == 0
            && self.transfers.iter().all(|transfer| transfer.open.is_empty())
            && self.retry_at.iter().all(|&at| at + REFUSALS_OUTLAST * self.refusals.min(1).into() <= now)
            && [&self.expected, &self.awaits_notice].iter().all(|set| set.is_over(now))
    }
}
