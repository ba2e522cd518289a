//! Large messages, streamed in and out a chunk at a time.

use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use embermesh_api::{Reply, Request};
use embermesh_bundle::MessageId;
use embermesh_client::json::limits::IDLE_CONNECTION;
use embermesh_client::json::{Accepted, BodyQuery, FileQuery};
use futures_util::{StreamExt, TryStreamExt, stream};
use http_body_util::BodyExt;
use tokio::time::timeout;

use super::sending::{accepted, check_deadline};
use super::{Failure, Json, Path, Query};
use crate::Handle;

const DOWNLOAD_CHUNK_BYTES: u64 = 128 << 10;

/// Raw bytes.
#[derive(utoipa::ToSchema)]
#[schema(value_type = String, format = Binary)]
#[expect(dead_code, reason = "it only names a schema")]
pub(super) struct Octets(Vec<u8>);

/// Submit the request's body as one message, of up to 256 MiB
///
/// `Content-Length` is required. With `Expect: 100-continue`, a refusal is answered before the body is sent. A repeat
/// is answered after it, since the bodies are compared. If the body stops short, nothing is accepted.
#[utoipa::path(
    post, path = "/v1/files", params(FileQuery),
    request_body(content = inline(Octets), content_type = "application/octet-stream"),
    responses((status = 200, body = Accepted), Failure),
)]
pub async fn upload(
    State(node): State<Handle>,
    query: Result<Query<FileQuery>, Failure>,
    mut body: Body,
) -> Result<Json<Accepted>, Failure> {
    let id = match begin(&node, query, body.size_hint().exact()).await {
        Ok(Reply::Uploading(id)) => id,
        settled => return accepted(settled?),
    };
    accepted(Upload { node, id, ended: false }.feed(&mut body).await?)
}

async fn begin(node: &Handle, query: Result<Query<FileQuery>, Failure>, len: Option<u64>) -> Result<Reply, Failure> {
    let Query(query) = query?;
    let (before_s, envelope) = (query.before_s, query.try_into().map_err(Failure::bad_request)?);
    check_deadline(before_s)?;
    let no_length = || Failure::new(StatusCode::LENGTH_REQUIRED, "length_required", "a file needs a Content-Length");
    let reply = node.call(Request::BeginUpload { envelope, len: len.ok_or_else(no_length)? }).await?;
    if let (&Reply::Uploading(upload), Some(_)) = (&reply, before_s) {
        // It is queued ahead of the first chunk.
        drop(node.call(Request::StartLifetime(upload)));
    }
    Ok(reply)
}

/// Gives its space back if it is dropped early, as it is when the client goes away.
struct Upload {
    node: Handle,
    id: MessageId,
    ended: bool,
}

impl Upload {
    /// Each chunk waits for the node's reply to the last, so a slow disk slows the client and fills no buffer.
    async fn feed(mut self, body: &mut Body) -> Result<Reply, Failure> {
        let mut chunks = BodyExt::into_data_stream(body);
        while let Some(chunk) = timeout(IDLE_CONNECTION, chunks.next()).await.map_err(|_| Failure::too_slow())? {
            let bytes = chunk.map_err(Failure::bad_request)?.into();
            let reply = self.node.call(Request::ContinueUpload { upload: self.id, bytes }).await?;
            if !matches!(reply, Reply::Uploading(_)) {
                self.ended = true;
                return Ok(reply);
            }
        }
        Err(Failure::bad_request("the body is shorter than its Content-Length"))
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        if !self.ended {
            drop(self.node.call(Request::AbortUpload(self.id)));
        }
    }
}

/// The body of an unacknowledged inbox entry, or of a message in doubt
///
/// If the message expires or the node stops on the way, the connection breaks, so a part never passes for the whole.
#[utoipa::path(
    get, path = "/v1/messages/{id}/body", params(("id" = String, Path), BodyQuery),
    responses((status = 200, body = inline(Octets), content_type = "application/octet-stream"), Failure),
)]
pub async fn download(
    State(node): State<Handle>,
    Path(id): Path<MessageId>,
    Query(part): Query<BodyQuery>,
) -> Result<impl IntoResponse, Failure> {
    stream_body(node, part, move |offset, max_bytes| Request::ReadBody { id, offset, max_bytes }).await
}

/// `read` makes the request for at most so many bytes from an offset.
pub(super) async fn stream_body(
    node: Handle,
    part: BodyQuery,
    read: impl Fn(u64, usize) -> Request + Copy + Send + 'static,
) -> Result<impl IntoResponse, Failure> {
    let end = part.offset.saturating_add(part.max_bytes.unwrap_or(u64::MAX));
    let chunk_at = move |offset: u64| read(offset, end.saturating_sub(offset).min(DOWNLOAD_CHUNK_BYTES) as usize);
    // The first chunk is read before the status is sent, so that a refusal can be told properly.
    let first = read_chunk(&node, chunk_at(part.offset)).await?;
    let rest = stream::try_unfold((node, part.offset + first.len() as u64), move |(node, offset)| async move {
        let chunk = read_chunk(&node, chunk_at(offset)).await?;
        let next = offset + chunk.len() as u64;
        Ok::<_, Failure>((next > offset).then_some((chunk, (node, next))))
    });
    let chunks = stream::iter([Ok(first)]).chain(rest.into_stream());
    Ok(([(header::CONTENT_TYPE, "application/octet-stream")], Body::from_stream(chunks)))
}

async fn read_chunk(node: &Handle, request: Request) -> Result<Vec<u8>, Failure> {
    match node.call(request).await? {
        Reply::Body(bytes) => Ok(bytes),
        other => Err(other.into()),
    }
}
