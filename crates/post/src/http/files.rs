//! The files that have come, and the pictures among them.

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use embermesh_bundle::MessageId;
use embermesh_daemon::http::{Failure, Json, Path, Query};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Latest;
use crate::Post;
use crate::orders::unknown;
use crate::picture::Excerpt;
use crate::picture::files::{File, Image};

#[derive(Serialize, Deserialize, ToSchema)]
pub struct FileList {
    /// The last to arrive comes first.
    pub files: Vec<FileView>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct FileView {
    #[schema(value_type = String)]
    pub id: MessageId,
    pub node: u32,
    pub name: Option<String>,
    pub sent_s_ago: f64,
    /// Nobody knows its whole age, so it is at least that old.
    #[serde(default)]
    pub may_be_older: bool,
    /// Where its source last said that it was before it sent the file. Null, like `longitude`, if that is not known.
    pub latitude: Option<f64>,
    pub longitude: Option<f64>,
    /// How long before the file its source gave that position. Null for one from enrolment.
    pub position_s_before: Option<f64>,
    pub body: Excerpt,
    /// Null unless it is a picture of which the post still has a copy.
    pub picture: Option<Image>,
    pub possible_repeat: bool,
}

/// The files that have come to this post
#[utoipa::path(
    get, path = "/v1/post/files", operation_id = "files", params(Latest),
    responses((status = 200, body = FileList), Failure),
)]
pub(crate) async fn list(State(post): State<Post>, Query(latest): Query<Latest>) -> Json<FileList> {
    post.with(|picture, now| {
        let view = |File { heard, possible_repeat, image, .. }: &File| FileView {
            id: heard.id,
            node: heard.id.flow.source.0,
            name: picture.nodes.name(heard.id.flow.source).map(Into::into),
            sent_s_ago: now.seconds_since(heard.at),
            may_be_older: heard.may_be_older,
            latitude: heard.place.map(|at| at.latitude),
            longitude: heard.place.map(|at| at.longitude),
            position_s_before: heard.place.and_then(|at| at.reported).map(|at| heard.at.seconds_since(at)),
            body: heard.body.clone(),
            picture: image.clone(),
            possible_repeat: *possible_repeat,
        };
        Json(FileList { files: latest.of(picture.files.newest_first(), |file| file.heard.id).map(view).collect() })
    })
}

/// The post's copy of a picture
#[utoipa::path(
    get, path = "/v1/post/files/{id}", operation_id = "picture", params(("id" = String, Path)),
    responses((status = 200, content_type = "image/*"), Failure),
)]
pub(crate) async fn picture(State(post): State<Post>, Path(id): Path<MessageId>) -> Result<impl IntoResponse, Failure> {
    let gone = || unknown("picture", &id.to_string());
    let image = post.with(|picture, _| picture.files.get(id)?.image.clone()).ok_or_else(gone)?;
    let headers = [
        (header::CONTENT_TYPE, image.media_type),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff".into()),
        (header::CONTENT_SECURITY_POLICY, "sandbox".into()),
    ];
    Ok((headers, post.pictures.get(id.to_string()).await.map_err(|_| gone())?))
}
