//! The list of tasks.

use std::collections::{BTreeMap, HashSet};

use axum::extract::State;
use embermesh_bundle::MessageId;
use embermesh_daemon::http::{Failure, Json, Query};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::DEFAULT_PAGE;
use crate::orders::unknown;
use crate::picture::tasks::TaskState;
use crate::picture::{Excerpt, Picture};
use crate::{Post, watch};

const MAX_PAGE: usize = 10_000;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct TaskQuery {
    /// Only those for this device.
    to: Option<u32>,
    /// Only those that this post issued.
    from: Option<u32>,
    /// Only those of the order with this key.
    order: Option<String>,
    #[param(inline)]
    state: Option<TaskState>,
    /// At most this many: 100 by default, and never more than 10,000.
    max: Option<usize>,
}

#[derive(Serialize, ToSchema)]
pub struct TaskList {
    /// Newest first.
    tasks: Vec<TaskView>,
    /// Of all the tasks that the post remembers, whatever was asked for.
    counts: BTreeMap<TaskState, u64>,
}

/// What the post did not see is null.
#[derive(Serialize, ToSchema)]
struct TaskView {
    #[schema(value_type = String)]
    id: MessageId,
    /// Its issuer. No other post can cancel it.
    from: u32,
    to: u32,
    state: TaskState,
    sent_s_ago: Option<f64>,
    lifetime_s: Option<f64>,
    body: Option<Excerpt>,
    /// Whether its issuer has cancelled it. The state says whether that was in time.
    cancelled: bool,
    /// The device's words, once it is done or has failed.
    result: Option<String>,
    waiting_for: Option<String>,
    /// Its device runs no later task of this post's until it has come, ended or been cancelled.
    blocks: bool,
}

/// The tasks that this node and the other posts have issued, with their states
#[utoipa::path(
    get, path = "/v1/post/tasks", operation_id = "tasks", params(TaskQuery),
    responses((status = 200, body = TaskList), Failure),
)]
pub async fn list(State(post): State<Post>, Query(query): Query<TaskQuery>) -> Result<Json<TaskList>, Failure> {
    let chosen = post.with(|picture, _| choose(picture, &query))?;
    let open = post.with(|picture, _| open_among(picture, chosen.iter().copied()));
    // While the node's disk fails, the console still shows what the post knows.
    let mut reasons = watch::trace(&post, &open).await.unwrap_or_default();
    Ok(Json(post.with(|picture, now| {
        let blocking: HashSet<_> = picture.history.latest.iter().flat_map(|status| &status.blocking_tasks).collect();
        let view = |id| {
            let task = picture.tasks.get(&id).filter(|task| query.state.is_none_or(|state| state == task.state))?;
            Some(TaskView {
                id,
                from: id.flow.source.0,
                to: id.flow.destination.0,
                state: task.state,
                sent_s_ago: task.sent.map(|at| now.seconds_since(at)),
                lifetime_s: task.lifetime_s,
                body: task.body.clone(),
                cancelled: task.cancelled,
                result: task.result.clone(),
                waiting_for: reasons.remove(&id).filter(|_| task.state.is_open()),
                blocks: blocking.contains(&id),
            })
        };
        TaskList { tasks: chosen.into_iter().filter_map(view).collect(), counts: picture.tasks.counts() }
    })))
}

pub fn open_among(picture: &Picture, ids: impl Iterator<Item = MessageId>) -> Vec<MessageId> {
    ids.filter(|id| picture.tasks.get(id).is_some_and(|task| task.is_open_here())).collect()
}

fn choose(picture: &Picture, query: &TaskQuery) -> Result<Vec<MessageId>, Failure> {
    let order = query.order.as_ref().map(|key| picture.groups.orders.get(key).ok_or_else(|| unknown("order", key)));
    let in_order: Option<HashSet<_>> = order.transpose()?.map(|order| order.ids().collect());
    let is_wanted = |(id, state): &(MessageId, TaskState)| {
        query.to.is_none_or(|to| to == id.flow.destination.0)
            && query.from.is_none_or(|from| from == id.flow.source.0)
            && in_order.as_ref().is_none_or(|ids| ids.contains(id))
            && query.state.is_none_or(|wanted| wanted == *state)
    };
    let most = query.max.unwrap_or(DEFAULT_PAGE).min(MAX_PAGE);
    Ok(picture.tasks.newest_first().filter(is_wanted).take(most).map(|(id, _)| id).collect())
}
