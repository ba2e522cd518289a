//! A file that the spool cannot hold all at once, for a peer that acknowledges no fragment until it has them all.
//!
//! Such a file passes through the spool in *rounds*. Each refused fragment makes way for the next, and is made again of
//! the node's message in the next round.

use embermesh_api::Delivery;
use embermesh_bundle::MessageId;

use crate::agent::Agent;
use crate::agent::refusals::{REFUSALS_BEFORE_A_WARNING, wait_ms};
use crate::spool::{Digest, Ticket};

#[derive(Default)]
pub(super) struct Rounds {
    ended: u32,
    /// `None` until a fragment of this round has made way.
    next_due_ms: Option<u64>,
}

impl Agent {
    /// Drops a refused fragment from the spool, if its file needs the room for `len` more bytes. Returns whether it did.
    pub(in crate::agent) fn make_way(&mut self, ticket: Ticket, len: u64) -> bool {
        let name = self.spool.name_of(ticket).filter(|_| self.queues.slot(ticket).is_some_and(|it| it.is_export));
        let Some((name, (_, id))) = name.and_then(|name| Some((name, self.cache.message_of(&name)?))) else {
            return false;
        };
        let cached = &self.cache.messages[&id];
        let has_room = self.has_room_for_exports(id.flow.class) && self.has_room_to_export(len);
        let needs_rounds = self.cache.rounds.contains_key(&id) || (cached.bytes < cached.message.len && !has_room);
        if !needs_rounds || !self.is_all_refused(ticket) {
            return false;
        }
        // The message goes on waiting for it.
        let waiting = self.cache.waiting.remove_entry(&name);
        self.discard(ticket);
        self.cache.waiting.extend(waiting);
        self.leave_to_the_next_round(id);
        true
    }

    /// After a start, a round goes on where it was. Returns whether that is at one of the `later` fragments, and if so
    /// passes over the one called `name`, which ends at `end`.
    pub(in crate::agent) fn pass_over(
        &mut self,
        message: &Delivery,
        (name, end): (Digest, u64),
        later: impl FnOnce(&Self) -> Vec<Digest>,
    ) -> bool {
        let is_dormant =
            |name: &Digest| self.spool.ticket_of(name).is_some_and(|it| self.cache.dormant.contains_key(&it));
        let is_behind = !self.cache.dormant.is_empty() && later(self).iter().any(is_dormant);
        if is_behind {
            self.cache(message, Some(name), end);
            self.leave_to_the_next_round(message.id);
        }
        is_behind
    }

    fn leave_to_the_next_round(&mut self, id: MessageId) {
        self.cache.note_offered(id);
        let rounds = self.cache.rounds.entry(id).or_default();
        rounds.next_due_ms = Some(self.clock_ms + wait_ms(rounds.ended + 1));
    }

    pub(in crate::agent) fn begin_rounds(&mut self) {
        for (id, rounds) in &mut self.cache.rounds {
            if let Some(cached) =
                self.cache.messages.get_mut(id).filter(|it| it.unsent > 0 && it.bytes == it.message.len)
                && rounds.next_due_ms.take_if(|due_ms| *due_ms <= self.clock_ms).is_some()
            {
                (cached.bytes, rounds.ended) = (0, rounds.ended + 1);
                if rounds.ended == REFUSALS_BEFORE_A_WARNING {
                    tracing::warn!("{id} waits: the peer has no room for it, or cannot pass it on yet");
                }
            }
        }
    }
}
