//! The gateway as its node's application: it submits messages, and reads the inbox and the reports.

mod finding;
mod inbox;
mod time;

use std::convert::Infallible;
use std::io::Cursor;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use embermesh_api::{Accepted, Claim, Outcome, Read, Reader, Report, Submission, TaskResult};
use embermesh_client::{Client, Error, Recorder};
use embermesh_daemon::Fault;
use tokio::sync::Mutex;
use tokio::time::sleep;

use self::inbox::Inbox;
pub use self::time::learn_the_time;
use crate::Gateway;
use crate::agent::{Agent, BATCH_BYTES, Batch, Log};

const RETRY: Duration = Duration::from_secs(1);
const LONG_POLL: Duration = Duration::from_secs(30);
/// A message can live this much longer for a node that is slow to read it.
const ACCEPTED_WITHIN: Duration = Duration::from_secs(2);
const PAGE_ENTRIES: usize = 256;

struct Application<'a> {
    gateway: &'a Gateway,
    client: &'a Client,
    /// Held while a batch is with the node, so that a report never comes before its message is known.
    submitting: Mutex<()>,
}

pub async fn serve(gateway: &Gateway, client: &Client, recorder: &Mutex<Recorder>) -> Infallible {
    let client = &client.reading_as(owner());
    let application = Application { gateway, client, submitting: Mutex::default() };
    let inbox = Mutex::new(Inbox::new(gateway, client, recorder));
    tokio::select! {
        never = repeat("submitting to the node", || application.submit()) => never,
        never = repeat("reading the node's inbox", || async { inbox.lock().await.go_round().await }) => never,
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
        self.gateway.with(|agent| agent.age_batch(&mut batch));
        let (tickets, mut batch): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
        if tickets.is_empty() {
            return Ok(());
        }
        let reply = match batch.pop_if(|message| message.body.len() >= BATCH_BYTES && tickets.len() == 1) {
            Some(file) => self.upload(file, deadline).await.map(|accepted| vec![Ok(accepted)]),
            None => self.client.submit_batch_before(Some(deadline), batch).await,
        };
        let results = match reply {
            Ok(results) if results.len() == tickets.len() => results,
            Err(Error::Refused(refusal)) => vec![Err(refusal); tickets.len()],
            other => {
                self.gateway.with(|agent| agent.unanswered(tickets));
                return Err(other.err().unwrap_or(Error::BadReply("it does not answer the batch".into())));
            }
        };
        // A spool that is an old copy has missed the reports that a later one read, and the node does not give them again.
        let ends = results.iter().flatten().filter_map(|Accepted { id, outcome, .. }| {
            outcome
                .clone()
                .filter(|it| matches!(it, Outcome::Delivered | Outcome::Expired))
                .map(|it| Report::new(*id, it))
        });
        let ends: Vec<_> = ends.collect();
        self.gateway.with(|agent| {
            agent.submitted(tickets.into_iter().zip(results.into_iter().map(|result| result.map(|it| it.id))));
            ends.iter().for_each(|report| _ = agent.handle_report(report));
        });
        Ok(())
    }

    async fn upload(&self, Submission { envelope, body }: Submission, deadline: SystemTime) -> Result<Accepted, Error> {
        let body: Arc<[u8]> = body.into();
        let upload = |deadline| {
            self.client.upload_before(deadline, envelope.clone(), body.len() as u64, Cursor::new(body.clone()))
        };
        match upload(Some(deadline)).await {
            // A node of 0.5.0 takes no deadline.
            Err(Error::Rejected(problem)) if problem.cause == "bad_request" => upload(None).await,
            answer => answer,
        }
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

    /// `delivered` is final, but a task's result may follow it.
    async fn tell_issuers(&self) -> Result<(), Error> {
        let next = |agent: &mut Agent| Some(agent.abandoned_tasks()).filter(|tasks| !tasks.is_empty());
        let (tasks, mut outcome) = (self.gateway.when(next).await, Ok(()));
        for task in tasks {
            let text = "a gateway gave it up, and had not passed it on".into();
            match self.client.finish_served(task, TaskResult { succeeded: false, text }).await {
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
        let page = self.client.reports(next_read(self.gateway, Log::Reports).await).await?;
        let submitting = self.submitting.lock().await;
        let has_all = self.gateway.with(|agent| {
            let mut items = page.items.iter();
            items.all(|(report, next)| {
                agent.handle_report(report).then(|| agent.set_position(Log::Reports, *next)).is_some()
            })
        });
        drop(submitting);
        if has_all {
            self.gateway.with(|agent| agent.set_position(Log::Reports, page.next));
        } else {
            // The node keeps the rest until the spool has room for their status reports.
            sleep(RETRY).await;
        }
        Ok(())
    }
}

/// Presenting a position acknowledges all before it, so that must be on disk first.
async fn next_read(gateway: &Gateway, log: Log) -> Read {
    let (from, commits) = gateway.with(|agent| (agent.position(log), agent.commits_needed()));
    gateway.committed(commits).await;
    Read { from, max_entries: PAGE_ENTRIES, wait: LONG_POLL }
}
