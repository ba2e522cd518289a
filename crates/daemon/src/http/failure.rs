//! Every way in which a request fails, as a status and a [`Problem`].

use std::collections::BTreeMap;

use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use embermesh_api::{Refusal, Reply};
use embermesh_client::json::Problem;
use utoipa::openapi::{self, Content, Ref, RefOr, ResponseBuilder};

use super::Json;
use crate::Unavailable;

#[derive(Debug)]
pub struct Failure {
    status: StatusCode,
    problem: Problem,
}

impl Failure {
    /// Status 503 means that a retry can succeed, and no other status does.
    pub fn new(status: StatusCode, cause: &str, message: impl ToString) -> Self {
        let retry = status == StatusCode::SERVICE_UNAVAILABLE;
        Self { status, problem: Problem { cause: cause.into(), message: message.to_string(), retry, detail: None } }
    }

    pub fn status(&self) -> StatusCode {
        self.status
    }

    pub fn bad_request(message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "bad_request", message)
    }

    pub(super) fn too_large(message: impl ToString) -> Self {
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, "request_too_large", message)
    }

    pub(super) fn too_slow() -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "too_slow", "the request's body did not arrive in time")
    }
}

impl std::fmt::Display for Failure {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(&self.problem.message)
    }
}

impl std::error::Error for Failure {}

impl From<Failure> for Problem {
    fn from(failure: Failure) -> Self {
        failure.problem
    }
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        let status = match refusal {
            _ if refusal.is_temporary() => StatusCode::SERVICE_UNAVAILABLE,
            Refusal::TooLarge { .. } => StatusCode::PAYLOAD_TOO_LARGE,
            Refusal::NotAnIssuer | Refusal::NotAPlanner | Refusal::ForeignDecree => StatusCode::FORBIDDEN,
            Refusal::NotOwner { .. } => StatusCode::CONFLICT,
            Refusal::KeyInUse { .. } | Refusal::WrongBooking | Refusal::BookingLapsed => StatusCode::CONFLICT,
            Refusal::UnknownMessage => StatusCode::NOT_FOUND,
            _ => StatusCode::BAD_REQUEST,
        };
        Self { status, problem: refusal.into() }
    }
}

impl From<Unavailable> for Failure {
    fn from(unavailable: Unavailable) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", unavailable)
    }
}

/// For any reply but the one that the request was meant to get.
impl From<Reply> for Failure {
    fn from(reply: Reply) -> Self {
        match reply {
            Reply::Refused(refusal) => refusal.into(),
            _ => Self::new(StatusCode::INTERNAL_SERVER_ERROR, "internal", "the node gave a reply of the wrong kind"),
        }
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(&self.problem)).into_response();
        if self.problem.retry {
            response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
        }
        if self.status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

impl utoipa::IntoResponses for Failure {
    fn responses() -> BTreeMap<String, RefOr<openapi::Response>> {
        let problem = |status: &str, meaning: &str| {
            let content = Content::new(Some(Ref::from_schema_name("Problem")));
            (status.to_owned(), ResponseBuilder::new().description(meaning).content("application/json", content).into())
        };
        [problem("4XX", "Refused; a retry will not help."), problem("503", "Refused for now; try again.")].into()
    }
}
