//! The fleet's health, as the posts have heard it.

use std::cmp::Reverse;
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
    /// The silent, the revoked, the heard and the rest. Among each, the oldest backlog and the fullest store come first.
    pub nodes: Vec<NodeHealth>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Counts {
    pub silent: usize,
    pub revoked: usize,
    pub heard: usize,
    pub never_heard: usize,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct NodeHealth {
    pub node: NodeId,
    pub name: Option<String>,
    pub role: Option<Role>,
    pub state: Liveness,
    /// Since it was last known to be running.
    pub heard_s_ago: Option<f64>,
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
}
named!(Liveness, "a node's state", Silent = "silent", Revoked = "revoked", Heard = "heard", NeverHeard = "never_heard");

fn liveness(known: &Known, post: &Post, now: Moment) -> Liveness {
    match known.alive {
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
        let of = |known @ Known { node, name, role, alive, health, .. }: Known| NodeHealth {
            node,
            name: name.map(str::to_owned),
            role,
            state: liveness(&known, post, now),
            heard_s_ago: alive.map(|at| now.seconds_since(at)),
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

/// The health of the other nodes, and which are silent or revoked
#[utoipa::path(
    get, path = "/v1/post/health", operation_id = "fleet_health", params(Narrowing),
    responses((status = 200, body = FleetHealth), Failure),
)]
pub(crate) async fn list(State(post): State<Post>, Query(query): Query<Narrowing>) -> Json<FleetHealth> {
    let mut nodes = survey(&post);
    let [silent, revoked, heard, never_heard] =
        [Liveness::Silent, Liveness::Revoked, Liveness::Heard, Liveness::NeverHeard].map(|state| count(&nodes, state));
    nodes
        .retain(|one| query.node.is_none_or(|node| node == one.node.0) && query.state.is_none_or(|it| it == one.state));
    nodes.sort_by_key(|one| (one.state, Reverse(one.health.as_ref().map(|it| (it.oldest_s, it.store_percent)))));
    if let Some(name) = &query.lowest {
        let gauge = |one: &NodeHealth| one.health.as_ref()?.gauges.get(name).copied();
        nodes.retain(|one| gauge(one).is_some());
        nodes.sort_by(|one, other| gauge(one).partial_cmp(&gauge(other)).expect("gauges are finite"));
    }
    nodes.truncate(query.max.unwrap_or(DEFAULT_PAGE));
    add_paths(&mut nodes, &post);
    Json(FleetHealth { counts: Counts { silent, revoked, heard, never_heard }, nodes })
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
