//! JSON replies, and the bound on how much memory they hold while clients are slow to take them.

use axum::body::Bytes;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use embermesh_client::json::limits::{MAX_PAGES_UNDER_WAY, MAX_WATCHES_UNDER_WAY};
use serde::Serialize;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::{Failure, Json};

static PAGES: Semaphore = Semaphore::const_new(MAX_PAGES_UNDER_WAY);
static WATCHES: Semaphore = Semaphore::const_new(MAX_WATCHES_UNDER_WAY);

impl<T: Serialize> IntoResponse for Json<T> {
    fn into_response(self) -> Response {
        respond(encode(&self.0).into())
    }
}

/// The right to read a page of the inbox or the reports, which can be megabytes.
pub struct PageTurn {
    json: Vec<u8>,
    _permit: SemaphorePermit<'static>,
}

impl PageTurn {
    pub fn take() -> Result<Self, Failure> {
        Self::among(&PAGES)
    }

    pub fn take_to_watch() -> Result<Self, Failure> {
        Self::among(&WATCHES)
    }

    fn among(turns: &'static Semaphore) -> Result<Self, Failure> {
        let message = "other clients have asked for pages and not taken them";
        let refuse = |_| Failure::new(StatusCode::SERVICE_UNAVAILABLE, "too_many_readers", message);
        Ok(Self { json: Vec::new(), _permit: turns.try_acquire().map_err(refuse)? })
    }

    /// The turn ends when the last byte has been written to the client.
    pub fn reply(self, page: &impl Serialize) -> Response {
        respond(Bytes::from_owner(Self { json: encode(page), ..self }))
    }
}

impl AsRef<[u8]> for PageTurn {
    fn as_ref(&self) -> &[u8] {
        &self.json
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("replies have only string keys")
}

fn respond(json: Bytes) -> Response {
    ([(header::CONTENT_TYPE, HeaderValue::from_static("application/json"))], json).into_response()
}
