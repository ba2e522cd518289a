//! Streams large messages, without holding them in memory.

use std::sync::Arc;
use std::time::SystemTime;

use embermesh_api::{Accepted, Envelope};
use embermesh_bundle::MessageId;
use futures_util::{FutureExt, TryStreamExt};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper::{Method, StatusCode, header};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;
use tokio_util::io::ReaderStream;

use crate::sending::unix_time;
use crate::transport::{Body, read_json};
use crate::{Client, Error, json};

const CHUNK_BYTES: usize = 128 << 10;

impl Client {
    /// Submits the next `len` bytes of `source` as one message. If they stop short, nothing is accepted.
    pub async fn upload(
        &self,
        envelope: Envelope,
        len: u64,
        source: impl AsyncRead + Send + 'static,
    ) -> Result<Accepted, Error> {
        self.upload_before(None, envelope, len, source).await
    }

    /// With a `deadline` for its beginning, the lifetime counts from that beginning, so that no pause adds to it.
    pub async fn upload_before(
        &self,
        deadline: Option<SystemTime>,
        envelope: Envelope,
        len: u64,
        source: impl AsyncRead + Send + 'static,
    ) -> Result<Accepted, Error> {
        let query = json::FileQuery { before_s: deadline.map(unix_time), ..envelope.into() };
        // Wait for "100 Continue", so that a refusal costs no more than its headers.
        let wanted = Arc::new(Notify::new());
        let chunks = ReaderStream::with_capacity(source.take(len), CHUNK_BYTES).map_ok(Frame::data);
        let chunks = Arc::clone(&wanted).notified_owned().map(|()| chunks).flatten_stream();

        let mut request = (self.0.request(Method::POST, "/v1/files", &query)?)
            .header(header::CONTENT_LENGTH, len)
            .header(header::EXPECT, "100-continue")
            .header(header::CONNECTION, "close")
            .body(StreamBody::new(chunks).boxed_unsync())
            .map_err(Error::bad_request)?;
        hyper::ext::on_informational(&mut request, move |reply| {
            if reply.status() == StatusCode::CONTINUE {
                wanted.notify_one();
            }
        });
        Ok(self.0.exchange(request, read_json::<json::Accepted>).await?.into())
    }

    /// Writes the body of an unacknowledged inbox entry, or of a message in doubt. Returns its length.
    pub async fn download(&self, id: MessageId, sink: &mut (impl AsyncWrite + Unpin)) -> Result<u64, Error> {
        self.download_whole(&format!("/v1/messages/{id}/body"), sink).await
    }

    pub async fn download_part(
        &self,
        id: MessageId,
        part: json::BodyQuery,
        sink: &mut (impl AsyncWrite + Unpin),
    ) -> Result<u64, Error> {
        self.download_from(&format!("/v1/messages/{id}/body"), part, sink).await
    }

    /// Behind a proxy, a reply that was cut off can look whole. So this also asks whether any byte follows it.
    pub(crate) async fn download_whole(&self, path: &str, sink: &mut (impl AsyncWrite + Unpin)) -> Result<u64, Error> {
        let len = self.download_from(path, json::BodyQuery::default(), sink).await?;
        match self
            .download_from(path, json::BodyQuery { offset: len, max_bytes: Some(1) }, &mut tokio::io::sink())
            .await?
        {
            0 => Ok(len),
            _ => Err(Error::unavailable(format!("only {len} of its bytes came"))),
        }
    }

    async fn download_from(
        &self,
        path: &str,
        part: json::BodyQuery,
        sink: &mut (impl AsyncWrite + Unpin),
    ) -> Result<u64, Error> {
        let request = self.0.request(Method::GET, path, &part)?;
        let request = request.body(Body::default()).map_err(Error::bad_request)?;
        self.0.exchange(request, |body| copy(body, sink)).await
    }
}

async fn copy(body: Incoming, sink: &mut (impl AsyncWrite + Unpin)) -> Result<u64, Error> {
    let mut chunks = body.into_data_stream();
    let mut len = 0;
    while let Some(chunk) = chunks.try_next().await? {
        sink.write_all(&chunk).await.map_err(Error::Local)?;
        len += chunk.len() as u64;
    }
    sink.flush().await.map_err(Error::Local)?;
    Ok(len)
}
