//! An alert for all posts, and the reply.

use std::collections::BTreeMap;

use embermesh_api as api;
use embermesh_api::{Booking, Refusal};
use embermesh_bundle::NodeId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::sending::{body_of, check_key};
use super::{Base64, BatchResult, Seconds};

/// An alert for all posts. Give its body as either `text` or `base64`.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = AlertForAllPosts)]
pub struct Alert {
    pub lifetime_s: Seconds,
    /// A retry under the same key yields the same messages, for an hour and on the same disk.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    /// From `/v1/bookings`, one for each post. If there are any, the alert goes to those posts only.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub bookings: Vec<Booking>,
    /// Sent as UTF-8.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base64: Option<Base64>,
}

impl From<api::Alert> for Alert {
    fn from(api::Alert { body, lifetime, key, bookings }: api::Alert) -> Self {
        Self { lifetime_s: Seconds(lifetime), key, bookings, text: None, base64: Some(Base64(body)) }
    }
}

impl TryFrom<Alert> for api::Alert {
    type Error = String;

    fn try_from(Alert { lifetime_s, key, mut bookings, text, base64 }: Alert) -> Result<Self, String> {
        check_key(key.as_deref())?;
        let post = |booking: &Booking| booking.id().flow.destination;
        bookings.sort_by_key(post);
        if let Some(pair) = bookings.windows(2).find(|pair| post(&pair[0]) == post(&pair[1])) {
            return Err(format!("`bookings` has two for node {}", post(&pair[0])));
        }
        Ok(Self { body: body_of(text, base64)?, lifetime: lifetime_s.0, key, bookings })
    }
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct AlertResults {
    /// What became of the message to each post, by its node number.
    #[schema(value_type = BTreeMap<String, BatchResult>)]
    pub posts: BTreeMap<NodeId, BatchResult>,
}

impl FromIterator<(NodeId, Result<api::Accepted, Refusal>)> for AlertResults {
    fn from_iter<I: IntoIterator<Item = (NodeId, Result<api::Accepted, Refusal>)>>(results: I) -> Self {
        Self { posts: results.into_iter().map(|(post, result)| (post, result.into())).collect() }
    }
}
