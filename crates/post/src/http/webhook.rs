//! Trying out the webhook.

use axum::extract::State;
use axum::http::StatusCode;
use embermesh_daemon::http::{Failure, Json};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Post;
use crate::alarm::Alarm;

#[derive(Serialize, Deserialize, ToSchema)]
pub struct WebhookTest {
    /// The alarm's.
    pub id: String,
    /// The server's HTTP status.
    pub status: u16,
}

/// Send the webhook one alarm that is marked as a test
///
/// It is not tried again, and raises no alert.
#[utoipa::path(
    post, path = "/v1/post/webhook/test", operation_id = "test_webhook",
    responses((status = 200, body = WebhookTest), Failure),
)]
pub(crate) async fn test(State(post): State<Post>) -> Result<Json<WebhookTest>, Failure> {
    let webhook = post.webhook.as_ref().ok_or_else(|| Failure::bad_request("the settings have no `[post.webhook]`"))?;
    let alarm = Alarm::for_a_test(&post);
    match webhook.send(&alarm, &post.fleet, 0).await {
        Ok(status) => Ok(Json(WebhookTest { id: alarm.id, status: status.as_u16() })),
        Err(failure) => Err(Failure::new(StatusCode::FAILED_DEPENDENCY, "webhook_failed", format!("{failure:#}"))),
    }
}
