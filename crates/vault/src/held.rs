//! What a node keeps in memory of each stored piece.

use std::ops::Range;

use embermesh_bundle::{Class, Port, Seq};
use embermesh_clock::{Age, Clock, Stamp};
use embermesh_store::RecordId;
use embermesh_wire::piece::Retried;

use crate::{Origin, StoredPiece};

/// The index entry of one stored piece.
#[derive(Clone, Copy, Debug)]
pub struct Held {
    pub seq: Seq,
    pub stamp: Stamp,
    pub record: RecordId,
    pub lifetime_ms: u32,
    /// See [`Head::date_s`](embermesh_wire::piece::Head::date_s).
    pub date_s: u32,
    /// Pieces from this one to the end of its message.
    pub to_end: u32,
    pub bytes: u16,
    pub is_first: bool,
    pub retried: Retried,
    pub origin: Origin,
    pub depth: u8,
    pub mirrors: u8,
    pub port: Option<Port>,
}

impl Held {
    pub fn new(stored: &StoredPiece, record: RecordId, bytes: usize) -> Self {
        let piece = &stored.piece;
        let message = piece.head.message(piece.seq);
        Self {
            seq: piece.seq,
            stamp: stored.stamp,
            record,
            lifetime_ms: piece.head.lifetime_ms,
            date_s: piece.head.date_s(),
            to_end: (message.end - piece.seq) as u32,
            bytes: bytes as u16,
            is_first: piece.seq == message.start,
            retried: Retried::of(piece.head.retry),
            origin: stored.origin,
            depth: piece.travel.depth,
            mirrors: piece.travel.mirrors,
            port: piece.head.port(),
        }
    }

    /// This piece and the rest of its message.
    pub fn onward(&self) -> Range<Seq> {
        self.seq..self.seq + u64::from(self.to_end)
    }

    /// Whether it may be handed to an application: even the upper bound on its age is within its lifetime.
    pub fn is_in_time(&self, class: Class, clock: &Clock) -> bool {
        // A board with no clock of its own resumes from the time at which it stopped, however long ago that was.
        let may_be_stale = class == Class::Task && clock.may_undercount(self.stamp);
        class == Class::Control || (!may_be_stale && self.age(class, clock).most < self.lifetime_ms.into())
    }

    /// The age that it is judged by, here and wherever it goes.
    pub fn age(&self, class: Class, clock: &Clock) -> Age {
        match class {
            Class::Task | Class::Control => clock.age(self.stamp),
            Class::Alert | Class::Reading | Class::Bulk => clock.age_since_accepted(self.stamp, self.lifetime_ms),
        }
    }

    /// Whether a task can neither be served nor, for all that this node has seen, be ended.
    pub fn may_be_stale(&self, clock: &Clock) -> bool {
        !self.is_in_time(Class::Task, clock) && clock.held_for_ms(self.stamp) < self.lifetime_ms.into()
    }
}
