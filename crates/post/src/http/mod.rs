//! The post's part of the HTTP interface. The console is a client of it like any other.

pub mod alerts;
pub mod files;
mod geojson;
pub mod groups;
pub mod health;
pub mod history;
pub mod layers;
mod overview;
mod page;
pub mod retired;
pub mod rules;
pub(crate) mod tasks;
pub mod webhook;

use axum::Router;
use axum::routing::{get, post, put};
use embermesh_bundle::MessageId;
use embermesh_daemon::http::Json;
pub(crate) use page::console;
use serde::Deserialize;
use utoipa::{IntoParams, OpenApi};

use crate::Post;

const DEFAULT_PAGE: usize = 100;

/// Narrows a list.
#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct Latest {
    /// Only this node's.
    node: Option<u32>,
    /// At most this many: 100 by default.
    max: Option<usize>,
}

impl Latest {
    fn of<T>(&self, all: impl Iterator<Item = T>, id: fn(&T) -> MessageId) -> impl Iterator<Item = T> {
        let wanted = all.filter(move |item| self.node.is_none_or(|node| node == id(item).flow.source.0));
        wanted.take(self.max.unwrap_or(DEFAULT_PAGE))
    }
}

pub(crate) fn routes(state: Post) -> Router {
    Router::new()
        .route("/v1/post/alerts", get(alerts::list))
        .route("/v1/post/alerts/acknowledge", post(alerts::acknowledge))
        .route("/v1/post/files", get(files::list))
        .route("/v1/post/files/{id}", get(files::picture))
        .route("/v1/post/health", get(health::list))
        .route("/v1/post/metrics", get(health::metrics))
        .route("/v1/post/fields", get(history::fields))
        .route("/v1/post/fields/{name}", get(history::values))
        .route("/v1/post/history", get(history::json))
        .route("/v1/post/history.csv", get(history::csv))
        .route("/v1/post/retire", post(retired::retire))
        .route("/v1/post/rules", get(rules::list))
        .route("/v1/post/rules/{rule}", put(rules::add).delete(rules::remove))
        .route("/v1/post/webhook/test", post(webhook::test))
        .route("/v1/post/layers", get(layers::list))
        .route("/v1/post/layers/{name}", get(layers::show).put(layers::set).delete(layers::remove))
        .route("/v1/post/groups", get(groups::list).post(groups::set_all))
        .route("/v1/post/groups/{name}", get(groups::show).put(groups::set).delete(groups::remove))
        .route("/v1/post/bookings", post(groups::book))
        .route("/v1/post/orders", get(groups::orders).post(groups::send))
        .route("/v1/post/orders/{key}", get(groups::order))
        .route("/v1/post/orders/{key}/cancel", post(groups::cancel))
        .route("/v1/post/tasks", get(tasks::list))
        .route("/v1/post/nodes.geojson", get(geojson::nodes))
        .route("/v1/post/alerts.geojson", get(geojson::alerts))
        .route("/v1/post/nodes/{node}", get(geojson::node))
        .route("/v1/post/openapi.json", get(async || Json(openapi())))
        .route("/console/overview", get(overview::overview))
        .with_state(state)
}

#[derive(OpenApi)]
#[openapi(paths(
    crate::heard::list,
    alerts::list,
    alerts::acknowledge,
    files::list,
    files::picture,
    health::list,
    health::metrics,
    history::fields,
    history::values,
    history::json,
    history::csv,
    retired::retire,
    rules::list,
    rules::add,
    rules::remove,
    webhook::test,
    layers::list,
    layers::show,
    layers::set,
    layers::remove,
    groups::list,
    groups::show,
    groups::set,
    groups::set_all,
    groups::remove,
    groups::orders,
    groups::book,
    groups::send,
    groups::order,
    groups::cancel,
    tasks::list,
    geojson::nodes,
    geojson::node,
    geojson::alerts,
))]
struct Document;

/// The node's own calls, and the post's.
pub fn openapi() -> utoipa::openapi::OpenApi {
    embermesh_daemon::http::openapi().merge_from(Document::openapi())
}
