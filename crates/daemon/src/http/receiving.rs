//! The inbox, the reports, and messages in doubt.

use axum::extract::State;
use axum::response::Response;
use embermesh_client::json::{Done, DoubtQuery, Doubts, Inbox, ReadQuery, Reports, Settlement};
use embermesh_node::api::{Reply, Request};

use super::reply::PageTurn;
use super::sending::done;
use super::{Failure, Json, Query};
use crate::Handle;

/// Read or follow the inbox
///
/// Acknowledges everything before `from`. To follow, repeat with each reply's `next` and a `wait_s`. The inbox has
/// one reader: a new read ends a waiting one with an empty page.
#[utoipa::path(get, path = "/v1/inbox", params(ReadQuery), responses((status = 200, body = Inbox), Failure))]
pub async fn inbox(State(node): State<Handle>, Query(read): Query<ReadQuery>) -> Result<Response, Failure> {
    let turn = PageTurn::take()?;
    match node.call(Request::ReadInbox(read.into())).await? {
        Reply::Inbox(page) => Ok(turn.reply(&Inbox::from(page))),
        other => Err(other.into()),
    }
}

/// Read or follow the reports on messages that this node accepted
///
/// Positions and waiting work as they do for the inbox.
#[utoipa::path(get, path = "/v1/reports", params(ReadQuery), responses((status = 200, body = Reports), Failure))]
pub async fn reports(State(node): State<Handle>, Query(read): Query<ReadQuery>) -> Result<Response, Failure> {
    let turn = PageTurn::take()?;
    match node.call(Request::ReadReports(read.into())).await? {
        Reply::Reports(page) => Ok(turn.reply(&Reports::from(page))),
        other => Err(other.into()),
    }
}

/// List the messages in doubt
#[utoipa::path(get, path = "/v1/doubts", params(DoubtQuery), responses((status = 200, body = Doubts), Failure))]
pub async fn doubts(State(node): State<Handle>, Query(query): Query<DoubtQuery>) -> Result<Json<Doubts>, Failure> {
    match node.call(Request::ListInDoubt { max_entries: query.max_entries() }).await? {
        Reply::InDoubt(ids) => Ok(Json(Doubts { ids })),
        other => Err(other.into()),
    }
}

/// Settle messages in doubt from the application's own record
#[utoipa::path(post, path = "/v1/doubts", request_body = Settlement, responses((status = 200, body = Done), Failure))]
pub async fn settle_doubts(
    State(node): State<Handle>,
    Json(Settlement { had, lacks }): Json<Settlement>,
) -> Result<Json<Done>, Failure> {
    done(node.call(Request::SettleDoubt { had, lacks }).await?)
}
