//! The thresholds that turn a reading into an alert.

use std::collections::BTreeMap;

use axum::extract::State;
use embermesh_client::json::Done;
use embermesh_daemon::http::{Failure, Json, Path};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Post;
use crate::orders::unknown;
use crate::picture::rules::{MOST_RULES, Rule, Unread};

#[derive(Serialize, Deserialize, ToSchema)]
pub struct RuleList {
    pub rules: Vec<String>,
    /// By rule, the readings that it could not judge. Absent if there are none.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub unread: BTreeMap<String, Unread>,
}

/// List the rules
#[utoipa::path(get, path = "/v1/post/rules", operation_id = "rules", responses((status = 200, body = RuleList), Failure))]
pub(crate) async fn list(State(post): State<Post>) -> Json<RuleList> {
    Json(post.with(|picture, _| RuleList { rules: picture.rules.all(), unread: picture.rules.unread.clone() }))
}

/// Have every post raise an alert when a reading meets a rule, such as `temp_c > 60`
#[utoipa::path(
    put, path = "/v1/post/rules/{rule}", operation_id = "add_rule", params(("rule" = String, Path)),
    responses((status = 200, body = Done), Failure),
)]
pub(crate) async fn add(State(post): State<Post>, Path(text): Path<String>) -> Result<Json<Done>, Failure> {
    let rule: Rule = text.parse().map_err(Failure::bad_request)?;
    post.with(|picture, _| {
        let has_room = picture.rules.all().len() < MOST_RULES || picture.rules.has(&rule.to_string());
        let added = has_room.then(|| picture.rules.add(rule));
        added.ok_or_else(|| Failure::bad_request(format!("there are already {MOST_RULES} rules; remove one")))
    })?;
    post.save().await.map(|()| Json(Done {}))
}

/// Remove a rule
#[utoipa::path(
    delete, path = "/v1/post/rules/{rule}", operation_id = "remove_rule", params(("rule" = String, Path)),
    responses((status = 200, body = Done), Failure),
)]
pub(crate) async fn remove(State(post): State<Post>, Path(text): Path<String>) -> Result<Json<Done>, Failure> {
    let rule: Rule = text.parse().map_err(Failure::bad_request)?;
    post.with(|picture, _| picture.rules.remove(&rule.to_string())).ok_or_else(|| unknown("rule", &text))?;
    post.save().await.map(|()| Json(Done {}))
}
