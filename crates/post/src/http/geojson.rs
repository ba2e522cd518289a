//! The fleet and its alerts as GeoJSON, for other maps.

use std::collections::BTreeMap;

use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use embermesh_bundle::{MessageId, NodeId, Role};
use embermesh_daemon::Unavailable;
use embermesh_daemon::http::{Failure, Json, Path};
use serde::Serialize;
use utoipa::ToSchema;

use super::health::{Liveness, liveness};
use crate::Post;
use crate::alarm::Cause;
use crate::clock::{Moment, date, rfc3339};
use crate::orders::unknown;
use crate::picture::Picture;
use crate::picture::alerts::Alert;
use crate::picture::nodes::{Known, Place};
use crate::picture::rules::values_in;

pub const GEOJSON: [(header::HeaderName, &str); 1] = [(header::CONTENT_TYPE, "application/geo+json")];

#[derive(Serialize, ToSchema)]
struct FeatureCollection<P> {
    r#type: &'static str,
    features: Vec<Feature<P>>,
}

#[derive(Serialize, ToSchema)]
struct Feature<P> {
    r#type: &'static str,
    id: u64,
    /// Null if the position is not known.
    geometry: Option<Point>,
    properties: P,
}

#[derive(Serialize, ToSchema)]
struct Point {
    r#type: &'static str,
    /// Longitude, then latitude.
    coordinates: [f64; 2],
}

/// They are flat, because a GIS shows them as the columns of a table. What is not known is null.
#[derive(Serialize, ToSchema)]
struct NodeProperties {
    node: u32,
    name: Option<String>,
    state: Liveness,
    role: Option<&'static str>,
    /// Since it was last known to be running.
    heard_s_ago: Option<f64>,
    heard_at: Option<String>,
    /// Null if the position is the one given at enrolment.
    position_s_ago: Option<f64>,
    #[schema(value_type = Option<String>)]
    reading_id: Option<MessageId>,
    reading_s_ago: Option<f64>,
    /// Nobody knows the reading's whole age, so it is at least that old.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    reading_may_be_older: bool,
    reading_hops: Option<u8>,
    reading_bytes: Option<u64>,
    /// The first 400 bytes at most, if the reading is UTF-8.
    reading_text: Option<String>,
    store_percent: Option<u8>,
    backlog: Option<u64>,
    /// The latest value of each field of its readings, as `field_NAME`, and of each of its gauges, as `gauge_NAME`.
    #[serde(flatten)]
    numbers: BTreeMap<String, f64>,
}

#[derive(Serialize, ToSchema)]
struct AlertProperties {
    /// By which it is acknowledged at this post.
    number: u64,
    node: u32,
    name: Option<String>,
    /// `new` or `acknowledged`.
    state: &'static str,
    cause: Cause,
    text: Option<String>,
    raised_at: String,
    raised_s_ago: f64,
    may_be_older: bool,
    acknowledged_by: Option<String>,
    /// Each number in its words, as `field_NAME`.
    #[serde(flatten)]
    numbers: BTreeMap<String, f64>,
}

impl<P: Serialize> Feature<P> {
    fn new(id: u64, place: Option<Place>, properties: P) -> Self {
        let geometry = place.map(|at| Point { r#type: "Point", coordinates: [at.longitude, at.latitude] });
        Self { r#type: "Feature", id, geometry, properties }
    }

    /// A fleet's take megabytes, so they are written out on another thread.
    async fn respond_with(features: Vec<Self>) -> Result<Response, Failure>
    where
        P: Send + 'static,
    {
        let write = || (GEOJSON, Json(FeatureCollection { r#type: "FeatureCollection", features })).into_response();
        tokio::task::spawn_blocking(write).await.map_err(|_| Unavailable.into())
    }
}

impl Feature<AlertProperties> {
    fn of_alert((number, alert): (u64, &Alert), picture: &Picture, now: Moment) -> Self {
        let (heard, cause) = (&alert.heard, Cause::of(alert.heard.id));
        let fields = match cause {
            Cause::Rule => values_in(heard.body.text.as_deref().unwrap_or_default()),
            _ => heard.body.fields(),
        };
        let properties = AlertProperties {
            number,
            node: heard.id.flow.source.0,
            name: picture.nodes.name(heard.id.flow.source).map(Into::into),
            state: if alert.acknowledged { "acknowledged" } else { "new" },
            cause,
            text: heard.body.text.clone(),
            raised_at: rfc3339(date(now.since(heard.at))),
            raised_s_ago: now.seconds_since(heard.at),
            may_be_older: heard.may_be_older,
            acknowledged_by: alert.acknowledged_by.as_ref().and_then(|by| by.name.clone()),
            numbers: fields.into_iter().map(|(name, value)| (format!("field_{name}"), value)).collect(),
        };
        Self::new(number, heard.place, properties)
    }
}

impl Feature<NodeProperties> {
    fn of_node(known: Known, post: &Post, now: Moment) -> Self {
        let Known { node, name, role, alive, reading, place, health, .. } = known;
        let health = health.map(|checkup| &checkup.health);
        // A gauge has 32 bits, and 3.7 must not become 3.700000047.
        let widened = |value: f32| value.to_string().parse().unwrap_or(value.into());
        let gauges = health.iter().flat_map(|it| &it.gauges).map(|(name, &it)| (format!("gauge_{name}"), widened(it)));
        let mut numbers: BTreeMap<_, _> = gauges.collect();
        post.archive.with_latest(|latest| {
            let fields = latest.get(&node).into_iter().flat_map(|fields| fields.all());
            numbers.extend(fields.map(|last| (format!("field_{}", last.name), last.value)));
        });
        let properties = NodeProperties {
            state: liveness(&known, post, now),
            store_percent: health.map(|it| it.store_percent),
            backlog: health.map(|it| it.backlog),
            numbers,
            node: node.0,
            name: name.map(Into::into),
            role: role.map(Role::name),
            heard_s_ago: alive.map(|at| now.seconds_since(at)),
            heard_at: alive.map(|at| rfc3339(date(now.since(at)))),
            position_s_ago: place.and_then(|place| place.reported).map(|at| now.seconds_since(at)),
            reading_id: reading.map(|reading| reading.id),
            reading_s_ago: reading.map(|reading| now.seconds_since(reading.at)),
            reading_may_be_older: reading.is_some_and(|reading| reading.may_be_older),
            reading_hops: reading.map(|reading| reading.hops),
            reading_bytes: reading.map(|reading| reading.body.bytes),
            reading_text: reading.and_then(|reading| reading.body.text.clone()),
        };
        Self::new(node.0.into(), place, properties)
    }
}

/// Every node that this post knows of, as GeoJSON
#[utoipa::path(
    get, path = "/v1/post/nodes.geojson", operation_id = "geojson",
    responses((status = 200, body = FeatureCollection<NodeProperties>, content_type = "application/geo+json"), Failure),
)]
pub async fn nodes(State(post): State<Post>) -> Result<Response, Failure> {
    let all = post.with(|picture, now| picture.nodes.all().map(|known| Feature::of_node(known, &post, now)).collect());
    Feature::respond_with(all).await
}

/// Every alert that this post has, as GeoJSON
#[utoipa::path(
    get, path = "/v1/post/alerts.geojson", operation_id = "alerts_geojson",
    responses((status = 200, body = FeatureCollection<AlertProperties>, content_type = "application/geo+json"), Failure),
)]
pub async fn alerts(State(post): State<Post>) -> Result<Response, Failure> {
    let all =
        post.with(|picture, now| picture.alerts.newest_first().map(|it| Feature::of_alert(it, picture, now)).collect());
    Feature::respond_with(all).await
}

/// One node, as a GeoJSON feature
#[utoipa::path(
    get, path = "/v1/post/nodes/{node}", operation_id = "node", params(("node" = u32, Path)),
    responses((status = 200, body = Feature<NodeProperties>, content_type = "application/geo+json"), Failure),
)]
pub async fn node(State(post): State<Post>, Path(typed): Path<String>) -> Result<Response, Failure> {
    post.with(|picture, now| {
        let known = typed
            .parse()
            .ok()
            .and_then(|node| picture.nodes.get(NodeId(node)))
            .ok_or_else(|| unknown("node", &typed))?;
        Ok((GEOJSON, Json(Feature::of_node(known, &post, now))).into_response())
    })
}
