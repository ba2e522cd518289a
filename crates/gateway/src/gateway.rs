//! Runs the agent: gives it the time, commits its spool, and lets the sessions and the node's client share it.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use embermesh_bundle::{Instant, NodeId, Now};
use embermesh_client::Client;
use embermesh_store::{Failed, FolderDisk, LogStore, Store};
use tokio::net::TcpListener;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::agent::Agent;
use crate::{Settings, connections, node};

const TICK: Duration = Duration::from_millis(250);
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
    /// Nothing that was acknowledged is lost. Start the gateway again.
    #[error(transparent)]
    Commit(#[from] Failed),
}

/// Waits for the node, then serves until `stop`.
pub async fn run(settings: Settings, stop: impl Future<Output = ()>) -> Result<(), Error> {
    let unopened = |why: String| Error::Spool { folder: settings.spool.display().to_string(), why };
    let disk = FolderDisk::open(&settings.spool).map_err(|error| unopened(error.to_string()))?;
    let store = LogStore::open(disk, settings.spool_bytes).map_err(|error| unopened(error.to_string()))?;
    let listener = match settings.listen {
        Some(address) => Some(TcpListener::bind(address).await.map_err(|source| Error::Listen { address, source })?),
        None => None,
    };
    let client = Client::unix(&settings.socket);
    tokio::pin!(stop);
    let node = tokio::select! {
        status = node::persist("reach the node", || client.status()) => status.node,
        () = &mut stop => return Ok(()),
    };
    let gateway = Gateway::open(settings, node, Box::new(store))?;
    tracing::info!("the gateway of node {node} is open");
    tokio::select! {
        outcome = gateway.serve_peers(listener, stop) => outcome,
        never = node::serve(&gateway, &client) => match never {},
    }
}

/// Clones are the same gateway.
#[derive(Clone)]
pub struct Gateway {
    settings: Arc<Settings>,
    node: NodeId,
    agent: Arc<Mutex<Agent>>,
    started: std::time::Instant,
    wants_commit: Arc<Notify>,
    /// How many commits have ended. It is also sent on every tick, when waiting bundles may have come due.
    commits: watch::Sender<u64>,
    pub(crate) stopping: CancellationToken,
}

impl Gateway {
    pub fn open(settings: Settings, node: NodeId, store: Box<dyn Store>) -> Result<Self, Error> {
        settings.check_exports(Some(node)).map_err(|why| Error::Settings { node, why })?;
        let (settings, started) = (Arc::new(settings), std::time::Instant::now());
        Ok(Self {
            agent: Arc::new(Mutex::new(Agent::open(settings.clone(), node, store, now(started), rand::random()))),
            settings,
            node,
            started,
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
            failed = self.keep_committing() => Err(failed.into()),
        }
    }

    pub(crate) fn settings(&self) -> &Settings {
        &self.settings
    }

    pub(crate) fn node(&self) -> NodeId {
        self.node
    }

    pub(crate) fn with<T>(&self, action: impl FnOnce(&mut Agent) -> T) -> T {
        let mut agent = self.agent.lock().expect("no holder of the lock panics");
        agent.set_time(now(self.started));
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

    /// Whatever arrives during one commit goes into the next, so a burst shares its syncs.
    async fn keep_committing(&self) -> Failed {
        loop {
            tokio::select! {
                () = self.wants_commit.notified() => {}
                () = sleep(TICK) => {}
            }
            let commit = self.with(|agent| {
                agent.handle_timeout();
                agent.wants_commit().then(|| agent.begin_commit())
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

fn now(started: std::time::Instant) -> Now {
    let wall = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    Now { mono: Instant::ZERO + started.elapsed(), wall_ms: wall.as_millis() as i64 }
}
