//! GeoJSON that operators add to the map, such as sectors or the fire's edge.

use std::collections::BTreeMap;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use embermesh_client::json::Done;
use embermesh_daemon::Unavailable;
use embermesh_daemon::http::{Failure, Json, Path};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::task::spawn_blocking;
use utoipa::ToSchema;

use super::geojson::GEOJSON;
use crate::Post;
use crate::orders::{check_name, unknown};
use crate::share::Drawing;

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
    layer: Result<Json<Value>, Failure>,
) -> Result<Json<Done>, Failure> {
    let Json(mut layer) = layer.map_err(advise_on_size)?;
    check_name(&name)?;
    if !keep_drawable(&mut layer).map_err(Failure::bad_request)? {
        return Err(Failure::bad_request("it has nothing to draw"));
    }
    let (content, cupboard) = (layer.to_string().into_bytes(), post.layers.lock().await);
    if post.with(|picture, _| picture.layers.len() >= MOST_LAYERS && !picture.layers.contains_key(&name)) {
        return Err(Failure::bad_request(format!("there are already {MOST_LAYERS} layers; remove one")));
    }
    let (drawing, content) = spawn_blocking(|| (Drawing::of(&content), content)).await.map_err(|_| Unavailable)?;
    let put = cupboard.put(drawing.digest.clone(), content).await;
    put.map_err(|failure| Failure::new(StatusCode::SERVICE_UNAVAILABLE, "cannot_save", failure))?;
    post.with(|picture, now| picture.set_layer(name, Some(drawing), now));
    save(&post, &cupboard).await
}

/// Remove a layer
#[utoipa::path(
    delete, path = "/v1/post/layers/{name}", operation_id = "remove_layer", params(("name" = String, Path)),
    responses((status = 200, body = Done), Failure),
)]
pub(crate) async fn remove(State(post): State<Post>, Path(name): Path<String>) -> Result<Json<Done>, Failure> {
    let cupboard = post.layers.lock().await;
    let removed = post
        .with(|picture, now| picture.layers.contains_key(&name).then(|| picture.set_layer(name.clone(), None, now)));
    removed.ok_or_else(|| unknown("layer", &name))?;
    save(&post, &cupboard).await
}

pub(crate) async fn save(post: &Post, cupboard: &crate::cupboard::Cupboard) -> Result<Json<Done>, Failure> {
    post.save().await?;
    // What is left over goes the next time.
    let _ = cupboard.keep_only(post.with(|picture, _| picture.layers.values().cloned().collect())).await;
    Ok(Json(Done {}))
}

fn advise_on_size(failure: Failure) -> Failure {
    if failure.status() != StatusCode::PAYLOAD_TOO_LARGE {
        return failure;
    }
    let advice = "a layer may have 4 MiB; simplify its outlines, export fewer features or decimals, or split it in two";
    Failure::new(StatusCode::PAYLOAD_TOO_LARGE, "request_too_large", advice)
}

/// Checks all that the console will rely on when it draws, and returns whether there is anything to draw.
///
/// Mapping programs export a feature that has no place with empty coordinates, or with nulls or zeros. Those are taken
/// out. A number that is out of range refuses the layer, since the others are then not in degrees either.
fn keep_drawable(object: &mut Value) -> Result<bool, String> {
    let (field, depth) = match object["type"].as_str() {
        Some("FeatureCollection") => ("features", None),
        Some("GeometryCollection") => ("geometries", None),
        Some("Feature") => {
            let is_drawn = keep_drawable(&mut object["geometry"])?;
            if !is_drawn {
                object["geometry"] = Value::Null;
            }
            return Ok(is_drawn);
        }
        Some("Point") => ("coordinates", Some(0)),
        Some("MultiPoint" | "LineString") => ("coordinates", Some(1)),
        Some("MultiLineString" | "Polygon") => ("coordinates", Some(2)),
        Some("MultiPolygon") => ("coordinates", Some(3)),
        None if object.is_null() => return Ok(false),
        _ => return Err("it is not GeoJSON, which has a `type` such as \"FeatureCollection\"".into()),
    };
    match depth {
        Some(depth) => keep_positions(&mut object[field], depth),
        // A feature with no place keeps its properties.
        None => keep_items(&mut object[field], keep_drawable, field == "features"),
    }
}

fn keep_positions(value: &mut Value, depth: u8) -> Result<bool, String> {
    if depth > 0 {
        return keep_items(value, |inner| keep_positions(inner, depth - 1), false);
    }
    let is_blank = |angle: &Value| angle.is_null() || matches!(angle.as_str(), Some("" | "NaN"));
    match value[0].as_f64().zip(value[1].as_f64()) {
        Some((longitude, latitude)) if longitude.abs() <= 360.0 && latitude.abs() <= 90.0 => {
            Ok((longitude, latitude) != (0.0, 0.0))
        }
        None if (value.is_null() || value.is_array()) && is_blank(&value[0]) && is_blank(&value[1]) => Ok(false),
        _ => Err(format!(
            "{:.60} is not a longitude and then a latitude; export it in WGS 84 (EPSG:4326)",
            value.to_string()
        )),
    }
}

fn keep_items(
    list: &mut Value,
    keep: impl Fn(&mut Value) -> Result<bool, String>,
    keeps_empty: bool,
) -> Result<bool, String> {
    let items = match list.take() {
        Value::Array(items) => items,
        Value::Null => Vec::new(),
        other => return Err(format!("GeoJSON has a list where this has {:.60}", other.to_string())),
    };
    let (mut kept, mut is_any_drawn) = (Vec::new(), false);
    for mut item in items {
        let is_drawn = keep(&mut item)?;
        is_any_drawn |= is_drawn;
        kept.extend((is_drawn || (keeps_empty && item["type"] == "Feature")).then_some(item));
    }
    *list = kept.into();
    Ok(is_any_drawn)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn layer(geometries: &[Value]) -> Value {
        let features = geometries.iter().map(|geometry| json!({"type": "Feature", "geometry": geometry}));
        json!({"type": "FeatureCollection", "features": Vec::from_iter(features)})
    }

    #[test]
    fn a_feature_with_no_place_does_not_refuse_the_others() {
        let good = json!({"type": "LineString", "coordinates": [[-122.7, 38.5], [-122.6, 38.5]]});
        for kind in ["Point", "LineString", "Polygon", "MultiPolygon"] {
            for coordinates in [json!([]), json!(null), json!([null, null])] {
                let mut mixed = layer(&[json!({"type": kind, "coordinates": coordinates}), good.clone()]);
                assert_eq!(keep_drawable(&mut mixed), Ok(true));
                assert_eq!(mixed, layer(&[Value::Null, good.clone()]));
            }
        }
        let mut track = json!({"type": "LineString", "coordinates": [[-122.7, 38.5], [0, 0], [], [-122.6, 38.5]]});
        assert_eq!((keep_drawable(&mut track), track), (Ok(true), good));
        assert_eq!(keep_drawable(&mut json!({"type": "Point", "coordinates": []})), Ok(false));
    }
}
