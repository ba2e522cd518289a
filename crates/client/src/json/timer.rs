//! Timers that go on through a node's restarts.

use embermesh_api as api;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Seconds;

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Timer {
    /// Keep this, and give it back unchanged.
    #[schema(value_type = Object)]
    pub timer: api::Timer,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Elapsed {
    /// The most time that has passed. Null if the node cannot tell.
    pub at_most_s: Option<Seconds>,
    /// It may tell later, once a neighbour has confirmed how long it was off.
    pub is_unconfirmed: bool,
    /// The machine has no battery clock, so do not go by its date either.
    #[serde(default)]
    pub is_uncounted: bool,
}

impl From<api::Elapsed> for Elapsed {
    fn from(elapsed: api::Elapsed) -> Self {
        let at_most_s = if let api::Elapsed::AtMost(span) = elapsed { Some(Seconds(span)) } else { None };
        let is_unconfirmed = matches!(elapsed, api::Elapsed::Unconfirmed | api::Elapsed::Uncounted { may_learn: true });
        Self { at_most_s, is_unconfirmed, is_uncounted: matches!(elapsed, api::Elapsed::Uncounted { .. }) }
    }
}

impl From<Elapsed> for api::Elapsed {
    fn from(json: Elapsed) -> Self {
        match json.at_most_s {
            Some(Seconds(span)) => Self::AtMost(span),
            None if json.is_uncounted => Self::Uncounted { may_learn: json.is_unconfirmed },
            None if json.is_unconfirmed => Self::Unconfirmed,
            None => Self::Unknown,
        }
    }
}
