//! The messages of the node's inbox of which the spool has a copy.
//!
//! The node keeps each until its bundles have been passed on, so the spool is only a cache of them. An old copy of the
//! spool looks like a restart. So after a start, a cached bundle is *dormant* until the node shows its message again,
//! and nothing that the gateway says of a message rests on the spool alone.

mod rounds;

use std::collections::{BTreeSet, HashMap, HashSet};

use embermesh_api::{Delivery, MAX_LIFETIME};
use embermesh_bundle::{Class, MessageId};

use self::rounds::Rounds;
use super::exports::name_of_whole;
use super::{Agent, expired};
use crate::bp::millis;
use crate::spool::{Digest, Ticket};

struct Cached {
    /// Without its body.
    message: Delivery,
    ends_ms: u64,
    /// Its bundles so far, and how many of them have still to be passed on.
    names: Vec<Digest>,
    unsent: usize,
    /// How much of its body they have, or have had in this round.
    bytes: u64,
}

#[derive(Default)]
pub(super) struct Cache {
    messages: HashMap<MessageId, Cached>,
    ending: BTreeSet<(u64, MessageId)>,
    /// The messages that wait for each bundle. Another gateway can send one bundle in several.
    waiting: HashMap<Digest, Vec<MessageId>>,
    rounds: HashMap<MessageId, Rounds>,
    passed_on: BTreeSet<MessageId>,
    listed_tasks: BTreeSet<MessageId>,
    /// Those of which the next node may have something, and until when the node may still ask about them.
    offered: HashMap<MessageId, u64>,
    forgetting: BTreeSet<(u64, MessageId)>,
    /// Each with itself or those of its parts, if their turn to leave has come.
    dormant: HashMap<Ticket, Vec<Ticket>>,
    /// Dormant tasks that have a booking, though no message carries them.
    not_under_way: HashSet<Ticket>,
    /// Cancelled tasks, each with whether the message that carries it to another gateway has been cancelled too.
    recalled: HashMap<Ticket, bool>,
    /// By how much a task is older than the spool's clock says, since that stands still while the gateway is off.
    time_off_ms: HashMap<Ticket, u64>,
}

impl Cache {
    pub fn make_dormant(&mut self, ticket: Ticket) {
        self.dormant.entry(ticket).or_default();
    }

    /// Returns whether `whole` is dormant. If so, `ticket` is released when it wakes.
    pub fn hold_back(&mut self, whole: Ticket, ticket: Ticket) -> bool {
        self.dormant.get_mut(&whole).map(|held_back| held_back.push(ticket)).is_some()
    }

    pub fn time_off_ms(&self, ticket: Ticket) -> u64 {
        self.time_off_ms.get(&ticket).copied().unwrap_or(0)
    }

    /// The message that waits longest for this bundle, and when it ends.
    pub fn message_of(&self, name: &Digest) -> Option<(u64, MessageId)> {
        self.waiting.get(name)?.iter().filter_map(|&id| Some((self.messages.get(&id)?.ends_ms, id))).max()
    }

    pub fn note_offered(&mut self, id: MessageId) {
        if let Some(cached) = self.messages.get(&id) {
            let until_ms = *self.offered.entry(id).or_insert(cached.ends_ms + millis(MAX_LIFETIME));
            self.forgetting.insert((until_ms, id));
        }
    }

    fn remove(&mut self, id: MessageId) -> Option<Cached> {
        let cached = self.messages.remove(&id)?;
        self.ending.remove(&(cached.ends_ms, id));
        self.passed_on.remove(&id);
        self.rounds.remove(&id);
        for name in &cached.names {
            if let Some(others) = self.waiting.get_mut(name) {
                others.retain(|&other| other != id);
                others.is_empty().then(|| self.waiting.remove(name));
            }
        }
        Some(cached)
    }

    fn review(&mut self, id: MessageId) {
        if let Some(cached) = self.messages.get(&id).filter(|it| it.unsent == 0 && it.bytes == it.message.len) {
            self.ending.remove(&(cached.ends_ms, id));
            self.passed_on.insert(id);
        }
    }
}

impl Agent {
    /// The offset from which the message's body is still wanted, if any of it is.
    pub fn wants_from(&self, message: &Delivery) -> Option<u64> {
        self.cache.messages.get(&message.id).map_or(Some(0), |it| Some(it.bytes).filter(|&bytes| bytes < message.len))
    }

    /// The messages that the node may now let go. Tell [`Self::handle_acknowledged`] of each that it has.
    pub fn passed_on(&self) -> impl Iterator<Item = &Delivery> {
        self.cache.passed_on.iter().map(|id| &self.cache.messages[id].message)
    }

    pub fn has_passed_on(&self, message: MessageId) -> bool {
        self.cache.passed_on.contains(&message)
    }

    /// The node will not show the message again.
    pub fn handle_acknowledged(&mut self, message: MessageId) {
        let names = self.cache.remove(message).map_or(Vec::new(), |cached| cached.names);
        names.iter().for_each(|name| self.spool.forget_left(name));
        self.spool.forget_date(message);
        self.cache.offered.remove(&message).map(|until_ms| self.cache.forgetting.remove(&(until_ms, message)));
    }

    /// The node says that the message is over. Returns false while another gateway may yet say what became of it.
    pub fn handle_end(&mut self, message: MessageId) -> bool {
        self.recall(message);
        let tickets = self.tickets_of(message);
        let is_open = tickets.iter().any(|&ticket| self.keeps_its_turn(ticket))
            || tickets.iter().filter(|&&ticket| self.await_last_report(ticket)).count() > 0;
        if !is_open && !self.has_passed_on(message) {
            self.uncache(message);
        }
        !is_open
    }

    /// Makes sure that the message does not leave, unless this start may have passed some of it on. Returns whether it did.
    pub fn withdraw(&mut self, message: MessageId) -> bool {
        self.recall(message);
        let may_have_left = self.cache.offered.contains_key(&message)
            || self.tickets_of(message).into_iter().any(|ticket| self.may_have_left(ticket));
        if !may_have_left {
            self.uncache(message);
        }
        !may_have_left
    }

    /// Only these tasks may leave. Any other has been cancelled, or the node cannot say that it is alive.
    pub fn handle_tasks_in_turn(&mut self, tasks: &[Delivery]) {
        let listed: BTreeSet<_> = tasks.iter().map(|task| task.id).collect();
        let others = self.cache.listed_tasks.iter().filter(|task| !listed.contains(task));
        for ticket in others.flat_map(|&task| self.tickets_of(task)).collect::<Vec<_>>() {
            self.cache.make_dormant(ticket);
        }
        self.cache.listed_tasks = listed;
    }

    /// If the message is a task that has gone on to another gateway and would still be alive, it was cancelled.
    fn recall(&mut self, ended: MessageId) {
        // After a start, the node does not show it, so only the spool knows of it.
        let tickets = self.tickets_of(ended).into_iter().chain(self.spool.ticket_of(&name_of_whole(ended)));
        for ticket in tickets.filter(|&ticket| self.keeps_its_turn(ticket)).collect::<Vec<_>>() {
            self.cache.make_dormant(ticket);
            self.cache.recalled.entry(ticket).or_insert(false);
        }
    }

    /// The messages that carry cancelled tasks to another gateway. Tell [`Self::handle_cancelled`] of each.
    pub fn carriers_to_cancel(&self) -> Vec<MessageId> {
        let open = self.cache.recalled.iter().filter(|&(_, is_cancelled)| !is_cancelled);
        open.filter_map(|(&ticket, _)| self.spool.booked_id(ticket)).collect()
    }

    pub fn handle_cancelled(&mut self, carrier: MessageId) {
        self.cache.recalled.extend(self.spool.booked_as(carrier).map(|ticket| (ticket, true)));
    }

    /// The messages that carry, to another gateway, tasks which are cancelled, or which the node has not shown since
    /// the gateway started.
    pub fn tasks_that_may_be_under_way(&self) -> Vec<MessageId> {
        self.cache.dormant.keys().filter_map(|&ticket| self.spool.booked_id(self.unshown_task(ticket)?)).collect()
    }

    /// The node never had this one of [`Self::tasks_that_may_be_under_way`], or knows that it has ended. An old
    /// copy of the spool would wait for its report in vain, and `in_doubt` does not say whether it can still arrive.
    pub fn handle_not_under_way(&mut self, carrier: MessageId) {
        self.cache.not_under_way.extend(self.spool.booked_as(carrier).and_then(|ticket| self.unshown_task(ticket)));
    }

    fn unshown_task(&self, ticket: Ticket) -> Option<Ticket> {
        let is_unshown = self.cache.recalled.get(&ticket) == Some(&true)
            || self.cache.message_of(&self.spool.name_of(ticket)?).is_none();
        (is_unshown && self.is_task(ticket) && !self.cache.not_under_way.contains(&ticket)).then_some(ticket)
    }

    /// The node has shown its whole inbox, so what is still dormant is stale. A task stays for its lifetime, since the
    /// node may be withholding it, and a new bundle would look like a second task to a peer that has had this one.
    pub fn handle_end_of_inbox(&mut self) {
        let stale = self.cache.dormant.keys().copied().filter(|&ticket| !self.is_task(ticket));
        stale.collect::<Vec<_>>().into_iter().for_each(|ticket| self.discard(ticket));
        let names = self.cache.messages.values().flat_map(|cached| &cached.names).collect();
        self.spool.forget_progress_except(&names, |message| self.cache.messages.contains_key(&message));
    }

    /// The message has `bytes` more of its body in the bundle called `name`, or in one that has been passed on.
    pub(super) fn cache(&mut self, message: &Delivery, name: Option<Digest>, bytes: u64) {
        let (id, ends_ms) = (message.id, self.clock_ms + millis(message.lifetime.saturating_sub(message.age)));
        let Cache { messages, ending, waiting, .. } = &mut self.cache;
        let cached = messages.entry(id).or_insert_with(|| {
            ending.insert((ends_ms, id));
            let message = Delivery { body: None, health: None, ..message.clone() };
            Cached { message, ends_ms, names: Vec::new(), unsent: 0, bytes: 0 }
        });
        cached.bytes = cached.bytes.max(bytes);
        let ticket = name.and_then(|name| self.spool.ticket_of(&name));
        let has_left = name.is_none_or(|name| ticket.is_none() && self.spool.knows(&name));
        if let Some(name) = name.filter(|name| !cached.names.contains(name)) {
            cached.names.push(name);
            if !has_left {
                cached.unsent += 1;
                waiting.entry(name).or_default().push(id);
            }
        }
        if has_left {
            self.cache.note_offered(id);
        }
        self.cache.review(id);
        ticket.into_iter().for_each(|ticket| self.wake(ticket, ends_ms));
    }

    fn wake(&mut self, ticket: Ticket, ends_ms: u64) {
        // Tasks are shown in their order, so an earlier one that is still dormant is over, or will be shown after this.
        let earlier = self
            .queues
            .ahead(ticket)
            .filter(|earlier| self.cache.dormant.contains_key(earlier) && !self.keeps_its_turn(*earlier));
        earlier.collect::<Vec<_>>().into_iter().for_each(|earlier| self.discard(earlier));
        let Some(held_back) = self.cache.dormant.remove(&ticket) else { return };
        self.cache.recalled.remove(&ticket);
        self.cache.not_under_way.remove(&ticket);
        held_back.into_iter().for_each(|ticket| self.queues.release(ticket));
        if let Some(slot) = self.queues.slot(ticket).filter(|slot| slot.is_task) {
            self.cache.time_off_ms.insert(ticket, slot.expires_ms.saturating_sub(ends_ms));
        }
    }

    /// The next node has the bundle called `name`.
    pub(super) fn handle_left(&mut self, name: Digest) {
        for id in self.cache.waiting.remove(&name).unwrap_or_default() {
            self.cache.messages.entry(id).and_modify(|cached| cached.unsent -= 1);
            self.cache.note_offered(id);
            self.cache.review(id);
        }
    }

    /// Call it as a bundle leaves the spool. If it was not passed on, its messages must be cached afresh.
    pub(super) fn handle_removed(&mut self, ticket: Ticket, name: Digest, may_have_left: bool) {
        self.cache.dormant.remove(&ticket);
        self.cache.not_under_way.remove(&ticket);
        self.cache.recalled.remove(&ticket);
        self.cache.time_off_ms.remove(&ticket);
        for id in self.cache.waiting.remove(&name).unwrap_or_default() {
            may_have_left.then(|| self.cache.note_offered(id));
            self.uncache(id);
        }
    }

    pub(super) fn end_cached_messages(&mut self) {
        while let Some(&(ends_ms, id)) = self.cache.ending.first().filter(|it| it.0 <= self.clock_ms) {
            self.cache.ending.remove(&(ends_ms, id));
            self.handle_end(id);
        }
        while let Some(&(until_ms, id)) = self.cache.forgetting.first().filter(|it| it.0 <= self.clock_ms) {
            self.cache.forgetting.remove(&(until_ms, id));
            self.cache.offered.remove(&id);
        }
    }

    fn uncache(&mut self, id: MessageId) {
        let tickets = self.tickets_of(id);
        let is_shared = |name: &Digest| self.cache.waiting.get(name).is_some_and(|all| all.len() > 1);
        let names = self.cache.messages.get(&id).map_or(&[][..], |cached| &cached.names);
        if names.iter().any(is_shared) || tickets.iter().any(|&it| self.may_have_left(it) || !self.spool.is_cached(it))
        {
            self.cache.note_offered(id);
        }
        let Some(Cached { names, .. }) = self.cache.remove(id) else { return };
        names.iter().for_each(|name| self.spool.forget_left(name));
        self.spool.forget_date(id);
        for ticket in tickets {
            let is_wanted = self.spool.name_of(ticket).is_some_and(|name| self.cache.waiting.contains_key(&name));
            if self.spool.is_cached(ticket) && !is_wanted {
                self.give_up(ticket, &expired());
            }
        }
    }

    /// A task that is lost from the spool comes again from the node, and no later one may pass it meanwhile.
    pub(super) fn hold_back_later_tasks(&mut self, ticket: Ticket) {
        let is_from_the_inbox = |later: &Ticket| {
            let message = self.spool.name_of(*later).and_then(|name| self.cache.message_of(&name));
            message.is_some_and(|(_, id)| id.flow.class == Class::Task)
        };
        let later: Vec<_> = self.queues.behind(ticket).filter(is_from_the_inbox).collect();
        later.into_iter().for_each(|later| self.cache.make_dormant(later));
    }

    /// A cancellation may not catch a task that is on its way to another gateway, so no later one may pass that.
    fn keeps_its_turn(&self, ticket: Ticket) -> bool {
        let message = self.spool.name_of(ticket).and_then(|name| self.cache.message_of(&name));
        // After a start, the node no longer shows one that was cancelled. Its bundle leaves the line as it ends.
        let is_alive = message.map_or(self.unshown_task(ticket).is_some(), |(ends_ms, _)| self.clock_ms < ends_ms);
        let is_under_way = self.spool.booked(ticket).is_some() && !self.cache.not_under_way.contains(&ticket);
        is_alive && self.is_task(ticket) && is_under_way
    }

    fn tickets_of(&self, message: MessageId) -> Vec<Ticket> {
        let names = self.cache.messages.get(&message).into_iter().flat_map(|cached| &cached.names);
        names.filter_map(|name| self.spool.ticket_of(name)).collect()
    }
}
