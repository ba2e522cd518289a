//! Sending one task to every member of a group, in a way that is safe to repeat.

use std::collections::{BTreeMap, BTreeSet};

use axum::http::StatusCode;
use embermesh_api::{Booking, Envelope, MAX_LIFETIME, Refusal, Reply, Request, Submission};
use embermesh_bundle::{Class, NodeId};
use embermesh_client::json::{Base64, Message, Seconds, To};
use embermesh_daemon::Unavailable;
use embermesh_daemon::http::Failure;
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::clock::Moment;
use crate::picture::groups::{MOST_MEMBERS, Order};
use crate::picture::{Excerpt, Picture};
use crate::{Post, once};

/// Each task is signed on the node's thread, so a large group goes in batches, with the radios served in between.
const TASKS_PER_BATCH: usize = 128;
const MAX_NAME_CHARACTERS: usize = 64;

/// A task for every member of a group. Give its body as either `text` or `base64`.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewOrder {
    /// Give either this or `members`.
    pub group: Option<String>,
    #[schema(value_type = Option<Vec<u32>>)]
    pub members: Option<BTreeSet<NodeId>>,
    /// Names the order. Repeating the call sends only the tasks that were not accepted before.
    pub key: String,
    pub lifetime_s: Seconds,
    pub text: Option<String>,
    pub base64: Option<Base64>,
    /// From `POST /v1/post/bookings`. The caller keeps them, so a retry is safe even if the whole post is replaced.
    /// A member that has none among them is refused as `booking_lapsed`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    pub bookings: Option<Vec<Booking>>,
}

pub enum Recipients {
    Group(String),
    Nodes(BTreeSet<NodeId>),
}

/// All that sending and cancelling need of a post, so that the fault search can run them in virtual time.
pub trait Desk {
    fn with<T>(&self, work: impl FnOnce(&mut Picture, Moment) -> T) -> T;
    fn call(&self, request: Request) -> impl Future<Output = Result<Reply, Unavailable>>;
    /// Returns once every change so far is synced.
    fn save(&self) -> impl Future<Output = Result<(), Failure>>;
}

impl Desk for Post {
    fn with<T>(&self, work: impl FnOnce(&mut Picture, Moment) -> T) -> T {
        Post::with(self, work)
    }

    async fn call(&self, request: Request) -> Result<Reply, Unavailable> {
        self.node.call(request).await
    }

    async fn save(&self) -> Result<(), Failure> {
        Post::save(self).await
    }
}

impl Post {
    /// Sets all of these groups, or none.
    pub(crate) async fn set_groups(&self, groups: BTreeMap<String, BTreeSet<NodeId>>) -> Result<(), Failure> {
        groups.keys().try_for_each(|name| check_name(name))?;
        self.with(|picture, _| {
            for (name, members) in &groups {
                let is_number = name.trim().bytes().all(|byte| byte.is_ascii_digit());
                let checked = if is_number {
                    Err("its name would be mistaken for a node".into())
                } else {
                    self.check_members(picture, members)
                };
                checked
                    .map_err(|cause| Failure::bad_request(format!("group {name:?}: {cause}; nothing was changed")))?;
            }
            picture.groups.set(groups).map_err(|cause| Failure::bad_request(format!("{cause}; nothing was changed")))
        })?;
        self.save().await
    }

    fn check_members(&self, picture: &Picture, members: &BTreeSet<NodeId>) -> Result<(), String> {
        if !(1..=MOST_MEMBERS).contains(&members.len()) {
            Err(format!("there must be from 1 to {MOST_MEMBERS} members"))
        } else if members.contains(&self.me) {
            Err(format!("node {} is this node, which cannot task itself", self.me))
        } else if let Some(stranger) = members.iter().find(|&&node| picture.nodes.get(node).is_none()) {
            Err(format!("node {stranger} is not in this post's list of members, and has never been heard"))
        } else {
            Ok(())
        }
    }

    /// It goes on even if the caller leaves, so that a dropped connection does not task half a group.
    pub(crate) async fn send_order(&self, order: NewOrder) -> Result<(), Failure> {
        let post = self.clone();
        let sent = tokio::spawn(async move { post.send_in_turn(order).await }).await;
        sent.unwrap_or(Err(Unavailable.into()))
    }

    async fn send_in_turn(&self, order: NewOrder) -> Result<(), Failure> {
        let (to, pattern) = self.read_order(&order)?;
        let _turn = self.sending.lock().await;
        send(self, order.key, to, pattern, order.bookings.as_deref()).await
    }

    /// The order's own bookings, and one more for each member that has none and still needs its task.
    pub(crate) async fn book_order(&self, order: NewOrder) -> Result<Vec<Booking>, Failure> {
        let (to, pattern) = self.read_order(&order)?;
        let _turn = self.sending.lock().await;
        let mut bookings = by_member(&order.bookings.unwrap_or_default());
        let (_, mut unbooked) = self.with(|picture, now| plan(picture, now, &order.key, to, &pattern))?;
        unbooked.retain(|member| !bookings.contains_key(member));
        for members in unbooked.chunks(TASKS_PER_BATCH) {
            let tasks = tasks_for(members, &order.key, &pattern, &bookings);
            let booked = once::book(self, &Vec::from_iter(&tasks), MAX_LIFETIME).await?;
            bookings.extend(by_member(&Vec::from_iter(booked.into_iter().flatten().map(|it| it.for_first_try(false)))));
        }
        Ok(bookings.into_values().collect())
    }

    fn read_order(&self, order: &NewOrder) -> Result<(Recipients, Submission), Failure> {
        let NewOrder { group, members, key, lifetime_s, text, base64, .. } = order.clone();
        check_name(&key)?;
        let to = match (group, members) {
            (Some(group), None) => Recipients::Group(group),
            (None, Some(members)) => {
                self.with(|picture, _| self.check_members(picture, &members)).map_err(Failure::bad_request)?;
                Recipients::Nodes(members)
            }
            _ => return Err(Failure::bad_request("an order needs either `group` or `members`")),
        };
        let message = Message {
            to: To(self.me.into()),
            class: Class::Task,
            lifetime_s,
            key: None,
            booking: None,
            first_try: false,
            receipt: true,
            text,
            base64,
        };
        Ok((to, Submission::try_from(message).map_err(Failure::bad_request)?))
    }

    pub(crate) async fn cancel_order(&self, key: &String) -> Result<(), Failure> {
        let _turn = self.sending.lock().await;
        cancel(self, key).await
    }
}

/// Sends `pattern` to each member of the group that has not been sent it under this key. One call runs at a time.
pub async fn send(
    desk: &impl Desk,
    key: String,
    to: Recipients,
    pattern: Submission,
    bookings: Option<&[Booking]>,
) -> Result<(), Failure> {
    let (is_new, unsent) = desk.with(|picture, now| {
        let (new, unsent) = plan(picture, now, &key, to, &pattern)?;
        Ok::<_, Failure>((
            new.map(|order| picture.groups.add_order(key.clone(), order, &picture.tasks)).is_some(),
            unsent,
        ))
    })?;
    // The members are on disk before any is tasked, so a retry after a crash means the same ones.
    desk.save().await?;
    let given = by_member(bookings.unwrap_or_default());
    for (index, members) in unsent.chunks(TASKS_PER_BATCH).enumerate() {
        let tasks = tasks_for(members, &key, &pattern, &given);
        let answers = match bookings {
            Some(_) => once::submit_booked(desk, &tasks, MAX_LIFETIME).await?,
            None => once::submit(desk, &tasks, MAX_LIFETIME).await?,
        };
        // A bad lifetime or body is the order's fault, not a member's, and must not use up the key.
        let is_members_own = |it: &Refusal| {
            it.is_temporary() || matches!(it, Refusal::UnknownNode | Refusal::RevokedNode | Refusal::BookingLapsed)
        };
        let is_hopeless = |answer: &Result<_, Refusal>| answer.as_ref().is_err_and(|it| !is_members_own(it));
        if let Some(Err(refusal)) = answers.first().filter(|_| is_new && index == 0 && answers.iter().all(is_hopeless))
        {
            desk.with(|picture, _| picture.groups.orders.remove(&key));
            return Err(refusal.clone().into());
        }
        desk.with(|picture, now| {
            let order = picture.groups.orders.edit(&key)?;
            order.ends = end_of(&pattern, now);
            answers.iter().flatten().for_each(|&id| picture.tasks.join_order(id, order.number));
            // The order itself now says that these need no retry.
            tasks
                .iter()
                .zip(&answers)
                .filter(|(_, answer)| answer.is_ok())
                .for_each(|(task, _)| picture.bookings.forget(once::key_of(task)));
            order.members.extend(members.iter().copied().zip(answers.into_iter().map(Some)));
            Some(())
        });
    }
    // The tasks are accepted whatever this says, and their bookings still cover a retry.
    let _ = desk.save().await;
    Ok(())
}

/// Ends the lifetime of each of the order's tasks that has no outcome yet.
pub async fn cancel(desk: &impl Desk, key: &String) -> Result<(), Failure> {
    let open: Vec<_> = desk.with(|picture, now| {
        let order = picture.groups.orders.edit(key).ok_or_else(|| unknown("order", key))?;
        order.cancelled = true;
        let is_open = |id: &_| picture.tasks.get(id).is_none_or(|task| task.state.is_open());
        // A crash may have come between a task's acceptance and the record of it.
        let booked =
            order.members.keys().filter_map(|&to| picture.bookings.get(&task_key(key, &order.digest, to), now));
        Ok::<_, Failure>(order.ids().chain(booked.map(|booking| booking.id())).filter(is_open).collect())
    })?;
    for tasks in open.chunks(TASKS_PER_BATCH) {
        for reply in try_join_all(tasks.iter().map(|&id| desk.call(Request::Cancel(id)))).await? {
            match reply {
                // One that the node no longer holds has just had its outcome.
                Reply::Done | Reply::Refused(Refusal::UnknownMessage) => {}
                other => return Err(other.into()),
            }
        }
    }
    desk.save().await
}

/// Returns the order if it is new, and the members that still need their task.
fn plan(
    picture: &Picture,
    now: Moment,
    key: &String,
    to: Recipients,
    pattern: &Submission,
) -> Result<(Option<Order>, Vec<NodeId>), Failure> {
    let (group, listed) = match to {
        Recipients::Group(group) => (picture.groups.spelling_of(group), None),
        Recipients::Nodes(nodes) => (String::new(), Some(nodes)),
    };
    let digest = digest(pattern);
    if let Some(order) = picture.groups.orders.get(key) {
        if (&order.group, &order.digest) != (&group, &digest)
            || listed.is_some_and(|nodes| !nodes.iter().eq(order.members.keys()))
        {
            let advice = format!("the key {key:?} already names a different order; choose another");
            return Err(Failure::new(StatusCode::CONFLICT, "key_in_use", advice));
        }
        let unsent = order.members.iter().filter(|(_, answer)| !order.cancelled && !matches!(answer, Some(Ok(_))));
        return Ok((None, unsent.map(|(&node, _)| node).collect()));
    }
    let nodes: Vec<_> = listed
        .as_ref()
        .or(picture.groups.members.get(&group))
        .ok_or_else(|| unknown("group", &group))?
        .iter()
        .copied()
        .collect();
    let (body, members) = (Excerpt::of(&pattern.body), nodes.iter().map(|&node| (node, None)).collect());
    let ends = end_of(pattern, now);
    Ok((Some(Order { number: 0, group, sent: now, ends, body, digest, cancelled: false, members }), nodes))
}

fn end_of(task: &Submission, now: Moment) -> Option<Moment> {
    Some(now.plus(task.envelope.lifetime.min(MAX_LIFETIME)))
}

fn by_member(bookings: &[Booking]) -> BTreeMap<NodeId, Booking> {
    bookings.iter().map(|&booking| (booking.id().flow.destination, booking)).collect()
}

fn tasks_for(
    members: &[NodeId],
    key: &str,
    pattern: &Submission,
    bookings: &BTreeMap<NodeId, Booking>,
) -> Vec<Submission> {
    let digest = digest(pattern);
    let task_for = |&to: &NodeId| {
        let (key, booking) = (Some(task_key(key, &digest, to)), bookings.get(&to).copied());
        Submission {
            envelope: Envelope { to: to.into(), key, booking, ..pattern.envelope },
            body: pattern.body.clone(),
        }
    };
    members.iter().map(task_for).collect()
}

/// The node may remember a key for longer than the post remembers its order, so the digest is part of it.
fn task_key(order_key: &str, digest: &str, member: NodeId) -> String {
    format!("\0order {order_key} {digest} {member}")
}

fn digest(task: &Submission) -> String {
    blake3::Hasher::new()
        .update(&task.envelope.lifetime.as_nanos().to_le_bytes())
        .update(&task.body)
        .finalize()
        .to_string()
}

pub fn unknown(what: &str, name: &str) -> Failure {
    Failure::new(StatusCode::NOT_FOUND, &format!("unknown_{what}"), format!("this post knows no {what} {name:?}"))
}

/// Names appear in paths, where clients rewrite `.` and `..`.
pub fn check_name(name: &str) -> Result<(), Failure> {
    let fits = (1..=MAX_NAME_CHARACTERS).contains(&name.chars().count());
    if fits && !name.contains(char::is_control) && !matches!(name, "." | "..") {
        return Ok(());
    }
    Err(Failure::bad_request(format!(
        "{name:?} is no name or key, which is one line of 1 to {MAX_NAME_CHARACTERS} characters"
    )))
}
