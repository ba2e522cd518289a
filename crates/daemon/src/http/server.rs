//! Who may connect: the Unix socket's owner and group, and over TCP whoever has the token.

use std::fs::{self, Permissions};
use std::future::ready;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use anyhow::{Context, Result, ensure};
use axum::Router;
use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::Response;
use embermesh_client::json::limits::{IDLE_CONNECTION, MAX_CONNECTIONS};
use embermesh_client::tls::{self, Identity};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use socket2::{Domain, SockAddr, Socket, Type};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream, UnixListener};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_io_timeout::TimeoutWriter;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use super::unread::discard_unread;
use super::{Failure, Token};
use crate::settings::{Api, Tcp};
use crate::{Fault, Handle};

/// Bounds a request's headers, and each chunk of an upload.
const CONNECTION_BUFFER_BYTES: usize = 128 << 10;
/// Connections over the limit that are being told so. Any more are closed without a word.
const MAX_REFUSALS: usize = 32;
/// The first byte of a TLS connection.
const TLS_HANDSHAKE: u8 = 0x16;
const REFUSAL_PATIENCE: Duration = Duration::from_secs(1);

pub struct Server {
    unix: UnixListener,
    socket_file: SocketFile,
    tcp: Option<(TcpListener, Token, Option<TlsAcceptor>)>,
    routes: Router,
    routes_without_token: Router,
}

/// Removes the file when dropped.
pub struct SocketFile(PathBuf);

impl Drop for SocketFile {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.0);
    }
}

impl Server {
    pub fn check(api: &Api) -> Result<()> {
        let too_long = || format!("{}: a socket's path may have 107 bytes; set `api.socket`", api.socket.display());
        SockAddr::unix(&api.socket).with_context(too_long)?;
        let Some(tcp) = &api.tcp else { return Ok(()) };
        anyhow::ensure!(
            tcp.tls.is_some() || tcp.plaintext || tcp.listen.ip().to_canonical().is_loopback(),
            "`api.tcp` has no `tls`, so its token could be read on that network; set `tls`, or `plaintext = true`"
        );
        read_secrets(tcp).map(drop)
    }

    pub fn bind(api: &Api, node: Handle) -> Result<Self> {
        let tcp = api.tcp.as_ref().map(|tcp| {
            let listener =
                std::net::TcpListener::bind(tcp.listen).with_context(|| format!("cannot listen on {}", tcp.listen))?;
            listener.set_nonblocking(true)?;
            let (token, tls) = read_secrets(tcp)?;
            anyhow::Ok((TcpListener::from_std(listener)?, token, tls))
        });
        Ok(Self {
            tcp: tcp.transpose()?,
            unix: bind_unix(&api.socket).with_context(|| format!("cannot listen on {}", api.socket.display()))?,
            socket_file: SocketFile(api.socket.clone()),
            routes: super::routes(node),
            routes_without_token: Router::new(),
        })
    }

    pub fn token(&self) -> Option<Token> {
        self.tcp.as_ref().map(|&(_, token, _)| token)
    }

    pub fn mount(&mut self, routes: Router) {
        self.routes = mem::take(&mut self.routes).merge(routes);
    }

    pub fn mount_without_token(&mut self, routes: Router) {
        self.routes_without_token = mem::take(&mut self.routes_without_token).merge(routes);
    }

    pub fn start(self, services: &mut JoinSet<Result<()>>) -> SocketFile {
        if let Some((listener, token, tls)) = self.tcp {
            let guarded = self.routes.clone().route_layer(middleware::from_fn_with_state(token, require_token));
            let mut door = Door::new(guarded.merge(self.routes_without_token.clone()));
            services.spawn(async move {
                loop {
                    let stream = listener.accept().await.map(|(stream, _)| stream);
                    let stream = stream.inspect(|stream| drop(stream.set_nodelay(true)));
                    match &tls {
                        Some(tls) => door.admit(stream.map(|stream| secure(stream, tls.clone()))).await,
                        None => door.admit(stream.map(|stream| ready(Some(stream)))).await,
                    }
                }
            });
        }
        let mut door = Door::new(self.routes.merge(self.routes_without_token));
        services.spawn(async move {
            loop {
                door.admit(self.unix.accept().await.map(|(stream, _)| ready(Some(stream)))).await;
            }
        });
        self.socket_file
    }
}

fn read_secrets(tcp: &Tcp) -> Result<(Token, Option<TlsAcceptor>)> {
    let identity = tcp.tls.as_ref().map(|files| Identity::load(&files.certificate, &files.key)).transpose()?;
    Ok((Token::read(&tcp.token_file)?, identity.map(|identity| tls::acceptor(identity, None))))
}

/// Shakes hands, or tells a client that speaks plain HTTP of its mistake.
async fn secure(stream: TcpStream, tls: TlsAcceptor) -> Option<TlsStream<TcpStream>> {
    let mut first = [0];
    stream.peek(&mut first).await.ok()?;
    if first != [TLS_HANDSHAKE] {
        let mistake = async || Failure::new(StatusCode::BAD_REQUEST, "needs_tls", "this port speaks TLS; use https://");
        let service = TowerToHyperService::new(Router::new().fallback(mistake));
        let _ = http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(stream), service).await;
        return None;
    }
    tls.accept(stream).await.ok()
}

fn bind_unix(path: &Path) -> Result<UnixListener> {
    if let Ok(existing) = fs::symlink_metadata(path) {
        ensure!(existing.file_type().is_socket(), "a file that is not a socket is in the way");
        let dead = std::os::unix::net::UnixStream::connect(path)
            .is_err_and(|it| it.kind() == io::ErrorKind::ConnectionRefused);
        ensure!(dead, "another process is listening there");
        fs::remove_file(path)?;
    }
    let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
    socket.bind(&SockAddr::unix(path)?)?;
    // Between `bind` and `listen`, so that there is no moment when others can connect.
    fs::set_permissions(path, Permissions::from_mode(0o660))?;
    socket.listen(1024)?;
    socket.set_nonblocking(true)?;
    Ok(UnixListener::from_std(socket.into())?)
}

async fn require_token(State(token): State<Token>, request: Request, next: Next) -> Result<Response, Failure> {
    let presented = request.headers().get(header::AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    if !presented.is_some_and(|(scheme, text)| scheme.eq_ignore_ascii_case("bearer") && token.matches(text.trim())) {
        let advice = "send the node's token as `Authorization: Bearer TOKEN`";
        return Err(Failure::new(StatusCode::UNAUTHORIZED, "unauthorized", advice));
    }
    Ok(next.run(request).await)
}

/// Serves one listener's connections, up to the limit.
struct Door {
    routes: Router,
    places: Arc<Semaphore>,
    refusals: Arc<Semaphore>,
    accepting: Fault,
}

impl Door {
    fn new(routes: Router) -> Self {
        let no_such = |status| {
            async move || Failure::new(status, "no_such_call", "there is no such call; /v1/openapi.json lists them")
        };
        let routes = routes
            .fallback(no_such(StatusCode::NOT_FOUND))
            .method_not_allowed_fallback(no_such(StatusCode::METHOD_NOT_ALLOWED))
            .layer(middleware::map_request(discard_unread));
        Self {
            routes,
            places: Semaphore::new(MAX_CONNECTIONS).into(),
            refusals: Semaphore::new(MAX_REFUSALS).into(),
            accepting: Fault::new("accepting connections"),
        }
    }

    /// A connection holds its place while it is still `opening`.
    async fn admit<S>(&mut self, accepted: io::Result<impl Future<Output = Option<S>> + Send + 'static>)
    where
        S: AsyncRead + AsyncWrite + Send + Unpin + 'static,
    {
        let Some(opening) = self.accepting.note(accepted) else { return sleep(REFUSAL_PATIENCE).await };
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(IDLE_CONNECTION).max_buf_size(CONNECTION_BUFFER_BYTES);
        let (place, routes) = if let Ok(place) = self.places.clone().try_acquire_owned() {
            (place, self.routes.clone())
        } else if let Ok(place) = self.refusals.clone().try_acquire_owned() {
            http.header_read_timeout(REFUSAL_PATIENCE).keep_alive(false);
            (place, Router::new().fallback(too_many_connections))
        } else {
            return;
        };
        tokio::spawn(async move {
            let Ok(Some(stream)) = timeout(IDLE_CONNECTION, opening).await else { return };
            // A client that stops reading would otherwise hold its place and its reply for ever.
            let mut stream = Box::pin(TimeoutWriter::new(stream));
            stream.as_mut().set_timeout_pinned(Some(IDLE_CONNECTION));
            // A client that goes away or talks nonsense harms only itself.
            let _ = http.serve_connection(TokioIo::new(stream), TowerToHyperService::new(routes)).await;
            drop(place);
        });
    }
}

async fn too_many_connections() -> Failure {
    let message = format!("the node already has {MAX_CONNECTIONS} connections");
    Failure::new(StatusCode::SERVICE_UNAVAILABLE, "too_many_connections", message)
}
