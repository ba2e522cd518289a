//! How a built-in service sends and receives. See [`PortRequest`] for what each call promises.

use std::collections::BTreeMap;

use embermesh_api::{PortMessage, PortRequest, PortSubmission, Refusal, Reply, Request};
use embermesh_bundle::{MessageId, NodeId, Port};

use crate::handle::{Handle, Unavailable};

/// One port of the node in this process. It is cheap to clone, but only one task should receive.
#[derive(Clone)]
pub struct PortHandle {
    node: Handle,
    port: Port,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PortError {
    #[error(transparent)]
    Refused(Refusal),
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
}

impl Handle {
    pub fn port(&self, port: Port) -> PortHandle {
        PortHandle { node: self.clone(), port }
    }
}

impl PortHandle {
    /// Returns once the message is synced.
    pub async fn send(&self, message: PortSubmission) -> Result<(), PortError> {
        self.call(PortRequest::Send(message)).await.map(drop)
    }

    /// Waits for messages. They are given again until they are acknowledged, so dropping the future loses none.
    pub async fn receive(&self, max_messages: usize) -> Result<Vec<PortMessage>, PortError> {
        match self.call(PortRequest::Receive { max_messages, waits: true }).await? {
            Reply::PortMessages(messages) => Ok(messages),
            other => unreachable!("a request for messages was answered with {other:?}"),
        }
    }

    pub async fn acknowledge(&self, messages: Vec<MessageId>) -> Result<(), PortError> {
        self.call(PortRequest::Acknowledge(messages)).await.map(drop)
    }

    /// How many of this node's messages each destination has yet to acknowledge.
    pub async fn backlog(&self) -> Result<BTreeMap<NodeId, u64>, PortError> {
        match self.call(PortRequest::Backlog).await? {
            Reply::PortBacklog(backlog) => Ok(backlog),
            other => unreachable!("a request for the backlog was answered with {other:?}"),
        }
    }

    async fn call(&self, request: PortRequest) -> Result<Reply, PortError> {
        match self.node.call(Request::Port(self.port, request)).await? {
            Reply::Refused(refusal) => Err(PortError::Refused(refusal)),
            reply => Ok(reply),
        }
    }
}
