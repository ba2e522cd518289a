//! Posts each alarm to a web server, until that takes it.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use axum::body::Body;
use axum::http::{HeaderValue, Request, StatusCode, Uri, header};
use embermesh_client::net;
use embermesh_client::tls::{self, Authorities};
use futures_util::future::try_join;
use futures_util::{StreamExt, TryFutureExt};
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::ServerName;

use super::{Alarm, cap, outlet};
use crate::Post;
use crate::picture::alarms::{Outcome, Outlet};
use crate::settings::{self, Format};

/// It doubles for an alarm that has had no answer, since a slow server acts on each try.
const PATIENCE: Duration = Duration::from_secs(10);
const MOST_DOUBLINGS: u32 = 3;
/// A wrong `Retry-After` must not end all paging.
const LONGEST_REST: Duration = Duration::from_secs(300);
/// Of a refusal's body.
const REASON_BYTES: usize = 200;
const REASON_PATIENCE: Duration = Duration::from_secs(1);

/// Why the server does not have an alarm, or may not.
#[derive(Debug, thiserror::Error)]
#[error("{cause}")]
pub struct Untaken {
    outcome: Outcome,
    cause: String,
}

struct Answer {
    status: StatusCode,
    retry_after: Duration,
    /// The beginning of a refusal's body.
    reason: Vec<u8>,
}

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

pub struct Webhook {
    /// The rest of the URL may be a secret, so only this is ever shown.
    host_and_port: String,
    url: Uri,
    tls: Option<(TlsConnector, ServerName<'static>)>,
    authorization: Option<HeaderValue>,
    format: Format,
}

impl Webhook {
    pub fn new(settings: &settings::Webhook) -> Result<Self> {
        let advice = "`post.webhook.url` must be a URL such as \"https://pager.example/hook\"";
        let url: Uri = settings.url.parse().context(advice)?;
        let (Some(scheme @ ("http" | "https")), Some(authority)) = (url.scheme_str(), url.authority()) else {
            bail!(advice)
        };
        ensure!(!authority.as_str().contains('@'), "`post.webhook.url` can have no password; use `authorization_file`");
        let (host, is_secure) = (authority.host(), scheme == "https");
        ensure!(!host.is_empty() && (authority.as_str() == host || authority.port_u16() > Some(0)), advice);
        ensure!(is_secure || settings.authorities.is_none(), "`post.webhook.authorities` needs a URL with https");
        let secure = || {
            let listed = settings.authorities.as_deref();
            let authorities = listed.map_or_else(|| Ok(Authorities::of_system()), Authorities::load)?;
            let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned()).context(advice)?;
            anyhow::Ok((tls::connector(authorities, None), name))
        };
        let secret = settings.authorization_file.as_deref().map(embermesh_trust::read_secret).transpose()?;
        let authorization = secret.map(|text| HeaderValue::from_str(text.trim_start_matches('\u{feff}').trim()));
        Ok(Self {
            host_and_port: format!("{host}:{}", authority.port_u16().unwrap_or(if is_secure { 443 } else { 80 })),
            tls: is_secure.then(secure).transpose()?,
            authorization: authorization.transpose().context("`post.webhook.authorization_file` must have one line")?,
            format: settings.format,
            url,
        })
    }

    /// Returns the server's status, if that says that it has the alarm. `unanswered` counts its tries that had no answer.
    pub async fn send(&self, alarm: &Alarm, fleet: &str, unanswered: u32) -> Result<StatusCode, Untaken> {
        let patience = PATIENCE * (1 << unanswered.min(MOST_DOUBLINGS));
        let mut answer = self.call(alarm, fleet, &alarm.id, patience).await?;
        if answer.status == StatusCode::UNPROCESSABLE_ENTITY {
            // So says a server that has had this key with another post's body, but so may one that has had nothing.
            answer = self.call(alarm, fleet, &format!("{}@{}", alarm.id, alarm.post), patience).await?;
        }
        let Answer { status, retry_after, reason } = answer;
        let outcome = match status {
            _ if status.is_success() => return Ok(status),
            StatusCode::REQUEST_TIMEOUT | StatusCode::TOO_MANY_REQUESTS => Outcome::Down(retry_after),
            _ if status.is_server_error() => Outcome::Down(retry_after),
            _ => Outcome::Refused,
        };
        let reason = self.without_secrets(&String::from_utf8_lossy(&reason));
        let colon = if reason.is_empty() { "" } else { ": " };
        Err(Untaken { outcome, cause: format!("{} answered {status}{colon}{reason}", self.host_and_port) })
    }

    /// One line of the start of what a server has said. It may well quote the request.
    fn without_secrets(&self, said: &str) -> String {
        let authorization = self.authorization.as_ref().and_then(|value| value.to_str().ok()).unwrap_or_default();
        let request = format!("{} {} {authorization}", self.url.path(), self.url.query().unwrap_or_default());
        let secrets = request.split(['/', '&', '=', ' ']).filter(|word| word.len() > 4);
        let said = secrets.fold(said.to_owned(), |said, secret| said.replace(secret, "..."));
        let words = said.split(|c: char| c.is_whitespace() || c.is_control()).filter(|word| !word.is_empty());
        let line = Vec::from_iter(words).join(" ");
        line[..line.floor_char_boundary(REASON_BYTES)].into()
    }

    async fn call(&self, alarm: &Alarm, fleet: &str, key: &str, patience: Duration) -> Result<Answer, Untaken> {
        let mut outcome = Outcome::Down(Duration::ZERO);
        let call = async {
            let (request, stream) = (self.request(alarm, fleet, key)?, self.connect().await?);
            // If the connection breaks, the server may have died before it acted.
            outcome = Outcome::Unanswered;
            exchange(stream, request).await.inspect_err(|_| outcome = Outcome::Down(Duration::ZERO))
        };
        let answer = timeout(patience, call).await.context("it does not answer").flatten();
        answer.map_err(|failure| Untaken { outcome, cause: format!("{}: {failure:#}", self.host_and_port) })
    }

    fn request(&self, alarm: &Alarm, fleet: &str, key: &str) -> Result<Request<Body>> {
        let (media_type, body) = match self.format {
            Format::Json => ("application/json", alarm.to_json()),
            Format::Cap => (cap::MEDIA_TYPE, cap::of(alarm, fleet).into_bytes()),
        };
        let query = self.url.query().map(|query| format!("?{query}")).unwrap_or_default();
        let mut request = Request::post(format!("{}{query}", self.url.path()))
            .header(header::HOST, self.url.authority().map_or("", |authority| authority.as_str()))
            .header(header::USER_AGENT, concat!("embermesh/", env!("CARGO_PKG_VERSION")))
            .header(header::CONTENT_TYPE, media_type)
            .header("Idempotency-Key", key)
            .body(Body::from(body))?;
        request.headers_mut().extend(self.authorization.clone().map(|value| (header::AUTHORIZATION, value)));
        Ok(request)
    }

    async fn connect(&self) -> Result<Box<dyn Stream>> {
        let tcp = net::dial(&self.host_and_port).await?;
        Ok(match &self.tls {
            Some((tls, name)) => Box::new(tls.connect(name.clone(), tcp).await.context("TLS failed")?),
            None => Box::new(tcp),
        })
    }
}

async fn exchange(stream: Box<dyn Stream>, request: Request<Body>) -> Result<Answer> {
    let (mut requests, connection) = http1::handshake(TokioIo::new(stream)).await?;
    // However the connection ends, the request learns of it.
    let carry = async {
        _ = connection.await;
        std::future::pending().await
    };
    let ask = async {
        let (head, body) = requests.send_request(request).await?.into_parts();
        let (mut body, mut reason) = (Body::new(body).into_data_stream(), Vec::new());
        // More is read than is shown, so that no secret is cut in two.
        let read = async {
            while let Some(Ok(bytes)) = body.next().await.filter(|_| reason.len() < 20 * REASON_BYTES) {
                reason.extend(bytes);
            }
        };
        if !head.status.is_success() {
            _ = timeout(REASON_PATIENCE, read).await;
        }
        let retry_after = head.headers.get(header::RETRY_AFTER).and_then(|value| wait_in(value.to_str().ok()?));
        Ok(Answer { status: head.status, retry_after: retry_after.unwrap_or_default().min(LONGEST_REST), reason })
    };
    tokio::select! {
        answer = ask => answer,
        never = carry => never,
    }
}

/// `Retry-After` has seconds or a date.
fn wait_in(retry_after: &str) -> Option<Duration> {
    let until_a_date = || httpdate::parse_http_date(retry_after).ok()?.duration_since(SystemTime::now()).ok();
    retry_after.parse().ok().map(Duration::from_secs).or_else(until_a_date)
}

pub fn serve(post: Post, webhook: Arc<Webhook>) -> impl Future<Output = Result<()>> {
    try_join(outlet::watch(post.clone(), Outlet::Webhook, false), keep_calling(post, webhook)).map_ok(drop)
}

async fn keep_calling(post: Post, webhook: Arc<Webhook>) -> Result<()> {
    let (webhook, fleet) = (&webhook, &post.fleet);
    let offer = |alarm, unanswered| async move {
        Ok(match webhook.send(&alarm, fleet, unanswered).await {
            Ok(_) => (Outcome::Taken, None),
            Err(Untaken { outcome, cause }) => (outcome, Some(format!("alarms wait here for {cause}"))),
        })
    };
    match outlet::serve(&post, Outlet::Webhook, offer).await? {}
}
