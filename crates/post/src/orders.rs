//! Sending one task or file to every member of a group, in a way that is safe to repeat.

mod areas;
pub(crate) mod held;
mod recall;
mod recipients;
mod submitting;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use axum::http::StatusCode;
use embermesh_api::{Booking, MAX_LIFETIME, Refusal, Reply, Request};
use embermesh_bundle::{Class, MessageId, NodeId};
use embermesh_client::json::{Base64, Seconds, body_of};
use embermesh_daemon::Unavailable;
use embermesh_daemon::http::Failure;
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub(crate) use self::submitting::group_key;
use self::submitting::{Attempt, by_member, member_key};
use crate::Post;
use crate::clock::Moment;
use crate::picture::groups::{MOST_MEMBERS, Order, TooManyOrders};
use crate::picture::intake::Planned;
use crate::picture::tasks::TaskState;
use crate::picture::{Excerpt, Picture};

/// The radios are served between one batch and the next.
const CANCELS_PER_BATCH: usize = 128;
const MAX_NAME_CHARACTERS: usize = 64;

/// A task or a file for every member of a group. Give its body as either `text` or `base64`.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewOrder {
    /// A group's name, a list such as `41,50-59`, `role:sensor`, `area:NAME` or `area:SOUTH,WEST,NORTH,EAST`. Join several
    /// with `&` for the nodes that fit them all. Give either this or `members`.
    pub group: Option<String>,
    #[schema(value_type = Option<Vec<u32>>)]
    pub members: Option<BTreeSet<NodeId>>,
    /// Names the order. Repeating the call sends only the messages that were not accepted before.
    pub key: String,
    pub lifetime_s: Seconds,
    pub text: Option<String>,
    pub base64: Option<Base64>,
    /// Makes the body a file of this name, and not a task.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file: Option<String>,
    /// The key of an order for a file. Each member runs this task once it has read that file, and its later tasks wait behind it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after: Option<String>,
    /// From `POST /v1/post/bookings`. The caller keeps them, so a retry is safe even if the whole post is replaced.
    /// A member that has none among them is refused as `booking_lapsed`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    pub bookings: Option<Vec<Booking>>,
}

pub struct Recipients {
    /// What they were called. It is empty for a list of members.
    pub group: String,
    /// Whom that means now. An order keeps the members that it had at its first try.
    pub members: Result<BTreeSet<NodeId>, Failure>,
}

/// What one call to send an order has turned out to be.
#[derive(Clone, Copy)]
pub struct Try {
    /// The node had taken some member's message before. A try that got no further than the post's folder does not count.
    pub is_repeat: bool,
}

/// What each member is sent.
pub struct Contents {
    pub lifetime: Duration,
    pub body: Vec<u8>,
    /// As in [`NewOrder`].
    pub file: Option<String>,
    pub after: Option<String>,
}

impl Contents {
    fn class(&self) -> Class {
        if self.file.is_some() { Class::Bulk } else { Class::Task }
    }

    fn digest(&self) -> String {
        let mut hasher = blake3::Hasher::new();
        if self.file.is_some() || self.after.is_some() {
            hasher = blake3::Hasher::new_derive_key(&serde_json::json!([self.file, self.after]).to_string());
        }
        hasher.update(&self.lifetime.as_nanos().to_le_bytes()).update(&self.body).finalize().to_string()
    }

    fn attempt<'a, D>(&'a self, desk: &'a D, key: &'a String) -> Attempt<'a, D> {
        Attempt { desk, key, digest: self.digest(), contents: self, lifetime: self.lifetime }
    }
}

/// All that sending and cancelling need of a post, so that the fault search can run them in virtual time.
pub trait Desk {
    fn with<T>(&self, work: impl FnOnce(&mut Picture, Moment) -> T) -> T;
    fn call(&self, request: Request) -> impl Future<Output = Result<Reply, Unavailable>>;
    /// Returns once every change so far is synced.
    fn save(&self) -> impl Future<Output = Result<(), Failure>>;
    /// As [`crate::clock::Clock::left_out_since`].
    fn left_out_since(&self, _: Moment) -> Option<Duration> {
        Some(Duration::ZERO)
    }
    /// As [`crate::clock::Clock::guessed_since`].
    fn guessed_since(&self, _: Moment) -> Duration {
        Duration::ZERO
    }
}

impl Desk for Post {
    fn guessed_since(&self, then: Moment) -> Duration {
        self.clock.guessed_since(then)
    }

    fn left_out_since(&self, then: Moment) -> Option<Duration> {
        self.clock.left_out_since(then)
    }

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
                } else if picture.groups.named(name).is_none() && self.is_a_selector(picture, name) {
                    Err("its name would be mistaken for a list of nodes, a role or an area".into())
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
    pub(crate) async fn send_order(&self, order: NewOrder) -> Result<Try, Failure> {
        let post = self.clone();
        let sent = tokio::spawn(async move { post.send_in_turn(order).await }).await;
        sent.unwrap_or(Err(Unavailable.into()))
    }

    async fn send_in_turn(&self, mut order: NewOrder) -> Result<Try, Failure> {
        let (to, contents) = self.read_order(&mut order).await?;
        let _turn = self.sending.lock().await;
        send(self, order.key, to, contents, order.bookings.as_deref()).await
    }

    /// The order's own bookings, and one more for each member that has none and still needs its message.
    pub(crate) async fn book_order(&self, mut order: NewOrder) -> Result<Vec<Booking>, Failure> {
        let (to, contents) = self.read_order(&mut order).await?;
        let mut bookings = by_member(&order.bookings.unwrap_or_default());
        let booked = self.book_members(contents.attempt(self, &order.key), to, |it| bookings.contains_key(it)).await?;
        bookings.extend(booked.into_iter().map(|(member, it)| (member, it.for_first_try(false))));
        let _ = self.save().await;
        Ok(bookings.into_values().collect())
    }

    /// Books an order that is about to be sent. Returns the keys under which the new bookings are kept.
    pub(crate) async fn book_ahead(&self, mut order: NewOrder) -> Result<(Vec<String>, Planned, Contents), Failure> {
        let (to, contents) = self.read_order(&mut order).await?;
        let members = to.members.as_ref().ok().cloned().unwrap_or_default();
        let planned = Planned { group: to.group.clone(), members, lifetime: contents.lifetime };
        let booked = self.book_members(contents.attempt(self, &order.key), to, |_| false).await?;
        let (digest, new) = (contents.digest(), booked.into_iter().filter(|(_, booking)| booking.is_first_try()));
        Ok((new.map(|(member, _)| member_key(&order.key, &digest, member)).collect(), planned, contents))
    }

    /// Sends a task that [`Self::book_ahead`] has booked to the members that it had then.
    pub(crate) async fn send_planned(&self, key: String, planned: Planned, body: Vec<u8>) -> Result<(), Failure> {
        let Planned { group, members, lifetime } = planned;
        let contents = Contents { lifetime, body, file: None, after: None };
        let _turn = self.sending.lock().await;
        send(self, key, Recipients { group, members: Ok(members) }, contents, None).await.map(drop)
    }

    async fn book_members(
        &self,
        attempt: Attempt<'_, Self>,
        to: Recipients,
        is_booked: impl Fn(&NodeId) -> bool,
    ) -> Result<Vec<(NodeId, Booking)>, Failure> {
        let _turn = self.sending.lock().await;
        let (_, mut unbooked) = self.with(|picture, now| plan(picture, now, to, &attempt))?;
        let is_held =
            self.with(|picture, _| picture.groups.orders.get(attempt.key).is_some_and(|it| it.after.is_some()));
        unbooked.retain(|member| !is_booked(member) && !is_held);
        let booked = attempt.book(&unbooked, &[]).await?;
        Ok(booked.into_iter().filter_map(|(member, it)| Some((member, it.ok()?))).collect())
    }

    async fn read_order(&self, order: &mut NewOrder) -> Result<(Recipients, Contents), Failure> {
        check_name(&order.key)?;
        let checked = |members: BTreeSet<NodeId>| {
            self.with(|picture, _| self.check_members(picture, &members))
                .map(|()| members)
                .map_err(Failure::bad_request)
        };
        let to = match (order.group.take(), order.members.take()) {
            (Some(words), None) => {
                let members = match self.with(|picture, _| self.others_named(picture, &words)) {
                    Some(members) if members.is_empty() => Err(Refusal::ToSelf.into()),
                    Some(members) => self.in_service(&members),
                    None => self.recipients(&words).await.and_then(checked),
                };
                Recipients { members, group: self.with(|picture, _| picture.groups.spelling_of(words)) }
            }
            (None, Some(members)) => Recipients { group: String::new(), members: Ok(checked(members)?) },
            _ => return Err(Failure::bad_request("an order needs either `group` or `members`")),
        };
        let body = body_of(order.text.take(), order.base64.take()).map_err(Failure::bad_request)?;
        Ok((to, Contents { lifetime: order.lifetime_s.0, body, file: order.file.take(), after: order.after.take() }))
    }

    pub(crate) async fn cancel_order(&self, key: &String, only: Option<NodeId>) -> Result<(), Failure> {
        let _turn = self.sending.lock().await;
        cancel(self, key, only).await
    }
}

/// Sends `contents` to each member that has not been sent them under this key. One call runs at a time.
pub async fn send(
    desk: &impl Desk,
    key: String,
    to: Recipients,
    contents: Contents,
    bookings: Option<&[Booking]>,
) -> Result<Try, Failure> {
    let attempt = contents.attempt(desk, &key);
    let (new, unsent) = desk.with(|picture, now| plan(picture, now, to, &attempt))?;
    let is_new = new.is_some();
    let (is_held, has_sent) = desk.with(|picture, _| {
        picture.groups.orders.get(&key).map_or((false, false), |it| (it.after.is_some(), it.ids().next().is_some()))
    });
    let mut this_try = Try { is_repeat: is_held || has_sent };
    if let Some(order) = new {
        desk.with(|picture, _| picture.groups.add_order(key.clone(), order, &mut picture.tasks)).map_err(too_many)?;
    }
    // The members are on disk before any is tasked, so a retry after a crash means the same ones.
    desk.save().await?;
    if is_held {
        // Those that were refused get another try.
        let again = unsent.iter().map(|&member| (member, None));
        desk.with(|picture, _| picture.groups.orders.edit(&key).map(|order| order.members.extend(again)));
        held::square(desk, &key, &held::list(desk).await?, |_| false).await??;
        return Ok(this_try);
    }
    recall::send_lost_files(contents.attempt(desk, &key), bookings.unwrap_or_default()).await?;
    if unsent.is_empty() {
        return Ok(this_try);
    }
    let answers = attempt.submit(&unsent, bookings).await?;
    // A bad lifetime or body is the order's fault, not a member's, and must not use up the key.
    let is_members_own = |it: &Refusal| {
        it.is_temporary()
            || matches!(it, Refusal::UnknownNode | Refusal::RevokedNode | Refusal::BookingLapsed | Refusal::FileNotSent)
    };
    let fault = answers.values().filter_map(|answer| answer.as_ref().err()).find(|refusal| !is_members_own(refusal));
    if let Some(refusal) = fault.filter(|_| is_new && answers.values().all(Result::is_err)) {
        desk.with(|picture, _| picture.groups.orders.remove(&key));
        return Err(refusal.clone().into());
    }
    this_try.is_repeat |= answers.values().flatten().any(|accepted| accepted.is_repeat);
    attempt.record(answers);
    // The messages are accepted whatever this says, and their bookings still cover a retry.
    let _ = desk.save().await;
    Ok(this_try)
}

/// Ends the lifetime of each of the order's messages that has no outcome yet, or of `only` one member's.
pub async fn cancel(desk: &impl Desk, key: &String, only: Option<NodeId>) -> Result<(), Failure> {
    let is_meant = |member: &NodeId| only.is_none_or(|only| only == *member);
    desk.with(|picture, _| {
        let order = picture.groups.orders.edit(key).ok_or_else(|| unknown("order", key))?;
        if let Some(stranger) = only.filter(|node| !order.members.contains_key(node)) {
            return Err(Failure::bad_request(format!("node {stranger} is no member of the order {key:?}")));
        }
        order.cancelled |= only.is_none();
        Ok(())
    })?;
    held::stop(desk, key, is_meant).await?;
    let open: Vec<_> = desk.with(|picture, now| {
        only.into_iter().for_each(|member| give_up(picture, key, member, now));
        let is_open = |id: &MessageId| picture.tasks.get(id).is_none_or(|task| task.state.is_open());
        let mut ids = messages_of(picture, key, now);
        // A task is stopped with its file, even if the file then turns out to have arrived.
        for (own, order) in picture.groups.orders.iter().filter(|(_, order)| order.awaited() == Some(key)) {
            let has_file = |to| picture.groups.file_for(order, to, &picture.tasks) == Some(TaskState::Delivered);
            ids.extend(messages_of(picture, own, now).into_iter().filter(|id| !has_file(id.flow.destination)));
        }
        ids.into_iter().filter(|id| is_meant(&id.flow.destination) && is_open(id)).collect()
    });
    for tasks in open.chunks(CANCELS_PER_BATCH) {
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

/// A crash may have come between a message's acceptance and the record of it, so this has those that are only booked too.
fn messages_of(picture: &Picture, key: &String, now: Moment) -> BTreeSet<MessageId> {
    let order = &picture.groups.orders[key];
    let booked = order.members.keys().filter_map(|&to| picture.bookings.get(&member_key(key, &order.digest, to), now));
    order.ids().chain(booked.map(|booking| booking.id())).collect()
}

/// The member is not to be sent the order, unless it has been.
fn give_up(picture: &mut Picture, key: &String, member: NodeId, now: Moment) {
    let Some(order) = picture.groups.orders.edit(key) else { return };
    order.given_up.insert(member);
    // A crash may have come between a task's acceptance and the record of it.
    if let Some(booking) = picture.bookings.get(&member_key(key, &order.digest, member), now)
        && (!matches!(order.members.get(&member), Some(Some(Err(_)))) || picture.tasks.get(&booking.id()).is_some())
    {
        recall::note_sent(picture, key, booking.id(), now);
    }
}

fn too_many(TooManyOrders { most_members }: TooManyOrders) -> Failure {
    let advice = format!(
        "the orders that this post must keep would have over {most_members} members in all; wait until some have ended"
    );
    Failure::new(StatusCode::CONFLICT, "too_many_orders", advice)
}

/// Returns the order if it is new, and the members that still need their message.
fn plan<D>(
    picture: &Picture,
    now: Moment,
    Recipients { group, members }: Recipients,
    &Attempt { key, ref digest, contents, .. }: &Attempt<D>,
) -> Result<(Option<Order>, Vec<NodeId>), Failure> {
    if let Some(order) = picture.groups.orders.get(key) {
        let has_its_list = || members.is_ok_and(|nodes| nodes.iter().eq(order.members.keys()));
        if (&order.group, &order.digest) != (&group, digest) || (group.is_empty() && !has_its_list()) {
            let advice = format!("the key {key:?} already names a different order; choose another");
            return Err(Failure::new(StatusCode::CONFLICT, "key_in_use", advice));
        }
        return Ok((None, order.unsent().collect()));
    }
    let (nodes, until) = (members?, now.plus(contents.lifetime.min(MAX_LIFETIME)));
    contents.after.iter().try_for_each(|file| check_awaited(picture, file, &nodes, contents))?;
    let order = Order {
        number: 0,
        group,
        sent: now,
        ends: Some(until),
        body: Excerpt::of_class(contents.class(), &contents.body),
        digest: digest.clone(),
        cancelled: false,
        members: nodes.iter().map(|&node| (node, None)).collect(),
        file: contents.file.clone(),
        awaits: contents.after.clone(),
        after: None,
        given_up: BTreeSet::new(),
    };
    Ok((Some(order), nodes.into_iter().collect()))
}

fn check_awaited(picture: &Picture, key: &str, members: &BTreeSet<NodeId>, task: &Contents) -> Result<(), Failure> {
    let awaited = picture.groups.orders.get(key).ok_or_else(|| unknown("order", key))?;
    if task.file.is_some() || awaited.file.is_none() {
        Err(Failure::bad_request("only a task can wait, and only for an order that is a file"))
    } else if awaited.cancelled {
        Err(Failure::bad_request(format!("the file of the order {key:?} is cancelled")))
    } else if let Some(stranger) = members.iter().find(|member| !awaited.members.contains_key(member)) {
        Err(Failure::bad_request(format!("node {stranger} is not sent the file of the order {key:?}")))
    } else {
        Ok(())
    }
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
