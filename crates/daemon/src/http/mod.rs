//! The HTTP interface. docs/api.md describes it, and [`openapi`] specifies it.

mod batches;
mod extract;
mod failure;
mod files;
mod groups;
mod metrics;
mod quarantine;
mod receiving;
mod reply;
mod sending;
mod server;
mod state;
mod token;
mod unread;

use axum::Router;
use axum::routing::{delete, get, post, put};
pub use extract::{Json, JsonWithFile, Path, Query};
pub use failure::Failure;
pub use metrics::OPEN_METRICS;
pub(crate) use server::Server;
pub use token::Token;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};

use crate::Handle;

fn routes(node: Handle) -> Router {
    Router::new()
        .route("/v1/bookings", post(sending::book))
        .route("/v1/messages", post(sending::submit))
        .route("/v1/batches", post(sending::submit_batch))
        .route("/v1/alerts", post(sending::alert_all_posts))
        .route("/v1/groups/bookings", post(groups::book_group))
        .route("/v1/groups/messages", post(groups::submit_group))
        .route("/v1/posts", get(state::posts))
        .route("/v1/files", post(files::upload))
        .route("/v1/inbox", get(receiving::inbox))
        .route("/v1/inbox/acknowledge", post(receiving::acknowledge))
        .route("/v1/inbox/disclaim", post(receiving::disclaim))
        .route("/v1/inbox/tasks", get(receiving::tasks_in_turn))
        .route("/v1/reports", get(receiving::reports))
        .route("/v1/inbox/watch", get(receiving::watch_inbox))
        .route("/v1/inbox/watch/urgent", get(receiving::watch_urgent))
        .route("/v1/reports/watch", get(receiving::watch_reports))
        .route("/v1/owner", delete(receiving::resign))
        .route("/v1/record", post(receiving::present_record))
        .route("/v1/doubts", get(receiving::doubts).post(receiving::settle_doubts))
        .route("/v1/quarantine", get(quarantine::list))
        .route("/v1/quarantine/drop", post(quarantine::drop_quarantined))
        .route("/v1/quarantine/{id}/body", get(quarantine::download))
        .route("/v1/messages/{id}", get(state::trace))
        .route("/v1/messages/{id}/body", get(files::download))
        .route("/v1/messages/{id}/cancel", post(sending::cancel))
        .route("/v1/messages/{id}/result", post(sending::finish))
        .route("/v1/decrees", post(sending::publish))
        .route("/v1/plans", post(sending::plan))
        .route("/v1/health", put(state::set_health))
        .route("/v1/power", put(state::save_power))
        .route("/v1/power/awake", put(state::stay_awake))
        .route("/v1/probe", post(state::probe))
        .route("/v1/timer", get(state::set_timer))
        .route("/v1/timer/elapsed", post(state::read_timer))
        .route("/v1/status", get(state::status))
        .route("/v1/openapi.json", get(async || Json(openapi())))
        .route("/metrics", get(metrics::metrics))
        .with_state(node)
}

#[derive(OpenApi)]
#[openapi(
    info(title = "embermesh", description = "What an application asks of its node."),
    paths(
        sending::book,
        sending::submit,
        sending::submit_batch,
        sending::alert_all_posts,
        groups::book_group,
        groups::submit_group,
        state::posts,
        files::upload,
        receiving::inbox,
        receiving::acknowledge,
        receiving::disclaim,
        receiving::tasks_in_turn,
        receiving::reports,
        receiving::watch_inbox,
        receiving::watch_urgent,
        receiving::watch_reports,
        receiving::resign,
        receiving::doubts,
        receiving::settle_doubts,
        receiving::present_record,
        quarantine::list,
        quarantine::download,
        quarantine::drop_quarantined,
        state::trace,
        files::download,
        sending::cancel,
        sending::finish,
        sending::plan,
        sending::publish,
        state::set_health,
        state::save_power,
        state::stay_awake,
        state::probe,
        state::set_timer,
        state::read_timer,
        state::status,
        metrics::metrics,
    ),
    components(schemas(embermesh_client::json::Problem)),
    security((), ("token" = [])),
)]
struct Document;

pub fn openapi() -> utoipa::openapi::OpenApi {
    let mut document = Document::openapi();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);
    document
}
