//! What the node knows of itself and of one message.

use axum::extract::State;
use embermesh_api::status::{Status, Trace};
use embermesh_api::{Gauges, Posts, Reply, Request};
use embermesh_bundle::MessageId;
use embermesh_client::json::{Awake, Done, Elapsed, Power, Probe, Timer};

use super::{Failure, Json, Path};
use crate::Handle;

/// The node's store, backlog, neighbours and counters
#[utoipa::path(get, path = "/v1/status", responses((status = 200, body = Status), Failure))]
pub async fn status(State(node): State<Handle>) -> Result<Json<Box<Status>>, Failure> {
    match node.call(Request::Status).await? {
        Reply::Status(status) => Ok(Json(status)),
        other => Err(other.into()),
    }
}

/// Where a message is known to be, and why it waits
#[utoipa::path(
    get, path = "/v1/messages/{id}", params(("id" = String, Path)),
    responses((status = 200, body = Trace), Failure),
)]
pub async fn trace(State(node): State<Handle>, Path(id): Path<MessageId>) -> Result<Json<Trace>, Failure> {
    match node.call(Request::Trace(id)).await? {
        Reply::Trace(trace) => Ok(Json(trace)),
        other => Err(other.into()),
    }
}

/// The posts that this node can send to, and which is best now
#[utoipa::path(get, path = "/v1/posts", responses((status = 200, body = Posts), Failure))]
pub async fn posts(State(node): State<Handle>) -> Result<Json<Posts>, Failure> {
    match node.call(Request::Posts).await? {
        Reply::Posts(posts) => Ok(Json(posts)),
        other => Err(other.into()),
    }
}

/// Add numbers, such as a battery's charge, to the health that this node sends its post
///
/// They replace any that were set before, and last until the node stops.
#[utoipa::path(
    put, path = "/v1/health", request_body = std::collections::BTreeMap<String, f32>,
    responses((status = 200, body = Done), Failure),
)]
pub async fn set_health(State(node): State<Handle>, Json(gauges): Json<Gauges>) -> Result<Json<Done>, Failure> {
    super::sending::done(node.call(Request::SetGauges(gauges)).await?)
}

/// Have this sensor relay and mirror only where no other will do, or end that
///
/// It overrides `save` in the `[power]` settings until the node stops.
#[utoipa::path(put, path = "/v1/power", request_body = Power, responses((status = 200, body = Done), Failure))]
pub async fn save_power(State(node): State<Handle>, Json(Power { save }): Json<Power>) -> Result<Json<Done>, Failure> {
    super::sending::done(node.call(Request::SavePower(save)).await?)
}

/// Wake this sensor, and keep it awake for a while
///
/// It replaces any earlier such call, so 0 lets the sensor sleep again. More than a day counts as a day.
#[utoipa::path(put, path = "/v1/power/awake", request_body = Awake, responses((status = 200, body = Done), Failure))]
pub async fn stay_awake(State(node): State<Handle>, Json(Awake { for_s }): Json<Awake>) -> Result<Json<Done>, Failure> {
    super::sending::done(node.call(Request::StayAwake(for_s.0)).await?)
}

/// Ask a neighbour on a modem for a frame
///
/// The reply comes at once, and the status shows the frame's signal once it has arrived.
#[utoipa::path(post, path = "/v1/probe", request_body = Probe, responses((status = 200, body = Done), Failure))]
pub async fn probe(State(node): State<Handle>, Json(probe): Json<Probe>) -> Result<Json<Done>, Failure> {
    super::sending::done(node.call(Request::Probe(probe.node)).await?)
}

/// A timer that starts now, and goes on while the node is off
#[utoipa::path(get, path = "/v1/timer", responses((status = 200, body = Timer), Failure))]
pub async fn set_timer(State(node): State<Handle>) -> Result<Json<Timer>, Failure> {
    match node.call(Request::SetTimer).await? {
        Reply::Timer(timer) => Ok(Json(Timer { timer })),
        other => Err(other.into()),
    }
}

/// How much time has passed since a timer started
#[utoipa::path(post, path = "/v1/timer/elapsed", request_body = Timer, responses((status = 200, body = Elapsed), Failure))]
pub async fn read_timer(
    State(node): State<Handle>,
    Json(Timer { timer }): Json<Timer>,
) -> Result<Json<Elapsed>, Failure> {
    match node.call(Request::ReadTimer(timer)).await? {
        Reply::Elapsed(elapsed) => Ok(Json(elapsed.into())),
        other => Err(other.into()),
    }
}
