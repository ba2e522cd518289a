use std::io;
use std::io::ErrorKind::{InvalidData, InvalidInput, PermissionDenied};

use embermesh_api::Refusal;

use crate::json::Problem;

const UNAVAILABLE: &str = "unavailable";

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The node considered the request and said no.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The interface turned the request away, or, with the cause `unavailable`, the node gave no answer to it.
    #[error("{}", .0.message)]
    Rejected(Problem),
    /// Nothing was sent.
    #[error("cannot reach a node at {address}")]
    Unreachable { address: String, source: io::Error },
    /// The request may have taken effect. Repeat a submission under the same booking or key.
    #[error("the connection to the node broke")]
    Interrupted(#[from] hyper::Error),
    #[error("the reply is not from a node of this version: {0}")]
    BadReply(String),
    #[error("the request cannot be sent: {0}")]
    BadRequest(String),
    /// The caller's own file or pipe failed.
    #[error(transparent)]
    Local(io::Error),
}

impl Error {
    /// Whether the same request can succeed later.
    pub fn is_temporary(&self) -> bool {
        match self {
            Self::Refused(refusal) => refusal.is_temporary(),
            Self::Rejected(problem) => problem.retry,
            // TLS reports a certificate that it does not believe as invalid data.
            Self::Unreachable { source, .. } => !matches!(source.kind(), PermissionDenied | InvalidData | InvalidInput),
            Self::Interrupted(error) => !error.is_user(),
            Self::BadReply(_) | Self::BadRequest(_) | Self::Local(_) => false,
        }
    }

    /// Whether the node went away without saying yes or no, and may come back.
    pub fn is_unanswered(&self) -> bool {
        self.is_temporary() && (self.may_have_taken_effect() || !matches!(self, Self::Refused(_)))
    }

    /// Whether the node may have done what was asked, in spite of this failure.
    pub fn may_have_taken_effect(&self) -> bool {
        match self {
            Self::Rejected(problem) => problem.cause == UNAVAILABLE,
            Self::Interrupted(_) | Self::BadReply(_) | Self::Refused(Refusal::Unavailable) => true,
            Self::Refused(_) | Self::Unreachable { .. } | Self::BadRequest(_) | Self::Local(_) => false,
        }
    }

    /// The same in the form that the node uses, for programs that pass it on.
    pub fn problem(&self) -> Problem {
        let cause = match self {
            Self::Refused(refusal) => return refusal.clone().into(),
            Self::Rejected(problem) => return problem.clone(),
            Self::Unreachable { .. } => "unreachable",
            Self::Interrupted(_) => "interrupted",
            Self::BadReply(_) => "bad_reply",
            Self::BadRequest(_) => "bad_request",
            Self::Local(_) => "local_file",
        };
        Problem { cause: cause.into(), message: self.to_string(), retry: self.is_temporary(), detail: None }
    }

    /// The request went out, and the node's own answer did not come.
    pub fn unavailable(message: String) -> Self {
        Self::Rejected(Problem { cause: UNAVAILABLE.into(), message, retry: true, detail: None })
    }

    pub(crate) fn bad_reply(cause: impl ToString) -> Self {
        Self::BadReply(cause.to_string())
    }

    pub(crate) fn bad_request(cause: impl ToString) -> Self {
        Self::BadRequest(cause.to_string())
    }
}

impl From<Problem> for Error {
    fn from(problem: Problem) -> Self {
        problem.refusal().filter(|_| problem.cause != UNAVAILABLE).map_or(Self::Rejected(problem), Self::Refused)
    }
}
