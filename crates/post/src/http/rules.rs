//! The rules that turn a reading, or a silence, into an alert.

use std::collections::{BTreeMap, BTreeSet};

use axum::extract::State;
use embermesh_client::json::Done;
use embermesh_daemon::http::{Failure, Json, Path};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Post;
use crate::archive::LastValues;
use crate::orders::unknown;
use crate::picture::Picture;
use crate::picture::rules::{MOST_RULES, Rule, Threshold, Unread};

const MOST_NAMES_SHOWN: usize = 20;

#[derive(Serialize, Deserialize, ToSchema)]
pub struct RuleList {
    pub rules: Vec<String>,
    /// By rule, the readings that it could not judge. Absent if there are none.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub unread: BTreeMap<String, Unread>,
    /// By rule, why no sensor can meet it so far. Absent if there are none.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub warnings: BTreeMap<String, String>,
}

fn warning(post: &Post, rule: &Threshold) -> Option<String> {
    post.archive.with_latest(|latest| {
        let has = |fields: &LastValues, field: &str| fields.names().any(|name| name.eq_ignore_ascii_case(field));
        if latest.values().any(|fields| rule.fields().all(|field| has(fields, field))) {
            return None;
        }
        let Some(unknown) = rule.fields().find(|field| !latest.values().any(|fields| has(fields, field))) else {
            return Some("no one sensor has sent all of its fields".into());
        };
        let known = BTreeSet::from_iter(latest.values().flat_map(LastValues::names));
        let known = Vec::from_iter(known.into_iter().take(MOST_NAMES_SHOWN)).join(", ");
        let others = if known.is_empty() { known } else { format!("; readings have {known}") };
        Some(format!("no sensor has sent a number for {unknown}{others}"))
    })
}

/// List the rules
#[utoipa::path(get, path = "/v1/post/rules", operation_id = "rules", responses((status = 200, body = RuleList), Failure))]
pub(crate) async fn list(State(post): State<Post>) -> Json<RuleList> {
    let (rules, unread, thresholds) =
        post.with(|Picture { rules, .. }, _| (rules.all(), rules.unread.clone(), rules.thresholds().clone()));
    let warnings = thresholds.into_iter().filter_map(|(text, rule)| Some((text, warning(&post, &rule)?))).collect();
    Json(RuleList { rules, unread, warnings })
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
