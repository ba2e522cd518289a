//! Like axum's extractors of the same names, but within the interface's limits, and failing with a [`Failure`].

use std::sync::LazyLock;

use axum::body::{Body, HttpBody};
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use embermesh_client::json::limits::{
    IDLE_CONNECTION, MAX_JSON_BYTES, MAX_JSON_WITH_FILE_BYTES, MAX_LARGE_REQUESTS, SMALL_JSON_BYTES,
};
use futures_util::TryStreamExt;
use http_body_util::BodyExt;
use serde::de::DeserializeOwned;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use super::Failure;

/// A group's file is in memory several times over: as JSON, decoded, encrypted, and in a commit whose buffer doubles.
const MEMORY_A_JSON_BYTE: u64 = 8;

/// How much JSON the calls with a group's file may have, each and all together.
static JSON_WITH_FILES_BYTES: LazyLock<usize> = LazyLock::new(|| {
    let share = crate::memory::budget_bytes() / MEMORY_A_JSON_BYTE;
    share.clamp(MAX_JSON_BYTES as u64, (MAX_LARGE_REQUESTS * MAX_JSON_WITH_FILE_BYTES) as u64) as usize
});
static JSON_WITH_FILES: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(*JSON_WITH_FILES_BYTES));
static LARGE_REQUESTS: Semaphore = Semaphore::const_new(MAX_LARGE_REQUESTS);

/// A small request needs none.
type Turn = Option<SemaphorePermit<'static>>;

/// A JSON body. Its content type is not checked, so `curl -d` works as it is.
pub struct Json<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequest<S> for Json<T> {
    type Rejection = Failure;

    async fn from_request(request: Request, _: &S) -> Result<Self, Failure> {
        Ok(Self(parse(request, MAX_JSON_BYTES, &LARGE_REQUESTS, 1).await?.0))
    }
}

/// The same, with room for a group's file. Keep its turn for as long as the file, so that few are in memory at once.
pub struct JsonWithFile<T>(pub T, pub Turn);

impl<T: DeserializeOwned, S: Sync> FromRequest<S> for JsonWithFile<T> {
    type Rejection = Failure;

    async fn from_request(request: Request, _: &S) -> Result<Self, Failure> {
        let most_bytes = MAX_JSON_WITH_FILE_BYTES.min(*JSON_WITH_FILES_BYTES);
        let bytes = request.body().size_hint().upper().unwrap_or(u64::MAX).min(most_bytes as u64);
        parse(request, most_bytes, &JSON_WITH_FILES, bytes as u32).await.map(|(value, turn)| Self(value, turn))
    }
}

/// Unless the request is small, it first waits for so many `permits` of `turns`.
async fn parse<T: DeserializeOwned>(
    request: Request,
    most_bytes: usize,
    turns: &'static Semaphore,
    permits: u32,
) -> Result<(T, Turn), Failure> {
    let mut body = request.into_body();
    if body.size_hint().lower() > most_bytes as u64 {
        return Err(too_large(most_bytes));
    }
    let small = body.size_hint().upper().is_some_and(|len| len <= SMALL_JSON_BYTES as u64);
    let turn = if small { None } else { turns.acquire_many(permits).await.ok() };
    let bytes = timeout(IDLE_CONNECTION, read(&mut body, most_bytes)).await.map_err(|_| Failure::too_slow())??;
    Ok((serde_json::from_slice(&bytes).map_err(in_plain_words)?, turn))
}

async fn read(body: &mut Body, most_bytes: usize) -> Result<Vec<u8>, Failure> {
    let mut bytes = Vec::with_capacity(body.size_hint().lower() as usize);
    let mut chunks = BodyExt::into_data_stream(body);
    while let Some(chunk) = chunks.try_next().await.map_err(Failure::bad_request)? {
        if bytes.len() + chunk.len() > most_bytes {
            return Err(too_large(most_bytes));
        }
        bytes.extend_from_slice(&chunk);
    }
    Ok(bytes)
}

/// The decoders name Rust's types, which mean nothing to an operator.
fn in_plain_words(error: impl ToString) -> Failure {
    const WHOLE: &str = "expected a whole number, 0 or more";
    const PHRASES: [(&str, &str); 10] = [
        ("Failed to deserialize query string: ", ""),
        ("invalid digit found in string", WHOLE),
        ("cannot parse integer from empty string", WHOLE),
        ("number too large to fit in target type", "the number is too large"),
        ("invalid float literal", "expected a number"),
        ("expected u32", WHOLE),
        ("expected u64", WHOLE),
        ("expected usize", WHOLE),
        ("expected f32", "expected a number"),
        ("expected f64", "expected a number"),
    ];
    Failure::bad_request(PHRASES.iter().fold(error.to_string(), |text, (jargon, plain)| text.replace(jargon, plain)))
}

fn too_large(most_bytes: usize) -> Failure {
    Failure::too_large(format!(
        "to spare its memory, this node takes requests of up to {most_bytes} bytes of JSON; split it, or use /v1/files"
    ))
}

pub struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Failure> {
        axum::extract::Query::try_from_uri(&parts.uri).map(|query| Self(query.0)).map_err(in_plain_words)
    }
}

pub struct Path<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Failure> {
        let path = axum::extract::Path::from_request_parts(parts, state).await;
        path.map(|path| Self(path.0)).map_err(in_plain_words)
    }
}
