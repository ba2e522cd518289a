//! The times and the rules of task order that nodes and leaves share. Each supplies only its own books.

use alloc::vec::Vec;
use core::time::Duration;

use embermesh_bundle::{Epoch, FlowId, MAX_LIFETIME, NodeId};
use embermesh_clock::{Age, Clock, Stamp};

use crate::piece::Order;

/// A reading that is younger goes ahead of a backlog.
pub const FRESH_FOR_MS: u64 = 28_000;
/// A receipt waits for the airtime of so many frames. Those of 100 flows, over three hops each, then take about 1% of a channel.
pub const FRAMES_WAITED: u32 = 20_000;
/// The wait takes at most one part in this many of a lifetime, so a receipt that is lost can be fetched again in time.
pub const LIFETIME_PARTS: u32 = 16;
/// A flow that brings nothing for this long may have stopped, and then waiting gathers nothing more.
pub const IDLE_AFTER: Duration = Duration::from_secs(130);

/// Whether something that was accepted up to `earlier_s` before `stamp` may be older than the `horizon` of a device's books.
pub fn may_predate(horizon: Stamp, stamp: Stamp, earlier_s: u32, clock: &Clock) -> bool {
    let (horizon, age) = clock.ages_together(horizon, stamp);
    // Or a horizon of long ago would put every guess in doubt for good.
    let age = Age { guessed: age.guessed && horizon.least <= MAX_LIFETIME.as_millis() as u64, ..age };
    !horizon.is_surely_older_than(age.plus(u64::from(earlier_s) * 1000))
}

/// The first of `starts`, each once.
pub fn first_starts(starts: impl Iterator<Item = Epoch>, most: usize) -> Vec<Epoch> {
    starts.fold(Vec::new(), |mut names, start| {
        names.extend((names.len() < most && !names.contains(&start)).then_some(start));
        names
    })
}

/// Where a task's start stands beside the one that last ran.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Precedence {
    SameOrLater,
    Earlier,
    Unknown,
}

/// Where a task stands among its issuer's starts.
pub struct Descent {
    pub issuer: NodeId,
    pub start: Epoch,
    pub earlier: Vec<Epoch>,
}

impl Descent {
    /// A task has the place of its booking. A retry lists tasks from later starts too, so only its names count.
    pub fn of(id: FlowId, order: &Order, is_retry: bool) -> Self {
        let listed = order.after.iter().filter_map(|span| span.epoch).filter(|_| !is_retry);
        let earlier = order.follows.iter().copied().chain(listed).collect();
        Self { issuer: id.source, start: id.epoch, earlier }
    }

    pub fn names(&self, start: Epoch) -> bool {
        self.earlier.contains(&start)
    }

    /// `last` is the start from which the device last ran a task, and `before_last` are known to be earlier than that.
    pub fn precedence(&self, last: Option<Epoch>, before_last: &[Epoch]) -> Precedence {
        if last.is_none_or(|last| last == self.start || self.names(last)) {
            Precedence::SameOrLater
        } else if before_last.contains(&self.start) {
            Precedence::Earlier
        } else {
            Precedence::Unknown
        }
    }
}
