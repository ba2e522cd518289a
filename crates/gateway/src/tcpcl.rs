//! The TCP convergence layer, version 4 (RFC 9174).

pub(crate) mod handshake;
pub mod message;
pub(crate) mod session;
pub(crate) mod tls;

use std::io;

/// Why a session ended, or never began.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the peer sent a message of unknown type {0}")]
    UnknownType(u8),
    #[error("the peer broke the protocol: {0}")]
    Violation(&'static str),
    #[error("the peer is not allowed in: {0}")]
    Denied(String),
    #[error("the peer ended the session, with reason {0}")]
    Terminated(u8),
    #[error("the peer closed the connection")]
    Closed,
    #[error("the peer has stopped answering")]
    Silent,
    #[error("a long transfer held up an urgent bundle, and will go as fragments")]
    InTheWay,
}

impl From<tokio::time::error::Elapsed> for Error {
    fn from(_: tokio::time::error::Elapsed) -> Self {
        Self::Silent
    }
}
