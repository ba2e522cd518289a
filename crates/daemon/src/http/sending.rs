//! Submitting messages, and following them up.

use std::time::UNIX_EPOCH;

use axum::extract::State;
use embermesh_api as api;
use embermesh_api::{Refusal, Reply, Request};
use embermesh_bundle::{MessageId, NodeId, PIECE_BYTES, Wire};
use embermesh_client::json::limits::MAX_BATCH_MESSAGES;
use embermesh_client::json::{
    Accepted, Alert, AlertResults, Batch, BatchQuery, BatchResults, BookingResults, Done, Intents, Message, Plan,
    Publication, Published, Seconds, TaskResult,
};
use embermesh_trust::Decree;

use super::{Failure, Json, Path, Query, state};
use crate::Handle;

/// Obtain ids for messages that are still to be submitted
///
/// Every try under a booking is the same message, even if the node loses its disk in between. Nothing is sent or
/// stored. A message is refused here if it would be refused now.
#[utoipa::path(post, path = "/v1/bookings", request_body = Intents, responses((status = 200, body = BookingResults), Failure))]
pub async fn book(State(node): State<Handle>, Json(intents): Json<Intents>) -> Result<Json<BookingResults>, Failure> {
    match node.call(Request::Book(each_of(intents.messages)?)).await? {
        Reply::Booked(results) => Ok(Json(BookingResults { results: results.into_iter().map(Into::into).collect() })),
        other => Err(other.into()),
    }
}

/// Submit one message
///
/// The reply comes once the message is synced to this node's disk.
#[utoipa::path(post, path = "/v1/messages", request_body = Message, responses((status = 200, body = Accepted), Failure))]
pub async fn submit(State(node): State<Handle>, Json(message): Json<Message>) -> Result<Json<Accepted>, Failure> {
    let submission = message.try_into().map_err(Failure::bad_request)?;
    accepted(node.call(Request::Submit(vec![submission])).await?)
}

/// Submit many messages at once
///
/// They share one sync, except that tasks for hundreds of devices are synced 256 at a time.
/// After a temporary refusal, the later messages for the same destination and class are refused too, so a retry
/// keeps their order. If any message is malformed, none is submitted.
#[utoipa::path(
    post, path = "/v1/batches", params(BatchQuery), request_body = Batch,
    responses((status = 200, body = BatchResults), Failure),
)]
pub async fn submit_batch(
    State(node): State<Handle>,
    Query(BatchQuery { before_s }): Query<BatchQuery>,
    Json(batch): Json<Batch>,
) -> Result<Json<BatchResults>, Failure> {
    let batch = each_of(batch.messages)?;
    check_deadline(before_s)?;
    let results = super::batches::submit(node, batch).await?;
    Ok(Json(BatchResults { results: results.into_iter().map(Into::into).collect() }))
}

pub(super) fn check_deadline(before_s: Option<Seconds>) -> Result<(), Failure> {
    let is_late = before_s.is_some_and(|deadline| UNIX_EPOCH.elapsed().is_ok_and(|now| now > deadline.0));
    if is_late { Err(Failure::too_slow()) } else { Ok(()) }
}

/// Submit an alert for all posts
///
/// It becomes one message to each post, under one sync, and each asks for a receipt. If the node refuses them all for
/// one cause, the call fails. If it refuses some, repeat the call under the same key or bookings.
#[utoipa::path(post, path = "/v1/alerts", request_body = Alert, responses((status = 200, body = AlertResults), Failure))]
pub async fn alert_all_posts(
    State(node): State<Handle>,
    Json(alert): Json<Alert>,
) -> Result<Json<AlertResults>, Failure> {
    let alert = api::Alert::try_from(alert).map_err(Failure::bad_request)?;
    let booked: Vec<NodeId> = alert.bookings.iter().map(|booking| booking.id().flow.destination).collect();
    // Each post takes a copy of the body, so its length is checked first.
    if alert.body.len() > PIECE_BYTES {
        return Err(Refusal::TooLarge { limit_bytes: PIECE_BYTES as u64 }.into());
    }
    let posts = if booked.is_empty() { state::posts(State(node.clone())).await?.0.all } else { booked };
    match node.call(Request::Submit(posts.iter().map(|&post| alert.message_to(post)).collect())).await? {
        Reply::Submitted(results) => match results.first() {
            Some(Err(refusal)) if results.iter().all(|other| *other == results[0]) => Err(refusal.clone().into()),
            _ => Ok(Json(posts.into_iter().zip(results).collect())),
        },
        other => Err(other.into()),
    }
}

/// End a message's lifetime now
///
/// Whether it had already been delivered comes as a report.
#[utoipa::path(
    post, path = "/v1/messages/{id}/cancel", params(("id" = String, Path)),
    responses((status = 200, body = Done), Failure),
)]
pub async fn cancel(State(node): State<Handle>, Path(id): Path<MessageId>) -> Result<Json<Done>, Failure> {
    done(node.call(Request::Cancel(id)).await?)
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ResultQuery {
    /// Your own record shows that you were served the task. A node that has lost its disk then takes your word.
    #[serde(default)]
    served: bool,
}

/// Tell a task's issuer how it went
#[utoipa::path(
    post, path = "/v1/messages/{id}/result", params(("id" = String, Path), ResultQuery), request_body = TaskResult,
    responses((status = 200, body = Done), Failure),
)]
pub async fn finish(
    State(node): State<Handle>,
    Path(task): Path<MessageId>,
    Query(ResultQuery { served }): Query<ResultQuery>,
    Json(result): Json<TaskResult>,
) -> Result<Json<Done>, Failure> {
    let result = result.into();
    done(
        node.call(if served { Request::FinishServed { task, result } } else { Request::Finish { task, result } })
            .await?,
    )
}

/// Spread a decree of the fleet's authority
///
/// The reply comes once the decree is synced to this node's disk. Publishing one again does no harm.
#[utoipa::path(post, path = "/v1/decrees", request_body = Publication, responses((status = 200, body = Published), Failure))]
pub async fn publish(
    State(node): State<Handle>,
    Json(publication): Json<Publication>,
) -> Result<Json<Published>, Failure> {
    let decree: Box<Decree> = Wire::from_bytes(&publication.decree_base64.0).map_err(Failure::bad_request)?;
    let named = decree.ruling.node();
    let list = publication.list_base64.iter().map(|page| Wire::from_bytes(&page.0)).collect::<Result<Vec<_>, _>>();
    let list = list.map_err(Failure::bad_request)?;
    _ = done(node.call(Request::Publish(decree)).await?)?;
    if !list.is_empty() {
        _ = done(node.call(Request::PublishList(list)).await?)?;
    }
    let has_later_keys = matches!(node.call(Request::ListRevoked).await?, Reply::Revoked(all)
        if all.iter().any(|one| one.node == named && one.has_successor));
    Ok(Json(Published { has_later_keys }))
}

/// Send a carrier its flight plan
///
/// Only a post that may issue tasks can. The reply comes once the plan is synced to this node's disk.
#[utoipa::path(post, path = "/v1/plans", request_body = Plan, responses((status = 200, body = Done), Failure))]
pub async fn plan(
    State(node): State<Handle>,
    Json(Plan { carrier, visits }): Json<Plan>,
) -> Result<Json<Done>, Failure> {
    if carrier == NodeId(0) {
        return Err(Failure::bad_request("`carrier` must be a node number, and those start at 1"));
    }
    done(node.call(Request::Plan { carrier, visits: visits.into_iter().map(Into::into).collect() }).await?)
}

fn each_of<T, U: TryFrom<T, Error = String>>(messages: Vec<T>) -> Result<Vec<U>, Failure> {
    if messages.len() > MAX_BATCH_MESSAGES {
        return Err(Failure::too_large(format!("a batch may have {MAX_BATCH_MESSAGES} messages; split it")));
    }
    let convert = |(index, message)| U::try_from(message).map_err(|cause| format!("messages[{index}]: {cause}"));
    messages.into_iter().enumerate().map(convert).collect::<Result<_, _>>().map_err(Failure::bad_request)
}

pub(super) fn accepted(reply: Reply) -> Result<Json<Accepted>, Failure> {
    match reply {
        Reply::Submitted(mut results) if results.len() == 1 => Ok(Json(results.remove(0)?.into())),
        other => Err(other.into()),
    }
}

pub(super) fn done(reply: Reply) -> Result<Json<Done>, Failure> {
    match reply {
        Reply::Done => Ok(Json(Done {})),
        other => Err(other.into()),
    }
}
