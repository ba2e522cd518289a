//! HTTP/1.1 over a Unix socket or TCP, with connections kept for reuse.

use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use std::{fmt, io};

use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full};
use hyper::body::{Bytes, Incoming};
use hyper::client::conn::http1::{self, SendRequest};
use hyper::{Method, Request, header, http};
use hyper_util::rt::TokioIo;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpStream, UnixStream};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::ServerName;

use crate::Error;
use crate::json::Problem;
use crate::json::limits::IDLE_CONNECTION;

/// Well inside the node's own limit, so that it never closes a connection just as we reuse it.
const REUSE_WITHIN: Duration = Duration::from_secs(IDLE_CONNECTION.as_secs() / 2);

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

pub(crate) struct Transport {
    address: Address,
    idle: Mutex<Vec<(SendRequest<Body>, Instant)>>,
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
        let body = Full::from(serde_json::to_vec(json).map_err(Error::bad_request)?);
        let request = self.request(method, path, &())?.header(header::CONTENT_TYPE, "application/json");
        let request = request.body(body.map_err(|never| match never {}).boxed_unsync());
        self.exchange(request.map_err(Error::bad_request)?, read_json).await
    }

    /// Sends a request, and hands the body of a successful reply to `read`.
    pub async fn exchange<T, F>(&self, request: Request<Body>, read: impl FnOnce(Incoming) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let mut connection = self.connection().await?;
        let reply = connection.send_request(request).await?;
        if !reply.status().is_success() {
            return Err(read_json::<Problem>(reply.into_body()).await?.into());
        }
        let value = read(reply.into_body()).await?;
        self.idle().push((connection, Instant::now()));
        Ok(value)
    }

    async fn connection(&self) -> Result<SendRequest<Body>, Error> {
        while let Some((mut connection, last_used)) = self.take_idle() {
            if last_used.elapsed() < REUSE_WITHIN && connection.ready().await.is_ok() {
                return Ok(connection);
            }
        }
        let unreachable = |source| Error::Unreachable { address: self.address.to_string(), source };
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

    fn take_idle(&self) -> Option<(SendRequest<Body>, Instant)> {
        self.idle().pop()
    }

    fn idle(&self) -> MutexGuard<'_, Vec<(SendRequest<Body>, Instant)>> {
        self.idle.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

async fn dial(host_and_port: &str) -> io::Result<TcpStream> {
    let stream = TcpStream::connect(host_and_port).await?;
    stream.set_nodelay(true).map(|()| stream)
}

async fn speak_http(stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static) -> Result<SendRequest<Body>, Error> {
    let (requests, connection) = http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    Ok(requests)
}

pub(crate) async fn read_json<T: DeserializeOwned>(body: Incoming) -> Result<T, Error> {
    serde_json::from_slice(&body.collect().await?.to_bytes()).map_err(Error::bad_reply)
}
