//! Messages whose keys are revoked.

use axum::extract::State;
use axum::response::{IntoResponse, Response};
use embermesh_api::{QuarantineName, Reply, Request};
use embermesh_client::json::{BodyQuery, Done, Quarantine, QuarantineDrop, QuarantineQuery};

use super::files::{Octets, stream_body};
use super::reply::PageTurn;
use super::sending::done;
use super::{Failure, Json, Path, Query};
use crate::Handle;

/// List the readings, alerts and files whose keys are revoked
///
/// Each may be real, or a captor's forgery. None counts as delivered, and listing them changes nothing.
#[utoipa::path(
    get, path = "/v1/quarantine", operation_id = "quarantine", params(QuarantineQuery),
    responses((status = 200, body = Quarantine), Failure),
)]
pub async fn list(State(node): State<Handle>, Query(query): Query<QuarantineQuery>) -> Result<Response, Failure> {
    let turn = PageTurn::take_to_watch()?;
    match node.call(Request::ListQuarantine { after: query.after, max_entries: query.max_entries() }).await? {
        Reply::Quarantine(page) => Ok(turn.reply(&Quarantine { messages: page.into_iter().map(Into::into).collect() })),
        other => Err(other.into()),
    }
}

/// The body of a message in the quarantine
///
/// If a piece is missing, the call is refused or the connection breaks, so a part never passes for the whole.
#[utoipa::path(
    get, path = "/v1/quarantine/{name}/body", operation_id = "download_quarantined",
    params(("name" = String, Path), BodyQuery),
    responses((status = 200, body = inline(Octets), content_type = "application/octet-stream"), Failure),
)]
pub async fn download(
    State(node): State<Handle>,
    Path(name): Path<QuarantineName>,
    Query(part): Query<BodyQuery>,
) -> Result<impl IntoResponse, Failure> {
    stream_body(node, part, move |offset, max_bytes| Request::ReadQuarantined { name, offset, max_bytes }).await
}

/// Delete messages from the quarantine
///
/// Names that are not there are passed over. The reply comes once the change is synced.
#[utoipa::path(
    post, path = "/v1/quarantine/drop", request_body = QuarantineDrop, responses((status = 200, body = Done), Failure),
)]
pub async fn drop_quarantined(
    State(node): State<Handle>,
    Json(QuarantineDrop { names }): Json<QuarantineDrop>,
) -> Result<Json<Done>, Failure> {
    done(node.call(Request::DropQuarantined(names)).await?)
}
