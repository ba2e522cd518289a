//! Obtaining ids before their messages are submitted.

use embermesh_api as api;
use embermesh_api::{Booking, Fingerprint, Refusal};
use embermesh_bundle::{Class, MessageId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::sending::check_key;
use super::{Base64, Problem, Seconds, To};

/// A message that is still to be submitted. Give its body as `text` or `base64`, or else give `bytes` and `sha256`.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Intent {
    /// The destination's node number, `any_post`, or `best_post`, which the node then chooses now.
    pub to: To,
    pub class: Class,
    /// If the node has accepted this message under this key, the booking is for that id.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base64: Option<Base64>,
    /// The body's length.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bytes: Option<u64>,
    /// The body's SHA-256 in hexadecimal, or its first 16 digits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sha256: Option<String>,
    /// Ignored, so that a message can be booked just as it will be submitted.
    #[serde(default, skip_serializing)]
    pub lifetime_s: Option<Seconds>,
    /// Ignored likewise.
    #[serde(default, skip_serializing)]
    pub receipt: Option<bool>,
}

impl From<api::Intent> for Intent {
    fn from(api::Intent { to, class, len, body, key }: api::Intent) -> Self {
        let (bytes, sha256) = (Some(len), Some(format!("{:016x}", u64::from_be_bytes(body.0))));
        Self { to: To(to), class, key, text: None, base64: None, bytes, sha256, lifetime_s: None, receipt: None }
    }
}

impl TryFrom<Intent> for api::Intent {
    type Error = String;

    fn try_from(Intent { to, class, key, text, base64, bytes, sha256, .. }: Intent) -> Result<Self, String> {
        check_key(key.as_deref())?;
        let (len, body) = summary_of(text, base64, bytes, sha256)?;
        Ok(Self { to: to.0, class, len, body, key })
    }
}

/// The length and fingerprint of a body that is given in one of three ways.
pub(super) fn summary_of(
    text: Option<String>,
    base64: Option<Base64>,
    bytes: Option<u64>,
    sha256: Option<String>,
) -> Result<(u64, Fingerprint), String> {
    Ok(match (text, base64, bytes, sha256) {
        (Some(text), None, None, None) => (text.len() as u64, Fingerprint::of(text.as_bytes())),
        (None, Some(Base64(body)), None, None) => (body.len() as u64, Fingerprint::of(&body)),
        (None, None, Some(len), Some(hex)) => {
            let is_hex = [16, 64].contains(&hex.len()) && hex.bytes().all(|digit| digit.is_ascii_hexdigit());
            let start = is_hex.then(|| u64::from_str_radix(&hex[..16], 16).ok()).flatten();
            (len, Fingerprint(start.ok_or("`sha256` must have 64 hexadecimal digits, or the first 16")?.to_be_bytes()))
        }
        _ => return Err("a booking needs one of: `text`, `base64`, or `bytes` with `sha256`".into()),
    })
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Intents {
    pub messages: Vec<Intent>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Booked {
    /// The id that the message will have.
    pub id: MessageId,
    /// Keep this with the message, and give it with every try.
    #[schema(value_type = String)]
    pub booking: Booking,
}

impl From<Booking> for Booked {
    fn from(booking: Booking) -> Self {
        Self { id: booking.id(), booking }
    }
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct BookingResults {
    /// One for each message, in order.
    pub results: Vec<BookingResult>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum BookingResult {
    Booked(Booked),
    Refused { refused: Problem },
}

impl From<Result<Booking, Refusal>> for BookingResult {
    fn from(result: Result<Booking, Refusal>) -> Self {
        result.map_or_else(|refusal| Self::Refused { refused: refusal.into() }, |booking| Self::Booked(booking.into()))
    }
}
