//! The fleet's health, as the posts have heard it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use embermesh_api::Health;
use embermesh_bundle::{NodeId, Role, named};
use embermesh_daemon::http::{Failure, Json, OPEN_METRICS, Query};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::DEFAULT_PAGE;
use crate::Post;
use crate::clock::Moment;
use crate::picture::nodes::Known;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct Narrowing {
    /// Only this node.
    node: Option<u32>,
    /// Only the nodes in this state.
    #[param(inline)]
    state: Option<Liveness>,
    /// Only the nodes that have this gauge, such as `battery`, the lowest first.
    lowest: Option<String>,
    /// At most this many: 100 by default.
    max: Option<usize>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct FleetHealth {
    /// Of the whole fleet, however the list is narrowed.
    pub counts: Counts,
    /// The silent, the revoked, the heard and the rest. The silent are grouped by cause, the latest to fall silent first.
    /// Among the others, those whose readings have stopped come first, and then the oldest backlog and the fullest store.
    pub nodes: Vec<NodeHealth>,
    /// The silent nodes that have taken others with them, the worst first.
    #[serde(default)]
    pub cut_off: Vec<CutOff>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct CutOff {
    pub node: NodeId,
    pub name: Option<String>,
    /// How many silent nodes last reached a post through it.
    pub behind: usize,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Counts {
    pub silent: usize,
    pub revoked: usize,
    pub heard: usize,
    pub never_heard: usize,
    #[serde(default)]
    pub retired: usize,
    /// Those of the heard whose readings have stopped.
    #[serde(default)]
    pub without_readings: usize,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct NodeHealth {
    pub node: NodeId,
    pub name: Option<String>,
    pub role: Option<Role>,
    pub state: Liveness,
    /// Since it was last known to be running.
    pub heard_s_ago: Option<f64>,
    /// The age of its latest reading.
    pub reading_s_ago: Option<f64>,
    /// It is a sensor that has been heard for `silent_after_s` since then, so its application may have died.
    #[serde(default)]
    pub readings_have_stopped: bool,
    /// For a silent node, the last of the silent or retired nodes that follow it on its path. That is the likely cause.
    pub behind: Option<NodeId>,
    /// The latest that has come, and its age.
    pub health: Option<Health>,
    pub health_s_ago: Option<f64>,
    /// The nodes through which it last reached a post, the nearest to it first. It ends early if the rest is not known.
    #[serde(default)]
    pub path: Vec<PathHop>,
    /// For a silent node, the first on that path that is still heard. The trouble is likely to lie just before it.
    pub nearest_heard: Option<NodeId>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct PathHop {
    pub node: NodeId,
    pub name: Option<String>,
    pub role: Option<Role>,
    pub state: Liveness,
    pub heard_s_ago: Option<f64>,
}

/// A `silent` node has been heard at some post, but not for `silent_after_s`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Liveness {
    Silent,
    Revoked,
    Heard,
    NeverHeard,
    Retired,
}
named!(
    Liveness,
    "a node's state",
    Silent = "silent",
    Revoked = "revoked",
    Heard = "heard",
    NeverHeard = "never_heard",
    Retired = "retired"
);

pub(super) fn liveness(known: &Known, post: &Post, now: Moment) -> Liveness {
    match known.alive {
        _ if known.is_retired => Liveness::Retired,
        _ if known.is_revoked => Liveness::Revoked,
        _ if known.node == post.me => Liveness::Heard,
        None => Liveness::NeverHeard,
        Some(at) if now.since(at) > post.silent_after => Liveness::Silent,
        Some(_) => Liveness::Heard,
    }
}

fn add_paths(nodes: &mut [NodeHealth], post: &Post) {
    post.with(|picture, now| {
        let hop = |known: Known| PathHop {
            node: known.node,
            name: known.name.map(str::to_owned),
            role: known.role,
            state: liveness(&known, post, now),
            heard_s_ago: known.alive.map(|at| now.seconds_since(at)),
        };
        for one in nodes {
            one.path = picture.nodes.path_of(one.node).into_iter().map(hop).collect();
            let heard = one.path.iter().find(|hop| hop.state == Liveness::Heard);
            one.nearest_heard = heard.filter(|_| one.state == Liveness::Silent).map(|hop| hop.node);
        }
    });
}

fn survey(post: &Post) -> Vec<NodeHealth> {
    post.with(|picture, now| {
        let is_down = |hop: &Known| matches!(liveness(hop, post, now), Liveness::Silent | Liveness::Retired);
        let of = |known @ Known { node, name, role, alive, health, reading, .. }: Known| NodeHealth {
            node,
            name: name.map(str::to_owned),
            role,
            state: liveness(&known, post, now),
            heard_s_ago: alive.map(|at| now.seconds_since(at)),
            reading_s_ago: reading.map(|reading| now.seconds_since(reading.at)),
            readings_have_stopped: role == Some(Role::Sensor)
                && liveness(&known, post, now) == Liveness::Heard
                && alive.zip(reading).is_some_and(|(alive, reading)| alive.since(reading.at) > post.silent_after),
            behind: picture.nodes.silent_on_the_way(node, is_down).filter(|_| !known.is_retired).map(|it| it.node),
            health: health.map(|checkup| checkup.health.clone()),
            health_s_ago: health.map(|checkup| now.seconds_since(checkup.at)),
            path: Vec::new(),
            nearest_heard: None,
        };
        picture.nodes.all().filter(|known| known.node != post.me).map(of).collect()
    })
}

fn count(nodes: &[NodeHealth], state: Liveness) -> usize {
    nodes.iter().filter(|node| node.state == state).count()
}

fn cut_off(nodes: &[NodeHealth]) -> Vec<CutOff> {
    let mut counts = BTreeMap::<NodeId, usize>::new();
    nodes.iter().filter_map(|one| one.behind).for_each(|cause| *counts.entry(cause).or_default() += 1);
    let cause = |it: &NodeHealth| Some(CutOff { node: it.node, name: it.name.clone(), behind: *counts.get(&it.node)? });
    let mut causes: Vec<_> = nodes.iter().filter_map(cause).collect();
    causes.sort_by_key(|cause| Reverse(cause.behind));
    causes
}

/// The health of the other nodes, and which are silent or revoked
#[utoipa::path(
    get, path = "/v1/post/health", operation_id = "fleet_health", params(Narrowing),
    responses((status = 200, body = FleetHealth), Failure),
)]
pub(crate) async fn list(State(post): State<Post>, Query(query): Query<Narrowing>) -> Json<FleetHealth> {
    let mut nodes = survey(&post);
    let [silent, revoked, heard, never_heard, retired] =
        std::array::from_fn(|index| count(&nodes, Liveness::ALL[index]));
    let (without_readings, cut_off) = (nodes.iter().filter(|one| one.readings_have_stopped).count(), cut_off(&nodes));
    nodes
        .retain(|one| query.node.is_none_or(|node| node == one.node.0) && query.state.is_none_or(|it| it == one.state));
    nodes.sort_by_key(|one| {
        let silent_s = one.heard_s_ago.filter(|_| one.state == Liveness::Silent).map(|seconds| seconds as u64);
        let strain = one.health.as_ref().map(|it| (it.oldest_s, it.store_percent));
        (one.state, one.behind, !one.readings_have_stopped, silent_s, Reverse(strain))
    });
    if let Some(name) = &query.lowest {
        let gauge = |one: &NodeHealth| one.health.as_ref()?.gauges.get(name).copied();
        nodes.retain(|one| gauge(one).is_some());
        nodes.sort_by(|one, other| gauge(one).partial_cmp(&gauge(other)).expect("gauges are finite"));
    }
    nodes.truncate(query.max.unwrap_or(DEFAULT_PAGE));
    add_paths(&mut nodes, &post);
    Json(FleetHealth {
        counts: Counts { silent, revoked, heard, never_heard, retired, without_readings },
        nodes,
        cut_off,
    })
}

/// The same for Prometheus, with about ten series for each node that has been heard
#[utoipa::path(
    get, path = "/v1/post/metrics", operation_id = "fleet_metrics",
    responses((status = 200, body = String, content_type = "application/openmetrics-text"), Failure),
)]
pub(crate) async fn metrics(State(post): State<Post>) -> impl IntoResponse {
    let nodes = survey(&post);
    let mut registry = Registry::with_prefix("embermesh_fleet");
    let mut family = |name: &str, help: &str| {
        let family = Family::<Vec<(&str, String)>, Gauge<f64, AtomicU64>>::default();
        registry.register(name, help, family.clone());
        move |labels: Vec<(&'static str, String)>, value: f64| _ = family.get_or_create(&labels).set(value)
    };
    let in_state = family("nodes", "How many nodes are in each state");
    Liveness::ALL.iter().for_each(|&state| in_state(vec![("state", state.to_string())], count(&nodes, state) as f64));
    let state = family("state", "1 for the state of a node, unless it was never heard");
    let heard = family("heard_seconds", "Since a node was last known to be running");
    let age = family("health_age_seconds", "The age of a node's figures");
    let version = family("version", "1 for the release that a node runs");
    let store = family("store_percent", "How much of a node's store is in use");
    let backlog = family("backlog_messages", "Messages that a node must keep");
    let oldest = family("backlog_oldest_seconds", "The age of the oldest of them");
    let neighbours = family("neighbours", "Nodes in contact with a node");
    let awake = family("awake_percent", "How much of the time a sensor that sleeps has been awake");
    let gauge = family("gauge", "What a node's application adds");
    for one in nodes.iter().filter(|one| one.state != Liveness::NeverHeard) {
        let node = || vec![("node", one.node.to_string())];
        let and = |label, value: &str| [node(), vec![(label, value.to_owned())]].concat();
        state(and("state", one.state.name()), 1.0);
        one.heard_s_ago.into_iter().for_each(|seconds| heard(node(), seconds));
        let Some((health, age_s)) = one.health.as_ref().zip(one.health_s_ago) else { continue };
        age(node(), age_s);
        version(and("version", &health.version), 1.0);
        store(node(), health.store_percent.into());
        backlog(node(), health.backlog as f64);
        oldest(node(), health.oldest_s.into());
        neighbours(node(), health.neighbours.into());
        health.awake_percent.into_iter().for_each(|percent| awake(node(), percent.into()));
        health.gauges.iter().for_each(|(name, &value)| gauge(and("name", name), value.into()));
    }
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to a string cannot fail");
    ([(header::CONTENT_TYPE, OPEN_METRICS)], text)
}
