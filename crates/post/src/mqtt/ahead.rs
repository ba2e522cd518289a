//! Keeps the turn of the tasks that [the fence](super::fence) has booked, through a crash.
//!
//! The next start must take each for a retry, and a device skips a retry that a newer task has passed. So the folder has the
//! tasks themselves, and a start gives them to its node before anybody else is served, without waiting for the broker.

use std::time::Duration;

use embermesh_api::{Address, Envelope, MAX_LIFETIME, Request, Submission};
use embermesh_bundle::Class;
use embermesh_client::json::Base64;
use futures_util::future::try_join_all;
use tokio::time::sleep;

use crate::Post;
use crate::clock::Moment;
use crate::picture::intake::Ahead;

const RETRY_AFTER: Duration = Duration::from_millis(50);

/// Notes the task that the request `key` is to send under the bookings that are kept for `booked`.
pub fn keep(post: &Post, key: &str, booked: Vec<String>, (age, lifetime): (Duration, Duration), body: &[u8]) {
    if lifetime <= MAX_LIFETIME && !booked.is_empty() {
        let (body, wall_lead_ms) = (Base64(body.into()), post.clock.wall_lead_ms());
        post.with(|picture, now| {
            picture.intake.keep_ahead(Ahead {
                key: key.into(),
                booked,
                body,
                age,
                until: now.plus(lifetime),
                wall_lead_ms,
            });
        });
    }
}

/// The first try joins the node's queue during this call. The replies wait for the broker to repeat the requests.
pub fn resume(post: &Post) -> impl Future<Output = ()> + use<> {
    let submit = |post: &Post| {
        try_join_all(Vec::from_iter(tasks(post).into_iter().map(|task| post.node.call(Request::Submit(vec![task])))))
    };
    let (mut submitted, post) = (submit(post), post.clone());
    async move {
        while submitted.await.is_err() {
            sleep(RETRY_AFTER).await;
            submitted = submit(&post);
        }
        post.with(|picture, _| picture.intake.forget_ahead(|_| true));
    }
}

/// Each has what is left of its lifetime, since it may have been accepted before.
fn tasks(post: &Post) -> Vec<Submission> {
    let (wall_lead_ms, mut tasks) = (post.clock.wall_lead_ms(), Vec::new());
    post.with(|picture, now| {
        for ahead in picture.intake.ahead.values() {
            // Only the date may show that this folder is an old copy.
            let untimed = Duration::from_millis((wall_lead_ms - ahead.wall_lead_ms).try_into().unwrap_or(0));
            for key in &ahead.booked {
                let Some(booking) = picture.bookings.get(key, Moment(0)) else { continue };
                let envelope = Envelope {
                    to: Address::Node(booking.id().flow.destination),
                    class: Class::Task,
                    lifetime: ahead.until.since(now.plus(untimed)),
                    key: Some(key.clone()),
                    booking: Some(if *key == ahead.key { booking.with_brief_key() } else { booking }),
                    receipt: true,
                    age: ahead.age,
                };
                tasks.push(Submission { envelope, body: ahead.body.0.clone() });
            }
        }
    });
    tasks.retain(|task| task.envelope.lifetime >= Duration::from_secs(1));
    tasks
}
