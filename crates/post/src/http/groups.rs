//! Groups, and the orders that are sent to them.

use std::collections::{BTreeMap, BTreeSet};

use axum::extract::State;
use embermesh_api::Booking;
use embermesh_bundle::{Class, MessageId, NodeId};
use embermesh_client::json::{Done, Problem};
use embermesh_daemon::http::{Failure, Json, JsonWithFile, Path, Query};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::tasks::open_among;
use crate::clock::Moment;
pub use crate::orders::NewOrder;
use crate::orders::unknown;
use crate::picture::groups::{Order, OrderState, combine};
use crate::picture::tasks::TaskState;
use crate::picture::{Excerpt, Picture};
use crate::{Post, watch};

const ORDERS_LISTED: usize = 20;

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Group {
    #[schema(value_type = Vec<u32>)]
    pub members: BTreeSet<NodeId>,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewGroups {
    /// Each name with its members.
    #[schema(value_type = BTreeMap<String, Vec<u32>>)]
    pub groups: BTreeMap<String, BTreeSet<NodeId>>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct GroupList {
    /// Each name with its number of members.
    pub groups: BTreeMap<String, usize>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct OrderBookings {
    #[schema(value_type = Vec<String>)]
    pub bookings: Vec<Booking>,
}

#[derive(Serialize, ToSchema)]
pub struct OrderList {
    orders: Vec<OrderView>,
    /// A greater `max` would list more.
    has_older: bool,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct OrdersQuery {
    /// How many of the latest to list: 20 by default.
    max: Option<usize>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct OrderView {
    pub key: String,
    /// Empty if it was sent to a list of members.
    pub group: String,
    /// Absent if it has several.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub only_member: Option<NodeId>,
    pub state: OrderState,
    /// How many members' tasks are in each state.
    pub counts: BTreeMap<TaskState, u64>,
    /// How many members were retired before they had it. They count nowhere else, and are not among `members`.
    #[serde(default)]
    pub retired: u64,
    pub sent_s_ago: f64,
    pub body: Excerpt,
    /// Its name, if it is a file and not a task.
    pub file: Option<String>,
    /// The key of the order whose file it waits for.
    pub after: Option<String>,
    pub cancelled: bool,
    /// Left out of the list of orders.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub members: Vec<MemberView>,
}

#[derive(Serialize, ToSchema)]
pub struct SentOrder {
    #[serde(flatten)]
    order: OrderView,
    /// An earlier call had got as far as the node, for some member at least.
    repeat: bool,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct MemberView {
    pub node: u32,
    pub state: TaskState,
    /// Null unless its task is known to have been accepted.
    #[schema(value_type = Option<String>)]
    pub id: Option<MessageId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refused: Option<Problem>,
    /// Why it is not known to have it, in words.
    pub why: Option<String>,
    pub name: Option<String>,
    /// How long since it was last known to be running.
    pub heard_s_ago: Option<f64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct CancelQuery {
    /// Only for this member.
    node: Option<u32>,
}

impl OrderView {
    fn brief(key: &str, order: &Order, picture: &Picture, now: Moment) -> Self {
        let (counts, retired) =
            picture.groups.counts_in_service(order, &picture.tasks, picture.nodes.retired.keys().copied());
        Self {
            key: key.to_owned(),
            group: order.group.clone(),
            only_member: order.members.keys().next().copied().filter(|_| order.members.len() == 1),
            state: combine(&counts),
            counts,
            retired,
            sent_s_ago: now.seconds_since(order.sent),
            body: order.body.clone(),
            file: order.file.clone(),
            after: order.awaited().cloned(),
            cancelled: order.cancelled,
            members: Vec::new(),
        }
    }

    /// With every member, and after asking the node about each open task.
    pub(crate) async fn current(post: &Post, key: &str) -> Result<Self, Failure> {
        let ids = |picture: &Picture| {
            let order = picture.groups.orders.get(key);
            let awaited = order.and_then(|order| picture.groups.orders.get(order.awaited()?));
            open_among(picture, awaited.into_iter().chain(order).flat_map(Order::ids))
        };
        let reasons = watch::trace(post, &post.with(|picture, _| ids(picture))).await?;
        // While a member's file is open, that is what its task waits for.
        let (files, tasks): (Vec<_>, _) = reasons.into_iter().partition(|(id, _)| id.flow.class == Class::Bulk);
        let reasons: BTreeMap<_, _> =
            tasks.into_iter().chain(files).map(|(id, why)| (id.flow.destination, why)).collect();
        post.with(|picture, now| {
            let order = picture.groups.orders.get(key).ok_or_else(|| unknown("order", key))?;
            let members = order.members.iter().zip(picture.groups.states(order, &picture.tasks)).map(
                |((node, answer), state)| {
                    let (id, refusal) = (answer.clone().and_then(Result::ok), answer.clone().and_then(Result::err));
                    let file = picture.groups.file_for(order, *node, &picture.tasks);
                    let blocker =
                        (state < TaskState::Overdue).then(|| picture.groups.blocker_of(order, *node, &picture.tasks));
                    let behind = blocker.flatten().map(|key| {
                        format!("it waits until the earlier order {key} has its file, ends or is cancelled")
                    });
                    let why = refusal.as_ref().map(ToString::to_string).or(behind);
                    let why = why.or_else(|| why_missing(state, file, reasons.get(node)));
                    let known = picture.nodes.get(*node);
                    let name = known.and_then(|known| known.name).map(str::to_owned);
                    let heard_s_ago = known.and_then(|known| known.alive).map(|at| now.seconds_since(at));
                    MemberView { node: node.0, state, id, refused: refusal.map(Problem::from), why, name, heard_s_ago }
                },
            );
            let members =
                members.filter(|it| it.state.has_it() || !picture.nodes.retired.contains_key(&NodeId(it.node)));
            Ok(Self { members: members.collect(), ..Self::brief(key, order, picture, now) })
        })
    }
}

/// `file` is the state of the file that a task is to follow. `waits_for` is the node's word on whichever is open.
fn why_missing(state: TaskState, file: Option<TaskState>, waits_for: Option<&String>) -> Option<String> {
    let why = match (state, file, waits_for) {
        // A file that is still on its way has ended no task.
        (TaskState::Expired, Some(TaskState::Accepted | TaskState::HandedOn), _) => {
            return why_missing(state, None, None);
        }
        (TaskState::Held | TaskState::Expired, Some(file), _) if !file.has_it() => {
            return Some(format!("its file is missing: {}", why_missing(file, None, waits_for)?));
        }
        (TaskState::Accepted | TaskState::HandedOn, _, Some(reason)) => return Some(format!("it waits for {reason}")),
        (TaskState::Accepted | TaskState::HandedOn, ..) => "it is on its way",
        (TaskState::Held, ..) => "the post sends it once it has room, and is sure that its lifetime is not over",
        (TaskState::Overdue, ..) => {
            "it was cancelled or its lifetime is over, and the member has yet to say if it came"
        }
        (TaskState::InDoubt, ..) => {
            "the member may have had it before it lost its disk, or before this post was restored"
        }
        (TaskState::Unknown, ..) => "the post did not see what became of it",
        (TaskState::Expired, ..) => "it was cancelled, or its lifetime ended first",
        (TaskState::Refused, ..) => "the post did not accept it",
        (TaskState::Delivered | TaskState::Done | TaskState::Failed, ..) => return None,
    };
    Some(why.to_owned())
}

/// List the groups
#[utoipa::path(
    get, path = "/v1/post/groups", operation_id = "groups",
    responses((status = 200, body = GroupList), Failure),
)]
pub(crate) async fn list(State(post): State<Post>) -> Json<GroupList> {
    let sizes = |picture: &Picture| {
        picture.groups.members.iter().map(|(name, it)| (name.clone(), picture.nodes.in_service(it).count())).collect()
    };
    Json(GroupList { groups: post.with(|picture, _| sizes(picture)) })
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct GroupQuery {
    /// Give this if you will set a group from the reply, so that it keeps its retired members.
    #[serde(default)]
    with_retired: bool,
}

/// A group's members
///
/// The name may be anything that an order takes as its `group`, such as `role:sensor`.
#[utoipa::path(
    get, path = "/v1/post/groups/{name}", operation_id = "group", params(("name" = String, Path), GroupQuery),
    responses((status = 200, body = Group), Failure),
)]
pub(crate) async fn show(
    State(post): State<Post>,
    Path(name): Path<String>,
    Query(query): Query<GroupQuery>,
) -> Result<Json<Group>, Failure> {
    let members = if query.with_retired { post.all_meant_by(&name).await? } else { post.recipients(&name).await? };
    Ok(Json(Group { members }))
}

/// Create a group, or replace its members
#[utoipa::path(
    put, path = "/v1/post/groups/{name}", operation_id = "set_group", params(("name" = String, Path)),
    request_body = Group, responses((status = 200, body = Done), Failure),
)]
pub(crate) async fn set(
    State(post): State<Post>,
    Path(name): Path<String>,
    Json(group): Json<Group>,
) -> Result<Json<Done>, Failure> {
    post.set_groups([(name, group.members)].into()).await.map(|()| Json(Done {}))
}

/// Set several groups at once
///
/// If one is refused, none is set. Other groups stay as they are.
#[utoipa::path(
    post, path = "/v1/post/groups", operation_id = "set_groups",
    request_body = NewGroups, responses((status = 200, body = Done), Failure),
)]
pub(crate) async fn set_all(State(post): State<Post>, Json(new): Json<NewGroups>) -> Result<Json<Done>, Failure> {
    post.set_groups(new.groups).await.map(|()| Json(Done {}))
}

/// Remove a group
///
/// Its orders go on.
#[utoipa::path(
    delete, path = "/v1/post/groups/{name}", operation_id = "remove_group", params(("name" = String, Path)),
    responses((status = 200, body = Done), Failure),
)]
pub(crate) async fn remove(State(post): State<Post>, Path(name): Path<String>) -> Result<Json<Done>, Failure> {
    post.with(|picture, _| picture.groups.members.remove(&picture.groups.spelling_of(name.clone())))
        .ok_or_else(|| unknown("group", &name))?;
    post.save().await.map(|()| Json(Done {}))
}

/// The latest orders and all that still wait, newest first
#[utoipa::path(get, path = "/v1/post/orders", params(OrdersQuery), responses((status = 200, body = OrderList), Failure))]
pub(crate) async fn orders(State(post): State<Post>, Query(query): Query<OrdersQuery>) -> Json<OrderList> {
    post.with(|picture, now| {
        let newest = picture.groups.newest_orders().into_iter();
        let views = newest.map(|(key, order)| OrderView::brief(key, order, picture, now)).enumerate();
        let most = query.max.unwrap_or(ORDERS_LISTED);
        let listed = views.filter(|(index, view)| *index < most || view.state == OrderState::Waiting);
        let orders: Vec<_> = listed.map(|(_, view)| view).collect();
        Json(OrderList { has_older: orders.len() < picture.groups.orders.len(), orders })
    })
}

/// Book an order's tasks, and send nothing
///
/// The reply has the order's own `bookings`, and one for each other member whose task can be accepted and has not been.
#[utoipa::path(
    post, path = "/v1/post/bookings", operation_id = "book_order", request_body = NewOrder,
    responses((status = 200, body = OrderBookings), Failure),
)]
pub(crate) async fn book(
    State(post): State<Post>,
    JsonWithFile(order, _turn): JsonWithFile<NewOrder>,
) -> Result<Json<OrderBookings>, Failure> {
    post.book_order(order).await.map(|bookings| Json(OrderBookings { bookings }))
}

/// Send a task or a file to every member of a group
///
/// The reply comes once they are synced. A member that cannot be sent it, such as a revoked one, is `refused`. The others are
/// accepted together, or all refused. If a refusal may pass, repeat the call.
#[utoipa::path(
    post, path = "/v1/post/orders", operation_id = "send_order", request_body = NewOrder,
    responses((status = 200, body = SentOrder), Failure),
)]
pub(crate) async fn send(
    State(post): State<Post>,
    JsonWithFile(order, _turn): JsonWithFile<NewOrder>,
) -> Result<Json<SentOrder>, Failure> {
    let key = order.key.clone();
    let repeat = post.send_order(order).await?.is_repeat;
    Ok(Json(SentOrder { order: OrderView::current(&post, &key).await?, repeat }))
}

/// An order's combined state, and each member's
#[utoipa::path(
    get, path = "/v1/post/orders/{key}", params(("key" = String, Path)),
    responses((status = 200, body = OrderView), Failure),
)]
pub(crate) async fn order(State(post): State<Post>, Path(key): Path<String>) -> Result<Json<OrderView>, Failure> {
    OrderView::current(&post, &key).await.map(Json)
}

/// Cancel each of an order's messages that has no outcome yet
#[utoipa::path(
    post, path = "/v1/post/orders/{key}/cancel", operation_id = "cancel_order",
    params(("key" = String, Path), CancelQuery),
    responses((status = 200, body = OrderView), Failure),
)]
pub(crate) async fn cancel(
    State(post): State<Post>,
    Path(key): Path<String>,
    Query(CancelQuery { node }): Query<CancelQuery>,
) -> Result<Json<OrderView>, Failure> {
    post.cancel_order(&key, node.map(NodeId)).await?;
    OrderView::current(&post, &key).await.map(Json)
}
