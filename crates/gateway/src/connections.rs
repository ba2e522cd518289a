//! Dialling peers and answering them.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use embermesh_client::net;
use embermesh_daemon::Fault;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, Semaphore};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tracing::Instrument;

use crate::Gateway;
use crate::routes::PeerIndex;
use crate::tcpcl::handshake::{Connection, Role, Terms, handshake};
use crate::tcpcl::{Error, session};

/// More than one, so that a peer that restarts need not wait for its old connection to time out.
const CONNECTIONS_PER_PEER: usize = 4;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
const FIRST_REDIAL: Duration = Duration::from_secs(1);
const SLOWEST_REDIAL: Duration = Duration::from_secs(8);

/// Returns once the gateway is stopping and every session has ended.
pub async fn serve(gateway: &Gateway, listener: Option<TcpListener>) {
    let mut tasks = JoinSet::new();
    for (index, peer) in gateway.settings().peers.iter().enumerate() {
        if let Some(address) = &peer.connect {
            tasks.spawn(dial(gateway.clone(), index, address.clone()));
        }
    }
    if let Some(listener) = listener {
        gateway.stopping.run_until_cancelled(answer(gateway, listener, &mut tasks)).await;
    }
    gateway.stopping.cancelled().await;
    tasks.join_all().await;
}

async fn dial(gateway: Gateway, peer: PeerIndex, address: String) {
    let (mut pause, mut fault) = (FIRST_REDIAL, Fault::new(format!("dialling {address}")));
    loop {
        let attempt = async {
            let stream = timeout(HANDSHAKE_TIMEOUT, net::dial(&address)).await??;
            greet(&gateway, stream, Role::Active(peer)).await
        };
        if let Some(session) = fault.note(attempt.await) {
            converse(&gateway, session).await;
            pause = FIRST_REDIAL;
        }
        if gateway.stopping.run_until_cancelled(sleep(pause)).await.is_none() {
            return;
        }
        pause = SLOWEST_REDIAL.min(pause * 2);
    }
}

async fn answer(gateway: &Gateway, listener: TcpListener, tasks: &mut JoinSet<()>) {
    let mut callers = HashMap::new();
    for &address in gateway.settings().peers.iter().flat_map(|peer| &peer.accept_from) {
        let fault = || Arc::new(Mutex::new(Fault::new(format!("answering {address}"))));
        let (places, _) = callers.entry(address).or_insert_with(|| (Arc::new(Semaphore::new(0)), fault()));
        places.add_permits(CONNECTIONS_PER_PEER);
    }
    let (mut accepting, mut last_stranger) = (Fault::new("accepting connections"), None);
    loop {
        let Some((stream, from)) = accepting.note(listener.accept().await) else {
            sleep(FIRST_REDIAL).await;
            continue;
        };
        while tasks.try_join_next().is_some() {}
        let from = from.ip().to_canonical();
        let Some((places, fault)) = callers.get(&from).cloned() else {
            if last_stranger.replace(from) != Some(from) {
                tracing::warn!("closed a connection from {from}, which no peer's accept_from lists");
            }
            continue;
        };
        let Ok(place) = places.try_acquire_owned() else {
            fault.lock().await.fail("it has too many connections");
            continue;
        };
        let gateway = gateway.clone();
        tasks.spawn(async move {
            let greeted = greet(&gateway, stream, Role::Passive).await;
            let session = fault.lock().await.note(greeted);
            if let Some(session) = session {
                converse(&gateway, session).await;
            }
            drop(place);
        });
    }
}

async fn greet(gateway: &Gateway, stream: TcpStream, role: Role) -> Result<(Connection, Terms), Error> {
    timeout(HANDSHAKE_TIMEOUT, handshake(gateway, stream, role)).await?
}

async fn converse(gateway: &Gateway, (connection, terms): (Connection, Terms)) {
    let span = tracing::info_span!("session", peer = %gateway.settings().peers[terms.peer].id);
    let session = async {
        tracing::info!("began");
        match session::run(gateway, connection, terms).await {
            Ok(()) => tracing::info!("ended"),
            Err(error) => tracing::warn!("ended: {error}"),
        }
    };
    session.instrument(span).await;
}
