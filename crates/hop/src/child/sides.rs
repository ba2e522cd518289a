//! Becoming the child in a meeting that began the other way round, and ceasing to be one.

use alloc::boxed::Box;

use embermesh_bundle::{Instant, Role};

use super::{Asking, Child};
use crate::handshake::Party;
use crate::meeting::Meeting;
use crate::station::Station;
use crate::vigil::Vigil;
use crate::wire::{FrameHead, Terms};

impl Child {
    /// Carries on a meeting in which this node has been the parent. Its first frame tells the other end.
    pub fn take_over(
        station: &Station,
        (parent, role, terms): (Party, Role, Terms),
        meeting: Box<Meeting>,
        vigil: Vigil,
    ) -> Self {
        Self {
            meeting: Some(meeting),
            joining: None,
            has_rider: true,
            vigil,
            ..Self::new(station, parent, role, terms)
        }
    }

    /// Whether it has done that, and the other end may not know yet.
    pub fn is_changing_sides(&self) -> bool {
        self.meeting.is_some() && self.met.is_none()
    }

    /// Whether a frame is its parent's, under the keys of their meeting.
    pub fn is_parents_frame(&self, head: FrameHead, frame: &[u8]) -> bool {
        head.from == self.parents_handle
            && self.meeting.as_ref().is_some_and(|it| it.can_open(frame, FrameHead::ADDRESS_BYTES))
    }

    /// Its parent still takes itself for the child, and has left room for an answer. So it tells it again at once.
    pub fn hear_former_child(&mut self, now: Instant) {
        self.vigil.hear(now);
        self.asking = Asking::new(self.terms);
        self.meeting.iter_mut().for_each(|meeting| meeting.give_up_flights(now));
    }

    pub fn hand_over(self) -> Option<(Box<Meeting>, Vigil)> {
        Some((self.meeting?, self.vigil))
    }
}
