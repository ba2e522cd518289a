//! How the rest of the process talks to the node.

use embermesh_api::status::FaultStatus;
use embermesh_api::{Reply, Request, RequestId};
use embermesh_node::Node;
use futures_util::future::BoxFuture;
use tokio::sync::{mpsc, oneshot};

/// Carries requests to the node, in the order in which they were made, unless an [`Observer`] holds one back.
/// It is cheap to clone.
#[derive(Clone)]
pub struct Handle(mpsc::UnboundedSender<Call>);

pub(crate) struct Call {
    pub request: Request,
    pub reply: oneshot::Sender<Reply>,
}

/// The request may have taken effect. Repeat a submission under the same key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the node is stopping, or its disk is failing and `status` says how")]
pub struct Unavailable;

/// Sees every request and reply, so that a service can follow the inbox without being its one reader.
///
/// It is called on the node's thread, and must be quick. A request gets no reply if the node is closed first.
pub trait Observer: Send {
    fn request(&mut self, id: RequestId, request: &Request);
    /// Comes before that. A request that would delete what the service has yet to keep waits for the future.
    fn hold_back(&mut self, request: &Request) -> Option<BoxFuture<'static, ()>>;
    /// Shows what a submission will be told once it is synced. If the observer must save something first, it returns a
    /// channel, and the node's sync waits a short while for that to be used or closed.
    fn foresee(&mut self, id: RequestId, reply: &Reply) -> Option<oneshot::Receiver<()>>;
    /// Called as the observer is added, if the node is open, and before each reply.
    fn read_clock(&mut self, _node: &Node) {}
    /// Called before the reply is handed over, even if its caller has left.
    fn reply(&mut self, id: RequestId, reply: &Reply);
    /// What is failing in its service, for the node's status.
    fn faults(&self) -> Vec<FaultStatus>;
}

impl Handle {
    /// The queue needs no bound of its own: each caller waits for its reply, and callers are bounded.
    pub(crate) fn new() -> (Self, mpsc::UnboundedReceiver<Call>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self(sender), receiver)
    }

    /// The request is made at once, and goes ahead even if the future is dropped.
    pub fn call(&self, request: Request) -> impl Future<Output = Result<Reply, Unavailable>> + Send + use<> {
        let (reply, replied) = oneshot::channel();
        // If the node is gone, this drops `reply`, and that is how the caller learns of it.
        let _ = self.0.send(Call { request, reply });
        async { replied.await.map_err(|_| Unavailable) }
    }
}
