//! What a node has of its earlier starts, for a service whose own memory of them may be old or lost.

use std::time::Duration;

use embermesh_bundle::MessageId;

#[derive(Clone, Debug, Default)]
pub struct Legacy {
    /// The tasks and groups' files that the node still sends.
    pub sending: Vec<MessageId>,
    /// The tasks that are over or cancelled, and whose devices have yet to say how they ended.
    pub awaited: Vec<MessageId>,
    /// Since the node last found its disk empty or old.
    pub since_loss: Option<Duration>,
}

/// A message as its source holds it.
#[derive(Clone, Debug)]
pub struct Recalled {
    pub age: Duration,
    pub lifetime: Duration,
    pub len: u64,
    /// Absent for a file.
    pub body: Option<Vec<u8>>,
}
