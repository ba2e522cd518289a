//! Submitting one body for many nodes.

use axum::extract::State;
use embermesh_api::{Refusal, Reply, Request};
use embermesh_client::json::{GroupAccepted, GroupBookings, GroupMessage};

use super::{Failure, Json, JsonWithFile};
use crate::Handle;

/// Obtain the ids of a message for many nodes
///
/// Every try under these bookings is the same message to each member, even if the node loses its disk in between.
/// Nothing is sent or stored.
#[utoipa::path(
    post, path = "/v1/groups/bookings", request_body = GroupMessage,
    responses((status = 200, body = GroupBookings), Failure),
)]
pub async fn book_group(
    State(node): State<Handle>,
    JsonWithFile(message, _turn): JsonWithFile<GroupMessage>,
) -> Result<Json<GroupBookings>, Failure> {
    let (group, len, body) = message.into_intent().map_err(Failure::bad_request)?;
    match node.call(Request::BookGroup { group, len, body }).await? {
        Reply::Booked(results) => Ok(Json(GroupBookings { bookings: results.into_iter().collect::<Result<_, _>>()? })),
        other => Err(other.into()),
    }
}

/// Submit one task or file, of up to 16 MiB, for many nodes
///
/// It is accepted for all of them in one sync, or for none. Each member gets a message of its own, which asks for a
/// receipt, and which can be traced and cancelled by its id.
#[utoipa::path(
    post, path = "/v1/groups/messages", request_body = GroupMessage,
    responses((status = 200, body = GroupAccepted), Failure),
)]
pub async fn submit_group(
    State(node): State<Handle>,
    JsonWithFile(message, _turn): JsonWithFile<GroupMessage>,
) -> Result<Json<GroupAccepted>, Failure> {
    let (group, body) = message.into_submission().map_err(Failure::bad_request)?;
    match node.call(Request::SubmitGroup { group, body }).await? {
        Reply::Submitted(results) => {
            let members = results.into_iter().map(|result| result.map(|one| (one.id.flow.destination, one.into())));
            Ok(Json(GroupAccepted { members: members.collect::<Result<_, _>>()? }))
        }
        // No try was accepted for those members, and so none was for the others.
        Reply::Refused(refusal) if *refusal.cause() == Refusal::BookingLapsed => Err(Refusal::BookingLapsed.into()),
        other => Err(other.into()),
    }
}
