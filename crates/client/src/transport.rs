//! HTTP/1.1 over a Unix socket or TCP, with connections kept for reuse.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use std::{fmt, io};

use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full};
use hyper::body::{Bytes, Incoming};
use hyper::client::conn::http1::{self, SendRequest};
use hyper::{Method, Request, header, http};
use hyper_util::rt::TokioIo;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::UnixStream;
use tokio::sync::Notify;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_util::io::{InspectReader, InspectWriter};

use crate::Error;
use crate::json::limits::{IDLE_CONNECTION, MAX_WAIT};
use crate::json::{Problem, Seconds};
use crate::net::dial;

/// Well inside the node's own limit, so that it never closes a connection just as we reuse it.
const REUSE_WITHIN: Duration = Duration::from_secs(IDLE_CONNECTION.as_secs() / 2);
/// A machine that loses power closes no connection, so this long with no byte moving, beyond a read's wait, ends a call.
const SILENCE: Duration = Duration::from_secs(60);

pub(crate) type Body = UnsyncBoxBody<Bytes, io::Error>;

#[derive(Clone)]
pub enum Address {
    Unix(PathBuf),
    Tcp {
        host_and_port: String,
        token: String,
    },
    /// [`crate::tls::connector`] makes the connector.
    Tls {
        host_and_port: String,
        token: String,
        connector: TlsConnector,
    },
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Unix(path) => path.display().fmt(f),
            Self::Tcp { host_and_port, .. } | Self::Tls { host_and_port, .. } => host_and_port.fmt(f),
        }
    }
}

struct Connection {
    requests: SendRequest<Body>,
    bytes_moved: Arc<Notify>,
}

#[derive(Default, Deserialize)]
struct Wait {
    wait_s: Seconds,
}

pub(crate) struct Transport {
    address: Address,
    idle: Mutex<Vec<(Connection, Instant)>>,
}

impl Transport {
    pub fn new(address: Address) -> Self {
        Self { address, idle: Mutex::default() }
    }

    pub fn request(&self, method: Method, path: &str, query: &impl Serialize) -> Result<http::request::Builder, Error> {
        let query = serde_urlencoded::to_string(query).map_err(Error::bad_request)?;
        let target = if query.is_empty() { path.to_owned() } else { format!("{path}?{query}") };
        let request = Request::builder().method(method).uri(target).header(header::HOST, "node");
        Ok(match &self.address {
            Address::Unix(_) => request,
            Address::Tcp { token, .. } | Address::Tls { token, .. } => {
                request.header(header::AUTHORIZATION, format!("Bearer {token}"))
            }
        })
    }

    pub async fn get<T: DeserializeOwned>(&self, path: &str, query: &impl Serialize) -> Result<T, Error> {
        self.ask(Method::GET, path, query).await
    }

    pub async fn ask<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        query: &impl Serialize,
    ) -> Result<T, Error> {
        let request = self.request(method, path, query)?.body(Body::default());
        self.exchange(request.map_err(Error::bad_request)?, read_json).await
    }

    pub async fn post<T: DeserializeOwned>(&self, path: &str, json: &impl Serialize) -> Result<T, Error> {
        self.send(Method::POST, path, json).await
    }

    pub async fn send<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        json: &impl Serialize,
    ) -> Result<T, Error> {
        self.send_with(method, path, &(), json).await
    }

    pub async fn send_with<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        query: &impl Serialize,
        json: &impl Serialize,
    ) -> Result<T, Error> {
        let body = Full::from(serde_json::to_vec(json).map_err(Error::bad_request)?);
        let request = self.request(method, path, query)?.header(header::CONTENT_TYPE, "application/json");
        let request = request.body(body.map_err(|never| match never {}).boxed_unsync());
        self.exchange(request.map_err(Error::bad_request)?, read_json).await
    }

    /// Sends a request, and hands the body of a successful reply to `read`.
    pub async fn exchange<T, F>(&self, request: Request<Body>, read: impl FnOnce(Incoming) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let Wait { wait_s } = serde_urlencoded::from_str(request.uri().query().unwrap_or_default()).unwrap_or_default();
        let patience = wait_s.0.min(MAX_WAIT) + SILENCE;
        let connection = timeout(SILENCE, self.connection()).await;
        let mut connection = connection.map_err(|late| self.unreachable(late.into()))??;
        let answer = async {
            let reply = connection.requests.send_request(request).await?;
            let status = reply.status();
            if status.is_success() {
                return read(reply.into_body()).await;
            }
            Err(match read_json::<Problem>(reply.into_body()).await {
                Err(_) if status.is_server_error() => Error::unavailable(format!("a proxy answered {status}")),
                problem => problem?.into(),
            })
        };
        let silence = async { while timeout(patience, connection.bytes_moved.notified()).await.is_ok() {} };
        let value = tokio::select! {
            answer = answer => answer?,
            () = silence => return Err(Error::unavailable(format!("{} has stopped answering", self.address))),
        };
        self.idle().push((connection, Instant::now()));
        Ok(value)
    }

    fn unreachable(&self, source: io::Error) -> Error {
        Error::Unreachable { address: self.address.to_string(), source }
    }

    async fn connection(&self) -> Result<Connection, Error> {
        while let Some((mut connection, last_used)) = self.take_idle() {
            if last_used.elapsed() < REUSE_WITHIN && connection.requests.ready().await.is_ok() {
                return Ok(connection);
            }
        }
        let unreachable = |source| self.unreachable(source);
        match &self.address {
            Address::Unix(path) => speak_http(UnixStream::connect(path).await.map_err(unreachable)?).await,
            Address::Tcp { host_and_port, .. } => speak_http(dial(host_and_port).await.map_err(unreachable)?).await,
            Address::Tls { host_and_port, connector, .. } => {
                let host = host_and_port.rsplit_once(':').unwrap_or_default().0.trim_matches(['[', ']']);
                let stream = dial(host_and_port).await.map_err(unreachable)?;
                let name = ServerName::try_from(host.to_owned()).map_err(Error::bad_request)?;
                speak_http(connector.connect(name, stream).await.map_err(unreachable)?).await
            }
        }
    }

    fn take_idle(&self) -> Option<(Connection, Instant)> {
        self.idle().pop()
    }

    fn idle(&self) -> MutexGuard<'_, Vec<(Connection, Instant)>> {
        self.idle.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

async fn speak_http(stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static) -> Result<Connection, Error> {
    let bytes_moved = Arc::new(Notify::new());
    let [on_read, on_write] = [0; 2].map(|_| Arc::clone(&bytes_moved)).map(|moved| move |_: &[u8]| moved.notify_one());
    let stream = InspectReader::new(InspectWriter::new(stream, on_write), on_read);
    let (requests, connection) = http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    Ok(Connection { requests, bytes_moved })
}

pub(crate) async fn read_json<T: DeserializeOwned>(body: Incoming) -> Result<T, Error> {
    serde_json::from_slice(&body.collect().await?.to_bytes()).map_err(Error::bad_reply)
}
