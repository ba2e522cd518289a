//! Groups, and the orders that are sent to them.

use std::collections::{BTreeMap, BTreeSet};

use axum::extract::State;
use embermesh_api::Booking;
use embermesh_bundle::{MessageId, NodeId};
use embermesh_client::json::{Done, Problem};
use embermesh_daemon::http::{Failure, Json, Path};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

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
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct OrderView {
    pub key: String,
    /// Empty if it was sent to a list of members.
    pub group: String,
    pub state: OrderState,
    /// How many members' tasks are in each state.
    pub counts: BTreeMap<TaskState, u64>,
    pub sent_s_ago: f64,
    pub body: Excerpt,
    pub cancelled: bool,
    /// Left out of the list of orders.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub members: Vec<MemberView>,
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
}

impl OrderView {
    fn brief(key: &str, order: &Order, picture: &Picture, now: Moment) -> Self {
        let counts = order.counts(&picture.tasks);
        Self {
            key: key.to_owned(),
            group: order.group.clone(),
            state: combine(&counts),
            counts,
            sent_s_ago: now.seconds_since(order.sent),
            body: order.body.clone(),
            cancelled: order.cancelled,
            members: Vec::new(),
        }
    }

    /// With every member, and after asking the node about each open task.
    pub(crate) async fn current(post: &Post, key: &str) -> Result<Self, Failure> {
        let ids =
            |picture: &Picture| open_among(picture, picture.groups.orders.get(key).into_iter().flat_map(Order::ids));
        watch::trace(post, &post.with(|picture, _| ids(picture))).await?;
        post.with(|picture, now| {
            let order = picture.groups.orders.get(key).ok_or_else(|| unknown("order", key))?;
            let members = order.members.iter().zip(order.states(&picture.tasks)).map(|((node, answer), state)| {
                let (id, refusal) = (answer.clone().and_then(Result::ok), answer.clone().and_then(Result::err));
                MemberView { node: node.0, state, id, refused: refusal.map(Problem::from) }
            });
            Ok(Self { members: members.collect(), ..Self::brief(key, order, picture, now) })
        })
    }
}

/// List the groups
#[utoipa::path(
    get, path = "/v1/post/groups", operation_id = "groups",
    responses((status = 200, body = GroupList), Failure),
)]
pub(crate) async fn list(State(post): State<Post>) -> Json<GroupList> {
    let sizes = |picture: &Picture| picture.groups.members.iter().map(|(name, it)| (name.clone(), it.len())).collect();
    Json(GroupList { groups: post.with(|picture, _| sizes(picture)) })
}

/// A group's members
#[utoipa::path(
    get, path = "/v1/post/groups/{name}", operation_id = "group", params(("name" = String, Path)),
    responses((status = 200, body = Group), Failure),
)]
pub(crate) async fn show(State(post): State<Post>, Path(name): Path<String>) -> Result<Json<Group>, Failure> {
    let members =
        post.with(|picture, _| picture.groups.members.get(&picture.groups.spelling_of(name.clone())).cloned());
    Ok(Json(Group { members: members.ok_or_else(|| unknown("group", &name))? }))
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

/// The latest 20 orders and all that still wait, newest first
#[utoipa::path(get, path = "/v1/post/orders", responses((status = 200, body = OrderList), Failure))]
pub(crate) async fn orders(State(post): State<Post>) -> Json<OrderList> {
    post.with(|picture, now| {
        let newest = picture.groups.newest_orders().into_iter();
        let views = newest.map(|(key, order)| OrderView::brief(key, order, picture, now)).enumerate();
        let listed = views.filter(|(index, view)| *index < ORDERS_LISTED || view.state == OrderState::Waiting);
        Json(OrderList { orders: listed.map(|(_, view)| view).collect() })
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
    Json(order): Json<NewOrder>,
) -> Result<Json<OrderBookings>, Failure> {
    post.book_order(order).await.map(|bookings| Json(OrderBookings { bookings }))
}

/// Send a task to every member of a group
///
/// The reply comes once they are synced. If some members were refused, repeat the call.
#[utoipa::path(
    post, path = "/v1/post/orders", operation_id = "send_order", request_body = NewOrder,
    responses((status = 200, body = OrderView), Failure),
)]
pub(crate) async fn send(State(post): State<Post>, Json(order): Json<NewOrder>) -> Result<Json<OrderView>, Failure> {
    let key = order.key.clone();
    post.send_order(order).await?;
    OrderView::current(&post, &key).await.map(Json)
}

/// An order's combined state, and each member's
#[utoipa::path(
    get, path = "/v1/post/orders/{key}", params(("key" = String, Path)),
    responses((status = 200, body = OrderView), Failure),
)]
pub(crate) async fn order(State(post): State<Post>, Path(key): Path<String>) -> Result<Json<OrderView>, Failure> {
    OrderView::current(&post, &key).await.map(Json)
}

/// Cancel each of an order's tasks that has no outcome yet
#[utoipa::path(
    post, path = "/v1/post/orders/{key}/cancel", operation_id = "cancel_order", params(("key" = String, Path)),
    responses((status = 200, body = OrderView), Failure),
)]
pub(crate) async fn cancel(State(post): State<Post>, Path(key): Path<String>) -> Result<Json<OrderView>, Failure> {
    post.cancel_order(&key).await?;
    OrderView::current(&post, &key).await.map(Json)
}
