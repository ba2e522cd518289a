//! The shape of a scenario file. docs/scenarios.md says what each key means.

use std::collections::BTreeMap;
use std::path::PathBuf;

use embermesh_bundle::Class;
use serde::Deserialize;
use toml::Spanned;

use super::radio::RadioSpec;
use super::values::{Area, Coordinates, Length, Line, Loss, Named, Place, Positive, Selector, Spread, Time};
use crate::leaves::Kind;
use crate::{FaultKind, Power};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Spec {
    pub duration_s: Positive,
    #[serde(default)]
    pub seed: u64,
    #[serde(default)]
    pub capacity_bound: bool,
    pub caveat: Option<String>,
    pub wake_every_s: Option<Spanned<f64>>,
    pub power: Option<Spanned<Power>>,
    pub origin: Option<Coordinates>,
    pub radios: BTreeMap<String, Spanned<RadioSpec>>,
    #[serde(default)]
    pub areas: BTreeMap<String, Area>,
    #[serde(default)]
    pub ridges: Vec<Ridge>,
    pub nodes: Vec<Spanned<Group>>,
    #[serde(default)]
    pub contacts: Vec<Spanned<Schedule>>,
    #[serde(default)]
    pub jammers: Vec<Spanned<JammerSpec>>,
    #[serde(default)]
    pub partitions: Vec<Spanned<Partition>>,
    #[serde(default)]
    pub traffic: Vec<Spanned<TrafficSpec>>,
    #[serde(default)]
    pub faults: Vec<Spanned<FaultSpec>>,
    #[serde(default)]
    pub plans: Vec<Spanned<PlanSpec>>,
    #[serde(default)]
    pub targets: Vec<Spanned<TargetSpec>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Ridge {
    pub line: Line,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    pub name: Option<Spanned<String>>,
    pub role: Named<Kind>,
    pub count: Option<usize>,
    pub number: Option<u32>,
    pub radios: Option<Vec<Spanned<String>>>,
    #[serde(default)]
    pub range_m: BTreeMap<Spanned<String>, Length>,
    pub storage_bytes: Option<u64>,
    pub at: Option<Place>,
    pub along: Option<Line>,
    pub scatter: Option<Spanned<String>>,
    pub grid: Option<Spanned<String>>,
    pub clusters: Option<Clusters>,
    #[serde(default)]
    pub moves: Vec<Spanned<Move>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Clusters {
    pub size: Spread,
    pub spacing_m: Length,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Move {
    #[serde(default)]
    pub from_s: Length,
    pub speed_mps: Option<Positive>,
    #[serde(default)]
    pub pause_s: Spread,
    pub waypoints: Option<Line>,
    pub patrol: Option<Line>,
    pub roam: Option<Spanned<String>>,
    pub rounds: Option<Rounds>,
    pub gpx: Option<PathBuf>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rounds {
    pub home: Spanned<Selector>,
    pub visit: Spanned<Selector>,
    #[serde(default)]
    pub within_m: Length,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct When {
    #[serde(default)]
    pub from_s: Length,
    pub until_s: Option<Length>,
    pub on_s: Option<Spread>,
    pub off_s: Option<Spread>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Schedule {
    pub a: Option<Spanned<Selector>>,
    pub b: Option<Spanned<Selector>>,
    pub chain: Option<Spanned<Selector>>,
    #[serde(default)]
    pub pairs: Pairing,
    pub radio: Spanned<String>,
    pub loss: Option<Loss>,
    #[serde(default)]
    pub when: When,
}

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Pairing {
    #[default]
    Nearest,
    Random,
    All,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JammerSpec {
    pub centre: Place,
    pub radius_m: Length,
    pub radios: Option<Vec<Spanned<String>>>,
    pub loss: Option<Loss>,
    #[serde(default)]
    pub when: When,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Partition {
    pub nodes: Spanned<Selector>,
    #[serde(default)]
    pub when: When,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrafficSpec {
    pub kind: Named<Class>,
    pub from: Spanned<Selector>,
    pub to: Spanned<Selector>,
    #[serde(default)]
    pub pairs: Pairing,
    pub bytes: Option<Spread>,
    pub samples: Option<Spanned<PathBuf>>,
    pub lifetime_s: Positive,
    pub every_s: Option<Positive>,
    pub per_hour: Option<Positive>,
    pub from_s: Option<Time>,
    pub until_s: Option<Time>,
    pub at_s: Option<Time>,
    pub count: Option<usize>,
    /// Each sender's messages are one for a group.
    #[serde(default)]
    pub group: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TargetSpec {
    #[serde(default)]
    pub name: String,
    pub kind: Named<Class>,
    pub from: Option<Spanned<Selector>>,
    pub to: Option<Spanned<Selector>>,
    pub percent: f64,
    pub within_s: Positive,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlanSpec {
    pub nodes: Spanned<Selector>,
    #[serde(default)]
    pub at_s: Length,
    pub until_s: Option<Length>,
    #[serde(default)]
    pub error_s: Spread,
    #[serde(default)]
    pub swapped: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FaultSpec {
    pub fault: Named<FaultKind>,
    pub nodes: Spanned<Selector>,
    pub count: Option<usize>,
    pub at_s: Spread,
    pub for_s: Option<Spread>,
    pub value: Option<f64>,
}
