//! The application's record of what it has been handed.

use std::collections::BTreeMap;

use embermesh_api as api;
use embermesh_bundle::{FlowId, MessageId, Ranges};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Seconds;

/// What the application has been served. In `had`, `skipped` and `unsure`, each id stands for a run of that many numbers,
/// its own being the first. A message takes one number for each 2,048 bytes, and only its first need be there.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Record {
    /// The record misses no entry of the last so many seconds. Null says that it misses none that the node ever served.
    #[serde(deserialize_with = "Option::deserialize")]
    #[schema(required = true)]
    pub covers_s: Option<Seconds>,
    #[schema(value_type = BTreeMap<String, u64>)]
    pub had: Runs,
    #[schema(value_type = BTreeMap<String, u64>)]
    pub skipped: Runs,
    /// It may have acted on these before a crash. They are served again while they live, and never reported `expired`.
    #[serde(default, skip_serializing_if = "Runs::is_empty")]
    #[schema(value_type = BTreeMap<String, u64>)]
    pub unsure: Runs,
    /// The last task that it had from each issuer.
    pub last_tasks: Vec<MessageId>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Runs(BTreeMap<MessageId, u64>);

impl Runs {
    fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl From<&BTreeMap<FlowId, Ranges>> for Runs {
    fn from(flows: &BTreeMap<FlowId, Ranges>) -> Self {
        let runs = flows.iter().flat_map(|(&flow, ranges)| ranges.iter().map(move |run| (flow, run)));
        Self(runs.map(|(flow, run)| (MessageId { flow, seq: run.start }, run.end - run.start)).collect())
    }
}

impl From<Runs> for BTreeMap<FlowId, Ranges> {
    fn from(runs: Runs) -> Self {
        let mut flows = Self::new();
        for (id, count) in runs.0 {
            flows.entry(id.flow).or_default().insert(id.seq..id.seq.saturating_add(count));
        }
        flows
    }
}

impl From<&api::Record> for Record {
    fn from(record: &api::Record) -> Self {
        Self {
            covers_s: record.covers.map(Seconds),
            had: (&record.had).into(),
            skipped: (&record.skipped).into(),
            unsure: (&record.unsure).into(),
            last_tasks: record.last_tasks.values().copied().collect(),
        }
    }
}

impl From<Record> for api::Record {
    fn from(json: Record) -> Self {
        Self {
            covers: json.covers_s.map(|seconds| seconds.0),
            had: json.had.into(),
            skipped: json.skipped.into(),
            unsure: json.unsure.into(),
            last_tasks: json.last_tasks.into_iter().map(|id| (id.flow.source, id)).collect(),
        }
    }
}
