//! GeoJSON that operators add to the map, such as sectors or the fire's edge.

use std::collections::BTreeMap;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use embermesh_client::json::Done;
use embermesh_daemon::http::{Failure, Json, Path};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

use super::nodes::GEOJSON;
use crate::Post;
use crate::orders::{check_name, unknown};

const MOST_LAYERS: usize = 16;

#[derive(Serialize, Deserialize, ToSchema)]
pub struct LayerList {
    /// Each name with a digest, which changes when the layer does.
    pub layers: BTreeMap<String, String>,
}

/// List the map's layers
#[utoipa::path(
    get, path = "/v1/post/layers", operation_id = "layers", responses((status = 200, body = LayerList), Failure),
)]
pub(crate) async fn list(State(post): State<Post>) -> Json<LayerList> {
    Json(LayerList { layers: post.with(|picture, _| picture.layers.clone()) })
}

/// A layer's GeoJSON
#[utoipa::path(
    get, path = "/v1/post/layers/{name}", operation_id = "layer", params(("name" = String, Path)),
    responses((status = 200, body = Object, content_type = "application/geo+json"), Failure),
)]
pub(crate) async fn show(State(post): State<Post>, Path(name): Path<String>) -> Result<impl IntoResponse, Failure> {
    let cupboard = post.layers.lock().await;
    let digest = post.with(|picture, _| picture.layers.get(&name).cloned()).ok_or_else(|| unknown("layer", &name))?;
    Ok((GEOJSON, cupboard.get(digest).await.map_err(|_| unknown("layer", &name))?))
}

/// Add a layer to the map, or replace it
#[utoipa::path(
    put, path = "/v1/post/layers/{name}", operation_id = "set_layer", params(("name" = String, Path)),
    request_body(content = Object, content_type = "application/geo+json"),
    responses((status = 200, body = Done), Failure),
)]
pub(crate) async fn set(
    State(post): State<Post>,
    Path(name): Path<String>,
    Json(layer): Json<Value>,
) -> Result<Json<Done>, Failure> {
    check_name(&name)?;
    if count_positions(&layer).map_err(Failure::bad_request)? == 0 {
        return Err(Failure::bad_request("it has nothing to draw"));
    }
    let (content, cupboard) = (layer.to_string().into_bytes(), post.layers.lock().await);
    if post.with(|picture, _| picture.layers.len() >= MOST_LAYERS && !picture.layers.contains_key(&name)) {
        return Err(Failure::bad_request(format!("there are already {MOST_LAYERS} layers; remove one")));
    }
    let digest = blake3::hash(&content).to_string();
    let put = cupboard.put(digest.clone(), content).await;
    put.map_err(|failure| Failure::new(StatusCode::SERVICE_UNAVAILABLE, "cannot_save", failure))?;
    post.with(|picture, _| picture.layers.insert(name, digest));
    save(&post, &cupboard).await
}

/// Remove a layer
#[utoipa::path(
    delete, path = "/v1/post/layers/{name}", operation_id = "remove_layer", params(("name" = String, Path)),
    responses((status = 200, body = Done), Failure),
)]
pub(crate) async fn remove(State(post): State<Post>, Path(name): Path<String>) -> Result<Json<Done>, Failure> {
    let cupboard = post.layers.lock().await;
    post.with(|picture, _| picture.layers.remove(&name)).ok_or_else(|| unknown("layer", &name))?;
    save(&post, &cupboard).await
}

async fn save(post: &Post, cupboard: &crate::cupboard::Cupboard) -> Result<Json<Done>, Failure> {
    post.save().await?;
    // What is left over goes the next time.
    let _ = cupboard.keep_only(post.with(|picture, _| picture.layers.values().cloned().collect())).await;
    Ok(Json(Done {}))
}

/// Checks all that the console will rely on when it draws.
fn count_positions(object: &Value) -> Result<usize, String> {
    let within = |field: &str| list_of(&object[field])?.iter().map(count_positions).sum();
    let depth = match object["type"].as_str() {
        Some("FeatureCollection") => return within("features"),
        Some("GeometryCollection") => return within("geometries"),
        Some("Feature") if object["geometry"].is_null() => return Ok(0),
        Some("Feature") => return count_positions(&object["geometry"]),
        Some("Point") => 0,
        Some("MultiPoint" | "LineString") => 1,
        Some("MultiLineString" | "Polygon") => 2,
        Some("MultiPolygon") => 3,
        _ => return Err("it is not GeoJSON, which has a `type` such as \"FeatureCollection\"".into()),
    };
    count_coordinates(&object["coordinates"], depth)
}

fn count_coordinates(value: &Value, depth: u8) -> Result<usize, String> {
    if depth > 0 {
        return list_of(value)?.iter().map(|inner| count_coordinates(inner, depth - 1)).sum();
    }
    match value[0].as_f64().zip(value[1].as_f64()) {
        Some((longitude, latitude)) if longitude.abs() <= 360.0 && latitude.abs() <= 90.0 => Ok(1),
        _ => Err(format!(
            "{:.60} is not a longitude and then a latitude; export it in WGS 84 (EPSG:4326)",
            value.to_string()
        )),
    }
}

fn list_of(value: &Value) -> Result<&Vec<Value>, String> {
    value.as_array().ok_or_else(|| format!("GeoJSON has a list where this has {:.60}", value.to_string()))
}
