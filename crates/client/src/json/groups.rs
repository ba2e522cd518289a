//! One body for many nodes, and the replies.

use std::collections::{BTreeMap, BTreeSet};

use embermesh_api as api;
use embermesh_api::{Booking, Fingerprint};
use embermesh_bundle::{Class, NodeId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::booking::summary_of;
use super::sending::{body_of, check_key};
use super::{Accepted, Base64, Seconds};

/// One body for many nodes. Give it as either `text` or `base64`. A booking may give `bytes` and `sha256` instead.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct GroupMessage {
    /// The members' node numbers.
    #[schema(value_type = Vec<u32>)]
    pub to: BTreeSet<NodeId>,
    pub class: Class,
    pub lifetime_s: Seconds,
    /// A retry under the same key yields the same messages, for an hour and on the same disk.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
    /// The members remember a task's `key` for its lifetime. They skip any other task under it, which ends `in_doubt`.
    #[serde(default, rename = "errand", skip_serializing_if = "std::ops::Not::not")]
    pub is_errand: bool,
    /// From `/v1/groups/bookings`. A retry under them yields the same messages, whatever has become of the disk.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub bookings: Vec<Booking>,
    /// No earlier try under the bookings can have been accepted. If the node has restarted, it asks for new ones.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub first_try: bool,
    /// What a file is called: up to 100 bytes, with no slash and no dot in front. It is not encrypted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// Sent as UTF-8.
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
}

impl GroupMessage {
    /// It has no body yet.
    pub fn of(api::Group { members, class, lifetime, key, bookings, name, is_errand, .. }: api::Group) -> Self {
        let first_try = !bookings.is_empty() && bookings.iter().all(Booking::is_first_try);
        let (lifetime_s, (text, base64, bytes, sha256)) = (Seconds(lifetime), Default::default());
        Self { to: members, class, lifetime_s, key, is_errand, bookings, first_try, name, text, base64, bytes, sha256 }
    }

    pub fn into_submission(mut self) -> Result<(api::Group, Vec<u8>), String> {
        if self.bytes.is_some() || self.sha256.is_some() {
            return Err("`bytes` and `sha256` are only for a booking".into());
        }
        let body = body_of(self.text.take(), self.base64.take())?;
        Ok((self.into_group()?, body))
    }

    /// The group, and the length and fingerprint of its body.
    pub fn into_intent(mut self) -> Result<(api::Group, u64, Fingerprint), String> {
        let (len, body) = summary_of(self.text.take(), self.base64.take(), self.bytes, self.sha256.take())?;
        Ok((self.into_group()?, len, body))
    }

    fn into_group(self) -> Result<api::Group, String> {
        let Self { to, class, lifetime_s, key, bookings, first_try, name, is_errand, .. } = self;
        check_key(key.as_deref())?;
        let mut group = api::Group { key, bookings, name, is_errand, ..api::Group::new(to, class, lifetime_s.0) };
        group.set_first_try(first_try);
        Ok(group)
    }
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct GroupBookings {
    /// One for each member. Keep them with the message, and give them with every try.
    #[schema(value_type = Vec<String>)]
    pub bookings: Vec<Booking>,
}

/// The messages to all members are synced to the node's disk.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct GroupAccepted {
    /// The message to each member, by its node number.
    #[schema(value_type = BTreeMap<String, Accepted>)]
    pub members: BTreeMap<NodeId, Accepted>,
}
