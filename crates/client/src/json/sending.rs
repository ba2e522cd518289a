//! What an application submits, and the replies.

use embermesh_api as api;
use embermesh_api::{Booking, Envelope, Outcome, Refusal, Submission};
use embermesh_bundle::{Class, MessageId};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::limits::MAX_KEY_BYTES;
use super::{Base64, Problem, Seconds, To};

/// A message to send. Give its body as either `text` or `base64`.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Message {
    /// The destination's node number, `any_post` for whichever post can be reached, or `best_post` to fix one now.
    pub to: To,
    pub class: Class,
    pub lifetime_s: Seconds,
    /// A retry under the same key yields the same message, for at least an hour and on the same disk.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    /// From `/v1/bookings`. A retry under it yields the same message, whatever has become of the disk.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub booking: Option<Booking>,
    /// No earlier try under the booking can have been accepted. If the node has restarted, it asks for a new one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub first_try: bool,
    /// Whether to report delivery. Tasks always do, and every class reports expiry.
    #[serde(default)]
    pub receipt: bool,
    /// How old the message already is, up to 30 days. That is added to the age and the lifetime that its reader is shown.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub age_s: Option<Seconds>,
    /// Nobody knows its whole age, so `age_s` is only the least that it can be. Its reader is told so.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_be_older: bool,
    /// Sent as UTF-8.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base64: Option<Base64>,
}

impl From<Submission> for Message {
    fn from(Submission { envelope, body }: Submission) -> Self {
        let FileQuery { to, class, lifetime_s, key, booking, first_try, receipt, age_s, may_be_older, .. } =
            envelope.into();
        Self {
            to,
            class,
            lifetime_s,
            key,
            booking,
            first_try,
            receipt,
            age_s,
            may_be_older,
            text: None,
            base64: Some(Base64(body)),
        }
    }
}

impl TryFrom<Message> for Submission {
    type Error = String;

    fn try_from(
        Message { to, class, lifetime_s, key, booking, first_try, receipt, age_s, may_be_older, text, base64 }: Message,
    ) -> Result<Self, String> {
        let body = body_of(text, base64)?;
        Ok(Self {
            envelope: FileQuery {
                to,
                class,
                lifetime_s,
                key,
                booking,
                first_try,
                receipt,
                age_s,
                before_s: None,
                may_be_older,
            }
            .try_into()?,
            body,
        })
    }
}

pub fn body_of(text: Option<String>, base64: Option<Base64>) -> Result<Vec<u8>, String> {
    match (text, base64) {
        (Some(text), None) => Ok(text.into_bytes()),
        (None, Some(Base64(bytes))) => Ok(bytes),
        _ => Err("a message needs either `text` or `base64`, and not both".into()),
    }
}

/// The envelope of a message whose body is the request's body.
#[derive(Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct FileQuery {
    /// The destination's node number, `any_post` for whichever post can be reached, or `best_post` to fix one now.
    #[param(inline)]
    pub to: To,
    #[param(value_type = String, pattern = "^(task|alert|reading|bulk)$", example = "bulk")]
    pub class: Class,
    #[param(value_type = f64)]
    pub lifetime_s: Seconds,
    /// A retry under the same key yields the same message, for at least an hour and on the same disk.
    pub key: Option<String>,
    /// From `/v1/bookings`. A retry under it yields the same message, whatever has become of the disk.
    #[param(value_type = Option<String>)]
    pub booking: Option<Booking>,
    /// No earlier try under the booking can have been accepted. If the node has restarted, it asks for a new one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub first_try: bool,
    /// Whether to report delivery.
    #[serde(default)]
    pub receipt: bool,
    /// How old the message already is, up to 30 days. That is added to the age and the lifetime that its reader is shown.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<f64>)]
    pub age_s: Option<Seconds>,
    /// Nobody knows its whole age, so `age_s` is only the least that it can be. Its reader is told so.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_be_older: bool,
    /// A Unix time on the node's machine. If the upload begins after it, the node answers `too_slow`. Otherwise the
    /// lifetime counts from that beginning.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<f64>)]
    pub before_s: Option<Seconds>,
}

impl From<Envelope> for FileQuery {
    fn from(Envelope { to, class, lifetime, key, booking, receipt, age, may_be_older }: Envelope) -> Self {
        let first_try = booking.is_some_and(|booking| booking.is_first_try());
        let age_s = (!age.is_zero()).then_some(Seconds(age));
        Self {
            to: To(to),
            class,
            lifetime_s: Seconds(lifetime),
            key,
            booking,
            first_try,
            receipt,
            age_s,
            may_be_older,
            before_s: None,
        }
    }
}

impl TryFrom<FileQuery> for Envelope {
    type Error = String;

    fn try_from(
        FileQuery { to, class, lifetime_s, key, booking, first_try, receipt, age_s, before_s: _, may_be_older }: FileQuery,
    ) -> Result<Self, String> {
        check_key(key.as_deref())?;
        let age = age_s.unwrap_or_default().0;
        if age > api::MAX_LIFETIME {
            return Err("`age_s` must be at most 30 days".into());
        }
        let booking = booking.map(|booking| booking.for_first_try(first_try));
        Ok(Self { to: to.0, class, lifetime: lifetime_s.0, key, booking, receipt, age, may_be_older })
    }
}

pub(super) fn check_key(key: Option<&str>) -> Result<(), String> {
    // An empty key is usually an unset variable.
    if key.is_some_and(|key| key.is_empty() || key.len() > MAX_KEY_BYTES) {
        return Err(format!("`key` must have from 1 to {MAX_KEY_BYTES} bytes"));
    }
    Ok(())
}

/// The message is synced to the node's disk.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Accepted {
    pub id: MessageId,
    /// An earlier call had submitted it, and this one has sent nothing.
    pub repeat: bool,
    /// The latest news of a repeat, if the node has any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub outcome: Option<News>,
}

/// An outcome, as a report names it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum News {
    Delivered,
    Overdue,
    Expired,
    InDoubt,
}

impl From<api::Accepted> for Accepted {
    fn from(api::Accepted { id, is_repeat, outcome }: api::Accepted) -> Self {
        let outcome = outcome.map(|outcome| match outcome {
            Outcome::Delivered | Outcome::Finished(_) => News::Delivered,
            Outcome::Overdue | Outcome::MayBeOutdated(api::Warning::Overdue) => News::Overdue,
            Outcome::Expired => News::Expired,
            Outcome::InDoubt | Outcome::MayBeOutdated(api::Warning::InDoubt) => News::InDoubt,
        });
        Self { id, repeat: is_repeat, outcome }
    }
}

impl From<Accepted> for api::Accepted {
    fn from(Accepted { id, repeat, outcome }: Accepted) -> Self {
        let outcome = outcome.map(|news| match news {
            News::Delivered => Outcome::Delivered,
            News::Overdue => Outcome::Overdue,
            News::Expired => Outcome::Expired,
            News::InDoubt => Outcome::InDoubt,
        });
        Self { id, is_repeat: repeat, outcome }
    }
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Batch {
    pub messages: Vec<Message>,
}

#[derive(Debug, Serialize, Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct BatchQuery {
    /// A Unix time on the node's machine. After it, the node answers `too_slow` and submits nothing.
    pub before_s: Option<Seconds>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct BatchResults {
    /// One for each message, in order.
    pub results: Vec<BatchResult>,
}

#[derive(Debug, Serialize, ToSchema)]
#[serde(untagged)]
pub enum BatchResult {
    Accepted(Accepted),
    Refused { refused: Problem },
}

/// The derived reader of an untagged enum copies each result before it tries a variant.
impl<'de> Deserialize<'de> for BatchResult {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct Either {
            id: Option<MessageId>,
            #[serde(default)]
            repeat: bool,
            outcome: Option<News>,
            refused: Option<Box<Problem>>,
        }
        match Either::deserialize(deserializer)? {
            Either { refused: Some(refused), .. } => Ok(Self::Refused { refused: *refused }),
            Either { id: Some(id), repeat, outcome, .. } => Ok(Self::Accepted(Accepted { id, repeat, outcome })),
            _ => Err(serde::de::Error::missing_field("id")),
        }
    }
}

impl From<Result<api::Accepted, Refusal>> for BatchResult {
    fn from(result: Result<api::Accepted, Refusal>) -> Self {
        result.map_or_else(|refusal| Self::Refused { refused: refusal.into() }, |one| Self::Accepted(one.into()))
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
    /// The signed pages of the list of revoked keys, which a revocation's file has too.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub list_base64: Vec<Base64>,
}
