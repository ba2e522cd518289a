//! The life of the process: open the node, serve, reopen it after a disk error, and stop on a signal.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use axum::Router;
use embermesh_api::status::Status;
use embermesh_api::{Reply, Request};
use embermesh_bundle::Role;
use embermesh_node::Node;
use embermesh_trust::{Credentials, ensure_private};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tracing::{error, info, warn};

use crate::airtime::AirtimeAccount;
use crate::alarm::Alarm;
use crate::clock::Clock;
use crate::data::{DataFolder, may_pass};
use crate::driver::{Driver, Halt, Surroundings};
use crate::handle::Call;
use crate::http::{Server, Token};
use crate::radio::Radio;
use crate::settings::Settings;
use crate::sleep::Sleeper;
use crate::{Fault, Handle, Observer};

/// It divides the wait for a late mount, which would otherwise last longer than the manual says.
const REOPEN_EVERY: Duration = Duration::from_secs(1);
/// Time for the last replies to reach their clients.
const LINGER: Duration = Duration::from_millis(20);

/// A node that is open and listening, and starts to answer when it is [run](Self::run).
pub struct Daemon {
    settings: Settings,
    credentials: Credentials,
    data: DataFolder,
    /// `None` while the disk is failing.
    node: Option<Node>,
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
        let role = credentials.certificate().role;
        ensure!(role == Role::Sensor || settings.power.is_default(), "`[power]` is for sensors, and this is a {role}");
        DataFolder::new(settings, &credentials)?;
        Server::check(&settings.api)?;
        Ok(credentials)
    }

    /// Checks that the node would open the store, which takes as long as a start. It is safe beside a running node.
    pub fn check_store(settings: &Settings, credentials: &Credentials) -> Result<()> {
        DataFolder::new(settings, credentials)?.check()
    }

    /// Recovers the store and binds every socket. Call it within the [runtime](Self::runtime).
    pub fn open(settings: Settings) -> Result<Self> {
        Self::open_beside(settings, |_| 0)
    }

    /// The same for a node that must leave some of the [memory](crate::memory_budget_bytes) to its services.
    pub fn open_beside(settings: Settings, services_bytes: impl FnOnce(&Credentials) -> u64) -> Result<Self> {
        let stop_signals = [signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?];
        let credentials = Self::check(&settings)?;
        let clock = Clock::default();
        let mut services = JoinSet::new();
        if let Some(path) = settings.faults.clock_offset_file.clone() {
            clock.read_offset(&path)?;
            services.spawn(follow_clock_offset(clock.clone(), path, signal(SignalKind::user_defined1())?));
        }
        // First, since its lock is what keeps a second process away from the first one's sockets.
        let (mut data, mut disk) = (DataFolder::new(&settings, &credentials)?, Fault::new("disk"));
        data.leave_memory(services_bytes(&credentials));
        let node = match data.open_node(clock.now()) {
            Err(failure) if !may_pass(&failure) => return Err(failure),
            opened => disk.note(opened),
        };
        let me = credentials.certificate();
        let (handle, calls) = Handle::new();
        let (alarm, radios) = (Alarm::new()?, Radio::open_all(&settings, me.node)?);
        let (disk_space, observers) = (Fault::new("disk space"), Vec::new());
        let world = Surroundings {
            radio_names: settings.radios.keys().cloned().collect(),
            airtime: AirtimeAccount::new(&settings),
            clock,
            alarm,
            radios,
            calls,
            observers,
            requests_made: 0,
            disk,
            disk_space,
            served: None,
            saves_power: settings.power.save,
            sleeper: Sleeper::new(&settings.power),
        };
        let server = Server::bind(&settings.api, handle.clone())?;
        info!(node = %me.node, role = %me.role, socket = %settings.api.socket.display(), "started");
        settings.warnings().iter().for_each(|warning| warn!("{warning}"));
        Ok(Self { settings, credentials, data, node, world, handle, server, services, stop_signals })
    }

    pub fn handle(&self) -> Handle {
        self.handle.clone()
    }

    pub fn clock(&self) -> Clock {
        self.world.clock.clone()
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

    pub fn observe(&mut self, mut observer: Box<dyn Observer>) {
        self.node.iter().for_each(|node| observer.read_clock(node));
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
        let Self { credentials, mut data, mut node, mut world, server, mut services, mut stop_signals, .. } = self;
        let _socket_file = server.start(&mut services);
        let _services = tokio::spawn(log_failures(services));
        let mut last = Status::unopened(&credentials);
        loop {
            if node.is_none() {
                node = until_stopped(&mut stop_signals, await_disk(&mut data, &mut world, last)).await;
            }
            let Some(node) = node.take() else { break };
            let mut driver = Driver::new(node, &mut world);
            match until_stopped(&mut stop_signals, driver.run()).await {
                None => break driver.finish().await?,
                Some(Halt::Store(failure)) => last = driver.abandon(failure),
                Some(other) => return Err(other.into()),
            }
        }
        drop(world);
        sleep(LINGER).await;
        info!("stopped");
        Ok(())
    }
}

/// Only a fresh recovery can tell what a failed commit left on the disk. Until then, all that the node can do is to
/// give its `last` status.
async fn await_disk(data: &mut DataFolder, world: &mut Surroundings, mut last: Status) -> Node {
    let (closed_at, uptime_s, oldest_owed_s) = (world.clock.now().mono, last.uptime_s, last.oldest_owed_s);
    (last.store_free_bytes, last.neighbours, last.reachable_posts, last.post_routes) = Default::default();
    last.radios.iter_mut().zip(&world.radio_names).for_each(|(radio, name)| radio.name.clone_from(name));
    loop {
        let answering = async {
            while let Some(Call { request, reply }) = world.calls.recv().await {
                last.counters.submissions_refused += messages_in(&request);
                if matches!(request, Request::Status) {
                    let closed_s = (world.clock.now().mono - closed_at).as_secs_f64();
                    (last.uptime_s, last.oldest_owed_s) = (uptime_s + closed_s, oldest_owed_s.map(|s| s + closed_s));
                    let _ = reply.send(Reply::Status(Box::new(Status { faults: world.faults(), ..last.clone() })));
                }
            }
        };
        let _ = timeout(REOPEN_EVERY, answering).await;
        match data.open_node(world.clock.now()) {
            Ok(mut node) => {
                world.served.iter().for_each(|served| node.recall_served(served));
                return node;
            }
            Err(failure) => world.disk.fail(failure),
        }
    }
}

fn messages_in(request: &Request) -> u64 {
    match request {
        Request::Submit(batch) => batch.len() as u64,
        Request::Book(intents) => intents.len() as u64,
        Request::BeginUpload { .. } => 1,
        _ => 0,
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
