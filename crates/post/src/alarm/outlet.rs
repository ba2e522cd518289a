//! The loop that makes an outlet's tries, and the faults of alarms that reach nobody.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::time::{sleep, timeout};

use super::Alarm;
use crate::Post;
use crate::picture::alarms::{LATE_AFTER, Outcome, Outlet, Try};
use crate::troubles::Part;

const LOOK_EVERY: Duration = Duration::from_millis(100);
const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// A folder that hangs must not keep a fire from anybody.
const SAVE_PATIENCE: Duration = Duration::from_millis(500);

/// What came of a try, with the fault to show for it.
pub type Verdict = (Outcome, Option<String>);

fn part_of(outlet: Outlet) -> Part {
    match outlet {
        Outlet::Mqtt => Part::Alarms,
        Outlet::Webhook => Part::Webhook,
    }
}

/// `offer` is also told how many of the alarm's tries have had no answer. It fails only if the way to the outlet is broken.
pub async fn serve<Offer: Future<Output = Result<Verdict>>>(
    post: &Post,
    outlet: Outlet,
    offer: impl Fn(Alarm, u32) -> Offer,
) -> Result<Infallible> {
    let (mut calls, offer) = (FuturesUnordered::new(), &offer);
    loop {
        while let Some((Try { turn, is_first, unanswered, .. }, alarm)) = next(post, outlet) {
            calls.push(async move {
                if is_first && !post.troubles.has(Part::Writing) {
                    // After a crash the alarm could have other bytes, or even come of another of the fire's readings.
                    _ = timeout(SAVE_PATIENCE, post.save()).await;
                }
                (turn, offer(alarm, unanswered).await)
            });
        }
        tokio::select! {
            Some((turn, verdict)) = calls.next() => {
                let (outcome, fault) = verdict?;
                post.with(|picture, now| picture.handle_outcome(outlet, turn, outcome, now));
                match fault {
                    Some(cause) => post.troubles.begin(part_of(outlet), cause),
                    None => post.troubles.end(part_of(outlet)),
                }
            }
            () = sleep(LOOK_EVERY) => {}
        }
    }
}

fn next(post: &Post, outlet: Outlet) -> Option<(Try, Alarm)> {
    let wall_lead_ms = post.clock.wall_lead_ms();
    post.with(|picture, now| {
        picture.alerts.wall_lead_ms = wall_lead_ms;
        let next = picture.next_try(outlet, now)?;
        let alarm = Alarm::of(post, picture.alerts.get(next.turn.number)?, &next);
        Some((next, alarm))
    })
}

/// Call it before the node serves anybody. What it returns shows the outlet's faults, for as long as that is run.
///
/// It goes by what waits, so it needs no outlet to say that it has failed. What waits for a spare outlet is no fault.
pub fn watch(post: Post, outlet: Outlet, is_spare: bool) -> impl Future<Output = Result<()>> {
    let wall_lead_ms = post.clock.wall_lead_ms();
    post.with(|picture, _| {
        picture.keep_unpaged();
        picture.alerts.wall_lead_ms = wall_lead_ms;
    });
    let taker = match outlet {
        Outlet::Mqtt => "no consumer on MQTT has taken them",
        Outlet::Webhook => "the webhook has not taken them",
    };
    let late_s = LATE_AFTER.as_secs();
    async move {
        loop {
            let (backlog, given_up) =
                post.with(|picture, now| (picture.review_alarms(outlet, now), picture.alerts.given_up()));
            (backlog.all == 0).then(|| post.troubles.end(part_of(outlet)));
            match backlog.late {
                late @ 1.. if !is_spare => post.troubles.begin(
                    Part::Paging(outlet),
                    format!("alarms have waited for over {late_s} s, and {taker}: {late} so far"),
                ),
                _ => post.troubles.end(Part::Paging(outlet)),
            }
            match given_up {
                0 => post.troubles.end(Part::Alerts),
                count => post.troubles.begin(
                    Part::Alerts,
                    format!("so many wait for an operator that the post has dropped {count}, with their alarms"),
                ),
            }
            sleep(REVIEW_EVERY).await;
        }
    }
}
