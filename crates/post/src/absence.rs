//! While the post's folder is on a disk that is away, the node runs without the post's services.

use std::time::Duration;

use anyhow::Result;
use embermesh_daemon::{Daemon, Fault, Observer};
use embermesh_node::api::{Reply, Request, RequestId};
use embermesh_node::status::FaultStatus;
use futures_util::future::BoxFuture;
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::Settings;
use crate::troubles::Part;

const LOOK_EVERY: Duration = Duration::from_secs(2);

/// If the folder is away, has the node's status say so, and returns what ends once it is back.
pub fn await_folder(settings: &Settings, daemon: &mut Daemon) -> Result<Option<BoxFuture<'static, ()>>> {
    settings.check_all_but_the_folder(daemon.settings())?;
    let folder = settings.folder(daemon.settings());
    let mut site = settings.site(daemon.settings())?;
    let Err(away) = site.check() else { return Ok(None) };
    let mut fault = Fault::new(Part::Folder.to_string());
    fault.fail(format!("the console and the bridges wait for {}: {away}", folder.display()));
    daemon.observe(Box::new(Absence(fault)));
    Ok(Some(Box::pin(async move {
        while site.check().is_err() {
            sleep(LOOK_EVERY).await;
        }
    })))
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
