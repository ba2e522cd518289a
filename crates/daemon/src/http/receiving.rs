//! The inbox, the reports, and messages in doubt.

use axum::extract::State;
use axum::response::Response;
use embermesh_api::{Claim, Reader, Reply, Request};
use embermesh_client::json::{
    Acknowledgement, Done, DoubtQuery, Doubts, Inbox, ReadQuery, Record, Reports, ResignQuery, SeenEntry, SeenReport,
    Settlement, TaskQuery, Tasks, View, WatchQuery,
};

use super::reply::PageTurn;
use super::sending::done;
use super::{Failure, Json, Query};
use crate::Handle;

/// Such a page is encoded on another thread, while the node goes on receiving.
const LONG_PAGE_ENTRIES: usize = 256;

/// Read or follow the inbox
///
/// Acknowledges everything before `from`. To follow, repeat with each reply's `next` and a `wait_s`. The inbox has
/// one owner, whose new read ends a waiting one with an empty page. Anyone else can watch it.
#[utoipa::path(get, path = "/v1/inbox", params(ReadQuery), responses((status = 200, body = Inbox), Failure))]
pub async fn inbox(State(node): State<Handle>, Query(read): Query<ReadQuery>) -> Result<Response, Failure> {
    let turn = PageTurn::take()?;
    let (reader, read) = read.into();
    match node.call(Request::ReadInboxAs(reader, read)).await? {
        Reply::Inbox(page) if page.items.len() >= LONG_PAGE_ENTRIES => {
            Ok(tokio::task::spawn_blocking(|| turn.reply(&Inbox::from(page))).await.map_err(|_| crate::Unavailable)?)
        }
        Reply::Inbox(page) => Ok(turn.reply(&Inbox::from(page))),
        other => Err(other.into()),
    }
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AcknowledgementQuery {
    /// Whether a page showed these messages as skipped. They are then never reported `delivered`. If this is left out,
    /// those that the node has not shown since it started count as skipped.
    skipped: Option<bool>,
}

/// Acknowledge messages before their turn
///
/// For an owner that cannot take the head of its inbox yet. Their sources hear `delivered`, and reads pass over them.
/// Afterwards, read with `max=0`, store the `next`, and read from it. It is that read which acknowledges them.
#[utoipa::path(
    post, path = "/v1/inbox/acknowledge", operation_id = "acknowledge_ahead", params(AcknowledgementQuery),
    request_body = Acknowledgement,
    responses((status = 200, body = Done), Failure),
)]
pub async fn acknowledge(
    State(node): State<Handle>,
    Query(AcknowledgementQuery { skipped }): Query<AcknowledgementQuery>,
    Json(Acknowledgement { reader, ids }): Json<Acknowledgement>,
) -> Result<Json<Done>, Failure> {
    let request = match skipped {
        Some(true) => Request::AcknowledgeSkipped,
        Some(false) => Request::AcknowledgeAhead,
        None => Request::AcknowledgeAsShown,
    };
    done(node.call(request(Reader { name: reader, claim: Claim::Own }, ids)).await?)
}

/// Say that skipped messages were never acted on
///
/// Post it before you acknowledge their page. Those that only this reader was served, and only since the node started,
/// are reported `expired` instead of `in_doubt`.
#[utoipa::path(
    post, path = "/v1/inbox/disclaim", request_body = Acknowledgement, responses((status = 200, body = Done), Failure),
)]
pub async fn disclaim(
    State(node): State<Handle>,
    Json(Acknowledgement { reader, ids }): Json<Acknowledgement>,
) -> Result<Json<Done>, Failure> {
    done(node.call(Request::Disclaim(Reader { name: reader, claim: Claim::Own }, ids)).await?)
}

/// List the tasks that need not wait
///
/// For an owner that cannot take the head of its inbox yet. It has been served these, and they are still in time.
#[utoipa::path(get, path = "/v1/inbox/tasks", params(TaskQuery), responses((status = 200, body = Tasks), Failure))]
pub async fn tasks_in_turn(State(node): State<Handle>, Query(query): Query<TaskQuery>) -> Result<Response, Failure> {
    let turn = PageTurn::take()?;
    match node.call(Request::ListTasksInTurn { max_entries: query.max_entries() }).await? {
        Reply::Tasks(tasks) => Ok(turn.reply(&Tasks::from(tasks))),
        other => Err(other.into()),
    }
}

/// Read or follow the reports on messages that this node accepted
///
/// Positions and waiting work as they do for the inbox.
#[utoipa::path(get, path = "/v1/reports", params(ReadQuery), responses((status = 200, body = Reports), Failure))]
pub async fn reports(State(node): State<Handle>, Query(read): Query<ReadQuery>) -> Result<Response, Failure> {
    let turn = PageTurn::take()?;
    let (reader, read) = read.into();
    match node.call(Request::ReadReportsAs(reader, read)).await? {
        Reply::Reports(page) => Ok(turn.reply(&Reports::from(page))),
        other => Err(other.into()),
    }
}

/// Watch the inbox
///
/// Shows every entry, whether or not the owner has acknowledged it, and every message in doubt. It changes nothing.
#[utoipa::path(get, path = "/v1/inbox/watch", params(WatchQuery), responses((status = 200, body = View<SeenEntry>), Failure))]
pub async fn watch_inbox(State(node): State<Handle>, Query(watch): Query<WatchQuery>) -> Result<Response, Failure> {
    view_of_inbox(&node, Request::WatchInbox(watch.into())).await
}

/// Watch the inbox's alerts and tasks
///
/// It passes over readings and files, however many wait, and is otherwise like any watch.
#[utoipa::path(get, path = "/v1/inbox/watch/urgent", params(WatchQuery), responses((status = 200, body = View<SeenEntry>), Failure))]
pub async fn watch_urgent(State(node): State<Handle>, Query(watch): Query<WatchQuery>) -> Result<Response, Failure> {
    view_of_inbox(&node, Request::WatchUrgent(watch.into())).await
}

async fn view_of_inbox(node: &Handle, request: Request) -> Result<Response, Failure> {
    let turn = PageTurn::take_to_watch()?;
    match node.call(request).await? {
        Reply::InboxView(view) => Ok(turn.reply(&View::<SeenEntry>::from(view))),
        other => Err(other.into()),
    }
}

/// Watch the reports
#[utoipa::path(get, path = "/v1/reports/watch", params(WatchQuery), responses((status = 200, body = View<SeenReport>), Failure))]
pub async fn watch_reports(State(node): State<Handle>, Query(watch): Query<WatchQuery>) -> Result<Response, Failure> {
    let turn = PageTurn::take_to_watch()?;
    match node.call(Request::WatchReports(watch.into())).await? {
        Reply::ReportsView(view) => Ok(turn.reply(&View::<SeenReport>::from(view))),
        other => Err(other.into()),
    }
}

/// End a reader's ownership of the inbox and the reports
///
/// The next to read is then the owner. Nothing happens to a log that another reader owns.
#[utoipa::path(delete, path = "/v1/owner", params(ResignQuery), responses((status = 200, body = Done), Failure))]
pub async fn resign(State(node): State<Handle>, Query(query): Query<ResignQuery>) -> Result<Json<Done>, Failure> {
    done(node.call(Request::Resign(query.reader)).await?)
}

/// List the messages in doubt
#[utoipa::path(get, path = "/v1/doubts", params(DoubtQuery), responses((status = 200, body = Doubts), Failure))]
pub async fn doubts(State(node): State<Handle>, Query(query): Query<DoubtQuery>) -> Result<Json<Doubts>, Failure> {
    match node.call(Request::ListInDoubt { max_entries: query.max_entries() }).await? {
        Reply::InDoubt(ids) => Ok(Json(Doubts { ids })),
        other => Err(other.into()),
    }
}

/// Settle some messages in doubt
#[utoipa::path(post, path = "/v1/doubts", request_body = Settlement, responses((status = 200, body = Done), Failure))]
pub async fn settle_doubts(
    State(node): State<Handle>,
    Json(Settlement { had, lacks }): Json<Settlement>,
) -> Result<Json<Done>, Failure> {
    done(node.call(Request::SettleDoubt { had, lacks }).await?)
}

/// Present the application's record
///
/// Do so when a page of the inbox says `wants_record`. Until it stops, the node then settles by itself whatever the
/// record reaches back to.
#[utoipa::path(post, path = "/v1/record", request_body = Record, responses((status = 200, body = Done), Failure))]
pub async fn present_record(State(node): State<Handle>, Json(record): Json<Record>) -> Result<Json<Done>, Failure> {
    done(node.call(Request::PresentRecord(Box::new(record.into()))).await?)
}
