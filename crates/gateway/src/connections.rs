//! Dialling peers and answering them.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tracing::Instrument;

use crate::Gateway;
use crate::routes::PeerIndex;
use crate::tcpcl::handshake::{Role, handshake};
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
    let mut pause = FIRST_REDIAL;
    loop {
        let attempt = async {
            let stream = timeout(HANDSHAKE_TIMEOUT, TcpStream::connect(&address)).await??;
            converse(&gateway, stream, Role::Active(peer)).await
        };
        match attempt.await {
            Ok(()) => pause = FIRST_REDIAL,
            // One line for each outage is enough.
            Err(error) if pause == FIRST_REDIAL => tracing::warn!("no session with {address}, still trying: {error}"),
            Err(error) => tracing::debug!("no session with {address}: {error}"),
        }
        if gateway.stopping.run_until_cancelled(sleep(pause)).await.is_none() {
            return;
        }
        pause = SLOWEST_REDIAL.min(pause * 2);
    }
}

async fn answer(gateway: &Gateway, listener: TcpListener, tasks: &mut JoinSet<()>) {
    let mut places = HashMap::<_, Arc<Semaphore>>::new();
    for &address in gateway.settings().peers.iter().flat_map(|peer| &peer.accept_from) {
        places.entry(address).or_insert_with(|| Arc::new(Semaphore::new(0))).add_permits(CONNECTIONS_PER_PEER);
    }
    loop {
        let (stream, from): (_, SocketAddr) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                sleep(FIRST_REDIAL).await;
                continue;
            }
        };
        while tasks.try_join_next().is_some() {}
        match places.get(&from.ip().to_canonical()).map(|places| places.clone().try_acquire_owned()) {
            None => tracing::warn!("closed a connection from {from}, which no peer's accept_from lists"),
            Some(Err(_)) => tracing::warn!("closed a connection from {from}, which has too many"),
            Some(Ok(place)) => {
                let gateway = gateway.clone();
                tasks.spawn(async move {
                    if let Err(error) = converse(&gateway, stream, Role::Passive).await {
                        tracing::warn!("no session with {from}: {error}");
                    }
                    drop(place);
                });
            }
        }
    }
}

/// Fails only if no session began.
async fn converse(gateway: &Gateway, stream: TcpStream, role: Role) -> Result<(), Error> {
    let (connection, terms) = timeout(HANDSHAKE_TIMEOUT, handshake(gateway, stream, role)).await??;
    let span = tracing::info_span!("session", peer = %gateway.settings().peers[terms.peer].id);
    let session = async {
        tracing::info!("began");
        match session::run(gateway, connection, terms).await {
            Ok(()) => tracing::info!("ended"),
            Err(error) => tracing::warn!("ended: {error}"),
        }
    };
    session.instrument(span).await;
    Ok(())
}
