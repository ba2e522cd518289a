//! Whether this post is stalled, so that messages for any post should go to another. Nothing here is stored.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

use super::clerk::Clerk;
use crate::flow::flows_to;

/// An application restarts, and a burst drains, in less. It is looked at with the chores, so it takes two of their periods.
const STALLED_AFTER: Duration = Duration::from_secs(50);
/// What was refused for want of room is offered again well within this.
const REFUSALS_APART: Duration = Duration::from_secs(100);
/// Nothing is offered to a post that is passed over, so only time can end that.
const FULL_FOR: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct Standstill {
    /// The owner's position, and how many messages it had acknowledged, at the last look.
    progress: (u64, u64),
    /// Since when a message for any post has waited, and the application has acknowledged nothing.
    unread_since: Option<Instant>,
    /// Since when it has held one in doubt.
    in_doubt_since: Option<Instant>,
    /// The first and the last of a series of refusals.
    refused: Option<(Instant, Instant)>,
    full_until: Instant,
}

impl Standstill {
    /// A piece for any post has found no room.
    pub fn note_refusal(&mut self, now: Instant) {
        let first = self.refused.filter(|&(_, last)| now - last < REFUSALS_APART).map_or(now, |(first, _)| first);
        self.refused = Some((first, now));
        if now - first >= STALLED_AFTER {
            self.full_until = now + FULL_FOR;
        }
    }

    /// Returns whether the post is stalled.
    pub(super) fn review(&mut self, clerk: &Clerk) -> bool {
        let (now, log) = (clerk.io.now(), &clerk.books.log);
        let progress = (log.acknowledged(), clerk.io.counters.delivered);
        let mut flows = clerk.io.flows.range(flows_to(NodeId::ANY_POST));
        let has_doubts = flows.clone().any(|(_, flow)| !flow.destination.in_doubt.is_empty());
        self.in_doubt_since = has_doubts.then(|| self.in_doubt_since.unwrap_or(now));
        let has_moved = std::mem::replace(&mut self.progress, progress) != progress;
        let is_read_out = log.is_open() && log.unread() == 0;
        self.unread_since.take_if(|_| has_moved || is_read_out);
        if !is_read_out && flows.any(|(_, flow)| flow.whole_messages(&flow.sendable()).next().is_some()) {
            self.unread_since.get_or_insert(now);
        }
        [self.unread_since, self.in_doubt_since].into_iter().flatten().any(|since| now - since >= STALLED_AFTER)
            || now < self.full_until
            || clerk.io.keyring.lacks_joint_key()
    }
}
