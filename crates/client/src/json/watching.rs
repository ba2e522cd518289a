//! The inbox and the reports, for those who only look.

use embermesh_api as api;
use embermesh_api::{Vantage, Watch};
use embermesh_bundle::MessageId;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::limits::MAX_WAIT;
use super::receiving::page_entries;
use super::{Item, Outcome, Seconds};

#[derive(Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct WatchQuery {
    /// The `next` of the last item seen. Without it, the view begins with the first that is unacknowledged.
    #[param(value_type = Option<String>)]
    pub from: Option<Vantage>,
    /// At most this many items: 1,000 by default, and never more than 10,000.
    pub max: Option<usize>,
    /// How long to wait if there is nothing yet, up to an hour.
    #[serde(default)]
    #[param(value_type = f64)]
    pub wait_s: Seconds,
}

impl From<Watch> for WatchQuery {
    fn from(watch: Watch) -> Self {
        Self { from: watch.from, max: Some(watch.max_entries), wait_s: Seconds(watch.wait) }
    }
}

impl From<WatchQuery> for Watch {
    fn from(query: WatchQuery) -> Self {
        Self { from: query.from, max_entries: page_entries(query.max), wait: query.wait_s.0.min(MAX_WAIT) }
    }
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct View<T> {
    pub items: Vec<T>,
    /// Where to watch from next, even if there are no items.
    #[schema(value_type = String)]
    pub next: Vantage,
    /// How many items were given up before this watcher came for them.
    pub missed: u64,
    /// `from` is not of this disk, so the view begins with the oldest item, and nobody can count what was missed.
    pub lost_track: bool,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct SeenEntry {
    #[serde(flatten)]
    pub item: Item,
    /// A lost disk may have delivered it, so it may be a repeat.
    pub in_doubt: bool,
    /// The owner has it, and it is only kept for watchers.
    #[serde(default)]
    pub acknowledged: bool,
    #[schema(value_type = String)]
    pub next: Vantage,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct SeenReport {
    pub id: MessageId,
    #[serde(flatten)]
    pub outcome: Outcome,
    #[schema(value_type = String)]
    pub next: Vantage,
}

impl From<(api::Sighting, Vantage)> for SeenEntry {
    fn from((sighting, next): (api::Sighting, Vantage)) -> Self {
        Self { item: sighting.entry.into(), in_doubt: sighting.in_doubt, acknowledged: sighting.is_acknowledged, next }
    }
}

impl From<SeenEntry> for (api::Sighting, Vantage) {
    fn from(json: SeenEntry) -> Self {
        (
            api::Sighting { entry: json.item.into(), in_doubt: json.in_doubt, is_acknowledged: json.acknowledged },
            json.next,
        )
    }
}

impl From<(api::Report, Vantage)> for SeenReport {
    fn from((report, next): (api::Report, Vantage)) -> Self {
        Self { id: report.id, outcome: report.into(), next }
    }
}

impl From<SeenReport> for (api::Report, Vantage) {
    fn from(json: SeenReport) -> Self {
        (json.outcome.of(json.id), json.next)
    }
}

impl<T, Json: From<(T, Vantage)>> From<api::View<T>> for View<Json> {
    fn from(api::View { items, next, missed, has_lost_track }: api::View<T>) -> Self {
        Self { items: items.into_iter().map(Into::into).collect(), next, missed, lost_track: has_lost_track }
    }
}

impl<T, Json: Into<(T, Vantage)>> From<View<Json>> for api::View<T> {
    fn from(View { items, next, missed, lost_track }: View<Json>) -> Self {
        Self { items: items.into_iter().map(Into::into).collect(), next, missed, has_lost_track: lost_track }
    }
}

#[derive(Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ResignQuery {
    /// The owner's name, as in the status. Leave it out for an application that gave none.
    #[serde(default)]
    pub reader: String,
}
