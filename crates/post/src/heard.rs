//! The alerts that a truck or drone has heard, for its crew: over HTTP on any node, and in the console and TAK if it has those.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use axum::Router;
use axum::extract::State;
use axum::routing::get;
use embermesh_api::{Delivery, HeardAlert, Location, Reply, Request};
use embermesh_bundle::{MessageId, NodeId};
use embermesh_daemon::fleet::Member;
use embermesh_daemon::http::{Failure, Json};
use embermesh_daemon::{Daemon, Handle};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use tracing::warn;
use utoipa::ToSchema;

use crate::clock::Moment;
use crate::picture::nodes::Heard;
use crate::picture::{Excerpt, Picture, words_of_alert};
use crate::{Post, settings};

const ASK_EVERY: Duration = Duration::from_millis(500);
/// Ages are bounds, so two messages of one alert can seem to have been raised this far apart.
const SAME_ALERT_WITHIN: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize, ToSchema)]
pub struct HeardAlertList {
    /// The youngest comes first.
    pub alerts: Vec<HeardAlertView>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct HeardAlertView {
    /// An alert for all posts is listed once, under one of its ids.
    #[schema(value_type = String)]
    pub id: MessageId,
    pub node: u32,
    pub name: Option<String>,
    pub raised_s_ago: f64,
    /// Nobody knows its whole age, so it is at least that old.
    #[serde(default)]
    pub may_be_older: bool,
    pub body: Excerpt,
    /// The place that it gives, or else that of its source in the node list, unless that moves. Null if there is neither.
    pub latitude: Option<f64>,
    pub longitude: Option<f64>,
    /// Its source has signed it. Otherwise it is from release 0.4.0 or an earlier one, or is a forgery.
    pub checked: bool,
}

#[derive(Clone)]
pub(crate) struct Lookout {
    node: Handle,
    members: Arc<HashMap<NodeId, Member>>,
}

/// It needs no `[post]` table.
pub fn serve(daemon: &mut Daemon) {
    let is_carrier = daemon.credentials().certificate().role.is_carrier();
    let members = is_carrier.then(|| settings::members(&daemon.settings().members)).transpose();
    let members = members.inspect_err(|failure| warn!("alerts will lack their sources' names and places: {failure:#}"));
    let members = members.into_iter().flatten().flatten().map(|member| (member.node, member));
    let lookout = Lookout { node: daemon.handle(), members: Arc::new(members.collect()) };
    daemon.mount(Router::new().route("/v1/alerts/heard", get(list)).with_state(lookout));
}

/// The live alerts that this truck or drone carries or has passed on, whoever they are for
///
/// It acknowledges nothing. On a sensor or a post the list is empty.
#[utoipa::path(
    get, path = "/v1/alerts/heard", operation_id = "heard_alerts",
    responses((status = 200, body = HeardAlertList), Failure),
)]
pub(crate) async fn list(State(lookout): State<Lookout>) -> Result<Json<HeardAlertList>, Failure> {
    let view = |HeardAlert { alert, is_checked, source_location }| {
        let source = lookout.members.get(&alert.id.flow.source);
        let enrolled = source.filter(|it| !it.role.is_carrier()).and_then(|it| it.position);
        let given = Heard::of(&alert, Moment(0)).place.map(|at| (at.latitude, at.longitude));
        let (latitude, longitude) =
            given.or(enrolled.map(|at| (at.latitude, at.longitude))).or(source_location.map(Location::degrees)).unzip();
        HeardAlertView {
            id: alert.id,
            node: alert.id.flow.source.0,
            name: source.and_then(|it| it.name.clone()),
            raised_s_ago: alert.age.as_secs_f64(),
            may_be_older: alert.may_be_older,
            body: Excerpt { bytes: alert.len, text: alert.body.as_deref().and_then(words_of_alert) },
            latitude,
            longitude,
            checked: is_checked,
        }
    };
    match lookout.node.call(Request::ListHeardAlerts { within: Duration::MAX }).await? {
        Reply::HeardAlerts(all) => Ok(Json(HeardAlertList { alerts: all.into_iter().map(view).collect() })),
        other => Err(other.into()),
    }
}

/// Puts each alert that has been checked into the picture.
pub(crate) async fn follow(post: Post) -> Result<()> {
    let mut last_asked: Option<Instant> = None;
    loop {
        // Each question goes back to well before the last, since it may wait for the node.
        let (within, now) = (last_asked.map_or(Duration::MAX, |at| at.elapsed() + 4 * ASK_EVERY), Instant::now());
        let reply = post.node.call(Request::ListHeardAlerts { within }).await;
        last_asked = None;
        if let Ok(Reply::HeardAlerts(all)) = reply {
            last_asked = Some(now).filter(|asked| asked.elapsed() < ASK_EVERY);
            for HeardAlert { alert, source_location, .. } in all.iter().filter(|one| one.is_checked) {
                post.clock.fix();
                post.with(|picture, now| show(alert.clone(), *source_location, picture, now));
            }
        }
        sleep(ASK_EVERY).await;
    }
}

/// An alert's id is not signed, so a captor can repeat an old alert under the id of the next. That must not hide the next.
fn show(mut alert: Delivery, location: Option<Location>, picture: &mut Picture, now: Moment) {
    let body = alert.body.as_deref().unwrap_or_default();
    let namesake = picture.alerts.number_of(&alert.id).and_then(|number| picture.alerts.get(number));
    if namesake.is_some_and(|shown| shown.heard.body.text != words_of_alert(body)) {
        let hash = blake3::hash(&[&alert.id.seq.to_be_bytes(), body].concat());
        alert.id.seq = u64::from_be_bytes(std::array::from_fn(|index| hash.as_bytes()[index])) >> 16;
    }
    if !is_shown(&alert, picture, now) {
        picture.hear_from(location, &alert, false, now);
    }
}

/// After a restart, the node may list an alert for all posts under another of its ids.
fn is_shown(alert: &Delivery, picture: &Picture, now: Moment) -> bool {
    let (flow, at) = (alert.id.flow, now.minus(alert.age));
    let words = alert.body.as_deref().and_then(words_of_alert);
    let is_same = |shown: &Heard| {
        (shown.id.flow.source, shown.id.flow.epoch) == (flow.source, flow.epoch)
            && shown.id.flow.destination != flow.destination
            && words.is_some()
            && shown.body.text == words
            && shown.at.since(at).max(at.since(shown.at)) < SAME_ALERT_WITHIN
    };
    picture.alerts.number_of(&alert.id).is_some() || picture.alerts.newest_first().any(|(_, one)| is_same(&one.heard))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_alert_under_the_id_of_a_new_one_does_not_hide_it() {
        let mut picture = Picture::load([].into_iter(), &[], &[]).unwrap();
        for words in ["smoke", "flames", "flames", "smoke"] {
            let alert = Delivery {
                id: "3-1-alert-00c0ffee1234-1".parse().unwrap(),
                len: words.len() as u64,
                body: Some(words.into()),
                hops: 2,
                age: Duration::ZERO,
                lifetime: Duration::from_secs(600),
                later_start: None,
                source_date_s: None,
                prior_age: None,
                name: None,
                health: None,
                may_be_older: false,
            };
            show(alert, None, &mut picture, Moment(1_000_000));
        }
        let shown = picture.alerts.newest_first().filter_map(|(_, alert)| alert.heard.body.text.as_deref());
        assert_eq!(Vec::from_iter(shown), ["flames", "smoke"]);
    }
}
