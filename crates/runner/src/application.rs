//! Connects one node's application to the node's HTTP interface.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};

use embermesh_api::{Reply, Request};
use embermesh_bundle::{Instant as ModelTime, NodeId};
use embermesh_client::{Client, Error};
use embermesh_lab::faults::{Action, Step};
use embermesh_lab::{Application, Failure, Log, Script, after};
use futures_util::StreamExt;
use futures_util::future::{AbortHandle, abortable};
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use crate::clock::Clock;
use crate::uploads::Uploads;

/// What the applications of one share have in common.
#[derive(Clone)]
pub struct Stage {
    pub script: Arc<Script>,
    pub clock: Clock,
    pub log: Arc<Mutex<Log>>,
    /// The first call that failed in a way that a retry cannot mend.
    pub failed_call: Arc<OnceLock<String>>,
    /// Time 0, once it is known.
    pub zero: watch::Receiver<Option<ModelTime>>,
}

/// Runs until it is dropped. It sends on `loaded` when the node has taken as much of the backlog as it will.
pub async fn play(mut stage: Stage, node: NodeId, client: Client, steps: Vec<Step>, loaded: oneshot::Sender<()>) {
    let Stage { clock, .. } = stage;
    let mut application = Application::new(&stage.script, node);
    let uploads = Uploads::new(client.clone());
    let mut calls = FuturesUnordered::new();
    let mut connections: BTreeMap<_, AbortHandle> = BTreeMap::new();
    let mut loaded = Some(loaded);
    let mut outages = VecDeque::new();
    loop {
        let now = clock.now();
        while let Some((_, down)) = outages.pop_front_if(|(at, _)| *at <= now) {
            application.set_down(down);
        }
        while let Some((id, request)) = application.poll_request(now) {
            if let Request::HangUp(read) = request {
                connections.get(&read).inspect(|connection| connection.abort());
                continue;
            }
            let (call, connection) = abortable(call(&client, &uploads, request));
            connections.insert(id, connection);
            calls.push(async move { (id, call.await) });
        }
        if let Some(loaded) = loaded.take_if(|_| application.backlog_is_loaded()) {
            loaded.send(()).ok();
        }

        let deadline = application.poll_deadline().into_iter().chain(outages.front().map(|&(at, _)| at)).min();
        tokio::select! {
            Some((id, outcome)) = calls.next() => match connections.remove(&id).and(outcome.ok()) {
                None => {}
                Some(Ok(reply)) => {
                    let mut log = stage.log.lock();
                    application.handle_reply(clock.now(), id, reply, &mut log);
                }
                Some(Err(error)) => {
                    if !error.is_temporary() {
                        stage.failed_call.get_or_init(|| format!("a call to node {node} failed: {error}"));
                    }
                    let unsent = matches!(error, Error::Unreachable { .. });
                    application.handle_failure(clock.now(), id, if unsent { Failure::Unsent } else { Failure::Unanswered });
                }
            },
            Ok(()) = stage.zero.changed() => {
                if let Some(zero) = *stage.zero.borrow() {
                    application.start_clock(zero);
                    outages = steps.iter().filter_map(|step| outage(zero, step)).collect();
                }
            }
            () = tokio::time::sleep_until(clock.real(deadline.unwrap_or(now)).into()), if deadline.is_some() => {}
            else => return,
        }
    }
}

fn outage(zero: ModelTime, step: &Step) -> Option<(ModelTime, bool)> {
    match step.action {
        Action::StopApplication => Some((after(zero, step.at_s), true)),
        Action::StartApplication => Some((after(zero, step.at_s), false)),
        _ => None,
    }
}

async fn call(client: &Client, uploads: &Uploads, request: Request) -> Result<Reply, Error> {
    match request {
        Request::BeginUpload { envelope, len } => uploads.begin(envelope, len).await,
        Request::ContinueUpload { upload, bytes } => uploads.extend(upload, &bytes).await,
        other => client.call(other).await,
    }
}
