//! Posts each alarm to a web server, until that takes it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use axum::body::Body;
use axum::http::{HeaderValue, Request, StatusCode, Uri, header};
use embermesh_client::net;
use embermesh_client::tls::{self, Authorities};
use futures_util::stream::{FuturesUnordered, StreamExt};
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::ServerName;

use super::{Alarm, REST_AFTER_FAILURE, cap, next};
use crate::Post;
use crate::picture::alarms::{Outcome, Outlet};
use crate::settings::{self, Format};
use crate::troubles::Part;

const PATIENCE: Duration = Duration::from_secs(10);
const MOST_AT_ONCE: usize = 8;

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

    /// Returns the server's status, if that says that it has the alarm.
    pub async fn send(&self, alarm: &Alarm, fleet: &str) -> Result<StatusCode> {
        let status = timeout(PATIENCE, self.call(alarm, fleet)).await.context("it does not answer").flatten();
        let status = status.with_context(|| self.host_and_port.clone())?;
        ensure!(status.is_success(), "{} answered {status}", self.host_and_port);
        Ok(status)
    }

    async fn call(&self, alarm: &Alarm, fleet: &str) -> Result<StatusCode> {
        let (media_type, body) = match self.format {
            Format::Json => ("application/json", alarm.to_json()),
            Format::Cap => (cap::MEDIA_TYPE, cap::of(alarm, fleet).into_bytes()),
        };
        let query = self.url.query().map(|query| format!("?{query}")).unwrap_or_default();
        let mut request = Request::post(format!("{}{query}", self.url.path()))
            .header(header::HOST, self.url.authority().map_or("", |authority| authority.as_str()))
            .header(header::USER_AGENT, concat!("embermesh/", env!("CARGO_PKG_VERSION")))
            .header(header::CONTENT_TYPE, media_type)
            .header("Idempotency-Key", &alarm.id)
            .body(Body::from(body))?;
        request.headers_mut().extend(self.authorization.clone().map(|value| (header::AUTHORIZATION, value)));
        let tcp = net::dial(&self.host_and_port).await?;
        match &self.tls {
            Some((tls, name)) => exchange(tls.connect(name.clone(), tcp).await.context("TLS failed")?, request).await,
            None => exchange(tcp, request).await,
        }
    }
}

async fn exchange(stream: impl AsyncRead + AsyncWrite + Unpin, request: Request<Body>) -> Result<StatusCode> {
    let (mut requests, connection) = http1::handshake(TokioIo::new(stream)).await?;
    // However the connection ends, the request learns of it.
    let carry = async {
        _ = connection.await;
        std::future::pending().await
    };
    tokio::select! {
        reply = requests.send_request(request) => Ok(reply?.status()),
        never = carry => never,
    }
}

/// A call that hangs holds up no other.
pub async fn serve(post: Post, webhook: Arc<Webhook>) -> Result<()> {
    let (mut calls, mut is_failing) = (FuturesUnordered::new(), false);
    let (post, webhook) = (&post, &webhook);
    loop {
        let room = MOST_AT_ONCE - calls.len();
        let due = async {
            sleep(if is_failing { REST_AFTER_FAILURE } else { Duration::ZERO }).await;
            next(post, Outlet::Webhook, if is_failing { 1 } else { room }).await
        };
        tokio::select! {
            due = due, if room > 0 => for (turn, alarm) in due {
                post.with(|picture, now| picture.alarms.hold(Outlet::Webhook, turn, now.plus(2 * PATIENCE)));
                calls.push(async move { (turn, webhook.send(&alarm, &post.fleet).await) });
            },
            Some((turn, sent)) = calls.next() => {
                is_failing = sent.is_err();
                match sent {
                    Ok(_) => post.troubles.end(Part::Webhook),
                    Err(failure) => post.troubles.begin(Part::Webhook, format!("alarms wait here for {failure:#}")),
                }
                let outcome = if is_failing { Outcome::Failed } else { Outcome::Taken };
                post.with(|picture, now| picture.alarms.handle_outcome(Outlet::Webhook, turn, outcome, now));
            }
        }
    }
}
