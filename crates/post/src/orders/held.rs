//! The tasks that release 0.5.0 or 0.6.0 held back until their files had arrived. The post's node times them, and sends
//! them as ordinary tasks. The post tells it what the folder knows, and shows what it answers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embermesh_api::{HeldFor, Hold, Refusal, Reply, Request, Stage};
use embermesh_bundle::{MessageId, NodeId};
use embermesh_daemon::http::Failure;

use super::submitting::group_key;
use super::{Desk, recall};
use crate::clock::Moment;
use crate::picture::Picture;
use crate::picture::groups::Order;
use crate::picture::tasks::TaskState;
use crate::{Post, watch};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// An order is saved again when its end date has moved by more than this.
const DATE_STEP_MS: u64 = 500;

/// The keys of the tasks that the node holds, each with whether it has news or something still to send.
type Holds = BTreeMap<String, bool>;

pub(crate) async fn keep_releasing(post: Post) -> anyhow::Result<()> {
    loop {
        // What fails is still due next time.
        let _ = (post.sending.lock().await, release(&post).await);
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

/// Brings the folder and the node into accord, and then lets the node send the tasks.
async fn release(desk: &impl Desk) -> Result<(), Failure> {
    let holds = list(desk).await?;
    let open: Vec<String> = desk.with(|picture, _| {
        let is_open = |&(key, order): &(&String, &Order)| {
            let at_the_node = order.after.as_ref().and_then(|_| holds.get(&group_key(key, &order.digest)));
            // The node takes the post's word for what is left of the lifetime.
            let is_timed = || at_the_node.is_some() || desk.left_out_since(order.sent).is_some();
            (order.awaits_its_node() && is_timed()) || at_the_node == Some(&true)
        };
        picture.groups.newest_orders().into_iter().rev().filter(is_open).map(|(key, _)| key.clone()).collect()
    });
    // The node sends orders as it took them, so it gets none ahead of a member's earlier one that waits for room.
    let mut put_off = BTreeSet::new();
    for key in &open {
        let untaken = desk.with(|picture, now| {
            let order = &picture.groups.orders[key];
            let is_untaken =
                order.ends > Some(now_for(desk, order, now)) && !holds.contains_key(&group_key(key, &order.digest));
            BTreeSet::from_iter(order.held().filter(|_| is_untaken))
        });
        if !put_off.is_disjoint(&untaken)
            || square(desk, key, &holds, |_| false).await?.is_err_and(|it| it.is_temporary())
        {
            put_off.extend(untaken);
        }
    }
    if !holds.values().any(|&is_open| is_open) {
        return Ok(());
    }
    if matches!(desk.call(Request::ReleaseHeld).await?, Reply::Submitted(sent) if !sent.is_empty()) {
        for key in &open {
            let _ = exchange(desk, key, |_| false).await?;
        }
        // Otherwise a task that has run would be shown as held for a moment after a crash.
        let _ = desk.save().await;
    }
    Ok(())
}

pub(super) async fn list(desk: &impl Desk) -> Result<Holds, Failure> {
    match desk.call(Request::ListHolds).await? {
        Reply::Holds(holds) => Ok(holds),
        other => Err(other.into()),
    }
}

/// Stops the order `key` for the members that are meant, if it waits for a file. If it is a file, this stops each order
/// that waits for it, for those of them that are not known to have it.
pub(super) async fn stop(desk: &impl Desk, key: &str, is_meant: impl Fn(&NodeId) -> bool) -> Result<(), Failure> {
    let waiting: Vec<(String, BTreeSet<NodeId>)> = desk.with(|picture, _| {
        let stopped = |(own, order): (&String, &Order)| {
            order.after.as_ref().filter(|after| own == key || after.order == key)?;
            let has_file =
                |member| picture.groups.file_for(order, member, &picture.tasks) == Some(TaskState::Delivered);
            let meant = BTreeSet::from_iter(order.held().filter(|it| is_meant(it) && (own == key || !has_file(*it))));
            (!meant.is_empty()).then(|| (own.clone(), meant))
        };
        picture.groups.orders.iter().filter_map(stopped).collect()
    });
    for (key, meant) in &waiting {
        if square(desk, key, &list(desk).await?, |member| meant.contains(member)).await?.is_err() {
            // A node with no room for the task must not keep its file from being cancelled. It is told again.
            desk.with(|picture, now| {
                let held = picture.groups.orders[key].held().filter(|member| meant.contains(member));
                let stages = held.map(|member| (member, Stage::Stopped)).collect();
                take_in(picture, key, &stages, false, now)
            });
        }
    }
    Ok(())
}

/// The same as [`exchange`], for an order that the node may not know: one from 0.5.0, or from before a lost disk.
pub(super) async fn square(
    desk: &impl Desk,
    key: &String,
    holds: &Holds,
    is_stopped: impl Fn(&NodeId) -> bool,
) -> Result<Result<(), Refusal>, Failure> {
    if !desk.with(|picture, _| holds.contains_key(&group_key(key, &picture.groups.orders[key].digest))) {
        recall::check(desk, key).await?;
    }
    exchange(desk, key, is_stopped).await
}

/// Tells the node all that the folder knows of a held order, and takes in the answer.
async fn exchange(
    desk: &impl Desk,
    key: &String,
    is_stopped: impl Fn(&NodeId) -> bool,
) -> Result<Result<(), Refusal>, Failure> {
    let hold = desk.with(|picture, now| {
        refuse_the_revoked(picture, key);
        let order = &picture.groups.orders[key];
        let (after, now) = (order.after.as_ref()?, now_for(desk, order, now));
        let accepted = order.members.iter().filter(|(_, answer)| !matches!(answer, Some(Err(_))));
        let held_for = |&member: &NodeId| {
            let stage = stage_of(picture, order, member);
            let stage = if is_stopped(&member) { stage.max(Stage::Stopped) } else { stage };
            (member, HeldFor { file: recall::file_id(picture, &after.order, member), stage })
        };
        Some(Hold {
            key: group_key(key, &order.digest),
            body: after.task.0.clone(),
            lifetime: after.until.since(now),
            age: Some(now.since(order.sent)),
            ends_ms: after.ends_ms,
            members: accepted.map(|(member, _)| held_for(member)).collect(),
        })
    });
    let Some(hold) = hold else { return Ok(Ok(())) };
    match desk.call(Request::Hold(Box::new(hold))).await? {
        Reply::Held { members, is_overdue, ends_ms } => {
            desk.with(|picture, _| note_end_date(picture, key, ends_ms?));
            let sent = desk.with(|picture, now| take_in(picture, key, &members, is_overdue, now));
            watch::trace(desk, &sent.unwrap_or_default()).await?;
            Ok(Ok(()))
        }
        Reply::Refused(refusal) => Ok(Err(refusal)),
        other => Err(other.into()),
    }
}

/// The moment up to which a held order has surely aged. If it has an end date, the node judges the rest by that.
pub(super) fn now_for(desk: &impl Desk, order: &Order, now: Moment) -> Moment {
    let has_date = order.after.as_ref().is_some_and(|after| after.ends_ms.is_some());
    let guessed = if has_date { desk.guessed_since(order.sent) } else { Duration::ZERO };
    now.plus(desk.left_out_since(order.sent).unwrap_or_default()).minus(guessed)
}

fn note_end_date(picture: &mut Picture, key: &String, ends_ms: i64) -> Option<()> {
    if picture.groups.orders.get(key)?.after.as_ref()?.ends_ms.is_none_or(|ms| ms.abs_diff(ends_ms) > DATE_STEP_MS) {
        picture.groups.orders.edit(key)?.after.as_mut()?.ends_ms = Some(ends_ms);
    }
    Some(())
}

/// A member that is refused the file because it is revoked is refused the task too, until the order is repeated.
fn refuse_the_revoked(picture: &mut Picture, key: &String) -> Option<()> {
    let order = picture.groups.orders.get(key)?;
    let is_revoked = |&member: &NodeId| {
        picture.groups.file_for(order, member, &picture.tasks) == Some(TaskState::Refused)
            && picture.nodes.get(member).is_some_and(|known| !known.has_keys)
    };
    for member in Vec::from_iter(order.held().filter(is_revoked)) {
        picture.groups.orders.edit(key)?.members.insert(member, Some(Err(Refusal::RevokedNode)));
    }
    Some(())
}

/// How far a member's task has got, by what the folder knows.
fn stage_of(picture: &Picture, order: &Order, member: NodeId) -> Stage {
    let awaited = order.after.as_ref().and_then(|after| picture.groups.orders.get(&after.order));
    let file = picture.groups.file_for(order, member, &picture.tasks);
    let is_file_cancelled = || {
        let task =
            awaited.and_then(|awaited| picture.tasks.get(awaited.members.get(&member)?.as_ref()?.as_ref().ok()?));
        task.is_some_and(|task| task.cancelled)
            || (file != Some(TaskState::Delivered) && awaited.is_some_and(|it| it.is_cancelled_for(member)))
    };
    ending_of(order, member)
        .unwrap_or_else(|| match file {
            _ if order.cancelled || is_file_cancelled() => Stage::Stopped,
            Some(TaskState::Delivered) => Stage::Due,
            _ => Stage::Waits,
        })
        .max(if file == Some(TaskState::Expired) { Stage::Expired } else { Stage::Waits })
}

/// The same, for a member that no longer waits.
fn ending_of(order: &Order, member: NodeId) -> Option<Stage> {
    match (&order.members[&member], order.after.as_ref()?.instead_of_expired(member)) {
        (&Some(Ok(id)), None) => Some(Stage::Sent(id)),
        (&Some(Ok(id)), Some(_)) => Some(Stage::Resumed(id)),
        (Some(Err(_)), _) => Some(Stage::Revoked),
        (None, Some(TaskState::Overdue)) => Some(Stage::Stopped),
        (None, Some(_)) => Some(Stage::InDoubt),
        (None, None) => order.given_up.contains(&member).then_some(Stage::Expired),
    }
}

/// Returns the tasks that have been sent since the last answer.
fn take_in(
    picture: &mut Picture,
    key: &String,
    stages: &BTreeMap<NodeId, Stage>,
    is_overdue: bool,
    now: Moment,
) -> Option<Vec<MessageId>> {
    picture.groups.orders.edit_unsaved(key)?.after.as_mut()?.is_overdue = is_overdue;
    let mut sent = Vec::new();
    for (&member, &stage) in stages.iter().filter(|(_, stage)| !stage.is_open()) {
        let order = picture.groups.orders.get(key)?;
        if !order.members.contains_key(&member) || ending_of(order, member) >= Some(stage) {
            continue;
        }
        let order = picture.groups.orders.edit(key)?;
        let after = order.after.as_mut()?;
        after.unsure.remove(&member);
        match stage {
            Stage::Stopped => after.not_yet_expired.insert(member, TaskState::Overdue),
            Stage::InDoubt | Stage::Resumed(_) => after.not_yet_expired.insert(member, TaskState::InDoubt),
            _ => after.not_yet_expired.remove(&member),
        };
        match stage.task() {
            Some(id) => recall::note_sent(picture, key, id, now),
            None => _ = order.given_up.insert(member),
        }
        sent.extend(stage.task());
    }
    Some(sent)
}
