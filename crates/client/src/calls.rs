//! One method for each call that takes and returns JSON.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use embermesh_api::status::{Status, Trace};
use embermesh_api::{
    Delivery, Elapsed, Entry, Gauges, Page, Posts, Read, Reader, Record, Reply, Report, Request, Sighting, TaskResult,
    Timer, View, Visit, Watch,
};
use embermesh_bundle::{Class, MessageId, NodeId, Wire};
use embermesh_trust::DecreeFile;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::sending::awaiting_keys;
use crate::stopwatch::Stopwatch;
use crate::transport::Transport;
use crate::{Address, Error, json};

/// Clones share their connections. Calls may overlap, and each takes a connection of its own.
#[derive(Clone)]
pub struct Client(pub(crate) Arc<Transport>, Reader);

impl Client {
    /// Does not connect until the first call, and connects again after the node restarts.
    pub fn new(address: Address) -> Self {
        Self(Arc::new(Transport::new(address)), Reader::default())
    }

    /// A clone that gives this name when it reads the inbox or the reports.
    #[must_use]
    pub fn reading_as(&self, reader: Reader) -> Self {
        Self(Arc::clone(&self.0), reader)
    }

    pub fn unix(socket: impl Into<PathBuf>) -> Self {
        Self::new(Address::Unix(socket.into()))
    }

    /// Acknowledges everything before `read.from`, and returns what follows.
    pub async fn inbox(&self, mut read: Read) -> Result<Page<Entry>, Error> {
        loop {
            let (since_asking, query) = (Stopwatch::start(), json::ReadQuery::from((self.1.clone(), read)));
            let page: json::Inbox = self.0.get("/v1/inbox", &query).await?;
            // The page may have lain in the socket for the rest of that time, if this program was paused.
            let waited = page.waited_s.map_or(Duration::ZERO, |waited| waited.0.min(read.wait));
            let may_be_over = |json::Entry { item, .. }: &json::Entry| {
                let spans = item.age_s.zip(item.lifetime_s).filter(|_| item.id.flow.class == Class::Task);
                spans.is_some_and(|(age, lifetime)| age.0 + since_asking.elapsed().saturating_sub(waited) >= lifetime.0)
            };
            if !page.entries.iter().any(may_be_over) {
                return Ok(page.into());
            }
            read.wait = Duration::ZERO;
        }
    }

    /// Acknowledges everything before `read.from`, and returns what follows.
    pub async fn reports(&self, read: Read) -> Result<Page<Report>, Error> {
        Ok(self.0.get::<json::Reports>("/v1/reports", &json::ReadQuery::from((self.1.clone(), read))).await?.into())
    }

    /// Returns what follows `watch.from`, and what is in doubt. It acknowledges nothing.
    pub async fn watch_inbox(&self, watch: Watch) -> Result<View<Sighting>, Error> {
        let query = json::WatchQuery::from(watch);
        Ok(self.0.get::<json::View<json::SeenEntry>>("/v1/inbox/watch", &query).await?.into())
    }

    /// The same, for alerts and tasks alone.
    pub async fn watch_urgent(&self, watch: Watch) -> Result<View<Sighting>, Error> {
        let query = json::WatchQuery::from(watch);
        Ok(self.0.get::<json::View<json::SeenEntry>>("/v1/inbox/watch/urgent", &query).await?.into())
    }

    /// Returns what follows `watch.from`. It acknowledges nothing.
    pub async fn watch_reports(&self, watch: Watch) -> Result<View<Report>, Error> {
        let query = json::WatchQuery::from(watch);
        Ok(self.0.get::<json::View<json::SeenReport>>("/v1/reports/watch", &query).await?.into())
    }

    /// The reader of this name owns neither log any more, so the next to read does.
    pub async fn resign(&self, reader: String) -> Result<(), Error> {
        self.0.ask(hyper::Method::DELETE, "/v1/owner", &json::ResignQuery { reader }).await.map(|json::Done {}| ())
    }

    /// Ends a message's lifetime now. Whether it had already been delivered comes as a report.
    pub async fn cancel(&self, id: MessageId) -> Result<(), Error> {
        self.post_for_done(&format!("/v1/messages/{id}/cancel"), &json::Done {}).await
    }

    /// Tells a task's issuer how it went.
    pub async fn finish(&self, task: MessageId, result: TaskResult) -> Result<(), Error> {
        self.post_result(&format!("/v1/messages/{task}/result"), result).await
    }

    /// The same, if your own record shows that you were served the task. A node that has lost its disk then takes your word.
    pub async fn finish_served(&self, task: MessageId, result: TaskResult) -> Result<(), Error> {
        self.post_result(&format!("/v1/messages/{task}/result?served=true"), result).await
    }

    async fn post_result(&self, path: &str, result: TaskResult) -> Result<(), Error> {
        let result = json::TaskResult::from(result);
        awaiting_keys(|| self.post_for_done(path, &result)).await
    }

    /// Sends a carrier its flight plan, in place of any earlier one.
    pub async fn plan(&self, carrier: NodeId, visits: Vec<Visit>) -> Result<(), Error> {
        let visits = visits.into_iter().map(Into::into).collect();
        self.post_for_done("/v1/plans", &json::Plan { carrier, visits }).await
    }

    /// The tasks that the owner has been served, and that may run before the entries ahead of them.
    pub async fn tasks_in_turn(&self, max_entries: usize) -> Result<Vec<Delivery>, Error> {
        let query = json::TaskQuery { max: Some(max_entries) };
        Ok(self.0.get::<json::Tasks>("/v1/inbox/tasks", &query).await?.into())
    }

    pub async fn in_doubt(&self, max_entries: usize) -> Result<Vec<MessageId>, Error> {
        let query = json::DoubtQuery { max: Some(max_entries) };
        Ok(self.0.get::<json::Doubts>("/v1/doubts", &query).await?.ids)
    }

    /// Those that the application `had` count as delivered, and those that it `lacks` join the inbox.
    pub async fn settle_doubt(&self, had: Vec<MessageId>, lacks: Vec<MessageId>) -> Result<(), Error> {
        self.post_for_done("/v1/doubts", &json::Settlement { had, lacks }).await
    }

    /// Has the node settle its doubts from `record`, until it stops. A [`Recorder`](crate::Recorder) does this unasked.
    pub async fn present_record(&self, record: &Record) -> Result<(), Error> {
        self.post_for_done("/v1/record", &json::Record::from(record)).await
    }

    /// Returns once the node has synced the decree. It then spreads through the mesh.
    pub async fn publish(&self, DecreeFile { decree, list }: &DecreeFile) -> Result<json::Published, Error> {
        let list_base64 = list.iter().map(|page| json::Base64(page.to_bytes())).collect();
        self.0
            .post("/v1/decrees", &json::Publication { decree_base64: json::Base64(decree.to_bytes()), list_base64 })
            .await
    }

    pub async fn trace(&self, id: MessageId) -> Result<Trace, Error> {
        self.0.get(&format!("/v1/messages/{id}"), &()).await
    }

    /// A timer that starts now, and goes on while the node is off.
    pub async fn set_timer(&self) -> Result<Timer, Error> {
        Ok(self.0.get::<json::Timer>("/v1/timer", &()).await?.timer)
    }

    pub async fn read_timer(&self, timer: Timer) -> Result<Elapsed, Error> {
        Ok(self.0.post::<json::Elapsed>("/v1/timer/elapsed", &json::Timer { timer }).await?.into())
    }

    /// Replaces what the application adds to this node's health, until the node stops.
    pub async fn set_health(&self, gauges: &Gauges) -> Result<(), Error> {
        self.0.send(hyper::Method::PUT, "/v1/health", gauges).await.map(|json::Done {}| ())
    }

    /// Says whether this sensor is to relay and mirror only where no other will do, until the node stops.
    pub async fn save_power(&self, save: bool) -> Result<(), Error> {
        self.0.send(hyper::Method::PUT, "/v1/power", &json::Power { save }).await.map(|json::Done {}| ())
    }

    /// Wakes this sensor, and keeps it awake for `span` in place of any earlier such call.
    pub async fn stay_awake(&self, span: std::time::Duration) -> Result<(), Error> {
        let awake = json::Awake { for_s: json::Seconds(span) };
        self.0.send(hyper::Method::PUT, "/v1/power/awake", &awake).await.map(|json::Done {}| ())
    }

    /// Asks a neighbour on a modem for a frame, whose signal the status then shows.
    pub async fn probe(&self, node: NodeId) -> Result<(), Error> {
        self.0.send(hyper::Method::POST, "/v1/probe", &json::Probe { node }).await.map(|json::Done {}| ())
    }

    pub async fn posts(&self) -> Result<Posts, Error> {
        self.0.get("/v1/posts", &()).await
    }

    pub async fn status(&self) -> Result<Status, Error> {
        self.0.get("/v1/status", &()).await
    }

    /// Calls a route that a service has added to the node. `method` is such as `"GET"`.
    pub async fn json<T: DeserializeOwned>(
        &self,
        method: &str,
        path: &str,
        body: Option<&impl Serialize>,
    ) -> Result<T, Error> {
        let method = method.parse().map_err(Error::bad_request)?;
        match body {
            Some(body) => self.0.send(method, path, body).await,
            None => self.0.ask(method, path, &()).await,
        }
    }

    /// Gets what such a route serves that is not JSON.
    pub async fn bytes(&self, path: &str) -> Result<Vec<u8>, Error> {
        let request =
            self.0.request(hyper::Method::GET, path, &())?.body(Default::default()).map_err(Error::bad_request)?;
        self.0.exchange(request, async |body| Ok(http_body_util::BodyExt::collect(body).await?.to_bytes().into())).await
    }

    /// The same, for a reply of any length. It gives `take` each part as that comes.
    pub async fn stream(&self, path: &str, take: impl Fn(&[u8]) -> std::io::Result<()>) -> Result<(), Error> {
        let request =
            self.0.request(hyper::Method::GET, path, &())?.body(Default::default()).map_err(Error::bad_request)?;
        let read = async |body: hyper::body::Incoming| {
            let mut parts = http_body_util::BodyExt::into_data_stream(body);
            while let Some(part) = futures_util::TryStreamExt::try_next(&mut parts).await? {
                take(&part).map_err(Error::Local)?;
            }
            Ok(())
        };
        self.0.exchange(request, read).await
    }

    /// Makes a request as if to the node's state machine, for applications that also run in the simulator.
    ///
    /// An upload is one HTTP request, so its steps are not available here: use [`Client::upload`], or submit the
    /// large message alone.
    pub async fn call(&self, request: Request) -> Result<Reply, Error> {
        match self.dispatch(request).await {
            Err(Error::Refused(refusal)) => Ok(Reply::Refused(refusal)),
            other => other,
        }
    }

    async fn dispatch(&self, request: Request) -> Result<Reply, Error> {
        match request {
            Request::Book(intents) => self.book(intents).await.map(Reply::Booked),
            Request::Submit(mut batch) if batch.len() == 1 => match self.submit(batch.remove(0)).await {
                Err(Error::Refused(refusal)) => Ok(Reply::Submitted(vec![Err(refusal)])),
                other => other.map(|accepted| Reply::Submitted(vec![Ok(accepted)])),
            },
            Request::Submit(batch) => self.submit_batch(batch).await.map(Reply::Submitted),
            Request::BookGroup { group, len, body } => {
                Ok(Reply::Booked(self.book_group(group, len, body).await?.into_iter().map(Ok).collect()))
            }
            Request::SubmitGroup { group, body } => {
                Ok(Reply::Submitted(self.submit_group(group, body).await?.into_values().map(Ok).collect()))
            }
            Request::ReadInbox(read) => self.inbox(read).await.map(Reply::Inbox),
            Request::ReadBody { id, offset, max_bytes } => {
                let mut bytes = Vec::new();
                let part = json::BodyQuery { offset, max_bytes: Some(max_bytes as u64) };
                self.download_part(id, part, &mut bytes).await?;
                Ok(Reply::Body(bytes))
            }
            Request::ReadReports(read) => self.reports(read).await.map(Reply::Reports),
            Request::ReadInboxAs(reader, read) => self.reading_as(reader).inbox(read).await.map(Reply::Inbox),
            Request::ReadReportsAs(reader, read) => self.reading_as(reader).reports(read).await.map(Reply::Reports),
            Request::AcknowledgeAhead(reader, ids) => {
                let acknowledgement = json::Acknowledgement { reader: reader.name, ids };
                self.post_for_done("/v1/inbox/acknowledge?skipped=false", &acknowledgement).await.map(|()| Reply::Done)
            }
            Request::AcknowledgeAsShown(reader, ids) => {
                let acknowledgement = json::Acknowledgement { reader: reader.name, ids };
                self.post_for_done("/v1/inbox/acknowledge", &acknowledgement).await.map(|()| Reply::Done)
            }
            Request::AcknowledgeSkipped(reader, ids) => {
                let acknowledgement = json::Acknowledgement { reader: reader.name, ids };
                self.post_for_done("/v1/inbox/acknowledge?skipped=true", &acknowledgement).await.map(|()| Reply::Done)
            }
            Request::Disclaim(reader, ids) => {
                let disclaimer = json::Acknowledgement { reader: reader.name, ids };
                self.post_for_done("/v1/inbox/disclaim", &disclaimer).await.map(|()| Reply::Done)
            }
            Request::ListTasksInTurn { max_entries } => self.tasks_in_turn(max_entries).await.map(Reply::Tasks),
            Request::WatchInbox(watch) => self.watch_inbox(watch).await.map(Reply::InboxView),
            Request::WatchUrgent(watch) => self.watch_urgent(watch).await.map(Reply::InboxView),
            Request::WatchReports(watch) => self.watch_reports(watch).await.map(Reply::ReportsView),
            Request::Resign(reader) => self.resign(reader).await.map(|()| Reply::Done),
            Request::Cancel(id) => self.cancel(id).await.map(|()| Reply::Done),
            Request::FinishServed { task, result } => self.finish_served(task, result).await.map(|()| Reply::Done),
            Request::Finish { task, result } => self.finish(task, result).await.map(|()| Reply::Done),
            Request::ListInDoubt { max_entries } => self.in_doubt(max_entries).await.map(Reply::InDoubt),
            Request::SettleDoubt { had, lacks } => self.settle_doubt(had, lacks).await.map(|()| Reply::Done),
            Request::PresentRecord(record) => self.present_record(&record).await.map(|()| Reply::Done),
            Request::Publish(decree) => {
                self.publish(&DecreeFile { decree: *decree, list: Vec::new() }).await.map(|_| Reply::Done)
            }
            Request::Plan { carrier, visits } => self.plan(carrier, visits).await.map(|()| Reply::Done),
            Request::Trace(id) => self.trace(id).await.map(Reply::Trace),
            Request::SavePower(save) => self.save_power(save).await.map(|()| Reply::Done),
            Request::StayAwake(span) => self.stay_awake(span).await.map(|()| Reply::Done),
            Request::Probe(node) => self.probe(node).await.map(|()| Reply::Done),
            Request::SetGauges(gauges) => self.set_health(&gauges).await.map(|()| Reply::Done),
            Request::Posts => self.posts().await.map(Reply::Posts),
            Request::Status => self.status().await.map(|status| Reply::Status(Box::new(status))),
            _ => Err(Error::bad_request("it has no HTTP call of its own")),
        }
    }

    async fn post_for_done(&self, path: &str, json: &impl Serialize) -> Result<(), Error> {
        self.0.post(path, json).await.map(|json::Done {}| ())
    }
}
