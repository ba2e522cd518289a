//! Sets the inbox or the outbox to work: each is lent an [`Io`], and a [handle](crate::handles) to the other.

use crate::core::Core;
use crate::inbox::{Destination, Inbox};
use crate::io::{Io, Outputs, Surroundings};
use crate::outbox::{Outbox, Source};
use crate::room::{Clearing, Room};

impl Core {
    pub fn source(&mut self) -> Source<'_> {
        let (io, inbox, outbox) = self.lend();
        Source::new(outbox, io, inbox.handle())
    }

    pub fn destination(&mut self) -> Destination<'_> {
        let (io, inbox, outbox) = self.lend();
        Destination::new(inbox, io, outbox)
    }

    pub fn clearing(&mut self) -> Clearing<'_> {
        let (io, inbox, outbox) = self.lend();
        Clearing { io, inbox: inbox.handle(), outbox }
    }

    pub fn shared(&mut self) -> Io<'_> {
        self.lend().0
    }

    fn lend(&mut self) -> (Io<'_>, &mut Inbox, &mut Outbox) {
        let io = Io {
            me: self.me,
            role: self.role,
            epoch: self.epoch,
            tuning: self.tuning,
            memory_bytes: self.memory_bytes,
            clock: &self.clock,
            keyring: &mut self.keyring,
            vault: &mut self.vault,
            flows: &mut self.flows,
            counters: &mut self.counters,
            mesh: Surroundings::new(&*self.scheme, &mut self.router, &mut self.neighbours, &mut self.link_calls),
            out: Outputs::new(&mut self.dirty, &mut self.replies, &mut self.effects),
        };
        (io, &mut self.inbox, &mut self.outbox)
    }

    pub fn room(&self) -> Room<'_> {
        let Self { me, role, memory_bytes, ref clock, ref vault, ref router, ref flows, ref inbox, ref outbox, .. } =
            *self;
        Room { me, role, memory_bytes, clock, vault, router, flows, inbox: inbox.room(), outbox }
    }
}
