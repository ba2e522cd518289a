//! Writing off nodes that have burnt.

use std::time::Duration;

use axum::extract::State;
use embermesh_bundle::NodeId;
use embermesh_daemon::http::{Failure, Json};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Post;
use crate::orders::unknown;
use crate::picture::Picture;

/// A node that was heard so lately has most likely not burnt.
const STILL_HEARD_WITHIN: Duration = Duration::from_secs(300);

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Retirement {
    /// Whatever an order takes as its `group`.
    pub nodes: String,
    /// Puts them back in service.
    #[serde(default)]
    pub undo: bool,
    /// Also retires those that were heard in the last five minutes.
    #[serde(default)]
    pub even_if_heard: bool,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Retired {
    /// Those of them that are now retired, or with `undo`, that were.
    pub nodes: Vec<NodeId>,
    /// Those that stay in service.
    pub still_heard: Vec<NodeId>,
}

/// Retire nodes at every post, or undo that
///
/// They leave groups, orders and the list of the silent. Their keys stay good, so what they have sent still arrives.
#[utoipa::path(
    post, path = "/v1/post/retire", operation_id = "retire", request_body = Retirement,
    responses((status = 200, body = Retired), Failure),
)]
pub(crate) async fn retire(State(post): State<Post>, Json(asked): Json<Retirement>) -> Result<Json<Retired>, Failure> {
    let meant = post.all_meant_by(&asked.nodes).await?;
    let retired = post.with(|Picture { nodes, .. }, now| {
        let mut retired = Retired { nodes: Vec::new(), still_heard: Vec::new() };
        for &node in &meant {
            let known = nodes.get(node).ok_or_else(|| unknown("node", &node.to_string()))?;
            let is_heard = known.alive.is_some_and(|at| now.since(at) < STILL_HEARD_WITHIN) && !asked.even_if_heard;
            match (asked.undo, known.is_retired) {
                (true, false) => {}
                (false, false) if is_heard || node == post.me => retired.still_heard.push(node),
                _ => retired.nodes.push(node),
            }
        }
        retired.nodes.iter().for_each(|&node| nodes.set_retired(node, !asked.undo));
        Ok::<_, Failure>(retired)
    })?;
    post.save().await.map(|()| Json(retired))
}
