//! What the console asks for at every refresh. It is compact, and no part of the published interface.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use axum::extract::State;
use axum::response::{IntoResponse, Response};
use embermesh_bundle::{NodeId, Role};
use embermesh_client::json::Seconds;
use embermesh_daemon::http::{Json, Query};
use embermesh_node::status::Status;
use serde::{Deserialize, Serialize};

use super::alerts::AlertView;
use crate::Post;
use crate::clock::Moment;
use crate::picture::Picture;
use crate::picture::history::Sample;
use crate::picture::nodes::Place;

/// The map rings all of them, and the list of alerts has the rest.
const MOST_ALARMS: usize = 200;
/// After this, an acknowledged alert leaves the map.
const RING_FOR_S: f64 = 3600.0;

#[derive(Deserialize)]
pub struct OverviewQuery {
    history_s: Seconds,
}

#[derive(Serialize)]
struct Overview<'a> {
    hide_controls: bool,
    missed: u64,
    status: Option<&'a Status>,
    nodes: Vec<Dot<'a>>,
    unacknowledged: usize,
    banner: Vec<BannerRow>,
    alarms: Vec<Alarm>,
    rings: Vec<Ring>,
    layers: &'a BTreeMap<String, String>,
    history: Vec<(f64, Sample)>,
}

/// A node, its role, whole seconds since it was heard, its latitude and longitude, and its name.
#[derive(Serialize)]
struct Dot<'a>(NodeId, Option<Role>, Option<u64>, Option<[f64; 2]>, Option<&'a str>);

/// One node's alerts.
#[derive(Serialize)]
struct Alarm {
    latest: AlertView,
    count: usize,
}

/// The unacknowledged alerts in which one node said the same thing at the same place.
#[derive(Serialize)]
struct BannerRow {
    latest: AlertView,
    numbers: Vec<u64>,
}

/// A node, where it raised alerts, and whether they are acknowledged.
#[derive(PartialEq, Serialize)]
struct Ring(NodeId, Option<[f64; 2]>, bool);

pub async fn overview(State(post): State<Post>, Query(query): Query<OverviewQuery>) -> Response {
    post.with(|picture, now| {
        let dots = picture.nodes.all().map(|known| {
            let heard_s = known.alive.map(|at| now.since(at).as_secs());
            Dot(known.node, known.role, heard_s, known.place.map(degrees), known.name)
        });
        let overview = Overview {
            hide_controls: post.hide_controls,
            missed: picture.missed,
            status: picture.history.latest.as_ref(),
            nodes: dots.collect(),
            unacknowledged: picture.alerts.newest_first().filter(|(_, alert)| !alert.acknowledged).count(),
            banner: banner(picture, now),
            alarms: alarms(picture, now),
            rings: rings(picture, now),
            layers: &picture.layers,
            history: picture.history.over(query.history_s.0, now),
        };
        Json(overview).into_response()
    })
}

/// Nodes take turns, so that a noisy one pushes out only its own.
fn banner(picture: &Picture, now: Moment) -> Vec<BannerRow> {
    let mut rows = Vec::new();
    for alerts in picture.alerts.by_node() {
        let mut alike: HashMap<_, usize> = HashMap::new();
        for (number, alert) in alerts.filter(|(_, alert)| !alert.acknowledged) {
            // What is not text cannot be compared.
            let words = alert.heard.body.text.as_deref().ok_or(number);
            let (turn, place) = (alike.len(), alert.heard.place.map(|place| degrees(place).map(f64::to_bits)));
            let row = *alike.entry((words, place)).or_insert_with(|| {
                rows.push((turn, (number, alert), Vec::new()));
                rows.len() - 1
            });
            rows[row].2.push(number);
        }
    }
    rows.sort_unstable_by_key(|&(turn, (number, _), _)| (turn, Reverse(number)));
    let row = |(_, latest, numbers)| BannerRow { latest: AlertView::of(latest, picture, now), numbers };
    rows.into_iter().take(MOST_ALARMS).map(row).collect()
}

/// Those that wait for an operator come first, and then the latest.
fn alarms(picture: &Picture, now: Moment) -> Vec<Alarm> {
    let tallies = picture.alerts.by_node().filter_map(|mut alerts| {
        let (count, unacknowledged) = (alerts.len(), alerts.clone().filter(|(_, alert)| !alert.acknowledged).count());
        Some((alerts.next()?, count, unacknowledged))
    });
    let mut tallies: Vec<_> = tallies.collect();
    tallies.sort_unstable_by_key(|&((number, _), _, unacknowledged)| (unacknowledged == 0, Reverse(number)));
    let alarm = |(latest, count, _)| Alarm { latest: AlertView::of(latest, picture, now), count };
    tallies.into_iter().take(MOST_ALARMS).map(alarm).collect()
}

fn rings(picture: &Picture, now: Moment) -> Vec<Ring> {
    let alerts = picture.alerts.by_node().flatten().map(|(_, alert)| alert);
    let shown = alerts.filter(|alert| !alert.acknowledged || now.seconds_since(alert.heard.at) < RING_FOR_S);
    let mut rings: Vec<_> =
        shown.map(|it| Ring(it.heard.id.flow.source, it.heard.place.map(degrees), it.acknowledged)).collect();
    rings.dedup();
    rings
}

fn degrees(place: Place) -> [f64; 2] {
    [place.latitude, place.longitude]
}
