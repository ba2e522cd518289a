//! A peer's task that is refused for now, for want of room or after a pause, leaves a *placeholder* in its line. That has no
//! payload and never leaves, so that no later task passes the refused one before it comes again or has ended.

use std::time::Duration;

use embermesh_api::MAX_LIFETIME;
use embermesh_bundle::Class;

use super::labels::kind_of;
use super::{Agent, Rejection, Sender, describe};
use crate::bp::{Bundle, Eid, Id, millis};
use crate::spool::{Digest, Kind, Origin, Parcel, Ticket};

/// A placeholder's age on the disk. It is over any lifetime.
pub(super) const UNKNOWN_AGE: Duration = Duration::from_millis(u64::MAX);
/// How long a place is kept for a task that may have ended already, or may be a forgery.
const BRIEFLY: Duration = Duration::from_secs(120);
const MOST_PLACEHOLDERS: usize = 50_000;

pub(super) struct Placeholder {
    ticket: Ticket,
    until_ms: u64,
}

/// No bundle has this class, so placeholders have a little room of their own.
fn kind(origin: Origin) -> Kind {
    Kind { origin, class: Some(Class::Control), is_export: false }
}

impl Agent {
    /// `name` is the one under which the task would have been spooled.
    pub(super) fn keep_place(&mut self, sender: Sender, name: Digest, task: Bundle, age: Duration) {
        if self.spool.knows(&name)
            || self.placeholders.contains_key(&name)
            || self.placeholders.len() >= MOST_PLACEHOLDERS
        {
            return;
        }
        let (id, to) = (Id { fragment_info: None, ..task.primary.id.clone() }, task.primary.destination.clone());
        let left = task.primary.lifetime.saturating_sub(age).min(MAX_LIFETIME);
        let keys = self.peer(sender).map(|peer| &peer.keys).filter(|keys| !keys.is_empty());
        let unsure = match keys {
            Some(_) if task.primary.flags.is_fragment => left,
            Some(keys) if keys.open(task).is_err() => return,
            _ => self.recent_pause().unwrap_or_default(),
        };
        let (stub, origin) = (Bundle::new(id, to, Eid::Null, shortened(left, unsure), Vec::new()), self.origin(sender));
        tracing::info!(
            "later tasks wait up to {} s for {} to come again",
            stub.primary.lifetime.as_secs(),
            describe(&stub)
        );
        let parcel = self.parcel(name, origin, millis(UNKNOWN_AGE), None);
        if !self.spool.has_room_of_its_own(kind(origin)) || self.spool.put(parcel, &stub.encode()).is_err() {
            self.spool.skip_ticket();
        }
        self.line_up(&parcel, &stub, Duration::ZERO);
    }

    pub(super) fn resume_place(&mut self, parcel: &Parcel, stub: &Bundle) {
        let by_date_ms = u64::try_from(self.wall_ms.saturating_sub(parcel.arrived_wall_ms)).unwrap_or(0);
        self.line_up(
            parcel,
            stub,
            Duration::from_millis(by_date_ms.max(self.clock_ms.saturating_sub(parcel.arrived_ms))),
        );
    }

    fn line_up(&mut self, parcel @ &Parcel { ticket, .. }: &Parcel, stub: &Bundle, waited: Duration) {
        self.spool.count_as(ticket, kind(parcel.origin));
        self.queues.insert(ticket, self.slot(parcel, stub));
        self.queues.hold_until(ticket, u64::MAX);
        let until_ms = self.clock_ms + millis(shortened(stub.primary.lifetime, waited));
        self.placeholders.insert(parcel.digest, Placeholder { ticket, until_ms });
    }

    pub(super) fn placeholder_for(&self, name: &Digest) -> Option<Ticket> {
        self.placeholders.get(name).map(|it| it.ticket)
    }

    /// Such a task may pass its share, which may be full of the tasks that wait for it.
    pub(super) fn is_awaited(&self, name: &Digest) -> bool {
        self.placeholder_for(name).is_some_and(|ticket| {
            self.queues.ahead(ticket).next().is_none() && self.queues.behind(ticket).next().is_some()
        })
    }

    /// Spools a task in place of its placeholder, whose ticket the `parcel` has. With no room, the place is still kept.
    pub(super) fn take_place(&mut self, parcel: Parcel, bundle: &Bundle) -> Result<(), Rejection> {
        let (ticket, bytes) = (parcel.ticket, bundle.encode());
        if !self.spool.fits(parcel.origin, bytes.len() as u64) {
            return Err(Rejection::Full);
        }
        self.spool.remove(ticket);
        self.spool.put(parcel, &bytes).and_then(|()| self.note_arrival(&parcel)).map_err(|_| Rejection::Full)?;
        self.placeholders.remove(&parcel.digest);
        self.spool.count_as(ticket, kind_of(&self.routes, parcel.origin, bundle));
        self.queues.hold_until(ticket, self.slot(&parcel, bundle).expires_ms);
        self.uncommitted.push(ticket);
        Ok(())
    }

    pub(super) fn give_up_place(&mut self, name: &Digest) {
        self.placeholders.remove(name).into_iter().for_each(|it| self.discard(it.ticket));
    }

    pub(super) fn end_placeholders(&mut self) {
        let ended: Vec<_> = self.placeholders.extract_if(|_, it| it.until_ms <= self.clock_ms).collect();
        ended.into_iter().for_each(|(_, it)| self.discard(it.ticket));
    }
}

fn shortened(left: Duration, may_have_passed: Duration) -> Duration {
    left.saturating_sub(may_have_passed).max(left.min(BRIEFLY))
}
