//! The numbers in readings: which there are, their latest values, and their past.

use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

use axum::body::Body;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use embermesh_bundle::NodeId;
use embermesh_daemon::http::{Failure, Json, Path, Query};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use utoipa::{IntoParams, ToSchema};

use crate::Post;
use crate::archive::LastValues;
use crate::archive::database::{Point, Question};
use crate::clock::{Moment, rfc3339};
use crate::orders::unknown;
use crate::picture::nodes::Known;

const DEFAULT_SPAN_S: u32 = 3600;
/// An answer in JSON is made whole in memory.
const MOST_POINTS: usize = 500_000;
const CSV_HEADING: &[u8] = b"node,field,time,count,min,mean,max\n";

#[derive(Serialize, Deserialize, ToSchema)]
pub struct FieldList {
    /// Each name, with how many nodes have given it.
    pub fields: BTreeMap<String, usize>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct FieldValues {
    pub nodes: Vec<FieldValue>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct FieldValue {
    pub node: NodeId,
    pub value: f64,
    pub s_ago: f64,
}

#[derive(Clone, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct Stretch {
    /// Without it, the CSV has every node.
    node: Option<u32>,
    /// Only this field.
    field: Option<String>,
    /// How far back it begins: an hour by default.
    span_s: Option<u32>,
    /// Sums up the readings of each such time. Without it, each reading that is still kept is given by itself.
    step_s: Option<u32>,
}

impl Stretch {
    fn start(&self, now: Moment) -> Moment {
        now.minus(Duration::from_secs(self.span_s.unwrap_or(DEFAULT_SPAN_S).into()))
    }
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct NodeHistory {
    /// Each field's points, the oldest first.
    pub fields: BTreeMap<String, Vec<PointView>>,
}

/// One reading, or `count` of them from a stretch of time that began `s_ago`.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct PointView {
    pub s_ago: f64,
    pub count: u64,
    pub min: f64,
    pub mean: f64,
    pub max: f64,
}

/// The numeric fields of the readings
#[utoipa::path(get, path = "/v1/post/fields", operation_id = "fields", responses((status = 200, body = FieldList), Failure))]
pub(crate) async fn fields(State(post): State<Post>) -> Json<FieldList> {
    post.archive.with_latest(|latest| {
        let mut counts: BTreeMap<&str, usize> = BTreeMap::new();
        latest.values().flat_map(LastValues::names).for_each(|name| *counts.entry(name).or_default() += 1);
        Json(FieldList { fields: counts.into_iter().map(|(name, count)| (name.into(), count)).collect() })
    })
}

/// Each node's latest value of a field
#[utoipa::path(
    get, path = "/v1/post/fields/{name}", operation_id = "field", params(("name" = String, Path)),
    responses((status = 200, body = FieldValues), Failure),
)]
pub(crate) async fn values(State(post): State<Post>, Path(name): Path<String>) -> Json<FieldValues> {
    let now = post.now();
    let value = |(&node, fields): (&NodeId, &LastValues)| {
        fields.get(&name).map(|last| FieldValue { node, value: last.value, s_ago: now.seconds_since(last.at) })
    };
    Json(FieldValues { nodes: post.archive.with_latest(|latest| latest.iter().filter_map(value).collect()) })
}

/// The past of one node's fields
#[utoipa::path(
    get, path = "/v1/post/history", operation_id = "history", params(Stretch),
    responses((status = 200, body = NodeHistory), Failure),
)]
pub(crate) async fn json(
    State(post): State<Post>,
    Query(stretch): Query<Stretch>,
) -> Result<impl IntoResponse, Failure> {
    let node = known(&post, stretch.node.ok_or_else(|| Failure::bad_request("give the `node`"))?)?;
    let now = post.now();
    let view = move |Point { at, summary: it }| PointView {
        s_ago: now.seconds_since(at),
        count: it.count,
        min: it.least.0,
        mean: it.mean(),
        max: it.most.0,
    };
    let (mut parts, mut count) = (Box::pin(read(post, node, &stretch, now, Ok)), 0);
    let mut fields: BTreeMap<_, Vec<_>> = BTreeMap::new();
    while let Some(part) = parts.try_next().await.map_err(unreadable)? {
        count += part.values().map(Vec::len).sum::<usize>();
        if count > MOST_POINTS {
            let advice = "give a `field` or a longer `step_s`, or ask for history.csv";
            return Err(Failure::bad_request(format!("that is over {MOST_POINTS} points; {advice}")));
        }
        part.into_iter()
            .for_each(|(name, points)| fields.entry(name).or_default().extend(points.into_iter().map(view)));
    }
    spawn_blocking(|| Json(NodeHistory { fields }).into_response()).await.map_err(|panic| unreadable(panic.into()))
}

/// The same as CSV, for one node or all
#[utoipa::path(
    get, path = "/v1/post/history.csv", operation_id = "history_csv", params(Stretch),
    responses((status = 200, body = String, content_type = "text/csv"), Failure),
)]
pub(crate) async fn csv(
    State(post): State<Post>,
    Query(stretch): Query<Stretch>,
) -> Result<impl IntoResponse, Failure> {
    let nodes: Vec<_> = match stretch.node {
        Some(node) => vec![known(&post, node)?],
        None => {
            let (archive, from) = (post.archive.clone(), stretch.start(post.now()));
            let found = spawn_blocking(move || archive.nodes_since(from)).await.ok().flatten();
            // One that has sent a reading is asked for in any case, since damage may have taken its rows.
            let may_have_any =
                |it: &Known| it.reading.is_some() || found.as_ref().is_none_or(|all| all.contains(&it.node));
            post.with(|picture, _| picture.nodes.all().filter(may_have_any).map(|known| known.node).collect())
        }
    };
    // A few seconds between the two clocks must not put an hour's row in the hour before.
    let unit_ms = if stretch.step_s >= Some(3600) { 60_000 } else { 1 };
    let (now, lead_ms) = (post.now(), (post.clock.wall_lead_ms() + unit_ms / 2).div_euclid(unit_ms) * unit_ms);
    let rows_of = move |node: NodeId| {
        read(post.clone(), node, &stretch, now, move |series| {
            let mut rows = csv::Writer::from_writer(Vec::new());
            for (name, points) in series {
                let name = without_formulas(&name);
                for Point { at, summary: it } in points {
                    let time = rfc3339(UNIX_EPOCH + Duration::from_millis(at.0.saturating_add_signed(lead_ms)));
                    rows.serialize((node, &name, time, it.count, it.least.0, it.mean(), it.most.0))?;
                }
            }
            Ok(rows.into_inner()?)
        })
    };
    // Only the first part can still fail with a status.
    let mut parts = Box::pin(stream::iter(nodes).flat_map(rows_of));
    let first = parts.next().await.transpose().map_err(unreadable)?.unwrap_or_default();
    let body = Body::from_stream(stream::iter([Ok([CSV_HEADING, &first].concat())]).chain(parts));
    Ok(([(header::CONTENT_TYPE, "text/csv; charset=utf-8")], body))
}

/// Any sensor can choose a name that a spreadsheet would run. Some trim a cell first, or begin one at each semicolon.
fn without_formulas(name: &str) -> String {
    let is_formula =
        |cell: &str| cell.trim_start_matches(|c: char| c.is_whitespace() || c == '"').starts_with(['=', '+', '-', '@']);
    name.split_inclusive(';').flat_map(|cell| [if is_formula(cell) { "'" } else { "" }, cell]).collect()
}

type Series = BTreeMap<String, Vec<Point>>;

/// Reads and writes out a part at a time, on another thread, since the node shares this one.
fn read<T: Send + 'static, W: Fn(Series) -> anyhow::Result<T> + Copy + Send + 'static>(
    post: Post,
    node: NodeId,
    stretch: &Stretch,
    now: Moment,
    write: W,
) -> impl Stream<Item = anyhow::Result<T>> + use<T, W> {
    let span = stretch.start(now)..Moment(now.0 + 1);
    let step_ms = 1000 * i64::from(stretch.step_s.unwrap_or(0));
    let question = Question { node, field: stretch.field.clone(), span, step_ms };
    stream::try_unfold(Some(None), move |from| {
        let (archive, question) = (post.archive.clone(), question.clone());
        let next = move || {
            let Some(from) = from else { return Ok(None) };
            let part = archive.series(&question, from)?;
            Ok(Some((write(part.fields)?, part.next.map(Some))))
        };
        async move { spawn_blocking(next).await? }
    })
}

fn known(post: &Post, node: u32) -> Result<NodeId, Failure> {
    post.with(|picture, _| picture.nodes.get(NodeId(node)).map(|it| it.node))
        .ok_or_else(|| unknown("node", &node.to_string()))
}

fn unreadable(failure: anyhow::Error) -> Failure {
    Failure::new(
        StatusCode::SERVICE_UNAVAILABLE,
        "unavailable",
        format!("the post cannot read its history: {failure:#}"),
    )
}

#[cfg(test)]
mod tests {
    #[test]
    fn no_part_of_a_name_passes_for_a_formula() {
        assert_eq!(["a-b", "=1", " =1", "a;@1; b"].map(super::without_formulas), ["a-b", "'=1", "' =1", "a;'@1; b"]);
    }
}
