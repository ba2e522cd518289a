//! Flight plans.

use embermesh_api as api;
use embermesh_bundle::NodeId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// When a carrier will be in reach of which post. It replaces the carrier's last plan.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    pub carrier: NodeId,
    /// An empty list withdraws the last plan.
    pub visits: Vec<Visit>,
}

/// Its times are whole seconds from now.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Visit {
    pub post: NodeId,
    pub from_s: u32,
    pub until_s: u32,
}

impl From<api::Visit> for Visit {
    fn from(api::Visit { post, from_s, until_s }: api::Visit) -> Self {
        Self { post, from_s, until_s }
    }
}

impl From<Visit> for api::Visit {
    fn from(Visit { post, from_s, until_s }: Visit) -> Self {
        Self { post, from_s, until_s }
    }
}
