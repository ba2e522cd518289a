//! Alerts, and an operator's acknowledgement of them.

use axum::extract::State;
use embermesh_bundle::{MessageId, NodeId};
use embermesh_client::json::Done;
use embermesh_daemon::http::{Failure, Json, Query};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Latest;
use crate::Post;
use crate::clock::Moment;
use crate::orders::check_name;
use crate::picture::alerts::{Acknowledger, Alert};
use crate::picture::{Excerpt, Picture};

#[derive(Serialize, Deserialize, ToSchema)]
pub struct AlertList {
    /// The last to arrive comes first.
    pub alerts: Vec<AlertView>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct AlertView {
    /// It rises, by uneven steps, as alerts arrive at this post.
    pub number: u64,
    #[schema(value_type = String)]
    pub id: MessageId,
    pub node: u32,
    pub name: Option<String>,
    pub raised_s_ago: f64,
    /// Nobody knows its whole age, so it is at least that old.
    #[serde(default)]
    pub may_be_older: bool,
    pub body: Excerpt,
    /// Where it was raised. Null, like `longitude`, if that is not known.
    pub latitude: Option<f64>,
    pub longitude: Option<f64>,
    /// How long before the alert its source gave that position. Null for one from enrolment.
    pub position_s_before: Option<f64>,
    pub acknowledged: bool,
    /// Null if nobody has, or if it was before release 0.5.0.
    pub acknowledged_by: Option<Acknowledger>,
    /// It came while this post could not tell whether a disk that it lost had delivered it.
    pub possible_repeat: bool,
}

impl AlertView {
    pub(super) fn of((number, alert): (u64, &Alert), picture: &Picture, now: Moment) -> Self {
        let (heard, node) = (&alert.heard, alert.heard.id.flow.source);
        Self {
            number,
            id: heard.id,
            node: node.0,
            name: picture.nodes.name(node).map(Into::into),
            raised_s_ago: now.seconds_since(heard.at),
            may_be_older: heard.may_be_older,
            body: heard.body.clone(),
            latitude: heard.place.map(|at| at.latitude),
            longitude: heard.place.map(|at| at.longitude),
            position_s_before: heard.place.and_then(|at| at.reported).map(|at| heard.at.seconds_since(at)),
            acknowledged: alert.acknowledged,
            acknowledged_by: alert.acknowledged_by.clone(),
            possible_repeat: alert.possible_repeat,
        }
    }
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Acknowledgement {
    /// The number of the latest alert that the operator has seen. Later ones stay unacknowledged.
    pub through: Option<u64>,
    /// Of those, only this node's.
    pub node: Option<u32>,
    /// The alerts with just these numbers.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub numbers: Vec<u64>,
    /// The alerts with just these ids. Give this, `numbers` or `through`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub ids: Vec<MessageId>,
    /// The operator's name, which every post then shows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub by: Option<String>,
}

/// The alerts that have come to any post
#[utoipa::path(
    get, path = "/v1/post/alerts", operation_id = "alerts", params(Latest),
    responses((status = 200, body = AlertList), Failure),
)]
pub(crate) async fn list(State(post): State<Post>, Query(latest): Query<Latest>) -> Json<AlertList> {
    post.with(|picture, now| {
        let chosen = latest.of(picture.alerts.newest_first(), |(_, alert)| alert.heard.id);
        Json(AlertList { alerts: chosen.map(|alert| AlertView::of(alert, picture, now)).collect() })
    })
}

/// Acknowledge alerts, for every console of every post
///
/// The application and the alerts' sources learn nothing of it.
#[utoipa::path(
    post, path = "/v1/post/alerts/acknowledge", operation_id = "acknowledge_alerts", request_body = Acknowledgement,
    responses((status = 200, body = Done), Failure),
)]
pub(crate) async fn acknowledge(
    State(post): State<Post>,
    Json(seen): Json<Acknowledgement>,
) -> Result<Json<Done>, Failure> {
    if [seen.through.is_some(), !seen.numbers.is_empty(), !seen.ids.is_empty()].iter().filter(|&&it| it).count() != 1 {
        return Err(Failure::bad_request("give either `ids`, `numbers` or `through`"));
    }
    seen.by.as_deref().map(check_name).transpose()?;
    let by = Acknowledger { post: post.me, name: seen.by };
    let unknown = |number| Failure::bad_request(format!("this post has no alert {number}; list its alerts again"));
    let stray = post.with(|Picture { alerts, .. }, _| {
        if let Some(through) = seen.through {
            alerts.get(through).ok_or_else(|| unknown(through))?;
            alerts.acknowledge(through, seen.node.map(NodeId), &by);
        }
        let named: Vec<_> = seen.ids.iter().filter_map(|id| alerts.number_of(id)).collect();
        named.into_iter().chain(seen.numbers.clone()).for_each(|number| alerts.acknowledge_one(number, &by));
        Ok::<_, Failure>(seen.numbers.into_iter().find(|&number| alerts.get(number).is_none()))
    })?;
    post.save().await?;
    // A pager must not think that it has silenced a fire with another post's number, or a withdrawn alert's.
    stray.map_or(Ok(Json(Done {})), |number| Err(unknown(number)))
}
