//! Whether this post is stalled, so that messages for any post should go to another. Nothing here is stored.

use std::time::Duration;

use embermesh_bundle::{Class, Instant, NodeId};
use embermesh_routing::Router;

use super::clerk::Clerk;
use crate::flow::{Flow, flows_to};

/// An application restarts, and a burst drains, in less. It is looked at with the chores, so it takes two of their periods.
const STALLED_AFTER: Duration = Duration::from_secs(50);
/// What was refused for want of room is offered again well within this.
const REFUSALS_APART: Duration = Duration::from_secs(100);
/// Nothing is offered to a post that is passed over, so only time can end that.
const FULL_FOR: Duration = Duration::from_secs(300);
/// How long doubts may stall a post before it gives way.
const TURN: Duration = Duration::from_secs(600);
/// Long enough for another post's chores to begin its stall.
const GIVES_WAY_FOR: Duration = Duration::from_secs(50);

/// An application may take one class and leave another, as a bridge does whose consumer is down.
#[derive(Default)]
struct Unread {
    /// The owner's position, and how many messages of the class it had acknowledged, at the last look.
    progress: (u64, u64),
    /// Since when one for any post has waited, and neither has changed.
    since: Option<Instant>,
}

/// A doubt does not stall a post while all others are stalled, since it would shut out what only this one can deliver. But
/// they may be stalled by doubts too. So such a stall pauses now and then, and another post can take a turn.
#[derive(Default)]
struct LastingDoubts {
    /// Since when there have been any.
    since: Option<Instant>,
    turn_ends_at: Option<Instant>,
}

impl LastingDoubts {
    /// Returns since when the post has had doubts, if they may stall it.
    fn review(&mut self, has_any: bool, router: &Router, now: Instant) -> Option<Instant> {
        self.since = has_any.then(|| self.since.unwrap_or(now));
        let present_turn = self.turn_ends_at.filter(|&end| now < end + GIVES_WAY_FOR);
        self.turn_ends_at = (has_any && !router.are_others_stalled()).then(|| present_turn.unwrap_or(now + TURN));
        self.since.filter(|_| self.turn_ends_at.is_some_and(|end| now < end))
    }
}

#[derive(Default)]
pub struct Standstill {
    unread: [Unread; Class::ALL.len()],
    doubts: LastingDoubts,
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
            self.stay_full(now);
        }
    }

    pub(super) fn stay_full(&mut self, now: Instant) {
        self.full_until = now + FULL_FOR;
    }

    /// Returns whether the post is stalled. Its application has acknowledged `delivered` messages of each class.
    pub(super) fn review(&mut self, clerk: &Clerk, delivered: [u64; Class::ALL.len()]) -> bool {
        let (now, log) = (clerk.io.now(), &clerk.books.log);
        let flows = || clerk.io.flows.range(flows_to(NodeId::ANY_POST));
        let has_waiting = |flow: &Flow| flow.whole_messages(&flow.sendable()).next().is_some();
        let has_doubts = flows().any(|(_, flow)| !flow.destination.in_doubt.is_empty());
        let in_doubt_since = self.doubts.review(has_doubts, clerk.io.mesh.router(), now);
        let is_read_out = log.is_open() && log.unread() == 0;
        for (&class, unread) in Class::ALL.iter().zip(&mut self.unread) {
            let progress = (log.acknowledged(), delivered[class as usize]);
            let has_moved = std::mem::replace(&mut unread.progress, progress) != progress;
            unread.since.take_if(|_| has_moved || is_read_out);
            if !is_read_out && flows().any(|(id, flow)| id.class == class && has_waiting(flow)) {
                unread.since.get_or_insert(now);
            }
        }
        let mut waits = self.unread.iter().filter_map(|unread| unread.since).chain(in_doubt_since);
        waits.any(|since| now - since >= STALLED_AFTER) || now < self.full_until || clerk.io.keyring.lacks_joint_key()
    }
}
