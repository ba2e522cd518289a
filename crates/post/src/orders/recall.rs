//! Squaring the orders in the post's folder with its node's disk, since either can be lost or restored without the other.
//!
//! A task that an earlier release held has no booking. If the node does not know one that the folder has, the post asks
//! for the node's keys.

use std::time::Duration;

use embermesh_api::{Booking, Reply, Request};
use embermesh_bundle::{MessageId, NodeId};
use embermesh_daemon::http::Failure;

use super::Desk;
use super::held::now_for;
use super::submitting::{Attempt, member_key};
use crate::clock::Moment;
use crate::picture::Picture;
use crate::picture::tasks::TaskState;
use crate::watch;

/// The radios are served between one batch and the next.
const KEYS_PER_BATCH: usize = 512;
/// The shortest lifetime that a node takes.
const LEAST_LIFETIME: Duration = Duration::from_secs(1);

/// Gives the node an order's file again, for the members that have no outcome. After a lost disk, their messages may have
/// come back without the file.
pub(super) async fn send_lost_files(attempt: Attempt<'_, impl Desk>, bookings: &[Booking]) -> Result<(), Failure> {
    let (open, lifetime): (Vec<_>, _) = attempt.desk.with(|picture, now| {
        let order = &picture.groups.orders[attempt.key];
        let is_wanted = |id: &MessageId| {
            file_id(picture, attempt.key, id.flow.destination) == Some(*id)
                && !order.given_up.contains(&id.flow.destination)
                && picture.tasks.get(id).is_some_and(|task| task.state.is_open() && !task.cancelled)
        };
        let booked = bookings.iter().map(Booking::id).filter(|_| order.file.is_some() && !order.cancelled);
        (booked.filter(is_wanted).map(|id| id.flow.destination).collect(), order.ends.unwrap_or(now).since(now))
    });
    if open.is_empty() || lifetime < LEAST_LIFETIME {
        return Ok(());
    }
    let answers = Attempt { lifetime, ..attempt }.submit(&open, Some(bookings)).await?;
    Ok(answers.into_values().try_for_each(|answer| answer.map(drop))?)
}

/// Finds out who has been sent a held task that the node does not know, and gives up those of whom nobody can tell.
pub(super) async fn check(desk: &impl Desk, key: &String) -> Result<(), Failure> {
    let (keys, mut to_trace): (Vec<_>, Vec<_>) = desk.with(|picture, _| {
        let order = &picture.groups.orders[key];
        let file_of = |member| file_id(picture, &order.after.as_ref()?.order, member);
        let keys = order.held().map(|member| member_key(key, &order.digest, member));
        (keys.collect(), order.held().filter_map(file_of).collect())
    });
    for keys in keys.chunks(KEYS_PER_BATCH) {
        let sent = match desk.call(Request::RecallKeys(keys.to_vec())).await? {
            Reply::Keyed(ids) => ids,
            other => return Err(other.into()),
        };
        desk.with(|picture, now| sent.iter().for_each(|&id| note_sent(picture, key, id, now)));
        to_trace.extend(sent);
    }
    watch::trace(desk, &to_trace).await?;
    desk.with(|picture, now| set_aside_the_unsure(picture, key, now_for(desk, &picture.groups.orders[key], now)));
    Ok(())
}

/// Enters a task that the node may have accepted without the post's knowing.
pub(super) fn note_sent(picture: &mut Picture, key: &String, id: MessageId, now: Moment) {
    let Some(order) = picture.groups.orders.edit(key) else { return };
    order.members.insert(id.flow.destination, Some(Ok(id)));
    picture.tasks.adopt(id, |task| {
        task.body = Some(order.body.clone());
        let left = order.after.as_ref().map(|after| after.until.seconds_since(task.sent.unwrap_or(now)));
        task.lifetime_s = task.lifetime_s.or(left);
    });
    picture.tasks.join_order(id, order.number);
}

fn set_aside_the_unsure(picture: &mut Picture, key: &String, now: Moment) -> Option<()> {
    let order = picture.groups.orders.get(key)?;
    let after = order.after.as_ref()?;
    let may_have_been_sent = |&member: &NodeId| match picture.groups.file_for(order, member, &picture.tasks) {
        Some(TaskState::Expired) => false,
        // The node still awaits the file's receipt.
        Some(state) if state < TaskState::Unknown => false,
        // Its key would be gone by now.
        _ => after.until <= now,
    };
    let unsure: Vec<_> = order.held().filter(may_have_been_sent).collect();
    let order = picture.groups.orders.edit(key)?;
    order.given_up.extend(&unsure);
    let after = order.after.as_mut()?;
    after.unsure.extend(unsure);
    // The members may have forgotten it too by now.
    let unanswered =
        after.not_yet_expired.extract_if(.., |_, state| *state == TaskState::Overdue && after.until <= now);
    after.unsure.extend(unanswered.map(|(member, _)| member));
    Some(())
}

pub(super) fn file_id(picture: &Picture, file: &str, member: NodeId) -> Option<MessageId> {
    picture.groups.orders.get(file)?.members.get(&member)?.clone()?.ok()
}
