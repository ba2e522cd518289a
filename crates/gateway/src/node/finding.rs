//! Finding the messages in the inbox that the spool lacks, wherever they wait, and spooling those that it has room for.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embermesh_api::status::State;
use embermesh_api::{Delivery, Outcome, Position, Refusal, Report};
use embermesh_bundle::{Class, Instant, MessageId};
use embermesh_client::{Error, Lookout, json};
use tokio::time::sleep;

use super::inbox::Inbox;
use super::{PAGE_ENTRIES, RETRY};
use crate::agent::Agent;
use crate::bp::FIRST_BYTE;

/// Acknowledgements wait for no more than this.
const MOST_PAGES_IN_A_ROUND: usize = 8;
/// For a message that had no room though its kind had, as when a file is larger than the spool.
const SLOW_RETRY: Duration = Duration::from_secs(5);

/// Messages that wait for the same room.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    Exports(Class),
    FromGateways(Class),
}

impl Kind {
    fn of(message: MessageId, agent: &Agent) -> Self {
        let class = message.flow.class;
        if agent.may_be_a_bundle(message) { Self::FromGateways(class) } else { Self::Exports(class) }
    }

    fn has_room(self, agent: &Agent) -> bool {
        match self {
            Self::Exports(class) => agent.has_room_for_exports(class),
            Self::FromGateways(_) => agent.has_room_for_other_gateways(),
        }
    }
}

/// Where the messages of one kind begin that had no room.
struct Backlog {
    from: Lookout,
    retry_at: Instant,
    /// Room for its kind would let it go on before then.
    awaits_room: bool,
}

#[derive(Default)]
pub struct Search {
    /// It sees each message as that comes.
    front: Lookout,
    backlogs: BTreeMap<Kind, Backlog>,
    /// It goes round the inbox at a page a second, for what has ended, was withheld, or is missing from the spool.
    patrol: Lookout,
    patrolled_at: Option<Instant>,
    has_new_tasks: bool,
    has_seen_all: bool,
}

impl Inbox<'_> {
    /// Returns whether it stopped before the end of the inbox.
    pub(super) async fn search(&mut self, position: Position) -> Result<bool, Error> {
        // The oldest go first, so that the position can move.
        let mut has_more = false;
        for kind in self.due_backlogs() {
            has_more |= self.catch_up(kind, position).await?;
        }
        for _ in 0..MOST_PAGES_IN_A_ROUND {
            self.search.front = self.look_on(self.search.front.clone(), position).await?;
            if self.search.front.is_at_end() {
                break;
            }
        }
        if self.search.patrolled_at.is_none_or(|at| self.gateway.now() - at >= RETRY) {
            let patrol = std::mem::take(&mut self.search.patrol);
            let patrol = self.look_on(patrol, position).await?;
            self.exchange_news().await?;
            self.trace_tasks_under_way().await?;
            self.search.patrol = if patrol.is_at_end() { Lookout::default() } else { patrol };
            (self.search.patrolled_at, self.search.has_new_tasks) = (Some(self.gateway.now()), true);
        }
        if self.search.has_new_tasks {
            self.take_tasks().await?;
        }
        let is_at_end = self.search.front.is_at_end();
        if is_at_end && !std::mem::replace(&mut self.search.has_seen_all, true) {
            self.gateway.with(Agent::handle_end_of_inbox);
        }
        Ok(has_more || !is_at_end || !(self.repeats.is_empty() || self.is_refused))
    }

    pub(super) async fn wait_for_news(&self, position: Position) {
        let (mut front, before) = (self.search.front.clone(), self.gateway.with(|agent| agent.passed_on().count()));
        let has_room =
            |agent: &Agent| self.search.backlogs.iter().any(|(kind, it)| it.awaits_room && kind.has_room(agent));
        // Those that the node would not take by their ids are no news.
        let before = if self.is_refused { before } else { 0 };
        let has_news = |agent: &mut Agent| (agent.passed_on().nth(before).is_some() || has_room(agent)).then_some(());
        tokio::select! {
            shown = front.next(self, position, RETRY, |_| false) => {
                if shown.is_err() {
                    sleep(RETRY).await;
                }
            }
            () = self.gateway.when(has_news) => {}
        }
    }

    fn due_backlogs(&self) -> Vec<Kind> {
        let is_due = |kind: Kind, backlog: &Backlog| {
            self.gateway.now() >= backlog.retry_at || (backlog.awaits_room && self.gateway.with(|it| kind.has_room(it)))
        };
        self.search.backlogs.iter().filter(|&(&kind, backlog)| is_due(kind, backlog)).map(|(&kind, _)| kind).collect()
    }

    /// Returns whether there is more to take now.
    async fn catch_up(&mut self, kind: Kind, position: Position) -> Result<bool, Error> {
        let mut from = self.search.backlogs[&kind].from.clone();
        let (mut lookout, mut has_all) = (from.clone(), true);
        for page in 1.. {
            has_all &= self.look(&mut lookout, position, Some(kind)).await?.is_empty();
            if has_all {
                from = lookout.clone();
            }
            let is_full = !has_all && !self.gateway.with(|agent| kind.has_room(agent));
            if has_all && lookout.is_at_end() {
                self.search.backlogs.remove(&kind);
                break;
            } else if is_full || lookout.is_at_end() || (has_all && page == MOST_PAGES_IN_A_ROUND) {
                let wait = if has_all {
                    Duration::ZERO
                } else if is_full {
                    RETRY
                } else {
                    SLOW_RETRY
                };
                let retry_at = self.gateway.now() + wait;
                self.search.backlogs.insert(kind, Backlog { from, retry_at, awaits_room: is_full });
                return Ok(has_all);
            }
        }
        Ok(false)
    }

    /// Takes the next page of a lookout, and begins a backlog there for each kind that had no room.
    async fn look_on(&mut self, from: Lookout, position: Position) -> Result<Lookout, Error> {
        let mut lookout = from.clone();
        for kind in self.look(&mut lookout, position, None).await? {
            let (from, retry_at) = (from.clone(), self.gateway.now() + RETRY);
            self.search.backlogs.entry(kind).or_insert(Backlog { from, retry_at, awaits_room: true });
        }
        Ok(lookout)
    }

    /// Takes the next page of a lookout, or `only` one kind of it. Returns the kinds that had no room.
    async fn look(
        &mut self,
        lookout: &mut Lookout,
        position: Position,
        only: Option<Kind>,
    ) -> Result<BTreeSet<Kind>, Error> {
        let (gateway, asked) = (self.gateway, self.gateway.now());
        let is_wanted = |message: &Delivery| {
            gateway.with(|agent| {
                only.is_none_or(|kind| kind == Kind::of(message.id, agent)) && agent.wants_from(message).is_some()
            })
        };
        let found = lookout.next(self, position, Duration::ZERO, is_wanted).await?;
        self.give_up(lookout.ended().to_vec()).await?;
        self.take_found(found, asked).await
    }

    /// The node showed these no earlier than `asked`. Returns the kinds that had no room.
    pub(super) async fn take_found(
        &mut self,
        mut found: Vec<Delivery>,
        asked: Instant,
    ) -> Result<BTreeSet<Kind>, Error> {
        found.retain(|message| self.gateway.with(|agent| agent.wants_from(message).is_some()));
        // A page may leave out a task that must go first.
        self.search.has_new_tasks |= found.extract_if(.., |message| message.id.flow.class == Class::Task).count() > 0;
        let mut refused = BTreeSet::new();
        for message in self.put_on_record(found).await? {
            if !self.take(message.clone(), asked).await? {
                refused.insert(self.gateway.with(|agent| Kind::of(message.id, agent)));
            }
        }
        Ok(refused)
    }

    /// Later tasks wait behind these.
    async fn trace_tasks_under_way(&self) -> Result<(), Error> {
        for carrier in self.gateway.with(|agent| agent.tasks_that_may_be_under_way()) {
            let trace = self.client.trace(carrier).await?;
            let has_ended_in_doubt = trace.state == State::InDoubt && trace.waiting_for.is_none();
            if has_ended_in_doubt || matches!(trace.state, State::Delivered | State::Expired | State::Unknown) {
                self.gateway.with(|agent| agent.handle_not_under_way(carrier));
            }
            if trace.state == State::Expired {
                // Its report may not have been read yet, and a task that goes before that counts as one that may have left.
                self.gateway.with(|agent| agent.handle_report(&Report::new(carrier, Outcome::Expired)));
            }
        }
        Ok(())
    }

    async fn take_tasks(&mut self) -> Result<(), Error> {
        let (asked, tasks) = (self.gateway.now(), self.client.tasks_in_turn(PAGE_ENTRIES).await?);
        self.gateway.with(|agent| agent.handle_tasks_in_turn(&tasks));
        let mut held_up = BTreeSet::new();
        for task in self.put_on_record(tasks).await? {
            let issuer = task.id.flow.source;
            if !held_up.contains(&issuer) && !self.take(task, asked).await? {
                held_up.insert(issuer);
            }
        }
        self.search.has_new_tasks = false;
        Ok(())
    }

    /// Even a node that loses its disk must not call these expired from now on. Returns those that have not left before.
    async fn put_on_record(&mut self, mut found: Vec<Delivery>) -> Result<Vec<Delivery>, Error> {
        if !found.is_empty() {
            self.exchange_news().await?;
        }
        let mut recorder = self.recorder.lock().await;
        self.repeats.extend(found.extract_if(.., |message| recorder.has_had(message.id)));
        recorder.save_in_hand(&found).map_err(Error::Local)?;
        Ok(found)
    }

    /// Returns false if some of the message must wait for room.
    async fn take(&mut self, mut message: Delivery, asked: Instant) -> Result<bool, Error> {
        message.age += self.gateway.now() - asked;
        // The node will show it as skipped.
        if message.age >= message.lifetime {
            return Ok(true);
        }
        match self.spool(&message).await {
            // It has ended, or was damaged at the node, since it was shown.
            Err(Error::Refused(Refusal::UnknownMessage)) => Ok(true),
            outcome => outcome,
        }
    }

    async fn spool(&mut self, message: &Delivery) -> Result<bool, Error> {
        if let Some(is_taken) = self.spool_bundle(message).await? {
            return Ok(is_taken);
        }
        let (gateway, class) = (self.gateway, message.id.flow.class);
        let step = gateway.with(|agent| agent.export_step_bytes(class, message.len)).max(1);
        let first = gateway.with(|agent| agent.wants_from(message)).unwrap_or(0);
        for offset in (first..message.len.max(1)).step_by(step as usize) {
            let len = step.min(message.len - offset);
            if gateway.with(|agent| agent.resume_export(message, offset, len)) {
                continue;
            } else if !gateway.with(|agent| agent.has_room_for_exports(class)) || !self.may_fit(message, len) {
                return Ok(false);
            }
            let part = self.body(message, offset, len).await?;
            if gateway.with(|agent| agent.export(message, offset, part)).is_err() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// `None` if it is not a bundle from another gateway. Any program on that gateway's node can send too.
    async fn spool_bundle(&mut self, message: &Delivery) -> Result<Option<bool>, Error> {
        if !self.gateway.with(|agent| agent.may_be_a_bundle(message.id))
            || self.body(message, 0, message.len.min(1)).await? != [FIRST_BYTE]
        {
            return Ok(None);
        }
        if !self.may_fit(message, message.len) {
            return Ok(Some(false));
        }
        let bytes = self.body(message, 0, message.len).await?;
        Ok(self.gateway.with(|agent| agent.receive_from_gateway(message, &bytes)))
    }

    fn may_fit(&mut self, message: &Delivery, bytes: u64) -> bool {
        if message.body.is_some() {
            return true;
        }
        let may_fit = self.gateway.with(|agent| agent.has_room_to_export(bytes));
        if may_fit {
            self.spooling.clear()
        } else {
            self.spooling.fail(format!("{} needs {bytes} bytes; raise `spool_bytes`, or free the disk", message.id))
        }
        may_fit
    }

    async fn body(&self, message: &Delivery, offset: u64, len: u64) -> Result<Vec<u8>, Error> {
        if let Some(part) = message.body.as_ref().and_then(|body| body.get(offset as usize..(offset + len) as usize)) {
            return Ok(part.to_vec());
        }
        let mut part = Vec::new();
        let got =
            self.client.download_part(message.id, json::BodyQuery { offset, max_bytes: Some(len) }, &mut part).await?;
        if got == len { Ok(part) } else { Err(Error::BadReply(format!("it has {got} of {len} bytes"))) }
    }
}
