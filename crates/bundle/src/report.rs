//! What a source tells its application of a message. Reports travel too, so they are here and not in `api`.

use alloc::string::String;
use alloc::vec::Vec;
use core::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Malformed, MessageId, NodeId, Reader, Wire, wire_enum, wire_struct};

pub const MAX_LIFETIME: Duration = Duration::from_secs(30 * 86_400);
pub const MAX_RESULT_BYTES: usize = 512;

/// News of a message that this node accepted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    pub id: MessageId,
    pub outcome: Outcome,
    /// The posts on whose word a message for any post has [`Expired`](Outcome::Expired). It says nothing of any other post.
    /// It is empty in all other reports, and if no copy ever left the source.
    pub posts: Vec<NodeId>,
}

impl Report {
    pub fn new(id: MessageId, outcome: Outcome) -> Self {
        Self { id, outcome, posts: Vec::new() }
    }
}

impl Wire for Report {
    fn encode(&self, out: &mut Vec<u8>) {
        self.id.encode(out);
        self.outcome.encode_with_posts(&self.posts, out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let (id, (outcome, posts)) = (input.get()?, Outcome::decode_with_posts(input)?);
        Ok(Self { id, outcome, posts })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Final: the destination's application has it.
    Delivered,
    /// Its lifetime is over and no receipt has come. One of the others follows when a path allows.
    Overdue,
    /// Final: it was not delivered and never will be, at its destination or at any of the report's [posts](Report::posts).
    Expired,
    /// Nobody can tell whether it was delivered: the destination lost its disk, or the outcome went with this node's.
    InDoubt,
    /// The device's application has finished this task.
    Finished(TaskResult),
    /// A warning from a disk that has turned out to be old. A final report that the application already has still stands.
    /// The mark is added as a report is served, so it is never stored or sent.
    MayBeOutdated(Warning),
}
wire_enum!(Outcome {
    0 => Delivered,
    1 => Overdue,
    2 => Expired,
    3 => InDoubt,
    4 => Finished(result),
    5 => MayBeOutdated(warning),
});

/// `Expired` with [posts](Report::posts) has a tag of its own, so that every other report keeps its layout.
const EXPIRED_AT_POSTS: u8 = 6;

impl Outcome {
    fn encode_with_posts(&self, posts: &[NodeId], out: &mut Vec<u8>) {
        match self {
            Self::Expired if !posts.is_empty() => (EXPIRED_AT_POSTS, posts.to_vec()).encode(out),
            outcome => outcome.encode(out),
        }
    }

    fn decode_with_posts(input: &mut Reader) -> Result<(Self, Vec<NodeId>), Malformed> {
        if input.clone().get() != Ok(EXPIRED_AT_POSTS) {
            return Ok((input.get()?, Vec::new()));
        }
        input.get().map(|(_, posts): (u8, _)| (Self::Expired, posts))
    }
}

/// The outcomes that are true only until a final one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Warning {
    Overdue,
    InDoubt,
}
wire_enum!(Warning { 1 => Overdue, 3 => InDoubt });

impl From<Warning> for Outcome {
    fn from(warning: Warning) -> Self {
        match warning {
            Warning::Overdue => Self::Overdue,
            Warning::InDoubt => Self::InDoubt,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskResult {
    pub succeeded: bool,
    pub text: String,
}
wire_struct!(TaskResult { succeeded, text });
