//! Tasks that wait for a file. The post holds each member's task until the receipt for that member's file has come.
//!
//! A device runs an issuer's tasks in order, so one that waited at the device would hold up every later task for as long
//! as the file took.

use std::collections::BTreeSet;
use std::time::Duration;

use embermesh_api::Refusal;
use embermesh_bundle::NodeId;
use embermesh_daemon::http::Failure;

use super::submitting::{Attempt, member_key};
use super::{Contents, Desk, recall};
use crate::Post;
use crate::clock::Moment;
use crate::picture::Picture;
use crate::picture::tasks::TaskState;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// The shortest lifetime that a node takes.
pub(super) const LEAST_LIFETIME: Duration = Duration::from_secs(1);

pub(crate) async fn keep_releasing(post: Post) -> anyhow::Result<()> {
    while recall::learn_starts(&post).await.is_err() {
        tokio::time::sleep(LOOK_EVERY).await;
    }
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let _turn = post.sending.lock().await;
        // What fails is still due next time.
        let _ = release(&post).await;
    }
}

/// Sends the tasks whose files have arrived, the oldest order first.
pub async fn release(desk: &impl Desk) -> Result<(), Failure> {
    recall::check_held_orders(desk).await?;
    let holding: Vec<String> = desk.with(|picture, _| {
        let oldest_first = picture.groups.newest_orders().into_iter().rev();
        oldest_first.filter(|(_, order)| order.held().next().is_some()).map(|(key, _)| key.clone()).collect()
    });
    // All are judged at one moment, so that a receipt which comes meanwhile cannot put a later order ahead.
    let plans: Vec<_> =
        desk.with(|picture, now| holding.iter().filter_map(|key| Some((key, due(picture, key, now)?))).collect());
    let mut put_off = BTreeSet::new();
    for (key, (contents, digest, mut members)) in plans {
        members.retain(|member| !put_off.contains(member));
        let attempt = Attempt { desk, key, digest, lifetime: contents.lifetime, contents: &contents };
        let mut answers = attempt.submit(&members, None).await?;
        let may_pass = |refusal: &Refusal| refusal.is_temporary() || *refusal == Refusal::BookingLapsed;
        put_off.extend(answers.extract_if(.., |_, answer| answer.as_ref().is_err_and(may_pass)).map(|(to, _)| to));
        if !answers.is_empty() {
            attempt.record(answers);
        }
    }
    Ok(())
}

/// Gives up the members that can no longer get their task. Returns it with its digest, and the members that are due for it.
fn due(picture: &mut Picture, key: &String, now: Moment) -> Option<(Contents, String, Vec<NodeId>)> {
    let order = picture.groups.orders.get(key)?;
    let after = order.after.as_ref()?;
    let (left, mut due, mut hopeless) = (after.until.since(now), Vec::new(), Vec::new());
    for member in order.held() {
        match picture.groups.file_for(order, member, &picture.tasks) {
            Some(TaskState::Delivered) if left >= LEAST_LIFETIME => due.push(member),
            Some(TaskState::Refused) if picture.nodes.get(member).is_some_and(|it| it.is_revoked) => {
                hopeless.push(member)
            }
            Some(state) if state != TaskState::Expired && left >= LEAST_LIFETIME => {}
            _ => hopeless.push(member),
        }
    }
    let contents = Contents { lifetime: left, body: after.task.0.clone(), file: None, after: None };
    let plan = (!due.is_empty()).then(|| (contents, order.digest.clone(), due));
    give_up(picture, key, &hopeless, now);
    plan
}

/// These members are not to be sent the order, unless they have been.
pub(super) fn give_up(picture: &mut Picture, key: &String, members: &[NodeId], now: Moment) {
    for &member in members {
        let Some(order) = picture.groups.orders.edit(key) else { return };
        // A crash may have come between a task's acceptance and the record of it.
        if let Some(booking) = picture.bookings.get(&member_key(key, &order.digest, member), now) {
            recall::note_sent(picture, key, booking.id());
        } else {
            order.given_up.insert(member);
        }
    }
}
