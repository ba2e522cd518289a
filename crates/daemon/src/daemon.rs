//! The life of the process: open the node, serve, reopen it after a disk error, and stop on a signal.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use axum::Router;
use embermesh_node::{Config, Node};
use embermesh_store::{FolderDisk, LogStore};
use embermesh_trust::{Credentials, ensure_private};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tracing::{error, info, warn};

use crate::alarm::Alarm;
use crate::clock::Clock;
use crate::driver::{Driver, Halt, Surroundings};
use crate::http::{Server, Token};
use crate::radio::Radio;
use crate::settings::Settings;
use crate::{Handle, Observer};

const REOPEN_EVERY: Duration = Duration::from_secs(2);
/// Time for the last replies to reach their clients.
const LINGER: Duration = Duration::from_millis(20);

/// A node that is open and listening, and starts to answer when it is [run](Self::run).
pub struct Daemon {
    settings: Settings,
    credentials: Credentials,
    node: Node,
    world: Surroundings,
    handle: Handle,
    server: Server,
    services: JoinSet<Result<()>>,
    stop_signals: [Signal; 2],
}

impl Daemon {
    /// The runtime to open and run a daemon on.
    pub fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
        tokio::runtime::Builder::new_current_thread().enable_all().max_io_events_per_tick(64).build()
    }

    /// Checks all that can be checked beside a running node: it opens no socket and does not lock the data folder.
    pub fn check(settings: &Settings) -> Result<Credentials> {
        ensure_private(&settings.credentials)?;
        let credentials = Credentials::load(&settings.credentials)?;
        // A mistyped path or an unmounted disk must not pass for a lost one.
        ensure!(
            settings.data.is_dir(),
            "{}: there is no such data folder; if its disk is lost for good, create it empty",
            settings.data.display()
        );
        Server::check(&settings.api)?;
        Ok(credentials)
    }

    /// Recovers the store and binds every socket. Call it within the [runtime](Self::runtime).
    pub fn open(settings: Settings) -> Result<Self> {
        let stop_signals = [signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?];
        let credentials = Self::check(&settings)?;
        let clock = Clock::default();
        let mut services = JoinSet::new();
        if let Some(path) = settings.faults.clock_offset_file.clone() {
            clock.read_offset(&path)?;
            services.spawn(follow_clock_offset(clock.clone(), path, signal(SignalKind::user_defined1())?));
        }
        // First, since its lock is what keeps a second process away from the first one's sockets.
        let node = open_node(&settings, &credentials, &clock)?;
        let me = credentials.certificate();
        let radios = settings.radios.iter().map(|(name, radio)| Radio::open(name, radio, me.node));
        let (handle, calls) = Handle::new();
        let (alarm, radios) = (Alarm::new()?, radios.collect::<Result<_>>()?);
        let world = Surroundings { clock, alarm, radios, calls, observers: Vec::new(), requests_made: 0 };
        let server = Server::bind(&settings.api, handle.clone())?;
        info!(node = %me.node, role = %me.role, socket = %settings.api.socket.display(), "started");
        settings.warnings().iter().for_each(|warning| warn!("{warning}"));
        Ok(Self { settings, credentials, node, world, handle, server, services, stop_signals })
    }

    pub fn handle(&self) -> Handle {
        self.handle.clone()
    }

    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    pub fn credentials(&self) -> &Credentials {
        &self.credentials
    }

    /// The token that TCP clients must present, if the node listens on TCP.
    pub fn token(&self) -> Option<Token> {
        self.server.token()
    }

    /// Adds routes to the HTTP interface. Over TCP they need the token, like the node's own.
    pub fn mount(&mut self, routes: Router) {
        self.server.mount(routes);
    }

    /// Adds routes that anyone who reaches the TCP port may call, such as a login page.
    pub fn mount_without_token(&mut self, routes: Router) {
        self.server.mount_without_token(routes);
    }

    pub fn observe(&mut self, observer: Box<dyn Observer>) {
        self.world.observers.push(observer);
    }

    /// Runs a service until the node stops. It shares the node's thread, so it must never block.
    ///
    /// If it fails or panics, that is logged, and the node carries on with the messages that it owes.
    pub fn spawn(&mut self, service: impl Future<Output = Result<()>> + Send + 'static) {
        self.services.spawn(service);
    }

    /// Returns after SIGTERM or SIGINT.
    pub async fn run(self) -> Result<()> {
        let Self { settings, credentials, mut node, mut world, server, mut services, mut stop_signals, .. } = self;
        let _socket_file = server.start(&mut services);
        let _services = tokio::spawn(log_failures(services));
        loop {
            let mut driver = Driver::new(node, &mut world);
            match until_stopped(&mut stop_signals, driver.run()).await {
                None => break driver.finish().await?,
                Some(Halt::Store(failure)) => error!(%failure, "closing the store"),
                Some(other) => return Err(other.into()),
            }
            drop(driver);
            match until_stopped(&mut stop_signals, reopen_node(&settings, &credentials, &mut world)).await {
                Some(reopened) => node = reopened,
                None => break,
            }
        }
        drop(world);
        sleep(LINGER).await;
        info!("stopped");
        Ok(())
    }
}

fn open_node(settings: &Settings, credentials: &Credentials, clock: &Clock) -> Result<Node> {
    let radios = settings.radios.values().map(|radio| radio.spec()).collect();
    let config = Config { credentials: credentials.clone(), radios, tuning: settings.tuning };
    let open = || {
        let mut disk = FolderDisk::open(&settings.data)?;
        if let Some(journal) = &settings.faults.undo_journal {
            disk = disk.with_undo_journal(journal)?;
        }
        let store = LogStore::open(disk, settings.storage_bytes)?;
        anyhow::Ok(Node::open(config, Box::new(store), clock.now(), rand::random())?)
    };
    open().with_context(|| format!("cannot open the data folder {}", settings.data.display()))
}

/// Only a fresh recovery can tell what a failed commit left on the disk. Until then, requests fail as unavailable.
async fn reopen_node(settings: &Settings, credentials: &Credentials, world: &mut Surroundings) -> Node {
    loop {
        let _ = timeout(REOPEN_EVERY, async { while world.calls.recv().await.is_some() {} }).await;
        match open_node(settings, credentials, &world.clock) {
            Ok(node) => {
                info!("reopened the store");
                return node;
            }
            Err(failure) => error!("{failure:#}"),
        }
    }
}

async fn until_stopped<T>([terminate, interrupt]: &mut [Signal; 2], work: impl Future<Output = T>) -> Option<T> {
    tokio::select! {
        biased;
        _ = terminate.recv() => None,
        _ = interrupt.recv() => None,
        outcome = work => Some(outcome),
    }
}

async fn follow_clock_offset(clock: Clock, path: PathBuf, mut changed: Signal) -> Result<()> {
    while changed.recv().await.is_some() {
        clock.read_offset(&path)?;
    }
    Ok(())
}

async fn log_failures(mut services: JoinSet<Result<()>>) {
    while let Some(ended) = services.join_next().await {
        if let Err(failure) = ended.unwrap_or_else(|panic| Err(anyhow!(panic))) {
            error!("a service has stopped: {failure:#}");
        }
    }
}
