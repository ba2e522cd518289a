//! While the head of the inbox waits for room, what has room passes it.

use std::time::Duration;

use embermesh_bundle::{Class, Instant};
use embermesh_client::{Error, Lookout};
use embermesh_node::api::{Delivery, Position, Read, Reply, Request};

use super::{Application, Log, PAGE_ENTRIES, owner};

pub type Lookouts = [Lookout; PASSING.len()];

#[derive(Clone, Copy, PartialEq)]
enum Passing {
    Exports(Class),
    /// From other gateways.
    Bundles,
}

const PASSING: [Passing; 5] = [
    Passing::Exports(Class::Alert),
    Passing::Exports(Class::Task),
    Passing::Bundles,
    Passing::Exports(Class::Reading),
    Passing::Exports(Class::Bulk),
];

impl Application<'_> {
    /// The recorder forgets the page in hand, so no position of that may be stored afterwards.
    pub(super) async fn export_ahead(&self) -> Result<(), Error> {
        // It acknowledges all that has been spooled in its turn, or the lookouts would show that again.
        let position = self.renew_position().await?;
        for (passing, lookout) in PASSING.into_iter().zip(&mut *self.lookouts.lock().await) {
            self.let_pass(passing, lookout, position).await?;
        }
        Ok(())
    }

    async fn let_pass(&self, passing: Passing, lookout: &mut Lookout, position: Position) -> Result<(), Error> {
        let call = |request| async { self.client.call(request).await.ok() };
        let is_bundle = |message: &Delivery| self.gateway.with(|agent| agent.may_be_a_bundle(message.id));
        let may_pass = |message: &Delivery| match passing {
            Passing::Bundles => is_bundle(message),
            Passing::Exports(class) => message.id.flow.class == class && message.body.is_some() && !is_bundle(message),
        };
        let may_have_room = || match passing {
            Passing::Bundles => !self.gateway.settings().gateways.is_empty(),
            Passing::Exports(class) => self.gateway.with(|agent| agent.has_room_for_exports(class)),
        };
        while may_have_room()
            && let asked = self.gateway.now()
            && let Some(messages) = lookout.next(call, (owner(), position), Duration::ZERO, may_pass).await
        {
            // A watch may leave out a task that must go first, so it only has them served.
            if passing != Passing::Exports(Class::Task)
                && !self.take_ahead(messages, asked).await.inspect_err(|_| lookout.look_again())?
            {
                lookout.look_again();
            }
            if lookout.is_at_end() {
                break;
            }
        }
        while passing == Passing::Exports(Class::Task) && may_have_room() {
            let asked = self.gateway.now();
            let tasks = self.client.tasks_in_turn(PAGE_ENTRIES).await?;
            if tasks.is_empty() || !self.take_ahead(tasks, asked).await? {
                break;
            }
        }
        Ok(())
    }

    /// Spools and acknowledges messages before their turn. Returns whether there was room for all.
    async fn take_ahead(&self, messages: Vec<Delivery>, served: Instant) -> Result<bool, Error> {
        let (found, mut taken) = (messages.len(), Vec::new());
        for message in messages {
            let message = self.aged(message, served);
            let is_taken = self.recorder.lock().await.has_had(message.id) || self.spool_ahead(&message).await?;
            if !is_taken && message.id.flow.class == Class::Task {
                break;
            }
            taken.extend(is_taken.then_some(message));
        }
        let has_all = taken.len() == found;
        if !taken.is_empty() {
            self.acknowledge(taken).await?;
        }
        Ok(has_all)
    }

    /// By their ids, once they are on disk.
    pub(super) async fn acknowledge(&self, taken: Vec<Delivery>) -> Result<(), Error> {
        let ids: Vec<_> = taken.iter().map(|message| message.id).collect();
        self.gateway.committed(self.gateway.with(|agent| agent.commits_needed())).await;
        self.recorder.lock().await.save_ahead(taken).map_err(Error::Local)?;
        if let Reply::Refused(refusal) = self.client.call(Request::AcknowledgeAhead(owner(), ids.clone())).await? {
            return Err(Error::Refused(refusal));
        }
        self.gateway.with(|agent| ids.iter().for_each(|&id| agent.handle_acknowledged_ahead(id)));
        // Only a position from after an acknowledgement shows a disk from before it to be old.
        self.renew_position().await.map(drop)
    }

    async fn renew_position(&self) -> Result<Position, Error> {
        let read = Read { max_entries: 0, wait: Duration::ZERO, ..self.next_read(Log::Inbox).await };
        let position = self.read_and_record(read).await?.next;
        self.gateway.with(|agent| agent.set_position(Log::Inbox, position));
        Ok(position)
    }

    async fn spool_ahead(&self, message: &Delivery) -> Result<bool, Error> {
        if message.body.is_none() && !self.gateway.with(|agent| agent.has_room_for_other_gateways_files()) {
            return Ok(false);
        }
        let as_a_bundle = self.take_bundle(message).await?;
        if as_a_bundle == Some(true) {
            self.gateway.with(|agent| agent.handle_taken_ahead(message.id));
        }
        Ok(as_a_bundle.unwrap_or_else(|| self.gateway.with(|agent| agent.export_ahead(message))))
    }
}
