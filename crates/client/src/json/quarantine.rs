//! Messages whose keys are revoked.

use embermesh_bundle::{Class, MessageId, NodeId};
use embermesh_node::api;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::receiving::page_entries;
use super::{Base64, Seconds};

#[derive(Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct QuarantineQuery {
    /// The id of the last message on the page before.
    #[param(value_type = Option<String>)]
    pub after: Option<MessageId>,
    /// At most this many messages: 1,000 by default, and never more than 10,000.
    pub max: Option<usize>,
}

impl QuarantineQuery {
    pub fn max_entries(&self) -> usize {
        page_entries(self.max)
    }
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Quarantine {
    /// In the order of their ids. Only an empty page shows the end.
    pub messages: Vec<Quarantined>,
}

/// A reading, alert or file whose key is revoked. It may be real, or a captor's forgery.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Quarantined {
    pub id: MessageId,
    pub source: NodeId,
    pub class: Class,
    /// The length of the body.
    pub bytes: u64,
    /// Part of a large message may be missing, for now or for good.
    pub is_whole: bool,
    /// At most this long has passed since its source accepted it, by the word of those who carried it.
    pub age_s: Seconds,
    /// The body. It is absent above 64 KiB, or if it is not whole.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base64: Option<Base64>,
}

impl From<api::Quarantined> for Quarantined {
    fn from(api::Quarantined { id, len, is_whole, body, age }: api::Quarantined) -> Self {
        let (source, class) = (id.flow.source, id.flow.class);
        Self { id, source, class, bytes: len, is_whole, age_s: Seconds(age), base64: body.map(Base64) }
    }
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct QuarantineDrop {
    pub ids: Vec<MessageId>,
}
