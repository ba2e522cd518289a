//! Joins the post's services to a daemon, and saves what they know.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use axum::http::StatusCode;
use embermesh_bundle::NodeId;
use embermesh_daemon::http::Failure;
use embermesh_daemon::{Daemon, Handle};
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tracing::{error, info};

use crate::clock::{Clock, Moment};
use crate::picture::{Log, Picture};
use crate::shelf::{Row, Shelf, Which};
use crate::troubles::{Part, Troubles};
use crate::{Settings, Watcher, cot, http, mqtt, settings, watch};

const SAVE_EVERY: Duration = Duration::from_secs(1);
/// Every reading changes a node's row, and a row that is a little old does no harm.
const SAVE_NODES_EVERY: Duration = Duration::from_secs(60);
const RETRY_DISK_AFTER: Duration = Duration::from_secs(10);

/// What the post's services share. It is cheap to clone.
#[derive(Clone)]
pub struct Post {
    pub(crate) me: NodeId,
    pub(crate) node: Handle,
    pub(crate) hide_controls: bool,
    /// Held while an order is sent, so that all devices get two orders in the same sequence.
    pub(crate) sending: Arc<tokio::sync::Mutex<()>>,
    pub(crate) troubles: Troubles,
    clock: Clock,
    picture: Arc<Mutex<Picture>>,
    save_requests: mpsc::UnboundedSender<oneshot::Sender<()>>,
}

impl Post {
    pub fn attach(settings: &Settings, daemon: &mut Daemon) -> Result<Self> {
        settings.check(daemon.settings())?;
        let (me, folder) = (daemon.credentials().certificate().node, settings.folder(daemon.settings()));
        let members = settings::members(&daemon.settings().members)?;
        let roles = daemon.credentials().roster().iter().map(|certificate| (certificate.node, certificate.role));
        let open = || {
            let (shelf, saved) = Shelf::open(&folder)?;
            anyhow::Ok((shelf, Picture::load(roles, &members, &saved)?))
        };
        let (shelf, picture) = open().with_context(|| format!("cannot open the post's folder {}", folder.display()))?;
        let (save_requests, requests) = mpsc::unbounded_channel();
        let (picture, sending) = (Arc::new(Mutex::new(picture)), Arc::default());
        let (node, hide_controls) = (daemon.handle(), settings.hide_controls);
        let post = Self {
            me,
            node,
            hide_controls,
            sending,
            troubles: Troubles::default(),
            clock: Clock::start(),
            picture,
            save_requests,
        };

        daemon.observe(Box::new(Watcher::new(post.clone())));
        daemon.spawn(Keeper { post: post.clone(), folder, shelf: Some(shelf) }.run(requests));
        daemon.spawn(watch::poll_node(post.clone()));
        daemon.mount(http::routes(post.clone()));
        daemon.mount_without_token(http::console());
        match &settings.mqtt {
            Some(mqtt) => daemon.spawn(mqtt::Bridge::new(post.clone(), mqtt, daemon.credentials())?.run()),
            // Another application reads now. Presented much later, an old position would pass for a lost disk.
            None => post.with(|picture, _| Log::ALL.iter().for_each(|log| _ = picture.bookmarks.remove(log))),
        }
        if let Some(cot) = &settings.cot {
            daemon.spawn(cot::feed(post.clone(), cot.clone()));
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
        work(&mut self.picture.lock().unwrap_or_else(PoisonError::into_inner), self.clock.now())
    }

    /// Returns once every change so far is synced.
    pub(crate) async fn save(&self) -> Result<(), Failure> {
        let (done, saved) = oneshot::channel();
        let _ = self.save_requests.send(done);
        let advice = "the post cannot write to its folder; its log says why";
        saved.await.map_err(|_| Failure::new(StatusCode::SERVICE_UNAVAILABLE, "cannot_save", advice))
    }
}

/// Owns the shelf. Its writes run on another thread, so the node never waits for them.
struct Keeper {
    post: Post,
    folder: PathBuf,
    /// Absent after a failure.
    shelf: Option<Shelf>,
}

impl Keeper {
    async fn run(mut self, mut requests: mpsc::UnboundedReceiver<oneshot::Sender<()>>) -> Result<()> {
        let (mut nodes_due, mut retry_at) = (Instant::now() + SAVE_NODES_EVERY, Instant::now());
        loop {
            let mut waiting = Vec::new();
            let _ = timeout(SAVE_EVERY, requests.recv_many(&mut waiting, usize::MAX)).await;
            let now = Instant::now();
            if now < retry_at {
                continue;
            }
            let with_nodes = now >= nodes_due;
            if with_nodes {
                nodes_due = now + SAVE_NODES_EVERY;
            }
            match self.write(with_nodes).await {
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

    async fn write(&mut self, with_nodes: bool) -> Result<()> {
        let rows = self.rows(with_nodes);
        if rows.is_empty() && self.shelf.is_some() {
            return Ok(());
        }
        let (shelf, folder) = (self.shelf.take(), self.folder.clone());
        let reopen = move || {
            let (mut shelf, _) = Shelf::open(&folder)?;
            shelf.clear();
            anyhow::Ok(shelf)
        };
        self.shelf = Some(spawn_blocking(move || shelf.map_or_else(reopen, Ok)?.write(rows)).await??);
        Ok(())
    }

    fn rows(&self, with_nodes: bool) -> Vec<Row> {
        let which = if self.shelf.is_some() { Which::Changed } else { Which::All };
        self.post.with(|picture, _| picture.take_rows(which, with_nodes || which == Which::All))
    }
}

/// A daemon stops its services by dropping them.
impl Drop for Keeper {
    fn drop(&mut self) {
        let rows = self.rows(true);
        if let Some(Err(failure)) = self.shelf.take().map(|shelf| shelf.write(rows)) {
            error!("cannot save to {}: {failure:#}", self.folder.display());
        }
    }
}
