//! While the post's folder is on a disk that is away or failing, the node runs without the post's services.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Error, Result};
use embermesh_api::status::FaultStatus;
use embermesh_api::{Reply, Request, RequestId};
use embermesh_daemon::{Daemon, Fault, Observer};
use embermesh_store::OpenError;
use futures_util::future::BoxFuture;
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::Settings;
use crate::shelf::Shelf;
use crate::troubles::Part;

const LOOK_EVERY: Duration = Duration::from_secs(2);

/// If the folder is away, has the node's status say so, and returns what ends once it is back.
pub fn await_folder(settings: &Settings, daemon: &mut Daemon) -> Result<Option<BoxFuture<'static, ()>>> {
    settings.check_all_but_the_folder(daemon.settings())?;
    let folder = settings.folder(daemon.settings());
    let mut site = settings.site(daemon.settings())?;
    let Err(away) = site.check() else { return Ok(None) };
    tell_of(&folder, &away, daemon);
    Ok(Some(Box::pin(async move {
        while site.check().is_err() {
            sleep(LOOK_EVERY).await;
        }
    })))
}

/// The same, if `failure` says that the folder is there but does not open. Any other failure is returned.
pub fn await_repair(failure: Error, settings: &Settings, daemon: &mut Daemon) -> Result<BoxFuture<'static, ()>> {
    let Some(cause) = failure.downcast_ref::<OpenError>() else { return Err(failure) };
    let (folder, mut site) = (settings.folder(daemon.settings()), settings.site(daemon.settings())?);
    tell_of(&folder, cause, daemon);
    Ok(Box::pin(async move {
        loop {
            sleep(LOOK_EVERY).await;
            // Once the disk is away, opening would begin a store under its mount point.
            if site.look_or_begin().is_err() || opens(folder.clone()).await {
                return;
            }
        }
    }))
}

async fn opens(folder: PathBuf) -> bool {
    spawn_blocking(move || Shelf::open(&folder).is_ok()).await.unwrap_or(false)
}

fn tell_of(folder: &Path, cause: &dyn Display, daemon: &mut Daemon) {
    let mut fault = Fault::new(Part::Folder.to_string());
    fault.fail(format!("the console and the bridges wait for {}: {cause}", folder.display()));
    daemon.observe(Box::new(Absence(fault)));
}

struct Absence(Fault);

impl Observer for Absence {
    fn request(&mut self, _: RequestId, _: &Request) {}

    fn hold_back(&mut self, _: &Request) -> Option<BoxFuture<'static, ()>> {
        None
    }

    fn foresee(&mut self, _: RequestId, _: &Reply) -> Option<oneshot::Receiver<()>> {
        None
    }

    fn reply(&mut self, _: RequestId, _: &Reply) {}

    fn faults(&self) -> Vec<FaultStatus> {
        self.0.status().into_iter().collect()
    }
}
