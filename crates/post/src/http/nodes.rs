//! The fleet as GeoJSON, for other maps.

use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use embermesh_bundle::{MessageId, NodeId, Role};
use embermesh_daemon::http::{Failure, Json, Path};
use serde::Serialize;
use utoipa::ToSchema;

use crate::Post;
use crate::clock::{Moment, date, rfc3339};
use crate::orders::unknown;
use crate::picture::nodes::Known;

pub const GEOJSON: [(header::HeaderName, &str); 1] = [(header::CONTENT_TYPE, "application/geo+json")];

#[derive(Serialize, ToSchema)]
struct FeatureCollection<'a> {
    r#type: &'static str,
    features: Vec<Feature<'a>>,
}

#[derive(Serialize, ToSchema)]
struct Feature<'a> {
    r#type: &'static str,
    id: u32,
    /// Null if the node's position is not known.
    geometry: Option<Point>,
    properties: Properties<'a>,
}

#[derive(Serialize, ToSchema)]
struct Point {
    r#type: &'static str,
    /// Longitude, then latitude.
    coordinates: [f64; 2],
}

/// They are flat, because a GIS shows them as the columns of a table. What is not known is null.
#[derive(Serialize, ToSchema)]
struct Properties<'a> {
    node: u32,
    name: Option<&'a str>,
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
    reading_text: Option<&'a str>,
}

impl<'a> Feature<'a> {
    fn of(Known { node, name, role, alive, reading, place, .. }: Known<'a>, now: Moment) -> Self {
        let properties = Properties {
            node: node.0,
            name,
            role: role.map(Role::name),
            heard_s_ago: alive.map(|at| now.seconds_since(at)),
            heard_at: alive.map(|at| rfc3339(date(now.since(at)))),
            position_s_ago: place.and_then(|place| place.reported).map(|at| now.seconds_since(at)),
            reading_id: reading.map(|reading| reading.id),
            reading_s_ago: reading.map(|reading| now.seconds_since(reading.at)),
            reading_may_be_older: reading.is_some_and(|reading| reading.may_be_older),
            reading_hops: reading.map(|reading| reading.hops),
            reading_bytes: reading.map(|reading| reading.body.bytes),
            reading_text: reading.and_then(|reading| reading.body.text.as_deref()),
        };
        let geometry = place.map(|at| Point { r#type: "Point", coordinates: [at.longitude, at.latitude] });
        Self { r#type: "Feature", id: node.0, geometry, properties }
    }
}

/// Every node that this post knows of, as GeoJSON
#[utoipa::path(get, path = "/v1/post/nodes.geojson", responses((status = 200, body = FeatureCollection, content_type = "application/geo+json"), Failure))]
pub async fn geojson(State(post): State<Post>) -> Response {
    post.with(|picture, now| {
        let features = picture.nodes.all().map(|known| Feature::of(known, now)).collect();
        let collection = FeatureCollection { r#type: "FeatureCollection", features };
        (GEOJSON, Json(collection)).into_response()
    })
}

/// One node, as a GeoJSON feature
#[utoipa::path(
    get, path = "/v1/post/nodes/{node}", operation_id = "node", params(("node" = u32, Path)),
    responses((status = 200, body = Feature, content_type = "application/geo+json"), Failure),
)]
pub async fn show(State(post): State<Post>, Path(typed): Path<String>) -> Result<Response, Failure> {
    post.with(|picture, now| {
        let known = typed
            .parse()
            .ok()
            .and_then(|node| picture.nodes.get(NodeId(node)))
            .ok_or_else(|| unknown("node", &typed))?;
        Ok((GEOJSON, Json(Feature::of(known, now))).into_response())
    })
}
