//! Joins the post's services to a daemon, and saves what they know.

use std::hash::{BuildHasher, RandomState};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use axum::http::StatusCode;
use embermesh_bundle::{MessageId, NodeId, Role};
use embermesh_daemon::http::Failure;
use embermesh_daemon::{Daemon, Handle};
use embermesh_store::{Away, Site};
use tokio::sync::watch::Sender;
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tracing::{error, info, warn};

use crate::alarm::webhook::{self, Webhook};
use crate::archive::{self, Archive};
use crate::clock::{Clock, Moment};
use crate::cupboard::Cupboard;
use crate::follow::{Progress, follow};
use crate::picture::alarms::Outlet;
use crate::picture::{Log, Picture};
use crate::shares::Shares;
use crate::shelf::{Row, Shelf, Which};
use crate::troubles::{Part, Troubles};
use crate::{Settings, Watcher, cot, heard, http, mqtt, settings, share, watch};

const SAVE_EVERY: Duration = Duration::from_secs(1);
const DEFAULT_PICTURE_BYTES: u64 = 256 << 20;
const DEFAULT_SILENT_AFTER: Duration = Duration::from_secs(1800);
const DEFAULT_REMIND_AFTER: Duration = Duration::from_secs(600);
const RETRY_DISK_AFTER: Duration = Duration::from_secs(10);

/// What the post's services share. It is cheap to clone.
#[derive(Clone)]
pub struct Post {
    pub(crate) me: NodeId,
    pub(crate) fleet: Arc<str>,
    pub(crate) node: Handle,
    pub(crate) webhook: Option<Arc<Webhook>>,
    pub(crate) hide_controls: bool,
    /// Held while an order is sent, so that all devices get two orders in the same sequence.
    pub(crate) sending: Arc<tokio::sync::Mutex<()>>,
    pub(crate) troubles: Troubles,
    pub(crate) pictures: Cupboard,
    pub(crate) picture_bytes: u64,
    pub(crate) silent_after: Duration,
    pub(crate) layers: Arc<tokio::sync::Mutex<Cupboard>>,
    pub(crate) archive: Archive,
    pub(crate) progress: Sender<Progress>,
    pub(crate) alerts_progress: Sender<Progress>,
    pub(crate) clock: Clock,
    pub(crate) memory: Shares,
    picture: Arc<Mutex<Picture>>,
    save_requests: mpsc::UnboundedSender<oneshot::Sender<()>>,
}

impl Post {
    pub fn attach(settings: &Settings, daemon: &mut Daemon) -> Result<Self> {
        settings.check(daemon.settings())?;
        let (me, folder) = (daemon.credentials().certificate().node, settings.folder(daemon.settings()));
        let members = settings::members(&daemon.settings().members)?;
        let roles = daemon.credentials().roster().iter().map(|certificate| (certificate.node, certificate.role));
        let mut site = settings.site(daemon.settings())?;
        let open = || {
            // The wait for a late disk is counted in memory, so a restart would only begin it again.
            while matches!(site.look_or_begin(), Err(Away::Empty)) {
                std::thread::sleep(Duration::from_secs(1));
            }
            site.look_or_begin()?;
            let (shelf, saved) = Shelf::open(&folder)?;
            remember(&mut site);
            let picture = Picture::load(roles, &members, &saved)?;
            let clock =
                Clock::start(daemon.clock(), &saved, picture.nodes.all().filter_map(|known| known.alive).max())?;
            anyhow::Ok((shelf, picture, clock, saved.is_empty()))
        };
        let (shelf, mut picture, clock, began_empty) =
            open().with_context(|| format!("cannot open the post's folder {}", folder.display()))?;
        let memory = Shares::of(daemon.credentials());
        picture.fit_in(memory.tables_bytes);
        let outlets =
            [settings.mqtt.as_ref().map(|_| Outlet::Mqtt), settings.webhook.as_ref().map(|_| Outlet::Webhook)];
        let remind_after = settings.remind_after_s.map_or(DEFAULT_REMIND_AFTER, |after| after.0);
        picture.alarms.open(outlets.into_iter().flatten(), remind_after);
        shelf.has_met_damage().then(|| picture.queue_lost_alarms());
        // Any node may have a console, but only posts share their picture.
        let is_a_post = daemon.credentials().certificate().role == Role::Post;
        if is_a_post {
            picture.begin_sharing(me, (RandomState::new().hash_one(me) as u32).to_le_bytes(), clock.now());
        }
        let (save_requests, requests) = mpsc::unbounded_channel();
        let post = Self {
            me,
            fleet: daemon.credentials().fleet_name().into(),
            node: daemon.handle(),
            webhook: settings.webhook.as_ref().map(Webhook::new).transpose()?.map(Arc::new),
            hide_controls: settings.hide_controls,
            sending: Arc::default(),
            troubles: Troubles::default(),
            pictures: Cupboard::new(folder.join("pictures"), |name| name.parse::<MessageId>().is_ok()),
            picture_bytes: settings.picture_bytes.unwrap_or(DEFAULT_PICTURE_BYTES),
            silent_after: settings.silent_after_s.map_or(DEFAULT_SILENT_AFTER, |after| after.0),
            layers: Arc::new(Cupboard::new(folder.join("layers"), |name| name.parse::<blake3::Hash>().is_ok()).into()),
            archive: Archive::new(&folder, settings.history_bytes.unwrap_or(archive::DEFAULT_CAP_BYTES)),
            clock,
            memory,
            progress: Sender::default(),
            alerts_progress: Sender::default(),
            picture: Arc::new(Mutex::new(picture)),
            save_requests,
        };

        daemon.observe(Box::new(Watcher::new(post.clone())));
        daemon.spawn(Keeper { post: post.clone(), folder: folder.clone(), site, shelf: Some(shelf) }.run(requests));
        daemon.spawn(crate::catch_up::run(post.clone(), folder.clone(), began_empty));
        daemon.spawn(watch::poll_node(post.clone()));
        daemon.spawn(crate::orders::held::keep_releasing(post.clone()));
        Log::ALL.into_iter().for_each(|log| daemon.spawn(follow(post.clone(), log)));
        daemon.spawn(crate::follow::alerts::follow(post.clone()));
        if daemon.credentials().certificate().role.is_carrier() {
            daemon.spawn(heard::follow(post.clone()));
        }
        daemon.spawn(crate::follow::readings::judge_arrears(post.clone()));
        daemon.spawn(crate::follow::readings::hear_glimpses(post.clone()));
        daemon.spawn(archive::remember(post.clone()));
        if is_a_post {
            daemon.spawn(share::service::run(post.clone()));
            daemon.spawn(share::service::write_layers(post.clone()));
        }
        daemon.mount(http::routes(post.clone()));
        daemon.mount_without_token(http::console());
        match &settings.mqtt {
            Some(mqtt) => daemon.spawn(mqtt::Bridge::new(post.clone(), mqtt, daemon.credentials(), &folder)?.run()),
            None => daemon.spawn(mqtt::resign(post.clone())),
        }
        if let Some(webhook) = &post.webhook {
            daemon.spawn(webhook::serve(post.clone(), webhook.clone()));
        }
        if let Some(cot) = &settings.cot {
            daemon.spawn(cot::feed(post.clone(), cot.clone(), daemon.credentials().fleet_name()));
        }
        match &daemon.settings().api.tcp {
            Some(tcp) => info!("the console is at http://{}/console", tcp.listen),
            None => info!("a browser can reach the console once `api.tcp` is set"),
        }
        Ok(post)
    }

    pub(crate) fn now(&self) -> Moment {
        self.clock.now()
    }

    pub(crate) fn with<T>(&self, work: impl FnOnce(&mut Picture, Moment) -> T) -> T {
        // The node's own loop comes through here, and must outlive a panic in a view.
        let mut picture = self.picture.lock().unwrap_or_else(PoisonError::into_inner);
        if self.clock.take_gap() {
            picture.rules.forget_spells(|_| true);
        }
        work(&mut picture, self.clock.now())
    }

    /// The channel is used once every change so far is synced, and closed if that fails.
    pub(crate) fn save_soon(&self) -> oneshot::Receiver<()> {
        let (done, saved) = oneshot::channel();
        let _ = self.save_requests.send(done);
        saved
    }

    pub(crate) async fn save(&self) -> Result<(), Failure> {
        // What was changed stays so, and is saved once the folder works again. So this is no refusal.
        let advice = "the post cannot write to its folder, so what was asked may be partly done; its log says why";
        self.save_soon().await.map_err(|_| Failure::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", advice))
    }
}

/// Owns the shelf. Its writes run on another thread, so the node never waits for them.
struct Keeper {
    post: Post,
    folder: PathBuf,
    site: Site,
    /// Absent after a failure.
    shelf: Option<Shelf>,
}

impl Keeper {
    async fn run(mut self, mut requests: mpsc::UnboundedReceiver<oneshot::Sender<()>>) -> Result<()> {
        let mut retry_at = Instant::now();
        loop {
            let mut waiting = Vec::new();
            let _ = timeout(SAVE_EVERY, requests.recv_many(&mut waiting, usize::MAX)).await;
            let now = Instant::now();
            if now < retry_at {
                continue;
            }
            match self.write().await {
                Ok(()) => {
                    self.post.troubles.end(Part::Folder);
                    waiting.into_iter().for_each(|done| _ = done.send(()));
                }
                Err(failure) => {
                    let trouble = format!("cannot save to {}: {failure:#}", self.folder.display());
                    self.post.troubles.begin(Part::Folder, trouble);
                    retry_at = now + RETRY_DISK_AFTER;
                }
            }
        }
    }

    async fn write(&mut self) -> Result<()> {
        let rows = self.rows();
        if rows.is_empty() && self.shelf.is_some() {
            return Ok(());
        }
        if self.shelf.is_none() {
            // A new shelf in a bare mount point would vanish when the disk came back.
            self.site.look_or_begin()?;
        }
        let (shelf, folder) = (self.shelf.take(), self.folder.clone());
        let reopen = move || {
            let (mut shelf, _) = Shelf::open(&folder)?;
            shelf.clear();
            anyhow::Ok(shelf)
        };
        self.shelf = Some(spawn_blocking(move || shelf.map_or_else(reopen, Ok)?.write(rows)).await??);
        remember(&mut self.site);
        Ok(())
    }

    fn rows(&self) -> Vec<Row> {
        let which = if self.shelf.is_some() { Which::Changed } else { Which::All };
        let mut rows = self.post.with(|picture, now| {
            picture.publish(now);
            picture.take_rows(which)
        });
        self.post.clock.take_rows(which, &mut rows);
        rows
    }
}

fn remember(site: &mut Site) {
    site.remember().unwrap_or_else(|failure| warn!("cannot record where the post's folder is: {failure}"));
}

/// A daemon stops its services by dropping them.
impl Drop for Keeper {
    fn drop(&mut self) {
        let rows = self.rows();
        if let Some(Err(failure)) = self.shelf.take().map(|shelf| shelf.write(rows)) {
            error!("cannot save to {}: {failure:#}", self.folder.display());
        }
    }
}
