//! Messages whose keys are revoked.

use embermesh_api as api;
use embermesh_api::QuarantineName;
use embermesh_bundle::{Class, MessageId, NodeId};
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
    /// This many messages, and any other versions of the last: 1,000 by default, and at most 10,000.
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
    /// Tells this version from others with its id. It changes when another of its pieces comes.
    #[schema(value_type = String)]
    pub name: QuarantineName,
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
    fn from(api::Quarantined { name, len, is_whole, body, age }: api::Quarantined) -> Self {
        let (id, source, class) = (name.id, name.id.flow.source, name.id.flow.class);
        Self { name, id, source, class, bytes: len, is_whole, age_s: Seconds(age), base64: body.map(Base64) }
    }
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct QuarantineDrop {
    #[schema(value_type = Vec<String>)]
    pub names: Vec<QuarantineName>,
}
