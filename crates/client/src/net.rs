//! Reaching a host by its name, and telling whether it still sends, for the clients, the bridges and the gateway.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use std::{io, thread};

use futures_util::future::select_ok;
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use tokio_util::io::InspectReader;

/// How long each address of a name is tried before the next joins it (RFC 8305).
const HEAD_START: Duration = Duration::from_millis(250);

/// A connection that has a [`Pulse`].
pub type Watched = InspectReader<TcpStream, Box<dyn FnMut(&[u8]) + Send + Sync>>;

/// Tells a slow link from a dead one. It sits below TLS, which yields nothing until a whole record has come.
pub struct Pulse(Arc<AtomicBool>);

impl Pulse {
    pub fn of(stream: TcpStream) -> (Watched, Self) {
        let has_read = Arc::<AtomicBool>::default();
        let pulse = Self(has_read.clone());
        (InspectReader::new(stream, Box::new(move |bytes| _ = has_read.fetch_or(!bytes.is_empty(), Relaxed))), pulse)
    }

    /// Waits for a `read` of the connection, or returns `None` once a whole span of `patience` has brought no byte.
    pub async fn while_alive<T>(&self, patience: Duration, read: impl Future<Output = T>) -> Option<T> {
        tokio::pin!(read);
        loop {
            self.0.store(false, Relaxed);
            let outcome = timeout(patience, &mut read).await.ok();
            if outcome.is_some() || !self.0.load(Relaxed) {
                return outcome;
            }
        }
    }
}

/// Every address of a name, and at least one.
pub async fn look_up(host_and_port: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = host_and_port.parse() {
        return Ok(vec![address]);
    }
    // A runtime waits for its own threads when it ends, and a dead name server holds one for a minute.
    let (name, (answer, answered)) = (host_and_port.to_owned(), oneshot::channel());
    thread::Builder::new().spawn(move || answer.send(name.to_socket_addrs()))?;
    let addresses: Vec<_> = answered.await.map_err(io::Error::other)??.collect();
    if addresses.is_empty() { Err(io::Error::other("the name has no address")) } else { Ok(addresses) }
}

/// Connects to whichever address of a name answers first. The caller sets the deadline.
pub async fn dial(host_and_port: &str) -> io::Result<TcpStream> {
    race(look_up(host_and_port).await?).await
}

async fn race(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let attempt = async |(address, turn): (SocketAddr, u32)| {
        if turn > 0 {
            sleep(turn * HEAD_START).await;
        }
        TcpStream::connect(address).await
    };
    let (stream, _) = select_ok(addresses.into_iter().zip(0..).map(|it| Box::pin(attempt(it)))).await?;
    stream.set_nodelay(true).map(|()| stream)
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[tokio::test]
    async fn an_address_that_is_silent_or_refuses_does_not_hide_the_next() {
        let bound = || {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            socket
        };
        // Linux ignores a caller while the listener's queue is full.
        let (silent, refusing) = (bound().listen(0).unwrap(), bound());
        let _in_queue = TcpStream::connect(silent.local_addr().unwrap()).await.unwrap();
        let sound = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses = [silent.local_addr(), refusing.local_addr(), sound.local_addr()].map(Result::unwrap);
        assert_eq!(race(addresses.into()).await.unwrap().peer_addr().unwrap(), addresses[2]);
    }
}
