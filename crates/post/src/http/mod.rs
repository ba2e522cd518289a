//! The post's part of the HTTP interface. The console is a client of it like any other.

pub mod groups;
mod nodes;
mod page;
pub(crate) mod tasks;

use axum::Router;
use axum::routing::{get, post};
use embermesh_daemon::http::Json;
pub(crate) use page::console;
use utoipa::OpenApi;

use crate::Post;

pub(crate) fn routes(state: Post) -> Router {
    Router::new()
        .route("/v1/post/groups", get(groups::list).post(groups::set_all))
        .route("/v1/post/groups/{name}", get(groups::show).put(groups::set).delete(groups::remove))
        .route("/v1/post/orders", get(groups::orders).post(groups::send))
        .route("/v1/post/orders/{key}", get(groups::order))
        .route("/v1/post/orders/{key}/cancel", post(groups::cancel))
        .route("/v1/post/tasks", get(tasks::list))
        .route("/v1/post/nodes.geojson", get(nodes::geojson))
        .route("/v1/post/nodes/{node}", get(nodes::show))
        .route("/v1/post/openapi.json", get(async || Json(openapi())))
        .route("/console/overview", get(nodes::overview))
        .with_state(state)
}

#[derive(OpenApi)]
#[openapi(paths(
    groups::list,
    groups::show,
    groups::set,
    groups::set_all,
    groups::remove,
    groups::orders,
    groups::send,
    groups::order,
    groups::cancel,
    tasks::list,
    nodes::geojson,
    nodes::show,
))]
struct Document;

/// The node's own calls, and the post's.
pub fn openapi() -> utoipa::openapi::OpenApi {
    embermesh_daemon::http::openapi().merge_from(Document::openapi())
}
