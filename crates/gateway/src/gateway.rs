//! Runs the agent: gives it the time, commits its spool, and lets the sessions and the node's client share it.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};
use embermesh_client::{Client, Recorder};
use embermesh_daemon::{Clock, Fault};
use embermesh_store::{Failed, FolderDisk, LogStore, Site, Store};
use tokio::net::TcpListener;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::agent::Agent;
use crate::{Settings, connections, node};

const RECORD_NAME: &str = "inbox.record";
const TICK: Duration = Duration::from_millis(250);
const REOPEN_EVERY: Duration = Duration::from_secs(2);
/// How long sessions get to say goodbye.
const GRACE: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot listen on {address}")]
    Listen { address: SocketAddr, source: io::Error },
    #[error("cannot open the spool {folder}: {why}")]
    Spool { folder: String, why: String },
    #[error("the settings do not suit node {node}: {why}")]
    Settings { node: NodeId, why: String },
    #[error("{0}")]
    Disk(String),
    /// Nothing that was acknowledged is lost. Open the gateway again.
    #[error(transparent)]
    Commit(#[from] Failed),
}

/// Waits for its disk and the node, then serves until `stop`. After a disk error it opens the spool again.
pub async fn run(settings: Settings, stop: impl Future<Output = ()>) -> Result<(), Error> {
    let (settings, stopped) = (Arc::new(settings), CancellationToken::new());
    let site = Site::new(&settings.spool, &settings.file).map_err(|cause| unopened(&settings, cause))?;
    let mut site = site.volatile(settings.volatile);
    let serving = async {
        let mut disk = Fault::new("the spool's disk");
        loop {
            match serve(&settings, &mut site, &mut disk, stopped.cancelled()).await {
                Err(failure @ (Error::Disk(_) | Error::Commit(_))) => disk.fail(failure),
                outcome => return outcome,
            }
            if stopped.run_until_cancelled(sleep(REOPEN_EVERY)).await.is_none() {
                return Ok(());
            }
        }
    };
    tokio::pin!(serving);
    tokio::select! {
        outcome = &mut serving => return outcome,
        () = stop => stopped.cancel(),
    }
    serving.await
}

async fn serve(
    settings: &Arc<Settings>,
    site: &mut Site,
    disk: &mut Fault,
    stop: impl Future<Output = ()>,
) -> Result<(), Error> {
    site.look_or_begin().map_err(|away| Error::Disk(format!("{}: {away}", settings.spool.display())))?;
    let store = FolderDisk::open(&settings.spool).and_then(|folder| LogStore::open(folder, settings.spool_bytes));
    let store = store
        .map_err(|error| if error.may_pass() { Error::Disk(error.to_string()) } else { unopened(settings, error) })?;
    site.remember().unwrap_or_else(|error| tracing::warn!("cannot record where the spool is: {error}"));
    let recorder =
        Recorder::open_anywhere(settings.spool.join(RECORD_NAME)).map_err(|error| Error::Disk(error.to_string()))?;
    let recorder = &tokio::sync::Mutex::new(recorder);
    let listener = match settings.listen {
        Some(address) => Some(TcpListener::bind(address).await.map_err(|source| Error::Listen { address, source })?),
        None => None,
    };
    let client = Client::unix(&settings.socket);
    tokio::pin!(stop);
    let mut reaching = Fault::new("reaching the node");
    let status = tokio::select! {
        status = node::persist(&mut reaching, || client.status()) => status,
        () = &mut stop => return Ok(()),
    };
    let node = status.node;
    let gateway = Gateway::open(settings.clone(), node, Box::new(store))?;
    tokio::select! {
        () = node::learn_the_time(&gateway, &client, &status) => {}
        () = &mut stop => return Ok(()),
    }
    // A disk that lets the spool open may still take no write.
    let proof = gateway.with(Agent::force_commit);
    let application = async {
        gateway.committed(proof).await;
        disk.clear();
        tracing::info!("the gateway of node {node} is open");
        node::serve(&gateway, &client, recorder).await
    };
    tokio::select! {
        outcome = gateway.serve_peers_with(listener, stop, |agent| node::save_record(agent, recorder)) => outcome,
        never = application => match never {},
    }
}

fn unopened(settings: &Settings, why: impl ToString) -> Error {
    Error::Spool { folder: settings.spool.display().to_string(), why: why.to_string() }
}

/// Clones are the same gateway.
#[derive(Clone)]
pub struct Gateway {
    settings: Arc<Settings>,
    node: NodeId,
    agent: Arc<Mutex<Agent>>,
    clock: Clock,
    wants_commit: Arc<Notify>,
    /// How many commits have ended. It is also sent on every tick, when waiting bundles may have come due.
    commits: watch::Sender<u64>,
    pub(crate) stopping: CancellationToken,
}

impl Gateway {
    pub fn open(settings: impl Into<Arc<Settings>>, node: NodeId, store: Box<dyn Store>) -> Result<Self, Error> {
        let (settings, clock) = (settings.into(), Clock::default());
        settings.check_exports(Some(node)).map_err(|why| Error::Settings { node, why })?;
        if let Some(path) = &settings.clock_offset_file {
            clock.read_offset(path).map_err(|why| Error::Settings { node, why: format!("{why:#}") })?;
        }
        let mut agent = Agent::open(settings.clone(), node, store, clock.now(), rand::random());
        Clock::boot_name().into_iter().for_each(|name| agent.name_boot(&name));
        Ok(Self {
            agent: Arc::new(Mutex::new(agent)),
            settings,
            node,
            clock,
            wants_commit: Arc::default(),
            commits: watch::Sender::new(0),
            stopping: CancellationToken::new(),
        })
    }

    /// Keeps the spool and the sessions going until `stop`.
    pub async fn serve_peers(
        &self,
        listener: Option<TcpListener>,
        stop: impl Future<Output = ()>,
    ) -> Result<(), Error> {
        self.serve_peers_with(listener, stop, |_| ()).await
    }

    async fn serve_peers_with(
        &self,
        listener: Option<TcpListener>,
        stop: impl Future<Output = ()>,
        before_commit: impl Fn(&Agent),
    ) -> Result<(), Error> {
        let serving = async {
            let sessions = connections::serve(self, listener);
            tokio::pin!(sessions);
            tokio::select! {
                () = &mut sessions => {}
                () = stop => {
                    self.stopping.cancel();
                    timeout(GRACE, sessions).await.ok();
                }
            }
            // Otherwise the next start would send again what was just acknowledged.
            self.committed(self.with(|agent| agent.commits_needed())).await;
        };
        tokio::select! {
            () = serving => Ok(()),
            failed = self.keep_committing(before_commit) => Err(failed.into()),
            never = self.keep_time() => match never {},
        }
    }

    /// It goes on while the machine is suspended.
    pub(crate) fn now(&self) -> Instant {
        self.clock.now().mono
    }

    pub(crate) fn settings(&self) -> &Settings {
        &self.settings
    }

    pub(crate) fn node(&self) -> NodeId {
        self.node
    }

    pub(crate) fn with<T>(&self, action: impl FnOnce(&mut Agent) -> T) -> T {
        let mut agent = self.agent.lock().expect("no holder of the lock panics");
        agent.keep_time(self.clock.now());
        let result = action(&mut agent);
        if agent.wants_commit() {
            self.wants_commit.notify_one();
        }
        result
    }

    /// Asks the agent after every commit and tick, until it has something.
    pub(crate) async fn when<T>(&self, mut ask: impl FnMut(&mut Agent) -> Option<T>) -> T {
        let mut changes = self.changes();
        loop {
            if let Some(answer) = self.with(&mut ask) {
                return answer;
            }
            changes.changed().await.ok();
        }
    }

    pub(crate) fn changes(&self) -> watch::Receiver<u64> {
        self.commits.subscribe()
    }

    pub(crate) fn has_committed(&self, commits: u64) -> bool {
        *self.commits.borrow() >= commits
    }

    pub(crate) async fn committed(&self, commits: u64) {
        self.changes().wait_for(|&ended| ended >= commits).await.ok();
    }

    /// It goes on while a commit waits for the disk, so that only a pause leaves a gap.
    async fn keep_time(&self) -> Infallible {
        loop {
            sleep(TICK).await;
            self.with(|_| ());
        }
    }

    /// Whatever arrives during one commit goes into the next, so a burst shares its syncs.
    async fn keep_committing(&self, before_commit: impl Fn(&Agent)) -> Failed {
        loop {
            tokio::select! {
                () = self.wants_commit.notified() => {}
                () = sleep(TICK) => {}
            }
            let commit = self.with(|agent| {
                agent.handle_timeout();
                agent.wants_commit().then(|| {
                    before_commit(agent);
                    agent.begin_commit()
                })
            });
            let mut ended = *self.commits.borrow();
            if let Some(commit) = commit {
                let done = tokio::task::spawn_blocking(|| commit.run()).await.map_err(|panic| Failed(panic.into()));
                if let Err(failed) = done.and_then(|done| self.with(|agent| agent.end_commit(done))) {
                    return failed;
                }
                ended += 1;
            }
            self.commits.send_replace(ended);
        }
    }
}
