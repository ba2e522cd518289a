//! The gateway as its node's application: it submits messages, and reads the inbox and the reports.

mod ahead;

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::time::{Duration, SystemTime};

use embermesh_bundle::{Class, Instant};
use embermesh_client::{Client, Error, Lookout, Recorder, json};
use embermesh_daemon::Fault;
use embermesh_node::api::{Claim, Delivery, Entry, Page, Read, Reader, Reply, Request, TaskResult};
use embermesh_node::status::State;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use crate::Gateway;
use crate::agent::{Agent, Batch, Log};
use crate::bp::FIRST_BYTE;

const RETRY: Duration = Duration::from_secs(1);
const LONG_POLL: Duration = Duration::from_secs(30);
/// A task can live this much longer for a node that is slow to read it.
const ACCEPTED_WITHIN: Duration = Duration::from_secs(2);
const PAGE_ENTRIES: usize = 256;

struct Application<'a> {
    gateway: &'a Gateway,
    client: &'a Client,
    /// Held while a batch is with the node, so that a report never comes before its message is known.
    submitting: Mutex<()>,
    /// What has been spooled, from which a node that loses its disk settles its doubts. It is never held across a wait.
    recorder: &'a Mutex<Recorder>,
    lookouts: Mutex<ahead::Lookouts>,
    spooling: RefCell<Fault>,
    clocks_heard: Cell<Option<Instant>>,
    /// No lost or newer spool can have taken what the node serves. `None` until the first page.
    knows_its_past: Cell<Option<bool>>,
}

pub async fn serve(gateway: &Gateway, client: &Client, recorder: &Mutex<Recorder>) -> Infallible {
    let client = &client.reading_as(owner());
    let application = Application {
        gateway,
        client,
        submitting: Mutex::default(),
        recorder,
        lookouts: Mutex::default(),
        spooling: Fault::new("spooling the node's messages").into(),
        clocks_heard: Cell::default(),
        knows_its_past: Cell::default(),
    };
    tokio::select! {
        never = repeat("submitting to the node", || application.submit()) => never,
        never = repeat("reading the node's inbox", || application.read_inbox()) => never,
        never = repeat("reading the node's reports", || application.read_reports()) => never,
        never = repeat("telling issuers of abandoned tasks", || application.tell_issuers()) => never,
    }
}

/// Call it before each commit. A position that was stored ahead of the record would leave that a gap after a crash.
pub fn save_record(agent: &Agent, recorder: &Mutex<Recorder>) {
    // The next read tries again, and reports a failure.
    if let (Some(position), Ok(mut recorder)) = (agent.position(Log::Inbox), recorder.try_lock()) {
        _ = recorder.save(position);
    }
}

fn owner() -> Reader {
    Reader { name: "gateway".into(), claim: Claim::Own }
}

/// Tries until the node answers, which it may not while it starts.
pub async fn persist<T, F: Future<Output = Result<T, Error>>>(fault: &mut Fault, attempt: impl Fn() -> F) -> T {
    loop {
        if let Some(value) = fault.note(attempt().await) {
            return value;
        }
        sleep(RETRY).await;
    }
}

async fn repeat<F: Future<Output = Result<(), Error>>>(what: &str, step: impl Fn() -> F) -> Infallible {
    let mut fault = Fault::new(what);
    loop {
        persist(&mut fault, &step).await;
    }
}

impl Application<'_> {
    async fn submit(&self) -> Result<(), Error> {
        let next = |agent: &mut Agent| Some(agent.next_for_mesh()).filter(|batch| !batch.is_empty());
        let mut batch = self.book(self.gateway.when(next).await).await?;
        let _submitting = self.submitting.lock().await;
        let deadline = SystemTime::now() + ACCEPTED_WITHIN;
        let has_tasks = self.gateway.with(|agent| agent.age_tasks(&mut batch));
        let (tickets, batch): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        if tickets.is_empty() {
            return Ok(());
        }
        let reply = if has_tasks {
            self.client.submit_batch_before(Some(deadline), batch).await.map(Reply::Submitted)
        } else {
            self.client.call(Request::Submit(batch)).await
        };
        let results = match reply {
            Ok(Reply::Submitted(results)) if results.len() == tickets.len() => {
                results.into_iter().map(|result| result.map(|accepted| accepted.id)).collect()
            }
            Ok(Reply::Refused(refusal)) | Err(Error::Refused(refusal)) => vec![Err(refusal); tickets.len()],
            other => {
                self.gateway.with(|agent| agent.unanswered(tickets));
                return Err(other.err().unwrap_or(Error::BadReply("it does not answer the batch".into())));
            }
        };
        self.gateway.with(|agent| agent.submitted(tickets.into_iter().zip(results)));
        Ok(())
    }

    /// A booking is on disk before it is used, so a retry is the same message whichever disk has failed since.
    async fn book(&self, batch: Batch) -> Result<Batch, Error> {
        let unbooked = batch.iter().filter(|(_, submission)| submission.envelope.booking.is_none());
        let intents: Vec<_> = unbooked.map(|(_, submission)| submission.intent()).collect();
        let count = intents.len();
        let answers = match self.client.book(intents).await {
            Ok(answers) if answers.len() == count => answers,
            other => {
                self.gateway.with(|agent| agent.unanswered(batch.iter().map(|&(ticket, _)| ticket)));
                return Err(other.err().unwrap_or(Error::BadReply("it does not answer the batch".into())));
            }
        };
        let (batch, commits) = self.gateway.with(|agent| (agent.booked(batch, answers), agent.commits_needed()));
        self.gateway.committed(commits).await;
        Ok(batch)
    }

    async fn read_inbox(&self) -> Result<(), Error> {
        let mut read = self.next_read(Log::Inbox).await;
        if self.knows_its_past.get().is_none() {
            // The agent waits for what the first page says of the spool, and for the posts.
            read.wait = Duration::ZERO;
        }
        let asked = self.gateway.now();
        let page = self.read_and_record(read).await?;
        let served = self.served_after(asked, &page).await?;
        let begun = self.gateway.now();
        self.exchange_news().await?;
        self.trace_unconfirmed(page.continuity.uptime).await?;
        self.disclaim_skipped(&page).await?;
        for (index, (entry, next)) in page.items.into_iter().enumerate() {
            if let Entry::Message(message) = entry
                && !self.recorder.lock().await.has_had(message.id)
                && !self.take(&self.aged(message, served)).await?
            {
                // Reading again acknowledges what is spooled, and learns of anything that expires meanwhile.
                if index == 0 {
                    self.export_ahead().await?;
                    sleep(RETRY).await;
                }
                return Ok(());
            }
            self.gateway.with(|agent| agent.set_position(Log::Inbox, next));
            // Some of the rest may have ended meanwhile.
            if self.gateway.now() - begun >= RETRY {
                return Ok(());
            }
        }
        self.gateway.with(|agent| agent.set_position(Log::Inbox, page.next));
        // What was acknowledged before its turn is not served again, so only this shows that its turn is over.
        let mut lookouts = self.lookouts.lock().await;
        let mut used = lookouts.iter().filter(|lookout| **lookout != Lookout::default()).peekable();
        if used.peek().is_some() && used.all(|lookout| lookout.is_passed_by(page.next)) {
            *lookouts = Default::default();
            self.gateway.with(Agent::handle_empty_inbox);
        }
        Ok(())
    }

    async fn read_and_record(&self, read: Read) -> Result<Page<Entry>, Error> {
        if let Some(from) = read.from {
            self.recorder.lock().await.save(from).map_err(Error::Local)?;
        }
        let page = self.client.inbox(read).await?;
        self.gateway.with(|agent| agent.handle_continuity(page.continuity.follows_on));
        let wanted = self.recorder.lock().await.handle_page(read.from, &page);
        if let Some(record) = wanted {
            self.gateway.with(Agent::handle_nodes_lost_disk);
            self.client.present_record(&record).await?;
        }
        Ok(page)
    }

    /// The earliest that the node can have made the page, which may have lain unread through a pause.
    async fn served_after(&self, asked: Instant, page: &Page<Entry>) -> Result<Instant, Error> {
        let answered = self.gateway.now();
        if page.items.is_empty() || answered - asked < RETRY {
            return Ok(asked);
        }
        // A node that has restarted since can say nothing.
        let uptime = Duration::from_secs_f64(self.client.status().await?.uptime_s);
        let unread = uptime.checked_sub(page.continuity.uptime).filter(|&unread| unread < answered - asked);
        Ok(unread.map_or(asked, |unread| asked + (answered - asked - unread)))
    }

    fn aged(&self, message: Delivery, served: Instant) -> Delivery {
        Delivery { age: message.age + (self.gateway.now() - served), ..message }
    }

    /// What has ended while it waited for room was served, so the node would leave it in doubt.
    async fn disclaim_skipped(&self, page: &Page<Entry>) -> Result<(), Error> {
        let knows_its_past = self.knows_its_past.get().unwrap_or(page.continuity.follows_on) || page.items.is_empty();
        self.knows_its_past.set(Some(knows_its_past));
        let recorder = self.recorder.lock().await;
        let untaken = page.items.iter().filter_map(|(entry, _)| match *entry {
            Entry::Skipped(id) if !recorder.has_had(id) && !self.gateway.with(|agent| agent.has_taken(id)) => Some(id),
            _ => None,
        });
        let untaken: Vec<_> = untaken.collect();
        drop(recorder);
        if knows_its_past && !untaken.is_empty() {
            // A refusal leaves them in doubt, and reading on is what frees a full node.
            self.client.call(Request::Disclaim(owner(), untaken)).await?;
        }
        Ok(())
    }

    /// Asks whether the node ever accepted the tasks that it is not known to have. It had run for `uptime` when it last
    /// said whether it has lost a disk.
    async fn trace_unconfirmed(&self, uptime: Duration) -> Result<(), Error> {
        for message in self.gateway.with(|agent| agent.unconfirmed_tasks()) {
            let is_known = self.client.trace(message).await?.state != State::Unknown;
            let status = self.client.status().await?;
            if is_known || (status.reports_unread == 0 && status.uptime_s >= uptime.as_secs_f64()) {
                self.gateway.with(|agent| agent.handle_trace(message, is_known));
            }
        }
        Ok(())
    }

    /// Learns the neighbours' clocks, and tells the posts of lost exports. The neighbour that has just brought a
    /// message is most likely still there.
    async fn exchange_news(&self) -> Result<(), Error> {
        if self.clocks_heard.get().is_none_or(|at| self.gateway.now() - at > RETRY) {
            let status = self.client.status().await?;
            self.gateway.hear_clocks(&status);
            let posts = match self.client.call(Request::Posts).await? {
                Reply::Posts(posts) => posts.all,
                _ => Vec::new(),
            };
            self.gateway.with(|agent| agent.hear_posts(posts));
            if status.inbox_unread == 0 {
                self.gateway.with(Agent::handle_empty_inbox);
            }
            if let expired @ 1.. = self.gateway.with(|agent| agent.expired_exports()) {
                self.client.set_health(&[("exports_expired".into(), expired as f32)].into()).await?;
            }
            self.clocks_heard.set(status.neighbours.first().map(|_| self.gateway.now()));
        }
        Ok(())
    }

    /// `delivered` is final, but a task's result may follow it.
    async fn tell_issuers(&self) -> Result<(), Error> {
        let next = |agent: &mut Agent| Some(agent.abandoned_tasks()).filter(|tasks| !tasks.is_empty());
        let (tasks, mut outcome) = (self.gateway.when(next).await, Ok(()));
        // A crash must not bring back a task that has been called lost.
        self.gateway.committed(self.gateway.with(|agent| agent.commits_needed())).await;
        for task in tasks {
            let text = "a gateway gave it up, and had not passed it on".into();
            match self.client.finish(task, TaskResult { succeeded: false, text }).await {
                Err(Error::Refused(refusal)) if !refusal.is_temporary() => {
                    tracing::warn!("the issuer of {task} cannot be told that it was given up: {refusal}");
                }
                // That may concern only this issuer.
                Err(later @ Error::Refused(_)) => {
                    outcome = Err(later);
                    continue;
                }
                told => told?,
            }
            self.gateway.with(|agent| agent.handle_issuer_told(task));
        }
        outcome
    }

    async fn read_reports(&self) -> Result<(), Error> {
        let page = self.client.reports(self.next_read(Log::Reports).await).await?;
        let _submitting = self.submitting.lock().await;
        self.gateway.with(|agent| {
            page.items.iter().for_each(|(report, _)| agent.handle_report(report));
            agent.set_position(Log::Reports, page.next);
        });
        Ok(())
    }

    /// Presenting a position acknowledges all before it, so that must be on disk first.
    async fn next_read(&self, log: Log) -> Read {
        let (from, commits) = self.gateway.with(|agent| (agent.position(log), agent.commits_needed()));
        self.gateway.committed(commits).await;
        Read { from, max_entries: PAGE_ENTRIES, wait: LONG_POLL }
    }

    /// Returns whether to go on with the page. If the spool has no room yet, the message stays in the mesh's custody.
    async fn take(&self, message: &Delivery) -> Result<bool, Error> {
        // The node will show it as skipped.
        if message.id.flow.class == Class::Task && message.age >= message.lifetime {
            return Ok(false);
        }
        if let Some(is_taken) = self.take_bundle(message).await? {
            return Ok(is_taken);
        }
        let flow = message.id.flow;
        let step = self.gateway.with(|agent| agent.export_step_bytes(flow.class, message.len)).max(1);
        if !self.may_fit(message, step) {
            return Ok(false);
        }
        if message.len > step && self.gateway.with(|agent| agent.has_taken(message.id)) {
            return Ok(true);
        }
        let mut has_waited = false;
        for offset in (0..message.len.max(1)).step_by(step as usize) {
            // Starting again would resend the fragments that have left, so a begun message waits here for room.
            let room = || self.gateway.when(|agent| agent.has_room_for_exports(flow.class).then_some(()));
            while offset > 0 && timeout(RETRY, room()).await.is_err() {
                has_waited = true;
                self.export_ahead().await?;
            }
            let part = self.body(message, offset, step.min(message.len - offset)).await?;
            if self.gateway.with(|agent| agent.export(message, offset, part)).is_err() {
                return Ok(false);
            }
        }
        if has_waited {
            self.gateway.with(|agent| agent.handle_taken_ahead(message.id));
            self.acknowledge(vec![message.clone()]).await?;
        }
        Ok(!has_waited)
    }

    /// `None` if it is not a bundle from another gateway. Any program on that gateway's node can send too.
    async fn take_bundle(&self, message: &Delivery) -> Result<Option<bool>, Error> {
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

    fn may_fit(&self, message: &Delivery, bytes: u64) -> bool {
        // A small one may have been spooled already.
        let may_fit = message.body.is_some() || self.gateway.with(|agent| agent.has_room_to_export(bytes));
        let (id, mut fault) = (message.id, self.spooling.borrow_mut());
        if may_fit {
            fault.clear()
        } else {
            fault.fail(format!("{id} needs {bytes} bytes; raise `spool_bytes`, or free the disk"))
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
