//! What the console asks for at every refresh. It is compact, and no part of the published interface.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use axum::extract::State;
use axum::response::{IntoResponse, Response};
use embermesh_api::status::Status;
use embermesh_bundle::{MessageId, NodeId, Role};
use embermesh_client::json::Seconds;
use embermesh_daemon::http::{Json, Query};
use serde::{Deserialize, Serialize};

use super::alerts::AlertView;
use crate::Post;
use crate::clock::Moment;
use crate::picture::Picture;
use crate::picture::alerts::Alert;
use crate::picture::history::Sample;
use crate::picture::nodes::Place;
use crate::picture::tasks::{Counts, TaskState};

/// The map rings all of them, and the list of alerts has the rest.
const MOST_ALARMS: usize = 200;
/// After this, an acknowledged alert leaves the map.
const RING_FOR_S: f64 = 3600.0;

type Numbered<'a> = (u64, &'a Alert);

#[derive(Deserialize)]
pub struct OverviewQuery {
    history_s: Seconds,
}

#[derive(Serialize)]
struct Overview<'a> {
    hide_controls: bool,
    missed: u64,
    /// Since one of the post's folders was restored or lost.
    setback_s_ago: Option<f64>,
    /// A greater age spans time off that the post has not counted in full.
    unsure_beyond_s: Option<f64>,
    status: Option<&'a Status>,
    /// It grows while the node itself hangs, and so takes in no alerts.
    status_s_ago: Option<f64>,
    unreached_posts: &'a [NodeId],
    /// With those in doubt.
    overdue_tasks: u64,
    nodes: Vec<Dot<'a>>,
    unacknowledged: usize,
    banner: Vec<BannerRow>,
    alarms: Vec<Alarm>,
    rings: Vec<Ring>,
    layers: &'a BTreeMap<String, String>,
    history: Vec<(f64, Sample)>,
}

/// A node, its role, whole seconds since it was heard, its latitude and longitude, its name, and whether it is retired.
#[derive(Serialize)]
struct Dot<'a>(NodeId, Option<Role>, Option<u64>, Option<[f64; 2]>, Option<&'a str>, bool);

/// One node's alerts.
#[derive(Serialize)]
struct Alarm {
    /// The latest that waits for an operator, or else the latest of all.
    shown: AlertView,
    is_latest: bool,
    count: usize,
    unacknowledged: usize,
}

/// The unacknowledged alerts in which one node said the same thing at the same place.
#[derive(Serialize)]
struct BannerRow {
    latest: AlertView,
    first: AlertView,
    ids: Vec<MessageId>,
}

/// A node, where it raised alerts, and whether they are acknowledged.
#[derive(PartialEq, Serialize)]
struct Ring(NodeId, Option<[f64; 2]>, bool);

pub async fn overview(State(post): State<Post>, Query(query): Query<OverviewQuery>) -> Response {
    post.with(|picture, now| {
        let dots = picture.nodes.all().map(|known| {
            let heard_s = known.alive.map(|at| now.since(at).as_secs());
            Dot(known.node, known.role, heard_s, known.place.map(degrees), known.name, known.is_retired)
        });
        let overview = Overview {
            hide_controls: post.hide_controls,
            missed: picture.missed,
            setback_s_ago: picture.tasks.setback().map(|at| now.seconds_since(at)),
            unsure_beyond_s: post.clock.unsure_before().map(|at| now.seconds_since(at)),
            status: picture.history.latest.as_ref(),
            status_s_ago: picture.history.sampled().map(|at| now.seconds_since(at)),
            unreached_posts: &picture.unreached_posts,
            overdue_tasks: overdue_tasks(picture),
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

/// A task that an earlier release held has no id until it is sent, and after that its order may know better than its report.
fn overdue_tasks(Picture { tasks, groups, .. }: &Picture) -> u64 {
    let among = |counts: Counts| counts.range(TaskState::Overdue..=TaskState::InDoubt).map(|(_, many)| many).sum();
    let after_files = groups.orders.values().filter(|order| order.after.is_some());
    after_files.fold(among(tasks.counts()), |all: u64, order| {
        all + among(order.counts(tasks)) - among(tasks.counts_in_order(order.number))
    })
}

/// Alerts that differ only in their figures are of one kind.
fn kind_of(alert: &Alert) -> String {
    let words = alert.heard.body.text.iter().flat_map(|text| text.split(|c: char| !c.is_alphanumeric()));
    words.filter(|word| !word.contains(char::is_numeric)).collect()
}

/// Nodes take turns, and so do kinds, so that a noisy node or a common kind pushes out only its own.
fn banner(picture: &Picture, now: Moment) -> Vec<BannerRow> {
    let mut rows = Vec::new();
    for alerts in picture.alerts.by_node() {
        let mut alike: HashMap<_, usize> = HashMap::new();
        for (number, alert) in alerts.filter(|(_, alert)| !alert.acknowledged) {
            // What is not text cannot be compared.
            let words = alert.heard.body.text.as_deref().ok_or(number);
            let (turn, place) = (alike.len(), alert.heard.place.map(|place| degrees(place).map(f64::to_bits)));
            let row = *alike.entry((words, place)).or_insert_with(|| {
                rows.push((turn, number, Vec::new()));
                rows.len() - 1
            });
            rows[row].2.push((number, alert));
        }
    }
    rows.sort_unstable_by_key(|&(turn, number, _)| (turn, Reverse(number)));
    let mut of_kind: HashMap<_, usize> = HashMap::new();
    for (turn, _, alerts) in &mut rows {
        let earlier = of_kind.entry(kind_of(alerts[0].1)).or_default();
        *turn += *earlier;
        *earlier += 1;
    }
    rows.sort_by_key(|&(turn, ..)| turn);
    let row = |(_, _, alerts): (_, _, Vec<Numbered>)| {
        let view = |pick| Some(AlertView::of(alerts.iter().copied().reduce(pick)?, picture, now));
        let [latest, first] = [later, earlier].map(view);
        Some(BannerRow { latest: latest?, first: first?, ids: alerts.iter().map(|(_, it)| it.heard.id).collect() })
    };
    rows.into_iter().take(MOST_ALARMS).filter_map(row).collect()
}

/// Those that wait for an operator come first, and then the latest.
fn alarms(picture: &Picture, now: Moment) -> Vec<Alarm> {
    let tallies = picture.alerts.by_node().filter_map(|alerts| {
        let waiting = alerts.clone().filter(|(_, alert)| !alert.acknowledged);
        let (count, unacknowledged, latest) = (alerts.len(), waiting.clone().count(), alerts.reduce(later)?);
        Some((waiting.reduce(later).unwrap_or(latest), latest.0, count, unacknowledged))
    });
    let mut tallies: Vec<_> = tallies.collect();
    tallies.sort_unstable_by_key(|&((number, _), .., unacknowledged)| (unacknowledged == 0, Reverse(number)));
    let alarm = |(shown, latest, count, unacknowledged): (Numbered, u64, _, _)| Alarm {
        shown: AlertView::of(shown, picture, now),
        is_latest: shown.0 == latest,
        count,
        unacknowledged,
    };
    tallies.into_iter().take(MOST_ALARMS).map(alarm).collect()
}

/// Alerts are numbered as they arrive, and one that was carried can arrive after those that were raised later.
fn later<'a>(one: Numbered<'a>, other: Numbered<'a>) -> Numbered<'a> {
    if other.1.heard.is_after(&one.1.heard) { other } else { one }
}

fn earlier<'a>(one: Numbered<'a>, other: Numbered<'a>) -> Numbered<'a> {
    if other.1.heard.is_after(&one.1.heard) { one } else { other }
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
