//! What an application submits, and the replies.

use embermesh_bundle::{Class, MessageId, NodeId};
use embermesh_node::api::{self, Envelope, Refusal, Submission};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::limits::MAX_KEY_BYTES;
use super::{Base64, Problem, Seconds};

/// A message to send. Give its body as either `text` or `base64`.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Message {
    /// The destination's node number.
    pub to: NodeId,
    pub class: Class,
    pub lifetime_s: Seconds,
    /// A retry under the same key yields the same message.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    /// Whether to report delivery. Tasks always do, and every class reports expiry.
    #[serde(default)]
    pub receipt: bool,
    /// Sent as UTF-8.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base64: Option<Base64>,
}

impl From<Submission> for Message {
    fn from(Submission { envelope, body }: Submission) -> Self {
        let FileQuery { to, class, lifetime_s, key, receipt } = envelope.into();
        Self { to, class, lifetime_s, key, receipt, text: None, base64: Some(Base64(body)) }
    }
}

impl TryFrom<Message> for Submission {
    type Error = String;

    fn try_from(Message { to, class, lifetime_s, key, receipt, text, base64 }: Message) -> Result<Self, String> {
        let body = match (text, base64) {
            (Some(text), None) => text.into_bytes(),
            (None, Some(Base64(bytes))) => bytes,
            _ => return Err("a message needs either `text` or `base64`, and not both".into()),
        };
        Ok(Self { envelope: FileQuery { to, class, lifetime_s, key, receipt }.try_into()?, body })
    }
}

/// The envelope of a message whose body is the request's body.
#[derive(Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct FileQuery {
    /// The destination's node number.
    #[param(value_type = u64, minimum = 1)]
    pub to: NodeId,
    #[param(value_type = String, pattern = "^(task|alert|reading|bulk)$", example = "bulk")]
    pub class: Class,
    #[param(value_type = f64)]
    pub lifetime_s: Seconds,
    /// A retry under the same key yields the same message.
    pub key: Option<String>,
    /// Whether to report delivery.
    #[serde(default)]
    pub receipt: bool,
}

impl From<Envelope> for FileQuery {
    fn from(Envelope { to, class, lifetime, key, receipt }: Envelope) -> Self {
        Self { to, class, lifetime_s: Seconds(lifetime), key, receipt }
    }
}

impl TryFrom<FileQuery> for Envelope {
    type Error = String;

    fn try_from(FileQuery { to, class, lifetime_s, key, receipt }: FileQuery) -> Result<Self, String> {
        if to == NodeId(0) {
            return Err("`to` must be a node number, and those start at 1".into());
        }
        // An empty key is usually an unset variable, and would make every message a repeat of the first.
        if key.as_ref().is_some_and(|key| key.is_empty() || key.len() > MAX_KEY_BYTES) {
            return Err(format!("`key` must have from 1 to {MAX_KEY_BYTES} bytes"));
        }
        Ok(Self { to, class, lifetime: lifetime_s.0, key, receipt })
    }
}

/// The message is synced to the node's disk.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Accepted {
    pub id: MessageId,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Batch {
    pub messages: Vec<Message>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct BatchResults {
    /// One for each message, in order.
    pub results: Vec<BatchResult>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum BatchResult {
    Id(MessageId),
    Refused(Problem),
}

impl From<Result<MessageId, Refusal>> for BatchResult {
    fn from(result: Result<MessageId, Refusal>) -> Self {
        result.map_or_else(|refusal| Self::Refused(refusal.into()), Self::Id)
    }
}

/// How a task went.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TaskResult {
    pub succeeded: bool,
    /// At most 512 bytes.
    #[serde(default)]
    pub text: String,
}

impl From<api::TaskResult> for TaskResult {
    fn from(api::TaskResult { succeeded, text }: api::TaskResult) -> Self {
        Self { succeeded, text }
    }
}

impl From<TaskResult> for api::TaskResult {
    fn from(TaskResult { succeeded, text }: TaskResult) -> Self {
        Self { succeeded, text }
    }
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Publication {
    /// A decree of the fleet's authority, as it is encoded on air.
    pub decree_base64: Base64,
}
